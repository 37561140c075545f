//! The database on the commit path: current records, and the journal of history operations.

use std::path::{Path, PathBuf};

use rusqlite::{Connection, OptionalExtension};

use crate::batch::{Batch, HistoryOperation, Table};
use crate::database::{compute_checksum, decode_row, encode_row, open_database};
use crate::error::{Result, StorageError, WithPath};

/// A typical channel record fits one 8 KiB page, so an overwrite logs one page.
const LAYOUT: &str = "PRAGMA page_size = 8192;";

/// Every commit adds one journal row and the newest row is never deleted, so its key is also the
/// commit count.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS records (
        key BLOB PRIMARY KEY NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS journal (commit_count INTEGER PRIMARY KEY, operations BLOB NOT NULL);";

/// The number of applied journal rows at which a commit deletes them, and the most that it
/// deletes, which bounds its latency.
const JOURNAL_TRIM_ROW_COUNT: i64 = 256;

const SCAN_PAGE_ROW_COUNT: i64 = 32;

pub(crate) struct RecordDatabase {
    connection: Connection,
    path: PathBuf,
    commit_count: i64,
    /// The journal rows up to this key are deleted.
    trimmed_count: i64,
}

impl RecordDatabase {
    /// Opens the database, which must hold at least `watermark` commits. Also returns the
    /// journal's operations, some of which may be applied already.
    pub fn open(directory: &Path, watermark: i64) -> Result<(Self, Vec<HistoryOperation>)> {
        let path = directory.join("records.db");
        let mut database = Self {
            connection: open_database(&path, LAYOUT, SCHEMA)?,
            path,
            commit_count: 0,
            trimmed_count: 0,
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

    pub fn get_commit_count(&self) -> i64 {
        self.commit_count
    }

    /// Durably writes `batch`. The history has applied the commits up to `applied_count`.
    pub fn commit_batch(&mut self, batch: &Batch, applied_count: i64) -> Result<()> {
        let commit_count = self.commit_count + 1;
        let operations =
            encode_row(commit_count, &batch.history_operations).with_path(&self.path)?;
        let trimmed_count = Some(self.trimmed_count + JOURNAL_TRIM_ROW_COUNT)
            .filter(|&trimmed_count| trimmed_count <= applied_count);
        let connection = &self.connection;
        // A failure leaves the transaction open; the poisoned store never uses it again.
        let write_transaction = || {
            connection.prepare_cached("BEGIN")?.execute([])?;
            let mut put = connection.prepare_cached(
                "INSERT INTO records VALUES (?1, ?2, ?3)
                 ON CONFLICT (key) DO UPDATE SET checksum = ?2, value = ?3",
            )?;
            for write in &batch.record_writes {
                match &write.value {
                    Some(value) => {
                        put.execute((&write.key, widen_checksum(&write.key, value), value))?
                    }
                    None => connection
                        .prepare_cached("DELETE FROM records WHERE key = ?1")?
                        .execute([&write.key])?,
                };
            }
            connection
                .prepare_cached("INSERT INTO journal VALUES (?1, ?2)")?
                .execute((commit_count, &operations))?;
            if let Some(trimmed_count) = trimmed_count {
                connection
                    .prepare_cached("DELETE FROM journal WHERE commit_count <= ?1")?
                    .execute([trimmed_count])?;
            }
            connection.prepare_cached("COMMIT")?.execute([])
        };
        write_transaction().with_path(&self.path)?;
        self.commit_count = commit_count;
        self.trimmed_count = trimmed_count.unwrap_or(self.trimmed_count);
        Ok(())
    }

    /// Empties the journal of operations, all of which the history must have applied.
    pub fn clear_journal(&mut self) -> Result<()> {
        if self.commit_count == 0 {
            return Ok(());
        }
        let no_operations: &[HistoryOperation] = &[];
        let operations = encode_row(self.commit_count, &no_operations).with_path(&self.path)?;
        let mut write_transaction = || {
            let transaction = self.connection.transaction()?;
            transaction.execute("DELETE FROM journal", [])?;
            transaction.execute(
                "INSERT INTO journal VALUES (?1, ?2)",
                (self.commit_count, &operations),
            )?;
            transaction.commit()
        };
        write_transaction().with_path(&self.path)?;
        self.trimmed_count = self.commit_count - 1;
        Ok(())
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

    pub fn read_record(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let row: Option<(i64, Vec<u8>)> = self
            .connection
            .prepare_cached("SELECT checksum, value FROM records WHERE key = ?1")
            .and_then(|mut select| select.query_row([key], |row| row.try_into()).optional())
            .with_path(&self.path)?;
        row.map(|(checksum, value)| self.verify_record(key, checksum, value))
            .transpose()
    }

    /// Returns the first few records of `table` from `first_key` on. Keys include the prefix.
    pub fn read_records(&self, table: Table, first_key: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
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
        let rows: Vec<(i64, Vec<u8>)> = self
            .connection
            .prepare("SELECT commit_count, operations FROM journal ORDER BY commit_count")
            .and_then(|mut select| select.query_map([], |row| row.try_into())?.collect())
            .with_path(&self.path)?;
        self.trimmed_count = rows.first().map_or(0, |(commit_count, _)| commit_count - 1);
        let mut operations = Vec::new();
        for (commit_count, bytes) in rows {
            let row: Vec<HistoryOperation> = decode_row(commit_count, &bytes).ok_or_else(|| {
                let detail = format!("checksum mismatch in journal row {commit_count}");
                StorageError::new_corrupt(&self.path, detail)
            })?;
            operations.extend(row);
            self.commit_count = commit_count;
        }
        Ok(operations)
    }
}

/// Returns the record's checksum with bit 32 set. That fixes the width of the stored integer, so
/// SQLite overwrites a value of unchanged length in place.
fn widen_checksum(key: &[u8], value: &[u8]) -> i64 {
    i64::from(compute_checksum(key, value)) | 1 << 32
}
