//! How soon the channels work again after each start of a node, and after each `reconnect_all`.

use std::ops::Range;
use std::time::Duration;

use lnquorum_testkit::clock::{Timestamp, to_milliseconds};
use serde::Serialize;

use super::session::{ChannelState, Session};
use crate::load::History;

const BUSIEST_CHANNEL_COUNT: usize = 1000;
const WINDOW: Duration = Duration::from_millis(500);
/// A median latency above this multiple of the one before the first event is slow.
const MAX_LATENCY_FACTOR: u32 = 2;

/// The times from one event. `docs/benchmark.md` defines each key.
#[derive(Clone, Debug, Serialize)]
pub struct ResumptionReport {
    pub at_s: f64,
    pub busiest_usable_ms: Option<f64>,
    pub all_usable_ms: Option<f64>,
    pub normal_forward_ms: Option<f64>,
    pub slow_ms: Option<f64>,
    pub slow_until_ms: Option<f64>,
    pub max_forward_ms: Option<f64>,
}

/// Reports each of `event_times`, until the next one or the end of `load`.
pub(super) fn report_resumptions(
    session: &Session,
    history: &History,
    event_times: &[Timestamp],
    load: Range<Timestamp>,
) -> Vec<ResumptionReport> {
    let mut latencies = Vec::from_iter(history.forwards.iter().filter_map(|forward| {
        let (start, end) = (forward.scheduled_at?, history.find_forward_end(forward));
        Some((
            start,
            end.map_or(Duration::MAX, |end| end.duration_since(start)),
        ))
    }));
    latencies.sort();
    let first_event_time = event_times.first().copied().unwrap_or(load.end);
    let mut baseline = Vec::from_iter(select_latencies(&latencies, load.start..first_event_time));
    // A `node_restart` refuses forwards before the launch that is its event.
    baseline.retain(|latency| *latency < Duration::MAX);
    let normal_latency = compute_median(baseline);
    // A channel's index is its rank in the Zipf distribution.
    let busiest = &session.channels[..BUSIEST_CHANNEL_COUNT.min(session.channels.len())];
    let ends = event_times.iter().skip(1).chain([&load.end]);
    let reports = event_times.iter().zip(ends).map(|(&start, &end)| {
        let completed =
            select_latencies(&latencies, start..end).filter(|latency| *latency < Duration::MAX);
        let slow_times =
            normal_latency.map(|normal| measure_slow_ms(&latencies, start..end, normal));
        ResumptionReport {
            at_s: start.duration_since(load.start).as_secs_f64(),
            busiest_usable_ms: measure_usable_ms(busiest, start),
            all_usable_ms: measure_usable_ms(&session.channels, start),
            normal_forward_ms: normal_latency.map(to_milliseconds),
            slow_ms: slow_times.map(|(total_ms, _)| total_ms),
            slow_until_ms: slow_times.map(|(_, end_ms)| end_ms),
            max_forward_ms: completed.max().map(to_milliseconds),
        }
    });
    reports.collect()
}

/// Returns `None` if an open one of `channels` has not become usable `since`.
fn measure_usable_ms(channels: &[ChannelState], since: Timestamp) -> Option<f64> {
    let mut open_channels = channels.iter().filter(|channel| channel.is_open());
    let last_time = open_channels.try_fold(since, |time, channel| {
        Some(time.max(channel.find_usable_time(since)?))
    });
    last_time.map(|time| to_milliseconds(time.duration_since(since)))
}

/// Returns the total length of the windows of `period` whose forwards were slow, and the end of the last one.
/// A refusal has the maximum latency.
fn measure_slow_ms(
    latencies: &[(Timestamp, Duration)],
    period: Range<Timestamp>,
    normal_latency: Duration,
) -> (f64, f64) {
    let ends = (1..).map(|count| WINDOW * count);
    let slow_ends = (ends.take_while(|end| period.start + *end <= period.end)).filter(|&end| {
        let window = period.start + (end - WINDOW)..period.start + end;
        compute_median(select_latencies(latencies, window).collect())
            .is_some_and(|median| median > normal_latency * MAX_LATENCY_FACTOR)
    });
    let (total, last_end) = slow_ends.fold(
        Default::default(),
        |(total, _): (Duration, Duration), end| (total + WINDOW, end),
    );
    (to_milliseconds(total), to_milliseconds(last_end))
}

/// `latencies` is sorted by the scheduled time.
fn select_latencies(
    latencies: &[(Timestamp, Duration)],
    period: Range<Timestamp>,
) -> impl Iterator<Item = Duration> {
    let first_index = latencies.partition_point(|(time, _)| *time < period.start);
    let selected =
        (latencies[first_index..].iter()).take_while(move |(time, _)| *time < period.end);
    selected.map(|(_, latency)| *latency)
}

fn compute_median(mut latencies: Vec<Duration>) -> Option<Duration> {
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

impl std::fmt::Display for ResumptionReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [busiest, all, slow] = [self.busiest_usable_ms, self.all_usable_ms, self.slow_ms]
            .map(|time_ms| time_ms.map_or("-".into(), |time_ms| format!("{time_ms:.0} ms")));
        write!(
            formatter,
            "from {:.1} s: busiest channels usable {busiest}, all {all}, forwards slow {slow}",
            self.at_s
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_windows_count_also_after_a_normal_one() {
        let to_time = |time_ms| Timestamp::default() + Duration::from_millis(time_ms);
        let latencies = Vec::from_iter((0..6000).step_by(100).map(|time_ms| match time_ms {
            1000..1500 => (to_time(time_ms), Duration::MAX),
            3000..3500 => (to_time(time_ms), Duration::from_millis(21)),
            _ => (to_time(time_ms), Duration::from_millis(20)),
        }));
        let measure = |start_ms, end_ms| {
            measure_slow_ms(
                &latencies,
                to_time(start_ms)..to_time(end_ms),
                Duration::from_millis(10),
            )
        };
        assert_eq!(
            [
                measure(1000, 6000),
                measure(1000, 3000),
                measure(4000, 6000)
            ],
            [(1000.0, 2500.0), (500.0, 500.0), (0.0, 0.0)]
        );
    }
}
