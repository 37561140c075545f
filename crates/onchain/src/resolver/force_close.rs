//! The pass on a channel whose funding output no block spends.

use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use lnquorum_client::SignedClose;
use lnquorum_ledger::{LedgerView, SearchStage, error_code};
use lnquorum_protocol::Channel;

use super::Pass;
use crate::broadcast::Broadcaster;
use crate::budgets::ChannelBudgets;
use crate::closing::Closing;
use crate::commitment::PendingClose;
use crate::deadlines::compute_commitment_deadline;
use crate::mempool::{find_spender, find_transaction};
use crate::{OnChainError, Role};

impl Pass<'_> {
    /// Makes sure that the mempool has a spend of the funding output that will confirm in time.
    pub(super) async fn close_channel(
        &mut self,
        broadcaster: &Broadcaster<'_>,
        funding_outpoint: OutPoint,
    ) -> Result<Txid, OnChainError> {
        let (rpc, channel) = (broadcaster.rpc, broadcaster.record.state.get_channel()?);
        // The node alone must be able to get its commitment confirmed.
        let spends_anchors =
            broadcaster.role != Role::Node || !channel.parameters().format.has_commitment_fee();
        let spender = find_spender(rpc, funding_outpoint).await;
        let disconnected = (self.cache.closing.as_ref()).map(|closing| closing.transaction.clone());
        if let Some(txid) =
            (self.check_force_close(channel, spender, disconnected.as_deref())).await?
        {
            return Ok(txid);
        }
        let budgets = match self.deadline {
            Some(_) => self.load_budgets(None, broadcaster.limits).await,
            None => ChannelBudgets::EMPTY,
        };
        let broadcaster = &Broadcaster {
            budgets: &budgets,
            ..*broadcaster
        };
        let close = self.assess_close(broadcaster, spender).await;
        if let Some(txid) = spender {
            let target = broadcaster.compute_fee_target(spender, None, &[], close.deadline);
            // With budgets, the feerate of a commitment rises even if it pays the estimate.
            let is_sufficient = target.await.is_none()
                && (budgets.is_empty() || !broadcaster.is_commitment(txid).await);
            if is_sufficient
                || spends_anchors && self.bump_commitment(broadcaster, txid, close).await?
            {
                return Ok(txid);
            }
        }
        let signed = self.sign_commitment().await?;
        let point = signed.certificate.commitment.content.per_commitment_point;
        let anchor = broadcaster.find_anchor(&signed.transaction, Some(point));
        match (anchor.filter(|_| spends_anchors), spender) {
            (Some(anchor), _) => {
                (broadcaster.confirm_commitment(&signed.transaction, anchor, close)).await?
            }
            (None, Some(txid)) if broadcaster.is_commitment(txid).await => return Ok(txid),
            (None, _) => {
                broadcaster
                    .broadcast_commitment(&signed.transaction)
                    .await?
            }
        }
        let local_txid = signed.transaction.compute_txid();
        let txid = (find_spender(rpc, funding_outpoint).await).unwrap_or(local_txid);
        // No fee within the caps replaces a mutual close whose fee is too low.
        if txid != local_txid
            && Some(txid) == spender
            && close.deadline.is_none()
            && !channel.parameters().format.has_commitment_fee()
            && !broadcaster.is_commitment(txid).await
        {
            // The value at risk is worth a close, so a recovery must not end without this channel.
            if broadcaster.role != Role::Recovery {
                let value_at_risk_sat = close.value_at_risk.total_sat;
                return Err(OnChainError::NotWorthFee { value_at_risk_sat });
            }
            return Err(OnChainError::AwaitingBlock(format!(
                "mutual close {txid} pays less than the estimate, and no fee within the caps replaces it"
            )));
        }
        Ok(txid)
    }

    /// Has our commitment signed, once. Its close request also tells the watchtowers of the close.
    pub async fn sign_commitment(&mut self) -> Result<&SignedClose, OnChainError> {
        let signed = match self.cache.signed_commitment.take() {
            Some(signed) => signed,
            None => {
                let signed = self.scheduler.backend.force_close(self.slot).await?;
                tracing::info!(slot = self.slot, txid = %signed.transaction.compute_txid(), reason = ?self.reason, "force closing");
                signed
            }
        };
        Ok(self.cache.signed_commitment.insert(signed))
    }

    async fn assess_close(
        &self,
        broadcaster: &Broadcaster<'_>,
        spender: Option<Txid>,
    ) -> PendingClose {
        let (record, limits) = (broadcaster.record, broadcaster.limits);
        let deadline = (self.deadline).map(|height| compute_commitment_deadline(height, limits));
        let estimate = broadcaster.estimate_feerate(deadline).await;
        let preimages = self.scheduler.collect_preimages(self.slot);
        let claimable = (self.scheduler).update_claimable_htlcs(self.slot, broadcaster.height);
        let value_at_risk = claimable.compute_value_at_risk(
            record,
            &preimages,
            &self.scheduler.list_circuits_into(self.slot),
            limits.compute_min_claimable_sat(estimate.get_lower_bound()),
            broadcaster.budgets,
        );
        PendingClose {
            spender,
            deadline: deadline.filter(|_| value_at_risk.has_htlc),
            value_at_risk,
        }
    }

    /// Raises the feerate of the mempool's `txid` if it is a commitment with an anchor of ours: of
    /// either party and in any version. A child costs less than a replacement, which would have to
    /// pay for the peer's descendants. Returns false if only our newest commitment is left.
    async fn bump_commitment(
        &self,
        broadcaster: &Broadcaster<'_>,
        txid: Txid,
        close: PendingClose,
    ) -> Result<bool, OnChainError> {
        let signed = self.cache.signed_commitment.as_ref();
        if signed.is_some_and(|signed| signed.transaction.compute_txid() == txid)
            || !self.may_be_funded(broadcaster.record.state.get_channel()?)
        {
            return Ok(false);
        }
        let Some(commitment) = find_transaction(broadcaster.rpc, txid).await.map(Arc::new) else {
            return Ok(false);
        };
        let local = Closing::identify_local(broadcaster.record, &commitment)?;
        let local_point = local.and_then(|closing| closing.get_point());
        let Some(anchor) = broadcaster.find_anchor(&commitment, local_point) else {
            return Ok(false);
        };
        match (broadcaster.confirm_commitment(&commitment, anchor, close)).await {
            Err(OnChainError::Ledger(error)) if error.get_code() == Some(error_code::REJECTED) => {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// Tells whether the funding outpoint has the channel's script and amount, or its look-up failed.
    /// A hostile node can name an output of its own, and give its spend any size and any anchor.
    fn may_be_funded(&self, channel: &Channel) -> bool {
        let (chain_tracker, context) = (&self.scheduler.chain_tracker, &channel.setup.context);
        let outpoint = &channel.parameters().funding_outpoint;
        match chain_tracker.get_unspent_output(outpoint).into_found() {
            Some(unspent) => unspent.output == context.build_funding_output(),
            None => chain_tracker.get_search_stage(outpoint) == Some(SearchStage::Failed),
        }
    }
}
