//! The evidence of a preimage outside the states: the voters' records, and claims on the ledger.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::compute_payment_hash;

use crate::ledger::LedgerView;
use crate::{Channel, HtlcPreimage};

/// A commitment and its HTLC transaction need one block each.
pub const MIN_CLAIM_BLOCKS: u32 = 2;

/// Recorded preimages, each with the ledger's height at its first record, if that is known.
pub type PreimageHeights = BTreeMap<HtlcPreimage, Option<u32>>;

/// What one voter reports about the preimages of one slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PreimageReport {
    /// The recorded preimages.
    pub preimages: PreimageHeights,
    /// The height of the voter's ledger view.
    pub height: Option<u32>,
}

impl Channel {
    /// Tells whether a confirmed transaction spends an output of this channel's close with the
    /// preimage of `payment_hash`.
    pub fn has_confirmed_claim(&self, payment_hash: &[u8; 32], ledger: &dyn LedgerView) -> bool {
        let Some(closing) = ledger
            .get_spend(&self.parameters().funding_outpoint)
            .into_found()
        else {
            return false;
        };
        let txid = closing.transaction.compute_txid();
        (0..closing.transaction.output.len() as u32).any(|vout| {
            let outpoint = bitcoin::OutPoint { txid, vout };
            let spend = ledger.get_spend(&outpoint).into_found();
            (spend.iter().flat_map(|spend| &spend.transaction.input))
                .filter(|input| input.previous_output == outpoint)
                // The last element can be an annex, which any spend may carry.
                .flat_map(|input| {
                    input
                        .witness
                        .iter()
                        .take(input.witness.len().saturating_sub(1))
                })
                .filter_map(|element| element.try_into().ok())
                .any(|preimage| compute_payment_hash(preimage) == *payment_hash)
        })
    }
}
