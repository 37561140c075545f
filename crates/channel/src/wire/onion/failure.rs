//! BOLT 4's failure messages, and the return packets that carry them to the sender.

use std::fmt;

use bitcoin::secp256k1::ecdh::SharedSecret;
use borsh::{BorshDeserialize, BorshSerialize};
use fiber_sphinx::OnionErrorPacket;
use lnquorum_crypto::Point;
use sphinx_secp256k1::{PublicKey, SecretKey};

use crate::wire::encoding::Field;
use crate::wire::{ChannelUpdate, Message, NodeKey};

const BADONION: u16 = 0x8000;
const PERM: u16 = 0x4000;
const NODE: u16 = 0x2000;
const UPDATE: u16 = 0x1000;
/// The size of a failure message with its padding.
const PADDED_SIZE: usize = 256;
/// A hop truncates a longer return packet.
const MAX_PACKET_SIZE: usize = 32_768;

/// A `failure_code`. Its text form is its name in BOLT 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailureCode(pub u16);

/// A failure message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Failure {
    pub code: FailureCode,
    /// The code's fields, apart from `channel_update` and its length.
    pub data: Vec<u8>,
    /// Only a code with the flag `UPDATE` carries it. Its signature is not verified.
    pub channel_update: Option<Box<ChannelUpdate>>,
}

/// The `public_key` of a packet, which need not be on the curve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EphemeralKey(pub [u8; 33]);

/// The secret that one hop shares with the sender of a packet.
pub struct FailureKey([u8; 32]);

/// Reads the return packets for one packet of the sender.
#[derive(Clone)]
pub struct FailureDecoder {
    pub(super) session_key: SecretKey,
    pub(super) node_ids: Vec<PublicKey>,
}

macro_rules! define_codes {
    ($($constant:ident $name:literal = $code:expr, $data_size:literal;)*) => {
        impl FailureCode {
            $(pub const $constant: Self = Self($code);)*

            /// Returns the name, and the size of the fields before `channel_update`.
            fn find_definition(self) -> Option<(&'static str, usize)> {
                match self {
                    $(Self::$constant => Some(($name, $data_size)),)*
                    _ => None,
                }
            }
        }
    };
}

define_codes! {
    TEMPORARY_NODE_FAILURE "temporary_node_failure" = NODE | 2, 0;
    PERMANENT_NODE_FAILURE "permanent_node_failure" = PERM | NODE | 2, 0;
    REQUIRED_NODE_FEATURE_MISSING "required_node_feature_missing" = PERM | NODE | 3, 0;
    INVALID_ONION_VERSION "invalid_onion_version" = BADONION | PERM | 4, 32;
    INVALID_ONION_HMAC "invalid_onion_hmac" = BADONION | PERM | 5, 32;
    INVALID_ONION_KEY "invalid_onion_key" = BADONION | PERM | 6, 32;
    TEMPORARY_CHANNEL_FAILURE "temporary_channel_failure" = UPDATE | 7, 0;
    PERMANENT_CHANNEL_FAILURE "permanent_channel_failure" = PERM | 8, 0;
    REQUIRED_CHANNEL_FEATURE_MISSING "required_channel_feature_missing" = PERM | 9, 0;
    UNKNOWN_NEXT_PEER "unknown_next_peer" = PERM | 10, 0;
    AMOUNT_BELOW_MINIMUM "amount_below_minimum" = UPDATE | 11, 8;
    FEE_INSUFFICIENT "fee_insufficient" = UPDATE | 12, 8;
    INCORRECT_CLTV_EXPIRY "incorrect_cltv_expiry" = UPDATE | 13, 4;
    EXPIRY_TOO_SOON "expiry_too_soon" = UPDATE | 14, 0;
    INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS "incorrect_or_unknown_payment_details" = PERM | 15, 12;
    FINAL_INCORRECT_CLTV_EXPIRY "final_incorrect_cltv_expiry" = 18, 4;
    FINAL_INCORRECT_HTLC_AMOUNT "final_incorrect_htlc_amount" = 19, 8;
    CHANNEL_DISABLED "channel_disabled" = UPDATE | 20, 2;
    EXPIRY_TOO_FAR "expiry_too_far" = 21, 0;
    INVALID_ONION_PAYLOAD "invalid_onion_payload" = PERM | 22, 3;
    MPP_TIMEOUT "mpp_timeout" = 23, 0;
    INVALID_ONION_BLINDING "invalid_onion_blinding" = BADONION | PERM | 24, 32;
}

impl FailureCode {
    /// Tells whether the hop could not read its packet.
    pub fn is_bad_onion(self) -> bool {
        self.0 & BADONION != 0
    }

    pub fn is_permanent(self) -> bool {
        self.0 & PERM != 0
    }

    /// Tells whether the failure concerns the hop's node, and not its outgoing channel.
    pub fn is_node(self) -> bool {
        self.0 & NODE != 0
    }

    /// Tells whether the message has the field `channel_update`.
    pub fn has_update(self) -> bool {
        self.0 & UPDATE != 0
    }
}

impl Failure {
    /// Returns the message of a `code` without fields.
    pub const fn new(code: FailureCode) -> Self {
        Self {
            code,
            data: Vec::new(),
            channel_update: None,
        }
    }

    pub fn with_data(code: FailureCode, data: impl Into<Vec<u8>>) -> Self {
        Self {
            data: data.into(),
            ..Self::new(code)
        }
    }

    /// Returns `incorrect_or_unknown_payment_details`.
    pub fn for_incorrect_payment(htlc_msat: u64, height: u32) -> Self {
        let mut failure = Self::new(FailureCode::INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS);
        (htlc_msat, height).write(&mut failure.data);
        failure
    }

    /// Returns `failuremsg`.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = [&self.code.0.to_be_bytes(), &self.data[..]].concat();
        if self.code.has_update() {
            let update = (self.channel_update.clone())
                .and_then(|update| Message::ChannelUpdate(*update).encode().ok());
            update.unwrap_or_default().write(&mut output);
        }
        output
    }

    /// Decodes `failuremsg`. Only the code is required: a `channel_update` that does not decode is dropped.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let code = FailureCode(Field::read(&mut bytes).ok()?);
        let data_size = code.find_definition().filter(|_| code.has_update());
        let Some((data, mut rest)) = data_size.and_then(|(_, size)| bytes.split_at_checked(size))
        else {
            return Some(Self::with_data(code, bytes));
        };
        let update: Vec<u8> = Field::read(&mut rest).unwrap_or_default();
        // Some implementations omit the message type.
        let mut body = (update.strip_prefix(&ChannelUpdate::TYPE.to_be_bytes())).unwrap_or(&update);
        Some(Self {
            code,
            data: data.into(),
            channel_update: Field::read(&mut body).ok().map(Box::new),
        })
    }
}

impl EphemeralKey {
    /// Returns `None` if the key is not on the curve. It costs one ECDH.
    pub fn derive_failure_key(&self, node_key: &NodeKey) -> Option<FailureKey> {
        let point = Point::from_compressed(&self.0).ok()?;
        let secret = SharedSecret::new(&point.0, &node_key.secret);
        Some(FailureKey(secret.secret_bytes()))
    }
}

impl FailureKey {
    /// Returns the `reason` with which this hop reports its own `failure`.
    pub fn build_reason(&self, failure: &Failure) -> Vec<u8> {
        let message = failure.encode();
        let padding = vec![0u8; PADDED_SIZE.saturating_sub(message.len())];
        let mut payload = Vec::new();
        (message, padding).write(&mut payload);
        OnionErrorPacket::create(&self.0, payload).into_bytes()
    }

    /// Returns the `reason` with which this hop relays the next hop's.
    pub fn wrap_reason(&self, reason: &[u8]) -> Vec<u8> {
        let packet =
            OnionErrorPacket::from_bytes(reason[..reason.len().min(MAX_PACKET_SIZE)].into());
        packet.xor_cipher_stream(&self.0).into_bytes()
    }
}

impl FailureDecoder {
    /// Returns the index of the hop that has built `reason`, and its message. Returns `None` if no hop has
    /// authenticated it, or it has no code.
    pub fn decode_failure(&self, reason: &[u8]) -> Option<(usize, Failure)> {
        let parse = |mut payload: &[u8]| Failure::decode(&Vec::<u8>::read(&mut payload).ok()?);
        let packet = OnionErrorPacket::from_bytes(reason.into());
        let (failure, hop_index) = packet.parse(self.node_ids.clone(), self.session_key, parse)?;
        Some((hop_index, failure))
    }
}

impl fmt::Display for FailureCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.find_definition() {
            Some((name, _)) => formatter.write_str(name),
            None => write!(formatter, "failure code {:#06x}", self.0),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.code.fmt(formatter)
    }
}
