//! The charges as they will be once the queued update is certified. No I/O and no clock.
//!
//! The client is the only proposer, so it can accept or refuse a charge from this, without a step.

use std::mem;
use std::sync::Arc;

use lnquorum_protocol::{
    AllowanceTable, AllowanceUpdate, Charge, ChargeList, ChargeSubject, MAX_CHARGE_COUNT, Slot,
    ValidationContext, Violation,
};

/// How long after it lapses a charge is dropped, so that a device with a slow clock still signs.
const LAPSE_MARGIN_S: u64 = 60;
/// The most charges in one step, which keeps it below `MAX_STEP_BYTES`.
const MAX_STEP_CHARGE_COUNT: usize = 3072;

#[derive(Default)]
pub(super) struct Plan {
    /// The certified table that `submitted` applies to, and its slot; `None` before the first use.
    base: Option<(Slot, Arc<AllowanceTable>)>,
    /// The update whose step is in progress.
    submitted: AllowanceUpdate,
    /// What follows `submitted`.
    queued: AllowanceUpdate,
    /// The result of both updates.
    pub charges: ChargeList,
}

impl Plan {
    /// Queues `charge` if [`Self::check_charge`] accepts it.
    pub fn add_charge(
        &mut self,
        charge: Charge,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        self.check_charge(&charge, validation_context)?;
        self.queued.charged.push(charge);
        self.charges.add_charge(charge);
        Ok(())
    }

    /// Checks `charge` as far as the client can. Only the devices know the credits of payments.
    pub fn check_charge(
        &mut self,
        charge: &Charge,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let charges = &mut self.charges;
        // `min_time_s` never falls, so it must follow neither a wrong clock nor a block's future time.
        if let Some(tip_time_s) = validation_context.ledger.get_tip_time_s()
            && let time_s = tip_time_s.min(validation_context.now_s)
            && let Some(lapse_time_s) = charges.remove_lapsed(time_s.saturating_sub(LAPSE_MARGIN_S))
        {
            self.queued.min_time_s = self.queued.min_time_s.max(lapse_time_s);
        }
        let count = charges.count_charges() + usize::from(charges.find_charge(charge).is_none());
        (charge.get_rule()).require_at_most("charges", count, MAX_CHARGE_COUNT)?;
        let total_msat = match charge.subject {
            ChargeSubject::Payment { .. } => charge.amount_msat,
            _ => charge.sum_with_earlier_msat(charges, |_| 0),
        };
        charge.check_total(total_msat, &validation_context.settings.limits)
    }

    /// Tells whether a signature may be waiting for the queued update.
    pub fn has_queued_charges(&self) -> bool {
        !self.queued.charged.is_empty()
    }

    /// Rebuilds the plan on the certified table, if it has none or that of another slot.
    pub fn load_table(&mut self, validation_context: &ValidationContext) {
        let slot = validation_context.settings.limits.allowance_slot;
        if (self.base.as_ref()).is_some_and(|(base_slot, _)| *base_slot == slot) {
            return;
        }
        let certified = validation_context.get_allowance_table();
        self.charges = certified.charges.clone();
        self.base = Some((slot, certified));
        self.requeue_submitted();
        (self.queued.charged.iter()).for_each(|charge| self.charges.add_charge(*charge));
    }

    /// Returns the next step's update, if one is due. Report its result to [`Self::finish_update`] before
    /// the next call.
    pub fn start_update(
        &mut self,
        validation_context: &ValidationContext,
    ) -> Option<AllowanceUpdate> {
        let certified = validation_context.get_allowance_table();
        self.base.take_if(|(_, base)| *base != certified);
        self.load_table(validation_context);
        let count = self.queued.charged.len().min(MAX_STEP_CHARGE_COUNT);
        (count > 0).then(|| {
            self.submitted.charged = self.queued.charged.drain(..count).collect();
            self.submitted.min_time_s = mem::take(&mut self.queued.min_time_s);
            self.submitted.clone()
        })
    }

    /// Notes that the started step is certified, or has failed.
    pub fn finish_update(&mut self, is_certified: bool, validation_context: &ValidationContext) {
        match &mut self.base {
            Some((_, base)) if is_certified => {
                *base = validation_context.get_allowance_table();
                self.submitted = AllowanceUpdate::default();
            }
            _ => self.requeue_submitted(),
        }
    }

    /// Returns the charges of a failed step to the queue. If that step is certified later, the plan is rebuilt.
    fn requeue_submitted(&mut self) {
        let update = mem::take(&mut self.submitted);
        self.queued.charged.splice(..0, update.charged);
        self.queued.min_time_s = self.queued.min_time_s.max(update.min_time_s);
    }
}
