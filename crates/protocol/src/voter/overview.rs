//! The figures that an operator watches.

use super::Voter;
use crate::Overview;
use crate::ledger::LedgerView;

impl Voter {
    /// Summarizes all channels. Unlike [`Voter::get_status`], it visits every slot.
    pub fn compute_overview(&self, ledger: &dyn LedgerView) -> Overview {
        let states = self.list_certified();
        let used_count = states.len() + self.count_archived_states();
        let max_slot_count = u64::from(self.get_settings().limits.max_slot_count);
        let mut overview = Overview {
            free_slot_count: max_slot_count.saturating_sub(used_count as u64),
            ..Overview::default()
        };
        for channel in states
            .iter()
            .filter_map(|certified| certified.state.channel.as_ref())
        {
            if ledger
                .get_spend(&channel.parameters().funding_outpoint)
                .is_none()
            {
                overview.open_channel_count += 1;
                overview.pending_htlc_count += channel.htlcs.len() as u64;
                let expiries = channel.htlcs.iter().map(|live| live.htlc.cltv_expiry);
                overview.nearest_htlc_expiry = expiries.chain(overview.nearest_htlc_expiry).min();
            }
        }
        overview
    }
}
