//! Reading the records of a stopped store without changing any of its files.

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;

use crate::batch::{Batch, RecordChange, RecordWrite, Table, encode_key};
use crate::directory::{DirectoryLock, Watermark, lock_directory_for_reading};
use crate::error::{Result, StorageError};
use crate::records::RecordDatabase;

/// The records of a data directory of any supported format, also after a crash. It keeps a
/// [`Store`](crate::Store) from opening the directory.
pub struct RecordReader {
    database: Mutex<RecordDatabase>,
    /// The writes that the table lacks, by key with its prefix; `None` for a deletion.
    overlay: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    _lock: DirectoryLock,
}

impl RecordReader {
    /// Opens the existing `directory`, and checks its integrity.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        let lock = lock_directory_for_reading(directory)?;
        let synced_count = Watermark::read_commit_count(directory)?;
        let mut database = RecordDatabase::open_read_only(directory, synced_count)?;
        let writes = database.take_unapplied_writes()?;
        let mut reader = Self {
            database: Mutex::new(database),
            overlay: BTreeMap::new(),
            _lock: lock,
        };
        reader.overlay_writes(writes);
        Ok(reader)
    }

    /// Makes later reads see the record writes of `batch`, which stay in memory.
    pub fn overlay_batch(&mut self, batch: Batch) {
        self.overlay_writes(batch.record_writes.into_iter().flatten());
    }

    /// Reads one record.
    pub fn get(&self, table: Table, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        let key = encode_key(table, key.as_ref());
        match self.overlay.get(&key) {
            Some(value) => Ok(value.clone()),
            None => self.database.lock().read_record(&key),
        }
    }

    /// Calls `visit` with the key and value of each record of `table`, in no particular order.
    pub fn scan<E: From<StorageError>>(
        &self,
        table: Table,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let read_page = |first_key: &[u8]| self.database.lock().read_records(table, first_key);
        crate::records::scan_pages(table, read_page, |key, value| {
            match self.overlay.contains_key(&encode_key(table, key)) {
                true => Ok(()),
                false => visit(key, value),
            }
        })?;
        for (key, value) in &self.overlay {
            if let (Some(key), Some(value)) = (key.strip_prefix(&[table.0]), value) {
                visit(key, value)?;
            }
        }
        Ok(())
    }

    fn overlay_writes(&mut self, writes: impl IntoIterator<Item = RecordWrite>) {
        for RecordWrite { key, change } in writes {
            match change {
                RecordChange::Put(value) => self.overlay.insert(key, Some(value)),
                RecordChange::Delete => self.overlay.insert(key, None),
                RecordChange::Stored => self.overlay.remove(&key),
            };
        }
    }
}
