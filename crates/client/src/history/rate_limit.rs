//! The size of the history batches on one link, from the delay that they cause there.
//! See `journal/catch-up.md`.

use std::time::Duration;

use lnquorum_protocol::history::{MAX_BATCH_ITEM_COUNT, MAX_CHUNK_ENTRY_COUNT};

/// The size of the first batch, and of all on a congested link: 72 KB.
const MIN_BATCH_ITEM_COUNT: usize = MAX_CHUNK_ENTRY_COUNT;

/// A request may take this much longer than the fastest one. The difference is the time in the
/// link's queue, which a vote would spend there too, plus the time on the history's disk.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(10);

/// Adjusts the batch size by additive increase and multiplicative decrease.
#[derive(Clone, Copy, Debug)]
pub(super) struct RateLimit {
    item_count: usize,
    /// The shortest response time so far, which approximates the round trip.
    min_response_time: Duration,
    is_delayed: bool,
}

impl RateLimit {
    /// `round_trip` is the response time of a short request on the link.
    pub fn new(round_trip: Duration) -> Self {
        Self {
            item_count: MIN_BATCH_ITEM_COUNT,
            min_response_time: round_trip,
            is_delayed: false,
        }
    }

    /// Returns the number of entries and HTLC records for the next batch.
    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    /// Tells whether even the smallest batch is delayed, so that the caller must pause.
    pub fn is_congested(&self) -> bool {
        self.is_delayed && self.item_count == MIN_BATCH_ITEM_COUNT
    }

    pub fn record_response_time(&mut self, response_time: Duration) {
        self.min_response_time = self.min_response_time.min(response_time);
        self.is_delayed = response_time > self.min_response_time + MAX_EXTRA_DELAY;
        let item_count = if self.is_delayed {
            self.item_count * 3 / 4
        } else {
            self.item_count + MIN_BATCH_ITEM_COUNT / 4
        };
        self.item_count = item_count.clamp(MIN_BATCH_ITEM_COUNT, MAX_BATCH_ITEM_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rate limit after 200 batches on a link with a 20 ms round trip.
    fn run_batches(mbit_per_s: u64) -> RateLimit {
        let round_trip = Duration::from_millis(20);
        let mut rate_limit = RateLimit::new(round_trip);
        for _ in 0..200 {
            let bit_count = rate_limit.get_item_count() as u64 * 36 * 8;
            rate_limit
                .record_response_time(round_trip + Duration::from_micros(bit_count / mbit_per_s));
        }
        rate_limit
    }

    #[test]
    fn batches_grow_until_they_delay_the_link() {
        assert_eq!(run_batches(10_000).get_item_count(), MAX_BATCH_ITEM_COUNT);
        // 10 ms at 200 Mbit/s are 6,944 entries.
        assert!((5_000..7_500).contains(&run_batches(200).get_item_count()));
        assert!(!run_batches(200).is_congested());
        assert!(run_batches(20).is_congested());
    }
}
