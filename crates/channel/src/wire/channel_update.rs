//! BOLT 7's `channel_update`, for a channel that is not announced.

use std::sync::LazyLock;

use bitcoin::constants::ChainHash;
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::secp256k1::{All, Message, Secp256k1, ecdsa::Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::Point;

use super::{NodeKey, ShortChannelId, WireError, encoding::Field};

/// `must_be_one` and `dont_forward`.
const PRIVATE_MESSAGE_FLAGS: u8 = 0b11;
const DISABLE_FLAG: u8 = 0b10;

static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// The terms on which a node forwards over one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardingTerms {
    pub cltv_expiry_delta: u16,
    pub htlc_minimum_msat: u64,
    pub fee_base_msat: u32,
    pub fee_proportional_millionths: u32,
    pub htlc_maximum_msat: u64,
}

/// `channel_update`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChannelUpdate {
    pub signature: [u8; 64],
    pub chain_hash: ChainHash,
    pub short_channel_id: ShortChannelId,
    pub timestamp: u32,
    pub message_flags: u8,
    pub channel_flags: u8,
    pub terms: ForwardingTerms,
    /// Later fields, which the signature covers.
    pub extension: Vec<u8>,
}

impl ChannelUpdate {
    /// The message type.
    pub const TYPE: u16 = 258;

    /// Returns the update of the node with `node_key` for its enabled channel with `peer_id`.
    pub fn sign(
        node_key: &NodeKey,
        peer_id: &[u8; 33],
        chain_hash: ChainHash,
        short_channel_id: ShortChannelId,
        timestamp: u32,
        terms: ForwardingTerms,
    ) -> Self {
        let mut update = Self {
            signature: [0; 64],
            chain_hash,
            short_channel_id,
            timestamp,
            message_flags: PRIVATE_MESSAGE_FLAGS,
            channel_flags: (node_key.get_node_id().to_compressed() > *peer_id).into(),
            terms,
            extension: Vec::new(),
        };
        let signature = CONTEXT.sign_ecdsa(&update.compute_digest(), &node_key.secret);
        update.signature = signature.serialize_compact();
        update
    }

    pub fn is_signed_by(&self, node_id: &Point) -> bool {
        Signature::from_compact(&self.signature).is_ok_and(|signature| {
            (CONTEXT.verify_ecdsa(&self.compute_digest(), &signature, &node_id.0)).is_ok()
        })
    }

    pub fn is_disabled(&self) -> bool {
        self.channel_flags & DISABLE_FLAG != 0
    }

    fn compute_digest(&self) -> Message {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        Message::from_digest(sha256d::Hash::hash(&bytes[self.signature.len()..]).to_byte_array())
    }
}

impl Field for ChannelUpdate {
    fn write(&self, output: &mut Vec<u8>) {
        let terms = &self.terms;
        (self.signature, self.chain_hash).write(output);
        (self.short_channel_id, self.timestamp).write(output);
        (self.message_flags, self.channel_flags).write(output);
        (terms.cltv_expiry_delta, terms.htlc_minimum_msat).write(output);
        (terms.fee_base_msat, terms.fee_proportional_millionths).write(output);
        terms.htlc_maximum_msat.write(output);
        output.extend(&self.extension);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Ok(Self {
            signature: Field::read(input)?,
            chain_hash: Field::read(input)?,
            short_channel_id: Field::read(input)?,
            timestamp: Field::read(input)?,
            message_flags: Field::read(input)?,
            channel_flags: Field::read(input)?,
            terms: ForwardingTerms {
                cltv_expiry_delta: Field::read(input)?,
                htlc_minimum_msat: Field::read(input)?,
                fee_base_msat: Field::read(input)?,
                fee_proportional_millionths: Field::read(input)?,
                htlc_maximum_msat: Field::read(input)?,
            },
            extension: std::mem::take(input).into(),
        })
    }
}
