//! Which HTLCs need a budget, and how large it must be.

use lnquorum_channel::{Htlc, compute_commitment_weight, is_htlc_trimmed};

use super::{FeeOutput, compute_total_sat};
use crate::{Channel, Limits};

/// The least amount of a forward or a received payment that needs a budget.
pub const MIN_BUDGETED_SAT: u64 = 6_000;

/// An unfinished HTLC without a budget counts against [`Limits::max_unbudgeted_sat`] for this many blocks
/// after its expiry, which bounds the loss of one day.
pub const UNBUDGETED_EXPIRY_BLOCKS: u32 = 144;

/// The most outputs of one budget.
pub const MAX_BUDGET_OUTPUT_COUNT: usize = 4;

/// What each output of a budget must have beyond the share, for its change.
pub const BUDGET_CHANGE_SAT: u64 = 330;

/// A budget may have one more output for each multiple of this in its share.
const SHARE_SAT_PER_OUTPUT: u64 = 500_000;

/// The incoming and the outgoing channel of a forward.
const SHARE_COUNT: u64 = 2;
/// An upper bound on the weight of an anchor spend, its commitment's witness and an HTLC transaction.
const MAX_CLAIMS_WEIGHT: u64 = 3_000;
/// The largest ratio of an HTLC's amount to its two shares.
const MAX_AMOUNT_RATIO: u64 = 4;

/// Tells whether a forward or a received payment of `amount_msat` needs a budget.
pub fn needs_budget(amount_msat: u64) -> bool {
    amount_msat >= MIN_BUDGETED_SAT * 1000
}

/// Returns the most outputs of a budget for `share_sat`.
pub fn compute_max_output_count(share_sat: u64) -> usize {
    (1 + share_sat / SHARE_SAT_PER_OUTPUT).min(MAX_BUDGET_OUTPUT_COUNT as u64) as usize
}

/// Tells whether a budget with `outputs` suffices for `share_sat`.
pub fn covers_share(outputs: &[FeeOutput], share_sat: u64) -> bool {
    outputs.len() <= compute_max_output_count(share_sat)
        && compute_total_sat(outputs) >= share_sat + BUDGET_CHANGE_SAT * outputs.len() as u64
}

/// Returns the largest share of the incoming `htlc`, whatever its channels are.
pub(crate) fn compute_max_share_sat(htlc: &Htlc) -> u64 {
    htlc.amount_msat / 1000 / SHARE_COUNT
}

impl Limits {
    /// Returns the share of the incoming `htlc` of `channel`: half of its amount, or down to an eighth if
    /// that pays for the largest close at `max_bump_feerate_per_kw`. `outgoing` is its forward's channel.
    pub fn compute_budget_share_sat(
        &self,
        channel: &Channel,
        htlc: &Htlc,
        outgoing: Option<&Channel>,
    ) -> u64 {
        let weight = (channel.compute_max_commitment_weight())
            .max(outgoing.unwrap_or(channel).compute_max_commitment_weight());
        self.compute_share_sat_by_weight(weight, htlc)
    }

    /// [`Self::compute_budget_share_sat`] for channels whose largest commitment has `commitment_weight`.
    pub(crate) fn compute_share_sat_by_weight(&self, commitment_weight: u64, htlc: &Htlc) -> u64 {
        let weight = commitment_weight + MAX_CLAIMS_WEIGHT;
        let max_fee_sat = weight * u64::from(self.max_bump_feerate_per_kw) / 1000;
        let max_share_sat = compute_max_share_sat(htlc);
        max_fee_sat.clamp(max_share_sat / MAX_AMOUNT_RATIO, max_share_sat)
    }
}

impl Channel {
    /// Tells whether `amount_msat`, as the forward or the received payment of the incoming `htlc`, counts
    /// against [`Limits::max_unbudgeted_sat`]. A trimmed HTLC counts as dust instead.
    pub fn is_unbudgeted(&self, htlc: &Htlc, amount_msat: u64) -> bool {
        let dust_limit_sat = self.parameters().local_config.dust_limit_sat;
        !needs_budget(amount_msat) && !is_htlc_trimmed(htlc.amount_msat, dust_limit_sat)
    }

    /// Returns the weight of a commitment with all HTLCs that both parties accept.
    pub fn compute_max_commitment_weight(&self) -> u64 {
        let parameters = self.parameters();
        let configs = [&parameters.local_config, &parameters.remote_config];
        let htlc_counts = configs.map(|config| usize::from(config.max_accepted_htlcs));
        compute_commitment_weight(htlc_counts.iter().sum())
    }
}
