//! Takes a step through its rounds, and feeds the responses of the last to a [`StepTally`].

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{
    CertifiedState, OutputRequest, Refusal, Request, Response, SignedStep, SlotState, StepDecision,
    Vote, VoterIndex,
};
use tokio::time::Instant;

use crate::budgets::statements::StatementTally;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::links::link::Waiter;
use crate::log::steps::PendingSync;
use crate::signing::vote_lock::LockedOutputs;
use crate::steps::driver::StepDriver;
use crate::steps::proposer::Round;
use crate::steps::standby::Standby;
use crate::steps::tally::{RefusalClaim, StepTally};

/// What the voters are asked for. Only the first round of votes uses `outputs` and `standby`.
pub(super) struct VoteRequest {
    pub step: Arc<SignedStep>,
    /// The sync of the step's record in the log, which the certificate waits for.
    pub sync: PendingSync,
    pub statements: Arc<Vec<Vote>>,
    pub outputs: BTreeMap<VoterIndex, OutputRequest>,
    pub standby: Standby,
}

impl VoteRequest {
    /// Returns a request for the votes of all voters.
    pub fn without_outputs(step: Arc<SignedStep>, statements: Arc<Vec<Vote>>) -> Self {
        Self {
            step,
            sync: PendingSync::default(),
            statements,
            outputs: BTreeMap::new(),
            standby: Standby::default(),
        }
    }
}

impl StepDriver {
    /// Proposes a step until it is certified, then stores `state` and queues the certificate for
    /// all voters. It gives up only if the step can never be certified. Returns the exchange,
    /// on which later votes arrive, and what came with the quorum for the requested outputs.
    pub(super) async fn certify_step(
        &mut self,
        mut request: VoteRequest,
        state: &Arc<SlotState>,
    ) -> Result<(Exchange, LockedOutputs)> {
        let result = self.run_rounds(&mut request, state).await;
        // The slot's next step relies on this record, whatever has become of this one.
        request.sync.wait_until_durable().await?;
        result
    }

    async fn run_rounds(
        &mut self,
        request: &mut VoteRequest,
        state: &Arc<SlotState>,
    ) -> Result<(Exchange, LockedOutputs)> {
        let header = request.step.step.header;
        while self.get_step_count() == header.sequence
            && let Some(round) = self.proposer.plan_round(&header)
        {
            match round {
                Round::Promise => match self.obtain_promises(&[]).await {
                    Err(ClientError::Unavailable(_)) => {}
                    result => result?,
                },
                Round::Accept(epoch, promises) => {
                    Box::pin(self.collect_acceptances(&request.step.step, epoch, promises)).await?;
                }
                Round::Vote(decision) => {
                    let votes = self.collect_votes(request, decision, state).await?;
                    if let Some(votes) = votes {
                        return Ok(votes);
                    }
                }
            }
        }
        Err(ClientError::Superseded)
    }

    /// Returns `None` if the step turns out to need a `decision`.
    async fn collect_votes(
        &mut self,
        request: &mut VoteRequest,
        decision: Option<Arc<StepDecision>>,
        state: &Arc<SlotState>,
    ) -> Result<Option<(Exchange, LockedOutputs)>> {
        let (client, step) = (&self.client, &request.step);
        let (header, cluster) = (step.step.header, client.cluster());
        let standby = mem::take(&mut request.standby);
        let build_request = |voter| Request::Propose {
            step: step.clone(),
            outputs: request.outputs.remove(&voter),
            statements: request.statements.clone(),
            decision: decision.clone(),
        };
        let mut tally = StepTally::new(cluster, header, standby);
        let asked = client
            .list_voters()
            .difference(tally.list_standby_devices().into());
        let mut exchange = Exchange::start_each(client, asked, build_request);
        let mut locked = LockedOutputs::new(tally.get_digest());
        let mut budget_statements = StatementTally::from_step(cluster, &step.step, state);
        while !tally.has_quorum() {
            let (vote_count, wake_time) = (
                tally.count_awaited_votes(),
                tally.get_wake_time(Instant::now()),
            );
            match exchange.receive_in_batches(vote_count, wake_time).await {
                Some((voter, Response::StepVote(response))) => {
                    if tally.add_vote(voter, &response.vote, Instant::now()) {
                        budget_statements.add_verdicts(cluster, voter, &response.budget_statements);
                        locked.add_vote(voter, *response);
                        if tally.has_quorum() {
                            tracing::trace!(target: "timing", voter, "last_vote");
                        }
                        continue;
                    }
                    client.report_fault(voter, "invalid vote on a step");
                    exchange.schedule_retry(voter);
                }
                Some((voter, response)) => {
                    exchange.schedule_retry(voter);
                    self.handle_step_refusal(voter, response, &mut tally);
                }
                None => {}
            }
            client.check_unfenced()?;
            let has_failed = |voter| exchange.has_failed(voter);
            for device in tally.take_due_devices(has_failed, Instant::now()) {
                exchange.send(device);
            }
            let (certified, has_close_request) = {
                let data = self.entry.data.lock();
                (data.certified.clone(), data.close_request.is_some())
            };
            if let Some(certified) = &certified
                && certified.certificate.header == header
            {
                self.announce_certificate(certified, step, &exchange, tally.list_standby_devices());
                return Ok(Some((exchange, locked)));
            }
            let sequence = certified.map(|certified| certified.state.sequence);
            let result = tally.check_certifiable(sequence, has_close_request);
            let is_refused = matches!(result, Err(ClientError::Refused(Refusal::Policy(_))));
            if decision.is_none() && is_refused {
                self.proposer.record_refusal();
                self.entry.data.lock().has_own_step = false;
            }
            result?;
            if decision.is_none() && tally.needs_decision(Instant::now()) {
                self.proposer.reset_phase();
                return Ok(None);
            }
        }
        request.sync.wait_until_durable().await?;
        let standby_devices = tally.list_standby_devices();
        let certified = Arc::new(CertifiedState {
            certificate: tally.into_certificate(),
            state: state.clone(),
        });
        self.proposer.record_votes();
        client.retain_table_step(step, &certified);
        client.store_budget_statements(budget_statements);
        client.install_state(certified.clone());
        self.announce_certificate(&certified, step, &exchange, standby_devices);
        Ok(Some((exchange, locked)))
    }

    /// Follows up on the claim in a refusal.
    fn handle_step_refusal(&self, voter: VoterIndex, response: Response, tally: &mut StepTally) {
        let slot = self.slot;
        if let Response::Refused(refusal) = &response {
            tracing::debug!(voter, slot, "a step was refused: {refusal}");
        }
        match tally.add_refusal(voter, response, Instant::now()) {
            Some(RefusalClaim::LaterState(certified)) => {
                self.client.adopt_state(voter, &certified);
            }
            Some(RefusalClaim::CloseRequest) => {
                self.client
                    .spawn(async move |client| client.fetch_slot_report(voter, slot).await);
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
        let (client, slot) = (&self.client, self.slot);
        let certificate = Arc::new(certified.certificate.clone());
        for voter in client.list_voters().iter() {
            if proposal.is_awaiting_retry(voter) {
                client.lock_link(voter).lagging_slots.insert(slot);
            } else if standby_devices.contains(voter) {
                client.send(
                    voter,
                    Request::Apply {
                        step: step.clone(),
                        certificate: certificate.clone(),
                    },
                    Waiter::Delivery(slot),
                );
            } else {
                client.send(
                    voter,
                    Request::Commit(certificate.clone()),
                    Waiter::Delivery(slot),
                );
            }
        }
    }
}
