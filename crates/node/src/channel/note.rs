//! What the node logs with each step besides the certified state.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::Ticket;

use lnquorum_onchain::FundingPlan;

use super::settlements::Settlement;

const FORMAT_VERSION: u8 = 1;
/// Version 1, followed by the settlements.
const SETTLEMENTS_FORMAT_VERSION: u8 = 2;
/// Version 2, followed by the preimages.
const PREIMAGES_FORMAT_VERSION: u8 = 3;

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
    /// The fulfilled HTLCs that the history may not have committed.
    #[borsh(skip)]
    pub settlements: Vec<Settlement>,
    /// The preimages of our payments' parts that the voters' records may lack. A state drops them with the HTLC.
    #[borsh(skip)]
    pub payment_preimages: BTreeMap<Ticket, [u8; 32]>,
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
        let (settlements, preimages) = (&self.settlements, &self.payment_preimages);
        match (settlements.is_empty(), preimages.is_empty()) {
            (true, true) => borsh::to_vec(&(FORMAT_VERSION, self)),
            (false, true) => borsh::to_vec(&(SETTLEMENTS_FORMAT_VERSION, self, settlements)),
            (_, false) => borsh::to_vec(&(PREIMAGES_FORMAT_VERSION, self, settlements, preimages)),
        }
        .unwrap_or_default()
    }

    /// Returns `None` for another format version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (&FORMAT_VERSION, content) => borsh::from_slice(content).ok(),
            (&SETTLEMENTS_FORMAT_VERSION, content) => {
                let (note, settlements) = borsh::from_slice(content).ok()?;
                Some(Self {
                    settlements,
                    ..note
                })
            }
            (&PREIMAGES_FORMAT_VERSION, content) => {
                let (note, settlements, payment_preimages) = borsh::from_slice(content).ok()?;
                Some(Self {
                    settlements,
                    payment_preimages,
                    ..note
                })
            }
            _ => None,
        }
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
        bytes[0] = 4;
        assert_eq!(Note::decode(&bytes), None);
    }
}
