//! Routes for the node's own payments, from route hints or the operator. There is no gossip. No I/O.

mod failure;
mod hop;
mod router;
#[cfg(test)]
mod tests;

use lnquorum_channel::wire::{FinalPayload, ForwardPayload, HopPayload, OnionHop};
use lnquorum_crypto::Point;
use lnquorum_protocol::Slot;

pub(crate) use self::failure::RemoteFailure;
pub use self::hop::Hop;
pub(crate) use self::router::{FirstChannel, PlanError, Router};

/// One HTLC of a payment, from our channel to the payee.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct PlannedPart {
    pub slot: Slot,
    /// The forwarding nodes, from our peer on. It is empty if the peer is the payee.
    pub hops: Vec<Hop>,
    /// What the payee gets.
    pub amount_msat: u64,
}

impl PlannedPart {
    /// Returns the amount of our HTLC, which includes the fees.
    pub fn compute_offered_msat(&self) -> u64 {
        add_fees(&self.hops, self.amount_msat)
    }

    pub fn compute_fee_msat(&self) -> u64 {
        self.compute_offered_msat() - self.amount_msat
    }

    /// Returns what the hop at `index` forwards.
    fn compute_forwarded_msat(&self, index: usize) -> u64 {
        add_fees(&self.hops[index + 1..], self.amount_msat)
    }

    /// Returns the expiry of our HTLC, and each node's payload.
    pub fn build_onion_hops(&self, payee_id: Point, payload: FinalPayload) -> (u32, Vec<OnionHop>) {
        let mut cltv_expiry = payload.cltv_expiry;
        let mut onion_hops = vec![OnionHop {
            node_id: payee_id,
            payload: HopPayload::Final(payload),
        }];
        for (index, hop) in self.hops.iter().enumerate().rev() {
            onion_hops.push(OnionHop {
                node_id: hop.node_id,
                payload: HopPayload::Forward(ForwardPayload {
                    short_channel_id: hop.short_channel_id,
                    amount_msat: self.compute_forwarded_msat(index),
                    cltv_expiry,
                }),
            });
            cltv_expiry = cltv_expiry.saturating_add(hop.expiry_delta_blocks.into());
        }
        onion_hops.reverse();
        (cltv_expiry, onion_hops)
    }
}

/// Returns what the first of `hops` must receive so that the last forwards `amount_msat`.
pub(crate) fn add_fees(hops: &[Hop], amount_msat: u64) -> u64 {
    (hops.iter().rev()).fold(amount_msat, |amount_msat, hop| hop.add_fee(amount_msat))
}

/// Returns what the last of `hops` can forward if the first receives at most `incoming_msat`.
pub(crate) fn subtract_fees(hops: &[Hop], incoming_msat: u64) -> u64 {
    (hops.iter()).fold(incoming_msat, |amount_msat, hop| {
        hop.subtract_fee(amount_msat)
    })
}
