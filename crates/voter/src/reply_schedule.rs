//! The replies that wait for the commit thread, and when it takes them. It has no thread and no
//! clock, so the simulation runs it too.
//!
//! A commit costs a sync and a signature here, and a verification at the node and at every other
//! voter, however few replies it has. A vote that arrives during a commit also waits for two.
//! So only a reply that an update waits for starts a commit at once.

use std::mem;
use std::time::{Duration, Instant};

use lnquorum_protocol::{Reply, Request, SyncProof};

/// How long an acknowledgement waits to share a commit.
pub(crate) const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(16);

/// How long a prefetched statement waits to share a signature.
const PREFETCH_DELAY: Duration = Duration::from_millis(4);

/// While other votes are being computed, a vote waits for them for at most this long, and for at
/// most half of a commit's duration.
const MAX_GATHER_DELAY: Duration = Duration::from_millis(1);

/// The least time between the starts of two commits is zero up to this rate of steps, and grows
/// linearly to [`MAX_COMMIT_INTERVAL`] at three times this rate.
const RATE_LIMITED_STEPS_PER_S: f64 = 1500.0;
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(5);

/// With more votes than this being computed, a commit does not start ahead of its replies: the
/// voter is short of CPU time, and a reply that misses its commit costs a signature of its own.
const MAX_EARLY_COMMIT_VOTE_COUNT: usize = 4;

/// The period over which the rate of steps is measured.
const RATE_WINDOW: Duration = Duration::from_millis(50);

/// What a reply needs before it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A commit, soon: a step waits for it.
    Vote,
    /// A commit, at once.
    Immediate,
    /// A commit, but nothing waits for it.
    Acknowledgement,
    /// Like [`Self::Acknowledgement`], for a request that ends no step.
    Background,
    /// No commit, because it depends on no record, and nothing waits for it yet.
    Prefetch,
}

/// Names a commit that starts after [`ReplySchedule::request_early_commit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitNumber(u64);

/// Replies to release together.
pub struct ReplyBatch<R> {
    /// The replies.
    pub replies: Vec<R>,
    /// Whether a commit, and [`ReplySchedule::finish_commit`], must come first.
    pub needs_commit: bool,
}

/// The replies that wait, with the times at which they are due. The request budgets bound it.
pub struct ReplySchedule<R> {
    committed: Lane<R>,
    prefetched: Lane<R>,
    /// Replies that need only a commit that was requested earlier.
    covered: Vec<(CommitNumber, R)>,
    last_started: CommitNumber,
    last_finished: CommitNumber,
    /// The proof of commit `last_finished`.
    proof: SyncProof,
    /// The votes that are requested and not yet in a lane.
    expected_vote_count: usize,
    rate_limit: CommitRateLimit,
}

struct Lane<R> {
    replies: Vec<R>,
    due_at: Option<Instant>,
}

/// The measurements that decide how long a vote waits for others.
struct CommitRateLimit {
    commit_started_at: Instant,
    commit_interval: Duration,
    gather_delay: Duration,
    window_started_at: Instant,
    window_step_count: u32,
}

impl Urgency {
    /// Returns what `reply` needs, or `None` if it depends on no record and has no signature to share.
    pub fn classify(request: &Request, reply: &Reply) -> Option<Self> {
        Some(match request {
            Request::GetTermPoints(_) => Self::Prefetch,
            _ if !request.depends_on_records() => return None,
            Request::Propose { .. } => Self::Vote,
            Request::RecordOfferStatements { .. } | Request::Heartbeat { .. } => Self::Background,
            Request::Commit(_) | Request::Apply { .. } if reply.get_missing_slot().is_none() => {
                Self::Acknowledgement
            }
            _ => Self::Immediate,
        })
    }
}

impl<R> ReplySchedule<R> {
    /// Creates an empty schedule.
    pub fn new(now: Instant) -> Self {
        let create_lane = || Lane {
            replies: Vec::new(),
            due_at: None,
        };
        Self {
            committed: create_lane(),
            prefetched: create_lane(),
            covered: Vec::new(),
            last_started: CommitNumber(0),
            last_finished: CommitNumber(0),
            proof: SyncProof::default(),
            expected_vote_count: 0,
            rate_limit: CommitRateLimit::new(now),
        }
    }

    /// Announces `count` replies of [`Urgency::Vote`].
    pub fn expect_votes(&mut self, count: usize) {
        self.expected_vote_count += count;
    }

    /// Queues `reply`.
    pub fn push_reply(&mut self, reply: R, urgency: Urgency, now: Instant) {
        self.schedule_lane(urgency, now).replies.push(reply);
    }

    /// Schedules the commit of an expected vote whose reply is still being computed, unless the
    /// load is high. The reply then goes to [`Self::push_covered_reply`].
    pub fn request_early_commit(&mut self, now: Instant) -> Option<CommitNumber> {
        if !self.rate_limit.commit_interval.is_zero()
            || self.expected_vote_count > MAX_EARLY_COMMIT_VOTE_COUNT
        {
            return None;
        }
        self.schedule_lane(Urgency::Vote, now);
        Some(CommitNumber(self.last_started.0 + 1))
    }

    /// Queues `reply` until commit `number` is durable, or returns it if that commit already is.
    pub fn push_covered_reply(&mut self, reply: R, number: CommitNumber) -> Option<(R, SyncProof)> {
        if number <= self.last_finished {
            return Some((reply, self.proof));
        }
        self.covered.push((number, reply));
        None
    }

    /// Returns the time from which [`Self::take_batch`] has a batch.
    pub fn get_due_time(&self) -> Option<Instant> {
        let times = [self.committed.due_at, self.prefetched.due_at];
        times.into_iter().flatten().min()
    }

    /// Returns the replies that are due. The caller releases one batch before it takes the next.
    pub fn take_batch(&mut self, now: Instant) -> Option<ReplyBatch<R>> {
        self.get_due_time().filter(|due_at| *due_at <= now)?;
        let needs_commit = self.committed.due_at.is_some_and(|due_at| due_at <= now);
        let mut replies = Vec::new();
        if needs_commit {
            replies = self.committed.take_replies();
            self.rate_limit.start_commit(now);
            self.last_started.0 += 1;
        }
        replies.append(&mut self.prefetched.take_replies());
        Some(ReplyBatch {
            replies,
            needs_commit,
        })
    }

    /// Records that the last batch's commit is durable, and returns the replies that it covers.
    pub fn finish_commit(&mut self, proof: SyncProof) -> Vec<R> {
        let finished = self.last_started;
        (self.last_finished, self.proof) = (finished, proof);
        let covered = (self.covered).extract_if(.., |(number, _)| *number <= finished);
        covered.map(|(_, reply)| reply).collect()
    }

    /// Reports how long a commit took.
    pub fn record_commit(&mut self, duration: Duration) {
        self.rate_limit.gather_delay = MAX_GATHER_DELAY.min(duration / 2);
    }

    fn schedule_lane(&mut self, urgency: Urgency, now: Instant) -> &mut Lane<R> {
        self.expected_vote_count -= usize::from(urgency == Urgency::Vote);
        let due_at =
            (self.rate_limit).compute_due_time(urgency, self.expected_vote_count == 0, now);
        let lane = match urgency {
            Urgency::Prefetch => &mut self.prefetched,
            _ => &mut self.committed,
        };
        lane.due_at = Some(lane.due_at.map_or(due_at, |earlier| earlier.min(due_at)));
        lane
    }
}

impl<R> Lane<R> {
    fn take_replies(&mut self) -> Vec<R> {
        self.due_at = None;
        mem::take(&mut self.replies)
    }
}

impl CommitRateLimit {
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
        let allowed_at = self.commit_started_at + self.commit_interval;
        match urgency {
            Urgency::Vote if is_last_vote => allowed_at.max(now),
            Urgency::Vote => allowed_at.max(now + self.gather_delay),
            Urgency::Immediate => now,
            Urgency::Acknowledgement => {
                // Every step ends with one acknowledgement, also if this voter did not vote on it.
                self.window_step_count += 1;
                now + ACKNOWLEDGEMENT_DELAY
            }
            Urgency::Background => now + ACKNOWLEDGEMENT_DELAY,
            Urgency::Prefetch => now + PREFETCH_DELAY,
        }
    }

    fn start_commit(&mut self, now: Instant) {
        self.commit_started_at = now;
        let window = now - self.window_started_at;
        if window >= RATE_WINDOW {
            let steps_per_s =
                f64::from(mem::take(&mut self.window_step_count)) / window.as_secs_f64();
            let fraction = (steps_per_s / RATE_LIMITED_STEPS_PER_S - 1.0) / 2.0;
            self.commit_interval = MAX_COMMIT_INTERVAL.mul_f64(fraction.clamp(0.0, 1.0));
            self.window_started_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_replies(schedule: &mut ReplySchedule<u8>) -> (Vec<u8>, bool) {
        let batch = schedule
            .take_batch(schedule.get_due_time().unwrap())
            .unwrap();
        (batch.replies, batch.needs_commit)
    }

    #[test]
    fn deferred_replies_join_the_next_vote() {
        let now = Instant::now();
        let mut schedule = ReplySchedule::new(now);
        schedule.expect_votes(1);
        schedule.push_reply(1, Urgency::Acknowledgement, now);
        schedule.push_reply(2, Urgency::Prefetch, now);
        assert!(schedule.take_batch(now).is_none());
        schedule.push_reply(3, Urgency::Vote, now);
        assert_eq!(schedule.get_due_time(), Some(now));
        assert_eq!(take_replies(&mut schedule), (vec![1, 3, 2], true));
    }

    #[test]
    fn only_a_prefetch_leaves_without_a_commit() {
        let now = Instant::now();
        let mut schedule = ReplySchedule::new(now);
        schedule.push_reply(1, Urgency::Prefetch, now);
        assert_eq!(take_replies(&mut schedule), (vec![1], false));
        schedule.push_reply(2, Urgency::Acknowledgement, now);
        assert_eq!(take_replies(&mut schedule), (vec![2], true));
        assert_eq!(schedule.get_due_time(), None);
    }

    #[test]
    fn vote_does_not_depend_on_an_expected_one() {
        let now = Instant::now();
        let mut schedule = ReplySchedule::new(now);
        schedule.record_commit(Duration::from_secs(3600));
        schedule.expect_votes(2);
        schedule.push_reply(1, Urgency::Vote, now);
        assert_eq!(schedule.get_due_time(), Some(now + MAX_GATHER_DELAY));
        assert_eq!(take_replies(&mut schedule), (vec![1], true));
    }

    #[test]
    fn covered_reply_waits_for_a_commit_that_started_after_its_request() {
        let now = Instant::now();
        let mut schedule = ReplySchedule::new(now);
        schedule.expect_votes(2);
        let first = schedule.request_early_commit(now).unwrap();
        assert_eq!(take_replies(&mut schedule), (vec![], true));
        let second = schedule.request_early_commit(now).unwrap();
        assert!(schedule.push_covered_reply(1, first).is_none());
        assert!(schedule.push_covered_reply(2, second).is_none());
        assert_eq!(schedule.finish_commit(SyncProof::default()), [1]);
        assert!(matches!(
            schedule.push_covered_reply(3, first),
            Some((3, _))
        ));
        assert!(schedule.push_covered_reply(4, second).is_none());
        assert_eq!(take_replies(&mut schedule), (vec![], true));
        assert_eq!(schedule.finish_commit(SyncProof::default()), [2, 4]);
    }

    #[test]
    fn backlog_of_votes_gets_no_early_commit() {
        let now = Instant::now();
        let mut schedule = ReplySchedule::<u8>::new(now);
        schedule.expect_votes(MAX_EARLY_COMMIT_VOTE_COUNT + 1);
        assert_eq!(schedule.request_early_commit(now), None);
    }

    #[test]
    fn commits_are_rate_limited_only_under_load() {
        let mut now = Instant::now();
        let mut rate_limit = CommitRateLimit::new(now);
        for (steps_per_s, expected) in [
            (1500, Duration::ZERO),
            (9000, MAX_COMMIT_INTERVAL),
            (10, Duration::ZERO),
        ] {
            for _ in 0..steps_per_s {
                rate_limit.compute_due_time(Urgency::Acknowledgement, false, now);
            }
            now += Duration::from_secs(1);
            rate_limit.start_commit(now);
            assert_eq!(
                rate_limit.compute_due_time(Urgency::Vote, true, now),
                now + expected
            );
            assert_eq!(
                rate_limit.compute_due_time(Urgency::Immediate, false, now),
                now
            );
        }
    }
}
