//! A count of recent events. No clock.

use std::time::Duration;

use tokio::time::Instant;

/// Each event decays exponentially, so at a steady rate this is the number of events in `window`.
/// Every call on one value must pass the same `window`.
#[derive(Default)]
pub(crate) struct DecayingCount {
    updated_at: Option<Instant>,
    count: f32,
}

impl DecayingCount {
    pub fn add_count(&mut self, event_count: usize, now: Instant, window: Duration) {
        self.count = self.decay_count(now, window) + event_count as f32;
        self.updated_at = Some(now);
    }

    /// Rounds down.
    pub fn get_count(&self, now: Instant, window: Duration) -> usize {
        self.decay_count(now, window) as usize
    }

    fn decay_count(&self, now: Instant, window: Duration) -> f32 {
        let age = now - self.updated_at.unwrap_or(now);
        self.count * (-age.div_duration_f32(window)).exp()
    }
}
