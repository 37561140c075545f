//! Detection of suspends and clock jumps, after which memory may be a stale snapshot.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

/// The largest disagreement between two readings of the wall clock and the monotonic clock.
const MAX_DRIFT: Duration = Duration::from_secs(2);
/// The longest time between two readings. A timer reads the clock every second, so a longer gap
/// means that the process or its virtual machine was stopped.
const MAX_GAP: Duration = Duration::from_secs(10);

/// A wall clock that reports discontinuities.
pub(crate) struct Clock {
    last_reading: Mutex<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    /// Does not advance while the system is suspended.
    monotonic: Instant,
    since_epoch: Duration,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self {
            last_reading: Mutex::new(Reading::take()),
        }
    }

    /// Returns the Unix time in seconds. After a discontinuity it first calls `handle_jump`,
    /// and no concurrent call returns until that has finished.
    pub(crate) fn read_time_s(&self, handle_jump: impl FnOnce()) -> u64 {
        let mut last_reading = self.last_reading.lock();
        let reading = Reading::take();
        if !reading.follows(&last_reading) {
            handle_jump();
        }
        *last_reading = reading;
        reading.since_epoch.as_secs()
    }
}

impl Reading {
    fn take() -> Self {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            monotonic: Instant::now(),
            since_epoch,
        }
    }

    fn follows(&self, previous: &Self) -> bool {
        let elapsed = self.monotonic - previous.monotonic;
        elapsed <= MAX_GAP && self.since_epoch.abs_diff(previous.since_epoch + elapsed) <= MAX_DRIFT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn suspend_clock_step_and_long_pause_are_discontinuities() {
        let start = Reading {
            monotonic: Instant::now(),
            since_epoch: Duration::from_secs(1000),
        };
        let follows = |elapsed_s, since_epoch_s| {
            let monotonic = start.monotonic + Duration::from_secs(elapsed_s);
            Reading {
                monotonic,
                since_epoch: Duration::from_secs(since_epoch_s),
            }
            .follows(&start)
        };
        assert!(follows(1, 1001));
        assert!(follows(5, 1006));
        assert!(!follows(1, 1060), "suspend");
        assert!(!follows(1, 990), "step backward");
        assert!(!follows(60, 1060), "pause");
    }

    #[test]
    fn one_jump_is_reported_once() {
        let clock = Clock::new();
        clock.last_reading.lock().since_epoch -= Duration::from_secs(60);
        let mut jump_count = 0;
        (0..3).for_each(|_| _ = clock.read_time_s(|| jump_count += 1));
        assert_eq!(jump_count, 1);
    }
}
