//! The sending half of a peer's connection.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};

use bytes::Buf;
use lnquorum_channel::wire::{ChannelId, ErrorMessage, Features, Message, MessageEncoder, Warning};
use lnquorum_transport::Admission;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use tokio_util::codec::Encoder;
use tokio_util::sync::CancellationToken;

use super::arbitration::Candidate;
use super::budget::{BufferBudget, CountedBuffer};
use crate::control::Direction;

/// A peer's node id.
pub(crate) type PeerId = [u8; 33];

/// The most bytes of a peer's `error` or `warning` that are kept.
const MAX_REASON_SIZE: usize = 256;

/// A peer that leaves more than this unread is disconnected.
const MAX_UNSENT_SIZE: usize = 16 << 20;
/// The same for a peer without a funded channel.
const MAX_UNPROTECTED_UNSENT_SIZE: usize = 256 << 10;

/// Numbers the handshakes and the registrations.
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);

/// Which side has dialed, and the other side's address if the stream has one.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub direction: Direction,
    pub address: Option<SocketAddr>,
}

/// A connection after its handshake. Any task can send on it without waiting.
pub(crate) struct Connection {
    pub peer_id: PeerId,
    pub origin: Origin,
    candidate: Candidate,
    /// The id and the time with which it became the current connection of its peer.
    registration: OnceLock<(u64, Instant)>,
    /// The opening tasks that wait for a message, by temporary or final channel id.
    pub negotiations: Mutex<HashMap<ChannelId, mpsc::Sender<Box<Message>>>>,
    /// The features of the peer's `init`.
    pub features: OnceLock<Features>,
    output: Mutex<Output>,
    has_unsent_bytes: Notify,
    closed: CancellationToken,
}

struct Output {
    /// `None` once closed or failed, so that the socket does not live as long as the channels' references.
    socket: Option<Pin<Box<dyn AsyncWrite + Send>>>,
    /// The entry in the pool of peer connections. `None` once closed.
    admission: Option<Admission>,
    encoder: MessageEncoder,
    unsent: CountedBuffer,
    closed_at: Option<Instant>,
}

impl Connection {
    /// An eviction of `admission` makes the connection's task close it.
    pub(super) fn new(
        (node_id, peer_id): (PeerId, PeerId),
        origin: Origin,
        socket: impl AsyncWrite + Send + 'static,
        encoder: MessageEncoder,
        budget: &BufferBudget,
        admission: Admission,
    ) -> Self {
        let closed = admission.get_eviction_token();
        Self {
            peer_id,
            origin,
            candidate: Candidate {
                handshake_number: NEXT_NUMBER.fetch_add(1, Ordering::Relaxed),
                is_preferred: (origin.direction == Direction::Outbound) == (node_id < peer_id),
            },
            registration: OnceLock::new(),
            negotiations: Mutex::default(),
            features: OnceLock::new(),
            output: Mutex::new(Output {
                socket: Some(Box::pin(socket)),
                admission: Some(admission),
                encoder,
                unsent: budget.create_buffer(closed.clone()),
                closed_at: None,
            }),
            has_unsent_bytes: Notify::new(),
            closed,
        }
    }

    /// A connection that replaces another has a higher id. It is 0 before [`Self::mark_registered`].
    pub fn get_id(&self) -> u64 {
        self.registration.get().map_or(0, |(id, _)| *id)
    }

    pub fn mark_registered(&self) {
        (self.registration)
            .get_or_init(|| (NEXT_NUMBER.fetch_add(1, Ordering::Relaxed), Instant::now()));
    }

    /// Tells whether this connection replaces the same peer's `current` one.
    pub fn replaces(&self, current: &Self) -> bool {
        let age = current.registration.get().map(|(_, time)| time.elapsed());
        current.is_closed() || (self.candidate).replaces(current.candidate, age.unwrap_or_default())
    }

    /// Exempts the connection from eviction, and gives it the buffer limits of a peer with a funded channel.
    pub fn protect(&self) {
        let mut output = self.output.lock();
        output.unsent.is_protected = true;
        if let Some(admission) = &mut output.admission {
            admission.protect();
        }
    }

    pub(super) fn is_protected(&self) -> bool {
        self.output.lock().unsent.is_protected
    }

    /// Writes `messages` with one system call, and queues what the socket does not take.
    pub fn send_messages(&self, messages: impl IntoIterator<Item = Message>) {
        let mut guard = self.output.lock();
        let output = &mut *guard;
        if output.socket.is_none() {
            return;
        }
        // While bytes are queued, only `write_queued_bytes` polls, so that its waker stays in place.
        let was_empty = output.unsent.bytes.is_empty();
        let is_encoded = (messages.into_iter()).all(|message| {
            output
                .encoder
                .encode(message, &mut output.unsent.bytes)
                .is_ok()
        });
        output.unsent.count_growth();
        let result = match was_empty {
            true => output.poll_write_unsent(&mut Context::from_waker(Waker::noop())),
            false => Poll::Pending,
        };
        let max_size = match output.unsent.is_protected {
            true => MAX_UNSENT_SIZE,
            false => MAX_UNPROTECTED_UNSENT_SIZE,
        };
        if !is_encoded || output.unsent.bytes.len() > max_size {
            drop(guard);
            self.close();
        } else if was_empty && result.is_pending() {
            self.has_unsent_bytes.notify_one();
        }
    }

    pub fn send_message(&self, message: impl Into<Message>) {
        self.send_messages([message.into()]);
    }

    pub fn send_error(&self, channel_id: ChannelId, reason: &str) {
        self.send_message(ErrorMessage {
            channel_id,
            data: reason.into(),
        });
    }

    /// Sends a `warning` and disconnects, which fails no channel.
    pub fn close_with_warning(&self, channel_id: ChannelId, reason: &str) {
        tracing::debug!(%channel_id, reason, "disconnecting the peer");
        self.send_message(Warning {
            channel_id,
            data: reason.into(),
        });
        self.close();
    }

    pub fn close(&self) {
        let mut output = self.output.lock();
        if output.admission.take().is_some() {
            output.discard_socket();
            output.closed_at = Some(Instant::now());
        }
        drop(output);
        self.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    pub fn get_close_time(&self) -> Option<Instant> {
        self.output.lock().closed_at
    }

    pub async fn wait_until_closed(&self) {
        self.closed.cancelled().await;
    }

    /// Writes the queued bytes as the socket takes them.
    pub(super) async fn write_queued_bytes(&self) -> Infallible {
        loop {
            self.has_unsent_bytes.notified().await;
            poll_fn(|context| self.output.lock().poll_write_unsent(context)).await;
        }
    }
}

impl Output {
    /// A failed write ends only the output. The reader still gets the peer's last messages, and
    /// then closes the connection.
    fn poll_write_unsent(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Some(socket) = &mut self.socket
            && !self.unsent.bytes.is_empty()
        {
            match ready!(socket.as_mut().poll_write(context, &self.unsent.bytes)) {
                Ok(0) | Err(_) => self.discard_socket(),
                Ok(written_size) => self.unsent.bytes.advance(written_size),
            }
        }
        self.unsent.release();
        Poll::Ready(())
    }

    fn discard_socket(&mut self) {
        self.socket = None;
        self.unsent.release();
    }
}

/// Returns the printable text of a peer's `error` or `warning`.
pub(crate) fn format_peer_reason(data: &[u8]) -> String {
    data[..data.len().min(MAX_REASON_SIZE)]
        .escape_ascii()
        .to_string()
}
