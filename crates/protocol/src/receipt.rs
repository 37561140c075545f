//! The set of HTLCs that pays one invoice. The voters store it, so that all of them end alike.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{HtlcPreimage, Slot, Source};

/// The most sources in one [`Receipt`].
pub const MAX_RECEIPT_SOURCE_COUNT: usize = 64;

/// The parts of a received payment. A watchtower claims none of them until a preimage is recorded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The invoice's preimage, with which a node that lacks the invoice completes the payment.
    pub preimage: [u8; 32],
    /// The incoming HTLCs.
    pub sources: Vec<Source>,
}

/// What one voter reports about the preimages of one slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PreimageReport {
    /// The recorded preimages.
    pub preimages: Vec<HtlcPreimage>,
    /// The HTLCs whose receipt is cancelled.
    pub cancelled_htlc_ids: Vec<u64>,
    /// The timeout height of every other receipt by HTLC id, or 0 if the voter has reached it.
    pub timeout_heights: BTreeMap<u64, u32>,
}

impl Receipt {
    /// Returns the records that release the preimage for the sources in `slot`.
    pub fn list_preimages(&self, slot: Slot) -> Vec<HtlcPreimage> {
        (self.sources.iter().filter(|source| source.slot == slot))
            .map(|source| HtlcPreimage {
                htlc_id: Some(source.htlc_id),
                preimage: self.preimage,
            })
            .collect()
    }
}
