//! Bounds the memory that a node can fill with uncertified steps and with large states, over all slots.
//!
//! Each voter counts for itself, and above its budget answers "not yet" before it locks on a step.
//! No voter so prefers another step, and the same step is certified once there is room.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{
    Limits, Missing, Operation, PAYMENT_SLOT, Refusal, SignedStep, Slot, SlotState, Step,
    StepProposal, ValidationContext, check_funding, count_encoded_bytes,
};

/// The budget for each of `max_slot_count` slots, so that an amendment can raise it.
const BUDGET_BYTES_PER_SLOT: usize = 256;

/// The smallest budget.
const MIN_BUDGET_BYTES: usize = 64 << 20;

/// The lists of a state that do not count, because `max_slot_count` bounds them with the rest of it.
const UNCOUNTED_LIST_BYTES: usize = 2 << 10;

/// The step and the lists that a funded channel may have above the budget: about 80 HTLCs.
const ORDINARY_BYTES: usize = 32 << 10;

/// An HTLC with the peer's signatures on two commitments.
const HTLC_BYTES: usize = 320;

/// A recorded preimage or a fulfilled offer id. An HTLC without a removal counts one already, so a
/// settlement adds nothing.
const FULFILLMENT_BYTES: usize = 64;

/// A request for fee outputs, with its entries in the voter's index.
const BUDGET_BYTES: usize = 512;

/// What counts against one voter's budget.
#[derive(Debug, Default)]
pub(crate) struct MemoryUsage {
    /// Pending steps, preimages and the lists in states.
    records: ByteCounts,
    proposals: ByteCounts,
}

#[derive(Debug, Default)]
struct ByteCounts {
    slot_bytes: BTreeMap<Slot, usize>,
    total_bytes: usize,
}

impl Limits {
    /// Returns the total of pending steps and of the lists in states, above which a voter votes only
    /// on the ordinary steps of funded channels.
    pub fn get_memory_budget_bytes(&self) -> usize {
        let budget_bytes = BUDGET_BYTES_PER_SLOT.saturating_mul(self.max_slot_count as usize);
        budget_bytes.max(MIN_BUDGET_BYTES)
    }
}

impl ByteCounts {
    fn set_slot_bytes(&mut self, slot: Slot, size_bytes: usize) {
        let previous_bytes = match size_bytes {
            0 => self.slot_bytes.remove(&slot),
            _ => self.slot_bytes.insert(slot, size_bytes),
        };
        self.total_bytes = self.total_bytes + size_bytes - previous_bytes.unwrap_or(0);
    }
}

impl MemoryUsage {
    /// Counts `pending`, `proposal`, the recorded preimages and the largest of `states` for `slot`,
    /// instead of what it counted before.
    pub fn update_slot<'a>(
        &mut self,
        slot: Slot,
        pending: &[Arc<SignedStep>],
        proposal: Option<&Arc<StepProposal>>,
        preimage_count: usize,
        states: impl IntoIterator<Item = &'a SlotState>,
    ) {
        let list_bytes = states.into_iter().map(estimate_list_bytes).max();
        let list_bytes = list_bytes.unwrap_or(0) + FULFILLMENT_BYTES * preimage_count;
        let size_bytes = (pending.iter().map(count_encoded_bytes)).sum::<usize>()
            + list_bytes.saturating_sub(UNCOUNTED_LIST_BYTES);
        self.records.set_slot_bytes(slot, size_bytes);
        (self.proposals).set_slot_bytes(slot, proposal.map_or(0, count_encoded_bytes));
    }

    /// Tells whether `slot` adds to the usage.
    pub fn is_counted(&self, slot: Slot) -> bool {
        self.records.slot_bytes.contains_key(&slot)
    }

    /// Leaves out the proposals, or they would block the votes whose certificates delete them.
    pub fn is_above_budget(&self, limits: &Limits) -> bool {
        self.records.total_bytes > limits.get_memory_budget_bytes()
    }

    /// Tells whether the usage with all stored proposals is within the budget.
    pub fn admits_proposal(&self, limits: &Limits) -> bool {
        self.records.total_bytes + self.proposals.total_bytes <= limits.get_memory_budget_bytes()
    }
}

/// Decides on `step`, from `parent` to `state`, while the usage is above the budget. Slots without
/// a funding output cost a hostile node nothing, so only funded channels and the tables can grow.
pub(crate) fn check_step_above_budget(
    step: &Step,
    parent: Option<&SlotState>,
    state: &SlotState,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let max_bytes = ORDINARY_BYTES.max(parent.map_or(0, estimate_list_bytes));
    let is_admitted = match &state.channel {
        None => [
            PAYMENT_SLOT,
            validation_context.settings.limits.allowance_slot,
        ]
        .contains(&state.slot),
        Some(_) if is_offer_id_cleanup(step, parent, state) => true,
        Some(channel) => {
            check_funding(channel, validation_context).is_ok()
                && estimate_list_bytes(state).max(count_encoded_bytes(step)) <= max_bytes
        }
    };
    is_admitted.then_some(()).ok_or(Missing::Capacity.into())
}

/// Tells whether `step` only takes a channel's ownership or cancels offer ids, within sizes that
/// `max_slot_count` bounds. A closed or unfunded channel needs such steps too.
fn is_offer_id_cleanup(step: &Step, parent: Option<&SlotState>, state: &SlotState) -> bool {
    let max_list_bytes = UNCOUNTED_LIST_BYTES.max(parent.map_or(0, estimate_list_bytes));
    (step.operations.iter()).all(|operation| {
        matches!(
            operation,
            Operation::RaiseOfferIdFloor(_) | Operation::CancelOfferId(_)
        )
    }) && count_encoded_bytes(step) <= UNCOUNTED_LIST_BYTES
        && estimate_list_bytes(state) <= max_list_bytes
}

/// Returns the approximate size of the lists in the channel of `state`.
fn estimate_list_bytes(state: &SlotState) -> usize {
    let Some(channel) = &state.channel else {
        return 0;
    };
    let offer_ids = &channel.offer_ids;
    let unremoved = channel.htlcs.iter().filter(|live| live.removal.is_none());
    HTLC_BYTES * (channel.htlcs.len() + channel.replaced_htlcs.len())
        + FULFILLMENT_BYTES * (unremoved.count() + offer_ids.fulfilled.len())
        + BUDGET_BYTES * state.budgets.len()
        + size_of_val(&offer_ids.used[..])
        + size_of_val(&offer_ids.released[..])
        + (channel.funding_terms.as_ref()).map_or(0, |terms| size_of_val(&terms.inputs[..]))
}
