//! Backpressure on a peer's new HTLCs.
//!
//! BOLT 2 cannot decline an HTLC, but the peer cannot sign again before we answer its commitment.
//! Above capacity, a channel with nothing but new HTLCs therefore waits for admission. Its further
//! HTLCs meanwhile merge into one update, and the forwards in progress keep their latency.

use lnquorum_protocol::{Stage, Update};
use tokio::time::Instant;

use super::queues::QueuedMessage;
use super::session::Session;
use super::{ChannelTask, Interruption};
use crate::load::AdmissionTicket;

/// A session's state in the admission queue.
#[derive(Default)]
pub(super) struct Admission {
    ticket: Option<AdmissionTicket>,
    /// The id of the peer's newest HTLC that waited too long to be forwarded.
    last_timed_out_id: Option<u64>,
}

impl ChannelTask {
    /// Makes the next step unless it must wait for admission. Returns whether it made one.
    pub(super) async fn advance_admitted_updates(&mut self) -> Result<bool, Interruption> {
        if self.is_awaiting_admission() {
            return Ok(false);
        }
        // Held during the first step, so that no other channel is admitted in its place.
        let _ticket = self.leave_admission_queue();
        self.advance_updates().await
    }

    /// Tells whether the peer's HTLC `htlc_id` must be refused because of its wait.
    pub(super) fn has_admission_timed_out(&self, htlc_id: u64) -> bool {
        (self.session.as_ref())
            .is_some_and(|session| Some(htlc_id) <= session.admission.last_timed_out_id)
    }

    /// Joins the queue if necessary, and tells whether the channel is waiting in it.
    fn is_awaiting_admission(&mut self) -> bool {
        let Some((last_add_at, session)) = self.find_deferrable_add().zip(self.session.as_mut())
        else {
            return false;
        };
        let (load, ticket) = (&self.node.step_load, &mut session.admission.ticket);
        if ticket.is_none() && load.has_free_capacity() {
            return false;
        }
        let last_add_at = load.exclude_pause(last_add_at);
        let ticket = ticket.get_or_insert_with(|| {
            let handle = self.handle.clone();
            load.request_admission(last_add_at, Box::new(move || handle.wake_task()))
        });
        !ticket.poll_admission(last_add_at)
    }

    /// Returns when the peer's newest HTLC arrived, if the channel's only work is to accept new ones.
    fn find_deferrable_add(&self) -> Option<Instant> {
        let (channel, session) = (self.get_channel(), self.session.as_ref()?);
        let (1, Some(QueuedMessage::Commitment { batch, .. })) =
            (session.queue.len(), session.queue.front())
        else {
            return None;
        };
        let is_deferrable = self.offers.is_empty()
            && self.resolutions.is_empty()
            && channel.local_versions.len() == 1
            && (batch.updates.iter().chain(&session.unsigned.updates))
                .all(|update| matches!(update, Update::Add { .. }))
            && (channel.list_updates()).all(|(_, stage)| stage == Stage::Committed);
        let &(_, last_add_at) = session.iter_add_times().next_back()?;
        is_deferrable.then_some(last_add_at)
    }

    /// Marks the HTLCs that have waited too long, and returns the ticket if there was one.
    fn leave_admission_queue(&mut self) -> Option<AdmissionTicket> {
        let session = self.session.as_mut()?;
        let ticket = session.admission.ticket.take()?;
        let timeout = ticket.get_timeout();
        let timed_out = (session.iter_add_times())
            .rfind(|(_, time)| self.node.step_load.exclude_pause(*time).elapsed() > timeout);
        if let Some(&(htlc_id, _)) = timed_out {
            session.admission.last_timed_out_id = Some(htlc_id);
        }
        Some(ticket)
    }
}

impl Session {
    /// Lists the id and the arrival time of each HTLC that no step covers, oldest first.
    fn iter_add_times(&self) -> impl DoubleEndedIterator<Item = &(u64, Instant)> {
        let signed = self.queue.iter().filter_map(|message| match message {
            QueuedMessage::Commitment { batch, .. } => Some(batch),
            QueuedMessage::Revocation { .. } => None,
        });
        (signed.chain([&self.unsigned])).flat_map(|batch| &batch.add_times)
    }
}
