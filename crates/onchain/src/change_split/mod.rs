//! Splitting of an account into enough outputs for the transactions that wait for one.
//!
//! An anchor spend needs a confirmed output of its own. While others wait, it pays its change to
//! several outputs, so their number multiplies with each block and no separate transaction has to confirm.
//! In the pool those outputs raise the claim's cap, so it splits at any feerate that it could pay alone.

#[cfg(test)]
mod model;

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::{
    Account, MAX_EXTRA_CHANGE_COUNT, MIN_EXTRA_CHANGE_SAT, WalletInput,
};

use crate::fee_payment::Attempt;

/// The part of the balance that stays in one output, for a fee near its cap.
const RETAINED_PERCENT: u64 = 25;

/// A transaction that found no fee input.
#[derive(Clone, Copy)]
struct WaitingClaim {
    /// The height of its last attempt.
    height: u32,
    /// The least input that pays its fee.
    input_sat: u64,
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
    /// `input_sat` is `None` if the transaction for `contested` needs no input any more.
    pub fn record_attempt(&mut self, contested: OutPoint, input_sat: Option<u64>) {
        let height = self.height;
        match input_sat {
            Some(input_sat) => self
                .waiting
                .insert(contested, WaitingClaim { height, input_sat }),
            None => self.waiting.remove(&contested),
        };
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
}

/// Returns what a split leaves in an output of an account with `balance_sat`.
pub(super) fn compute_retained_sat(balance_sat: u64, is_largest: bool) -> u64 {
    balance_sat / 100 * RETAINED_PERCENT * u64::from(is_largest)
}

/// Returns the values of the outputs that `attempt` splits off the change of `inputs`: as many of
/// `missing_sat` as they can fund, and at least `attempt.extra_change_count`.
pub(super) fn plan_extra_change(
    attempt: &Attempt,
    inputs: &[WalletInput],
    missing_sat: &[u64],
    get_retained_sat: impl FnOnce() -> u64,
) -> Vec<u64> {
    let input_sat: u64 = inputs.iter().map(|input| input.value_sat).sum();
    let (min_count, retained_sat) = (attempt.extra_change_count, LazyCell::new(get_retained_sat));
    let plan_split = |count: usize| {
        let split = attempt.with_extra_change(count);
        let fee_sat = match attempt.account {
            Account::FeeReserve => split.compute_fee_sat(1)?,
            _ => split.compute_replaceable_fee_sat(1)?,
        };
        let own_fee_sat =
            (attempt.with_extra_change(0).compute_fee_sat(1)).unwrap_or(attempt.terms.max_fee_sat);
        let min_sat = missing_sat[count - 1].max(2 * own_fee_sat);
        let change_sat = input_sat.checked_sub(fee_sat)?;
        let value_sat = compute_extra_change_sat(change_sat, count, min_sat, *retained_sat)?;
        Some(vec![value_sat; count])
    };
    let counts = (min_count.max(1)..=missing_sat.len()).filter(|_| inputs.len() == 1);
    counts.rev().find_map(plan_split).unwrap_or_else(|| {
        let fee_sat = attempt.compute_fee_sat(inputs.len()).unwrap_or(0);
        vec![input_sat.saturating_sub(fee_sat) / (min_count as u64 + 1); min_count]
    })
}

/// Returns the value of each of `extra_count` outputs that are split off `change_sat`, unless they
/// would be below `min_sat` or [`MIN_EXTRA_CHANGE_SAT`]. The change keeps `retained_sat`.
fn compute_extra_change_sat(
    change_sat: u64,
    extra_count: usize,
    min_sat: u64,
    retained_sat: u64,
) -> Option<u64> {
    let equal_sat = change_sat / (extra_count as u64 + 1);
    let value_sat = equal_sat.min(change_sat.saturating_sub(retained_sat) / extra_count as u64);
    (value_sat >= min_sat.max(MIN_EXTRA_CHANGE_SAT)).then_some(value_sat)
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
            let value_sat =
                compute_extra_change_sat(change_sat, extra_count, 2 * fee_sat, retained_sat);
            assert_eq!(value_sat, expected_sat);
        }
    }

    /// Each of `claim_count` claims at height 7 needs 5,000 sat.
    fn build_shortage(claim_count: u32) -> OutputShortage {
        let mut shortage = OutputShortage::default();
        shortage.advance_height(7, |_| false);
        for vout in 0..claim_count {
            shortage.record_attempt(
                OutPoint {
                    vout,
                    ..OutPoint::null()
                },
                Some(5_000),
            );
        }
        shortage.advance_height(8, |_| false);
        shortage
    }

    #[test]
    fn shortage_counts_recent_attempts_less_present_and_added_outputs() {
        let mut shortage = build_shortage(20);
        for (height, added_count, expected_count) in
            [(8, 0, 16), (8, 16, 3), (20, 0, 16), (21, 0, 0)]
        {
            shortage.advance_height(height, |_| false);
            shortage.record_split(added_count);
            let missing_sat = shortage.list_missing_values_sat(|| vec![4_999, 5_000]);
            assert_eq!(missing_sat.len(), expected_count);
        }
    }
}
