//! The receipts of received payments, which make the preimage records of their parts atomic.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Voter;
use super::preimages::check_count;
use super::records::{RecordKey, Records};
use crate::memory_budget::admits_receipts_above_budget;
use crate::receipt::{add_use_mark, split_use_mark};
use crate::{
    EncryptedReceipt, HtlcPreimage, MAX_RECEIPT_SOURCE_COUNT, Missing, ReceiptStage, Refusal,
    Response, Slot, ValidationContext,
};

impl Voter {
    /// Makes `receipt` replace what is stored for its live sources in `slot`. An accepted one
    /// replaces no later stage, whose deadlines still govern a recorded preimage.
    pub(super) fn record_receipt(
        &self,
        slot: Slot,
        sequence: u64,
        receipt: Arc<EncryptedReceipt>,
        validation_context: &ValidationContext,
    ) -> Result<Response, Refusal> {
        check_receipt_size(&receipt)?;
        let mut records = self.records.lock();
        let certified = records.require_certified(slot, sequence)?;
        let mut htlc_ids = receipt.header.list_live_htlc_ids(&certified.state);
        htlc_ids.retain(|&htlc_id| {
            receipt.header.stage > ReceiptStage::Accepted
                || (records.find_receipt(slot, htlc_id)).is_none_or(|stored| {
                    stored.header.stage == ReceiptStage::Accepted
                        && !receipt.header.is_isolated_refusal()
                })
        });
        let settings = validation_context.settings;
        let sources = &receipt.header.sources;
        // The budget has admitted each HTLC, and so one receipt of constant size for it.
        let is_admitted = |&htlc_id: &u64| {
            receipt.ciphertexts.len() <= 1 + settings.watchtower_keys.len()
                && (sources.len() == 1
                    || (records.find_receipt(slot, htlc_id))
                        .is_some_and(|stored| stored.header.sources == *sources))
        };
        if records.memory_usage.is_above_budget(&settings.limits)
            && !htlc_ids.iter().all(is_admitted)
        {
            let item_count = records.count_receipt_items(slot)
                + htlc_ids.len() * (sources.len() + receipt.ciphertexts.len());
            if !admits_receipts_above_budget(&certified.state, item_count, validation_context) {
                return Err(Missing::Capacity.into());
            }
        }
        records.insert_receipt(slot, &htlc_ids, &receipt);
        Ok(Response::Recorded)
    }
}

impl Records {
    fn find_receipt(&self, slot: Slot, htlc_id: u64) -> Option<&Arc<EncryptedReceipt>> {
        self.receipts.get(&slot)?.get(&htlc_id)
    }

    pub(super) fn list_receipts(&self, slot: Slot) -> BTreeSet<Arc<EncryptedReceipt>> {
        (self.receipts.get(&slot).into_iter().flatten())
            .map(|(_, receipt)| receipt.clone())
            .collect()
    }

    fn insert_receipt(&mut self, slot: Slot, htlc_ids: &[u64], receipt: &Arc<EncryptedReceipt>) {
        if (htlc_ids.iter()).any(|&htlc_id| self.find_receipt(slot, htlc_id) != Some(receipt)) {
            let entries = htlc_ids.iter().map(|&htlc_id| (htlc_id, receipt.clone()));
            self.receipts.entry(slot).or_default().extend(entries);
            self.dirty_keys.insert(RecordKey::Receipts(slot));
            self.update_memory_usage(slot, None);
        }
    }

    /// Stores a reported `receipt` for those of its sources in `slot` that have none that sorts later.
    /// An isolated refusal sorts first.
    pub(super) fn adopt_receipt(&mut self, slot: Slot, receipt: &Arc<EncryptedReceipt>) {
        if check_receipt_size(receipt).is_ok()
            && let Ok(certified) = self.require_certified(slot, 0)
        {
            let mut htlc_ids = receipt.header.list_live_htlc_ids(&certified.state);
            htlc_ids.retain(|&htlc_id| {
                self.find_receipt(slot, htlc_id).is_none_or(|stored| {
                    (!stored.header.is_isolated_refusal(), stored)
                        < (!receipt.header.is_isolated_refusal(), receipt)
                })
            });
            self.insert_receipt(slot, &htlc_ids, receipt);
        }
    }

    /// Records the preimage of `item`, which is new or newly marked in `slot`, for every source of its receipt.
    pub(super) fn propagate_preimage(
        &mut self,
        slot: Slot,
        item: HtlcPreimage,
        height: Option<u32>,
    ) {
        let stored = item.htlc_id.and_then(|id| self.find_receipt(slot, id));
        let Some(receipt) = stored.cloned() else {
            return;
        };
        for source in &receipt.header.sources {
            let htlc_id = Some(source.htlc_id);
            if (self.find_receipt(source.slot, source.htlc_id))
                .is_some_and(|stored| stored.header.payment_hash == receipt.header.payment_hash)
            {
                let stored_height = (self.preimages.entry(source.slot).or_default())
                    .entry(HtlcPreimage { htlc_id, ..item })
                    .or_insert(height);
                if let (_, true) = split_use_mark(height) {
                    *stored_height = add_use_mark(split_use_mark(*stored_height).0);
                }
                self.dirty_keys.insert(RecordKey::Preimages(source.slot));
            }
        }
    }

    /// Drops the receipts of the HTLCs that the state of `slot` has finished.
    pub(super) fn prune_receipts(&mut self, slot: Slot) {
        if let Some(stored) = self.receipts.get_mut(&slot)
            && let Some(certified) = self
                .slots
                .get(&slot)
                .and_then(|record| record.certified.as_ref())
            && let Some(channel) = &certified.state.channel
        {
            let receipt_count = stored.len();
            stored.retain(|&htlc_id, _| !channel.is_incoming_finished(htlc_id));
            if stored.len() < receipt_count {
                self.dirty_keys.insert(RecordKey::Receipts(slot));
            }
        }
    }

    /// Returns the number of sources and ciphertexts in the receipts of `slot`.
    pub(super) fn count_receipt_items(&self, slot: Slot) -> usize {
        (self.receipts.get(&slot).into_iter().flatten())
            .map(|(_, receipt)| receipt.header.sources.len() + receipt.ciphertexts.len())
            .sum()
    }
}

fn check_receipt_size(receipt: &EncryptedReceipt) -> Result<(), Refusal> {
    check_count(
        "sources",
        receipt.header.sources.len(),
        MAX_RECEIPT_SOURCE_COUNT,
    )?;
    check_count(
        "ciphertexts",
        receipt.ciphertexts.len(),
        MAX_RECEIPT_SOURCE_COUNT,
    )
}
