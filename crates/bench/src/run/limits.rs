//! The limits of a local cluster: the defaults, raised only as far as a workload needs.

use lnquorum_channel::CommitmentFormat;
use lnquorum_protocol::Limits;
use lnquorum_setup::NodeLimits;
use serde::Serialize;

use crate::load::arrivals::{ARRIVALS_PER_FORWARD, ChannelDistribution};
use crate::load::{ChannelPlan, plan_held_forwards};
use crate::workload::{MAX_HTLC_COUNT_PER_DIRECTION, Workload};

/// The limits admit the forwards that start in this time at the highest rate.
const IN_FLIGHT_TIME_S: f64 = 1.0;
/// Peers without a record share half of the fee reserve, and the peers of a run have none at first.
const RESERVE_FACTOR: u64 = 3;

/// The limits of the policy rules and of the node.
#[derive(Clone, Debug, Default)]
pub struct DeploymentLimits {
    pub policy: Limits,
    pub node: NodeLimits,
}

impl DeploymentLimits {
    /// Returns the least limits, no lower than the defaults, that admit the load of `workload`.
    pub fn for_workload(workload: &Workload, plans: &[ChannelPlan]) -> Self {
        let (traffic, mut limits) = (&workload.traffic, Self::default());
        if traffic.keeps_default_limits {
            return limits;
        }
        let burst_rates = traffic.bursts.iter().map(|burst| burst.updates_per_s);
        let in_flight_count = burst_rates.fold(traffic.updates_per_s, f64::max) * IN_FLIGHT_TIME_S
            / ARRIVALS_PER_FORWARD as f64;

        let forward_count = plan_held_forwards(plans).len() as u64 + in_flight_count as u64;
        let reserve_sat = RESERVE_FACTOR * forward_count * traffic.compute_mean_amount_sat();
        limits.policy.fee_reserve_sat = limits.policy.fee_reserve_sat.max(reserve_sat);

        let distribution = ChannelDistribution::new(workload.channel_count, traffic.zipf_exponent);
        let held_count = plans
            .iter()
            .map(|plan| plan.held_htlc_count.div_ceil(2))
            .max();
        let htlc_count =
            held_count.unwrap_or(0) + (distribution.get_share(0) * in_flight_count) as u32;
        let htlc_count = htlc_count.min(MAX_HTLC_COUNT_PER_DIRECTION) as u16;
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
    fn only_large_workloads_change_limits() {
        assert!(
            list_changed_names(include_str!("../../../../workloads/slow_device.toml")).is_empty()
        );
        assert!(
            list_changed_names(include_str!("../../../../workloads/full_channel.toml"))
                .contains(&"allow_anchor_channels".into())
        );
        assert_eq!(
            list_changed_names(include_str!("../../../../workloads/capacity.toml")),
            ["fee_reserve_sat", "max_reservations_per_hour"]
        );
    }
}
