//! The caps on the fee of a claim.

use bitcoin::FeeRate;

use crate::Limits;

/// The most that a claim of the node pays, relative to a device's estimate for the next block.
const NODE_FEERATE_FACTOR: u64 = 2;
/// An upper bound on the weight of an HTLC transaction with one HTLC, one fee input and change.
pub const HTLC_TRANSACTION_WEIGHT: u64 = 1_124;

impl Limits {
    /// Returns the most that a transaction pays to rescue `value_at_risk_sat`.
    pub fn compute_max_claim_fee_sat(&self, value_at_risk_sat: u64) -> u64 {
        value_at_risk_sat.saturating_mul(self.max_claim_fee_percent.into()) / 100
    }

    /// Returns the fee of `weight` at `max_bump_feerate_per_kw`.
    pub fn compute_max_bump_fee_sat(&self, weight: u64) -> u64 {
        weight.saturating_mul(self.max_bump_feerate_per_kw.into()) / 1000
    }

    /// Returns the cap on a claim of the node with `weight`, for a device with `estimate`.
    pub fn compute_node_max_fee_sat(&self, estimate: FeeRate, weight: u64) -> u64 {
        let fee_sat =
            (estimate.to_sat_per_kwu()).saturating_mul(NODE_FEERATE_FACTOR * weight) / 1000;
        fee_sat.min(self.compute_max_bump_fee_sat(weight))
    }

    /// Returns the least HTLC on our commitment whose cap pays for its claim at `feerate`.
    pub fn compute_min_claimable_sat(&self, feerate: FeeRate) -> u64 {
        let fee_sat = (feerate.to_sat_per_kwu()).saturating_mul(HTLC_TRANSACTION_WEIGHT) / 1000;
        (fee_sat * 100)
            .checked_div(self.max_claim_fee_percent.into())
            .unwrap_or(u64::MAX)
    }
}
