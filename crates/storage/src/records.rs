//! The records of an open store: a table, and two segments of recent commits.
//!
//! A commit appends to the active segment. When that is full, the older one is retired: the writes
//! that are still the newest of their keys move to the table, and the two swap their roles. So most
//! writes never reach the table.

use std::mem;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::batch::{HistoryOperation, Table};
use crate::error::{Result, StorageError};
use crate::journal::Overlay;
use crate::segment::Segment;
use crate::table::RecordTable;
use crate::value_log::ValueIndex;

/// The size at which the active segment is full. A voter deletes a step's record well within it.
pub(crate) const SEGMENT_BYTES: usize = 32 << 20;

/// A retirement at full speed would occupy the disk and delay the commits. So it pauses between its
/// transactions, until the active segment has [`MAX_PACED_SEGMENT_BYTES`].
const RETIREMENT_PAUSE: Duration = Duration::from_millis(20);
const MAX_PACED_SEGMENT_BYTES: usize = SEGMENT_BYTES + SEGMENT_BYTES / 4;

/// Locks are taken in the order `older`, `active`.
pub(crate) struct Records {
    older: Mutex<OlderRecords>,
    active: Mutex<Segment>,
    /// The retired records of a log-structured store, which can be read without the locks.
    pub value_index: Option<Arc<ValueIndex>>,
}

/// What commits do not wait for.
struct OlderRecords {
    table: RecordTable,
    sealed: Segment,
}

impl Records {
    /// Opens the records, which must hold at least `watermark` commits. Also returns the journaled
    /// history operations, some of which may be applied already.
    pub fn open(
        directory: &Path,
        watermark: i64,
        is_log_structured: bool,
    ) -> Result<(Self, Vec<HistoryOperation>)> {
        let mut table = RecordTable::open(directory)?;
        let [first, second] =
            map_in_parallel(list_segment_paths(directory), |path| Segment::open(&path));
        let mut segments = [first?, second?];
        let commit_count = order_segments(directory, &table, &mut segments, watermark)?;
        let mut operations = table.upgrade_journal()?;
        table.prepare_value_log(directory, is_log_structured)?;
        let retired_count = table.retired_count;
        let load_segment = |segment: &mut Segment| {
            if segment.get_commit_count() <= retired_count {
                segment.clear_rows()?;
                segment.rows = commit_count + 1..commit_count + 1;
            }
            segment.load_rows()
        };
        for loaded in map_in_parallel(segments.each_mut(), load_segment) {
            operations.extend(loaded?);
        }
        let [sealed, active] = segments;
        let records = Self {
            value_index: table.get_value_index(),
            older: Mutex::new(OlderRecords { table, sealed }),
            active: Mutex::new(active),
        };
        Ok((records, operations))
    }

    /// Fails after a failed commit, whose writes must neither be read nor supersede others.
    pub fn lock_active_segment(&self) -> Result<MutexGuard<'_, Segment>> {
        let active = self.active.lock();
        active.check_intact().map(|()| active)
    }

    /// Fails after a failed retirement, which has consumed a part of the sealed segment's index.
    fn lock_older_records(&self) -> Result<MutexGuard<'_, OlderRecords>> {
        let older = self.older.lock();
        older.sealed.check_intact().map(|()| older)
    }

    /// If the active segment is full, retires the older one while commits continue, and swaps them.
    /// The history has applied the commits up to `applied_count`.
    pub fn rotate_segments(&self, applied_count: i64) -> Result<()> {
        let mut older = self.lock_older_records()?;
        let active = self.lock_active_segment()?;
        if active.size_bytes < SEGMENT_BYTES {
            return Ok(());
        }
        older.sealed.drop_superseded_writes(&active);
        drop(active);
        older.retire_segment(applied_count, || {
            if self.active.lock().size_bytes < MAX_PACED_SEGMENT_BYTES {
                std::thread::sleep(RETIREMENT_PAUSE);
            }
        })?;
        older.swap_segments(&mut *self.lock_active_segment()?);
        Ok(())
    }

    /// Moves the writes of all finished commits into the table.
    pub fn flush_segments(&self, applied_count: i64) -> Result<()> {
        let mut older = self.lock_older_records()?;
        older.retire_segment(applied_count, || ())?;
        older.swap_segments(&mut *self.lock_active_segment()?);
        older.retire_segment(applied_count, || ())
    }

    /// Rebuilds the table's and both segments' files, which have superseded values in their free
    /// space and logs after [`Self::flush_segments`].
    pub fn erase_deleted_rows(&self) -> Result<()> {
        let mut older = self.lock_older_records()?;
        older.table.erase_deleted_rows()?;
        older.sealed.erase_deleted_rows()?;
        self.lock_active_segment()?.erase_deleted_rows()
    }

    /// See [`RecordTable::compact_file`].
    pub fn compact_table(&self) -> Result<()> {
        self.lock_older_records()?.table.compact_file()
    }

    pub fn read_record(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let older = self.lock_older_records()?;
        if let Some(value) = self.lock_active_segment()?.read_record(key)? {
            return Ok(value);
        }
        match older.sealed.read_record(key)? {
            Some(value) => Ok(value),
            None => older.table.read_record(key),
        }
    }

    /// Returns the newest writes to `table` in both segments.
    pub fn read_overlay(&self, table: Table) -> Result<Overlay> {
        let (mut older, mut overlay) = (self.lock_older_records()?, Overlay::default());
        older.sealed.read_newest_writes(table, &mut overlay)?;
        (self.lock_active_segment()?).read_newest_writes(table, &mut overlay)?;
        Ok(overlay)
    }

    /// See [`RecordTable::read_records`]. It lacks the writes of [`Self::read_overlay`].
    pub fn read_records(&self, table: Table, first_key: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        self.lock_older_records()?
            .table
            .read_records(table, first_key)
    }
}

impl OlderRecords {
    fn retire_segment(&mut self, applied_count: i64, pause: impl Fn()) -> Result<()> {
        self.table
            .retire_segment(&mut self.sealed, applied_count, pause)
    }

    /// Seals `active`, and continues in the sealed segment, which must be empty.
    fn swap_segments(&mut self, active: &mut Segment) {
        self.sealed.rows = active.rows.end..active.rows.end;
        mem::swap(&mut self.sealed, active);
    }
}

/// After a crash, SQLite's recovery and the loading take about 250 ms for each full segment.
fn map_in_parallel<T: Send, U: Send>(
    [first, second]: [T; 2],
    map: impl Fn(T) -> U + Sync,
) -> [U; 2] {
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| map(second));
        [
            map(first),
            thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
        ]
    })
}

pub(crate) fn list_segment_paths(directory: &Path) -> [PathBuf; 2] {
    ["journal-0.db", "journal-1.db"].map(|name| directory.join(name))
}

/// Sorts `segments` from old to new, and returns the number of commits. They must continue `table`
/// without a gap, up to at least `watermark`.
pub(crate) fn order_segments(
    directory: &Path,
    table: &RecordTable,
    segments: &mut [Segment],
    watermark: i64,
) -> Result<i64> {
    // Nothing records which database had the missing commits.
    let build_error = |detail: String| {
        let files = "records.db, journal-0.db, journal-1.db or the -wal file of one";
        StorageError::new_corrupt(
            directory,
            format!("{detail}, so {files} is damaged, old or was missing"),
        )
    };
    segments.sort_by_key(Segment::get_commit_count);
    let mut commit_count = table.retired_count;
    for segment in segments.iter() {
        if segment.get_commit_count() <= table.retired_count {
            continue;
        }
        if segment.rows.start != commit_count + 1 {
            let next = segment.rows.start;
            return Err(build_error(format!(
                "commit {next} follows commit {commit_count}"
            )));
        }
        commit_count = segment.get_commit_count();
    }
    if commit_count < watermark {
        let detail = format!("it holds {commit_count} commits, but {watermark} were synced");
        return Err(build_error(detail));
    }
    Ok(commit_count)
}
