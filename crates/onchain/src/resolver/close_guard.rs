//! When a pass broadcasts no commitment, although no block spends the funding output.

use bitcoin::{Transaction, Txid};
use lnquorum_ledger::{ChainTracker, LedgerView, error_code};
use lnquorum_protocol::{Channel, Phase};

use crate::mutual_close::{
    adopt_mutual_close, is_mutual_close, is_viable_mutual_close, restore_mutual_close,
};
use crate::resolver::Pass;
use crate::{CloseReason, OnChainError, Role};

impl Pass<'_> {
    /// Returns the mempool's transaction that makes a force close needless, or
    /// [`OnChainError::AwaitingBlock`] if none is possible yet. `spender` is the mempool's spend of
    /// the funding output, and `disconnected` the one that an earlier pass found in a block.
    pub(super) async fn check_force_close(
        &mut self,
        channel: &Channel,
        spender: Option<Txid>,
        disconnected: Option<&Transaction>,
    ) -> Result<Option<Txid>, OnChainError> {
        let chain_tracker = &self.scheduler.chain_tracker;
        let (rpc, is_shut_down) = (chain_tracker.get_rpc(), channel.phase == Phase::Shutdown);
        let tracker = &self.scheduler.wallet.tracker;
        if self.reason == CloseReason::FundingSpent
            && disconnected.map_or(is_shut_down, |spend| is_mutual_close(channel, spend))
        {
            let Some(txid) = spender else {
                return restore_mutual_close(tracker, disconnected).await.map(Some);
            };
            adopt_mutual_close(tracker, rpc, channel, txid).await;
            return Ok(spender);
        }
        if let Some(txid) = spender {
            let is_kept = is_shut_down
                && self.deadline.is_none()
                && matches!(is_viable_mutual_close(rpc, channel, txid).await, Ok(true));
            if is_kept {
                adopt_mutual_close(tracker, rpc, channel, txid).await;
            }
            return Ok(is_kept.then_some(txid));
        }
        if !is_funding_missing(chain_tracker, channel).await {
            return Ok(None);
        }
        // The voters store the request, so that any process closes the channel if it is funded later.
        if self.scheduler.config.role == Role::Node {
            self.sign_commitment().await?;
        }
        Err(OnChainError::AwaitingBlock(format!(
            "no block has the channel's funding output at {}",
            channel.parameters().funding_outpoint
        )))
    }
}

/// Tells whether the ledger has no output that a commitment of `channel` can spend. A failed read
/// counts as `false`, so that it stops no close.
async fn is_funding_missing(chain_tracker: &ChainTracker, channel: &Channel) -> bool {
    let (rpc, outpoint) = (
        chain_tracker.get_rpc(),
        channel.parameters().funding_outpoint,
    );
    if let Some(unspent) = chain_tracker.get_unspent_output(&outpoint).into_found() {
        return unspent.output != channel.setup.context.build_funding_output();
    }
    // Under BIP 431 a commitment of version 3 cannot spend an unconfirmed funding of version 2.
    let needs_block = channel.parameters().format.is_topology_restricted()
        || (rpc.get_mempool_entry(outpoint.txid).await)
            .is_err_and(|error| error.get_code() == Some(error_code::NOT_FOUND));
    needs_block
        && chain_tracker.is_history_known(&outpoint)
        && (rpc.get_unspent_outputs(&[outpoint]).await)
            .is_ok_and(|outputs| outputs.iter().all(Option::is_none))
}
