//! Certified steps that are stored in place of the states that they produce.
//!
//! A step with its certificate is a third of a typical state, and a channel's steps come in bursts.
//! So a slot's state is written once for many steps, which are deleted in the same commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Voter;
use super::records::{RecordError, RecordKey, Records};
use crate::{Certificate, CertifiedState, Operation, RuleSet, Slot, StateSource, Step};

/// A slot's state is written once the voter has logged this many steps since that slot's oldest.
/// It bounds the replay after a crash.
const MAX_STEP_AGE: u64 = 8192;

/// A slot's state is also written once it has this many stored steps, whose replay is slow if the
/// state has many HTLCs.
const MAX_SLOT_STEP_COUNT: u64 = 64;

/// A step that follows its slot's stored state, or another stored step.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredStep {
    /// The certificate, with the step's header.
    pub certificate: Arc<Certificate>,
    /// The step's operations.
    pub operations: Vec<Operation>,
}

/// Which steps are stored.
#[derive(Default)]
pub(super) struct StepLog {
    sequences: BTreeMap<Slot, Range<u64>>,
    /// Slots by the value of `logged_count` at their oldest stored step.
    queue: VecDeque<(u64, Slot)>,
    logged_count: u64,
    /// The slots to which [`MAX_STEP_AGE`] does not apply.
    large_slots: BTreeSet<Slot>,
    /// The steps for the next commit.
    pub new_steps: Vec<StoredStep>,
}

impl StepLog {
    /// Notes that step `sequence` of `slot` is stored, and returns the slots whose states are due.
    /// A state whose `checkpoint_interval` exceeds [`MAX_SLOT_STEP_COUNT`] is due only by that.
    pub fn register_step(
        &mut self,
        slot: Slot,
        sequence: u64,
        checkpoint_interval: u64,
    ) -> impl Iterator<Item = Slot> + use<> {
        self.logged_count += 1;
        let sequences = self.sequences.entry(slot).or_insert_with(|| {
            self.queue.push_back((self.logged_count, slot));
            sequence..sequence
        });
        sequences.end = sequence + 1;
        let is_full =
            sequences.end - sequences.start >= MAX_SLOT_STEP_COUNT.max(checkpoint_interval);
        match checkpoint_interval > MAX_SLOT_STEP_COUNT {
            true => self.large_slots.insert(slot),
            false => self.large_slots.remove(&slot),
        };
        let oldest = self
            .queue
            .pop_front_if(|(count, _)| *count + MAX_STEP_AGE <= self.logged_count)
            .map(|(_, oldest)| oldest)
            .filter(|oldest| {
                self.sequences.contains_key(oldest) && !self.large_slots.contains(oldest)
            });
        oldest.into_iter().chain(is_full.then_some(slot))
    }

    pub fn has_steps(&self, slot: Slot) -> bool {
        self.sequences.contains_key(&slot)
    }

    /// Forgets the steps of `slot`, whose state is being written, and returns their keys.
    pub fn take_step_keys(&mut self, slot: Slot) -> impl Iterator<Item = RecordKey> + use<> {
        let sequences = self.sequences.remove(&slot).unwrap_or_default();
        sequences.map(move |sequence| RecordKey::Step(slot, sequence.to_be_bytes()))
    }
}

impl Records {
    pub(super) fn checkpoint_states(&mut self) {
        let slots = self.step_log.sequences.keys();
        (self.dirty_keys).extend(slots.map(|slot| RecordKey::Certified(*slot)));
    }
}

impl Voter {
    /// Makes the next [`Voter::take_writes`] replace all stored steps with states.
    pub fn checkpoint_states(&self) {
        self.records.lock().checkpoint_states();
    }

    /// Applies a stored step to its slot's state, unless that is later. The header's digest shows
    /// that the result is the certified state.
    pub(super) fn replay_step(&self, stored: StoredStep) -> Result<(), RecordError> {
        let header = stored.certificate.header;
        let (slot, sequence) = (header.slot, header.sequence);
        if sequence < self.records.lock().count_steps(slot) {
            return Ok(());
        }
        let step = Step {
            header,
            operations: stored.operations,
        };
        let transition = self
            .compute_transition_under(&step, self.get_certified(slot).as_deref(), RuleSet::STORED)
            .map_err(|refusal| RecordError::Replay {
                slot,
                sequence,
                refusal: Box::new(refusal),
            })?;
        let interval = transition.state.get_checkpoint_interval();
        let mut records = self.records.lock();
        records.load_state(Arc::new(CertifiedState {
            certificate: Arc::unwrap_or_clone(stored.certificate),
            state: transition.state,
        }));
        let due_slots = records.step_log.register_step(slot, sequence, interval);
        records
            .dirty_keys
            .extend(due_slots.map(RecordKey::Certified));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_is_due_by_the_age_of_its_oldest_step() {
        let mut log = StepLog::default();
        for slot in 0..MAX_STEP_AGE as Slot {
            assert_eq!(log.register_step(slot, 5, 1).next(), None);
        }
        assert_eq!(Vec::from_iter(log.register_step(0, 6, 1)), [0]);
        let expected = [5u64, 6].map(|sequence| RecordKey::Step(0, sequence.to_be_bytes()));
        assert_eq!(Vec::from_iter(log.take_step_keys(0)), expected);
        // A state that was written meanwhile is not due again.
        assert_eq!(log.take_step_keys(1).count(), 1);
        assert_eq!(log.register_step(0, 7, 1).next(), None);
    }

    #[test]
    fn large_state_is_due_only_by_its_checkpoint_interval() {
        let (mut log, interval) = (StepLog::default(), 2 * MAX_STEP_AGE);
        let is_due = |sequence: &u64| log.register_step(0, *sequence, interval).count() > 0;
        assert_eq!((1..).find(is_due), Some(interval));
    }

    #[test]
    fn state_is_due_by_its_step_count() {
        let mut log = StepLog::default();
        let is_due = |sequence: &u64| log.register_step(3, *sequence, 1).eq([3]);
        assert_eq!((1..).find(is_due), Some(MAX_SLOT_STEP_COUNT));
    }
}
