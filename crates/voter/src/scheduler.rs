//! The work queue: jobs of one slot run in arrival order, jobs of different slots in parallel, and
//! senders take turns.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::thread::{self, Thread, ThreadId};

use parking_lot::{Mutex, MutexGuard};

use crate::fair_queue::FairQueue;

/// Ready jobs that are left to one consumer of short jobs, because a wakeup costs more than one.
const JOBS_PER_AVAILABLE_CONSUMER: usize = 32;

/// A multi-consumer queue that hands out at most one job per slot `S` at a time. A job without a slot
/// is unordered. The caller bounds the number of jobs. Idle consumers sleep and never spin.
pub(crate) struct Scheduler<S, J> {
    state: Mutex<State<S, J>>,
    is_short: Box<dyn Fn(&J) -> bool + Send + Sync>,
}

struct State<S, J> {
    ready: FairQueue<(Option<S>, J)>,
    /// A slot is present while one of its jobs is ready, running or deferred.
    active_slots: HashMap<S, SlotQueue<S, J>>,
    /// The sleeping consumers. The last one is woken first, because its caches are warm.
    idle_consumers: Vec<Thread>,
    /// The consumers that will soon take a job: they were woken, or run a short one.
    available_consumers: Vec<ThreadId>,
    is_closed: bool,
}

struct SlotQueue<S, J> {
    /// Each entry has the slot of its job, which differs from this slot for a deferred job.
    waiting: VecDeque<(Option<S>, J)>,
    /// The slot in whose queue this slot's current job waits.
    blocked_on: Option<S>,
}

impl<S: Copy + Eq + Hash, J> Scheduler<S, J> {
    /// Other jobs may wait for a job that `is_short`, although a consumer is idle.
    pub(crate) fn new(
        is_short: impl Fn(&J) -> bool + Send + Sync + 'static,
        has_same_sender: fn(&J, &J) -> bool,
    ) -> Self
    where
        J: 'static,
    {
        let state = State {
            ready: FairQueue::new(move |(_, left), (_, right)| has_same_sender(left, right)),
            active_slots: HashMap::new(),
            idle_consumers: Vec::new(),
            available_consumers: Vec::new(),
            is_closed: false,
        };
        Self {
            state: Mutex::new(state),
            is_short: Box::new(is_short),
        }
    }

    /// Queues `jobs`. It wakes at most one consumer, which wakes the next only if work remains.
    pub(crate) fn push_jobs(&self, jobs: impl IntoIterator<Item = (Option<S>, J)>) {
        let mut state = self.state.lock();
        for (slot, job) in jobs {
            match slot.map(|slot| state.active_slots.entry(slot)) {
                Some(Entry::Occupied(queue)) => queue.into_mut().waiting.push_back((slot, job)),
                Some(Entry::Vacant(entry)) => {
                    entry.insert(SlotQueue {
                        waiting: VecDeque::new(),
                        blocked_on: None,
                    });
                    state.ready.push_back((slot, job));
                }
                None => state.ready.push_back((None, job)),
            }
        }
        wake_consumer(state);
    }

    /// Ends the caller's job on `finished_slot`, if any, and waits for the next job.
    /// Returns `None` once the scheduler is closed.
    pub(crate) fn take_job(&self, finished_slot: Option<S>) -> Option<(Option<S>, J)> {
        let consumer = thread::current();
        let mut state = self.state.lock();
        if let Some(slot) = finished_slot {
            state.advance_slot(slot);
        }
        while !state.is_closed {
            // Parking can end without a wakeup, so the consumer may be in either list.
            state.available_consumers.retain(|id| *id != consumer.id());
            state
                .idle_consumers
                .retain(|idle| idle.id() != consumer.id());
            if let Some(job) = state.ready.pop_front() {
                if (self.is_short)(&job.1) {
                    state.available_consumers.push(consumer.id());
                }
                wake_consumer(state);
                return Some(job);
            }
            state.idle_consumers.push(consumer.clone());
            MutexGuard::unlocked(&mut state, thread::park);
        }
        None
    }

    /// Makes the caller's running job on `slot` run again after the jobs now queued on
    /// `dependency`. Later jobs of `slot` keep waiting, so the caller must not end the job.
    /// If `dependency` is idle, or itself waits for `slot`, the job is ready again at once.
    pub(crate) fn defer_job(&self, slot: Option<S>, job: J, dependency: S) {
        let mut state = self.state.lock();
        let get_blocker = |blocked: &S| state.active_slots.get(blocked)?.blocked_on;
        let is_cycle =
            std::iter::successors(Some(dependency), get_blocker).any(|s| Some(s) == slot);
        match state.active_slots.get_mut(&dependency) {
            Some(queue) if !is_cycle => {
                queue.waiting.push_back((slot, job));
                state.set_blocked_on(slot, Some(dependency));
            }
            _ => state.ready.push_front((slot, job)),
        }
    }

    /// Makes `take_job` return `None`. Queued jobs never run.
    pub(crate) fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.idle_consumers.iter().for_each(Thread::unpark);
    }
}

/// Wakes a consumer if the available ones do not suffice for the ready jobs.
fn wake_consumer<S, J>(mut state: MutexGuard<State<S, J>>) {
    if state.ready.len() > state.available_consumers.len() * JOBS_PER_AVAILABLE_CONSUMER
        && let Some(consumer) = state.idle_consumers.pop()
    {
        state.available_consumers.push(consumer.id());
        drop(state);
        consumer.unpark();
    }
}

impl<S: Copy + Eq + Hash, J> State<S, J> {
    /// Makes the next job of `slot` ready, and every deferred job that was queued before it.
    fn advance_slot(&mut self, slot: S) {
        while let Some((job_slot, job)) = self
            .active_slots
            .get_mut(&slot)
            .and_then(|queue| queue.waiting.pop_front())
        {
            self.ready.push_back((job_slot, job));
            if job_slot == Some(slot) {
                return;
            }
            self.set_blocked_on(job_slot, None);
        }
        self.active_slots.remove(&slot);
    }

    fn set_blocked_on(&mut self, slot: Option<S>, dependency: Option<S>) {
        if let Some(queue) = slot.and_then(|slot| self.active_slots.get_mut(&slot)) {
            queue.blocked_on = dependency;
        }
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::Slot;

    use super::*;

    fn build_scheduler(jobs: &[(Slot, &'static str)]) -> Scheduler<Slot, &'static str> {
        let scheduler = Scheduler::new(|_| false, |_, _| true);
        scheduler.push_jobs(jobs.iter().map(|&(slot, name)| (Some(slot), name)));
        scheduler
    }

    fn take_name(
        scheduler: &Scheduler<Slot, &'static str>,
        finished_slot: Option<Slot>,
    ) -> &'static str {
        scheduler.take_job(finished_slot).unwrap().1
    }

    #[test]
    fn running_job_blocks_only_its_own_slot() {
        let scheduler = build_scheduler(&[(1, "a1"), (1, "a2"), (2, "b1"), (2, "b2")]);
        assert_eq!(take_name(&scheduler, None), "a1");
        assert_eq!(take_name(&scheduler, None), "b1");
        assert_eq!(take_name(&scheduler, Some(2)), "b2");
        assert_eq!(take_name(&scheduler, Some(1)), "a2");
    }

    #[test]
    fn deferred_job_runs_after_its_dependency_and_before_its_successor() {
        let scheduler = build_scheduler(&[(1, "a1"), (1, "a2"), (2, "b1"), (2, "b2")]);
        assert_eq!(take_name(&scheduler, None), "a1");
        scheduler.defer_job(Some(1), "a1", 2);
        assert_eq!(take_name(&scheduler, None), "b1");
        assert_eq!(take_name(&scheduler, Some(2)), "b2");
        assert_eq!(take_name(&scheduler, Some(2)), "a1");
        assert_eq!(take_name(&scheduler, Some(1)), "a2");
    }

    #[test]
    fn mutual_dependency_does_not_deadlock() {
        let scheduler = build_scheduler(&[(1, "a"), (2, "b")]);
        assert_eq!(
            (take_name(&scheduler, None), take_name(&scheduler, None)),
            ("a", "b")
        );
        scheduler.defer_job(Some(1), "a", 2);
        scheduler.defer_job(Some(2), "b", 1);
        assert_eq!(take_name(&scheduler, None), "b");
        assert_eq!(take_name(&scheduler, Some(2)), "a");
    }

    #[test]
    fn concurrent_consumers_keep_each_slot_in_order_under_deferrals() {
        const SLOT_COUNT: u32 = 5;
        const JOB_COUNT: u32 = 5000;
        let scheduler =
            Scheduler::<Slot, (u32, bool)>::new(|(index, _)| index % 2 == 0, |_, _| true);
        let completed = Mutex::new(Vec::new());
        let consume_jobs = || {
            let mut finished_slot = None;
            while let Some((slot, (index, is_retry))) = scheduler.take_job(finished_slot.take()) {
                if index % 3 == 0 && !is_retry {
                    scheduler.defer_job(slot, (index, true), index / 7 % SLOT_COUNT);
                    continue;
                }
                let mut completed = completed.lock();
                completed.push(index);
                if completed.len() == JOB_COUNT as usize {
                    scheduler.close();
                }
                finished_slot = slot;
            }
        };
        std::thread::scope(|scope| {
            (0..4).for_each(|_| drop(scope.spawn(consume_jobs)));
            for index in 0..JOB_COUNT {
                scheduler.push_jobs([(Some(index % SLOT_COUNT), (index, false))]);
            }
        });
        let completed = completed.into_inner();
        for slot in 0..SLOT_COUNT {
            assert!(
                completed
                    .iter()
                    .filter(|index| *index % SLOT_COUNT == slot)
                    .is_sorted()
            );
        }
    }
}
