//! The task that certifies the queued inbound payment records and removes the paid and the ended ones, one step at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use lnquorum_protocol::{InboundPaymentUpdate, Operation, PAYMENT_SLOT, PartStatus};
use tokio::time::{sleep, timeout};

use super::{PaymentHost, PaymentReceiver, ReceiverState};
use crate::StepRequest;
use crate::error::{ClientError, Result};

/// How long a removal waits for a step with a new inbound payment record.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl PaymentReceiver {
    pub(super) async fn run_table_steps(&self, host: &impl PaymentHost) {
        loop {
            let is_due = |state: &ReceiverState| state.needs_step || !state.queued.is_empty();
            timeout(REMOVAL_INTERVAL, self.wait_until(is_due))
                .await
                .ok();
            let (mut update, mut needs_step) = (self.plan_removals(), false);
            self.state.send_if_modified(|state| {
                (update.added, needs_step) = (std::mem::take(&mut state.queued), state.needs_step);
                false
            });
            if !needs_step && update == InboundPaymentUpdate::default() {
                continue;
            }
            // After an error the step may be pending. A later one, without an effect, finishes or voids it.
            while let Err(error) = self.submit_update(std::mem::take(&mut update), host).await {
                tracing::debug!(%error, "cannot update the receipts; retrying");
                if error != ClientError::Superseded {
                    sleep(RETRY_DELAY).await;
                }
            }
            self.state.send_modify(|state| {
                state.needs_step = false;
                self.reconcile_holds(state);
            });
        }
    }

    /// Call it only while this process has no pending step with an inbound payment record.
    pub(super) fn reconcile_holds(&self, state: &mut ReceiverState) {
        let inbound_payments = self.client.get_inbound_payments();
        let parts = inbound_payments
            .iter()
            .flat_map(|inbound_payment| inbound_payment.parts.iter().copied());
        let listed =
            BTreeSet::from_iter(parts.filter(|&part| self.client.find_part(part).is_some()));
        let queued = state
            .queued
            .iter()
            .flat_map(|inbound_payment| inbound_payment.parts.iter().copied());
        state.holds.reconcile_parts(&listed, &queued.collect());
    }

    /// Removes each inbound payment record whose parts are paid or have ended. The records of a paid one replace it, so a
    /// payer that keeps its parts alive cannot fill the table.
    fn plan_removals(&self) -> InboundPaymentUpdate {
        let (inbound_payments, height) = (
            self.client.get_inbound_payments(),
            self.client.get_highest_height(),
        );
        let is_paid = |part| self.state.borrow().holds.get_status(part) == Some(PartStatus::Paid);
        let ended = (inbound_payments.iter()).filter(|inbound_payment| {
            (inbound_payment.parts.iter())
                .all(|&part| is_paid(part) || self.has_ended(part, height.unwrap_or(0)))
        });
        InboundPaymentUpdate {
            removed: ended
                .filter_map(|inbound_payment| inbound_payment.parts.first().copied())
                .collect(),
            added: Vec::new(),
        }
    }

    async fn submit_update(
        &self,
        update: InboundPaymentUpdate,
        host: &impl PaymentHost,
    ) -> Result<()> {
        if self.client.get_state(PAYMENT_SLOT).is_none() {
            self.client.reserve_payment_slot().await?;
        }
        let log_update = (!update.added.is_empty()).then(|| host.build_log_update(&update.added));
        let mut operations = vec![Operation::UpdateInboundPayments(update)];
        operations.extend(log_update.flatten().map(Operation::UpdateDataLog));
        let step = self.client.submit(StepRequest {
            slot: PAYMENT_SLOT,
            operations,
            step_metadata: Vec::new(),
            peer_nonce: None,
        });
        step.await.map(drop)
    }
}
