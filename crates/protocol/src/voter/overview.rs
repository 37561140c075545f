//! A voter's answer to `GetOverview`.

use std::sync::atomic::Ordering;

use super::{Context, Voter};
use crate::ledger::LedgerView;
use crate::{ChannelSummary, Overview, ValidationContext};

/// A node polls the status four times a second. It counts as stopped after this long without a poll.
const NODE_POLL_TIMEOUT_S: u64 = 5;

impl Voter {
    /// Summarizes all channels. Unlike [`Voter::get_status`], it visits every slot.
    pub fn compute_overview(&self, ledger: &dyn LedgerView, now_s: u64) -> Overview {
        let (mut states, mut idle_channels, mut used_count) = (Vec::new(), Vec::new(), 0);
        for record in self.records.lock().slots.values() {
            states.extend(
                record
                    .certified
                    .as_ref()
                    .map(|certified| certified.state.clone()),
            );
            idle_channels.extend(record.get_idle_channel().map(|idle| idle.summary));
            used_count += u64::from(record.count_steps() > 0);
        }
        let settings = self.get_settings();
        let summaries = states.iter().filter_map(|state| ChannelSummary::new(state));
        let max_slot_count = u64::from(settings.limits.max_slot_count);
        let validation_context = ValidationContext {
            cluster: &self.cluster,
            settings: &settings,
            recovery_plan: None,
            states: self,
            ledger,
            now_s,
        };
        let polled_at_s = self.node_polled_at_s.load(Ordering::Relaxed);
        let (refusal_mask, recorded_at_s) = *self.gateway_refusals.lock();
        Overview {
            refusal_mask: refusal_mask
                * u64::from(now_s.abs_diff(recorded_at_s) <= NODE_POLL_TIMEOUT_S),
            free_slot_count: max_slot_count.saturating_sub(used_count),
            channels: validation_context
                .sum_channels(summaries.chain(idle_channels.iter().copied())),
            fee_reserve: validation_context.sum_reserve_usage(&states, &idle_channels),
            tip_time_s: ledger.get_tip_time_s(),
            account_balance_sat: (crate::spend::Account::ALL.iter())
                .map(|&account| ledger.get_balance_sat(self.cluster.get_script(account)))
                .sum(),
            has_active_node: now_s.abs_diff(polled_at_s) <= NODE_POLL_TIMEOUT_S,
        }
    }

    /// Notes a status poll. Command-line tools use the node's key too, but claim no epoch.
    pub(super) fn record_status_poll(&self, context: &Context) {
        if context.connection_epoch.is_claimed() {
            (self.node_polled_at_s).store(context.now_s, Ordering::Relaxed);
        }
    }
}
