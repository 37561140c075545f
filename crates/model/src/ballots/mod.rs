//! Model of one channel's merged steps, decisions, close ballots, restarts and recovery.
//!
//! As in the two-step model, the coordinators, the peer and the Byzantine voters have no state, and
//! may hide every certificate. Voters enter ballots at any time; [`crate::timeouts`] models the
//! timers. `journal/ballot-model.md` lists the abstractions, why each is sound, and the results.

mod channel;
mod config;
mod coordinator;
mod properties;
mod record;
mod recovery;
mod state;
mod transitions;

pub use channel::{Operation, PeerUpdate};
pub use config::{Config, Mutation};
pub use properties::{CERTIFIED_FACTS, NO_FAIL_BACK_OF_PAID_FORWARD};
pub use state::State;
pub use transitions::Action;

use channel::StepTree;

/// A [`Config`] with the tree of its steps.
pub struct BallotModel {
    config: Config,
    tree: StepTree,
}

impl BallotModel {
    /// Enumerates the steps of `config`.
    pub fn new(config: Config) -> Self {
        // A voter that has lost its disk would be counted twice in a quorum of promises.
        assert!(
            config.epoch_count == 0 || config.rollback_voter_count == 0,
            "expected no rollback with epochs"
        );
        let tree = StepTree::new(&config);
        Self { config, tree }
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.config.mutation == Some(mutation)
    }
}

impl stateright::Model for BallotModel {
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

    fn format_action(&self, action: &Action) -> String {
        match *action {
            Action::VoteStep { step, .. }
            | Action::AdoptStep { step, .. }
            | Action::Install { step, .. } => {
                format!("{action:?} {:?}", self.tree.get_step(step).operations)
            }
            Action::VoteClose { version, .. }
            | Action::Prepare { version, .. }
            | Action::Commit { version, .. }
            | Action::ApprovePlan { version, .. }
            | Action::Pin { version, .. }
            | Action::SignPlan { version, .. } => {
                format!("{action:?} {:?}", self.tree.get_commitment(version))
            }
            _ => format!("{action:?}"),
        }
    }
}
