//! Checks a peer's `init`, and hands each later message to its channel.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use lnquorum_channel::wire::{ChannelId, ChannelUpdate, Init, Message};
use lnquorum_protocol::ledger::LedgerView;

use super::{Connection, format_peer_reason};
use crate::channel::ChannelHandle;
use crate::node::Node;
use crate::{negotiation, opening};

pub(super) fn accept_init(node: &Node, connection: &Connection, init: &Init) -> Result<(), String> {
    if let Some(bit) = init.features.find_unsupported_init_bit() {
        return Err(format!("init requires the unsupported feature bit {bit}"));
    }
    if let Some((feature, dependency)) = init.features.find_missing_dependency() {
        return Err(format!(
            "init has feature {feature} without its dependency {dependency}"
        ));
    }
    if !init.networks.is_empty() && !init.networks.contains(&node.get_chain_hash()) {
        return Err(format!(
            "init does not list chain_hash {}",
            node.get_chain_hash()
        ));
    }
    connection
        .features
        .get_or_init(|| init.features.select_supported());
    Ok(())
}

pub(super) fn dispatch_message(node: &Arc<Node>, connection: &Arc<Connection>, message: Message) {
    let Some(channel_id) = message.get_channel_id() else {
        if let Message::Ping(ping) = &message {
            connection.send_messages(ping.build_pong().map(Message::from));
        } else if let Message::ChannelUpdate(update) = &message
            && let Some(handle) = find_updated_channel(node, connection, update)
        {
            handle.receive_message(node, connection, message);
        }
        return;
    };
    match message {
        Message::Warning(warning) => {
            tracing::debug!(%channel_id, reason = format_peer_reason(&warning.data), "warning from the peer");
        }
        Message::OpenChannel(request) => opening::start_accepting(node, connection, request),
        Message::Error(_) if channel_id == ChannelId::ALL => {
            connection.negotiations.lock().clear();
            for handle in node.registry.list_peer_channels(&connection.peer_id) {
                handle.receive_message(node, connection, message.clone());
            }
        }
        _ => {
            if let Some(message) = negotiation::queue_message(connection, channel_id, message) {
                dispatch_to_channel(node, connection, channel_id, message);
            }
        }
    }
}

/// Returns the peer's channel that `update` names by our alias or by its real id. Other gossip is ignored.
fn find_updated_channel(
    node: &Node,
    connection: &Connection,
    update: &ChannelUpdate,
) -> Option<Arc<ChannelHandle>> {
    let id = update.short_channel_id;
    (update.chain_hash == node.get_chain_hash()).then_some(())?;
    if let Some(handle) = node.registry.find_by_alias(id) {
        return (handle.setup.peer_id == connection.peer_id).then_some(handle);
    }
    (id.get_block_height() <= node.chain_tracker.get_height()?).then_some(())?;
    let mut handles = node.registry.list_peer_channels(&connection.peer_id);
    handles.retain(|handle| handle.matches_funding(node, id));
    handles.pop().filter(|_| handles.is_empty())
}

fn dispatch_to_channel(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    channel_id: ChannelId,
    message: Message,
) {
    // Read before the look-up: a channel is registered before it stops opening.
    let is_opening = matches!(message, Message::ChannelReestablish(_))
        && (node.unresumed_slot_count.load(Ordering::SeqCst) > 0
            || node.registry.is_opening(&channel_id));
    let handle = node
        .registry
        .find_by_id(&channel_id)
        .filter(|handle| handle.setup.peer_id == connection.peer_id);
    match handle {
        Some(handle) => handle.receive_message(node, connection, message),
        None if matches!(message, Message::Error(_)) => {}
        None if is_opening => {
            connection.close_with_warning(channel_id, "the channel is still being opened")
        }
        None => connection.send_error(
            channel_id,
            &format!("{} for an unknown channel", message.get_name()),
        ),
    }
}
