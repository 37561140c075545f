//! The rate and the backlog of steps, which decide whether the client trades a little latency for
//! CPU time. The rate alone would fall just when the CPUs are saturated.

use std::time::Duration;

use tokio::time::Instant;

use crate::Client;
use crate::client::MAX_ACTIVE_STEP_COUNT;

const RATE_WINDOW: Duration = Duration::from_millis(250);

/// There is a backlog once every step of a [`RATE_WINDOW`] has found this many active steps. The
/// reference load has about 20.
const BACKLOG_STEP_COUNT: usize = 48;

/// The load stays high for this long after a backlog, which standby itself may have removed.
const BACKLOG_HOLD_DURATION: Duration = Duration::from_secs(5);

/// Counts steps in consecutive windows.
#[derive(Default)]
pub(crate) struct StepRate {
    window: Option<(Instant, u32)>,
    steps_per_s: f64,
    /// The start of the unbroken series of steps that have found [`BACKLOG_STEP_COUNT`].
    queued_since: Option<Instant>,
    backlog_seen_at: Option<Instant>,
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
    /// Counts the active steps, among which is the caller's.
    pub(crate) fn sample_backlog(&self) {
        let active_count = MAX_ACTIVE_STEP_COUNT - self.shared.step_permits.available_permits();
        let (mut rate, now) = (self.shared.step_rate.lock(), Instant::now());
        if active_count < BACKLOG_STEP_COUNT {
            rate.queued_since = None;
        } else if now - *rate.queued_since.get_or_insert(now) >= RATE_WINDOW {
            rate.backlog_seen_at = Some(now);
        }
    }

    /// Tells whether the rate in the last complete window reached `standby_steps_per_s`, or there
    /// has recently been a backlog.
    pub(crate) fn is_load_high(&self) -> bool {
        let rate = self.shared.step_rate.lock();
        rate.steps_per_s >= self.shared.options.standby_steps_per_s
            || (rate.backlog_seen_at).is_some_and(|time| time.elapsed() < BACKLOG_HOLD_DURATION)
    }
}
