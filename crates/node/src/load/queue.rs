//! The order in which waiting channels are admitted. No clock: the time is an argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

/// With a backlog, the timeout is shorter by this factor.
const BACKLOG_TIMEOUT_DIVISOR: u32 = 5;

/// With a backlog, at least one of this many admissions goes to the channel that has waited longest.
const ADMISSIONS_PER_OLDEST_CHANNEL: u32 = 8;

/// How long the HTLC of an admitted channel may have waited and still be forwarded. The refusal of an
/// older one shares the updates of the channel's new HTLC. Its forward would need updates on another
/// channel, and so multiply the load after an overload has ended.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(5);

/// First in, first out, until a channel has waited longer than the timeout. From then until the
/// queue is empty it has a backlog, which new HTLCs overtake, so that the backlog does not delay
/// the traffic after an overload.
pub(super) struct AdmissionQueue<T> {
    timeout: Duration,
    /// By id, which is the order of arrival.
    entries: BTreeMap<u64, Entry<T>>,
    /// Each entry's `last_add_at` and id.
    add_times: BTreeSet<(Instant, u64)>,
    next_id: u64,
    has_backlog: bool,
    /// Admissions of new HTLCs since the last one of the oldest channel.
    overtaking_count: u32,
}

struct Entry<T> {
    queued_at: Instant,
    last_add_at: Instant,
    value: T,
}

impl<T> AdmissionQueue<T> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            entries: BTreeMap::new(),
            add_times: BTreeSet::new(),
            next_id: 0,
            has_backlog: false,
            overtaking_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains(&self, id: u64) -> bool {
        self.entries.contains_key(&id)
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Returns how long a waiting HTLC counts as new.
    pub fn get_timeout(&self) -> Duration {
        if self.has_backlog {
            self.timeout / BACKLOG_TIMEOUT_DIVISOR
        } else {
            self.timeout
        }
    }

    /// Returns [`MAX_ADMISSION_DELAY`], or the timeout if that is longer.
    pub fn get_max_delay(&self) -> Duration {
        MAX_ADMISSION_DELAY.max(self.timeout)
    }

    /// Appends a channel whose newest HTLC arrived at `last_add_at`, and returns its id.
    pub fn push(&mut self, value: T, last_add_at: Instant, now: Instant) -> u64 {
        let id = self.next_id;
        self.next_id += 1;
        let entry = Entry {
            queued_at: now,
            last_add_at,
            value,
        };
        self.entries.insert(id, entry);
        self.add_times.insert((last_add_at, id));
        id
    }

    /// Records the arrival of a channel's newest HTLC. Returns whether `id` is still queued.
    pub fn set_last_add_time(&mut self, id: u64, last_add_at: Instant) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else {
            return false;
        };
        self.add_times.remove(&(entry.last_add_at, id));
        self.add_times.insert((last_add_at, id));
        entry.last_add_at = last_add_at;
        true
    }

    pub fn remove(&mut self, id: u64) -> Option<T> {
        let entry = self.entries.remove(&id)?;
        self.add_times.remove(&(entry.last_add_at, id));
        self.has_backlog &= !self.entries.is_empty();
        Some(entry.value)
    }

    /// Removes the next channel to admit. If no HTLC is new, it does so only if `allows_background`.
    /// A channel that can still forward then comes first, or a short stall would put its HTLC behind
    /// the whole backlog.
    pub fn pop(&mut self, allows_background: bool, now: Instant) -> Option<T> {
        let (&oldest_id, oldest) = self.entries.first_key_value()?;
        self.has_backlog |= now - oldest.queued_at > self.timeout;
        if !self.has_backlog {
            return self.remove(oldest_id);
        }
        let &(last_add_at, newest_id) = self.add_times.last()?;
        let delay = now - last_add_at;
        if delay >= self.get_timeout() && !allows_background {
            None
        } else if delay < self.get_max_delay()
            && self.overtaking_count + 1 < ADMISSIONS_PER_OLDEST_CHANNEL
        {
            self.overtaking_count += 1;
            self.remove(newest_id)
        } else {
            self.overtaking_count = 0;
            self.remove(oldest_id)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(500);

    /// Returns a queue with the values `0..count`, which are also their ids.
    fn build_queue(count: u64, now: Instant) -> AdmissionQueue<u64> {
        let mut queue = AdmissionQueue::new(TIMEOUT);
        (0..count).for_each(|value| assert_eq!(queue.push(value, now, now), value));
        queue
    }

    fn pop_all(queue: &mut AdmissionQueue<u64>, allows_background: bool, now: Instant) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop(allows_background, now)).collect()
    }

    #[test]
    fn short_queue_is_first_in_first_out() {
        let start = Instant::now();
        let mut queue = build_queue(5, start);
        assert_eq!(pop_all(&mut queue, false, start + TIMEOUT), [0, 1, 2, 3, 4]);
        assert_eq!(queue.get_timeout(), TIMEOUT);
    }

    #[test]
    fn new_htlcs_overtake_a_backlog_without_starving_it() {
        let start = Instant::now();
        let (mut queue, now) = (build_queue(14, start), start + MAX_ADMISSION_DELAY);
        queue.push(14, now, now);
        (5..14).for_each(|id| assert!(queue.set_last_add_time(id, now)));
        assert_eq!(
            pop_all(&mut queue, false, now),
            [14, 13, 12, 11, 10, 9, 8, 0, 7, 6, 5]
        );
        assert!(queue.get_timeout() < TIMEOUT);
        assert!(!queue.set_last_add_time(8, now));
        assert_eq!(pop_all(&mut queue, true, now), [1, 2, 3, 4]);
        assert_eq!(queue.get_timeout(), TIMEOUT);
    }

    #[test]
    fn htlc_that_missed_its_admission_is_forwarded_before_the_backlog_is_refused() {
        let start = Instant::now();
        let (mut queue, add_time) = (build_queue(3, start), start + MAX_ADMISSION_DELAY);
        queue.push(3, add_time, add_time);
        let now = add_time + 2 * TIMEOUT;
        assert_eq!(queue.pop(false, now), None);
        assert_eq!(pop_all(&mut queue, true, now), [3, 0, 1, 2]);
    }
}
