//! Which statements one slot lacks, and when they need a step of their own. No I/O and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_protocol::{BudgetId, BudgetVotes, Vote};
use tokio::time::Instant;

/// How long an end waits for the caller's next step, unless its outputs are scarce.
const END_DELAY: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The most admissions, and the most ends, in one step. That keeps it below `MAX_STEP_BYTES`.
const MAX_STEP_BUDGET_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StatementKind {
    Admission,
    End,
}

pub(super) type StatementKey = (StatementKind, BudgetId);

/// The statement that a budget of the certified state needs next.
#[derive(Clone, Copy)]
pub(super) struct DueStatement {
    pub key: StatementKey,
    /// Whether something waits for it, and no step of the caller is expected.
    pub is_urgent: bool,
}

#[derive(Default)]
pub(super) struct SlotProgress {
    collections: BTreeMap<StatementKey, Collection>,
    /// Whether a task is making, or about to make, a step of the client's own.
    pub is_stepping: bool,
    step_backoff: Backoff,
    /// The latest state that [`Self::plan_work`] has seen.
    sequence: u64,
    /// The earliest time for which a timer is set.
    pub timer_at: Option<Instant>,
}

#[derive(Default)]
struct Collection {
    /// The sequence number of a state that has the budget.
    sequence: u64,
    is_querying: bool,
    backoff: Backoff,
    /// An update quorum's statements, and when they were complete.
    votes: Option<(Vec<Vote>, Instant)>,
}

#[derive(Clone, Copy, Default)]
struct Backoff {
    failure_count: u32,
    retry_at: Option<Instant>,
}

/// What to start for a slot.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Work {
    pub queried_keys: Vec<StatementKey>,
    pub is_step_due: bool,
    /// When further work becomes due without an event.
    pub wake_at: Option<Instant>,
}

impl SlotProgress {
    /// Returns the work for the state `sequence`, whose budgets need `due`. The caller starts a query for
    /// `queried_keys`, and reports each with [`Self::complete_statement`] or [`Self::fail_statement`].
    pub fn plan_work(&mut self, sequence: u64, due: &[DueStatement], now: Instant) -> Work {
        if std::mem::replace(&mut self.sequence, sequence) != sequence {
            self.step_backoff = Backoff::default();
        }
        let due = BTreeMap::from_iter(due.iter().map(|due| (due.key, due.is_urgent)));
        // The votes on a step arrive before its state is installed.
        (self.collections).retain(|key, known| known.sequence > sequence || due.contains_key(key));
        let (mut work, mut wake_times) = (Work::default(), Vec::new());
        for &key in due.keys() {
            let collection = self.collections.entry(key).or_default();
            if collection.votes.is_some() || collection.is_querying {
                continue;
            }
            match collection.backoff.retry_at.filter(|&time| time > now) {
                Some(retry_at) => wake_times.push(retry_at),
                None => {
                    collection.is_querying = true;
                    work.queried_keys.push(key);
                }
            }
        }
        // A forward's two budgets become obsolete at about the same time, and share one step.
        let awaits_end = (self.collections.iter()).any(|((kind, _), collection)| {
            *kind == StatementKind::End && collection.is_querying && collection.backoff.is_unused()
        });
        let step_times = due.iter().filter_map(|(key, &is_urgent)| {
            let (_, completed_at) = self.collections[key].votes.as_ref()?;
            match key.0 {
                StatementKind::Admission => is_urgent.then_some(now),
                StatementKind::End if is_urgent && !awaits_end => Some(now),
                StatementKind::End => Some(*completed_at + END_DELAY),
            }
        });
        match step_times
            .min()
            .map(|time| time.max(self.step_backoff.retry_at.unwrap_or(time)))
        {
            Some(time) if time > now => wake_times.push(time),
            time => work.is_step_due = time.is_some(),
        }
        work.wake_at = wake_times.into_iter().min();
        work
    }

    /// Keeps an update quorum's `votes` on a budget that the state `sequence` has.
    pub fn complete_statement(
        &mut self,
        key: StatementKey,
        sequence: u64,
        votes: Vec<Vote>,
        now: Instant,
    ) {
        let collection = self.collections.entry(key).or_default();
        (collection.sequence, collection.is_querying) = (sequence, false);
        collection.votes = Some((votes, now));
    }

    /// Notes that a query has timed out, or that the votes are invalid.
    pub fn fail_statement(&mut self, key: StatementKey, now: Instant) {
        if let Some(collection) = self.collections.get_mut(&key) {
            (collection.is_querying, collection.votes) = (false, None);
            collection.backoff.record_failure(now);
        }
    }

    pub fn is_querying(&self, key: &StatementKey) -> bool {
        (self.collections.get(key)).is_some_and(|collection| collection.is_querying)
    }

    /// Notes the result of a step of the client's own.
    pub fn finish_step(&mut self, is_certified: bool, now: Instant) {
        self.is_stepping = false;
        if !is_certified {
            self.step_backoff.record_failure(now);
        }
    }

    /// Ends the delays after failures.
    pub fn clear_delays(&mut self) {
        self.step_backoff.retry_at = None;
        (self.collections.values_mut()).for_each(|collection| collection.backoff.retry_at = None);
    }

    /// Yields the budgets whose end is in progress, and has not failed.
    pub fn iter_ending_ids(&self) -> impl Iterator<Item = BudgetId> {
        let ends = (self.collections.keys()).filter(|(kind, _)| *kind == StatementKind::End);
        ends.map(|&(_, id)| id)
            .filter(|&id| !self.has_failed_end(id))
    }

    /// Tells whether an attempt to end the budget `id` has failed.
    pub fn has_failed_end(&self, id: BudgetId) -> bool {
        (self.collections.get(&(StatementKind::End, id)))
            .is_some_and(|end| !(end.backoff.is_unused() && self.step_backoff.is_unused()))
    }

    /// Returns the complete statements of `kind` that one step can carry, of the budgets that `is_valid`.
    pub fn list_votes(
        &self,
        kind: StatementKind,
        is_valid: impl Fn(BudgetId) -> bool,
    ) -> Vec<BudgetVotes> {
        let complete = self.collections.iter().filter_map(|(key, collection)| {
            let (votes, _) = collection.votes.as_ref()?;
            (key.0 == kind && is_valid(key.1)).then(|| BudgetVotes {
                id: key.1,
                votes: votes.clone(),
            })
        });
        complete.take(MAX_STEP_BUDGET_COUNT).collect()
    }

    /// Tells whether nothing is lost by dropping it.
    pub fn is_idle(&self) -> bool {
        self.collections.is_empty() && !self.is_stepping
    }
}

impl Backoff {
    fn record_failure(&mut self, now: Instant) {
        let delay = MIN_RETRY_DELAY * (1 << self.failure_count.min(10));
        self.retry_at = Some(now + delay.min(MAX_RETRY_DELAY));
        self.failure_count += 1;
    }

    fn is_unused(self) -> bool {
        self.failure_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::StatementKind::{Admission, End};
    use super::*;

    fn build_due(kind: StatementKind, id: u8, is_urgent: bool) -> DueStatement {
        let key = (kind, BudgetId([id; 32]));
        DueStatement { key, is_urgent }
    }

    #[test]
    fn statements_from_the_votes_need_no_query_and_wait_for_the_next_step() {
        let (mut progress, now) = (SlotProgress::default(), Instant::now());
        let due = build_due(Admission, 1, false);
        progress.complete_statement(due.key, 8, Vec::new(), now);
        assert_eq!(progress.plan_work(7, &[], now), Work::default());
        assert_eq!(progress.plan_work(8, &[due], now), Work::default());
        assert_eq!(progress.list_votes(Admission, |_| true).len(), 1);
        let work = progress.plan_work(8, &[build_due(Admission, 1, true)], now);
        assert!(work.is_step_due);
        progress.plan_work(9, &[], now);
        assert!(progress.is_idle());
    }

    #[test]
    fn ends_share_a_step_and_wait_unless_they_are_urgent() {
        let (mut progress, now) = (SlotProgress::default(), Instant::now());
        let due = [1, 2].map(|id| build_due(End, id, true));
        assert_eq!(progress.plan_work(0, &due, now).queried_keys.len(), 2);
        progress.complete_statement(due[0].key, 0, Vec::new(), now);
        let delayed = Work {
            wake_at: Some(now + END_DELAY),
            ..Work::default()
        };
        assert_eq!(progress.plan_work(0, &due, now), delayed);
        progress.complete_statement(due[1].key, 0, Vec::new(), now);
        assert!(progress.plan_work(0, &due, now).is_step_due);
        let due = [1, 2].map(|id| build_due(End, id, false));
        assert_eq!(progress.plan_work(0, &due, now), delayed);
        assert!(progress.plan_work(0, &due, now + END_DELAY).is_step_due);
    }

    #[test]
    fn failed_query_and_failed_step_are_repeated_after_a_delay() {
        let (mut progress, now) = (SlotProgress::default(), Instant::now());
        let (due, retry_at) = ([build_due(End, 1, true)], now + MIN_RETRY_DELAY);
        progress.plan_work(0, &due, now);
        progress.fail_statement(due[0].key, now);
        assert!(progress.has_failed_end(due[0].key.1));
        assert_eq!(progress.plan_work(0, &due, now).wake_at, Some(retry_at));
        assert_eq!(progress.plan_work(0, &due, retry_at).queried_keys.len(), 1);
        progress.complete_statement(due[0].key, 0, Vec::new(), now);
        progress.finish_step(false, now);
        assert!(!progress.plan_work(0, &due, now).is_step_due);
        assert!(progress.plan_work(0, &due, retry_at).is_step_due);
        // A step of the caller shows that the slot takes steps again.
        assert!(progress.plan_work(1, &due, now).is_step_due);
    }
}
