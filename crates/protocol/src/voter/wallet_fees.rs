//! The limits on what the node and the watchtowers pay from the wallet for closes.
//!
//! A close must not need an update quorum, so the allowance table cannot hold these fees. Each
//! device counts its own signatures instead. Any K signers include one of N-K+1 given honest
//! devices, so the cluster signs at most N-K+1 times a device's limit.

use std::collections::BTreeMap;

use lnquorum_channel::Claim;
use lnquorum_crypto::PublicIdentity;

use super::records::{RecordKey, Records};
use crate::spend::{Account, Purpose, SpendRequest};
use crate::{DAY_S, Rule, Slot, ValidationContext, Violation};

/// The least that a watchtower's transaction counts, which bounds the number of entries.
const MIN_WATCHTOWER_CHARGE_SAT: u64 = 500;

/// Each key has its own limit, so that a stolen one cannot use up that of an honest coordinator.
pub(super) type WalletFees = BTreeMap<PublicIdentity, DailyFees>;

impl Records {
    /// Records `fee_sat` for the anchor of `slot`, unless that exceeds this device's limit.
    pub(super) fn charge_node_fee(
        &mut self,
        slot: Slot,
        fee_sat: u64,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let (threshold, settings) = (
            validation_context.cluster.threshold(),
            validation_context.settings,
        );
        let limit_sat =
            settings.limits.daily_fee_limit_sat / u64::from(threshold.n() - threshold.k() + 1);
        self.charge_wallet_fee(
            settings.node_key,
            (slot, None),
            fee_sat,
            validation_context.now_s,
            limit_sat,
        )
    }

    /// Records the fee of `request` if the wallet pays it for a claim, unless that exceeds
    /// `daily_fee_limit_sat`, which an honest watchtower also applies itself.
    pub(super) fn charge_watchtower_fee(
        &mut self,
        watchtower_key: PublicIdentity,
        request: &SpendRequest,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let Purpose::Claims(claims) = &request.purpose else {
            return Ok(());
        };
        if request.account != Account::Wallet || request.wallet_inputs.is_empty() {
            return Ok(());
        }
        let signed_input = (claims.inputs.iter()).find(|input| input.claim != Claim::SharedAnchor);
        self.charge_wallet_fee(
            watchtower_key,
            (claims.slot, signed_input.map(|input| input.outpoint.vout)),
            request.fee_sat.max(MIN_WATCHTOWER_CHARGE_SAT),
            validation_context.now_s,
            validation_context.settings.limits.daily_fee_limit_sat,
        )
    }

    /// The fee is durable before the shares leave, so a restart does not reset the total.
    fn charge_wallet_fee(
        &mut self,
        key: PublicIdentity,
        output: CommitmentOutput,
        fee_sat: u64,
        now_s: u64,
        limit_sat: u64,
    ) -> Result<(), Violation> {
        let fees = self.wallet_fees.entry(key).or_default();
        let lapsed_outputs = fees.remove_lapsed_fees(now_s);
        (self.dirty_keys).extend(lapsed_outputs.map(|output| RecordKey::WalletFee(key, output)));
        fees.charge_within(output, fee_sat, now_s, limit_sat)?;
        self.dirty_keys.insert(RecordKey::WalletFee(key, output));
        Ok(())
    }

    /// Returns the Unix time and the fee that are recorded for `key` and `output`.
    pub(super) fn find_wallet_fee(
        &self,
        key: &PublicIdentity,
        output: &CommitmentOutput,
    ) -> Option<(u64, u64)> {
        self.wallet_fees.get(key)?.0.get(output).copied()
    }
}

/// A channel, and an output index or `None` for the commitment's only shared anchor. A channel has one
/// confirmed commitment, so at most one transaction that spends this output pays its fee. A forged
/// commitment can have any number of keyed anchors, so those count by their index.
pub(super) type CommitmentOutput = (Slot, Option<u32>);

/// The Unix time of the last signature and the highest fee, for each output.
#[derive(Default)]
pub(super) struct DailyFees(pub BTreeMap<CommitmentOutput, (u64, u64)>);

impl DailyFees {
    /// A fee from a clock that was a day ahead lapses too, or it could hold the limit for years.
    fn remove_lapsed_fees(&mut self, now_s: u64) -> impl Iterator<Item = CommitmentOutput> {
        (self
            .0
            .extract_if(.., move |_, (time_s, _)| now_s.abs_diff(*time_s) >= DAY_S))
        .map(|(output, _)| output)
    }

    fn charge_within(
        &mut self,
        output: CommitmentOutput,
        fee_sat: u64,
        now_s: u64,
        limit_sat: u64,
    ) -> Result<(), Violation> {
        let previous_sat = self.0.get(&output).map_or(0, |(_, fee_sat)| *fee_sat);
        let fees = self.0.values().map(|(_, fee_sat)| *fee_sat);
        let total_sat = fees.fold(fee_sat.saturating_sub(previous_sat), u64::saturating_add);
        let name = "sat of this key's fees from the wallet on this device in 24 hours";
        Rule::DailyFeeLimit.require_at_most(name, total_sat, limit_sat)?;
        self.0.insert(output, (now_s, fee_sat.max(previous_sat)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_fee_of_each_channel_counts_for_a_day() {
        let mut fees = DailyFees::default();
        for (slot, fee_sat, now_s, is_allowed) in [
            (1, 600, 0, true),
            (1, 700, 0, true),
            (1, 1, 0, true),
            (2, 301, DAY_S - 1, false),
            (2, 300, DAY_S - 1, true),
            (3, 701, DAY_S, false),
            (3, 700, DAY_S, true),
        ] {
            fees.remove_lapsed_fees(now_s).for_each(drop);
            let result = fees.charge_within((slot, None), fee_sat, now_s, 1_000);
            assert_eq!(result.is_ok(), is_allowed, "{fee_sat} sat on slot {slot}");
        }
    }
}
