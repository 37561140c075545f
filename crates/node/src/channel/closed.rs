//! A channel that is closing on the ledger. The resolver handles its HTLCs; this task releases
//! the forwards that were routed to it and never offered.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_channel::wire::Message;
use lnquorum_client::ClientError;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, Operation, Phase};
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};

use super::{ChannelTask, Input, LONG_RETRY_DELAY, Offer, Outcome};
use crate::control::ControlError;
use crate::monitor::{FUNDING_SPENT_REASON, HTLC_DEADLINE_REASON, REQUESTED_REASON};
use crate::peer::Connection;

/// How long to wait for a step, which a split vote can block for good.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

impl ChannelTask {
    /// Returns only if a reorganization has returned the channel to its mutual close.
    pub(super) async fn run_closed(&mut self) {
        if let Some(session) = self.session.take()
            && (!session.queue.is_empty()
                || (session.claim.is_some() && !session.has_sent_reestablish)
                || self.get_channel().local_versions.len() > 1
                || self.get_channel().is_commitment_due(Side::Remote))
        {
            self.send_deferred_error(&session.connection);
        }
        drop(self.node.update_gate.enter().await);
        let (client, slot) = (self.node.client.clone(), self.handle.slot);
        let mut can_step = allows_next_step(timeout(STEP_TIMEOUT, client.resume_slot(slot)).await);
        if let Some(state) = client.get_state(slot) {
            self.set_state(state);
        }
        self.report_stored_outcomes();
        self.mark_rebuilt();
        // With an unspent funding output, the step would compete with the votes for our own close.
        let outpoint = self.get_channel().parameters().funding_outpoint;
        if can_step && self.node.chain_tracker.is_known_spent(&outpoint) {
            client.spawn_ownership_step(slot);
        }
        let mut unanswered_connection = None;
        loop {
            drop(self.node.update_gate.enter().await);
            let mut ledger_changes = None;
            if self.get_channel().phase == Phase::Shutdown && self.close_evidence.is_none() {
                ledger_changes = Some(self.node.ledger_changes.subscribe());
                if self.resume_reorganized_close() {
                    return;
                }
            }
            self.read_closed_inputs(&mut unanswered_connection);
            if can_step && !self.offers.is_empty() {
                let operations = self
                    .offers
                    .iter()
                    .map(|queued| Operation::CancelOfferId(queued.offer.circuit.offer_id))
                    .collect();
                let step = Box::pin(self.submit_step(operations, None));
                can_step = allows_next_step(timeout(STEP_TIMEOUT, step).await);
            }
            if let Some(evidence) = self.close_evidence.as_deref() {
                let is_resolved = self.handle.shared.lock().resolution_evidence.is_some();
                let released = self
                    .offers
                    .extract_if(.., |queued| is_failed_by_close(&queued.offer, is_resolved));
                for queued in released {
                    self.node.report_outcome(
                        self.handle.slot,
                        queued.offer.circuit.offer_id,
                        queued.offer.backing,
                        Outcome::Released(*evidence),
                    );
                }
            }
            self.drop_all_offer_ids();
            // A funder that gives up sends `error`, and then there is no output to close.
            if self.is_awaiting_funding() && self.close_evidence.is_none() {
                ledger_changes = Some(self.node.ledger_changes.subscribe());
                Box::pin(self.broadcast_funding_of_closing_channel()).await;
                self.check_funding_timeout().await;
            }
            tokio::select! {
                biased;
                // A step whose future was dropped continues in the client, and can end at any time.
                state = client.wait_for_state_after(slot, self.state.sequence) => {
                    self.set_state(state);
                    self.report_stored_outcomes();
                }
                () = self.handle.wakeup.notified() => {}
                Some(Ok(())) = async { Some(ledger_changes.as_mut()?.changed().await) } => {}
                () = sleep(LONG_RETRY_DELAY), if can_step && !self.offers.is_empty() => {}
            }
        }
    }

    /// Resumes the negotiation if only a spend of the funding output ended it, and no block has that
    /// spend any more. Returns whether it did.
    fn resume_reorganized_close(&mut self) -> bool {
        let outpoint = self.get_channel().parameters().funding_outpoint;
        if self
            .node
            .chain_tracker
            .get_unspent_output(&outpoint)
            .into_found()
            .is_none()
            || self.node.chain_tracker.is_known_spent(&outpoint)
            || crate::control::closing::is_close_requested(&self.node, self.handle.slot, true)
        {
            return false;
        }
        let connection = (self.node.registry).find_connection(&self.handle.setup.peer_id);
        if !self.handle.clear_funding_spent() {
            return false;
        }
        tracing::warn!(channel_id = %self.handle.id, "a reorganization removed the closing transaction");
        // The session is lost, and only a new connection exchanges `channel_reestablish` and nonces.
        if let Some(connection) = connection {
            connection.close();
        }
        (self.needs_resume, self.closing_broadcast) = (true, None);
        self.handle.spawn_deferred_failure(&self.node);
        true
    }

    /// Tells a peer that awaits our reply about a close that the resolver has begun. That peer would
    /// otherwise time out, and disconnect with all its channels. Any other peer is not told, so that
    /// its commitment does not compete with ours.
    fn send_deferred_error(&self, connection: &Connection) {
        let reason = self.handle.shared.lock().close_reason.clone();
        if let Some(reason @ (REQUESTED_REASON | HTLC_DEADLINE_REASON)) = reason.as_deref() {
            connection.send_error(self.handle.id, reason);
        }
    }

    /// `unanswered_connection` is the last one whose `channel_reestablish` awaits `error`.
    fn read_closed_inputs(&mut self, unanswered_connection: &mut Option<Arc<Connection>>) {
        let reason = self
            .handle
            .shared
            .lock()
            .close_reason
            .clone()
            .unwrap_or_default();
        for input in self.handle.take_inputs() {
            match input {
                Input::Message(connection, message, ..)
                    if matches!(*message, Message::ChannelReestablish(_)) =>
                {
                    *unanswered_connection = Some(connection);
                }
                Input::Message(connection, message, ..)
                    if matches!(*message, Message::CommitmentSigned(_)) =>
                {
                    self.send_deferred_error(&connection);
                }
                Input::Offer(offer) => self.receive_offer(*offer),
                Input::Shutdown(reply) => self.close_replies.push(reply),
                Input::CloseConfirmed(evidence) => self.close_evidence = Some(evidence),
                Input::Connected(_)
                | Input::Message(..)
                | Input::Outcome { .. }
                | Input::TermsChanged
                | Input::TakeOwnership => {}
            }
        }
        // The peer would broadcast its commitment, which can replace a reorganized mutual close.
        let is_reversible = reason == FUNDING_SPENT_REASON
            && self.get_channel().phase == Phase::Shutdown
            && self.close_evidence.is_none();
        if !is_reversible && let Some(connection) = unanswered_connection.take() {
            connection.send_error(self.handle.id, &reason);
        }
        self.answer_close_requests(Err(ControlError::Refused(format!(
            "the channel is closing on the ledger: {reason}"
        ))));
    }
}

/// Tells whether a step can still be certified after a step or a resumption with `result`.
fn allows_next_step<T>(result: Result<Result<T, ClientError>, Elapsed>) -> bool {
    !matches!(result, Ok(Err(error)) if !error.is_retryable() || error == ClientError::Fenced)
}

/// Tells whether the queued `offer` fails once the close is at depth. A pending step may offer it, and
/// the voters check the evidence only for a forward. So a payment that an earlier process may have
/// signed, which has no onion, waits until the channel `is_resolved`.
fn is_failed_by_close(offer: &Offer, is_resolved: bool) -> bool {
    is_resolved || offer.onion.is_some() || matches!(offer.backing, Backing::Forward(_))
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::{IncomingHtlcId, PaymentCircuit};

    use super::*;

    #[test]
    fn resumed_payment_fails_only_once_its_closed_channel_is_resolved() {
        let forward = Backing::Forward(IncomingHtlcId {
            slot: 2,
            htlc_id: 0,
        });
        for (backing, onion, is_failed_at_depth) in [
            (Backing::Payment, None, false),
            (Backing::DailyLimit, None, false),
            (
                Backing::Payment,
                Some(crate::failure_reason::EMPTY_ONION.clone()),
                true,
            ),
            (forward, None, true),
        ] {
            let offer = Offer {
                circuit: PaymentCircuit {
                    slot: 1,
                    offer_id: 0,
                    amount_msat: 1,
                    cltv_expiry: 1,
                },
                backing,
                payment_hash: [0; 32],
                onion,
            };
            assert_eq!(is_failed_by_close(&offer, false), is_failed_at_depth);
            assert!(is_failed_by_close(&offer, true));
        }
    }
}
