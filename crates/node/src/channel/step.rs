//! Certifies a planned step and sends its peer messages.

use std::mem;

use lnquorum_channel::Side;
use lnquorum_client::{Action, CertifiedStep, ClientError, Origin, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Operation, Stage};
use tokio::time::{Instant, sleep};

use super::plan::{Item, Plan};
use super::{ChannelTask, Interruption, RETRY_DELAY, describe_failure};
use crate::control::Event;

impl ChannelTask {
    pub(super) async fn advance_updates(&mut self) -> Result<bool, Interruption> {
        let Some(mut plan) = self.plan_step().await? else {
            return Ok(false);
        };
        let committed_count = self.count_committed_offers();
        // Nearly every plan is valid, so the dry runs wait until one is rejected.
        let mut result = self.submit_plan(&plan).await;
        if matches!(result, Err(ClientError::Rejected(_))) {
            self.remove_rejected_items(&mut plan)?;
            if plan.build_operations(&plan.items).0.is_empty() {
                sleep(RETRY_DELAY).await;
                return Ok(true);
            }
            result = self.submit_plan(&plan).await;
        }
        let step = result?;

        let has_committed_offer = self.count_committed_offers() > committed_count;
        let Some(session) = &mut self.session else {
            return Ok(true);
        };
        session.queue.drain(..plan.message_count);
        session.peer_nonce = plan.next_peer_nonce.or(session.peer_nonce);
        session.is_removal_expected =
            has_committed_offer && step.secret.is_some() && step.signatures.is_none();
        let connection = session.connection.clone();
        // Without its outputs the step cannot be followed on this connection, but reestablish recovers it.
        let send_outputs = async {
            // One write: a peer that saw the revocation alone would sign without our updates,
            // and could sign them only two rounds later.
            let mut messages = Vec::new();
            if let Some(pending) = step.secret {
                let secret = self.obtain_secret(Some(pending)).await?;
                messages.push(self.build_revocation_message(&secret)?.into());
            }
            if let Some(pending) = step.signatures {
                let signatures = self.obtain_signatures(Some(pending)).await?;
                messages.extend(self.build_commitment_messages(signatures));
            }
            if !messages.is_empty() {
                connection.send_messages(messages);
                if let Some(session) = &mut self.session {
                    session.last_exchange_at = Instant::now();
                }
            }
            Ok(true)
        };
        send_outputs
            .await
            .inspect_err(|_: &Interruption| connection.close())
    }

    /// Counts our irrevocably committed HTLCs that the peer has not begun to remove.
    fn count_committed_offers(&self) -> usize {
        let offers =
            (self.get_channel().htlcs.iter()).filter(|live| live.htlc.offerer == Side::Local);
        offers
            .filter(|live| live.stage == Stage::Committed && live.removal.is_none())
            .count()
    }

    async fn submit_plan(&mut self, plan: &Plan) -> Result<CertifiedStep, ClientError> {
        for item in &plan.items {
            if let Item::Offer(offer) = item {
                self.note
                    .payloads
                    .extend(offer.payload.map(|payload| (offer.route.ticket, payload)));
            }
        }
        let (operations, is_signing) = plan.build_operations(&plan.items);
        let peer_nonce = plan
            .next_peer_nonce
            .or(self.session.as_ref().and_then(|session| session.peer_nonce));
        self.submit_step(operations, peer_nonce.filter(|_| is_signing))
            .await
    }

    /// Certifies `operations`, and adopts the resulting state.
    pub(super) async fn submit_step(
        &mut self,
        operations: Vec<Operation>,
        peer_nonce: Option<PublicNonce>,
    ) -> Result<CertifiedStep, ClientError> {
        let request = StepRequest {
            slot: self.handle.slot,
            operations,
            note: self.note.encode(),
            peer_nonce,
        };
        let guard = self.node.step_load.start_step();
        let step = self.node.client.submit(request).await?;
        drop(guard);
        tracing::trace!(
            slot = self.handle.slot,
            sequence = step.state.sequence,
            "certified a step"
        );
        for (previous, _) in &step.effects.history {
            self.node.publish_event(Event::RemoteRevocationStored {
                channel_id: self.handle.id,
                commitment_number: previous.count,
            });
        }
        self.set_state(step.state.clone());
        self.report_finished_htlcs(&step.effects.finished_htlcs);
        Ok(step)
    }

    /// Keeps the items that pass a dry run, so that no update of ours blocks a step.
    fn remove_rejected_items(&mut self, plan: &mut Plan) -> Result<(), Interruption> {
        let (client, slot) = (self.node.client.clone(), self.handle.slot);
        if !plan.required.is_empty() {
            let result = client.dry_run(slot, &plan.required);
            check_peer_fault(&result, Origin::PeerMessage)?;
            result?;
        }
        if plan.is_commitment_due {
            let result = client.dry_run(slot, &plan.build_operations(&[]).0);
            check_peer_fault(&result, Origin::Acknowledgment)?;
        }
        // Runs of valid items are tried together, and halved when they fail.
        let mut candidates = vec![mem::take(&mut plan.items)];
        while let Some(mut items) = candidates.pop().filter(|items| !items.is_empty()) {
            let trial = [&plan.items[..], &items[..]].concat();
            match client.dry_run(slot, &plan.build_operations(&trial).0) {
                Ok(_) => plan.items = trial,
                Err(ClientError::Rejected(refusal)) if items.len() == 1 => {
                    tracing::debug!(channel_id = %self.handle.id, %refusal, "leaving an update out of the step");
                    self.reject_item(&items[0]);
                }
                Err(ClientError::Rejected(_)) => {
                    let second_half = items.split_off(items.len() / 2);
                    candidates.extend([second_half, items]);
                }
                Err(other) => return Err(other.into()),
            }
        }
        Ok(())
    }
}

/// Fails the channel if the client's decision on the result of a dry run says so.
fn check_peer_fault<T>(
    result: &Result<T, ClientError>,
    origin: Origin,
) -> Result<(), Interruption> {
    match result {
        Err(error) if error.get_action_for(origin) == Action::FailChannel => {
            Err(Interruption::Violation(describe_failure(error)))
        }
        _ => Ok(()),
    }
}
