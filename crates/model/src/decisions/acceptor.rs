//! A voter's rules for promises and acceptances, which [`crate::ballots`] uses too.

use super::Mutation;

/// A bit set of step indexes.
pub(crate) type StepSet = u16;

/// Epochs start at 1, and are below this.
const EPOCH_CAPACITY: usize = 5;

/// One honest voter at its next sequence number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Acceptor {
    /// 0 before the first promise.
    promised_epoch: u8,
    /// The epoch and the step.
    pub proposal: Option<(u8, u8)>,
    /// What its signatures in `promised_epoch` have been counted for.
    supported: StepSet,
    accepted: StepSet,
}

/// The signatures of honest voters that have ever left them, up to the count that completes a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Signatures {
    required_count: u8,
    required_promise_count: u8,
    mutation: Option<Mutation>,
    /// By step and epoch: the promises that list no other step, and the acceptances.
    counts: Vec<[(u8, u8); EPOCH_CAPACITY]>,
}

impl Acceptor {
    fn raise_promise(&mut self, epoch: u8) {
        if epoch > self.promised_epoch {
            (self.promised_epoch, self.supported, self.accepted) = (epoch, 0, 0);
        }
    }
}

impl Signatures {
    pub fn new(step_count: usize, required_count: usize, mutation: Option<Mutation>) -> Self {
        assert!(
            step_count <= StepSet::BITS as usize,
            "expected at most 16 steps"
        );
        Self {
            required_count: required_count as u8,
            required_promise_count: required_count as u8,
            mutation,
            counts: vec![Default::default(); step_count],
        }
    }

    /// Lets `promise_count` honest promises justify a proposal.
    pub fn with_promise_count(mut self, promise_count: usize) -> Self {
        self.required_promise_count = promise_count as u8;
        self
    }

    /// Whether a quorum of promises in `epoch` lists no step other than `step`.
    pub fn is_justified(&self, epoch: u8, step: u8) -> bool {
        self.counts[usize::from(step)][usize::from(epoch)].0 == self.required_promise_count
    }

    pub fn is_decided_in(&self, epoch: u8, step: u8) -> bool {
        match self.mutation {
            Some(Mutation::NoAcceptRound) => self.is_justified(epoch, step),
            _ => self.counts[usize::from(step)][usize::from(epoch)].1 == self.required_count,
        }
    }

    pub fn is_decided(&self, step: u8) -> bool {
        !self.counts.is_empty()
            && (1..EPOCH_CAPACITY as u8).any(|epoch| self.is_decided_in(epoch, step))
    }

    /// Whether `acceptor` votes on a step that comes without a decision.
    pub fn admits_owner(&self, acceptor: &Acceptor) -> bool {
        acceptor.promised_epoch == 0 || self.has_mutation(Mutation::VoteAfterPromise)
    }

    /// Returns what a promise of `acceptor` lists, if it is locked on the `pending` steps.
    pub fn list_steps(&self, acceptor: &Acceptor, pending: StepSet) -> StepSet {
        let proposal = acceptor
            .proposal
            .filter(|_| !self.has_mutation(Mutation::PromiseIgnoresProposal));
        proposal.map_or(pending, |(_, step)| 1 << step)
    }

    /// `PromiseStep`, at the sequence number of the `siblings`.
    pub fn promise_epoch(
        &mut self,
        acceptor: &mut Acceptor,
        pending: StepSet,
        siblings: &[u8],
        epoch: u8,
    ) {
        acceptor.raise_promise(epoch);
        let listed = self.list_steps(acceptor, pending);
        for &step in siblings {
            if epoch == acceptor.promised_epoch
                && (listed & !(1 << step) == 0 || self.has_mutation(Mutation::UncheckedPromises))
                && acceptor.supported & 1 << step == 0
            {
                acceptor.supported |= 1 << step;
                let count = &mut self.counts[usize::from(step)][usize::from(epoch)].0;
                *count = self.required_promise_count.min(*count + 1);
            }
        }
    }

    /// `AcceptStep` with a justified proposal. Returns whether `acceptor` signs.
    pub fn accept_step(&mut self, acceptor: &mut Acceptor, epoch: u8, step: u8) -> bool {
        acceptor.raise_promise(epoch);
        let is_promised = epoch == acceptor.promised_epoch;
        let is_higher = acceptor.proposal.is_none_or(|(stored, _)| stored < epoch);
        if (is_higher || self.has_mutation(Mutation::StoreAnyEpoch))
            && (is_promised || !self.has_mutation(Mutation::NoRelay))
        {
            acceptor.proposal = Some((epoch, step));
        }
        let is_late = !is_promised && is_higher && self.has_mutation(Mutation::AcceptBelowPromise);
        let is_accepted = is_promised && acceptor.proposal == Some((epoch, step));
        if is_late || (is_accepted && acceptor.accepted & 1 << step == 0) {
            acceptor.accepted |= StepSet::from(is_accepted) << step;
            let count = &mut self.counts[usize::from(step)][usize::from(epoch)].1;
            *count = self.required_count.min(*count + 1);
        }
        is_accepted
    }

    pub fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}
