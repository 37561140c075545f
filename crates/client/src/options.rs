//! The inputs of a client.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bitcoin::OutPoint;
use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::{Cluster, SignedEpoch};
use lnquorum_setup::NodeLimits;

use crate::{StepLog, WarmStart};

/// Everything that a client takes from its environment, apart from links and `tokio::time`.
#[derive(Clone)]
pub struct ClientOptions {
    /// The manifest.
    pub cluster: Arc<Cluster>,
    /// The coordinator's key.
    pub identity: IdentityKey,
    /// The node's log. A client without one proposes no steps and fetches nothing ahead.
    pub log: Option<Arc<dyn StepLog>>,
    /// The content of `log`, which [`Self::start_warm`] sets. The client then does not load it.
    pub warm_start: Option<Arc<WarmStart>>,
    /// An epoch that an update quorum has accepted from this process. The client then claims no other.
    pub accepted_claim: Option<Arc<SignedEpoch>>,
    /// The view that evidence from the ledger is checked against before a step is logged.
    pub ledger: Arc<dyn LedgerView>,
    /// The seed of nonce salts and challenges. It must differ in every start.
    pub rng_seed: [u8; 32],
    /// The time since the Unix epoch at the start; `tokio::time` advances it.
    pub start_time: Duration,
    /// Whether large computations run on the blocking pool. Deterministic simulations clear it.
    pub offload_computation: bool,
    /// Whether outputs are requested with the votes, which saves one round for each. If not, only
    /// the fallback is used. See `journal/vote-locked-outputs.md`.
    pub vote_locked_outputs: bool,
    /// The step rate from which only one quorum validates each step, and requests share frames. That
    /// saves device CPU time, and costs a timeout when a voter stalls. Distant devices stand by at any
    /// rate. See `journal/standby-devices.md`.
    pub standby_steps_per_s: f64,
    /// How long a request to a voter, and a call that logs nothing, may take.
    pub request_timeout: Duration,
    /// Unused key slots to keep. A refill needs all N devices.
    pub slot_pool_size: usize,
    /// Nonces to keep for each device.
    pub nonce_pool_size: usize,
}

impl ClientOptions {
    /// Uses the log that a standby has followed.
    pub fn start_warm(&mut self, warm_start: WarmStart) {
        self.log = Some(warm_start.log.clone());
        self.warm_start = Some(Arc::new(warm_start));
    }

    /// Returns the defaults: no log, no ledger view, the system's time and randomness.
    pub fn new(cluster: Arc<Cluster>, identity: IdentityKey) -> Self {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            cluster,
            identity,
            log: None,
            warm_start: None,
            accepted_claim: None,
            ledger: Arc::new(StaleLedger),
            rng_seed: rand::random(),
            start_time: unix_time,
            offload_computation: true,
            vote_locked_outputs: true,
            standby_steps_per_s: 100.0,
            request_timeout: Duration::from_secs(10),
            slot_pool_size: NodeLimits::default().slot_pool_size,
            nonce_pool_size: NodeLimits::default().nonce_pool_size,
        }
    }
}

/// A view that knows nothing.
pub(crate) struct StaleLedger;

impl LedgerView for StaleLedger {
    fn get_height(&self) -> Option<u32> {
        None
    }

    fn get_unspent_output(&self, _: &OutPoint) -> Lookup<ConfirmedOutput> {
        Lookup::Unknown
    }

    fn get_spend(&self, _: &OutPoint) -> Lookup<ConfirmedSpend> {
        Lookup::Unknown
    }
}
