//! Rows with a valid checksum whose fields contradict each other.

use std::path::Path;

use lnquorum_protocol::history::HistoryHead;
use lnquorum_storage::{StorageError, Store};
use rusqlite::Connection;

use crate::fixtures::*;

fn append_checksum(key: i64, value: &[u8]) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&key.to_le_bytes(), value].concat());
    [value, &checksum.to_le_bytes()].concat()
}

/// Writes `count` at `offset` of the only row of `table`.
fn overwrite_count(directory: &Path, table: &str, offset: usize, count: u64) {
    let connection = Connection::open(directory.join("history/index.db")).unwrap();
    let query = format!("SELECT rowid, value FROM {table}");
    let (key, mut row): (i64, Vec<u8>) =
        (connection.query_row(&query, [], |row| row.try_into())).unwrap();
    row[offset..][..8].copy_from_slice(&count.to_le_bytes());
    let row = append_checksum(key, &row[..row.len() - 4]);
    (connection.execute(&format!("UPDATE {table} SET value = ?1"), [row])).unwrap();
}

#[test]
fn inconsistent_history_row_counts_as_corrupt() {
    let reference = Reference::generate(130, 130, 3);
    for (field, table, offset, count) in [
        ("head.count", "channels", 1, 5),
        ("pruned_end", "channels", 41, 250),
        ("stored[0].end", "channels", 61, 0),
        ("shachain.count", "channels", 69, 127),
        ("previous.count", "runs", 4, 0),
        ("end.count", "runs", 44, 200),
    ] {
        let (directory, store) = create_store();
        reference.preload_store(&store);
        drop(store);
        overwrite_count(directory.path(), table, offset, count);

        let store = Store::open(directory.path()).unwrap();
        assert_eq!(store.read_secret(SLOT, 129).unwrap(), None, "{field}");
        assert_eq!(store.get_history_progress().corruption_count, 1, "{field}");
        reference.preload_store(&store);
        reference.assert_stored(&store, 0..130);
    }
}

#[test]
fn journal_row_with_an_impossible_head_is_corrupt() {
    let (directory, store) = create_store();
    drop(store);
    let head = HistoryHead {
        count: u64::MAX,
        ..HistoryHead::default()
    };
    // One `HistoryChange::Advance`, and no record writes.
    let row = borsh::to_vec(&(vec![(SLOT, 1u8, head)], 0u32)).unwrap();
    Connection::open(directory.path().join("journal-0.db"))
        .unwrap()
        .execute(
            "REPLACE INTO journal VALUES (1, ?1)",
            [append_checksum(1, &row)],
        )
        .unwrap();
    let error = Store::open(directory.path()).err().unwrap();
    assert!(matches!(error, StorageError::Corrupt { .. }), "{error}");
    assert!(error.to_string().contains("journal row 1 has"), "{error}");
}

#[test]
fn lost_or_damaged_row_of_an_append_makes_its_page_a_gap() {
    let reference = Reference::generate(130, 0, 3);
    for change in ["", "DELETE FROM tails", "UPDATE tails SET value = x'00'"] {
        let (directory, store) = create_store();
        for range in [0..20, 20..21, 21..30, 30..31] {
            reference.append_range(&store, range);
            store.flush_history().unwrap();
        }
        drop(store);
        if !change.is_empty() {
            let connection = Connection::open(directory.path().join("history/index.db")).unwrap();
            let sql = format!("{change} WHERE key % 256 = 21");
            assert_eq!(connection.execute(&sql, []), Ok(1));
        }

        let store = Store::open(directory.path()).unwrap();
        assert_eq!(
            store.read_secret(SLOT, 30).unwrap().is_some(),
            change.is_empty()
        );
        let missing_count = store.get_history_progress().missing_count;
        assert_eq!(missing_count, if change.is_empty() { 0 } else { 31 });
        reference.append_range(&store, 31..40);
        reference.fill_gaps(&store, 7);
        reference.assert_stored(&store, 0..40);
        reference.append_range(&store, 40..130);
        reference.assert_stored(&store, 0..130);
    }
}
