//! Preimages of incoming HTLCs that no certified state has.
//!
//! They are outside a channel's sequence, so that neither an outstanding revocation, a split vote
//! nor a close can block them. A preimage proves itself, so it needs no signature.

use std::collections::BTreeSet;

use lnquorum_channel::{Side, compute_payment_hash};

use super::Voter;
use super::records::RecordKey;
use crate::{
    Channel, HtlcPreimage, InvalidRequest, MAX_PREIMAGE_COUNT, MAX_PREIMAGE_SLOT_COUNT, Missing,
    Refusal, Response, Slot,
};

impl Channel {
    /// Returns those of `preimages` that settle an incoming HTLC of an unrevoked commitment.
    pub fn select_incoming_preimages(
        &self,
        preimages: impl IntoIterator<Item = HtlcPreimage>,
    ) -> BTreeSet<HtlcPreimage> {
        let keys: BTreeSet<_> = (self.htlcs.iter().chain(&self.replaced_htlcs))
            .filter(|live| live.htlc.offerer == Side::Remote)
            .flat_map(|live| [Some(live.htlc.id), None].map(|id| (id, live.htlc.payment_hash)))
            .collect();
        (preimages.into_iter())
            .filter(|item| keys.contains(&(item.htlc_id, compute_payment_hash(&item.preimage))))
            .collect()
    }
}

impl Voter {
    /// Stores those of `preimages` that settle an incoming HTLC in the state of `slot`, and drops
    /// the stored ones that no longer do. A state from `sequence` on that lacks the HTLC has
    /// finished it.
    pub(super) fn record_preimages(
        &self,
        slot: Slot,
        sequence: u64,
        preimages: &[HtlcPreimage],
    ) -> Result<Response, Refusal> {
        check_count("preimages", preimages.len(), MAX_PREIMAGE_COUNT)?;
        let mut records = self.records.lock();
        let certified = (records.slots.get(&slot))
            .and_then(|record| record.certified.clone())
            .filter(|certified| certified.state.sequence >= sequence)
            .ok_or(Missing::State(slot))?;
        let channel = certified.state.get_channel()?;
        let stored = records.preimages.entry(slot).or_default();
        let selected = channel.select_incoming_preimages(stored.iter().chain(preimages).copied());
        if *stored != selected {
            *stored = selected;
            records.dirty_keys.insert(RecordKey::Preimages(slot));
            records.update_memory_usage(slot, None);
        }
        Ok(Response::Recorded)
    }

    pub(super) fn list_preimages(&self, slots: &[Slot]) -> Result<Response, Refusal> {
        check_count("slots", slots.len(), MAX_PREIMAGE_SLOT_COUNT)?;
        let records = self.records.lock();
        let list_stored =
            |slot| Vec::from_iter(records.preimages.get(slot).into_iter().flatten().copied());
        Ok(Response::Preimages(slots.iter().map(list_stored).collect()))
    }
}

fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), Refusal> {
    if count > max_count {
        return Err(Refusal::Invalid(InvalidRequest::ItemCount {
            name: name.into(),
            count,
            max_count,
        }));
    }
    Ok(())
}
