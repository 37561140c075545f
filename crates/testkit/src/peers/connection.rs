//! One peer's BOLT 8 connection to the node: dialing, framing, and scripted drops.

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

/// A byte stream to the node.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens the peers' streams to the node.
#[derive(Clone)]
pub struct Dialer(Arc<dyn Fn(u32) -> DialFuture + Send + Sync>);

type DialFuture = BoxFuture<'static, io::Result<Box<dyn Stream>>>;

impl Dialer {
    /// `dial` makes one attempt for the peer with the given index.
    pub fn new<S: Stream + 'static, F: Future<Output = io::Result<S>> + Send + 'static>(
        dial: impl Fn(u32) -> F + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(move |peer_index| {
            let attempt = dial(peer_index);
            async { Ok(Box::new(attempt.await?) as Box<dyn Stream>) }.boxed()
        }))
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
        let delay = StreamDelay::start(round_trip)?;
        Ok(Self::new(move |peer_index| {
            let (attempt, delay) = ((self.0)(peer_index), delay.clone());
            async { Ok(delay.wrap_stream(attempt.await?)) }
        }))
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
}

struct Target {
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

struct Socket {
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
        };
        connection.start_dialing(Duration::ZERO);
        connection
    }

    fn start_dialing(&mut self, delay: Duration) {
        let rng = StdRng::from_rng(&mut self.rng);
        self.state = State::Dialing(self.target.clone().dial_until_connected(delay, rng).boxed());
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
        match &mut self.state {
            State::Offline => std::future::pending().await,
            State::Dialing(dial) => {
                self.state = State::Open(dial.await);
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
        let mut stream = timeout(DIAL_TIMEOUT, (self.dialer.0)(self.peer_index)).await??;
        let handshake = Session::initiate(&mut stream, &self.peer_key, self.node_id);
        let session = (timeout(HANDSHAKE_TIMEOUT, handshake).await?).map_err(io::Error::other)?;
        let (reader, writer) = tokio::io::split(stream);
        let mut ping_timer = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
        ping_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Box::new(Socket {
            reader: FramedRead::new(reader, session.decoder),
            writer,
            encoder: session.encoder,
            unsent_bytes: BytesMut::new(),
            opened_at: Instant::now(),
            ping_timer,
            silent_tick_count: 0,
        }))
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
