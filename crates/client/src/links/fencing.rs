//! The node process's epoch: claiming it, confirming it, and noticing that it has ended.
//! See `journal/failover.md`.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Epoch, Request, Response, SignedEpoch, VoterIndex};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::Client;
use crate::backoff::compute_backoff;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;

/// How long a claim that a quorum has accepted waits for the other connected voters. One of them
/// can hold a higher claim of a process that crashed while it made that claim.
const CLAIM_GRACE_PERIOD: Duration = Duration::from_millis(20);

const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(5);

type Confirmation = oneshot::Sender<Result<()>>;

pub(crate) struct Fence {
    /// Set once a close quorum has accepted it. A process never claims another after that.
    claim: OnceLock<Arc<SignedEpoch>>,
    /// The voters that have shown a later epoch.
    lost_voters: Mutex<VoterSet>,
    fenced: CancellationToken,
    /// Holds one entry for each waiting caller.
    confirmations: mpsc::UnboundedSender<Confirmation>,
}

/// What one connection has shown of the voter's epoch.
#[derive(Default)]
pub(crate) struct LinkEpoch {
    /// Whether the client has a log, and so proposes steps.
    pub is_required: bool,
    own: Option<Epoch>,
    /// The voter's answer to the last claim on this connection.
    pub answered: Option<Epoch>,
}

impl Fence {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Confirmation>) {
        let (confirmations, receiver) = mpsc::unbounded_channel();
        let fence = Self {
            claim: OnceLock::new(),
            lost_voters: Mutex::new(VoterSet::EMPTY),
            fenced: CancellationToken::new(),
            confirmations,
        };
        (fence, receiver)
    }
}

impl LinkEpoch {
    /// Tells whether the voter judges this connection's requests under this process's epoch.
    /// Until it does, the connection carries no request for a vote, and no report of it counts.
    pub fn is_claimed(&self) -> bool {
        !self.is_required || (self.own.is_some() && self.own == self.answered)
    }
}

impl Client {
    /// Checks with a close quorum that no later process with the node's key has taken over, so that
    /// this client's states were the latest when the call began. Call it after a peer has connected
    /// and before any message about a channel; [`Self::resume_slot`] and [`Self::force_close`] do.
    /// Concurrent calls share a round. A client without a log has no epoch, and always passes.
    pub async fn confirm_epoch(&self) -> Result<()> {
        if self.shared.log.is_none() {
            return Ok(());
        }
        let fence = &self.shared.fence;
        let (sender, result) = oneshot::channel();
        fence.confirmations.send(sender).ok();
        let result = tokio::time::timeout_at(self.compute_deadline(), result);
        match fence.fenced.run_until_cancelled(result).await {
            None => Err(ClientError::Fenced),
            Some(Ok(result)) => result.unwrap_or_else(|_| Err(ClientError::from_shutdown())),
            Some(Err(_)) => Err(ClientError::from_unavailable(
                "timed out waiting for a close quorum to confirm this process's epoch",
            )),
        }
    }

    /// Tells whether a later process has taken over. That is final: start a new client to take back.
    pub fn is_fenced(&self) -> bool {
        self.shared.fence.fenced.is_cancelled()
    }

    /// Waits until [`Self::is_fenced`].
    pub async fn wait_until_fenced(&self) {
        self.shared.fence.fenced.cancelled().await;
    }

    pub(crate) fn check_unfenced(&self) -> Result<()> {
        (!self.is_fenced()).then_some(()).ok_or(ClientError::Fenced)
    }

    /// Claims an epoch, and then serves [`Self::confirm_epoch`].
    pub(crate) async fn run_fence(self, mut requests: mpsc::UnboundedReceiver<Confirmation>) {
        let claim = self.establish_epoch().await;
        tracing::info!(
            epoch = claim.epoch.number,
            "the voters have accepted this process"
        );
        self.shared.fence.claim.get_or_init(|| claim.clone());
        for voter in self.list_voters().iter() {
            let mut link = self.lock_link(voter);
            link.epoch.own = Some(claim.epoch);
            let is_claimed = link.epoch.is_claimed();
            drop(link);
            if !is_claimed {
                self.request_status(voter);
            }
        }
        let mut waiting = Vec::new();
        while requests.recv_many(&mut waiting, usize::MAX).await > 0 {
            let result = self.collect_confirmations(&claim).await;
            for sender in waiting.drain(..) {
                sender.send(result.clone()).ok();
            }
        }
    }

    /// Repeats the established claim on a connection that lacks it.
    pub(crate) async fn claim_link(&self, voter: VoterIndex) {
        let claim = self.shared.fence.claim.get();
        if let Some(claim) = claim.filter(|_| !self.lock_link(voter).epoch.is_claimed())
            && let Some(response) = self.call(voter, Request::ClaimEpoch(claim.clone())).await
        {
            self.check_answer(claim, voter, &response);
        }
    }

    /// Outbids every epoch that voters show until a close quorum accepts one. A process that is
    /// established never bids again, so two processes do not take turns.
    async fn establish_epoch(&self) -> Arc<SignedEpoch> {
        let process_id = self.generate_randomness();
        // The clock only saves a round: a bid that is too low is answered with the higher epoch.
        let (mut number, mut retry_count) = (self.get_time_s() << 10, 0);
        loop {
            let epoch = Epoch { number, process_id };
            let signature = self.sign_request(&epoch);
            let claim = Arc::new(SignedEpoch { epoch, signature });
            let Some(higher) = self.find_higher_epoch(&claim).await else {
                return claim;
            };
            number = higher.number.saturating_add(1);
            let jitter = f64::from(self.generate_randomness()[0]) / 255.0;
            sleep(compute_backoff(retry_count).mul_f64(jitter)).await;
            retry_count = retry_count.saturating_add(1);
        }
    }

    /// Returns `None` once a close quorum has accepted `claim`.
    async fn find_higher_epoch(&self, claim: &Arc<SignedEpoch>) -> Option<Epoch> {
        let quorum = self.cluster().quorums().close;
        // A request on a link that is down would wait for a backoff.
        while self.list_connected_voters().len() < quorum {
            sleep(CONNECTION_POLL_INTERVAL).await;
        }
        let request = Request::ClaimEpoch(claim.clone());
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let (mut accepting, mut grace_end) = (VoterSet::EMPTY, None);
        loop {
            let deadline = grace_end.unwrap_or_else(|| self.compute_deadline());
            match exchange.receive(deadline).await {
                Some((voter, Response::Epoch(current))) if current.epoch == claim.epoch => {
                    accepting.insert(voter);
                }
                Some((_, Response::Epoch(current))) if self.is_later_claim(&current, claim) => {
                    return Some(current.epoch);
                }
                Some((voter, _)) => exchange.schedule_retry(voter),
                None if grace_end.is_some() => return None,
                None => {}
            }
            if accepting.len() >= quorum {
                if self.list_connected_voters().difference(accepting) == VoterSet::EMPTY {
                    return None;
                }
                grace_end.get_or_insert(Instant::now() + CLAIM_GRACE_PERIOD);
            }
        }
    }

    /// A later process has changed a state only if an update quorum accepted its claim, and that
    /// quorum shares an honest voter with every close quorum.
    async fn collect_confirmations(&self, claim: &Arc<SignedEpoch>) -> Result<()> {
        let request = Request::ClaimEpoch(claim.clone());
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let (mut confirming, deadline) = (VoterSet::EMPTY, self.compute_deadline());
        while confirming.len() < self.cluster().quorums().close {
            self.check_unfenced()?;
            let expected = "a close quorum to confirm this process's epoch";
            let (voter, response) = exchange.require_response(deadline, expected).await?;
            // A starting voter may have lost a later claim, which the reports then bring back.
            if self.check_answer(claim, voter, &response) && self.lock_link(voter).is_signing() {
                confirming.insert(voter);
            } else {
                exchange.schedule_retry(voter);
            }
        }
        Ok(())
    }

    /// Tells whether `response` accepts `claim`. The process is fenced once so many voters have shown
    /// a later epoch that no update quorum is left.
    fn check_answer(&self, claim: &SignedEpoch, voter: VoterIndex, response: &Response) -> bool {
        let Response::Epoch(current) = response else {
            return false;
        };
        if self.is_later_claim(current, claim) {
            let fence = &self.shared.fence;
            let mut lost_voters = fence.lost_voters.lock();
            lost_voters.insert(voter);
            let remaining_count = self.list_voters().difference(*lost_voters).len();
            if remaining_count < self.cluster().quorums().update && !self.is_fenced() {
                tracing::error!(epoch = current.epoch.number, "{}", ClientError::Fenced);
                fence.fenced.cancel();
            }
            drop(lost_voters);
            self.update_availability();
        } else if current.epoch != claim.epoch {
            self.report_fault(voter, "invalid epoch");
        }
        current.epoch == claim.epoch
    }

    fn is_later_claim(&self, other: &SignedEpoch, own: &SignedEpoch) -> bool {
        other.epoch > own.epoch
            && other.signature.key == own.signature.key
            && other.signature.verify(self.cluster(), &other.epoch).is_ok()
    }

    pub(crate) fn list_connected_voters(&self) -> VoterSet {
        let voters = self.list_voters().iter();
        voters
            .filter(|&voter| self.lock_link(voter).is_connected())
            .collect()
    }
}
