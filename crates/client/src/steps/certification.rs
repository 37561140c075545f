//! Takes a step through its rounds, and feeds the responses of the last to a [`StepTally`].

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{
    CertifiedState, OutputRequest, Refusal, Request, Response, SignedStep, SlotState, Step,
    StepDecision, Vote, VoterIndex,
};
use tokio::time::Instant;

use crate::budgets::statements::StatementTally;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::links::link::Waiter;
use crate::signing::vote_lock::LockedOutputs;
use crate::steps::driver::StepDriver;
use crate::steps::proposer::Round;
use crate::steps::standby::Standby;
use crate::steps::tally::{RefusalClaim, StepTally};

/// How long a step that names an older settings version waits for its quorum, before it is proposed
/// with its earlier votes or withdrawn.
const OUTDATED_STEP_TIMEOUT: Duration = Duration::from_secs(1);

/// What the voters are asked for. Only the first round of votes uses `outputs` and `standby`.
pub(super) struct VoteRequest {
    pub step: Arc<SignedStep>,
    pub statements: Arc<Vec<Vote>>,
    /// K votes on `step`, once an amendment has overtaken it.
    pub earlier_votes: Vec<Vote>,
    pub outputs: BTreeMap<VoterIndex, OutputRequest>,
    pub standby: Standby,
}

impl VoteRequest {
    /// Returns a request for the votes of all voters.
    pub fn without_outputs(step: Arc<SignedStep>, statements: Arc<Vec<Vote>>) -> Self {
        Self {
            step,
            statements,
            earlier_votes: Vec::new(),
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
        let header = request.step.step.header;
        while self.get_step_count() == header.sequence
            && let Some(round) = self.proposer.plan_round(&header)
        {
            match round {
                Round::Promise => match self.obtain_promises(&[]).await {
                    Err(ClientError::Unavailable(_)) => {}
                    Ok(()) if Box::pin(self.withdraw_outdated_step(&request.step.step)).await => {
                        break;
                    }
                    result => result?,
                },
                Round::Accept(epoch, promises) => {
                    Box::pin(self.collect_acceptances(&request.step.step, epoch, promises)).await?;
                }
                Round::Vote(decision) => {
                    let (client, step) = (self.client.clone(), request.step.clone());
                    let votes = tokio::select! {
                        biased;
                        votes = self.collect_votes(&mut request, decision, state) => votes?,
                        never = client.renew_write_off_charges(&step.step) => match never {},
                    };
                    if let Some(votes) = votes {
                        return Ok(votes);
                    }
                }
            }
        }
        Err(ClientError::Superseded)
    }

    /// Tells whether an amendment has followed the settings version that `step` names.
    fn is_outdated(&self, step: &Step) -> bool {
        step.header.settings_version < self.client.get_settings().version
    }

    /// Drops `step` if an amendment has made it invalid, and the promises allow any other.
    async fn withdraw_outdated_step(&self, step: &Step) -> bool {
        let is_withdrawn = self.is_outdated(step)
            && self.proposer.allows_any_step(step.header.sequence)
            && self.is_still_valid(step).await == Ok(false);
        if is_withdrawn {
            let mut data = self.entry.data.lock();
            data.pending_steps
                .retain(|pending| pending.header != step.header);
            // A voter that is locked on `step` keeps it until another step is certified.
            data.has_own_step = false;
        }
        is_withdrawn
    }

    /// Returns `None` if the step turns out to need a `decision`, or its earlier votes.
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
            earlier_votes: request.earlier_votes.clone(),
            decision: decision.clone(),
        };
        let mut tally = StepTally::new(cluster, header, standby);
        let asked = client
            .list_voters()
            .difference(tally.list_standby_devices().into());
        let mut exchange = Exchange::start_each(client, asked, build_request);
        let mut locked = LockedOutputs::new(tally.get_digest());
        let mut budget_statements = StatementTally::from_step(cluster, &step.step, state);
        let mut outdated_at = None;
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
            if is_refused && outdated_at.is_none() {
                // The voters can have an amendment before the client. Without an answer, the refusal stands.
                Box::pin(client.refresh_settings()).await.ok();
            }
            if (is_refused || result.is_ok())
                && !tally.has_quorum()
                && request.earlier_votes.is_empty()
                && self.is_outdated(&step.step)
            {
                if outdated_at.get_or_insert_with(Instant::now).elapsed() < OUTDATED_STEP_TIMEOUT {
                    continue;
                }
                if tally.count_votes() >= client.get_signer_count() {
                    request.earlier_votes = tally.into_certificate().votes;
                    return Ok(None);
                }
                if decision.is_none() {
                    self.proposer.reset_phase();
                    return Ok(None);
                }
            }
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
