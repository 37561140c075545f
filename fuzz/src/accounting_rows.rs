//! Reads a page of the node's accounting history from arbitrary rows, with an arbitrary cursor.

use std::sync::Arc;

use lnquorum_node::control::HistoryRequest;
use lnquorum_node::{Accounting, PaymentStore};
use lnquorum_storage::{Batch, StorageError, Store, Table};
use tempfile::TempDir;

use crate::file_tree::{FIXTURE_DIRECTORY, FileTree};
use crate::run_future;

const STORE_DIRECTORY: &str = "payments";

/// The cursor, and each row's table, key and value.
type Input = (Vec<u8>, Vec<(u8, Vec<u8>, Vec<u8>)>);

pub fn read_page(bytes: &[u8]) -> Option<()> {
    let (cursor, rows): Input = borsh::from_slice(bytes).ok()?;
    let (directory, mut batch) = (TempDir::new().unwrap(), Batch::default());
    for (table, key, value) in rows {
        batch.put(Table(table), key, value);
    }
    let store = Store::open(directory.path().join(STORE_DIRECTORY)).unwrap();
    store.commit(batch).ok()?;
    drop(store);
    let store = Arc::new(PaymentStore::open(directory.path()).ok()?);
    let accounting = Arc::new(Accounting::load(store).ok()?);
    accounting.check_scanner_tables().ok()?;
    let request = HistoryRequest {
        from_s: 0,
        until_s: None,
        cursor,
    };
    let page = run_future(accounting.read_page(request)).ok()?;
    serde_json::to_string(&page).unwrap();
    (!page.entries.is_empty()).then_some(())
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let path = format!("{FIXTURE_DIRECTORY}/format-4/running/node/data/{STORE_DIRECTORY}");
    let directory = FileTree::read_directory(path).write_copy();
    let (store, mut rows) = (Store::open(directory.path()).unwrap(), Vec::new());
    for table in 1..=5 {
        let read_row = |key: &[u8], value: &[u8]| {
            rows.push((table, key.into(), value.into()));
            Ok::<_, StorageError>(())
        };
        store.scan(Table(table), read_row).unwrap();
    }
    let input: Input = (vec![0; 8], rows);
    vec![borsh::to_vec(&input).unwrap()]
}
