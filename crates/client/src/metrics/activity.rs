//! The metrics that are updated as steps are certified and forwards end, and the log of refusals.

use std::sync::OnceLock;
use std::time::Duration;

use lnquorum_protocol::{Backing, Effects, Slot};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::{Client, HtlcRefusal, RefusalScope};

/// Each reason is logged at most once in this period, and counts as recent for as long.
const REFUSAL_PERIOD: Duration = Duration::from_secs(60);

type GaugeReader = dyn Fn() -> Vec<(&'static str, &'static str, i64)> + Send + Sync;

pub(crate) struct Activity {
    pub(super) node_gauges: OnceLock<Box<GaugeReader>>,
    fee_income_msat: Counter,
    step_duration: Histogram,
    fulfilled_forwards: Counter,
    failed_forwards: Counter,
    /// By the discriminant of the reason.
    refusals: Mutex<[RefusalRecord; HtlcRefusal::ALL.len()]>,
}

#[derive(Clone, Copy, Default)]
struct RefusalRecord {
    count: u64,
    unlogged_count: u64,
    refused_at: Option<Instant>,
    logged_at: Option<Instant>,
}

impl Client {
    /// Counts a forward that the channel of `slot` does not pass on, and logs it, at most once a
    /// minute for each `reason`. The client itself counts the forwards that it has offered.
    pub fn record_refused_forward(&self, slot: Slot, reason: HtlcRefusal) {
        let refusals = &self.shared.activity.refusals;
        let count = refusals.lock()[reason as usize].count_refusal(Instant::now());
        let name = reason.name();
        match (count, reason.get_scope()) {
            (None, _) => tracing::debug!(slot, reason = name, "refused a forward: {reason}"),
            (Some(count), RefusalScope::PaymentCircuit) => {
                tracing::info!(slot, reason = name, count, "refused a forward: {reason}")
            }
            (Some(count), _) => {
                let remedy = reason.get_remedy();
                tracing::warn!(
                    slot,
                    reason = name,
                    count,
                    "refused a forward: {reason}; {remedy}"
                )
            }
        }
    }

    /// Records a step of `slot` that took `duration` to certify, and the forwards that it ends.
    pub(crate) fn record_step(&self, slot: Slot, effects: &Effects, duration: Duration) {
        let activity = &self.shared.activity;
        activity.step_duration.observe(duration.as_secs_f64());
        for live in &effects.finished_htlcs {
            if let Some(circuit) = live.get_circuit().filter(|_| live.is_fulfilled()) {
                let fee_msat = live.htlc.amount_msat.saturating_sub(circuit.amount_msat);
                activity.fee_income_msat.inc_by(fee_msat);
            }
            if !matches!(live.get_backing(), Some((_, Backing::Forward(_)))) {
                continue;
            }
            if live.is_fulfilled() {
                activity.fulfilled_forwards.inc();
            } else if live.removal.is_some() {
                activity.failed_forwards.inc();
            } else {
                self.record_refused_forward(slot, HtlcRefusal::SignCheck);
            }
        }
    }
}

impl Activity {
    pub fn new() -> Self {
        Self {
            node_gauges: OnceLock::new(),
            fee_income_msat: Counter::default(),
            step_duration: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            fulfilled_forwards: Counter::default(),
            failed_forwards: Counter::default(),
            refusals: Mutex::default(),
        }
    }

    /// Lists the reasons for which a forward was refused in the last minute.
    pub fn list_recent_refusals(&self, now: Instant) -> Vec<HtlcRefusal> {
        let records = *self.refusals.lock();
        (HtlcRefusal::ALL.iter().copied())
            .filter(|reason| is_recent(records[*reason as usize].refused_at, now))
            .collect()
    }

    pub(super) fn register_metrics(&self, registry: &mut Registry) {
        let forwards = Family::<[(&'static str, &'static str); 2], Counter>::default();
        let add_series = |outcome, reason, count| {
            (forwards.get_or_create(&[("outcome", outcome), ("reason", reason)])).inc_by(count);
        };
        add_series("fulfilled", "", self.fulfilled_forwards.get());
        add_series("failed", "downstream", self.failed_forwards.get());
        let records = *self.refusals.lock();
        for (reason, record) in HtlcRefusal::ALL.iter().zip(records) {
            let outcome = match reason.get_scope() {
                RefusalScope::Outage | RefusalScope::Limit => "refused",
                RefusalScope::PaymentCircuit => "unroutable",
            };
            add_series(outcome, reason.name(), record.count);
        }
        registry.register("forwards", "Forwards that ended off chain", forwards);
        registry.register(
            "fee_income_msat",
            "Routing fees of the forwards that were fulfilled off chain",
            self.fee_income_msat.clone(),
        );
        for (name, help, value) in self.node_gauges.get().map_or_else(Vec::new, |read| read()) {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register(
            "step_duration_seconds",
            "Time from a step's submission to its certificate",
            self.step_duration.clone(),
        );
    }
}

impl RefusalRecord {
    /// Returns the number of refusals since the last log line, if another line is due at `now`.
    fn count_refusal(&mut self, now: Instant) -> Option<u64> {
        self.count += 1;
        self.unlogged_count += 1;
        self.refused_at = Some(now);
        (!is_recent(self.logged_at, now)).then(|| {
            self.logged_at = Some(now);
            std::mem::take(&mut self.unlogged_count)
        })
    }
}

fn is_recent(time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now - time < REFUSAL_PERIOD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_are_logged_once_a_minute_with_their_count() {
        let (mut record, start) = (RefusalRecord::default(), Instant::now());
        let counts = [0, 1, 59, 60, 61, 500]
            .map(|time_s| record.count_refusal(start + Duration::from_secs(time_s)));
        assert_eq!(counts, [Some(1), None, None, Some(3), None, Some(2)]);
        assert_eq!(record.count, 6);
    }
}
