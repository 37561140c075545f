//! Backpressure on a peer's new HTLCs.
//!
//! BOLT 2 cannot decline an HTLC, but the peer cannot sign again before we answer its commitment.
//! Above capacity, a channel with nothing but new or refused HTLCs therefore waits for admission before each
//! step. Its further HTLCs meanwhile merge into one update, and the forwards in progress keep their latency.

use std::collections::BTreeMap;

use lnquorum_channel::Side;
use lnquorum_protocol::{Channel, Stage, Update};
use tokio::time::Instant;

use super::queues::{QueuedMessage, UpdateBatch};
use super::session::Session;
use super::{ChannelTask, Interruption, get_channel};
use crate::load::{AdmissionOfferId, Demand};

/// A session's state in the admission queue.
#[derive(Default)]
pub(super) struct Admission {
    offer_id: Option<AdmissionOfferId>,
    /// When the channel last left the queue.
    waited_until: Option<Instant>,
    /// The id of the peer's first HTLC whose arrival is not counted.
    first_uncounted_id: u64,
    /// The id of the peer's first HTLC that is neither accepted nor refused.
    first_undecided_id: u64,
    /// The arrival of each HTLC that is refused and not yet removed, by id.
    refused_times: BTreeMap<u64, Instant>,
}

impl ChannelTask {
    /// Makes the next step unless it must wait for admission. Returns whether it made one.
    pub(super) async fn advance_admitted_updates(&mut self) -> Result<bool, Interruption> {
        self.count_arrivals();
        let demand = self.find_demand();
        let has_work = !self.offers.is_empty() || self.has_due_answer();
        let (load, Some(session)) = (&self.node.step_load, &mut self.session) else {
            return self.advance_updates().await;
        };
        let admission = &mut session.admission;
        let mut offer_id = None;
        if let Some(demand) = demand {
            if admission.offer_id.is_none() {
                offer_id = load.try_admit();
            }
            if offer_id.is_none() {
                let queued = admission.offer_id.get_or_insert_with(|| {
                    let handle = self.handle.clone();
                    load.request_admission(demand, Box::new(move || handle.wake_task()))
                });
                if !queued.poll_admission(demand) {
                    return Ok(false);
                }
            }
        }
        if let Some(queued) = admission.offer_id.take() {
            admission.waited_until = Some(Instant::now());
            offer_id = Some(queued.leave_queue());
        }
        // Held during the update, so that no other channel is admitted in its place.
        let _offer_id = offer_id.or_else(|| has_work.then(|| load.force_admission()));
        self.decide_htlcs();
        self.advance_updates().await
    }

    /// Tells whether the peer's HTLC `htlc_id` must be refused because of an overload.
    pub(super) fn has_admission_timed_out(&self, htlc_id: u64) -> bool {
        (self.session.as_ref())
            .is_some_and(|session| session.admission.refused_times.contains_key(&htlc_id))
    }

    /// Reports the peer's HTLCs since the last call, and forgets the refused ones that are removed.
    fn count_arrivals(&mut self) {
        let (channel, Some(session)) = (get_channel(&self.state), &mut self.session) else {
            return;
        };
        let first_id = session.admission.first_uncounted_id;
        let ids = session.iter_add_times().rev().map(|&(id, _)| id);
        let (last_id, count) = (ids.take_while(|&id| id >= first_id))
            .fold((0, 0), |(last_id, count), id| (id.max(last_id), count + 1));
        if count > 0 {
            session.admission.first_uncounted_id = last_id + 1;
            self.node.step_load.count_arrivals(count);
        }
        while let Some(first) = session.admission.refused_times.first_entry()
            && *first.key() < channel.next_remote_htlc_id
            && channel.find_htlc(Side::Remote, *first.key()).is_none()
        {
            first.remove();
        }
    }

    /// Tells whether a message of the peer, or the removal of one of its HTLCs, can make a step now.
    fn has_due_answer(&self) -> bool {
        (self.session.as_ref()).is_some_and(|session| !session.queue.is_empty())
            || (!self.resolutions.is_empty() && !self.get_channel().is_awaiting_revocation())
    }

    /// Returns the unanswered HTLCs, if the next step would advance only new and refused ones.
    fn find_demand(&self) -> Option<Demand> {
        let (channel, session) = (self.get_channel(), self.session.as_ref()?);
        let admission = &session.admission;
        let is_refused = |id: &u64| admission.refused_times.contains_key(id);
        let is_undecided = |id: &u64| *id >= admission.first_undecided_id;
        let is_deferrable = self.has_due_answer()
            && self.offers.is_empty()
            && self.resolutions.keys().all(is_refused)
            && (session.iter_batches().flat_map(|batch| &batch.updates))
                .all(|update| matches!(update, Update::Add { .. }))
            && (session.iter_add_times()).all(|(id, _)| is_undecided(id) || is_refused(id))
            && is_idle_except(channel, is_refused);
        is_deferrable.then_some(())?;
        let undecided = (session.iter_add_times()).filter(|(id, _)| is_undecided(id));
        let mut times = undecided.map(|&(_, time)| time);
        let oldest_at =
            (admission.refused_times.values().copied().next()).or_else(|| times.clone().next())?;
        Some(Demand {
            oldest_at,
            htlc_count: times.clone().count(),
            newest_at: times.next_back(),
        })
    }

    /// Accepts or refuses each HTLC of the commitment that the next step holds, the newest first.
    fn decide_htlcs(&mut self) {
        let Some(Session {
            queue, admission, ..
        }) = self.session.as_deref_mut()
        else {
            return;
        };
        let Some(batch) = queue.iter().find_map(get_batch) else {
            return;
        };
        let first_id = admission.first_undecided_id;
        let undecided = (batch.add_times.iter().rev()).take_while(|(id, _)| *id >= first_id);
        let hashes = batch
            .updates
            .iter()
            .rev()
            .filter_map(|update| match update {
                Update::Add { payment_hash, .. } => Some(payment_hash),
                _ => None,
            });
        for (&(id, arrived_at), payment_hash) in undecided.zip(hashes) {
            let waited_until = admission.waited_until.unwrap_or(arrived_at);
            if !self.node.step_load.accept_htlc(arrived_at..waited_until)
                && !self.node.invoices.contains_hash(payment_hash)
            {
                admission.refused_times.insert(id, arrived_at);
            }
            admission.first_undecided_id = admission.first_undecided_id.max(id + 1);
        }
    }
}

impl Session {
    /// Lists the peer's updates that no step covers, oldest first.
    fn iter_batches(&self) -> impl DoubleEndedIterator<Item = &UpdateBatch> + Clone {
        (self.queue.iter().filter_map(get_batch)).chain([&self.unsigned])
    }

    /// Lists the id and the arrival time of each HTLC that no step covers, oldest first.
    fn iter_add_times(&self) -> impl DoubleEndedIterator<Item = &(u64, Instant)> + Clone {
        self.iter_batches().flat_map(|batch| &batch.add_times)
    }
}

fn get_batch(message: &QueuedMessage) -> Option<&UpdateBatch> {
    match message {
        QueuedMessage::Commitment { batch, .. } => Some(batch),
        QueuedMessage::Revocation { .. } => None,
    }
}

/// Tells whether the only updates in progress are those of the peer's HTLCs whose id `is_excluded`.
fn is_idle_except(channel: &Channel, is_excluded: impl Fn(&u64) -> bool) -> bool {
    channel.local_versions.len() == 1
        && (channel.fee_updates.iter()).all(|&(_, stage)| stage == Stage::Committed)
        && channel.htlcs.iter().all(|live| {
            let removal_stage = live.removal.map_or(Stage::Committed, |(_, stage)| stage);
            (live.stage, removal_stage) == (Stage::Committed, Stage::Committed)
                || (live.htlc.offerer == Side::Remote
                    && !live.is_fulfilled()
                    && is_excluded(&live.htlc.id))
        })
}
