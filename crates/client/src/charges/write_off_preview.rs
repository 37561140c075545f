//! Dry runs of write-offs whose charges are not in the table yet, because no charge can be undone.

use std::sync::Arc;

use lnquorum_protocol::{
    Charge, ChargeList, ChargeSubject, IncomingHtlcId, Missing, Operation, Refusal, Rule, Slot,
    SlotState, Transition, ValidationContext, Violation,
};

use super::plan::Plan;
use super::{CHARGE_VALIDITY_S, has_valid_charge};
use crate::Client;
use crate::error::{ClientError, Result};

impl Client {
    /// [`Self::dry_run`], or [`Self::dry_run_after`] with a `parent`, as if the table had charged
    /// `write_offs`: the incoming HTLCs with their circuits' `amount_msat`.
    pub fn dry_run_with_write_offs(
        &self,
        slot: Slot,
        parent: Option<&Transition>,
        operations: &[Operation],
        write_offs: &[(IncomingHtlcId, u64)],
    ) -> Result<Transition> {
        let result = match parent {
            Some(parent) => self.dry_run_after(parent, operations),
            None => self.dry_run(slot, operations),
        };
        let Err(ClientError::Rejected(Refusal::NotYet(Missing::Evidence(
            Rule::DailyWriteOffLimit,
            table_slot,
        )))) = result
        else {
            return result;
        };
        let (settings, certified) = (self.get_settings(), self.get_certified(slot));
        let parent = (parent.map(|parent| (&*parent.state, parent.header.state)))
            .or((certified.as_ref())
                .map(|certified| (&*certified.state, certified.certificate.header.state)));
        let transition = Transition::compute(self.cluster(), &settings, slot, parent, operations)?;
        let mut state = SlotState::clone(&*self.require_state(table_slot)?);
        Arc::make_mut(state.payments.allowances.get_or_insert_default()).charges =
            self.preview_charges(write_offs)?;
        self.check_links_with(&settings, &transition, Some(Arc::new(state)))?;
        Ok(transition)
    }

    /// Like [`Self::obtain_charge`] for each of `write_offs`, but plans either all charges or none.
    pub async fn obtain_write_off_charges(
        &self,
        write_offs: &[(IncomingHtlcId, u64)],
    ) -> Result<()> {
        self.check_proposing()?;
        let charges = self.build_write_off_charges(write_offs);
        self.with_plan(|plan, validation_context| {
            preview_plan(plan, &charges, validation_context)?;
            let table = validation_context.get_allowance_table();
            (charges.iter())
                .filter(|charge| !has_valid_charge(&table, charge, validation_context.now_s))
                .try_for_each(|&charge| plan.add_charge(charge, validation_context))
        })
        .map_err(Refusal::from)?;
        let is_ready = |validation_context: &ValidationContext| {
            let table = validation_context.get_allowance_table();
            (charges.iter())
                .all(|charge| has_valid_charge(&table, charge, validation_context.now_s))
        };
        self.wait_for_table(self.compute_deadline(), is_ready).await
    }

    fn build_write_off_charges(&self, write_offs: &[(IncomingHtlcId, u64)]) -> Vec<Charge> {
        let valid_until_s = self.get_time_s() + CHARGE_VALIDITY_S;
        Vec::from_iter(
            write_offs
                .iter()
                .map(|&(incoming_htlc_id, amount_msat)| Charge {
                    subject: ChargeSubject::WriteOff(incoming_htlc_id),
                    amount_msat,
                    valid_until_s,
                }),
        )
    }

    /// Returns the planned charges with those of `write_offs`, if the daily limit admits all.
    fn preview_charges(&self, write_offs: &[(IncomingHtlcId, u64)]) -> Result<ChargeList, Refusal> {
        let charges = self.build_write_off_charges(write_offs);
        Ok(self.with_plan(|plan, validation_context| {
            preview_plan(plan, &charges, validation_context)
        })?)
    }
}

/// Returns the charges of `plan` with `charges`, if the daily limit admits all. It adds none to `plan`.
fn preview_plan(
    plan: &mut Plan,
    charges: &[Charge],
    validation_context: &ValidationContext,
) -> Result<ChargeList, Violation> {
    let mut planned = None;
    let result = charges.iter().try_for_each(|&charge| {
        plan.check_charge(&charge, validation_context)?;
        planned.get_or_insert_with(|| plan.charges.clone());
        plan.charges.add_charge(charge);
        Ok(())
    });
    let previewed = plan.charges.clone();
    if let Some(planned) = planned {
        plan.charges = planned;
    }
    result.map(|()| previewed)
}
