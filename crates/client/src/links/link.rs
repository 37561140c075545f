//! The link to one voter: request ids, the table of unanswered requests, and what is known of it.
//!
//! A request expires after the request timeout. A transfer is a request whose size, or whose
//! response's size, grows with the stored data. Its timeout excludes the time on the wire, so it
//! completes on a link of any speed. Its voter can delay it without limit, so a caller either sets a
//! deadline, or waits for it only in work that concerns that voter alone.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::{Arc, Weak};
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
use crate::links::dormancy::LinkDormancy;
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
const REQUEST_RETRY_DELAY: Duration = Duration::from_millis(100);

/// How long after the last bytes of an incomplete frame a link counts as receiving.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The most request timeouts that a call with a deadline waits for a transfer.
pub(crate) const MAX_TRANSFER_TIMEOUT_COUNT: u32 = 12;

/// The transport's end of a connection to one voter.
pub struct VoterLink {
    /// The requests to send, in order.
    pub requests: RequestReceiver,
    /// Takes the responses, in any order. Dropping it ends the connection.
    pub responses: ResponseSender,
}

/// Yields the requests for one connection.
pub struct RequestReceiver {
    client: Client,
    voter: VoterIndex,
    connection_id: u64,
    /// All requests with lower ids are yielded or expired.
    next_request_id: u64,
    wakeups: mpsc::Receiver<()>,
}

/// Takes the responses of one connection.
pub struct ResponseSender {
    client: Client,
    voter: VoterIndex,
    connection_id: u64,
}

/// Who waits for a response. A request that fails without a response yields `None`.
pub(crate) enum Waiter {
    Call(oneshot::Sender<Option<Response>>),
    /// Like [`Self::Call`], for a transfer.
    Transfer(oneshot::Sender<Option<Response>>),
    Exchange(VoterIndex, Weak<Inbox>),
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
    /// Wakes the connection's [`RequestReceiver`].
    sender: Option<mpsc::Sender<()>>,
    pub connection_id: u64,
    next_request_id: u64,
    calls: BTreeMap<u64, Call>,
    /// The highest id that the voter has answered, and when that request was queued.
    last_answered: Option<(u64, Instant)>,
    /// When bytes of an incomplete frame last arrived.
    progressed_at: Option<Instant>,
    /// The id of the last transfer of a whole allowance table.
    table_request_id: Option<u64>,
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
    pub dormancy: LinkDormancy,
}

/// The evidence against one voter.
#[derive(Default)]
pub(crate) struct FaultRecord {
    pub count: u64,
    pub last_reason: Option<String>,
    pub distrusted_until: Option<Instant>,
    /// Until then the device supplies a closing nonce only if no other can.
    pub avoided_until: Option<Instant>,
    pub disputed_by: VoterSet,
}

struct Call {
    /// `None` once the transport has taken it. A call that expires before that is never sent.
    request: Option<Request>,
    waiter: Waiter,
    sent_at: Instant,
    is_transfer: bool,
    /// A time by which the voter had received the request of a transfer.
    delivered_at: Option<Instant>,
    /// See [`TableProgress::count_steps_after`].
    table_step_count: Option<u64>,
}

impl Waiter {
    fn deliver_response(self, response: Option<Response>) {
        // A receiver is gone once its quorum has responded.
        match self {
            Self::Call(sender) | Self::Transfer(sender) => drop(sender.send(response)),
            Self::Exchange(voter, inbox) => {
                if let Some(inbox) = inbox.upgrade() {
                    inbox.push_response(voter, response);
                }
            }
            Self::Delivery(_) | Self::TableTransfer { .. } => {}
        }
    }
}

impl Call {
    /// Tells whether the call has expired at `now`, and updates `delivered_at`.
    ///
    /// Both directions of a link keep their order. So the answer to a later id shows that the voter
    /// has the request, and the answer to a request that was queued `timeout` after that shows that
    /// the voter has queued no response within `timeout`.
    fn check_expiry(
        &mut self,
        id: u64,
        last_answered: Option<(u64, Instant)>,
        now: Instant,
        timeout: Duration,
    ) -> bool {
        let is_abandoned = match &self.waiter {
            Waiter::Transfer(sender) => sender.is_closed(),
            Waiter::Exchange(_, inbox) => inbox.strong_count() == 0,
            _ => false,
        };
        if !self.is_transfer || is_abandoned {
            return now - self.sent_at >= timeout;
        }
        last_answered.is_some_and(|(answered_id, sent_at)| {
            answered_id > id && sent_at >= *self.delivered_at.get_or_insert(now) + timeout
        })
    }
}

impl RequestReceiver {
    /// Waits for the next batch of `(id, request)`. Returns `None` once the client has ended the
    /// connection. Cancel safe.
    pub async fn receive_batch(&mut self) -> Option<Vec<(u64, Request)>> {
        loop {
            let batch = self.take_batch()?;
            if let Some((last_id, _)) = batch.last() {
                self.next_request_id = last_id + 1;
                return Some(batch);
            }
            self.wakeups.recv().await?;
        }
    }

    fn take_batch(&self) -> Option<Vec<(u64, Request)>> {
        let mut link = self.client.lock_link(self.voter);
        (link.connection_id == self.connection_id).then(|| {
            (link.calls.range_mut(self.next_request_id..))
                .filter_map(|(id, call)| Some((*id, call.request.take()?)))
                .take(MAX_BATCH_LENGTH)
                .collect()
        })
    }
}

impl ResponseSender {
    /// Delivers a batch of `(id, response)`. Unknown ids are ignored.
    pub fn deliver_batch(&self, responses: Vec<(u64, Response)>) {
        let mut deliveries = Vec::with_capacity(responses.len());
        let mut link = self.client.lock_link(self.voter);
        if link.connection_id == self.connection_id {
            let now = Instant::now();
            for (id, response) in responses {
                if let (Response::StepVote(_), Some(call)) = (&response, link.calls.get(&id)) {
                    let round_trip_us = (now - call.sent_at).as_micros();
                    tracing::trace!(target: "timing", voter = self.voter, round_trip_us, "response");
                }
                deliveries.extend(link.handle_response(id, response, now));
            }
        }
        // Each woken task needs this lock for its next request.
        drop(link);
        for (waiter, response) in deliveries {
            waiter.deliver_response(response);
        }
    }

    /// Reports that a part of a batch has arrived. Without this call, a read from a quorum fails
    /// after the request timeout, even if its responses are still arriving.
    pub fn report_progress(&self) {
        let mut link = self.client.lock_link(self.voter);
        if link.connection_id == self.connection_id {
            link.progressed_at = Some(Instant::now());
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
    /// Tells whether the link has a connection, and is not dormant.
    pub fn is_connected(&self) -> bool {
        self.has_connection() && !self.dormancy.is_dormant
    }

    pub fn has_connection(&self) -> bool {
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
        self.dormancy.status = None;
        self.epoch.answered = None;
        self.silent_since = None;
        self.progressed_at = None;
        self.is_transport_silent = false;
        self.latency = LatencyEstimator::default();
        self.nonces.clear();
        for call in mem::take(&mut self.calls).into_values() {
            self.wake(call.waiter, None);
        }
    }

    /// Fails the requests that have exceeded `timeout`.
    pub fn expire_requests(&mut self, now: Instant, timeout: Duration) {
        let last_answered = self.last_answered;
        let is_expired =
            |id: &u64, call: &mut Call| call.check_expiry(*id, last_answered, now, timeout);
        for (id, call) in Vec::from_iter(self.calls.extract_if(.., is_expired)) {
            self.latency.finish_request(id);
            self.wake(call.waiter, None);
        }
    }

    pub fn send(&mut self, request: Request, waiter: Waiter) {
        self.queue_request(request, waiter);
        if let Some(sender) = self.find_idle_sender() {
            sender.try_send(()).ok();
        }
    }

    /// Returns what wakes the [`RequestReceiver`], unless it already has a wakeup.
    fn find_idle_sender(&self) -> Option<mpsc::Sender<()>> {
        self.sender
            .as_ref()
            .filter(|sender| sender.capacity() > 0)
            .cloned()
    }

    fn queue_request(&mut self, request: Request, waiter: Waiter) {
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
        if is_vote && !self.epoch.is_claimed() || !self.can_send(&request) {
            return self.wake(waiter, None);
        }
        let id = self.next_request_id;
        let table_step_count = self.table_progress.count_steps_after(&request);
        let is_whole_table = matches!(
            (&waiter, &request),
            (Waiter::TableTransfer { .. }, Request::Adopt(_))
        );
        let is_transfer = is_whole_table
            || matches!(
                (&waiter, &request),
                (Waiter::Transfer(_), _)
                    | (
                        Waiter::Exchange(..),
                        Request::GetRecord(_)
                            | Request::GetPreimages(_)
                            | Request::GetInboundPayments(_)
                    )
            );
        // No caller limits the copies of the table that are in flight.
        let is_full = self.calls.len() >= MAX_CALL_COUNT
            || is_whole_table
                && (self.table_request_id).is_some_and(|id| self.calls.contains_key(&id));
        if is_full || self.sender.as_ref().is_none_or(mpsc::Sender::is_closed) {
            return self.wake(waiter, None);
        }
        if is_whole_table {
            self.table_request_id = Some(id);
        }
        let sent_at = Instant::now();
        self.next_request_id += 1;
        self.calls.insert(
            id,
            Call {
                request: Some(request),
                waiter,
                sent_at,
                is_transfer,
                delivered_at: None,
                table_step_count,
            },
        );
        self.silent_since.get_or_insert(sent_at);
        if is_timed {
            self.latency.start_request(id, sent_at);
        }
    }

    /// Returns the arguments of [`Waiter::deliver_response`], unless `id` is unknown.
    fn handle_response(
        &mut self,
        id: u64,
        response: Response,
        now: Instant,
    ) -> Option<(Waiter, Option<Response>)> {
        let call = self.calls.remove(&id)?;
        self.last_answered = self.last_answered.max(Some((id, call.sent_at)));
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
                self.record_delivery(&call.waiter, None);
                return Some((call.waiter, None));
            }
            _ => {}
        }
        self.record_delivery(&call.waiter, Some(&response));
        Some((call.waiter, Some(response)))
    }

    fn wake(&mut self, waiter: Waiter, response: Option<Response>) {
        self.record_delivery(&waiter, response.as_ref());
        waiter.deliver_response(response);
    }

    /// Marks the slot of `waiter` as lagging, unless `response` confirms its state.
    fn record_delivery(&mut self, waiter: &Waiter, response: Option<&Response>) {
        match *waiter {
            Waiter::Call(_) | Waiter::Transfer(_) | Waiter::Exchange(..) => {}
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
        let (sender, wakeups) = mpsc::channel(1);
        let mut link = self.lock_link(voter);
        link.disconnect();
        link.sender = Some(sender);
        link.epoch.is_required = self.shared.log.is_some();
        let connection_id = link.connection_id;
        drop(link);
        self.spawn(|client| client.supervise_voter(voter, connection_id));
        VoterLink {
            requests: RequestReceiver {
                client: self.clone_for_task(),
                voter,
                connection_id,
                next_request_id: 0,
                wakeups,
            },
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
        while !self.lock_link(voter).has_connection()
            && self.shared.started_at.elapsed() < CONNECTION_GRACE_PERIOD
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let response = match request {
            Request::Adopt(_) => {
                let timeout = self.shared.options.request_timeout * MAX_TRANSFER_TIMEOUT_COUNT;
                let transfer = tokio::time::timeout(timeout, self.start_transfer(voter, request));
                transfer.await.unwrap_or_default()
            }
            _ => self.call(voter, request).await,
        };
        response.ok_or_else(|| {
            ClientError::from_unavailable(format_args!("voter {voter} does not respond"))
        })
    }

    /// [`Self::request`], repeated for up to `request_timeout`, because a short pause of `voter` ends its
    /// connection. `request` must be idempotent.
    pub async fn repeat_request(&self, voter: VoterIndex, request: Request) -> Result<Response> {
        let deadline = self.compute_deadline();
        loop {
            match self.request(voter, request.clone()).await {
                Err(error) if error.is_retryable() && Instant::now() < deadline => {
                    tokio::time::sleep(REQUEST_RETRY_DELAY).await
                }
                result => return result,
            }
        }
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

    /// [`Self::call`] for a transfer, which `voter` can delay without limit.
    pub(crate) fn start_transfer(
        &self,
        voter: VoterIndex,
        request: Request,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.send(voter, request, Waiter::Transfer(sender));
        async { receiver.await.ok().flatten() }
    }

    /// Tells whether `voter` has an unanswered transfer, and a frame is arriving from it.
    pub(crate) fn is_transferring(&self, voter: VoterIndex) -> bool {
        let link = self.lock_link(voter);
        (link.progressed_at).is_some_and(|time| time.elapsed() < PROGRESS_TIMEOUT)
            && link.calls.values().any(|call| call.is_transfer)
    }

    /// Counts the voters that satisfy `has_responded` or [`Self::is_transferring`].
    pub(crate) fn count_advancing_voters(
        &self,
        has_responded: impl Fn(VoterIndex) -> bool,
    ) -> usize {
        (self.list_voters().iter())
            .filter(|&voter| has_responded(voter) || self.is_transferring(voter))
            .count()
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
        link.queue_request(request, waiter);
        let sender = link.find_idle_sender();
        // The wakeup can be a system call, and the woken task takes this lock first.
        drop(link);
        if let Some(sender) = sender {
            sender.try_send(()).ok();
        }
    }
}
