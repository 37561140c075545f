//! The inbound payment records of formats 4 and 5, which each voter stored outside the certified states.
//!
//! Nothing writes them. Voters serve them until their parts end, and a starting node converts them.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_crypto::{EncryptedSecret, IdentityKey, PublicIdentity, hash_tagged};

use crate::{Epoch, IncomingHtlcId, MAX_INBOUND_PAYMENT_PART_COUNT, SlotState};

/// The bit of a preimage record's height with which format 5 marked it as used.
pub(crate) const USE_MARK_BIT: u32 = 1 << 31;

/// How far the payment of a [`LegacyInboundPayment`] had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LegacyInboundPaymentStage {
    /// Only the node's key decrypts it. The gateway's records of single parts encrypt no preimage.
    Accepted,
    /// The watchtowers' keys decrypt it too.
    Released,
    /// A close quorum has the preimage.
    Disclosed,
}

/// The part of a [`LegacyInboundPayment`] that each ciphertext authenticates. Of two inbound payment records with a common
/// incoming HTLC, the one that sorts last holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LegacyInboundPaymentHeader {
    /// The stage.
    pub stage: LegacyInboundPaymentStage,
    /// The epoch of the process that wrote the inbound payment record.
    pub epoch: Option<Epoch>,
    /// The invoice's hash.
    pub payment_hash: [u8; 32],
    /// The incoming HTLCs.
    pub incoming_htlc_ids: Vec<IncomingHtlcId>,
    /// The earliest expiry among `incoming_htlc_ids`.
    pub min_expiry: u32,
}

/// A received payment, as the voters of formats 4 and 5 stored it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LegacyInboundPayment {
    /// The header.
    pub header: LegacyInboundPaymentHeader,
    /// The preimage, from the node's key to each key that the stage admits.
    pub ciphertexts: Vec<EncryptedSecret>,
}

impl LegacyInboundPayment {
    /// Returns the preimage, if `node_key` has encrypted it for `identity`. That authenticates the inbound payment record.
    pub fn decrypt_preimage(
        &self,
        identity: &IdentityKey,
        node_key: &PublicIdentity,
    ) -> Option<[u8; 32]> {
        let context = hash_tagged("lnquorum/receipt/v1", &self.header);
        (identity.decrypt_secret(node_key, &context, &self.ciphertexts))
            .filter(|preimage| compute_payment_hash(preimage) == self.header.payment_hash)
    }

    /// Lists the ids of the incoming HTLCs that `state` has with the invoice's hash. An oversized inbound payment record has none.
    pub fn list_live_htlc_ids(&self, state: &SlotState) -> Vec<u64> {
        let (header, slot) = (&self.header, state.slot);
        if header.incoming_htlc_ids.len().max(self.ciphertexts.len())
            > MAX_INBOUND_PAYMENT_PART_COUNT
        {
            return Vec::new();
        }
        (state.channel.iter())
            .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .map(|live| live.htlc)
            .filter(|htlc| htlc.offerer == Side::Remote && htlc.payment_hash == header.payment_hash)
            .map(|htlc| htlc.id)
            .filter(|&htlc_id| {
                header
                    .incoming_htlc_ids
                    .contains(&IncomingHtlcId { slot, htlc_id })
            })
            .collect()
    }
}
