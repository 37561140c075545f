//! What the node logs with each step besides the certified state.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::Ticket;

use lnquorum_onchain::FundingPlan;

const FORMAT_VERSION: u8 = 1;

/// The parts of peer messages that voters do not keep. Losing it fails forwards, never a channel.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Note {
    /// The instructions of incoming HTLCs that are not yet offered or removed, by HTLC id. An HTLC
    /// without an entry and without a route is addressed to this node.
    pub instructions: BTreeMap<u64, Instruction>,
    /// The payloads of the offered HTLCs that the peer has not acknowledged.
    pub payloads: BTreeMap<Ticket, [u8; 32]>,
    /// Our funding transaction, until the channel is ready.
    pub funding_plan: Option<FundingPlan>,
    /// Whether either party has asked for a mutual close.
    pub is_shutting_down: bool,
}

/// What the routing packet of an incoming HTLC asks for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Instruction {
    Forward {
        channel_id: ChannelId,
        amount_msat: u64,
        cltv_expiry: u32,
        payload: [u8; 32],
    },
    Malformed {
        onion_hash: [u8; 32],
    },
    /// The HTLC is inside a blinded route, which the node cannot follow.
    Blinded {
        onion_hash: [u8; 32],
    },
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        // Writing to a vector cannot fail.
        borsh::to_vec(&(FORMAT_VERSION, self)).unwrap_or_default()
    }

    /// Returns `None` for another format version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_fixture_decodes_and_other_versions_do_not() {
        let mut bytes = vec![1, 1, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 1];
        bytes.extend([9; 32]);
        bytes.extend([0, 0, 0, 0, 0, 1]);
        let expected = Note {
            instructions: [(
                7,
                Instruction::Malformed {
                    onion_hash: [9; 32],
                },
            )]
            .into(),
            is_shutting_down: true,
            ..Note::default()
        };
        assert_eq!(Note::decode(&bytes).as_ref(), Some(&expected));
        assert_eq!(expected.encode(), bytes);
        bytes[0] = 2;
        assert_eq!(Note::decode(&bytes), None);
    }
}
