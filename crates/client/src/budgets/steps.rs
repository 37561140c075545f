//! Admits and ends budgets: in the caller's steps, and otherwise in steps of the client's own.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Budget, BudgetVotes, Channel, LiveHtlc, Operation, Slot, SlotState, Stage,
};
use tokio::time::{Instant, sleep_until};

use super::BudgetIndex;
use super::allocator::iter_outpoints;
use super::progress::{DueStatement, StatementKind};
use super::requests::ProposedRequests;
use super::statements::hash_statement;
use crate::Client;
use crate::error::Result;
use crate::steps::driver::StepDriver;

/// An output is scarce while fewer free outputs than this have at least its value.
const MIN_SPARE_OUTPUT_COUNT: usize = 128;

impl Client {
    /// Adds to `operations`, which follow `parent`, the requests for their circuits and parts, and the admissions and
    /// ends whose statements are complete. Keep the result until the step is logged or has failed.
    pub(crate) fn add_budget_operations(
        &self,
        parent: &SlotState,
        operations: &mut Vec<Operation>,
    ) -> Option<ProposedRequests> {
        let mut proposed = self.add_circuit_requests(parent, operations);
        self.add_part_requests(parent, operations, &mut proposed);
        if !parent.budgets.is_empty() {
            // A voter that has recorded the channel's close refuses an admission.
            let admissions = (!self.has_close_request(parent.slot))
                .then(|| self.list_valid_votes(parent, StatementKind::Admission));
            let ends = Some(self.list_valid_votes(parent, StatementKind::End));
            let has_items = |items: &Vec<BudgetVotes>| !items.is_empty();
            operations.extend(admissions.filter(has_items).map(Operation::AdmitBudgets));
            operations.extend(ends.filter(has_items).map(Operation::EndBudgets));
        }
        proposed
    }

    /// Returns the complete statements of `kind` on budgets of `parent`. It discards those that a rotation
    /// has voided, for which the voters would refuse the step.
    fn list_valid_votes(&self, parent: &SlotState, kind: StatementKind) -> Vec<BudgetVotes> {
        let (cluster, slot) = (self.cluster(), parent.slot);
        let items = self.with_index(|index| {
            let progress = index.progress.get(&slot)?;
            Some(progress.list_votes(kind, |id| parent.find_budget(id).is_some()))
        });
        let is_valid = |item: &BudgetVotes| {
            let digest = hash_statement(cluster, (kind, item.id));
            (cluster.verify_quorum(&digest, &item.votes, cluster.quorums().update)).is_ok()
        };
        let (valid, void): (Vec<_>, Vec<_>) =
            (items.ok().flatten().into_iter().flatten()).partition(is_valid);
        for item in void {
            let discard = |index: &mut BudgetIndex| {
                let progress = index.progress.entry(slot).or_default();
                progress.fail_statement((kind, item.id), Instant::now());
                self.advance_slot(index, slot);
            };
            self.with_index(discard).ok();
        }
        valid
    }

    /// Starts the queries, the step and the timer that the budgets of `slot` need. Returns whether a step
    /// is due.
    pub(super) fn advance_slot(&self, index: &mut BudgetIndex, slot: Slot) -> bool {
        let has_work = |state: &Arc<SlotState>| {
            !state.budgets.is_empty() || index.progress.contains_key(&slot)
        };
        let Some(state) =
            (self.get_state(slot)).filter(|state| has_work(state) && !self.is_fenced())
        else {
            return false;
        };
        let due = self.list_due_statements(index, &state);
        let (progress, sequence) = (index.progress.entry(slot).or_default(), state.sequence);
        let work = progress.plan_work(sequence, &due, Instant::now());
        if !work.queried_keys.is_empty() {
            self.spawn(|client| client.query_statements(slot, sequence, work.queried_keys));
        }
        if work.is_step_due && !std::mem::replace(&mut progress.is_stepping, true) {
            self.spawn(|client| client.run_statement_step(slot));
        }
        if let Some(wake_at) = work.wake_at
            && progress.timer_at.is_none_or(|timer_at| wake_at < timer_at)
        {
            progress.timer_at = Some(wake_at);
            self.spawn(|client| client.run_timer(slot, wake_at));
        }
        if progress.is_idle() {
            index.progress.remove(&slot);
        }
        work.is_step_due
    }

    /// Repeats the failed queries and steps of `slot` at once.
    pub(super) fn retry_slot(&self, slot: Slot) {
        let retry = |index: &mut BudgetIndex| {
            (index.progress.entry(slot)).and_modify(|progress| progress.clear_delays());
            self.advance_slot(index, slot)
        };
        self.with_index(retry).ok();
    }

    /// Lists the statement that each budget of `state` needs next, if any can be had.
    fn list_due_statements(&self, index: &mut BudgetIndex, state: &SlotState) -> Vec<DueStatement> {
        if state.budgets.is_empty() {
            return Vec::new();
        }
        let (ledger, inventory) = (&self.shared.options.ledger, &index.allocator.inventory);
        let (channel, is_closed) = (state.channel.as_ref(), self.is_funding_spent(state));
        let is_closing = is_closed || self.has_close_request(state.slot);
        let is_idle = channel.is_none_or(is_idle);
        let mut due = Vec::new();
        for budget in &state.budgets {
            let is_obsolete = self.is_obsolete(state, budget);
            if let Some(circuit) = budget.get_circuit().filter(|_| !is_obsolete) {
                (index.incoming_slots).insert((circuit.slot, circuit.offer_id, state.slot));
            }
            let missing =
                iter_outpoints(budget).filter(|item| inventory.get_value_sat(item).is_none());
            let depths = Vec::from_iter(
                missing.map(|item| ledger.get_account_spend_depth(&item).into_found()),
            );
            let frees_nothing = depths.len() == budget.outputs.len();
            let can_end = (frees_nothing && budget.may_have_final_spends(ledger.as_ref()))
                || (is_obsolete && !self.has_paid_close_request(state, budget));
            let can_admit = !budget.is_admitted
                && !is_obsolete
                && (budget.is_retirement() || !is_closing)
                && depths.iter().all(Option::is_none);
            // The voters archive the state of a closed channel.
            let (kind, is_urgent) = if can_end && !(is_closed && frees_nothing) {
                let is_scarce = || {
                    (budget.outputs.iter()).any(|output| {
                        inventory.count_free(output.value_sat) < MIN_SPARE_OUTPUT_COUNT
                    })
                };
                // The incoming budget is about to end too, and one query then serves both.
                if !is_closing && is_being_fulfilled(channel, budget) && !is_scarce() {
                    continue;
                }
                (StatementKind::End, is_idle && is_scarce())
            } else if can_admit {
                (StatementKind::Admission, !is_revocable(channel, budget))
            } else {
                continue;
            };
            let key = (kind, budget.id);
            due.push(DueStatement { key, is_urgent });
        }
        due
    }

    pub(super) fn is_obsolete(&self, state: &SlotState, budget: &Budget) -> bool {
        let outgoing = (budget.get_circuit()).map(|circuit| self.get_state(circuit.slot));
        let paid = outgoing.as_ref().map_or(Some(state), Option::as_deref);
        (paid.and_then(|paid| paid.channel.as_ref())).is_some_and(|paid| budget.is_obsolete(paid))
    }

    /// Tells whether the channel that `budget` of `state` pays for has a request to force close.
    pub(super) fn has_paid_close_request(&self, state: &SlotState, budget: &Budget) -> bool {
        (budget.get_paid_slot(state.slot)).is_some_and(|slot| self.has_close_request(slot))
    }

    async fn run_timer(self, slot: Slot, wake_at: Instant) {
        sleep_until(wake_at).await;
        let wake = |index: &mut BudgetIndex| {
            if let Some(progress) = index.progress.get_mut(&slot) {
                progress.timer_at.take_if(|timer_at| *timer_at == wake_at);
                self.advance_slot(index, slot);
            }
        };
        self.with_index(wake).ok();
    }

    async fn run_statement_step(self, slot: Slot) {
        let certify = async {
            let (mut driver, _) = StepDriver::prepare_own_step(&self, slot).await?;
            // A step of the caller may have carried the statements meanwhile, or be due now.
            match self.with_index(|index| self.advance_slot(index, slot))? {
                true => driver.run_own_step(Vec::new()).await,
                false => Ok(()),
            }
        };
        let result: Result<()> = certify.await;
        if let Err(error) = &result {
            tracing::debug!(slot, "cannot admit or end budgets: {error}");
        }
        let finish = |index: &mut BudgetIndex| {
            let progress = index.progress.entry(slot).or_default();
            progress.finish_step(result.is_ok(), Instant::now());
            self.advance_slot(index, slot)
        };
        self.with_index(finish).ok();
    }
}

/// Tells whether `channel` is between updates, so that no step of the caller is expected.
fn is_idle(channel: &Channel) -> bool {
    !channel.is_awaiting_revocation()
        && channel.local_versions.len() == 1
        && (channel.list_updates()).all(|(_, stage)| stage == Stage::Committed)
}

/// Tells whether the incoming HTLC of `budget` has a fulfillment that is not irrevocable yet.
fn is_being_fulfilled(channel: Option<&Channel>, budget: &Budget) -> bool {
    (channel.zip(budget.get_incoming_htlc())).is_some_and(|(channel, htlc)| {
        (channel.find_htlc(Side::Remote, htlc.id)).is_some_and(LiveHtlc::is_fulfilled)
    })
}

/// Tells whether the incoming HTLC of `budget` needs a further step before it can be used.
fn is_revocable(channel: Option<&Channel>, budget: &Budget) -> bool {
    (channel.zip(budget.get_incoming_htlc())).is_some_and(|(channel, htlc)| {
        (channel.find_htlc(Side::Remote, htlc.id)).is_some_and(|live| !channel.is_irrevocable(live))
    })
}
