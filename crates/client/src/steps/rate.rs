//! The rate of steps, which decides whether the client trades a little latency for CPU time.

use std::time::Duration;

use tokio::time::Instant;

use super::MAX_ACTIVE_STEP_COUNT;
use crate::Client;

const RATE_WINDOW: Duration = Duration::from_millis(250);

/// From this rate, or with this many active steps, the steps of one commit of the log share a signature.
/// That saves every voter a verification for each step, and delays a step by about half of a commit.
const BATCHING_STEPS_PER_S: f64 = 1500.0;
const BATCHING_ACTIVE_STEP_COUNT: usize = 128;

/// Counts steps in consecutive windows.
#[derive(Default)]
pub(crate) struct StepRate {
    window: Option<(Instant, u32)>,
    steps_per_s: f64,
}

impl StepRate {
    pub fn count_step(&mut self, now: Instant) {
        let (start, step_count) = self.window.get_or_insert((now, 0));
        *step_count += 1;
        if now - *start >= RATE_WINDOW {
            self.steps_per_s = f64::from(*step_count) / (now - *start).as_secs_f64();
            self.window = Some((now, 0));
        }
    }
}

impl Client {
    /// Tells whether the rate in the last complete window reached `standby_steps_per_s`.
    pub(crate) fn has_standby_rate(&self) -> bool {
        self.shared.steps.rate.lock().steps_per_s >= self.shared.options.standby_steps_per_s
    }

    /// Tells whether the load has reached [`BATCHING_STEPS_PER_S`] or [`BATCHING_ACTIVE_STEP_COUNT`].
    pub(crate) fn has_batching_load(&self) -> bool {
        let steps = &self.shared.steps;
        steps.rate.lock().steps_per_s >= BATCHING_STEPS_PER_S
            || MAX_ACTIVE_STEP_COUNT - steps.permits.available_permits()
                >= BATCHING_ACTIVE_STEP_COUNT
    }
}
