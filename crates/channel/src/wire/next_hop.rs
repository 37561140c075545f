//! The plaintext routing instruction that replaces the BOLT 4 onion.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ChannelId, ONION_SIZE, OnionPacket, encoding::Field};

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

impl OnionPacket {
    /// Returns the instruction, or `None` if the packet is malformed.
    pub fn parse_next_hop(&self) -> Option<NextHop> {
        let bytes = self.as_bytes();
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
        let has_zero_padding = input.iter().all(|&byte| byte == 0);
        has_zero_padding.then_some(next_hop)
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

fn pad_with_zeros(prefix: &[u8]) -> [u8; ONION_SIZE] {
    let mut bytes = [0; ONION_SIZE];
    bytes[..prefix.len()].copy_from_slice(prefix);
    bytes
}
