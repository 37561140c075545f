//! Model of a forward's whole life: one incoming HTLC, two offer ids of the outgoing channel, the
//! ledger, and the watchtower's deadlines.
//!
//! The node, both peers and K-1 devices collude and know the preimage. They collect votes one at a
//! time, hide every certificate and every block from a voter until its vote needs them, close either
//! channel with any unrevoked commitment, and go on with its steps afterwards.
//!
//! The other models show that one step is certified for each sequence number, and that a channel
//! can always be closed. So the watchtower is a condition here: time does not pass a deadline while
//! the records of a close quorum show a duty. `journal/forward-model.md` lists the abstractions.

mod ledger;
mod state;
mod votes;

use stateright::Property;

pub use self::state::{Evidence, Output, State, Step};
use self::state::{Forward, IncomingHtlc, OUTGOING};

/// We pay for at most one forward, and only if we keep the incoming HTLC.
pub const NO_LOSS: &str = "the incoming HTLC pays for every paid forward";

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The number of voters less K-1. Each is a device, and one statement completes those of the
    /// colluders.
    pub honest_voter_count: usize,
    /// The update quorum less K-1.
    pub honest_quorum: usize,
    /// The honest voters whose ledger view can lag by a whole contest delay.
    pub stalled_voter_count: usize,
    /// The most circuits that the incoming HTLC gets, one after the other: 1 or 2.
    pub offer_id_count: usize,
    /// Whether time passes and the outgoing channel can close.
    pub has_timeouts: bool,
    /// Whether a step that removes a circuit or a preimage carries a quorum's checks, which lock nothing
    /// and replace each voter's own.
    pub has_attached_checks: bool,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The watchtower closes no channel for an expired circuit whose offer id is unused.
    NoCircuitDeadline,
    /// The watchtower ignores a circuit whose certificate no voter of its quorum has.
    NoPendingCircuits,
    /// A voter reads the other slot's certified state and its pending step separately, and a commit
    /// can come between them.
    SplitSlotSnapshot,
    /// An incoming HTLC is routed again after a release that is not listed.
    RerouteWithoutRelease,
    /// A device signs a new HTLC however old its tip is.
    NoTipAge,
    /// A voter removes a circuit although its view has the preimage.
    IgnoredLedgerClaim,
    /// A preimage is forgotten while the incoming HTLC is unresolved.
    NoPreimageRetention,
}

/// One atomic transition. `voter` is an index into the current state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// An honest voter votes. The last vote of a quorum certifies the step, which no voter learns.
    Vote { voter: usize, step: Step },
    /// An honest voter states that a step is valid.
    Check { voter: usize, step: Step },
    /// An empty step supersedes an uncertified offer.
    SupersedeOffer,
    /// An honest device states that the forward passes its sign checks, and signs it.
    Sign { voter: usize, offer_id: usize },
    /// A commitment of the incoming channel confirms.
    CloseIncoming(Output),
    /// A commitment of the outgoing channel confirms.
    CloseOutgoing([Output; 2]),
    /// A spend of the incoming HTLC confirms.
    SpendIncoming(Output),
    /// A spend of a forward confirms.
    SpendOutgoing { offer_id: usize, result: Output },
    /// A contest delay passes after the peer's claim, which every voter sees but those in the bit
    /// mask `stalled_voters`.
    PassContestDelay { stalled_voters: u32 },
    /// The ledger reaches the next deadline.
    AdvanceTime,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl stateright::Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.honest_voter_count)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // No voter refuses such a step, so the adversary gains nothing from an early vote on it.
        let mut proposals = state.proposals.into_iter().flatten();
        if let Some(step) = proposals.find(|step| !step.reads_other_channel()) {
            return actions
                .extend((0..state.voters.len()).map(|voter| Action::Vote { voter, step }));
        }
        self.list_voter_actions(state, actions);
        self.list_ledger_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Vote { voter, step } => self.record_vote(&mut next, voter, step)?,
            Action::Check { voter, step } => self.record_check(&mut next, voter, step)?,
            Action::SupersedeOffer => next.drop_proposal(OUTGOING),
            Action::Sign { offer_id, .. } => next.is_signed[offer_id] = true,
            Action::CloseIncoming(output) | Action::SpendIncoming(output) => {
                next.incoming_output = Some(output);
            }
            Action::CloseOutgoing(outputs) => next.outgoing_outputs = Some(outputs),
            Action::SpendOutgoing { offer_id, result } => {
                next.outgoing_outputs.as_mut()?[offer_id] = result
            }
            Action::PassContestDelay { stalled_voters } => next.pass_contest_delay(stalled_voters),
            Action::AdvanceTime => next.time += 1,
        }
        next.voters.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_LOSS, |_, state: &State| {
                state.count_paid_forwards() <= usize::from(!state.is_incoming_lost())
            }),
            Property::sometimes(
                "the last ticket is paid off the ledger",
                |config: &Self, state: &State| {
                    state.get_forwards()[config.offer_id_count - 1] == Forward::PreimageForgotten
                        && state.get_incoming() == IncomingHtlc::Fulfilled
                },
            ),
        ];
        if self.has_timeouts {
            properties.extend([
                Property::sometimes(
                    "both HTLCs are claimed on the ledger",
                    |_, state: &State| {
                        state.incoming_output == Some(Output::Claimed)
                            && state.has_outgoing(Output::Claimed)
                    },
                ),
                Property::sometimes("a timeout is failed back", |_, state: &State| {
                    state.get_incoming() == IncomingHtlc::Failed
                        && state.has_outgoing(Output::TimedOut)
                }),
                Property::sometimes("both HTLCs time out", |_, state: &State| {
                    state.incoming_output == Some(Output::TimedOut)
                        && state.has_outgoing(Output::TimedOut)
                }),
            ]);
        }
        properties
    }
}
