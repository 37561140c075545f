//! The append-only logs of fixed-size records in which the node keeps its invoices and payments.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// Durable bytes that only grow.
pub trait AppendLog: Send + Sync {
    /// Returns the whole content. It may block, and is called only at a start.
    fn read_content(&self) -> io::Result<Vec<u8>>;

    /// Returns once `bytes` are durable. A crash may keep a prefix of whole records.
    fn append_bytes(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>>;
}

/// An [`AppendLog`] in memory, for simulations.
#[derive(Default)]
pub struct MemoryAppendLog(Mutex<Vec<u8>>);

pub(crate) struct FileLog(Arc<Mutex<File>>);

impl AppendLog for MemoryAppendLog {
    fn read_content(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append_bytes(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        self.0.lock().extend(bytes);
        Box::pin(async { Ok(()) })
    }
}

impl FileLog {
    /// Opens or creates file `name` in `directory`, and drops a torn last record.
    pub fn open(directory: &Path, name: &str, record_size: u64) -> io::Result<Arc<Self>> {
        let file = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(directory.join(name))?;
        let size = file.metadata()?.len();
        file.set_len(size - size % record_size)?;
        File::open(directory)?.sync_all()?;
        Ok(Arc::new(Self(Arc::new(Mutex::new(file)))))
    }
}

impl AppendLog for FileLog {
    fn read_content(&self) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (self.0.lock(), Vec::new());
        file.rewind()?;
        file.read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn append_bytes(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        let file = self.0.clone();
        let task = tokio::task::spawn_blocking(move || {
            let mut file = file.lock();
            let size = file.metadata()?.len();
            let result = file.write_all(&bytes).and_then(|()| file.sync_data());
            result.or_else(|error| file.set_len(size).and(Err(error)))
        });
        Box::pin(async { task.await? })
    }
}

pub(crate) fn read_records<T: BorshDeserialize>(log: &dyn AppendLog) -> io::Result<Vec<T>> {
    let content = log.read_content()?;
    let (mut remainder, mut records) = (content.as_slice(), Vec::new());
    while !remainder.is_empty() {
        records.push(T::deserialize(&mut remainder)?);
    }
    Ok(records)
}

pub(crate) async fn append_records<T: BorshSerialize>(
    log: &dyn AppendLog,
    records: &[T],
) -> io::Result<()> {
    let mut bytes = Vec::new();
    for record in records {
        record.serialize(&mut bytes)?;
    }
    log.append_bytes(bytes).await
}
