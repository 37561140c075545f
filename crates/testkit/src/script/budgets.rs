//! The requests, statements and admissions that a script's forwards need.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_protocol::{
    AdmissionStatement, BUDGET_CHANGE_SAT, Backing, Budget, BudgetId, BudgetQuery, BudgetRequest,
    BudgetTarget, BudgetVotes, CloseRecord, CloseRequest, EndStatement, FeeOutput, Operation,
    Refusal, Request, Response, Slot, Update, VoterIndex, compute_max_output_count, covers_share,
    needs_budget,
};

use super::{Coordinator, ScriptError};
use crate::ledger::Ledger;

/// The answers to a request for statements on one budget.
#[derive(Clone, Debug)]
pub struct BudgetBallot {
    /// The statements, with those of the colluders.
    pub statements: BudgetVotes,
    /// Why the other targets withhold theirs.
    pub refusals: Vec<(VoterIndex, Refusal)>,
}

impl Coordinator {
    /// Certifies one request on `slot`, and returns its id.
    pub fn request_budget(
        &mut self,
        slot: Slot,
        target: BudgetTarget,
        outputs: Vec<FeeOutput>,
    ) -> Result<BudgetId, ScriptError> {
        let operation = Operation::RequestBudget(BudgetRequest { target, outputs });
        let state = self.submit(slot, vec![operation])?;
        Ok(state.budgets[state.budgets.len() - 1].id)
    }

    /// Asks the targets for their admission statements on the request `id` of `slot`.
    pub fn collect_admission_statements(&mut self, slot: Slot, id: BudgetId) -> BudgetBallot {
        self.collect_budget_statements(slot, id, false)
    }

    /// Asks the targets for their end statements on the request `id` of `slot`.
    pub fn collect_end_statements(&mut self, slot: Slot, id: BudgetId) -> BudgetBallot {
        self.collect_budget_statements(slot, id, true)
    }

    /// Admits the request `id` of `slot` with the statements of the colluders and the targets.
    pub fn admit_budget(&mut self, slot: Slot, id: BudgetId) -> Result<(), ScriptError> {
        let statements = self.collect_admission_statements(slot, id);
        let operation = Operation::AdmitBudgets(vec![self.require_quorum(statements)?]);
        self.submit(slot, vec![operation]).map(drop)
    }

    /// Ends the request `id` of `slot` with the statements of the colluders and the targets.
    pub fn end_budget(&mut self, slot: Slot, id: BudgetId) -> Result<(), ScriptError> {
        let statements = self.collect_end_statements(slot, id);
        let operation = Operation::EndBudgets(vec![self.require_quorum(statements)?]);
        self.submit(slot, vec![operation]).map(drop)
    }

    /// Has each target record the close of `slot`, and returns the responses that report it.
    pub fn record_close(&mut self, slot: Slot) -> Result<Vec<CloseRecord>, ScriptError> {
        let commitment = (self.get_state(slot)?.get_newest_local_commitment())
            .ok_or_else(|| {
                ScriptError::from_reason(format_args!("slot {slot} holds no commitment"))
            })?
            .compute_id();
        let request = Request::RecordClose(Arc::new(CloseRequest {
            signature: self.sign_request(&commitment),
            commitment,
        }));
        let records = self.list_honest_targets().into_iter().filter_map(|voter| {
            match self.call(voter, request.clone())? {
                Response::CloseRecord(record) => Some(*record),
                _ => None,
            }
        });
        Ok(records.collect())
    }

    /// Lists the fee outputs that the first responding target has at depth, and that no request in its
    /// states or in the known ones names, by ascending value.
    pub fn list_free_outputs(&mut self) -> Vec<FeeOutput> {
        let inputs = self.list_honest_targets().into_iter().find_map(|voter| {
            match self.call(voter, Request::GetFreeFeeOutputs)? {
                Response::ReserveOutputs(inputs) => Some(inputs),
                _ => None,
            }
        });
        let budgets = (self.certified.values()).flat_map(|certified| &certified.state.budgets);
        let bound = BTreeSet::from_iter(budgets.flat_map(|budget| &budget.outputs));
        let outputs = inputs.into_iter().flatten().map(|input| FeeOutput {
            outpoint: input.outpoint,
            value_sat: input.value_sat,
        });
        let mut outputs = Vec::from_iter(outputs.filter(|output| !bound.contains(output)));
        outputs.sort_by_key(|output| output.value_sat);
        outputs
    }

    /// Requests and admits the missing budgets of every circuit of `slot`, whatever the quotas. If the free
    /// outputs do not suffice, it first ends the obsolete budgets of all known slots.
    pub fn back_circuits(&mut self, slot: Slot) -> Result<(), ScriptError> {
        let requests = self.build_budget_requests(slot).or_else(|_| {
            self.end_obsolete_budgets();
            self.build_budget_requests(slot)
        })?;
        if !requests.is_empty() {
            self.submit(slot, requests)?;
        }
        let state = self.get_state(slot)?;
        let is_routed = |htlc: &_| state.list_circuits().any(|(live, _)| live.htlc == *htlc);
        let statements: Vec<_> = (state.budgets.iter())
            .filter(|budget| {
                !budget.is_admitted && budget.get_incoming_htlc().is_some_and(is_routed)
            })
            .map(|budget| {
                let ballot = self.collect_admission_statements(slot, budget.id);
                self.require_quorum(ballot)
            })
            .collect::<Result<_, _>>()?;
        if !statements.is_empty() {
            self.submit(slot, vec![Operation::AdmitBudgets(statements)])?;
        }
        Ok(())
    }

    /// Ends each known budget that is obsolete, if the voters allow it.
    pub fn end_obsolete_budgets(&mut self) {
        let mut obsolete = Vec::new();
        self.with_validation_context(&Ledger::new_deterministic(), 0, |validation_context| {
            for state in self.certified.values().map(|certified| &certified.state) {
                let is_obsolete =
                    |budget: &&Budget| validation_context.is_budget_obsolete(state, budget);
                let budgets = state.budgets.iter().filter(is_obsolete);
                obsolete.extend(budgets.map(|budget| (state.slot, budget.id)));
            }
        });
        for (slot, id) in obsolete {
            self.end_budget(slot, id).ok();
        }
    }

    /// Backs the circuits that a certified step of `slot` with `operations` has added. The voters' refusal of
    /// the offer shows a failure.
    pub(super) fn back_new_circuits(&mut self, slot: Slot, operations: &[Operation]) {
        let is_circuit = |operation: &Operation| matches!(operation, Operation::RouteHtlc { .. });
        if self.is_backing_circuits() && operations.iter().any(is_circuit) {
            self.back_circuits(slot).ok();
        }
    }

    /// Backs the incoming channels of the forwards that a step of `slot` with `operations` offers, if the script has
    /// certified their circuits itself.
    pub(super) fn back_offers(&mut self, slot: Slot, operations: &[Operation]) {
        let updates = operations.iter().flat_map(|operation| match operation {
            Operation::SignRemote { updates, .. } => &updates[..],
            _ => &[],
        });
        for update in updates {
            if let Update::Add { funding, .. } = update
                && let (_, Backing::Forward(incoming_htlc_id)) = funding
                && incoming_htlc_id.slot != slot
                && self.is_backing_circuits()
            {
                self.maintain_table(|node| node.back_circuits(incoming_htlc_id.slot));
            }
        }
    }

    fn is_backing_circuits(&self) -> bool {
        self.maintains_allowances && self.maintains_budgets
    }

    /// An HTLC that has an insufficient or an unadmitted request gets no other, so a script can set one up.
    fn build_budget_requests(&mut self, slot: Slot) -> Result<Vec<Operation>, ScriptError> {
        let (state, mut missing) = (self.get_state(slot)?, Vec::new());
        let circuits = state.list_circuits();
        for (live, circuit) in circuits.filter(|(_, circuit)| needs_budget(circuit.amount_msat)) {
            let (outgoing, htlc_id) = (self.get_state(circuit.slot).ok(), live.htlc.id);
            let share_sat = self.settings.limits.compute_budget_share_sat(
                state.get_channel()?,
                &live.htlc,
                outgoing.as_ref().and_then(|state| state.channel.as_ref()),
            );
            for (target, circuit) in [
                (BudgetTarget::Incoming { htlc_id }, None),
                (BudgetTarget::Outgoing { htlc_id }, Some(circuit)),
            ] {
                if !state.budgets.iter().any(|budget| {
                    budget.get_incoming_htlc() == Some(&live.htlc)
                        && budget.get_circuit() == circuit
                }) {
                    missing.push((target, share_sat));
                }
            }
        }
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        let mut free_outputs = self.list_free_outputs();
        let build_request = |(target, share_sat)| {
            let outputs = take_outputs(&mut free_outputs, share_sat).ok_or_else(|| {
                ScriptError::from_reason(format_args!("no free fee outputs for {share_sat} sat"))
            })?;
            Ok(Operation::RequestBudget(BudgetRequest { target, outputs }))
        };
        missing.into_iter().map(build_request).collect()
    }

    fn collect_budget_statements(
        &mut self,
        slot: Slot,
        id: BudgetId,
        is_end: bool,
    ) -> BudgetBallot {
        let mut votes = BTreeMap::from_iter(self.colluders.iter().map(|colluder| {
            let vote = match is_end {
                true => colluder.attest(EndStatement(id)).vote,
                false => colluder.attest(AdmissionStatement(id)).vote,
            };
            (colluder.index, vote)
        }));
        let mut refusals = Vec::new();
        let request = Request::GetBudgetStatements(Arc::new(BudgetQuery {
            slot,
            sequence: self.get_state(slot).map_or(0, |state| state.sequence),
            admission_ids: Vec::from_iter((!is_end).then_some(id)),
            end_ids: Vec::from_iter(is_end.then_some(id)),
        }));
        for voter in self.list_honest_targets() {
            let verdict = match self.call(voter, request.clone()) {
                Some(Response::BudgetStatements(verdicts)) => {
                    verdicts.admissions.into_iter().chain(verdicts.ends).next()
                }
                Some(Response::Refused(refusal)) => Some(Err(refusal)),
                _ => None,
            };
            match verdict {
                Some(Ok(vote)) => drop(votes.insert(voter, vote)),
                Some(Err(refusal)) => refusals.push((voter, refusal)),
                None => {}
            }
        }
        let votes = votes.into_values().collect();
        BudgetBallot {
            statements: BudgetVotes { id, votes },
            refusals,
        }
    }

    fn require_quorum(&self, ballot: BudgetBallot) -> Result<BudgetVotes, ScriptError> {
        if ballot.statements.votes.len() < self.cluster.quorums().update {
            return Err(ScriptError::Refused(ballot.refusals));
        }
        Ok(ballot.statements)
    }
}

/// Takes the smallest sufficient one of the ascending `free_outputs`, or else the largest ones.
fn take_outputs(free_outputs: &mut Vec<FeeOutput>, share_sat: u64) -> Option<Vec<FeeOutput>> {
    let is_sufficient = |output: &FeeOutput| output.value_sat >= share_sat + BUDGET_CHANGE_SAT;
    if let Some(index) = free_outputs.iter().position(is_sufficient) {
        return Some(vec![free_outputs.remove(index)]);
    }
    let start = (1..=compute_max_output_count(share_sat))
        .filter_map(|count| free_outputs.len().checked_sub(count))
        .find(|&start| covers_share(&free_outputs[start..], share_sat))?;
    Some(free_outputs.split_off(start))
}
