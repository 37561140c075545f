//! Reads the mempool for the [planner](super::planner), and broadcasts what that returns.

use std::collections::BTreeSet;

use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use futures::future::join_all;
use lnquorum_ledger::MempoolEntry;
use lnquorum_protocol::spend::{ChannelClaims, ClaimCosts, Purpose, SpendRequest};
use lnquorum_protocol::{Budget, IncomingHtlcId, OfferId};

use super::planner::{
    BudgetSpend, FeeSchedule, PendingClaim, Plan, has_missed_at_cap, is_near, plan_anchor_spend,
    plan_htlc_transaction,
};
use super::{HtlcKey, count_slack_blocks};
use crate::OnChainError;
use crate::broadcast::Broadcaster;
use crate::commitment::PendingClose;
use crate::conflicts::is_rejection;
use crate::deadlines::count_escalation_blocks;
use crate::escalation::{Escalation, FeeAttempt};
use crate::fees::compute_package_feerate;
use crate::mempool::{find_entry, find_spender, find_spenders};

impl Broadcaster<'_> {
    /// Brings `commitment` into the mempool, with a spend of `anchor` from the channel's budgets if it
    /// needs one. `child` is the mempool's child of `commitment`. Returns false if other sources should try.
    pub async fn pay_close_from_budgets(
        &self,
        commitment: &Transaction,
        anchor: &ChannelClaims,
        close: &PendingClose,
        child: Option<Txid>,
    ) -> Result<bool, OnChainError> {
        let Some(deadline) = close.deadline.filter(|_| !self.budgets.is_empty()) else {
            return Ok(false);
        };
        let (channel, outpoint) = (self.record.state.get_channel()?, anchor.inputs[0].outpoint);
        let mut terms = anchor.compute_budget_terms(&self.record.state, self.limits)?;
        terms.max_fee_sat = (terms.max_fee_sat).min(
            self.limits
                .compute_max_claim_fee_sat(close.value_at_risk.total_sat),
        );
        let is_sent = close.spender.is_none()
            && channel.parameters().format.has_commitment_fee()
            && self.broadcast_commitment(commitment).await.is_ok();
        let spender = close.spender.or(is_sent.then_some(outpoint.txid));
        let entry = self
            .read_pending_entry(child.or(spender), child.is_none())
            .await;
        if entry.is_none() && self.is_confirmed(outpoint).await {
            return Ok(true);
        }
        let own_attempt = FeeAttempt {
            feerate: compute_package_feerate(&ClaimCosts { weight: 0, ..terms }, 0, 0),
            height: self.height,
        };
        let pending = PendingClaim {
            paid: (entry.as_ref().map(FeeAttempt::from)).or(is_sent.then_some(own_attempt)),
            conflicts: Vec::from_iter(
                entry.filter(|_| child.is_some() || spender != Some(outpoint.txid)),
            ),
        };
        let previous = self.find_previous_attempt(&pending, commitment.input[0].previous_output);
        let slack_blocks = self.budgets.slack_blocks.values().min();
        let cap_height = deadline.saturating_add(slack_blocks.copied().unwrap_or(0));
        let plan = plan_anchor_spend(
            &Vec::from_iter(self.budgets.outputs.values().flatten().cloned()),
            &terms,
            channel.compute_max_commitment_weight(),
            &self.build_schedule(deadline, cap_height, previous).await,
            &pending,
        );
        (self.execute_plan(plan, anchor, Some(commitment))).await
    }

    /// Brings the HTLC transaction of `claims`, whose only HTLC has `key`, into the mempool with the inputs
    /// of its budget. `original` is the mempool's spend of the HTLC. Returns false if other sources should try.
    pub async fn pay_htlc_from_budget(
        &self,
        claims: &ChannelClaims,
        key: HtlcKey,
        deadline: u32,
        original: Option<Txid>,
    ) -> Result<bool, OnChainError> {
        let Some(budgets) = self.budgets.outputs.get(&key) else {
            return Ok(false);
        };
        // An anchor spend holds the outputs if the commitment has confirmed without it.
        let outpoints = Vec::from_iter(budgets.iter().flatten().map(|output| output.outpoint));
        let holders = find_spenders(self.rpc, &outpoints).await.into_iter();
        let holders = BTreeSet::from_iter(holders.filter(|holder| *holder != original));
        let entries = join_all(holders.into_iter().map(|txid| find_entry(self.rpc, txid))).await;
        let entry = self.read_pending_entry(original, false).await;
        let is_timeout = (self.compute_timeout_eviction(original, &claims.inputs, Some(deadline)))
            .await
            .is_some();
        let pending = PendingClaim {
            paid: entry.as_ref().filter(|_| !is_timeout).map(FeeAttempt::from),
            conflicts: entries.into_iter().flatten().chain(entry).collect(),
        };
        let terms = claims.compute_budget_terms(&self.record.state, self.limits)?;
        let previous = self.find_previous_attempt(&pending, claims.inputs[0].outpoint);
        let mut schedule = self.build_htlc_schedule(deadline, previous).await;
        schedule.cap_height = (schedule.cap_height).saturating_add(self.budgets.slack_blocks[&key]);
        let plan = plan_htlc_transaction(budgets, &terms, &schedule, &pending);
        self.execute_plan(plan, claims, None).await
    }

    /// Returns the slack of the outgoing budget for `offer_id`, or 0 if the record of `incoming_htlc_id` has none.
    pub fn find_slack_blocks(&self, incoming_htlc_id: IncomingHtlcId, offer_id: OfferId) -> u32 {
        let is_outgoing = |budget: &&Budget| {
            budget.get_paid_slot(incoming_htlc_id.slot) == Some(self.record.state.slot)
                && HtlcKey::from_budget(budget) == Some(HtlcKey::Outgoing(offer_id))
        };
        let record = self.scheduler.get_record(incoming_htlc_id.slot);
        (record.iter().flat_map(|record| &record.state.budgets))
            .find(is_outgoing)
            .map_or(0, |budget| count_slack_blocks(budget, self.limits))
    }

    /// Returns the least feerate for a sweep with `terms` from the peer's commitment, which pays its own
    /// fee, of HTLCs that need budgets.
    pub async fn compute_scheduled_feerate(&self, terms: &ClaimCosts, deadline: u32) -> FeeRate {
        let cap = compute_package_feerate(terms, 0, terms.max_fee_sat);
        self.build_htlc_schedule(deadline, None)
            .await
            .compute_feerate(cap)
    }

    async fn build_htlc_schedule(
        &self,
        deadline: u32,
        previous: Option<FeeAttempt>,
    ) -> FeeSchedule {
        let cap_height = deadline.saturating_sub(count_escalation_blocks(self.limits));
        self.build_schedule(deadline, cap_height, previous).await
    }

    async fn build_schedule(
        &self,
        deadline: u32,
        cap_height: u32,
        previous: Option<FeeAttempt>,
    ) -> FeeSchedule {
        let estimate = self.estimate_feerate(Some(deadline)).await;
        let escalation = previous.and_then(|attempt| {
            Escalation::new(
                attempt,
                self.height,
                Some(deadline),
                estimate.estimate.is_some(),
            )
        });
        FeeSchedule {
            escalation: escalation
                .map(|escalation| escalation.with_estimate(estimate.get_feerate())),
            height: self.height,
            estimate: estimate.get_feerate(),
            max_feerate: FeeRate::from_sat_per_kwu(self.limits.max_bump_feerate_per_kw.into()),
            cap_height,
            step_count: count_escalation_blocks(self.limits),
        }
    }

    /// Returns the version that the mempool has, or else this process's last one for `contested`.
    fn find_previous_attempt(
        &self,
        pending: &PendingClaim,
        contested: OutPoint,
    ) -> Option<FeeAttempt> {
        let attempt = (self.fee_estimator.attempts).find_highest(&[contested]);
        pending
            .paid
            .max(attempt.filter(|_| pending.conflicts.is_empty()))
    }

    /// Also passes `txid` to the tracker.
    async fn read_pending_entry(&self, txid: Option<Txid>, is_close: bool) -> Option<MempoolEntry> {
        let entry = find_entry(self.rpc, txid).await?;
        self.adopt_claim(txid?, &entry, is_close).await;
        Some(entry)
    }

    /// `parent` is the commitment of an anchor spend. Returns false if other sources should try.
    async fn execute_plan(
        &self,
        plan: Plan,
        claims: &ChannelClaims,
        parent: Option<&Transaction>,
    ) -> Result<bool, OnChainError> {
        let claimed = claims.inputs[0].outpoint;
        let contested = parent.map_or(claimed, |parent| parent.input[0].previous_output);
        let is_paid = match plan {
            Plan::Keep => true,
            Plan::Exhausted => false,
            Plan::Broadcast(spend) => match self.broadcast_spend(&spend, claims, parent).await {
                Ok(()) => !(self.record_budget_attempt(&spend, contested, claimed).await),
                // A higher feerate, or a second look at the mempool, may get it accepted.
                Err(error) if is_rejection(&error) && !is_near(spend.feerate, spend.cap) => {
                    if self.is_rejection_unexplained(&[claimed]).await {
                        self.record_feerate(&[contested], spend.feerate);
                    }
                    return Err(error);
                }
                Err(error) if error.is_unavailable() => return Err(error),
                Err(error) => {
                    tracing::debug!(slot = claims.slot, %error, "the budgets cannot pay for a claim");
                    false
                }
            },
        };
        if is_paid {
            self.lock_shortage().record_attempt(contested, None);
        }
        Ok(is_paid)
    }

    async fn broadcast_spend(
        &self,
        spend: &BudgetSpend,
        claims: &ChannelClaims,
        parent: Option<&Transaction>,
    ) -> Result<(), OnChainError> {
        let mut claims = claims.clone();
        // The last change is the remainder.
        claims.extra_change_sat = spend.change_sat.clone();
        claims.extra_change_sat.pop();
        let request = SpendRequest {
            purpose: Purpose::Claims(Box::new(claims)),
            wallet_inputs: spend.inputs.clone(),
            fee_sat: spend.fee_sat,
            account: self.budgets.get_account(&spend.inputs[0]),
        };
        let transaction = self.sign_and_broadcast(request, parent).await?;
        let class = parent.map_or("SecondLevel", |_| "Anchor");
        self.log_broadcast(
            &transaction,
            spend.fee_sat,
            format_args!("{class} from Budget"),
        );
        Ok(())
    }

    /// Records the broadcast of `spend`. Returns whether the mempool is unreadable, and an earlier
    /// broadcast has missed a block at the cap. The planner cannot see that.
    async fn record_budget_attempt(
        &self,
        spend: &BudgetSpend,
        contested: OutPoint,
        claimed: OutPoint,
    ) -> bool {
        let attempts = &self.fee_estimator.attempts;
        if (attempts.find_highest(&[contested]))
            .is_some_and(|attempt| has_missed_at_cap(attempt, spend.cap, self.height))
            && (find_entry(self.rpc, find_spender(self.rpc, claimed).await).await).is_none()
        {
            return true;
        }
        self.record_feerate(&[contested], spend.feerate);
        false
    }
}
