//! Finishes the steps that the log or the voters hold.

use std::sync::Arc;

use lnquorum_protocol::{Refusal, Request, Response, RuleSet, SignedStep, Step, Transition, Vote};

use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::steps::certification::VoteRequest;
use crate::steps::driver::{StepDriver, hold_permit_during};
use crate::steps::request::count_peer_signatures;
use crate::vote_collector::VoteCollector;

impl StepDriver {
    /// Certifies pending steps until any step may follow. Returns whether the slot's state has changed.
    pub async fn finish_pending_steps(&mut self) -> Result<bool> {
        let (first_sequence, mut abandoned_headers) = (self.get_step_count(), Vec::new());
        loop {
            self.obtain_promises(&abandoned_headers).await?;
            let step = {
                let mut data = self.entry.data.lock();
                let sequence = data.get_step_count();
                let mut steps = data.pending_steps.iter();
                let Some(step) = steps.find(|step| step.header.sequence == sequence) else {
                    // A later step would need a certificate for `sequence`.
                    data.pending_steps.clear();
                    self.entry.resumed.set(()).ok();
                    return Ok(sequence != first_sequence);
                };
                step.clone()
            };
            let header = step.header;
            let is_optional = self.proposer.allows_any_step(header.sequence);
            if !Box::pin(self.finish_step(step, is_optional)).await? {
                (self.entry.data.lock().pending_steps).retain(|step| step.header != header);
                abandoned_headers.push(header);
                if !is_optional {
                    self.proposer.reset_phase();
                }
            }
        }
    }

    /// Applies an existing `step` to the slot's certified state, and checks the peer's signatures.
    pub(super) async fn validate_step(&self, step: Step) -> Result<(Step, Transition), Refusal> {
        let parent = self.entry.data.lock().certified.clone();
        let operation_count = count_peer_signatures(&step.operations);
        let validated = self.client.compute(operation_count, move |client| {
            let transition = client.replay_step(parent.as_deref(), &step)?;
            transition.check_peer_signatures()?;
            Ok((step, transition))
        });
        validated.await
    }

    /// Proposes `step` until it is certified or superseded. Returns `false`, without a proposal, if
    /// it can get no certificate, or if it `is_optional` and no longer valid.
    async fn finish_step(&mut self, step: Step, is_optional: bool) -> Result<bool> {
        let (client, header) = (self.client.clone(), step.header);
        let parent = self.entry.data.lock().certified.clone();
        let (step, transition) = match self.validate_step(step).await {
            Ok(validated) => validated,
            Err(Refusal::NotYet(missing)) => return Err(ClientError::from_unavailable(missing)),
            Err(refusal) => {
                tracing::warn!(
                    header.slot,
                    header.sequence,
                    "a pending step does not follow from its parent: {refusal}"
                );
                return Ok(false);
            }
        };
        if is_optional
            && transition.rules == RuleSet::Current
            && !self.is_still_valid(&step).await?
        {
            return Ok(false);
        }
        let obtained = client.obtain_statements(&self.entry, parent.as_deref(), &step.operations);
        let (mut statements, sign_check) = match obtained.await {
            Err(_) if self.get_step_count() > header.sequence => return Ok(true),
            // The step cannot be replaced, but a voter that has validated it needs no statements.
            Err(error @ ClientError::SignCheck { .. }) => (Arc::default(), Some(error)),
            result => (result?, None),
        };
        let signature = client.sign_request(&header);
        let step = Arc::new(SignedStep { step, signature });
        if transition.rules != RuleSet::Current {
            let Some(votes) = self.collect_stored_votes(&step, statements).await? else {
                return Ok(false);
            };
            statements = votes;
        }
        let mut permit = client.shared.steps.permits.acquire().await.ok();
        let request = VoteRequest::without_outputs(step, statements);
        let certification = self.certify_step(request, &transition.state);
        match hold_permit_during(&mut permit, certification).await {
            Ok(_) | Err(ClientError::Superseded) => Ok(true),
            Err(ClientError::Refused(_)) if let Some(error) = sign_check => {
                Err(ClientError::from_unavailable(error))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns K votes on a `step` that only an earlier format allowed, with which the voters that have not
    /// stored it vote for it too. Returns `None` only once an update quorum has refused: a voter that
    /// does not respond may have stored the step, and with K locked on it no other can be certified.
    async fn collect_stored_votes(
        &self,
        step: &Arc<SignedStep>,
        statements: Arc<Vec<Vote>>,
    ) -> Result<Option<Arc<Vec<Vote>>>> {
        let (client, cluster) = (&self.client, self.client.cluster());
        let request = Request::Propose {
            step: step.clone(),
            outputs: None,
            statements,
            decision: None,
        };
        let mut exchange = Exchange::start(client, client.list_voters(), request);
        let digest = cluster.hash_statement(&step.step.header);
        let mut votes = VoteCollector::new(digest, client.get_signer_count());
        let deadline = client.compute_deadline();
        let expected = "K votes on an earlier format's step, or the refusals of an update quorum";
        let mut refusal_count = 0;
        while refusal_count < cluster.quorums().update {
            match exchange.require_response(deadline, expected).await? {
                (voter, Response::StepVote(response)) => {
                    votes.add_vote(cluster, voter, &response.vote);
                }
                _ => refusal_count += 1,
            }
            if votes.has_quorum() {
                return Ok(Some(Arc::new(votes.into_votes())));
            }
        }
        Ok(None)
    }
}
