//! One peer's BOLT 8 connection to the node: dialing, accepting, framing, and scripted drops.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use lnquorum_channel::wire::{Message, MessageDecoder, MessageEncoder, NodeKey, Ping, Session};
use lnquorum_crypto::Point;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep, timeout};
use tokio_util::codec::{Encoder, FramedRead};

use super::PeersConfig;
use super::delay::StreamDelay;
use super::listener::Listener;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than the kernel's SYN retransmission, which would dominate a reconnection storm.
const DIAL_TIMEOUT: Duration = Duration::from_millis(500);
/// The bound on the delay after connections that the node closed early, as it does below quorum.
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// A connection that lasts this long resets the backoff.
const STABLE_CONNECTION_TIME: Duration = Duration::from_secs(2);
/// A connection that receives nothing for one whole interval gets a `ping`.
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// After this many intervals without a message, the connection is closed.
const MAX_SILENT_INTERVAL_COUNT: u32 = 6;
/// Two connections in opposite directions that open within this time are simultaneous.
const SIMULTANEOUS_INTERVAL: Duration = Duration::from_secs(2);

/// A byte stream to the node.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens the peers' streams to the node.
#[derive(Clone)]
pub struct Dialer {
    dial: Arc<dyn Fn(u32) -> DialFuture + Send + Sync>,
    /// Applies to accepted streams too.
    delay: Option<StreamDelay>,
}

type DialFuture = BoxFuture<'static, io::Result<Box<dyn Stream>>>;

impl Dialer {
    /// `dial` makes one attempt for the peer with the given index.
    pub fn new<S: Stream + 'static, F: Future<Output = io::Result<S>> + Send + 'static>(
        dial: impl Fn(u32) -> F + Send + Sync + 'static,
    ) -> Self {
        let dial = Arc::new(move |peer_index| {
            let attempt = dial(peer_index);
            async { Ok(Box::new(attempt.await?) as Box<dyn Stream>) }.boxed()
        });
        Self { dial, delay: None }
    }

    /// Dials over TCP. Each attempt of a peer takes the next of `addresses`.
    pub fn for_addresses(addresses: Vec<SocketAddr>) -> Self {
        let attempt_counts = Mutex::new(BTreeMap::<u32, usize>::new());
        Self::new(move |peer_index| {
            let mut attempt_counts = attempt_counts.lock();
            let attempt_count = attempt_counts.entry(peer_index).or_default();
            let address = addresses[*attempt_count % addresses.len()];
            *attempt_count += 1;
            dial_address(address)
        })
    }

    /// Adds `round_trip` to each stream, half in each direction.
    pub fn add_round_trip(self, round_trip: Duration) -> io::Result<Self> {
        if round_trip.is_zero() {
            return Ok(self);
        }
        let delay = Some(StreamDelay::start(round_trip)?);
        Ok(Self { delay, ..self })
    }

    fn apply_delay(&self, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        match self.delay.clone() {
            Some(delay) => Box::new(delay.wrap_stream(stream)),
            None => stream,
        }
    }
}

/// What a [`Connection`] has to report.
pub(super) enum ConnectionEvent {
    Opened,
    Received(Box<Message>),
    /// The caller must call [`Connection::redial`] or [`Connection::go_offline`].
    Closed,
}

pub(super) struct Connection {
    target: Arc<Target>,
    rng: StdRng,
    state: State,
    backoff: Duration,
    listener: Option<Listener>,
    is_dialing: bool,
    refuses_second_connection: bool,
    /// An accepted connection that follows the one that is being closed.
    replacement: Option<Box<Socket>>,
}

pub(super) struct Target {
    dialer: Dialer,
    peer_index: u32,
    peer_key: NodeKey,
    node_id: Point,
}

enum State {
    Offline,
    Dialing(BoxFuture<'static, Box<Socket>>),
    Open(Box<Socket>),
}

pub(super) struct Socket {
    is_accepted: bool,
    reader: FramedRead<ReadHalf<Box<dyn Stream>>, MessageDecoder>,
    writer: WriteHalf<Box<dyn Stream>>,
    encoder: MessageEncoder,
    /// Bounded by the protocol: a channel has one unacknowledged commitment at most.
    unsent_bytes: BytesMut,
    opened_at: Instant,
    ping_timer: Interval,
    /// The ticks of `ping_timer` since the last message.
    silent_tick_count: u32,
}

impl Connection {
    /// Starts dialing the node of `config`.
    pub fn new(config: &PeersConfig, peer_index: u32) -> Self {
        let seed = config.options.seed;
        let mut connection = Self {
            target: Arc::new(Target {
                dialer: config.dialer.clone(),
                peer_index,
                peer_key: seed.derive_node_key(peer_index),
                node_id: config.node_id,
            }),
            rng: StdRng::from_seed(seed.derive_bytes(b"dial", peer_index.into())),
            state: State::Offline,
            backoff: Duration::ZERO,
            listener: None,
            is_dialing: true,
            refuses_second_connection: false,
            replacement: None,
        };
        connection.start_dialing(Duration::ZERO);
        connection
    }

    /// Carries out [`super::ConnectionAction::Listen`], and returns the bound address.
    pub fn listen(
        &mut self,
        address: SocketAddr,
        is_dialing: bool,
        refuses_second_connection: bool,
    ) -> io::Result<SocketAddr> {
        let address = (self
            .listener
            .insert(Listener::bind(address, self.target.clone())?))
        .address;
        (self.is_dialing, self.refuses_second_connection) = (is_dialing, refuses_second_connection);
        if matches!(self.state, State::Dialing(_)) {
            self.start_dialing(Duration::ZERO);
        }
        Ok(address)
    }

    fn start_dialing(&mut self, delay: Duration) {
        let rng = StdRng::from_rng(&mut self.rng);
        self.state = State::Dialing(match self.replacement.take() {
            Some(socket) => std::future::ready(socket).boxed(),
            None if self.is_dialing => self.target.clone().dial_until_connected(delay, rng).boxed(),
            None => std::future::pending().boxed(),
        });
    }

    /// Closes the connection, and dials again at once or after the current backoff.
    pub fn redial(&mut self, is_immediate: bool) {
        let is_stable = matches!(&self.state,
            State::Open(socket) if socket.opened_at.elapsed() >= STABLE_CONNECTION_TIME);
        if is_immediate || is_stable {
            self.backoff = Duration::ZERO;
        }
        let delay = self.backoff.mul_f64(self.rng.random_range(0.5..=1.0));
        self.backoff = (self.backoff * 2).clamp(DIAL_INTERVAL, MAX_BACKOFF);
        self.start_dialing(delay);
    }

    pub fn go_offline(&mut self) {
        self.state = State::Offline;
    }

    /// Queues `message`, or discards it if the connection is not open.
    pub fn queue_message(&mut self, message: Message) {
        if let State::Open(socket) = &mut self.state {
            socket.queue_message(message);
        }
    }

    /// Writes what the socket accepts now. [`Self::wait_for_event`] writes the rest.
    pub fn write_queued_bytes(&mut self) {
        if let State::Open(socket) = &mut self.state
            && !socket.unsent_bytes.is_empty()
        {
            // `wait_for_event` meets an error again.
            let _ = socket
                .writer
                .write_buf(&mut socket.unsent_bytes)
                .now_or_never();
        }
    }

    /// Returns the next event. Cancel-safe.
    pub async fn wait_for_event(&mut self) -> ConnectionEvent {
        loop {
            let Some(listener) = &mut self.listener else {
                return self.state.wait_for_event().await;
            };
            let accepted = tokio::select! {
                biased;
                event = self.state.wait_for_event() => return event,
                Some(socket) = listener.sockets.recv() => socket,
            };
            match &self.state {
                State::Dialing(_) => {
                    self.state = State::Open(accepted);
                    return ConnectionEvent::Opened;
                }
                State::Open(current) if self.is_replaceable(current) => {
                    self.replacement = Some(accepted);
                    return ConnectionEvent::Closed;
                }
                State::Offline | State::Open(_) => {}
            }
        }
    }

    fn is_replaceable(&self, current: &Socket) -> bool {
        let is_simultaneous =
            !current.is_accepted && current.opened_at.elapsed() < SIMULTANEOUS_INTERVAL;
        let has_smaller_id = self.target.peer_key.get_node_id().to_compressed()
            < self.target.node_id.to_compressed();
        !(self.refuses_second_connection || is_simultaneous && has_smaller_id)
    }
}

impl State {
    async fn wait_for_event(&mut self) -> ConnectionEvent {
        match self {
            State::Offline => std::future::pending().await,
            State::Dialing(dial) => {
                *self = State::Open(dial.await);
                ConnectionEvent::Opened
            }
            State::Open(socket) => loop {
                tokio::select! {
                    biased;
                    result = socket.writer.write_buf(&mut socket.unsent_bytes),
                        if !socket.unsent_bytes.is_empty() =>
                    {
                        if result.is_err() {
                            return ConnectionEvent::Closed;
                        }
                    }
                    frame = socket.reader.next() => return match frame {
                        Some(Ok(message)) => {
                            socket.silent_tick_count = 0;
                            ConnectionEvent::Received(Box::new(message))
                        }
                        Some(Err(error)) => {
                            tracing::debug!(%error, "the connection to the node failed");
                            ConnectionEvent::Closed
                        }
                        None => ConnectionEvent::Closed,
                    },
                    _ = socket.ping_timer.tick() => {
                        socket.silent_tick_count += 1;
                        if socket.silent_tick_count >= MAX_SILENT_INTERVAL_COUNT {
                            return ConnectionEvent::Closed;
                        }
                        if socket.silent_tick_count == 2 {
                            let (num_pong_bytes, ignored) = (0, Vec::new());
                            socket.queue_message(Ping { num_pong_bytes, ignored }.into());
                        }
                    }
                }
            },
        }
    }
}

impl Socket {
    fn new(stream: Box<dyn Stream>, session: Session, is_accepted: bool) -> Box<Self> {
        let (reader, writer) = tokio::io::split(stream);
        let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
        ping_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Box::new(Self {
            is_accepted,
            reader: FramedRead::new(reader, session.decoder),
            writer,
            encoder: session.encoder,
            unsent_bytes: BytesMut::new(),
            opened_at: Instant::now(),
            ping_timer,
            silent_tick_count: 0,
        })
    }

    fn queue_message(&mut self, message: Message) {
        if let Err(error) = self.encoder.encode(message, &mut self.unsent_bytes) {
            tracing::error!(%error, "cannot encode a message");
        }
    }
}

impl Target {
    async fn dial_until_connected(
        self: Arc<Self>,
        delay: Duration,
        mut rng: StdRng,
    ) -> Box<Socket> {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        loop {
            match self.connect().await {
                Ok(socket) => return socket,
                Err(error) => tracing::trace!(%error, "cannot connect to the node"),
            }
            sleep(DIAL_INTERVAL.mul_f64(rng.random_range(1.0..2.0))).await;
        }
    }

    async fn connect(&self) -> io::Result<Box<Socket>> {
        let stream = timeout(DIAL_TIMEOUT, (self.dialer.dial)(self.peer_index)).await??;
        let mut stream = self.dialer.apply_delay(stream);
        let handshake = Session::initiate(&mut stream, &self.peer_key, self.node_id);
        let session = (timeout(HANDSHAKE_TIMEOUT, handshake).await?).map_err(io::Error::other)?;
        Ok(Socket::new(stream, session, false))
    }

    /// Answers the handshake on `stream`, which only the node may have opened.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<Box<Socket>> {
        let mut stream = self.dialer.apply_delay(Box::new(stream));
        let handshake = Session::respond(&mut stream, &self.peer_key);
        let session = (timeout(HANDSHAKE_TIMEOUT, handshake).await?).map_err(io::Error::other)?;
        match session.remote_id == self.node_id {
            true => Ok(Socket::new(stream, session, true)),
            false => Err(io::Error::other("the initiator is not the node")),
        }
    }
}

async fn dial_address(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    // Dialing a local ephemeral port with no listener can connect the socket to itself.
    if stream.local_addr()? == address {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use lnquorum_ledger::RpcConfig;
    use tokio::sync::mpsc;

    use super::*;
    use crate::ledger::LedgerClient;
    use crate::peers::{PeerOptions, PeerSeed};

    #[tokio::test(start_paused = true)]
    async fn half_open_connection_gets_a_ping_and_is_closed() {
        let node_key = PeerSeed::new(2).derive_node_key(0);
        let (stream_sender, mut streams) = mpsc::unbounded_channel();
        let config = PeersConfig {
            dialer: Dialer::new(move |_| {
                let (peer_end, node_end) = tokio::io::duplex(4096);
                stream_sender.send(node_end).unwrap();
                async { Ok(peer_end) }
            }),
            node_id: node_key.get_node_id(),
            // A connection never calls the ledger.
            ledger: LedgerClient::new(&RpcConfig::new("http://127.0.0.1:1")).unwrap(),
            peer_count: 1,
            options: PeerOptions::new(1),
        };
        let mut connection = Connection::new(&config, 0);
        let run_peer = async {
            assert!(matches!(
                connection.wait_for_event().await,
                ConnectionEvent::Opened
            ));
            let event = timeout(Duration::from_secs(60), connection.wait_for_event()).await;
            assert!(matches!(event, Ok(ConnectionEvent::Closed)));
        };
        let run_silent_node = async {
            let mut stream = streams.recv().await.unwrap();
            let session = Session::respond(&mut stream, &node_key).await.unwrap();
            let mut reader = FramedRead::new(stream, session.decoder);
            assert!(matches!(reader.next().await, Some(Ok(Message::Ping(_)))));
            reader
        };
        tokio::join!(run_peer, run_silent_node);
    }
}
