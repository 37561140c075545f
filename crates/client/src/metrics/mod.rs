//! The Prometheus metrics of a node, a gateway or a watchtower.

pub(crate) mod activity;
mod gauges;

use std::io;
use std::sync::Arc;

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_setup::{CoordinatorDirectory, KeyNames};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::Client;

impl Client {
    /// Serves `/metrics` until the client stops, if the configuration in `directory` has
    /// `metrics_listen`. `ledger` must track the fee reserve and the channels' funding outputs.
    pub async fn start_exporter(
        &self,
        directory: &CoordinatorDirectory,
        ledger: Arc<dyn LedgerView>,
    ) -> io::Result<()> {
        let Some(listener) = Self::bind_exporter(directory).await? else {
            return Ok(());
        };
        let names = directory.load_key_names().map_err(io::Error::other)?;
        self.spawn(|client| {
            lnquorum_metrics::serve_metrics(listener, move |registry| {
                client.register_metrics(registry, &names, &*ledger)
            })
        });
        Ok(())
    }

    /// Listens on the `metrics_listen` of `directory`, if it has one.
    pub async fn bind_exporter(directory: &CoordinatorDirectory) -> io::Result<Option<TcpListener>> {
        let Some(address) = directory.config.metrics_listen else {
            return Ok(None);
        };
        TcpListener::bind(address).await.map(Some).map_err(|error| {
            io::Error::new(error.kind(), format!("metrics_listen {address}: {error}"))
        })
    }

    /// Adds the current values of the client's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry, names: &KeyNames, ledger: &dyn LedgerView) {
        let coordinator = registry.sub_registry_with_prefix("coordinator");
        let health = self.get_health();
        self.register_voters(coordinator, &health);
        self.register_ledger(coordinator, ledger);
        self.register_watchtowers(coordinator, names, ledger.get_height());
        if self.shared.log.is_some() {
            let node = registry.sub_registry_with_prefix("node");
            self.register_node(node, &health);
            self.shared.activity.register_metrics(node);
        }
    }
}
