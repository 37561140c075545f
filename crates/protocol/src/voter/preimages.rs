//! Preimages of incoming HTLCs that no certified state has.
//!
//! They are outside a channel's sequence, so that neither an outstanding revocation, a split vote
//! nor a close can block them. A preimage proves itself, so it needs no signature.

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_channel::{Side, compute_payment_hash};

use super::Voter;
use super::records::{RecordKey, Records};
use crate::receipt::{add_use_mark, split_use_mark};
use crate::{
    ADOPTED_RECORD_HEIGHT, CertifiedState, Channel, HtlcPreimage, InvalidRequest,
    MAX_PREIMAGE_COUNT, MAX_PREIMAGE_SLOT_COUNT, Missing, PreimageHeights, PreimageReport,
    ReceiptStage, Refusal, Response, Rule, Slot, SlotReport,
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

    /// Like [`Self::record_preimages`], with the use mark. It adds none from `expiry_height` on, so
    /// that a report at that height without a mark is final.
    pub(super) fn mark_preimages(
        &self,
        slot: Slot,
        sequence: u64,
        preimages: &[HtlcPreimage],
        height: Option<u32>,
        expiry_height: u32,
    ) -> Result<Response, Refusal> {
        Rule::ExpiryMargin.require_at_least(
            "blocks until expiry",
            expiry_height.saturating_sub(height.unwrap_or(0)),
            1,
        )?;
        self.record_preimages(slot, sequence, preimages, add_use_mark(height))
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
            receipt_expiries: (records.receipts.get(slot).into_iter().flatten())
                .filter(|(_, receipt)| receipt.header.stage == ReceiptStage::Released)
                .map(|(&htlc_id, receipt)| (htlc_id, receipt.header.min_expiry))
                .collect(),
        };
        Ok(Response::Preimages(
            slots.iter().map(build_report).collect(),
        ))
    }
}

impl Records {
    /// Stores those of `preimages` that settle an incoming HTLC in the state of `slot`, and drops
    /// the stored ones that no longer do. A stored height only decreases, and keeps its use mark.
    fn insert_preimages(
        &mut self,
        slot: Slot,
        sequence: u64,
        preimages: &PreimageHeights,
    ) -> Result<(), Refusal> {
        let certified = self.require_certified(slot, sequence)?;
        let channel = certified.state.get_channel()?;
        let (mut selected, mut added) = (self.list_live_preimages(slot), Vec::new());
        for item in channel.select_incoming_preimages(preimages.keys().copied()) {
            let height = preimages[&item];
            let stored_height = selected.entry(item).or_insert_with(|| {
                added.push(item);
                height
            });
            let (new_height, is_marked) = split_use_mark(height);
            let (old_height, was_marked) = split_use_mark(*stored_height);
            *stored_height = new_height.or(old_height).min(old_height);
            if is_marked || was_marked {
                *stored_height = add_use_mark(*stored_height);
            }
            if is_marked && !was_marked {
                added.push(item);
            }
        }
        if (self.preimages.get(&slot)).map_or(!selected.is_empty(), |stored| *stored != selected) {
            self.preimages.insert(slot, selected);
            for item in added {
                self.propagate_preimage(slot, item, preimages[&item]);
            }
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

    /// Restores the receipts and preimages of `report` after a lost disk. An intact voter adopts
    /// none, so that restarts do not turn a minority's record into K records.
    pub(super) fn adopt_reported_preimages(&mut self, report: &SlotReport) {
        if self.has_lost_state {
            for receipt in report.receipts.iter().take(MAX_PREIMAGE_COUNT) {
                self.adopt_receipt(report.slot, receipt);
            }
            // It fails only for a slot without a channel, which needs no preimage.
            self.insert_preimages(report.slot, 0, &report.preimages)
                .ok();
            self.mark_adopted_preimages(report.slot);
        }
    }

    /// Gives the preimages of the released receipts in `slot` [`ADOPTED_RECORD_HEIGHT`], because the
    /// reported heights would turn a minority's record into K timely ones. A use mark remains.
    fn mark_adopted_preimages(&mut self, slot: Slot) {
        for (item, height) in self.preimages.get_mut(&slot).into_iter().flatten() {
            let receipt = (item.htlc_id).and_then(|id| self.receipts.get(&slot)?.get(&id));
            if receipt.is_some_and(|receipt| receipt.header.stage == ReceiptStage::Released) {
                *height = match split_use_mark(*height) {
                    (_, true) => add_use_mark(None),
                    (_, false) => Some(ADOPTED_RECORD_HEIGHT),
                };
                self.dirty_keys.insert(RecordKey::Preimages(slot));
            }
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
