//! The figures that an operator watches. No vote or signature depends on them.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};

pub use crate::fee_outputs::FeeReserveUsage;
use crate::{SlotState, ValidationContext};

/// One process's summary of all channels.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct ChannelTotals {
    /// The channels whose funding output is confirmed, and that no confirmed transaction spends.
    pub open_channel_count: u64,
    /// The HTLCs on those channels.
    pub pending_htlc_count: u64,
    /// The lowest expiry height among them.
    pub nearest_htlc_expiry: Option<u32>,
    /// Our balance in them, with the HTLCs that we offered.
    pub balance_sat: u64,
    /// The total of their funding outputs.
    pub capacity_sat: u64,
}

/// What one voter reports to an operator, beyond its status.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Overview {
    /// The slots that may still be reserved under `max_slot_count`.
    pub free_slot_count: u64,
    /// The open channels.
    pub channels: ChannelTotals,
    /// The fee reserve, if its balance is known.
    pub fee_reserve: Option<FeeReserveUsage>,
    /// The Unix time in the header of the ledger's tip, unless the view is stale.
    pub tip_time_s: Option<u64>,
    /// Whether a node or a gateway that is not fenced is polling this voter.
    pub has_active_node: bool,
    /// A bit for each reason for which a gateway refuses forwards, which `status` cannot ask directly.
    pub refusal_mask: u64,
    /// The confirmed outputs of the wallet and the fee reserve.
    pub account_balance_sat: u64,
}

/// What the totals need of one channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChannelSummary {
    pub funding_outpoint: OutPoint,
    was_ready: bool,
    balance_sat: u64,
    capacity_sat: u64,
    htlc_count: u64,
    nearest_htlc_expiry: Option<u32>,
    /// The forwards of its incoming HTLCs that need no budget.
    pub unbudgeted_sat: u64,
    pub max_commitment_weight: u64,
}

impl ChannelSummary {
    /// Returns `None` if `state` has no channel.
    pub fn new(state: &SlotState) -> Option<Self> {
        let channel = state.channel.as_ref()?;
        let unbudgeted = (state.list_circuits())
            .filter(|(live, circuit)| channel.is_unbudgeted(&live.htlc, circuit.amount_msat));
        Some(Self {
            funding_outpoint: channel.parameters().funding_outpoint,
            // Only a channel that has been ready has the peer's point 1.
            was_ready: channel.remote_points.len() > 1,
            balance_sat: channel.local_balance_msat / 1000,
            capacity_sat: channel.parameters().funding_sat,
            htlc_count: channel.htlcs.len() as u64,
            nearest_htlc_expiry: channel.htlcs.iter().map(|live| live.htlc.cltv_expiry).min(),
            unbudgeted_sat: unbudgeted
                .map(|(_, circuit)| circuit.amount_msat / 1000)
                .sum(),
            max_commitment_weight: channel.compute_max_commitment_weight(),
        })
    }
}

impl ValidationContext<'_> {
    /// Summarizes the open channels among `states`.
    pub fn compute_channel_totals<'a>(
        &self,
        states: impl IntoIterator<Item = &'a SlotState>,
    ) -> ChannelTotals {
        self.sum_channels(states.into_iter().filter_map(ChannelSummary::new))
    }

    pub(crate) fn sum_channels(
        &self,
        channels: impl Iterator<Item = ChannelSummary>,
    ) -> ChannelTotals {
        let mut totals = ChannelTotals::default();
        for channel in channels {
            let funding_outpoint = &channel.funding_outpoint;
            let is_funded =
                channel.was_ready || self.ledger.get_unspent_output(funding_outpoint).is_found();
            if is_funded && !self.ledger.is_known_spent(funding_outpoint) {
                totals.open_channel_count += 1;
                totals.balance_sat = totals.balance_sat.saturating_add(channel.balance_sat);
                totals.capacity_sat = totals.capacity_sat.saturating_add(channel.capacity_sat);
                totals.pending_htlc_count += channel.htlc_count;
                let expiries = [channel.nearest_htlc_expiry, totals.nearest_htlc_expiry];
                totals.nearest_htlc_expiry = expiries.into_iter().flatten().min();
            }
        }
        totals
    }
}
