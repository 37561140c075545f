//! The journaled operations that the history has not applied, by slot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use crate::batch::{HistoryChange, HistoryOperation};

#[derive(Default)]
pub(crate) struct SlotOperations {
    operations: BTreeMap<u32, Vec<HistoryOperation>>,
    /// The slots with another operation than an append. It can reveal a gap, so it must not wait long.
    urgent_slots: BTreeSet<u32>,
    operation_count: usize,
}

impl SlotOperations {
    pub fn len(&self) -> usize {
        self.operation_count
    }

    pub fn list_slots(&self) -> Vec<u32> {
        self.operations.keys().copied().collect()
    }

    pub fn list_urgent_slots(&self) -> Vec<u32> {
        self.urgent_slots.iter().copied().collect()
    }

    /// Removes the operations of `slots`. Each slot's keep their order.
    pub fn take_range(&mut self, slots: impl RangeBounds<u32> + Clone) -> Vec<HistoryOperation> {
        (self.urgent_slots.extract_if(slots.clone(), |_| true)).for_each(drop);
        let taken = self.operations.extract_if(slots, |_, _| true);
        let taken = Vec::from_iter(taken.flat_map(|(_, operations)| operations));
        self.operation_count -= taken.len();
        taken
    }

    /// [`Self::take_range`] for each of `slots`.
    pub fn take_slots(&mut self, slots: impl IntoIterator<Item = u32>) -> Vec<HistoryOperation> {
        (slots.into_iter())
            .flat_map(|slot| self.take_range(slot..=slot))
            .collect()
    }
}

impl Extend<HistoryOperation> for SlotOperations {
    fn extend<I: IntoIterator<Item = HistoryOperation>>(&mut self, operations: I) {
        for operation in operations {
            if !matches!(operation.change, HistoryChange::Append { .. }) {
                self.urgent_slots.insert(operation.slot);
            }
            let queued = self.operations.entry(operation.slot);
            queued
                .or_insert_with(|| Vec::with_capacity(2))
                .push(operation);
            self.operation_count += 1;
        }
    }
}
