//! `/metrics` and `/active` of a host with the table `[failover]`, in every role.

use std::sync::Arc;

use lnquorum_client::Client;
use lnquorum_ledger::ChainTracker;
use lnquorum_setup::KeyNames;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::{HostState, HostStatus, ProcessState, Role};

/// Adds the metrics of `client` once it is open.
pub(crate) async fn serve_exporter(
    listener: TcpListener,
    process: ProcessState,
    client: watch::Receiver<Option<Client>>,
    names: KeyNames,
    chain_tracker: ChainTracker,
) {
    let active_client = client.clone();
    let is_active = move || {
        active_client
            .borrow()
            .as_ref()
            .is_some_and(Client::is_available)
    };
    let register_metrics = move |registry: &mut Registry| {
        let status = process.update_election(|election, now| HostStatus::new(election, now));
        register_status(registry.sub_registry_with_prefix("failover"), status);
        let client = client.borrow().clone();
        if let Some(client) = client {
            client.register_metrics(registry, &names, &chain_tracker);
        }
    };
    lnquorum_metrics::serve_endpoints(listener, register_metrics, Some(Arc::new(is_active))).await;
}

fn register_status(registry: &mut Registry, status: HostStatus) {
    let (own, other) = (status.this_host, status.other_host);
    for (name, help, value) in [
        (
            "active",
            "1 if this host's process holds an epoch",
            matches!(own.role, Role::Active | Role::Yielding),
        ),
        (
            "degraded",
            "1 if this host's disk or bitcoind does not work",
            own.degradation.is_some(),
        ),
        (
            "link_up",
            "1 if the hosts exchange messages",
            other.is_some(),
        ),
        (
            "standby_ready",
            "1 if either host is a standby that is ready for a handover",
            own.is_ready() || other.is_some_and(HostState::is_ready),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(value)));
    }
    registry.register(
        "timeout_seconds",
        "The time without progress after which the standby claims, with any backoff",
        ConstGauge::new(status.timeout_ms as f64 / 1000.0),
    );
}
