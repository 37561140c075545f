//! Model of the rounds of votes that end a rotation.
//!
//! The operator runs `switch` and `abort` on any voter in any order. In the first rounds, files can be
//! late, and Byzantine voters sign everything and show it to whom they like. Then they stay silent.
//! The model in [`crate::rotation`] has the channel, and only the decision of these rounds.

use stateright::{Model, Property};

/// Otherwise some voters would erase their old keys, and others their new ones.
pub const ONE_DECISION: &str = "a quorum of commits and a quorum of aborts exclude each other";
/// Sealed voters are released without a recovery, and without a vote of a Byzantine voter.
pub const NO_SPLIT: &str = "once no voter can act, a quorum has committed or aborted";

/// The last round with late files and Byzantine votes.
const LAST_ASYNCHRONOUS_ROUND: usize = 4;
/// The honest voters must decide by this round.
const LAST_ROUND: usize = LAST_ASYNCHRONOUS_ROUND + 4;

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// No round follows the second.
    TwoRounds,
    /// A sealed voter votes to abort without a certificate.
    UnjustifiedAbort,
    /// All signatures on the manifest justify a commit in every round.
    UnjustifiedCommit,
    /// A quorum decides in any round.
    DecisionInAnyRound,
    /// A vote does not include its certificate.
    OmittedCertificate,
    /// A voter signs the manifest after [`Action::Withdraw`].
    SignatureAfterWithdrawal,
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

/// What a vote is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The current roster. Even rounds decide it.
    Abort,
    /// The next roster. Odd rounds decide it.
    Commit,
}

/// One atomic transition of an honest voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Signs the manifest, which seals it.
    Sign,
    /// Votes to abort in rounds 1 and 2 without a seal, and erases its next keys.
    Withdraw,
    /// Votes in its next round.
    Vote(Outcome),
    /// Fails permanently. Its published files remain.
    Fail,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Voter {
    Unsealed,
    Sealed { next_round: usize },
    Withdrawn,
    Failed,
}

/// The honest voters and their files. No rule depends on which of them has cast a vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted.
    voters: Vec<Voter>,
    /// The votes of sealed voters, by round and outcome. Round 0 has the signatures on the manifest.
    vote_counts: [[u8; 2]; LAST_ROUND + 1],
    withdrawal_count: u8,
}

impl Outcome {
    /// Lists the outcome that `round` can decide, and then the other one.
    fn list_by_preference(round: usize) -> [Self; 2] {
        match round % 2 {
            0 => [Self::Abort, Self::Commit],
            _ => [Self::Commit, Self::Abort],
        }
    }
}

impl State {
    fn count_votes(&self, round: usize, outcome: Outcome) -> usize {
        let has_withdrawals = outcome == Outcome::Abort && matches!(round, 1 | 2);
        let withdrawal_count = self.withdrawal_count * u8::from(has_withdrawals);
        (self.vote_counts[round][outcome as usize] + withdrawal_count).into()
    }
}

/// In each method, `extra_count` is the number of Byzantine votes that count.
impl Config {
    fn get_quorum(&self, round: usize, outcome: Outcome) -> usize {
        let total_count = self.voter_count + self.threshold;
        let commit_quorum = (2 * self.threshold - 1).min(total_count / 2);
        match outcome {
            _ if round == 0 => self.voter_count,
            Outcome::Abort => total_count - commit_quorum,
            Outcome::Commit => commit_quorum,
        }
    }

    fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_quorum(
        &self,
        state: &State,
        round: usize,
        outcome: Outcome,
        extra_count: usize,
    ) -> bool {
        state.count_votes(round, outcome) + extra_count >= self.get_quorum(round, outcome)
    }

    fn is_decided(&self, state: &State, outcome: Outcome, extra_count: usize) -> bool {
        (1..=LAST_ROUND).any(|round| {
            (Outcome::list_by_preference(round)[0] == outcome
                || self.is_mutated(Mutation::DecisionInAnyRound))
                && self.has_quorum(state, round, outcome, extra_count)
        })
    }

    /// Requires a quorum for `outcome` in the last round before `round` that could decide the other one.
    fn is_justified(
        &self,
        state: &State,
        round: usize,
        outcome: Outcome,
        extra_count: usize,
    ) -> bool {
        let is_opposed = |earlier: &usize| Outcome::list_by_preference(*earlier)[1] == outcome;
        let earlier_round = match outcome {
            Outcome::Abort if self.is_mutated(Mutation::UnjustifiedAbort) => None,
            Outcome::Commit if self.is_mutated(Mutation::UnjustifiedCommit) => Some(0),
            _ => (0..round).rfind(is_opposed),
        };
        earlier_round.is_none_or(|earlier_round| {
            let is_published = (state.vote_counts[earlier_round + 1..=round].iter())
                .any(|counts| counts[outcome as usize] > 0);
            self.has_quorum(state, earlier_round, outcome, extra_count)
                || is_published && !self.is_mutated(Mutation::OmittedCertificate)
        })
    }

    fn list_votes(&self, state: &State, round: usize, extra_count: usize) -> Vec<Action> {
        if round > LAST_ROUND || round > 2 && self.is_mutated(Mutation::TwoRounds) {
            return Vec::new();
        }
        let iter_justified = |round| {
            (Outcome::list_by_preference(round).into_iter())
                .filter(move |outcome| self.is_justified(state, round, *outcome, extra_count))
        };
        let previous_count: usize = iter_justified(round - 1)
            .map(|outcome| state.count_votes(round - 1, outcome))
            .sum();
        if round > 1 && previous_count + extra_count < self.get_quorum(round, Outcome::Commit) {
            return Vec::new();
        }
        iter_justified(round).map(Action::Vote).collect()
    }
}

impl Model for Config {
    type State = State;
    /// An index into the current voters, which each transition sorts again.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State {
            voters: vec![Voter::Unsealed; self.voter_count - self.byzantine_count],
            vote_counts: Default::default(),
            withdrawal_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let failed = state.voters.iter().filter(|voter| **voter == Voter::Failed);
        let can_fail = failed.count() < self.max_failure_count;
        for (index, voter) in state.voters.iter().enumerate() {
            let mut enabled = match *voter {
                _ if state.voters[..index].last() == Some(voter) => continue,
                Voter::Unsealed => vec![Action::Sign, Action::Withdraw],
                Voter::Sealed { next_round } if next_round <= LAST_ASYNCHRONOUS_ROUND => {
                    self.list_votes(state, next_round, self.byzantine_count)
                }
                Voter::Sealed { next_round } => {
                    Vec::from_iter(self.list_votes(state, next_round, 0).first().copied())
                }
                Voter::Withdrawn if self.is_mutated(Mutation::SignatureAfterWithdrawal) => {
                    vec![Action::Sign]
                }
                Voter::Withdrawn | Voter::Failed => continue,
            };
            enabled.extend(can_fail.then_some(Action::Fail));
            actions.extend(enabled.into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let mut cast_vote = |round: usize, outcome: Outcome| {
            state.vote_counts[round][outcome as usize] += 1;
            let next_round = round + 1;
            Voter::Sealed { next_round }
        };
        state.voters[index] = match (action, state.voters[index]) {
            (Action::Sign, _) => cast_vote(0, Outcome::Commit),
            (Action::Vote(outcome), Voter::Sealed { next_round }) => cast_vote(next_round, outcome),
            (Action::Vote(_), _) => return None,
            (Action::Withdraw, _) => {
                state.withdrawal_count += 1;
                Voter::Withdrawn
            }
            (Action::Fail, _) => Voter::Failed,
        };
        state.voters.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_DECISION, |config: &Self, state| {
                !([Outcome::Abort, Outcome::Commit].iter())
                    .all(|outcome| config.is_decided(state, *outcome, config.byzantine_count))
            }),
            Property::always(NO_SPLIT, |config: &Self, state: &State| {
                let can_act = |voter: &Voter| match *voter {
                    Voter::Unsealed => true,
                    Voter::Sealed { next_round } => {
                        !config.list_votes(state, next_round, 0).is_empty()
                    }
                    Voter::Withdrawn | Voter::Failed => false,
                };
                // Below 3K-2 voters, an abort can need the votes of Byzantine ones.
                state.voters.len() < config.get_quorum(1, Outcome::Abort)
                    || state.voters.iter().any(can_act)
                    || ([Outcome::Abort, Outcome::Commit].iter())
                        .any(|outcome| config.is_decided(state, *outcome, 0))
            }),
            Property::sometimes("a quorum commits", |config: &Self, state| {
                config.is_decided(state, Outcome::Commit, config.byzantine_count)
            }),
            Property::sometimes("a quorum aborts", |config: &Self, state| {
                config.is_decided(state, Outcome::Abort, config.byzantine_count)
            }),
        ]
    }
}
