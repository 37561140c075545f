//! The forward for which the outgoing half of an allowance paid in format 5.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{SetEntry, Slot, Source, Ticket};

/// Gives the outgoing share of an incoming HTLC's allowances to one ticket. Each route needs its own
/// confirmed assignment, because the close for an earlier route may have spent that share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShareAssignment {
    /// The incoming HTLC.
    pub source: Source,
    /// The outgoing channel.
    pub slot: Slot,
    /// The forward's ticket in that channel.
    pub ticket: Ticket,
}

impl SetEntry for ShareAssignment {
    fn get_key(&self) -> u32 {
        self.source.slot
    }

    fn get_amount_msat(&self) -> u64 {
        0
    }

    /// An assignment is removed with the last allowance of its source.
    fn get_expiry(&self) -> u64 {
        u64::MAX
    }
}
