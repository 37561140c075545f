//! The Prometheus metrics of a node, a gateway or a watchtower.

pub(crate) mod activity;
mod gauges;

use std::io;
use std::sync::Arc;

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_setup::CoordinatorDirectory;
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
        let Some(address) = directory.config.metrics_listen else {
            return Ok(());
        };
        let listener = TcpListener::bind(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("metrics_listen {address}: {error}"))
        })?;
        let names = directory.load_key_names().map_err(io::Error::other)?;
        self.spawn(|client| {
            lnquorum_metrics::serve_metrics(listener, move |registry| {
                let coordinator = registry.sub_registry_with_prefix("coordinator");
                let health = client.get_health();
                client.register_voters(coordinator, &health);
                client.register_ledger(coordinator, &*ledger);
                client.register_watchtowers(coordinator, &names, ledger.get_height());
                if client.shared.log.is_some() {
                    let node = registry.sub_registry_with_prefix("node");
                    client.register_node(node, &health);
                    client.shared.activity.register_metrics(node);
                }
            })
        });
        Ok(())
    }
}
