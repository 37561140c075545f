//! The sending half of a peer's connection.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BytesMut};
use lnquorum_channel::wire::{ChannelId, ErrorMessage, Message, MessageCodec, Warning};
use parking_lot::Mutex;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::codec::Encoder;
use tokio_util::sync::CancellationToken;

use super::PeerId;

/// A peer that leaves more than this unread is disconnected.
const MAX_UNSENT_SIZE: usize = 16 << 20;

/// A connection after `init`. Any task can send on it without waiting.
pub(crate) struct Connection {
    /// A later connection has a higher id.
    pub id: u64,
    pub peer_id: PeerId,
    /// The opening tasks that wait for a message, by temporary or final channel id.
    pub negotiations: Mutex<HashMap<ChannelId, oneshot::Sender<Message>>>,
    output: Mutex<Output>,
    has_unsent_bytes: Notify,
    closed: CancellationToken,
}

struct Output {
    /// `None` once closed, so that the socket does not live as long as the channels' references.
    socket: Option<Arc<OwnedWriteHalf>>,
    unsent: BytesMut,
    closed_at: Option<Instant>,
}

impl Connection {
    pub fn new(peer_id: PeerId, socket: OwnedWriteHalf) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            peer_id,
            negotiations: Mutex::default(),
            output: Mutex::new(Output {
                socket: Some(Arc::new(socket)),
                unsent: BytesMut::new(),
                closed_at: None,
            }),
            has_unsent_bytes: Notify::new(),
            closed: CancellationToken::new(),
        }
    }

    /// Writes `messages` with one system call, and queues what the socket does not take.
    pub fn send_messages(&self, messages: impl IntoIterator<Item = Message>) {
        let mut output = self.output.lock();
        if output.socket.is_none() {
            return;
        }
        let is_encoded = messages
            .into_iter()
            .all(|message| MessageCodec.encode(message, &mut output.unsent).is_ok());
        if !is_encoded || !output.write_unsent() || output.unsent.len() > MAX_UNSENT_SIZE {
            drop(output);
            self.close();
        } else if !output.unsent.is_empty() {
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
        if output.socket.take().is_some() {
            output.unsent = BytesMut::new();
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

    /// Writes the queued bytes as the socket takes them. Returns when the socket fails or is closed.
    pub async fn write_queued_bytes(&self) -> Option<()> {
        loop {
            self.has_unsent_bytes.notified().await;
            while !self.output.lock().unsent.is_empty() {
                let socket = self.output.lock().socket.clone()?;
                socket.writable().await.ok()?;
                self.output.lock().write_unsent().then_some(())?;
            }
        }
    }
}

impl Output {
    /// Returns `false` if the socket has failed.
    fn write_unsent(&mut self) -> bool {
        let Some(socket) = &self.socket else {
            return false;
        };
        match socket.try_write(&self.unsent) {
            Ok(written_size) => {
                self.unsent.advance(written_size);
                true
            }
            Err(error) => error.kind() == ErrorKind::WouldBlock,
        }
    }
}
