//! This release must replay the steps that a kill of the previous release has left in a loaded voter.

use std::collections::BTreeMap;
use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use lnquorum_protocol::{Cluster, StoredRecord};
use lnquorum_setup::{KEY_FILE, VoterDirectory};
use lnquorum_storage::RecordReader;
use lnquorum_testkit::cluster::copy_directory;
use lnquorum_voter::{RECORD_TABLE, STORE_DIRECTORY, open_records};
use tempfile::TempDir;

const FIXTURE_DIRECTORY: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../fixtures/format-4/crashed-witness"
);

fn list_records(reader: &RecordReader) -> Vec<StoredRecord> {
    let mut records = Vec::new();
    let read_record = |_: &[u8], value: &[u8]| -> anyhow::Result<()> {
        records.push(StoredRecord::decode(value)?);
        Ok(())
    };
    reader.scan(RECORD_TABLE, read_record).unwrap();
    records
}

#[test]
fn steps_of_a_killed_voter_of_format_4_give_their_certified_states() {
    let copy = TempDir::new().unwrap();
    copy_directory(Path::new(FIXTURE_DIRECTORY), copy.path()).unwrap();
    set_permissions(copy.path().join(KEY_FILE), Permissions::from_mode(0o600)).unwrap();
    let directory = VoterDirectory::load(copy.path()).unwrap();
    let cluster = Cluster::new(directory.manifest.clone()).unwrap();

    let stored = RecordReader::open(directory.data_directory.join(STORE_DIRECTORY)).unwrap();
    let mut last_headers = BTreeMap::new();
    for record in list_records(&stored) {
        if let StoredRecord::Step(step) = record {
            last_headers.insert(step.certificate.header.slot, step.certificate.header);
        }
    }
    drop(stored);
    // The allowance table and four channels.
    assert_eq!(
        Vec::from_iter(last_headers.keys().copied()),
        [0, 1, 2, 3, 4]
    );

    for record in list_records(&open_records(&directory).unwrap()) {
        assert!(!matches!(record, StoredRecord::Step(_)));
        if let (Some(certified), _) = record.into_slot_parts()
            && let Some(header) = last_headers.remove(&certified.state.slot)
        {
            assert_eq!(certified.certificate.header, header);
            certified.verify(&cluster).unwrap();
        }
    }
    assert!(last_headers.is_empty(), "no state for {last_headers:?}");
}
