//! Exhaustive [Stateright](stateright) models of one channel. The crate's root models separate hold
//! and revoke steps, the plain close and Restart. [`ballots`] adds merged steps, close ballots and
//! recovery, [`timeouts`] the ballots' timers, and [`decisions`] the rounds after a failover.
//! [`forwards`] has two channels and the ledger, [`inbound_payments`] a received payment, and [`rotation`] two rosters.
//! [`budgets`] has the fee outputs, and [`rebalancing`] the daily limit. [`data_log`] and [`standby_history`] have the data of two hosts.
//!
//! The models are a specification: they share no code with the voter. The coordinator, the peer and the
//! Byzantine voters have no state. They sign every request, cast every vote, contribute every share
//! and deliver messages in any order, so each enabled [`Action`] is a request to one honest voter.
//! `journal/quorum-rule.md` lists the abstractions, why each is sound, and the results.

pub mod ballots;
pub mod budgets;
pub mod data_log;
pub mod decisions;
pub mod forwards;
pub mod inbound_payments;
pub mod rebalancing;
pub mod rotation;
pub mod rotation_votes;
pub mod standby_history;
pub mod timeouts;

mod config;
mod properties;
mod proposal;
mod state;
mod transitions;

pub use config::{Config, Mutation, OutputPath, Rollback};
pub use properties::{BROADCASTABLE_STATE, NO_SECRET_WITH_SIGNATURE, ONE_SESSION_PER_BASE_NONCE};
pub use proposal::Proposal;
pub use state::State;
pub use transitions::{Action, Role};

impl stateright::Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        transitions::list_actions(self, state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let next_state = transitions::apply_action(self, state, action);
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<stateright::Property<Self>> {
        properties::list_properties()
    }
}
