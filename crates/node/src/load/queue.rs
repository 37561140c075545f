//! The order in which waiting channels are admitted. No clock: the time is an argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

/// How long an HTLC may have waited and still be forwarded, unless an overload continues.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(5);

/// From this age of its oldest HTLC on, a channel precedes all others. Peers disconnect after about a minute.
pub(super) const ANSWER_DEADLINE: Duration = Duration::from_secs(20);

/// The unanswered HTLCs of a waiting channel.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Demand {
    /// The arrival of the oldest one, which may be refused already.
    pub oldest_at: Instant,
    /// The arrival of the newest one that can still be forwarded.
    pub newest_at: Option<Instant>,
    /// The number of those that can still be forwarded.
    pub htlc_count: usize,
}

/// First in, first out, until a channel has waited longer than the timeout behind many HTLCs. From then until
/// the queue is empty it has a backlog, which new HTLCs overtake, so that the backlog does not delay the
/// traffic after an overload.
pub(super) struct AdmissionQueue<T> {
    timeout: Duration,
    /// By id, which is the order of arrival.
    entries: BTreeMap<u64, Entry<T>>,
    /// Each entry's `oldest_at` and id.
    oldest_times: BTreeSet<(Instant, u64)>,
    /// Each entry's `newest_at`, if it has one, and id.
    newest_times: BTreeSet<(Instant, u64)>,
    htlc_count: usize,
    next_id: u64,
    has_backlog: bool,
}

struct Entry<T> {
    queued_at: Instant,
    demand: Demand,
    value: T,
}

impl<T> AdmissionQueue<T> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            entries: BTreeMap::new(),
            oldest_times: BTreeSet::new(),
            newest_times: BTreeSet::new(),
            htlc_count: 0,
            next_id: 0,
            has_backlog: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_htlc_count(&self) -> usize {
        self.htlc_count
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Returns how long a waiting HTLC counts as new.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns [`MAX_ADMISSION_DELAY`], or the timeout if that is longer.
    pub fn get_max_delay(&self) -> Duration {
        MAX_ADMISSION_DELAY.max(self.timeout)
    }

    /// Appends a channel, and returns its id.
    pub fn push(&mut self, value: T, demand: Demand, now: Instant) -> u64 {
        let id = self.next_id;
        self.next_id += 1;
        let entry = Entry {
            queued_at: now,
            demand,
            value,
        };
        self.entries.insert(id, entry);
        self.insert_demand(id, demand);
        id
    }

    /// Replaces the demand of a channel. Returns whether `id` is still queued.
    pub fn set_demand(&mut self, id: u64, demand: Demand) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else {
            return false;
        };
        let previous = std::mem::replace(&mut entry.demand, demand);
        if previous != demand {
            self.remove_demand(id, previous);
            self.insert_demand(id, demand);
        }
        true
    }

    pub fn remove(&mut self, id: u64) -> Option<T> {
        let entry = self.entries.remove(&id)?;
        self.remove_demand(id, entry.demand);
        self.has_backlog &= !self.entries.is_empty();
        Some(entry.value)
    }

    /// Starts a backlog if more than `max_htlc_count` HTLCs wait, and one has done so for the timeout. Fewer
    /// are what a short stall leaves, and they are all forwarded.
    pub fn detect_backlog(&mut self, max_htlc_count: usize, now: Instant) {
        if let Some((_, first)) = self.entries.first_key_value() {
            let delay = now - first.queued_at;
            self.has_backlog |= (delay > self.timeout && self.htlc_count > max_htlc_count)
                || delay > 2 * self.get_max_delay();
        }
    }

    /// Removes the next channel to admit. If no HTLC is new or overdue, it does so only if `allows_background`.
    /// A channel that can still forward then comes first, or a short stall would put its HTLC behind
    /// the whole backlog.
    pub fn pop(&mut self, allows_background: bool, now: Instant) -> Option<T> {
        if !self.has_backlog {
            return self.remove(*self.entries.first_key_value()?.0);
        }
        let &(oldest_at, oldest_id) = self.oldest_times.first()?;
        let find_newest = |max_delay| {
            let newest = self.newest_times.last();
            newest.filter(|(newest_at, _)| now - *newest_at < max_delay)
        };
        let id = match (now - oldest_at >= ANSWER_DEADLINE, allows_background) {
            (true, _) => oldest_id,
            (false, true) => find_newest(self.get_max_delay()).map_or(oldest_id, |&(_, id)| id),
            (false, false) => find_newest(self.timeout)?.1,
        };
        self.remove(id)
    }

    fn insert_demand(&mut self, id: u64, demand: Demand) {
        self.oldest_times.insert((demand.oldest_at, id));
        (self.newest_times).extend(demand.newest_at.map(|newest_at| (newest_at, id)));
        self.htlc_count += demand.htlc_count;
    }

    fn remove_demand(&mut self, id: u64, demand: Demand) {
        self.oldest_times.remove(&(demand.oldest_at, id));
        if let Some(newest_at) = demand.newest_at {
            self.newest_times.remove(&(newest_at, id));
        }
        self.htlc_count -= demand.htlc_count;
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(500);

    /// Returns the demand of one HTLC.
    pub fn build_demand(arrived_at: Instant) -> Demand {
        Demand {
            oldest_at: arrived_at,
            newest_at: Some(arrived_at),
            htlc_count: 1,
        }
    }

    /// Returns a queue with the values `0..count`, which are also their ids.
    fn build_queue(count: u64, now: Instant) -> AdmissionQueue<u64> {
        let mut queue = AdmissionQueue::new(TIMEOUT);
        (0..count).for_each(|value| assert_eq!(queue.push(value, build_demand(now), now), value));
        queue
    }

    fn pop_all(queue: &mut AdmissionQueue<u64>, allows_background: bool, now: Instant) -> Vec<u64> {
        queue.detect_backlog(3, now);
        std::iter::from_fn(|| queue.pop(allows_background, now)).collect()
    }

    #[test]
    fn brief_or_short_queue_is_first_in_first_out() {
        let start = Instant::now();
        let popped = pop_all(&mut build_queue(5, start), false, start + TIMEOUT);
        assert_eq!(popped, [0, 1, 2, 3, 4]);
        let now = start + MAX_ADMISSION_DELAY;
        assert_eq!(pop_all(&mut build_queue(3, start), false, now), [0, 1, 2]);
    }

    #[test]
    fn new_htlcs_overtake_a_backlog_until_its_deadline() {
        let start = Instant::now();
        let (mut queue, now) = (build_queue(5, start), start + MAX_ADMISSION_DELAY);
        queue.push(5, build_demand(now), now);
        let demand = Demand {
            oldest_at: start,
            ..build_demand(now)
        };
        assert!(queue.set_demand(3, demand));
        assert_eq!(pop_all(&mut queue, false, now), [5, 3]);
        assert!(queue.has_backlog() && !queue.set_demand(3, demand));
        let now = start + ANSWER_DEADLINE;
        queue.push(6, build_demand(now), now);
        assert_eq!(pop_all(&mut queue, false, now), [0, 1, 2, 4, 6]);
        assert!(!queue.has_backlog());
    }

    #[test]
    fn htlc_that_missed_its_admission_is_forwarded_before_the_backlog_is_refused() {
        let start = Instant::now();
        let (mut queue, add_time) = (build_queue(3, start), start + MAX_ADMISSION_DELAY);
        queue.push(3, build_demand(add_time), add_time);
        let now = add_time + 2 * TIMEOUT;
        assert!(pop_all(&mut queue, false, now).is_empty());
        assert_eq!(pop_all(&mut queue, true, now), [3, 0, 1, 2]);
    }
}
