//! Rotations whose first votes split between commit and abort, while up to K-1 voters fail or lie.

use std::fs;

use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{LocalRotation, Process};

use super::interruptions::{commit_on_devices_0_and_1, list_commit_authors};
use super::runbook::{COMPLETE_TEXT, RotationSteps, rotate_keys};
use super::start_fixture;
use crate::node::fixture::Fixture;

/// Repeats `abort` on each of `names`, or `switch` if it says so, until all have one outcome.
fn end_rotation(rotation: &LocalRotation, names: &[Name]) {
    let (mut pending_names, mut switch_count) = (names.to_vec(), 0);
    for _ in 0..6 {
        pending_names.retain(|name| {
            let output = (rotation.build_command("rotation abort", name).output()).unwrap();
            if !String::from_utf8_lossy(&output.stderr).contains("`rotation switch`") {
                return !String::from_utf8_lossy(&output.stdout).contains("no rotation");
            }
            let is_complete = rotation.run_step("switch", name).contains(COMPLETE_TEXT);
            switch_count += usize::from(is_complete);
            !is_complete
        });
    }
    assert_eq!(pending_names, [], "these voters stay sealed");
    if switch_count > 0 {
        assert_eq!(switch_count, names.len());
        rotation.join_coordinators().unwrap();
    }
}

/// Requires that the five devices alone forward and close.
async fn check_devices_vote(fixture: &mut Fixture) {
    for process in (0..5).map(Process::Voter).chain([Process::Watchtower]) {
        fixture.cluster.start(process).unwrap();
    }
    fixture.start_node().await;
    fixture.wait_for_peer_count(2).await;
    fixture.check_forwarding().await;
    let [channel, _] = fixture.wait_until_both_idle(0).await;
    let watchtower = fixture.connect_watchtower().await;
    watchtower.force_close(channel.slot).await.unwrap();
}

/// Device 0 publishes its shares, and then fails before its signature.
#[tokio::test]
async fn four_sealed_devices_abort_and_replace_the_fifth_without_witnesses() {
    let mut fixture = Fixture::start_with(|options| options.witness_count = Some(0), |_| {}).await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    let names = &rotation.voter_names;
    for name in [names, names, &names[1..]].concat() {
        assert!(rotation.run_step("switch", name).contains("Waiting for"));
    }
    end_rotation(&rotation, &names[1..]);
    for voter in (1..5).map(Process::Voter) {
        fixture.cluster.start(voter).unwrap();
    }
    rotate_keys(&mut fixture.cluster, &[0]);
    super::restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

/// Three commits are a close quorum, but decide nothing, because two of them can be liars'.
#[tokio::test]
async fn three_commits_complete_no_manifest_without_witnesses() {
    let mut fixture = Fixture::start_with(|options| options.witness_count = Some(0), |_| {}).await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    assert!(rotation.run_step("switch", "device2").contains(".vote"));
    assert_eq!(list_commit_authors(&rotation), [""; 0]);
    end_rotation(&rotation, &rotation.voter_names[..4]);
}

#[tokio::test]
async fn two_commits_and_four_aborts_are_decided_without_the_seventh_voter() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    end_rotation(&rotation, &rotation.voter_names[..6]);
    check_devices_vote(&mut fixture).await;
}

/// The witnesses show their signatures only to devices 0 and 1, and publish invalid votes. The operator
/// deletes `node.drain` and aborts.
#[tokio::test]
async fn devices_decide_despite_two_lying_witnesses() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    for entry in rotation.exchange_directory.read_dir().unwrap() {
        let entry = entry.unwrap();
        match Vec::from_iter(entry.file_name().to_str().unwrap().split('.'))[..] {
            ["witness0", _, "signature"] | ["node", "drain"] => {
                fs::remove_file(entry.path()).unwrap()
            }
            ["witness1", _, "signature"] => fs::write(entry.path(), "invalid").unwrap(),
            _ => {}
        }
    }
    for file_name in ["witness0.1.vote", "witness1.2.vote"] {
        fs::write(rotation.exchange_directory.join(file_name), "invalid").unwrap();
    }
    end_rotation(&rotation, &rotation.voter_names[..5]);
    check_devices_vote(&mut fixture).await;
}

/// Only device 4 sees the witnesses' votes. It erases its next keys, and so casts no later vote.
#[tokio::test]
async fn abort_that_one_device_decides_with_withheld_votes_releases_the_others() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    let (devices, witnesses) = rotation.voter_names.split_at(5);
    for name in [witnesses, &devices.repeat(3)].concat() {
        assert!(rotation.run_step("switch", name).contains("Waiting for"));
    }
    for name in witnesses {
        assert!(rotation.run_step("abort", name).contains("no rotation"));
    }
    for name in ["device2", "device4", "device3", "device2"] {
        assert!(rotation.run_step("abort", name).contains("Waiting for"));
    }
    assert!(
        rotation
            .run_step("abort", "device4")
            .contains("no rotation")
    );
    for (name, round) in witnesses.iter().flat_map(|name| [(name, 1), (name, 2)]) {
        fs::remove_file(
            rotation
                .exchange_directory
                .join(format!("{name}.{round}.vote")),
        )
        .unwrap();
    }
    end_rotation(&rotation, devices);
    check_devices_vote(&mut fixture).await;
}
