//! Our per-commitment points: each slot's queue, and the batches that fill the queues ahead.

mod absence;
mod streaming;
mod sums;
mod terms;
mod warming;
mod warming_pace;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, PointId};
use lnquorum_protocol::{Cluster, MAX_POINT_COUNT, Operation, Phase, PointProposal, Slot};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Client;
use crate::decaying_count::DecayingCount;
use crate::error::{ClientError, Result};
use crate::slots::{SlotData, SlotEntry};

/// The points to keep ahead on an idle channel. An HTLC takes two updates, and a second HTLC can
/// follow before the slowest device has answered twice.
const MIN_QUEUE_LENGTH: u64 = 4;

/// A queue is filled at once if one of this many next points is not in a batch. A merged step uses
/// its point before it starts, and the following one a round trip later.
const URGENT_POINT_COUNT: u64 = 3;

/// At one revocation every 2 ms, this lasts until a stalled device is marked slow.
const MAX_QUEUE_LENGTH: u64 = 80;

/// A queue grows by the revocations that its channel had in about this time. It covers a batch
/// that waits until a stalled device is marked slow.
const LOOKAHEAD: Duration = Duration::from_millis(500);

/// The recent revocations that [`MIN_QUEUE_LENGTH`] already covers: those of one HTLC. Growing for
/// them would fetch points that a rarely used channel only stores.
const COVERED_REVOCATION_COUNT: usize = 2;

/// The least time between two batches of points that no update waits for. Each request costs
/// every device a signature, wake-ups and system calls.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);

/// The most term points that a device computes for one request, which takes it about 4 ms.
const MAX_TERM_COUNT: usize = 192;

/// The points of one slot that are fetched ahead or being fetched.
#[derive(Default)]
pub(crate) struct PointQueue {
    /// By commitment number, in no order.
    points: Vec<(u64, PointState)>,
    revocations: DecayingCount,
}

enum PointState {
    /// Waits for the next background batch.
    Queued,
    /// In a batch that is sent or about to be, so another request would be no faster. With the
    /// devices that have summed its terms.
    Requested(DeviceSet),
    /// With the absent devices that could dispute one of its terms, and those that have summed them.
    Ready(PointProposal, DeviceSet, DeviceSet),
}

/// The points that are not in a batch yet. Each queue has a bounded number of them.
#[derive(Default)]
pub(crate) struct PointFetcher {
    background: IdList<PointId>,
    urgent: IdList<PointId>,
    warmed_slots: IdList<Slot>,
    warming_pace: Mutex<warming_pace::WarmingPace>,
    /// Spreads the sums over equally fast devices.
    sum_rotation: AtomicUsize,
    /// The devices whose report some queued point lacks because they were disconnected or starting.
    absent_devices: Mutex<DeviceSet>,
}

/// Ids for one reader, which takes all at once.
struct IdList<T> {
    ids: Mutex<Vec<T>>,
    has_ids: Notify,
}

impl<T> Default for IdList<T> {
    fn default() -> Self {
        Self {
            ids: Mutex::default(),
            has_ids: Notify::new(),
        }
    }
}

impl PointState {
    fn get_summing_devices(&self) -> DeviceSet {
        match self {
            Self::Queued => DeviceSet::EMPTY,
            Self::Requested(devices) | Self::Ready(_, _, devices) => *devices,
        }
    }
}

impl PointQueue {
    /// Returns the devices that have summed the terms of the point that revoking `revoked_number` fixes.
    /// Any other device must do that before it votes.
    pub fn get_summing_devices(&mut self, revoked_number: Option<u64>) -> DeviceSet {
        let state = revoked_number.and_then(|number| self.find_state(number + 2));
        state.map_or(DeviceSet::EMPTY, |state| state.get_summing_devices())
    }

    fn set_summing_devices(&mut self, number: u64, devices: DeviceSet) {
        if let Some(state @ PointState::Requested(_)) = self.find_state(number) {
            *state = PointState::Requested(devices);
        }
    }

    pub fn record_revocation(&mut self) {
        self.revocations.add_count(1, Instant::now(), LOOKAHEAD);
    }

    /// Drops the points that are ready. Batches in flight end by themselves.
    pub fn discard_points(&mut self) {
        (self.points).retain(|(_, state)| !matches!(state, PointState::Ready(..)));
    }

    /// Drops the points below `next_number`, and returns the numbers that the queue should have.
    fn advance(&mut self, next_number: u64) -> Range<u64> {
        self.points.retain(|(number, _)| *number >= next_number);
        let recent_count = self.revocations.get_count(Instant::now(), LOOKAHEAD);
        let length =
            MIN_QUEUE_LENGTH + recent_count.saturating_sub(COVERED_REVOCATION_COUNT) as u64;
        next_number..next_number + length.min(MAX_QUEUE_LENGTH)
    }

    fn find_state(&mut self, number: u64) -> Option<&mut PointState> {
        let mut points = self.points.iter_mut();
        points.find_map(|(other, state)| (*other == number).then_some(state))
    }

    fn find_proposal(&mut self, number: u64) -> Option<(PointProposal, DeviceSet)> {
        match self.find_state(number)? {
            PointState::Ready(proposal, absent, _) => Some((proposal.clone(), *absent)),
            _ => None,
        }
    }

    /// Marks `number` as requested, and returns whether a request must be sent.
    fn mark_requested(&mut self, number: u64, is_urgent: bool) -> bool {
        match self.find_state(number) {
            None => {
                self.points.reserve_exact(1);
                self.points.push((number, PointState::Queued));
                !is_urgent || self.mark_requested(number, true)
            }
            Some(state @ PointState::Queued) if is_urgent => {
                *state = PointState::Requested(DeviceSet::EMPTY);
                true
            }
            Some(_) => false,
        }
    }

    /// Ends the request for `number`. Without a `proposal`, the number can be requested again.
    fn finish_request(&mut self, number: u64, proposal: Option<PointProposal>, absent: DeviceSet) {
        match (self.find_state(number), proposal) {
            (None | Some(PointState::Ready(..)), _) => {}
            (Some(state), Some(proposal)) => {
                *state = PointState::Ready(proposal, absent, state.get_summing_devices())
            }
            (Some(_), None) => self.points.retain(|(other, _)| *other != number),
        }
    }
}

impl<T> IdList<T> {
    fn push_id(&self, id: T) {
        self.ids.lock().push(id);
        self.has_ids.notify_one();
    }

    async fn take_ids(&self) -> Vec<T> {
        self.has_ids.notified().await;
        std::mem::take(&mut self.ids.lock())
    }
}

impl Client {
    /// Returns the `RevokeLocal` for the oldest unrevoked commitment in the certified state.
    pub async fn prepare_revocation(&self, slot: Slot) -> Result<Operation> {
        let number = self.require_state(slot)?.revoked_count;
        let id = PointId {
            slot,
            number: number + 2,
        };
        let next_point = self.wait_for_point(id, true).await?;
        Ok(Operation::RevokeLocal { number, next_point })
    }

    /// Returns points 0 and 1 of `slot`, and fetches those of its first updates with them.
    pub(crate) async fn fetch_first_points(&self, slot: Slot) -> Result<[PointProposal; 2]> {
        let entry = self.require_entry(slot)?;
        self.request_points(&entry, slot, 0..2 + MIN_QUEUE_LENGTH, false);
        let wait_for_point = |number| self.wait_for_point(PointId { slot, number }, false);
        Ok([wait_for_point(0).await?, wait_for_point(1).await?])
    }

    /// Tops up the queue of a ready channel in the background.
    pub(crate) fn prefetch_points(&self, slot: Slot) {
        let Some(entry) = self.shared.slots.find_entry(slot) else {
            return;
        };
        let mut data = entry.data.lock();
        let Some(next_number) = get_next_number(&data) else {
            return;
        };
        let numbers = data.points.advance(next_number);
        // After a start or in a burst, the next revocations cannot wait for the next batch.
        let is_urgent = (next_number..next_number + URGENT_POINT_COUNT).any(|number| {
            matches!(
                data.points.find_state(number),
                None | Some(PointState::Queued)
            )
        });
        drop(data);
        self.request_points(&entry, slot, numbers, is_urgent);
    }

    /// Turns the requested points into batches.
    pub(crate) async fn run_point_fetcher(self) {
        let fetcher = &self.shared.point_fetcher;
        let fetch_urgent = async {
            loop {
                self.spawn_term_batches(&fetcher.urgent.take_ids().await, true);
            }
        };
        let fetch_background = async {
            loop {
                self.spawn_background_batches(fetcher.background.take_ids().await);
                sleep(BATCH_INTERVAL).await;
            }
        };
        futures::future::join3(fetch_urgent, fetch_background, self.run_point_refetcher()).await;
    }

    /// Leaves out the points that have become urgent or obsolete since they were queued.
    fn spawn_background_batches(&self, mut ids: Vec<PointId>) {
        ids.retain(|id| {
            self.shared.slots.find_entry(id.slot).is_some_and(|entry| {
                let points = &mut entry.data.lock().points;
                points.find_state(id.number).is_some() && points.mark_requested(id.number, true)
            })
        });
        self.spawn_term_batches(&ids, false);
    }

    fn spawn_term_batches(&self, ids: &[PointId], is_urgent: bool) {
        for ids in ids.chunks(self.get_batch_length()) {
            let ids = ids.to_vec();
            self.spawn(async move |client| client.fetch_batch(ids, is_urgent).await);
        }
    }

    /// Returns the most points in one request.
    fn get_batch_length(&self) -> usize {
        let group_count = self.cluster().threshold().device_group_count();
        (MAX_TERM_COUNT / group_count).clamp(1, MAX_POINT_COUNT)
    }

    async fn fetch_batch(&self, ids: Vec<PointId>, is_urgent: bool) {
        let (ids, cluster) = (Arc::new(ids), self.cluster());
        let proposals = self.fetch_term_points(ids.clone(), is_urgent).await;
        let proposals =
            proposals.inspect_err(|error| tracing::debug!("cannot fetch term points: {error}"));
        let (proposals, absent) = proposals.unwrap_or_default();
        self.finish_requests(cluster, &ids, proposals, absent);
        self.watch_absent_devices(absent);
    }

    /// Queues `proposals`, which are those of `ids`, or none if the batch failed. It drops them if
    /// `cluster`, under which the batch started, is no longer current.
    fn finish_requests(
        &self,
        cluster: &Arc<Cluster>,
        ids: &[PointId],
        proposals: Vec<PointProposal>,
        absent: DeviceSet,
    ) {
        let mut proposals = proposals.into_iter();
        for id in ids {
            let proposal = proposals.next();
            if let Some(entry) = self.shared.slots.find_entry(id.slot) {
                let mut data = entry.data.lock();
                let proposal = proposal.filter(|_| Arc::ptr_eq(cluster, self.cluster()));
                data.points.finish_request(id.number, proposal, absent);
                self.stream_ready_points(id.slot, &data, Some(id.number));
                drop(data);
                entry.points_changed.notify_waiters();
            }
        }
    }

    fn request_points(&self, entry: &SlotEntry, slot: Slot, numbers: Range<u64>, is_urgent: bool) {
        let fetcher = &self.shared.point_fetcher;
        let list = match is_urgent {
            true => &fetcher.urgent,
            false => &fetcher.background,
        };
        let points = &mut entry.data.lock().points;
        for number in numbers.filter(|number| points.mark_requested(*number, is_urgent)) {
            list.push_id(PointId { slot, number });
        }
    }

    async fn wait_for_point(&self, id: PointId, is_urgent: bool) -> Result<PointProposal> {
        let (entry, deadline) = (self.require_entry(id.slot)?, self.compute_deadline());
        let mut is_refetched = false;
        loop {
            let changed = entry.points_changed.notified();
            let ready = entry.data.lock().points.find_proposal(id.number);
            if let Some((proposal, absent)) = ready {
                let returned = self.list_returned_devices(absent);
                // A device that keeps reconnecting must not stall the step.
                if returned.is_empty() || is_refetched {
                    return Ok(proposal);
                }
                is_refetched = true;
                self.refetch_points(&entry, id.slot, returned, true);
            }
            if (self.get_state(id.slot)).is_some_and(|state| state.revoked_count + 2 > id.number) {
                return Err(ClientError::Superseded);
            }
            self.check_availability()?;
            self.request_points(&entry, id.slot, id.number..id.number + 1, is_urgent);
            timeout_at(deadline, changed).await.map_err(|_| {
                ClientError::from_unavailable("timed out waiting for term points of K devices")
            })?;
        }
    }
}

/// Returns the number of the point that the next revocation fixes, if the slot has a ready channel.
fn get_next_number(data: &SlotData) -> Option<u64> {
    let state = &data.certified.as_ref()?.state;
    (state.channel.as_ref()?.phase == Phase::Ready).then_some(state.revoked_count + 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queue_grows_only_beyond_the_revocations_of_one_htlc() {
        let mut queue = PointQueue::default();
        for expected_end in [4, 4, 5, 6] {
            queue.record_revocation();
            assert_eq!(queue.advance(0), 0..expected_end);
        }
    }
}
