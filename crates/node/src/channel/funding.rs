//! The funding transaction, until it confirms or the channel is abandoned.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_client::StepRequest;
use lnquorum_onchain::tracker::SpendStatus;
use lnquorum_onchain::{FUNDING_TIMEOUT_BLOCKS, FundingPlan};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{FundingTerms, Operation, Phase};
use tokio::time::Instant;

use super::{ChannelMetadata, ChannelTask, Interruption, LONG_RETRY_DELAY};
use crate::funding::{FundingError, SharedFunding};

impl ChannelTask {
    pub(super) fn is_awaiting_funding(&self) -> bool {
        self.get_channel().phase == Phase::Opening
    }

    /// Makes sure, once for each block, that the tracker has our funding transaction, and that it pays enough.
    /// After the timeout it only bumps one that the mempool has: the peer may have forgotten the channel.
    pub(super) async fn broadcast_funding(&mut self) {
        let height = self.node.chain_tracker.get_height();
        let is_current = self.is_funding_broadcast && self.funding_height == height;
        let Some(funding) = self.funding.clone().filter(|_| !is_current) else {
            return;
        };
        let plan = &funding.plan;
        let wallet = self.node.onchain.get_wallet();
        // A plan without terms is of format 4, and can spend unconfirmed change.
        if self.get_channel().funding_terms.is_some() && wallet.has_missing_input(plan) {
            // A standby's ledger index may lack the spend, so the other inputs do not wait for its depth.
            wallet.cancel_funding(plan);
            self.is_funding_broadcast = false;
            return;
        }
        let may_be_timed_out = height.is_none_or(|height| height >= self.get_timeout_height());
        if may_be_timed_out {
            let status = wallet.read_funding_status(plan).await;
            if !matches!(status, SpendStatus::Accepted { .. }) {
                if height.is_some() {
                    self.is_funding_broadcast = matches!(status, SpendStatus::Unknown(_));
                    self.funding_height = None;
                }
                self.schedule_wakeup(Instant::now() + LONG_RETRY_DELAY);
                return;
            }
        }
        let result = funding.broadcast(&self.handle, height).await;
        if let Err(error @ FundingError::Incomplete) = &result {
            return self.abandon_funding(&error.to_string()).await;
        }
        // From the timeout on, the read above has found the funding in the mempool.
        self.is_funding_broadcast = result.is_ok() || may_be_timed_out;
        self.funding_height = height.filter(|_| result.is_ok());
        self.handle.shared.lock().funding_error = result.as_ref().err().map(ToString::to_string);
        if result.is_err() {
            self.schedule_wakeup(Instant::now() + LONG_RETRY_DELAY);
            return;
        }
        self.certify_funding_broadcast();
        if !self.has_broadcast_funding() {
            let update = |channel_metadata: &mut ChannelMetadata| {
                channel_metadata.has_broadcast_funding = true
            };
            // The log reports its own failure, and the next step then stops the node.
            (ChannelMetadata::update(&self.node.client, self.handle.slot, update).await).ok();
        }
    }

    /// Closes a channel whose funding no device ever signs.
    async fn abandon_funding(&mut self, reason: &str) {
        let update =
            |channel_metadata: &mut ChannelMetadata| channel_metadata.is_funding_impossible = true;
        // The log reports its own failure.
        (ChannelMetadata::update(&self.node.client, self.handle.slot, update).await).ok();
        self.release_funding_plan();
        self.handle.mark_unfunded(&self.node);
        if let Some(connection) = (self.node.registry).find_connection(&self.handle.setup.peer_id) {
            connection.send_error(self.handle.id, reason);
        }
    }

    /// Sets [`FundingTerms::is_broadcast`] in a separate task, so that no rebroadcast waits for an
    /// update quorum. After a failure, the next block repeats it.
    fn certify_funding_broadcast(&self) {
        let (client, slot) = (self.node.client.clone(), self.handle.slot);
        let Some(terms) = self
            .find_funding_terms()
            .filter(|terms| !terms.is_broadcast)
        else {
            return;
        };
        let request = StepRequest {
            slot,
            operations: vec![Operation::SetFundingTerms(Arc::new(FundingTerms {
                is_broadcast: true,
                ..FundingTerms::clone(&terms)
            }))],
            step_metadata: self.step_metadata.encode(),
            peer_nonce: None,
        };
        tokio::spawn(async move {
            if let Err(error) = client.submit(request).await {
                tracing::debug!(slot, %error, "cannot certify the broadcast of the funding");
            }
        });
    }

    /// Reads the client's state, because this task's can lack the step of [`Self::certify_funding_broadcast`].
    fn find_funding_terms(&self) -> Option<Arc<FundingTerms>> {
        let state = self.node.client.get_state(self.handle.slot)?;
        state.channel.as_ref()?.funding_terms.clone()
    }

    fn get_timeout_height(&self) -> u32 {
        (self.handle.setup.open_height).saturating_add(FUNDING_TIMEOUT_BLOCKS)
    }

    /// A commitment cannot confirm without its parent, so the broadcasts continue during a force
    /// close. A transaction that the ledger has never accepted is dropped instead, which costs no fee.
    pub(super) async fn broadcast_funding_of_closing_channel(&mut self) {
        let outpoint = self.handle.setup.context.parameters().funding_outpoint;
        let is_certified = self
            .find_funding_terms()
            .is_some_and(|terms| terms.is_broadcast);
        if !self.is_funding_broadcast && !self.has_broadcast_funding() && !is_certified {
            self.release_funding_plan();
        } else if self.handle.get_funding_depth(&self.node) == 0
            && !self.node.chain_tracker.is_known_spent(&outpoint)
        {
            self.broadcast_funding().await;
        }
    }

    fn has_broadcast_funding(&self) -> bool {
        ChannelMetadata::load(&self.node.client, self.handle.slot).has_broadcast_funding
    }

    /// Abandons a channel that is unfunded after BOLT 2's timeout, unless the mempool has our own
    /// funding transaction, or as soon as that is double-spent at `confirmation_depth`. The resolver
    /// keeps watching the funding outpoint.
    pub(super) async fn check_funding_timeout(&mut self) {
        let is_timed_out = self.node.chain_tracker.get_height() >= Some(self.get_timeout_height());
        // The inputs are read first, so the reads below see a spend by the funding itself.
        let is_input_spent = self.is_funding_impossible() || self.is_funding_input_spent();
        if self.is_funding_broadcast || !(is_timed_out || is_input_spent) {
            return;
        }
        // After a start, the view may not have looked up the outpoint yet.
        let outpoint = self.handle.setup.context.parameters().funding_outpoint;
        self.node.chain_tracker.watch_outpoint(outpoint);
        if self.node.chain_tracker.is_history_known(&outpoint)
            && self.handle.get_funding_depth(&self.node) == 0
            && self
                .node
                .chain_tracker
                .get_spend(&outpoint)
                .into_found()
                .is_none()
        {
            if is_input_spent && !self.is_funding_impossible() {
                // The ledger index forgets the spend, so a restart cannot derive this again.
                let update = |channel_metadata: &mut ChannelMetadata| {
                    channel_metadata.is_funding_impossible = true
                };
                // The log reports its own failure.
                (ChannelMetadata::update(&self.node.client, self.handle.slot, update).await).ok();
            }
            self.release_funding_plan();
            self.handle.mark_unfunded(&self.node);
        }
    }

    /// Certifies a step before a channel without our first commitment is forgotten. Another host's log
    /// can have that commitment, and that host would then fund a channel that its peer has failed.
    pub(super) async fn abandon_opening(&mut self) -> Result<bool, Interruption> {
        let is_funder = self.get_channel().parameters().funder == Side::Local;
        let operation = self.node.client.plan_ownership_step(self.handle.slot);
        if let Some(operation) = operation.filter(|_| is_funder) {
            Box::pin(self.submit_step(vec![operation], None)).await?;
            return Ok(true);
        }
        // Its `channel_reestablish` may be in the mailbox, which nothing reads any more.
        if let Some(connection) = (self.node.registry).find_connection(&self.handle.setup.peer_id) {
            connection.send_error(self.handle.id, "the channel's opening was interrupted");
        }
        Ok(false)
    }

    fn is_funding_impossible(&self) -> bool {
        ChannelMetadata::load(&self.node.client, self.handle.slot).is_funding_impossible
    }

    /// Tells whether any transaction at `confirmation_depth` spends an input of our funding plan.
    fn is_funding_input_spent(&self) -> bool {
        let min_depth = self.node.client.get_settings().limits.confirmation_depth;
        let mut inputs = self
            .step_metadata
            .funding_plan
            .iter()
            .flat_map(|plan| &plan.inputs);
        inputs.any(|input| {
            self.node
                .chain_tracker
                .get_account_spend_depth(&input.outpoint)
                .into_found()
                >= Some(min_depth)
        })
    }

    /// Locks the inputs of a stored plan while the channel awaits its funding, and else drops it.
    pub(super) fn restore_funding_plan(&mut self) {
        if self.step_metadata.funding_plan.is_none() {
            self.step_metadata.funding_plan = FundingPlan::from_channel(self.get_channel());
        }
        self.acquire_funding();
        if !self.is_awaiting_funding() || self.is_funding_impossible() {
            self.release_funding_plan();
        }
    }

    pub(super) fn acquire_funding(&mut self) {
        let plan = self.step_metadata.funding_plan.as_ref();
        self.funding = plan.map(|plan| SharedFunding::acquire(&self.node, plan));
    }

    /// Stops broadcasting our funding transaction. Its last channel thereby unlocks its inputs.
    pub(super) fn release_funding_plan(&mut self) {
        (self.step_metadata.funding_plan, self.funding) = (None, None);
    }
}
