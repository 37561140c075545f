//! Keeps each [`LegacyReceipt`] until its parts end, also across a lost disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::records::{RecordKey, Records};
use crate::{LegacyReceipt, Slot};

impl Records {
    pub(super) fn list_receipts(&self, slot: Slot) -> BTreeSet<Arc<LegacyReceipt>> {
        (self.receipts.get(&slot).into_iter().flatten())
            .map(|(_, receipt)| receipt.clone())
            .collect()
    }

    /// Stores a reported `receipt` for those of its sources in `slot` that have none that sorts later.
    pub(super) fn adopt_receipt(&mut self, slot: Slot, receipt: &Arc<LegacyReceipt>) {
        let Ok(certified) = self.require_certified(slot, 0) else {
            return;
        };
        for htlc_id in receipt.list_live_htlc_ids(&certified.state) {
            let receipts = self.receipts.entry(slot).or_default();
            if receipts.get(&htlc_id) < Some(receipt) {
                receipts.insert(htlc_id, receipt.clone());
                self.dirty_keys.insert(RecordKey::Receipts(slot));
            }
        }
    }

    /// Drops the receipts of the HTLCs that the state of `slot` has finished.
    pub(super) fn prune_receipts(&mut self, slot: Slot) {
        if let Some(stored) = self.receipts.get_mut(&slot)
            && let Some(certified) =
                (self.slots.get(&slot)).and_then(|record| record.certified.as_ref())
            && let Some(channel) = &certified.state.channel
        {
            let receipt_count = stored.len();
            stored.retain(|&htlc_id, _| !channel.is_incoming_finished(htlc_id));
            if stored.len() < receipt_count {
                self.dirty_keys.insert(RecordKey::Receipts(slot));
            }
        }
    }
}
