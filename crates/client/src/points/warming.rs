//! Fetches the first points of every channel after a start, so that no update waits for the slowest
//! device's report. See `journal/thin-node.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_crypto::PointId;
use lnquorum_protocol::Slot;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::get_next_number;
use crate::Client;
use crate::slots::SlotEntry;

/// Adding and settling an HTLC takes two points. The channel's first step requests the following ones.
const WARM_POINT_COUNT: u64 = 2;

/// The least time between two batches. Full ones take about half of one core of a device.
const WARM_INTERVAL: Duration = Duration::from_millis(12);

/// Each point that a step has requested shortens the next batch by this many, because the rest of
/// its update costs a device more than the point.
const DEMAND_WEIGHT: usize = 4;

/// Under any load, a batch keeps its full length divided by this, so that warming ends.
const MIN_BATCH_DIVISOR: usize = 8;

/// Batches in flight, which bounds the queue of a device that is slower than the others.
const MAX_BATCH_COUNT: usize = 12;

impl Client {
    /// Waits for the next slots whose points are being fetched after the start. They come busiest
    /// first, at a rate that falls with the load. A slot's first step in this process takes one more
    /// round, so a caller can make a step that changes nothing now.
    pub async fn take_warmed_slots(&self) -> Vec<Slot> {
        self.shared.point_fetcher.warmed_slots.take_ids().await
    }

    /// Requests the next points of `slots` in that order, except those that a step has requested.
    pub(crate) async fn warm_points(&self, slots: Vec<(Slot, Arc<SlotEntry>)>) {
        let window = Arc::new(Semaphore::new(MAX_BATCH_COUNT));
        let mut availability = self.subscribe_availability();
        let (mut slots, full_length) = (slots.into_iter(), self.get_batch_length());
        while slots.len() > 0 {
            let permit = window.clone().acquire_owned().await;
            (availability.wait_for(|is_available| *is_available).await).ok();
            let demand_count = (self.shared.point_fetcher.demand_count).swap(0, Ordering::Relaxed);
            let length = (full_length.saturating_sub(demand_count * DEMAND_WEIGHT))
                .max(full_length.div_ceil(MIN_BATCH_DIVISOR));
            let mut ids = Vec::new();
            while ids.len() < length
                && let Some((slot, entry)) = slots.next()
            {
                self.shared.point_fetcher.warmed_slots.push_id(slot);
                let data = &mut *entry.data.lock();
                let numbers = get_next_number(data).map(|first| first..first + WARM_POINT_COUNT);
                let missing = (numbers.unwrap_or_default())
                    .filter(|number| data.points.mark_requested(*number, true));
                ids.extend(missing.map(|number| PointId { slot, number }));
            }
            if ids.is_empty() {
                break;
            }
            self.spawn(async move |client| {
                client.fetch_batch(ids, false).await;
                drop(permit);
            });
            sleep(WARM_INTERVAL).await;
        }
        tracing::debug!("requested the next points of all channels");
    }
}
