//! How many bytes a commit and a start write.

use std::fs::File;
use std::time::UNIX_EPOCH;

use lnquorum_protocol::history::{
    HistoryChunk, HistoryEntry, HistoryHead, HistoryRange, HtlcRecord,
};
use lnquorum_storage::{Batch, HashedChunk, Store, Table};

use crate::fixtures::create_store;

/// Returns the bytes that this thread has passed to write calls.
fn count_written_bytes() -> usize {
    let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    let value = counters
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "));
    value.unwrap().parse().unwrap()
}

#[test]
fn small_commit_writes_little_more_than_its_data() {
    const COMMIT_COUNT: usize = 200;
    const VALUE_BYTES: usize = 2500;
    let (_directory, store) = create_store();
    let start_bytes = count_written_bytes();
    for index in 0..COMMIT_COUNT {
        let mut batch = Batch::default();
        batch.put(Table(0), index.to_be_bytes(), [7; VALUE_BYTES]);
        store.commit(batch).unwrap();
    }
    let commit_bytes = (count_written_bytes() - start_bytes) / COMMIT_COUNT;
    assert!(commit_bytes < VALUE_BYTES + 3500, "{commit_bytes} bytes");
}

/// After a failed `fsync`, a log's pages can be readable, marked clean and absent from the disk.
#[test]
fn start_after_a_crash_writes_the_logs_again() {
    static VALUE: [u8; 200_000] = [7; 200_000];
    let (directory, store) = create_store();
    let mut batch = Batch::default();
    batch.put(Table(0), [0], VALUE);
    store.commit(batch).unwrap();
    let crashed = tempfile::tempdir().unwrap();
    let mut logs = Vec::new();
    for entry in std::fs::read_dir(directory.path()).unwrap() {
        let path = entry.unwrap().path();
        let copy_path = crashed.path().join(path.file_name().unwrap());
        if path.is_file() && std::fs::copy(&path, &copy_path).unwrap() > VALUE.len() as u64 {
            let log = File::open(copy_path).unwrap();
            log.set_modified(UNIX_EPOCH).unwrap();
            logs.push(log);
        }
    }
    let restarted = Store::open(crashed.path()).unwrap();
    let [log] = &logs[..] else {
        panic!("{} files have the commit", logs.len());
    };
    assert_ne!(log.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
    assert_eq!(restarted.get(Table(0), [0]).unwrap(), Some(VALUE.to_vec()));
}

#[test]
fn append_does_not_rewrite_a_long_incomplete_page() {
    const SLOT_COUNT: u32 = 100;
    let htlc = HtlcRecord {
        offered_by_us: true,
        amount_sat: 1,
        payment_hash: [1; 32],
        cltv_expiry: 1,
    };
    let entry = HistoryEntry {
        secret: [7; 32],
        htlcs: vec![htlc; 3],
    };
    let chunk = HashedChunk::new(HistoryChunk {
        previous: HistoryHead::default(),
        entries: vec![entry.clone(); 62],
    });
    let (_directory, store) = create_store();
    (0..SLOT_COUNT).for_each(|slot| store.preload_history(slot, &chunk).unwrap());
    let (mut head, mut written_bytes) = (chunk.get_end_head(), 0);
    for _ in 0..20 {
        let mut batch = Batch::default();
        (0..SLOT_COUNT).for_each(|slot| batch.append_history(slot, head, entry.clone()));
        store.commit(batch).unwrap();
        head = head.append(&entry);
        let start_bytes = count_written_bytes();
        store.flush_history().unwrap();
        written_bytes += count_written_bytes() - start_bytes;
    }
    let append_bytes = written_bytes / 20 / SLOT_COUNT as usize;
    assert!(append_bytes < 10_000, "{append_bytes} bytes");
    let chunk = store.read_chunk(0, HistoryRange { start: 0, end: 82 });
    assert!(chunk.unwrap().unwrap().entries == vec![entry; 82]);
}
