//! Reading the records of a stopped store without changing any of its files.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::batch::{Batch, Table, encode_key};
use crate::database::Database;
use crate::directory::{DirectoryLock, Watermark, lock_directory_for_reading};
use crate::error::{Result, StorageError};
use crate::journal::Overlay;
use crate::records::{list_segment_paths, order_segments};
use crate::segment::Segment;
use crate::table::{RecordTable, scan_pages};
use crate::value_log::ValueIndex;

/// The records of a data directory of any supported format, also after a crash. It keeps a
/// [`Store`](crate::Store) from opening the directory.
pub struct RecordReader {
    database: Mutex<RecordTable>,
    /// That of `database`, for concurrent reads.
    value_index: Option<Arc<ValueIndex>>,
    /// The writes that the table lacks.
    overlay: Overlay,
    _lock: DirectoryLock,
}

impl RecordReader {
    /// Opens the existing `directory`, and checks its integrity.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        let lock = lock_directory_for_reading(directory)?;
        let synced_count = Watermark::read_commit_count(directory)?;
        let table = RecordTable::open_read_only(directory)?;
        let mut segments = Vec::new();
        // Formats 1 and 2 have no segments.
        for path in list_segment_paths(directory) {
            if path.exists() {
                segments.push(Segment::new(Database::open_read_only(&path)?)?);
            }
        }
        order_segments(directory, &table, &mut segments, synced_count)?;
        let (_, mut overlay) = table.read_journal()?;
        for segment in segments {
            for commit_count in segment.rows.start.max(table.retired_count + 1)..segment.rows.end {
                overlay.add_writes(segment.read_row(commit_count)?.1);
            }
        }
        Ok(Self {
            value_index: table.get_value_index(),
            database: Mutex::new(table),
            overlay,
            _lock: lock,
        })
    }

    /// Makes later reads see the record writes of `batch`, which stay in memory.
    pub fn overlay_batch(&mut self, batch: Batch) {
        self.overlay
            .add_writes(batch.record_writes.into_iter().flatten());
    }

    /// Reads one record.
    pub fn get(&self, table: Table, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        let key = encode_key(table, key.as_ref());
        match self.overlay.0.get(&key) {
            Some(value) => Ok(value.clone()),
            None => match &self.value_index {
                Some(index) => index.read_record(&key),
                None => self.database.lock().read_record(&key),
            },
        }
    }

    /// Lists the keys of `table` in order. In a log-structured store, it reads and checks no value.
    pub fn list_keys(&self, table: Table) -> Result<Vec<Vec<u8>>> {
        let Some(index) = &self.value_index else {
            let mut keys = Vec::new();
            self.scan(table, |key, _| {
                keys.push(key.to_vec());
                Ok::<_, StorageError>(())
            })?;
            return Ok(keys);
        };
        let mut keys = index.list_keys(table);
        for (key, value) in (self.overlay.0.iter()).filter(|(key, _)| key.first() == Some(&table.0))
        {
            match value {
                Some(_) => keys.insert(key.clone()),
                None => keys.remove(key),
            };
        }
        Ok(keys.into_iter().map(|key| key[1..].to_vec()).collect())
    }

    /// Calls `visit` with the key and value of each record of `table`, in key order.
    pub fn scan<E: From<StorageError>>(
        &self,
        table: Table,
        visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let read_page = |first_key: &[u8]| self.database.lock().read_records(table, first_key);
        let writes = (self.overlay.0.iter()).filter(|(key, _)| key.first() == Some(&table.0));
        let writes = writes.map(|(key, value)| (key, value.as_ref()));
        scan_pages(table, &[], read_page, writes, visit)
    }
}
