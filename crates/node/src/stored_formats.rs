//! This release must read the node's log, step metadata and invoices in `fixtures/format-1`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use lnquorum_client::{Client, ClientOptions, StepLog, StoreLog};
use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::{Cluster, Step};
use lnquorum_setup::{MANIFEST_FILE, ManifestFile};
use serde_json::Value;
use tempfile::TempDir;

use crate::channel::step_metadata::{PlainInstruction, StepMetadata};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/format-1");
/// The amount of the invoice and of each forward.
pub const AMOUNT_MSAT: u64 = 10_000_000;
/// The first byte of a log value that holds a step and its metadata.
const STEP_TAG: u8 = 1;

pub fn read_expected_values() -> Value {
    let json = fs::read(Path::new(FIXTURE_DIRECTORY).join("expected.json")).unwrap();
    serde_json::from_slice(&json).unwrap()
}

/// Returns a writable copy of the regular files in `relative_path` of the fixture.
pub fn copy_files(relative_path: &str) -> TempDir {
    let copy = TempDir::new().unwrap();
    for entry in fs::read_dir(Path::new(FIXTURE_DIRECTORY).join(relative_path)).unwrap() {
        let entry = entry.unwrap();
        if entry.path().is_file() {
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
    }
    copy
}

#[tokio::test]
async fn log_has_the_states_free_slots_and_step_metadata() {
    let expected = read_expected_values();
    let manifest = ManifestFile::load(
        &Path::new(FIXTURE_DIRECTORY)
            .join("node")
            .join(MANIFEST_FILE),
    );
    let cluster = Cluster::new(manifest.unwrap().to_manifest().unwrap()).unwrap();
    let directory = copy_files("node/data/client");
    let log = StoreLog::open(directory.path().into()).await.unwrap();
    let values: Vec<_> = log.load().try_concat().await.unwrap();
    let step_metadata_list: BTreeMap<_, _> = values
        .iter()
        .filter_map(|value| value.strip_prefix(&[STEP_TAG]))
        .map(|bytes| borsh::from_slice::<(Step, Vec<u8>)>(bytes).unwrap())
        .filter_map(|(step, step_metadata)| {
            Some((step.header.slot, StepMetadata::decode(&step_metadata)?))
        })
        .collect();
    // Without links, all that the client knows comes from the log.
    let options = ClientOptions {
        log: Some(Arc::new(log)),
        ..ClientOptions::new(Arc::new(cluster), IdentityKey::from_seed(&[0; 32]))
    };
    let client = Client::start(options).await.unwrap();

    let mut states = client.list_states();
    states.retain(|state| state.channel.is_some());
    assert_eq!(states.len(), 3);
    assert!(client.get_health().free_slot_count > 0);
    for state in states {
        let certified = client.get_certified(state.slot).unwrap();
        certified.verify(client.cluster()).unwrap();
        let step_metadata = &step_metadata_list[&state.slot];
        if state.slot == expected["slot"] {
            let channel = state.channel.as_ref().unwrap();
            assert_eq!(channel.local_balance_msat, expected["balance_msat"]);
            assert_eq!(channel.history.count, expected["secret_count"]);
            assert_eq!(step_metadata.plain.payloads.len(), 1);
        }
    }
    let mut instructions = step_metadata_list
        .values()
        .flat_map(|step_metadata| step_metadata.plain.instructions.values());
    assert!(instructions.any(|instruction| {
        matches!(
            instruction,
            PlainInstruction::Forward {
                amount_msat: AMOUNT_MSAT,
                ..
            }
        )
    }));
    let plan = step_metadata_list
        .values()
        .find_map(|step_metadata| step_metadata.funding_plan.as_ref());
    assert_eq!(plan.unwrap().txid.to_string(), expected["funding_txid"]);
}
