//! The files of a log-structured store: their size, their damage, and the conversion to them.

use std::fs;
use std::path::{Path, PathBuf};

use lnquorum_storage::{Batch, RecordReader, StorageError, Store, Table};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::{
    copy_crash_image, corrupt_pattern, create_log_structured_store, create_store,
};
use crate::records::{TABLE, put_record, scan_records};

fn list_value_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|found| found == "bin")))
}

#[track_caller]
fn assert_corrupt<T>(result: Result<T, StorageError>, expected_path: &Path) {
    match result.map(drop) {
        Err(StorageError::Corrupt { path, .. }) => assert_eq!(path, expected_path),
        result => panic!("expected a corrupt {expected_path:?}, got {result:?}"),
    }
}

#[test]
fn conversion_keeps_every_table_and_is_permanent() {
    let (directory, store) = create_store();
    let mut batch = Batch::default();
    for table in [0, 1, 255] {
        (0..100u8).for_each(|key| batch.put(Table(table), [key], vec![table; key.into()]));
    }
    batch.put(TABLE, [], *b"empty key");
    store.commit(batch).unwrap();
    store.flush_journal().unwrap();
    put_record(&store, &[7], b"journaled");
    let read_tables =
        |store: &Store| [0, 1, 255].map(|table| scan_records(store, Table(table)).unwrap());
    let (expected, image) = (read_tables(&store), copy_crash_image(directory.path()));

    assert_eq!(
        read_tables(&Store::open_log_structured(image.path()).unwrap()),
        expected
    );
    let value = RecordReader::open(image.path()).unwrap().get(TABLE, [7]);
    assert_eq!(value.unwrap().unwrap(), b"journaled");
    let store = Store::open(image.path()).unwrap();
    assert_eq!(read_tables(&store), expected);
    assert_eq!(store.get_retired(TABLE, []).unwrap().unwrap(), b"empty key");
}

#[test]
fn files_stay_within_twice_the_live_values() {
    const VALUE_BYTES: usize = 64 << 10;
    let (directory, store) = create_log_structured_store();
    let (mut rng, mut versions) = (StdRng::seed_from_u64(1), [0; 256]);
    for version in 0..30 {
        let mut batch = Batch::default();
        // Each file keeps one live value, so only a relocation frees it.
        for key in
            (version..=u8::MAX).filter(|&key| [0, key].contains(&version) || rng.random_bool(0.25))
        {
            versions[usize::from(key)] = version;
            batch.put(TABLE, [key], vec![version; VALUE_BYTES]);
        }
        store.commit(batch).unwrap();
        store.flush_journal().unwrap();
    }
    drop(store);
    let sizes = list_value_files(directory.path())
        .into_iter()
        .map(|path| path.metadata().unwrap().len());
    let size_mib = sizes.sum::<u64>() >> 20;
    assert!(size_mib <= 2 * 16 + 32 + 8, "{size_mib} MiB for 16");
    let expected = (0..=u8::MAX)
        .zip(versions)
        .map(|(key, version)| (vec![key], vec![version; VALUE_BYTES]));
    let store = Store::open(directory.path()).unwrap();
    assert!(
        scan_records(&store, TABLE)
            .unwrap()
            .into_iter()
            .eq(expected)
    );
}

#[test]
fn many_small_retirements_leave_few_files_and_every_key() {
    let (directory, store) = create_log_structured_store();
    for key in 0..220u8 {
        let mut batch = Batch::default();
        batch.put(TABLE, [key], [key]);
        // These make the rows of the index exceed their limit.
        (0..50u8).for_each(|key| batch.put(Table(2), [key], [key]));
        store.commit(batch).unwrap();
        store.flush_journal().unwrap();
    }
    drop(store);
    assert!(list_value_files(directory.path()).len() <= 192);
    let expected = Vec::from_iter((0..220).map(|key| (vec![key], vec![key])));
    assert_eq!(
        scan_records(&Store::open(directory.path()).unwrap(), TABLE).unwrap(),
        expected
    );
}

#[test]
fn damaged_short_old_or_missing_file_is_an_error_that_names_it() {
    let (directory, store) = create_log_structured_store();
    put_record(&store, b"key", b"record value");
    drop(store);
    let [path] = &list_value_files(directory.path())[..] else {
        panic!("expected one value file");
    };
    let read_record = || Store::open(directory.path())?.get(TABLE, b"key");
    corrupt_pattern(path, b"record value");
    assert_corrupt(read_record(), path);
    for content in ["older value!", "record valu"] {
        fs::write(path, content).unwrap();
        assert_corrupt(read_record(), path);
    }
    fs::remove_file(path).unwrap();
    assert_corrupt(read_record(), path);
    assert_corrupt(RecordReader::open(directory.path()), path);
    fs::write(path, "record value").unwrap();
    assert_eq!(read_record().unwrap().unwrap(), b"record value");
}

#[test]
fn lost_row_of_the_index_is_an_error_and_deletes_no_file() {
    for number in 1..=4 {
        let (directory, store) = create_log_structured_store();
        for key in [b"first", b"other"] {
            put_record(&store, key, b"value");
            store.flush_journal().unwrap();
        }
        drop(store);
        let path = directory.path().join("records.db");
        let sql = "DELETE FROM locations WHERE number = ?1";
        assert_eq!(
            rusqlite::Connection::open(&path)
                .unwrap()
                .execute(sql, [number]),
            Ok(1)
        );
        assert_corrupt(Store::open(directory.path()), &path);
        assert_eq!(list_value_files(directory.path()).len(), 2);
    }
}

#[test]
fn old_database_is_an_error_and_deletes_no_file() {
    let (directory, store) = create_log_structured_store();
    put_record(&store, b"first", b"value");
    drop(store);
    let path = directory.path().join("records.db");
    let old_bytes = fs::read(&path).unwrap();
    put_record(&Store::open(directory.path()).unwrap(), b"other", b"value");
    fs::write(path, old_bytes).unwrap();
    assert_corrupt(Store::open(directory.path()), directory.path());
    assert_eq!(list_value_files(directory.path()).len(), 2);
}

#[test]
fn erasure_removes_the_files_of_an_interrupted_conversion() {
    let (directory, store) = create_store();
    put_record(&store, b"key", b"old secret");
    drop(store);
    // A conversion writes its files before the row that names them.
    fs::write(directory.path().join("values-1.bin"), "old secret").unwrap();

    let store = Store::open(directory.path()).unwrap();
    put_record(&store, b"key", b"new secret");
    store.erase_superseded_records().unwrap();
    assert_eq!(list_value_files(directory.path()), [] as [PathBuf; 0]);
    assert_eq!(store.get(TABLE, b"key").unwrap().unwrap(), b"new secret");
}
