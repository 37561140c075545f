//! The link to one voter: request ids, the table of unanswered requests, and what is known of it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    InvalidRequest, OutputRequest, Refusal, Request, Response, Slot, VoterIndex, VoterStatus,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::Client;
use crate::catch_up::table_transfer::TableProgress;
use crate::error::{ClientError, Result};
use crate::links::fencing::LinkEpoch;
use crate::links::inbox::Inbox;
use crate::links::latency::LatencyEstimator;
use crate::signing::nonce_pool::{LARGE_JOB_COUNT, NoncePool};
use crate::steps::request::count_peer_signatures;

/// Unanswered requests for one voter. A further one fails at once.
const MAX_CALL_COUNT: usize = 32_768;

/// The most requests in one batch.
const MAX_BATCH_LENGTH: usize = 256;

/// How long after the start [`Client::request`] waits for the first connection.
const CONNECTION_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The transport's end of a connection to one voter.
pub struct VoterLink {
    /// The requests to send, in order.
    pub requests: RequestReceiver,
    /// Takes the responses, in any order. Dropping it ends the connection.
    pub responses: ResponseSender,
}

/// Yields the requests for one connection.
pub struct RequestReceiver(mpsc::UnboundedReceiver<(u64, Request)>);

/// Takes the responses of one connection.
pub struct ResponseSender {
    client: Client,
    voter: VoterIndex,
    connection_id: u64,
}

/// Who waits for a response. A request that fails without a response yields `None`.
pub(crate) enum Waiter {
    Call(oneshot::Sender<Option<Response>>),
    Exchange(VoterIndex, Arc<Inbox>),
    /// Nobody: unless the voter records the slot's state, the slot is marked as lagging.
    Delivery(Slot),
    /// Like [`Self::Delivery`], for [`TableProgress::record_failure`] too.
    TableTransfer {
        slot: Slot,
        failure_count: u64,
    },
}

#[derive(Default)]
pub(crate) struct Link {
    state: Mutex<LinkState>,
    /// Asks the supervisor to poll the status now.
    pub status_requested: Notify,
    /// Held while a report is read after its quorum.
    pub late_report: tokio::sync::Mutex<()>,
    /// Held while an oversized step is fetched.
    pub step_fetch: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub(crate) struct LinkState {
    /// The queue holds only requests that are in `calls`, or that expired there.
    sender: Option<mpsc::UnboundedSender<(u64, Request)>>,
    pub connection_id: u64,
    next_request_id: u64,
    calls: BTreeMap<u64, Call>,
    /// Since when requests are outstanding without any response.
    silent_since: Option<Instant>,
    /// Whether the transport receives nothing, not even heartbeats.
    pub is_transport_silent: bool,
    pub latency: LatencyEstimator,
    pub status: Option<VoterStatus>,
    pub nonces: NoncePool,
    /// Slots whose latest certified state the voter may lack.
    pub lagging_slots: BTreeSet<Slot>,
    pub table_progress: TableProgress,
    pub faults: FaultRecord,
    pub epoch: LinkEpoch,
}

/// The evidence against one voter.
#[derive(Default)]
pub(crate) struct FaultRecord {
    pub count: u64,
    pub last_reason: Option<String>,
    pub distrusted_until: Option<Instant>,
    pub disputed_by: VoterSet,
}

struct Call {
    waiter: Waiter,
    sent_at: Instant,
    /// See [`TableProgress::count_steps_after`].
    table_step_count: Option<u64>,
}

impl RequestReceiver {
    /// Waits for the next batch of `(id, request)`. Returns `None` once the client has ended the
    /// connection. Cancel safe.
    pub async fn receive_batch(&mut self) -> Option<Vec<(u64, Request)>> {
        let mut batch = Vec::new();
        (self.0.recv_many(&mut batch, MAX_BATCH_LENGTH).await > 0).then_some(batch)
    }
}

impl ResponseSender {
    /// Delivers a batch of `(id, response)`. Unknown ids are ignored.
    pub fn deliver_batch(&self, responses: Vec<(u64, Response)>) {
        let mut link = self.client.lock_link(self.voter);
        if link.connection_id == self.connection_id {
            let now = Instant::now();
            for (id, response) in responses {
                link.handle_response(id, response, now);
            }
        }
    }

    /// Reports whether the voter's heartbeats have stopped. While they have, it counts toward no
    /// quorum. Without this call, a voter is silent only after 5 s without a response.
    pub fn set_silent(&self, is_silent: bool) {
        let mut link = self.client.lock_link(self.voter);
        if link.connection_id == self.connection_id {
            link.is_transport_silent = is_silent;
            if !is_silent {
                link.restart_silence(Instant::now());
            }
        }
        drop(link);
        self.client.update_availability();
    }
}

impl Drop for ResponseSender {
    fn drop(&mut self) {
        let mut link = self.client.lock_link(self.voter);
        if link.connection_id == self.connection_id {
            link.disconnect();
        }
        drop(link);
        self.client.update_availability();
    }
}

impl Link {
    pub fn lock(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock()
    }
}

impl LinkState {
    pub fn is_connected(&self) -> bool {
        self.sender.is_some()
    }

    /// Tells whether the voter is connected and has finished its start.
    pub fn is_started(&self) -> bool {
        self.status
            .as_ref()
            .is_some_and(|status| status.reporters.is_none())
    }

    /// Tells whether the voter produces outputs. In a recovery, a starting device does too.
    pub fn is_signing(&self) -> bool {
        self.is_started()
            || self
                .status
                .as_ref()
                .is_some_and(|status| status.freeze.is_some())
    }

    /// Returns how long the voter has left all requests unanswered.
    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silent_since
            .map_or(Duration::ZERO, |since| now - since)
    }

    /// Measures the current silence from `now`.
    pub fn restart_silence(&mut self, now: Instant) {
        self.silent_since = self.silent_since.map(|_| now);
    }

    /// Ends the connection, and fails its requests.
    pub fn disconnect(&mut self) {
        self.connection_id += 1;
        self.sender = None;
        self.status = None;
        self.epoch.answered = None;
        self.silent_since = None;
        self.is_transport_silent = false;
        self.latency = LatencyEstimator::default();
        self.nonces.clear();
        for call in mem::take(&mut self.calls).into_values() {
            self.wake(call.waiter, None);
        }
    }

    /// Fails the requests that are older than `timeout`.
    pub fn expire_requests(&mut self, now: Instant, timeout: Duration) {
        while let Some(oldest) = self.calls.first_entry()
            && now - oldest.get().sent_at >= timeout
        {
            let (id, call) = oldest.remove_entry();
            self.latency.finish_request(id);
            self.wake(call.waiter, None);
        }
    }

    pub fn send(&mut self, request: Request, waiter: Waiter) {
        // The time of a large request says little about the voter's latency for others.
        let is_timed = match &request {
            Request::Propose { step, .. }
                if count_peer_signatures(&step.step.operations) >= LARGE_JOB_COUNT =>
            {
                false
            }
            Request::Propose {
                outputs:
                    Some(OutputRequest {
                        signing: Some((_, plan)),
                        ..
                    }),
                ..
            }
            | Request::Sign { plan, .. } => plan.nonce_ids.len() < LARGE_JOB_COUNT,
            Request::Propose { .. } | Request::GetStatus | Request::GetTermPoints(_) => true,
            _ => false,
        };
        let is_vote = matches!(
            request,
            Request::Propose { .. }
                | Request::PromiseStep { .. }
                | Request::AcceptStep(_)
                | Request::VoteClose(_)
        );
        if is_vote && !self.epoch.is_claimed() {
            return self.wake(waiter, None);
        }
        let id = self.next_request_id;
        let table_step_count = self.table_progress.count_steps_after(&request);
        let sender = self
            .sender
            .as_ref()
            .filter(|_| self.calls.len() < MAX_CALL_COUNT);
        if sender.is_none_or(|sender| sender.send((id, request)).is_err()) {
            return self.wake(waiter, None);
        }
        let sent_at = Instant::now();
        self.next_request_id += 1;
        self.calls.insert(
            id,
            Call {
                waiter,
                sent_at,
                table_step_count,
            },
        );
        self.silent_since.get_or_insert(sent_at);
        if is_timed {
            self.latency.start_request(id, sent_at);
        }
    }

    fn handle_response(&mut self, id: u64, response: Response, now: Instant) {
        let Some(call) = self.calls.remove(&id) else {
            return;
        };
        self.silent_since = (!self.calls.is_empty()).then_some(now);
        let is_timed = self.latency.finish_request(id);
        if is_timed && matches!(response, Response::StepVote(_) | Response::Status(_)) {
            self.latency.add_sample(now - call.sent_at);
        }
        match &response {
            Response::Recorded if let Some(step_count) = call.table_step_count => {
                self.table_progress.confirm_steps(step_count)
            }
            Response::Epoch(current) => self.epoch.answered = Some(current.epoch),
            // It says nothing about the request. The supervisor asks for the proof.
            Response::Refused(Refusal::Fenced) => {
                self.epoch.answered = None;
                return self.wake(call.waiter, None);
            }
            _ => {}
        }
        self.wake(call.waiter, Some(response));
    }

    fn wake(&mut self, waiter: Waiter, response: Option<Response>) {
        // A receiver is gone once its quorum has responded.
        match waiter {
            Waiter::Call(sender) => drop(sender.send(response)),
            Waiter::Exchange(voter, inbox) => inbox.push_response(voter, response),
            Waiter::TableTransfer {
                slot,
                failure_count,
            } => {
                if !matches!(response, Some(Response::Recorded)) {
                    (self.table_progress).record_failure(failure_count, response.is_some());
                    self.lagging_slots.insert(slot);
                }
            }
            Waiter::Delivery(slot) => {
                if !matches!(response, Some(Response::Recorded)) {
                    self.lagging_slots.insert(slot);
                }
            }
        }
    }
}

impl Client {
    /// Starts a connection to `voter`, and ends its previous one. The caller has authenticated it.
    ///
    /// # Panics
    ///
    /// If `voter` is not an index of the roster.
    pub fn connect_voter(&self, voter: VoterIndex) -> VoterLink {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut link = self.lock_link(voter);
        link.disconnect();
        link.sender = Some(sender);
        link.epoch.is_required = self.shared.log.is_some();
        let connection_id = link.connection_id;
        drop(link);
        self.spawn(|client| client.supervise_voter(voter, connection_id));
        VoterLink {
            requests: RequestReceiver(receiver),
            responses: ResponseSender {
                client: self.clone_for_task(),
                voter,
                connection_id,
            },
        }
    }

    /// Sends one request to `voter`, and returns its response unverified.
    pub async fn request(&self, voter: VoterIndex, request: Request) -> Result<Response> {
        if !self.list_voters().contains(voter) {
            return Err(ClientError::from(InvalidRequest::UnknownVoter { voter }));
        }
        while !self.lock_link(voter).is_connected()
            && self.shared.started_at.elapsed() < CONNECTION_GRACE_PERIOD
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let response = self.call(voter, request).await;
        response.ok_or_else(|| {
            ClientError::from_unavailable(format_args!("voter {voter} does not respond"))
        })
    }

    pub(crate) fn lock_link(&self, voter: VoterIndex) -> MutexGuard<'_, LinkState> {
        self.shared.links[usize::from(voter)].lock()
    }

    /// Queues `request` at once. The future yields `None` if the link fails or the request expires.
    pub(crate) fn call(
        &self,
        voter: VoterIndex,
        request: Request,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.send(voter, request, Waiter::Call(sender));
        async { receiver.await.ok().flatten() }
    }

    /// Queues `request`, after the certified state of its slot if the voter may lack that.
    pub(crate) fn send(&self, voter: VoterIndex, request: Request, waiter: Waiter) {
        let mut link = self.lock_link(voter);
        if let Some(slot) = request.slot()
            && link.is_started()
            && link.lagging_slots.remove(&slot)
            && let Some(certified) = self.get_certified(slot)
        {
            self.send_state(&mut link, certified);
        }
        link.send(request, waiter);
    }
}
