//! The charges against the daily limits, which signatures need in the certified allowance table.

mod credits;
mod plan;
mod upkeep;
mod write_off_preview;

use std::sync::Arc;

use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    AllowanceTable, Charge, ChargeSubject, PAYMENT_SLOT, Phase, Refusal, SigningTarget, Slot,
    SlotState, ValidationContext, Violation,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

pub use self::credits::SpendingAllowance;
use self::plan::Plan;
use crate::Client;
use crate::error::{ClientError, Result};

/// How long devices may sign for a new charge. It counts for a day after that.
const CHARGE_VALIDITY_S: u64 = 15 * 60;
/// A charge with less validity is extended before a signature, which allows for clock skew.
const MIN_CHARGE_VALIDITY_S: u64 = 10 * 60;

#[derive(Default)]
pub(crate) struct Charges {
    plan: Mutex<Plan>,
    update_queued: Notify,
    update_certified: Notify,
}

impl Client {
    /// Returns the latest certified allowance table.
    pub fn get_allowance_table(&self) -> Arc<AllowanceTable> {
        self.with_current_validation_context(|validation_context| {
            validation_context.get_allowance_table()
        })
    }

    /// Checks that `daily_fee_limit_sat` admits a funding of channels with `capacities_sat` that pays
    /// `fee_sat`. [`Self::sign_spend`] makes the charge.
    pub fn check_daily_fee_limit(
        &self,
        capacities_sat: impl IntoIterator<Item = u64>,
        fee_sat: u64,
    ) -> Result<(), Violation> {
        self.with_plan(|plan, validation_context| {
            let limits = &validation_context.settings.limits;
            let amount_sat = (capacities_sat.into_iter())
                .map(|funding_sat| limits.compute_later_fees_sat(funding_sat))
                .fold(fee_sat, u64::saturating_add);
            let charge = Charge {
                subject: ChargeSubject::Funding(PAYMENT_SLOT),
                amount_msat: amount_sat.saturating_mul(1000),
                valid_until_s: validation_context.now_s,
            };
            plan.check_charge(&charge, validation_context)
        })
    }

    /// Waits until the certified table has a charge of `amount_msat` for `subject` that is valid for
    /// ten more minutes. It fails if the charge exceeds its daily limit. A repeated call counts once.
    pub async fn obtain_charge(&self, subject: ChargeSubject, amount_msat: u64) -> Result<()> {
        self.check_proposing()?;
        let charge = Charge {
            subject,
            amount_msat,
            valid_until_s: self.get_time_s() + CHARGE_VALIDITY_S,
        };
        let is_ready = |validation_context: &ValidationContext| {
            has_valid_charge(
                &validation_context.get_allowance_table(),
                &charge,
                validation_context.now_s,
            )
        };
        if !self.with_current_validation_context(is_ready) {
            self.with_plan(|plan, validation_context| plan.add_charge(charge, validation_context))
                .map_err(Refusal::from)?;
        }
        self.wait_for_table(self.compute_deadline(), is_ready).await
    }

    /// Has the table's slot reserved if `state`, which a step is about to certify, opens a channel.
    pub(crate) fn prepare_table(&self, state: &SlotState) {
        if (state.channel.iter()).any(|channel| channel.phase == Phase::Opening) {
            self.shared.charges.update_queued.notify_one();
        }
    }

    /// Waits until the certified table has the entries that a signature of `subject` needs.
    pub(crate) async fn obtain_table_entries(&self, subject: &SigningTarget) -> Result<()> {
        match subject {
            SigningTarget::RemoteCommitment { slot, .. } => {
                self.obtain_payment_charges(*slot).await
            }
            SigningTarget::Spend(request) => self.obtain_funding_charge(request).await,
            SigningTarget::Closing(_) => Ok(()),
        }
    }

    async fn obtain_payment_charges(&self, slot: Slot) -> Result<()> {
        let (state, deadline) = (self.require_state(slot)?, self.compute_deadline());
        let is_ready = |validation_context: &ValidationContext| {
            list_missing_charges(&state, validation_context).is_empty()
        };
        if self.with_current_validation_context(is_ready) {
            return Ok(());
        }
        self.with_plan(|plan, validation_context| {
            let mut missing = list_missing_charges(&state, validation_context).into_iter();
            missing.try_for_each(|(htlc_id, charge)| {
                (plan.add_charge(charge, validation_context))
                    .map_err(|violation| ClientError::SignCheck { htlc_id, violation })
            })
        })?;
        self.wait_for_table(deadline, is_ready).await
    }

    async fn obtain_funding_charge(&self, request: &SpendRequest) -> Result<()> {
        match self.with_current_validation_context(|validation_context| {
            Charge::from_spend(request, validation_context, validation_context.now_s)
        })? {
            Some(charge) => {
                self.check_proposing()?;
                // An amendment can lower the limit below a charge that is already certified.
                self.with_plan(|plan, validation_context| {
                    plan.check_charge(&charge, validation_context)
                })
                .map_err(Refusal::from)?;
                self.obtain_charge(charge.subject, charge.amount_msat).await
            }
            None => Ok(()),
        }
    }

    async fn wait_for_table(
        &self,
        deadline: Instant,
        is_ready: impl Fn(&ValidationContext) -> bool,
    ) -> Result<()> {
        loop {
            let certified = self.shared.charges.update_certified.notified();
            if self.with_current_validation_context(&is_ready) {
                return Ok(());
            }
            timeout_at(deadline, certified).await.map_err(|_| {
                ClientError::from_unavailable("timed out waiting for a step of the allowance table")
            })?;
        }
    }

    /// Calls `modify` with the plan, and starts a step if that has queued a charge.
    fn with_plan<T>(&self, modify: impl FnOnce(&mut Plan, &ValidationContext) -> T) -> T {
        self.with_current_validation_context(|validation_context| {
            let mut plan = self.shared.charges.plan.lock();
            plan.load_table(validation_context);
            let output = modify(&mut plan, validation_context);
            if plan.has_queued_charges() {
                self.shared.charges.update_queued.notify_one();
            }
            output
        })
    }

    fn with_current_validation_context<T>(&self, check: impl FnOnce(&ValidationContext) -> T) -> T {
        self.with_validation_context(&self.get_settings(), check)
    }
}

/// Lists the charges that the newly offered HTLCs of `state` need and the certified table lacks, each with
/// its HTLC's id.
fn list_missing_charges(
    state: &SlotState,
    validation_context: &ValidationContext,
) -> Vec<(u64, Charge)> {
    let now_s = validation_context.now_s;
    let htlcs = state.channel.iter().flat_map(|channel| &channel.htlcs);
    let offers = htlcs.filter(|live| live.is_newly_offered());
    Vec::from_iter(offers.filter_map(|live| {
        let charge = Charge::from_htlc(state.slot, live, now_s + CHARGE_VALIDITY_S)?;
        (!has_valid_charge(&validation_context.get_allowance_table(), &charge, now_s))
            .then_some((live.htlc.id, charge))
    }))
}

fn has_valid_charge(table: &AllowanceTable, charge: &Charge, now_s: u64) -> bool {
    (table.charges.find_charge(charge))
        .is_some_and(|known| known.valid_until_s >= now_s + MIN_CHARGE_VALIDITY_S)
}
