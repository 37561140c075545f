//! The SQL table `journal`, which the record database and each segment have.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::batch::{HistoryChange, HistoryOperation, RecordChange, RecordWrite};
use crate::database::{Database, decode_row, encode_row};
use crate::error::{Result, StorageError, WithPath};
use crate::history::MAX_ENTRY_COUNT;

/// The column `operations` holds a [`JournalRow`], bound to its key by a checksum.
pub(crate) const JOURNAL_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS journal (commit_count INTEGER PRIMARY KEY, operations BLOB NOT NULL);";

/// One commit. A row of format 1 has only the first field.
pub(crate) type JournalRow = (Vec<HistoryOperation>, Vec<RecordWrite>);

/// The newest journaled value of each key, with its prefix; `None` for a deletion.
#[derive(Default)]
pub(crate) struct Overlay(pub BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl Overlay {
    /// Adds `writes`, which are newer than all earlier ones.
    pub fn add_writes(&mut self, writes: impl IntoIterator<Item = RecordWrite>) {
        for RecordWrite { key, change } in writes {
            match change {
                RecordChange::Put(value) => self.0.insert(key, Some(value)),
                RecordChange::Delete => self.0.insert(key, None),
                RecordChange::Stored => self.0.remove(&key),
            };
        }
    }
}

impl Database {
    /// Returns the keys of the journal's rows in ascending order.
    pub fn list_journal_rows(&self) -> Result<Vec<i64>> {
        let list_rows = || {
            // A crash during the first start can leave a file without tables for a reader.
            if !self.connection.table_exists(None, "journal")? {
                return Ok(Vec::new());
            }
            let sql = "SELECT commit_count FROM journal ORDER BY commit_count";
            let mut select = self.connection.prepare(sql)?;
            let rows = select.query_map([], |row| row.get(0))?;
            rows.collect::<rusqlite::Result<_>>()
        };
        list_rows().with_path(&self.path)
    }

    /// Returns the range from the first to the last key, without reading the other rows' pages.
    pub fn read_journal_range(&self) -> Result<Range<i64>> {
        if !(self.connection.table_exists(None, "journal")).with_path(&self.path)? {
            return Ok(0..0);
        }
        let sql = "SELECT (SELECT min(commit_count) FROM journal), (SELECT max(commit_count) FROM journal)";
        let keys = self.query_row(sql, [], |row| <(Option<i64>, Option<i64>)>::try_from(row))?;
        Ok(match keys {
            Some((Some(first), Some(last))) => first..last + 1,
            _ => 0..0,
        })
    }

    /// Returns a journal row with its size in bytes.
    pub fn read_journal_row(&self, commit_count: i64) -> Result<(usize, JournalRow)> {
        let sql = "SELECT operations FROM journal WHERE commit_count = ?1";
        let row = self.query_row(sql, [commit_count], |row| {
            let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
            let decoded = decode_row(commit_count, bytes)
                .or_else(|| Some((decode_row(commit_count, bytes)?, Vec::new())));
            Ok(decoded.map(|decoded| (bytes.len(), decoded)))
        })?;
        let (size_bytes, row): (_, JournalRow) = row.flatten().ok_or_else(|| {
            let detail = format!("checksum mismatch in journal row {commit_count}");
            StorageError::new_corrupt(&self.path, detail)
        })?;
        for operation in &row.0 {
            if let HistoryChange::Append { previous: head, .. } | HistoryChange::Advance { head } =
                operation.change
                && head.count >= MAX_ENTRY_COUNT
            {
                let detail = format!(
                    "journal row {commit_count} has a head of {} entries",
                    head.count
                );
                return Err(StorageError::new_corrupt(&self.path, detail));
            }
        }
        Ok((size_bytes, row))
    }

    /// Adds a journal row, and returns its size in bytes.
    pub fn insert_journal_row(
        &self,
        commit_count: i64,
        operations: &[HistoryOperation],
        writes: &[RecordWrite],
    ) -> Result<usize> {
        let bytes = encode_row(commit_count, &(operations, writes)).with_path(&self.path)?;
        let sql = "INSERT INTO journal VALUES (?1, ?2)";
        self.execute(sql, (commit_count, &bytes))?;
        Ok(bytes.len())
    }
}
