//! One half of the journal: a database that commits only append to, until it is emptied.
//!
//! Its write-ahead log is checkpointed only once it is empty, so a row is written to the disk once.
//! See `journal/bytes-written.md`.

use std::collections::{BTreeSet, HashMap};
use std::mem;
use std::ops::Range;
use std::path::Path;

use crate::batch::{Batch, HistoryOperation, RecordChange, RecordWrite, Table};
use crate::database::Database;
use crate::error::{Result, StorageError, WithPath};
use crate::journal::{JOURNAL_SCHEMA, JournalRow, Overlay};

/// A commit logs two or three pages besides its data, so they are small.
const LAYOUT: &str = "
    PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 1024; PRAGMA wal_autocheckpoint = 0;
    PRAGMA secure_delete = OFF;";

/// The log's file keeps its size, because a sync is faster after an overwrite than after an append.
const LIMITS: &str = "PRAGMA journal_size_limit = 134217728; PRAGMA cache_size = -256;";

/// A larger commit is split into rows, and counts as several, because writing a row copies it
/// three times in memory.
const ROW_VALUE_BYTES: usize = 64 << 10;

/// A row counts as at least this size, which bounds the number of rows.
const MIN_ROW_BYTES: usize = 1024;

pub(crate) struct Segment {
    database: Database,
    /// The commit counts of the rows. If there is none, the start is that of the next row.
    pub rows: Range<i64>,
    pub size_bytes: usize,
    /// For each key, the row of its newest write in this segment.
    newest_rows: HashMap<Box<[u8]>, i64>,
    /// The newest writes from [`Self::load_rows`] until the first scan or change. A start would
    /// otherwise read the rows twice.
    loaded_writes: Option<Overlay>,
    /// Whether a commit or a retirement has started and not finished.
    is_changing: bool,
}

impl Segment {
    pub fn open(path: &Path) -> Result<Self> {
        let database = Database::open(path, LAYOUT, JOURNAL_SCHEMA)?;
        (database.connection.execute_batch(LIMITS)).with_path(path)?;
        Self::new(database)
    }

    /// Reads the range of the rows of `database`, but not their content.
    pub fn new(database: Database) -> Result<Self> {
        Ok(Self {
            rows: database.read_journal_range()?,
            database,
            size_bytes: 0,
            newest_rows: HashMap::new(),
            loaded_writes: None,
            is_changing: false,
        })
    }

    /// Indexes the rows, and returns their history operations.
    pub fn load_rows(&mut self) -> Result<Vec<HistoryOperation>> {
        let (mut all_operations, mut overlay) = (Vec::new(), Overlay::default());
        for commit_count in self.rows.clone() {
            let (row_bytes, (operations, writes)) = self.database.read_journal_row(commit_count)?;
            self.register_row(commit_count, row_bytes, &writes);
            overlay.add_writes(writes);
            all_operations.extend(operations);
        }
        self.loaded_writes = Some(overlay);
        Ok(all_operations)
    }

    /// Returns the number of commits up to the end of this segment.
    pub fn get_commit_count(&self) -> i64 {
        self.rows.end - 1
    }

    /// Fails if a change has failed, after which the fields do not describe the disk.
    pub fn check_intact(&self) -> Result<()> {
        if self.is_changing {
            let path = self.database.path.display();
            return Err(StorageError::Poisoned(format!("a change of {path} failed")));
        }
        Ok(())
    }

    /// Durably appends `batch`, and returns its history operations.
    pub fn commit_batch(&mut self, batch: Batch) -> Result<Vec<HistoryOperation>> {
        self.is_changing = true;
        self.loaded_writes = None;
        self.database.execute("BEGIN", [])?;
        let (mut writes, mut value_bytes) = (Vec::new(), 0);
        for write in batch.record_writes.into_iter().flatten() {
            value_bytes += write.get_value().map_or(0, <[u8]>::len);
            writes.push(write);
            if value_bytes >= ROW_VALUE_BYTES {
                self.append_row(&[], mem::take(&mut writes))?;
                value_bytes = 0;
            }
        }
        self.append_row(&batch.history_operations, writes)?;
        self.database.execute("COMMIT", [])?;
        self.is_changing = false;
        Ok(batch.history_operations)
    }

    /// Returns the newest write of `key`, if this segment has one; `Some(None)` for a deletion.
    pub fn read_record(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>> {
        let Some(commit_count) = self.newest_rows.get(key) else {
            return Ok(None);
        };
        let (_, writes) = self.read_row(*commit_count)?;
        match writes.into_iter().rfind(|write| write.key == key) {
            Some(write) => Ok(Some(write.get_value().map(Vec::from))),
            None => {
                let detail = format!("journal row {commit_count} lacks the key {key:02x?}");
                Err(StorageError::new_corrupt(&self.database.path, detail))
            }
        }
    }

    /// Adds the newest write of each key of `table` to `overlay`.
    pub fn read_newest_writes(&mut self, table: Table, overlay: &mut Overlay) -> Result<()> {
        if let Some(Overlay(mut writes)) = self.loaded_writes.take() {
            writes.retain(|key, _| key.first() == Some(&table.0));
            overlay.0.append(&mut writes);
            return Ok(());
        }
        for commit_count in BTreeSet::from_iter(self.newest_rows.values()) {
            let (_, writes) = self.read_row(*commit_count)?;
            overlay.add_writes(writes.into_iter().filter(|write| {
                write.key.first() == Some(&table.0)
                    && self.newest_rows.get(&write.key[..]) == Some(commit_count)
            }));
        }
        Ok(())
    }

    pub fn read_row(&self, commit_count: i64) -> Result<JournalRow> {
        Ok(self.database.read_journal_row(commit_count)?.1)
    }

    /// Forgets the writes to the keys that `successor` has written again.
    pub fn drop_superseded_writes(&mut self, successor: &Self) {
        (self.newest_rows).retain(|key, _| !successor.newest_rows.contains_key(key));
    }

    /// Reads a row with only those writes that are the newest of their keys, and forgets them.
    /// [`Self::clear_rows`] must follow.
    pub fn take_newest_writes(&mut self, commit_count: i64) -> Result<JournalRow> {
        self.is_changing = true;
        let (operations, writes) = self.read_row(commit_count)?;
        let is_newest = |write: &RecordWrite| {
            self.newest_rows.get(&write.key[..]) == Some(&commit_count)
                && self.newest_rows.remove(&write.key[..]).is_some()
        };
        let newest = writes.into_iter().rev().filter(is_newest).collect();
        Ok((operations, newest))
    }

    /// Deletes all rows, and restarts the log.
    pub fn clear_rows(&mut self) -> Result<()> {
        self.loaded_writes = None;
        if self.rows.is_empty() {
            return Ok(());
        }
        // A checkpoint skips the pages that `VACUUM` has cut off. The write after it syncs the
        // log's new header, which would otherwise delay a commit.
        let sql = "DELETE FROM journal; VACUUM; PRAGMA wal_checkpoint(RESTART);
                   PRAGMA user_version = 0;";
        (self.database.connection.execute_batch(sql)).with_path(&self.database.path)?;
        self.rows.start = self.rows.end;
        self.size_bytes = 0;
        self.is_changing = false;
        self.newest_rows = HashMap::new();
        Ok(())
    }

    /// See [`Database::erase_deleted_rows`].
    pub fn erase_deleted_rows(&self) -> Result<()> {
        self.database.erase_deleted_rows()
    }

    fn append_row(
        &mut self,
        operations: &[HistoryOperation],
        writes: Vec<RecordWrite>,
    ) -> Result<()> {
        let commit_count = self.rows.end;
        let row_bytes = (self.database).insert_journal_row(commit_count, operations, &writes)?;
        self.rows.end += 1;
        self.register_row(commit_count, row_bytes, &writes);
        Ok(())
    }

    fn register_row(&mut self, commit_count: i64, row_bytes: usize, writes: &[RecordWrite]) {
        self.size_bytes += row_bytes.max(MIN_ROW_BYTES);
        let entries = writes.iter().map(|write| write.key[..].into());
        (self.newest_rows).extend(entries.map(|key| (key, commit_count)));
    }
}

impl RecordWrite {
    /// Returns `None` for a deletion. A segment has no [`RecordChange::Stored`].
    pub fn get_value(&self) -> Option<&[u8]> {
        match &self.change {
            RecordChange::Put(value) => Some(value),
            RecordChange::Delete | RecordChange::Stored => None,
        }
    }
}
