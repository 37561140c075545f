//! The history's database: a row for each channel, for each incomplete page, for each append to a long
//! one, and for each sealed page that has HTLC records.

use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension, Params};

use super::channel::ChannelHistory;
use super::page::{Run, RunHtlcs, SECRETS_PER_PAGE};
use crate::database::{decode_row, encode_row, open_database, rewrite_log};
use crate::error::{Result, WithPath};

/// Page numbers are below this bound, which allows 5 * 10^11 commitments a channel.
pub(super) const PAGE_LIMIT: u64 = u32::MAX as u64;

/// Only pages below this bound have rows in `tails`, whose keys also have an offset.
pub(super) const TAIL_PAGE_LIMIT: u64 = (1 << 24) - 1;

/// Deleting rows shrinks the file. Small checkpoints keep the disk's queue short.
const LAYOUT: &str = "
    PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_autocheckpoint = 128;
    PRAGMA page_size = 4096; PRAGMA auto_vacuum = FULL;";

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS channels (slot INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS runs (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS tails (key INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS htlcs (key INTEGER PRIMARY KEY, value BLOB NOT NULL);";

/// The two tables keyed by slot and page. They are separate so that the B-tree of incomplete
/// pages stays shallow however many HTLC records there are.
const RUNS: &str = "runs";
const HTLCS: &str = "htlcs";

/// Writes join one open transaction, which [`Index::commit_writes`] makes durable.
pub(super) struct Index {
    connection: Connection,
    path: PathBuf,
}

impl Index {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join("index.db");
        rewrite_log(&path)?;
        let connection = open_database(&path, LAYOUT, SCHEMA)?;
        let index = Self { connection, path };
        // This caches the root of the B-tree, so that the first lookup takes at most two reads.
        index.read_runs(0, 0)?;
        Ok(index)
    }

    /// Returns each slot with its row, or with `None` if the row is corrupt.
    pub fn read_channels(&self) -> Result<Vec<(u32, Option<ChannelHistory>)>> {
        let read_rows = || -> rusqlite::Result<_> {
            let mut select = self
                .connection
                .prepare("SELECT slot, value FROM channels")?;
            let rows = select.query_map([], |row| {
                let slot: u32 = row.get(0)?;
                let bytes = row.get_ref(1)?.as_blob().unwrap_or_default();
                Ok((slot, decode_row(slot.into(), bytes)))
            })?;
            rows.collect()
        };
        read_rows().with_path(&self.path)
    }

    /// Returns the runs of an incomplete page, without those of an absent or corrupt row. The
    /// caller detects a lost row from the channel's stored ranges.
    pub fn read_runs(&self, slot: u32, page: u64) -> Result<Vec<Run>> {
        let mut runs = self.read_page_row(RUNS, slot, page)?;
        let mut read_tails = || {
            let sql = "SELECT key, value FROM tails WHERE key >= ?1 AND key < ?2 ORDER BY key";
            let mut select = self.connection.prepare_cached(sql)?;
            let mut rows = select.query(encode_tail_keys(slot, page..page + 1))?;
            while let Some(row) = rows.next()? {
                let bytes = row.get_ref(1)?.as_blob().unwrap_or_default();
                runs.extend(decode_row::<Run>(row.get(0)?, bytes));
            }
            Ok::<_, rusqlite::Error>(())
        };
        read_tails().with_path(&self.path)?;
        Ok(runs)
    }

    /// Returns the HTLC records of a sealed page, or none if its row is absent or corrupt. The
    /// caller detects a lost row from the running hash.
    pub fn read_htlcs(&self, slot: u32, page: u64) -> Result<RunHtlcs> {
        self.read_page_row(HTLCS, slot, page)
    }

    pub fn write_channel(&self, slot: u32, channel: &ChannelHistory) -> Result<()> {
        let value = encode_row(slot.into(), channel).with_path(&self.path)?;
        self.execute_write(
            "INSERT INTO channels VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2",
            (slot, value),
        )
    }

    pub fn write_runs(&self, slot: u32, page: u64, runs: &[Run]) -> Result<()> {
        self.delete_tails(slot, page..page + 1)?;
        self.write_page_row(RUNS, slot, page, runs)
    }

    /// Adds `run`, which follows all runs of its page, without rewriting those.
    pub fn append_run(&self, slot: u32, run: &Run) -> Result<()> {
        let [page_key, _] = encode_tail_keys(slot, run.get_page()..run.get_page());
        let key = page_key + (run.previous.count % SECRETS_PER_PAGE) as i64;
        let value = encode_row(key, run).with_path(&self.path)?;
        self.execute_write("REPLACE INTO tails VALUES (?1, ?2)", (key, value))
    }

    /// Replaces the runs of the page of the complete `run` with its HTLC records.
    pub fn seal_page(&self, slot: u32, run: &Run) -> Result<()> {
        self.write_runs(slot, run.get_page(), &[])?;
        self.write_page_row(HTLCS, slot, run.get_page(), &run.collect_htlcs())
    }

    pub fn delete_pages(&self, slot: u32, pages: Range<u64>) -> Result<()> {
        self.delete_tails(slot, pages.clone())?;
        let keys = [pages.start, pages.end].map(|page| encode_page_key(slot, page));
        [RUNS, HTLCS].into_iter().try_for_each(|table| {
            let sql = format!("DELETE FROM {table} WHERE key >= ?1 AND key < ?2");
            self.execute_write(&sql, keys)
        })
    }

    pub fn commit_writes(&self) -> Result<()> {
        if self.connection.is_autocommit() {
            return Ok(());
        }
        self.connection
            .execute_batch("COMMIT")
            .with_path(&self.path)
    }

    fn delete_tails(&self, slot: u32, pages: Range<u64>) -> Result<()> {
        let sql = "DELETE FROM tails WHERE key >= ?1 AND key < ?2";
        self.execute_write(sql, encode_tail_keys(slot, pages))
    }

    fn read_page_row<T: BorshDeserialize>(
        &self,
        table: &str,
        slot: u32,
        page: u64,
    ) -> Result<Vec<T>> {
        let key = encode_page_key(slot, page);
        let read_row = || {
            let sql = format!("SELECT value FROM {table} WHERE key = ?1");
            let row = self
                .connection
                .prepare_cached(&sql)?
                .query_row([key], |row| {
                    let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
                    Ok(decode_row(key, bytes))
                });
            row.optional()
        };
        let row = read_row().with_path(&self.path)?;
        Ok(row.flatten().unwrap_or_default())
    }

    /// An empty `items` deletes the row.
    fn write_page_row<T: BorshSerialize>(
        &self,
        table: &str,
        slot: u32,
        page: u64,
        items: &[T],
    ) -> Result<()> {
        let key = encode_page_key(slot, page);
        if items.is_empty() {
            return self.execute_write(&format!("DELETE FROM {table} WHERE key = ?1"), [key]);
        }
        let value = encode_row(key, &items).with_path(&self.path)?;
        let sql =
            format!("INSERT INTO {table} VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2");
        self.execute_write(&sql, (key, value))
    }

    fn execute_write(&self, sql: &str, parameters: impl Params) -> Result<()> {
        let execute = || {
            if self.connection.is_autocommit() {
                self.connection.execute_batch("BEGIN")?;
            }
            self.connection.prepare_cached(sql)?.execute(parameters)
        };
        execute().map(drop).with_path(&self.path)
    }
}

/// Returns the first key of `pages` in `tails`, and the first after them.
fn encode_tail_keys(slot: u32, pages: Range<u64>) -> [i64; 2] {
    [pages.start, pages.end].map(|page| encode_page_key(slot, page.min(TAIL_PAGE_LIMIT) << 8))
}

fn encode_page_key(slot: u32, page: u64) -> i64 {
    (u64::from(slot) << 32 | page.min(PAGE_LIMIT)).cast_signed()
}
