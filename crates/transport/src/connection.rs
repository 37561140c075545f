//! An established connection: a bounded send queue with a writer task, and a frame reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, mem};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::frame::{decode_frame, encode_frame, encode_header};
use crate::{Limits, MAX_FRAME_BYTES, PeerKey, ReceiveError, SendError};

/// A buffer that a large frame grew beyond this size is freed once it is empty.
const RETAINED_BUFFER_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 16 << 10;
/// The other side is silent after [`SILENT_PERIOD_COUNT`] such periods without a byte. Each starts
/// when the last has ended, so a stall of this process counts as one at most.
const SILENCE_PERIOD: Duration = Duration::from_millis(250);
const SILENT_PERIOD_COUNT: u32 = 3;
/// See [`FrameSender::set_slow_heartbeats`]. It is below the usual lifetime of a NAT mapping.
const SLOW_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(20);

/// An authenticated connection.
pub struct Connection {
    /// The key that the other side proved it holds.
    pub peer_key: PeerKey,
    /// The sending half.
    pub sender: FrameSender,
    /// The receiving half. Dropping it closes the connection and discards queued frames.
    pub receiver: FrameReceiver,
}

/// Queues frames, from any thread. Frames queued during one write share the next write.
#[derive(Clone)]
pub struct FrameSender(Arc<SendQueue>);

/// Reads frames in the order in which they were queued.
pub struct FrameReceiver {
    stream: Box<dyn AsyncRead + Send + Sync + Unpin>,
    /// Set when the socket yields bytes. `stream` yields none until their TLS record is complete.
    has_socket_bytes: Arc<AtomicBool>,
    buffer: BytesMut,
    idle_timeout: Duration,
    /// When `stream` last yielded bytes, or the heartbeats changed their rate.
    received_at: Instant,
    has_slow_heartbeats: watch::Receiver<bool>,
    silence: watch::Sender<bool>,
    closed: CancellationToken,
    _close_on_drop: DropGuard,
}

struct SendQueue {
    frames: Mutex<QueuedFrames>,
    max_queued_bytes: usize,
    filled: Notify,
    drained: Notify,
    has_slow_heartbeats: watch::Sender<bool>,
    closed: CancellationToken,
}

/// The bytes to write: each of `parts`, then `tail`.
#[derive(Default)]
struct QueuedFrames {
    parts: Vec<Vec<u8>>,
    part_bytes: usize,
    tail: Vec<u8>,
}

impl Connection {
    /// Starts a connection without TLS on a `stream` within this process, for a simulation.
    pub fn from_stream(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (closed, limits) = (CancellationToken::new(), Limits::default());
        Self::start(stream, Arc::default(), PeerKey::default(), closed, limits)
    }

    pub(crate) fn start(
        stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static,
        has_socket_bytes: Arc<AtomicBool>,
        peer_key: PeerKey,
        closed: CancellationToken,
        limits: Limits,
    ) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        let queue = Arc::new(SendQueue {
            frames: Mutex::default(),
            max_queued_bytes: limits.max_queued_bytes,
            filled: Notify::new(),
            drained: Notify::new(),
            has_slow_heartbeats: watch::Sender::new(false),
            closed: closed.clone(),
        });
        tokio::spawn(
            queue
                .clone()
                .run_writer(write_half, limits.heartbeat_interval),
        );
        let receiver = FrameReceiver {
            stream: Box::new(read_half),
            has_socket_bytes,
            buffer: BytesMut::new(),
            idle_timeout: limits.idle_timeout,
            received_at: Instant::now(),
            has_slow_heartbeats: queue.has_slow_heartbeats.subscribe(),
            silence: watch::Sender::new(false),
            _close_on_drop: closed.clone().drop_guard(),
            closed,
        };
        Self {
            peer_key,
            sender: FrameSender(queue),
            receiver,
        }
    }
}

impl FrameSender {
    /// Queues one frame without waiting.
    pub fn try_send(&self, payload: &[u8]) -> Result<(), SendError> {
        self.try_queue(payload.len(), |frames| {
            encode_frame(payload, &mut frames.tail)
        })
    }

    /// [`Self::try_send`] without a copy of `payload`, which takes a write of its own.
    pub fn try_send_owned(&self, payload: Vec<u8>) -> Result<(), SendError> {
        self.try_queue(payload.len(), |frames| {
            encode_header(payload.len(), &mut frames.tail);
            frames.part_bytes += frames.tail.len() + payload.len();
            frames.parts.extend([mem::take(&mut frames.tail), payload]);
        })
    }

    /// Queues one frame, waiting while the queue is full. Cancel safe.
    pub async fn send(&self, payload: &[u8]) -> Result<(), SendError> {
        loop {
            let drained = self.0.drained.notified();
            match self.try_send(payload) {
                Err(SendError::Full) => self.0.closed.run_until_cancelled(drained).await,
                result => return result,
            };
        }
    }

    /// With `true`, this side sends a heartbeat only every 20 s, waits that much longer for the other
    /// side's bytes, and reports no silence. Both sides must call it for the same frame.
    pub fn set_slow_heartbeats(&self, is_slow: bool) {
        (self.0.has_slow_heartbeats)
            .send_if_modified(|value| mem::replace(value, is_slow) != is_slow);
    }

    /// Closes the connection and discards queued frames.
    pub fn close(&self) {
        self.0.closed.cancel();
    }

    /// Whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    fn try_queue(
        &self,
        payload_length: usize,
        push_frame: impl FnOnce(&mut QueuedFrames),
    ) -> Result<(), SendError> {
        if !(1..=MAX_FRAME_BYTES).contains(&payload_length) {
            return Err(SendError::InvalidLength(payload_length));
        }
        if self.is_closed() {
            return Err(SendError::Closed);
        }
        let mut frames = self.0.frames.lock();
        if frames.part_bytes + frames.tail.len() >= self.0.max_queued_bytes {
            return Err(SendError::Full);
        }
        push_frame(&mut frames);
        drop(frames);
        self.0.filled.notify_one();
        Ok(())
    }
}

impl FrameReceiver {
    /// Waits for the next frame's payload. Cancel safe. An error closes the connection.
    pub async fn receive(&mut self) -> Result<Bytes, ReceiveError> {
        self.receive_with_progress(|_| {}).await
    }

    /// [`Self::receive`] that calls `report_progress` with the buffered byte count of an incomplete
    /// frame before each wait for more of it. A whole heartbeat causes no call.
    pub async fn receive_with_progress(
        &mut self,
        report_progress: impl FnMut(usize),
    ) -> Result<Bytes, ReceiveError> {
        let result = self.read_frame(report_progress).await;
        if result.is_err() {
            self.closed.cancel();
        }
        result
    }

    /// Returns a receiver of whether [`Self::receive`] has waited 750 ms without any byte. Heartbeats
    /// and parts of a TLS record count, so a slow link or a busy process is not silent.
    pub fn subscribe_silence(&self) -> watch::Receiver<bool> {
        self.silence.subscribe()
    }

    async fn read_frame(
        &mut self,
        mut report_progress: impl FnMut(usize),
    ) -> Result<Bytes, ReceiveError> {
        while !self.closed.is_cancelled() {
            match decode_frame(&mut self.buffer)? {
                Some(heartbeat) if heartbeat.is_empty() => {}
                Some(payload) => {
                    if payload.len() > RETAINED_BUFFER_BYTES {
                        self.buffer = BytesMut::from(&self.buffer[..]);
                    }
                    return Ok(payload);
                }
                None => {
                    if !self.buffer.is_empty() {
                        report_progress(self.buffer.len());
                    }
                    self.fill_buffer().await?
                }
            }
        }
        Err(ReceiveError::Closed)
    }

    async fn fill_buffer(&mut self) -> Result<(), ReceiveError> {
        self.buffer.reserve(READ_BYTES);
        let mut period_count = 0;
        self.has_socket_bytes.store(false, Ordering::Relaxed);
        let byte_count = loop {
            let is_slow = *self.has_slow_heartbeats.borrow();
            let idle_deadline =
                self.received_at + self.idle_timeout + SLOW_HEARTBEAT_INTERVAL * is_slow.into();
            let period_end = match is_slow {
                true => idle_deadline,
                false => idle_deadline.min(Instant::now() + SILENCE_PERIOD),
            };
            tokio::select! {
                // Data first: a caller that did not read for a while has not found a dead peer.
                biased;
                result = self.stream.read_buf(&mut self.buffer) => break result?,
                () = self.closed.cancelled() => break 0,
                Ok(()) = self.has_slow_heartbeats.changed() => {
                    (self.received_at, period_count) = (Instant::now(), 0);
                    continue;
                }
                () = sleep_until(period_end) => period_count += 1,
            }
            if period_end == idle_deadline {
                return Err(ReceiveError::Timeout);
            }
            if self.has_socket_bytes.swap(false, Ordering::Relaxed) {
                period_count = 0;
                self.silence.send_if_modified(mem::take);
            } else if period_count == SILENT_PERIOD_COUNT {
                self.silence.send_replace(true);
            }
        };
        if byte_count == 0 {
            return Err(ReceiveError::Closed);
        }
        self.silence.send_if_modified(mem::take);
        self.received_at = Instant::now();
        Ok(())
    }
}

impl SendQueue {
    async fn run_writer(
        self: Arc<Self>,
        stream: impl AsyncWrite + Unpin,
        heartbeat_interval: Duration,
    ) {
        let writing = self.write_frames(stream, heartbeat_interval);
        if let Some(Err(error)) = self.closed.run_until_cancelled(writing).await {
            tracing::debug!(%error, "write failed");
            self.closed.cancel();
        }
    }

    async fn write_frames(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        heartbeat_interval: Duration,
    ) -> io::Result<()> {
        let mut heartbeat = start_heartbeat_timer(heartbeat_interval);
        let mut has_slow_heartbeats = self.has_slow_heartbeats.subscribe();
        // The rate can change before this task starts.
        has_slow_heartbeats.mark_changed();
        let mut frames = QueuedFrames::default();
        loop {
            tokio::select! {
                () = self.filled.notified() => {
                    mem::swap(&mut frames, &mut *self.frames.lock());
                    self.drained.notify_waiters();
                }
                Ok(()) = has_slow_heartbeats.changed() => {
                    heartbeat = start_heartbeat_timer(match *has_slow_heartbeats.borrow() {
                        true => SLOW_HEARTBEAT_INTERVAL,
                        false => heartbeat_interval,
                    });
                    continue;
                }
                _ = heartbeat.tick() => encode_frame(&[], &mut frames.tail),
            }
            for part in frames.parts.drain(..) {
                stream.write_all(&part).await?;
            }
            stream.write_all(&frames.tail).await?;
            stream.flush().await?;
            frames.part_bytes = 0;
            frames.tail.clear();
            frames.tail.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}

fn start_heartbeat_timer(interval: Duration) -> tokio::time::Interval {
    let mut timer = tokio::time::interval_at(Instant::now() + interval, interval);
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    timer
}
