//! Several bitcoinds behind one transport.
//!
//! All requests go to one server. Another takes its place only if its chain is at least as high as the
//! last tip that the callers have seen, so a switch shows them no more than a restart of bitcoind does.

use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{ChainTip, RpcError, RpcTransport};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A server that answers is replaced once another has been higher for this long.
const MAX_LAG_DURATION: Duration = Duration::from_secs(10);
const PROBE_REQUEST: &str = r#"{"id":0,"method":"getblockchaininfo","params":[]}"#;

#[derive(Debug)]
pub(crate) struct ServerPool {
    shared: Arc<Shared>,
    /// The probes start with the first request, which has a runtime.
    probes_started: Once,
}

#[derive(Debug)]
struct Shared {
    /// Each with its URL.
    servers: Vec<(String, Arc<dyn RpcTransport>)>,
    selection: Mutex<Selection>,
    /// Publishes [`Selection::current`].
    current: watch::Sender<Option<usize>>,
}

/// Which server gets the requests. It has no I/O and no clock.
#[derive(Debug)]
struct Selection {
    servers: Vec<ServerState>,
    /// `None` until the first server has proved fit, or all have been probed.
    current: Option<usize>,
    /// The last tip from the current server.
    served_tip: Option<ChainTip>,
    lagging_since: Option<Instant>,
    switch_count: u64,
}

#[derive(Clone, Debug, Default)]
struct ServerState {
    is_probed: bool,
    /// `None` if the last probe has failed.
    tip: Option<ChainTip>,
    /// That of its last tip.
    network: Option<String>,
}

impl ServerPool {
    /// `servers` are in the order of preference.
    pub fn new(servers: Vec<(String, Arc<dyn RpcTransport>)>) -> Self {
        let selection = Selection {
            servers: vec![ServerState::default(); servers.len()],
            current: None,
            served_tip: None,
            lagging_since: None,
            switch_count: 0,
        };
        Self {
            shared: Arc::new(Shared {
                servers,
                selection: Mutex::new(selection),
                current: watch::Sender::new(None),
            }),
            probes_started: Once::new(),
        }
    }

    /// A failed request is not repeated on another server, because it may have had its effect.
    async fn send_request(&self, request: Vec<u8>) -> Result<Vec<u8>, RpcError> {
        self.probes_started.call_once(|| {
            for index in 0..self.shared.servers.len() {
                tokio::spawn(probe_server(Arc::downgrade(&self.shared), index));
            }
        });
        let mut current = self.shared.current.subscribe();
        let index = current
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|index| *index);
        let (index, is_tip_request) = (index.unwrap_or(0), request == PROBE_REQUEST.as_bytes());
        let (url, transport) = &self.shared.servers[index];
        let build_error = || RpcError::Unreachable(format!("{url} is replaced by another server"));
        let response = tokio::select! {
            biased;
            _ = current.changed() => return Err(build_error()),
            response = transport.exchange(request) => response?,
        };
        if is_tip_request {
            let mut selection = self.shared.selection.lock();
            if selection.current != Some(index) {
                return Err(build_error());
            }
            selection.record_served_tip(parse_tip(&response));
        }
        Ok(response)
    }
}

impl RpcTransport for ServerPool {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(self.send_request(request))
    }

    fn get_switch_count(&self) -> u64 {
        self.shared.selection.lock().switch_count
    }
}

impl Selection {
    fn record_served_tip(&mut self, tip: Option<ChainTip>) {
        if let Some(tip) = tip.filter(|tip| self.is_fit(tip)) {
            self.served_tip = Some(tip);
        }
    }

    fn record_probe(&mut self, index: usize, tip: Option<ChainTip>, now: Instant) {
        let server = &mut self.servers[index];
        server.network = (tip.as_ref().map(|tip| tip.network.clone())).or(server.network.take());
        (server.is_probed, server.tip) = (true, tip.clone());
        let Some(current) = self.current else {
            let is_complete = self.servers.iter().all(|server| server.is_probed);
            self.current = (self.find_height(0).map(|_| 0))
                .or(is_complete.then(|| self.find_highest_server().unwrap_or(0)));
            return;
        };
        let served_height =
            (self.served_tip.as_ref().filter(|tip| self.is_fit(tip))).map(|tip| tip.height);
        let current_height = self.find_height(current);
        if index == current && current_height > served_height {
            self.record_served_tip(tip);
        }
        let successor = self.find_highest_server().filter(|server| {
            let height = self.find_height(*server);
            height >= served_height && height > current_height
        });
        self.lagging_since = successor.and(self.lagging_since.or(Some(now)));
        let is_due = current_height.is_none()
            || (self.lagging_since).is_some_and(|since| now >= since + MAX_LAG_DURATION);
        if successor.is_some() && is_due {
            (self.current, self.lagging_since) = (successor, None);
            self.switch_count += 1;
        }
    }

    /// The first server that has ever answered defines the network.
    fn is_fit(&self, tip: &ChainTip) -> bool {
        let network = self
            .servers
            .iter()
            .find_map(|server| server.network.as_ref());
        !tip.is_initial_download && network == Some(&tip.network)
    }

    /// Returns the height of `server`, if it is fit.
    fn find_height(&self, server: usize) -> Option<u32> {
        let tip = self.servers[server].tip.as_ref()?;
        self.is_fit(tip).then_some(tip.height)
    }

    /// Returns the first of the highest fit servers.
    fn find_highest_server(&self) -> Option<usize> {
        (0..self.servers.len())
            .rev()
            .filter(|server| self.find_height(*server).is_some())
            .max_by_key(|server| self.find_height(*server))
    }
}

/// Runs until the pool is dropped.
async fn probe_server(pool: Weak<Shared>, index: usize) {
    while let Some(shared) = pool.upgrade() {
        let probe = shared.servers[index].1.exchange(PROBE_REQUEST.into());
        let response = timeout(PROBE_TIMEOUT, probe)
            .await
            .ok()
            .and_then(Result::ok);
        {
            let mut selection = shared.selection.lock();
            selection.record_probe(
                index,
                response.as_deref().and_then(parse_tip),
                Instant::now(),
            );
            let (previous, next) = (*shared.current.borrow(), selection.current);
            if let Some(server) = next.filter(|_| next != previous) {
                shared.current.send_replace(next);
                if (previous, server) != (None, 0) {
                    let url = &shared.servers[server].0;
                    tracing::warn!(
                        url,
                        "switching to this bitcoind, because the previous one fails or lags"
                    );
                }
            }
        }
        drop(shared);
        sleep(PROBE_INTERVAL).await;
    }
}

fn parse_tip(response: &[u8]) -> Option<ChainTip> {
    #[derive(Deserialize)]
    struct TipResponse {
        result: ChainTip,
    }
    let response: TipResponse = serde_json::from_slice(response).ok()?;
    Some(response.result)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::RpcClient;

    #[derive(Clone, Copy, Debug)]
    enum Behavior {
        Down,
        Hanging,
        AtHeight(u32),
        InitialDownload,
        OtherNetwork,
    }
    use Behavior::*;

    #[derive(Debug)]
    struct Server(Mutex<Behavior>);

    impl RpcTransport for Server {
        fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
            let behavior = *self.0.lock();
            let height = match behavior {
                Down => return Box::pin(async { Err(RpcError::Unreachable("down".into())) }),
                Hanging => return Box::pin(std::future::pending()),
                AtHeight(height) => height,
                InitialDownload | OtherNetwork => 1000,
            };
            let tip = json!({
                "blocks": height,
                "bestblockhash": "00".repeat(32),
                "time": 0,
                "initialblockdownload": matches!(behavior, InitialDownload),
                "chain": if matches!(behavior, OtherNetwork) { "test" } else { "main" },
            });
            Box::pin(async move { Ok(json!({"result": tip}).to_string().into()) })
        }
    }

    fn create_client<const N: usize>(behaviors: [Behavior; N]) -> (RpcClient, [Arc<Server>; N]) {
        let servers = behaviors.map(|behavior| Arc::new(Server(Mutex::new(behavior))));
        let transports = servers
            .iter()
            .map(|server| (String::new(), server.clone() as _));
        let pool = ServerPool::new(transports.collect());
        (RpcClient::with_transport(Arc::new(pool)), servers)
    }

    async fn read_height_after(rpc: &RpcClient, delay_s: u64) -> Option<u32> {
        sleep(Duration::from_secs(delay_s)).await;
        rpc.get_tip().await.ok().map(|tip| tip.height)
    }

    #[tokio::test(start_paused = true)]
    async fn lagging_server_answers_only_once_it_has_the_last_served_height() {
        let (rpc, [first, second]) = create_client([AtHeight(100), AtHeight(100)]);
        assert_eq!(read_height_after(&rpc, 0).await, Some(100));
        // No probe sees this block.
        *first.0.lock() = AtHeight(101);
        assert_eq!(rpc.get_tip().await.unwrap().height, 101);
        *first.0.lock() = Down;
        assert_eq!(read_height_after(&rpc, 600).await, None);
        *second.0.lock() = AtHeight(101);
        assert_eq!(read_height_after(&rpc, 2).await, Some(101));
        *first.0.lock() = AtHeight(100);
        assert_eq!(read_height_after(&rpc, 600).await, Some(101));
        assert_eq!(rpc.get_switch_count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn first_request_goes_to_the_highest_fit_server_if_the_first_is_not_fit() {
        for first in [Down, Hanging, InitialDownload] {
            let (rpc, _) = create_client([first, AtHeight(7), OtherNetwork, AtHeight(8)]);
            assert_eq!(read_height_after(&rpc, 0).await, Some(8), "{first:?}");
        }
        let (rpc, _) = create_client([Down, Down]);
        assert_eq!(read_height_after(&rpc, 0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn unfit_fallbacks_delay_nothing_and_never_answer() {
        let (rpc, [first, ..]) =
            create_client([AtHeight(5), Hanging, OtherNetwork, InitialDownload]);
        let started_at = Instant::now();
        assert_eq!(read_height_after(&rpc, 0).await, Some(5));
        assert_eq!(started_at.elapsed(), Duration::ZERO);
        *first.0.lock() = Down;
        assert_eq!(read_height_after(&rpc, 600).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn switch_ends_the_requests_to_a_hanging_server() {
        let (rpc, [first, _]) = create_client([AtHeight(5), AtHeight(5)]);
        assert_eq!(read_height_after(&rpc, 0).await, Some(5));
        *first.0.lock() = Hanging;
        let started_at = Instant::now();
        assert_eq!(read_height_after(&rpc, 0).await, None);
        assert!(started_at.elapsed() <= PROBE_INTERVAL + PROBE_TIMEOUT);
        assert_eq!(read_height_after(&rpc, 0).await, Some(5));
    }

    #[tokio::test(start_paused = true)]
    async fn server_without_new_blocks_is_replaced_after_10_s() {
        let (rpc, [_, second]) = create_client([AtHeight(5), AtHeight(5)]);
        assert_eq!(read_height_after(&rpc, 0).await, Some(5));
        *second.0.lock() = AtHeight(6);
        assert_eq!(read_height_after(&rpc, 9).await, Some(5));
        assert_eq!(read_height_after(&rpc, 3).await, Some(6));
    }
}
