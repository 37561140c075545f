//! The receipts of formats 4 and 5, which each voter stored outside the certified states.
//!
//! Nothing writes them. Voters serve them until their parts end, and a starting node converts them.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_crypto::{EncryptedSecret, IdentityKey, PublicIdentity, hash_tagged};

use crate::{Epoch, MAX_RECEIPT_PART_COUNT, SlotState, Source};

/// The bit of a preimage record's height with which format 5 marked it as used.
pub(crate) const USE_MARK_BIT: u32 = 1 << 31;

/// How far the payment of a [`LegacyReceipt`] had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LegacyReceiptStage {
    /// Only the node's key decrypts it. The gateway's records of single parts encrypt no preimage.
    Accepted,
    /// The watchtowers' keys decrypt it too.
    Released,
    /// A close quorum has the preimage.
    Disclosed,
}

/// The part of a [`LegacyReceipt`] that each ciphertext authenticates. Of two receipts with a common
/// source, the one that sorts last holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LegacyReceiptHeader {
    /// The stage.
    pub stage: LegacyReceiptStage,
    /// The epoch of the process that wrote the receipt.
    pub epoch: Option<Epoch>,
    /// The invoice's hash.
    pub payment_hash: [u8; 32],
    /// The incoming HTLCs.
    pub sources: Vec<Source>,
    /// The earliest expiry among `sources`.
    pub min_expiry: u32,
}

/// A received payment, as the voters of formats 4 and 5 stored it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LegacyReceipt {
    /// The header.
    pub header: LegacyReceiptHeader,
    /// The preimage, from the node's key to each key that the stage admits.
    pub ciphertexts: Vec<EncryptedSecret>,
}

impl LegacyReceipt {
    /// Returns the preimage, if `node_key` has encrypted it for `identity`. That authenticates the receipt.
    pub fn decrypt_preimage(
        &self,
        identity: &IdentityKey,
        node_key: &PublicIdentity,
    ) -> Option<[u8; 32]> {
        let context = hash_tagged("lnquorum/receipt/v1", &self.header);
        (identity.decrypt_secret(node_key, &context, &self.ciphertexts))
            .filter(|preimage| compute_payment_hash(preimage) == self.header.payment_hash)
    }

    /// Lists the ids of the sources that `state` has with the invoice's hash. An oversized receipt has none.
    pub fn list_live_htlc_ids(&self, state: &SlotState) -> Vec<u64> {
        let (header, slot) = (&self.header, state.slot);
        if header.sources.len().max(self.ciphertexts.len()) > MAX_RECEIPT_PART_COUNT {
            return Vec::new();
        }
        (state.channel.iter())
            .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .map(|live| live.htlc)
            .filter(|htlc| htlc.offerer == Side::Remote && htlc.payment_hash == header.payment_hash)
            .map(|htlc| htlc.id)
            .filter(|&htlc_id| header.sources.contains(&Source { slot, htlc_id }))
            .collect()
    }
}
