//! The database on the commit path: a table of records, and a journal of recent commits.
//!
//! A write to the table logs a whole page, while consecutive journal rows share theirs. So a small
//! record goes only to the journal, and moves to the table when its row is the oldest, unless it
//! was overwritten or deleted by then. See `journal/voter-overhead.md`.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OptionalExtension, Params};

use crate::batch::{Batch, HistoryOperation, RecordChange, RecordWrite, Table, encode_key};
use crate::checkpointer::Checkpointer;
use crate::database::{
    compute_checksum, decode_row, encode_row, open_database, open_read_only_database,
};
use crate::directory::prefetch_file;
use crate::error::{Result, StorageError, WithPath};

/// A typical channel record fits one 8 KiB page, so an overwrite logs one page. A commit
/// checkpoints the log itself only if the [`Checkpointer`] does not keep up.
pub(crate) const LAYOUT: &str = "PRAGMA page_size = 8192; PRAGMA wal_autocheckpoint = 8192;";
const PAGE_BYTES: usize = 8192;

/// A checkpoint is due after about this much of the log. A larger one would occupy the disk for
/// longer than a few commits.
const CHECKPOINT_BYTES: usize = 1 << 20;

/// The pages that a commit logs besides its data: the header, the free list and the journal's tree.
const COMMIT_OVERHEAD_BYTES: usize = 3 * PAGE_BYTES;

/// Every commit adds a journal row and the newest row is never deleted, so its key serves as the
/// commit count. The column `operations` holds a [`JournalRow`].
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS records (
        key BLOB PRIMARY KEY NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS journal (commit_count INTEGER PRIMARY KEY, operations BLOB NOT NULL);";

/// A larger value fills most of a page, so the journal would only write it twice.
const MAX_JOURNALED_VALUE_BYTES: usize = 4096;

/// Beyond this size, commits retire the journal's oldest rows. A voter deletes a step's record
/// well within it, so that record never reaches the table.
const JOURNAL_BYTES: usize = 16 << 20;

/// A larger commit is split into rows, and counts as several, because writing a row copies it
/// three times in memory.
const ROW_VALUE_BYTES: usize = 64 << 10;

/// A row counts as at least this size, which bounds the number of rows.
const MIN_ROW_BYTES: usize = 1024;

/// A commit that retires rows takes this much, and twice the size of its own. Less would
/// rewrite the journal's first page more often, and more would delay the commit.
const RETIRED_BYTES: usize = 128 << 10;

const SCAN_PAGE_ROW_COUNT: i64 = 32;

/// One commit. A row of format 1 has only the first field.
type JournalRow = (Vec<HistoryOperation>, Vec<RecordWrite>);

/// After a failure the transaction stays open; the poisoned store never uses it again.
pub(crate) struct RecordDatabase {
    connection: Connection,
    path: PathBuf,
    commit_count: i64,
    /// The size of each journal row, up to row `commit_count`.
    row_sizes: VecDeque<usize>,
    journal_bytes: usize,
    /// An estimate of the log's growth since the last checkpoint was due.
    logged_bytes: usize,
    /// For each key whose newest write is not in the table, the row of that write.
    unapplied_rows: HashMap<Box<[u8]>, i64>,
}

impl RecordDatabase {
    /// Opens the database, which must hold at least `watermark` commits. Also returns the
    /// journal's operations, some of which may be applied already.
    pub fn open(directory: &Path, watermark: i64) -> Result<(Self, Vec<HistoryOperation>)> {
        Self::load(directory, watermark, |path| {
            open_database(path, LAYOUT, SCHEMA)
        })
    }

    /// Like [`Self::open`], without a write. Reads need [`Self::take_unapplied_writes`] first.
    pub fn open_read_only(directory: &Path, watermark: i64) -> Result<Self> {
        Ok(Self::load(directory, watermark, open_read_only_database)?.0)
    }

    /// Returns the journal's writes that the table lacks, oldest first, instead of applying them.
    pub fn take_unapplied_writes(&mut self) -> Result<Vec<RecordWrite>> {
        let (unapplied_rows, mut writes) = (mem::take(&mut self.unapplied_rows), Vec::new());
        for row in BTreeSet::from_iter(unapplied_rows.values()) {
            let (_, (_, row_writes)) = self.read_row(*row)?;
            let is_newest = |write: &RecordWrite| unapplied_rows.get(&write.key[..]) == Some(row);
            writes.extend(row_writes.into_iter().filter(is_newest));
        }
        Ok(writes)
    }

    fn load(
        directory: &Path,
        watermark: i64,
        connect: fn(&Path) -> Result<Connection>,
    ) -> Result<(Self, Vec<HistoryOperation>)> {
        let path = directory.join("records.db");
        prefetch_file(&path);
        let mut database = Self {
            connection: connect(&path)?,
            path,
            commit_count: 0,
            row_sizes: VecDeque::new(),
            journal_bytes: 0,
            logged_bytes: 0,
            unapplied_rows: HashMap::new(),
        };
        let integrity: String = database
            .connection
            .query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))
            .with_path(&database.path)?;
        if integrity != "ok" {
            return Err(StorageError::new_corrupt(&database.path, integrity));
        }
        let operations = database.load_journal()?;
        if database.commit_count < watermark {
            let detail = format!(
                "it holds {} commits, but {watermark} were synced",
                database.commit_count
            );
            return Err(StorageError::new_corrupt(&database.path, detail));
        }
        Ok((database, operations))
    }

    pub fn open_checkpointer(&self) -> Result<Checkpointer> {
        Checkpointer::open(&self.path)
    }

    /// Tells whether a checkpoint has become due since the last call that returned `true`.
    pub fn take_checkpoint_due(&mut self) -> bool {
        let is_due = self.logged_bytes >= CHECKPOINT_BYTES;
        if is_due {
            self.logged_bytes = 0;
        }
        is_due
    }

    pub fn get_commit_count(&self) -> i64 {
        self.commit_count
    }

    /// Durably writes `batch`, and returns its history operations. The history has applied the
    /// commits up to `applied_count`.
    pub fn commit_batch(
        &mut self,
        batch: Batch,
        applied_count: i64,
    ) -> Result<Vec<HistoryOperation>> {
        let journal_bytes = self.journal_bytes;
        self.execute("BEGIN", [])?;
        let (mut writes, mut value_bytes) = (Vec::new(), 0);
        for mut write in batch.record_writes.into_iter().flatten() {
            match &write.change {
                RecordChange::Put(value) if value.len() > MAX_JOURNALED_VALUE_BYTES => {
                    self.logged_bytes += value.len().max(PAGE_BYTES);
                    self.apply_write(&write)?;
                    write.change = RecordChange::Stored;
                }
                RecordChange::Put(value) => value_bytes += value.len(),
                _ => {}
            }
            writes.push(write);
            if value_bytes >= ROW_VALUE_BYTES {
                self.append_row(&[], mem::take(&mut writes))?;
                value_bytes = 0;
            }
        }
        self.append_row(&batch.history_operations, writes)?;
        let added_bytes = self.journal_bytes - journal_bytes;
        self.logged_bytes += added_bytes + COMMIT_OVERHEAD_BYTES;
        if self.journal_bytes > JOURNAL_BYTES {
            self.retire_rows(RETIRED_BYTES + 2 * added_bytes, applied_count)?;
        }
        self.execute("COMMIT", [])?;
        Ok(batch.history_operations)
    }

    /// Empties the journal, all of whose operations the history must have applied.
    pub fn clear_journal(&mut self) -> Result<()> {
        if self.commit_count == 0 {
            return Ok(());
        }
        self.apply_journal()?;
        self.execute("BEGIN", [])?;
        self.execute("DELETE FROM journal", [])?;
        self.row_sizes.clear();
        self.journal_bytes = 0;
        self.commit_count -= 1;
        self.append_row(&[], Vec::new())?;
        self.execute("COMMIT", [])
    }

    /// Shrinks the file if most of it is free pages.
    pub fn compact_file(&self) -> Result<()> {
        let compact = || {
            let is_mostly_free = self.connection.query_row(
                "SELECT 2 * freelist_count > page_count
                 FROM pragma_freelist_count, pragma_page_count",
                [],
                |row| row.get(0),
            )?;
            if is_mostly_free {
                self.connection.execute_batch("VACUUM")?;
            }
            Ok::<_, rusqlite::Error>(())
        };
        compact().with_path(&self.path)
    }

    pub fn read_record(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.apply_journal()?;
        let row: Option<(i64, Vec<u8>)> = self
            .connection
            .prepare_cached("SELECT checksum, value FROM records WHERE key = ?1")
            .and_then(|mut select| select.query_row([key], |row| row.try_into()).optional())
            .with_path(&self.path)?;
        row.map(|(checksum, value)| self.verify_record(key, checksum, value))
            .transpose()
    }

    /// Returns the first few records of `table` from `first_key` on. Keys include the prefix.
    pub fn read_records(
        &mut self,
        table: Table,
        first_key: &[u8],
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        self.apply_journal()?;
        let rows: Vec<(Vec<u8>, i64, Vec<u8>)> = self
            .connection
            .prepare_cached(
                "SELECT key, checksum, value FROM records WHERE key >= ?1 ORDER BY key LIMIT ?2",
            )
            .and_then(|mut select| {
                select
                    .query_map((first_key, SCAN_PAGE_ROW_COUNT), |row| row.try_into())?
                    .collect()
            })
            .with_path(&self.path)?;
        rows.into_iter()
            .take_while(|(key, ..)| key.first() == Some(&table.0))
            .map(|(key, checksum, value)| {
                let value = self.verify_record(&key, checksum, value)?;
                Ok((key, value))
            })
            .collect()
    }

    fn verify_record(&self, key: &[u8], checksum: i64, value: Vec<u8>) -> Result<Vec<u8>> {
        if checksum != widen_checksum(key, &value) {
            let detail = format!("checksum mismatch in the record with table and key {key:02x?}");
            return Err(StorageError::new_corrupt(&self.path, detail));
        }
        Ok(value)
    }

    fn load_journal(&mut self) -> Result<Vec<HistoryOperation>> {
        let keys: Vec<i64> = self
            .connection
            .prepare("SELECT commit_count FROM journal ORDER BY commit_count")
            .and_then(|mut select| select.query_map([], |row| row.get(0))?.collect())
            .with_path(&self.path)?;
        let mut all_operations = Vec::new();
        for commit_count in keys {
            let (row_bytes, (operations, writes)) = self.read_row(commit_count)?;
            self.register_row(commit_count, row_bytes, writes);
            all_operations.extend(operations);
        }
        Ok(all_operations)
    }

    /// Adds the newest journal row to the description in memory.
    fn register_row(&mut self, commit_count: i64, row_bytes: usize, writes: Vec<RecordWrite>) {
        let row_bytes = row_bytes.max(MIN_ROW_BYTES);
        self.commit_count = commit_count;
        self.row_sizes.push_back(row_bytes);
        self.journal_bytes += row_bytes;
        for RecordWrite { key, change } in writes {
            match change {
                RecordChange::Stored => self.unapplied_rows.remove(&key[..]),
                _ => self.unapplied_rows.insert(key.into(), commit_count),
            };
        }
    }

    /// Applies and deletes about `retired_bytes` of the oldest rows, up to row `applied_count`.
    fn retire_rows(&mut self, retired_bytes: usize, applied_count: i64) -> Result<()> {
        let target_bytes = self.journal_bytes.saturating_sub(retired_bytes);
        let first_row = self.commit_count + 1 - self.row_sizes.len() as i64;
        for commit_count in first_row..=applied_count {
            if self.journal_bytes <= target_bytes {
                break;
            }
            self.apply_row(commit_count)?;
            self.execute(
                "DELETE FROM journal WHERE commit_count = ?1",
                [commit_count],
            )?;
            self.journal_bytes -= self.row_sizes.pop_front().unwrap_or(0);
        }
        Ok(())
    }

    /// Brings the table up to date. The rows stay, and applying them again gives the same table.
    fn apply_journal(&mut self) -> Result<()> {
        if self.unapplied_rows.is_empty() {
            return Ok(());
        }
        let rows: BTreeSet<i64> = self.unapplied_rows.values().copied().collect();
        self.execute("BEGIN", [])?;
        rows.into_iter().try_for_each(|row| self.apply_row(row))?;
        self.unapplied_rows.shrink_to_fit();
        self.execute("COMMIT", [])
    }

    /// Applies those writes of a journal row that are the newest of their keys.
    fn apply_row(&mut self, commit_count: i64) -> Result<()> {
        let (_, (_, writes)) = self.read_row(commit_count)?;
        for write in writes.iter().rev() {
            if self.unapplied_rows.get(&write.key[..]) == Some(&commit_count) {
                self.unapplied_rows.remove(&write.key[..]);
                self.apply_write(write)?;
            }
        }
        Ok(())
    }

    fn apply_write(&self, RecordWrite { key, change }: &RecordWrite) -> Result<()> {
        match change {
            RecordChange::Put(value) => self.execute(
                "INSERT INTO records VALUES (?1, ?2, ?3)
                 ON CONFLICT (key) DO UPDATE SET checksum = ?2, value = ?3",
                (key, widen_checksum(key, value), value),
            ),
            RecordChange::Delete => self.execute("DELETE FROM records WHERE key = ?1", [key]),
            RecordChange::Stored => Ok(()),
        }
    }

    fn append_row(
        &mut self,
        operations: &[HistoryOperation],
        writes: Vec<RecordWrite>,
    ) -> Result<()> {
        let commit_count = self.commit_count + 1;
        let bytes = encode_row(commit_count, &(operations, &writes)).with_path(&self.path)?;
        self.execute(
            "INSERT INTO journal VALUES (?1, ?2)",
            (commit_count, &bytes),
        )?;
        self.register_row(commit_count, bytes.len(), writes);
        Ok(())
    }

    /// Returns a journal row with its size.
    fn read_row(&self, commit_count: i64) -> Result<(usize, JournalRow)> {
        let decode = |row: &rusqlite::Row| {
            let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
            let decoded = decode_row(commit_count, bytes)
                .or_else(|| Some((decode_row(commit_count, bytes)?, Vec::new())));
            Ok(decoded.map(|decoded| (bytes.len(), decoded)))
        };
        let row = self
            .connection
            .prepare_cached("SELECT operations FROM journal WHERE commit_count = ?1")
            .and_then(|mut select| select.query_row([commit_count], decode).optional())
            .with_path(&self.path)?;
        row.flatten().ok_or_else(|| {
            let detail = format!("checksum mismatch in journal row {commit_count}");
            StorageError::new_corrupt(&self.path, detail)
        })
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection
            .prepare_cached(sql)
            .and_then(|mut statement| statement.execute(parameters))
            .map(drop)
            .with_path(&self.path)
    }
}

/// Calls `visit` with each record of `table`, without the key's prefix. `read_page` returns the
/// records from a key on, like [`RecordDatabase::read_records`].
pub(crate) fn scan_pages<E: From<StorageError>>(
    table: Table,
    read_page: impl Fn(&[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut first_key = encode_key(table, &[]);
    loop {
        let page = read_page(&first_key)?;
        let Some((last_key, _)) = page.last() else {
            return Ok(());
        };
        first_key = [last_key, &[0][..]].concat();
        for (key, value) in &page {
            visit(&key[1..], value)?;
        }
    }
}

/// Returns the record's checksum with bit 32 set. That fixes the width of the stored integer, so
/// SQLite overwrites a value of unchanged length in place.
fn widen_checksum(key: &[u8], value: &[u8]) -> i64 {
    i64::from(compute_checksum(key, value)) | 1 << 32
}
