//! The entry with which the fee reserve of formats 3 to 5 backed an HTLC. After an upgrade, it is the only
//! record that a gateway's user may have released a payment's preimage.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{IncomingHtlcId, SetEntry, Slot};

/// The part of the fee reserve that is set aside for an incoming HTLC and its forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// The incoming channel.
    pub slot: Slot,
    /// The peer's id for the first HTLC.
    pub first_htlc_id: u64,
    /// The number of ids. Only formats 3 and 4 granted more than 1.
    pub htlc_count: u16,
    /// The largest total of those HTLCs that is live at one time.
    pub amount_msat: u64,
    /// Their latest expiry.
    pub cltv_expiry: u32,
}

impl Allowance {
    /// Returns the first HTLC.
    pub fn get_incoming_htlc_id(&self) -> IncomingHtlcId {
        IncomingHtlcId {
            slot: self.slot,
            htlc_id: self.first_htlc_id,
        }
    }
}

impl SetEntry for Allowance {
    fn get_key(&self) -> u32 {
        self.slot
    }

    fn get_amount_msat(&self) -> u64 {
        self.amount_msat
    }

    fn get_expiry(&self) -> u64 {
        self.cltv_expiry.into()
    }
}
