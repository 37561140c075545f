//! What the funder can afford. The margins are wider than the voters': a peer fails a channel
//! whose funder goes below its reserve, and cannot add an HTLC for which the funder cannot pay.

use lnquorum_channel::{CommitmentFormat, Side, compute_commitment_weight, is_htlc_trimmed};
use lnquorum_protocol::{
    Backing, Channel, Generation, OfferId, RemoteUpdate, Rule, Update, Violation,
};

/// BOLT 2's fee spike buffer: as funder we keep enough for this multiple of the feerate.
const FEE_SPIKE_FACTOR: u32 = 2;

/// The funder's balance above its reserve, while HTLCs of ours are added.
pub struct FeeBudget {
    format: CommitmentFormat,
    funder: Side,
    spare_msat: i128,
    feerate_per_kw: u32,
    /// The lower of the two dust limits.
    dust_limit_sat: u64,
    /// The HTLCs that have an output on any commitment.
    output_count: usize,
}

impl FeeBudget {
    /// `next_feerate_per_kw` is an `update_fee` that precedes the HTLCs.
    pub fn new(channel: &Channel, next_feerate_per_kw: Option<u32>) -> Self {
        let parameters = channel.parameters();
        let (funder, fundee) = (parameters.funder, parameters.funder.opposite());
        let dust_limit_sat =
            (parameters.local_config.dust_limit_sat).min(parameters.remote_config.dust_limit_sat);
        // The funder's HTLCs enter the other party's commitment first, and leave it last.
        let balances = channel.compute_balances(fundee, Generation::Newest);
        let reserve_sat = parameters.get_config(fundee).channel_reserve_sat;
        Self {
            format: parameters.format,
            funder,
            spare_msat: balances.get(funder) - i128::from(reserve_sat) * 1000,
            feerate_per_kw: (channel.fee_updates.iter())
                .map(|&(feerate_per_kw, _)| feerate_per_kw)
                .chain(next_feerate_per_kw)
                .fold(channel.feerate_per_kw, u32::max),
            dust_limit_sat,
            output_count: (channel.htlcs.iter())
                .filter(|live| !is_htlc_trimmed(live.htlc.amount_msat, dust_limit_sat))
                .count(),
        }
    }

    /// Accounts for the peer's `updates` that the same step receives, except for its removals.
    pub fn add_peer_updates(&mut self, updates: &[RemoteUpdate]) {
        for update in updates {
            match *update {
                Update::Add { amount_msat, .. } => {
                    self.output_count += self.count_outputs(amount_msat);
                    self.spare_msat -= self.funder.select(0, i128::from(amount_msat));
                }
                Update::Fee { feerate_per_kw } => {
                    self.feerate_per_kw = self.feerate_per_kw.max(feerate_per_kw);
                }
                Update::Fulfill { .. } | Update::Fail { .. } => {}
            }
        }
    }

    /// Accounts for a new HTLC of ours, unless the funder cannot afford it.
    pub fn add_offer(&mut self, amount_msat: u64) -> Result<(), Violation> {
        let output_count = self.output_count + self.count_outputs(amount_msat);
        let is_free = output_count == self.output_count || !self.format.has_commitment_fee();
        if self.funder == Side::Remote && is_free {
            return Ok(());
        }
        let spare_msat = self.spare_msat - self.funder.select(i128::from(amount_msat), 0);
        Rule::HtlcLimits.require_at_least(
            "funder's msat above its reserve, for the commitment fee,",
            spare_msat,
            self.compute_cost_msat(output_count),
        )?;
        (self.spare_msat, self.output_count) = (spare_msat, output_count);
        Ok(())
    }

    /// Returns the highest feerate that leaves the fee spike buffer, unless the reserve is short.
    pub fn compute_max_feerate(&self) -> Option<u32> {
        let spare_sat = u64::try_from(self.spare_msat / 1000).ok()?;
        Some(compute_affordable_feerate(spare_sat, self.output_count))
    }

    fn remove_offer(&mut self, amount_msat: u64) {
        self.output_count -= self.count_outputs(amount_msat);
        self.spare_msat += self.funder.select(i128::from(amount_msat), 0);
    }

    fn count_outputs(&self, amount_msat: u64) -> usize {
        usize::from(!is_htlc_trimmed(amount_msat, self.dust_limit_sat))
    }

    /// Returns what the funder must keep above its reserve with `output_count` HTLCs.
    fn compute_cost_msat(&self, output_count: usize) -> i128 {
        let factor = self.funder.select(FEE_SPIKE_FACTOR, 1);
        let feerate_per_kw = self.feerate_per_kw.saturating_mul(factor);
        i128::from(
            self.format
                .compute_funder_cost_sat(feerate_per_kw, output_count),
        ) * 1000
    }
}

/// Applies [`FeeBudget`] to the HTLCs that the peer's newest commitment in `channel` is the first to
/// have, apart from a padding HTLC. The error has the offer id of the first that the funder cannot afford.
pub fn check_new_offers(channel: &Channel) -> Result<(), (OfferId, Violation)> {
    let mut offers = (channel.htlcs.iter())
        .filter(|live| live.is_newly_offered())
        .filter_map(|live| {
            let (offer_id, backing) = live.get_backing()?;
            (backing != Backing::PaddingHtlc).then_some((offer_id, live.htlc.amount_msat))
        });
    let mut budget = FeeBudget::new(channel, None);
    (offers.clone()).for_each(|(_, amount_msat)| budget.remove_offer(amount_msat));
    offers.try_for_each(|(offer_id, amount_msat)| {
        (budget.add_offer(amount_msat)).map_err(|violation| (offer_id, violation))
    })
}

/// Returns the largest HTLC that leaves our reserve and, if we are the funder, the fee spike buffer.
pub fn compute_spendable_msat(channel: &Channel) -> Option<u64> {
    let (budget, config) = (
        FeeBudget::new(channel, None),
        channel.parameters().remote_config,
    );
    let cost_msat = budget
        .funder
        .select(budget.compute_cost_msat(budget.output_count + 1), 0);
    let balance_msat = channel
        .compute_balances(Side::Remote, Generation::Newest)
        .local_msat;
    let spendable_msat = balance_msat - i128::from(config.channel_reserve_sat) * 1000 - cost_msat;
    Some(
        config
            .max_htlc_value_in_flight_msat
            .min(spendable_msat.try_into().ok()?),
    )
}

/// Returns the highest feerate at which `spare_sat` pays the anchors and the fee spike buffer for
/// `output_count` HTLCs and one more.
pub fn compute_affordable_feerate(spare_sat: u64, output_count: usize) -> u32 {
    let fee_sat = spare_sat.saturating_sub(CommitmentFormat::Anchors.get_anchor_cost_sat());
    let weight = compute_commitment_weight(output_count + 1) * u64::from(FEE_SPIKE_FACTOR);
    u32::try_from(fee_sat.saturating_mul(1000) / weight).unwrap_or(u32::MAX)
}
