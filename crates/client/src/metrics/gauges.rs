//! The metrics that are computed at each scrape.

use std::sync::atomic::AtomicU64;

use lnquorum_protocol::ValidationContext;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_setup::{KeyNames, Name};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::{Client, Health, VoterState};

type Labels = [(&'static str, String); 1];
type LabeledGauge = Family<Labels, Gauge<f64, AtomicU64>>;

impl Client {
    pub(super) fn register_voters(&self, registry: &mut Registry, health: &Health) {
        let [ready, latency, clock_offset] = [
            ("voter_ready", "1 if the voter votes"),
            ("voter_latency_seconds", "The voter's response time"),
            (
                "voter_clock_offset_seconds",
                "The voter's clock minus this host's",
            ),
        ]
        .map(|(name, help)| register_family(registry, name, help));
        let faults = Family::<Labels, Counter>::default();
        let mut usable_count = 0;
        for (index, voter) in (0..).zip(&health.voters) {
            let name = Name::from_voter_index(self.cluster().threshold(), index);
            let labels = [("voter", name.to_string())];
            let is_voting = matches!(voter.state, VoterState::Ready | VoterState::Slow);
            usable_count += i64::from(is_voting && voter.fault_count == 0);
            faults.get_or_create(&labels).inc_by(voter.fault_count);
            ready.get_or_create(&labels).set(is_voting.into());
            if is_voting {
                (latency.get_or_create(&labels)).set(voter.latency_us as f64 / 1e6);
            }
            if let Some(offset_s) = voter.clock_offset_s {
                clock_offset.get_or_create(&labels).set(offset_s as f64);
            }
        }
        registry.register("voter_faults", "Invalid responses of the voter", faults);
        let quorums = self.cluster().quorums();
        register_gauges(
            registry,
            [
                (
                    "update_margin",
                    "Further voter failures that updates survive",
                    Some(usable_count - quorums.update as i64),
                ),
                (
                    "close_margin",
                    "Further voter failures that force closes survive",
                    Some(usable_count - quorums.close as i64),
                ),
                (
                    "disputes",
                    "Pairs of voters of which one is faulty",
                    Some(health.disputes.len() as i64),
                ),
            ],
        );
    }

    pub(super) fn register_ledger(&self, registry: &mut Registry, ledger: &dyn LedgerView) {
        let (states, settings) = (self.list_states(), self.get_settings());
        let (channels, reserve) = self.with_validation_context(&settings, |validation_context| {
            let validation_context = ValidationContext {
                ledger,
                ..*validation_context
            };
            (
                validation_context.compute_channel_totals(states.iter().map(|state| &**state)),
                validation_context.compute_reserve_usage(&states),
            )
        });
        let height = ledger.get_height().map(i64::from);
        let deadline_blocks = (channels.nearest_htlc_expiry.zip(height))
            .map(|(expiry, height)| i64::from(expiry) - height);
        let tip_age_s =
            (ledger.get_tip_time_s()).map(|time_s| self.get_time_s().saturating_sub(time_s) as i64);
        register_gauges(
            registry,
            [
                (
                    "ledger_fresh",
                    "1 if the ledger view is current",
                    Some(height.is_some().into()),
                ),
                ("ledger_height", "Height of the ledger view", height),
                (
                    "ledger_tip_age_seconds",
                    "Age of the tip's timestamp",
                    tip_age_s,
                ),
                (
                    "open_channels",
                    "Channels with an unspent funding output",
                    Some(channels.open_channel_count as i64),
                ),
                (
                    "local_balance_sat",
                    "Our balance in those channels, with the HTLCs that we offered",
                    Some(channels.balance_sat as i64),
                ),
                (
                    "remote_balance_sat",
                    "The rest of their capacity",
                    Some(channels.capacity_sat.saturating_sub(channels.balance_sat) as i64),
                ),
                (
                    "pending_htlcs",
                    "HTLCs on those channels",
                    Some(channels.pending_htlc_count as i64),
                ),
                (
                    "htlc_deadline_blocks",
                    "Blocks until the first of them expires",
                    deadline_blocks,
                ),
                (
                    "suspended",
                    "1 while new HTLCs are suspended",
                    Some(settings.suspended.into()),
                ),
                (
                    "fee_reserve_balance_sat",
                    "Confirmed balance of the fee reserve",
                    reserve.map(|reserve| reserve.balance_sat as i64),
                ),
                (
                    "fee_reserve_target_sat",
                    "The limit fee_reserve_sat",
                    Some(settings.limits.fee_reserve_sat as i64),
                ),
            ],
        );
    }

    pub(super) fn register_watchtowers(
        &self,
        registry: &mut Registry,
        names: &KeyNames,
        height: Option<u32>,
    ) {
        let [current, pass_age, failing_channels] = [
            (
                "watchtower_current",
                "1 if the watchtower's last pass admits new HTLCs",
            ),
            (
                "watchtower_pass_age_seconds",
                "Time since the watchtower's last pass",
            ),
            (
                "watchtower_failing_channels",
                "Channels on which that pass failed",
            ),
        ]
        .map(|(name, help)| register_family(registry, name, help));
        for (key, pass) in self.list_watchtower_passes() {
            let labels = [("watchtower", names.format_key(&key))];
            if let Some(height) = height {
                let is_current = pass.is_some_and(|pass| pass.is_current(height));
                current.get_or_create(&labels).set(is_current.into());
            }
            if let Some(pass) = pass {
                (pass_age.get_or_create(&labels)).set(pass.compute_age_s(self.get_time_s()) as f64);
                (failing_channels.get_or_create(&labels)).set(pass.failing_channel_count.into());
            }
        }
    }

    pub(super) fn register_node(
        &self,
        registry: &mut Registry,
        health: &Health,
        ledger: &dyn LedgerView,
    ) {
        let wallet_balance_sat = (ledger.is_balance_known())
            .then(|| ledger.get_balance_sat(self.cluster().wallet_script()));
        let reserve = health.fee_reserve;
        register_gauges(
            registry,
            [
                (
                    "available",
                    "1 if an update quorum responds",
                    Some(health.is_available.into()),
                ),
                (
                    "has_watchtower",
                    "1 unless new HTLCs are refused for lack of a watchtower",
                    Some(health.has_current_watchtower.into()),
                ),
                (
                    "wallet_balance_sat",
                    "Confirmed balance of the wallet",
                    wallet_balance_sat.map(|balance_sat| balance_sat as i64),
                ),
                (
                    "pooled_slots",
                    "Key slots that can be reserved without all N devices",
                    Some(health.free_slot_count as i64),
                ),
                (
                    "fee_outputs_sat",
                    "Total of the fee outputs at depth",
                    reserve.map(|reserve| reserve.fee_output_sat as i64),
                ),
                (
                    "free_fee_outputs_sat",
                    "Total of the fee outputs that a new budget can have",
                    reserve.map(|reserve| reserve.free_sat as i64),
                ),
                (
                    "max_forward_sat",
                    "Largest forward that the free fee outputs back",
                    reserve.map(|reserve| reserve.max_forward_sat as i64),
                ),
                (
                    "unbudgeted_sat",
                    "Total of the forwards that count against max_unbudgeted_sat",
                    reserve.map(|reserve| reserve.unbudgeted_sat as i64),
                ),
                (
                    "forwards_missing_budgets",
                    "Forwards in flight that lack a budget although they need one",
                    reserve.map(|reserve| reserve.missing_budget_count as i64),
                ),
            ],
        );
    }
}

/// Registers each of `gauges`, a name with its help text and value, whose value is known.
fn register_gauges<const N: usize>(
    registry: &mut Registry,
    gauges: [(&str, &str, Option<i64>); N],
) {
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
}

fn register_family(registry: &mut Registry, name: &str, help: &str) -> LabeledGauge {
    let family = LabeledGauge::default();
    registry.register(name, help, family.clone());
    family
}
