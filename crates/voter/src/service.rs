//! What the daemon's threads share.

use std::sync::Arc;

use lnquorum_crypto::PublicIdentity;
use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::{ConnectionEpoch, Reply, Request, Slot, Voter};
use lnquorum_storage::Store;
use lnquorum_transport::{Endpoint, FrameSender};
use tokio::sync::OwnedSemaphorePermit;

use crate::Interceptor;
use crate::clock::Clock;
use crate::metrics::Metrics;
use crate::reply_queue::ReplyQueue;
use crate::scheduler::Scheduler;
use crate::timing::JobTiming;

/// What orders jobs. It includes the sender, so that a hostile node's requests on a slot cannot keep
/// a watchtower's waiting.
pub(crate) type SenderSlot = (PublicIdentity, Slot);

pub(crate) type JobScheduler = Scheduler<SenderSlot, Job>;

pub(crate) struct Service {
    pub voter: Voter,
    pub store: Store,
    pub ledger: ChainTracker,
    pub endpoint: Endpoint,
    pub interceptor: Box<dyn Interceptor>,
    pub clock: Clock,
    pub metrics: Metrics,
    /// The requests on the path of an update.
    pub update_jobs: JobScheduler,
    /// Long requests, which have their own workers so that they cannot occupy all others.
    pub bulk_jobs: JobScheduler,
    /// The requests that wait for the history's disk or decode a block. They have one worker, which
    /// bounds the memory of decoded blocks.
    pub history_jobs: JobScheduler,
    pub replies: ReplyQueue<(Job, Reply)>,
    pub recent_history_count: Option<u64>,
}

/// One request, from its arrival until its response is queued.
pub(crate) struct Job {
    pub id: u64,
    pub request: Request,
    pub origin: Arc<Origin>,
    /// The slots that the request has waited for.
    pub awaited_slots: Vec<Slot>,
    pub timing: JobTiming,
    /// The request's share of its sender's budget, which bounds every queue of jobs.
    pub _permit: OwnedSemaphorePermit,
}

/// The connection on which a request arrived.
pub(crate) struct Origin {
    pub identity: PublicIdentity,
    pub sender: FrameSender,
    pub epoch: ConnectionEpoch,
}

/// Uses no generator state in this process, which a memory snapshot would duplicate.
pub(crate) fn generate_challenge() -> [u8; 32] {
    rand::RngExt::random(&mut rand::rand_core::UnwrapErr(rand::rngs::SysRng))
}

impl Job {
    pub(crate) fn has_same_sender(&self, other: &Self) -> bool {
        self.origin.identity == other.origin.identity
    }
}

impl Service {
    /// Applies the voter's current keys to TLS, which closes the connections of replaced ones.
    pub(crate) fn update_allowed_keys(&self) {
        self.endpoint.set_allowed_keys(
            self.voter
                .list_allowed_keys()
                .iter()
                .map(|key| key.signing_key),
        );
    }

    /// Returns the Unix time. After a suspend or a clock jump it first restarts the voter.
    pub(crate) fn read_time_s(&self) -> u64 {
        self.clock.read_time_s(|| {
            tracing::warn!("suspend or clock jump: dropping nonces and waiting for fresh reports");
            self.metrics.clock_jumps.inc();
            self.ledger.repeat_height_check(generate_challenge());
            self.voter
                .restart(&mut rand::rand_core::UnwrapErr(rand::rngs::SysRng));
        })
    }
}
