//! Commitment fees and dust trimming. No function here does a curve operation.

/// The expected weight of a commitment with both balances, both anchors and no HTLC. The taproot
/// BOLT's text gives no weight; this is the value that its test vectors use.
const COMMITMENT_BASE_WEIGHT: u64 = 968;
const HTLC_OUTPUT_WEIGHT: u64 = 172;

/// Returns whether an HTLC has no output on a commitment whose owner has `dust_limit_sat`.
/// Second-level transactions pay no fee, so the feerate has no effect.
pub fn is_htlc_trimmed(amount_msat: u64, dust_limit_sat: u64) -> bool {
    amount_msat / 1000 < dust_limit_sat
}

/// Returns the weight from which a commitment's fee is calculated, an upper bound in both formats.
pub fn compute_commitment_weight(untrimmed_htlc_count: usize) -> u64 {
    HTLC_OUTPUT_WEIGHT
        .saturating_mul(untrimmed_htlc_count as u64)
        .saturating_add(COMMITMENT_BASE_WEIGHT)
}

/// Returns BOLT 3's base fee, which excludes the anchors.
pub fn compute_commitment_fee_sat(feerate_per_kw: u32, untrimmed_htlc_count: usize) -> u64 {
    compute_commitment_weight(untrimmed_htlc_count).saturating_mul(feerate_per_kw.into()) / 1000
}
