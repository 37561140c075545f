//! The answer to `ShowChannel`.

use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::wire::{ForwardingTerms, ShortChannelId};
use lnquorum_protocol::{Backing, Channel, LiveHtlc, Outcome};
use serde::{Deserialize, Serialize};

use super::ChannelSummary;
use crate::channel::ChannelHandle;
use crate::node::Node;

/// One channel with its HTLCs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelDetails {
    /// What `ListChannels` has, and the progress of on-chain resolution.
    #[serde(flatten)]
    pub summary: ChannelSummary,
    /// The HTLCs of the certified state, which a close does not change.
    pub htlcs: Vec<HtlcSummary>,
    /// How we forward to the peer.
    pub outbound_route: RouteSummary,
    /// How the peer forwards to us, once it has sent a `channel_update`.
    pub inbound_route: Option<RouteSummary>,
}

/// One direction of a channel, as a route hint or a `channel_update` describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteSummary {
    /// The id that an onion must name.
    pub short_channel_id: String,
    /// The constant part of the fee.
    pub fee_base_msat: u32,
    /// Millionths of the forwarded amount.
    pub fee_proportional_millionths: u32,
    /// The least difference between the expiries of the two HTLCs.
    pub cltv_expiry_delta: u16,
    /// The least forwarded amount.
    pub htlc_minimum_msat: u64,
    /// The largest one.
    pub htlc_maximum_msat: u64,
}

impl From<(ShortChannelId, ForwardingTerms)> for RouteSummary {
    fn from((id, terms): (ShortChannelId, ForwardingTerms)) -> Self {
        Self {
            short_channel_id: id.to_string(),
            fee_base_msat: terms.fee_base_msat,
            fee_proportional_millionths: terms.fee_proportional_millionths,
            cltv_expiry_delta: terms.cltv_expiry_delta,
            htlc_minimum_msat: terms.htlc_minimum_msat,
            htlc_maximum_msat: terms.htlc_maximum_msat,
        }
    }
}

/// An HTLC whose removal is not irrevocably committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HtlcSummary {
    /// Whether we offered it.
    pub is_offered: bool,
    /// Its id among those of its offerer.
    pub htlc_id: u64,
    /// The amount.
    pub amount_msat: u64,
    /// The hash.
    #[serde(with = "hex")]
    pub payment_hash: [u8; 32],
    /// The height at which it expires.
    pub cltv_expiry: u32,
    /// How far it has come.
    pub status: HtlcStatus,
    /// The other channel of a forward.
    pub other_channel_id: Option<String>,
}

/// How far an HTLC has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HtlcStatus {
    /// A commitment without it can still confirm.
    Adding,
    /// It is irrevocably committed.
    Committed,
    /// Its fulfillment is being committed.
    Fulfilling,
    /// Its failure is being committed.
    Failing,
}

pub(super) fn list_htlcs(node: &Node, handle: &ChannelHandle) -> Vec<HtlcSummary> {
    let state = handle.get_state();
    let htlcs = (state.channel.iter())
        .flat_map(|channel| (channel.htlcs.iter()).map(|live| build_summary(node, channel, live)));
    htlcs.collect()
}

fn build_summary(node: &Node, channel: &Channel, live: &LiveHtlc) -> HtlcSummary {
    let other_slot = match live.get_backing() {
        Some((_, Backing::Forward(incoming_htlc_id))) => Some(incoming_htlc_id.slot),
        _ => live.get_circuit().map(|circuit| circuit.slot),
    };
    let other_channel_id = other_slot.and_then(|slot| Some(node.registry.find_by_slot(slot)?.id));
    HtlcSummary {
        is_offered: live.htlc.offerer == Side::Local,
        htlc_id: live.htlc.id,
        amount_msat: live.htlc.amount_msat,
        payment_hash: live.htlc.payment_hash,
        cltv_expiry: live.htlc.cltv_expiry,
        status: match live.removal {
            Some((Outcome::Fulfilled(_), _)) => HtlcStatus::Fulfilling,
            Some((Outcome::Failed, _)) => HtlcStatus::Failing,
            None if channel.is_irrevocable(live) => HtlcStatus::Committed,
            None => HtlcStatus::Adding,
        },
        other_channel_id: other_channel_id.as_ref().map(ChannelId::to_string),
    }
}
