//! Divides a payment into parts that the peer's limits admit. No I/O.

use std::ops::RangeInclusive;

use lnquorum_channel::Side;
use lnquorum_protocol::{Channel, Generation};

use crate::channel::compute_spendable_msat;

/// Keeps the time of a split linear in the number of channels.
const MAX_ATTEMPT_COUNT: usize = 16;

/// Returns the amounts in msat that one more HTLC of ours can have, if there is any.
pub(crate) fn compute_part_range(channel: &Channel) -> Option<RangeInclusive<u64>> {
    let config = channel.parameters().remote_config;
    let (htlc_count, in_flight_msat) = (channel.list_htlcs(Side::Remote, Generation::Newest))
        .filter(|live| live.htlc.offerer == Side::Local)
        .fold((0, 0u64), |(count, total_msat), live| {
            (count + 1, total_msat.saturating_add(live.htlc.amount_msat))
        });
    let max_msat = (config
        .max_htlc_value_in_flight_msat
        .checked_sub(in_flight_msat)?)
    .min(compute_spendable_msat(channel)?);
    let range = config.htlc_minimum_msat.max(1)..=max_msat;
    (htlc_count < config.max_accepted_htlcs && !range.is_empty()).then_some(range)
}

/// Returns one amount for each of `ranges`, which is 0 or within that range. The amounts total
/// `amount_msat`, and earlier ranges are preferred.
pub(crate) fn split_amount(amount_msat: u64, ranges: &[RangeInclusive<u64>]) -> Option<Vec<u64>> {
    // A range's minimum can exclude a later range that suffices, so each attempt skips one more.
    (0..ranges.len().min(MAX_ATTEMPT_COUNT)).find_map(|first_index| {
        let mut parts_msat = vec![0; ranges.len()];
        let (mut remaining_msat, mut capacity_msat) = (amount_msat, 0u64);
        for (part_msat, range) in parts_msat.iter_mut().zip(ranges).skip(first_index) {
            if capacity_msat < amount_msat && *range.start() <= remaining_msat {
                *part_msat = *range.start();
                remaining_msat -= range.start();
                capacity_msat = capacity_msat.saturating_add(*range.end());
            }
        }
        for (part_msat, range) in parts_msat.iter_mut().zip(ranges) {
            if *part_msat > 0 {
                let increment_msat = remaining_msat.min(range.end() - *part_msat);
                *part_msat += increment_msat;
                remaining_msat -= increment_msat;
            }
        }
        (remaining_msat == 0).then_some(parts_msat)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_stay_within_their_ranges() {
        let ranges = [10..=100, 30..=100];
        assert_eq!(split_amount(100, &ranges), Some(vec![100, 0]));
        assert_eq!(split_amount(101, &ranges), Some(vec![71, 30]));
        assert_eq!(split_amount(200, &ranges), Some(vec![100, 100]));
        assert_eq!(split_amount(201, &ranges), None);
        assert_eq!(split_amount(9, &ranges), None);
        assert_eq!(split_amount(20, &[30..=100, 1..=50]), Some(vec![0, 20]));
        assert_eq!(split_amount(50, &[30..=40, 30..=60]), Some(vec![0, 50]));
    }
}
