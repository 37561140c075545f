//! The history of one channel on two hosts.
//!
//! Step 2i+1 fulfills HTLC i, and step 2i+2 removes it. The active process streams each step's metadata
//! and each batch of its history, and the two streams are independent. A takeover drops what is in flight.
//! The model omits the entries of blocks, failed HTLCs and a standby's loss of unsynced step metadata.

use std::collections::VecDeque;

use stateright::{Model, Property};

/// If each takeover found the standby attached, the active host has every entry, without a merge.
pub const EXACT_WHILE_ATTACHED: &str = "an attached standby misses no entry";
/// After the hosts have reconnected, the active one has every entry.
pub const EXACT_AFTER_MERGE: &str = "a merge leaves no correction";

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// At most 8.
    pub htlc_count: u8,
    /// The takeovers and restarts.
    pub start_count: u8,
    /// The rule that is changed.
    pub mutation: Option<Mutation>,
}

/// A changed rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A step does not wait until the standby has the previous one.
    NoWaitForPreviousStep,
    /// A step waits only for the previous one, also if this host lacks the step metadata of that.
    NoWaitAfterOutdatedStepMetadata,
    /// Step metadata has only the HTLCs that the step's parent shows as fulfilled.
    StepMetadataFromParentState,
    /// An entry leaves the step metadata once the active host's own history has it.
    NoWaitForStandbyHistory,
    /// A merge takes only the entries in the other host's history.
    MergeWithoutStepMetadata,
}

/// Sets of entries are masks of HTLC indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    metadata_step: u8,
    metadata_mask: u8,
    history_mask: u8,
}

/// The voters' step count, both disks, and the active process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    certified_step: u8,
    /// The active host's disk, and the standby's.
    disks: [Disk; 2],
    /// The entries for the next step metadata.
    metadata_mask: u8,
    /// The entries that the active process has committed or queued.
    recorded_mask: u8,
    metadata_in_flight: VecDeque<(u8, u8)>,
    /// Whether the logged step has replaced step metadata that is older than its parent.
    has_replaced_outdated_step_metadata: bool,
    is_attached: bool,
    start_count: u8,
    has_detached_takeover: bool,
}

/// A name and the resulting state.
pub type Action = (&'static str, State);

/// Returns the HTLCs that the state after `step` shows as fulfilled.
const fn list_fulfilled(step: u8) -> u8 {
    (step % 2) << (step / 2)
}

/// Returns the HTLCs that have left the state after `step`.
const fn list_removed(step: u8) -> u8 {
    ((1u16 << (step / 2)) - 1) as u8
}

impl State {
    fn adopt_state(&mut self) {
        self.metadata_mask |= list_fulfilled(self.certified_step);
        self.recorded_mask |= self.metadata_mask & list_removed(self.certified_step);
    }

    fn is_exact(&self) -> bool {
        self.recorded_mask == list_removed(self.certified_step)
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut add_action = |name, is_enabled: bool, change: &dyn Fn(&mut State)| {
            if is_enabled {
                let mut next = state.clone();
                change(&mut next);
                actions.push((name, next));
            }
        };
        let has_mutation = |mutation| self.mutation == Some(mutation);
        let ([own, other], step) = (state.disks, state.certified_step + 1);
        add_action(
            "log",
            own.metadata_step < step && step <= 2 * self.htlc_count,
            &|next| {
                next.has_replaced_outdated_step_metadata = own.metadata_step + 1 < step;
                let is_waiting =
                    state.is_attached && !has_mutation(Mutation::NoWaitForStandbyHistory);
                next.metadata_mask &= !if is_waiting { other } else { own }.history_mask;
                if !has_mutation(Mutation::StepMetadataFromParentState) {
                    next.metadata_mask |= list_fulfilled(step);
                }
                (next.disks[0].metadata_step, next.disks[0].metadata_mask) =
                    (step, next.metadata_mask);
                (next.metadata_in_flight)
                    .extend(state.is_attached.then_some((step, next.metadata_mask)));
            },
        );
        let waits_for_itself = state.has_replaced_outdated_step_metadata
            && !has_mutation(Mutation::NoWaitAfterOutdatedStepMetadata);
        let has_previous_step = (state.metadata_in_flight.iter())
            .all(|step_metadata| step_metadata.0 == step && !waits_for_itself)
            || has_mutation(Mutation::NoWaitForPreviousStep);
        add_action(
            "certify",
            own.metadata_step == step && has_previous_step,
            &|next| {
                next.certified_step = step;
                next.adopt_state();
            },
        );
        add_action("deliver a note", true, &|next| {
            if let Some(step_metadata) = next.metadata_in_flight.pop_front() {
                (next.disks[1].metadata_step, next.disks[1].metadata_mask) = step_metadata;
            }
        });
        add_action("commit", true, &|next| {
            next.disks[0].history_mask = state.recorded_mask
        });
        add_action("deliver a batch", state.is_attached, &|next| {
            next.disks[1].history_mask = own.history_mask
        });
        add_action("detach", true, &|next| {
            (next.is_attached, next.metadata_in_flight) = (false, VecDeque::new())
        });
        add_action("merge and attach", !state.is_attached, &|next| {
            next.recorded_mask |= other.history_mask;
            if !has_mutation(Mutation::MergeWithoutStepMetadata) {
                next.recorded_mask |= other.metadata_mask & list_removed(state.certified_step);
            }
            next.disks[0].history_mask = next.recorded_mask;
            (next.disks[1], next.is_attached) = (next.disks[0], true);
            next.has_detached_takeover = false;
        });
        for host in 0..2 {
            add_action("start", state.start_count < self.start_count, &|next| {
                next.disks.swap(0, host);
                next.has_detached_takeover |= host == 1 && !state.is_attached;
                (next.is_attached, next.metadata_in_flight) = (false, VecDeque::new());
                next.start_count += 1;
                next.metadata_mask = next.disks[0].metadata_mask;
                next.recorded_mask = next.disks[0].history_mask;
                next.adopt_state();
            });
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        (action.1 != *state).then_some(action.1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT_WHILE_ATTACHED, |_, state: &State| {
                state.has_detached_takeover || state.is_attached || state.is_exact()
            }),
            Property::always(EXACT_AFTER_MERGE, |_, state: &State| {
                !state.is_attached || state.is_exact()
            }),
            Property::sometimes("a detached takeover misses an entry", |_, state: &State| {
                !state.is_exact()
            }),
        ]
    }
}
