//! Preimages of incoming HTLCs that no certified state has.
//!
//! They are outside a channel's sequence, so that neither an outstanding revocation, a split vote
//! nor a close can block them. A preimage proves itself, so it needs no signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_channel::{Side, compute_payment_hash};

use super::Voter;
use super::records::{RecordKey, Records};
use crate::legacy::inbound_payment::USE_MARK_BIT;
use crate::{
    CertifiedState, Channel, HtlcPreimage, IncomingHtlcId, InvalidRequest,
    MAX_INBOUND_PAYMENT_PART_COUNT, MAX_PREIMAGE_COUNT, MAX_PREIMAGE_SLOT_COUNT, Missing,
    PreimageHeights, PreimageReport, Refusal, Response, Slot, SlotReport,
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
    /// Stores `preimages` with the ledger's `height`. A state from `sequence` on that lacks an HTLC
    /// has finished it.
    pub(super) fn record_preimages(
        &self,
        slot: Slot,
        sequence: u64,
        preimages: &[HtlcPreimage],
        height: Option<u32>,
    ) -> Result<Response, Refusal> {
        check_count("preimages", preimages.len(), MAX_PREIMAGE_COUNT)?;
        let preimages = preimages.iter().map(|&item| (item, height)).collect();
        (self.records.lock()).insert_preimages(slot, sequence, &preimages)?;
        Ok(Response::Recorded)
    }

    /// Stores `preimage` for all of `parts` that are live, or for none: the lock spans all changes, so one
    /// commit has them.
    pub(super) fn record_payment_preimage(
        &self,
        preimage: [u8; 32],
        parts: &[IncomingHtlcId],
        height: Option<u32>,
    ) -> Result<Response, Refusal> {
        check_count("parts", parts.len(), MAX_INBOUND_PAYMENT_PART_COUNT)?;
        let mut slot_preimages = BTreeMap::<Slot, PreimageHeights>::new();
        let mut held_states = Vec::new();
        for &IncomingHtlcId { slot, htlc_id } in parts {
            held_states.push(self.restore_state(slot)?);
            let htlc_id = Some(htlc_id);
            (slot_preimages.entry(slot).or_default())
                .insert(HtlcPreimage { htlc_id, preimage }, height);
        }
        let mut records = self.records.lock();
        for &IncomingHtlcId { slot, htlc_id } in parts {
            let certified = records.require_certified(slot, 0)?;
            (certified.state.channel.as_ref())
                .filter(|channel| htlc_id < channel.next_remote_htlc_id)
                .ok_or(Missing::State(slot))?;
        }
        for (slot, preimages) in slot_preimages {
            records.insert_preimages(slot, 0, &preimages)?;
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
        let build_report = |slot| PreimageReport {
            height,
            preimages: records.preimages.get(slot).cloned().unwrap_or_default(),
        };
        Ok(Response::Preimages(
            slots.iter().map(build_report).collect(),
        ))
    }
}

impl Records {
    /// Stores those of `preimages` that settle an incoming HTLC in the state of `slot`, and drops
    /// the stored ones that no longer do. A stored height only decreases.
    fn insert_preimages(
        &mut self,
        slot: Slot,
        sequence: u64,
        preimages: &PreimageHeights,
    ) -> Result<(), Refusal> {
        let certified = self.require_certified(slot, sequence)?;
        let channel = certified.state.get_channel()?;
        let mut selected = self.list_live_preimages(slot);
        for item in channel.select_incoming_preimages(preimages.keys().copied()) {
            let height = preimages[&item].map(|height| height & !USE_MARK_BIT);
            let stored_height = selected.entry(item).or_insert(height);
            *stored_height = height.or(*stored_height).min(*stored_height);
        }
        if (self.preimages.get(&slot)).map_or(!selected.is_empty(), |stored| *stored != selected) {
            self.preimages.insert(slot, selected);
            self.dirty_keys.insert(RecordKey::Preimages(slot));
            self.update_memory_usage(slot, None);
        }
        Ok(())
    }

    /// Lists the stored preimages that settle an incoming HTLC in the state of `slot`.
    pub(super) fn list_live_preimages(&self, slot: Slot) -> PreimageHeights {
        let (Some(stored), Ok(certified)) =
            (self.preimages.get(&slot), self.require_certified(slot, 0))
        else {
            return PreimageHeights::new();
        };
        (certified.state.channel.iter())
            .flat_map(|channel| channel.select_incoming_preimages(stored.keys().copied()))
            .map(|item| (item, stored[&item]))
            .collect()
    }

    /// Restores the inbound payment records and preimages of `report` after a lost disk. An intact voter adopts
    /// none, so that restarts do not turn a minority's record height into that of K voters.
    pub(super) fn adopt_reported_preimages(&mut self, report: &SlotReport) {
        if self.has_lost_state {
            for inbound_payment in report.inbound_payments.iter().take(MAX_PREIMAGE_COUNT) {
                self.adopt_inbound_payment(report.slot, inbound_payment);
            }
            // It fails only for a slot without a channel, which needs no preimage.
            self.insert_preimages(report.slot, 0, &report.preimages)
                .ok();
        }
    }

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
