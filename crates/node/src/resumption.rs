//! Channels whose opening step was pending when the node started. An earlier process may have
//! certified that step and sent `funding_signed`, so the peer may have funded the channel.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::{Slot, SlotState};
use tokio::time::sleep;

use crate::channel::ChannelTask;
use crate::node::Node;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Finishes the pending steps of `slot`, which has no channel yet, and starts the channel that they
/// open. Until then no peer is told that a channel is unknown.
pub(crate) fn spawn_resumption(node: &Arc<Node>, slot: Slot) {
    node.unresumed_slot_count.fetch_add(1, Ordering::SeqCst);
    let node = node.clone();
    tokio::spawn(async move {
        loop {
            match node.client.resume_slot(slot).await {
                Ok(resumed) => break start_channel(&node, resumed.state),
                Err(_) if node.client.is_fenced() => return,
                Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                Err(error) => break tracing::warn!(slot, %error, "cannot resume a reserved slot"),
            }
        }
        node.unresumed_slot_count.fetch_sub(1, Ordering::SeqCst);
    });
}

fn start_channel(node: &Arc<Node>, state: Arc<SlotState>) {
    // This process may have opened a channel on the slot meanwhile.
    if let Some(channel) = &state.channel
        && let channel_id = ChannelId::from_funding_outpoint(&channel.parameters().funding_outpoint)
        && let Some(_guard) = node.registry.begin_opening(channel_id)
        && let Some(handle) = node
            .registry
            .insert_channel(state.clone(), node.client.get_time())
    {
        if let Some(connection) = node.registry.find_connection(&handle.setup.peer_id) {
            handle.receive_connection(&connection);
        }
        node.unrebuilt_slot_count.fetch_add(1, Ordering::SeqCst);
        ChannelTask::spawn_restored(node.clone(), handle);
    }
}
