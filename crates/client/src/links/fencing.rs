//! The node process's epoch: claiming it, confirming it, and noticing that it has ended.
//! See `journal/failover.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Epoch, ProposalEpoch, Request, Response, SignedEpoch, VoterIndex};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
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
    claim: Mutex<Option<AcceptedClaim>>,
    /// Signalled when later epochs leave no update quorum, before one has accepted this process.
    claim_blocked: Notify,
    fenced: CancellationToken,
    /// See [`Client::set_yielding`].
    pub is_yielding: AtomicBool,
    /// Holds one entry for each waiting caller.
    confirmations: mpsc::UnboundedSender<Confirmation>,
}

/// A claim that a close quorum has accepted.
struct AcceptedClaim {
    signed: Arc<SignedEpoch>,
    /// The voters that have shown a later epoch.
    lost_voters: VoterSet,
    /// The highest number of those epochs.
    blocking_number: Option<u64>,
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
            claim: Mutex::default(),
            claim_blocked: Notify::new(),
            fenced: CancellationToken::new(),
            is_yielding: AtomicBool::default(),
            confirmations,
        };
        (fence, receiver)
    }

    fn get_claim(&self) -> Option<Arc<SignedEpoch>> {
        Some(self.claim.lock().as_ref()?.signed.clone())
    }
}

impl LinkEpoch {
    /// Tells whether the voter judges this connection's requests under this process's epoch.
    /// Until it does, the connection carries no request for a vote, and no report of it counts.
    pub fn is_claimed(&self) -> bool {
        !self.is_required || (self.own.is_some() && self.own == self.answered)
    }

    /// Tells whether this process has an epoch that the voter has not answered on this connection.
    pub fn is_claim_due(&self) -> bool {
        self.own.is_some() && self.answered.is_none()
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

    /// Ends this process's epoch, when the caller knows of a successor before the voters show one.
    pub fn mark_fenced(&self) {
        self.shared.fence.fenced.cancel();
        self.update_availability();
    }

    pub(crate) fn check_unfenced(&self) -> Result<()> {
        (!self.is_fenced()).then_some(()).ok_or(ClientError::Fenced)
    }

    /// Returns the epoch of this process's promises and proposals.
    pub(crate) fn get_proposal_epoch(&self) -> Result<ProposalEpoch> {
        let claim = self.shared.fence.get_claim().ok_or(ClientError::ReadOnly)?;
        Ok(ProposalEpoch {
            key_version: self.shared.approvals.read().get_node_key_version(),
            epoch: claim.epoch,
        })
    }

    /// Claims an epoch, and then serves [`Self::confirm_epoch`].
    pub(crate) async fn run_fence(self, mut requests: mpsc::UnboundedReceiver<Confirmation>) {
        // The clock only saves a round: a claim that is too low is answered with the higher epoch.
        let first_epoch = Epoch {
            number: self.get_time_s() << 10,
            process_id: self.generate_randomness(),
        };
        let mut claim = match &self.shared.options.accepted_claim {
            Some(claim) => {
                self.install_claim(claim);
                claim.clone()
            }
            None => self.establish_epoch(first_epoch).await,
        };
        let mut waiting = Vec::new();
        loop {
            let blocking_number = tokio::select! {
                biased;
                () = self.shared.fence.claim_blocked.notified() => self.find_blocking_number(),
                _ = requests.recv_many(&mut waiting, usize::MAX) => None,
            };
            let result = self.collect_confirmations(&claim).await;
            for sender in waiting.drain(..) {
                sender.send(result.clone()).ok();
            }
            // The confirmation shows that the process with the later epoch has changed no state.
            if let (Some(number), Ok(())) = (blocking_number, result) {
                let number = number.saturating_add(1);
                claim = self
                    .establish_epoch(Epoch {
                        number,
                        ..claim.epoch
                    })
                    .await;
            }
        }
    }

    /// Makes `claim` the one under which the links carry requests.
    fn install_claim(&self, claim: &Arc<SignedEpoch>) {
        tracing::info!(
            epoch = claim.epoch.number,
            "the voters have accepted this process"
        );
        *self.shared.fence.claim.lock() = Some(AcceptedClaim {
            signed: claim.clone(),
            lost_voters: VoterSet::EMPTY,
            blocking_number: None,
        });
        for voter in self.list_voters().iter() {
            let mut link = self.lock_link(voter);
            link.epoch.own = Some(claim.epoch);
            let is_claimed = link.epoch.is_claimed();
            drop(link);
            if !is_claimed {
                self.request_status(voter);
            }
        }
    }

    fn find_blocking_number(&self) -> Option<u64> {
        self.shared.fence.claim.lock().as_ref()?.blocking_number
    }

    /// Repeats the established claim on a connection that lacks it.
    pub(crate) async fn claim_link(&self, voter: VoterIndex) {
        let claim = self.shared.fence.get_claim();
        if let Some(claim) = claim.filter(|_| !self.lock_link(voter).epoch.is_claimed())
            && let Some(response) = self.call(voter, Request::ClaimEpoch(claim.clone())).await
        {
            self.check_answer(&claim, voter, &response);
        }
    }

    /// Raises `epoch` above every one that voters show, until a close quorum accepts it.
    async fn establish_epoch(&self, mut epoch: Epoch) -> Arc<SignedEpoch> {
        let mut retry_count = 0;
        loop {
            let claim = self.sign_epoch(epoch);
            let Some(higher) = self.find_higher_epoch(&claim).await else {
                self.install_claim(&claim);
                return claim;
            };
            epoch.number = higher.number.saturating_add(1);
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

    /// Tells whether `response` accepts `claim`, and records a later epoch in it.
    fn check_answer(&self, claim: &SignedEpoch, voter: VoterIndex, response: &Response) -> bool {
        let Response::Epoch(current) = response else {
            return false;
        };
        if self.is_later_claim(current, claim) {
            self.record_later_epoch(voter, current.epoch);
            self.update_availability();
        } else if current.epoch != claim.epoch {
            self.report_fault(voter, "invalid epoch");
        }
        current.epoch == claim.epoch
    }

    /// Acts once so many voters have shown a later epoch that no update quorum is left. A process that
    /// has had one is fenced, so two processes do not take turns. Another claims again while it has a
    /// close quorum, because the later `epoch` may be that of a process that crashed during its claim.
    fn record_later_epoch(&self, voter: VoterIndex, epoch: Epoch) {
        let (fence, quorums) = (&self.shared.fence, self.cluster().quorums());
        let mut claim = fence.claim.lock();
        // The answer can be to an earlier claim of this process.
        let Some(claim) = claim.as_mut().filter(|claim| {
            epoch > claim.signed.epoch && epoch.process_id != claim.signed.epoch.process_id
        }) else {
            return;
        };
        claim.lost_voters.insert(voter);
        claim.blocking_number = claim.blocking_number.max(Some(epoch.number));
        let remaining_count = self.list_voters().difference(claim.lost_voters).len();
        if remaining_count >= quorums.update || self.is_fenced() {
            return;
        }
        let may_claim = self.shared.options.accepted_claim.is_none();
        if may_claim && remaining_count >= quorums.close && !self.has_quorum_reports() {
            return fence.claim_blocked.notify_one();
        }
        tracing::error!(epoch = epoch.number, "{}", ClientError::Fenced);
        fence.fenced.cancel();
    }

    fn is_later_claim(&self, other: &SignedEpoch, own: &SignedEpoch) -> bool {
        other.epoch > own.epoch && self.has_valid_signature(other)
    }

    /// Signs `epoch` with this client's key.
    pub fn sign_epoch(&self, epoch: Epoch) -> Arc<SignedEpoch> {
        let signature = self.sign_request(&epoch);
        Arc::new(SignedEpoch { epoch, signature })
    }

    /// Tells whether a process with this client's key has signed `claim`.
    pub fn has_valid_signature(&self, claim: &SignedEpoch) -> bool {
        claim.signature.key == self.shared.options.identity.public_identity()
            && claim.signature.verify(self.cluster(), &claim.epoch).is_ok()
    }

    pub(crate) fn list_connected_voters(&self) -> VoterSet {
        let voters = self.list_voters().iter();
        voters
            .filter(|&voter| self.lock_link(voter).is_connected())
            .collect()
    }
}
