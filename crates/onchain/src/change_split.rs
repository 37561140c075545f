//! Splitting of an account into enough outputs for the transactions that wait for one.
//!
//! An anchor spend needs a confirmed output of its own. While others wait, it pays its change to
//! several outputs, so their number multiplies with each block and no separate transaction has to confirm.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::{
    MAX_EXTRA_CHANGE_COUNT, MIN_EXTRA_CHANGE_SAT, MIN_RESERVE_CHANGE_SAT,
};

use crate::preemption::priority::ClaimPriority;

/// The part of the balance that stays in one output, for forwards that have no share yet.
const RETAINED_PERCENT: u64 = 25;
/// The blocks that [`OutputShortage::find_backlog_input_sat`] does not count on.
const MARGIN_BLOCKS: u32 = 2;

/// A transaction that found no fee input.
#[derive(Clone, Copy)]
pub(super) struct WaitingClaim {
    /// The height of its last attempt.
    pub height: u32,
    /// The least input that pays its fee.
    pub input_sat: u64,
    /// Its priority, if the reserve backs it.
    pub split_priority: Option<ClaimPriority>,
    /// Whether an extra output would lower its feerate.
    pub is_capped: bool,
}

/// The transactions that found no fee input.
#[derive(Default)]
pub(super) struct OutputShortage {
    /// By contested output.
    waiting: BTreeMap<OutPoint, WaitingClaim>,
    height: u32,
    /// The outputs that the transactions of `height` add.
    added_count: usize,
}

impl OutputShortage {
    /// `waiting` is `None` if the transaction for `contested` needs no input any more.
    pub fn record_attempt(&mut self, contested: OutPoint, waiting: Option<WaitingClaim>) {
        match waiting {
            Some(waiting) => self.waiting.insert(contested, waiting),
            None => self.waiting.remove(&contested),
        };
    }

    pub fn has_waiting_claim(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn record_split(&mut self, added_count: usize) {
        self.added_count += added_count;
    }

    /// Reverts [`Self::record_split`] for `output_count` outputs that were not broadcast.
    pub fn revert_split(&mut self, output_count: usize) {
        self.added_count = self.added_count.saturating_sub(output_count);
    }

    /// At a new `height`, drops the outdated attempts and those whose contested output `is_spent`.
    pub fn advance_height(&mut self, height: u32, is_spent: impl Fn(&OutPoint) -> bool) {
        if height > self.height {
            // Several blocks can arrive between two attempts.
            let previous_height = std::mem::replace(&mut self.height, height);
            self.waiting.retain(|contested, claim| {
                claim.height + 1 >= previous_height && !is_spent(contested)
            });
            self.added_count = 0;
        }
    }

    /// Lists the least value of each output that one transaction should add to its account. The result
    /// and the account's values from `list_values_sat` are in ascending order.
    pub fn list_missing_values_sat(&self, list_values_sat: impl FnOnce() -> Vec<u64>) -> Vec<u64> {
        if self.waiting.len() <= self.added_count {
            return Vec::new();
        }
        let mut values_sat = list_values_sat();
        let mut missing_sat = Vec::from_iter(self.waiting.values().map(|claim| claim.input_sat));
        missing_sat.sort_unstable_by(|left, right| right.cmp(left));
        missing_sat.retain(|input_sat| {
            values_sat
                .pop_if(|value_sat| *value_sat >= *input_sat)
                .is_none()
        });
        let missing_sat = missing_sat.into_iter().rev().skip(self.added_count);
        missing_sat.take(MAX_EXTRA_CHANGE_COUNT).collect()
    }

    /// Returns the least value of the outputs that a backlog needs. That is a set of claims which can add
    /// outputs, protect over `min_forward_sat`, and may miss their deadline unless the outputs multiply.
    /// `list_values_sat` returns the reserve's values in ascending order.
    pub fn find_backlog_input_sat(
        &self,
        min_forward_sat: u64,
        list_values_sat: impl FnOnce() -> Vec<u64>,
    ) -> Option<u64> {
        self.find_backlog(min_forward_sat, |claim| !claim.is_capped, list_values_sat)
    }

    /// Tells whether there is a backlog, if capped claims count too.
    pub fn has_backlog(&self, list_values_sat: impl FnOnce() -> Vec<u64>) -> bool {
        self.find_backlog(0, |_| true, list_values_sat).is_some()
    }

    fn find_backlog(
        &self,
        min_forward_sat: u64,
        is_counted: impl Fn(&WaitingClaim) -> bool,
        list_values_sat: impl FnOnce() -> Vec<u64>,
    ) -> Option<u64> {
        let values_sat = LazyCell::new(list_values_sat);
        let count_outputs = |input_sat| {
            values_sat.len() - values_sat.partition_point(|value_sat| *value_sat < input_sat)
        };
        let mut claims = Vec::from_iter(self.waiting.values().filter_map(|claim| {
            let priority = claim.split_priority.filter(|_| is_counted(claim))?;
            (priority.last_height > self.height && count_outputs(claim.input_sat) > 0)
                .then_some((priority, claim.input_sat))
        }));
        claims.sort_unstable_by_key(|(priority, _)| priority.last_height);
        let (mut min_input_sat, mut max_input_sat, mut forward_sat) = (u64::MAX, 0, 0u64);
        let inputs_sat = (1..)
            .zip(claims)
            .filter_map(|(claim_count, (priority, input_sat))| {
                min_input_sat = min_input_sat.min(input_sat);
                max_input_sat = max_input_sat.max(input_sat);
                forward_sat = forward_sat.saturating_add(priority.forward_sat);
                let block_count =
                    (priority.last_height - self.height).saturating_sub(MARGIN_BLOCKS);
                [min_input_sat, max_input_sat]
                    .into_iter()
                    .find(|input_sat| {
                        let output_count = count_outputs(*input_sat);
                        // An HTLC transaction follows each anchor spend.
                        forward_sat > min_forward_sat
                            && claim_count > 1
                            && 2 * claim_count
                                > output_count.saturating_mul(block_count.max(1) as usize)
                    })
            });
        inputs_sat.min()
    }
}

/// Returns the least value of an extra output that is to pay `fee_sat`. For a backlog it can be below
/// [`MIN_EXTRA_CHANGE_SAT`], or a reserve that backs many small HTLCs could not be spent in time.
pub(super) fn compute_min_change_sat(fee_sat: u64, has_backlog: bool) -> u64 {
    let floor_sat = match has_backlog {
        true => (4 * fee_sat).clamp(MIN_RESERVE_CHANGE_SAT, MIN_EXTRA_CHANGE_SAT),
        false => MIN_EXTRA_CHANGE_SAT,
    };
    floor_sat.max(2 * fee_sat)
}

/// Returns what a split leaves in an output of an account with `balance_sat`.
pub(super) fn compute_retained_sat(balance_sat: u64, is_largest: bool) -> u64 {
    balance_sat / 100 * RETAINED_PERCENT * u64::from(is_largest)
}

/// Returns the value of each of `extra_count` outputs that are split off `change_sat`, unless they
/// would be below `min_sat`. The change keeps `retained_sat`.
pub(super) fn compute_extra_change_sat(
    change_sat: u64,
    extra_count: usize,
    min_sat: u64,
    retained_sat: u64,
) -> Option<u64> {
    let equal_sat = change_sat / (extra_count as u64 + 1);
    let value_sat = equal_sat.min(change_sat.saturating_sub(retained_sat) / extra_count as u64);
    (value_sat >= min_sat).then_some(value_sat)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_keeps_one_large_output_and_makes_no_small_one() {
        for (change_sat, extra_count, fee_sat, is_largest, expected_sat) in [
            (10_000_000, 1, 5_000, true, Some(5_000_000)),
            (10_000_000, 15, 5_000, true, Some(500_000)),
            (2_499_000, 1, 5_000, true, None),
            (2_499_000, 1, 5_000, false, Some(1_249_500)),
            (400_000, 15, 5_000, false, Some(25_000)),
            (400_000, 16, 5_000, false, None),
            (400_000, 15, 13_000, false, None),
        ] {
            let retained_sat = compute_retained_sat(10_000_000, is_largest);
            let value_sat = compute_extra_change_sat(
                change_sat,
                extra_count,
                compute_min_change_sat(fee_sat, false),
                retained_sat,
            );
            assert_eq!(value_sat, expected_sat);
        }
    }

    /// Each of `claim_count` claims at height 7 needs 5,000 sat, and protects 100,000 sat.
    fn build_shortage(claim_count: u32, last_height: u32) -> OutputShortage {
        let mut shortage = OutputShortage::default();
        let claim = WaitingClaim {
            height: 7,
            input_sat: 5_000,
            split_priority: Some(ClaimPriority::new(Some(last_height), 100_000)),
            is_capped: false,
        };
        for vout in 0..claim_count {
            shortage.record_attempt(
                OutPoint {
                    vout,
                    ..OutPoint::null()
                },
                Some(claim),
            );
        }
        shortage.advance_height(8, |_| false);
        shortage
    }

    #[test]
    fn shortage_counts_recent_attempts_less_present_and_added_outputs() {
        let mut shortage = build_shortage(20, 30);
        for (height, added_count, expected_count) in
            [(8, 0, 16), (8, 16, 3), (20, 0, 16), (21, 0, 0)]
        {
            shortage.advance_height(height, |_| false);
            shortage.record_split(added_count);
            let missing_sat = shortage.list_missing_values_sat(|| vec![4_999, 5_000]);
            assert_eq!(missing_sat.len(), expected_count);
        }
    }

    #[test]
    fn backlog_needs_too_few_outputs_a_future_deadline_and_a_greater_stake() {
        for (claim_count, last_height, values_sat, min_forward_sat, expected_sat) in [
            (6, 20, vec![4_999, 9_000], 0, Some(5_000)),
            (5, 20, vec![9_000], 0, None),
            (6, 20, vec![5_000, 9_000], 0, None),
            (6, 20, vec![4_999], 0, None),
            (6, 20, vec![9_000], 600_000, None),
            (6, 8, vec![9_000], 0, None),
            (1, 9, vec![9_000], 0, None),
        ] {
            let shortage = build_shortage(claim_count, last_height);
            assert_eq!(
                shortage.find_backlog_input_sat(min_forward_sat, || values_sat),
                expected_sat
            );
        }
    }
}
