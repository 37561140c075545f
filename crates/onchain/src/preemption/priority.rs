//! Which of two transactions gets a fee input that both need.
//!
//! Every process runs passes on every closing channel, so each derives the same priorities, also for
//! the claims that another process has broadcast.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::OutPoint;
use lnquorum_protocol::Limits;
use parking_lot::Mutex;

use crate::commitment::PendingClose;
use crate::deadlines::compute_claim_height;

/// With at most this many blocks left, a claim does not wait for a holder's confirmation.
const CRITICAL_BLOCKS: u32 = 3;
/// The age at which a priority that no pass has renewed is forgotten.
const PRIORITY_LIFETIME_BLOCKS: u32 = 144;

/// What the delay of a transaction can lose, and when.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ClaimPriority {
    /// The last block in which it confirms in time.
    pub last_height: u32,
    /// The total of the forwards and received payments that it protects.
    pub forward_sat: u64,
}

/// How a holder's feerate compares with what a waiting claim would pay.
#[derive(Clone, Copy, Debug)]
pub(crate) enum HolderStatus {
    Sufficient,
    /// It is lower, and the holder's own pass may still raise it.
    Underpaying,
    /// It is lower, and nothing raises it.
    Capped {
        has_missed_block: bool,
    },
}

impl ClaimPriority {
    pub const WITHOUT_DEADLINE: Self = Self {
        last_height: u32::MAX,
        forward_sat: 0,
    };

    pub fn new(last_height: Option<u32>, forward_sat: u64) -> Self {
        last_height.map_or(Self::WITHOUT_DEADLINE, |last_height| Self {
            last_height,
            forward_sat,
        })
    }

    /// A commitment must confirm one block before the claim of its first HTLC.
    pub fn from_close(close: &PendingClose, limits: &Limits) -> Self {
        let claim_height = (close.deadline).map(|deadline| compute_claim_height(deadline, limits));
        let last_height = claim_height.map(|height| height.saturating_sub(1));
        Self::new(last_height, close.value_at_risk.forward_sat)
    }

    /// Returns the priority of two claims that are evicted together.
    pub fn merge_priority(self, other: Self) -> Self {
        Self {
            last_height: self.last_height.min(other.last_height),
            forward_sat: self.forward_sat.saturating_add(other.forward_sat),
        }
    }

    pub fn is_critical(self, height: u32) -> bool {
        self.last_height <= height + CRITICAL_BLOCKS
    }

    /// Fewer remaining blocks rank higher, and then a larger `forward_sat`. An overdue claim races the
    /// peer for the next block.
    pub fn compute_rank(self, height: u32) -> (Reverse<u32>, u64) {
        (Reverse(self.last_height.max(height + 1)), self.forward_sat)
    }

    fn has_precedence(self, other: Self, height: u32) -> bool {
        self.is_critical(height) && self.compute_rank(height) > other.compute_rank(height)
    }

    /// Tells whether this urgent claim may take the input of `holder`, which is `None` if unknown.
    pub fn may_replace(self, holder: Option<Self>, status: HolderStatus, height: u32) -> bool {
        let Some(holder) = holder else {
            return matches!(status, HolderStatus::Capped { .. });
        };
        let is_protected =
            holder.forward_sat > self.forward_sat || holder.has_precedence(self, height);
        self.has_precedence(holder, height)
            || match status {
                HolderStatus::Sufficient => false,
                HolderStatus::Underpaying => !is_protected,
                HolderStatus::Capped { has_missed_block } => {
                    !is_protected || has_missed_block && holder.last_height != height + 1
                }
            }
    }
}

/// The priorities that this process's passes have computed, by HTLC output or funding output.
#[derive(Default)]
pub(crate) struct ClaimPriorities(Mutex<PriorityTable>);

#[derive(Default)]
struct PriorityTable {
    pruned_height: u32,
    entries: BTreeMap<OutPoint, PriorityEntry>,
}

struct PriorityEntry {
    priority: ClaimPriority,
    pass_height: u32,
}

impl ClaimPriorities {
    pub fn record_priority(&self, outpoint: OutPoint, priority: ClaimPriority, height: u32) {
        let mut table = self.0.lock();
        if table.pruned_height < height {
            table.pruned_height = height;
            (table.entries)
                .retain(|_, entry| entry.pass_height + PRIORITY_LIFETIME_BLOCKS > height);
        }
        let entry = PriorityEntry {
            priority,
            pass_height: height,
        };
        table.entries.insert(outpoint, entry);
    }

    /// Returns the merged priority of those of `outpoints` that are recorded.
    pub fn find_priority(&self, outpoints: &[OutPoint]) -> Option<ClaimPriority> {
        let table = self.0.lock();
        (outpoints.iter())
            .filter_map(|outpoint| Some(table.entries.get(outpoint)?.priority))
            .reduce(ClaimPriority::merge_priority)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEIGHT: u32 = 100;
    const STATUSES: [HolderStatus; 4] = [
        HolderStatus::Sufficient,
        HolderStatus::Underpaying,
        HolderStatus::Capped {
            has_missed_block: false,
        },
        HolderStatus::Capped {
            has_missed_block: true,
        },
    ];

    #[test]
    fn replacement_follows_deadlines_and_forward_totals() {
        // The claim, the holder, and the result for each of `STATUSES`.
        for (claim, holder, expected) in [
            ((116, 50), Some((101, 800)), [false; 4]),
            ((101, 50), Some((101, 800)), [false; 4]),
            ((90, 50), Some((101, 800)), [false; 4]),
            ((101, 800), Some((116, 50)), [true; 4]),
            ((101, 800), Some((90, 50)), [true; 4]),
            ((103, 50), Some((116, 800)), [true; 4]),
            ((104, 50), Some((116, 800)), [false, false, false, true]),
            ((110, 50), Some((90, 800)), [false, false, false, true]),
            ((110, 800), Some((101, 50)), [false; 4]),
            ((110, 800), Some((105, 50)), [false, true, true, true]),
            ((101, 800), Some((101, 800)), [false, true, true, true]),
            ((101, 800), None, [false, false, true, true]),
        ] {
            let build_priority = |(height, sat)| ClaimPriority::new(Some(height), sat);
            let actual = STATUSES.map(|status| {
                build_priority(claim).may_replace(holder.map(build_priority), status, HEIGHT)
            });
            assert_eq!(actual, expected, "claim {claim:?}, holder {holder:?}");
        }
    }
}
