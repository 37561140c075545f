//! The receipts of received payments, which make the preimage records of their parts atomic.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Voter;
use super::preimages::check_count;
use super::records::{RecordKey, Records};
use crate::{
    HtlcPreimage, MAX_RECEIPT_SOURCE_COUNT, Missing, PreimageReport, Receipt, Refusal, Response,
    Slot,
};

/// What a voter stores for each source of a [`crate::Request::RecordReceipt`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoredReceipt {
    receipt: Arc<Receipt>,
    /// `None` if the receipt is cancelled.
    timeout_height: Option<u32>,
}

impl Voter {
    /// Makes `receipt` and `timeout_height` replace what is stored for its live sources in `slot`.
    pub(super) fn record_receipt(
        &self,
        slot: Slot,
        sequence: u64,
        receipt: Arc<Receipt>,
        timeout_height: Option<u32>,
    ) -> Result<Response, Refusal> {
        check_count("sources", receipt.sources.len(), MAX_RECEIPT_SOURCE_COUNT)?;
        let mut records = self.records.lock();
        let certified = records.require_certified(slot, sequence)?;
        let channel = certified.state.get_channel()?;
        let selected = channel.select_incoming_preimages(receipt.list_preimages(slot));
        let htlc_ids = Vec::from_iter(selected.into_iter().filter_map(|item| item.htlc_id));
        let settings = records.administration.get_current_settings();
        let is_above_budget = records.memory_usage.is_above_budget(&settings.limits);
        let stored = records.receipts.entry(slot).or_default();
        // A receipt with one source is smaller than its HTLC, which the budget has admitted.
        if is_above_budget
            && receipt.sources.len() > 1
            && timeout_height.is_some()
            && htlc_ids
                .iter()
                .any(|id| (stored.get(id)).is_none_or(|previous| previous.receipt != receipt))
        {
            return Err(Missing::Capacity.into());
        }
        let entry = StoredReceipt {
            // A cancellation needs no sources, so the budget never delays it.
            receipt: match timeout_height {
                Some(_) => receipt,
                None => Arc::new(Receipt {
                    preimage: receipt.preimage,
                    sources: Vec::new(),
                }),
            },
            timeout_height,
        };
        if htlc_ids.iter().all(|id| stored.get(id) == Some(&entry)) {
            return Ok(Response::Recorded);
        }
        stored.extend(htlc_ids.into_iter().map(|id| (id, entry.clone())));
        records.dirty_keys.insert(RecordKey::Receipts(slot));
        records.update_memory_usage(slot, None);
        Ok(Response::Recorded)
    }

    /// A cancelled receipt is listed without sources.
    pub(super) fn list_receipts(&self, slot: Slot) -> BTreeSet<Arc<Receipt>> {
        let records = self.records.lock();
        (records.receipts.get(&slot).into_iter().flatten())
            .map(|(_, stored)| stored.receipt.clone())
            .collect()
    }
}

impl Records {
    fn find_receipt(&self, slot: Slot, htlc_id: u64) -> Option<&StoredReceipt> {
        self.receipts.get(&slot)?.get(&htlc_id)
    }

    /// Tells whether the receipt of `htlc_id` is cancelled, or `height` has reached its
    /// `timeout_height` without a recorded preimage.
    pub(super) fn is_receipt_cancelled(
        &self,
        slot: Slot,
        htlc_id: u64,
        height: Option<u32>,
    ) -> bool {
        self.find_receipt(slot, htlc_id).is_some_and(|stored| {
            let item = HtlcPreimage {
                htlc_id: Some(htlc_id),
                preimage: stored.receipt.preimage,
            };
            let is_recorded =
                (self.preimages.get(&slot)).is_some_and(|items| items.contains(&item));
            stored.timeout_height.is_none() || (height >= stored.timeout_height && !is_recorded)
        })
    }

    /// Reports the preimages of `slot`, and the status of its receipts at `height`.
    pub(super) fn build_preimage_report(&self, slot: Slot, height: Option<u32>) -> PreimageReport {
        let mut report = PreimageReport {
            preimages: Vec::from_iter(self.preimages.get(&slot).into_iter().flatten().copied()),
            ..PreimageReport::default()
        };
        for (&htlc_id, stored) in self.receipts.get(&slot).into_iter().flatten() {
            if let Some(timeout_height) = stored.timeout_height {
                let is_reached = height >= Some(timeout_height);
                (report.timeout_heights)
                    .insert(htlc_id, if is_reached { 0 } else { timeout_height });
            } else {
                report.cancelled_htlc_ids.push(htlc_id);
            }
        }
        report
    }

    /// Records the preimage of `item`, which is new in `slot`, for every source of its receipt.
    pub(super) fn propagate_preimage(&mut self, slot: Slot, item: HtlcPreimage) {
        let stored = item.htlc_id.and_then(|id| self.find_receipt(slot, id));
        let Some(receipt) = stored.map(|stored| stored.receipt.clone()) else {
            return;
        };
        for source in &receipt.sources {
            let htlc_id = Some(source.htlc_id);
            if (self.find_receipt(source.slot, source.htlc_id))
                .is_some_and(|stored| stored.receipt == receipt)
                && (self.preimages.entry(source.slot).or_default())
                    .insert(HtlcPreimage { htlc_id, ..item })
            {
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

    /// Returns the number of sources in the receipts of `slot`.
    pub(super) fn count_receipt_sources(&self, slot: Slot) -> usize {
        (self.receipts.get(&slot).into_iter().flatten())
            .map(|(_, stored)| stored.receipt.sources.len())
            .sum()
    }
}
