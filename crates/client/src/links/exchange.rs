//! One request to many voters, repeated until each has given a final response.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Missing, Refusal, Request, Response, VoterIndex};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::backoff::compute_backoff;
use crate::error::{ClientError, Result};
use crate::links::inbox::Inbox;
use crate::links::link::{MAX_TRANSFER_TIMEOUT_COUNT, Waiter};

/// A request in flight to several voters. "Not yet" and link failures are retried inside.
pub(crate) struct Exchange {
    client: Client,
    /// The request of each voter, by index.
    requests: Vec<Request>,
    inbox: Arc<Inbox>,
    retry_counts: [u32; VoterSet::CAPACITY as usize],
    retry_times: BTreeMap<VoterIndex, Instant>,
    last_missing: Option<Missing>,
    started_at: Instant,
}

/// An [`Exchange`] of transfers with all voters. Its deadline is extended while responses are
/// arriving from enough voters to complete it.
pub(crate) struct QuorumRead {
    pub exchange: Exchange,
    voter_count: usize,
    reporters: VoterSet,
    deadline: Instant,
    timeout_count: u32,
}

impl QuorumRead {
    /// Sends `request`, which needs valid responses of `voter_count` voters.
    pub fn start(client: &Client, request: Request, voter_count: usize) -> Self {
        Self {
            exchange: Exchange::start(client, client.list_voters(), request),
            voter_count,
            reporters: VoterSet::EMPTY,
            deadline: client.compute_deadline(),
            timeout_count: 0,
        }
    }

    /// Counts the response of `voter` as valid.
    pub fn add_reporter(&mut self, voter: VoterIndex) {
        self.reporters.insert(voter);
    }

    /// Returns the next response, or `None` once `voter_count` are valid. A timeout names what is
    /// `expected`.
    pub async fn receive_response(
        &mut self,
        expected: &str,
    ) -> Result<Option<(VoterIndex, Response)>> {
        while self.reporters.len() < self.voter_count {
            let error = match self
                .exchange
                .require_response(self.deadline, expected)
                .await
            {
                Ok(response) => return Ok(Some(response)),
                Err(error) => error,
            };
            self.timeout_count += 1;
            let client = &self.exchange.client;
            if self.timeout_count == MAX_TRANSFER_TIMEOUT_COUNT
                || client.count_advancing_voters(|voter| self.reporters.contains(voter))
                    < self.voter_count
            {
                return Err(error);
            }
            self.deadline = client.compute_deadline();
        }
        Ok(None)
    }
}

impl Exchange {
    /// Sends `request` to `voters`.
    pub fn start(client: &Client, voters: impl Into<VoterSet>, request: Request) -> Self {
        Self::start_each(client, voters, |_| request.clone())
    }

    /// Sends each of `voters` its own request.
    pub fn start_each(
        client: &Client,
        voters: impl Into<VoterSet>,
        build_request: impl FnMut(VoterIndex) -> Request,
    ) -> Self {
        let exchange = Self {
            client: client.clone_for_task(),
            requests: client.list_voters().iter().map(build_request).collect(),
            inbox: Arc::default(),
            retry_counts: Default::default(),
            retry_times: BTreeMap::new(),
            last_missing: None,
            started_at: Instant::now(),
        };
        voters.into().iter().for_each(|voter| exchange.send(voter));
        exchange
    }

    /// Asks `voter` again after a backoff, because its response was of no use.
    pub fn schedule_retry(&mut self, voter: VoterIndex) {
        self.schedule_retry_after(
            voter,
            compute_backoff(self.retry_counts[usize::from(voter)]),
        );
    }

    /// Asks `voter` again after `delay`.
    pub fn schedule_retry_after(&mut self, voter: VoterIndex, delay: Duration) {
        let retry_count = &mut self.retry_counts[usize::from(voter)];
        self.retry_times.insert(voter, Instant::now() + delay);
        *retry_count = retry_count.saturating_add(1);
    }

    /// Tells whether the last request to `voter` failed.
    pub fn is_awaiting_retry(&self, voter: VoterIndex) -> bool {
        self.retry_times.contains_key(&voter)
    }

    /// Tells whether any request to `voter` failed.
    pub fn has_failed(&self, voter: VoterIndex) -> bool {
        self.retry_counts[usize::from(voter)] > 0
    }

    /// Returns the next final response, or `None` at `deadline`. Cancel safe.
    pub async fn receive(&mut self, deadline: Instant) -> Option<(VoterIndex, Response)> {
        self.receive_in_batches(1, deadline).await
    }

    /// [`Self::receive`] for a caller that can do nothing with fewer than `batch_length` further
    /// responses. Those may be held back until `deadline`, or until a refusal arrives.
    pub async fn receive_in_batches(
        &mut self,
        batch_length: usize,
        deadline: Instant,
    ) -> Option<(VoterIndex, Response)> {
        loop {
            let now = Instant::now();
            let due: VoterSet = self
                .retry_times
                .extract_if(.., |_, time| *time <= now)
                .map(|(voter, _)| voter)
                .collect();
            // A dormant link fails each request, so it always has a retry.
            if due != VoterSet::EMPTY && now - self.started_at >= self.client.get_activation_delay()
            {
                self.client.activate_dormant_voter();
            }
            due.iter().for_each(|voter| self.send(voter));
            let wake_time = self
                .retry_times
                .values()
                .fold(deadline, |earliest, time| earliest.min(*time));
            match timeout_at(wake_time, self.inbox.pop_response(batch_length)).await {
                Ok((voter, Some(Response::Refused(Refusal::NotYet(missing))))) => {
                    self.handle_missing(voter, missing)
                }
                Ok((voter, Some(response))) => return Some((voter, response)),
                Ok((voter, None)) => self.schedule_retry(voter),
                Err(_) if Instant::now() >= deadline => return None,
                Err(_) => {}
            }
        }
    }

    /// Returns the next response as it is, or `None` for a failed request.
    pub async fn receive_without_retry(&mut self) -> (VoterIndex, Option<Response>) {
        self.inbox.pop_response(1).await
    }

    /// Like [`Self::receive`], with an error at `deadline` that names what is `expected`.
    pub async fn require_response(
        &mut self,
        deadline: Instant,
        expected: &str,
    ) -> Result<(VoterIndex, Response)> {
        self.receive(deadline).await.ok_or_else(|| {
            let cause = self
                .last_missing
                .map(|missing| format!(" ({missing})"))
                .unwrap_or_default();
            ClientError::Unavailable(format!("timed out waiting for {expected}{cause}"))
        })
    }

    /// Sends its request to a voter that the exchange did not start with.
    pub fn send(&self, voter: VoterIndex) {
        let request = self.requests[usize::from(voter)].clone();
        self.client.send(
            voter,
            request,
            Waiter::Exchange(voter, Arc::downgrade(&self.inbox)),
        );
    }

    fn handle_missing(&mut self, voter: VoterIndex, missing: Missing) {
        self.last_missing = Some(missing);
        let retry_count = &mut self.retry_counts[usize::from(voter)];
        if self.client.supply_missing(voter, missing) && *retry_count == 0 {
            *retry_count = 1;
            self.send(voter);
        } else {
            self.schedule_retry(voter);
        }
    }
}

impl Client {
    /// Sends `voter` what it lacks. Returns whether a retry can follow at once.
    pub(crate) fn supply_missing(&self, voter: VoterIndex, missing: Missing) -> bool {
        if let Some(slot) = missing.get_slot()
            && let Some(certified) = self.get_certified(slot)
        {
            self.send_state(&mut self.lock_link(voter), certified);
            return true;
        }
        // The supervisor relays reports and amendments according to the status.
        let is_status_old = match missing {
            Missing::Reports => self.lock_link(voter).is_started(),
            Missing::Settings(_) => true,
            _ => false,
        };
        if is_status_old {
            self.request_status(voter);
        }
        false
    }
}
