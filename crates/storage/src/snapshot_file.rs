//! A database with one value that can be recomputed. Several processes may use it at once.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension};

use crate::StorageError;
use crate::database::{decode_row, encode_row, open_database, verify_row};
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
    let connection = open_file(path)?;
    let row: Option<Vec<u8>> = connection
        .query_row(query, [version], |row| row.get(0))
        .optional()
        .with_path(path)?;
    if row.is_none() && !is_intact(&connection).with_path(path)? {
        return Err(StorageError::new_corrupt(path, "a row is unreachable"));
    }
    row.map(|row| {
        decode_row(version, &row).ok_or_else(|| StorageError::new_corrupt(path, "wrong checksum"))
    })
    .transpose()
}

/// A row's checksum cannot show that damage to the schema, a page header or its key hides the row.
fn is_intact(connection: &Connection) -> rusqlite::Result<bool> {
    let integrity: String =
        connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    let mut select = connection.prepare("SELECT version, value FROM snapshot")?;
    let mut rows = select.query_map([], |row| {
        let (version, bytes): (Option<i64>, Vec<u8>) = row.try_into()?;
        Ok(version.is_some_and(|version| verify_row(version, &bytes).is_some()))
    })?;
    Ok(integrity == "ok" && rows.all(|is_valid| is_valid == Ok(true)))
}

fn open_file(path: &Path) -> Result<Connection> {
    open_database(path, "", SCHEMA)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn flipped_bit_gives_the_value_or_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("snapshot.db");
        write_snapshot(&path, 1, &7_u64).unwrap();
        write_snapshot(&path, 0, &8_u64).unwrap();
        assert_eq!(read_snapshot::<u64>(&path, 2).unwrap(), None);
        let original = fs::read(&path).unwrap();
        let mut wrong_results = Vec::new();
        for offset in (0..original.len()).filter(|&offset| original[offset] != 0) {
            for bit_index in 0..8 {
                let mut bytes = original.clone();
                bytes[offset] ^= 1 << bit_index;
                let copy = tempfile::tempdir().unwrap();
                let path = copy.path().join("snapshot.db");
                fs::write(&path, bytes).unwrap();
                match read_snapshot::<u64>(&path, 1) {
                    Ok(Some(7)) | Err(_) => {}
                    Ok(value) => wrong_results.push((offset, bit_index, value)),
                }
            }
        }
        assert_eq!(wrong_results, []);
    }
}
