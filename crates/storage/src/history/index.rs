//! The history's database: one row for each channel, and one for each page that is incomplete or
//! has HTLC records.

use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension, Params};

use super::channel::ChannelHistory;
use super::page::{Run, RunHtlcs};
use crate::database::{decode_row, encode_row, open_database};
use crate::error::{Result, WithPath};

/// Page numbers are below this bound, which allows 5 * 10^11 commitments a channel.
pub(super) const PAGE_LIMIT: u64 = u32::MAX as u64;

/// Deleting rows shrinks the file.
const LAYOUT: &str = "PRAGMA page_size = 4096; PRAGMA auto_vacuum = FULL;";

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS channels (slot INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS pages (key INTEGER PRIMARY KEY, value BLOB NOT NULL);";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum PageRow {
    Incomplete(Vec<Run>),
    /// A sealed page without HTLC records has no row.
    Sealed(RunHtlcs),
}

/// Writes join one open transaction, which [`Index::commit_writes`] makes durable.
pub(super) struct Index {
    connection: Connection,
    path: PathBuf,
}

impl Index {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join("index.db");
        let connection = open_database(&path, LAYOUT, SCHEMA)?;
        Ok(Self { connection, path })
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

    /// Returns `None` if the row is absent or corrupt. The caller detects a lost row from the
    /// channel's stored ranges or the running hash.
    pub fn read_page(&self, slot: u32, page: u64) -> Result<Option<PageRow>> {
        let key = encode_page_key(slot, page);
        let read_row = || {
            let mut select = self
                .connection
                .prepare_cached("SELECT value FROM pages WHERE key = ?1")?;
            let row = select.query_row([key], |row| {
                Ok(decode_row(
                    key,
                    row.get_ref(0)?.as_blob().unwrap_or_default(),
                ))
            });
            row.optional()
        };
        Ok(read_row().with_path(&self.path)?.flatten())
    }

    pub fn write_channel(&self, slot: u32, channel: &ChannelHistory) -> Result<()> {
        let value = encode_row(slot.into(), channel).with_path(&self.path)?;
        self.execute_write(
            "INSERT INTO channels VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2",
            (slot, value),
        )
    }

    pub fn write_page(&self, slot: u32, page: u64, row: &PageRow) -> Result<()> {
        let key = encode_page_key(slot, page);
        if matches!(row, PageRow::Sealed(htlcs) if htlcs.is_empty()) {
            return self.execute_write("DELETE FROM pages WHERE key = ?1", [key]);
        }
        let value = encode_row(key, row).with_path(&self.path)?;
        self.execute_write(
            "INSERT INTO pages VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2",
            (key, value),
        )
    }

    pub fn delete_pages(&self, slot: u32, pages: Range<u64>) -> Result<()> {
        self.execute_write(
            "DELETE FROM pages WHERE key >= ?1 AND key < ?2",
            [pages.start, pages.end].map(|page| encode_page_key(slot, page)),
        )
    }

    pub fn delete_channel(&self, slot: u32) -> Result<()> {
        self.delete_pages(slot, 0..PAGE_LIMIT)?;
        self.execute_write("DELETE FROM channels WHERE slot = ?1", [slot])
    }

    pub fn commit_writes(&self) -> Result<()> {
        if self.connection.is_autocommit() {
            return Ok(());
        }
        self.connection
            .execute_batch("COMMIT")
            .with_path(&self.path)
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

fn encode_page_key(slot: u32, page: u64) -> i64 {
    (u64::from(slot) << 32 | page.min(PAGE_LIMIT)).cast_signed()
}
