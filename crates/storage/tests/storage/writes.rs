//! How many bytes a commit writes.

use lnquorum_storage::{Batch, Table};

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
