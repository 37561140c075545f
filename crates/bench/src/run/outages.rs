//! How long no forward completed, over the load and after each `node_fault`.

use std::ops::Range;
use std::time::Duration;

use lnquorum_testkit::clock::{Timestamp, to_milliseconds};
use serde::Serialize;

use crate::load::History;
use crate::workload::{FaultKind, Workload};

/// What one `node_fault` has cost, until the next one or the end of the load.
#[derive(Clone, Debug, Serialize)]
pub struct NodeFaultReport {
    pub fault: String,
    pub at_s: f64,
    pub outage_ms: f64,
    /// The forwards that were scheduled in that time, and did not complete.
    pub refused_forward_count: usize,
    /// The received HTLCs that the node failed in that time without forwarding them.
    pub failed_htlc_count: usize,
}

/// Returns the longest time in `period` without a completed forward.
pub(super) fn measure_outage_ms(history: &History, period: Range<Timestamp>) -> f64 {
    let ends = (history.forwards.iter()).filter_map(|forward| history.find_forward_end(forward));
    let mut times = Vec::from_iter(ends.filter(|time| period.contains(time)));
    times.extend([period.start, period.end]);
    times.sort();
    let gaps = times.windows(2).map(|pair| pair[1].duration_since(pair[0]));
    to_milliseconds(gaps.max().unwrap_or_default())
}

pub(super) fn report_node_faults(
    history: &History,
    workload: &Workload,
    start: Timestamp,
) -> Vec<NodeFaultReport> {
    let faults = workload.faults.iter();
    let mut faults =
        Vec::from_iter(faults.filter(|fault| matches!(fault.kind, FaultKind::NodeFault(_))));
    faults.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
    let ends_s = (faults.iter().skip(1).map(|next| next.at_s)).chain([workload.duration_s]);
    let reports = faults.iter().zip(ends_s).map(|(fault, end_s)| {
        let period =
            start + Duration::from_secs_f64(fault.at_s)..start + Duration::from_secs_f64(end_s);
        let is_in_period =
            |time: Option<Timestamp>| time.is_some_and(|time| period.contains(&time));
        NodeFaultReport {
            fault: fault.kind.to_string(),
            at_s: fault.at_s,
            outage_ms: measure_outage_ms(history, period.clone()),
            refused_forward_count: (history.forwards.iter())
                .filter(|forward| is_in_period(forward.scheduled_at))
                .filter(|forward| history.find_forward_end(forward).is_none())
                .count(),
            failed_htlc_count: (history.forwards.iter())
                .filter(|forward| is_in_period(forward.find_fail_back_time()))
                .count(),
        }
    });
    reports.collect()
}

impl std::fmt::Display for NodeFaultReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} at {} s: outage {:.0} ms, {} refused forwards, {} failed HTLCs",
            self.fault,
            self.at_s,
            self.outage_ms,
            self.refused_forward_count,
            self.failed_htlc_count
        )
    }
}
