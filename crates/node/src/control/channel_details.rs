//! The answer to `ShowChannel`.

use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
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
        Some((_, Backing::Forward(source))) => Some(source.slot),
        _ => live.get_route().map(|route| route.slot),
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
