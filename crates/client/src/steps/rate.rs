//! The rate of steps, which decides whether the client trades a little latency for CPU time.

use std::time::Duration;

use tokio::time::Instant;

use crate::Client;

const RATE_WINDOW: Duration = Duration::from_millis(250);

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
}
