//! The promises and acceptances before a step.

use std::sync::Arc;

use lnquorum_protocol::{
    PromiseVote, ProposalEpoch, Request, Response, StepAcceptance, StepDecision, StepHeader,
    StepPromise, StepProposal,
};

use super::{Coordinator, PreparedStep};

impl Coordinator {
    /// Has the targets promise `epoch`, and then asks them to accept `step`, even if their promises
    /// list another. Gives `step` the decision if one forms, and returns whether it did.
    pub fn decide_step(&mut self, step: &mut PreparedStep, epoch: ProposalEpoch) -> bool {
        let (header, quorum) = (step.signed.step.header, self.cluster.quorums().update);
        let acceptance = StepAcceptance { epoch, header };
        let request = Request::AcceptStep(Arc::new(StepProposal {
            epoch,
            step: step.signed.step.clone(),
            promises: self.collect_promises(header, epoch),
            signature: self.sign_request(&acceptance),
        }));
        let colluders = self.colluders.iter();
        let mut votes = Vec::from_iter(colluders.map(|colluder| colluder.attest(acceptance).vote));
        for voter in self.list_honest_targets() {
            if let Some(Response::Acceptance(vote)) = self.call(voter, request.clone()) {
                votes.push(vote);
            }
        }
        votes.sort_by_key(|vote| vote.voter);
        let is_decided = votes.len() >= quorum;
        if is_decided {
            step.decision = Some(Arc::new(StepDecision { epoch, votes }));
        }
        is_decided
    }

    /// Returns at most a quorum of promises, and prefers those that list no step other than `header`.
    fn collect_promises(&mut self, header: StepHeader, epoch: ProposalEpoch) -> Vec<PromiseVote> {
        let StepHeader { slot, sequence, .. } = header;
        let empty = StepPromise {
            slot,
            sequence,
            epoch,
            headers: Vec::new(),
        };
        let colluders = self.colluders.iter();
        let mut promises = Vec::from_iter(colluders.map(|colluder| colluder.attest(empty.clone())));
        for voter in self.list_honest_targets() {
            let request = Request::PromiseStep {
                slot,
                sequence,
                epoch,
            };
            if let Some(Response::Promise(report)) = self.call(voter, request) {
                promises.push(report.promise);
            }
        }
        promises.sort_by_key(|promise| {
            promise
                .statement
                .headers
                .iter()
                .any(|listed| *listed != header)
        });
        promises.truncate(self.cluster.quorums().update);
        promises.sort_by_key(|promise| promise.vote.voter);
        let votes = promises.into_iter().map(|promise| PromiseVote {
            lists_step: !promise.statement.headers.is_empty(),
            vote: promise.vote,
        });
        votes.collect()
    }
}
