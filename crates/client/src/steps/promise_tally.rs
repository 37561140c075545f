//! The promises for one sequence number, and the step that they allow. No I/O, no lock and no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::{
    Attested, Cluster, PromiseVote, ProposalEpoch, Slot, Step, StepHeader, StepPromise,
    StepProposal, VoterIndex,
};
use tokio::time::Instant;

use crate::steps::proposer::PromiseQuorum;

/// How long the promises of a quorum wait for others that make a listed step unnecessary.
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct PromiseTally<'a> {
    cluster: &'a Cluster,
    slot: Slot,
    sequence: u64,
    epoch: ProposalEpoch,
    /// The latest promise of each voter.
    promises: BTreeMap<VoterIndex, Attested<StepPromise>>,
    steps: Vec<ListedStep>,
    /// The steps that [`Self::take_step_to_check`] has returned.
    started_checks: Vec<StepHeader>,
    /// The steps that an update quorum has found valid in this round.
    passed_checks: Vec<StepHeader>,
    /// When an update quorum had promised.
    quorum_at: Option<Instant>,
}

/// A valid step that a promise lists, and that a node process has signed.
pub(crate) struct ListedStep {
    pub step: Step,
    /// The verified proposal that it came in, if any.
    pub proposal: Option<Arc<StepProposal>>,
    /// Whether it waits for [`DEFERRAL_TIMEOUT`] even if no quorum of empty promises can form.
    pub is_deferred: bool,
}

impl<'a> PromiseTally<'a> {
    pub fn new(cluster: &'a Cluster, slot: Slot, sequence: u64, epoch: ProposalEpoch) -> Self {
        Self {
            cluster,
            slot,
            sequence,
            epoch,
            promises: BTreeMap::new(),
            steps: Vec::new(),
            started_checks: Vec::new(),
            passed_checks: Vec::new(),
            quorum_at: None,
        }
    }

    /// Adds the `promise` that `voter` sent. Returns whether it is that voter's valid promise.
    pub fn add_promise(
        &mut self,
        voter: VoterIndex,
        promise: Attested<StepPromise>,
        now: Instant,
    ) -> bool {
        let StepPromise {
            slot,
            sequence,
            epoch,
            ref headers,
        } = promise.statement;
        let is_valid = (slot, sequence, epoch) == (self.slot, self.sequence, self.epoch)
            && headers.len() <= 2
            && promise.vote.voter == voter
            && self.cluster.verify_attested(&promise).is_ok();
        if is_valid {
            self.promises.insert(voter, promise);
        }
        if self.promises.len() >= self.cluster.quorums().update {
            self.quorum_at.get_or_insert(now);
        }
        is_valid
    }

    /// Adds `listed`, or replaces the entry of its step if it has a proposal of a higher epoch.
    pub fn add_step(&mut self, listed: ListedStep) {
        let header = listed.step.header;
        match self
            .steps
            .iter_mut()
            .find(|known| known.step.header == header)
        {
            Some(known) if known.get_epoch() < listed.get_epoch() => *known = listed,
            Some(_) => {}
            None => self.steps.push(listed),
        }
    }

    /// Tells whether an update quorum has promised, whatever the promises list.
    pub fn has_quorum(&self) -> bool {
        self.quorum_at.is_some()
    }

    /// Returns, once, a step that has the support of a quorum and is not deferred. If it is still
    /// valid, [`Self::find_quorum`] need not wait for the empty promises of slow voters.
    pub fn take_step_to_check(&mut self) -> Option<Step> {
        let listed = self.steps.iter().find(|listed| {
            let header = listed.step.header;
            !listed.is_deferred
                && !self.started_checks.contains(&header)
                && self.iter_support(Some(header)).count() >= self.cluster.quorums().promise
        })?;
        self.started_checks.push(listed.step.header);
        Some(listed.step.clone())
    }

    /// Records that the step with `header`, from [`Self::take_step_to_check`], is still valid.
    pub fn record_passed_check(&mut self, header: StepHeader) {
        self.passed_checks.push(header);
    }

    /// Returns a quorum of empty promises, or else one that lists a single step, with that step.
    pub fn find_quorum(&self, now: Instant) -> Option<(PromiseQuorum, Option<Step>)> {
        // The promises of an update quorum also report the optional steps.
        self.quorum_at?;
        let quorum = self.cluster.quorums().promise;
        let valid_steps =
            (self.steps.iter()).filter(|listed| self.passed_checks.contains(&listed.step.header));
        let steps = (self.iter_due_steps(now).chain(valid_steps)).map(|listed| Some(&listed.step));
        let step = ([None].into_iter().chain(steps))
            .find(|step| self.iter_support(step.map(|step| step.header)).count() >= quorum)?;
        let header = step.map(|step| step.header);
        let promises = self
            .iter_support(header)
            .take(quorum)
            .map(|promise| PromiseVote {
                lists_step: !promise.statement.headers.is_empty(),
                vote: promise.vote.clone(),
            });
        let quorum = PromiseQuorum {
            epoch: self.epoch,
            promises: promises.collect(),
            header,
        };
        Some((quorum, step.cloned()))
    }

    /// Returns the proposal to relay. Once they have stored it, all honest voters list its step.
    pub fn find_highest_proposal(&self, now: Instant) -> Option<&Arc<StepProposal>> {
        let highest = self
            .iter_due_steps(now)
            .max_by_key(|listed| listed.get_epoch());
        highest?.proposal.as_ref()
    }

    /// Tells whether the promises of the voters that are still responding exclude every step. After a
    /// relay, that takes a hostile node, or a split vote that an earlier format has left.
    pub fn is_split(&self, is_responding: impl Fn(VoterIndex) -> bool) -> bool {
        let spare_count = self.cluster.voters().len() - self.cluster.quorums().promise;
        let headers = self.steps.iter().map(|listed| Some(listed.step.header));
        self.has_quorum()
            && [None].into_iter().chain(headers).all(|header| {
                let opposing = (self.promises.iter()).filter(|(voter, promise)| {
                    is_responding(**voter) && !is_supporting(promise, header)
                });
                opposing.count() > spare_count
            })
    }

    fn iter_due_steps(&self, now: Instant) -> impl Iterator<Item = &ListedStep> {
        let has_timed_out = self
            .quorum_at
            .is_some_and(|time| now >= time + DEFERRAL_TIMEOUT);
        // A quorum of empty promises is preferred, because it lets an invalid step be abandoned.
        let spare_count = self.cluster.voters().len() - self.cluster.quorums().promise;
        let is_required = self.promises.len() - self.iter_support(None).count() > spare_count;
        self.steps
            .iter()
            .filter(move |listed| has_timed_out || (is_required && !listed.is_deferred))
    }

    fn iter_support(
        &self,
        header: Option<StepHeader>,
    ) -> impl Iterator<Item = &Attested<StepPromise>> {
        self.promises
            .values()
            .filter(move |promise| is_supporting(promise, header))
    }
}

impl ListedStep {
    fn get_epoch(&self) -> Option<ProposalEpoch> {
        Some(self.proposal.as_ref()?.epoch)
    }
}

/// Tells whether `promise` lists no step other than `header`.
fn is_supporting(promise: &Attested<StepPromise>, header: Option<StepHeader>) -> bool {
    let headers = &promise.statement.headers;
    headers.is_empty() || headers == header.as_slice()
}

#[cfg(test)]
mod tests;
