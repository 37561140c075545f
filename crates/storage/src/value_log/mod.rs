//! A log-structured home for the records: immutable files of values, and an index in memory.
//!
//! A B-tree writes two whole pages for each record of a retirement, and this writes the value once. The
//! index is durable as rows of the record database, so one transaction retires a segment. A file is synced
//! before a row names it, and deleted after the row that supersedes its last value. See `journal/value-log.md`.

mod index;
mod writer;

use std::path::Path;
use std::sync::Arc;

use self::index::Change;
pub(crate) use self::index::ValueIndex;
pub(crate) use self::writer::ValueWriter;
use crate::database::{Database, decode_row, encode_row};
use crate::error::{Result, StorageError, WithPath};

/// Each row has an [`IndexRow`], bound to its number by a checksum.
const SCHEMA: &str = "CREATE TABLE locations (number INTEGER PRIMARY KEY, value BLOB NOT NULL)";

/// The rows are replaced by one once they have this many changes more than twice the live keys.
const MAX_EXCESS_CHANGE_COUNT: usize = 4096;

/// Whether the row starts from an empty index, the number of retired commits, and the changes.
type IndexRow = (bool, i64, Vec<Change>);

pub(crate) struct ValueLog {
    pub index: Arc<ValueIndex>,
    /// The number of the newest row, or 0 before the first.
    row_number: i64,
    /// The changes in all rows, and one for each row.
    stored_change_count: usize,
}

impl ValueLog {
    /// Returns a log that [`Self::insert_row`] creates in the database.
    pub fn new(directory: &Path) -> Self {
        Self {
            index: Arc::new(ValueIndex::new(directory)),
            row_number: 0,
            stored_change_count: 0,
        }
    }

    /// Returns `None` if `database` has no log. Otherwise that must cover `retired_count` commits.
    pub fn load(directory: &Path, database: &Database, retired_count: i64) -> Result<Option<Self>> {
        let (connection, path) = (&database.connection, &database.path);
        if !connection.table_exists(None, "locations").with_path(path)? {
            return Ok(None);
        }
        let (mut log, mut changes, mut covered_count) = (Self::new(directory), Vec::new(), None);
        let sql = "SELECT number, value FROM locations ORDER BY number";
        let mut select = connection.prepare(sql).with_path(path)?;
        let mut rows = select.query([]).with_path(path)?;
        while let Some(row) = rows.next().with_path(path)? {
            let number: i64 = row.get(0).with_path(path)?;
            let bytes = row
                .get_ref(1)
                .with_path(path)?
                .as_blob()
                .unwrap_or_default();
            let follows = |(is_base, ..): &IndexRow| match covered_count {
                None => *is_base,
                Some(_) => !is_base && number - 1 == log.row_number,
            };
            let Some((_, count, row_changes)) = decode_row(number, bytes).filter(follows) else {
                let detail =
                    format!("row {number} of the locations is damaged, or follows a missing row");
                return Err(StorageError::new_corrupt(path, detail));
            };
            (log.row_number, covered_count) = (number, Some(count));
            log.stored_change_count += row_changes.len() + 1;
            changes.extend(row_changes);
        }
        if covered_count != Some(retired_count) {
            let detail =
                format!("the locations cover {covered_count:?} commits, expected {retired_count}");
            return Err(StorageError::new_corrupt(path, detail));
        }
        log.index.load_changes(changes)?;
        Ok(Some(log))
    }

    /// Adds `changes` to the open transaction of `database`, which then has `retired_count` commits.
    /// Pass them to [`ValueIndex::apply_changes`] after the commit.
    pub fn insert_row(
        &mut self,
        database: &Database,
        retired_count: i64,
        changes: &[Change],
    ) -> Result<()> {
        let is_new = self.row_number == 0;
        if is_new {
            database.execute(SCHEMA, [])?;
        }
        if is_new
            || self.stored_change_count > 2 * self.index.count_keys() + MAX_EXCESS_CHANGE_COUNT
        {
            database.execute("DELETE FROM locations", [])?;
            self.stored_change_count = 0;
            self.append_row(database, true, retired_count, &self.index.list_changes())?;
        }
        self.append_row(database, false, retired_count, changes)
    }

    fn append_row(
        &mut self,
        database: &Database,
        is_base: bool,
        retired_count: i64,
        changes: &[Change],
    ) -> Result<()> {
        self.row_number += 1;
        self.stored_change_count += changes.len() + 1;
        let row = encode_row(self.row_number, &(is_base, retired_count, changes));
        let parameters = (self.row_number, row.with_path(&database.path)?);
        database.execute("INSERT INTO locations VALUES (?1, ?2)", parameters)
    }
}
