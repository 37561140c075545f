//! A device's count of the forwards that it has signed without a budget.
//!
//! No table orders them, so each device counts for itself. A signature needs one honest device, and a
//! hostile node can therefore have N-K+1 times [`crate::Limits::max_unbudgeted_sat`] in flight.

use std::collections::BTreeMap;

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
        let mut records = self.records.lock();
        let mut total_msat = records.compute_unbudgeted_msat(height);
        for (live, slot, incoming) in forwards.iter().filter(|_| !is_signed) {
            let counted = (records.unbudgeted_forwards.get(slot))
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
            let counted = records.unbudgeted_forwards.entry(slot).or_default();
            let forward = counted.entry(incoming.id).or_insert(UnbudgetedForward {
                amount_msat: 0,
                cltv_expiry: incoming.cltv_expiry,
            });
            forward.amount_msat = forward.amount_msat.max(live.htlc.amount_msat);
            (records.dirty_keys).insert(RecordKey::UnbudgetedForwards(slot));
            records.prune_unbudgeted_forwards(slot);
        }
        Ok(())
    }
}

impl Records {
    /// Drops the forwards whose incoming HTLC the certified state of `slot` shows as finished or barred.
    pub(super) fn prune_unbudgeted_forwards(&mut self, slot: Slot) {
        if let Some(forwards) = self.unbudgeted_forwards.get_mut(&slot)
            && let Some(certified) =
                (self.slots.get(&slot)).and_then(|record| record.certified.as_ref())
            && let Some(channel) = &certified.state.channel
        {
            let previous_count = forwards.len();
            forwards.retain(|&htlc_id, _| !channel.is_finished_or_barred(htlc_id));
            if forwards.len() < previous_count {
                self.dirty_keys.insert(RecordKey::UnbudgetedForwards(slot));
            }
            if forwards.is_empty() {
                self.unbudgeted_forwards.remove(&slot);
            }
        }
    }

    /// Drops the forwards that no longer count at `height`, and returns the total of the others.
    fn compute_unbudgeted_msat(&mut self, height: u32) -> u64 {
        self.unbudgeted_forwards.retain(|&slot, forwards| {
            let previous_count = forwards.len();
            forwards.retain(|_, forward| height < forward.cltv_expiry + UNBUDGETED_EXPIRY_BLOCKS);
            if forwards.len() < previous_count {
                self.dirty_keys.insert(RecordKey::UnbudgetedForwards(slot));
            }
            !forwards.is_empty()
        });
        let forwards = self.unbudgeted_forwards.values().flat_map(BTreeMap::values);
        forwards.map(|forward| forward.amount_msat).sum()
    }
}

/// Lists each newly offered forward that counts, with the slot of its incoming HTLC and that HTLC.
fn list_unbudgeted_forwards<'a>(
    state: &'a SlotState,
    validation_context: &ValidationContext,
) -> Result<Vec<(&'a LiveHtlc, Slot, Htlc)>, Refusal> {
    let mut forwards = Vec::new();
    for live in &state.get_channel()?.htlcs {
        if let Some((_, Backing::Forward(source))) = live.get_backing()
            && live.is_newly_offered()
            && !needs_budget(live.htlc.amount_msat)
        {
            let incoming_state = validation_context.get_state(source.slot)?;
            let channel = incoming_state.get_channel()?;
            let incoming = channel.find_htlc(Side::Remote, source.htlc_id);
            let incoming = incoming.ok_or(Missing::State(source.slot))?.htlc;
            if channel.is_unbudgeted(&incoming, live.htlc.amount_msat) {
                forwards.push((live, source.slot, incoming));
            }
        }
    }
    Ok(forwards)
}
