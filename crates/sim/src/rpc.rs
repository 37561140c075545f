//! The links between a process and the ledger, which carry the real JSON-RPC.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lnquorum_ledger::{
    ChainTracker, ChainTrackerConfig, LightConfig, RpcClient, RpcError, RpcTransport,
};
use lnquorum_protocol::VoterIndex;
use lnquorum_protocol::spend::Account;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::broadcasts::{Broadcasts, list_submissions};
use super::simulation::Simulation;
use lnquorum_testkit::ledger::{Behavior, Ledger};

const RPC_DELAY: Duration = Duration::from_millis(1);
const SLOW_CALL_INTERVAL: Duration = Duration::from_millis(500);

/// A host with its own bitcoind, which outlasts the host's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LedgerHost {
    Voter(VoterIndex),
    Node(usize),
    Watchtower(usize),
    Recovery,
    /// That of a workload's peers, which has the default configuration.
    Peers,
}

/// What is wrong with one bitcoind. An empty `method` selects every call.
#[derive(Clone)]
pub(super) enum BitcoindFault {
    /// It gets no block and no transaction, and serves this copy of the ledger.
    Lagging(Ledger),
    Slow {
        method: &'static str,
        delay: Duration,
    },
    /// Each call of these methods gets an error.
    Disabled(Vec<&'static str>),
    Failing {
        method: &'static str,
        probability: f64,
        /// Whether the call runs and its response is lost. Otherwise it gets an error.
        takes_effect: bool,
    },
}

pub(super) type BitcoindFaults = Arc<Mutex<BTreeMap<LedgerHost, BitcoindFault>>>;

struct LedgerLink {
    ledger: Ledger,
    host: Option<LedgerHost>,
    faults: BitcoindFaults,
    broadcasts: Broadcasts,
    activity: Arc<Notify>,
    process: CancellationToken,
    /// The probability that a request is lost, and again that its response is.
    loss_probability: Arc<Mutex<f64>>,
    rng: Mutex<StdRng>,
}

impl Simulation {
    /// Returns a client that loses no call, for the peers.
    pub fn connect_ledger_reliably(&self) -> RpcClient {
        let host = self.plan.is_workload.then_some(LedgerHost::Peers);
        self.connect_with_loss(host, &self.stopped, Arc::default())
    }

    /// Starts the ledger view of a process on `host`. Its calls never end once `process` is cancelled.
    pub fn start_chain_tracker(
        &self,
        host: Option<LedgerHost>,
        process: &CancellationToken,
    ) -> ChainTracker {
        let rpc = self.connect_with_loss(host, process, self.rpc_loss_probability.clone());
        let config = ChainTrackerConfig::for_accounts(&self.keys.cluster, &Account::ALL);
        ChainTracker::start(rpc, config)
    }

    /// Starts the ledger view of a light voter, which keeps nothing across a crash.
    pub fn start_light_chain_tracker(&self) -> ChainTracker {
        let cluster = &self.keys.cluster;
        let light = LightConfig::for_cluster(cluster, self.get_rng().random());
        let light = LightConfig {
            is_deterministic: true,
            ..light.expect("a run with light voters has a checkpoint")
        };
        ChainTracker::start_light(
            light,
            ChainTrackerConfig::for_accounts(cluster, &Account::ALL),
        )
    }

    fn connect_with_loss(
        &self,
        host: Option<LedgerHost>,
        process: &CancellationToken,
        loss_probability: Arc<Mutex<f64>>,
    ) -> RpcClient {
        RpcClient::with_transport(Arc::new(LedgerLink {
            ledger: self.ledger.clone(),
            host,
            faults: self.bitcoind_faults.clone(),
            broadcasts: self.broadcasts.clone(),
            activity: self.activity.clone(),
            process: process.clone(),
            loss_probability,
            rng: Mutex::new(StdRng::from_rng(&mut *self.get_rng())),
        }))
    }
}

impl LedgerLink {
    async fn transmit(&self) -> Result<(), RpcError> {
        if self.process.is_cancelled() {
            std::future::pending::<()>().await;
        }
        if self.rng.lock().random_bool(*self.loss_probability.lock()) {
            return Err(RpcError::Unreachable("the connection was reset".into()));
        }
        Ok(())
    }

    async fn serve_request(&self, request: &[u8]) -> Result<Vec<u8>, RpcError> {
        if self.host == Some(LedgerHost::Peers) {
            let behavior = Behavior::clone(&self.ledger.get_behavior());
            self.ledger.set_behavior(Behavior {
                mining_sat_per_vb: behavior.mining_sat_per_vb,
                ..Behavior::default()
            });
            let response = self.ledger.handle_request(request);
            self.ledger.set_behavior(behavior);
            return Ok(response.expect("RpcClient sends valid JSON"));
        }
        let fault = (self.host).and_then(|host| self.faults.lock().get(&host).cloned());
        let is_selected = |method: &str| {
            method.is_empty() || String::from_utf8_lossy(request).contains(&format!("\"{method}\""))
        };
        let mut ledger = &self.ledger;
        match &fault {
            Some(BitcoindFault::Lagging(copy)) => ledger = copy,
            Some(BitcoindFault::Slow { method, delay }) if is_selected(method) => {
                // The repair of the fault ends the delay.
                let deadline = Instant::now() + *delay;
                while Instant::now() < deadline && !self.faults.lock().is_empty() {
                    tokio::time::sleep(SLOW_CALL_INTERVAL.min(*delay)).await;
                }
                self.transmit().await?;
            }
            Some(BitcoindFault::Disabled(methods)) if methods.iter().copied().any(is_selected) => {
                return Ok(build_error_response(request));
            }
            Some(BitcoindFault::Failing {
                method,
                probability,
                takes_effect,
            }) if is_selected(method) && self.rng.lock().random_bool(*probability) => {
                if !takes_effect {
                    return Ok(build_error_response(request));
                }
                self.execute_request(ledger, request).await;
                return Err(RpcError::Unreachable("the connection was reset".into()));
            }
            _ => {}
        }
        Ok(self.execute_request(ledger, request).await)
    }

    /// Has `ledger` answer `request`, and records each transaction that so reaches the miners' mempool.
    async fn execute_request(&self, ledger: &Ledger, request: &[u8]) -> Vec<u8> {
        let host = self.host.filter(|_| std::ptr::eq(ledger, &self.ledger));
        let mut submissions =
            host.map_or_else(Vec::new, |host| list_submissions(ledger, host, request));
        let response = (ledger.serve_request(request).await).expect("RpcClient sends valid JSON");
        submissions.retain(|submission| {
            let report = ledger.get_transaction(submission.transaction.compute_txid());
            report.is_some_and(|report| report.height.is_none())
        });
        if !submissions.is_empty() {
            self.broadcasts.lock().extend(submissions);
            self.activity.notify_waiters();
        }
        response
    }
}

/// Answers each call of `request` with an internal error.
fn build_error_response(request: &[u8]) -> Vec<u8> {
    let build_error = |call: &Value| json!({"id": call["id"], "result": null, "error": {"code": -32603, "message": "injected"}});
    let response = match serde_json::from_slice(request).expect("RpcClient sends valid JSON") {
        Value::Array(calls) => calls.iter().map(build_error).collect(),
        call => build_error(&call),
    };
    response.to_string().into_bytes()
}

impl RpcTransport for LedgerLink {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async move {
            tokio::time::sleep(RPC_DELAY).await;
            self.transmit().await?;
            let response = self.serve_request(&request).await;
            self.transmit().await?;
            response
        })
    }
}

impl fmt::Debug for LedgerLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LedgerLink")
    }
}
