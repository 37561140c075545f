//! A constant delay on the peers' streams.
//!
//! One thread times all streams, because tokio's timers round up to whole milliseconds, and a
//! [`crate::link::ShapedLink`] takes four threads for each of thousands of connections.

use std::io;
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::{mpsc, oneshot};

use super::Stream;

/// Bytes that the peer may have left unread, or written before the relay reads them.
const BUFFER_BYTES: usize = 64 * 1024;
const MAX_SEGMENT_BYTES: usize = 8 * 1024;
/// Segments in flight in one direction. When it is reached, the sender sees back-pressure.
const MAX_QUEUED_SEGMENT_COUNT: usize = 1024;

/// Adds half of a round trip to each direction of any number of streams.
#[derive(Clone)]
pub(super) struct StreamDelay {
    round_trip: Duration,
    /// All timers have one length, so they expire in the order of this queue.
    timers: mpsc::UnboundedSender<(Instant, oneshot::Sender<()>)>,
}

impl StreamDelay {
    /// Starts the timer thread, which ends with the last clone.
    pub fn start(round_trip: Duration) -> io::Result<Self> {
        let (timers, mut queue) = mpsc::unbounded_channel::<(Instant, oneshot::Sender<()>)>();
        let expire_timers = move || {
            while let Some((deadline, waiter)) = queue.blocking_recv() {
                std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
                let _ = waiter.send(());
            }
        };
        (std::thread::Builder::new().name("peer-delay".into())).spawn(expire_timers)?;
        Ok(Self { round_trip, timers })
    }

    /// Returns the delayed end of `stream`, which has just been dialed or accepted.
    pub fn wrap_stream(self, stream: impl Stream + 'static) -> DuplexStream {
        let (delayed, relayed) = tokio::io::duplex(BUFFER_BYTES);
        tokio::spawn(async move {
            // The TCP handshake takes one round trip.
            tokio::time::sleep(self.round_trip).await;
            let (node_reader, node_writer) = tokio::io::split(stream);
            let (peer_reader, peer_writer) = tokio::io::split(relayed);
            tokio::select! {
                () = self.relay_bytes(node_reader, peer_writer) => {}
                () = self.relay_bytes(peer_reader, node_writer) => {}
            }
        });
        delayed
    }

    /// Returns once the end of `source` has been delivered, or `destination` fails.
    async fn relay_bytes(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
    ) {
        let (sender, mut segments) = mpsc::channel(MAX_QUEUED_SEGMENT_COUNT);
        let read_segments = async {
            loop {
                let mut bytes = Vec::with_capacity(MAX_SEGMENT_BYTES);
                let length = source.read_buf(&mut bytes).await.unwrap_or(0);
                let _ = sender.send((self.start_timer(), bytes)).await;
                if length == 0 {
                    return std::future::pending().await;
                }
            }
        };
        let deliver_segments = async {
            while let Some((timer, bytes)) = segments.recv().await {
                let _ = timer.await;
                if bytes.is_empty() || destination.write_all(&bytes).await.is_err() {
                    return;
                }
            }
        };
        tokio::select! {
            () = read_segments => {}
            () = deliver_segments => {}
        }
    }

    fn start_timer(&self) -> oneshot::Receiver<()> {
        let (waiter, timer) = oneshot::channel();
        let _ = (self.timers).send((Instant::now() + self.round_trip / 2, waiter));
        timer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_directions_are_delayed_and_a_close_follows_the_bytes() {
        let round_trip = Duration::from_millis(40);
        let (stream, mut node) = tokio::io::duplex(64);
        let mut peer = StreamDelay::start(round_trip).unwrap().wrap_stream(stream);
        peer.write_u8(1).await.unwrap();
        assert_eq!(node.read_u8().await.unwrap(), 1);

        let start = Instant::now();
        peer.write_u8(2).await.unwrap();
        assert_eq!(node.read_u8().await.unwrap(), 2);
        assert!(start.elapsed() >= round_trip / 2);
        let expected: Vec<u8> = (0..=255).collect();
        node.write_all(&expected).await.unwrap();
        drop(node);
        let mut received = Vec::new();
        peer.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, expected);
        assert!(start.elapsed() >= round_trip);
    }
}
