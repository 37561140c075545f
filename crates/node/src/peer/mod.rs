//! Accepts the peers' connections, and hands each message to its channel.

mod connection;

use std::sync::Arc;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::{ChannelId, CodecError, Init, Message, MessageCodec, Warning};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, FramedWrite};

pub(crate) use self::connection::Connection;
use crate::node::Node;
use crate::{monitor, opening};

const INIT_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The most bytes of a peer's `error` or `warning` that are kept.
const MAX_REASON_SIZE: usize = 256;

/// A peer's node id.
pub(crate) type PeerId = [u8; 33];

type Reader = FramedRead<OwnedReadHalf, MessageCodec>;

pub(crate) async fn accept_peers(node: Arc<Node>, listener: TcpListener) {
    let permits = Arc::new(Semaphore::new(node.limits.max_connection_count));
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let Ok(permit) = permits.clone().try_acquire_owned() else {
                    continue;
                };
                let node = node.clone();
                tokio::spawn(async move {
                    serve_peer(&node, stream).await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns the printable text of a peer's `error` or `warning`.
pub(crate) fn format_peer_reason(data: &[u8]) -> String {
    data[..data.len().min(MAX_REASON_SIZE)]
        .escape_ascii()
        .to_string()
}

async fn serve_peer(node: &Arc<Node>, stream: TcpStream) {
    let Ok(Some((connection, mut reader))) =
        timeout(INIT_TIMEOUT, exchange_init(node, stream)).await
    else {
        return;
    };
    node.registry.insert_connection(connection.clone());
    for handle in node.registry.list_peer_channels(&connection.peer_id) {
        handle.receive_connection(&connection);
    }
    let read_messages = async {
        loop {
            match reader.next().await {
                Some(Ok(message)) => dispatch_message(node, &connection, message),
                Some(Err(CodecError::Wire(error))) => {
                    return connection
                        .close_with_warning(ChannelId::ALL, &format!("invalid message: {error}"));
                }
                Some(Err(CodecError::Io(_))) | None => return,
            }
        }
    };
    tokio::select! {
        biased;
        () = connection.wait_until_closed() => {}
        _ = connection.write_queued_bytes() => {}
        () = read_messages => {}
    }
    connection.close();
    connection.negotiations.lock().clear();
    node.registry.remove_connection(&connection);
}

async fn exchange_init(node: &Node, stream: TcpStream) -> Option<(Arc<Connection>, Reader)> {
    stream.set_nodelay(true).ok()?;
    monitor::wait_for_quorum(node).await.then_some(())?;
    let (read_half, write_half) = stream.into_split();
    let mut reader = FramedRead::new(read_half, MessageCodec);
    let mut writer = FramedWrite::new(write_half, MessageCodec);
    writer
        .send(Message::from(Init::new(node.get_chain_hash(), None)))
        .await
        .ok()?;
    let peer_id = match reader.next().await? {
        Ok(Message::Init(init)) => check_init(node, &init),
        Ok(other) => Err(format!("expected init, got {}", other.get_name())),
        Err(error) => Err(format!("invalid message: {error}")),
    };
    match peer_id {
        Ok(peer_id) => Some((
            Arc::new(Connection::new(peer_id, writer.into_inner())),
            reader,
        )),
        Err(reason) => {
            writer
                .send(Message::from(Warning {
                    channel_id: ChannelId::ALL,
                    data: reason.into(),
                }))
                .await
                .ok()?;
            None
        }
    }
}

fn check_init(node: &Node, init: &Init) -> Result<PeerId, String> {
    if let Some(bit) = init.features.find_unsupported_init_bit() {
        return Err(format!("init requires the unsupported feature bit {bit}"));
    }
    if !init.networks.is_empty() && !init.networks.contains(&node.get_chain_hash()) {
        return Err(format!(
            "init does not list chain_hash {}",
            node.get_chain_hash()
        ));
    }
    init.node_id
        .ok_or_else(|| "init has no node id in TLV 65537".into())
}

fn dispatch_message(node: &Arc<Node>, connection: &Arc<Connection>, message: Message) {
    let Some(channel_id) = message.get_channel_id() else {
        if let Message::Ping(ping) = message {
            connection.send_messages(ping.build_pong().map(Message::from));
        }
        return;
    };
    // Read before the look-up: a channel is registered before it stops opening.
    let is_opening =
        matches!(message, Message::ChannelReestablish(_)) && node.registry.is_opening(&channel_id);
    let handle = node
        .registry
        .find_by_id(&channel_id)
        .filter(|handle| handle.setup.peer_id == connection.peer_id);
    match (message, handle) {
        (Message::Warning(warning), _) => {
            tracing::debug!(%channel_id, reason = format_peer_reason(&warning.data), "warning from the peer");
        }
        (Message::OpenChannel(request), _) => opening::start_accepting(node, connection, request),
        (Message::Error(error), handle) if handle.is_some() || channel_id == ChannelId::ALL => {
            let reason = format!("the peer sent error: {}", format_peer_reason(&error.data));
            let handles = handle.map_or_else(
                || node.registry.list_peer_channels(&connection.peer_id),
                |handle| vec![handle],
            );
            handles
                .iter()
                .for_each(|handle| handle.fail_channel(node, &reason));
        }
        (message, Some(handle)) => handle.receive_message(node, connection, message),
        (message, None) => {
            let negotiation = connection.negotiations.lock().remove(&channel_id);
            match negotiation {
                Some(sender) => drop(sender.send(message)),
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
    }
}
