//! The result of a run: the JSON object and `arrivals.csv`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use lnquorum_admin::audit::AuditReport;
use serde::Serialize;

use super::resources::ResourceUsage;
use super::{BurstRecovery, JamReport, NodeFaultReport};
use crate::checker::{Category, Finding};
use crate::load::arrivals::ARRIVALS_PER_FORWARD;
use crate::load::{Arrival, Outcome};
use lnquorum_testkit::clock::{Timestamp, to_milliseconds};
use lnquorum_testkit::cluster::{Process, Standby};

const MAX_LISTED_FINDING_COUNT: usize = 20;

/// The figures of one run. `docs/benchmark.md` defines the terms.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub passed: bool,
    pub channel_count: u32,
    pub witness_count: u8,
    pub changed_limits: toml::Table,
    pub node_balance_sat: u64,
    pub open_s: f64,
    pub setup_s: f64,
    pub arrival_count: usize,
    pub completed_count: usize,
    pub refused_count: usize,
    pub completed_forward_count: usize,
    pub completed_per_s: f64,
    pub update_count: u64,
    pub updates_per_s: f64,
    pub htlc_signatures_per_s: f64,
    pub latency_ms: Latency,
    pub forward_latency_ms: Latency,
    pub busiest_channel_latency_ms: Latency,
    pub other_channels_latency_ms: Latency,
    /// `None` for a workload without a burst.
    pub burst: Option<BurstRecovery>,
    /// `None` for a workload without the fault `jam`.
    pub jam: Option<JamReport>,
    /// The longest time of the load without a completed forward.
    pub outage_ms: f64,
    /// The channels whose peer has reconnected during the load, for any reason.
    pub reestablished_channel_count: usize,
    pub node_faults: Vec<NodeFaultReport>,
    pub resumptions: Vec<super::ResumptionReport>,
    pub released_held_forward_count: u64,
    pub failed_channel_count: usize,
    pub lost_update_count: u64,
    pub audit_violation_count: usize,
    pub unpunished_breach_count: usize,
    pub reconnect_ms: Option<f64>,
    pub catch_up_ms: Option<f64>,
    pub history_copy_ms: Option<f64>,
    pub force_close_ms: Option<f64>,
    pub penalty_ms: Option<f64>,
    pub audit_ms: Option<f64>,
    pub device_cpu_us_per_update: Option<f64>,
    pub device_peak_rss_mib: Option<f64>,
    pub device_cpu_us_per_arrival: Option<f64>,
    pub node_cpu_us_per_arrival: Option<f64>,
    pub voter_write_bytes_per_arrival: Option<f64>,
    pub node_write_bytes_per_arrival: Option<f64>,
    /// The longest time from a `replace` until an update quorum of the new roster votes.
    pub rotation_ms: Option<f64>,
    /// By process name; empty for a deployed cluster.
    pub processes: BTreeMap<String, ProcessReport>,
    /// The first findings of the history checker.
    pub findings: Vec<Finding>,
    /// `None` for a deployed cluster, whose devices are audited on their own hosts.
    pub audit: Option<AuditReport>,
}

/// What one process consumed.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ProcessReport {
    /// During the load; `None` if there was no update.
    pub cpu_us_per_update: Option<f64>,
    /// During the load, over the arrivals of completed forwards; `None` if there were none.
    pub cpu_us_per_arrival: Option<f64>,
    pub write_bytes_per_arrival: Option<f64>,
    /// At the rate of the load.
    pub written_mb_per_day: Option<f64>,
    /// Likewise, on a voter's shaped links.
    pub traffic_mb_per_day: Option<f64>,
    /// Since the process started, set-up included.
    pub peak_rss_mib: f64,
}

/// Nearest-rank percentiles in milliseconds; `None` without a completed arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Report {
    pub(super) fn add_arrivals(&mut self, arrivals: &[Arrival]) {
        self.arrival_count = arrivals.len();
        self.completed_count = arrivals.iter().filter_map(Arrival::get_latency).count();
        self.refused_count = self.arrival_count - self.completed_count;
        self.latency_ms = Latency::from_arrivals(arrivals);
        let is_busiest = |arrival: &&Arrival| arrival.channel == 0;
        self.busiest_channel_latency_ms =
            Latency::from_arrivals(arrivals.iter().filter(is_busiest));
        self.other_channels_latency_ms =
            Latency::from_arrivals(arrivals.iter().filter(|arrival| !is_busiest(arrival)));
    }

    /// `latencies` has one entry for each completed forward.
    pub(super) fn add_forwards(&mut self, latencies: Vec<Duration>, elapsed_s: f64) {
        self.completed_forward_count = latencies.len();
        self.completed_per_s = (latencies.len() * ARRIVALS_PER_FORWARD) as f64 / elapsed_s;
        self.forward_latency_ms = Latency::from_durations(latencies);
    }

    /// Requires `update_count` and `completed_forward_count` to be set. `duration` separates `before` from `after`.
    pub(super) fn add_usage(
        &mut self,
        before: &BTreeMap<Process, (String, ResourceUsage)>,
        after: &BTreeMap<Process, (String, ResourceUsage)>,
        duration: Duration,
        device_count: u8,
    ) {
        let select_max = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b).reduce(f64::max);
        let add = |a: Option<f64>, b: Option<f64>| a.into_iter().chain(b).reduce(|a, b| a + b);
        let divide = |total: f64, count: u64| (count > 0).then(|| (total / count as f64).round());
        let arrival_count = (self.completed_forward_count * ARRIVALS_PER_FORWARD) as u64;
        for (process, (name, usage)) in after {
            let earlier = before
                .get(process)
                .map(|(_, usage)| *usage)
                .unwrap_or_default();
            let cpu_us = usage.cpu_time.saturating_sub(earlier.cpu_time).as_micros() as f64;
            let write_bytes = (usage.write_bytes)
                .map(|bytes| bytes.saturating_sub(earlier.write_bytes.unwrap_or(0)));
            let traffic_bytes = (usage.traffic_bytes)
                .map(|bytes| bytes.saturating_sub(earlier.traffic_bytes.unwrap_or(0)));
            let to_mb_per_day =
                |bytes: u64| (bytes as f64 / 1e6 * 86_400.0 / duration.as_secs_f64()).round();
            let report = ProcessReport {
                written_mb_per_day: write_bytes.map(to_mb_per_day),
                traffic_mb_per_day: traffic_bytes.map(to_mb_per_day),
                cpu_us_per_update: divide(cpu_us, self.update_count),
                cpu_us_per_arrival: divide(cpu_us, arrival_count),
                write_bytes_per_arrival: write_bytes
                    .and_then(|bytes| divide(bytes as f64, arrival_count)),
                peak_rss_mib: (usage.peak_rss_kib as f64 / 102.4).round() / 10.0,
            };
            if matches!(process, Process::Voter(voter) if *voter < device_count) {
                self.device_cpu_us_per_update =
                    select_max(self.device_cpu_us_per_update, report.cpu_us_per_update);
                self.device_peak_rss_mib =
                    select_max(self.device_peak_rss_mib, Some(report.peak_rss_mib));
                self.device_cpu_us_per_arrival =
                    select_max(self.device_cpu_us_per_arrival, report.cpu_us_per_arrival);
            }
            if matches!(process, Process::Voter(_)) {
                self.voter_write_bytes_per_arrival = select_max(
                    self.voter_write_bytes_per_arrival,
                    report.write_bytes_per_arrival,
                );
            } else if [Process::Node, Standby::PROCESS].contains(process) {
                self.node_cpu_us_per_arrival =
                    add(self.node_cpu_us_per_arrival, report.cpu_us_per_arrival);
                self.node_write_bytes_per_arrival = add(
                    self.node_write_bytes_per_arrival,
                    report.write_bytes_per_arrival,
                );
            }
            self.processes.insert(name.clone(), report);
        }
    }

    pub(super) fn add_findings(&mut self, mut findings: Vec<Finding>) {
        for finding in &findings {
            match finding.category {
                Category::FailedChannel => self.failed_channel_count += 1,
                Category::LostUpdates(count) => self.lost_update_count += count,
                Category::Violation => self.audit_violation_count += 1,
                Category::UnpunishedBreach => self.unpunished_breach_count += 1,
            }
        }
        self.passed = findings.is_empty();
        findings.truncate(MAX_LISTED_FINDING_COUNT);
        self.findings = findings;
    }

    /// A voter that the audit could not read counts as a violation.
    pub(super) fn add_audit(&mut self, mut audit: AuditReport) {
        self.audit_violation_count += audit.finding_count as usize + audit.unread_voters.len();
        self.passed &= self.audit_violation_count == 0;
        audit.findings.truncate(MAX_LISTED_FINDING_COUNT);
        self.audit = Some(audit);
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(
            formatter,
            "Updates      {} ({:.0}/s)",
            self.update_count, self.updates_per_s
        )?;
        writeln!(
            formatter,
            "Arrivals     {} completed, {} refused",
            self.completed_count, self.refused_count
        )?;
        writeln!(
            formatter,
            "Goodput      {:.0} arrivals/s in {} forwards",
            self.completed_per_s, self.completed_forward_count
        )?;
        writeln!(formatter, "Forward      {}", self.forward_latency_ms)?;
        writeln!(formatter, "Latency      {}", self.latency_ms)?;
        writeln!(
            formatter,
            "  channel 0  {}",
            self.busiest_channel_latency_ms
        )?;
        writeln!(formatter, "  the others {}", self.other_channels_latency_ms)?;
        if let Some(burst) = &self.burst {
            writeln!(formatter, "  forwarded  {}", burst.forwarded_latency_ms)?;
            writeln!(
                formatter,
                "Burst        goodput {:.0} arrivals/s, longest wait {:.0} ms",
                burst.completed_per_s, burst.max_wait_ms
            )?;
        }
        for fault in &self.node_faults {
            writeln!(formatter, "Node fault   {fault}")?;
        }
        for resumption in &self.resumptions {
            writeln!(formatter, "Resumption   {resumption}")?;
        }
        for (label, time_ms) in [
            ("Recovery", self.burst.and_then(|burst| burst.recovery_ms)),
            ("Reconnect", self.reconnect_ms),
            ("Catch-up", self.catch_up_ms),
            ("Rotation", self.rotation_ms),
            ("History copy", self.history_copy_ms),
            ("Force close", self.force_close_ms),
            ("Penalty", self.penalty_ms),
        ] {
            if let Some(time_ms) = time_ms {
                writeln!(formatter, "{label:<12} {time_ms:.0} ms")?;
            }
        }
        if let (Some(cpu_us), Some(rss_mib)) =
            (self.device_cpu_us_per_update, self.device_peak_rss_mib)
        {
            writeln!(
                formatter,
                "Device       {cpu_us:.0} us of CPU per update, {rss_mib:.0} MiB at peak"
            )?;
        }
        if let Some(audit) = self.audit.as_ref().filter(|_| !self.passed) {
            writeln!(formatter, "{audit}")?;
        }
        for finding in &self.findings {
            writeln!(formatter, "{finding}")?;
        }
        write!(
            formatter,
            "{:<12} {} failed channels, {} lost updates, {} violations, {} unpunished breaches",
            if self.passed { "PASSED" } else { "FAILED" },
            self.failed_channel_count,
            self.lost_update_count,
            self.audit_violation_count,
            self.unpunished_breach_count
        )
    }
}

impl std::fmt::Display for Latency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max]
            .map(|value| value.map_or("-".into(), |value| format!("{value:.0}")));
        write!(
            formatter,
            "p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms, max {max} ms"
        )
    }
}

impl Latency {
    /// Summarizes the completed ones of `arrivals`.
    pub fn from_arrivals<'a>(arrivals: impl IntoIterator<Item = &'a Arrival>) -> Self {
        Self::from_durations(
            arrivals
                .into_iter()
                .filter_map(Arrival::get_latency)
                .collect(),
        )
    }

    fn from_durations(mut latencies: Vec<Duration>) -> Self {
        latencies.sort();
        let get_percentile = |per_mille: usize| {
            let rank = (latencies.len() * per_mille).div_ceil(1000);
            Some(to_milliseconds(latencies[rank.checked_sub(1)?]))
        };
        Self {
            p50: get_percentile(500),
            p99: get_percentile(990),
            p999: get_percentile(999),
            max: get_percentile(1000),
        }
    }
}

/// Writes one row per arrival. A refused arrival has an empty `latency_ms`.
pub fn write_arrivals(
    arrivals: &[Arrival],
    load_start: Timestamp,
    writer: impl Write,
) -> io::Result<()> {
    let mut writer = io::BufWriter::new(writer);
    writeln!(writer, "start_ms,channel,latency_ms,outcome")?;
    for Arrival {
        start,
        channel,
        outcome,
    } in arrivals
    {
        write!(
            writer,
            "{:.3},{channel},",
            to_milliseconds(start.duration_since(load_start))
        )?;
        match outcome {
            Outcome::Completed(latency) => {
                writeln!(writer, "{:.3},completed", to_milliseconds(*latency))?
            }
            Outcome::Refused | Outcome::Stuck => writeln!(writer, ",refused")?,
        }
    }
    writer.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_are_divided_by_the_arrivals_of_completed_forwards() {
        let build_usage = |factor: u64| {
            let processes = [Process::Voter(0), Process::Voter(1), Process::Node];
            let entries = (1..).zip(processes).map(|(weight, process)| {
                let usage = ResourceUsage {
                    cpu_time: Duration::from_millis(8 * weight * factor),
                    peak_rss_kib: 0,
                    traffic_bytes: Some(1000 * factor),
                    write_bytes: Some(80 * weight * factor),
                };
                (process, (weight.to_string(), usage))
            });
            entries.collect()
        };
        let mut report = Report::default();
        report.add_forwards(vec![Duration::from_millis(5); 2], 4.0);
        report.add_usage(&build_usage(1), &build_usage(2), Duration::from_secs(4), 1);
        assert_eq!(report.processes["1"].traffic_mb_per_day, Some(22.0));
        assert_eq!(report.completed_per_s, 2.0);
        assert_eq!(report.device_cpu_us_per_arrival, Some(1000.0));
        assert_eq!(report.node_cpu_us_per_arrival, Some(3000.0));
        assert_eq!(report.voter_write_bytes_per_arrival, Some(20.0));
        assert_eq!(report.node_write_bytes_per_arrival, Some(30.0));
    }

    #[test]
    fn percentiles_use_the_nearest_rank_of_completed_arrivals() {
        let outcomes =
            (1..=200).map(|latency_ms| Outcome::Completed(Duration::from_millis(latency_ms)));
        let arrivals: Vec<_> = (outcomes.chain([Outcome::Refused]))
            .map(|outcome| Arrival {
                start: Timestamp::default(),
                channel: 3,
                outcome,
            })
            .collect();
        let expected = Latency {
            p50: Some(100.0),
            p99: Some(198.0),
            p999: Some(200.0),
            max: Some(200.0),
        };
        assert_eq!(Latency::from_arrivals(&arrivals), expected);
        assert_eq!(Latency::from_arrivals(&arrivals[200..]), Latency::default());

        let mut csv = Vec::new();
        write_arrivals(&arrivals[199..], Timestamp::default(), &mut csv).unwrap();
        let expected =
            "start_ms,channel,latency_ms,outcome\n0.000,3,200.000,completed\n0.000,3,,refused\n";
        assert_eq!(String::from_utf8(csv).unwrap(), expected);
    }
}
