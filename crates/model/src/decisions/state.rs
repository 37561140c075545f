//! The honest voters, the node's processes, and their transitions.

use super::acceptor::{Acceptor, Signatures, StepSet};
use super::{Action, Config, Mutation};

pub(super) const STEPS: [u8; 2] = [0, 1];
/// The step that the owner of the sequence number proposes without a decision.
pub(super) const OWNER_STEP: u8 = 0;
/// A step that nobody proposes, so only empty promises support it.
const UNUSED_STEP: u8 = 2;

/// A global state, in canonical form.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, so that permutations are one state.
    voters: Vec<Voter>,
    pub(super) signatures: Signatures,
    /// The proposal of each honest process, by epoch.
    pub(super) proposed: [Option<u8>; 5],
    /// The honest votes that the honest owner has collected, up to K.
    owner_vote_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    acceptor: Acceptor,
    pending: StepSet,
    /// The steps for which its vote and its masks have left.
    voted: StepSet,
}

impl State {
    pub(super) fn new(config: &Config) -> Self {
        let honest_count = 2 * config.threshold - 1 - config.missing_witness_count;
        let promise_count = config.threshold
            - config.missing_witness_count
            - usize::from(config.mutation == Some(Mutation::SmallerPromiseQuorum));
        Self {
            voters: vec![Voter::default(); honest_count],
            signatures: Signatures::new(STEPS.len() + 1, config.threshold, config.mutation)
                .with_promise_count(promise_count),
            proposed: Default::default(),
            owner_vote_count: 0,
        }
    }

    /// A voter that equals the previous one has symmetric actions.
    pub(super) fn list_distinct_voters(&self) -> impl Iterator<Item = usize> {
        (0..self.voters.len())
            .filter(|&index| self.voters[..index].last() != Some(&self.voters[index]))
    }

    pub(super) fn apply_action(&self, config: &Config, action: Action) -> Self {
        let mut next = self.clone();
        match action {
            Action::Promise { voter, epoch } => {
                next.promise_epoch(voter, epoch, !config.is_node_hostile)
            }
            Action::SignProposal { epoch, step } => next.proposed[usize::from(epoch)] = Some(step),
            Action::Accept { voter, epoch, step } => _ = next.accept_step(voter, epoch, step),
            Action::Vote {
                voter,
                step,
                has_decision,
            } => {
                let is_first = self.voters[voter].voted & 1 << step == 0;
                if next.vote_on_step(voter, step, has_decision)
                    && is_first
                    && !has_decision
                    && !config.is_node_hostile
                {
                    next.owner_vote_count = config.threshold.min(self.owner_vote_count + 1);
                }
            }
            Action::AdoptStep { voter, step } => next.voters[voter].pending |= 1 << step,
        }
        next.voters.sort_unstable();
        next
    }

    /// Whether `step` has a quorum of votes, so that its vote-locked outputs open.
    pub(super) fn is_certified(&self, config: &Config, step: u8) -> bool {
        let voters = self
            .voters
            .iter()
            .filter(|voter| voter.voted & 1 << step != 0);
        voters.count() >= config.threshold
    }

    pub(super) fn has_dropped_lock(&self, step: u8) -> bool {
        (self.voters.iter()).any(|voter| voter.voted & !voter.pending & 1 << step != 0)
    }

    /// Counts the processes that may own the next sequence number.
    pub(super) fn count_owners(&self, config: &Config) -> usize {
        let signatures = &self.signatures;
        let successors = (1..=config.epoch_count).filter(|&epoch| {
            STEPS
                .iter()
                .any(|&step| signatures.is_decided_in(epoch, step))
                && (signatures.is_justified(epoch, UNUSED_STEP)
                    || signatures.has_mutation(Mutation::OwnerAfterListedStep))
        });
        successors.count() + usize::from(self.owner_vote_count == config.threshold)
    }

    /// Whether the process of `epoch` gets the votes of all honest voters, whichever allowed step it takes.
    pub(super) fn can_certify(&self, epoch: u8) -> bool {
        let (mut state, voters) = (self.clone(), 0..self.voters.len());
        if let Some(step) = self.proposed[usize::from(epoch)] {
            return state.finish_proposal(epoch, step);
        }
        let highest = self
            .voters
            .iter()
            .filter_map(|voter| voter.acceptor.proposal)
            .max();
        let mut listed = 0;
        for index in voters {
            state.promise_epoch(index, epoch, false);
            if let Some((epoch, step)) = highest {
                state.accept_step(index, epoch, step);
            }
            let voter = &state.voters[index];
            listed |= state.signatures.list_steps(&voter.acceptor, voter.pending);
        }
        let mut allowed = STEPS.into_iter().filter(|step| listed & !(1 << step) == 0);
        listed.count_ones() <= 1 && allowed.all(|step| state.clone().finish_proposal(epoch, step))
    }

    fn finish_proposal(&mut self, epoch: u8, step: u8) -> bool {
        (0..self.voters.len()).all(|index| {
            self.accept_step(index, epoch, step) && self.vote_on_step(index, step, true)
        })
    }

    /// Only ownership depends on whether a quorum was empty, so without `counts_empty` states merge.
    fn promise_epoch(&mut self, index: usize, epoch: u8, counts_empty: bool) {
        let voter = &mut self.voters[index];
        let steps: &[u8] = if counts_empty {
            &[0, 1, UNUSED_STEP]
        } else {
            &STEPS
        };
        (self.signatures).promise_epoch(&mut voter.acceptor, voter.pending, steps, epoch);
    }

    fn accept_step(&mut self, index: usize, epoch: u8, step: u8) -> bool {
        let voter = &mut self.voters[index];
        let is_accepted = self
            .signatures
            .accept_step(&mut voter.acceptor, epoch, step);
        if is_accepted && self.signatures.has_mutation(Mutation::UnlockAtAcceptance) {
            voter.pending &= 1 << step;
        }
        is_accepted
    }

    fn vote_on_step(&mut self, index: usize, step: u8, has_decision: bool) -> bool {
        let voter = &mut self.voters[index];
        if has_decision && !self.signatures.has_mutation(Mutation::NoUnlock) {
            voter.pending &= 1 << step;
        }
        let is_voting = (has_decision || self.signatures.admits_owner(&voter.acceptor))
            && voter.pending & !(1 << step) == 0;
        if is_voting {
            voter.pending |= 1 << step;
            voter.voted |= 1 << step;
        }
        is_voting
    }
}
