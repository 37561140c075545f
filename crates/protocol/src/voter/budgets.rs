//! A voter's statements on budgets and retirements, and what a recorded close means for them.
//!
//! A voter records a request before it looks for conflicts, so of two requests for one output, the later
//! check finds the other. Like every reply, a statement waits until that record is durable.

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_crypto::Digest;

use super::records::{Records, StoredRecord};
use super::{Context, Reply, Voter};
use crate::fee_outputs::{MIN_FEE_OUTPUT_SAT, list_fee_outputs};
use crate::ledger::MAX_LISTED_OUTPUT_COUNT;
use crate::spend::{Account, WalletInput};
use crate::transition::require_evidence;
use crate::{
    AdmissionStatement, Budget, BudgetId, BudgetQuery, BudgetVerdict, BudgetVerdicts, CloseRecord,
    CloseRequest, EndStatement, FeeOutput, MAX_BUDGET_COUNT, MAX_TIP_AGE_S, Missing, Operation,
    Refusal, Response, Rule, Slot, SlotState, Step, Transition, ValidationContext, Vote,
    check_funding,
};

/// The farthest expiry of a budget that gets a statement, in multiples of `max_expiry_distance_blocks`.
const ADMISSION_DISTANCE_FACTOR: u32 = 2;

/// A request with a farther expiry has no statement, because no current view is that far ahead.
const CONFLICT_DISTANCE_FACTOR: u32 = 3;

/// The first record format whose forwards need budgets.
const FIRST_BUDGET_FORMAT: u8 = 6;

/// The digest of each statement to sign, or why it is withheld.
pub(super) struct UnsignedVerdicts(Vec<Result<Digest, Refusal>>);

impl UnsignedVerdicts {
    pub fn iter_digests(&self) -> impl Iterator<Item = Digest> {
        self.0.iter().flatten().copied()
    }

    /// `votes` are the signatures on [`Self::iter_digests`].
    pub fn attach_votes(self, mut votes: impl Iterator<Item = Vote>) -> Vec<BudgetVerdict> {
        let mut attach = |_| votes.next().expect("a reply gets one vote for each digest");
        (self.0.into_iter().map(|verdict| verdict.map(&mut attach))).collect()
    }
}

impl Voter {
    /// Judges the requests of a step that this voter is locked on.
    pub(super) fn judge_new_requests(
        &self,
        transition: &Transition,
        context: &Context,
    ) -> UnsignedVerdicts {
        let ids = transition.effects.requested_budget_ids.iter();
        UnsignedVerdicts(Vec::from_iter(
            ids.map(|&id| self.judge_admission(&transition.state, id, context)),
        ))
    }

    pub(super) fn state_budgets(
        &self,
        query: &BudgetQuery,
        context: &Context,
    ) -> Result<Reply, Refusal> {
        let admission_count = query.admission_ids.len();
        let id_count = admission_count.max(query.end_ids.len());
        Rule::FeeReserve.require_at_most("budget count", id_count, MAX_BUDGET_COUNT)?;
        let certified = (self.lock_for_update()?.find_slot(query.slot))
            .and_then(|record| record.certified.clone())
            .filter(|certified| certified.state.sequence >= query.sequence)
            .ok_or(Missing::State(query.slot))?;
        let state = &certified.state;
        let admissions =
            (query.admission_ids.iter()).map(|&id| self.judge_admission(state, id, context));
        let ends = (query.end_ids.iter()).map(|&id| self.judge_end(state, id, context));
        let verdicts = UnsignedVerdicts(admissions.chain(ends).collect());
        let digests = verdicts.iter_digests().collect();
        Ok(Reply::from_votes(digests, move |votes| {
            let mut admissions = verdicts.attach_votes(votes.into_iter());
            let ends = admissions.split_off(admission_count);
            Response::BudgetStatements(BudgetVerdicts { admissions, ends })
        }))
    }

    /// Records the close before it reads, so the response has every budget that this voter will ever
    /// vote to use, and shows as obsolete each one whose end it has signed off chain.
    pub(super) fn record_close(&self, request: Arc<CloseRequest>) -> Result<Response, Refusal> {
        let slot = request.commitment.slot;
        self.verify_coordinator_signature(&request.signature, &request.commitment)?;
        let incoming_slots = {
            let mut records = self.lock_for_close()?;
            if !records.holds_commitment(slot) {
                return Err(Missing::State(slot).into());
            }
            if records.slots[&slot].votes.close_request.is_none() {
                (records.modify_votes(slot).votes).record_close_request(request);
            }
            records.budget_index.list_incoming_slots(slot)
        };
        Ok(Response::CloseRecord(Box::new(CloseRecord {
            report: self.read_record(slot)?,
            incoming_slots,
        })))
    }

    pub(super) fn list_free_outputs(&self, context: &Context) -> Vec<WalletInput> {
        let depth = self.get_settings().limits.confirmation_depth;
        let mut outputs = list_fee_outputs(context.ledger, &self.cluster, depth);
        let records = self.records.lock();
        outputs.retain(|output| !records.budget_index.has_output(output.outpoint));
        outputs.truncate(MAX_LISTED_OUTPUT_COUNT);
        outputs
    }

    fn judge_admission(
        &self,
        state: &SlotState,
        id: BudgetId,
        context: &Context,
    ) -> Result<Digest, Refusal> {
        let budget = get_budget(state, id)?;
        self.with_validation_context(context, |validation_context| {
            let height = get_current_height(validation_context)?;
            check_outputs(&budget.outputs, validation_context)?;
            let slots = self.lock_for_update()?.list_other_slots(budget, state.slot);
            if budget.is_retirement() {
                return (slots.into_iter()).try_for_each(|slot| {
                    check_retirable(budget, slot, height, validation_context)
                });
            }
            check_budget_terms(budget, state, height, validation_context)?;
            (slots.first()).map_or(Ok(()), |&slot| {
                require_evidence(Rule::FeeReserve, false, slot)
            })
        })?;
        Ok(self.cluster.hash_statement(&AdmissionStatement(id)))
    }

    fn judge_end(
        &self,
        state: &SlotState,
        id: BudgetId,
        context: &Context,
    ) -> Result<Digest, Refusal> {
        let budget = get_budget(state, id)?;
        if !budget.has_final_spends(context.ledger) {
            let paid_slot = budget.get_paid_slot(state.slot).ok_or(Missing::Ledger)?;
            let paid = self.with_validation_context(context, |validation_context| {
                validation_context.get_state(paid_slot)
            })?;
            let is_obsolete = budget.is_obsolete(paid.get_channel()?);
            require_evidence(Rule::FeeReserve, is_obsolete, paid_slot)?;
            self.lock_for_update()?.check_unclosed(paid_slot)?;
        }
        Ok(self.cluster.hash_statement(&EndStatement(id)))
    }
}

impl Records {
    /// Notes the pending steps of `stored`, if its `format` had no budgets. Only a voter's own disk proves
    /// that, so the other voters vote for such a forward once the node has had its budgets admitted.
    pub(super) fn register_steps_before_budgets(&mut self, stored: &StoredRecord, format: u8) {
        if let StoredRecord::Votes(_, votes) | StoredRecord::Checkpoint(_, votes) = stored
            && format < FIRST_BUDGET_FORMAT
        {
            let digests = votes.pending.iter().map(|signed| signed.step.header.state);
            self.steps_before_budgets.extend(digests);
        }
    }

    /// A watchtower may have read the budgets of a closed channel, so no vote adds to those that it needs.
    pub(super) fn check_step_after_close(
        &self,
        step: &Step,
        transition: &Transition,
    ) -> Result<(), Refusal> {
        let is_admission = |operation: &Operation| matches!(operation, Operation::AdmitBudgets(_));
        if transition.state.channel.is_some()
            && (transition.offers_forward() || step.operations.iter().any(is_admission))
        {
            self.check_unclosed(step.header.slot)?;
        }
        Ok(())
    }

    fn check_unclosed(&self, slot: Slot) -> Result<(), Refusal> {
        match self.find_slot(slot).map(|record| &record.votes) {
            Some(votes) if votes.sign_watermark.is_some() || votes.get_ballot() > 0 => {
                let sign_watermark = votes.sign_watermark.unwrap_or(votes.revoked_count);
                Err(Refusal::Closing { sign_watermark })
            }
            _ => Ok(()),
        }
    }

    /// Lists the slots with another request for an output of `budget`, which is recorded on `slot`.
    fn list_other_slots(&self, budget: &Budget, slot: Slot) -> BTreeSet<Slot> {
        (budget.outputs.iter())
            .flat_map(|output| self.budget_index.iter_other_slots(output.outpoint, slot))
            .collect()
    }
}

fn get_budget(state: &SlotState, id: BudgetId) -> Result<&Budget, Refusal> {
    state.find_budget(id).ok_or_else(|| {
        let actual = format_args!("unknown id {id:?}");
        (Rule::FeeReserve.build_violation("a requested budget", actual)).into()
    })
}

/// Returns the height of a view whose tip is recent, so that it has every spend at [`crate::END_DEPTH`].
fn get_current_height(validation_context: &ValidationContext) -> Result<u32, Missing> {
    let ledger = validation_context.ledger;
    (ledger.get_tip_time_s())
        .filter(|tip_time_s| validation_context.now_s.saturating_sub(*tip_time_s) <= MAX_TIP_AGE_S)
        .and_then(|_| ledger.get_height())
        .ok_or(Missing::Ledger)
}

/// Requires distinct, unspent fee outputs at depth, with the named values.
fn check_outputs(
    outputs: &[FeeOutput],
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let rule = Rule::FeeReserve;
    let outpoints = BTreeSet::from_iter(outputs.iter().map(|output| output.outpoint));
    rule.require_equal("distinct outputs", outpoints.len(), outputs.len())?;
    let script = validation_context.cluster.get_script(Account::FeeOutput);
    outputs.iter().try_for_each(|output| {
        rule.require_at_least("value_sat", output.value_sat, MIN_FEE_OUTPUT_SAT)?;
        let found = (validation_context
            .ledger
            .get_unspent_output(&output.outpoint)
            .into_found())
        .filter(|found| found.depth >= validation_context.settings.limits.confirmation_depth)
        .ok_or(Missing::Ledger)?;
        rule.require(
            found.output.script_pubkey == *script,
            "a fee output",
            format_args!("output {} with another script", output.outpoint),
        )?;
        Ok(rule.require_equal("value_sat", output.value_sat, found.output.value.to_sat())?)
    })
}

/// Requires terms under which a hostile node binds the outputs only at a cost, and for a limited time.
fn check_budget_terms(
    budget: &Budget,
    state: &SlotState,
    height: u32,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    Rule::Suspended.require(
        !validation_context.settings.suspended,
        "no new HTLC during a suspension",
        "a budget",
    )?;
    Rule::ExpiryMargin.require(
        expires_within(budget, height, ADMISSION_DISTANCE_FACTOR),
        "a budget that expires within twice max_expiry_distance_blocks",
        "a later expiry",
    )?;
    Rule::ExpiryMargin.require(
        Some(height) < budget.get_admission_limit_height(),
        "fewer than 100 blocks since the expiry",
        format_args!("height {height}"),
    )?;
    check_funding(state.get_channel()?, validation_context)
}

fn expires_within(budget: &Budget, height: u32, distance_factor: u32) -> bool {
    let distance_blocks = (budget.max_expiry_distance_blocks).saturating_mul(distance_factor);
    (budget.get_incoming_htlc())
        .is_some_and(|htlc| htlc.cltv_expiry <= height.saturating_add(distance_blocks))
}

/// Requires that no budget of `slot` can still need an output of `retirement`.
fn check_retirable(
    retirement: &Budget,
    slot: Slot,
    height: u32,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let snapshot = (validation_context.states.get_snapshot(slot)).ok_or(Missing::State(slot))?;
    let is_retired = |output: &FeeOutput| {
        (retirement.outputs.iter()).any(|retired| retired.outpoint == output.outpoint)
    };
    for state in snapshot.pending_states.iter().chain([&snapshot.state]) {
        for budget in &state.budgets {
            if budget.outputs.iter().any(is_retired)
                && expires_within(budget, height, CONFLICT_DISTANCE_FACTOR)
            {
                let is_resolved = validation_context.is_budget_resolved(state, budget);
                require_evidence(Rule::FeeReserve, is_resolved, slot)?;
            }
        }
    }
    Ok(())
}
