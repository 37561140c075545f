//! The check that a block's transactions and witnesses are exactly those that its header commits to.

use bitcoin::{
    Block, Network, Transaction, TxMerkleNode, Txid, Weight, consensus::deserialize,
    constants::SUBSIDY_HALVING_INTERVAL, merkle_tree::calculate_root, script::Builder,
};

/// BIP 141.
const WITNESS_COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];
const WITNESS_COMMITMENT_BYTES: usize = 38;
const REGTEST_HALVING_INTERVAL: u32 = 150;
const INITIAL_SUBSIDY_SAT: u64 = 5_000_000_000;

/// Why a body is not that of its header. The header stays valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BodyError {
    /// The bytes are no block.
    #[error("the block's encoding is invalid")]
    Encoding,
    /// The block exceeds 4,000,000 weight units.
    #[error("the block exceeds the weight limit")]
    Weight,
    /// Without a coinbase, inner nodes of the merkle tree could pass as transactions of 64 bytes.
    #[error("the block does not start with a coinbase transaction that names its height")]
    Coinbase,
    /// The txids do not give the header's merkle root.
    #[error("the block's transactions do not match its merkle root")]
    MerkleRoot,
    /// A repeated subtree leaves the merkle root unchanged (CVE-2012-2459).
    #[error("the block has a transaction twice")]
    DuplicateTransaction,
    /// A witness is stripped, changed or added.
    #[error("the block's witnesses do not match its witness commitment")]
    WitnessCommitment,
}

/// Decodes and checks the block at `height`, and returns the fees that its coinbase claims, in sat.
/// It checks neither the header nor any script, amount or input.
pub fn verify_body(bytes: &[u8], height: u32, network: Network) -> Result<u64, BodyError> {
    if bytes.len() as u64 > Weight::MAX_BLOCK.to_wu() {
        return Err(BodyError::Weight);
    }
    let block: Block = deserialize(bytes).map_err(|_| BodyError::Encoding)?;
    if block.weight() > Weight::MAX_BLOCK {
        return Err(BodyError::Weight);
    }
    let coinbase = (block.txdata.first())
        .filter(|first| first.is_coinbase() && has_height(first, height, network))
        .ok_or(BodyError::Coinbase)?;
    let mut txids: Vec<Txid> = block.txdata.iter().map(Transaction::compute_txid).collect();
    let root = calculate_root(txids.iter().map(|txid| txid.to_raw_hash()));
    if root.map(TxMerkleNode::from_raw_hash) != Some(block.header.merkle_root) {
        return Err(BodyError::MerkleRoot);
    }
    txids.sort_unstable();
    if txids.windows(2).any(|pair| pair[0] == pair[1]) {
        return Err(BodyError::DuplicateTransaction);
    }
    // `check_witness_commitment` passes every block without witnesses, and so a stripped one.
    let has_commitment = coinbase.output.iter().any(|output| {
        let script = output.script_pubkey.as_bytes();
        script.len() >= WITNESS_COMMITMENT_BYTES && script.starts_with(&WITNESS_COMMITMENT_PREFIX)
    });
    if (has_commitment && coinbase.input[0].witness.is_empty()) || !block.check_witness_commitment()
    {
        return Err(BodyError::WitnessCommitment);
    }
    let values_sat = coinbase.output.iter().map(|output| output.value.to_sat());
    let reward_sat = values_sat.fold(0, u64::saturating_add);
    Ok(reward_sat.saturating_sub(compute_subsidy_sat(height, network)))
}

/// BIP 34. It also exposes a checkpoint with a wrong height, which its header cannot.
fn has_height(coinbase: &Transaction, height: u32, network: Network) -> bool {
    let prefix = Builder::new().push_int(height.into());
    (network == Network::Bitcoin && height < network.params().bip34_height)
        || (coinbase.input[0].script_sig.as_bytes()).starts_with(prefix.as_bytes())
}

fn compute_subsidy_sat(height: u32, network: Network) -> u64 {
    let interval = match network {
        Network::Regtest => REGTEST_HALVING_INTERVAL,
        _ => SUBSIDY_HALVING_INTERVAL,
    };
    INITIAL_SUBSIDY_SAT
        .checked_shr(height / interval)
        .unwrap_or(0)
}
