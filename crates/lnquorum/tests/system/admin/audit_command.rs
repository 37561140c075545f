//! `lnquorum audit` on the logs of a real cluster.

use lnquorum_admin::audit::FindingKind;
use lnquorum_admin::{Operator, OwnRecordReader};
use lnquorum_crypto::{GroupKeys, PointId};
use lnquorum_protocol::{Output, RecordKey, Request, StoredRecord, VoteRecord};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{Batch, StorageError, Store};
use lnquorum_testkit::cluster::Process;
use lnquorum_voter::{RECORD_TABLE, STORE_DIRECTORY};

use super::{AuditReport, Path, assert_command_fails, build_command, run_audit};
use crate::onchain::scenario::Scenario;

/// Applies `edit` to the votes on `slot` in the store of the stopped `device`.
pub fn edit_stored_votes(
    cluster_directory: &Path,
    device: u8,
    slot: u32,
    edit: impl FnOnce(&mut VoteRecord, &GroupKeys),
) {
    let directory =
        VoterDirectory::load(&cluster_directory.join(format!("device{device}"))).unwrap();
    let store = Store::open(directory.data_directory.join(STORE_DIRECTORY)).unwrap();
    let read_votes = |key: RecordKey| {
        let value = store.get(RECORD_TABLE, borsh::to_vec(&key).unwrap());
        StoredRecord::decode(&value.unwrap()?)
            .unwrap()
            .into_slot_parts()
            .1
    };
    let keys = [RecordKey::Votes(slot), RecordKey::Certified(slot)];
    let mut votes = keys.into_iter().find_map(read_votes).unwrap();
    edit(&mut votes, &directory.group_keys.unwrap());
    let (key, value) = StoredRecord::Votes(slot, votes).encode();
    let mut batch = Batch::default();
    batch.put(RECORD_TABLE, key, value);
    store.commit(batch).unwrap();
}

/// Makes `device` log the terms of the commitment that it signed, as if it had released them.
fn log_release_after_signature(cluster_directory: &Path, device: u8, slot: u32) {
    edit_stored_votes(cluster_directory, device, slot, |votes, keys| {
        let number = votes.revoked_count;
        // The point's sharing depends on how fast the devices were, so both are logged.
        for terms in [
            keys.derive_terms(slot, number),
            keys.derive_secret_share(PointId { slot, number }),
        ] {
            votes.outputs.push(Output::Released { number, terms });
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_reads_running_and_stopped_voters_and_fails_on_a_released_secret() {
    let mut scenario = Scenario::start(|_| {}).await;
    let directory = scenario.cluster.directory().to_owned();
    let slot = scenario
        .wait_for_channel(scenario.first, |_| true)
        .await
        .slot;
    scenario.force_close(scenario.first).await;
    scenario.cluster.kill(Process::Node);
    let running = run_audit(&directory);
    assert_eq!(
        (
            running.read_voters.len(),
            running.colluder_set_count,
            running.full_signature_count
        ),
        (7, 10, 1)
    );
    assert!(running.full_secret_count >= 2, "{running}");
    assert_command_fails(
        &directory,
        "audit --dir . --colluders 0,1,2",
        "at most 2 colluders",
    );
    std::fs::create_dir(directory.join("copy")).unwrap();
    for name in ["keys.bin", "manifest.bin", "config.toml"] {
        let source = directory.join("device0").join(name);
        std::fs::copy(source, directory.join("copy").join(name)).unwrap();
    }
    assert_command_fails(
        &directory,
        "audit --dir device0 --dir copy",
        "both directories of device0",
    );

    for name in ["node", "device1"] {
        let mut link = Operator::load(&directory.join(name))
            .unwrap()
            .connect_voter(0)
            .await
            .unwrap();
        let error = link
            .send_request(Request::GetOwnRecords(0))
            .await
            .unwrap_err();
        assert!(
            error.to_string().contains("may not make this request"),
            "{error}"
        );
    }

    scenario.cluster.stop_all().unwrap();
    let stopped = run_audit(&directory);
    assert_eq!(
        (
            stopped.slot_count,
            stopped.full_secret_count,
            stopped.full_signature_count
        ),
        (running.slot_count, running.full_secret_count, 1)
    );
    (0..3).for_each(|device| log_release_after_signature(&directory, device, slot));
    let output = build_command(&directory, "audit --dir . --json")
        .output()
        .unwrap();
    let report: AuditReport = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success());
    let expected = FindingKind::SignatureAndSecret {
        colluders: Vec::new(),
    };
    assert!(
        report
            .findings
            .iter()
            .any(|finding| (finding.slot, &finding.kind) == (slot, &expected)),
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_voters_disk_gives_the_states_and_votes_that_it_reported() {
    let mut scenario = Scenario::start(|_| {}).await;
    scenario.force_close(scenario.first).await;
    scenario.cluster.kill(Process::Node);
    let mut signing_count = 0;
    for device in 0..5 {
        let path = scenario.cluster.directory().join(format!("device{device}"));
        let directory = VoterDirectory::load(&path).unwrap();
        let read_records = async || {
            let mut reader = OwnRecordReader::open(&directory).await.unwrap();
            reader.take_records(u32::MAX).await.unwrap()
        };
        let has_stored_step = || {
            let store = Store::open(directory.data_directory.join(STORE_DIRECTORY)).unwrap();
            let mut has_step = false;
            let visit = |key: &[u8], _: &[u8]| {
                has_step |= matches!(borsh::from_slice(key), Ok(RecordKey::Step(..)));
                Ok::<_, StorageError>(())
            };
            store.scan(RECORD_TABLE, visit).unwrap();
            has_step
        };
        let reported = read_records().await;
        scenario.cluster.kill(Process::Voter(device));
        assert!(has_stored_step());
        let stored = read_records().await;
        assert!(has_stored_step(), "reading must not change the store");
        assert_eq!(read_records().await, stored);
        for reported in reported {
            let stored = stored
                .iter()
                .find(|stored| stored.slot == reported.slot)
                .unwrap();
            // A request of the killed node may have been served after the report.
            let [reported_sequence, stored_sequence] =
                [&reported, stored].map(|record| Some(record.certified.as_ref()?.state.sequence));
            assert!(stored_sequence >= reported_sequence);
            if !reported.votes.close_certificates.is_empty() {
                assert_eq!(stored.votes, reported.votes);
                signing_count += 1;
            }
        }
    }
    assert!(signing_count >= 3);
}
