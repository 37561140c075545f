//! Collecting the votes on a step.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, Digest};
use lnquorum_protocol::{
    Certificate, CertifiedState, Cluster, OutputRequest, Refusal, Request, Response, SignedStep,
    Slot, SlotState, Vote, VoterIndex,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::exchange::{Exchange, Refusals};
use crate::link::Waiter;
use crate::slots::SlotEntry;
use crate::standby::Standby;
use crate::vote_lock::LockedOutputs;

/// How often a step without responses checks whether its slot has moved on or is closing.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The valid votes on one digest.
pub(crate) struct VoteCollector {
    digest: Digest,
    quorum: usize,
    /// In voter order.
    votes: Vec<Vote>,
}

impl VoteCollector {
    pub fn new(digest: Digest, quorum: usize) -> Self {
        Self {
            digest,
            quorum,
            votes: Vec::with_capacity(quorum),
        }
    }

    /// Adds the `vote` that `voter` sent. Returns whether it is that voter's valid vote.
    pub fn add_vote(&mut self, cluster: &Cluster, voter: VoterIndex, vote: &Vote) -> bool {
        let is_valid = vote.voter == voter && cluster.verify_vote(&self.digest, vote).is_ok();
        if is_valid && let Err(index) = self.votes.binary_search_by_key(&voter, |vote| vote.voter) {
            self.votes.insert(index, vote.clone());
        }
        is_valid
    }

    pub fn has_quorum(&self) -> bool {
        self.votes.len() >= self.quorum
    }

    pub fn into_votes(self) -> Vec<Vote> {
        self.votes
    }
}

impl Client {
    /// Returns K votes on a `step` that only format 2 allowed, with which the voters that have not
    /// stored it vote for it too.
    pub(crate) async fn collect_stored_votes(
        &self,
        step: &Arc<SignedStep>,
        statements: &Arc<Vec<Vote>>,
    ) -> Option<Arc<Vec<Vote>>> {
        let request = Request::Propose {
            step: step.clone(),
            outputs: None,
            statements: statements.clone(),
        };
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let digest = self.cluster().hash_statement(&step.step.header);
        let mut votes = VoteCollector::new(digest, self.get_signer_count());
        let deadline = self.compute_deadline();
        for _ in self.list_voters().iter() {
            if let (voter, Response::StepVote(response)) = exchange.receive(deadline).await? {
                votes.add_vote(self.cluster(), voter, &response.vote);
            }
            if votes.has_quorum() {
                return Some(Arc::new(votes.into_votes()));
            }
        }
        None
    }

    /// Proposes `step` until it is certified, then stores `state` and queues the certificate for
    /// all voters. It gives up only if the step can never be certified. Returns the exchange,
    /// on which later votes arrive, and what came with the quorum for `outputs`.
    pub(crate) async fn certify_step(
        &self,
        entry: &SlotEntry,
        step: Arc<SignedStep>,
        state: &Arc<SlotState>,
        statements: Arc<Vec<Vote>>,
        mut outputs: BTreeMap<VoterIndex, OutputRequest>,
        mut standby: Standby,
    ) -> Result<(Exchange, LockedOutputs)> {
        let (header, cluster) = (step.step.header, self.cluster());
        let build_request = |voter| Request::Propose {
            step: step.clone(),
            outputs: outputs.remove(&voter),
            statements: statements.clone(),
        };
        let asked = self.list_voters().difference(standby.list_devices().into());
        let mut exchange = Exchange::start_each(self, asked, build_request);
        let expected = standby.get_expected_voters();
        let digest = cluster.hash_statement(&header);
        let mut votes = VoteCollector::new(digest, cluster.quorums().update);
        let mut locked = LockedOutputs::new(digest);
        let mut refusals = Refusals::default();
        let mut is_blocked_by_close = false;
        while !votes.has_quorum() {
            let check_at = Instant::now() + PROGRESS_CHECK_INTERVAL;
            let late_at = standby.get_late_time().unwrap_or(check_at);
            match exchange.receive(late_at.min(check_at)).await {
                Some((voter, Response::StepVote(response))) => {
                    refusals.remove(voter);
                    if votes.add_vote(cluster, voter, &response.vote) {
                        locked.add_vote(voter, *response);
                        standby.record_votes(votes.votes.len());
                        continue;
                    }
                    self.report_fault(voter, "invalid vote on a step");
                    exchange.schedule_retry(voter);
                }
                Some((voter, response)) => {
                    exchange.schedule_retry(voter);
                    is_blocked_by_close |=
                        matches!(response, Response::Refused(Refusal::Closing { .. }));
                    self.handle_step_refusal(voter, header.slot, response, &mut refusals);
                }
                None => {}
            }
            self.check_unfenced()?;
            let has_failure = expected.iter().any(|voter| exchange.has_failed(voter));
            let missing_count = votes.quorum - votes.votes.len();
            for device in standby.take_due_devices(has_failure, missing_count) {
                exchange.send(device);
            }
            let data = entry.data.lock();
            match &data.certified {
                Some(certified) if certified.certificate.header == header => {
                    let certified = certified.clone();
                    drop(data);
                    self.announce_certificate(&certified, &step, &exchange, standby.list_devices());
                    return Ok((exchange, locked));
                }
                Some(certified) if certified.state.sequence >= header.sequence => {
                    return Err(ClientError::Superseded);
                }
                _ if is_blocked_by_close && data.close_request.is_some() => {
                    return Err(ClientError::Closing);
                }
                _ => {
                    refusals
                        .check_count(self.get_signer_count())
                        .map_err(|error| match error {
                            ClientError::Refused(Refusal::Closing { .. }) => ClientError::Closing,
                            error => error,
                        })?
                }
            }
        }
        let certificate = Certificate {
            header,
            votes: votes.into_votes(),
        };
        let certified = Arc::new(CertifiedState {
            certificate,
            state: state.clone(),
        });
        self.install_state(certified.clone());
        self.announce_certificate(&certified, &step, &exchange, standby.list_devices());
        Ok((exchange, locked))
    }

    /// Follows up on the claims in a refusal, none of which is believed without its proof.
    fn handle_step_refusal(
        &self,
        voter: VoterIndex,
        slot: Slot,
        response: Response,
        refusals: &mut Refusals,
    ) {
        if let Response::Refused(refusal) = &response {
            tracing::debug!(voter, slot, "a step was refused: {refusal}");
        }
        match response {
            Response::Refused(Refusal::Superseded(certified)) => {
                self.adopt_state(voter, &certified);
            }
            Response::Refused(Refusal::Closing { .. }) => {
                if !refusals.list_voters().contains(voter) {
                    self.spawn(async move |client| client.fetch_close_request(voter, slot).await);
                }
                refusals.insert(voter, response);
            }
            response => refusals.insert(voter, response),
        }
    }

    /// Queues the certificate for each voter that has the step or stands by; the others get the whole state.
    fn announce_certificate(
        &self,
        certified: &CertifiedState,
        step: &Arc<SignedStep>,
        proposal: &Exchange,
        standby_devices: DeviceSet,
    ) {
        let slot = certified.state.slot;
        let certificate = Arc::new(certified.certificate.clone());
        for voter in self.list_voters().iter() {
            if proposal.is_awaiting_retry(voter) {
                self.lock_link(voter).lagging_slots.insert(slot);
            } else if standby_devices.contains(voter) {
                self.send(
                    voter,
                    Request::Apply {
                        step: step.clone(),
                        certificate: certificate.clone(),
                    },
                    Waiter::Delivery(slot),
                );
            } else {
                self.send(
                    voter,
                    Request::Commit(certificate.clone()),
                    Waiter::Delivery(slot),
                );
            }
        }
    }
}
