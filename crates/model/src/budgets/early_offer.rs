//! A design that the voters do not implement: a forward's outgoing step runs beside its **source step**, which
//! stores the incoming peer's secret and admits the budgets. The circuit and the budgets' requests are certified.
//!
//! The source step competes with a sibling and with a close of its channel, and the node hides its
//! certificate. See `journal/early-offer.md`.

use stateright::{Model, Property};

use super::{HONEST_QUORUM, HONEST_VOTER_COUNT, count_voters, replace_voter};

/// Otherwise the incoming peer could withdraw its HTLC, or the forward would have other budgets than were checked.
pub const CERTIFIED_SOURCE: &str = "a payable forward has a certified source step";
/// Otherwise the incoming peer could publish its previous commitment without a penalty.
pub const KNOWN_SECRET: &str = "a watchtower has the secret behind a payable forward";
/// Otherwise a claim would have no fee.
pub const KNOWN_BUDGETS: &str = "a watchtower has the budgets of a payable forward";
/// While the byzantine voters are silent, one honest lock prevents the step's withdrawal, and its
/// certificate needs every honest voter. Otherwise the outgoing channel would have to close.
pub const NO_STALL: &str =
    "every honest voter can vote for an outgoing step that one has voted for";

/// A change of the rules that the checker must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// No second lock: a voter votes for the outgoing step only after its vote for the source step.
    DependentVote,
    /// The shares, or the offer statement, or the signer's stored copy of it, need only the outgoing step's quorum.
    OutputWithOneLock,
    /// K masks open the lock to the source step.
    ThresholdSourceLock,
    /// A voter with the incoming channel's close votes for the source step.
    SourceVoteAfterClose,
    /// A watchtower ignores the secret in a pending step.
    CertifiedSecretsOnly,
    /// A watchtower ignores the admission in a pending step.
    CertifiedAdmissionsOnly,
}

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The change to inject, if any.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum IncomingStep {
    Source,
    Sibling,
}

/// An honest voter. Each can sign, and one signer completes the shares and statements of the colluders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Voter {
    incoming_vote: Option<IncomingStep>,
    has_outgoing_vote: bool,
    /// Whether it has run the sign checks on the source step's state, and issued shares and a statement.
    has_signed: bool,
    has_incoming_close: bool,
    /// Whether it had the source step when it answered the watchtower's `RecordClose`.
    response: Option<bool>,
}

/// A global state. Each is also the action that leads to it.
pub type State = [Voter; HONEST_VOTER_COUNT];

impl Voter {
    fn has_source_vote(&self) -> bool {
        self.incoming_vote == Some(IncomingStep::Source)
    }
}

fn is_source_certified(state: &State) -> bool {
    count_voters(state, Voter::has_source_vote) >= HONEST_QUORUM
}

fn is_read_complete(state: &State) -> bool {
    count_voters(state, |voter| voter.response.is_some()) >= HONEST_QUORUM
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn may_vote_for_source(&self, voter: &Voter) -> bool {
        voter.incoming_vote.is_none()
            && (!voter.has_incoming_close || self.has_mutation(Mutation::SourceVoteAfterClose))
    }

    fn may_vote_for_outgoing(&self, voter: &Voter) -> bool {
        voter.has_source_vote() || !self.has_mutation(Mutation::DependentVote)
    }

    /// The peer can publish a commitment with our signature. With the statements alone, the node can store
    /// the peer's revocation, and then hold the HTLC in a commitment of ours.
    fn is_payable(&self, state: &State) -> bool {
        let source_mask_count = match self.mutation {
            Some(Mutation::DependentVote | Mutation::OutputWithOneLock) => 0,
            Some(Mutation::ThresholdSourceLock) => 1,
            _ => HONEST_QUORUM,
        };
        state.iter().any(|voter| voter.has_signed)
            && count_voters(state, |voter| voter.has_outgoing_vote) >= HONEST_QUORUM
            && count_voters(state, Voter::has_source_vote) >= source_mask_count
    }

    /// Tells whether a complete read shows the source step if the forward is payable, now or later.
    fn is_defended(&self, state: &State, ignoring_mutation: Mutation) -> bool {
        let has_pending_step = state.iter().any(|voter| voter.response == Some(true));
        !(self.is_payable(state) && is_read_complete(state))
            || (has_pending_step && !self.has_mutation(ignoring_mutation))
    }

    fn list_voter_changes(&self, state: &State, voter: Voter) -> Vec<Voter> {
        let vote = |step| Voter {
            incoming_vote: Some(step),
            ..voter
        };
        let changes = [
            (self.may_vote_for_source(&voter), vote(IncomingStep::Source)),
            (voter.incoming_vote.is_none(), vote(IncomingStep::Sibling)),
            (
                self.may_vote_for_outgoing(&voter),
                Voter {
                    has_outgoing_vote: true,
                    ..voter
                },
            ),
            (
                voter.has_source_vote() && voter.has_outgoing_vote,
                Voter {
                    has_signed: true,
                    ..voter
                },
            ),
            (
                true,
                Voter {
                    has_incoming_close: true,
                    ..voter
                },
            ),
            (
                voter.has_incoming_close && voter.response.is_none() && !is_read_complete(state),
                Voter {
                    response: Some(voter.has_source_vote()),
                    ..voter
                },
            ),
        ];
        (changes.into_iter())
            .filter_map(|(is_enabled, next)| is_enabled.then_some(next))
            .collect()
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
            let changes = self.list_voter_changes(state, voter).into_iter();
            actions.extend(changes.map(|changed| replace_voter(*state, index, changed)));
        }
    }

    fn next_state(&self, state: &State, next: State) -> Option<State> {
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CERTIFIED_SOURCE, |config: &Self, state| {
                !config.is_payable(state) || is_source_certified(state)
            }),
            Property::always(KNOWN_SECRET, |config: &Self, state| {
                config.is_defended(state, Mutation::CertifiedSecretsOnly)
            }),
            Property::always(KNOWN_BUDGETS, |config: &Self, state| {
                config.is_defended(state, Mutation::CertifiedAdmissionsOnly)
            }),
            // An honest node proposes no sibling.
            Property::always(NO_STALL, |config: &Self, state: &State| {
                let is_blocked = |voter: &Voter| {
                    !config.may_vote_for_outgoing(voter) && !config.may_vote_for_source(voter)
                };
                let has_sibling =
                    |voter: &Voter| voter.incoming_vote == Some(IncomingStep::Sibling);
                !state.iter().any(|voter| voter.has_outgoing_vote)
                    || state.iter().any(has_sibling)
                    || !state.iter().any(is_blocked)
            }),
            Property::sometimes(
                "a forward is payable after a watchtower's read",
                |config: &Self, state| config.is_payable(state) && is_read_complete(state),
            ),
        ]
    }
}
