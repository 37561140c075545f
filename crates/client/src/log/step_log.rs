//! The store behind the node's log, and an implementation in memory.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;

/// A record's kind, then its slot in big-endian order.
pub type LogKey = [u8; 5];

/// A key with its new value; `None` deletes it.
pub type LogWrite = (LogKey, Option<Vec<u8>>);

/// A failure of the log, after which no write is attempted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the step log failed: {0}")]
pub struct LogError(pub String);

/// A durable key-value store.
pub trait StepLog: Send + Sync {
    /// Yields all values in key order, in chunks, so that decoding overlaps with reading.
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>>;

    /// Applies `writes` in order and atomically, and returns once they are durable.
    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>>;
}

/// A [`StepLog`] in memory, for simulations.
#[derive(Default)]
pub struct MemoryLog(Mutex<BTreeMap<LogKey, Vec<u8>>>);

impl MemoryLog {
    /// Returns an independent copy, like a backup.
    pub fn take_snapshot(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl StepLog for MemoryLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        Box::pin(stream::iter([Ok(self
            .0
            .lock()
            .values()
            .cloned()
            .collect())]))
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        let mut records = self.0.lock();
        for (key, value) in writes {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
        Box::pin(async { Ok(()) })
    }
}
