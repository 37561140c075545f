//! Two requests for one fee output. The first is a budget, and the second a budget of another channel or a
//! retirement. The output does not exist at first, but the node knows its outpoint.

use stateright::{Model, Property};

use super::{HONEST_QUORUM, HONEST_VOTER_COUNT, count_voters, replace_voter};

/// The invariant of budgets.
pub const ONE_ADMISSION: &str = "the second request is not admitted while the first is needed";
/// Otherwise a transaction for another channel could take the output of a claim.
pub const NO_FOREIGN_FEE: &str =
    "the output of a needed budget has no signed fee of another channel";

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A voter signs although another request names the output.
    NoExclusion,
    /// A voter ignores the requests of its pending steps.
    CertifiedStatesOnly,
    /// A voter does not check that the output is unspent.
    NoLedgerCheck,
    /// K statements admit a request.
    ThresholdStatements,
    /// A closed channel's budget ends when it is resolved.
    EndWhenResolved,
    /// A spent budget ends before every current view has the spend.
    EarlyEnd,
    /// A voter signs an end statement for an output that does not exist yet.
    EndOfAbsentOutput,
    /// A watchtower signs a fee before the close is recorded.
    FeeBeforeClose,
    /// A watchtower pays from a request without statements.
    UnadmittedFee,
    /// A watchtower follows an offer id that only a pending step names.
    PendingCircuit,
    /// A voter signs the retirement of a needed output.
    NeededRetirement,
    /// A third voter loses its disk, beyond the limit of K-1 failures.
    WipedVoter,
}

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Whether the second request is a retirement.
    pub is_retirement: bool,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// What a voter's states have of the first request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Record {
    #[default]
    Absent,
    /// It has the request, and does not count it as a conflict.
    Ignored,
    Bound,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    record: Record,
    has_signed: [bool; 2],
    has_seen_spend: bool,
}

/// A global state. Each is also the action that leads to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    voters: [Voter; HONEST_VOTER_COUNT],
    is_created: bool,
    is_spent: bool,
    /// The next three are about the first request and its channel.
    is_closed: bool,
    is_resolved: bool,
    has_ended: bool,
    has_fee: bool,
    /// Whether a fee is signed for the channel that only a superseded circuit names.
    has_other_fee: bool,
    has_early_end_statements: bool,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_admitted(&self, state: &State, request_index: usize) -> bool {
        let quorum = if self.has_mutation(Mutation::ThresholdStatements) {
            1
        } else {
            HONEST_QUORUM
        };
        count_voters(&state.voters, |voter| voter.has_signed[request_index]) >= quorum
    }

    fn is_first_needed(&self, state: &State) -> bool {
        self.is_admitted(state, 0) && !state.has_ended && !state.is_resolved
    }

    /// A request without a statement only restricts a voter, so each one that it gets has its statement.
    fn list_voter_changes(&self, state: &State, voter: Voter) -> Vec<Voter> {
        let is_unspent = (state.is_created && !voter.has_seen_spend)
            || self.has_mutation(Mutation::NoLedgerCheck);
        let is_exclusive = !self.has_mutation(Mutation::NoExclusion);
        let may_retire = self.is_retirement
            && (state.is_resolved || self.has_mutation(Mutation::NeededRetirement));
        let is_wiped = |other: &Voter| other.record == Record::Absent && other.has_signed[0];
        let record = match self.has_mutation(Mutation::CertifiedStatesOnly) {
            true => Record::Ignored,
            false => Record::Bound,
        };
        let [has_signed_first, has_signed_second] = voter.has_signed;
        let changes = [
            (
                state.has_ended,
                Voter {
                    record: Record::Ended,
                    ..voter
                },
            ),
            (
                state.is_spent,
                Voter {
                    has_seen_spend: true,
                    ..voter
                },
            ),
            (
                is_unspent
                    && voter.record == Record::Absent
                    && !(has_signed_second && is_exclusive),
                Voter {
                    record,
                    has_signed: [true, has_signed_second],
                    ..voter
                },
            ),
            (
                is_unspent && (voter.record != Record::Bound || may_retire || !is_exclusive),
                Voter {
                    has_signed: [has_signed_first, true],
                    ..voter
                },
            ),
            (
                self.has_mutation(Mutation::WipedVoter) && !state.voters.iter().any(is_wiped),
                Voter {
                    record: Record::Absent,
                    ..voter
                },
            ),
        ];
        (changes.into_iter())
            .filter_map(|(is_enabled, next)| is_enabled.then_some(next))
            .collect()
    }

    fn may_end(&self, state: &State) -> bool {
        // After 100 confirmations, a view without the spend is stale, and its voter signs nothing.
        let required_count = if self.has_mutation(Mutation::EarlyEnd) {
            HONEST_QUORUM
        } else {
            HONEST_VOTER_COUNT
        };
        !state.is_closed
            || count_voters(&state.voters, |voter| voter.has_seen_spend) >= required_count
            || state.has_early_end_statements
            || (state.is_resolved && self.has_mutation(Mutation::EndWhenResolved))
    }
}

impl Model for Config {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, &state: &State, actions: &mut Vec<State>) {
        for (index, &voter) in state.voters.iter().enumerate() {
            actions.extend(
                self.list_voter_changes(&state, voter)
                    .into_iter()
                    .map(|changed| State {
                        voters: replace_voter(state.voters, index, changed),
                        ..state
                    }),
            );
        }
        let may_pay = !state.has_ended
            && (self.is_admitted(&state, 0) || self.has_mutation(Mutation::UnadmittedFee));
        // A voter ends an admitted request whose output its view lacks. One that has seen the output lacks
        // it only after its spend, but the view of any other may precede its creation.
        let lacks_output = |voter: &Voter| !voter.has_signed[0];
        let may_end_unknown_output = count_voters(&state.voters, lacks_output) >= HONEST_QUORUM
            && (self.is_admitted(&state, 0)
                || !state.is_created && self.has_mutation(Mutation::EndOfAbsentOutput));
        let changes = [
            (
                true,
                State {
                    is_created: true,
                    ..state
                },
            ),
            (
                may_end_unknown_output,
                State {
                    has_early_end_statements: true,
                    ..state
                },
            ),
            (
                !state.has_ended,
                State {
                    is_closed: true,
                    ..state
                },
            ),
            (
                !state.has_ended,
                State {
                    is_resolved: true,
                    ..state
                },
            ),
            (
                may_pay && (state.is_closed || self.has_mutation(Mutation::FeeBeforeClose)),
                State {
                    has_fee: true,
                    ..state
                },
            ),
            (
                may_pay && self.has_mutation(Mutation::PendingCircuit),
                State {
                    has_other_fee: true,
                    ..state
                },
            ),
            (
                state.has_fee || (self.is_retirement && self.is_admitted(&state, 1)),
                State {
                    is_spent: true,
                    ..state
                },
            ),
            (
                self.may_end(&state),
                State {
                    has_ended: true,
                    ..state
                },
            ),
        ];
        actions.extend(
            (changes.into_iter()).filter_map(|(is_enabled, next)| is_enabled.then_some(next)),
        );
    }

    fn next_state(&self, state: &State, next: State) -> Option<State> {
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_ADMISSION, |config: &Self, state| {
                !(config.is_first_needed(state) && config.is_admitted(state, 1))
            }),
            Property::always(NO_FOREIGN_FEE, |config: &Self, state: &State| {
                let is_second_needed = config.is_admitted(state, 1) && !config.is_retirement;
                !((is_second_needed && state.has_fee)
                    || (config.is_first_needed(state) && state.has_other_fee))
            }),
            Property::sometimes(
                "both requests are admitted in turn",
                |config: &Self, state| config.is_admitted(state, 0) && config.is_admitted(state, 1),
            ),
        ]
    }
}
