//! Accepts, opens, authenticates and reads the peers' connections, within bounds that they all share.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lnquorum_channel::wire::{
    ChannelId, CodecError, Init, Message, MessageDecoder, NodeKey, Ping, Session,
};
use lnquorum_crypto::Point;
use lnquorum_protocol::Phase;
use lnquorum_transport::{Admission, ConnectionPool, serve_connections};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::codec::Decoder;

use super::budget::{BufferBudget, CountedBuffer, UNCOUNTED_BUFFER_SIZE};
use super::connection::Origin;
use super::dialer::Dialer;
use super::dispatch::{accept_init, dispatch_message};
use super::redial::RedialTasks;
use super::{Connection, PeerAddress, PeerId, format_peer_reason};
use crate::control::Direction;
use crate::monitor;
use crate::node::Node;

/// The most connections whose peer is not authenticated yet.
pub(crate) const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The limit on the handshake, and again on the peer's `init`.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TOTAL_BUFFER_SIZE: usize = 128 << 20;
/// The size of the next read after one that filled the buffer.
const LARGE_READ_SIZE: usize = 16 << 10;

pub(crate) struct PeerServer {
    pub(super) node: Arc<Node>,
    pub(super) node_id: PeerId,
    pub(super) dialer: Dialer,
    pub(super) redial_tasks: RedialTasks,
    node_key: NodeKey,
    /// Becomes true once the channels are rebuilt. Handshakes do not wait for that.
    rebuilt: watch::Receiver<bool>,
    handshakes: ConnectionPool,
    /// The authenticated connections. Those of peers with a funded channel are protected.
    connections: ConnectionPool,
    /// The peers for which a [`PendingPermit`] exists.
    pending_peers: Mutex<HashSet<PeerId>>,
    budget: BufferBudget,
}

/// Lets one connection of a peer be protected before the registry, which keeps one for each peer, has it.
struct PendingPermit<'a> {
    pending_peers: &'a Mutex<HashSet<PeerId>>,
    peer_id: PeerId,
}

impl Drop for PendingPermit<'_> {
    fn drop(&mut self) {
        self.pending_peers.lock().remove(&self.peer_id);
    }
}

/// Tells a dial that its connection is the peer's current one, or why not. A dial that ends first cancels it.
type DialReply = oneshot::Sender<Result<(), String>>;

struct Reader<R> {
    stream: R,
    decoder: MessageDecoder,
    buffer: CountedBuffer,
    was_filled: bool,
}

impl PeerServer {
    pub fn new(node: Arc<Node>, node_key: NodeKey, rebuilt: watch::Receiver<bool>) -> Self {
        let max_connection_count = node.limits.max_connection_count;
        let max_handshake_count = MAX_HANDSHAKE_COUNT.min(max_connection_count);
        let handshakes = ConnectionPool::new(max_handshake_count);
        Self {
            node,
            node_id: node_key.get_node_id().to_compressed(),
            dialer: Dialer::new(node_key.clone(), handshakes.clone(), max_handshake_count),
            redial_tasks: RedialTasks::default(),
            node_key,
            rebuilt,
            handshakes,
            connections: ConnectionPool::new(max_connection_count),
            pending_peers: Mutex::default(),
            budget: BufferBudget::new(MAX_TOTAL_BUFFER_SIZE),
        }
    }

    pub async fn accept_peers(self: &Arc<Self>, listener: TcpListener) {
        serve_connections(listener, self.handshakes.clone(), |stream, admission| {
            let address = stream.peer_addr().ok();
            self.clone().serve_admitted(stream, address, admission)
        })
        .await;
    }

    /// Serves a stream that has no source address.
    pub async fn serve_stream(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Option<()> {
        let admission = self.handshakes.admit(IpAddr::V4(Ipv4Addr::UNSPECIFIED))?;
        let evicted = admission.get_eviction_token();
        let serve = self.clone().serve_admitted(stream, None, admission);
        evicted.run_until_cancelled_owned(serve).await?
    }

    /// Dials `peer_id` if that `is_needed`, and returns once both sides have sent `init`.
    pub(super) async fn connect_peer(
        self: &Arc<Self>,
        peer_id: PeerId,
        addresses: &[PeerAddress],
        is_needed: impl Fn() -> bool,
    ) -> Result<(), String> {
        let remote_id = Point::from_compressed(&peer_id).map_err(|error| error.to_string())?;
        if is_needed() {
            // The handshake of a replaced process would make the peer drop the successor's connection.
            (self.node.client.confirm_epoch().await).map_err(|error| error.to_string())?;
        }
        if !is_needed() {
            return Ok(());
        }
        let dialed = self.dialer.dial_peer(remote_id, addresses).await?;
        let (server, address, (reply, result)) = (self.clone(), dialed.address, oneshot::channel());
        tokio::spawn(async move {
            let origin = Origin {
                direction: Direction::Outbound,
                address: Some(address),
            };
            (server.serve_session(dialed.stream, dialed.session, origin, Some(reply))).await
        });
        let result = result
            .await
            .unwrap_or_else(|_| Err("the node has no update quorum, or no free connection".into()));
        result.map_err(|error| format!("{address}: {error}"))
    }

    /// Tells whether `peer_id` has a connection, which may still await its `init`.
    pub(super) fn has_connection(&self, peer_id: &PeerId) -> bool {
        // In this order, because the registry has a connection before its permit ends.
        let is_pending = self.pending_peers.lock().contains(peer_id);
        is_pending || self.node.registry.find_connection(peer_id).is_some()
    }

    pub(super) async fn wait_until_rebuilt(&self) -> Option<()> {
        let mut rebuilt = self.rebuilt.clone();
        (rebuilt.wait_for(|is_rebuilt| *is_rebuilt).await.ok()).map(drop)
    }

    async fn serve_admitted(
        self: Arc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        address: Option<SocketAddr>,
        admission: Admission,
    ) -> Option<()> {
        let source = admission.get_source();
        if *self.rebuilt.borrow() {
            self.wait_until_available().await?;
        }
        let handshake = Session::respond(&mut stream, &self.node_key);
        let session = (timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?)
            .inspect_err(|error| tracing::debug!(%source, %error, "a peer's handshake failed"))
            .ok()?;
        admission.release().then_some(())?;
        let origin = Origin {
            direction: Direction::Inbound,
            address,
        };
        Box::pin(self.serve_session(stream, session, origin, None)).await
    }

    /// Waits until the channels are rebuilt. Returns `None` if no update quorum is then reachable.
    async fn wait_until_available(&self) -> Option<()> {
        self.wait_until_rebuilt().await?;
        monitor::wait_for_quorum(&self.node).await.then_some(())
    }

    async fn serve_session(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        session: Session,
        origin: Origin,
        reply: Option<DialReply>,
    ) -> Option<()> {
        let source = (origin.address).map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip());
        let peer_id = session.remote_id.to_compressed();
        let admission = self.connections.admit(source).or_else(|| {
            // The peer's earlier connection may be dead, and hold the entry that it needs.
            self.node.registry.find_connection(&peer_id)?.close();
            None
        })?;
        let closed = admission.get_eviction_token();
        closed
            .run_until_cancelled(self.wait_until_available())
            .await??;
        let (read_half, write_half) = tokio::io::split(stream);
        let reader = Reader {
            stream: read_half,
            decoder: session.decoder,
            buffer: self.budget.create_buffer(closed.clone()),
            was_filled: false,
        };
        let connection = Connection::new(
            (self.node_id, peer_id),
            origin,
            write_half,
            session.encoder,
            &self.budget,
            admission,
        );
        let connection = Arc::new(connection);
        connection.send_message(Init::new(self.node.get_chain_hash()));
        let has_received = AtomicBool::new(false);
        tokio::select! {
            biased;
            () = connection.wait_until_closed() => {}
            never = connection.write_queued_bytes() => match never {},
            () = self.wait_until_idle(&connection, &has_received) => {}
            reason = self.read_messages(&connection, reader, &has_received, reply) => {
                if let Some(reason) = reason {
                    connection.close_with_warning(ChannelId::ALL, &reason);
                }
            }
        }
        connection.close();
        connection.negotiations.lock().clear();
        self.node.registry.remove_connection(&connection);
        Some(())
    }

    /// Reads the peer's `init`, and makes `connection` the peer's current one. An error has the reason.
    async fn register_connection(
        &self,
        connection: &Arc<Connection>,
        reader: &mut Reader<impl AsyncRead + Unpin>,
        reply: Option<&DialReply>,
    ) -> Result<(), String> {
        let node = &self.node;
        let permit = self.acquire_pending_permit(connection.peer_id);
        if permit.is_some() {
            self.update_protection(connection);
        }
        let first_message = (timeout(HANDSHAKE_TIMEOUT, reader.read_message(connection)).await)
            .map_err(|_| format!("the peer sent no init within {HANDSHAKE_TIMEOUT:?}"))?
            .ok_or("the peer closed the connection before init; it may have another one")?;
        let result = first_message.and_then(|message| match message {
            Message::Init(init) => accept_init(node, connection, &init),
            Message::Warning(warning) => Err(format!(
                "expected init, got warning: {}",
                format_peer_reason(&warning.data)
            )),
            other => Err(format!("expected init, got {}", other.get_name())),
        });
        result.inspect_err(|reason| connection.close_with_warning(ChannelId::ALL, reason))?;
        // Another process may have served this peer, and then every state here is stale.
        (node.client.confirm_epoch().await).map_err(|error| error.to_string())?;
        if reply.is_some_and(DialReply::is_closed)
            || !node.registry.insert_connection(connection.clone())
        {
            return Err("the peer has another connection".into());
        }
        drop(permit);
        self.redial_tasks.wake_task(&connection.peer_id);
        self.update_protection(connection);
        for handle in node.registry.list_peer_channels(&connection.peer_id) {
            handle.receive_connection(connection);
        }
        Ok(())
    }

    fn update_protection(&self, connection: &Connection) {
        if !connection.is_protected() && self.has_funded_channel(&connection.peer_id) {
            connection.protect();
        }
    }

    /// Reads until the connection ends. Returns the reason if the peer must get a `warning`.
    async fn read_messages(
        &self,
        connection: &Arc<Connection>,
        mut reader: Reader<impl AsyncRead + Unpin>,
        has_received: &AtomicBool,
        reply: Option<DialReply>,
    ) -> Option<String> {
        let result = (self.register_connection(connection, &mut reader, reply.as_ref())).await;
        if let Some(reply) = reply {
            reply.send(result.clone()).ok();
        }
        result.ok()?;
        while !connection.is_closed() {
            match reader.read_message(connection).await? {
                Ok(message) => {
                    has_received.store(true, Ordering::Relaxed);
                    self.update_protection(connection);
                    dispatch_message(&self.node, connection, message);
                }
                Err(reason) => return Some(reason),
            }
        }
        None
    }

    /// Returns `None` while another connection of `peer_id` holds the permit.
    fn acquire_pending_permit(&self, peer_id: PeerId) -> Option<PendingPermit<'_>> {
        let pending_peers = &self.pending_peers;
        let is_inserted = pending_peers.lock().insert(peer_id);
        is_inserted.then(|| PendingPermit {
            pending_peers,
            peer_id,
        })
    }

    /// Sends a `ping` to a silent peer, and returns if the peer stays silent.
    async fn wait_until_idle(&self, connection: &Connection, has_received: &AtomicBool) {
        let idle_timeout =
            Duration::from_millis(self.node.limits.peer_idle_timeout_ms.get().into());
        let mut idle_quarter_count = 0;
        while idle_quarter_count < 4 {
            sleep(idle_timeout / 4).await;
            idle_quarter_count = match has_received.swap(false, Ordering::Relaxed) {
                true => 0,
                false => idle_quarter_count + 1,
            };
            if idle_quarter_count == 2 {
                connection.send_message(Ping {
                    num_pong_bytes: 0,
                    ignored: Vec::new(),
                });
            }
        }
    }

    /// Opening a channel costs a peer nothing until its funding confirms, so it gives no priority.
    fn has_funded_channel(&self, peer_id: &PeerId) -> bool {
        let handles = self.node.registry.list_peer_channels(peer_id);
        handles.iter().any(|handle| {
            (handle.get_state().channel.as_ref())
                .is_some_and(|channel| channel.phase != Phase::Opening)
        })
    }
}

impl<R: AsyncRead + Unpin> Reader<R> {
    /// Returns `None` if the stream has ended or is corrupt, and why a message is invalid.
    async fn read_message(&mut self, connection: &Connection) -> Option<Result<Message, String>> {
        loop {
            match self.decoder.decode(&mut self.buffer.bytes) {
                Ok(Some(message)) => return Some(Ok(message)),
                Ok(None) => {}
                Err(CodecError::Wire(error)) => {
                    return Some(Err(format!("invalid message: {error}")));
                }
                Err(CodecError::InvalidTag | CodecError::Io(_)) => return None,
            }
            let is_empty = self.buffer.bytes.is_empty();
            if is_empty && !self.was_filled {
                self.buffer.release();
            }
            let read_size = match self.was_filled {
                true => LARGE_READ_SIZE,
                false if is_empty => UNCOUNTED_BUFFER_SIZE,
                false => 1,
            };
            self.buffer.bytes.reserve(read_size);
            self.buffer.is_protected = self.buffer.is_protected || connection.is_protected();
            self.buffer.count_growth();
            let bytes = &mut self.buffer.bytes;
            (self.stream.read_buf(bytes).await.ok()? > 0).then_some(())?;
            self.was_filled = bytes.len() == bytes.capacity();
        }
    }
}
