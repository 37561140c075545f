//! The limit on what the node pays from the wallet to confirm zero-fee commitments.
//!
//! A close must not need an update quorum, so the allowance table cannot hold these fees. Each
//! device counts its own signatures instead. Any K signers include one of N-K+1 given honest
//! devices, so each device gets that part of `daily_fee_limit_sat`.

use std::collections::BTreeMap;

use crate::{DAY_S, Rule, Slot, ValidationContext, Violation};

/// The Unix time of the last signature and the highest fee, for each channel. A channel has one
/// confirmed anchor, so it pays at most one of its fees.
#[derive(Default)]
pub(super) struct AnchorFees(BTreeMap<Slot, (u64, u64)>);

impl AnchorFees {
    /// Records `fee_sat` for the anchor of `slot`, unless that exceeds this device's limit.
    pub fn charge_fee(
        &mut self,
        slot: Slot,
        fee_sat: u64,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let threshold = validation_context.cluster.threshold();
        let limit_sat = validation_context.settings.limits.daily_fee_limit_sat
            / u64::from(threshold.n() - threshold.k() + 1);
        self.charge_within(slot, fee_sat, validation_context.now_s, limit_sat)
    }

    fn charge_within(
        &mut self,
        slot: Slot,
        fee_sat: u64,
        now_s: u64,
        limit_sat: u64,
    ) -> Result<(), Violation> {
        self.0
            .retain(|_, (time_s, _)| now_s < time_s.saturating_add(DAY_S));
        let previous_sat = self.0.get(&slot).map_or(0, |(_, fee_sat)| *fee_sat);
        let fees = self.0.values().map(|(_, fee_sat)| *fee_sat);
        let total_sat = fees.fold(fee_sat.saturating_sub(previous_sat), u64::saturating_add);
        let name = "sat of the node's anchor spends on this device in 24 hours";
        Rule::DailyFeeLimit.require_at_most(name, total_sat, limit_sat)?;
        self.0.insert(slot, (now_s, fee_sat.max(previous_sat)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_fee_of_each_channel_counts_for_a_day() {
        let mut fees = AnchorFees::default();
        for (slot, fee_sat, now_s, is_allowed) in [
            (1, 600, 0, true),
            (1, 700, 0, true),
            (1, 1, 0, true),
            (2, 301, DAY_S - 1, false),
            (2, 300, DAY_S - 1, true),
            (3, 701, DAY_S, false),
            (3, 700, DAY_S, true),
        ] {
            let result = fees.charge_within(slot, fee_sat, now_s, 1_000);
            assert_eq!(result.is_ok(), is_allowed, "{fee_sat} sat on slot {slot}");
        }
    }
}
