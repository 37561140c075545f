//! The honest voters, and what the adversary has collected from them.

use super::BallotModel;
use super::channel::{Operation, PeerUpdate};
use super::config::{MAX_BALLOT_COUNT, Mutation};
use super::record::{Entry, Lock, Proposal, Record};
use crate::decisions::acceptor::Signatures;

/// A bit set of step indexes or of version indexes.
pub(super) type IndexSet = u64;

pub(super) fn list_indexes(mut set: IndexSet) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros() as u8)?;
        set &= set - 1;
        Some(index)
    })
}

/// A global state, in canonical form.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The voters that follow the protocol, sorted so that permutations are one state.
    pub(super) voters: Vec<Voter>,
    /// Steps with a quorum of votes, whether or not an honest party has seen the certificate.
    pub(super) certified: IndexSet,
    /// The promises and acceptances.
    pub(super) signatures: Signatures,
    /// For each ballot from 1, the versions with a prepare certificate.
    pub(super) prepared: [IndexSet; MAX_BALLOT_COUNT],
    /// The proposals of the honest tool's pins, which a device stores and reports.
    pub(super) pin_proposals: Vec<Proposal>,
    /// Versions that an approved recovery plan names.
    pub(super) planned: IndexSet,
    /// Versions that honest devices may sign.
    pub(super) closed: IndexSet,
    /// The highest ballot with a close certificate. Kept only for the condition of a rollback.
    pub(super) closed_ballot: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    #[default]
    Device,
    /// One of the K devices that a recovery freezes.
    RecoveryDevice,
    /// Differs from a device only in that it votes for invalid steps.
    Witness,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Voter {
    pub role: Role,
    pub is_rolled_back: bool,
    /// Whether it has lost its disk while it was in a ballot.
    pub has_lost_prepares: bool,
    pub record: Record,
    /// Set once, when the device is frozen.
    pub frozen_entry: Option<Entry>,
    /// The versions that a recovery has pinned, or that the device has signed under a plan.
    pub pinned: IndexSet,
    /// Votes sent for undecided steps. A rollback retracts none of the following fields.
    pub step_votes: IndexSet,
    /// For each ballot from 0, the close or commit votes sent for undecided versions.
    pub close_votes: [IndexSet; MAX_BALLOT_COUNT + 1],
    /// For each ballot from 1, the weakest entry sent in it or in a later one.
    pub entries: [Option<Entry>; MAX_BALLOT_COUNT],
    /// Whether it has voted, on the incoming channel, to fail back a forward that the close pays.
    pub has_fail_back_vote: bool,
}

impl Voter {
    /// Whether it answers plain close requests and ballot requests.
    pub fn is_voting(&self, model: &BallotModel) -> bool {
        self.frozen_entry.is_none() || model.has_mutation(Mutation::FrozenDeviceVotes)
    }

    /// Gives the adversary an entry. Rank and locks only rise, so the first entry in a ballot
    /// justifies all that later ones do, until a rollback; then the minimum stands for both.
    pub fn send_entry(&mut self, model: &BallotModel) {
        let current = self.record.build_entry(model);
        for entry in &mut self.entries[..usize::from(self.record.ballot)] {
            let entry = entry.get_or_insert(current);
            entry.rank = entry.rank.min(current.rank);
            for (sent, own) in entry.locks.iter_mut().zip(current.locks) {
                let is_tie = (sent.zip(own))
                    .is_some_and(|(sent, own)| sent.ballot == own.ballot && sent != own);
                *sent = own.min(*sent).filter(|_| !is_tie);
            }
        }
    }
}

impl State {
    pub(super) fn new(model: &BallotModel) -> Self {
        let config = &model.config;
        let has_invalid_steps =
            (config.steps.iter()).any(|step| step.contains(&Operation::InvalidHold));
        let device_count = config.device_count - config.byzantine_device_count;
        let voters = (0..config.count_voters() - config.count_byzantine_voters()).map(|index| {
            let role = if config.has_recovery && index < config.threshold {
                Role::RecoveryDevice
            } else if has_invalid_steps && index >= device_count {
                Role::Witness
            } else {
                Role::Device
            };
            Voter {
                role,
                ..Voter::default()
            }
        });
        let step_count = if config.epoch_count > 0 {
            model.tree.count_steps()
        } else {
            0
        };
        let required_count = config.get_update_quorum() - config.count_byzantine_voters();
        let mutation = match config.mutation {
            Some(Mutation::Decision(mutation)) => Some(mutation),
            _ => None,
        };
        let mut state = Self {
            signatures: Signatures::new(step_count, required_count, mutation),
            voters: voters.collect(),
            certified: 1,
            prepared: [0; MAX_BALLOT_COUNT],
            pin_proposals: Vec::new(),
            planned: 0,
            closed: 0,
            closed_ballot: 0,
        };
        state.canonicalize(model);
        state
    }

    pub(super) fn count_voters(&self, predicate: impl Fn(&Voter) -> bool) -> usize {
        self.voters.iter().filter(|voter| predicate(voter)).count()
    }

    /// Whether the Byzantine voters and the honest ones that satisfy `predicate` reach `quorum`.
    pub(super) fn has_quorum(
        &self,
        model: &BallotModel,
        quorum: usize,
        predicate: impl Fn(&Voter) -> bool,
    ) -> bool {
        self.count_voters(predicate) + model.config.count_byzantine_voters() >= quorum
    }

    pub(super) fn count_remaining_rollbacks(&self, model: &BallotModel) -> usize {
        model.config.rollback_voter_count - self.count_voters(|voter| voter.is_rolled_back)
    }

    pub(super) fn list_locks(&self) -> impl Iterator<Item = Lock> {
        (1..).zip(self.prepared).flat_map(|(ballot, versions)| {
            list_indexes(versions).map(move |version| Lock { ballot, version })
        })
    }

    /// Lists all proposals that pass validation. A hold needs only the peer's signatures.
    pub(super) fn list_proposals(&self, model: &BallotModel) -> impl Iterator<Item = Proposal> {
        list_indexes(self.certified)
            .flat_map(|index| &model.tree.get_step(index).proposals)
            .map(|&proposal| Proposal::Fresh(proposal))
            .chain(self.list_locks().map(Proposal::Locked))
    }

    /// Whether `number` can get a prepare certificate in `ballot`. A voter prepares once, so a
    /// second certificate needs two quorums that share only Byzantine voters, and voters that have
    /// lost their prepare votes and have adopted no lock of that ballot.
    pub(super) fn can_prepare(&self, model: &BallotModel, ballot: u8, number: u8) -> bool {
        let config = &model.config;
        let mut versions = list_indexes(self.prepared[usize::from(ballot) - 1]);
        let faulty_count = config.count_byzantine_voters()
            + self.count_voters(|voter| {
                let lock = voter.record.locks[usize::from(number)];
                voter.has_lost_prepares
                    && (lock.is_none_or(|lock| lock.ballot < ballot)
                        || model.has_mutation(Mutation::PrepareDespiteLock))
            });
        config.ballot_numbers.contains(&number)
            && (versions.all(|version| model.tree.get_number(version) != number)
                || 2 * config.get_ballot_quorum(ballot) <= config.count_voters() + faulty_count
                || model.has_mutation(Mutation::RepeatedPrepare))
    }

    /// Forms certificates, clears the fields that no rule can read any more, and sorts the voters.
    pub(super) fn canonicalize(&mut self, model: &BallotModel) {
        self.tally_step_votes(model);
        for ballot in 0..=model.config.ballot_count {
            self.tally_close_votes(model, ballot);
        }
        if model.config.rollback_voter_count == 0 {
            for ballot in 1..=model.config.ballot_count {
                let mut numbers = model.config.ballot_numbers.iter();
                if !numbers.any(|&number| self.can_prepare(model, ballot, number)) {
                    (self.voters.iter_mut())
                        .for_each(|voter| voter.entries[usize::from(ballot) - 1] = None);
                }
            }
        }
        let is_paid = list_indexes(self.closed)
            .any(|version| model.tree.get_commitment(version).removal == Some(PeerUpdate::Fulfill));
        for voter in &mut self.voters {
            // That vote changes nothing on this channel, so the adversary takes it at once.
            voter.has_fail_back_vote |=
                is_paid && voter.frozen_entry.is_none() && !voter.record.has_preimage(model);
            if voter.record.ballot > 0
                && !model.has_mutation(Mutation::StepVoteInBallot)
                && !model.has_mutation(Mutation::DecidedVoteInBallot)
            {
                voter.record.sign_watermark = None;
            }
        }
        self.voters.sort_unstable();
    }

    /// Whether `quorum` can still be reached. A rollback lets any voter vote.
    fn is_reachable(
        &self,
        model: &BallotModel,
        quorum: usize,
        has_or_can_vote: impl Fn(&Voter) -> bool,
    ) -> bool {
        let quorum = quorum.saturating_sub(self.count_remaining_rollbacks(model));
        self.has_quorum(model, quorum, |voter| {
            voter.is_rolled_back || has_or_can_vote(voter)
        })
    }

    fn tally_step_votes(&mut self, model: &BallotModel) {
        let (quorum, has_epochs) = (
            model.config.get_update_quorum(),
            model.config.epoch_count > 0,
        );
        let voted = (self.voters.iter()).fold(0, |set, voter| set | voter.step_votes);
        for index in list_indexes(voted) {
            let has_vote = |voter: &Voter| voter.step_votes & 1 << index != 0;
            if self.has_quorum(model, quorum, has_vote) {
                self.certified |= 1 << index;
            }
            let is_undecided = self.certified & 1 << index == 0
                && self.is_reachable(model, quorum, |voter| {
                    has_vote(voter)
                        || (voter.frozen_entry.is_none()
                            && voter.record.can_vote_on_step(model, index, has_epochs))
                });
            if !is_undecided {
                (self.voters.iter_mut()).for_each(|voter| voter.step_votes &= !(1 << index));
            }
        }
    }

    fn tally_close_votes(&mut self, model: &BallotModel, ballot: u8) {
        let (quorum, index) = (model.config.get_ballot_quorum(ballot), usize::from(ballot));
        let voted = (self.voters.iter()).fold(0, |set, voter| set | voter.close_votes[index]);
        for version in list_indexes(voted) {
            let has_vote = |voter: &Voter| voter.close_votes[index] & 1 << version != 0;
            if self.has_quorum(model, quorum, has_vote) {
                self.closed |= 1 << version;
                if model.config.rollback_voter_count > 0 {
                    self.closed_ballot = self.closed_ballot.max(ballot);
                }
            }
            let is_undecided = self.closed & 1 << version == 0
                && self.is_reachable(model, quorum, |voter| {
                    has_vote(voter)
                        || model.config.mutation.is_some()
                        || (voter.is_voting(model) && voter.record.ballot <= ballot)
                });
            if !is_undecided {
                (self.voters.iter_mut())
                    .for_each(|voter| voter.close_votes[index] &= !(1 << version));
            }
        }
    }
}
