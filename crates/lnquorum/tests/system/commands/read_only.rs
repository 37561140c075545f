//! Commands that only read must leave every file as it is.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use lnquorum_admin::audit::AuditReport;
use lnquorum_testkit::cluster::Process;

use super::files::StoredCluster;
use crate::command::{build_command, run_successfully};
use crate::node::fixture::Fixture;

/// Returns the hash of every file under `directory`.
fn hash_files(directory: &Path) -> BTreeMap<PathBuf, blake3::Hash> {
    let mut hashes = BTreeMap::new();
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            hashes.extend(hash_files(&path));
        } else {
            hashes.insert(path.clone(), blake3::hash(&fs::read(path).unwrap()));
        }
    }
    hashes
}

#[test]
fn read_only_commands_leave_a_store_of_format_1_unchanged() {
    let stored = StoredCluster::copy();
    let hashes = hash_files(&stored.get_path(""));
    for arguments in [
        "audit --dir device0",
        "setup verify --dir device0",
        "setup show --exchange exchange",
        "wallet address --dir device0",
        "approval show --dir device0 limits.proposal",
    ] {
        stored.run_command(arguments);
        assert!(hash_files(&stored.get_path("")) == hashes, "{arguments}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_of_killed_voters_reads_their_journals_and_writes_nothing() {
    let mut fixture = Fixture::start().await;
    fixture.check_forwarding().await;
    fixture.cluster.kill(Process::Node);
    (0..7).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    let directory = fixture.cluster.directory().to_owned();
    let audit = || run_successfully(&mut build_command(&directory, "audit --dir . --json"));
    let hashes = hash_files(&directory.join("device0"));
    let stopped = audit();
    assert!(hash_files(&directory.join("device0")) == hashes);
    let report: AuditReport = serde_json::from_str(&stopped).unwrap();
    assert!(report.release_count > 0 && report.read_voters.len() == 7);
    for voter in 0..7 {
        fixture.cluster.start(Process::Voter(voter)).unwrap();
        (fixture.cluster.wait_until_listening(Process::Voter(voter))).unwrap();
    }
    assert_eq!(audit(), stopped);
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_of_a_running_cluster_write_nothing() {
    let fixture = Fixture::start().await;
    let (root, directory) = (
        fixture.cluster.directory(),
        fixture.cluster.directory().join("operator"),
    );
    let hashes = hash_files(&directory);
    for arguments in ["status", "wallet balance", "wallet address", "setup verify"] {
        run_successfully(&mut build_command(
            root,
            &format!("{arguments} --dir operator"),
        ));
        assert!(hash_files(&directory) == hashes, "{arguments}");
    }
}
