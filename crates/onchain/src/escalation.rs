//! How a claim's feerate rises when it misses blocks.

use std::collections::BTreeMap;

use bitcoin::{FeeRate, OutPoint};
use lnquorum_ledger::MempoolEntry;
use parking_lot::Mutex;

/// Within this distance of its deadline, a claim that misses a block is replaced.
pub(super) const URGENT_BLOCKS: u32 = 12;
pub(super) const MIN_URGENT_FACTOR: f64 = 1.5;
/// Bounds what a replacement pays above a feerate that was too low.
const MAX_FACTOR: f64 = 4.0;
/// Bounds, relative to the estimate, the replacement of an attempt that paid less than the estimate.
const MAX_ESTIMATE_FACTOR: f64 = 2.0;
/// The age at which an attempt is forgotten.
const BID_LIFETIME_BLOCKS: u32 = 144;

/// Tells whether `deadline` is so near that a claim must not miss a block.
pub(super) fn is_urgent(height: u32, deadline: Option<u32>) -> bool {
    deadline.is_some_and(|deadline| deadline <= height + URGENT_BLOCKS)
}

/// The feerate at which a transaction entered the mempool when the tip was at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FeeAttempt {
    pub feerate: FeeRate,
    pub height: u32,
}

impl From<&MempoolEntry> for FeeAttempt {
    fn from(entry: &MempoolEntry) -> Self {
        Self {
            feerate: entry.compute_feerate(),
            height: entry.height,
        }
    }
}

/// The rise of a feerate that was not enough, towards the cap at the deadline.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Escalation {
    previous: FeeRate,
    remaining_blocks: u32,
    min_factor: f64,
    max_factor: f64,
}

impl Escalation {
    /// Returns `None` if the estimate alone decides. An attempt that has missed no block is only repeated.
    pub fn new(
        attempt: FeeAttempt,
        height: u32,
        deadline: Option<u32>,
        has_estimate: bool,
    ) -> Option<Self> {
        let is_urgent = is_urgent(height, deadline);
        let (min_factor, max_factor) = match (attempt.height < height, is_urgent) {
            (_, false) if has_estimate => return None,
            (false, _) => (1.0, 1.0),
            (true, false) => (1.0, MAX_FACTOR),
            (true, true) => (MIN_URGENT_FACTOR, MAX_FACTOR),
        };
        Some(Self {
            previous: attempt.feerate,
            remaining_blocks: deadline?.saturating_sub(height).max(1),
            min_factor,
            max_factor,
        })
    }

    /// Keeps the result near `estimate` if the attempt paid less, which explains its missed blocks.
    pub fn with_estimate(mut self, estimate: FeeRate) -> Self {
        if self.previous < estimate {
            let ratio =
                estimate.to_sat_per_kwu() as f64 / self.previous.to_sat_per_kwu().max(1) as f64;
            self.max_factor = self.max_factor.min(MAX_ESTIMATE_FACTOR * ratio);
        }
        self
    }

    /// Tells whether the result can exceed `feerate`.
    pub fn can_exceed(&self, feerate: FeeRate) -> bool {
        self.max_factor > 1.0 || self.previous > feerate
    }

    /// Returns the next of equal steps, one for each block, that end at `max_feerate`.
    pub fn compute_feerate(&self, max_feerate: FeeRate) -> FeeRate {
        let previous = self.previous.to_sat_per_kwu().max(1) as f64;
        let ratio = max_feerate.to_sat_per_kwu() as f64 / previous;
        let factor = ratio.powf(1.0 / f64::from(self.remaining_blocks));
        FeeRate::from_sat_per_kwu(
            (previous * factor.clamp(self.min_factor, self.max_factor)) as u64,
        )
    }
}

/// This process's last attempt for each output. A peer that evicts a claim again and again would
/// otherwise reset its escalation. Losing the attempts costs only that escalation.
#[derive(Default)]
pub(super) struct FeeAttempts {
    /// The height of the last pruning, and the attempts.
    table: Mutex<(u32, BTreeMap<OutPoint, FeeAttempt>)>,
}

impl FeeAttempts {
    /// Returns the highest attempt for any of `outpoints`.
    pub fn find_highest(&self, outpoints: &[OutPoint]) -> Option<FeeAttempt> {
        let (_, attempts) = &*self.table.lock();
        (outpoints
            .iter()
            .filter_map(|outpoint| attempts.get(outpoint).copied()))
        .max()
    }

    pub fn record_attempt(&self, outpoints: &[OutPoint], attempt: FeeAttempt) {
        let (pruned_height, attempts) = &mut *self.table.lock();
        if *pruned_height < attempt.height {
            *pruned_height = attempt.height;
            attempts.retain(|_, old| old.height + BID_LIFETIME_BLOCKS > attempt.height);
        }
        attempts.extend(outpoints.iter().map(|outpoint| (*outpoint, attempt)));
    }
}
