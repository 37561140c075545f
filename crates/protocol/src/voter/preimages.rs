//! Preimages of incoming HTLCs that no certified state has.
//!
//! They are outside a channel's sequence, so that neither an outstanding revocation, a split vote
//! nor a close can block them. A preimage proves itself, so it needs no signature.

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_channel::{Side, compute_payment_hash};

use super::Voter;
use super::records::{RecordKey, Records};
use crate::{
    CertifiedState, Channel, HtlcPreimage, InvalidRequest, MAX_PREIMAGE_COUNT,
    MAX_PREIMAGE_SLOT_COUNT, Missing, Refusal, Response, Slot,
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
    /// finished it. It ignores those whose receipt is cancelled at `height`.
    pub(super) fn record_preimages(
        &self,
        slot: Slot,
        sequence: u64,
        preimages: &[HtlcPreimage],
        height: Option<u32>,
    ) -> Result<Response, Refusal> {
        check_count("preimages", preimages.len(), MAX_PREIMAGE_COUNT)?;
        let mut records = self.records.lock();
        let certified = records.require_certified(slot, sequence)?;
        let channel = certified.state.get_channel()?;
        let stored = records.preimages.get(&slot).cloned().unwrap_or_default();
        let accepted = preimages.iter().filter(|item| {
            !(item.htlc_id).is_some_and(|id| records.is_receipt_cancelled(slot, id, height))
        });
        let selected = channel.select_incoming_preimages(stored.iter().chain(accepted).copied());
        if stored != selected {
            let added = &selected - &stored;
            records.preimages.insert(slot, selected);
            for item in added {
                records.propagate_preimage(slot, item);
            }
            records.dirty_keys.insert(RecordKey::Preimages(slot));
            records.update_memory_usage(slot, None);
        }
        Ok(Response::Recorded)
    }

    pub(super) fn list_preimages(
        &self,
        slots: &[Slot],
        height: Option<u32>,
    ) -> Result<Response, Refusal> {
        check_count("slots", slots.len(), MAX_PREIMAGE_SLOT_COUNT)?;
        let records = self.records.lock();
        let build_report = |slot: &Slot| records.build_preimage_report(*slot, height);
        Ok(Response::Preimages(
            slots.iter().map(build_report).collect(),
        ))
    }
}

impl Records {
    /// Returns the state of `slot` if its sequence number is at least `min_sequence`.
    pub(super) fn require_certified(
        &self,
        slot: Slot,
        min_sequence: u64,
    ) -> Result<Arc<CertifiedState>, Missing> {
        (self.slots.get(&slot))
            .and_then(|record| record.certified.clone())
            .filter(|certified| certified.state.sequence >= min_sequence)
            .ok_or(Missing::State(slot))
    }
}

pub(super) fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), Refusal> {
    if count > max_count {
        return Err(Refusal::Invalid(InvalidRequest::ItemCount {
            name: name.into(),
            count,
            max_count,
        }));
    }
    Ok(())
}
