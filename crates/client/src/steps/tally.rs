//! The responses to one proposed step: whom to ask, and whether the step is certified or can never
//! be. No I/O, no lock and no clock.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, Digest};
use lnquorum_protocol::{
    Certificate, CertifiedState, Cluster, Refusal, Response, StepHeader, Vote, VoterIndex,
};
use tokio::time::Instant;

use crate::error::{ClientError, Result};
use crate::refusals::Refusals;
use crate::steps::standby::Standby;
use crate::vote_collector::VoteCollector;

/// How often a step without responses checks whether its slot has moved on or is closing.
pub(super) const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long after a conflict an owner's step waits for its quorum before it obtains a decision.
const CONFLICT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct StepTally<'a> {
    cluster: &'a Cluster,
    header: StepHeader,
    votes: VoteCollector,
    refusals: Refusals,
    first_conflict_at: Option<Instant>,
    standby: Standby,
    is_blocked_by_close: bool,
}

/// What a refusal claims. It is not believed until the caller has verified its proof.
#[derive(Debug, PartialEq)]
pub(crate) enum RefusalClaim {
    /// The slot has this state.
    LaterState(Arc<CertifiedState>),
    /// The voter has a request to close the channel, which the caller fetches.
    CloseRequest,
}

impl<'a> StepTally<'a> {
    pub fn new(cluster: &'a Cluster, header: StepHeader, standby: Standby) -> Self {
        Self {
            cluster,
            header,
            votes: VoteCollector::new(cluster.hash_statement(&header), cluster.quorums().update),
            refusals: Refusals::default(),
            first_conflict_at: None,
            standby,
            is_blocked_by_close: false,
        }
    }

    /// Returns what the votes sign.
    pub fn get_digest(&self) -> Digest {
        self.votes.get_digest()
    }

    /// Lists the devices that have not been asked. All other voters get the step at once.
    pub fn list_standby_devices(&self) -> DeviceSet {
        self.standby.list_devices()
    }

    /// Returns when to call [`Self::take_due_devices`] and [`Self::check_certifiable`] if no
    /// response arrives.
    pub fn get_wake_time(&self, now: Instant) -> Instant {
        let check_at = now + PROGRESS_CHECK_INTERVAL;
        (self.standby.get_late_time()).map_or(check_at, |late_at| late_at.min(check_at))
    }

    /// Returns the number of further votes before the last of which nothing becomes due.
    pub fn count_awaited_votes(&self) -> usize {
        (self
            .standby
            .count_votes_until_timeout(self.votes.count_votes()))
        .unwrap_or(self.votes.count_missing())
    }

    /// Adds the `vote` that `voter` sent. Returns whether it is that voter's valid vote.
    pub fn add_vote(&mut self, voter: VoterIndex, vote: &Vote, now: Instant) -> bool {
        self.refusals.remove(voter);
        let is_valid = self.votes.add_vote(self.cluster, voter, vote);
        if is_valid {
            self.standby.record_votes(self.votes.count_votes(), now);
        }
        is_valid
    }

    /// Adds a `response` that is not a vote, and returns its claim if that is to be verified.
    pub fn add_refusal(
        &mut self,
        voter: VoterIndex,
        response: Response,
        now: Instant,
    ) -> Option<RefusalClaim> {
        let claim = match response {
            Response::Refused(Refusal::Superseded(certified)) => {
                return Some(RefusalClaim::LaterState(certified));
            }
            Response::Refused(Refusal::Closing { .. }) => {
                self.is_blocked_by_close = true;
                let is_first = !self.refusals.list_voters().contains(voter);
                is_first.then_some(RefusalClaim::CloseRequest)
            }
            // It is never final, because a decision overrides it.
            Response::Refused(Refusal::Conflict) => {
                self.first_conflict_at.get_or_insert(now);
                return None;
            }
            _ => None,
        };
        self.refusals.insert(voter, response);
        claim
    }

    /// Tells whether a voter has reported a promise or another lock, and no quorum has formed in time.
    pub fn needs_decision(&self, now: Instant) -> bool {
        !self.has_quorum()
            && (self.first_conflict_at).is_some_and(|time| now >= time + CONFLICT_TIMEOUT)
    }

    /// Removes from standby the devices to ask now. `has_failed` tells whether any request to a
    /// voter has failed.
    pub fn take_due_devices(
        &mut self,
        has_failed: impl Fn(VoterIndex) -> bool,
        now: Instant,
    ) -> Vec<VoterIndex> {
        let has_failure = self.standby.get_expected_voters().iter().any(has_failed);
        (self.standby).take_due_devices(has_failure, self.votes.count_missing(), now)
    }

    /// Fails if the step can never be certified. `certified_sequence` is that of the slot's latest
    /// certified step, which is another one. `has_close_request` tells of a verified request.
    pub fn check_certifiable(
        &self,
        certified_sequence: Option<u64>,
        has_close_request: bool,
    ) -> Result<()> {
        if certified_sequence >= Some(self.header.sequence) {
            return Err(ClientError::Superseded);
        }
        if self.is_blocked_by_close && has_close_request {
            return Err(ClientError::Closing);
        }
        match self
            .refusals
            .check_count(self.cluster.threshold().k().into())
        {
            Err(ClientError::Refused(Refusal::Closing { .. })) => Err(ClientError::Closing),
            result => result,
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.votes.has_quorum()
    }

    /// Returns the certificate, which is valid once [`Self::has_quorum`] is true.
    pub fn into_certificate(self) -> Certificate {
        Certificate {
            header: self.header,
            votes: self.votes.into_votes(),
        }
    }
}

#[cfg(test)]
mod tests;
