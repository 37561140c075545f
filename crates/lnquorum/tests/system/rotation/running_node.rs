//! A running node drains itself, and keeps its peers.

use lnquorum_setup::rotation::DRAIN_FILE;
use lnquorum_testkit::cluster::{Child, LocalRotation, Process};
use lnquorum_testkit::peers::{HtlcChange, Resolution};

use super::runbook::RotationSteps;
use super::start_fixture;
use crate::node::fixture::{Fixture, wait_for_all_voters, wait_until};

/// Starts `rotation drain --wait`, and returns it once it has published the drain.
async fn start_drain(fixture: &Fixture, rotation: &LocalRotation) -> Child {
    let mut command = rotation.build_waiting_drain_command();
    command.arg("--timeout-s=240");
    let log_path = fixture.cluster.directory().join("drain.log");
    let child = Child::spawn(command, &log_path).unwrap();
    let path = rotation.exchange_directory.join(DRAIN_FILE);
    wait_until("the drain", async || path.exists().then_some(())).await;
    child
}

#[tokio::test]
async fn forward_waits_through_two_rotations_on_the_same_connections() {
    let mut fixture = start_fixture().await;
    for replaced in [&[4][..], &[0]] {
        fixture.check_forwarding().await;
        let expected_count = fixture.count_sessions();
        let rotation = LocalRotation::generate_keys(&mut fixture.cluster, replaced).unwrap();
        let _drain = start_drain(&fixture, &rotation).await;
        let payment_id = fixture.send_forward(Resolution::Fulfill).await;
        rotation.switch_voters_and_watchtowers([]).unwrap();
        let outcome = fixture.wait_for_outcome(payment_id).await;
        assert_eq!(outcome, HtlcChange::Fulfilled);
        assert_eq!(fixture.count_sessions(), expected_count);

        // A new channel needs a slot and points of the new keys, from all devices.
        fixture.cluster.start(Process::Voter(replaced[0])).unwrap();
        wait_for_all_voters(&fixture.control, &fixture.ledger).await;
        fixture.open_from_peer(0).await;
    }
}

#[tokio::test]
async fn node_resumes_under_a_new_epoch_if_its_drain_is_killed() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    let session_count = fixture.count_sessions();
    let drain = start_drain(&fixture, &rotation).await;
    drop(drain);
    wait_until("the peers to reconnect", async || {
        (fixture.count_sessions() >= session_count + 2).then_some(())
    })
    .await;
    fixture.start_node().await;
    fixture.check_forwarding().await;
    let log = std::fs::read_to_string(fixture.cluster.get_log_path(Process::Node)).unwrap();
    let expected = "`rotation drain` has ended without installing the next manifest";
    assert!(log.contains(expected), "{log}");
    rotation.assert_step_fails("switch", "device0", "not from the last node process");
}
