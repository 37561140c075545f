//! The task that certifies the plan's updates, one step at a time.

use std::time::Duration;

use futures::future::join;
use lnquorum_protocol::{Operation, PAYMENT_SLOT};
use tokio::time::{Instant, sleep, timeout_at};

use super::UPKEEP_INTERVAL;
use crate::error::Result;
use crate::{Client, StepRequest};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a release waits unless its room is needed, so that the voters have its evidence.
const RELEASE_DELAY: Duration = Duration::from_millis(250);
/// The allowances that are compared with their channels' states in each [`UPKEEP_INTERVAL`].
const SEARCH_LENGTH: usize = 256;

impl Client {
    /// Keeps the allowance table up to date. It never returns.
    pub(crate) async fn run_allowance_upkeep(&self) {
        if !self.restore_allowances() {
            self.shared.allowances.update_queued.notified().await;
        }
        join(self.run_table_steps(), self.run_stall_monitor()).await;
    }

    async fn run_table_steps(&self) {
        let (mut has_warned, mut search_at) = (false, Instant::now());
        loop {
            if Instant::now() >= search_at {
                search_at = Instant::now() + UPKEEP_INTERVAL;
                self.with_plan(|plan, validation_context| {
                    plan.release_finished(SEARCH_LENGTH, validation_context)
                });
            }
            let stalled_since = &self.shared.allowances.stalled_since;
            stalled_since.lock().get_or_insert_with(Instant::now);
            match self.certify_queued_update().await {
                Ok(true) => has_warned = false,
                Ok(false) => {
                    *stalled_since.lock() = None;
                    let queued = self.shared.allowances.update_queued.notified();
                    timeout_at(search_at, queued).await.ok();
                }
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
        let (states, now) = (self.list_states(), Instant::now());
        self.with_plan(|plan, validation_context| {
            for state in &states {
                if let Some(channel) = state.channel.as_ref().filter(|_| !self.uses_fee_outputs()) {
                    let is_closing = self.has_close_request(state.slot);
                    plan.restore_channel(state.slot, channel, is_closing, now, validation_context);
                    plan.assign_shares(state, validation_context);
                }
            }
        });
        states.iter().any(|state| state.channel.is_some())
    }

    /// Returns whether there was an update.
    async fn certify_queued_update(&self) -> Result<bool> {
        let slot = self.get_settings().limits.allowance_slot;
        // A reservation can need all N devices, so it is made with the first channel.
        if slot == PAYMENT_SLOT && self.get_state(slot).is_none() {
            self.reserve_payment_slot().await?;
        }
        let (table_slots, max_locked_sat) =
            (self.get_table_slots(), self.estimate_max_locked_sat());
        let quorum_height = self.estimate_quorum_height();
        let (slot, operations) = self.with_plan(|plan, validation_context| {
            (plan.max_locked_sat, plan.quorum_height) = (max_locked_sat, quorum_height);
            plan.release_ended(RELEASE_DELAY, Instant::now(), validation_context);
            (
                validation_context.settings.limits.allowance_slot,
                plan.start_update(&table_slots, validation_context),
            )
        });
        if operations.is_empty() {
            return Ok(false);
        }
        let is_checked = operations.iter().any(Operation::requires_checks);
        let result = self.submit(StepRequest {
            slot,
            operations,
            note: Vec::new(),
            peer_nonce: None,
        });
        let result = result.await;
        // Steps without checks succeed between failed confirmations.
        if is_checked && result.is_ok() {
            *self.shared.allowances.stalled_since.lock() = None;
        }
        self.with_plan(|plan, validation_context| {
            plan.finish_update(result.as_ref().err(), validation_context)
        });
        self.shared.allowances.update_certified.notify_waiters();
        result.map(|_| true)
    }
}
