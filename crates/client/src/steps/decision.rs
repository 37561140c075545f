//! The two rounds before a step at a sequence number that this process does not own.

use std::mem;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    PromiseReport, PromiseVote, ProposalEpoch, Refusal, Request, Response, Rule, SlotReport, Step,
    StepAcceptance, StepDecision, StepHeader, StepProposal, VoterIndex,
};
use tokio::time::Instant;

use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::steps::driver::StepDriver;
use crate::steps::promise_tally::{ListedStep, PromiseTally};
use crate::steps::proposer::PromiseQuorum;
use crate::steps::tally::PROGRESS_CHECK_INTERVAL;
use crate::vote_collector::VoteCollector;

impl StepDriver {
    /// Collects promises for the slot's next sequence number, unless this process owns it or has
    /// them. A step that they require replaces its pending siblings. It is none of `abandoned_headers`.
    pub async fn obtain_promises(&mut self, abandoned_headers: &[StepHeader]) -> Result<()> {
        loop {
            let sequence = self.get_step_count();
            if !self.proposer.needs_promises(sequence) {
                return Ok(());
            }
            let quorum = Box::pin(self.collect_promises(sequence, abandoned_headers)).await?;
            if let Some(quorum) = quorum {
                self.proposer.record_promises(sequence, quorum);
            }
        }
    }

    /// Returns `None` once `sequence` turns out to be certified.
    async fn collect_promises(
        &self,
        sequence: u64,
        abandoned_headers: &[StepHeader],
    ) -> Result<Option<PromiseQuorum>> {
        let (client, slot) = (&self.client, self.slot);
        let epoch = client.get_proposal_epoch()?;
        let request = Request::PromiseStep {
            slot,
            sequence,
            epoch,
        };
        let mut exchange = Exchange::start(client, client.list_voters(), request);
        let mut tally = PromiseTally::new(client.cluster(), slot, sequence, epoch);
        let (mut idle_voters, deadline) = (VoterSet::EMPTY, client.compute_deadline());
        let (mut peer_fault, mut checks) = (None, FuturesUnordered::new());
        while self.get_step_count() == sequence {
            client.check_unfenced()?;
            let now = Instant::now();
            if let Some((quorum, step)) = tally.find_quorum(now) {
                if let Some(step) = step {
                    let pending_steps = &mut self.entry.data.lock().pending_steps;
                    pending_steps.retain(|pending| pending.header.sequence > sequence);
                    pending_steps.push(step);
                }
                return Ok(Some(quorum));
            }
            if let Some(refusal) = peer_fault.take_if(|_| tally.has_quorum()) {
                return Err(ClientError::Rejected(refusal));
            }
            if now >= deadline {
                return Err(match tally.is_split(|voter| client.is_responding(voter)) {
                    true => ClientError::Refused(Refusal::Conflict),
                    false => ClientError::from_unavailable(format_args!(
                        "timed out waiting for an update quorum of promises on slot {slot}"
                    )),
                });
            }
            if tally.has_quorum() {
                for voter in mem::take(&mut idle_voters).iter() {
                    if let Some(proposal) = tally.find_highest_proposal(now) {
                        drop(client.call(voter, Request::AcceptStep(proposal.clone())));
                    }
                    exchange.schedule_retry(voter);
                }
            }
            while let Some(step) = tally.take_step_to_check() {
                checks.push(async move { (step.header, self.check_pending_step(&step).await) });
            }
            let received = tokio::select! {
                biased;
                Some((header, result)) = checks.next() => {
                    if matches!(result, Ok(true)) {
                        tally.record_passed_check(header);
                    }
                    continue;
                }
                received = exchange.receive(now + PROGRESS_CHECK_INTERVAL) => received,
            };
            match received {
                Some((voter, Response::Promise(report)))
                    if tally.add_promise(voter, report.promise.clone(), Instant::now()) =>
                {
                    idle_voters.insert(voter);
                    if let Some(listed) = self
                        .verify_listed_step(voter, *report, &mut peer_fault)
                        .await
                        && !abandoned_headers.contains(&listed.step.header)
                    {
                        tally.add_step(listed);
                    }
                }
                Some((voter, response)) => self.retry_request(&mut exchange, voter, response),
                None => {}
            }
        }
        Ok(None)
    }

    /// Returns the one step that `report` lists, if a node process has signed it and it is valid. Sets
    /// `peer_fault` if the node's key has signed a step with invalid signatures of the peer: voters
    /// stay locked on it, and the channel must close.
    async fn verify_listed_step(
        &self,
        voter: VoterIndex,
        report: PromiseReport,
        peer_fault: &mut Option<Refusal>,
    ) -> Option<ListedStep> {
        let client = &self.client;
        let [header] = report.promise.statement.headers[..] else {
            return None;
        };
        let (step, key) = match &report.proposal {
            Some(proposal) => {
                let key_version = proposal.epoch.key_version;
                let settings = client.shared.approvals.read().get_version(key_version)?;
                proposal.verify(client.cluster(), &settings).ok()?;
                (proposal.step.clone(), proposal.signature.key)
            }
            None => {
                let report = SlotReport {
                    slot: self.slot,
                    pending: report.pending,
                    ..SlotReport::default()
                };
                let signed = client.merge_slot_report(voter, report)?.pending.pop()?;
                (signed.step.clone(), signed.signature.key)
            }
        };
        (step.header == header && header.slot == self.slot).then_some(())?;
        let is_current_key = key == client.get_settings().node_key;
        let step = match self.validate_step(step).await {
            Ok((step, _)) => step,
            Err(Refusal::Policy(violation))
                if is_current_key && violation.rule == Rule::PeerSignature =>
            {
                *peer_fault = Some(violation.into());
                return None;
            }
            Err(_) => return None,
        };
        Some(ListedStep {
            // With one byzantine voter, a replaced key could present a step that all others refuse.
            is_deferred: !is_current_key,
            step,
            proposal: report.proposal,
        })
    }

    /// Proposes `step` until an update quorum has accepted it, or its sequence number is certified.
    pub(super) async fn collect_acceptances(
        &mut self,
        step: &Step,
        epoch: ProposalEpoch,
        promises: Vec<PromiseVote>,
    ) -> Result<()> {
        let (client, cluster, header) = (&self.client, self.client.cluster(), step.header);
        let acceptance = StepAcceptance { epoch, header };
        let request = Request::AcceptStep(Arc::new(StepProposal {
            epoch,
            step: step.clone(),
            promises,
            signature: client.sign_request(&acceptance),
        }));
        let mut exchange = Exchange::start(client, client.list_voters(), request);
        let mut votes = VoteCollector::new(
            cluster.hash_statement(&acceptance),
            cluster.quorums().update,
        );
        while !votes.has_quorum() {
            client.check_unfenced()?;
            if self.get_step_count() > header.sequence {
                return Ok(());
            }
            match exchange
                .receive(Instant::now() + PROGRESS_CHECK_INTERVAL)
                .await
            {
                Some((voter, Response::Acceptance(vote)))
                    if votes.add_vote(cluster, voter, &vote) => {}
                Some((voter, response)) => self.retry_request(&mut exchange, voter, response),
                None => {}
            }
        }
        let votes = votes.into_votes();
        self.proposer.record_decision(StepDecision { epoch, votes });
        Ok(())
    }

    /// Asks `voter` again after a `response` that does not count, and adopts a later state in it.
    pub(super) fn retry_request(
        &self,
        exchange: &mut Exchange,
        voter: VoterIndex,
        response: Response,
    ) {
        if let Response::Refused(Refusal::Superseded(certified)) = response {
            self.client.adopt_state(voter, &certified);
        }
        exchange.schedule_retry(voter);
    }
}
