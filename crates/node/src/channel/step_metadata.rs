//! What the node logs with each step besides the certified state.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::{
    ChannelId, EphemeralKey, Failure, FailureCode, FinalPayload, ForwardPayload, OnionPacket,
};
use lnquorum_protocol::OfferId;

use lnquorum_onchain::FundingPlan;

use super::settlements::Settlement;
use crate::replay_log::OnionTag;

const FORMAT_VERSION: u8 = 1;
/// Version 1, followed by the settlements.
const SETTLEMENTS_FORMAT_VERSION: u8 = 2;
/// Version 2, followed by the preimages, and by the onions unless there are none.
const PREIMAGES_FORMAT_VERSION: u8 = 3;

/// The parts of peer messages that voters do not keep. Losing it fails forwards, never a channel.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StepMetadata {
    pub plain: PlainRouting,
    /// Our funding transaction, until the channel is ready.
    pub funding_plan: Option<FundingPlan>,
    /// Whether either party has asked for a mutual close.
    pub is_shutting_down: bool,
    /// The fulfilled HTLCs that the history may not have committed.
    #[borsh(skip)]
    pub settlements: Vec<Settlement>,
    /// The preimages of our payments' parts that the voters' records may lack. A state drops them with the HTLC.
    #[borsh(skip)]
    pub payment_preimages: BTreeMap<OfferId, [u8; 32]>,
    #[borsh(skip)]
    pub onions: Onions,
}

/// What a channel keeps of onions. A whole packet stays only until the next peer is sure to get it.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Onions {
    /// The instructions of incoming HTLCs that are not yet offered or removed, by HTLC id. An HTLC
    /// without an entry and without a circuit is addressed to this node.
    pub instructions: BTreeMap<u64, Instruction>,
    /// The payloads of the HTLCs that are addressed to this node, by HTLC id.
    pub final_payloads: BTreeMap<u64, FinalPayload>,
    /// The keys with which incoming HTLCs are failed, by HTLC id. Without one, the failure is not encrypted.
    pub keys: BTreeMap<u64, EphemeralKey>,
    pub tags: Vec<PendingTag>,
    /// The packets of the offered HTLCs that the peer has not acknowledged.
    pub offered: BTreeMap<OfferId, OnionPacket>,
}

/// What the node does with an incoming HTLC that pays no invoice.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Instruction {
    Forward(ForwardPayload, OnionPacket),
    Fail(Failure),
    Malformed {
        code: FailureCode,
        onion_hash: [u8; 32],
    },
    /// It is refused in an overload, so the step metadata omits its next packet.
    Overloaded {
        /// Whether the cause is its wait for admission, and not the time of steps.
        has_timed_out: bool,
    },
}

/// The tag of an incoming HTLC's onion, until the history of this host and of an attached standby has it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingTag {
    pub htlc_id: u64,
    pub tag: OnionTag,
    /// The history's batch in which this process has queued the tag.
    #[borsh(skip)]
    pub batch_index: Option<u64>,
}

/// What formats 1 to 5 have instead of [`Onions`]. It is empty after a channel's first state.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlainRouting {
    pub instructions: BTreeMap<u64, PlainInstruction>,
    pub payloads: BTreeMap<OfferId, [u8; 32]>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum PlainInstruction {
    Forward {
        channel_id: ChannelId,
        amount_msat: u64,
        cltv_expiry: u32,
        payload: [u8; 32],
    },
    /// This and the next have the hash of the packet.
    Malformed([u8; 32]),
    Blinded([u8; 32]),
}

impl Onions {
    /// Drops what is about the incoming HTLCs from `first_id` on, and returns their tags.
    pub fn drop_unheld_htlcs(&mut self, first_id: u64) -> Vec<OnionTag> {
        self.instructions.split_off(&first_id);
        self.final_payloads.split_off(&first_id);
        self.keys.split_off(&first_id);
        let unheld = (self.tags).extract_if(.., |pending| pending.htlc_id >= first_id);
        unheld.map(|pending| pending.tag).collect()
    }
}

impl PendingTag {
    pub fn new(htlc_id: u64, tag: OnionTag) -> Self {
        Self {
            htlc_id,
            tag,
            batch_index: None,
        }
    }
}

impl StepMetadata {
    pub fn encode(&self) -> Vec<u8> {
        // Writing to a vector cannot fail.
        let (settlements, preimages) = (&self.settlements, &self.payment_preimages);
        let version_3 = (PREIMAGES_FORMAT_VERSION, self, settlements, preimages);
        match (settlements.is_empty(), preimages.is_empty()) {
            _ if self.onions != Onions::default() => borsh::to_vec(&(version_3, &self.onions)),
            (true, true) => borsh::to_vec(&(FORMAT_VERSION, self)),
            (false, true) => borsh::to_vec(&(SETTLEMENTS_FORMAT_VERSION, self, settlements)),
            (_, false) => borsh::to_vec(&version_3),
        }
        .unwrap_or_default()
    }

    /// Returns `None` for another format version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (&FORMAT_VERSION, content) => borsh::from_slice(content).ok(),
            (&SETTLEMENTS_FORMAT_VERSION, content) => {
                let (step_metadata, settlements) = borsh::from_slice(content).ok()?;
                Some(Self {
                    settlements,
                    ..step_metadata
                })
            }
            (&PREIMAGES_FORMAT_VERSION, mut content) => {
                let (step_metadata, settlements, payment_preimages) =
                    BorshDeserialize::deserialize(&mut content).ok()?;
                let onions = match content {
                    [] => Onions::default(),
                    _ => borsh::from_slice(content).ok()?,
                };
                Some(Self {
                    onions,
                    settlements,
                    payment_preimages,
                    ..step_metadata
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
        let expected = StepMetadata {
            plain: PlainRouting {
                instructions: [(7, PlainInstruction::Malformed([9; 32]))].into(),
                payloads: BTreeMap::new(),
            },
            is_shutting_down: true,
            ..StepMetadata::default()
        };
        assert_eq!(StepMetadata::decode(&bytes).as_ref(), Some(&expected));
        assert_eq!(expected.encode(), bytes);
        bytes[0] = 4;
        assert_eq!(StepMetadata::decode(&bytes), None);
    }

    #[test]
    fn onions_of_an_earlier_attempt_are_dropped_and_the_others_decode() {
        let key = EphemeralKey([2; 33]);
        let build_onions = |ids: std::ops::Range<u64>| Onions {
            instructions: (ids.clone().map(|id| {
                (
                    id,
                    Instruction::Overloaded {
                        has_timed_out: true,
                    },
                )
            }))
            .collect(),
            final_payloads: (ids
                .clone()
                .map(|id| (id, FinalPayload::new(1, 2, [3; 32], 4))))
            .collect(),
            keys: ids.clone().map(|id| (id, key)).collect(),
            tags: ids
                .map(|id| PendingTag::new(id, OnionTag::new(&key, 1)))
                .collect(),
            offered: [(5, OnionPacket::from_bytes(&[6; _]))].into(),
        };
        let mut step_metadata = StepMetadata {
            onions: build_onions(0..3),
            ..StepMetadata::default()
        };
        assert_eq!(step_metadata.onions.drop_unheld_htlcs(1).len(), 2);
        assert_eq!(step_metadata.onions, build_onions(0..1));
        assert_eq!(
            StepMetadata::decode(&step_metadata.encode()),
            Some(step_metadata)
        );
    }
}
