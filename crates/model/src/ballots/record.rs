//! What a voter stores for the channel, and the rules that read and change it.

use super::BallotModel;
use super::channel::{FreshProposal, Step, StepIndex, VersionIndex};
use super::config::{Mutation, NUMBER_COUNT};
use crate::decisions::acceptor::Acceptor;

/// A prepare certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Lock {
    pub ballot: u8,
    pub version: VersionIndex,
}

/// The highest lock on each commitment number.
pub(super) type Locks = [Option<Lock>; NUMBER_COUNT];

/// What a voter signs in a ballot, or stores when it is frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Entry {
    pub rank: u8,
    pub locks: Locks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Proposal {
    Fresh(FreshProposal),
    Locked(Lock),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Record {
    pub certified: StepIndex,
    /// The second step comes only from a report.
    pub pending: [Option<StepIndex>; 2],
    /// The stored revoke watermark plus one.
    pub revoked_count: u8,
    pub sign_watermark: Option<u8>,
    pub ballot: u8,
    pub locks: Locks,
    pub acceptor: Acceptor,
}

impl Proposal {
    pub fn get_version(self) -> VersionIndex {
        match self {
            Self::Fresh(proposal) => proposal.version,
            Self::Locked(lock) => lock.version,
        }
    }

    pub fn is_justified_by(self, model: &BallotModel, entry: &Entry) -> bool {
        let lock = entry.locks[usize::from(model.tree.get_number(self.get_version()))];
        match self {
            Self::Fresh(proposal) => {
                entry.rank <= proposal.rank
                    && (lock.is_none() || model.has_mutation(Mutation::FreshProposalIgnoresLocks))
            }
            Self::Locked(proposed) => {
                lock.is_none_or(|lock| lock.ballot < proposed.ballot || lock == proposed)
                    || model.has_mutation(Mutation::LockedProposalIgnoresLocks)
            }
        }
    }
}

impl Record {
    pub fn list_pending<'a>(&self, model: &'a BallotModel) -> impl Iterator<Item = &'a Step> {
        (self.pending.into_iter().flatten()).map(|index| model.tree.get_step(index))
    }

    /// Lists the holds of the pending merged steps that bind the voter.
    pub fn list_binding_holds(&self, model: &BallotModel) -> impl Iterator<Item = FreshProposal> {
        self.list_pending(model)
            .filter(|step| step.is_valid || model.has_mutation(Mutation::InvalidStepBinds))
            .filter_map(|step| step.merged_hold)
    }

    pub fn is_signable(&self, model: &BallotModel, version: VersionIndex) -> bool {
        let number = model.tree.get_number(version);
        number >= self.revoked_count
            && (model.has_mutation(Mutation::NoPendingRevocation)
                || (self.list_binding_holds(model))
                    .all(|hold| number >= model.tree.get_number(hold.version)))
    }

    pub fn build_entry(&self, model: &BallotModel) -> Entry {
        let rank = model.tree.get_step(self.certified).proposals[0].rank;
        Entry {
            rank: (self.list_binding_holds(model)).fold(rank, |rank, hold| rank.max(hold.rank)),
            locks: self.locks,
        }
    }

    /// Whether the voter can vote for the step at `index`, now or after it installs the parent.
    /// It leaves out the voter's promise.
    pub fn can_vote_on_step(
        &self,
        model: &BallotModel,
        index: StepIndex,
        has_decision: bool,
    ) -> bool {
        let step = model.tree.get_step(index);
        let revoked_count = step.channel.revoked_count;
        let is_revoking = revoked_count > model.tree.get_step(step.parent).channel.revoked_count;
        let is_unlocked = if self.certified == step.parent {
            has_decision || self.pending.iter().flatten().all(|&other| other == index)
        } else {
            model.tree.get_step(self.certified).step_count + 1 < step.step_count
        };
        is_unlocked
            && (self.ballot == 0
                || model.has_mutation(Mutation::StepVoteInBallot)
                || (has_decision && model.has_mutation(Mutation::DecidedVoteInBallot)))
            && !(is_revoking && self.sign_watermark.is_some_and(|mark| mark < revoked_count))
    }

    /// Drops every pending step except the one at `index`.
    pub fn drop_siblings(&mut self, index: StepIndex) {
        self.pending = [self.pending.contains(&Some(index)).then_some(index), None];
    }

    /// Records a step as pending, after a request or a report.
    pub fn lock_on_step(&mut self, model: &BallotModel, index: StepIndex) {
        let get_rank = |index| Some(model.tree.get_step(index).merged_hold?.rank);
        let step = model.tree.get_step(index);
        if step.merged_hold.is_none() || model.has_mutation(Mutation::StoredWatermark) {
            self.revoked_count = self.revoked_count.max(step.channel.revoked_count);
        }
        match self.pending {
            pending if pending.contains(&Some(index)) => {}
            [None, _] => self.pending[0] = Some(index),
            [_, Some(second)] if get_rank(second) >= get_rank(index) => {}
            _ => self.pending[1] = Some(index),
        }
    }

    /// Takes over a certified state if it is later, which voids the pending steps.
    pub fn install_state(&mut self, model: &BallotModel, index: StepIndex) {
        let step = model.tree.get_step(index);
        if step.step_count > model.tree.get_step(self.certified).step_count {
            self.certified = index;
            self.pending = [None; 2];
            self.acceptor = Acceptor::default();
            self.revoked_count = self.revoked_count.max(step.channel.revoked_count);
        }
    }

    pub fn lower_sign_watermark(&mut self, number: u8) {
        self.sign_watermark = Some(self.sign_watermark.unwrap_or(number).min(number));
    }

    pub fn adopt_lock(&mut self, model: &BallotModel, lock: Lock) {
        self.ballot = self.ballot.max(lock.ballot);
        let own = &mut self.locks[usize::from(model.tree.get_number(lock.version))];
        if own.is_none_or(|own| own.ballot < lock.ballot) {
            *own = Some(lock);
        }
    }

    /// Adopts `lock`, as a report or a refused request also makes it do, and tells whether the voter
    /// commits it.
    pub fn commit_lock(&mut self, model: &BallotModel, lock: Lock) -> bool {
        self.adopt_lock(model, lock);
        let number = model.tree.get_number(lock.version);
        let is_committed = self.locks[usize::from(number)] == Some(lock)
            && (self.ballot == lock.ballot || model.has_mutation(Mutation::CommitInEarlierBallot))
            && (self.is_signable(model, lock.version)
                || model.has_mutation(Mutation::CommitOfRevokedNumber));
        if is_committed {
            self.lower_sign_watermark(number);
        }
        is_committed
    }

    /// Whether the voter refuses to fail the forward back on ledger evidence.
    pub fn has_preimage(&self, model: &BallotModel) -> bool {
        let mut locks = self.locks.iter().flatten();
        model.tree.get_step(self.certified).channel.has_preimage()
            || (self.list_pending(model)).any(|step| step.channel.has_preimage())
            || (locks.any(|lock| model.tree.get_version(lock.version).has_preimage)
                && !model.has_mutation(Mutation::NoPreimagesInLocks))
    }

    /// Restart with an empty disk and the honest `reports`.
    pub fn from_reports(model: &BallotModel, reports: &[Self]) -> Self {
        let mut record = Self::default();
        for report in reports {
            record.install_state(model, report.certified);
        }
        for report in reports {
            for index in report.pending.into_iter().flatten() {
                let step = model.tree.get_step(index);
                if step.is_valid
                    && step.parent == record.certified
                    && !model.has_mutation(Mutation::NoStepAdoption)
                {
                    record.lock_on_step(model, index);
                }
            }
            if let Some(number) = report.sign_watermark {
                record.lower_sign_watermark(number);
            }
            record.ballot = record.ballot.max(report.ballot.min(1));
            if !model.has_mutation(Mutation::NoLockAdoption) {
                (report.locks.iter().flatten()).for_each(|&lock| record.adopt_lock(model, lock));
            }
        }
        record
    }
}
