//! The limits on what the node and the watchtowers pay from the wallet for closes.
//!
//! A close must not need an update quorum, so the allowance table cannot hold these fees. Each
//! device counts its own signatures instead. Any K signers include one of N-K+1 given honest
//! devices, so the cluster signs at most N-K+1 times a device's limit.

use std::collections::BTreeMap;

use lnquorum_channel::Claim;
use lnquorum_crypto::PublicIdentity;

use crate::spend::{Account, Purpose, SpendRequest};
use crate::{DAY_S, Rule, Slot, ValidationContext, Violation};

/// The least that a watchtower's transaction counts, which bounds the number of entries.
const MIN_WATCHTOWER_CHARGE_SAT: u64 = 500;

/// Each key has its own limit, so that a stolen one cannot use up that of an honest coordinator.
#[derive(Default)]
pub(super) struct WalletFees {
    node: DailyFees,
    watchtowers: BTreeMap<PublicIdentity, DailyFees>,
}

impl WalletFees {
    /// Records `fee_sat` for the anchor of `slot`, unless that exceeds this device's limit.
    pub fn charge_node_fee(
        &mut self,
        slot: Slot,
        fee_sat: u64,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let threshold = validation_context.cluster.threshold();
        let limit_sat = validation_context.settings.limits.daily_fee_limit_sat
            / u64::from(threshold.n() - threshold.k() + 1);
        (self.node).charge_within((slot, None), fee_sat, validation_context.now_s, limit_sat)
    }

    /// Records the fee of `request` if the wallet pays it for a claim, unless that exceeds
    /// `daily_fee_limit_sat`, which an honest watchtower also applies itself.
    pub fn charge_watchtower_fee(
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
        self.watchtowers
            .entry(watchtower_key)
            .or_default()
            .charge_within(
                (claims.slot, signed_input.map(|input| input.outpoint.vout)),
                request.fee_sat.max(MIN_WATCHTOWER_CHARGE_SAT),
                validation_context.now_s,
                validation_context.settings.limits.daily_fee_limit_sat,
            )
    }
}

/// A channel, and an output index or `None` for the commitment's only shared anchor. A channel has one
/// confirmed commitment, so at most one transaction that spends this output pays its fee. A forged
/// commitment can have any number of keyed anchors, so those count by their index.
type CommitmentOutput = (Slot, Option<u32>);

/// The Unix time of the last signature and the highest fee, for each output.
#[derive(Default)]
struct DailyFees(BTreeMap<CommitmentOutput, (u64, u64)>);

impl DailyFees {
    fn charge_within(
        &mut self,
        output: CommitmentOutput,
        fee_sat: u64,
        now_s: u64,
        limit_sat: u64,
    ) -> Result<(), Violation> {
        self.0
            .retain(|_, (time_s, _)| now_s < time_s.saturating_add(DAY_S));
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
            let result = fees.charge_within((slot, None), fee_sat, now_s, 1_000);
            assert_eq!(result.is_ok(), is_allowed, "{fee_sat} sat on slot {slot}");
        }
    }
}
