//! The race between a close and a channel's last steps. Two steps compete: one uses a budget, and the other
//! makes it obsolete. A watchtower selects the channel's budgets from the responses of one close quorum.

use stateright::{Model, Property};

use super::{HONEST_QUORUM, HONEST_VOTER_COUNT, count_voters, replace_voter};

/// Otherwise an HTLC would have no fee.
pub const NO_OMISSION: &str = "a budget that a certified step needs is selected";
/// Otherwise the watchtower could spend the output of a later budget.
pub const NO_EARLY_END: &str = "a budget that can be selected does not end off chain";

/// What the two steps are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Race {
    /// One admits and routes an incoming HTLC, and the other bars it.
    Admission,
    /// One offers the forward, and the other cancels its offer id.
    Offer,
    /// The watchtower closes with n+1, which fulfills an HTLC of n. The node closes with n, or revokes it.
    Revocation,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A voter with the close votes for an offer or an admission.
    UseAfterClose,
    /// A voter with the close signs an end statement.
    EndAfterClose,
    /// The step that makes a budget obsolete also ends it.
    EndWithoutStatements,
    /// A voter signs an end statement for a pending step.
    PendingEnd,
    /// K end statements end a budget.
    ThresholdEndStatements,
    /// The watchtower has a close certificate, and reads any close quorum.
    ReadFromAnyQuorum,
    /// The watchtower ignores an admission in a pending step.
    CertifiedStepsOnly,
    /// The watchtower omits a budget whose HTLC its own commitment lacks.
    ClosingCommitmentOnly,
}

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The competing steps.
    pub race: Race,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Step {
    Use,
    Finish,
}

/// An honest voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    vote: Option<Step>,
    has_end_statement: bool,
    has_close: bool,
    /// The first two fields at the time of the watchtower's read.
    response: Option<(Option<Step>, bool)>,
}

/// A global state. Each is also the action that leads to it.
pub type State = [Voter; HONEST_VOTER_COUNT];

fn is_certified(state: &State, step: Step) -> bool {
    count_voters(state, |voter| voter.vote == Some(step)) >= HONEST_QUORUM
}

fn is_read_complete(state: &State) -> bool {
    count_voters(state, |voter| voter.response.is_some()) >= HONEST_QUORUM
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Tells whether the watchtower takes the budget, whatever the byzantine voters report.
    fn is_selected(&self, state: &State) -> bool {
        // A voter that votes for an offer has the certified source, so it reports the budget.
        let has_use =
            (state.iter()).any(|voter| matches!(voter.response, Some((Some(Step::Use), _))));
        let is_reported = match self.race {
            Race::Admission => has_use && !self.has_mutation(Mutation::CertifiedStepsOnly),
            Race::Offer => has_use,
            Race::Revocation => !self.has_mutation(Mutation::ClosingCommitmentOnly),
        };
        is_reported && !self.is_reported_obsolete(state)
    }

    /// In the worst case, only a voter with an end statement has the certificate of [`Step::Finish`].
    fn is_reported_obsolete(&self, state: &State) -> bool {
        (state.iter()).any(|voter| matches!(voter.response, Some((_, true))))
            && !self.has_mutation(Mutation::PendingEnd)
    }

    fn has_ended(&self, state: &State) -> bool {
        let quorum = if self.has_mutation(Mutation::ThresholdEndStatements) {
            1
        } else {
            HONEST_QUORUM
        };
        count_voters(state, |voter| voter.has_end_statement) >= quorum
            || (self.has_mutation(Mutation::EndWithoutStatements)
                && is_certified(state, Step::Finish))
    }
}

impl Model for Config {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<State>) {
        for (index, &voter) in state.iter().enumerate() {
            let may_vote = voter.vote.is_none() && !voter.has_end_statement;
            let may_use = !voter.has_close
                || self.race == Race::Revocation
                || self.has_mutation(Mutation::UseAfterClose);
            let is_obsolete = is_certified(state, Step::Finish)
                || (self.has_mutation(Mutation::PendingEnd) && voter.vote == Some(Step::Finish));
            let may_respond = match self.has_mutation(Mutation::ReadFromAnyQuorum) {
                true => count_voters(state, |voter| voter.has_close) >= HONEST_QUORUM,
                false => voter.has_close,
            };
            let changes = [
                (
                    true,
                    Voter {
                        has_close: true,
                        ..voter
                    },
                ),
                (
                    may_vote,
                    Voter {
                        vote: Some(Step::Finish),
                        ..voter
                    },
                ),
                (
                    may_vote && may_use,
                    Voter {
                        vote: Some(Step::Use),
                        ..voter
                    },
                ),
                (
                    is_obsolete && (!voter.has_close || self.has_mutation(Mutation::EndAfterClose)),
                    Voter {
                        has_end_statement: true,
                        ..voter
                    },
                ),
                (
                    may_respond && voter.response.is_none() && !is_read_complete(state),
                    Voter {
                        response: Some((voter.vote, voter.has_end_statement)),
                        ..voter
                    },
                ),
            ];
            let enabled = changes.into_iter().filter(|(is_enabled, _)| *is_enabled);
            actions.extend(enabled.map(|(_, changed)| replace_voter(*state, index, changed)));
        }
    }

    fn next_state(&self, state: &State, next: State) -> Option<State> {
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_OMISSION, |config: &Self, state| {
                !(is_read_complete(state) && is_certified(state, Step::Use))
                    || config.is_selected(state)
            }),
            Property::always(NO_EARLY_END, |config: &Self, state| {
                // Any source can name the outgoing channel, also without a vote for the offer.
                let may_be_selected = config.is_selected(state)
                    || (config.race == Race::Offer && !config.is_reported_obsolete(state));
                !(is_read_complete(state) && may_be_selected && config.has_ended(state))
            }),
            Property::sometimes("the budget ends", |config: &Self, state| {
                config.has_ended(state)
            }),
        ]
    }
}
