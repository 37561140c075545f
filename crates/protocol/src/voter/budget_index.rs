//! Finds the requests that name a fee output, and the slots whose budgets pay for a channel.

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
    source_slots: BTreeSet<(Slot, Slot)>,
}

#[derive(Debug, Default, PartialEq)]
struct SlotEntries {
    certified_outpoints: Vec<OutPoint>,
    pending_outpoints: Vec<OutPoint>,
    outgoing_slots: Vec<Slot>,
}

impl SlotEntries {
    fn iter_outpoints(&self) -> impl Iterator<Item = OutPoint> {
        (self
            .certified_outpoints
            .iter()
            .chain(&self.pending_outpoints))
        .copied()
    }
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
        let mut entries = self.remove_slot(slot);
        if let Some(state) = certified {
            let outputs = state.budgets.iter().flat_map(|budget| &budget.outputs);
            entries.certified_outpoints = outputs.map(|output| output.outpoint).collect();
            entries.outgoing_slots = (state.budgets.iter())
                .filter(|budget| budget.is_admitted)
                .filter_map(|budget| Some(budget.get_route()?.slot))
                .collect();
        }
        entries.pending_outpoints = (pending.iter().flat_map(|signed| &signed.step.operations))
            .flat_map(|operation| match operation {
                Operation::RequestBudget(request) => &request.outputs[..],
                _ => &[],
            })
            .map(|output| output.outpoint)
            .collect();
        for outpoint in entries.iter_outpoints() {
            *self.output_counts.entry((outpoint, slot)).or_default() += 1;
        }
        (self.source_slots).extend(entries.outgoing_slots.iter().map(|&paid| (paid, slot)));
        if entries != SlotEntries::default() {
            self.slots.insert(slot, entries);
        }
    }

    fn remove_slot(&mut self, slot: Slot) -> SlotEntries {
        let entries = self.slots.remove(&slot).unwrap_or_default();
        for outpoint in entries.iter_outpoints() {
            self.output_counts.remove(&(outpoint, slot));
        }
        for &paid in &entries.outgoing_slots {
            self.source_slots.remove(&(paid, slot));
        }
        entries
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
    pub fn list_source_slots(&self, paid_slot: Slot) -> Vec<Slot> {
        let pairs = (self.source_slots).range((paid_slot, 0)..=(paid_slot, Slot::MAX));
        pairs.map(|&(_, slot)| slot).collect()
    }
}
