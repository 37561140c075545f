//! Commands to the simulated peers and the events that they report.

use std::net::SocketAddr;

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::{
    Message, OnionPacket, PartialSignatureWithNonce, ShortChannelId, UpdateAddHtlc,
};
use lnquorum_channel::{Htlc, Side, borsh_adapter, wire::ChannelId};

use super::CommitmentSecrets;
use crate::clock::Timestamp;

/// The payment id of a received HTLC whose preimage the peers do not know. They fail it.
pub const UNKNOWN_PAYMENT_ID: u64 = u64::MAX;

/// An instruction to the peers. Its result arrives as an [`Event`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Opens and funds a channel. [`ChannelEvent::Funded`] repeats `request_id`.
    OpenChannel {
        peer_index: u32,
        request_id: u32,
        funding_sat: u64,
        push_msat: u64,
    },
    /// Acts on one channel.
    Channel {
        channel_id: ChannelId,
        action: ChannelAction,
    },
    /// Acts on the connection of one peer, or of all if `peer_index` is `None`.
    Connection {
        peer_index: Option<u32>,
        action: ConnectionAction,
    },
    /// Tells one process of peers about a channel of another.
    RegisterChannel(ChannelId, ChannelOwner),
}

/// What the sender of a forward must know about its outgoing channel.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelOwner {
    pub peer_index: u32,
    /// The id under which the node forwards over the channel.
    pub alias: ShortChannelId,
}

/// What a peer does with its connection.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConnectionAction {
    /// Drops the connection and dials again at once.
    Reconnect,
    /// Drops the connection and stays offline until [`Self::Reconnect`].
    GoOffline,
    /// Reconnects once, at the next message of BOLT type `message_type`.
    DropAtMessage { message_type: u16, point: DropPoint },
    /// Accepts the node's connections too, and answers with [`EventKind::Listening`]. Port 0 selects a free one.
    Listen {
        address: SocketAddr,
        /// Whether the peer still dials the node.
        is_dialing: bool,
        /// Whether it refuses a connection while it has one, as LDK does. Otherwise the new one stays,
        /// unless the two are simultaneous and the side with the larger id has dialed it.
        refuses_second_connection: bool,
    },
}

/// Where [`ConnectionAction::DropAtMessage`] cuts the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DropPoint {
    /// The peer's message is lost.
    BeforeSend,
    /// The peer's message is the last that it writes.
    AfterSend,
    /// The node's message is lost.
    BeforeReceive,
    /// The peer handles the node's message, and its replies are lost.
    AfterReceive,
}

/// What a peer does on one channel.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChannelAction {
    /// Offers an HTLC, or reports [`ChannelEvent::HtlcRefused`].
    AddHtlc(Payment),
    /// Settles a received HTLC that the peer holds.
    ResolveHtlc {
        payment_id: u64,
        resolution: Resolution,
    },
    /// Sends `update_fee`. The peer must be the funder.
    UpdateFee { feerate_per_kw: u32 },
    /// Starts a mutual close. With `fee_sat` the peer also acts as closer.
    Shutdown { fee_sat: Option<u64> },
    /// Broadcasts one of the peer's commitments, and abandons the channel.
    Broadcast(CommitmentChoice),
    /// Claims the HTLC outputs of the confirmed commitment that are spendable now: received ones
    /// with the preimage, and offered ones after their expiry. On a commitment of the peer,
    /// revoked or not, this broadcasts second-level transactions.
    ClaimHtlcs,
    /// Arms one deviation from the protocol.
    Misbehave(Misbehavior),
    /// Reports [`ChannelEvent::Snapshot`].
    Describe,
    /// Jumps from commitment 0 to a later one with the same balances, while disconnected.
    SkipCommitments(Box<SkippedCommitments>),
    /// Reports [`ChannelEvent::Saved`]. The peer must be disconnected.
    Save,
    /// Like [`Self::ClaimHtlcs`], for one output of a commitment that may be unconfirmed.
    SpendOutput(OutputSpend),
    /// Builds the onion of the peer's next [`Self::AddHtlc`] ahead of time. Another payment builds its own.
    PrepareOnion(Payment),
    /// As [`Self::AddHtlc`], with this onion.
    AddHtlcWithOnion(Payment, OnionPacket),
}

/// A spend of the peer's anchor or of an HTLC, with which a test pins a transaction.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct OutputSpend {
    /// The value of the output.
    pub value_sat: u64,
    pub fee_sat: u64,
    /// The number of further outputs, from index 1 on. Each has 43 vB and [`Self::PADDING_SAT`], and
    /// the witness `[OP_TRUE]` spends it.
    pub padding_count: u32,
}

impl OutputSpend {
    pub const PADDING_SAT: u64 = 10_000;
}

/// All that a peer needs to resume a channel in another process.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SavedChannel(pub Vec<u8>);

/// The node's signatures that a peer would have kept from `count` updates. Both are for
/// [`ChannelSnapshot::next_nonce`]; the peer completes at most one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SkippedCommitments {
    /// The number of the peer's new commitment.
    pub count: u64,
    pub signature: PartialSignatureWithNonce,
    /// One of the revoked commitments, drawn uniformly.
    pub sample_number: u64,
    pub sample_signature: PartialSignatureWithNonce,
}

/// An HTLC that a peer offers to the node.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// Identifies the payment in events, and determines its preimage.
    pub payment_id: u64,
    /// Replaces the hash of that preimage, to pay an invoice of the node.
    pub payment_hash: Option<[u8; 32]>,
    pub amount_msat: u64,
    pub cltv_expiry: u32,
    /// `None` if the node is the recipient. The `payment_secret` is then zero.
    pub forward: Option<Forward>,
}

/// The outgoing HTLC that a [`Payment`] asks of the node.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    pub channel_id: ChannelId,
    pub amount_msat: u64,
    pub cltv_expiry: u32,
    /// What the receiving peer does once the HTLC is irrevocably committed.
    pub resolution: Resolution,
}

/// What a peer does with a received HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    Fulfill,
    Fail,
    /// Keeps it until [`ChannelAction::ResolveHtlc`].
    Hold,
}

/// The `payment_secret` of an HTLC whose recipient is a simulated peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    pub payment_id: u64,
    pub resolution: Resolution,
}

impl Instruction {
    /// Encodes the instruction as a `payment_secret`.
    pub fn to_payload(self) -> [u8; 32] {
        let mut payload = [0; 32];
        self.serialize(&mut &mut payload[..])
            .expect("an instruction has 9 bytes");
        payload
    }

    /// Decodes a `payment_secret`.
    pub fn from_payload(payload: &[u8; 32]) -> Option<Self> {
        Self::deserialize(&mut &payload[..]).ok()
    }
}

/// Selects one of a peer's own commitments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommitmentChoice {
    /// The newest that the node has signed.
    Latest,
    /// The oldest that is not revoked. It differs from the latest under
    /// [`Misbehavior::WithholdRevocation`].
    OldestUnrevoked,
    /// The most recently revoked.
    NewestRevoked,
    /// One drawn uniformly from all revoked commitments.
    RandomRevoked,
    /// The one that was the latest at [`Misbehavior::SaveCommitment`].
    Saved,
    /// The first that was revoked.
    OldestRevoked,
}

/// A scripted deviation from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Misbehavior {
    /// The next `revoke_and_ack` has a secret that does not match its point.
    WrongSecret,
    /// The next `commitment_signed` has an invalid partial signature.
    WrongSignature,
    /// The peer accepts the next commitment, then stops updating without revoking the previous.
    WithholdRevocation,
    /// Keeps the current commitment for [`CommitmentChoice::Saved`].
    SaveCommitment,
    /// The next `channel_reestablish` has the right numbers and a false secret.
    FalseSecretClaim,
    /// The next `channel_reestablish` is a true one from `state_count` states earlier.
    OldClaim { state_count: u64 },
    /// The next `channel_reestablish` claims `state_count` more states, with a false secret.
    FutureClaim { state_count: u64 },
    /// Holds the next received HTLC as [`UNKNOWN_PAYMENT_ID`], and reports [`ChannelEvent::HtlcIntercepted`].
    InterceptHtlc,
}

/// Something that a peer observed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Event {
    pub time: Timestamp,
    pub peer_index: u32,
    pub kind: EventKind,
}

/// The subject of an [`Event`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum EventKind {
    /// Both sides have sent `init`.
    Connected,
    Disconnected,
    /// [`Command::OpenChannel`] failed before the channel was funded.
    OpenFailed {
        request_id: u32,
        reason: String,
    },
    Channel {
        channel_id: ChannelId,
        event: ChannelEvent,
    },
    /// The address that [`ConnectionAction::Listen`] has bound, or why it failed.
    Listening(Result<SocketAddr, String>),
    /// A new channel, for the other processes. [`super::Peers::connect_shards`] consumes it.
    ChannelCreated(ChannelId, ChannelOwner),
}

/// Something that happened on one channel. [`Side::Local`] is the peer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChannelEvent {
    /// The peer holds a signed first commitment. `request_id` is `None` if the node opened.
    Funded {
        request_id: Option<u32>,
        #[borsh(
            serialize_with = "borsh_adapter::serialize",
            deserialize_with = "borsh_adapter::deserialize"
        )]
        funding_outpoint: OutPoint,
    },
    /// `channel_ready` or `channel_reestablish` has been exchanged. The node has acknowledged
    /// `stored_secret_count` of the peer's secrets.
    Usable {
        stored_secret_count: u64,
    },
    /// The peer has sent or received the last message that commits the change irrevocably. For
    /// the node it is irrevocable once it has stored the peer's secret number `revoked_number`.
    HtlcCommitted {
        payment_id: u64,
        offerer: Side,
        change: HtlcChange,
        revoked_number: u64,
    },
    /// As [`Self::HtlcCommitted`], for an `update_fee`.
    FeeCommitted {
        revoked_number: u64,
    },
    /// The HTLC was not offered, or was dropped unsigned by a reconnection.
    HtlcRefused {
        payment_id: u64,
        reason: String,
    },
    /// The node has sent `error`.
    ErrorReceived {
        reason: String,
    },
    /// The node has broken the protocol; the peer has sent `error`.
    ViolationDetected {
        reason: String,
    },
    /// The ledger has accepted a transaction of the peer.
    TransactionAccepted {
        #[borsh(
            serialize_with = "borsh_adapter::serialize",
            deserialize_with = "borsh_adapter::deserialize"
        )]
        txid: Txid,
        kind: TransactionKind,
    },
    /// [`ChannelAction::ClaimHtlcs`] has finished, with `accepted_count` transactions accepted.
    ClaimsFinished {
        accepted_count: u32,
    },
    /// A [`ChannelAction`] cannot be carried out.
    ActionFailed {
        reason: String,
    },
    Snapshot(Box<ChannelSnapshot>),
    Saved(SavedChannel),
    /// Only with [`super::PeerOptions::reports_messages`]. A message of the peer may not arrive.
    MessageExchanged {
        sender: Side,
        message: Box<Message>,
    },
    /// The HTLC of [`Misbehavior::InterceptHtlc`], which is not committed yet.
    HtlcIntercepted(Box<UpdateAddHtlc>),
}

/// How an HTLC changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HtlcChange {
    Added,
    Fulfilled,
    Failed,
}

/// The purpose of a transaction that a peer broadcasts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TransactionKind {
    Commitment {
        number: u64,
        is_revoked: bool,
        /// The peer's balance and the HTLCs: the outputs that a penalty takes.
        revocable_output_indexes: Vec<u32>,
    },
    Closing,
    HtlcClaim,
}

/// A peer's view of one channel. "Local" is the peer, "remote" the node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelSnapshot {
    /// Ready, connected, reestablished, and neither closing nor failed.
    pub is_usable: bool,
    /// No update or revocation is outstanding.
    pub is_idle: bool,
    /// The peer's latest commitment. All earlier ones are revoked.
    pub local_number: u64,
    /// The node's oldest commitment whose secret the peer has not received.
    pub remote_number: u64,
    /// Balances and HTLCs of commitment `local_number`, before the fee and the anchors.
    pub local_balance_msat: u64,
    pub remote_balance_msat: u64,
    pub htlcs: Vec<Htlc>,
    pub feerate_per_kw: u32,
    /// HTLC signatures of the node that the peer has verified so far.
    pub verified_htlc_signature_count: u64,
    /// Regenerates the peer's secrets, for comparison with those that the voters store.
    pub secrets: CommitmentSecrets,
    /// The peer's nonce for its next commitment.
    pub next_nonce: [u8; 66],
}
