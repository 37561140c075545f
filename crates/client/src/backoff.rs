//! The delay before a retry.

use std::time::Duration;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// Returns the delay before retry number `retry_count`, counted from 0.
pub(crate) fn compute_backoff(retry_count: u32) -> Duration {
    (MIN_BACKOFF * (1 << retry_count.min(8))).min(MAX_BACKOFF)
}
