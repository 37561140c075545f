//! The limits of a local cluster: the defaults, raised only as far as a workload needs.

use lnquorum_channel::CommitmentFormat;
use lnquorum_protocol::fee_outputs::FeeOutputPlan;
use lnquorum_protocol::{
    BUDGET_CHANGE_SAT, Limits, MIN_BUDGETED_SAT, compute_max_output_count, needs_budget,
};
use lnquorum_setup::NodeLimits;
use serde::Serialize;

use crate::load::arrivals::{ARRIVALS_PER_FORWARD, ChannelDistribution};
use crate::load::{ChannelPlan, plan_held_forwards};
use crate::workload::{MAX_AMOUNT_DEVIATIONS, MAX_HTLC_COUNT_PER_DIRECTION, Traffic, Workload};

/// The limits admit the forwards that start in this time at the highest rate.
const IN_FLIGHT_TIME_S: f64 = 1.0;
/// Peers without a record share half of each limit, and the peers of a run have none at first.
const RESERVE_FACTOR: u64 = 3;

/// The limits of the policy rules and of the node.
#[derive(Clone, Debug, Default)]
pub struct DeploymentLimits {
    pub policy: Limits,
    pub node: NodeLimits,
}

impl DeploymentLimits {
    /// Returns the limits closest to the defaults that admit the load of `workload`.
    pub fn for_workload(workload: &Workload, plans: &[ChannelPlan]) -> Self {
        let (traffic, mut limits) = (&workload.traffic, Self::default());
        let capacities_sat = plans.iter().map(|plan| plan.node_sat + plan.peer_sat);
        limits.node.min_channel_sat = capacities_sat.fold(limits.node.min_channel_sat, u64::min);
        if traffic.keeps_default_limits {
            return limits;
        }
        let burst_rates = traffic.bursts.iter().map(|burst| burst.updates_per_s);
        let in_flight_count = burst_rates.fold(traffic.updates_per_s, f64::max) * IN_FLIGHT_TIME_S
            / ARRIVALS_PER_FORWARD as f64;

        let forward_count = plan_held_forwards(plans).len() as u64 + in_flight_count as u64;
        let distribution = ChannelDistribution::new(workload.channel_count, traffic.zipf_exponent);
        let held_count = plans
            .iter()
            .map(|plan| plan.held_htlc_count.div_ceil(2))
            .max();
        let htlc_count =
            held_count.unwrap_or(0) + (distribution.get_share(0) * in_flight_count) as u32;
        let htlc_count = htlc_count.min(MAX_HTLC_COUNT_PER_DIRECTION) as u16;
        // One peer gets a quarter of a limit, which is half of what all new peers share.
        let peer_forward_count =
            u64::from(htlc_count).max(forward_count / u64::from(workload.get_peer_count()));
        let forward_count = RESERVE_FACTOR * forward_count.max(2 * peer_forward_count);
        raise_backing(&mut limits.policy, traffic, forward_count);
        limits.policy.allow_anchor_channels =
            htlc_count > CommitmentFormat::ZeroFee.get_max_htlc_count();
        let node = &mut limits.node;
        node.max_accepted_htlcs = (node.max_accepted_htlcs)
            .saturating_add(htlc_count.saturating_sub(node.max_accepted_htlcs.get()));
        // The set-up opens every channel within an hour, and repeats an opening that fails.
        node.max_reservations_per_hour = node
            .max_reservations_per_hour
            .max(2 * workload.channel_count);
        limits
    }

    /// Returns the format of the channels of the workload that needs these limits.
    pub fn get_format(&self) -> CommitmentFormat {
        match self.policy.allow_anchor_channels {
            true => CommitmentFormat::Anchors,
            false => CommitmentFormat::ZeroFee,
        }
    }

    /// Returns each limit that differs from its default, by name.
    pub fn list_changes(&self) -> Result<toml::Table, toml::ser::Error> {
        let mut changes = list_changed_fields(&self.policy)?;
        changes.extend(list_changed_fields(&self.node)?);
        Ok(changes)
    }
}

/// Raises the limits of `policy` until they back `forward_count` forwards of `traffic`, without quotas.
fn raise_backing(policy: &mut Limits, traffic: &Traffic, forward_count: u64) {
    if !needs_budget(traffic.compute_amount_sat(-MAX_AMOUNT_DEVIATIONS) * 1000) {
        let total_sat = forward_count * traffic.htlc_sat.min(MIN_BUDGETED_SAT);
        policy.max_unbudgeted_sat = policy.max_unbudgeted_sat.max(total_sat);
    }
    if !needs_budget(traffic.compute_max_amount_sat() * 1000) {
        return;
    }
    let share_sat = traffic.compute_mean_amount_sat() / 2;
    let min_value_sat = share_sat / compute_max_output_count(share_sat) as u64 + BUDGET_CHANGE_SAT;
    let output_count = 2 * forward_count * compute_max_output_count(share_sat) as u64;
    let default_plan = FeeOutputPlan::default().scale_to_total(policy.fee_reserve_sat, &[]);
    // The share of a large amount is less than half of it.
    let largest = default_plan.classes.last();
    let min_value_sat = min_value_sat.min(largest.map_or(0, |class| class.value_sat));
    let classes = default_plan.classes.iter();
    let usable = classes.filter(|class| class.value_sat >= min_value_sat);
    let usable_count: u64 = usable.map(|class| u64::from(class.count)).sum();
    policy.fee_reserve_sat *= output_count.div_ceil(usable_count.max(1)).max(1);
}

fn list_changed_fields<T: Default + Serialize>(value: &T) -> Result<toml::Table, toml::ser::Error> {
    let (mut fields, defaults) = (
        toml::Table::try_from(value)?,
        toml::Table::try_from(T::default())?,
    );
    fields.retain(|name, value| defaults.get(name) != Some(value));
    Ok(fields)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::plan_channels;

    fn list_changed_names(workload: &str) -> Vec<String> {
        let workload = Workload::parse_toml(workload).unwrap();
        let limits = DeploymentLimits::for_workload(&workload, &plan_channels(&workload, 0));
        limits.list_changes().unwrap().keys().cloned().collect()
    }

    #[test]
    fn workload_changes_only_the_limits_that_it_needs() {
        let list_names = |name| {
            let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
            list_changed_names(&std::fs::read_to_string(path).unwrap())
        };
        assert!(list_names("mixed_amounts").is_empty());
        assert_eq!(list_names("slow_device"), ["max_unbudgeted_sat"]);
        assert_eq!(list_names("backed_forwards"), ["fee_reserve_sat"]);
        assert!(list_names("full_channel").contains(&"allow_anchor_channels".into()));
        assert_eq!(
            list_names("capacity"),
            ["max_reservations_per_hour", "max_unbudgeted_sat"]
        );
    }
}
