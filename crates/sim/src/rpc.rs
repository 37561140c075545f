//! The links between a process and the ledger, which carry the real JSON-RPC.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lnquorum_ledger::{Follower, FollowerConfig, RpcClient, RpcError, RpcTransport};
use lnquorum_protocol::spend::Account;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio_util::sync::CancellationToken;

use super::simulation::Simulation;
use lnquorum_testkit::ledger::Ledger;

const RPC_DELAY: Duration = Duration::from_millis(1);

struct LedgerLink {
    ledger: Ledger,
    process: CancellationToken,
    /// The probability that a request is lost, and again that its response is.
    loss_probability: Arc<Mutex<f64>>,
    rng: Mutex<StdRng>,
}

impl Simulation {
    /// Returns a client whose calls never end once `process` is cancelled.
    pub fn connect_ledger(&self, process: &CancellationToken) -> RpcClient {
        self.connect_with_loss(process, self.rpc_loss_probability.clone())
    }

    /// Returns a client that loses no call, for the peers.
    pub fn connect_ledger_reliably(&self) -> RpcClient {
        self.connect_with_loss(&self.stopped, Arc::default())
    }

    /// Starts the ledger view of a process.
    pub fn start_follower(&self, process: &CancellationToken) -> Follower {
        let config = FollowerConfig::for_accounts(&self.keys.cluster, &Account::ALL);
        Follower::start(self.connect_ledger(process), config)
    }

    fn connect_with_loss(
        &self,
        process: &CancellationToken,
        loss_probability: Arc<Mutex<f64>>,
    ) -> RpcClient {
        RpcClient::with_transport(Arc::new(LedgerLink {
            ledger: self.ledger.clone(),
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
}

impl RpcTransport for LedgerLink {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async move {
            tokio::time::sleep(RPC_DELAY).await;
            self.transmit().await?;
            let response = self.ledger.serve_request(&request).await;
            self.transmit().await?;
            Ok(response.expect("RpcClient sends valid JSON"))
        })
    }
}

impl fmt::Debug for LedgerLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LedgerLink")
    }
}
