//! Sends a step to the voters and feeds their responses to a [`StepTally`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{
    CertifiedState, OutputRequest, Request, Response, SignedStep, Slot, SlotState, Vote, VoterIndex,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::Result;
use crate::links::exchange::Exchange;
use crate::links::link::Waiter;
use crate::signing::vote_lock::LockedOutputs;
use crate::slots::SlotEntry;
use crate::steps::standby::Standby;
use crate::steps::tally::{RefusalClaim, StepTally};
use crate::vote_collector::VoteCollector;

impl Client {
    /// Returns K votes on a `step` that only format 2 allowed, with which the voters that have not
    /// stored it vote for it too. Returns `None` only once an update quorum has refused: a voter that
    /// does not respond may have stored the step, and with K locked on it no other can be certified.
    pub(crate) async fn collect_stored_votes(
        &self,
        step: &Arc<SignedStep>,
        statements: &Arc<Vec<Vote>>,
    ) -> Result<Option<Arc<Vec<Vote>>>> {
        let request = Request::Propose {
            step: step.clone(),
            outputs: None,
            statements: statements.clone(),
        };
        let mut exchange = Exchange::start(self, self.list_voters(), request);
        let digest = self.cluster().hash_statement(&step.step.header);
        let mut votes = VoteCollector::new(digest, self.get_signer_count());
        let deadline = self.compute_deadline();
        let expected = "K votes on a step of format 2, or the refusals of an update quorum";
        let mut refusal_count = 0;
        while refusal_count < self.cluster().quorums().update {
            match exchange.require_response(deadline, expected).await? {
                (voter, Response::StepVote(response)) => {
                    votes.add_vote(self.cluster(), voter, &response.vote);
                }
                _ => refusal_count += 1,
            }
            if votes.has_quorum() {
                return Ok(Some(Arc::new(votes.into_votes())));
            }
        }
        Ok(None)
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
        standby: Standby,
    ) -> Result<(Exchange, LockedOutputs)> {
        let (header, cluster) = (step.step.header, self.cluster());
        let build_request = |voter| Request::Propose {
            step: step.clone(),
            outputs: outputs.remove(&voter),
            statements: statements.clone(),
        };
        let mut tally = StepTally::new(cluster, header, standby);
        let asked = self
            .list_voters()
            .difference(tally.list_standby_devices().into());
        let mut exchange = Exchange::start_each(self, asked, build_request);
        let mut locked = LockedOutputs::new(tally.get_digest());
        while !tally.has_quorum() {
            match exchange.receive(tally.get_wake_time(Instant::now())).await {
                Some((voter, Response::StepVote(response))) => {
                    if tally.add_vote(voter, &response.vote, Instant::now()) {
                        locked.add_vote(voter, *response);
                        continue;
                    }
                    self.report_fault(voter, "invalid vote on a step");
                    exchange.schedule_retry(voter);
                }
                Some((voter, response)) => {
                    exchange.schedule_retry(voter);
                    self.handle_step_refusal(voter, header.slot, response, &mut tally);
                }
                None => {}
            }
            self.check_unfenced()?;
            let has_failed = |voter| exchange.has_failed(voter);
            for device in tally.take_due_devices(has_failed, Instant::now()) {
                exchange.send(device);
            }
            let data = entry.data.lock();
            if let Some(certified) = &data.certified
                && certified.certificate.header == header
            {
                let certified = certified.clone();
                drop(data);
                self.announce_certificate(
                    &certified,
                    &step,
                    &exchange,
                    tally.list_standby_devices(),
                );
                return Ok((exchange, locked));
            }
            let sequence = (data.certified.as_ref()).map(|certified| certified.state.sequence);
            tally.check_certifiable(sequence, data.close_request.is_some())?;
        }
        let standby_devices = tally.list_standby_devices();
        let certified = Arc::new(CertifiedState {
            certificate: tally.into_certificate(),
            state: state.clone(),
        });
        self.install_state(certified.clone());
        self.announce_certificate(&certified, &step, &exchange, standby_devices);
        Ok((exchange, locked))
    }

    /// Chooses the devices that stand by for one step. The outputs of the step need `signers`.
    /// A step that `is_large` is a high load by itself.
    /// Returns `None` if the step goes to all voters.
    pub(crate) fn plan_standby(&self, signers: DeviceSet, is_large: bool) -> Option<Standby> {
        if !is_large && !self.is_load_high() {
            return None;
        }
        let (ranking, now) = (self.rank_devices(), Instant::now());
        let is_prompt = |voter, max_latency| {
            self.is_responding(voter)
                && self.lock_link(voter).latency.estimate_latency(now) <= max_latency
        };
        let advance_rotation = || self.shared.signer_rotation.fetch_add(1, Ordering::Relaxed);
        Standby::plan(
            self.cluster(),
            &ranking,
            signers,
            now,
            is_prompt,
            advance_rotation,
        )
    }

    /// Follows up on the claim in a refusal.
    fn handle_step_refusal(
        &self,
        voter: VoterIndex,
        slot: Slot,
        response: Response,
        tally: &mut StepTally,
    ) {
        if let Response::Refused(refusal) = &response {
            tracing::debug!(voter, slot, "a step was refused: {refusal}");
        }
        match tally.add_refusal(voter, response, Instant::now()) {
            Some(RefusalClaim::LaterState(certified)) => {
                self.adopt_state(voter, &certified);
            }
            Some(RefusalClaim::CloseRequest) => {
                self.spawn(async move |client| client.fetch_slot_report(voter, slot).await);
            }
            None => {}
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
