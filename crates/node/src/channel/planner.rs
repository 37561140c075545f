//! Chooses what the next step contains. No I/O, no lock and no clock.
//!
//! `journal/step-merging.md` has the reasons for the rules.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{Htlc, Side};
use lnquorum_client::peer_rules::{FeeBudget, iter_added_htlcs};
use lnquorum_protocol::{
    Backing, Channel, HtlcRouting, LiveHtlc, Operation, PaymentCircuit, Stage, needs_budget,
};
use tokio::time::Instant;

use super::fees::select_feerate;
use super::onions::IncomingOnion;
use super::peer_timing::{ExpectedMessage, PeerTiming};
use super::plan::{Item, Plan, Rejections};
use super::queues::{Offer, QueuedMessage, QueuedOffer, Resolution};
use super::step_metadata::Instruction;

/// Builds one [`Plan`] on a certified state. Its methods are called in the order of this file.
/// Without a usable session, the caller starts at [`Self::list_unrouted_htlcs`], and nothing is signed.
pub(super) struct Planner<'a> {
    channel: &'a Channel,
    next_local_number: u64,
    allows_merged_steps: bool,
    /// Whether the messages of a connected session were added, so that the peer can receive ours.
    is_online: bool,
    is_revoking: bool,
    is_holding: bool,
    plan: Plan,
}

/// The planner's input from a usable session.
pub(super) struct PeerMessages<'a> {
    /// The peer's `commitment_signed` and `revoke_and_ack` messages, in wire order.
    pub queue: &'a VecDeque<QueuedMessage>,
    /// Whether the peer has sent updates after its last `commitment_signed`.
    pub has_unsigned_updates: bool,
    /// If not, `queue` is final, and no commitment is signed: the peer would not receive it.
    pub is_connected: bool,
    pub timing: &'a PeerTiming,
}

/// The planner's input from the channel's own queues.
pub(super) struct OwnUpdates<'a> {
    pub channel_id: ChannelId,
    pub offers: &'a [QueuedOffer],
    pub resolutions: &'a BTreeMap<u64, Resolution>,
    pub target_feerate_per_kw: u32,
    pub is_shutting_down: bool,
    pub rejections: Rejections,
}

impl<'a> Planner<'a> {
    pub fn new(channel: &'a Channel, next_local_number: u64, allows_merged_steps: bool) -> Self {
        Self {
            channel,
            next_local_number,
            allows_merged_steps,
            is_online: false,
            is_revoking: false,
            is_holding: false,
            plan: Plan {
                remote_number: channel.next_remote_number,
                ..Plan::default()
            },
        }
    }

    /// Tells whether the next operation must be `RevokeLocal`: first in the step if an earlier step
    /// has held a commitment, or after this step's `StoreLocalCommitment` if the cluster merges the two.
    pub fn needs_revocation(&self) -> bool {
        !self.is_revoking
            && (self.channel.local_versions.len() > 1
                || (self.is_holding && self.allows_merged_steps))
    }

    pub fn add_revocation(&mut self, revocation: Operation) {
        self.plan.required.push(revocation);
        self.is_revoking = true;
    }

    /// Returns until when to wait for a message that the peer is about to send, and that would
    /// otherwise need a step of its own.
    pub fn get_merge_deadline(&self, messages: &PeerMessages, now: Instant) -> Option<Instant> {
        // Signing now would cross the peer's commitment, which delays the updates of both sides.
        let is_commitment_owed = |min_stage: Stage| {
            let stages = min_stage..=Stage::Acknowledged;
            messages.has_unsigned_updates
                || (self.channel.list_updates())
                    .any(|(sender, stage)| sender == Side::Local && stages.contains(&stage))
        };
        let (message, is_owed) = match (messages.queue.len(), messages.queue.front()) {
            (0, _) => (
                ExpectedMessage::Commitment,
                is_commitment_owed(Stage::Acknowledged) || messages.timing.is_removal_expected(),
            ),
            (1, Some(QueuedMessage::Revocation { .. })) => (
                ExpectedMessage::Commitment,
                is_commitment_owed(Stage::Proposed),
            ),
            (1, Some(QueuedMessage::Commitment { .. })) => (
                ExpectedMessage::Revocation,
                self.channel.is_awaiting_revocation(),
            ),
            _ => return None,
        };
        let deadline = messages.timing.compute_deadline(message);
        (is_owed && messages.is_connected && now < deadline).then_some(deadline)
    }

    /// Adds at most one revocation and one commitment of the peer, and returns the onions of that
    /// commitment's new HTLCs.
    pub fn add_peer_messages(
        &mut self,
        messages: &PeerMessages,
    ) -> Option<Vec<Arc<IncomingOnion>>> {
        let mut onions = None;
        self.is_online = messages.is_connected;
        for message in messages.queue {
            match message {
                QueuedMessage::Revocation {
                    secret,
                    next_point,
                    nonce,
                } if !self.plan.stores_secret() => {
                    self.plan.required.push(Operation::StoreRemoteSecret {
                        number: self.channel.history.count,
                        secret: *secret,
                        next_point: *next_point,
                        proof: None,
                    });
                    self.plan.next_peer_nonce = Some(**nonce);
                }
                QueuedMessage::Commitment { batch, signatures }
                    if !self.is_revoking && !self.is_holding =>
                {
                    self.plan.required.push(Operation::StoreLocalCommitment {
                        number: self.next_local_number,
                        updates: batch.updates.clone(),
                        signatures: signatures.clone(),
                    });
                    onions = Some(batch.onions.clone());
                    self.is_holding = true;
                }
                _ => break,
            }
            self.plan.message_count += 1;
        }
        onions
    }

    /// Lists the incoming HTLCs that need a circuit and are irrevocably committed after this step.
    pub fn list_unrouted_htlcs(
        &self,
        resolutions: &BTreeMap<u64, Resolution>,
        instructions: &BTreeMap<u64, Instruction>,
    ) -> Vec<(Htlc, Instruction)> {
        self.iter_committed_incoming()
            .filter(|live| live.removal.is_none() && live.get_circuit().is_none())
            .filter(|live| !resolutions.contains_key(&live.htlc.id))
            .filter_map(|live| Some((live.htlc, instructions.get(&live.htlc.id)?.clone())))
            .collect()
    }

    /// Lists the other incoming HTLCs that need a circuit, if their forwards need budgets. A circuit in the
    /// step that holds the HTLC lets the step that makes it irrevocable admit them.
    pub fn list_budgeted_htlcs(
        &self,
        resolutions: &BTreeMap<u64, Resolution>,
        instructions: &BTreeMap<u64, Instruction>,
    ) -> Vec<(Htlc, Instruction)> {
        let revocable = self.channel.htlcs.iter().filter(|live| {
            live.link == HtlcRouting::Incoming(None) && live.stage < self.get_committed_stage()
        });
        (revocable.map(|live| live.htlc))
            .chain(iter_added_htlcs(self.channel, &self.plan.required))
            .filter(|htlc| !resolutions.contains_key(&htlc.id))
            .filter_map(|htlc| match instructions.get(&htlc.id)? {
                instruction @ Instruction::Forward(payload, _) => {
                    needs_budget(payload.amount_msat).then(|| (htlc, instruction.clone()))
                }
                _ => None,
            })
            .collect()
    }

    pub fn add_circuit(&mut self, htlc_id: u64, circuit: PaymentCircuit) {
        self.plan
            .items
            .push(Item::PaymentCircuit { htlc_id, circuit });
    }

    /// Adds the removals, the fee update and the offers that this step can sign, and cancels each
    /// offer that has timed out or fails `check_offer`. Returns the deadline of the first offer
    /// that stays queued.
    pub fn add_own_updates(
        &mut self,
        updates: &OwnUpdates,
        now: Instant,
        check_offer: impl Fn(&Offer) -> Result<(), &'static str>,
    ) -> Option<Instant> {
        let can_sign = self.can_sign();
        self.plan.is_commitment_due =
            can_sign && (self.is_acknowledging() || self.channel.is_commitment_due(Side::Remote));
        let mut feerate_per_kw = None;
        if can_sign {
            self.add_resolutions(updates);
            feerate_per_kw = updates.select_feerate(self.channel);
            self.plan.items.extend(feerate_per_kw.map(Item::Fee));
        }

        let (mut budget, mut earliest_deadline) = (None, None);
        for queued in updates.offers {
            let mut result =
                (updates.check_queued_offer(queued, now)).and_then(|()| check_offer(&queued.offer));
            if can_sign && result.is_ok() {
                result = budget
                    .get_or_insert_with(|| self.build_fee_budget(feerate_per_kw))
                    .add_offer(queued.offer.circuit.amount_msat)
                    .map_err(|_| "the funder cannot pay the commitment fee and keep its reserve");
            }
            match result {
                Ok(()) if can_sign => self.plan.items.push(Item::Offer(queued.offer.clone())),
                Ok(()) => earliest_deadline = earliest_deadline.or(Some(queued.deadline)),
                Err(reason) => {
                    tracing::debug!(channel_id = %updates.channel_id, reason, "cancelling an offer");
                    self.plan.items.push(Item::Cancel(queued.offer.clone()));
                }
            }
        }
        earliest_deadline
    }

    /// Returns the plan, or `None` if there is nothing to do. Cleanup never makes a step of its own.
    pub fn finish_plan(
        mut self,
        is_deferred: bool,
        build_padding_htlc: impl FnOnce() -> Option<Offer>,
        list_cleanup_operations: impl FnOnce() -> Vec<Operation>,
    ) -> Option<Plan> {
        let plan = &mut self.plan;
        if !plan.required.is_empty() || !plan.items.is_empty() || plan.is_commitment_due {
            let operations = list_cleanup_operations();
            plan.items.extend(operations.into_iter().map(Item::Cleanup));
            return Some(self.plan);
        }
        // The HTLCs of a replaced version are released only when the peer revokes its number.
        let needs_padding_htlc = self.can_sign()
            && !is_deferred
            && self.channel.replaced_numbers.is_some()
            && (self.channel.list_updates()).all(|(_, stage)| stage == Stage::Committed);
        if !needs_padding_htlc {
            return None;
        }
        let padding_htlc = build_padding_htlc().filter(|_| !self.has_live_padding_htlc())?;
        self.plan.items.push(Item::Offer(padding_htlc));
        Some(self.plan)
    }

    fn build_fee_budget(&self, next_feerate_per_kw: Option<u32>) -> FeeBudget {
        let mut budget = FeeBudget::new(self.channel, next_feerate_per_kw);
        for operation in &self.plan.required {
            if let Operation::StoreLocalCommitment { updates, .. } = operation {
                budget.add_peer_updates(updates);
            }
        }
        budget
    }

    fn can_sign(&self) -> bool {
        let is_window_open = !self.channel.is_awaiting_revocation() || self.plan.stores_secret();
        // A signature next to a hold would not be answered before the revocation in the next step.
        self.is_online && is_window_open && (self.is_revoking || !self.is_holding)
    }

    /// Tells whether our revocation acknowledges updates, which our next commitment must then cover.
    fn is_acknowledging(&self) -> bool {
        self.is_revoking
            && (self.plan.holds_new_updates()
                || (self.channel.list_updates())
                    .any(|update| update == (Side::Remote, Stage::Proposed)))
    }

    /// Lists the incoming HTLCs that are irrevocably committed after this step.
    fn iter_committed_incoming(&self) -> impl Iterator<Item = &'a LiveHtlc> + use<'a> {
        let min_stage = self.get_committed_stage();
        (self.channel.htlcs.iter())
            .filter(move |live| live.htlc.offerer == Side::Remote && live.stage >= min_stage)
    }

    /// Returns the least stage at which an incoming HTLC is irrevocably committed after this step.
    fn get_committed_stage(&self) -> Stage {
        match self.plan.stores_secret() {
            true => Stage::Returned,
            false => Stage::Committed,
        }
    }

    fn add_resolutions(&mut self, updates: &OwnUpdates) {
        if updates.resolutions.is_empty() {
            return;
        }
        let is_deferred = updates.rejections.deferred_until.is_some();
        for live in self.iter_committed_incoming() {
            let Some(&resolution) = updates.resolutions.get(&live.htlc.id) else {
                continue;
            };
            let is_routed = live.get_circuit().is_some();
            if !(is_routed && matches!(resolution, Resolution::Fail(_)) && is_deferred) {
                self.plan.items.push(Item::Resolve {
                    htlc_id: live.htlc.id,
                    resolution,
                    is_routed,
                });
            }
        }
    }

    fn has_live_padding_htlc(&self) -> bool {
        (self.channel.htlcs.iter())
            .any(|live| matches!(live.get_backing(), Some((_, Backing::PaddingHtlc))))
    }
}

impl OwnUpdates<'_> {
    fn select_feerate(&self, channel: &Channel) -> Option<u32> {
        if self.is_shutting_down {
            return None;
        }
        select_feerate(channel, self.target_feerate_per_kw)
            .filter(|&selected| self.rejections.feerate_per_kw != Some(selected))
    }

    /// Tells why a queued HTLC must not be offered any more.
    fn check_queued_offer(&self, queued: &QueuedOffer, now: Instant) -> Result<(), &'static str> {
        (queued.offer.onion.as_ref()).ok_or("the HTLC was rejected, or its onion is lost")?;
        if now >= queued.deadline {
            return Err("the HTLC has waited too long");
        }
        if self.is_shutting_down {
            return Err("one of the two channels is closing");
        }
        Ok(())
    }
}
