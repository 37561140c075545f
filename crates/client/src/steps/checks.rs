//! Asks the voters whether a step is valid, while it can still be abandoned.

use std::sync::Arc;

use lnquorum_protocol::{
    Missing, Operation, PaymentCircuit, Request, Response, Step, StepCheck, Vote,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::ledger_views::LinkVerifier;
use crate::links::exchange::Exchange;
use crate::refusals::Refusals;
use crate::steps::driver::StepDriver;
use crate::vote_collector::VoteCollector;

impl StepDriver {
    /// Appends an update quorum's checks to a new `step`. Returns [`ClientError::Superseded`] if they are
    /// missing after an amendment. No error leaves a voter locked.
    pub(super) async fn attach_checks(
        &self,
        step: &mut Step,
        verifier: LinkVerifier,
    ) -> Result<()> {
        let error = match self.collect_checks(step).await {
            Ok(votes) => {
                step.attach_checks(votes);
                return Ok(step.check_size()?);
            }
            Err(error @ (ClientError::Refused(_) | ClientError::Unavailable(_))) => error,
            Err(error) => return Err(error),
        };
        if matches!(error, ClientError::Refused(_)) {
            // The voters can have an amendment before the client. Without an answer, the refusal stands.
            Box::pin(self.client.refresh_settings()).await.ok();
        }
        let is_fail_back =
            |operation: &Operation| matches!(operation, Operation::UnrouteHtlc { .. });
        Err(
            if step.header.settings_version < self.client.get_settings().version {
                ClientError::Superseded
            } else if verifier == LinkVerifier::Voters {
                // Their views stand in for the client's, so their refusal is its rejection.
                self.entry.data.lock().links_refused_at = Some(Instant::now());
                ClientError::Rejected(Missing::Ledger.into())
            } else if let ClientError::Refused(refusal) = &error
                && step.operations.iter().any(is_fail_back)
            {
                // The voters have a block before the client. A lasting refusal would fail the channel.
                ClientError::from_unavailable(refusal)
            } else {
                error
            },
        )
    }

    /// Returns the signatures of an update quorum on the [`StepCheck`] of `step`.
    async fn collect_checks(&self, step: &Step) -> Result<Vec<Vote>> {
        tokio::select! {
            biased;
            result = self.request_checks(step) => result,
            never = self.client.renew_write_off_charges(step) => match never {},
        }
    }

    async fn request_checks(&self, step: &Step) -> Result<Vec<Vote>> {
        let (client, cluster) = (&self.client, self.client.cluster());
        let request = Request::CheckStep(Arc::new(step.clone()));
        let mut exchange = Exchange::start(client, client.list_voters(), request);
        let digest = cluster.hash_statement(&StepCheck(step.header));
        let mut votes = VoteCollector::new(digest, cluster.quorums().update);
        let (mut refusals, deadline) = (Refusals::default(), client.compute_deadline());
        while !votes.has_quorum() {
            let received = exchange.require_response(deadline, "an update quorum of step checks");
            let received = received.await;
            client.check_unfenced()?;
            match received? {
                (voter, Response::StepCheck(vote)) if votes.add_vote(cluster, voter, &vote) => {
                    refusals.remove(voter)
                }
                (voter, response) => {
                    refusals.insert(voter, response.clone());
                    self.retry_request(&mut exchange, voter, response);
                }
            }
            if self.get_step_count() > step.header.sequence {
                return Err(ClientError::Superseded);
            }
            refusals.check_count(client.get_signer_count())?;
        }
        Ok(votes.into_votes())
    }

    /// Tells whether to finish an earlier process's `step` that the promises do not require. Keys,
    /// other slots and the ledger may have changed since, and a decided step cannot be withdrawn.
    pub(super) async fn is_still_valid(&self, step: &Step) -> Result<bool> {
        self.check_pending_step(step).await.or_else(|error| {
            self.client.check_availability()?;
            tracing::warn!(slot = self.slot, "abandoning a pending step: {error}");
            Ok(false)
        })
    }

    /// Returns `true` once an update quorum has signed the check of an earlier process's `step`, and
    /// `false` if the client itself rejects it. The voters' refusals and the timeout are errors.
    pub(super) async fn check_pending_step(&self, step: &Step) -> Result<bool> {
        // A step of format 3 has no attached checks, and a rotation invalidates them.
        let lacks_checks = (step.operations.iter()).any(|operation| {
            matches!(
                operation,
                Operation::UnroutePayment { .. } | Operation::ReleasePaymentRecord { .. }
            )
        }) && !step.has_valid_checks(self.client.cluster());
        if lacks_checks || self.client.has_expired_circuit(step) {
            return Ok(false);
        }
        self.collect_checks(step).await.map(|_| true)
    }
}

impl Client {
    /// Tells whether `step` has a circuit whose offer id another process has used up. Voters accept it, but
    /// no state would prove that it has failed.
    fn has_expired_circuit(&self, step: &Step) -> bool {
        let is_expired = |circuit: &PaymentCircuit| {
            let state = self.get_state(circuit.slot);
            let channel = state.as_ref().and_then(|state| state.channel.as_ref());
            channel.is_some_and(|channel| !channel.offer_ids.is_unused(circuit.offer_id))
        };
        step.operations.iter().any(|operation| match operation {
            Operation::RouteHtlc { circuit, .. } | Operation::RoutePayment { circuit, .. } => {
                is_expired(circuit)
            }
            _ => false,
        })
    }
}
