//! Fetches the first points of every channel after a start, so that no update waits for the slowest
//! device's report. See `journal/thin-node.md` and `journal/warming.md`.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::PointId;
use lnquorum_protocol::{Operation, Slot};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::get_next_number;
use super::warming_pace::WarmingPace;
use crate::Client;
use crate::slots::SlotEntry;

/// Adding and settling an HTLC takes two points. The channel's first step requests the following ones.
const WARM_POINT_COUNT: u64 = 2;

/// A batch has the slots of this time, because each request costs every device a signature.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// Batches in flight, which bounds the queue of a device that is slower than the others.
const MAX_BATCH_COUNT: usize = 12;

/// Counts a step as running until it is dropped.
pub(crate) struct OwnershipTimer<'a> {
    pace: &'a Mutex<WarmingPace>,
    started_at: Instant,
    pub is_certified: bool,
}

impl Client {
    /// Waits for the next slots whose points are being fetched after the start. They come busiest
    /// first, at a rate that falls when steps queue. A slot's first step in this process takes one more
    /// round, so a caller can make a step that changes nothing now.
    pub async fn take_warmed_slots(&self) -> Vec<Slot> {
        self.shared.point_fetcher.warmed_slots.take_ids().await
    }

    /// Lets a step of `operations` set the pace of warming, if all it does is to take a slot's ownership.
    pub(crate) fn time_ownership_step(
        &self,
        entry: &SlotEntry,
        operations: &[Operation],
    ) -> Option<OwnershipTimer<'_>> {
        let pace = &self.shared.point_fetcher.warming_pace;
        let is_timed = matches!(operations, [Operation::RaiseOfferIdFloor(_)])
            && !entry.data.lock().has_own_step;
        is_timed.then(|| {
            pace.lock().start_step();
            OwnershipTimer {
                pace,
                started_at: Instant::now(),
                is_certified: false,
            }
        })
    }

    /// Requests the next points of `slots` in that order, except those that a step has requested.
    pub(crate) async fn warm_points(&self, slots: Vec<(Slot, Arc<SlotEntry>)>) {
        let (fetcher, window) = (
            &self.shared.point_fetcher,
            Arc::new(Semaphore::new(MAX_BATCH_COUNT)),
        );
        let mut availability = self.subscribe_availability();
        let mut slots = slots.into_iter();
        let max_slot_count = (self.get_batch_length() / WARM_POINT_COUNT as usize).max(1);
        while slots.len() > 0 {
            let permit = window.clone().acquire_owned().await;
            (availability.wait_for(|is_available| *is_available).await).ok();
            while fetcher.warming_pace.lock().has_backlog() {
                sleep(BATCH_INTERVAL).await;
            }
            let slots_per_s = fetcher.warming_pace.lock().get_slots_per_s();
            let slot_count =
                ((slots_per_s * BATCH_INTERVAL.as_secs_f64()) as usize).clamp(1, max_slot_count);
            let (mut ids, mut cold_count) = (Vec::new(), 0);
            while cold_count < slot_count
                && let Some((slot, entry)) = slots.next()
            {
                fetcher.warmed_slots.push_id(slot);
                let (data, earlier_length) = (&mut *entry.data.lock(), ids.len());
                let numbers = get_next_number(data).map(|first| first..first + WARM_POINT_COUNT);
                let missing = (numbers.unwrap_or_default())
                    .filter(|number| data.points.mark_requested(*number, true));
                ids.extend(missing.map(|number| PointId { slot, number }));
                cold_count += usize::from(!data.has_own_step || ids.len() > earlier_length);
            }
            if !ids.is_empty() {
                self.spawn(async move |client| {
                    client.fetch_batch(ids, false).await;
                    drop(permit);
                });
            }
            sleep(Duration::from_secs_f64(cold_count as f64 / slots_per_s)).await;
        }
        tracing::debug!("requested the next points of all channels");
    }
}

impl Drop for OwnershipTimer<'_> {
    fn drop(&mut self) {
        (self.pace.lock()).end_step(self.started_at, Instant::now(), self.is_certified);
    }
}
