//! The plaintext routing instruction that replaces the BOLT 4 onion.

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{ChannelId, WireError, encoding::Field};

/// The size of `onion_routing_packet`.
pub const ONION_SIZE: usize = 1366;

// BOLT 4 onions start with version 0, so neither tag can be mistaken for one.
const FORWARD_TAG: u8 = 0x80;
const FINAL_TAG: u8 = 0x81;

/// What the receiver of an HTLC is asked to do with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NextHop {
    /// Offer an HTLC on `channel_id` whose next hop is `Final { payload }`.
    Forward {
        channel_id: ChannelId,
        amount_msat: u64,
        cltv_expiry: u32,
        payload: [u8; 32],
    },
    /// The receiver is the payee.
    Final { payload: [u8; 32] },
}

/// The 1366 bytes of `onion_routing_packet`. Any content decodes, because an HTLC with an invalid
/// packet must be committed and then failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnionPacket {
    /// The packet without its trailing zeros.
    prefix: Vec<u8>,
}

impl OnionPacket {
    /// Wraps an arbitrary packet.
    pub fn from_bytes(bytes: &[u8; ONION_SIZE]) -> Self {
        let length = bytes
            .iter()
            .rposition(|&byte| byte != 0)
            .map_or(0, |index| index + 1);
        Self {
            prefix: bytes[..length].to_vec(),
        }
    }

    /// Returns the whole packet.
    pub fn to_bytes(&self) -> [u8; ONION_SIZE] {
        pad_with_zeros(&self.prefix)
    }

    /// Returns the instruction, or `None` if the packet is malformed.
    pub fn parse_next_hop(&self) -> Option<NextHop> {
        let bytes = self.to_bytes();
        let input = &mut bytes.as_slice();
        let next_hop = match u8::read(input).ok()? {
            FORWARD_TAG => NextHop::Forward {
                channel_id: Field::read(input).ok()?,
                amount_msat: Field::read(input).ok()?,
                cltv_expiry: Field::read(input).ok()?,
                payload: Field::read(input).ok()?,
            },
            FINAL_TAG => NextHop::Final {
                payload: Field::read(input).ok()?,
            },
            _ => return None,
        };
        let has_zero_padding = self.prefix.len() <= ONION_SIZE - input.len();
        has_zero_padding.then_some(next_hop)
    }

    /// Returns `sha256_of_onion` for `update_fail_malformed_htlc`.
    pub fn compute_hash(&self) -> [u8; 32] {
        sha256::Hash::hash(&self.to_bytes()).to_byte_array()
    }
}

impl From<NextHop> for OnionPacket {
    fn from(next_hop: NextHop) -> Self {
        let mut bytes = Vec::new();
        match next_hop {
            NextHop::Forward {
                channel_id,
                amount_msat,
                cltv_expiry,
                payload,
            } => {
                (FORWARD_TAG, channel_id).write(&mut bytes);
                (amount_msat, cltv_expiry).write(&mut bytes);
                payload.write(&mut bytes);
            }
            NextHop::Final { payload } => (FINAL_TAG, payload).write(&mut bytes),
        }
        Self::from_bytes(&pad_with_zeros(&bytes))
    }
}

impl Field for OnionPacket {
    fn write(&self, output: &mut Vec<u8>) {
        self.to_bytes().write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, WireError> {
        Ok(Self::from_bytes(&Field::read(input)?))
    }
}

fn pad_with_zeros(prefix: &[u8]) -> [u8; ONION_SIZE] {
    let mut bytes = [0; ONION_SIZE];
    bytes[..prefix.len()].copy_from_slice(prefix);
    bytes
}
