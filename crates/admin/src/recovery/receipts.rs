//! The received payments whose preimage only some of a recovery's devices have.
//!
//! Such a record may be complete or a minority's, so the states and the ledger decide.

use lnquorum_channel::Side;
use lnquorum_ledger::LedgerView;
use lnquorum_onchain::OnChain;
use lnquorum_protocol::{MIN_CLAIM_BLOCKS, Receipt};

use super::Recovery;

impl Recovery {
    /// Moves those of `receipts` that may now be claimed to `onchain`.
    pub(super) fn claim_receipts(&self, onchain: &OnChain, receipts: &mut Vec<Receipt>) {
        for receipt in receipts.extract_if(.., |receipt| self.may_claim_receipt(receipt)) {
            for source in &receipt.sources {
                onchain.add_preimage(source.slot, Some(source.htlc_id), receipt.preimage);
            }
        }
    }

    /// Tells whether every part of `receipt` can still be claimed, or a peer may have its preimage.
    ///
    /// A finished part has failed: before a fulfillment the node marks the receipt as disclosed, and
    /// the client withholds no such receipt.
    fn may_claim_receipt(&self, receipt: &Receipt) -> bool {
        let mut min_expiry = u32::MAX;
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
                min_expiry = min_expiry.min(live.map_or(0, |live| live.htlc.cltv_expiry));
            }
        }
        (self.follower.get_height()).is_some_and(|height| height + MIN_CLAIM_BLOCKS <= min_expiry)
    }
}
