//! The standby's side of the stream of the client's log. It keeps that log on its disk and, decoded, in
//! memory, so that a takeover is a restart without the load.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use lnquorum_protocol::Slot;
use lnquorum_transport::Connection;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::message::{
    RecordVersions, StepMessage, StreamedPoint, receive_stream_message, send_stream_message,
};
use crate::links::tls::LOG_DIRECTORY;
use crate::log::queue::Record;
use crate::{HostLink, LogError, LogKey, LogWrite, StepLog, StoreLog, StreamKind};

/// The least time between two commits. A takeover first commits what has arrived since the last.
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
const REDIAL_DELAY: Duration = Duration::from_millis(100);

/// A standby's copy of the active client's log. Clones share it.
#[derive(Clone)]
pub struct StepFollower {
    shared: Arc<Shared>,
    _writer: Arc<AbortOnDropHandle<()>>,
}

/// What a client needs to start from a [`StepFollower`]; see [`crate::ClientOptions::start_warm`].
#[derive(Clone)]
pub struct WarmStart {
    pub(crate) log: Arc<dyn StepLog>,
    pub(crate) records: Vec<Record>,
    pub(crate) points: Vec<StreamedPoint>,
}

struct Shared {
    log: Arc<dyn StepLog>,
    /// Whether decoding runs on the blocking pool. A simulation has one thread.
    is_offloading: bool,
    /// What the log has. Its lock is held during a commit.
    records: tokio::sync::Mutex<BTreeMap<LogKey, Record>>,
    /// Set once a client may write the log, which a late message must then not touch.
    is_finished: AtomicBool,
    unwritten: Mutex<BTreeMap<LogKey, Option<Vec<u8>>>>,
    write_queued: Notify,
    points: Mutex<BTreeMap<Slot, Vec<StreamedPoint>>>,
    is_attached: watch::Sender<bool>,
    failure: SetOnce<LogError>,
}

impl StepFollower {
    /// Opens and loads the log in the node's `data_directory`.
    pub async fn open(data_directory: &Path) -> Result<Self, LogError> {
        let log = StoreLog::open(data_directory.join(LOG_DIRECTORY)).await?;
        Self::load(Arc::new(log), true).await
    }

    /// Loads `log`. Without `is_offloading`, all work runs on the caller's runtime.
    pub async fn load(log: Arc<dyn StepLog>, is_offloading: bool) -> Result<Self, LogError> {
        let shared = Arc::new(Shared {
            log,
            is_offloading,
            records: tokio::sync::Mutex::default(),
            is_finished: AtomicBool::new(false),
            unwritten: Mutex::default(),
            write_queued: Notify::new(),
            points: Mutex::default(),
            is_attached: watch::Sender::new(false),
            failure: SetOnce::new(),
        });
        let mut chunks = shared.log.load();
        while let Some(values) = chunks.try_next().await? {
            let records = shared.decode_records(values).await?.into_iter();
            (shared.records.lock().await).extend(records.map(|record| (record.get_key(), record)));
        }
        drop(chunks);
        let writer = shared.clone();
        let writer = tokio::spawn(async move {
            loop {
                writer.write_queued.notified().await;
                writer.commit_writes().await.ok();
                sleep(COMMIT_INTERVAL).await;
            }
        });
        Ok(Self {
            shared,
            _writer: Arc::new(AbortOnDropHandle::new(writer)),
        })
    }

    /// Follows the active process on `link`, and dials again whenever the connection ends.
    pub async fn follow_streams(self, link: HostLink) {
        loop {
            let error = self.follow_stream(&link).await;
            tracing::debug!("the stream of steps has ended: {error}");
            sleep(REDIAL_DELAY).await;
        }
    }

    async fn follow_stream(&self, link: &HostLink) -> io::Error {
        let _guard = scopeguard::guard((), |()| {
            self.shared.is_attached.send_replace(false);
        });
        let connection = match link.dial_stream(StreamKind::Steps).await {
            Ok(connection) => connection,
            Err(error) => return io::Error::other(error),
        };
        let Err(error) = self.receive_messages(connection).await;
        error
    }

    /// Returns a receiver of whether the active process's steps wait for this standby, as far as it knows.
    pub fn subscribe_attachment(&self) -> watch::Receiver<bool> {
        self.shared.is_attached.subscribe()
    }

    /// Returns the metadata of each slot's last step.
    pub async fn list_step_metadata(&self) -> Result<Vec<Vec<u8>>, LogError> {
        self.flush_writes().await?;
        let records = self.shared.records.lock().await;
        Ok((records.values().filter_map(Record::get_step_metadata))
            .map(<[u8]>::to_vec)
            .collect())
    }

    /// Waits until a write has failed, after which the process must exit.
    pub async fn wait_for_failure(&self) -> LogError {
        self.shared.failure.wait().await.clone()
    }

    /// Makes all that has arrived durable, and hands the log over.
    pub async fn finish(self) -> Result<WarmStart, LogError> {
        self.flush_writes().await?;
        self.shared.is_finished.store(true, Ordering::SeqCst);
        let records = std::mem::take(&mut *self.shared.records.lock().await);
        let points = std::mem::take(&mut *self.shared.points.lock());
        Ok(WarmStart {
            log: self.shared.log.clone(),
            records: records.into_values().collect(),
            points: points.into_values().flatten().collect(),
        })
    }

    /// A cancelled commit would leave the records in memory behind the log, so it has its own task.
    async fn flush_writes(&self) -> Result<(), LogError> {
        let shared = self.shared.clone();
        let task = tokio::spawn(async move { shared.commit_writes().await });
        task.await.map_err(|error| LogError(error.to_string()))?
    }

    async fn receive_messages(
        &self,
        mut connection: Connection,
    ) -> io::Result<std::convert::Infallible> {
        let shared = &self.shared;
        self.flush_writes().await.map_err(io::Error::other)?;
        let versions: RecordVersions = (shared.records.lock().await.iter())
            .map(|(key, record)| (*key, record.compute_version()))
            .collect();
        send_stream_message(&connection.sender, &versions).await?;
        let mut silence = connection.receiver.subscribe_silence();
        let (message_count, mut counts) = watch::channel(0u64);
        let apply_messages = async {
            loop {
                shared.apply_message(receive_stream_message(&mut connection.receiver).await?);
                message_count.send_modify(|count| *count += 1);
            }
        };
        // It runs whenever the messages pause or yield, so one acknowledgment covers many.
        let send_acknowledgments = async {
            loop {
                counts.changed().await.map_err(io::Error::other)?;
                let count = *counts.borrow_and_update();
                send_stream_message(&connection.sender, &count).await?;
            }
        };
        tokio::select! {
            biased;
            result = send_acknowledgments => result,
            result = apply_messages => result,
            _ = silence.wait_for(|is_silent| *is_silent) => Err(io::Error::other("the active process is silent")),
        }
    }
}

impl Shared {
    fn apply_message(&self, message: StepMessage) {
        match message {
            StepMessage::Write((key, value)) => {
                self.unwritten.lock().insert(key, value);
                self.write_queued.notify_one();
            }
            StepMessage::Point(point) => {
                let mut points = self.points.lock();
                let queue = points.entry(point.slot).or_default();
                queue.retain(|known| {
                    known.number >= point.first_number && known.number != point.number
                });
                queue.push(point);
            }
            StepMessage::SetAttached(is_attached) => {
                self.is_attached.send_replace(is_attached);
            }
        }
    }

    async fn commit_writes(&self) -> Result<(), LogError> {
        let mut records = self.records.lock().await;
        if let Some(error) = self.failure.get() {
            return Err(error.clone());
        }
        let writes: Vec<LogWrite> = std::mem::take(&mut *self.unwritten.lock())
            .into_iter()
            .collect();
        if writes.is_empty() || self.is_finished.load(Ordering::SeqCst) {
            return Ok(());
        }
        let commit = async {
            // A value that does not decode must not reach the disk, where it would stop every start.
            let values = writes.iter().filter_map(|(_, value)| value.clone());
            let decoded = self.decode_records(values.collect()).await?;
            for (key, _) in &writes {
                records.remove(key);
            }
            records.extend(decoded.into_iter().map(|record| (record.get_key(), record)));
            self.log.commit(writes).await
        };
        (commit.await).inspect_err(|error| drop(self.failure.set(error.clone())))
    }

    async fn decode_records(&self, values: Vec<Vec<u8>>) -> Result<Vec<Record>, LogError> {
        if !self.is_offloading {
            return values.iter().map(|value| Record::decode(value)).collect();
        }
        let decode = move || {
            (values.par_iter().with_min_len(64))
                .map(|value| Record::decode(value))
                .collect()
        };
        (tokio::task::spawn_blocking(decode).await).map_err(|error| LogError(error.to_string()))?
    }
}
