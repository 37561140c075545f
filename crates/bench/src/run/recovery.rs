//! How the node treats the forwards during and after a burst.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Latency;
use crate::load::arrivals::ARRIVALS_PER_FORWARD;
use crate::load::{ForwardRecord, History};
use crate::workload::Burst;
use lnquorum_testkit::clock::{Timestamp, to_milliseconds};

const WINDOW: Duration = Duration::from_secs(1);
const WINDOW_STEP: Duration = Duration::from_millis(100);
/// A median latency of up to this multiple of the one before the bursts counts as recovered.
const MAX_LATENCY_FACTOR: f64 = 2.0;

/// The figures of a workload with bursts. `docs/benchmark.md` defines each key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct BurstRecovery {
    pub forwarded_latency_ms: Latency,
    pub completed_per_s: f64,
    pub max_wait_ms: f64,
    pub last_refusal_ms: f64,
    /// `None` if the load ends before the recovery, or begins with the burst.
    pub recovery_ms: Option<f64>,
}

impl BurstRecovery {
    /// Returns `None` if there are no `bursts`.
    pub(super) fn measure(
        history: &History,
        bursts: &[Burst],
        load_start: Timestamp,
    ) -> Option<Self> {
        let to_time = |offset_s: f64| load_start + Duration::from_secs_f64(offset_s);
        let start = bursts.iter().map(|burst| to_time(burst.at_s)).min()?;
        let end = (bursts.iter())
            .map(|burst| to_time(burst.at_s + burst.duration_s))
            .max()?;
        let refusal_times: Vec<_> = (history.forwards.iter())
            .filter(|forward| !forward.is_forwarded())
            .filter_map(|forward| forward.scheduled_at)
            .collect();
        let compute_median_ms = |times: Range<Timestamp>| {
            let is_scheduled = |forward: &ForwardRecord| {
                forward.scheduled_at.is_some_and(|at| times.contains(&at))
            };
            Latency::from_arrivals(&history.select_arrivals(is_scheduled)).p50
        };
        let normal_ms = compute_median_ms(load_start..start);
        let is_recovered = |delay: &Duration| {
            let times = end + *delay..end + *delay + WINDOW;
            !refusal_times.iter().any(|time| times.contains(time))
                && (compute_median_ms(times).zip(normal_ms)).is_some_and(
                    |(median_ms, normal_ms)| median_ms <= MAX_LATENCY_FACTOR * normal_ms,
                )
        };
        let last_time = (history.forwards.iter())
            .filter_map(|forward| forward.scheduled_at)
            .max()?;
        let forwarded = history.select_arrivals(ForwardRecord::is_forwarded);
        let end_times =
            (history.forwards.iter()).filter_map(|forward| history.find_forward_end(forward));
        let completed_count = end_times.filter(|time| (start..end).contains(time)).count();
        let waits = history.forwards.iter().filter_map(|forward| {
            let end_time =
                (forward.find_fail_back_time()).or_else(|| history.find_forward_end(forward));
            Some(end_time?.duration_since(forward.scheduled_at?))
        });
        Some(Self {
            completed_per_s: (completed_count * ARRIVALS_PER_FORWARD) as f64
                / end.duration_since(start).as_secs_f64(),
            max_wait_ms: to_milliseconds(waits.max().unwrap_or_default()),
            forwarded_latency_ms: Latency::from_arrivals(&forwarded),
            last_refusal_ms: (refusal_times.iter().max())
                .map_or(0.0, |time| to_milliseconds(time.duration_since(end))),
            recovery_ms: ((0..).map(|index| WINDOW_STEP * index))
                .take_while(|delay| end + *delay <= last_time)
                .find(is_recovered)
                .map(to_milliseconds),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{ChannelHistory, Commit};
    use lnquorum_testkit::peers::Resolution;

    /// Measures a burst from 1 s to 2 s, with one forward every 100 ms for 6 s. `get_latency_ms`
    /// maps the scheduled time to the latency of each arrival, or to `None` for a refusal.
    fn measure_burst(get_latency_ms: impl Fn(u64) -> Option<u64>) -> BurstRecovery {
        let to_time = |time_ms| Timestamp::default() + Duration::from_millis(time_ms);
        let build_forward = |time_ms: u64| ForwardRecord {
            scheduled_at: Some(to_time(time_ms)),
            incoming_channel: 0,
            outgoing_channel: 0,
            amount_msat: 1,
            resolution: Resolution::Fail,
            commits: [1, 2, 3, 4].map(|stage_count| {
                Some(Commit {
                    time: to_time(time_ms + stage_count * get_latency_ms(time_ms)?),
                    revoked_number: 0,
                    is_fulfilled: false,
                })
            }),
            is_refused: get_latency_ms(time_ms).is_none(),
        };
        let mut channel = ChannelHistory::default();
        channel.record_stored_secrets(1, to_time(0));
        let history = History {
            forwards: (0..6_000).step_by(100).map(build_forward).collect(),
            channels: vec![channel],
        };
        let burst = Burst {
            at_s: 1.0,
            duration_s: 1.0,
            updates_per_s: 0.0,
        };
        BurstRecovery::measure(&history, &[burst], to_time(0)).unwrap()
    }

    #[test]
    fn goodput_counts_the_forwards_that_end_during_the_burst() {
        let burst = measure_burst(|time_ms| match time_ms {
            1_000..1_300 => None,
            1_300 => Some(500),
            _ => Some(10),
        });
        assert_eq!((burst.completed_per_s, burst.max_wait_ms), (24.0, 2_000.0));
    }

    #[test]
    fn recovery_waits_for_the_last_refusal_and_for_normal_latency() {
        let refusing = measure_burst(|time_ms| (!(1_000..=2_300).contains(&time_ms)).then_some(10));
        assert_eq!(
            (refusing.last_refusal_ms, refusing.recovery_ms),
            (300.0, Some(400.0))
        );
        let measure_slowdown = |times_ms: Range<u64>| {
            measure_burst(|time_ms| Some(if times_ms.contains(&time_ms) { 21 } else { 10 }))
        };
        assert_eq!(measure_slowdown(1_000..2_000).recovery_ms, Some(0.0));
        assert_eq!(measure_slowdown(1_000..4_000).recovery_ms, Some(1_500.0));
        assert_eq!(measure_slowdown(1_000..6_000).recovery_ms, None);
    }
}
