//! Model of the promises, acceptances and votes at one sequence number, with two conflicting steps.
//!
//! There are M <= 3K-2 voters. K-1 of them sign everything, so K honest ones complete an update
//! quorum, and M-2K+2 a quorum of promises. Every
//! message that was ever signed can arrive at any time. The node is hostile, or a series of honest
//! processes that crash at any point. `journal/step-decisions.md` has the results.

pub(crate) mod acceptor;
mod state;

use stateright::Property;

pub use state::State;
use state::{OWNER_STEP, STEPS};

/// At most one step of a sequence number has a quorum of votes.
pub const ONE_CERTIFICATE: &str = "at most one step of a sequence number is certified";
/// Revocations, the rank in a ballot and the rules for a fail-back rely on it.
pub const LOCK_RETENTION: &str = "every voter of a certified step stays locked on it";
/// Only one honest process proposes at the next sequence number without a decision.
pub const ONE_OWNER: &str = "at most one process owns the next sequence number";
/// The last honest process, and a new one, certify a step while the Byzantine voters are silent.
pub const PROGRESS: &str = "the honest voters alone certify a step";

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// 3K-2-M, at most K-1.
    pub missing_witness_count: usize,
    /// The epochs after the owner's, at most 3.
    pub epoch_count: u8,
    /// Whether the node signs everything.
    pub is_node_hostile: bool,
    /// Whether voters restart with intact disks, and lock on any signed step that is reported. To adopt
    /// a reported proposal is an [`Action::Accept`] whose signature is lost.
    pub has_restarts: bool,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mutation {
    /// A voter that has promised still votes without a decision.
    VoteAfterPromise,
    /// A voter accepts a proposal of an epoch below its promise.
    AcceptBelowPromise,
    /// The promises in a proposal may list another step.
    UncheckedPromises,
    /// A promise lists the pending steps although the voter has stored a proposal.
    PromiseIgnoresProposal,
    /// A proposal of any epoch replaces the stored one.
    StoreAnyEpoch,
    /// An acceptance drops the other pending steps.
    UnlockAtAcceptance,
    /// A quorum of promises counts as a decision.
    NoAcceptRound,
    /// A decision drops no pending step.
    NoUnlock,
    /// A voter stores no proposal below its promise.
    NoRelay,
    /// The node's signature on a proposal is also valid on a pending step.
    SharedSignatureTag,
    /// A process that is not the owner proposes without a decision.
    TwoOwners,
    /// A process owns the next sequence number although a promise listed its step.
    OwnerAfterListedStep,
    /// M-K promises justify a proposal.
    SmallerPromiseQuorum,
}

/// One atomic transition. `voter` is an index into the current state, which each transition sorts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `PromiseStep`.
    Promise { voter: usize, epoch: u8 },
    /// An honest process signs its one proposal, which may reach only Byzantine voters.
    SignProposal { epoch: u8, step: u8 },
    /// `AcceptStep`.
    Accept { voter: usize, epoch: u8, step: u8 },
    /// `Propose`.
    Vote {
        voter: usize,
        step: u8,
        has_decision: bool,
    },
    /// Restarts, and adopts a step from a report.
    AdoptStep { voter: usize, step: u8 },
}

impl Config {
    /// Whether the node signs `step` for `Propose` without a decision.
    fn is_signed_directly(&self, step: u8) -> bool {
        self.is_node_hostile || step == OWNER_STEP || self.mutation == Some(Mutation::TwoOwners)
    }

    fn list_step_actions(&self, state: &State, voter: usize, step: u8, actions: &mut Vec<Action>) {
        for epoch in
            (1..=self.epoch_count).filter(|&epoch| state.signatures.is_justified(epoch, step))
        {
            match state.proposed[usize::from(epoch)] {
                None if !self.is_node_hostile => actions.push(Action::SignProposal { epoch, step }),
                Some(proposed) if proposed != step => {}
                _ => actions.push(Action::Accept { voter, epoch, step }),
            }
        }
        let (is_signed, is_decided) = (
            self.is_signed_directly(step),
            state.signatures.is_decided(step),
        );
        for (is_enabled, has_decision) in [(is_signed, false), (is_decided, true)] {
            actions.extend(is_enabled.then_some(Action::Vote {
                voter,
                step,
                has_decision,
            }));
        }
        let is_replayable = self.mutation == Some(Mutation::SharedSignatureTag)
            && state.proposed.contains(&Some(step));
        if self.has_restarts && (is_signed || is_decided || is_replayable) {
            actions.push(Action::AdoptStep { voter, step });
        }
    }
}

impl stateright::Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for voter in state.list_distinct_voters() {
            actions.extend((1..=self.epoch_count).map(|epoch| Action::Promise { voter, epoch }));
            for step in STEPS {
                self.list_step_actions(state, voter, step, actions);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let next_state = state.apply_action(self, action);
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CERTIFICATE, |config, state: &State| {
                !STEPS.iter().all(|&step| state.is_certified(config, step))
            }),
            Property::always(LOCK_RETENTION, |config, state: &State| {
                (STEPS.iter())
                    .all(|&step| !state.is_certified(config, step) || !state.has_dropped_lock(step))
            }),
            Property::always(ONE_OWNER, |config: &Self, state: &State| {
                config.is_node_hostile || state.count_owners(config) <= 1
            }),
            Property::always(PROGRESS, |config: &Self, state: &State| {
                let last_epoch = config.epoch_count;
                config.is_node_hostile
                    || (state.can_certify(last_epoch) && state.can_certify(last_epoch + 1))
            }),
            Property::sometimes(
                "a step is certified after a lock on another is dropped",
                |config, state: &State| {
                    state.is_certified(config, 1) && state.has_dropped_lock(OWNER_STEP)
                },
            ),
        ]
    }
}
