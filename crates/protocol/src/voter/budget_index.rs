//! Finds the requests that name a fee output, and the slots whose budgets pay for a channel.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;

use crate::{Operation, SignedStep, Slot, SlotState};

/// Covers a voter's certified, archived and pending states.
#[derive(Debug, Default)]
pub(super) struct BudgetIndex {
    slots: BTreeMap<Slot, SlotEntries>,
    /// How often the requests of each slot name each output.
    output_counts: BTreeMap<(OutPoint, Slot), u32>,
    /// Each outgoing channel, with each slot that has an admitted budget for it.
    incoming_slots: BTreeSet<(Slot, Slot)>,
}

#[derive(Debug, Default, PartialEq)]
struct SlotEntries {
    certified_outpoints: Vec<OutPoint>,
    pending_outpoints: Vec<OutPoint>,
    outgoing_slots: Vec<Slot>,
}

impl BudgetIndex {
    /// Replaces the entries of `slot`. Those of its certified state stay if `certified` is `None`,
    /// because that state is then archived.
    pub fn update_slot(
        &mut self,
        slot: Slot,
        certified: Option<&SlotState>,
        pending: &[Arc<SignedStep>],
    ) {
        let mut entries = self.slots.remove(&slot).unwrap_or_default();
        if let Some(state) = certified {
            let outputs = state.budgets.iter().flat_map(|budget| &budget.outputs);
            let outpoints = outputs.map(|output| output.outpoint).collect();
            self.replace_outpoints(slot, &mut entries.certified_outpoints, outpoints);
            let outgoing_slots: Vec<_> = (state.budgets.iter())
                .filter(|budget| budget.is_admitted)
                .filter_map(|budget| Some(budget.get_circuit()?.slot))
                .collect();
            if outgoing_slots != entries.outgoing_slots {
                for paid in entries
                    .outgoing_slots
                    .iter()
                    .filter(|paid| !outgoing_slots.contains(paid))
                {
                    self.incoming_slots.remove(&(*paid, slot));
                }
                let added =
                    (outgoing_slots.iter()).filter(|paid| !entries.outgoing_slots.contains(paid));
                self.incoming_slots.extend(added.map(|&paid| (paid, slot)));
                entries.outgoing_slots = outgoing_slots;
            }
        }
        let outpoints = (pending.iter().flat_map(|signed| &signed.step.operations))
            .flat_map(|operation| match operation {
                Operation::RequestBudget(request) => &request.outputs[..],
                _ => &[],
            })
            .map(|output| output.outpoint)
            .collect();
        self.replace_outpoints(slot, &mut entries.pending_outpoints, outpoints);
        if entries != SlotEntries::default() {
            self.slots.insert(slot, entries);
        }
    }

    /// Replaces the list `current` of `slot`. A step changes few requests, so the counts of the common
    /// prefix and suffix stay.
    fn replace_outpoints(&mut self, slot: Slot, current: &mut Vec<OutPoint>, next: Vec<OutPoint>) {
        let is_equal = |(first, second): &(&OutPoint, &OutPoint)| first == second;
        let prefix_length = current.iter().zip(&next).take_while(is_equal).count();
        let (removed, added) = (&current[prefix_length..], &next[prefix_length..]);
        let suffix_length = (removed.iter().rev().zip(added.iter().rev()))
            .take_while(is_equal)
            .count();
        for &outpoint in &added[..added.len() - suffix_length] {
            *self.output_counts.entry((outpoint, slot)).or_default() += 1;
        }
        for &outpoint in &removed[..removed.len() - suffix_length] {
            if let Entry::Occupied(mut count) = self.output_counts.entry((outpoint, slot)) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
        *current = next;
    }

    /// Tells whether any request names `outpoint`.
    pub fn has_output(&self, outpoint: OutPoint) -> bool {
        let mut entries = (self.output_counts).range((outpoint, 0)..=(outpoint, Slot::MAX));
        entries.next().is_some()
    }

    /// Yields the slots whose requests name `outpoint`, apart from one request of `own_slot`.
    pub fn iter_other_slots(
        &self,
        outpoint: OutPoint,
        own_slot: Slot,
    ) -> impl Iterator<Item = Slot> {
        (self
            .output_counts
            .range((outpoint, 0)..=(outpoint, Slot::MAX)))
        .filter(move |&(&(_, slot), &count)| slot != own_slot || count > 1)
        .map(|(&(_, slot), _)| slot)
    }

    /// Lists the slots with an admitted outgoing budget for the channel of `paid_slot`.
    pub fn list_incoming_slots(&self, paid_slot: Slot) -> Vec<Slot> {
        let pairs = (self.incoming_slots).range((paid_slot, 0)..=(paid_slot, Slot::MAX));
        pairs.map(|&(_, slot)| slot).collect()
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::Txid;
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn counts_follow_each_replacement_of_a_list() {
        let lists: [&[u32]; 7] = [
            &[],
            &[1],
            &[1, 1],
            &[1, 2, 3],
            &[1, 3],
            &[2, 3, 1],
            &[3, 1, 3],
        ];
        let build_outpoint = |vout: &u32| OutPoint::new(Txid::all_zeros(), *vout);
        let (mut index, mut current) = (BudgetIndex::default(), Vec::new());
        for list in lists
            .iter()
            .flat_map(|first| lists.iter().flat_map(move |second| [first, second]))
        {
            index.replace_outpoints(7, &mut current, list.iter().map(build_outpoint).collect());
            let mut expected = BTreeMap::new();
            for vout in *list {
                *expected.entry((build_outpoint(vout), 7)).or_default() += 1;
            }
            assert_eq!(index.output_counts, expected);
        }
    }
}
