//! Corrects a coordinator's clock by the median of the voters' clocks.
//!
//! Steps record times, such as the validity of a charge. With its own wrong clock, a coordinator
//! would leave times in certified states that block payments after that clock is corrected.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use lnquorum_protocol::VoterIndex;
use parking_lot::Mutex;

use crate::Client;

/// A smaller difference from the median is left uncorrected, because statuses arrive with a delay.
const MAX_CLOCK_SKEW_S: u64 = 30;

#[derive(Default)]
pub(crate) struct Clock {
    /// How far each voter's clock was ahead of this host's in its last status.
    voter_offsets_s: Mutex<BTreeMap<VoterIndex, i64>>,
    /// What is added to this host's clock.
    offset_s: AtomicI64,
}

impl Client {
    /// Returns the Unix time, as [`Self::get_time`] does.
    pub fn get_time_s(&self) -> u64 {
        self.get_time().as_secs()
    }

    /// Returns the time since the Unix epoch. Once 2K-1 voters have reported theirs, it is within 30
    /// seconds of their median.
    pub fn get_time(&self) -> Duration {
        let (time, offset_s) = (
            self.get_host_time(),
            self.shared.clock.offset_s.load(Ordering::Relaxed),
        );
        Duration::new(
            time.as_secs().saturating_add_signed(offset_s),
            time.subsec_nanos(),
        )
    }

    /// Notes that the clock of `voter` shows `time_s`.
    pub(crate) fn record_voter_time(&self, voter: VoterIndex, time_s: u64) {
        let clock = &self.shared.clock;
        let mut voter_offsets_s = clock.voter_offsets_s.lock();
        let offset_s = time_s.checked_signed_diff(self.get_host_time().as_secs());
        voter_offsets_s.insert(voter, offset_s.unwrap_or(i64::MAX));
        let mut offsets_s = Vec::from_iter(voter_offsets_s.values().copied());
        // K-1 byzantine voters then cannot move the median outside the honest voters' clocks.
        let count = offsets_s.len();
        if count < 2 * self.get_signer_count() - 1 {
            return;
        }
        offsets_s.sort_unstable();
        let current_s = clock.offset_s.load(Ordering::Relaxed);
        let median_s = current_s.clamp(offsets_s[(count - 1) / 2], offsets_s[count / 2]);
        if median_s.abs_diff(current_s) > MAX_CLOCK_SKEW_S {
            tracing::warn!(
                "the voters' median clock is {median_s:+} s from this host's; using theirs"
            );
            clock.offset_s.store(median_s, Ordering::Relaxed);
        }
    }

    /// Returns how far the clock of `voter` was ahead of this host's in its last status.
    pub(crate) fn get_clock_offset_s(&self, voter: VoterIndex) -> Option<i64> {
        self.shared
            .clock
            .voter_offsets_s
            .lock()
            .get(&voter)
            .copied()
    }

    fn get_host_time(&self) -> Duration {
        self.shared.options.start_time + self.shared.started_at.elapsed()
    }
}
