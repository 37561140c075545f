//! The channels as the frozen devices and the ledger show them, and the plan that follows.

use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_chain::LedgerView;
use lnquorum_protocol::{Channel, LocalCommitment, RecoveryPlan, Slot, SlotState};
use serde::Serialize;

use super::Recovery;
use crate::AdminError;

/// What the ledger shows of a funding output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FundingStatus {
    /// No block has it.
    Unconfirmed,
    /// It is confirmed and unspent.
    Open,
    /// A confirmed transaction spends it.
    Spent,
}

/// What an operator needs to ask a peer to close a channel.
#[derive(Clone, Debug, Serialize)]
pub struct ChannelOverview {
    /// The channel.
    pub slot: Slot,
    /// The peer's node id.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The funding output.
    pub funding_outpoint: OutPoint,
    /// Its status.
    pub funding_status: FundingStatus,
    /// Our highest certified commitment. Without one, only the peer can close.
    pub commitment_number: Option<u64>,
    /// Our balance with the HTLCs that we offered, before the fee and the anchors.
    pub balance_sat: u64,
    /// The pending HTLCs.
    pub htlc_count: usize,
    /// The lowest expiry among them.
    pub nearest_htlc_expiry: Option<u32>,
}

impl Recovery {
    /// Lists every channel, in slot order.
    pub fn list_channels(&self) -> Vec<ChannelOverview> {
        let overviews = self
            .iter_channels()
            .map(|(state, channel)| ChannelOverview {
                slot: state.slot,
                peer_id: channel.setup.peer_id,
                funding_outpoint: channel.parameters().funding_outpoint,
                funding_status: self.get_funding_status(channel),
                commitment_number: state.get_next_local_number().checked_sub(1),
                balance_sat: channel.local_balance_msat / 1000,
                htlc_count: channel.htlcs.len(),
                nearest_htlc_expiry: channel.htlcs.iter().map(|live| live.htlc.cltv_expiry).min(),
            });
        overviews.collect()
    }

    /// Returns the ledger's height, unless the view is stale.
    pub fn get_height(&self) -> Option<u32> {
        self.follower.get_height()
    }

    /// Returns the plan that pays `destination`, and gives the devices the states that it names.
    pub async fn build_plan(&self, destination: ScriptBuf) -> Result<RecoveryPlan, AdminError> {
        self.catch_up_devices().await?;
        let commitments = self
            .iter_channels()
            .filter_map(|(state, channel)| self.select_commitment(state, channel));
        Ok(RecoveryPlan {
            devices: self.devices,
            destination,
            commitments: commitments
                .map(|commitment| commitment.compute_id())
                .collect(),
        })
    }

    pub(super) fn iter_channels(&self) -> impl Iterator<Item = (&SlotState, &Channel)> {
        self.iter_certified()
            .filter_map(|certified| Some((&*certified.state, certified.state.channel.as_ref()?)))
    }

    pub(super) fn get_funding_status(&self, channel: &Channel) -> FundingStatus {
        let outpoint = &channel.parameters().funding_outpoint;
        // In this order, so that a block between the two look-ups does not hide the output.
        if self.follower.get_unspent_output(outpoint).is_some() {
            FundingStatus::Open
        } else if self.follower.get_spend(outpoint).is_some() {
            FundingStatus::Spent
        } else {
            FundingStatus::Unconfirmed
        }
    }

    /// Returns our commitment that has confirmed, whose HTLC transactions the plan must authorize,
    /// or else the newest, unless another transaction has closed the channel at depth.
    fn select_commitment(&self, state: &SlotState, channel: &Channel) -> Option<LocalCommitment> {
        let Some(spend) = self
            .follower
            .get_spend(&channel.parameters().funding_outpoint)
        else {
            return state.get_newest_local_commitment();
        };
        let (context, txid) = (&channel.setup.context, spend.transaction.compute_txid());
        let confirmed = context
            .extract_commitment_number(&spend.transaction)
            .and_then(|number| state.get_local_commitment(number))
            .filter(|local| {
                context
                    .build_commitment(&local.content)
                    .is_ok_and(|commitment| commitment.txid == txid)
            });
        let is_final = spend.depth >= self.client.get_settings().limits.confirmation_depth;
        confirmed.or_else(|| state.get_newest_local_commitment().filter(|_| !is_final))
    }
}
