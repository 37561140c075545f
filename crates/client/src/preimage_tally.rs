//! Counts the voters' reports on the preimages of one slot.
//!
//! An update quorum has at least 2K-1 voters. So K voters report a complete record, even if K-1 are
//! wiped, lying or unreachable.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_channel::Side;
use lnquorum_protocol::{
    ADOPTED_RECORD_HEIGHT, Channel, HtlcPreimage, Limits, MAX_PREIMAGE_COUNT, MIN_CLAIM_BLOCKS,
    PreimageHeights, PreimageReport, ReceiptDeadlines, split_use_mark,
};

use crate::receipt_verdict::RecordStatus;

/// The reports on one slot.
pub(crate) struct PreimageTally<'a> {
    pub reporter_count: usize,
    /// K.
    threshold: usize,
    channel: &'a Channel,
    limits: &'a Limits,
    /// The height at which each reporter has recorded a preimage.
    record_heights: BTreeMap<HtlcPreimage, Vec<Option<u32>>>,
    /// The number of reporters whose record of a preimage has the use mark.
    mark_counts: BTreeMap<HtlcPreimage, usize>,
    /// The unauthenticated `min_expiry` values of the receipt of each unrouted HTLC.
    receipt_expiries: BTreeMap<u64, BTreeSet<u32>>,
    /// The heights of the reporters' ledger views, in ascending order.
    ledger_heights: Vec<u32>,
}

impl<'a> PreimageTally<'a> {
    pub fn new(threshold: usize, channel: &'a Channel, limits: &'a Limits) -> Self {
        Self {
            reporter_count: 0,
            threshold,
            channel,
            limits,
            record_heights: BTreeMap::new(),
            mark_counts: BTreeMap::new(),
            receipt_expiries: BTreeMap::new(),
            ledger_heights: Vec::new(),
        }
    }

    /// Counts one voter's `report`.
    pub fn add_report(&mut self, report: PreimageReport) {
        self.reporter_count += 1;
        self.ledger_heights.extend(report.height);
        self.ledger_heights.sort_unstable();
        let preimages = report.preimages.keys().copied().take(MAX_PREIMAGE_COUNT);
        for item in self.channel.select_incoming_preimages(preimages) {
            let (height, is_marked) = split_use_mark(report.preimages[&item]);
            (self.record_heights.entry(item).or_default()).push(height);
            *self.mark_counts.entry(item).or_default() += usize::from(is_marked);
        }
        for live in &self.channel.htlcs {
            if live.htlc.offerer == Side::Remote
                && live.get_route().is_none()
                && let Some(&min_expiry) = report.receipt_expiries.get(&live.htlc.id)
            {
                (self.receipt_expiries.entry(live.htlc.id).or_default()).insert(min_expiry);
            }
        }
    }

    /// Returns the height that K reporters have reached.
    pub fn get_ledger_height(&self) -> Option<u32> {
        self.ledger_heights
            .iter()
            .copied()
            .nth_back(self.threshold - 1)
    }

    /// Returns the number of reporters whose ledger views have reached `min_height`.
    pub fn count_reporters_at(&self, min_height: u32) -> usize {
        (self
            .ledger_heights
            .iter()
            .filter(|&&height| height >= min_height))
        .count()
    }

    /// Returns the number of voters that report `item` with the use mark.
    pub fn count_marks(&self, item: &HtlcPreimage) -> usize {
        self.mark_counts.get(item).copied().unwrap_or(0)
    }

    /// Tells whether K voters have recorded `item` before the parts of its receipt could fail.
    /// One use mark proves it: a voter that forges the mark has the preimage, and could reveal it itself.
    fn is_complete(&self, item: &HtlcPreimage, min_expiry: u32) -> bool {
        self.count_marks(item) > 0 || self.count_timely_records(item, min_expiry) >= self.threshold
    }

    /// Judges the record of `item`. Adopted records and the missing reports of `total_count` voters
    /// could complete one that has begun.
    pub fn get_record_status(
        &self,
        item: &HtlcPreimage,
        min_expiry: u32,
        total_count: usize,
    ) -> RecordStatus {
        let Some(heights) = self.record_heights.get(item) else {
            return RecordStatus::Incomplete;
        };
        let adopted = (heights.iter()).filter(|height| **height == Some(ADOPTED_RECORD_HEIGHT));
        let unknown_count = adopted.count() + total_count.saturating_sub(self.reporter_count);
        match self.count_timely_records(item, min_expiry) {
            _ if self.is_complete(item, min_expiry) => RecordStatus::Complete,
            count if count + unknown_count >= self.threshold => RecordStatus::Unknown,
            _ => RecordStatus::Incomplete,
        }
    }

    fn count_timely_records(&self, item: &HtlcPreimage, min_expiry: u32) -> usize {
        let failure_height = ReceiptDeadlines::new(min_expiry, self.limits).failure_height;
        let heights = self.record_heights.get(item).into_iter().flatten();
        (heights.filter(|height| **height < Some(failure_height))).count()
    }

    /// Tells whether further reports could show that a preimage was recorded in time, or has the use mark.
    pub fn is_disputed(&self) -> bool {
        let height = self.get_ledger_height().unwrap_or(0);
        self.record_heights.keys().any(|item| {
            let live = (item.htlc_id).and_then(|id| self.channel.find_htlc(Side::Remote, id));
            let last_height = live.map_or(u32::MAX, |live| {
                live.htlc.cltv_expiry.saturating_sub(MIN_CLAIM_BLOCKS)
            });
            let expiries = item.htlc_id.and_then(|id| self.receipt_expiries.get(&id));
            let is_expired = (expiries.into_iter().flatten()).any(|&expiry| height >= expiry);
            (is_expired && self.count_marks(item) == 0)
                || (height > last_height
                    && self
                        .find_height(item)
                        .is_none_or(|found| found > last_height))
                || self
                    .iter_incomplete_deadlines(item)
                    .any(|deadlines| height >= deadlines.timeout_height)
        })
    }

    /// Tells whether the receipts decide on a preimage, because a released one has a record
    /// or its disclosure is due.
    pub fn needs_receipts(&self) -> bool {
        let height = self.get_ledger_height().unwrap_or(0);
        let is_due = |&min_expiry: &u32| {
            let deadlines = ReceiptDeadlines::new(min_expiry, self.limits);
            (deadlines.due_height..deadlines.timeout_height).contains(&height)
        };
        (self.record_heights.keys().filter_map(|item| item.htlc_id))
            .any(|htlc_id| self.receipt_expiries.contains_key(&htlc_id))
            || self.receipt_expiries.values().flatten().any(is_due)
    }

    /// Returns the number of voters that report `item`.
    pub fn count_reports(&self, item: &HtlcPreimage) -> usize {
        self.record_heights.get(item).map_or(0, Vec::len)
    }

    /// Lists the reported preimages, each with the height by which K voters had it.
    pub fn list_preimages(&self) -> PreimageHeights {
        (self.record_heights.keys())
            .map(|item| (*item, self.find_height(item)))
            .collect()
    }

    fn find_height(&self, item: &HtlcPreimage) -> Option<u32> {
        let mut heights = Vec::from_iter(self.record_heights[item].iter().flatten().copied());
        heights.sort_unstable();
        heights.get(self.threshold - 1).copied()
    }

    fn iter_incomplete_deadlines(
        &self,
        item: &HtlcPreimage,
    ) -> impl Iterator<Item = ReceiptDeadlines> {
        let expiries = item.htlc_id.and_then(|id| self.receipt_expiries.get(&id));
        (expiries.into_iter().flatten())
            .filter(|&&min_expiry| !self.is_complete(item, min_expiry))
            .map(|&min_expiry| ReceiptDeadlines::new(min_expiry, self.limits))
    }
}
