//! One peer's TCP connection to the node: dialing, framing, and scripted drops.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use lnquorum_channel::wire::{Message, MessageCodec};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::Instant;
use tokio_util::codec::{Encoder, FramedRead};

const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than the kernel's SYN retransmission, which would dominate a reconnection storm.
const DIAL_TIMEOUT: Duration = Duration::from_millis(500);
/// The bound on the delay after connections that the node closed early, as it does below quorum.
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// A connection that lasts this long resets the backoff.
const STABLE_CONNECTION_TIME: Duration = Duration::from_secs(2);

/// What a [`Connection`] has to report.
pub(super) enum ConnectionEvent {
    Opened,
    Received(Box<Message>),
    /// The caller must call [`Connection::redial`] or [`Connection::go_offline`].
    Closed,
}

pub(super) struct Connection {
    address: SocketAddr,
    state: State,
    backoff: Duration,
}

enum State {
    Offline,
    Dialing(BoxFuture<'static, TcpStream>),
    Open(Box<Socket>),
}

struct Socket {
    reader: FramedRead<OwnedReadHalf, MessageCodec>,
    writer: OwnedWriteHalf,
    /// Bounded by the protocol: a channel has one unacknowledged commitment at most.
    unsent_bytes: BytesMut,
    opened_at: Instant,
}

impl Connection {
    /// Starts dialing `address`.
    pub fn new(address: SocketAddr) -> Self {
        let state = State::Dialing(dial_until_connected(address, Duration::ZERO).boxed());
        Self {
            address,
            state,
            backoff: Duration::ZERO,
        }
    }

    /// Closes the connection, and dials again at once or after the current backoff.
    pub fn redial(&mut self, is_immediate: bool) {
        let is_stable = matches!(&self.state,
            State::Open(socket) if socket.opened_at.elapsed() >= STABLE_CONNECTION_TIME);
        if is_immediate || is_stable {
            self.backoff = Duration::ZERO;
        }
        let delay = self.backoff.mul_f64(rand::random_range(0.5..=1.0));
        self.backoff = (self.backoff * 2).clamp(DIAL_INTERVAL, MAX_BACKOFF);
        self.state = State::Dialing(dial_until_connected(self.address, delay).boxed());
    }

    pub fn go_offline(&mut self) {
        self.state = State::Offline;
    }

    /// Queues `message`, or discards it if the connection is not open.
    pub fn queue_message(&mut self, message: Message) {
        if let State::Open(socket) = &mut self.state
            && let Err(error) = MessageCodec.encode(message, &mut socket.unsent_bytes)
        {
            tracing::error!(%error, "cannot encode a message");
        }
    }

    /// Writes what the socket accepts now. [`Self::wait_for_event`] writes the rest.
    pub fn write_queued_bytes(&mut self) {
        if let State::Open(socket) = &mut self.state
            && !socket.unsent_bytes.is_empty()
            && let Ok(length) = socket.writer.try_write(&socket.unsent_bytes)
        {
            socket.unsent_bytes.advance(length);
        }
    }

    /// Returns the next event. Cancel-safe.
    pub async fn wait_for_event(&mut self) -> ConnectionEvent {
        match &mut self.state {
            State::Offline => std::future::pending().await,
            State::Dialing(dial) => {
                let (reader, writer) = dial.await.into_split();
                self.state = State::Open(Box::new(Socket {
                    reader: FramedRead::new(reader, MessageCodec),
                    writer,
                    unsent_bytes: BytesMut::new(),
                    opened_at: Instant::now(),
                }));
                ConnectionEvent::Opened
            }
            State::Open(socket) => loop {
                tokio::select! {
                    result = socket.writer.write_buf(&mut socket.unsent_bytes),
                        if !socket.unsent_bytes.is_empty() =>
                    {
                        if result.is_err() {
                            return ConnectionEvent::Closed;
                        }
                    }
                    frame = socket.reader.next() => return match frame {
                        Some(Ok(message)) => ConnectionEvent::Received(Box::new(message)),
                        Some(Err(error)) => {
                            tracing::debug!(%error, "the connection to the node failed");
                            ConnectionEvent::Closed
                        }
                        None => ConnectionEvent::Closed,
                    },
                }
            },
        }
    }
}

async fn dial_until_connected(address: SocketAddr, delay: Duration) -> TcpStream {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    loop {
        if let Ok(Ok(stream)) = tokio::time::timeout(DIAL_TIMEOUT, dial_once(address)).await {
            return stream;
        }
        tokio::time::sleep(DIAL_INTERVAL.mul_f64(rand::random_range(1.0..2.0))).await;
    }
}

async fn dial_once(address: SocketAddr) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    // Dialing a local ephemeral port with no listener can connect the socket to itself.
    if stream.local_addr()? == address {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}
