//! The task that certifies the plan's updates, one step at a time.

use std::time::Duration;

use lnquorum_protocol::{Operation, PAYMENT_SLOT};
use tokio::time::sleep;

use crate::error::Result;
use crate::{Client, StepRequest};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Certifies the queued charges. It never returns.
    pub(crate) async fn run_table_steps(&self) {
        let update_queued = &self.shared.charges.update_queued;
        if (self.list_states().iter()).all(|state| state.channel.is_none()) {
            update_queued.notified().await;
        }
        let mut has_warned = false;
        loop {
            match self.certify_queued_update().await {
                Ok(true) => has_warned = false,
                Ok(false) => update_queued.notified().await,
                Err(error) => {
                    if !error.is_retryable() && !std::mem::replace(&mut has_warned, true) {
                        tracing::error!("cannot update the allowance table: {error}");
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns whether there was an update.
    async fn certify_queued_update(&self) -> Result<bool> {
        let slot = self.get_settings().limits.allowance_slot;
        // A reservation can need all N devices, so it is made with the first channel.
        if slot == PAYMENT_SLOT && self.get_state(slot).is_none() {
            self.reserve_payment_slot().await?;
        }
        let (slot, update) = self.with_plan(|plan, validation_context| {
            let slot = validation_context.settings.limits.allowance_slot;
            (slot, plan.start_update(validation_context))
        });
        let Some(update) = update else {
            return Ok(false);
        };
        let result = self.submit(StepRequest {
            slot,
            operations: vec![Operation::UpdateAllowances(Box::new(update))],
            step_metadata: Vec::new(),
            peer_nonce: None,
        });
        let result = result.await;
        self.with_plan(|plan, validation_context| {
            plan.finish_update(result.is_ok(), validation_context)
        });
        self.shared.charges.update_certified.notify_waiters();
        result.map(|_| true)
    }
}
