//! Takes the ownership of every channel's sequence in the background after a start.

use std::sync::Arc;

use crate::channel::Input;
use crate::node::Node;

/// Follows the order and the rate at which the client fetches the channels' points.
pub(crate) async fn warm_channels(node: Arc<Node>) {
    loop {
        for slot in node.client.take_warmed_slots().await {
            if let Some(handle) = node.registry.find_by_slot(slot) {
                handle.send_input(Input::TakeOwnership);
            }
        }
    }
}
