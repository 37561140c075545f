//! The chain and the mempool together: admission, mining and reorganization.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use bitcoin::{BlockHash, FeeRate, OutPoint, Transaction, TxOut, Txid, Weight};

use super::{
    Behavior, MempoolPolicy, Mode, Rejection, TransactionReport,
    blocks::{Chain, MAX_TRANSACTIONS_WEIGHT},
    consensus::{self, Candidate},
    faucet,
    mempool::Mempool,
};

use crate::clock::Timestamp;

#[derive(Clone)]
pub(super) struct State {
    pub behavior: Arc<Behavior>,
    pub chain: Chain,
    pub mempool: Mempool,
    pub policy: MempoolPolicy,
    /// The lowest feerate that is accepted and mined, if a test has set one.
    pub min_feerate: Option<FeeRate>,
    /// The height of the tip at the last rise of `Behavior::mining_sat_per_vb`.
    pub fee_rise_height: u32,
    /// See [`super::Ledger::set_split_rejection`].
    pub rejects_splits: bool,
    /// See [`super::Ledger::enable_pruning`].
    pub retained_block_count: Option<u32>,
    pub faucet_outpoint: OutPoint,
    acceptance_times: HashMap<Txid, Timestamp>,
}

impl State {
    pub fn new(mode: Mode) -> Self {
        let mut chain = Chain::new(mode);
        Self {
            faucet_outpoint: faucet::mine_initial_blocks(&mut chain),
            behavior: Arc::default(),
            chain,
            mempool: Mempool::default(),
            policy: MempoolPolicy::default(),
            min_feerate: None,
            fee_rise_height: 0,
            retained_block_count: None,
            rejects_splits: false,
            acceptance_times: HashMap::new(),
        }
    }

    /// Returns the output at `outpoint` if it is a coin or belongs to a mempool transaction.
    pub fn get_output(&self, outpoint: &OutPoint) -> Option<&TxOut> {
        match self.chain.get_coin(outpoint) {
            Some(coin) => Some(&coin.output),
            None => self
                .mempool
                .get_candidate(&outpoint.txid)?
                .transaction
                .output
                .get(outpoint.vout as usize),
        }
    }

    /// Finds the spent outputs of each unconfirmed transaction in `package`.
    pub fn resolve_package(&self, package: &[Transaction]) -> Result<Vec<Candidate>, Rejection> {
        let mut candidates = Vec::new();
        let mut parents: HashMap<Txid, &Transaction> = HashMap::new();
        let mut spent = HashSet::new();
        for transaction in package {
            let txid = transaction.compute_txid();
            if self.chain.get_location(txid).is_some() {
                continue;
            }
            if !(transaction.input.iter()).all(|input| spent.insert(input.previous_output)) {
                return Err(Rejection::Malformed("bad-txns-inputs-duplicate"));
            }
            candidates.push(self.resolve_transaction(transaction, &parents)?);
            parents.insert(txid, transaction);
        }
        Ok(candidates)
    }

    /// Finds the outputs that `transaction` spends, in `parents` or in the ledger.
    pub fn resolve_transaction(
        &self,
        transaction: &Transaction,
        parents: &HashMap<Txid, &Transaction>,
    ) -> Result<Candidate, Rejection> {
        let mut spent_outputs = Vec::new();
        for outpoint in transaction.input.iter().map(|input| input.previous_output) {
            let output = match parents.get(&outpoint.txid) {
                Some(parent) => parent.output.get(outpoint.vout as usize),
                None => self.get_output(&outpoint),
            };
            spent_outputs.push(output.ok_or(Rejection::MissingInput(outpoint))?.clone());
        }
        Candidate::new(Arc::new(transaction.clone()), spent_outputs)
    }

    /// Returns the state of `txindex`.
    pub fn get_transaction_index(&self) -> super::TransactionIndex {
        match self.retained_block_count {
            Some(_) => super::TransactionIndex::Disabled,
            None => self.behavior.transaction_index,
        }
    }

    /// Returns the lowest block that `getblock` returns, if pruning is enabled.
    pub fn get_prune_height(&self) -> Option<u32> {
        let block_count = self.chain.get_height() + 1;
        let retained_count = self.retained_block_count;
        (retained_count.map(|count| block_count.saturating_sub(count)))
            .max(self.behavior.prune_height)
    }

    /// Returns the feerate that the faucet pays, and below which nothing is mined.
    pub fn get_base_feerate(&self) -> FeeRate {
        (self.min_feerate.unwrap_or(FeeRate::BROADCAST_MIN)).max(self.policy.get_relay_feerate())
    }

    /// Returns the lowest feerate that the mempool accepts.
    pub fn get_admission_feerate(&self) -> FeeRate {
        (self.min_feerate.unwrap_or(FeeRate::ZERO)).max(self.policy.get_relay_feerate())
    }

    /// Returns the lowest feerate that is mined.
    pub fn get_mining_feerate(&self) -> FeeRate {
        let sat_per_kwu = self.behavior.mining_sat_per_vb.saturating_mul(250);
        self.get_base_feerate()
            .max(FeeRate::from_sat_per_kwu(sat_per_kwu))
    }

    /// Returns the estimate for `target_blocks`: the mining feerate for two blocks, 15% of it less
    /// for each doubling, and a quarter from 64 blocks on. Like bitcoind's it follows a lasting rise,
    /// because each block since the rise shortens the target by one.
    pub fn estimate_feerate(&self, target_blocks: u32) -> FeeRate {
        let age_blocks = self.chain.get_height().saturating_sub(self.fee_rise_height);
        let doubling_count = target_blocks
            .saturating_sub(age_blocks)
            .clamp(2, 64)
            .ilog2()
            - 1;
        let sat_per_kwu = self.get_mining_feerate().to_sat_per_kwu();
        let discount = sat_per_kwu.saturating_mul(15 * u64::from(doubling_count)) / 100;
        FeeRate::from_sat_per_kwu(sat_per_kwu - discount).max(self.get_base_feerate())
    }

    pub fn mine_from_mempool(&mut self) {
        let feerate = self.get_mining_feerate();
        let candidates = self.mempool.take_block_transactions(self.policy, feerate);
        self.chain.mine_block(candidates, feerate);
    }

    pub fn mine_transactions(&mut self, transactions: &[Transaction]) -> Result<(), Rejection> {
        let candidates = self.resolve_package(transactions)?;
        let weight: Weight = candidates.iter().map(|candidate| candidate.weight).sum();
        if weight > MAX_TRANSACTIONS_WEIGHT {
            return Err(Rejection::Malformed("bad-blk-weight"));
        }
        let mut parents = HashSet::new();
        for candidate in &candidates {
            candidate.check_for_next_block(&self.chain, |txid| parents.contains(txid))?;
            parents.insert(candidate.txid);
        }
        consensus::verify_candidates(&candidates, self.chain.mode)?;
        candidates
            .iter()
            .for_each(|candidate| self.record_acceptance(candidate.txid));
        self.chain.mine_block(candidates, self.get_mining_feerate());
        self.rebuild_mempool(Vec::new());
        Ok(())
    }

    pub fn invalidate_block(&mut self, hash: BlockHash) -> bool {
        match self.chain.get_block_height(hash) {
            Some(height) if height > faucet::INITIAL_HEIGHT => {
                let disconnected = self.chain.disconnect_blocks(height);
                self.rebuild_mempool(disconnected);
                true
            }
            _ => false,
        }
    }

    pub fn get_report(&self, txid: Txid) -> Option<TransactionReport> {
        let (candidate, height, mined_at) = match self.chain.get_location(txid) {
            Some((height, index)) => {
                let stored = self.chain.get_block(height)?;
                (
                    stored.candidates.get(index.checked_sub(1)?)?,
                    Some(height),
                    Some(stored.mined_at),
                )
            }
            None => (self.mempool.get_candidate(&txid)?, None, None),
        };
        Some(TransactionReport {
            txid,
            transaction: Transaction::clone(&candidate.transaction),
            fee: candidate.fee,
            accepted_at: self.acceptance_times.get(&txid).copied().or(mined_at)?,
            height,
            mined_at,
        })
    }

    pub fn record_acceptance(&mut self, txid: Txid) {
        self.acceptance_times
            .entry(txid)
            .or_insert_with(|| self.chain.mode.read_clock());
    }

    /// Keeps those of `disconnected` and of the mempool that are valid in the next block.
    fn rebuild_mempool(&mut self, disconnected: Vec<Candidate>) {
        let previous = std::mem::take(&mut self.mempool);
        for candidate in disconnected.into_iter().chain(previous.into_candidates()) {
            let is_unconfirmed = |txid: &Txid| self.mempool.get_candidate(txid).is_some();
            if candidate
                .check_for_next_block(&self.chain, is_unconfirmed)
                .is_ok()
            {
                self.mempool.insert(candidate);
            }
        }
    }
}
