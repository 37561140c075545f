//! BOLT 1 and BOLT 2 messages for simple taproot channels, in their wire encoding, and BOLT 4 onions.
//!
//! Decoding checks the encoding, the TLV rules and that points are on the curve. MuSig2 nonces and
//! signatures stay bytes, and are validated by whoever parses them for use. Every message also
//! implements Borsh, as its length-prefixed wire encoding.

#[macro_use]
mod message;

mod channel_id;
mod channel_update;
mod close;
mod codec;
mod control;
mod encoding;
mod establish;
mod features;
mod noise;
mod nonce;
mod onion;
mod short_channel_id;
mod tlv;
mod update;

use std::io;

pub use channel_id::ChannelId;
pub use channel_update::{ChannelUpdate, ForwardingTerms};
pub use close::{ClosingComplete, ClosingSig, Shutdown};
pub use codec::{CodecError, MessageDecoder, MessageEncoder};
pub use control::{ErrorMessage, Init, Ping, Pong, Warning};
pub use establish::{AcceptChannel, ChannelReady, FundingCreated, FundingSigned, OpenChannel};
pub use features::Features;
pub use message::{MAX_MESSAGE_SIZE, Message};
pub use noise::{HandshakeError, NodeKey, Session};
pub use nonce::{NextLocalNonces, PartialSignatureWithNonce, PublicNonceBytes};
pub use onion::{
    EphemeralKey, Failure, FailureCode, FailureDecoder, FailureKey, FinalPayload, ForwardPayload,
    HopPayload, ONION_SIZE, OnionError, OnionHop, OnionPacket, PaymentData, PeelError, PeeledOnion,
};
pub use short_channel_id::{ParseShortChannelIdError, ShortChannelId};
pub use update::{
    ChannelReestablish, CommitmentSigned, RevokeAndAck, UpdateAddHtlc, UpdateFailHtlc,
    UpdateFailMalformedHtlc, UpdateFee, UpdateFulfillHtlc,
};

/// Why a message cannot be encoded or decoded. The receiver of such a message closes the connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the message ends inside a field")]
    Truncated,
    #[error("message size {size} exceeds 65535 bytes")]
    TooLong { size: usize },
    #[error("unknown even message type {message_type}")]
    UnknownEvenMessage { message_type: u16 },
    #[error("a point is not on the curve")]
    InvalidPoint,
    #[error("the legacy signature field is not zero")]
    NonZeroSignature,
    #[error("a BigSize integer is not minimally encoded")]
    NonMinimalBigSize,
    #[error("a truncated integer has a leading zero, or is too long")]
    InvalidTruncatedInteger,
    #[error("TLV type {tlv_type} is duplicated or out of order")]
    UnorderedTlv { tlv_type: u64 },
    #[error("unknown even TLV type {tlv_type}")]
    UnknownEvenTlv { tlv_type: u64 },
    #[error("required TLV type {tlv_type} is absent")]
    MissingTlv { tlv_type: u64 },
    #[error("TLV type {tlv_type} is longer than its value")]
    OversizedTlv { tlv_type: u64 },
    #[error("closing_sig has {signature_count} signatures instead of 1")]
    ClosingSignatureCount { signature_count: usize },
}

impl From<WireError> for io::Error {
    fn from(error: WireError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}
