//! Chooses what the next step contains. `journal/step-merging.md` has the reasons for its rules.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Backing, Evidence, LocalUpdate, Operation, PROBE_PAYMENT_HASH, Route, Stage, Update,
};
use tokio::time::Instant;

use super::fees::FeeBudget;
use super::forwarding::Resolution;
use super::session::QueuedMessage;
use super::{ChannelTask, Interruption, Offer, get_channel};

/// Blocks from the tip to the expiry of a probe.
const PROBE_EXPIRY_BLOCKS: u32 = 144;

/// The content of one step.
#[derive(Default)]
pub(super) struct Plan {
    /// Our revocation and the peer's messages, none of which can be left out.
    pub required: Vec<Operation>,
    /// How many messages of the session's queue `required` covers.
    pub message_count: usize,
    /// The nonce that the peer's `revoke_and_ack` in this step carries.
    pub next_peer_nonce: Option<PublicNonce>,
    /// The number of the peer's next commitment.
    pub remote_number: u64,
    /// Whether the step must sign even without an update of ours.
    pub is_commitment_due: bool,
    /// What can be left out if it is rejected.
    pub items: Vec<Item>,
}

/// An optional part of a step.
#[derive(Clone)]
pub(super) enum Item {
    Route {
        htlc_id: u64,
        route: Route,
    },
    Resolve {
        htlc_id: u64,
        resolution: Resolution,
        is_routed: bool,
    },
    Offer(Offer),
    Cancel(Offer),
    Fee(u32),
    Cleanup(Operation),
}

impl Plan {
    /// Builds the operations for `items`, and tells whether they sign a commitment.
    pub fn build_operations(&self, items: &[Item]) -> (Vec<Operation>, bool) {
        let mut operations = self.required.clone();
        let mut updates = Vec::new();
        for item in items {
            match *item {
                Item::Route { htlc_id, route } => {
                    operations.push(Operation::RouteHtlc { htlc_id, route })
                }
                Item::Resolve {
                    htlc_id,
                    resolution: Resolution::Fulfill(preimage),
                    ..
                } => updates.push(Update::Fulfill { htlc_id, preimage }),
                Item::Resolve {
                    htlc_id,
                    resolution: Resolution::Fail(evidence),
                    is_routed,
                } => {
                    operations
                        .extend(is_routed.then_some(Operation::UnrouteHtlc { htlc_id, evidence }));
                    updates.push(Update::Fail { htlc_id });
                }
                Item::Offer(ref offer) => updates.push(offer.build_update()),
                Item::Cancel(ref offer) => {
                    operations.push(Operation::CancelTicket(offer.route.ticket))
                }
                Item::Fee(feerate_per_kw) => updates.push(Update::Fee { feerate_per_kw }),
                Item::Cleanup(ref operation) => operations.push(operation.clone()),
            }
        }
        let is_signing = self.is_commitment_due || !updates.is_empty();
        if is_signing {
            operations.push(Operation::SignRemote {
                number: self.remote_number,
                updates,
                dropped_htlc_ids: Vec::new(),
            });
        }
        (operations, is_signing)
    }

    fn holds_new_updates(&self) -> bool {
        (self.required.iter()).any(
            |operation| matches!(operation, Operation::HoldLocal { updates, .. } if !updates.is_empty()),
        )
    }

    fn stores_secret(&self) -> bool {
        self.next_peer_nonce.is_some()
    }
}

impl Offer {
    pub(super) fn build_update(&self) -> LocalUpdate {
        let Route {
            ticket,
            amount_msat,
            cltv_expiry,
            ..
        } = self.route;
        Update::Add {
            amount_msat,
            payment_hash: self.payment_hash,
            cltv_expiry,
            funding: (ticket, self.backing),
        }
    }
}

impl ChannelTask {
    /// Returns the next step, or `None` if there is nothing to do now.
    pub(super) async fn plan_step(&mut self) -> Result<Option<Plan>, Interruption> {
        let state = self.state.clone();
        let channel = get_channel(&state);
        let mut plan = Plan {
            remote_number: channel.next_remote_number,
            ..Plan::default()
        };
        let is_online = self
            .session
            .as_ref()
            .is_some_and(|session| session.is_usable);
        let client = self.node.client.clone();
        let mut is_revoking = is_online && channel.local_versions.len() > 1;
        if is_revoking {
            plan.required
                .push(client.prepare_revocation(self.handle.slot).await?);
        } else if let Some(deadline) = self.get_merge_deadline().filter(|_| is_online) {
            self.schedule_wakeup(deadline);
            return Ok(None);
        }
        let is_holding = is_online && self.plan_peer_messages(&mut plan, is_revoking);
        if is_holding && client.cluster().quorums().allows_merged_steps {
            plan.required
                .push(client.prepare_revocation(self.handle.slot).await?);
            is_revoking = true;
        }

        // A signature next to a hold would not be answered before the revocation in the next step.
        let is_window_open = !channel.is_awaiting_revocation() || plan.stores_secret();
        let can_sign = is_online && is_window_open && (is_revoking || !is_holding);
        let is_acknowledging = is_revoking
            && (plan.holds_new_updates()
                || (channel.list_updates())
                    .any(|update| update == (Side::Remote, Stage::Proposed)));
        plan.is_commitment_due =
            can_sign && (is_acknowledging || channel.is_commitment_due(Side::Remote));

        let now = Instant::now();
        self.deferred_until.take_if(|instant| *instant <= now);
        if let Some(instant) = self.deferred_until {
            self.schedule_wakeup(instant);
        }
        for (htlc, instruction) in self.list_unrouted_htlcs(plan.stores_secret()) {
            if self.is_added_after_shutdown(htlc.id) {
                self.resolutions
                    .insert(htlc.id, Resolution::Fail(Evidence::Certified));
                continue;
            }
            plan.items.extend(
                self.select_route(&htlc, instruction)
                    .map(|route| Item::Route {
                        htlc_id: htlc.id,
                        route,
                    }),
            );
        }
        let feerate_per_kw = can_sign.then(|| self.select_feerate()).flatten();
        if can_sign {
            self.plan_resolutions(&mut plan);
            plan.items.extend(feerate_per_kw.map(Item::Fee));
        }
        self.plan_offers(&mut plan, can_sign, feerate_per_kw, now);
        if plan.required.is_empty() && plan.items.is_empty() && !plan.is_commitment_due {
            let is_idle = channel
                .list_updates()
                .all(|(_, stage)| stage == Stage::Committed);
            if !(can_sign
                && is_idle
                && channel.replaced_numbers.is_some()
                && self.deferred_until.is_none())
            {
                return Ok(None);
            }
            // The HTLCs of a replaced version are released only when the peer revokes its number.
            let Some(probe) = self.build_probe().filter(|_| !self.has_live_probe()) else {
                return Ok(None);
            };
            plan.items.push(Item::Offer(probe));
        } else {
            plan.items.extend(
                self.list_cleanup_operations(self.deferred_until.is_none())
                    .into_iter()
                    .map(Item::Cleanup),
            );
        }
        Ok(Some(plan))
    }

    /// Returns until when to wait for a message that the peer is about to send, and that would
    /// otherwise need a step of its own.
    fn get_merge_deadline(&self) -> Option<Instant> {
        let (channel, session) = (self.get_channel(), self.session.as_ref()?);
        // Signing now would cross the peer's commitment, which delays the updates of both sides.
        let has_unsigned_updates = !session.unsigned.updates.is_empty();
        let is_message_owed = match (session.queue.len(), session.queue.front()) {
            (0, _) => has_unsigned_updates || session.is_removal_expected,
            (1, Some(QueuedMessage::Revocation { .. })) => {
                has_unsigned_updates
                    || channel.list_updates().any(|(sender, stage)| {
                        sender == Side::Local && stage <= Stage::Acknowledged
                    })
            }
            (1, Some(QueuedMessage::Commitment { .. })) => channel.is_awaiting_revocation(),
            _ => false,
        };
        let deadline =
            session.last_exchange_at + Duration::from_millis(self.node.limits.merge_timeout_ms);
        (is_message_owed && Instant::now() < deadline).then_some(deadline)
    }

    /// Adds at most one revocation and one commitment of the peer. Returns whether it added a commitment.
    fn plan_peer_messages(&mut self, plan: &mut Plan, is_revoking: bool) -> bool {
        let mut is_holding = false;
        for message in self.session.iter().flat_map(|session| &session.queue) {
            match message {
                QueuedMessage::Revocation {
                    secret,
                    next_point,
                    nonce,
                } if !plan.stores_secret() => {
                    let number = get_channel(&self.state).history.count;
                    plan.required.push(Operation::StoreRemoteSecret {
                        number,
                        secret: *secret,
                        next_point: *next_point,
                        proof: None,
                    });
                    plan.next_peer_nonce = Some(**nonce);
                }
                QueuedMessage::Commitment { batch, signatures } if !is_revoking && !is_holding => {
                    let number = self.state.get_next_local_number();
                    plan.required.push(Operation::HoldLocal {
                        number,
                        updates: batch.updates.clone(),
                        signatures: signatures.clone(),
                    });
                    // A retransmitted HTLC may differ from one that an earlier attempt left here.
                    self.note
                        .instructions
                        .split_off(&get_channel(&self.state).next_remote_htlc_id);
                    self.note
                        .instructions
                        .extend(batch.instructions.iter().copied());
                    is_holding = true;
                }
                _ => break,
            }
            plan.message_count += 1;
        }
        is_holding
    }

    fn plan_resolutions(&self, plan: &mut Plan) {
        if self.resolutions.is_empty() {
            return;
        }
        let min_stage = if plan.stores_secret() {
            Stage::Returned
        } else {
            Stage::Committed
        };
        let htlcs = self.get_channel().htlcs.iter();
        for live in
            htlcs.filter(|live| live.htlc.offerer == Side::Remote && live.stage >= min_stage)
        {
            let Some(&resolution) = self.resolutions.get(&live.htlc.id) else {
                continue;
            };
            let is_routed = live.get_route().is_some();
            if !(is_routed
                && matches!(resolution, Resolution::Fail(_))
                && self.deferred_until.is_some())
            {
                plan.items.push(Item::Resolve {
                    htlc_id: live.htlc.id,
                    resolution,
                    is_routed,
                });
            }
        }
    }

    fn plan_offers(
        &mut self,
        plan: &mut Plan,
        can_sign: bool,
        feerate_per_kw: Option<u32>,
        now: Instant,
    ) {
        let mut budget = None;
        let mut earliest_deadline = None;
        for queued in &self.offers {
            let mut result = self.check_queued_offer(queued, now);
            if can_sign && result.is_ok() {
                result = budget
                    .get_or_insert_with(|| FeeBudget::new(self.get_channel(), feerate_per_kw))
                    .add_offer(queued.offer.route.amount_msat);
            }
            match result {
                Ok(()) if can_sign => plan.items.push(Item::Offer(queued.offer.clone())),
                Ok(()) => earliest_deadline = earliest_deadline.or(Some(queued.deadline)),
                Err(reason) => {
                    tracing::debug!(channel_id = %self.handle.id, reason, "cancelling an offer");
                    plan.items.push(Item::Cancel(queued.offer.clone()));
                }
            }
        }
        if let Some(deadline) = earliest_deadline {
            self.schedule_wakeup(deadline);
        }
    }

    fn has_live_probe(&self) -> bool {
        self.get_channel()
            .htlcs
            .iter()
            .any(|live| matches!(live.get_backing(), Some((_, Backing::Probe))))
    }

    /// Builds a minimum-value HTLC that nobody can claim.
    pub(super) fn build_probe(&self) -> Option<Offer> {
        let cltv_expiry = self.node.follower.get_height()? + PROBE_EXPIRY_BLOCKS;
        let mut shared = self.handle.shared.lock();
        let ticket = shared.next_ticket;
        shared.next_ticket += 1;
        let amount_msat = self
            .get_channel()
            .parameters()
            .remote_config
            .htlc_minimum_msat
            .max(1);
        let route = Route {
            slot: self.handle.slot,
            ticket,
            amount_msat,
            cltv_expiry,
        };
        Some(Offer {
            route,
            backing: Backing::Probe,
            payment_hash: PROBE_PAYMENT_HASH,
            payload: None,
        })
    }

    /// Takes a rejected item out of its queue, or defers it.
    pub(super) fn reject_item(&mut self, item: &Item) {
        match item {
            Item::Route { htlc_id, .. } => drop(
                self.resolutions
                    .insert(*htlc_id, Resolution::Fail(Evidence::Certified)),
            ),
            Item::Offer(offer) if offer.backing != Backing::Probe => {
                let queued = self
                    .offers
                    .iter_mut()
                    .filter(|queued| queued.offer.route.ticket == offer.route.ticket);
                queued.for_each(|queued| queued.offer.payload = None);
            }
            Item::Fee(feerate_per_kw) => self.rejected_feerate_per_kw = Some(*feerate_per_kw),
            Item::Offer(_) | Item::Cancel(_) | Item::Resolve { .. } | Item::Cleanup(_) => {
                self.deferred_until = Some(Instant::now() + super::LONG_RETRY_DELAY);
            }
        }
    }
}
