//! The preimages that an earlier process or a watchtower has recorded on the voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::Source;
use lnquorum_protocol::ledger::LedgerView;
use tokio::time::sleep;

use crate::channel::Outcome;
use crate::node::Node;

const RETRY_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Reads the recorded preimages at the start, and while the node's ledger view is behind the voters'.
/// Only a watchtower then sees the next peer's claim on the ledger.
pub(crate) async fn restore_recorded_preimages(node: Arc<Node>) {
    load_preimages(&node).await;
    while !node.client.is_fenced() {
        let voter_height = node.client.get_confirmed_height();
        sleep(POLL_INTERVAL).await;
        if node.follower.get_height() < voter_height {
            load_preimages(&node).await;
        }
    }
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
        for (live, _) in state.list_routes() {
            let (slot, htlc_id) = (state.slot, live.htlc.id);
            let source = Source { slot, htlc_id };
            if let Some(preimage) = listing.find_preimage(source, &live.htlc) {
                node.send_outcome(source, Outcome::Fulfilled(preimage));
            }
        }
    }
}
