//! Channel sizes and held HTLCs for a workload.

use lnquorum_channel::CommitmentFormat;

use super::arrivals::{ARRIVALS_PER_FORWARD, ChannelDistribution};
use crate::workload::{MAX_HTLC_COUNT_PER_DIRECTION, Workload};
use lnquorum_testkit::peers::{FEERATE_PER_KW, compute_reserve_sat};

/// HTLCs that each side of even an idle channel can afford.
const MIN_LIQUIDITY_HTLC_COUNT: u64 = 10;
/// Each side can also afford the forwards that it carries in this time at the highest rate.
const LIQUIDITY_WINDOW_S: f64 = 20.0;

/// The initial state of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelPlan {
    /// The node's balance.
    pub node_sat: u64,
    /// The peer's balance, including what it needs for the commitment fee.
    pub peer_sat: u64,
    /// HTLCs of the mean amount that each side can afford, held ones included.
    pub liquidity_htlc_count: u64,
    /// The total of the HTLCs that each side can afford.
    pub liquidity_sat: u64,
    /// HTLCs to hold, both directions in total.
    pub held_htlc_count: u32,
}

/// Sizes each channel by its traffic and held HTLCs. If the node's balances sum to less than
/// `min_node_total_sat`, the rest is added in proportion to the traffic.
pub fn plan_channels(workload: &Workload, min_node_total_sat: u64) -> Vec<ChannelPlan> {
    let traffic = &workload.traffic;
    let distribution = ChannelDistribution::new(workload.channel_count, traffic.zipf_exponent);
    let busy_count = distribution.get_busy_count();
    let burst_rates = traffic.bursts.iter().map(|burst| burst.updates_per_s);
    let forwards_per_s =
        burst_rates.fold(traffic.updates_per_s, f64::max) / ARRIVALS_PER_FORWARD as f64;
    let mut plans: Vec<_> = (0..workload.channel_count)
        .map(|channel| {
            let held_htlc_count = match traffic.busiest_pending_htlcs {
                Some(count) if channel == 0 => count,
                _ if channel < busy_count => traffic.pending_htlcs,
                _ => 0,
            };
            let window_count =
                distribution.get_share(channel) * forwards_per_s * LIQUIDITY_WINDOW_S;
            let liquidity_htlc_count = MIN_LIQUIDITY_HTLC_COUNT
                + window_count as u64
                + u64::from(held_htlc_count.div_ceil(2));
            let mean_sat = traffic.compute_mean_amount_sat();
            // A side can afford the largest amount even after it has paid one.
            let liquidity_sat =
                liquidity_htlc_count * mean_sat + 2 * (traffic.compute_max_amount_sat() - mean_sat);
            ChannelPlan {
                node_sat: liquidity_sat,
                peer_sat: liquidity_sat,
                liquidity_htlc_count,
                liquidity_sat,
                held_htlc_count,
            }
        })
        .collect();
    for plan in &mut plans {
        // Either side may be the funder. BOLT 2 has it keep twice the fee of a full commitment.
        let max_htlc_count = 2 * plan
            .liquidity_htlc_count
            .min(MAX_HTLC_COUNT_PER_DIRECTION.into());
        let fee_sat = CommitmentFormat::Anchors
            .compute_funder_cost_sat(2 * (FEERATE_PER_KW + 1), max_htlc_count as usize + 1);
        // Doubling the amount covers the reserve on the reserve itself.
        let margin_sat = fee_sat + compute_reserve_sat(4 * (plan.node_sat + fee_sat));
        plan.node_sat += margin_sat;
        plan.peer_sat += margin_sat;
    }
    let total_sat: u64 = plans.iter().map(|plan| plan.node_sat).sum();
    let surplus_sat = min_node_total_sat.saturating_sub(total_sat);
    let mut remaining_sat = surplus_sat;
    for (channel, plan) in plans.iter_mut().enumerate().rev() {
        let share_sat = (surplus_sat as f64 * distribution.get_share(channel as u32)) as u64;
        let extra_sat = if channel == 0 {
            remaining_sat
        } else {
            share_sat.min(remaining_sat)
        };
        remaining_sat -= extra_sat;
        plan.node_sat += extra_sat;
        plan.peer_sat += extra_sat;
    }
    plans
}

/// Returns the incoming and outgoing channel of each forward that is held during the load.
///
/// A forward from a channel to itself holds one HTLC in each direction. Channels with an odd count
/// are paired; a last unpaired one is paired with the least busy channel.
pub fn plan_held_forwards(plans: &[ChannelPlan]) -> Vec<(u32, u32)> {
    let mut forwards = Vec::new();
    let mut unpaired = None;
    for (channel, plan) in (0..).zip(plans) {
        forwards.extend((0..plan.held_htlc_count / 2).map(|_| (channel, channel)));
        if plan.held_htlc_count % 2 == 1 {
            match unpaired.take() {
                Some(other) => forwards.push((other, channel)),
                None => unpaired = Some(channel),
            }
        }
    }
    forwards.extend(unpaired.map(|channel| (channel, plans.len() as u32 - 1)));
    forwards
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_workload(traffic: &str) -> Workload {
        Workload::parse_toml(&format!(
            "seed = 1\nchannel_count = 2000\nduration_s = 30\nthreshold = 3\ndevice_count = 5\n\
             [traffic]\nupdates_per_s = 520\nzipf_exponent = 1\n{traffic}"
        ))
        .unwrap()
    }

    #[test]
    fn node_balances_reach_the_requested_total() {
        let plans = plan_channels(&parse_workload("pending_htlcs = 2"), 40_000_000);
        assert_eq!(
            plans.iter().map(|plan| plan.node_sat).sum::<u64>(),
            40_000_000
        );
        assert!(plans.is_sorted_by(|a, b| a.node_sat >= b.node_sat));
    }

    #[test]
    fn held_forwards_give_each_busy_channel_its_count() {
        let workload = parse_workload("pending_htlcs = 3\nbusiest_pending_htlcs = 966");
        let mut counts = vec![0; 2000];
        for (incoming, outgoing) in plan_held_forwards(&plan_channels(&workload, 0)) {
            counts[incoming as usize] += 1;
            counts[outgoing as usize] += 1;
        }
        assert_eq!(counts[0], 966);
        assert!(counts[1..883].iter().all(|count| *count == 3));
        assert!(counts[883..].iter().all(|count| *count == 0));
    }
}
