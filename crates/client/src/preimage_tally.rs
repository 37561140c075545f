//! Decides from the voters' reports which recorded preimages count as released.
//!
//! An update quorum has at least 2K-1 voters. So K voters report a complete release, receipt or
//! cancellation, even if K-1 are wiped, lying or unreachable.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_protocol::{Channel, HtlcPreimage, MAX_PREIMAGE_COUNT, PreimageReport};

/// The reports on one slot.
pub(crate) struct PreimageTally {
    /// K.
    threshold: usize,
    record_counts: BTreeMap<HtlcPreimage, usize>,
    receipt_counts: BTreeMap<u64, ReceiptCounts>,
}

/// The numbers of voters by what they report on the receipt of one HTLC.
#[derive(Clone, Copy, Default)]
struct ReceiptCounts {
    /// Disjoint from the other two.
    cancelled: usize,
    timed_out: usize,
    /// A voter without the receipt accepts the preimage at any height, so it is not counted here.
    released: usize,
}

impl PreimageTally {
    pub fn new(threshold: usize) -> Self {
        Self {
            threshold,
            record_counts: BTreeMap::new(),
            receipt_counts: BTreeMap::new(),
        }
    }

    /// Counts one voter's `report` on `channel`. `height` is that of the reader's ledger view.
    pub fn add_report(&mut self, channel: &Channel, report: PreimageReport, height: u32) {
        let preimages = report.preimages.into_iter().take(MAX_PREIMAGE_COUNT);
        let mut released_ids = BTreeSet::new();
        for item in channel.select_incoming_preimages(preimages) {
            *self.record_counts.entry(item).or_default() += 1;
            released_ids.extend(item.htlc_id);
        }
        let cancelled_ids = report.cancelled_htlc_ids.into_iter();
        let cancelled_ids = BTreeSet::from_iter(cancelled_ids.take(MAX_PREIMAGE_COUNT));
        for &htlc_id in &cancelled_ids {
            self.receipt_counts.entry(htlc_id).or_default().cancelled += 1;
        }
        for (htlc_id, timeout_height) in report.timeout_heights.into_iter().take(MAX_PREIMAGE_COUNT)
        {
            if !cancelled_ids.contains(&htlc_id) {
                let counts = self.receipt_counts.entry(htlc_id).or_default();
                counts.timed_out += usize::from(height >= timeout_height);
                counts.released += usize::from(released_ids.contains(&htlc_id));
            }
        }
    }

    /// Counts `voter_count` voters without a report as having every release. A timeout then hides no
    /// complete release, however few voters have reported. Call it after the last report.
    pub fn add_assumed_releases(&mut self, voter_count: usize) {
        for counts in self.receipt_counts.values_mut() {
            counts.released += voter_count;
        }
    }

    /// Tells whether a preimage has a cancellation or a timeout that further reports could decide.
    pub fn is_disputed(&self) -> bool {
        self.iter_counts().any(|(_, _, receipt)| {
            receipt.cancelled < self.threshold && self.count_objections(receipt) > 0
        })
    }

    /// Lists the released preimages with their numbers of reports.
    pub fn iter_released(&self) -> impl Iterator<Item = (HtlcPreimage, usize)> {
        self.iter_counts()
            .filter_map(|(item, record_count, receipt)| {
                (self.count_objections(receipt) < self.threshold).then_some((item, record_count))
            })
    }

    /// Counts the cancellations, and the timeouts unless K voters have a timely release.
    fn count_objections(&self, receipt: ReceiptCounts) -> usize {
        if receipt.released < self.threshold {
            receipt.cancelled + receipt.timed_out
        } else {
            receipt.cancelled
        }
    }

    fn iter_counts(&self) -> impl Iterator<Item = (HtlcPreimage, usize, ReceiptCounts)> {
        self.record_counts.iter().map(|(&item, &record_count)| {
            let receipt = item.htlc_id.and_then(|id| self.receipt_counts.get(&id));
            (item, record_count, receipt.copied().unwrap_or_default())
        })
    }
}
