//! Reads of the mempool. A failed read counts as an empty mempool, so that it stops no claim.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use futures::future::join_all;
use lnquorum_channel::extract_preimage;
use lnquorum_ledger::{MempoolEntry, RpcClient, RpcError};

/// Returns, for each of `outpoints`, the mempool transaction that spends it.
pub(super) async fn find_spenders(rpc: &RpcClient, outpoints: &[OutPoint]) -> Vec<Option<Txid>> {
    discard_error(rpc.get_mempool_spenders(outpoints).await)
        .unwrap_or_else(|| vec![None; outpoints.len()])
}

pub(super) async fn find_spender(rpc: &RpcClient, outpoint: OutPoint) -> Option<Txid> {
    find_spenders(rpc, &[outpoint]).await.pop().flatten()
}

pub(super) async fn find_entry(rpc: &RpcClient, txid: Option<Txid>) -> Option<MempoolEntry> {
    discard_error(rpc.get_mempool_entry(txid?).await)
}

pub(super) async fn find_transaction(rpc: &RpcClient, txid: Txid) -> Option<Transaction> {
    discard_error(rpc.get_transaction(txid).await)
}

fn discard_error<T>(result: Result<T, RpcError>) -> Option<T> {
    result
        .inspect_err(|error| tracing::debug!(%error, "cannot read the mempool"))
        .ok()
}

/// The preimages that mempool transactions have revealed on one channel.
#[derive(Default)]
pub(super) struct PreimageScan {
    /// By payment hash. A preimage stays after its transaction has left the mempool.
    pub preimages: BTreeMap<[u8; 32], [u8; 32]>,
    /// The current spenders that have been read.
    read_txids: BTreeSet<Txid>,
}

impl PreimageScan {
    /// Reads the spends of `payment_hashes`, the unspent offered HTLCs by outpoint. Returns whether
    /// one of them still has an unknown preimage.
    pub async fn scan_spends(
        &mut self,
        rpc: &RpcClient,
        payment_hashes: &BTreeMap<OutPoint, [u8; 32]>,
    ) -> bool {
        let unknown =
            (payment_hashes.iter()).filter(|(_, hash)| !self.preimages.contains_key(*hash));
        let outpoints = Vec::from_iter(unknown.map(|(outpoint, _)| *outpoint));
        let txids = BTreeSet::from_iter(find_spenders(rpc, &outpoints).await.into_iter().flatten());
        self.read_txids.retain(|txid| txids.contains(txid));
        let reads = (txids.difference(&self.read_txids)).map(|txid| find_transaction(rpc, *txid));
        for transaction in join_all(Vec::from_iter(reads)).await.into_iter().flatten() {
            self.read_txids.insert(transaction.compute_txid());
            self.preimages
                .extend(transaction.input.iter().filter_map(|input| {
                    let payment_hash = payment_hashes.get(&input.previous_output)?;
                    Some((
                        *payment_hash,
                        extract_preimage(&input.witness, payment_hash)?,
                    ))
                }));
        }
        (payment_hashes.values()).any(|hash| !self.preimages.contains_key(hash))
    }
}
