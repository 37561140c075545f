//! The history of one channel on two hosts.
//!
//! Step 2i+1 fulfills HTLC i, and step 2i+2 removes it. The active process streams each step's note
//! and each batch of its history, and the two streams are independent. A takeover drops what is in flight.
//! The model omits the entries of blocks, failed HTLCs and a standby's loss of unsynced notes.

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
    /// A step waits only for the previous one, also if this host lacks the note of that.
    NoWaitAfterOutdatedNote,
    /// A note has only the HTLCs that the step's parent shows as fulfilled.
    NoteFromParentState,
    /// An entry leaves the notes once the active host's own history has it.
    NoWaitForStandbyHistory,
    /// A merge takes only the entries in the other host's history.
    MergeWithoutNotes,
}

/// Sets of entries are masks of HTLC indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    note_step: u8,
    note_mask: u8,
    history_mask: u8,
}

/// The voters' step count, both disks, and the active process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    certified_step: u8,
    /// The active host's disk, and the standby's.
    disks: [Disk; 2],
    /// The entries for the next note.
    note_mask: u8,
    /// The entries that the active process has committed or queued.
    recorded_mask: u8,
    notes_in_flight: VecDeque<(u8, u8)>,
    /// Whether the logged step has replaced a note that is older than its parent.
    has_replaced_outdated_note: bool,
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
        self.note_mask |= list_fulfilled(self.certified_step);
        self.recorded_mask |= self.note_mask & list_removed(self.certified_step);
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
            own.note_step < step && step <= 2 * self.htlc_count,
            &|next| {
                next.has_replaced_outdated_note = own.note_step + 1 < step;
                let is_waiting =
                    state.is_attached && !has_mutation(Mutation::NoWaitForStandbyHistory);
                next.note_mask &= !if is_waiting { other } else { own }.history_mask;
                if !has_mutation(Mutation::NoteFromParentState) {
                    next.note_mask |= list_fulfilled(step);
                }
                (next.disks[0].note_step, next.disks[0].note_mask) = (step, next.note_mask);
                (next.notes_in_flight).extend(state.is_attached.then_some((step, next.note_mask)));
            },
        );
        let waits_for_itself =
            state.has_replaced_outdated_note && !has_mutation(Mutation::NoWaitAfterOutdatedNote);
        let has_previous_step = (state.notes_in_flight.iter())
            .all(|note| note.0 == step && !waits_for_itself)
            || has_mutation(Mutation::NoWaitForPreviousStep);
        add_action(
            "certify",
            own.note_step == step && has_previous_step,
            &|next| {
                next.certified_step = step;
                next.adopt_state();
            },
        );
        add_action("deliver a note", true, &|next| {
            if let Some(note) = next.notes_in_flight.pop_front() {
                (next.disks[1].note_step, next.disks[1].note_mask) = note;
            }
        });
        add_action("commit", true, &|next| {
            next.disks[0].history_mask = state.recorded_mask
        });
        add_action("deliver a batch", state.is_attached, &|next| {
            next.disks[1].history_mask = own.history_mask
        });
        add_action("detach", true, &|next| {
            (next.is_attached, next.notes_in_flight) = (false, VecDeque::new())
        });
        add_action("merge and attach", !state.is_attached, &|next| {
            next.recorded_mask |= other.history_mask;
            if !has_mutation(Mutation::MergeWithoutNotes) {
                next.recorded_mask |= other.note_mask & list_removed(state.certified_step);
            }
            next.disks[0].history_mask = next.recorded_mask;
            (next.disks[1], next.is_attached) = (next.disks[0], true);
            next.has_detached_takeover = false;
        });
        for host in 0..2 {
            add_action("start", state.start_count < self.start_count, &|next| {
                next.disks.swap(0, host);
                next.has_detached_takeover |= host == 1 && !state.is_attached;
                (next.is_attached, next.notes_in_flight) = (false, VecDeque::new());
                next.start_count += 1;
                next.note_mask = next.disks[0].note_mask;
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
