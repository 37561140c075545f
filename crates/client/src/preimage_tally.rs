//! Counts the voters' reports on the preimages of one slot.
//!
//! An update quorum has at least 2K-1 voters. So K voters report a complete record, even if K-1 are
//! wiped, lying or unreachable.

use std::collections::BTreeMap;

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Channel, HtlcPreimage, MAX_PREIMAGE_COUNT, MIN_CLAIM_BLOCKS, PreimageHeights, PreimageReport,
};

/// The reports on one slot.
pub(crate) struct PreimageTally<'a> {
    pub reporter_count: usize,
    /// K.
    threshold: usize,
    channel: &'a Channel,
    /// The height at which each reporter has recorded a preimage.
    record_heights: BTreeMap<HtlcPreimage, Vec<Option<u32>>>,
    /// The heights of the reporters' ledger views, in ascending order.
    ledger_heights: Vec<u32>,
}

impl<'a> PreimageTally<'a> {
    pub fn new(threshold: usize, channel: &'a Channel) -> Self {
        Self {
            reporter_count: 0,
            threshold,
            channel,
            record_heights: BTreeMap::new(),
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
            (self.record_heights.entry(item).or_default()).push(report.preimages[&item]);
        }
    }

    /// Returns the height that K reporters have reached.
    pub fn get_ledger_height(&self) -> Option<u32> {
        self.ledger_heights
            .iter()
            .copied()
            .nth_back(self.threshold - 1)
    }

    /// Tells whether the incoming HTLC `htlc_id` can be a part of a received payment.
    pub fn is_unrouted(&self, htlc_id: u64) -> bool {
        (self.channel.find_htlc(Side::Remote, htlc_id))
            .is_some_and(|live| live.get_circuit().is_none())
    }

    /// Tells whether further reports could show that a preimage was recorded in time.
    pub fn is_disputed(&self) -> bool {
        let height = self.get_ledger_height().unwrap_or(0);
        self.record_heights.keys().any(|item| {
            let live = (item.htlc_id).and_then(|id| self.channel.find_htlc(Side::Remote, id));
            let last_height = live.map_or(u32::MAX, |live| {
                live.htlc.cltv_expiry.saturating_sub(MIN_CLAIM_BLOCKS)
            });
            height > last_height
                && self
                    .find_height(item)
                    .is_none_or(|found| found > last_height)
        })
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
}
