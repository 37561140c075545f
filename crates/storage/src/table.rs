//! The record database: the records as of the last retired segment, in its B-tree or in a [`ValueLog`].
//!
//! Its `journal` has a row for each retired segment, with the operations that the history had not
//! applied. The newest row is never deleted, so its key is the number of retired commits.

use std::path::Path;
use std::sync::Arc;

use crate::batch::{HistoryOperation, Table, encode_key};
use crate::database::{Database, compute_checksum};
use crate::directory::{prefetch_file, sync_directory};
use crate::error::{Result, StorageError, WithPath};
use crate::journal::{JOURNAL_SCHEMA, Overlay};
use crate::segment::Segment;
use crate::value_log::{ValueIndex, ValueLog, ValueWriter};

pub(crate) const FILE_NAME: &str = "records.db";

/// A typical channel record fits one 8 KiB page. A checkpoint of more than a MiB would occupy the
/// disk for longer than a few commits.
const LAYOUT: &str = "
    PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 8192; PRAGMA wal_autocheckpoint = 128;";

const RECORD_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS records (
        key BLOB PRIMARY KEY NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL);";

/// A segment is retired in transactions of about this many values, for the same reason.
const TRANSACTION_VALUE_COUNT: usize = 64;

const SCAN_PAGE_ROW_COUNT: i64 = 32;

pub(crate) struct RecordTable {
    database: Database,
    /// If there is one, the SQL table `records` is empty.
    value_log: Option<ValueLog>,
    /// The number of commits whose writes are in the table or superseded by a segment's.
    pub retired_count: i64,
}

impl RecordTable {
    pub fn open(directory: &Path) -> Result<Self> {
        let schema = [RECORD_SCHEMA, JOURNAL_SCHEMA].concat();
        Self::load(directory, |path| Database::open(path, LAYOUT, &schema))
    }

    pub fn open_read_only(directory: &Path) -> Result<Self> {
        Self::load(directory, Database::open_read_only)
    }

    fn load(directory: &Path, connect: impl Fn(&Path) -> Result<Database>) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        prefetch_file(&path);
        let database = connect(&path)?;
        let integrity = database.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        let integrity: String = integrity.unwrap_or_default();
        if integrity != "ok" {
            return Err(StorageError::new_corrupt(&path, integrity));
        }
        let retired_count = database.list_journal_rows()?.pop().unwrap_or(0);
        let value_log = ValueLog::load(directory, &database, retired_count)?;
        (value_log.iter()).for_each(|log| log.index.prefetch_files());
        Ok(Self {
            database,
            value_log,
            retired_count,
        })
    }

    pub fn get_value_index(&self) -> Option<Arc<ValueIndex>> {
        Some(self.value_log.as_ref()?.index.clone())
    }

    /// Deletes unused value files. With `is_log_structured`, it atomically moves the records of the B-tree
    /// into a new value log. Call it only once the segments have shown that this database is current.
    pub fn prepare_value_log(&mut self, directory: &Path, is_log_structured: bool) -> Result<()> {
        if let Some(log) = &self.value_log {
            return log.index.delete_unused_files();
        }
        let mut log = ValueLog::new(directory);
        // The files of an interrupted conversion would otherwise outlast an erasure.
        log.index.delete_unused_files()?;
        if !is_log_structured {
            return Ok(());
        }
        let mut writer = ValueWriter::new(&log.index, &|| ());
        for table in (0..=u8::MAX).map(Table) {
            let read_page = |first_key: &[u8]| self.read_records(table, first_key);
            scan_pages(table, &[], read_page, Overlay::default().0, |key, value| {
                writer.write_record(&encode_key(table, key), Some(value))
            })?;
        }
        let changes = writer.finish_files()?;
        self.database.execute("BEGIN", [])?;
        self.database.execute("DELETE FROM records", [])?;
        log.insert_row(&self.database, self.retired_count, &changes)?;
        self.database.execute("COMMIT", [])?;
        if !changes.is_empty() {
            self.database.erase_deleted_rows()?;
        }
        self.value_log.insert(log).index.apply_changes(changes)
    }

    /// Returns the journal's history operations, and the writes that format 2 has left in it.
    pub fn read_journal(&self) -> Result<(Vec<HistoryOperation>, Overlay)> {
        let (mut all_operations, mut overlay) = (Vec::new(), Overlay::default());
        for commit_count in self.database.list_journal_rows()? {
            let (_, (operations, writes)) = self.database.read_journal_row(commit_count)?;
            all_operations.extend(operations);
            overlay.add_writes(writes);
        }
        Ok((all_operations, overlay))
    }

    /// Atomically moves the journaled writes of format 2 into the table, before a segment can
    /// supersede them. Returns the journal's history operations.
    pub fn upgrade_journal(&mut self) -> Result<Vec<HistoryOperation>> {
        let (operations, overlay) = self.read_journal()?;
        if !overlay.0.is_empty() {
            self.database.execute("BEGIN", [])?;
            for (key, value) in overlay.0 {
                self.write_record(&key, value.as_deref())?;
            }
            self.commit_retirement(self.retired_count, &operations, self.retired_count)?;
        }
        Ok(operations)
    }

    /// Applies the newest writes of `segment`, and empties it. After a crash in between, the
    /// segment is retired again. The history has applied the commits up to `applied_count`.
    /// `pause` is called between two transactions.
    pub fn retire_segment(
        &mut self,
        segment: &mut Segment,
        applied_count: i64,
        pause: impl Fn(),
    ) -> Result<()> {
        if segment.rows.is_empty() {
            return Ok(());
        }
        let (mut unapplied_operations, mut value_count) = (Vec::new(), 0);
        let index = self.get_value_index();
        let mut writer = index.as_ref().map(|index| ValueWriter::new(index, &pause));
        self.database.execute("BEGIN", [])?;
        for commit_count in segment.rows.clone() {
            let (operations, writes) = segment.take_newest_writes(commit_count)?;
            if commit_count > applied_count {
                unapplied_operations.extend(operations);
            }
            for write in writes {
                if let Some(writer) = &mut writer {
                    writer.write_record(&write.key, write.get_value())?;
                    continue;
                }
                self.write_record(&write.key, write.get_value())?;
                value_count += usize::from(write.get_value().is_some());
            }
            if value_count >= TRANSACTION_VALUE_COUNT {
                self.database.execute("COMMIT", [])?;
                pause();
                self.database.execute("BEGIN", [])?;
                value_count = 0;
            }
        }
        let commit_count = segment.get_commit_count();
        let mut changes = Vec::new();
        if let (Some(log), Some(mut writer)) = (&mut self.value_log, writer) {
            writer.relocate_files(&log.index.select_sparse_files())?;
            changes = writer.finish_files()?;
            log.insert_row(&self.database, commit_count, &changes)?;
        }
        self.commit_retirement(commit_count, &unapplied_operations, applied_count)?;
        index.map_or(Ok(()), |index| index.apply_changes(changes))?;
        segment.clear_rows()
    }

    /// Empties the journal, all of whose operations the history must have applied, and shrinks the
    /// file if most of it is free pages.
    pub fn compact_file(&mut self) -> Result<()> {
        if self.retired_count > 0 {
            self.database.execute("BEGIN", [])?;
            self.commit_retirement(self.retired_count, &[], self.retired_count)?;
        }
        let sql = "SELECT 2 * freelist_count > page_count
                   FROM pragma_freelist_count, pragma_page_count";
        if self.database.query_row(sql, [], |row| row.get(0))? == Some(true) {
            self.database.execute("VACUUM", [])?;
        }
        Ok(())
    }

    /// See [`Database::erase_deleted_rows`]. It also replaces every value file.
    pub fn erase_deleted_rows(&mut self) -> Result<()> {
        if let Some(log) = &mut self.value_log {
            let mut writer = ValueWriter::new(&log.index, &|| ());
            writer.relocate_files(&log.index.list_files())?;
            let changes = writer.finish_files()?;
            self.database.execute("BEGIN", [])?;
            log.insert_row(&self.database, self.retired_count, &changes)?;
            self.database.execute("COMMIT", [])?;
            log.index.apply_changes(changes)?;
            sync_directory(&self.database.path.with_file_name("."))?;
        }
        self.database.erase_deleted_rows()
    }

    pub fn read_record(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        if let Some(log) = &self.value_log {
            return log.index.read_record(key);
        }
        let sql = "SELECT checksum, value FROM records WHERE key = ?1";
        let row = self.database.query_row(sql, [key], |row| row.try_into())?;
        row.map(|(checksum, value)| self.verify_record(key, checksum, value))
            .transpose()
    }

    /// Returns the first few records of `table` from `first_key` on. Keys include the prefix.
    pub fn read_records(&self, table: Table, first_key: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        if let Some(log) = &self.value_log {
            return log.index.read_records(table, first_key);
        }
        let rows: Vec<(Vec<u8>, i64, Vec<u8>)> = (self.database.connection)
            .prepare_cached(
                "SELECT key, checksum, value FROM records WHERE key >= ?1 ORDER BY key LIMIT ?2",
            )
            .and_then(|mut select| {
                select
                    .query_map((first_key, SCAN_PAGE_ROW_COUNT), |row| row.try_into())?
                    .collect()
            })
            .with_path(&self.database.path)?;
        rows.into_iter()
            .take_while(|(key, ..)| key.first() == Some(&table.0))
            .map(|(key, checksum, value)| {
                let value = self.verify_record(&key, checksum, value)?;
                Ok((key, value))
            })
            .collect()
    }

    /// Replaces the journal's rows up to `deleted_count` with row `commit_count`, and commits.
    fn commit_retirement(
        &mut self,
        commit_count: i64,
        operations: &[HistoryOperation],
        deleted_count: i64,
    ) -> Result<()> {
        let sql = "DELETE FROM journal WHERE commit_count <= ?1";
        self.database.execute(sql, [deleted_count])?;
        (self.database).insert_journal_row(commit_count, operations, &[])?;
        self.database.execute("COMMIT", [])?;
        self.retired_count = commit_count;
        Ok(())
    }

    fn verify_record(&self, key: &[u8], checksum: i64, value: Vec<u8>) -> Result<Vec<u8>> {
        if checksum != widen_checksum(key, &value) {
            let detail = format!("checksum mismatch in the record with table and key {key:02x?}");
            return Err(StorageError::new_corrupt(&self.database.path, detail));
        }
        Ok(value)
    }

    /// A `value` of `None` deletes the record.
    fn write_record(&self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        match value {
            Some(value) => self.database.execute(
                "INSERT INTO records VALUES (?1, ?2, ?3)
                 ON CONFLICT (key) DO UPDATE SET checksum = ?2, value = ?3",
                (key, widen_checksum(key, value), value),
            ),
            None => (self.database).execute("DELETE FROM records WHERE key = ?1", [key]),
        }
    }
}

/// Calls `visit` with each record of `table` from `first_key` on, without the key's prefix. `read_page`
/// returns the records from a key on, like [`RecordTable::read_records`]. `newer_writes` override
/// them; they are in key order, and all of `table`.
pub(crate) fn scan_pages<K: AsRef<[u8]>, V: AsRef<[u8]>, E: From<StorageError>>(
    table: Table,
    first_key: &[u8],
    read_page: impl Fn(&[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>>,
    newer_writes: impl IntoIterator<Item = (K, Option<V>)>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let first_key = encode_key(table, first_key);
    let mut newer_writes = newer_writes
        .into_iter()
        .skip_while(|(key, _)| key.as_ref() < &first_key[..])
        .peekable();
    let mut visit_write = |key: &[u8], value: Option<&[u8]>| match value {
        Some(value) => visit(&key[1..], value),
        None => Ok(()),
    };
    let mut page = read_page(&first_key)?;
    while let Some((last_key, _)) = page.last() {
        for (key, value) in &page {
            let mut is_overridden = false;
            while let Some((newer_key, newer_value)) =
                newer_writes.next_if(|(newer_key, _)| newer_key.as_ref() <= &key[..])
            {
                is_overridden = newer_key.as_ref() == key;
                visit_write(newer_key.as_ref(), newer_value.as_ref().map(V::as_ref))?;
            }
            visit_write(key, (!is_overridden).then_some(value))?;
        }
        page = read_page(&[last_key, &[0][..]].concat())?;
    }
    newer_writes
        .try_for_each(|(key, value)| visit_write(key.as_ref(), value.as_ref().map(V::as_ref)))
}

/// Returns the record's checksum with bit 32 set. That fixes the width of the stored integer, so
/// SQLite overwrites a value of unchanged length in place.
fn widen_checksum(key: &[u8], value: &[u8]) -> i64 {
    i64::from(compute_checksum(key, value)) | 1 << 32
}
