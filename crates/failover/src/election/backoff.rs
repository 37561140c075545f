//! The timeout of an election, which doubles with each consecutive short epoch.
//!
//! The low bits of an epoch's number count the short epochs before it. A host cannot count them
//! itself, because it sees an epoch late if it was stalled.

use std::time::Duration;

use lnquorum_protocol::Epoch;

/// An epoch is short if it ends within this time, plus the timeout that has ended it.
const SHORT_EPOCH_DURATION: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
const SHORT_COUNT_MASK: u64 = 7;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    highest_number: Option<u64>,
    /// When this host saw the highest epoch begin. The first one that it sees may be of any age.
    started_at: Option<Duration>,
}

impl Backoff {
    pub fn record_epoch(&mut self, epoch: Epoch, now: Duration) {
        if Some(epoch.number) > self.highest_number {
            self.started_at = self.highest_number.map(|_| now);
            self.highest_number = Some(epoch.number);
        }
    }

    /// Records the `age` that the process of `epoch` reports. This host may have seen it begin late.
    pub fn record_age(&mut self, epoch: Epoch, age: Duration, now: Duration) {
        if Some(epoch.number) == self.highest_number {
            self.started_at = self.started_at.min(now.checked_sub(age));
        }
    }

    /// Returns the number for a claim. It uses no wall clock, so that a delayed claim does not rank
    /// above a later one.
    pub fn compute_next_number(&self, base_timeout: Duration, now: Duration) -> u64 {
        let short_count = (self.find_short_count(base_timeout, now))
            .map_or(0, |count| (count + 1).min(SHORT_COUNT_MASK));
        (self.highest_number.unwrap_or(0) | SHORT_COUNT_MASK).saturating_add(1 + short_count)
    }

    pub fn get_timeout(&self, base_timeout: Duration, now: Duration) -> Duration {
        raise_timeout(
            base_timeout,
            self.find_short_count(base_timeout, now).unwrap_or(0),
        )
    }

    /// Returns the count in the highest epoch, if that epoch would be short if it ended `now`.
    fn find_short_count(&self, base_timeout: Duration, now: Duration) -> Option<u64> {
        let short_count = self.highest_number? & SHORT_COUNT_MASK;
        let duration = SHORT_EPOCH_DURATION + raise_timeout(base_timeout, short_count);
        (now < self.started_at? + duration).then_some(short_count)
    }
}

fn raise_timeout(base_timeout: Duration, short_count: u64) -> Duration {
    (base_timeout * (1 << short_count)).min(MAX_TIMEOUT.max(base_timeout))
}
