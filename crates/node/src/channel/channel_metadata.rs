//! What the node stores about a channel without a step, so that it needs no quorum.

use bitcoin::Transaction;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::wire::{ForwardingTerms, ShortChannelId};
use lnquorum_client::{Client, ClientError};
use lnquorum_protocol::Slot;

const FORMAT_VERSION: u8 = 2;

/// The work that a restart must continue. Losing it delays a close or a route hint, and loses no funds.
#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChannelMetadata {
    /// Whether the ledger has ever accepted our funding transaction.
    pub has_broadcast_funding: bool,
    /// Whether the operator has requested a mutual close.
    pub is_shutdown_requested: bool,
    /// Whether the operator has requested a force close.
    pub is_force_close_requested: bool,
    /// The signed closing transaction whose fee we pay.
    pub local_closing: Option<Consensus<Transaction>>,
    /// The signed closing transaction whose fee the peer pays.
    pub remote_closing: Option<Consensus<Transaction>>,
    /// Whether a conflict of our funding transaction has reached `confirmation_depth`, or another of
    /// its channels was abandoned without a commitment.
    pub is_funding_impossible: bool,
    /// Whether the operator has chosen the feerate of our funding transaction.
    pub has_chosen_funding_feerate: bool,
    /// The feerate that the operator has chosen for a mutual close.
    pub closing_feerate_per_kw: Option<u32>,
    /// The id under which the peer forwards over the channel.
    pub peer_alias: Option<ShortChannelId>,
    /// The terms of its last `channel_update`, unless that has disabled the channel.
    pub peer_terms: Option<ForwardingTerms>,
}

impl ChannelMetadata {
    pub fn load(client: &Client, slot: Slot) -> Self {
        Self::decode(client.get_channel_metadata(slot).as_deref())
    }

    /// Applies `update`, and returns once the result is durable.
    pub async fn update(
        client: &Client,
        slot: Slot,
        update: impl FnOnce(&mut Self),
    ) -> Result<(), ClientError> {
        let update_bytes = |bytes: Option<&[u8]>| {
            let mut channel_metadata = Self::decode(bytes);
            update(&mut channel_metadata);
            borsh::to_vec(&(FORMAT_VERSION, channel_metadata))
                .expect("writing to a vector cannot fail")
        };
        client.update_channel_metadata(slot, update_bytes).await
    }

    /// Channel metadata of an unknown format version counts as empty.
    pub fn decode(bytes: Option<&[u8]>) -> Self {
        match bytes {
            // Earlier formats lack the last fields, and a zero byte is the default of each.
            Some([1..=FORMAT_VERSION, body @ ..]) => {
                Self::deserialize(&mut &[body, &[0; 8]].concat()[..]).unwrap_or_default()
            }
            _ => Self::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures_of_earlier_formats_decode() {
        let expected = ChannelMetadata {
            has_broadcast_funding: true,
            is_force_close_requested: true,
            ..ChannelMetadata::default()
        };
        assert_eq!(ChannelMetadata::decode(Some(&[1, 1, 0, 1, 0, 0])), expected);
        assert_eq!(
            ChannelMetadata::decode(Some(&[2, 1, 0, 1, 0, 0, 0])),
            expected
        );
    }
}
