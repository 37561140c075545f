//! The best chain, its UTXO set and block assembly.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use bitcoin::{
    Amount, Block, BlockHash, FeeRate, Network, OutPoint, Script, ScriptBuf, Transaction, TxIn,
    TxMerkleNode, TxOut, Txid, Weight, Witness, absolute, block, constants::genesis_block,
    hashes::Hash, merkle_tree, script, transaction,
};

use super::{Mode, consensus::Candidate, faucet};
use crate::clock::Timestamp;
use crate::script::ClusterKeys;

/// The block weight limit, less an allowance for the header and the coinbase.
pub(super) const MAX_TRANSACTIONS_WEIGHT: Weight = Weight::from_wu(4_000_000 - 4_000);
const HALVING_INTERVAL: u32 = 150;
pub(super) const WITNESS_COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

#[derive(Clone, Debug)]
pub(super) struct Coin {
    pub output: TxOut,
    pub height: u32,
    pub is_coinbase: bool,
}

#[derive(Clone)]
pub(super) struct StoredBlock {
    pub hash: BlockHash,
    pub block: Arc<Block>,
    pub mined_at: Timestamp,
    /// The transactions after the coinbase.
    pub candidates: Vec<Candidate>,
    spent_coins: Vec<(OutPoint, Coin)>,
}

#[derive(Clone)]
pub(super) struct Chain {
    pub mode: Mode,
    blocks: Vec<StoredBlock>,
    heights: HashMap<BlockHash, u32>,
    coins: HashMap<OutPoint, Coin>,
    /// The block height and the index in the block of each transaction.
    locations: HashMap<Txid, (u32, usize)>,
    spenders: HashMap<OutPoint, Txid>,
    /// The disconnected blocks with their heights. bitcoind keeps them in `txindex`.
    stale_blocks: Vec<(u32, Arc<Block>)>,
    /// Makes the replacement of an invalidated block differ from it.
    extra_nonce: i64,
}

impl Chain {
    pub fn new(mode: Mode) -> Self {
        let block = Arc::new(genesis_block(Network::Regtest));
        let hash = block.block_hash();
        Self {
            mode,
            blocks: vec![StoredBlock {
                hash,
                block,
                mined_at: Timestamp::default(),
                candidates: vec![],
                spent_coins: vec![],
            }],
            heights: HashMap::from([(hash, 0)]),
            coins: HashMap::new(),
            locations: HashMap::new(),
            spenders: HashMap::new(),
            stale_blocks: Vec::new(),
            extra_nonce: 0,
        }
    }

    pub fn get_height(&self) -> u32 {
        self.blocks.len() as u32 - 1
    }

    pub fn get_tip(&self) -> &StoredBlock {
        &self.blocks[self.blocks.len() - 1]
    }

    pub fn get_block(&self, height: u32) -> Option<&StoredBlock> {
        self.blocks.get(height as usize)
    }

    pub fn get_block_height(&self, hash: BlockHash) -> Option<u32> {
        self.heights.get(&hash).copied()
    }

    /// Returns the connected or disconnected block `hash` with its height.
    pub fn find_block(&self, hash: BlockHash) -> Option<(u32, &Block)> {
        match self.get_block_height(hash) {
            Some(height) => Some((height, &self.get_block(height)?.block)),
            None => (self
                .list_stale_blocks()
                .map(|(height, block)| (*height, &**block)))
            .find(|(_, block)| block.block_hash() == hash),
        }
    }

    /// Lists the disconnected blocks with their heights, the latest first.
    pub fn list_stale_blocks(&self) -> impl Iterator<Item = &(u32, Arc<Block>)> {
        self.stale_blocks.iter().rev()
    }

    /// Lists the height and the hash of each stale block without a child, and its distance from the chain.
    pub fn list_stale_tips(&self) -> impl Iterator<Item = (u32, BlockHash, usize)> {
        let parents: HashMap<_, _> = (self.stale_blocks.iter())
            .map(|(_, block)| (block.block_hash(), block.header.prev_blockhash))
            .collect();
        self.list_stale_blocks().filter_map(move |(height, block)| {
            let hash = block.block_hash();
            let ancestors = std::iter::successors(parents.get(&hash), |hash| parents.get(*hash));
            (!parents.values().any(|parent| *parent == hash))
                .then(|| (*height, hash, ancestors.count()))
        })
    }

    pub fn get_coin(&self, outpoint: &OutPoint) -> Option<&Coin> {
        self.coins.get(outpoint)
    }

    /// bitcoind recognizes a confirmed transaction only by this.
    pub fn has_unspent_output(&self, transaction: &Transaction) -> bool {
        let (txid, mut vouts) = (
            transaction.compute_txid(),
            0..transaction.output.len() as u32,
        );
        vouts.any(|vout| self.coins.contains_key(&OutPoint::new(txid, vout)))
    }

    /// Returns the coins that pay `script`, ordered by outpoint.
    pub fn list_coins(
        &self,
        script: &Script,
    ) -> impl Iterator<Item = (&OutPoint, &Coin)> + use<'_> {
        let coins = (self.coins.iter()).filter(|(_, coin)| coin.output.script_pubkey == *script);
        BTreeMap::from_iter(coins).into_iter()
    }

    /// Returns the height of the block that contains `txid`, and the index of `txid` in it.
    pub fn get_location(&self, txid: Txid) -> Option<(u32, usize)> {
        self.locations.get(&txid).copied()
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// Returns the median timestamp of the 11 blocks that end at `height` (BIP 113).
    pub fn get_median_time(&self, height: u32) -> u32 {
        let recent = &self.blocks[height.saturating_sub(10) as usize..=height as usize];
        let mut times: Vec<_> = recent
            .iter()
            .map(|stored| stored.block.header.time)
            .collect();
        times.sort_unstable();
        times[times.len() / 2]
    }

    /// Mines and connects a block with `candidates`, which the caller has validated in this order.
    /// Its coinbase claims at least the fees of a full block at `feerate`.
    pub fn mine_block(&mut self, candidates: Vec<Candidate>, feerate: FeeRate) {
        let height = self.get_height() + 1;
        let block = self.assemble_block(&candidates, height, feerate);
        let mut spent_coins = Vec::new();
        self.add_outputs(block.txdata[0].compute_txid(), &block.txdata[0], height, 0);
        for (index, candidate) in candidates.iter().enumerate() {
            for outpoint in candidate.list_inputs() {
                spent_coins.extend(self.coins.remove_entry(outpoint));
                self.spenders.insert(*outpoint, candidate.txid);
            }
            self.add_outputs(candidate.txid, &candidate.transaction, height, index + 1);
        }
        let hash = block.block_hash();
        self.heights.insert(hash, height);
        let mined_at = self.mode.read_clock();
        self.blocks.push(StoredBlock {
            hash,
            block: Arc::new(block),
            mined_at,
            candidates,
            spent_coins,
        });
    }

    /// Disconnects the blocks from `height` on and returns their transactions in chain order.
    pub fn disconnect_blocks(&mut self, height: u32) -> Vec<Candidate> {
        let disconnected = self.blocks.split_off(height as usize);
        (self.stale_blocks)
            .extend((height..).zip(disconnected.iter().map(|stored| stored.block.clone())));
        for stored in disconnected.iter().rev() {
            self.heights.remove(&stored.hash);
            for (outpoint, coin) in &stored.spent_coins {
                self.spenders.remove(outpoint);
                self.coins.insert(*outpoint, coin.clone());
            }
            for transaction in &stored.block.txdata {
                let txid = transaction.compute_txid();
                self.locations.remove(&txid);
                for vout in 0..transaction.output.len() as u32 {
                    self.coins.remove(&OutPoint::new(txid, vout));
                }
            }
        }
        disconnected
            .into_iter()
            .flat_map(|stored| stored.candidates)
            .collect()
    }

    fn add_outputs(&mut self, txid: Txid, transaction: &Transaction, height: u32, index: usize) {
        self.locations.insert(txid, (height, index));
        for (vout, output) in (0..).zip(&transaction.output) {
            if !output.script_pubkey.is_op_return() {
                let coin = Coin {
                    output: output.clone(),
                    height,
                    is_coinbase: index == 0,
                };
                self.coins.insert(OutPoint::new(txid, vout), coin);
            }
        }
    }

    fn assemble_block(&mut self, candidates: &[Candidate], height: u32, feerate: FeeRate) -> Block {
        self.extra_nonce += 1;
        let subsidy = Amount::from_int_btc(50)
            .to_sat()
            .checked_shr(height / HALVING_INTERVAL);
        let fees: Amount = candidates.iter().map(|candidate| candidate.fee).sum();
        let wtxids = candidates
            .iter()
            .map(|candidate| candidate.transaction.compute_wtxid().to_raw_hash());
        let witness_root =
            merkle_tree::calculate_root(std::iter::once(Hash::all_zeros()).chain(wtxids));
        let witness_root = witness_root.unwrap_or_else(Hash::all_zeros).into();
        let reserved_value = [0; 32];
        let commitment = Block::compute_witness_commitment(&witness_root, &reserved_value);
        let commitment_script = [&WITNESS_COMMITMENT_PREFIX[..], commitment.as_ref()].concat();
        let coinbase = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn {
                script_sig: script::Builder::new()
                    .push_int(height.into())
                    .push_int(self.extra_nonce)
                    .into_script(),
                witness: Witness::from_slice(&[reserved_value]),
                ..TxIn::default()
            }],
            output: vec![
                TxOut {
                    value: Amount::from_sat(subsidy.unwrap_or(0)) + fees,
                    script_pubkey: faucet::build_script(),
                },
                // The fees of the traffic that is not simulated are unspendable, and change no balance.
                TxOut {
                    value: (feerate.fee_wu(Weight::MAX_BLOCK))
                        .and_then(|total| total.checked_sub(fees))
                        .unwrap_or(Amount::ZERO),
                    script_pubkey: ScriptBuf::from_bytes(commitment_script),
                },
            ],
        };
        let now = match self.mode {
            Mode::RealTime => (SystemTime::now().duration_since(UNIX_EPOCH))
                .unwrap_or_default()
                .as_secs() as u32,
            Mode::Deterministic => ClusterKeys::NOW_S as u32 + 600 * height,
        };
        let transactions = candidates
            .iter()
            .map(|candidate| Transaction::clone(&candidate.transaction));
        let mut block = Block {
            header: block::Header {
                version: block::Version::NO_SOFT_FORK_SIGNALLING,
                prev_blockhash: self.get_tip().hash,
                merkle_root: TxMerkleNode::all_zeros(),
                time: now.max(self.get_median_time(height - 1) + 1),
                bits: self.get_tip().block.header.bits,
                nonce: 0,
            },
            txdata: std::iter::once(coinbase).chain(transactions).collect(),
        };
        block.header.merkle_root = block.compute_merkle_root().unwrap_or_else(Hash::all_zeros);
        super::solve_header(&mut block.header);
        block
    }
}
