//! Opens a store in which one row or one file holds the fuzzer's bytes, with a valid checksum.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead, HistoryRange};
use lnquorum_storage::{Batch, RecordReader, SECRETS_PER_PAGE, StorageError, Store, Table};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::RECORDING;
use crate::file_tree::FileTree;

const TABLE: Table = Table(0);
/// One complete page and a part of the next.
const ENTRY_COUNT: u64 = SECRETS_PER_PAGE + 3;
const COMPLETE_SLOT: u32 = 1;
/// It has only the head after `ENTRY_COUNT` entries.
const GAP_SLOT: u32 = 2;

enum Location {
    /// A database, a table, and the column of its first row.
    Row(&'static str, &'static str, &'static str),
    /// A file and the key of its checksum.
    File(&'static str, i64),
}

const LOCATIONS: [Location; 6] = [
    Location::Row("history/index.db", "channels", "value"),
    Location::Row("history/index.db", "runs", "value"),
    Location::Row("history/index.db", "htlcs", "value"),
    Location::Row("journal-1.db", "journal", "operations"),
    Location::File("history/1.secrets", COMPLETE_SLOT as i64),
    Location::File("WATERMARK", 0),
];

static STORE_FILES: LazyLock<FileTree> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    let store = Store::open(&directory).unwrap();
    let (mut batch, mut head) = (Batch::default(), HistoryHead::default());
    for entry in build_chunk().entries {
        batch.append_history(COMPLETE_SLOT, head, entry.clone());
        head = head.append(&entry);
    }
    batch.advance_history(GAP_SLOT, head);
    batch.put(TABLE, "first", [1]);
    store.commit(batch).unwrap();
    drop(store);

    // The files of an open store have its last commit in the journal.
    let (store, mut batch) = (Store::open(&directory).unwrap(), Batch::default());
    batch.append_history(COMPLETE_SLOT, head, build_chunk().entries.remove(0));
    batch.put(TABLE, "second", [2]);
    batch.delete(TABLE, "first");
    store.commit(batch).unwrap();
    FileTree::read_directory(&directory)
});

fn build_chunk() -> HistoryChunk {
    let host = RECORDING.cluster.hosts[0].lock();
    let mut entries = Vec::from_iter(host.disk.history.values().cloned());
    let (secret, htlcs) = ([1; 32], Vec::new());
    entries.resize(ENTRY_COUNT as usize, HistoryEntry { secret, htlcs });
    let previous = HistoryHead::default();
    HistoryChunk { previous, entries }
}

impl Location {
    /// Returns the key of the checksum, and the value without the checksum.
    fn read_value(&self, directory: &Path) -> (i64, Vec<u8>) {
        let (key, mut bytes) = match *self {
            Self::File(file, key) => (key, fs::read(directory.join(file)).unwrap()),
            Self::Row(file, table, column) => {
                let query = format!("SELECT rowid, {column} FROM {table}");
                let connection = Connection::open(directory.join(file)).unwrap();
                (connection.query_row(&query, [], |row| row.try_into())).unwrap()
            }
        };
        bytes.truncate(bytes.len() - size_of::<u32>());
        (key, bytes)
    }

    fn write_value(&self, directory: &Path, value: &[u8]) {
        let (key, _) = self.read_value(directory);
        let checksum = crc32fast::hash(&[&key.to_le_bytes(), value].concat());
        let bytes = [value, &checksum.to_le_bytes()].concat();
        match *self {
            Self::File(file, _) => fs::write(directory.join(file), bytes).unwrap(),
            Self::Row(file, table, column) => {
                let query = format!("UPDATE {table} SET {column} = ?2 WHERE rowid = ?1");
                let connection = Connection::open(directory.join(file)).unwrap();
                connection.execute(&query, (key, bytes)).unwrap();
            }
        }
    }
}

pub fn open_store(location_index: u8, value: &[u8]) -> Option<()> {
    let location = LOCATIONS.get(usize::from(location_index))?;
    let directory = STORE_FILES.write_copy();
    location.write_value(directory.path(), value);
    let _ = RecordReader::open(&directory).and_then(|reader| reader.scan(TABLE, |_, _| Ok(())));
    exercise_store(&Store::open(&directory).ok()?).ok()
}

/// Delivers chunks, as a hostile coordinator can. They may not change or fail the store.
pub fn deliver_chunks(bytes: &[u8]) -> Option<()> {
    let chunks = borsh::from_slice(bytes).ok()?;
    let directory = STORE_FILES.write_copy();
    let store = Store::open(&directory).unwrap();
    store.fill_gaps(chunks).unwrap();
    for (number, expected) in (0..).zip(build_chunk().entries).step_by(9) {
        let secret = store.read_secret(GAP_SLOT, number).unwrap();
        assert!(secret.is_none_or(|secret| secret == expected.secret));
    }
    exercise_store(&store).unwrap();
    Some(())
}

fn exercise_store(store: &Store) -> Result<(), StorageError> {
    store.scan(TABLE, |_, _| Ok::<_, StorageError>(()))?;
    store.get(TABLE, "second")?;
    store.flush_history()?;
    for slot in [COMPLETE_SLOT, GAP_SLOT] {
        let (start, end) = (1, ENTRY_COUNT);
        store.read_secret(slot, start)?;
        store.read_secret(slot, end - 1)?;
        store.read_chunk(slot, HistoryRange { start, end })?;
        store.read_htlcs(slot, SECRETS_PER_PAGE)?;
        store.read_gaps(&store.list_gaps(0).0, 1000)?;
        store.fill_gaps(vec![(slot, build_chunk())])?;
        store.prune_history(slot, SECRETS_PER_PAGE)?;
    }
    let _ = (store.list_histories(), store.get_history_progress());
    Ok(())
}

pub fn build_value_seeds() -> Vec<Vec<u8>> {
    let directory = STORE_FILES.write_copy();
    ((0..).zip(&LOCATIONS))
        .map(|(index, location)| [vec![index], location.read_value(directory.path()).1].concat())
        .collect()
}

pub fn build_chunk_seeds() -> Vec<Vec<u8>> {
    let mut prefix = build_chunk();
    let entries = prefix.entries.split_off(SECRETS_PER_PAGE as usize - 1);
    let previous = prefix.compute_end_head();
    [build_chunk(), HistoryChunk { previous, entries }]
        .map(|chunk| borsh::to_vec(&vec![(GAP_SLOT, chunk)]).unwrap())
        .into()
}
