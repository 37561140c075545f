//! Where a vote's time goes, for the log target `timing`; see `docs/benchmark.md`.

use std::time::Instant;

/// When a request passed the stages of the voter.
pub(crate) struct JobTiming {
    received_at: Instant,
    started_at: Instant,
    computed_at: Instant,
}

impl JobTiming {
    pub fn new(received_at: Instant) -> Self {
        Self {
            received_at,
            started_at: received_at,
            computed_at: received_at,
        }
    }

    /// Records that a worker has taken the request.
    pub fn record_start(&mut self) {
        self.started_at = Instant::now();
    }

    /// Records that the reply waits only for its commit.
    pub fn record_reply(&mut self) {
        self.computed_at = Instant::now();
    }

    /// Logs the stages of a vote that is being sent.
    pub fn log_vote(&self) {
        tracing::trace!(
            target: "timing",
            queue_us = (self.started_at - self.received_at).as_micros(),
            compute_us = (self.computed_at - self.started_at).as_micros(),
            sync_us = self.computed_at.elapsed().as_micros(),
            "vote"
        );
    }
}
