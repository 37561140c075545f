//! A channel that is closing on the ledger. The resolver handles its HTLCs; this task releases
//! the forwards that were routed to it and never offered.

use std::time::Duration;

use lnquorum_channel::wire::Message;
use lnquorum_protocol::Operation;
use tokio::time::timeout;

use super::{ChannelTask, Input, Outcome};
use crate::control::ControlError;

/// How long to wait for a step, which a split vote can block for good.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

impl ChannelTask {
    pub(super) async fn run_closed(&mut self) {
        self.session = None;
        drop(self.node.update_gate.enter().await);
        // The step that was in flight continues in the client, and may still be certified.
        let mut can_step = matches!(
            timeout(STEP_TIMEOUT, self.node.client.resume_slot(self.handle.slot)).await,
            Ok(Ok(_))
        );
        if let Some(state) = self.node.client.get_state(self.handle.slot) {
            self.set_state(state);
        }
        self.report_stored_outcomes();
        self.mark_rebuilt();
        loop {
            drop(self.node.update_gate.enter().await);
            self.read_closed_inputs();
            if can_step && !self.offers.is_empty() {
                let operations = self
                    .offers
                    .iter()
                    .map(|queued| Operation::CancelTicket(queued.offer.route.ticket))
                    .collect();
                can_step = matches!(
                    timeout(STEP_TIMEOUT, Box::pin(self.submit_step(operations, None))).await,
                    Ok(Ok(_))
                );
            }
            // The voters check this evidence, so it is safe even if a pending step offers the HTLC.
            if let Some(evidence) = self.close_evidence.as_deref() {
                for queued in self.offers.drain(..) {
                    self.node.report_outcome(
                        self.handle.slot,
                        queued.offer.route.ticket,
                        queued.offer.backing,
                        Outcome::Released(*evidence),
                    );
                }
            }
            self.drop_all_tickets();
            // A funder that gives up sends `error`, and then there is no output to close.
            if self.is_awaiting_funding() && self.close_evidence.is_none() {
                let mut ledger_changes = self.node.ledger_changes.subscribe();
                Box::pin(self.broadcast_funding_of_closing_channel()).await;
                self.check_funding_timeout().await;
                tokio::select! {
                    biased;
                    () = self.handle.wakeup.notified() => {}
                    Ok(()) = ledger_changes.changed() => {}
                }
            } else {
                self.handle.wakeup.notified().await;
            }
        }
    }

    fn read_closed_inputs(&mut self) {
        let reason = self
            .handle
            .shared
            .lock()
            .close_reason
            .clone()
            .unwrap_or_default();
        for input in self.handle.take_inputs() {
            match input {
                Input::Message(connection, message, _)
                    if matches!(*message, Message::ChannelReestablish(_)) =>
                {
                    connection.send_error(self.handle.id, &reason);
                }
                Input::Offer(offer) => self.receive_offer(*offer),
                Input::Shutdown(reply) => self.close_replies.push(reply),
                Input::CloseConfirmed(evidence) => self.close_evidence = Some(evidence),
                Input::Connected(_)
                | Input::Message(..)
                | Input::Outcome { .. }
                | Input::TakeOwnership => {}
            }
        }
        self.answer_close_requests(Err(ControlError::Refused(format!(
            "the channel is closing on the ledger: {reason}"
        ))));
    }
}
