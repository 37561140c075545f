//! Model of the votes that end a rotation: signatures, requests to abort, commits and aborts.
//!
//! The operator runs `switch` and `abort` on any voter in any order. Byzantine voters sign everything.
//! The model in [`crate::rotation`] has the channel, and leaves out the requests.

use stateright::{Model, Property};

/// Otherwise some voters would erase their old keys, and others their new ones.
pub const ONE_DECISION: &str = "a quorum of commits and a quorum of aborts exclude each other";
/// Sealed voters are released without a recovery.
pub const NO_SPLIT: &str = "once no voter can act, a quorum has committed or aborted";

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A sealed voter aborts without a quorum of requests.
    AbortWithoutRequests,
    /// A voter that has requested an abort commits after one commit too few.
    EarlyCommitAfterRequest,
    /// Such a voter never commits.
    NoCommitAfterRequest,
    /// A voter that has committed also aborts.
    AbortAfterCommit,
}

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// Devices and witnesses.
    pub voter_count: usize,
    /// How many of them are Byzantine.
    pub byzantine_count: usize,
    /// How many of the others can fail permanently.
    pub max_failure_count: usize,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// One atomic transition of an honest voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Signs the manifest, which seals it.
    Sign,
    /// Requests an abort.
    Request,
    /// Votes to commit.
    Commit,
    /// Votes to abort.
    Abort,
    /// Fails permanently. Its published files remain.
    Fail,
}

/// What an honest voter has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    has_signed: bool,
    has_requested: bool,
    has_committed: bool,
    has_aborted: bool,
    has_failed: bool,
}

impl Config {
    fn get_update_quorum(&self) -> usize {
        (2 * self.threshold - 1).max(self.voter_count - self.threshold + 1)
    }

    fn get_close_quorum(&self) -> usize {
        (2 * self.threshold - 1).min(self.voter_count - self.threshold + 1)
    }

    fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn count_votes(&self, voters: &[Voter], has_voted: fn(&Voter) -> bool) -> usize {
        self.byzantine_count + voters.iter().filter(|voter| has_voted(voter)).count()
    }

    /// Returns whether a quorum has committed, and whether one has aborted.
    fn get_decisions(&self, voters: &[Voter]) -> (bool, bool) {
        (
            self.count_votes(voters, |voter| voter.has_committed) >= self.get_close_quorum(),
            self.count_votes(voters, |voter| voter.has_aborted) >= self.get_update_quorum(),
        )
    }

    fn is_enabled(&self, voters: &[Voter], voter: Voter, action: Action) -> bool {
        let update_quorum = self.get_update_quorum();
        let has_voted = voter.has_committed || voter.has_aborted;
        match action {
            _ if voter.has_failed => false,
            Action::Sign => !voter.has_signed && !voter.has_aborted,
            Action::Request => !voter.has_requested && !voter.has_committed,
            Action::Commit => {
                let blocking_count = self.voter_count - update_quorum + 1
                    - usize::from(self.is_mutated(Mutation::EarlyCommitAfterRequest));
                let is_abort_blocked = !self.is_mutated(Mutation::NoCommitAfterRequest)
                    && self.count_votes(voters, |other| other.has_committed) >= blocking_count;
                !has_voted
                    && voters.iter().all(|other| other.has_signed)
                    && (!voter.has_requested || is_abort_blocked)
            }
            Action::Abort if voter.has_committed => {
                self.is_mutated(Mutation::AbortAfterCommit) && !voter.has_aborted
            }
            Action::Abort => {
                let is_requested = self.is_mutated(Mutation::AbortWithoutRequests)
                    || self.count_votes(voters, |other| other.has_requested) >= update_quorum;
                !has_voted && voter.has_requested && (!voter.has_signed || is_requested)
            }
            Action::Fail => {
                voters.iter().filter(|other| other.has_failed).count() < self.max_failure_count
            }
        }
    }
}

impl Model for Config {
    /// The honest voters, sorted.
    type State = Vec<Voter>;
    /// An index into the current state, which each transition sorts again.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        vec![vec![
            Voter::default();
            self.voter_count - self.byzantine_count
        ]]
    }

    fn actions(&self, voters: &Self::State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for (index, &voter) in voters.iter().enumerate() {
            let enabled = [Sign, Request, Commit, Abort, Fail]
                .into_iter()
                .filter(|action| self.is_enabled(voters, voter, *action));
            actions.extend(enabled.map(|action| (index, action)));
        }
    }

    fn next_state(
        &self,
        voters: &Self::State,
        (index, action): Self::Action,
    ) -> Option<Self::State> {
        let mut voters = voters.clone();
        let voter = &mut voters[index];
        *match action {
            Action::Sign => &mut voter.has_signed,
            Action::Request => &mut voter.has_requested,
            Action::Commit => &mut voter.has_committed,
            Action::Abort => &mut voter.has_aborted,
            Action::Fail => &mut voter.has_failed,
        } = true;
        voters.sort_unstable();
        Some(voters)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_DECISION, |config: &Self, voters: &Self::State| {
                config.get_decisions(voters) != (true, true)
            }),
            Property::sometimes("a quorum commits", |config: &Self, voters: &Self::State| {
                config.get_decisions(voters).0
            }),
            Property::sometimes("a quorum aborts", |config: &Self, voters: &Self::State| {
                config.get_decisions(voters).1
            }),
        ];
        // A Byzantine voter can withhold its votes, which this model does not do.
        if self.byzantine_count == 0 {
            properties.push(Property::always(
                NO_SPLIT,
                |config: &Self, voters: &Self::State| {
                    let mut actions = Vec::new();
                    config.actions(voters, &mut actions);
                    !actions.is_empty() || config.get_decisions(voters) != (false, false)
                },
            ));
        }
        properties
    }
}
