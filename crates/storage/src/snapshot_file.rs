//! A database with one value that can be recomputed. Several processes may use it at once.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension};

use crate::StorageError;
use crate::database::{decode_row, encode_row, open_database};
use crate::error::{Result, WithPath};

const SCHEMA: &str =
    "CREATE TABLE IF NOT EXISTS snapshot (version INTEGER PRIMARY KEY, value BLOB NOT NULL);";

/// Returns the value in the file `path`, if there is one with this `version` of its encoding.
/// A corrupt file is deleted, so that the next write succeeds.
pub fn read_snapshot<T: BorshDeserialize>(path: &Path, version: i64) -> Result<Option<T>> {
    if !path.exists() {
        return Ok(None);
    }
    let result = read_row(path, version);
    if let Err(StorageError::Corrupt { .. }) = result {
        std::fs::remove_file(path).with_path(path)?;
    }
    result
}

/// Replaces the value in the file `path` atomically. Creates its directory if necessary.
pub fn write_snapshot(path: &Path, version: i64, value: &impl BorshSerialize) -> Result<()> {
    if let Some(directory) = path.parent().filter(|directory| !directory.exists()) {
        (DirBuilder::new().mode(0o700).create(directory)).with_path(directory)?;
    }
    let row = encode_row(version, value).with_path(path)?;
    open_file(path)?
        .execute("REPLACE INTO snapshot VALUES (?1, ?2)", (version, row))
        .with_path(path)?;
    Ok(())
}

fn read_row<T: BorshDeserialize>(path: &Path, version: i64) -> Result<Option<T>> {
    let query = "SELECT value FROM snapshot WHERE version = ?1";
    let row: Option<Vec<u8>> = open_file(path)?
        .query_row(query, [version], |row| row.get(0))
        .optional()
        .with_path(path)?;
    row.map(|row| {
        decode_row(version, &row).ok_or_else(|| StorageError::new_corrupt(path, "wrong checksum"))
    })
    .transpose()
}

fn open_file(path: &Path) -> Result<Connection> {
    open_database(path, "", SCHEMA)
}
