//! Requests, responses and events of the control socket.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bitcoin::Txid;
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::{Approval, Slot};
use serde::{Deserialize, Serialize};

pub use crate::accounting::{AccountKind, EntryKind};
pub use crate::fee_policy::FeePolicy;
pub use crate::peer::{AddressError, PeerAddress, PeerUri, parse_peer_id};

/// The name of the token file in the node's directory.
pub const TOKEN_FILE: &str = "control.token";

/// What the operator asks of the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered with a [`NodeInfo`].
    GetInfo,
    /// Answered with a list of [`ChannelSummary`], in slot order.
    ListChannels,
    /// Answered with [`super::ChannelDetails`].
    ShowChannel {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
    },
    /// Answered with a slot that an approved push can name.
    ReserveSlot,
    /// Answered with an [`OpenedChannel`] once the funding transaction is broadcast.
    OpenChannel(OpenRequest),
    /// Answered with a [`super::BatchOutcome`] for each channel, in order.
    OpenBatch(super::BatchRequest),
    /// Answered with the [`Txid`] of the closing transaction once it is broadcast.
    CloseChannel {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
        /// Whether to broadcast our commitment instead of negotiating.
        force: bool,
    },
    /// A mutual [`Self::CloseChannel`] that does not follow the estimate.
    CloseChannelAtFeerate {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
        /// The feerate. `max_closing_fee_sat` still caps the fee.
        feerate_per_kw: u32,
    },
    /// Answered with an [`Invoice`].
    CreateInvoice {
        /// The least amount that the node accepts.
        amount_msat: u64,
    },
    /// Answered with an [`super::InvoiceSummary`].
    CreateBolt11Invoice(super::InvoiceRequest),
    /// Answered with a list of [`super::InvoiceSummary`], the oldest first.
    ListInvoices,
    /// Answered with an [`super::InvoiceSummary`].
    ShowInvoice {
        /// The invoice's hash.
        #[serde(with = "hex")]
        payment_hash: [u8; 32],
    },
    /// Answered with an [`super::InvoiceSummary`] once no host accepts a payment of the invoice.
    CancelInvoice {
        /// The invoice's hash.
        #[serde(with = "hex")]
        payment_hash: [u8; 32],
    },
    /// Answered with a [`PaymentReceipt`] once the payment is fulfilled.
    Pay(PayRequest),
    /// Answered with an [`super::InvoiceReceipt`] once the payment is fulfilled.
    PayInvoice(super::InvoicePayRequest),
    /// Answered with a [`super::RebalanceReceipt`] once the whole amount has returned.
    Rebalance(super::RebalanceRequest),
    /// Answered with the [`Txid`] of each transaction of an approved withdrawal, once the ledger has all.
    Withdraw {
        /// The Borsh encoding of the approval.
        #[serde(with = "hex")]
        approval: Vec<u8>,
    },
    /// Answered with the [`FeeSchedule`].
    GetFees,
    /// Answered with the new [`FeeSchedule`] once it is durable.
    SetDefaultFee(FeePolicy),
    /// Answered with the new [`FeeSchedule`] once it is durable.
    SetChannelFee {
        /// The outgoing channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
        /// `None` returns the channel to the default.
        policy: Option<FeePolicy>,
    },
    /// Answered with a [`HistoryPage`].
    ListHistory(HistoryRequest),
    /// Answered with each voter's [`lnquorum_protocol::history::HistoryProgress`], or `null` if it is silent.
    GetVoterHistories,
    /// Answered with a [`PeerSummary`] once the peer is connected and its addresses are durable.
    ConnectPeer(ConnectRequest),
    /// Answered with a list of [`PeerSummary`], by node id.
    ListPeers,
    /// Answered with a [`PeerSummary`] once the peer's addresses are removed and its connection is closed.
    DisconnectPeer {
        /// The peer's node id.
        #[serde(with = "hex")]
        peer_id: [u8; 33],
        /// Whether to proceed although the peer has channels.
        #[serde(default)]
        force: bool,
    },
    /// Starts the stream of [`Event`] values on this connection. Answered with `null`.
    Subscribe,
}

impl Request {
    /// Tells whether the request can move funds, close a channel or change a setting. An invoice or a
    /// reserved slot has no such effect unless the caller gets the answer.
    pub fn has_effect_without_answer(&self) -> bool {
        matches!(
            self,
            Self::OpenChannel(_)
                | Self::OpenBatch(_)
                | Self::CloseChannel { .. }
                | Self::CloseChannelAtFeerate { .. }
                | Self::Pay(_)
                | Self::PayInvoice(_)
                | Self::Rebalance(_)
                | Self::CancelInvoice { .. }
                | Self::Withdraw { .. }
                | Self::SetDefaultFee(_)
                | Self::SetChannelFee { .. }
                | Self::ConnectPeer(_)
                | Self::DisconnectPeer { .. }
        )
    }
}

/// A peer that the node must keep connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectRequest {
    /// The peer's node id.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// Each is the text of a [`PeerAddress`]. They replace the stored ones.
    pub addresses: Vec<String>,
    /// Whether to store the addresses without a successful dial.
    #[serde(default)]
    pub skips_dial: bool,
}

/// Which side has opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The peer.
    Inbound,
    /// The node.
    Outbound,
}

/// The connection and the stored addresses of one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerSummary {
    /// The peer's node id.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// Whether both sides have sent `init` on an open connection.
    pub is_connected: bool,
    /// Which side has opened it.
    pub direction: Option<Direction>,
    /// Its other end.
    pub remote_address: Option<SocketAddr>,
    /// The stored addresses. The node dials them whenever the peer is not connected.
    pub addresses: Vec<String>,
    /// The peer's channels that are not closed or closing on the ledger.
    pub channel_count: usize,
    /// Why the last dial failed.
    pub dial_error: Option<String>,
}

/// A channel that we fund.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenRequest {
    /// The node id of a connected peer.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The capacity.
    pub funding_sat: u64,
    /// The Borsh encoding of an approved push, which names the slot and the amount; or empty.
    #[serde(default, with = "hex")]
    pub push_approval: Vec<u8>,
    /// The funding's feerate, instead of the estimate.
    #[serde(default)]
    pub feerate_per_kw: Option<u32>,
}

/// A payment from our own funds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PayRequest {
    /// The node id of the recipient, with which we have channels.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The hash to pay.
    #[serde(with = "hex")]
    pub payment_hash: [u8; 32],
    /// The total amount.
    pub amount_msat: u64,
    /// The payload for the recipient.
    #[serde(with = "hex")]
    pub payload: [u8; 32],
    /// The Borsh encoding of the approval; empty to pay under the daily limit.
    #[serde(default, with = "hex")]
    pub approval: Vec<u8>,
    /// Whether to pay although the hash matches the filter of old payments that this host lacks.
    #[serde(default)]
    pub ignores_old_payments: bool,
}

/// The state of the whole node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The wallet's deposit address.
    pub wallet_address: String,
    /// The wallet's confirmed balance.
    pub wallet_balance_sat: u64,
    /// The ledger's height, unless the node's view is stale.
    pub height: Option<u32>,
    /// Connected peers.
    pub peer_count: usize,
    /// Channels that are not resolved.
    pub channel_count: usize,
    /// Channels that can forward now.
    pub usable_channel_count: usize,
    /// Channels that could forward if their peers were connected.
    #[serde(default)]
    pub ready_channel_count: usize,
    /// Opening channels whose funding transaction the node fails to broadcast.
    #[serde(default)]
    pub failing_funding_count: usize,
    /// The last error of one of them.
    pub funding_error: Option<String>,
    /// Whether this host has taken over channels, and has no fee policy.
    #[serde(default)]
    pub lacks_fee_policy: bool,
    /// Whether the data log has no room for a new payment, invoice or setting.
    #[serde(default)]
    pub is_data_log_full: bool,
    /// The lowest expiry of a pending HTLC.
    pub nearest_htlc_expiry: Option<u32>,
    /// Why a new HTLC would be refused now, whatever its route.
    pub htlc_refusal: Option<lnquorum_client::HtlcRefusal>,
    /// Paid parts that only this host's history has, so that another host would pay them again.
    #[serde(default)]
    pub uncertified_part_count: usize,
    /// The coordinator's health snapshot.
    pub health: serde_json::Value,
}

/// The stage of a channel's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChannelPhase {
    /// The funding output is not at depth, or `channel_ready` is not exchanged.
    Opening,
    /// Updates are possible while the peer is connected.
    Ready,
    /// A mutual close is in progress.
    ShuttingDown,
    /// The channel is being closed or resolved on chain.
    Closing,
    /// Every output is resolved at depth.
    Closed,
}

/// The certified state of one channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelSummary {
    /// The channel.
    #[serde(with = "channel_id_text")]
    pub channel_id: ChannelId,
    /// Its key slot.
    pub slot: Slot,
    /// The peer's node id.
    #[serde(with = "hex")]
    pub peer_id: [u8; 33],
    /// The funding output.
    pub funding_outpoint: bitcoin::OutPoint,
    /// The capacity.
    pub funding_sat: u64,
    /// The stage of its life.
    pub phase: ChannelPhase,
    /// Whether it is ready, connected and reestablished.
    pub is_usable: bool,
    /// Our oldest unrevoked commitment.
    pub local_number: u64,
    /// The peer's oldest unrevoked commitment, which is the number of stored secrets.
    pub remote_number: u64,
    /// Our balance in commitment `local_number`, before the fee and the anchors.
    pub local_balance_msat: u64,
    /// The peer's balance, likewise.
    pub remote_balance_msat: u64,
    /// HTLCs whose removal is not irrevocably committed.
    pub pending_htlc_count: usize,
    /// The lowest expiry among them.
    pub nearest_htlc_expiry: Option<u32>,
    /// Why the channel is closing.
    pub close_reason: Option<String>,
    /// The progress of on-chain resolution, only in the answer to `ShowChannel`.
    pub resolution: Option<serde_json::Value>,
}

/// A channel whose funding transaction is broadcast.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenedChannel {
    /// The channel.
    #[serde(with = "channel_id_text")]
    pub channel_id: ChannelId,
    /// The funding transaction.
    pub funding_txid: Txid,
}

/// A request for a payment to the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invoice {
    /// The hash to pay.
    #[serde(with = "hex")]
    pub payment_hash: [u8; 32],
    /// The least total amount.
    pub amount_msat: u64,
}

/// The proof of a payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PaymentReceipt {
    /// The preimage.
    #[serde(with = "hex")]
    pub preimage: [u8; 32],
    /// The HTLCs that were offered, including failed ones.
    pub attempt_count: usize,
}

/// The routing fees.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeeSchedule {
    /// The policy of every channel that is not in `channels`.
    pub default: FeePolicy,
    /// Policies by the id of the outgoing channel.
    pub channels: BTreeMap<String, FeePolicy>,
}

/// A range of the history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct HistoryRequest {
    /// The first Unix time to include.
    pub from_s: u64,
    /// The first Unix time to exclude.
    pub until_s: Option<u64>,
    /// The cursor of the previous page; empty for the first page.
    #[serde(with = "hex")]
    pub cursor: Vec<u8>,
}

/// Consecutive entries of the history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryPage {
    /// The entries, in order of time.
    pub entries: Vec<HistoryEntry>,
    /// Where the next page starts; empty after the last page.
    #[serde(with = "hex")]
    pub cursor: Vec<u8>,
}

/// One change of one account's balance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// The Unix time of the settlement, or that in the block's header.
    pub time_s: u64,
    /// Why the balance changed.
    pub kind: EntryKind,
    /// Which balance changed.
    pub account: AccountKind,
    /// The change, which includes the fee.
    pub amount_msat: i64,
    /// The fee: positive if we earned it, negative if we paid it.
    pub fee_msat: i64,
    /// The channel that the entry concerns.
    pub channel_id: Option<String>,
    /// The other channel of a forward.
    pub other_channel_id: Option<String>,
    /// The HTLC's hash, in hexadecimal.
    pub payment_hash: Option<String>,
    /// The on-chain transaction.
    pub txid: Option<Txid>,
}

/// Something that happened on a channel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The step that stores the peer's secret `commitment_number` is certified.
    RemoteRevocationStored {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
        /// The revoked commitment.
        commitment_number: u64,
    },
    /// `channel_ready` or `channel_reestablish` has been exchanged.
    ChannelUsable {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
    },
    /// The channel takes no more updates.
    ChannelClosing {
        /// The channel.
        #[serde(with = "channel_id_text")]
        channel_id: ChannelId,
        /// Why.
        reason: String,
    },
}

/// Why a request has no answer. Only after [`ControlError::Pending`] can it still take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ControlError {
    /// The same request can succeed later.
    #[error("{0} (retry later)")]
    Unavailable(String),
    /// The request will not succeed.
    #[error("{0}")]
    Refused(String),
    /// The request has not finished, and can still take effect.
    #[error("accepted, pending: {0}")]
    Pending(String),
}

/// A line from the client.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RequestLine {
    pub id: u64,
    pub request: Request,
}

/// A line from the node.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ResponseLine {
    Response {
        id: u64,
        result: Result<serde_json::Value, ControlError>,
    },
    Event(Event),
}

pub(super) mod channel_id_text {
    use lnquorum_channel::wire::ChannelId;
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &ChannelId, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(id.0, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ChannelId, D::Error> {
        hex::deserialize(deserializer).map(ChannelId)
    }
}

/// Decodes the approval in a request, which is absent if `bytes` is empty.
pub(crate) fn decode_approval(bytes: &[u8]) -> Result<Option<Approval>, ControlError> {
    let approval = (!bytes.is_empty())
        .then(|| borsh::from_slice(bytes))
        .transpose();
    approval.map_err(|error| ControlError::Refused(format!("invalid approval: {error}")))
}
