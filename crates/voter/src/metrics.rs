//! Prometheus metrics.

use std::sync::Arc;

use lnquorum_protocol::spend::{AT_OWN_ESTIMATE, CLOSED_CHANNEL};
use lnquorum_protocol::{Dormancy, Missing, Refusal, Response, Rule};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::service::Service;

type LabeledCounter = Family<[(&'static str, &'static str); 1], Counter>;

/// The metrics that are updated as events occur. The others are computed at each scrape.
pub(crate) struct Metrics {
    pub commit_duration: Histogram,
    pub connections: Gauge,
    pub refused_connections: Counter,
    pub clock_jumps: Counter,
    requests: Counter,
    refusals: LabeledCounter,
    policy_refusals: LabeledCounter,
    sign_check_refusals: LabeledCounter,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let [policy_refusals, sign_check_refusals] = [(); 2].map(|()| LabeledCounter::default());
        // `increase()` misses the first event of a series that did not exist before.
        for rule in Rule::ALL {
            drop(policy_refusals.get_or_create(&[("rule", rule.name())]));
            drop(sign_check_refusals.get_or_create(&[("rule", rule.name())]));
        }
        Self {
            commit_duration: Histogram::new(exponential_buckets(0.000_25, 2.0, 14)),
            connections: Gauge::default(),
            refused_connections: Counter::default(),
            clock_jumps: Counter::default(),
            requests: Counter::default(),
            refusals: LabeledCounter::default(),
            policy_refusals,
            sign_check_refusals,
        }
    }

    /// Counts `response`, and logs it if it is a policy refusal.
    pub(crate) fn count_response(&self, response: &Response) {
        self.requests.inc();
        let Response::Refused(refusal) = response else {
            return;
        };
        self.refusals
            .get_or_create(&[("reason", get_reason_label(refusal))])
            .inc();
        match refusal {
            // All devices can see the block with a commitment before an honest node does.
            Refusal::Policy(violation)
                if violation.rule == Rule::ClaimFee && violation.actual == CLOSED_CHANNEL =>
            {
                tracing::debug!(%refusal, "refused a late anchor spend");
            }
            Refusal::Policy(violation) | Refusal::SignCheck { violation, .. } => {
                let (rule, limit, actual) =
                    (violation.rule.name(), &violation.limit, &violation.actual);
                let counter = match depends_on_own_view(refusal) {
                    true => &self.sign_check_refusals,
                    false => &self.policy_refusals,
                };
                counter.get_or_create(&[("rule", rule)]).inc();
                tracing::warn!(rule, limit, actual, "refused by policy");
            }
            _ => tracing::debug!(%refusal, "refused"),
        }
    }
}

/// Tells whether `refusal` follows from this voter's clock, ledger view or copy of another slot. An
/// honest node gets such refusals from a voter that lags, or that a request reaches late.
fn depends_on_own_view(refusal: &Refusal) -> bool {
    match refusal {
        Refusal::Policy(violation) if violation.rule == Rule::ClaimFee => {
            violation.limit.ends_with(AT_OWN_ESTIMATE)
        }
        // After an upgrade, the node asks every voter whether it has stored such a step.
        Refusal::Policy(violation) if violation.rule == Rule::FeeReserve => {
            violation.actual.starts_with("UpdateLegacyAllowances")
        }
        Refusal::Policy(violation) => matches!(
            violation.rule,
            Rule::FundingConfirmed
                | Rule::DailyFeeLimit
                | Rule::ConsoleApproval
                | Rule::SettingsVersion
                | Rule::ExpiryMargin
        ),
        other => matches!(other, Refusal::SignCheck { .. }),
    }
}

/// Serves `/metrics` on `listener`, until the future is dropped.
pub(crate) async fn serve_metrics(service: Arc<Service>, listener: TcpListener) {
    lnquorum_metrics::serve_metrics(listener, move |registry| {
        register_metrics(&service, registry)
    })
    .await;
}

fn register_metrics(service: &Service, registry: &mut Registry) {
    let metrics = &service.metrics;
    registry.register("requests", "Requests answered", metrics.requests.clone());
    registry.register("refusals", "Requests refused", metrics.refusals.clone());
    registry.register(
        "policy_refusals",
        "Requests refused by a rule",
        metrics.policy_refusals.clone(),
    );
    registry.register(
        "sign_check_refusals",
        "Requests refused by a rule that depends on the time or the ledger",
        metrics.sign_check_refusals.clone(),
    );
    registry.register(
        "commit_duration_seconds",
        "Durable writes",
        metrics.commit_duration.clone(),
    );
    registry.register(
        "connections",
        "Authenticated connections",
        metrics.connections.clone(),
    );
    registry.register(
        "refused_connections",
        "Failed handshakes",
        metrics.refused_connections.clone(),
    );
    registry.register(
        "clock_jumps",
        "Suspends and clock jumps",
        metrics.clock_jumps.clone(),
    );
    for (name, help, value) in compute_gauges(service) {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
    }
}

fn compute_gauges(service: &Service) -> Vec<(&'static str, &'static str, Option<u64>)> {
    let (voter, status) = (&service.voter, service.voter.get_status(&service.ledger));
    let quorums = voter.cluster().quorums();
    let is_ready = status.reporters.is_none() && status.freeze.is_none() && !status.is_sealed;
    let overview = voter.compute_overview(&service.ledger, service.read_time_s());
    let history = service.store.get_history_progress();
    let is_dormant = voter.get_dormancy(Some(service.read_time_s())) == Dormancy::Allowed;
    vec![
        (
            "dormant",
            "1 if the voter has `dormant = true` and the node does not need it",
            Some(is_dormant.into()),
        ),
        (
            "ready",
            "1 if the voter has caught up and is neither frozen nor sealed",
            Some(is_ready.into()),
        ),
        (
            "lost_state",
            "1 if the voter has lost its store and has not caught up since",
            Some(status.has_lost_state.into()),
        ),
        (
            "threshold",
            "Devices that a signature needs",
            Some(voter.cluster().threshold().k().into()),
        ),
        (
            "update_quorum",
            "Votes that an update needs",
            Some(quorums.update as u64),
        ),
        (
            "close_quorum",
            "Votes that a force close needs",
            Some(quorums.close as u64),
        ),
        (
            "certified_steps",
            "Certified steps over all channels",
            Some(status.step_count),
        ),
        (
            "archived_slots",
            "Resolved channels whose state is on disk only",
            Some(voter.count_archived_states() as u64),
        ),
        (
            "free_slots",
            "Key slots below max_slot_count that are unreserved",
            Some(overview.free_slot_count),
        ),
        (
            "open_channels",
            "Channels with an unspent funding output",
            Some(overview.channels.open_channel_count),
        ),
        (
            "pending_htlcs",
            "HTLCs on those channels",
            Some(overview.channels.pending_htlc_count),
        ),
        (
            "settings_version",
            "Amendments recorded",
            Some(status.settings_version.into()),
        ),
        (
            "ledger_fresh",
            "1 if the ledger view is current",
            Some(status.ledger_height.is_some().into()),
        ),
        (
            "ledger_height",
            "Height of the ledger view",
            status.ledger_height.map(u64::from),
        ),
        (
            "nearest_htlc_expiry_height",
            "Lowest HTLC expiry on an unspent channel",
            (overview.channels.nearest_htlc_expiry.map(u64::from)).filter(|_| !is_dormant),
        ),
        (
            "history_stored_secrets",
            "Peer secrets on this disk",
            Some(history.stored_count),
        ),
        (
            "history_missing_secrets",
            "Peer secrets that remain to be copied",
            Some(history.missing_count),
        ),
        (
            "history_pruned_secrets",
            "Peer secrets that this disk has dropped",
            Some(history.pruned_count),
        ),
        (
            "history_prunable_slots",
            "Channels with secrets that wait for the other devices' statements to be pruned",
            Some(crate::history::list_prunable_ends(service).len() as u64),
        ),
        (
            "history_corruptions",
            "Damaged history pages found since the start",
            Some(history.corruption_count),
        ),
    ]
}

fn get_reason_label(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::NotYet(Missing::Reports) => "starting",
        Refusal::NotYet(Missing::Ledger) => "ledger",
        Refusal::NotYet(_) => "behind",
        Refusal::Policy(_) => "policy",
        Refusal::SignCheck { .. } => "sign_check",
        Refusal::Superseded(_) => "superseded",
        Refusal::Conflict => "conflict",
        Refusal::Closing { .. } | Refusal::NeedsBallot => "closing",
        Refusal::UnknownNonce => "unknown_nonce",
        Refusal::Frozen => "frozen",
        Refusal::Unauthorized => "unauthorized",
        Refusal::Invalid(_) => "invalid",
        Refusal::TooLarge { .. } => "too_large",
        Refusal::Fenced => "fenced",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_that_an_upgrade_or_an_amendment_overtakes_is_no_policy_refusal() {
        for (rule, actual, expected_count) in [
            (Rule::FeeReserve, "UpdateLegacyAllowances in a new step", 0),
            (Rule::SettingsVersion, "600", 0),
            (Rule::FeeReserve, "a new entry", 1),
        ] {
            let metrics = Metrics::new();
            metrics.count_response(&Response::Refused(rule.build_violation("", actual).into()));
            let counter = metrics
                .policy_refusals
                .get_or_create(&[("rule", rule.name())]);
            assert_eq!(counter.get(), expected_count, "{actual}");
        }
    }

    #[test]
    fn claim_fee_refusal_of_an_honest_node_is_no_policy_refusal() {
        let estimated_limit = format!("fee_sat at most 1 {AT_OWN_ESTIMATE}");
        for (limit, actual, expected_counts) in [
            ("an unconfirmed commitment", CLOSED_CHANNEL, [0, 0]),
            (&estimated_limit, "2", [0, 1]),
            ("fee_sat at most 1", "2", [1, 0]),
        ] {
            let (metrics, rule) = (Metrics::new(), Rule::ClaimFee);
            metrics.count_response(&Response::Refused(
                rule.build_violation(limit, actual).into(),
            ));
            let counts = [&metrics.policy_refusals, &metrics.sign_check_refusals]
                .map(|counter| counter.get_or_create(&[("rule", rule.name())]).get());
            assert_eq!(counts, expected_counts, "{limit}");
        }
    }
}
