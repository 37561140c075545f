//! Finds the channels that a change of the ledger concerns, without a visit to the others.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use lnquorum_protocol::Slot;

use crate::ChannelRecord;

/// The slots by funding outpoint and by first expiry.
#[derive(Default)]
pub(super) struct SlotIndex {
    /// A hostile node can open several slots on one outpoint.
    funding_outpoints: BTreeSet<(OutPoint, Slot)>,
    /// The results of [`compute_min_expiry`].
    min_expiries: BTreeSet<(u32, Slot)>,
}

impl SlotIndex {
    pub fn insert_funding_outpoint(&mut self, slot: Slot, outpoint: OutPoint) {
        self.funding_outpoints.insert((outpoint, slot));
    }

    pub fn list_funded_slots(&self, outpoint: OutPoint) -> impl Iterator<Item = Slot> {
        let range = (outpoint, 0)..=(outpoint, Slot::MAX);
        self.funding_outpoints.range(range).map(|&(_, slot)| slot)
    }

    pub fn replace_min_expiry(&mut self, slot: Slot, previous: Option<u32>, next: Option<u32>) {
        if previous == next {
            return;
        }
        if let Some(previous) = previous {
            self.min_expiries.remove(&(previous, slot));
        }
        self.min_expiries.extend(next.map(|expiry| (expiry, slot)));
    }

    /// Lists the slots that may have an HTLC with an expiry up to `max_expiry`.
    pub fn list_expiring_slots(&self, max_expiry: u32) -> impl Iterator<Item = Slot> {
        let range = ..=(max_expiry, Slot::MAX);
        self.min_expiries.range(range).map(|&(_, slot)| slot)
    }
}

/// Returns a lower bound on the expiries of the HTLCs of `record`, or `None` if it has no HTLC.
pub(super) fn compute_min_expiry(record: &ChannelRecord) -> Option<u32> {
    if !record.pending_steps.is_empty() {
        return Some(0);
    }
    let expiries = record.list_live_htlcs().map(|live| live.htlc.cltv_expiry);
    expiries.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_is_listed_under_its_latest_expiry_alone() {
        let mut index = SlotIndex::default();
        index.replace_min_expiry(1, None, Some(100));
        index.replace_min_expiry(Slot::MAX, None, Some(100));
        index.replace_min_expiry(Slot::MAX, Some(100), Some(100));
        index.replace_min_expiry(1, Some(100), Some(101));
        assert_eq!(index.list_expiring_slots(99).count(), 0);
        assert!(index.list_expiring_slots(100).eq([Slot::MAX]));
        index.replace_min_expiry(Slot::MAX, Some(100), None);
        assert!(index.list_expiring_slots(u32::MAX).eq([1]));
    }

    #[test]
    fn shared_funding_outpoint_lists_all_of_its_slots() {
        let mut index = SlotIndex::default();
        let [shared, other] = [0, 1].map(|vout| OutPoint::new(OutPoint::null().txid, vout));
        for (slot, outpoint) in [(0, shared), (1, other), (2, shared)] {
            index.insert_funding_outpoint(slot, outpoint);
        }
        assert!(index.list_funded_slots(shared).eq([0, 2]));
    }
}
