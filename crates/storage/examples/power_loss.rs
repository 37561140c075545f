//! The two halves of `scripts/check-power-loss`: a workload that takes every write path of a store, and
//! the check of an image of its directory.

use std::collections::BTreeMap;
use std::error::Error;

use lnquorum_protocol::history::{HistoryEntry, HistoryHead};
use lnquorum_storage::{Batch, RecordReader, StorageError, Store, Table};

const TABLE: Table = Table(0);
const COUNT_KEY: [u8; 1] = [u8::MAX];
const SLOT: u32 = 1;
/// Commit 13 seals a page of the history.
const ENTRIES_PER_COMMIT: u8 = 10;

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// Returns the writes of commit `number`; `None` deletes the key.
fn list_writes(number: u8) -> [(Vec<u8>, Option<Vec<u8>>); 4] {
    [
        (vec![number % 3], Some(vec![number; 6000])),
        (vec![10 + number], Some(vec![number; 100])),
        (vec![10 + number / 2], None),
        (COUNT_KEY.into(), Some(vec![number])),
    ]
}

fn build_entry(entry_number: u64) -> HistoryEntry {
    HistoryEntry {
        secret: [entry_number as u8; 32],
        htlcs: Vec::new(),
    }
}

/// Prints each commit's number once it is durable.
fn run_workload(directory: &str) -> Result<(), StorageError> {
    let (mut store, mut head) = (Store::open(directory)?, HistoryHead::default());
    for number in 1..=16 {
        let mut batch = Batch::default();
        for (key, value) in list_writes(number) {
            match value {
                Some(value) => batch.put(TABLE, key, value),
                None => batch.delete(TABLE, key),
            }
        }
        for _ in 0..ENTRIES_PER_COMMIT {
            let entry = build_entry(head.count);
            batch.append_history(SLOT, head, entry.clone());
            head = head.append(&entry);
        }
        store.commit(batch)?;
        println!("{number}");
        match number {
            2 | 6 | 8 | 14 => store.flush_journal()?,
            7 | 13 => store.flush_history()?,
            10 => store.erase_superseded_records()?,
            4 | 12 => {
                drop(store);
                store = Store::open_log_structured(directory)?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// Requires the exact content after some commit, which is at least `synced_count`.
fn check_image(directory: &str, synced_count: u8) -> Result<(), StorageError> {
    let read_only = match synced_count {
        0 => None,
        _ => RecordReader::open(directory)?.get(TABLE, COUNT_KEY)?,
    };
    let (store, mut records) = (Store::open_log_structured(directory)?, Records::new());
    store.scan(TABLE, |key, value| {
        records.insert(key.into(), value.into());
        Ok::<_, StorageError>(())
    })?;
    let commit_count = records.get(&COUNT_KEY[..]).map_or(0, |value| value[0]);
    assert!(commit_count >= synced_count, "{commit_count} commits");
    assert!(synced_count == 0 || read_only == Some(vec![commit_count]));
    let mut expected = Records::new();
    for (key, value) in (1..=commit_count).flat_map(list_writes) {
        match value {
            Some(value) => expected.insert(key, value),
            None => expected.remove(&key),
        };
    }
    assert!(
        records == expected,
        "wrong records after {commit_count} commits"
    );
    for number in 0..u64::from(commit_count * ENTRIES_PER_COMMIT) {
        assert_eq!(
            store.read_secret(SLOT, number)?,
            Some(build_entry(number).secret)
        );
    }
    store.erase_superseded_records()
}

fn main() -> Result<(), Box<dyn Error>> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [directory] => Ok(run_workload(directory)?),
        [directory, synced_count] => Ok(check_image(directory, synced_count.parse()?)?),
        _ => Err("usage: power_loss DIRECTORY [SYNCED_COUNT]".into()),
    }
}
