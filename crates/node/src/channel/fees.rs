//! What the funder can afford. The node keeps wider margins than the voters: a peer fails a channel
//! whose funder goes below its reserve, and cannot add an HTLC for which the funder cannot pay.

use lnquorum_channel::{Side, compute_commitment_weight, compute_funder_cost_sat, is_htlc_trimmed};
use lnquorum_protocol::{Channel, Generation};

/// BOLT 2's fee spike buffer: as funder we keep enough for this multiple of the feerate.
const FEE_SPIKE_FACTOR: u32 = 2;

/// The funder's balance above its reserve, while HTLCs of ours are added.
pub(super) struct FeeBudget {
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

    /// Accounts for a new HTLC of ours, unless the funder cannot afford it.
    pub fn add_offer(&mut self, amount_msat: u64) -> Result<(), &'static str> {
        let has_output = !is_htlc_trimmed(amount_msat, self.dust_limit_sat);
        let output_count = self.output_count + usize::from(has_output);
        let spare_msat = match self.funder {
            Side::Local => self.spare_msat - i128::from(amount_msat),
            Side::Remote if has_output => self.spare_msat,
            Side::Remote => return Ok(()),
        };
        if spare_msat < self.compute_cost_msat(output_count) {
            return Err("the funder cannot pay the commitment fee and keep its reserve");
        }
        (self.spare_msat, self.output_count) = (spare_msat, output_count);
        Ok(())
    }

    /// Returns what the funder must keep above its reserve with `output_count` HTLCs.
    fn compute_cost_msat(&self, output_count: usize) -> i128 {
        let factor = self.funder.select(FEE_SPIKE_FACTOR, 1);
        let feerate_per_kw = self.feerate_per_kw.saturating_mul(factor);
        i128::from(compute_funder_cost_sat(feerate_per_kw, output_count)) * 1000
    }
}

/// Returns the largest HTLC that leaves our reserve and, if we are the funder, the fee spike buffer.
pub(crate) fn compute_spendable_msat(channel: &Channel) -> Option<u64> {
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
pub(crate) fn compute_affordable_feerate(spare_sat: u64, output_count: usize) -> u32 {
    let fee_sat = spare_sat.saturating_sub(compute_funder_cost_sat(0, 0));
    let weight = compute_commitment_weight(output_count + 1) * u64::from(FEE_SPIKE_FACTOR);
    u32::try_from(fee_sat.saturating_mul(1000) / weight).unwrap_or(u32::MAX)
}

/// Returns the feerate to send if we fund the channel, and the `target` feerate has halved or has
/// risen by a quarter that we can afford.
pub(super) fn select_feerate(channel: &Channel, target: u32) -> Option<u32> {
    if channel.parameters().funder == Side::Remote || !channel.fee_updates.is_empty() {
        return None;
    }
    let current = channel.feerate_per_kw;
    let has_risen = |feerate_per_kw: &u32| *feerate_per_kw > current.saturating_add(current / 4);
    if has_risen(&target) {
        let budget = FeeBudget::new(channel, None);
        let spare_sat = u64::try_from(budget.spare_msat / 1000).ok()?;
        Some(target.min(compute_affordable_feerate(spare_sat, budget.output_count)))
            .filter(has_risen)
    } else {
        (1..current / 2).contains(&target).then_some(target)
    }
}
