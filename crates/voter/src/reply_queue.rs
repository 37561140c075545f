//! The replies that wait for the commit thread, and when it takes them.
//!
//! A commit costs a sync and a signature here, and a verification at the node and at every other
//! voter, however few replies it has. A vote that arrives during a commit also waits for two.
//! So only a reply that an update waits for starts a commit at once.

use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long an acknowledgement waits to share a commit.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(16);

/// How long a prefetched statement waits to share a signature.
const PREFETCH_DELAY: Duration = Duration::from_millis(4);

/// While other votes are being computed, a vote waits for them for at most this long, and for at
/// most half of a commit's duration.
const MAX_GATHER_DELAY: Duration = Duration::from_millis(1);

/// The least time between the starts of two commits is zero up to this rate of steps, and grows
/// linearly to [`MAX_COMMIT_INTERVAL`] at three times this rate.
const PACED_STEPS_PER_S: f64 = 2000.0;
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(2);

/// With more votes than this being computed, a commit does not start ahead of its replies: the
/// voter is short of CPU time, and a reply that misses its commit costs a signature of its own.
const MAX_EARLY_COMMIT_VOTE_COUNT: usize = 4;

/// The period over which the rate of steps is measured.
const RATE_WINDOW: Duration = Duration::from_millis(50);

/// What a reply needs before it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// A commit, soon: a step waits for it.
    Vote,
    /// A commit, at once.
    Immediate,
    /// A commit, but nothing waits for it.
    Acknowledgement,
    /// No commit, because it depends on no record, and nothing waits for it yet.
    Prefetch,
}

/// Names a commit that starts after [`ReplyQueue::request_early_commit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CommitNumber(u64);

/// Replies to release together.
pub(crate) struct ReplyBatch<R> {
    pub replies: Vec<R>,
    pub needs_commit: bool,
}

/// A queue with one consumer. The request budgets bound it.
pub(crate) struct ReplyQueue<R> {
    state: Mutex<State<R>>,
    is_due_earlier: Condvar,
    /// The votes that are requested and not yet in the queue.
    expected_vote_count: AtomicUsize,
}

struct State<R> {
    committed: Lane<R>,
    prefetched: Lane<R>,
    /// Replies that need only a commit that was requested earlier.
    covered: Vec<(CommitNumber, R)>,
    last_started: CommitNumber,
    last_finished: CommitNumber,
    /// The consumer looks at the queue by this time, unless it is `None`.
    wake_at: Option<Instant>,
    pace: Pace,
    is_closed: bool,
}

struct Lane<R> {
    replies: Vec<R>,
    due_at: Option<Instant>,
}

/// The measurements that decide how long a vote waits for others.
struct Pace {
    commit_started_at: Instant,
    commit_interval: Duration,
    gather_delay: Duration,
    window_started_at: Instant,
    window_step_count: u32,
}

impl<R> ReplyQueue<R> {
    pub(crate) fn new() -> Self {
        let create_lane = || Lane {
            replies: Vec::new(),
            due_at: None,
        };
        Self {
            state: Mutex::new(State {
                committed: create_lane(),
                prefetched: create_lane(),
                covered: Vec::new(),
                last_started: CommitNumber(0),
                last_finished: CommitNumber(0),
                wake_at: None,
                pace: Pace::new(Instant::now()),
                is_closed: false,
            }),
            is_due_earlier: Condvar::new(),
            expected_vote_count: AtomicUsize::new(0),
        }
    }

    /// Announces `count` replies of [`Urgency::Vote`].
    pub(crate) fn expect_votes(&self, count: usize) {
        self.expected_vote_count.fetch_add(count, Ordering::Relaxed);
    }

    /// Queues `reply`.
    pub(crate) fn push_reply(&self, reply: R, urgency: Urgency) {
        self.schedule_release(self.state.lock(), Some(reply), urgency);
    }

    /// Schedules the commit of an expected vote whose reply is still being computed, unless the
    /// load is high. The reply then goes to [`Self::push_covered_reply`].
    pub(crate) fn request_early_commit(&self) -> Option<CommitNumber> {
        let state = self.state.lock();
        if !state.pace.commit_interval.is_zero()
            || self.expected_vote_count.load(Ordering::Relaxed) > MAX_EARLY_COMMIT_VOTE_COUNT
        {
            return None;
        }
        let number = CommitNumber(state.last_started.0 + 1);
        self.schedule_release(state, None, Urgency::Vote);
        Some(number)
    }

    /// Queues `reply` until commit `number` is durable, or returns it if that commit already is.
    pub(crate) fn push_covered_reply(&self, reply: R, number: CommitNumber) -> Option<R> {
        let mut state = self.state.lock();
        if number <= state.last_finished {
            return Some(reply);
        }
        state.covered.push((number, reply));
        None
    }

    /// Records that the last batch's commit is durable, and returns the replies that it covers.
    pub(crate) fn finish_commit(&self) -> Vec<R> {
        let mut state = self.state.lock();
        let finished = state.last_started;
        state.last_finished = finished;
        let covered = (state.covered).extract_if(.., |(number, _)| *number <= finished);
        covered.map(|(_, reply)| reply).collect()
    }

    /// Makes the lane of `urgency` due, and wakes the consumer only if it would otherwise be late.
    fn schedule_release(
        &self,
        mut guard: MutexGuard<State<R>>,
        reply: Option<R>,
        urgency: Urgency,
    ) {
        let is_last_vote = urgency == Urgency::Vote
            && self.expected_vote_count.fetch_sub(1, Ordering::Relaxed) == 1;
        let now = Instant::now();
        let state = &mut *guard;
        let due_at = state.pace.compute_due_time(urgency, is_last_vote, now);
        let lane = match urgency {
            Urgency::Prefetch => &mut state.prefetched,
            _ => &mut state.committed,
        };
        lane.replies.extend(reply);
        lane.due_at = Some(lane.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
        if state
            .wake_at
            .is_none_or(|wake_at| due_at.max(now) < wake_at)
        {
            state.wake_at = Some(due_at);
            drop(guard);
            self.is_due_earlier.notify_one();
        }
    }

    /// Waits until replies are due. Returns `None` once the queue is closed and empty.
    pub(crate) fn take_batch(&self) -> Option<ReplyBatch<R>> {
        let mut state = self.state.lock();
        // Looking once more before an indefinite sleep spares each acknowledgement a wakeup.
        let idle_at = Instant::now() + ACKNOWLEDGEMENT_DELAY;
        loop {
            let now = Instant::now();
            let is_due =
                |lane: &Lane<R>| lane.due_at.is_some_and(|at| at <= now || state.is_closed);
            let needs_commit = is_due(&state.committed);
            if needs_commit || is_due(&state.prefetched) {
                let mut replies = Vec::new();
                if needs_commit {
                    replies = state.committed.take_replies();
                    state.pace.start_commit(now);
                    state.last_started.0 += 1;
                }
                replies.append(&mut state.prefetched.take_replies());
                return Some(ReplyBatch {
                    replies,
                    needs_commit,
                });
            }
            if state.is_closed {
                return None;
            }
            let idle_at = Some(idle_at).filter(|idle_at| now < *idle_at);
            let times = [state.committed.due_at, state.prefetched.due_at, idle_at];
            state.wake_at = times.into_iter().flatten().min();
            match state.wake_at {
                Some(wake_at) => drop(self.is_due_earlier.wait_until(&mut state, wake_at)),
                None => self.is_due_earlier.wait(&mut state),
            }
        }
    }

    /// Reports how long a commit took.
    pub(crate) fn record_commit(&self, duration: Duration) {
        self.state.lock().pace.gather_delay = MAX_GATHER_DELAY.min(duration / 2);
    }

    /// Makes every queued reply due.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.is_due_earlier.notify_one();
    }
}

impl<R> Lane<R> {
    fn take_replies(&mut self) -> Vec<R> {
        self.due_at = None;
        mem::take(&mut self.replies)
    }
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self {
            commit_started_at: now,
            commit_interval: Duration::ZERO,
            gather_delay: Duration::ZERO,
            window_started_at: now,
            window_step_count: 0,
        }
    }

    fn compute_due_time(&mut self, urgency: Urgency, is_last_vote: bool, now: Instant) -> Instant {
        let paced_at = self.commit_started_at + self.commit_interval;
        match urgency {
            Urgency::Vote if is_last_vote => paced_at.max(now),
            Urgency::Vote => paced_at.max(now + self.gather_delay),
            Urgency::Immediate => now,
            Urgency::Acknowledgement => {
                // Every step ends with one acknowledgement, also if this voter did not vote on it.
                self.window_step_count += 1;
                now + ACKNOWLEDGEMENT_DELAY
            }
            Urgency::Prefetch => now + PREFETCH_DELAY,
        }
    }

    fn start_commit(&mut self, now: Instant) {
        self.commit_started_at = now;
        let window = now - self.window_started_at;
        if window >= RATE_WINDOW {
            let steps_per_s =
                f64::from(mem::take(&mut self.window_step_count)) / window.as_secs_f64();
            let fraction = (steps_per_s / PACED_STEPS_PER_S - 1.0) / 2.0;
            self.commit_interval = MAX_COMMIT_INTERVAL.mul_f64(fraction.clamp(0.0, 1.0));
            self.window_started_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_replies(queue: &ReplyQueue<u8>) -> (Vec<u8>, bool) {
        let batch = queue.take_batch().unwrap();
        (batch.replies, batch.needs_commit)
    }

    #[test]
    fn deferred_replies_join_the_next_vote() {
        let queue = ReplyQueue::new();
        queue.expect_votes(1);
        queue.push_reply(1, Urgency::Acknowledgement);
        queue.push_reply(2, Urgency::Prefetch);
        queue.push_reply(3, Urgency::Vote);
        assert_eq!(take_replies(&queue), (vec![1, 3, 2], true));
    }

    #[test]
    fn only_a_prefetch_leaves_without_a_commit() {
        let queue = ReplyQueue::new();
        queue.push_reply(1, Urgency::Prefetch);
        assert_eq!(take_replies(&queue), (vec![1], false));
        queue.push_reply(2, Urgency::Acknowledgement);
        assert_eq!(take_replies(&queue), (vec![2], true));
        queue.close();
        assert!(queue.take_batch().is_none());
    }

    #[test]
    fn vote_does_not_depend_on_an_expected_one() {
        let queue = ReplyQueue::new();
        queue.record_commit(Duration::from_secs(3600));
        queue.expect_votes(2);
        std::thread::scope(|scope| {
            let consumer = scope.spawn(|| take_replies(&queue));
            queue.push_reply(1, Urgency::Vote);
            assert_eq!(consumer.join().unwrap(), (vec![1], true));
        });
    }

    #[test]
    fn covered_reply_waits_for_a_commit_that_started_after_its_request() {
        let queue = ReplyQueue::new();
        queue.expect_votes(2);
        let first = queue.request_early_commit().unwrap();
        assert_eq!(take_replies(&queue), (vec![], true));
        let second = queue.request_early_commit().unwrap();
        assert_eq!(queue.push_covered_reply(1, first), None);
        assert_eq!(queue.push_covered_reply(2, second), None);
        assert_eq!(queue.finish_commit(), [1]);
        assert_eq!(queue.push_covered_reply(3, first), Some(3));
        assert_eq!(queue.push_covered_reply(4, second), None);
        assert_eq!(take_replies(&queue), (vec![], true));
        assert_eq!(queue.finish_commit(), [2, 4]);
    }

    #[test]
    fn backlog_of_votes_gets_no_early_commit() {
        let queue = ReplyQueue::<u8>::new();
        queue.expect_votes(MAX_EARLY_COMMIT_VOTE_COUNT + 1);
        assert_eq!(queue.request_early_commit(), None);
    }

    #[test]
    fn commits_are_paced_only_under_load() {
        let mut now = Instant::now();
        let mut pace = Pace::new(now);
        for (steps_per_s, expected) in [
            (1500, Duration::ZERO),
            (9000, MAX_COMMIT_INTERVAL),
            (10, Duration::ZERO),
        ] {
            for _ in 0..steps_per_s {
                pace.compute_due_time(Urgency::Acknowledgement, false, now);
            }
            now += Duration::from_secs(1);
            pace.start_commit(now);
            assert_eq!(
                pace.compute_due_time(Urgency::Vote, true, now),
                now + expected
            );
            assert_eq!(pace.compute_due_time(Urgency::Immediate, false, now), now);
        }
    }
}
