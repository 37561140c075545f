//! Runs the planner, certifies the planned step and sends its peer messages.

use std::mem;
use std::sync::atomic::Ordering;

use lnquorum_channel::Side;
use lnquorum_client::{Action, CertifiedStep, ClientError, HtlcRefusal, Origin, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Backing, Evidence, Operation, Stage};
use tokio::time::{Instant, sleep};

use super::forwarding::exceeds_value_at_risk;
use super::plan::{Item, Plan};
use super::planner::{OwnUpdates, Planner};
use super::queues::{Offer, Resolution};
use super::{
    ChannelTask, Interruption, LONG_RETRY_DELAY, RETRY_DELAY, describe_failure, get_channel,
};
use crate::control::Event;
use crate::node::check_offer_expiry;

impl ChannelTask {
    pub(super) async fn advance_updates(&mut self) -> Result<bool, Interruption> {
        let Some(mut plan) = self.plan_step().await? else {
            return Ok(false);
        };
        let committed_count = self.count_committed_offers();
        // Read before the step, whose outcome lets the incoming channel drop the offer ids.
        let cancellation_reasons = self.handle.shared.lock().cancellation_reasons.clone();
        // Nearly every plan is valid, so the dry runs wait until one is rejected.
        let mut result = self.submit_plan(&plan).await;
        if matches!(result, Err(ClientError::Rejected(_))) {
            check_peer_fault(&result, Origin::OwnUpdate)?;
            // The client makes steps of its own, such as the bar of a stalled HTLC.
            if let Some(state) = self.node.client.get_state(self.handle.slot)
                && state.sequence > self.state.sequence
            {
                self.set_state(state);
                return Ok(true);
            }
            self.remove_rejected_items(&mut plan)?;
            if plan.build_operations(&plan.items).0.is_empty() {
                sleep(RETRY_DELAY).await;
                return Ok(true);
            }
            result = self.submit_plan(&plan).await;
        }
        let step = result?;
        for item in &plan.items {
            if let Item::Cancel(offer) = item
                && matches!(offer.backing, Backing::Forward(_))
            {
                let reason = cancellation_reasons.get(&offer.circuit.offer_id).copied();
                self.record_refusal(reason.unwrap_or(HtlcRefusal::OfferCancelled));
            }
        }

        let has_committed_offer = self.count_committed_offers() > committed_count;
        let Some(session) = &mut self.session else {
            return Ok(true);
        };
        session.queue.drain(..plan.message_count);
        session.peer_nonce = plan.next_peer_nonce.or(session.peer_nonce);
        let (is_revoking, mut is_signing) = (step.secret.is_some(), false);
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
            if let Some(pending) = step.signatures
                && let Some(signatures) = self.obtain_signatures(Some(pending)).await?
            {
                is_signing = true;
                messages.extend(self.build_commitment_messages(signatures));
            }
            if !messages.is_empty() {
                connection.send_messages(messages);
            }
            if let Some(timing) = self.session.as_mut().map(|session| &mut session.timing) {
                if is_revoking {
                    timing
                        .record_sent_revocation(has_committed_offer && !is_signing, Instant::now());
                }
                if is_signing {
                    timing.record_sent_commitment(Instant::now());
                }
            }
            Ok(true)
        };
        send_outputs
            .await
            .inspect_err(|_: &Interruption| connection.close())
    }

    /// Returns the next step, or `None` if there is nothing to do now.
    async fn plan_step(&mut self) -> Result<Option<Plan>, Interruption> {
        let (state, client) = (self.state.clone(), self.node.client.clone());
        let mut planner = Planner::new(
            get_channel(&state),
            state.get_next_local_number(),
            client.cluster().allows_new_merged_steps(),
        );
        if let Some(session) = self.session.as_ref().filter(|session| session.is_usable) {
            let messages = session.get_peer_messages();
            if planner.needs_revocation() {
                planner.add_revocation(client.prepare_revocation(self.handle.slot).await?);
            } else if let Some(deadline) = planner.get_merge_deadline(&messages, Instant::now()) {
                self.schedule_wakeup(deadline);
                return Ok(None);
            }
            if let Some(onions) = planner.add_peer_messages(&messages) {
                self.accept_onions(&onions);
            }
            if planner.needs_revocation() {
                planner.add_revocation(client.prepare_revocation(self.handle.slot).await?);
            }
        }

        let now = Instant::now();
        if let Some(instant) = self.rejections.poll_deferral(now) {
            self.schedule_wakeup(instant);
        }
        self.allocate_circuits(&mut planner);
        let updates = OwnUpdates {
            channel_id: self.handle.id,
            offers: &self.offers,
            resolutions: &self.resolutions,
            target_feerate_per_kw: self.node.target_feerate_per_kw.load(Ordering::Relaxed),
            is_shutting_down: self.step_metadata.is_shutting_down,
            rejections: self.rejections,
        };
        let check_offer = |offer: &Offer| {
            if self.is_incoming_channel_closing(offer.backing) {
                return Err("one of the two channels is closing");
            }
            check_offer_expiry(&self.node, offer.circuit.cltv_expiry)
                .map_err(HtlcRefusal::get_description)
        };
        if let Some(deadline) = planner.add_own_updates(&updates, now, check_offer) {
            self.schedule_wakeup(deadline);
        }
        let is_deferred = self.rejections.deferred_until.is_some();
        Ok(planner.finish_plan(
            is_deferred,
            || self.build_padding_htlc(),
            || {
                self.list_cleanup_operations(
                    !is_deferred && self.rejections.cleanup_deferred_until <= Some(now),
                )
            },
        ))
    }

    /// Gives each incoming HTLC that needs a circuit either one or a failure.
    fn allocate_circuits(&mut self, planner: &mut Planner) {
        self.drop_unheld_circuits();
        let mut htlcs =
            planner.list_unrouted_htlcs(&self.resolutions, &self.step_metadata.onions.instructions);
        htlcs.extend(
            planner.list_budgeted_htlcs(&self.resolutions, &self.step_metadata.onions.instructions),
        );
        for (htlc, instruction) in htlcs {
            if self.is_added_after_shutdown(htlc.id) {
                self.refuse_forward(htlc.id, HtlcRefusal::IncomingClosing);
                self.resolutions
                    .insert(htlc.id, Resolution::Fail(Evidence::Certified));
            } else if let Some(circuit) = self.select_circuit(&htlc, instruction) {
                planner.add_circuit(htlc.id, circuit);
            }
        }
    }

    /// Counts and logs a forward that this channel does not pass on.
    pub(super) fn record_refusal(&self, reason: HtlcRefusal) {
        (self.node.client).record_refused_forward(self.handle.slot, reason);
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
                let entry = (offer.onion.clone()).map(|onion| (offer.circuit.offer_id, onion));
                self.step_metadata.onions.offered.extend(entry);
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
        self.update_settlements(&operations);
        self.drop_offered_packets();
        let request = StepRequest {
            slot: self.handle.slot,
            operations,
            step_metadata: self.step_metadata.encode(),
            peer_nonce,
        };
        let guard = self.node.step_load.start_step();
        // After an invalid signature with a deferred check, the channel can cancel no offer id.
        let needs_cancellation = (self.offers.iter()).any(|queued| {
            exceeds_value_at_risk(self.get_channel(), queued.offer.circuit.amount_msat)
        });
        let step = match needs_cancellation {
            true => self.node.client.submit(request).await?,
            false => self.node.client.submit_with_deferred_check(request).await?,
        };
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
                    if let Item::PaymentCircuit { htlc_id, .. } = items[0] {
                        self.refuse_forward(htlc_id, HtlcRefusal::from_rejection(&refusal));
                    }
                    let retry_at = Instant::now() + LONG_RETRY_DELAY;
                    let (offers, resolutions) = (&mut self.offers, &mut self.resolutions);
                    (self.rejections).reject_item(&items[0], offers, resolutions, retry_at);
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
