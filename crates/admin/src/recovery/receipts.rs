//! The received payments whose preimage only some of a recovery's devices have.
//!
//! Such a record may be complete or a minority's, so the states and the ledger decide.

use std::collections::BTreeSet;

use lnquorum_channel::Side;
use lnquorum_client::PreimageListing;
use lnquorum_ledger::LedgerView;
use lnquorum_onchain::OnChain;
use lnquorum_protocol::{MIN_CLAIM_BLOCKS, Receipt};

use super::Recovery;

/// The receipts whose record is incomplete.
pub(super) struct IncompleteReceipts {
    /// Those whose preimage the resolver lacks.
    withheld: Vec<Receipt>,
    /// Those whose preimage it has for as long as they may be claimed.
    released: Vec<Receipt>,
    /// The preimages with a complete record in some channel, which the resolver keeps.
    recorded_preimages: BTreeSet<[u8; 32]>,
    /// Those that have the use mark.
    marked: BTreeSet<Receipt>,
}

impl From<PreimageListing> for IncompleteReceipts {
    fn from(listing: PreimageListing) -> Self {
        let recorded = listing.heights.values().flat_map(|heights| heights.keys());
        Self {
            recorded_preimages: recorded.map(|item| item.preimage).collect(),
            withheld: listing.withheld_receipts,
            released: Vec::new(),
            marked: listing.marked_receipts,
        }
    }
}

impl Recovery {
    /// Gives `onchain` the preimages of the `receipts` that may now be claimed, and removes the others.
    /// The resolver itself finds a removed one again if a claim in the mempool has it.
    pub(super) fn claim_receipts(&self, onchain: &OnChain, receipts: &mut IncompleteReceipts) {
        let height = self.follower.get_height();
        let IncompleteReceipts {
            withheld,
            released,
            recorded_preimages,
            marked,
        } = receipts;
        // The ledger view can find a timely close after the listing. A claim may have followed that close.
        let may_claim = |receipt: &Receipt| {
            self.may_claim_receipt(receipt, height)
                || self.client.has_recovery_claim(&receipt.preimage)
                || (marked.contains(receipt)
                    && self.client.is_receipt_live(receipt, &self.follower))
        };
        for receipt in withheld.extract_if(.., |receipt| may_claim(receipt)) {
            for source in &receipt.sources {
                onchain.add_preimage(source.slot, Some(source.htlc_id), receipt.preimage);
            }
            if !recorded_preimages.contains(&receipt.preimage) {
                released.push(receipt);
            }
        }
        let is_late = |receipt: &mut Receipt| height.is_some() && !may_claim(receipt);
        for receipt in released.extract_if(.., is_late) {
            onchain.remove_preimage(&receipt);
            withheld.push(receipt);
        }
    }

    /// Tells whether every part of `receipt` can be claimed after `height`, or a peer may have its preimage.
    ///
    /// A finished part has failed: before a fulfillment the node marks the receipt as disclosed, and
    /// the client withholds no such receipt.
    fn may_claim_receipt(&self, receipt: &Receipt, height: Option<u32>) -> bool {
        let mut is_timely = true;
        for source in &receipt.sources {
            let records = (self.records.iter()).filter(|record| record.slot == source.slot);
            let states = records.flat_map(|record| {
                (record.certified.iter().map(|certified| &certified.state))
                    .chain(&record.pending_states)
            });
            for state in states {
                if receipt.is_disclosed_in(state, &self.follower) {
                    return true;
                }
                let live = (state.channel.as_ref())
                    .and_then(|channel| channel.find_htlc(Side::Remote, source.htlc_id))
                    .filter(|live| live.removal.is_none());
                let is_closed = state.channel.as_ref().is_some_and(|channel| {
                    (self
                        .follower
                        .get_spend(&channel.parameters().funding_outpoint))
                    .is_some()
                });
                let claim_blocks = MIN_CLAIM_BLOCKS - u32::from(is_closed);
                is_timely &= (live.zip(height))
                    .is_some_and(|(live, height)| height + claim_blocks <= live.htlc.cltv_expiry);
            }
        }
        is_timely
    }
}
