//! The Prometheus metrics of a node, a gateway or a watchtower.

pub(crate) mod activity;
mod gauges;

use std::io;
use std::sync::Arc;

use lnquorum_metrics::{ActivityCheck, serve_endpoints};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_setup::{CoordinatorDirectory, KeyNames};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::Client;

impl Client {
    /// Serves `/metrics`, and with a log `/active`, until the client stops, if the configuration in `directory` has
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
            let availability = client.subscribe_availability();
            let is_active: ActivityCheck = Arc::new(move || *availability.borrow());
            let is_active = client.shared.log.is_some().then_some(is_active);
            let register_metrics =
                move |registry: &mut Registry| client.register_metrics(registry, &names, &*ledger);
            serve_endpoints(listener, register_metrics, is_active)
        });
        Ok(())
    }

    /// Listens on the `metrics_listen` of `directory`, if it has one.
    pub async fn bind_exporter(
        directory: &CoordinatorDirectory,
    ) -> io::Result<Option<TcpListener>> {
        let Some(address) = directory.config.metrics_listen else {
            return Ok(None);
        };
        TcpListener::bind(address).await.map(Some).map_err(|error| {
            io::Error::new(error.kind(), format!("metrics_listen {address}: {error}"))
        })
    }

    /// Adds the gauges that `read_gauges` returns at each scrape, each a name after `lnquorum_node_`
    /// with its help text and its value. Only the first call has an effect.
    pub fn set_node_gauges(
        &self,
        read_gauges: impl Fn() -> Vec<(&'static str, &'static str, i64)> + Send + Sync + 'static,
    ) {
        (self.shared.activity.node_gauges).get_or_init(|| Box::new(read_gauges));
    }

    /// Adds the current values of the client's metrics to `registry`.
    pub fn register_metrics(
        &self,
        registry: &mut Registry,
        names: &KeyNames,
        ledger: &dyn LedgerView,
    ) {
        let coordinator = registry.sub_registry_with_prefix("coordinator");
        let health = self.get_health();
        self.register_voters(coordinator, &health);
        self.register_ledger(coordinator, ledger);
        self.register_watchtowers(coordinator, names, ledger.get_height());
        if self.shared.log.is_some() {
            let node = registry.sub_registry_with_prefix("node");
            self.register_node(node, &health, ledger);
            self.shared.activity.register_metrics(node);
        }
    }
}
