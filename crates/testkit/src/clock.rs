//! A monotonic clock that all processes of one host share.

use std::ops::Add;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};

/// A reading of `CLOCK_MONOTONIC`. Unlike `Instant`, it can be sent to another process.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Timestamp {
    time_ns: u64,
}

impl Timestamp {
    /// Reads the clock.
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Monotonic);
        Self {
            time_ns: time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64,
        }
    }

    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.time_ns.saturating_sub(earlier.time_ns))
    }

    /// Returns the time from `self` until now.
    pub fn elapsed(self) -> Duration {
        Self::now().duration_since(self)
    }

    /// Returns the time from now until `self`, or zero if `self` has passed.
    pub fn get_remaining(self) -> Duration {
        self.duration_since(Self::now())
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        let duration_ns = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        Self {
            time_ns: self.time_ns.saturating_add(duration_ns),
        }
    }
}

/// Converts `duration` to milliseconds, with microsecond resolution.
pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
