//! When the resolver leaves a channel to its mutual close.

use bitcoin::{Transaction, Txid};
use lnquorum_ledger::{RpcClient, RpcError};
use lnquorum_protocol::Channel;

use crate::OnChainError;
use crate::mempool::find_transaction;
use crate::tracker::{ConflictPolicy, TrackedSpend, Tracker};

/// A mutual close has no HTLC and so no deadline. One that is expected to confirm within about a
/// day returns the funds no later than a force close, whose contest delay is at least as long.
const MUTUAL_CLOSE_TARGET_BLOCKS: u32 = 144;

/// Tells whether `spend`, a spend of the funding output of `channel`, is no commitment.
pub(super) fn is_mutual_close(channel: &Channel, spend: &Transaction) -> bool {
    (channel.setup.context.extract_commitment_number(spend)).is_none()
}

/// Tells whether `txid`, the mempool's spend of the funding output of `channel`, is a mutual close
/// with enough fee.
pub async fn is_viable_mutual_close(
    rpc: &RpcClient,
    channel: &Channel,
    txid: Txid,
) -> Result<bool, RpcError> {
    let (transaction, entry, estimate) = tokio::try_join!(
        rpc.get_transaction(txid),
        rpc.get_mempool_entry(txid),
        rpc.estimate_feerate(MUTUAL_CLOSE_TARGET_BLOCKS)
    )?;
    // The closer's fee is for an estimated weight, so its feerate can be slightly lower.
    let is_paid = 10 * entry.compute_feerate().to_sat_per_kwu() >= 9 * estimate.to_sat_per_kwu();
    Ok(is_paid && is_mutual_close(channel, &transaction))
}

/// Has `tracker` announce the mempool's `txid`, for which the resolver waits, if it is a mutual close.
pub(super) async fn adopt_mutual_close(
    tracker: &Tracker,
    rpc: &RpcClient,
    channel: &Channel,
    txid: Txid,
) {
    if let Some(transaction) = find_transaction(rpc, txid).await
        && is_mutual_close(channel, &transaction)
    {
        tracker
            .adopt_spend(TrackedSpend::for_announcement(
                transaction,
                ConflictPolicy::Replace,
            ))
            .await;
    }
}

/// Broadcasts the mutual close `disconnected`, which a reorganization has removed from the chain.
pub(super) async fn restore_mutual_close(
    tracker: &Tracker,
    disconnected: Option<&Transaction>,
) -> Result<Txid, OnChainError> {
    let transaction = disconnected
        .ok_or_else(|| OnChainError::AwaitingBlock("the mempool has no mutual close".into()))?;
    let txid = transaction.compute_txid();
    let spend = TrackedSpend::for_announcement(transaction.clone(), ConflictPolicy::Replace);
    match (tracker.submit_spend(spend, None).await).map_err(OnChainError::from) {
        Err(error) if !error.is_unavailable() => Err(OnChainError::AwaitingBlock(format!(
            "the mempool rejects mutual close {txid}: {error}"
        ))),
        result => result,
    }
}
