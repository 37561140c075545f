//! Upkeep of the allowance table. See `journal/allowances.md`.
//!
//! An incoming HTLC's allowance is requested with the step that first has the HTLC. The table's step
//! runs beside the steps and the round trip to the peer that make the HTLC irrevocable.

mod plan;

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    AllowanceTable, AllowanceUpdate, Backing, Channel, Charge, ChargeSubject, LiveHtlc, Operation,
    PAYMENT_SLOT, Phase, Refusal, Slot, SlotState, Stage, Subject, ValidationContext, Violation,
    check_reserve_balance,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout_at};

use self::plan::Plan;
use crate::error::{ClientError, Result};
use crate::{Client, StepRequest};

/// How long devices may sign for a new charge. It counts for a day after that.
const CHARGE_VALIDITY_S: u64 = 15 * 60;
/// A charge with less validity is extended before a signature, which allows for clock skew.
const MIN_CHARGE_VALIDITY_S: u64 = 10 * 60;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Allowances {
    plan: Mutex<Plan>,
    update_queued: Notify,
    update_certified: Notify,
}

impl Client {
    /// Checks that the fee reserve can pay for the claim of the incoming `htlc` of the channel with
    /// `state`, and sets that part aside. It does not wait, and a repeated call changes nothing.
    /// It also applies the limits of the rules `dust_exposure` and `fee_exposure`.
    ///
    /// Call it before releasing the preimage of a received payment, and fail the HTLC on an error.
    /// A forward needs no call, but one before `RouteHtlc` avoids a commitment that is refused.
    pub fn request_allowance(&self, state: &SlotState, htlc: &Htlc) -> Result<()> {
        let channel = state.get_channel()?;
        self.with_current_validation_context(|validation_context| {
            channel.check_incoming_exposure(&validation_context.settings.limits, htlc)?;
            if validation_context
                .settings
                .limits
                .needs_allowance(channel, htlc)
            {
                check_reserve_balance(validation_context)?;
                self.queue_allowance(state.slot, channel, htlc, validation_context)?;
            }
            Ok::<_, Refusal>(())
        })?;
        Ok(())
    }

    /// Returns the latest certified allowance table.
    pub fn get_allowance_table(&self) -> Arc<AllowanceTable> {
        self.with_current_validation_context(|validation_context| {
            validation_context.get_allowance_table()
        })
    }

    /// Checks that `daily_fee_limit_sat` admits one more channel of `funding_sat` that we fund, at the
    /// largest funding fee. [`Self::sign_spend`] makes the charge.
    pub fn check_daily_fee_limit(&self, funding_sat: u64) -> Result<(), Violation> {
        self.with_current_validation_context(|validation_context| {
            let fee_sat = validation_context.settings.limits.max_funding_fee_sat;
            let later_fees_sat = validation_context
                .settings
                .limits
                .compute_later_fees_sat(funding_sat);
            let charge = Charge {
                subject: ChargeSubject::Funding(PAYMENT_SLOT),
                amount_msat: fee_sat.saturating_add(later_fees_sat).saturating_mul(1000),
                valid_until_s: validation_context.now_s,
            };
            self.shared
                .allowances
                .plan
                .lock()
                .check_charge(&charge, validation_context)
        })
    }

    /// Requests allowances for the new incoming HTLCs of `state`, which a step is about to certify.
    /// Returns whether the certified table already has all that its newly offered HTLCs need.
    pub(crate) fn prepare_allowances(&self, state: &SlotState) -> bool {
        let Some(channel) = &state.channel else {
            return true;
        };
        if channel.phase == Phase::Opening {
            self.shared.allowances.update_queued.notify_one();
        }
        self.with_current_validation_context(|validation_context| {
            let mut is_ready = true;
            for live in (channel.htlcs.iter()).filter(|live| live.stage < Stage::Committed) {
                if live.is_newly_offered() {
                    is_ready &= has_table_entry(state.slot, live, validation_context);
                } else if live.htlc.offerer == Side::Remote
                    && validation_context
                        .settings
                        .limits
                        .needs_allowance(channel, &live.htlc)
                {
                    // BOLT 2 cannot decline the HTLC. A refusal is repeated for its forward.
                    (self.queue_allowance(state.slot, channel, &live.htlc, validation_context))
                        .ok();
                }
            }
            is_ready
        })
    }

    /// Waits until the certified table has the entries that a signature of `subject` needs.
    pub(crate) async fn obtain_table_entries(&self, subject: &Subject) -> Result<()> {
        match subject {
            Subject::RemoteCommitment { slot, .. } => self.obtain_allowances(*slot).await,
            Subject::Spend(request) => self.obtain_funding_charge(request).await,
            Subject::Closing(_) => Ok(()),
        }
    }

    async fn obtain_allowances(&self, slot: Slot) -> Result<()> {
        let state = self.require_state(slot)?;
        let htlcs = state.get_channel()?.htlcs.iter();
        let offered: Vec<_> = htlcs.filter(|live| live.is_newly_offered()).collect();
        for live in &offered {
            self.with_current_validation_context(|validation_context| {
                self.queue_table_entry(slot, live, validation_context)
            })
            .map_err(|violation| ClientError::SignCheck {
                htlc_id: live.htlc.id,
                violation,
            })?;
        }
        self.wait_for_table(|validation_context| {
            offered
                .iter()
                .all(|live| has_table_entry(slot, live, validation_context))
        })
        .await
    }

    async fn obtain_funding_charge(&self, request: &SpendRequest) -> Result<()> {
        let Some(charge) = self.with_current_validation_context(|validation_context| {
            Charge::from_spend(
                request,
                validation_context,
                validation_context.now_s + CHARGE_VALIDITY_S,
            )
        })?
        else {
            return Ok(());
        };
        self.check_proposing()?;
        self.with_current_validation_context(|validation_context| {
            self.queue_charge(charge, validation_context)
        })
        .map_err(Refusal::from)?;
        self.wait_for_table(|validation_context| has_valid_charge(&charge, validation_context))
            .await
    }

    /// Certifies the queued updates, one step at a time. It never returns.
    pub(crate) async fn run_allowance_upkeep(&self) {
        let allowances = &self.shared.allowances;
        if !self.restore_allowances() {
            allowances.update_queued.notified().await;
        }
        let mut has_warned = false;
        loop {
            match self.certify_queued_update().await {
                Ok(true) => has_warned = false,
                Ok(false) => allowances.update_queued.notified().await,
                Err(error) => {
                    if !error.is_retryable() && !std::mem::replace(&mut has_warned, true) {
                        tracing::error!("cannot update the allowance table: {error}");
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Queues the allowances that a crash has lost, or that an earlier release never had. Returns
    /// whether the cluster has a channel.
    fn restore_allowances(&self) -> bool {
        let states = self.list_states();
        self.with_current_validation_context(|validation_context| {
            let mut plan = self.shared.allowances.plan.lock();
            let height = validation_context.ledger.get_height().unwrap_or(0);
            for state in &states {
                let Some(channel) = &state.channel else {
                    continue;
                };
                for live in channel.htlcs.iter().chain(&channel.replaced_htlcs) {
                    if live.htlc.offerer == Side::Remote
                        && live.get_forward_msat() > 0
                        && live.htlc.cltv_expiry >= height
                        && validation_context
                            .settings
                            .limits
                            .needs_allowance(channel, &live.htlc)
                        && !self.is_close_requested(state.slot)
                    {
                        plan.restore_allowance(state.slot, channel, &live.htlc, validation_context);
                    }
                }
            }
        });
        states.iter().any(|state| state.channel.is_some())
    }

    fn is_close_requested(&self, slot: Slot) -> bool {
        (self.shared.slots.find_entry(slot))
            .is_some_and(|entry| entry.data.lock().close_request.is_some())
    }

    /// Returns whether there was an update.
    async fn certify_queued_update(&self) -> Result<bool> {
        let allowances = &self.shared.allowances;
        let slot = self.get_settings().limits.allowance_slot;
        // A reservation can need all N devices, so it is made with the first channel.
        if slot == PAYMENT_SLOT && self.get_state(slot).is_none() {
            self.reserve_payment_slot().await?;
        }
        let get_update = |validation_context: &ValidationContext| {
            allowances.plan.lock().get_update(validation_context)
        };
        let Some(update) = self.with_current_validation_context(get_update) else {
            return Ok(false);
        };
        let result = self.submit(StepRequest {
            slot,
            operations: vec![Operation::UpdateAllowances(Box::new(update.clone()))],
            note: Vec::new(),
            peer_nonce: None,
        });
        let result = result.await;
        let finished = match &result {
            Ok(_) => update,
            // The evidence for a release was reorganized away. A later search finds it again.
            Err(ClientError::Rejected(_)) => AllowanceUpdate {
                released: update.released,
                ..AllowanceUpdate::default()
            },
            Err(_) => AllowanceUpdate::default(),
        };
        self.with_current_validation_context(|validation_context| {
            allowances
                .plan
                .lock()
                .finish_update(&finished, validation_context)
        });
        allowances.update_certified.notify_waiters();
        result.map(|_| true)
    }

    async fn wait_for_table(&self, is_ready: impl Fn(&ValidationContext) -> bool) -> Result<()> {
        let deadline = self.compute_deadline();
        loop {
            let certified = self.shared.allowances.update_certified.notified();
            if self.with_current_validation_context(&is_ready) {
                return Ok(());
            }
            timeout_at(deadline, certified).await.map_err(|_| {
                ClientError::from_unavailable("timed out waiting for a step of the allowance table")
            })?;
        }
    }

    /// Queues what the newly offered HTLC `live` of `slot` needs.
    fn queue_table_entry(
        &self,
        slot: Slot,
        live: &LiveHtlc,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        if let Some(charge) =
            Charge::from_htlc(slot, live, validation_context.now_s + CHARGE_VALIDITY_S)
        {
            return self.queue_charge(charge, validation_context);
        }
        with_source(live, validation_context, |slot, channel, htlc| {
            self.queue_allowance(slot, channel, htlc, validation_context)
        })
        .unwrap_or(Ok(()))
    }

    fn queue_allowance(
        &self,
        slot: Slot,
        channel: &Channel,
        htlc: &Htlc,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let allowances = &self.shared.allowances;
        if (allowances.plan.lock()).grant_allowance(slot, channel, htlc, validation_context)? {
            allowances.update_queued.notify_one();
        }
        Ok(())
    }

    fn queue_charge(
        &self,
        charge: Charge,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        if !has_valid_charge(&charge, validation_context) {
            let allowances = &self.shared.allowances;
            allowances
                .plan
                .lock()
                .add_charge(charge, validation_context)?;
            allowances.update_queued.notify_one();
        }
        Ok(())
    }

    fn with_current_validation_context<T>(&self, check: impl FnOnce(&ValidationContext) -> T) -> T {
        self.with_validation_context(&self.get_settings(), check)
    }
}

/// Tells whether the certified table has what the newly offered HTLC `live` of `slot` needs.
fn has_table_entry(slot: Slot, live: &LiveHtlc, validation_context: &ValidationContext) -> bool {
    if let Some(charge) = Charge::from_htlc(slot, live, validation_context.now_s) {
        return has_valid_charge(&charge, validation_context);
    }
    with_source(live, validation_context, |slot, channel, htlc| {
        validation_context
            .get_allowance_table()
            .covers_htlc(slot, channel, htlc)
    })
    .unwrap_or(true)
}

fn has_valid_charge(charge: &Charge, validation_context: &ValidationContext) -> bool {
    (validation_context.get_allowance_table().charges.iter()).any(|known| {
        known.is_same_spend(charge)
            && known.valid_until_s >= validation_context.now_s + MIN_CHARGE_VALIDITY_S
    })
}

/// Calls `check` with the incoming HTLC that `live` forwards, if that needs an allowance.
fn with_source<T>(
    live: &LiveHtlc,
    validation_context: &ValidationContext,
    check: impl FnOnce(Slot, &Channel, &Htlc) -> T,
) -> Option<T> {
    let (_, Backing::Forward(source)) = live.get_backing()? else {
        return None;
    };
    let state = validation_context.get_state(source.slot).ok()?;
    let channel = state.channel.as_ref()?;
    let htlc = &channel.find_htlc(Side::Remote, source.htlc_id)?.htlc;
    (validation_context
        .settings
        .limits
        .needs_allowance(channel, htlc))
    .then(|| check(source.slot, channel, htlc))
}
