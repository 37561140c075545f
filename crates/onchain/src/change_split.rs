//! Splitting of an account into enough outputs for the transactions that wait for one.
//!
//! An anchor spend needs a confirmed output of its own. While others wait, it pays its change to
//! several outputs, so their number multiplies with each block and no separate transaction has to confirm.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use lnquorum_protocol::spend::{MAX_EXTRA_CHANGE_COUNT, MIN_EXTRA_CHANGE_SAT};

/// The part of the balance that stays in one output, for forwards that have no share yet.
const RETAINED_PERCENT: u64 = 25;

/// The transactions that found no fee input.
#[derive(Default)]
pub(super) struct OutputShortage {
    /// The height of each one's last attempt, by its contested output.
    waiting: BTreeMap<OutPoint, u32>,
    height: u32,
    /// The outputs that the transactions of `height` add.
    added_count: usize,
}

impl OutputShortage {
    pub fn record_attempt(&mut self, contested: OutPoint, height: u32, is_waiting: bool) {
        match is_waiting {
            true => self.waiting.insert(contested, height),
            false => self.waiting.remove(&contested),
        };
    }

    pub fn record_split(&mut self, added_count: usize) {
        self.added_count += added_count;
    }

    /// Returns how many outputs one transaction at `height` should add to its account.
    pub fn count_missing_outputs(
        &mut self,
        height: u32,
        count_outputs: impl FnOnce() -> usize,
    ) -> usize {
        if height > self.height {
            // Several blocks can arrive between two attempts.
            let previous_height = std::mem::replace(&mut self.height, height);
            self.waiting
                .retain(|_, last_height| *last_height + 1 >= previous_height);
            self.added_count = 0;
        }
        match self.waiting.len().saturating_sub(self.added_count) {
            0 => 0,
            count => count
                .saturating_sub(count_outputs())
                .min(MAX_EXTRA_CHANGE_COUNT),
        }
    }
}

/// Returns what a split leaves in an output of an account with `balance_sat`.
pub(super) fn compute_retained_sat(balance_sat: u64, is_largest: bool) -> u64 {
    balance_sat / 100 * RETAINED_PERCENT * u64::from(is_largest)
}

/// Returns the value of each of `extra_count` outputs that are split off `change_sat`, unless they
/// would be too small to pay twice `fee_sat`. The change keeps `retained_sat`.
pub(super) fn compute_extra_change_sat(
    change_sat: u64,
    extra_count: usize,
    fee_sat: u64,
    retained_sat: u64,
) -> Option<u64> {
    let equal_sat = change_sat / (extra_count as u64 + 1);
    let value_sat = equal_sat.min(change_sat.saturating_sub(retained_sat) / extra_count as u64);
    (value_sat >= MIN_EXTRA_CHANGE_SAT.max(2 * fee_sat)).then_some(value_sat)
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
                compute_extra_change_sat(change_sat, extra_count, fee_sat, retained_sat);
            assert_eq!(value_sat, expected_sat);
        }
    }

    #[test]
    fn shortage_counts_recent_attempts_less_present_and_added_outputs() {
        let mut shortage = OutputShortage::default();
        for vout in 0..20 {
            shortage.record_attempt(
                OutPoint {
                    vout,
                    ..OutPoint::null()
                },
                7,
                true,
            );
        }
        assert_eq!(shortage.count_missing_outputs(8, || 1), 16);
        shortage.record_split(16);
        assert_eq!(shortage.count_missing_outputs(8, || 1), 3);
        assert_eq!(shortage.count_missing_outputs(20, || 1), 16);
        assert_eq!(shortage.count_missing_outputs(21, || 1), 0);
    }
}
