//! SQLite configuration, and the checksums that SQLite lacks.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Params, Row};

use crate::error::{Result, WithPath};

/// A connection whose errors name its file. After a failure a transaction may stay open; the
/// poisoned store never uses it again.
pub(crate) struct Database {
    pub connection: Connection,
    pub path: PathBuf,
}

impl Database {
    /// See [`open_database`].
    pub fn open(path: &Path, layout: &str, schema: &str) -> Result<Self> {
        rewrite_log(path)?;
        Ok(Self {
            connection: open_database(path, layout, schema)?,
            path: path.into(),
        })
    }

    /// See [`open_read_only_database`].
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Ok(Self {
            connection: open_read_only_database(path)?,
            path: path.into(),
        })
    }

    pub fn execute(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection
            .prepare_cached(sql)
            .and_then(|mut statement| statement.execute(parameters))
            .map(drop)
            .with_path(&self.path)
    }

    /// Rebuilds the file from its rows and truncates the log, so that neither has a deleted value.
    pub fn erase_deleted_rows(&self) -> Result<()> {
        let sql = "VACUUM; PRAGMA wal_checkpoint(TRUNCATE);";
        self.connection.execute_batch(sql).with_path(&self.path)?;
        let log_path = self.path.with_extension("db-wal");
        (File::open(&log_path).and_then(|log| log.sync_data())).with_path(&log_path)
    }

    /// Returns the first row of a query, if it has one.
    pub fn query_row<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        decode: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        self.connection
            .prepare_cached(sql)
            .and_then(|mut select| select.query_row(parameters, decode).optional())
            .with_path(&self.path)
    }
}

/// Opens a database whose commits are synced. `layout` sets the locking mode, the checkpoint
/// interval and the pragmas that must precede the first write, and `schema` creates the tables.
pub(crate) fn open_database(path: &Path, layout: &str, schema: &str) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
        | OpenFlags::SQLITE_OPEN_CREATE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags).with_path(path)?;
    connection
        .execute_batch(&format!(
            "{layout}
             PRAGMA journal_mode = WAL;
             PRAGMA synchronous = FULL;
             PRAGMA fullfsync = ON;
             PRAGMA journal_size_limit = 25165824;
             PRAGMA cache_size = -2048;
             PRAGMA temp_store = MEMORY;
             PRAGMA cell_size_check = ON;
             BEGIN; {schema} COMMIT;"
        ))
        .with_path(path)?;
    Ok(connection)
}

/// Makes every readable commit in the log of the database `path` durable, before a later commit or
/// another file depends on it. No connection may have it open.
///
/// A killed process can leave unsynced pages. After a failed `fsync`, Linux even keeps pages cached
/// and marks them clean, so only a new write makes the next `fsync` cover them.
pub(crate) fn rewrite_log(path: &Path) -> Result<()> {
    let log_path = path.with_extension("db-wal");
    let rewrite = || {
        let bytes = match std::fs::read(&log_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let mut log = File::options().write(true).open(&log_path)?;
        log.write_all(&bytes).and_then(|()| log.sync_data())
    };
    rewrite().with_path(&log_path)
}

/// Opens a database that no process writes to, without creating or changing a file.
fn open_read_only_database(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY
        | OpenFlags::SQLITE_OPEN_URI
        | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    // SQLite would create a missing log unless the file is immutable, and ignores the log if it is.
    // In the exclusive locking mode, the log's index is in memory instead of a file.
    let has_log = path.with_extension("db-wal").exists();
    let option = if has_log {
        "vfs=unix-none"
    } else {
        "immutable=1"
    };
    let absolute_path = std::path::absolute(path).with_path(path)?;
    let bytes = absolute_path.as_os_str().as_encoded_bytes();
    let encoded_path = String::from_iter(bytes.iter().map(|byte| format!("%{byte:02x}")));
    let open = || {
        let connection =
            Connection::open_with_flags(format!("file:{encoded_path}?{option}"), flags)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY; PRAGMA cell_size_check = ON;",
        )?;
        Ok::<_, rusqlite::Error>(connection)
    };
    open().with_path(path)
}

/// Returns a checksum that binds `value` to `key`.
pub(crate) fn compute_checksum(key: &[u8], value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize()
}

/// Serializes `value`, followed by a checksum that binds it to `key`.
pub(crate) fn encode_row(key: i64, value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value)? + size_of::<u32>());
    value.serialize(&mut bytes)?;
    let checksum = compute_checksum(&key.to_le_bytes(), &bytes);
    bytes.extend(checksum.to_le_bytes());
    Ok(bytes)
}

/// Reverses [`encode_row`]. Returns `None` if `bytes` is corrupt or belongs to another key.
pub(crate) fn decode_row<T: BorshDeserialize>(key: i64, bytes: &[u8]) -> Option<T> {
    borsh::from_slice(verify_row(key, bytes)?).ok()
}

/// Returns the serialized value in `bytes`, if its checksum binds it to `key`.
pub(crate) fn verify_row(key: i64, bytes: &[u8]) -> Option<&[u8]> {
    let (value, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(&key.to_le_bytes(), value) == u32::from_le_bytes(*checksum)).then_some(value)
}
