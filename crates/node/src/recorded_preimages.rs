//! The preimages that an earlier process or a watchtower has recorded on the voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::IncomingHtlcId;
use tokio::time::sleep;

use crate::channel::Outcome;
use crate::node::Node;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Reads the recorded preimages at the start, and then the outcomes that the node's ledger view lacks.
pub(crate) async fn restore_recorded_preimages(node: Arc<Node>) {
    load_preimages(&node).await;
    node.onchain.follow_voter_outcomes(&node.client).await;
}

/// Gives the resolver all recorded preimages, and fulfills the forwards among them upstream. No state
/// has such a preimage if the next peer disconnected before it signed its fulfillment.
async fn load_preimages(node: &Node) {
    let listing = loop {
        match node.onchain.load_preimages(&node.client).await {
            Ok(listing) => break listing,
            Err(_) if node.client.is_fenced() => return,
            Err(error) => tracing::debug!(%error, "cannot read the recorded preimages; retrying"),
        }
        sleep(RETRY_DELAY).await;
    };
    for state in (listing.heights.keys()).filter_map(|&slot| node.client.get_state(slot)) {
        for (live, _) in state.list_circuits() {
            let (slot, htlc_id) = (state.slot, live.htlc.id);
            let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
            if let Some(preimage) = listing.find_preimage(incoming_htlc_id, &live.htlc) {
                node.send_outcome(incoming_htlc_id, Outcome::Fulfilled(preimage));
            }
        }
    }
}
