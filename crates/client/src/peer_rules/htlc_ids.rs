//! The ids of the HTLCs that the peer adds.

use lnquorum_channel::{Htlc, Side};
use lnquorum_protocol::{Channel, Operation, Update};

/// Yields the HTLCs that the `StoreLocalCommitment` in `operations` adds to `channel`.
pub fn iter_added_htlcs(channel: &Channel, operations: &[Operation]) -> impl Iterator<Item = Htlc> {
    let updates = operations.iter().flat_map(|operation| match operation {
        Operation::StoreLocalCommitment { updates, .. } => &updates[..],
        _ => &[],
    });
    let mut ids = channel.next_remote_htlc_id..;
    updates.filter_map(move |update| match *update {
        Update::Add {
            amount_msat,
            payment_hash,
            cltv_expiry,
            funding: (),
        } => Some(Htlc {
            offerer: Side::Remote,
            id: ids.next()?,
            amount_msat,
            payment_hash,
            cltv_expiry,
        }),
        _ => None,
    })
}
