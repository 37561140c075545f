//! Measures the steps in flight, to tell when the cluster is above its capacity.
//! See `journal/cost-of-an-update.md`.

use std::time::Duration;

use lnquorum_setup::NodeLimits;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The mean follows about this many steps. With fewer in flight, a long step has not waited in a
/// queue, and refusing work would not shorten it.
const STEP_WINDOW_COUNT: u32 = 32;

/// With this many steps in flight, a quarter of the limit on their duration applies. One voter
/// behind a slow link keeps fewer in flight at peak load.
const LONG_QUEUE_STEP_COUNT: usize = 512;

/// The count and the mean duration of the channels' steps.
pub(crate) struct StepLoad {
    max_in_flight_count: usize,
    max_mean_duration: Duration,
    state: Mutex<LoadState>,
}

#[derive(Default)]
struct LoadState {
    in_flight_count: usize,
    /// An exponentially weighted mean over the finished steps.
    mean_duration: Duration,
}

/// Counts a step in flight until it is dropped.
pub(crate) struct StepGuard<'a> {
    load: &'a StepLoad,
    started_at: Instant,
}

impl StepLoad {
    pub fn new(limits: &NodeLimits) -> Self {
        Self {
            max_in_flight_count: limits.max_in_flight_step_count,
            max_mean_duration: Duration::from_millis(limits.max_mean_step_ms),
            state: Mutex::default(),
        }
    }

    pub fn start_step(&self) -> StepGuard<'_> {
        self.state.lock().in_flight_count += 1;
        StepGuard {
            load: self,
            started_at: Instant::now(),
        }
    }

    /// Tells whether the steps in flight have reached `max_in_flight_step_count`.
    pub fn is_full(&self) -> bool {
        self.state.lock().in_flight_count >= self.max_in_flight_count
    }

    /// Tells whether steps queue for longer than `max_mean_step_ms`. A channel has one step in
    /// flight at most, so on few channels the count alone never shows an overload.
    pub fn is_congested(&self) -> bool {
        let state = self.state.lock();
        match state.in_flight_count {
            LONG_QUEUE_STEP_COUNT.. => state.mean_duration > self.max_mean_duration / 4,
            count => {
                count >= STEP_WINDOW_COUNT as usize && state.mean_duration > self.max_mean_duration
            }
        }
    }

    fn finish_step(&self, duration: Duration) {
        // Clamped, so that one stalled step neither starts nor prolongs the refusals.
        let duration = duration.min(2 * self.max_mean_duration);
        let mut state = self.state.lock();
        state.in_flight_count -= 1;
        state.mean_duration =
            (state.mean_duration * (STEP_WINDOW_COUNT - 1) + duration) / STEP_WINDOW_COUNT;
    }
}

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        self.load.finish_step(self.started_at.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_steps(load: &StepLoad, step_count: usize, duration_ms: u64) {
        for _ in 0..step_count {
            std::mem::forget(load.start_step());
            load.finish_step(Duration::from_millis(duration_ms));
        }
    }

    #[test]
    fn congestion_needs_many_slow_steps_and_ends_with_fast_ones() {
        let load = StepLoad::new(&NodeLimits::default());
        let _guards: Vec<_> = (0..100).map(|_| load.start_step()).collect();
        run_steps(&load, 1, 600_000);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 400);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 30_000);
        assert!(load.is_congested());
        run_steps(&load, 32, 10);
        assert!(!load.is_congested());
    }

    #[test]
    fn long_queue_lowers_the_limit() {
        let load = StepLoad::new(&NodeLimits::default());
        let _guards: Vec<_> = (0..600).map(|_| load.start_step()).collect();
        run_steps(&load, 1_000, 100);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 150);
        assert!(load.is_congested());
    }

    #[test]
    fn slow_steps_without_a_queue_are_no_congestion() {
        let load = StepLoad::new(&NodeLimits::default());
        run_steps(&load, 1_000, 5_000);
        assert!(!load.is_congested());
    }

    #[test]
    fn dropped_guard_frees_its_count() {
        let load = StepLoad::new(&NodeLimits {
            max_in_flight_step_count: 1,
            ..Default::default()
        });
        let guard = load.start_step();
        assert!(load.is_full());
        drop(guard);
        assert!(!load.is_full());
    }
}
