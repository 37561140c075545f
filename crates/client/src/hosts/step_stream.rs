//! The active side of the stream of the client's log. See "The standby's data" in `docs/failover.md`.
//!
//! Each write of the log is queued for the standby before its sync. A slot's step then waits only until
//! the standby has the slot's previous step, which has had a whole round to arrive.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_transport::{Connection, FrameSender};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::message::{RecordVersions, StepMessage, encode_fragments, receive_stream_message};
use crate::{Client, HostLink, LogWrite, StreamKind};

/// A standby that delays a step for this long is detached.
const DETACH_TIMEOUT: Duration = Duration::from_millis(250);
/// The least time for which it then stays detached, which bounds its share of the steps' time.
const REATTACH_DELAY: Duration = Duration::from_secs(2);
/// The slots whose records a new standby gets in one round trip.
const CATCH_UP_SLOT_COUNT: usize = 256;

/// Numbers the messages of all connections of one process.
#[derive(Default)]
pub(crate) struct StepStream {
    output: Mutex<Output>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Output {
    sender: Option<FrameSender>,
    /// The number of the last message.
    position: u64,
    /// The value of `position` when `sender` was set.
    first_position: u64,
}

#[derive(Default)]
struct Progress {
    acknowledged_position: u64,
    is_attached: bool,
}

impl StepStream {
    /// Queues the message if a standby is connected, and returns the position of the last one. A full queue
    /// ends the connection.
    pub fn send_message(&self, build_message: impl FnOnce() -> StepMessage) -> u64 {
        if self.output.lock().sender.is_none() {
            return 0;
        }
        let frames = encode_fragments(&build_message());
        let mut output = self.output.lock();
        output.position += 1;
        if let Some(sender) = &output.sender
            && !frames.iter().all(|frame| sender.try_send(frame).is_ok())
        {
            sender.close();
        }
        output.position
    }

    pub fn send_write(&self, write: &LogWrite) -> u64 {
        self.send_message(|| StepMessage::Write(write.clone()))
    }

    /// Tells whether a standby is connected that has not got the message at `position`.
    pub fn has_missed(&self, position: u64) -> bool {
        let output = self.output.lock();
        output.sender.is_some() && position <= output.first_position
    }

    /// Waits until the standby has the message at `position`, or is detached.
    pub async fn wait_for_position(&self, position: u64) {
        let is_done = |progress: &Progress| {
            !progress.is_attached || progress.acknowledged_position >= position
        };
        if is_done(&self.progress.borrow()) {
            return;
        }
        let mut progress = self.progress.subscribe();
        let is_late = timeout(DETACH_TIMEOUT, progress.wait_for(is_done))
            .await
            .is_err();
        if is_late && self.set_attached(false) {
            tracing::warn!(
                "the standby is {DETACH_TIMEOUT:?} late, and is detached until it has caught up"
            );
        }
    }

    /// Returns whether that is a change.
    fn set_attached(&self, is_attached: bool) -> bool {
        // The message is queued under the lock, so the standby gets the changes in order.
        self.progress.send_if_modified(|progress| {
            let is_change =
                std::mem::replace(&mut progress.is_attached, is_attached) != is_attached;
            if is_change {
                self.send_message(|| StepMessage::SetAttached(is_attached));
            }
            is_change
        })
    }

    fn get_position(&self) -> u64 {
        self.output.lock().position
    }

    async fn wait_for_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        // `self` owns the sender, so the wait cannot fail.
        self.progress.subscribe().wait_for(is_reached).await.ok();
    }

    async fn wait_for_acknowledgments(&self) {
        let position = self.get_position();
        (self.wait_for_progress(|progress| progress.acknowledged_position >= position)).await;
    }

    /// Attaches the standby whenever it answers in half of [`DETACH_TIMEOUT`].
    async fn keep_attached(&self) {
        loop {
            self.send_message(|| StepMessage::SetAttached(false));
            if timeout(DETACH_TIMEOUT / 2, self.wait_for_acknowledgments())
                .await
                .is_ok()
            {
                self.set_attached(true);
                self.wait_for_progress(|progress| !progress.is_attached)
                    .await;
                sleep(REATTACH_DELAY).await;
            }
            self.wait_for_acknowledgments().await;
        }
    }
}

impl Client {
    /// Streams the log and the prefetched points to each standby that connects on `link`.
    pub fn serve_standby(&self, link: &HostLink) {
        let mut connections = link.accept_streams(StreamKind::Steps);
        self.spawn_io(async move |client| {
            client.wait_until_recovered().await;
            let mut next = connections.recv().await;
            while let Some(connection) = next {
                next = tokio::select! {
                    biased;
                    () = client.wait_until_fenced() => None,
                    // The standby has given up on the current one.
                    next = connections.recv() => next,
                    Err(error) = client.serve_step_stream(connection) => {
                        tracing::info!("the stream of steps to the standby has ended: {error}");
                        connections.recv().await
                    }
                };
            }
        });
    }

    /// Waits until the standby has every logged step, or is detached.
    pub async fn flush_stream(&self) {
        let stream = &self.shared.step_stream;
        stream.wait_for_position(stream.get_position()).await;
    }

    async fn serve_step_stream(&self, mut connection: Connection) -> io::Result<()> {
        let stream = &self.shared.step_stream;
        let versions: RecordVersions = receive_stream_message(&mut connection.receiver).await?;
        // The standby may have been active since this process's last step.
        self.confirm_epoch().await.map_err(io::Error::other)?;
        let first_position = {
            let mut output = stream.output.lock();
            (output.sender, output.first_position) = (Some(connection.sender), output.position);
            output.position
        };
        let _guard = scopeguard::guard((), |()| {
            stream.output.lock().sender = None;
            stream.set_attached(false);
        });
        let acknowledge = |position| {
            (stream.progress).send_modify(|progress| progress.acknowledged_position = position);
        };
        acknowledge(first_position);
        let read_acknowledgments = async {
            loop {
                let message_count: u64 = receive_stream_message(&mut connection.receiver).await?;
                acknowledge(first_position.saturating_add(message_count));
            }
        };
        let send_records = async {
            self.send_missing_records(Arc::new(versions)).await;
            stream.keep_attached().await;
        };
        tokio::select! {
            biased;
            result = read_acknowledgments => result,
            () = send_records => Ok(()),
        }
    }

    /// Sends what differs from `versions`, from memory. Later writes follow through the stream.
    async fn send_missing_records(&self, versions: Arc<RecordVersions>) {
        let mut slots = Vec::from_iter(
            self.shared
                .slots
                .list_entries()
                .into_iter()
                .map(|(slot, _)| slot),
        );
        slots.extend(self.shared.slot_pool.list_slots());
        for chunk in slots.chunks(CATCH_UP_SLOT_COUNT) {
            let (chunk, versions) = (chunk.to_vec(), versions.clone());
            let send = self.compute(chunk.len(), move |client| {
                (chunk.into_iter()).for_each(|slot| client.stream_slot_records(slot, &versions))
            });
            send.await;
            self.shared.step_stream.wait_for_acknowledgments().await;
        }
    }
}
