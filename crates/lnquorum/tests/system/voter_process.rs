//! `lnquorum voter` as a process: its lock, its disk, its signals and its metrics.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, ReservedPort};
use lnquorum_transport::Endpoint;
use tempfile::TempDir;

use crate::command::{EXECUTABLE, assert_failure, build_command};
use crate::node::connections::{assert_still_open, open_idle_connections};

const DEVICE: Process = Process::Voter(0);

fn launch_voters(root: &TempDir) -> LocalCluster {
    let defaults = ClusterOptions::new(EXECUTABLE, root.path());
    LocalCluster::launch(ClusterOptions {
        threshold: 2,
        device_count: 3,
        starts_node: false,
        ..defaults
    })
    .unwrap()
}

#[test]
fn second_process_on_one_directory_is_refused_and_sigterm_is_a_clean_stop() {
    let root = TempDir::new().unwrap();
    let mut cluster = launch_voters(&root);
    assert_failure(
        &mut build_command(root.path(), "voter --dir device0"),
        "locked by another process",
    );
    cluster.check_processes().unwrap();
    assert!(cluster.stop(DEVICE).unwrap().success());
}

#[test]
fn corrupt_database_stops_the_voter_until_it_is_moved_aside() {
    let root = TempDir::new().unwrap();
    let mut cluster = launch_voters(&root);
    cluster.stop(DEVICE).unwrap();
    let path = cluster.get_data_directory(DEVICE).join("store/records.db");
    fs::write(&path, vec![0x55; fs::read(&path).unwrap().len()]).unwrap();
    cluster.start(DEVICE).unwrap();
    let message = cluster
        .wait_until_listening(DEVICE)
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("records.db is corrupt")
            && message.contains("move the data directory aside"),
        "{message}"
    );

    cluster.wipe(DEVICE).unwrap();
    cluster.start(DEVICE).unwrap();
    cluster.wait_until_listening(DEVICE).unwrap();
}

#[test]
fn disk_that_refuses_writes_stops_the_voter_with_the_file_name() {
    let root = TempDir::new().unwrap();
    let mut cluster = launch_voters(&root);
    cluster.wipe(DEVICE).unwrap();
    // A file size limit makes writes fail as on a full disk, and needs no privilege.
    let script = r#"trap '' XFSZ; ulimit -f 1; exec "$0" voter --dir device0"#;
    let mut command = Command::new("sh");
    assert_failure(
        command
            .current_dir(root.path())
            .args(["-c", script, EXECUTABLE]),
        "device0/data/store/",
    );
}

pub fn scrape_metrics(port: &ReservedPort) -> String {
    let mut socket = TcpStream::connect(port.address()).unwrap();
    socket
        .write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
        .unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn starting_voter_exports_its_metrics() {
    let (root, port) = (TempDir::new().unwrap(), ReservedPort::reserve().unwrap());
    let mut cluster = launch_voters(&root);
    cluster
        .edit_voter_config(0, |config| config.metrics_listen = Some(port.address()))
        .unwrap();
    cluster.restart(DEVICE).unwrap();
    crate::command::wait_until("the ledger view is fresh", || {
        scrape_metrics(&port).contains("\nlnquorum_ledger_fresh 1\n")
    });
    let metrics = scrape_metrics(&port);
    for line in [
        "lnquorum_ready 0",
        "lnquorum_update_quorum 3",
        r#"lnquorum_policy_refusals_total{rule="forward_once"} 0"#,
    ] {
        assert!(
            metrics.lines().any(|actual| actual == line),
            "{line} is not in {metrics}"
        );
    }
}

#[tokio::test]
async fn idle_connections_block_neither_metrics_nor_coordinators() {
    let (root, port) = (TempDir::new().unwrap(), ReservedPort::reserve().unwrap());
    let mut cluster = launch_voters(&root);
    cluster
        .edit_voter_config(0, |config| config.metrics_listen = Some(port.address()))
        .unwrap();
    cluster.restart(DEVICE).unwrap();
    let mut streams = open_idle_connections(port.address(), 300).await;
    assert!(scrape_metrics(&port).contains("lnquorum_update_quorum 3"));
    assert_still_open(streams.last_mut().unwrap()).await;

    let mut streams = open_idle_connections(cluster.get_voter_address(0), 300).await;
    let directory = cluster.load_coordinator(Name::Operator).unwrap();
    let voter_key = directory.manifest.roster.voters[0].signing_key;
    let endpoint = Endpoint::new(directory.identity.ed25519_seed(), [voter_key]);
    endpoint
        .connect(cluster.get_voter_address(0), voter_key)
        .await
        .unwrap();
    assert_still_open(streams.last_mut().unwrap()).await;
}
