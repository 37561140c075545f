//! The received payments whose preimage only some of a recovery's devices have.
//!
//! Such a record may be complete or a minority's, so the states and the ledger decide.

use lnquorum_channel::Side;
use lnquorum_ledger::LedgerView;
use lnquorum_onchain::OnChain;
use lnquorum_protocol::Receipt;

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

    /// Tells whether no part of `receipt` has expired, or a peer may have its preimage.
    fn may_claim_receipt(&self, receipt: &Receipt) -> bool {
        let mut min_expiry = u32::MAX;
        for source in &receipt.sources {
            let records = (self.records.iter()).filter(|record| record.slot == source.slot);
            let states = records.flat_map(|record| {
                (record.certified.iter().map(|certified| &certified.state))
                    .chain(&record.pending_states)
            });
            for state in states {
                let channel = state.channel.as_ref();
                match channel.and_then(|channel| channel.find_htlc(Side::Remote, source.htlc_id)) {
                    Some(live) if !receipt.is_disclosed_in(state, &self.follower) => {
                        min_expiry = min_expiry.min(live.htlc.cltv_expiry);
                    }
                    // A state does not tell how a finished part has ended.
                    _ => return true,
                }
            }
        }
        (self.follower.get_height()).is_some_and(|height| height < min_expiry)
    }
}
