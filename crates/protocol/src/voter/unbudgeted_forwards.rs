//! A device's count of the forwards that it has signed without a budget.
//!
//! No table orders them, so each device counts for itself. A signature needs one honest device, and a
//! hostile node can therefore have N-K+1 times [`crate::Limits::max_unbudgeted_sat`] in flight.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, Side};

use super::Voter;
use super::records::{RecordKey, Records};
use crate::{
    Backing, LiveHtlc, Missing, Refusal, Rule, Slot, SlotState, UNBUDGETED_EXPIRY_BLOCKS,
    ValidationContext, needs_budget,
};

/// The signed forwards of one incoming channel, by the peer's id for the incoming HTLC.
pub type UnbudgetedForwards = BTreeMap<u64, UnbudgetedForward>;

/// What one incoming HTLC counts. It has one forward at a time, so that is the largest signed one.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UnbudgetedForward {
    amount_msat: u64,
    /// The expiry of the incoming HTLC.
    cltv_expiry: u32,
}

/// The forwards of all slots, with a running total, so that a signature reads no other slot's.
#[derive(Debug, Default)]
pub(super) struct UnbudgetedIndex {
    slots: BTreeMap<Slot, UnbudgetedForwards>,
    total_msat: u64,
    /// The height of the last search for expired forwards.
    pruned_height: Option<u32>,
}

impl UnbudgetedIndex {
    pub fn find_slot(&self, slot: Slot) -> Option<&UnbudgetedForwards> {
        self.slots.get(&slot)
    }

    /// Counts `forward` for the incoming HTLC `htlc_id` of `slot`, unless a larger one counts.
    pub fn insert_forward(&mut self, slot: Slot, htlc_id: u64, forward: UnbudgetedForward) {
        let forwards = self.slots.entry(slot).or_default();
        let counted_msat = (forwards.get(&htlc_id)).map_or(0, |counted| counted.amount_msat);
        if forward.amount_msat >= counted_msat {
            self.total_msat += forward.amount_msat - counted_msat;
            forwards.insert(htlc_id, forward);
        }
    }

    /// Removes the forwards of `slot` that match `has_ended`, and adds its key to `dirty_keys` if any does.
    fn remove_forwards(
        &mut self,
        slot: Slot,
        dirty_keys: &mut BTreeSet<RecordKey>,
        has_ended: impl Fn(u64, &UnbudgetedForward) -> bool,
    ) {
        let Some(forwards) = self.slots.get_mut(&slot) else {
            return;
        };
        for (_, forward) in forwards.extract_if(.., |&htlc_id, item| has_ended(htlc_id, item)) {
            self.total_msat -= forward.amount_msat;
            dirty_keys.insert(RecordKey::UnbudgetedForwards(slot));
        }
        if forwards.is_empty() {
            self.slots.remove(&slot);
        }
    }

    /// Removes the forwards that no longer count at `height`, once per height.
    fn remove_expired(&mut self, height: u32, dirty_keys: &mut BTreeSet<RecordKey>) {
        if self.pruned_height.replace(height) == Some(height) {
            return;
        }
        let is_expired = |forward: &UnbudgetedForward| {
            height >= forward.cltv_expiry.saturating_add(UNBUDGETED_EXPIRY_BLOCKS)
        };
        let slots = (self.slots.iter()).filter(|(_, forwards)| forwards.values().any(is_expired));
        for slot in Vec::from_iter(slots.map(|(&slot, _)| slot)) {
            self.remove_forwards(slot, dirty_keys, |_, forward| is_expired(forward));
        }
    }
}

impl Voter {
    /// Counts the newly offered small forwards of `state`, or refuses them all. The peer can publish a
    /// commitment that `is_signed` already, so that one is only counted.
    pub(super) fn charge_unbudgeted_forwards(
        &self,
        state: &SlotState,
        is_signed: bool,
        validation_context: &ValidationContext,
    ) -> Result<(), Refusal> {
        let limits = &validation_context.settings.limits;
        let forwards = list_unbudgeted_forwards(state, validation_context)?;
        if forwards.is_empty() {
            return Ok(());
        }
        let height = (validation_context.ledger.get_height()).ok_or(Missing::Ledger)?;
        let records = &mut *self.records.lock();
        (records.unbudgeted_forwards).remove_expired(height, &mut records.dirty_keys);
        let mut total_msat = records.unbudgeted_forwards.total_msat;
        for (live, slot, incoming) in forwards.iter().filter(|_| !is_signed) {
            let counted = (records.unbudgeted_forwards.find_slot(*slot))
                .and_then(|counted| counted.get(&incoming.id));
            let counted_msat = counted.map_or(0, |forward| forward.amount_msat);
            total_msat += live.htlc.amount_msat.saturating_sub(counted_msat);
            let check_limits = || {
                // Otherwise a hostile node could keep the total at its limit for years.
                Rule::ExpiryMargin.require_at_most(
                    "blocks until the incoming HTLC's expiry",
                    incoming.cltv_expiry.saturating_sub(height),
                    2 * limits.max_expiry_distance_blocks,
                )?;
                Ok::<_, Refusal>(Rule::FeeReserve.require_at_most(
                    "sat of forwards without a budget",
                    total_msat.div_ceil(1000),
                    limits.max_unbudgeted_sat,
                )?)
            };
            check_limits().map_err(|refusal| refusal.attribute_to_htlc(live))?;
        }
        for (live, slot, incoming) in forwards {
            let forward = UnbudgetedForward {
                amount_msat: live.htlc.amount_msat,
                cltv_expiry: incoming.cltv_expiry,
            };
            (records.unbudgeted_forwards).insert_forward(slot, incoming.id, forward);
            (records.dirty_keys).insert(RecordKey::UnbudgetedForwards(slot));
            records.prune_unbudgeted_forwards(slot);
        }
        Ok(())
    }
}

impl Records {
    /// Drops the forwards whose incoming HTLC the certified state of `slot` shows as finished or barred.
    pub(super) fn prune_unbudgeted_forwards(&mut self, slot: Slot) {
        if let Some(certified) =
            (self.slots.get(&slot)).and_then(|record| record.certified.as_ref())
            && let Some(channel) = &certified.state.channel
        {
            let has_ended = |htlc_id, _: &_| channel.is_finished_or_barred(htlc_id);
            (self.unbudgeted_forwards).remove_forwards(slot, &mut self.dirty_keys, has_ended);
        }
    }
}

/// Lists each newly offered forward that counts, with the slot of its incoming HTLC and that HTLC.
fn list_unbudgeted_forwards<'a>(
    state: &'a SlotState,
    validation_context: &ValidationContext,
) -> Result<Vec<(&'a LiveHtlc, Slot, Htlc)>, Refusal> {
    let mut forwards = Vec::new();
    for live in &state.get_channel()?.htlcs {
        if let Some((_, Backing::Forward(incoming_htlc_id))) = live.get_backing()
            && live.is_newly_offered()
            && !needs_budget(live.htlc.amount_msat)
        {
            let incoming_state = validation_context.get_state(incoming_htlc_id.slot)?;
            let channel = incoming_state.get_channel()?;
            let incoming = channel.find_htlc(Side::Remote, incoming_htlc_id.htlc_id);
            let incoming = incoming.ok_or(Missing::State(incoming_htlc_id.slot))?.htlc;
            if channel.is_unbudgeted(&incoming, live.htlc.amount_msat) {
                forwards.push((live, incoming_htlc_id.slot, incoming));
            }
        }
    }
    Ok(forwards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_follows_insertions_removals_and_expiries() {
        let (mut index, mut dirty_keys) = (UnbudgetedIndex::default(), BTreeSet::new());
        for (slot, htlc_id, amount_msat) in
            [(1, 0, 5), (1, 0, 7), (1, 0, 6), (1, 1, 20), (2, 0, 300)]
        {
            let cltv_expiry = 100 * slot;
            let forward = UnbudgetedForward {
                amount_msat,
                cltv_expiry,
            };
            index.insert_forward(slot, htlc_id, forward);
        }
        index.remove_expired(99 + UNBUDGETED_EXPIRY_BLOCKS, &mut dirty_keys);
        assert_eq!((index.total_msat, dirty_keys.len()), (327, 0));
        index.remove_forwards(1, &mut dirty_keys, |htlc_id, _| htlc_id == 1);
        assert_eq!((index.total_msat, dirty_keys.len()), (307, 1));
        index.remove_expired(100 + UNBUDGETED_EXPIRY_BLOCKS, &mut dirty_keys);
        assert_eq!((index.total_msat, index.find_slot(1)), (300, None));
        index.remove_expired(200 + UNBUDGETED_EXPIRY_BLOCKS, &mut dirty_keys);
        assert_eq!((index.total_msat, dirty_keys.len()), (0, 2));
    }
}
