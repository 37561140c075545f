//! The evidence that newly offered HTLCs have passed the sign checks.
//!
//! Our MuSig2 partial signature is no such evidence: whoever chooses both nonces can compute one
//! from public keys. So each signer adds a statement under its identity key to its shares.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, hash_tagged};

use crate::{Cluster, Refusal, Rule, Slot, SlotState, Statement, Vote};

/// A device's statement that one version of the peer's commitment has passed its sign checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OfferStatement {
    /// The channel.
    pub slot: Slot,
    /// The commitment number.
    pub number: u64,
    /// The digest of the commitment's content, and of the offer id and the backing of each newly
    /// offered HTLC. Two versions can have equal transactions and different backings.
    pub version: Digest,
}

impl Statement for OfferStatement {
    const TAG: &'static str = "lnquorum/checked-offer/v1";
}

impl SlotState {
    /// Returns the statement that K devices must sign before a step builds on the peer's newest
    /// commitment, or `None` if that has no newly offered HTLC.
    pub fn build_offer_statement(&self) -> Option<OfferStatement> {
        let channel = (self.channel.as_ref()).filter(|channel| channel.needs_signature_proof())?;
        let number = channel.next_remote_number.saturating_sub(1);
        let offered = channel.htlcs.iter().filter(|live| live.is_newly_offered());
        let backings = Vec::from_iter(offered.map(|live| (live.htlc.id, live.get_backing())));
        let content = channel.get_remote_commitment(number);
        Some(OfferStatement {
            slot: self.slot,
            number,
            version: hash_tagged("lnquorum/offer-version/v1", &(content, backings)),
        })
    }
}

impl OfferStatement {
    /// Checks that `votes` are signatures of K devices, in index order. One of those is honest.
    pub fn verify(&self, cluster: &Cluster, votes: &[Vote]) -> Result<(), Refusal> {
        cluster.verify_quorum_of_any_roster(&cluster.hash_statement(self), votes, 0)?;
        Ok(Rule::SignatureProof.require_at_least(
            "device statements on the new HTLCs",
            cluster.count_device_votes(votes),
            cluster.threshold().k().into(),
        )?)
    }
}
