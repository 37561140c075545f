//! The forward for which the outgoing half of an allowance paid in format 5.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{IncomingHtlcId, OfferId, SetEntry, Slot};

/// Gives the outgoing share of an incoming HTLC's allowances to one offer id. Each circuit needs its own
/// confirmed assignment, because the close for an earlier circuit may have spent that share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShareAssignment {
    /// The incoming HTLC.
    pub incoming_htlc_id: IncomingHtlcId,
    /// The outgoing channel.
    pub slot: Slot,
    /// The forward's offer id in that channel.
    pub offer_id: OfferId,
}

impl SetEntry for ShareAssignment {
    fn get_key(&self) -> u32 {
        self.incoming_htlc_id.slot
    }

    fn get_amount_msat(&self) -> u64 {
        0
    }

    /// An assignment is removed with the last allowance of its incoming HTLC.
    fn get_expiry(&self) -> u64 {
        u64::MAX
    }
}
