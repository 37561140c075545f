//! The operations that request, admit and end budgets. A voter checks their statements separately, with
//! [`crate::Cluster::verify_budget_statements`], so that a replay needs no signature.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_crypto::hash_tagged;

use super::{Draft, get_channel};
use crate::budget::compute_max_share_sat;
use crate::fee_outputs::FeeOutputPlan;
use crate::{
    Budget, BudgetId, BudgetPurpose, BudgetRequest, BudgetTarget, BudgetVotes, MAX_BUDGET_COUNT,
    MAX_RETIREMENT_OUTPUT_COUNT, Operation, Rule, Violation, compute_max_output_count,
    hash_operations,
};

impl Draft<'_> {
    pub(super) fn request_budget(&mut self, request: &BudgetRequest) -> Result<(), Violation> {
        let purpose = self.find_purpose(request.target)?;
        let max_output_count = match &purpose {
            BudgetPurpose::Incoming(htlc) | BudgetPurpose::Outgoing(htlc, _) => {
                compute_max_output_count(compute_max_share_sat(htlc))
            }
            BudgetPurpose::Retirement => MAX_RETIREMENT_OUTPUT_COUNT,
        };
        let rule = Rule::FeeReserve;
        rule.require_within("output count", request.outputs.len(), 1..=max_output_count)?;
        let id = self.compute_next_id();
        self.effects.requested_budget_ids.push(id);
        self.state.budgets.push(Budget {
            id,
            purpose,
            outputs: request.outputs.clone(),
            max_expiry_distance_blocks: self.limits.max_expiry_distance_blocks,
            is_admitted: false,
        });
        rule.require_at_most("budget count", self.state.budgets.len(), MAX_BUDGET_COUNT)
    }

    pub(super) fn admit_budgets(&mut self, items: &[BudgetVotes]) -> Result<(), Violation> {
        for item in items {
            let index = self.find_budget_index(item.id)?;
            self.state.budgets[index].is_admitted = true;
        }
        Ok(())
    }

    pub(super) fn end_budgets(&mut self, items: &[BudgetVotes]) -> Result<(), Violation> {
        for item in items {
            let index = self.find_budget_index(item.id)?;
            self.state.budgets.remove(index);
        }
        Ok(())
    }

    pub(super) fn publish_plan(&mut self, plan: &Arc<FeeOutputPlan>) -> Result<(), Violation> {
        self.require_allowance_slot()?;
        plan.check_size()?;
        self.state.fee_output_plan = Some(plan.clone());
        Ok(())
    }

    pub(super) fn require_allowance_slot(&self) -> Result<(), Violation> {
        Rule::FeeReserve.require_equal(
            "allowance_slot",
            self.state.slot,
            self.limits.allowance_slot,
        )
    }

    fn find_purpose(&mut self, target: BudgetTarget) -> Result<BudgetPurpose, Violation> {
        let rule = Rule::FeeReserve;
        let (BudgetTarget::Incoming { htlc_id } | BudgetTarget::Outgoing { htlc_id }) = target
        else {
            self.require_allowance_slot()?;
            return Ok(BudgetPurpose::Retirement);
        };
        let live =
            (get_channel(&mut self.state)?.find_htlc(Side::Remote, htlc_id)).ok_or_else(|| {
                rule.build_violation("an incoming HTLC", format_args!("unknown id {htlc_id}"))
            })?;
        if matches!(target, BudgetTarget::Incoming { .. }) {
            return Ok(BudgetPurpose::Incoming(live.htlc));
        }
        let circuit = live.get_circuit().ok_or_else(|| {
            rule.build_violation(
                "a routed HTLC",
                format_args!("HTLC {htlc_id} without a route"),
            )
        })?;
        Ok(BudgetPurpose::Outgoing(live.htlc, circuit))
    }

    /// Attached checks leave the resulting state unchanged, so the id does not cover them.
    fn compute_next_id(&self) -> BudgetId {
        let operations_digest = self
            .operations_digest
            .get_or_init(|| match self.operations {
                [operations @ .., Operation::AttachChecks(_)] | operations => {
                    hash_operations(operations)
                }
            });
        let (state, index) = (&self.state, self.effects.requested_budget_ids.len() as u32);
        let step = (
            state.slot,
            self.parent_digest,
            state.settings_version,
            operations_digest,
        );
        BudgetId(hash_tagged("lnquorum/budget-id/v1", &(step, index)))
    }

    fn find_budget_index(&self, id: BudgetId) -> Result<usize, Violation> {
        (self.state.budgets.iter().position(|budget| budget.id == id)).ok_or_else(|| {
            Rule::FeeReserve
                .build_violation("a requested budget", format_args!("unknown id {id:?}"))
        })
    }
}
