//! The [`ReplySchedule`] between the workers and the commit thread, on the system's clock.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use crate::reply_schedule::{ACKNOWLEDGEMENT_DELAY, ReplyBatch, ReplySchedule};

/// A queue with one consumer.
pub(crate) struct ReplyQueue<R> {
    state: Mutex<State<R>>,
    is_due_earlier: Condvar,
}

struct State<R> {
    schedule: ReplySchedule<R>,
    /// The consumer looks at the queue by this time, unless it is `None`.
    wake_at: Option<Instant>,
    is_closed: bool,
}

impl<R> ReplyQueue<R> {
    pub(crate) fn new() -> Self {
        Self {
            state: Mutex::new(State {
                schedule: ReplySchedule::new(Instant::now()),
                wake_at: None,
                is_closed: false,
            }),
            is_due_earlier: Condvar::new(),
        }
    }

    /// Calls `update` with the current time, and wakes the consumer only if it would otherwise be late.
    pub(crate) fn update_schedule<T>(
        &self,
        update: impl FnOnce(&mut ReplySchedule<R>, Instant) -> T,
    ) -> T {
        let mut state = self.state.lock();
        let now = Instant::now();
        let output = update(&mut state.schedule, now);
        if let Some(due_at) = state.schedule.get_due_time()
            && (state.wake_at).is_none_or(|wake_at| due_at.max(now) < wake_at)
        {
            state.wake_at = Some(due_at);
            drop(state);
            self.is_due_earlier.notify_one();
        }
        output
    }

    /// Waits until replies are due. Returns `None` once the queue is closed and empty.
    pub(crate) fn take_batch(&self) -> Option<ReplyBatch<R>> {
        let mut state = self.state.lock();
        // Looking once more before an indefinite sleep spares each acknowledgement a wakeup.
        let idle_at = Instant::now() + ACKNOWLEDGEMENT_DELAY;
        loop {
            let due_at = state.schedule.get_due_time();
            if state.is_closed {
                return state.schedule.take_batch(due_at?);
            }
            let now = Instant::now();
            if let Some(batch) = state.schedule.take_batch(now) {
                return Some(batch);
            }
            let idle_at = Some(idle_at).filter(|idle_at| now < *idle_at);
            state.wake_at = due_at.into_iter().chain(idle_at).min();
            match state.wake_at {
                Some(wake_at) => drop(self.is_due_earlier.wait_until(&mut state, wake_at)),
                None => self.is_due_earlier.wait(&mut state),
            }
        }
    }

    /// Makes every queued reply due.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.is_due_earlier.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply_schedule::Urgency;

    #[test]
    fn waiting_consumer_gets_each_reply_and_ends_after_the_close() {
        let queue = ReplyQueue::new();
        std::thread::scope(|scope| {
            let batches = std::iter::from_fn(|| queue.take_batch());
            let consumer = scope.spawn(|| Vec::from_iter(batches.flat_map(|batch| batch.replies)));
            for (reply, urgency) in [(1, Urgency::Immediate), (2, Urgency::Acknowledgement)] {
                queue.update_schedule(|schedule, now| schedule.push_reply(reply, urgency, now));
            }
            queue.close();
            assert_eq!(consumer.join().unwrap(), [1, 2]);
        });
    }
}
