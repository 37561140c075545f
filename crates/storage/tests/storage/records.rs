//! Records, the directory lock and crash recovery.

use std::collections::BTreeMap;

use lnquorum_storage::{Batch, RecordReader, StorageError, Store, Table};
use rand::prelude::*;

use crate::fixtures::*;

pub const TABLE: Table = Table(1);

pub fn put_record(store: &Store, key: &[u8], value: &[u8]) {
    let mut batch = Batch::default();
    batch.put(TABLE, key, value);
    store.commit(batch).unwrap();
}

/// Commits more than a segment of the journal holds.
fn fill_journal(store: &Store) {
    for _ in 0..33 {
        let mut batch = Batch::default();
        (0..256).for_each(|_| batch.put(Table(9), b"filler", [0; 4096]));
        store.commit(batch).unwrap();
    }
}

type Record = (Vec<u8>, Vec<u8>);

pub fn scan_records(store: &Store, table: Table) -> Result<Vec<Record>, StorageError> {
    let mut records = Vec::new();
    store.scan::<StorageError>(table, |key, value| {
        records.push((key.to_vec(), value.to_vec()));
        Ok(())
    })?;
    Ok(records)
}

#[test]
fn records_survive_reopening_and_scan_in_key_order() {
    let (directory, store) = create_store();
    let mut batch = Batch::default();
    for key in (0..=200u8).rev() {
        for table in [0, 1, 255] {
            batch.put(Table(table), [key], [table, key]);
        }
    }
    batch.delete(TABLE, [200]);
    batch.put(TABLE, [], vec![9; 200_000]);
    store.commit(batch).unwrap();
    drop(store);

    let store = Store::open(directory.path()).unwrap();
    let mut expected = vec![(vec![], vec![9; 200_000])];
    expected.extend((0..200).map(|key| (vec![key], vec![1, key])));
    assert_eq!(scan_records(&store, TABLE).unwrap(), expected);
    assert_eq!(scan_records(&store, Table(255)).unwrap().len(), 201);
    assert_eq!(store.get(TABLE, [200]).unwrap(), None);
    assert_eq!(store.get(Table(0), [200]).unwrap(), Some(vec![0, 200]));
}

#[test]
fn directory_is_locked_until_the_last_clone_is_dropped() {
    let (directory, store) = create_store();
    let clone = store.clone();
    drop(store);
    let result = Store::open(directory.path());
    assert!(matches!(result, Err(StorageError::Locked(_))));
    drop(clone);
    assert!(Store::open(directory.path()).is_ok());
}

#[test]
fn unknown_format_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("FORMAT"), "lnquorum-storage 7\n").unwrap();
    let result = Store::open(directory.path());
    assert!(matches!(
        result,
        Err(StorageError::UnsupportedFormat { .. })
    ));
}

#[test]
fn crash_recovers_records_and_journaled_history() {
    let (directory, store) = create_store();
    let reference = Reference::generate(200, 0, 3);
    put_record(&store, b"key", b"value");
    reference.append_range(&store, 0..200);

    let image = copy_crash_image(directory.path());
    let recovered = Store::open(image.path()).unwrap();
    assert_eq!(recovered.get(TABLE, b"key").unwrap().unwrap(), b"value");
    reference.assert_stored(&recovered, 0..200);
}

#[test]
fn torn_commit_is_discarded_whole() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"synced");
    let watermark = std::fs::read(directory.path().join("WATERMARK")).unwrap();
    let reference = Reference::generate(1, 0, 1);
    let mut batch = Batch::default();
    batch.put(TABLE, b"key", *b"torn");
    batch.append_history(SLOT, reference.heads[0], reference.entries[0].clone());
    store.commit(batch).unwrap();

    let image = copy_crash_image(directory.path());
    std::fs::write(image.path().join("WATERMARK"), watermark).unwrap();
    let log_path = image.path().join("journal-1.db-wal");
    let log = std::fs::read(&log_path).unwrap();
    std::fs::write(&log_path, &log[..log.len() - 100]).unwrap();
    let recovered = Store::open(image.path()).unwrap();
    assert_eq!(recovered.get(TABLE, b"key").unwrap().unwrap(), b"synced");
    assert_eq!(recovered.read_secret(SLOT, 0).unwrap(), None);
}

#[test]
fn corruption_in_the_synced_log_is_fatal_at_every_start() {
    let (directory, store) = create_store();
    for value in [b"first value", b"other value", b"third value"] {
        put_record(&store, b"key", value);
    }
    let image = copy_crash_image(directory.path());
    corrupt_pattern(&image.path().join("journal-1.db-wal"), b"other value");
    for _ in 0..2 {
        let error = Store::open(image.path()).err().unwrap().to_string();
        assert!(error.contains("holds 1 commits, but 3 were"), "{error}");
    }
}

#[test]
fn lost_segment_is_fatal() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"value");
    fill_journal(&store);
    // A commit reaches the second segment once the background thread has swapped them.
    let second_log = directory.path().join("journal-0.db-wal");
    while std::fs::metadata(&second_log).unwrap().len() < 20_000 {
        put_record(&store, b"other key", b"value");
    }
    for name in ["journal-0.db", "journal-1.db"] {
        let image = copy_crash_image(directory.path());
        std::fs::remove_file(image.path().join(name)).unwrap();
        let result = RecordReader::open(image.path());
        assert!(matches!(result, Err(StorageError::Corrupt { .. })));
        let result = Store::open(image.path());
        assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    }
}

/// The table is durable before the segment is emptied, so a crash in between leaves both.
#[test]
fn segment_that_is_already_retired_is_ignored() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"old value");
    let before = copy_crash_image(directory.path());
    put_record(&store, b"key", b"new value");
    drop(store);
    let image = copy_crash_image(directory.path());
    for name in ["journal-1.db", "journal-1.db-wal"] {
        std::fs::copy(before.path().join(name), image.path().join(name)).unwrap();
    }
    let value = RecordReader::open(image.path()).unwrap().get(TABLE, b"key");
    assert_eq!(value.unwrap().unwrap(), b"new value");
    let recovered = Store::open(image.path()).unwrap();
    assert_eq!(recovered.get(TABLE, b"key").unwrap().unwrap(), b"new value");
    put_record(&recovered, b"other key", b"value");
    drop(recovered);
    let records = scan_records(&Store::open(image.path()).unwrap(), TABLE);
    assert_eq!(records.unwrap().len(), 2);
}

/// The panic stands for any failure in the middle of a commit, such as a full disk.
#[test]
fn unfinished_commit_never_reaches_the_table() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"synced");
    let mut batch = Batch::default();
    batch.put(TABLE, b"key", vec![1; 100_000]);
    batch.put_all(TABLE, std::iter::from_fn(|| panic!("the commit fails")));
    let clone = store.clone();
    assert!(
        std::thread::spawn(move || clone.commit(batch))
            .join()
            .is_err()
    );
    let result = scan_records(&store, TABLE);
    assert!(matches!(result, Err(StorageError::Poisoned(_))));
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    assert_eq!(store.get(TABLE, b"key").unwrap().unwrap(), b"synced");
}

#[test]
fn deleted_database_is_fatal() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"value");
    drop(store);
    std::fs::remove_file(directory.path().join("records.db")).unwrap();
    let result = Store::open(directory.path());
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
}

#[test]
fn corrupt_record_is_fatal_and_poisons_the_store() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"record value");
    drop(store);
    corrupt_pattern(&directory.path().join("records.db"), b"record value");

    let store = Store::open(directory.path()).unwrap();
    let result = scan_records(&store, TABLE);
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    let mut batch = Batch::default();
    batch.delete(TABLE, b"key");
    let result = store.commit(batch);
    assert!(matches!(result, Err(StorageError::Poisoned(_))));
}

#[test]
fn failed_history_write_poisons_the_store_and_loses_nothing() {
    let (directory, store) = create_store();
    let secret_file = directory.path().join(format!("history/{SLOT}.secrets"));
    std::fs::create_dir(&secret_file).unwrap();
    let reference = Reference::generate(200, 0, 3);
    reference.append_range(&store, 0..200);
    assert!(store.flush_history().is_err());
    let result = store.get(TABLE, b"key");
    assert!(matches!(result, Err(StorageError::Poisoned(_))));
    drop(store);

    std::fs::remove_dir(&secret_file).unwrap();
    reference.assert_stored(&Store::open(directory.path()).unwrap(), 0..200);
}

#[test]
fn journal_keeps_unapplied_operations_when_trimmed() {
    let (directory, store) = create_store();
    let reference = Reference::generate(600, 0, 3);
    reference.append_range(&store, 0..1);
    fill_journal(&store);
    for number in 1..300 {
        reference.append_range(&store, number..number + 1);
    }
    store.flush_history().unwrap();
    for number in 300..600 {
        reference.append_range(&store, number..number + 1);
    }
    // The last commit of so many retires a segment itself, if the background thread has not.
    (0..9).for_each(|_| fill_journal(&store));
    // The image has no history directory, so it shows what the journal alone holds.
    let image = copy_crash_image(directory.path());
    let recovered = Store::open(image.path()).unwrap();
    assert_eq!(recovered.read_secret(SLOT, 0).unwrap(), None);
    // After a periodic flush of all entries, the journal has none, and so there is no gap.
    let journal_start = list_gap_ranges(&recovered)
        .first()
        .map_or(600, |gap| gap.end);
    let has_background_flush = store.get_history_progress().stored_count > 300;
    assert!(journal_start <= 300 || has_background_flush);
    reference.assert_stored(&recovered, journal_start..600);
}

#[test]
fn newest_write_of_a_key_wins_across_the_journal_the_table_and_crashes() {
    check_newest_writes(create_store());
}

#[test]
fn newest_write_of_a_key_wins_across_the_journal_the_value_log_and_crashes() {
    check_newest_writes(create_log_structured_store());
}

fn check_newest_writes((mut directory, mut store): (tempfile::TempDir, Store)) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut expected = BTreeMap::new();
    for _ in 0..150 {
        let mut batch = Batch::default();
        for _ in 0..rng.random_range(1..8) {
            let key = vec![rng.random_range(0..12)];
            match [Some(10), Some(5000), None][rng.random_range(0..3)] {
                Some(size_bytes) => {
                    let value = vec![rng.random(); size_bytes];
                    batch.put(TABLE, &key, value.clone());
                    expected.insert(key, value);
                }
                None => {
                    batch.delete(TABLE, &key);
                    expected.remove(&key);
                }
            }
        }
        store.commit(batch).unwrap();
        match rng.random_range(0..20) {
            0 => {
                store.flush_history().unwrap();
                fill_journal(&store);
            }
            6 => {
                drop(store);
                store = Store::open(directory.path()).unwrap();
            }
            1..=2 => {
                let image = copy_crash_image(directory.path());
                let mut records = BTreeMap::new();
                let visit = |key: &[u8], value: &[u8]| {
                    records.insert(key.to_vec(), value.to_vec());
                    Ok::<_, StorageError>(())
                };
                (RecordReader::open(image.path()).unwrap().scan(TABLE, visit)).unwrap();
                assert_eq!(records, expected);
                let keys = RecordReader::open(image.path()).unwrap().list_keys(TABLE);
                assert!(keys.unwrap().iter().eq(expected.keys()));
                store = Store::open(image.path()).unwrap();
                directory = image;
            }
            3..=5 => assert_eq!(
                scan_records(&store, TABLE).unwrap(),
                Vec::from_iter(expected.clone())
            ),
            _ => {}
        }
        for key in (0..12).map(|key| vec![key]) {
            assert_eq!(store.get(TABLE, &key).unwrap().as_ref(), expected.get(&key));
        }
    }
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    assert_eq!(
        scan_records(&store, TABLE).unwrap(),
        Vec::from_iter(expected)
    );
}

#[test]
fn log_stays_bounded_and_complete_under_uninterrupted_commits() {
    let (directory, store) = create_store();
    let build_value = |index: u16| index.to_be_bytes().repeat(50_000);
    for index in 0..3000 {
        put_record(&store, &[index as u8], &build_value(index));
    }
    for name in ["records.db-wal", "journal-0.db-wal", "journal-1.db-wal"] {
        let log = std::fs::metadata(directory.path().join(name)).unwrap();
        assert!(log.len() < 160 << 20, "{name}: {} of 300 MB", log.len());
    }
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    for index in 3000 - 256..3000 {
        assert!(store.get(TABLE, [index as u8]).unwrap() == Some(build_value(index)));
    }
}

#[test]
fn erasure_removes_superseded_values_from_every_file() {
    check_erasure(create_store());
    check_erasure(create_log_structured_store());
}

fn check_erasure((directory, store): (tempfile::TempDir, Store)) {
    const SECRET: &[u8] = b"a secret of the old keys";
    let list_files_with_secret = || {
        let entries = std::fs::read_dir(directory.path()).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.is_file()).filter(|path| {
            let bytes = std::fs::read(path).unwrap();
            bytes.windows(SECRET.len()).any(|window| window == SECRET)
        }))
    };
    let put_secrets = |store: &Store| {
        let mut batch = Batch::default();
        (0..40u8).for_each(|key| batch.put(TABLE, [key], SECRET.repeat(1 + 20 * usize::from(key))));
        store.commit(batch).unwrap();
    };
    // Closing moves the first copies into the table. The second ones stay in the journal.
    put_secrets(&store);
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    put_secrets(&store);
    let mut batch = Batch::default();
    (0..20u8).for_each(|key| batch.put(TABLE, [key], [key]));
    (20..40u8).for_each(|key| batch.delete(TABLE, [key]));
    store.commit(batch).unwrap();
    assert!(list_files_with_secret().len() >= 2);

    store.erase_superseded_records().unwrap();
    assert_eq!(list_files_with_secret(), Vec::<std::path::PathBuf>::new());
    put_record(&store, &[20], &[20]);
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    let expected = Vec::from_iter((0..=20).map(|key| (vec![key], vec![key])));
    assert_eq!(scan_records(&store, TABLE).unwrap(), expected);
}

#[test]
fn missing_or_empty_watermark_does_not_hide_a_lost_commit() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"synced");
    for is_empty in [false, true] {
        let image = copy_crash_image(directory.path());
        for name in ["WATERMARK", "journal-1.db-wal"] {
            std::fs::remove_file(image.path().join(name)).unwrap();
        }
        if is_empty {
            std::fs::write(image.path().join("WATERMARK"), []).unwrap();
        }
        for _ in 0..2 {
            let error = Store::open(image.path()).map(drop).unwrap_err();
            assert!(error.to_string().contains("WATERMARK"), "{error}");
        }
    }
}
