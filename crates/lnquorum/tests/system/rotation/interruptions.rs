//! Rotations with steps out of order, an abort, and crashes.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use lnquorum_protocol::{Refusal, Request, Response};
use lnquorum_setup::rotation::PauseRequest;
use lnquorum_setup::{ManifestFile, VoterDirectory};
use lnquorum_storage::{Batch, Store, Table, is_locked};
use lnquorum_testkit::cluster::{LocalRotation, Process, copy_directory};
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, Misbehavior};

use super::runbook::{COMPLETE_TEXT, RotationSteps, rotate_keys};
use super::{restart_cluster, start_fixture};
use crate::command::{assert_failure, build_command};
use crate::node::fixture::{FUNDING_SAT, Fixture, PUSH_SAT};
use crate::onchain::ledger_account::{confirm_spend, find_output};

/// Runs `switch` until all voters have signed but the last, which has only published its seal.
fn seal_all_but_last(rotation: &LocalRotation) {
    let (last, others) = rotation.voter_names.split_last().unwrap();
    for name in [last]
        .into_iter()
        .chain(others.iter().cycle().take(3 * others.len()))
    {
        assert!(rotation.run_step("switch", name).contains("Waiting for"));
    }
}

/// Runs `switch` until all voters have signed, and only devices 0 and 1 have read every signature.
pub(super) fn commit_on_devices_0_and_1(rotation: &LocalRotation) {
    // Two passes publish the seals and the shares. Device 0 signs last.
    let names = &rotation.voter_names;
    for name in [names, names, &names[1..], &names[..2]].concat() {
        assert!(rotation.run_step("switch", name).contains("Waiting for"));
    }
}

/// Lists the voters that have published a `.commit` file, in the order of their names.
pub(super) fn list_commit_authors(rotation: &LocalRotation) -> Vec<String> {
    let entries = rotation.exchange_directory.read_dir().unwrap();
    let mut authors = Vec::from_iter(entries.filter_map(|entry| {
        let file_name = entry.unwrap().file_name().into_string().unwrap();
        Some(
            file_name
                .strip_suffix(".commit")?
                .split_once('.')?
                .0
                .to_owned(),
        )
    }));
    authors.sort_unstable();
    authors
}

pub(super) fn start_voters(fixture: &mut Fixture) {
    for voter in (0..fixture.cluster.voter_count()).map(Process::Voter) {
        fixture.cluster.start(voter).unwrap();
        fixture.cluster.wait_until_listening(voter).unwrap();
    }
}

#[tokio::test]
async fn sealed_voters_punish_but_cast_no_vote() {
    let mut fixture = start_fixture().await;
    let [incoming, outgoing] = fixture.wait_until_both_idle(0).await;
    let save_commitment = ChannelAction::Misbehave(Misbehavior::SaveCommitment);
    fixture.send_action(fixture.incoming, save_commitment).await;
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    seal_all_but_last(&rotation);
    start_voters(&mut fixture);
    fixture.cluster.start(Process::Watchtower).unwrap();

    let breach = ChannelAction::Broadcast(CommitmentChoice::Saved);
    fixture.send_action(fixture.incoming, breach).await;
    let revoked = confirm_spend(&fixture.ledger, incoming.funding_outpoint).await;
    confirm_spend(
        &fixture.ledger,
        find_output(&revoked, FUNDING_SAT - PUSH_SAT),
    )
    .await;

    let watchtower = fixture.connect_watchtower().await;
    let error = watchtower.force_close(outgoing.slot).await.unwrap_err();
    assert!(
        error.to_string().contains(&Refusal::Frozen.to_string()),
        "{error}"
    );
    let response = watchtower
        .request(0, Request::GetRecord(outgoing.slot))
        .await;
    assert!(matches!(response, Ok(Response::Record(record)) if record.close_request.is_none()));
    let node =
        lnquorum_admin::Operator::load(&fixture.cluster.get_directory(Process::Node)).unwrap();
    let request = Request::GetTermPoints(Vec::new().into());
    let error = node
        .connect_voter(0)
        .await
        .unwrap()
        .send_request(request)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("sealed"), "{error}");
}

#[tokio::test]
async fn abort_releases_sealed_voters_only_with_a_quorum() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    assert!(
        rotation
            .run_step("switch", "device0")
            .contains("Waiting for node.drain")
    );
    rotation.assert_step_fails("drain", "node", "a stopped node");
    rotation.drain_and_stop(&mut fixture.cluster);
    seal_all_but_last(&rotation);
    // Five voters vote to abort in round 1, and four of them in round 2.
    for name in [&rotation.voter_names[..5], &rotation.voter_names[..3]].concat() {
        assert!(rotation.run_step("abort", name).contains("Waiting for"));
    }
    assert!(
        rotation
            .run_step("abort", "device3")
            .contains("no rotation")
    );
    rotation.assert_step_fails("switch", "device0", "has aborted");
    rotation.run_on_all_voters("abort", "no rotation in progress");
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;

    // A node that runs after the drain makes it void.
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    restart_cluster(&mut fixture).await;
    fixture.cluster.kill(Process::Voter(5));
    fixture.cluster.kill(Process::Voter(6));
    fixture.check_forwarding().await;
    fixture.cluster.kill(Process::Voter(0));
    rotation.assert_step_fails("switch", "device0", "not from the last node process");
    start_voters(&mut fixture);
    rotation.drain_and_stop(&mut fixture.cluster);
    std::thread::scope(|scope| {
        for name in &rotation.voter_names {
            scope.spawn(|| rotation.run_step("switch --wait --carriers 1,3,4", *name));
        }
    });
    rotation.join_coordinators().unwrap();
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

/// The relay shows the last signature only to devices 0 and 1, and the operator aborts on the others.
#[tokio::test]
async fn withheld_signature_cannot_split_the_devices_between_the_rosters() {
    let mut fixture = start_fixture().await;
    let root = fixture.cluster.directory().to_owned();
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    let read_keys =
        |device: usize| fs::read(root.join(format!("device{device}/keys.bin"))).unwrap();
    let old_keys = [0, 1, 2, 3].map(read_keys);
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    let names = &rotation.voter_names;
    assert!(!rotation.exchange_directory.join("manifest.bin").exists());
    // Device 0 has voted to commit, so `abort` neither changes that vote nor casts the next one.
    let read_vote = |round| {
        fs::read(
            rotation
                .exchange_directory
                .join(format!("device0.{round}.vote")),
        )
    };
    let expected_vote = read_vote(1).unwrap();
    fs::remove_file(rotation.exchange_directory.join("device0.1.vote")).unwrap();
    assert!(
        rotation
            .run_step("abort", "device0")
            .contains("Waiting for")
    );
    assert_eq!(read_vote(1).unwrap(), expected_vote);
    assert!(read_vote(2).is_err());
    assert!(root.join("device0/rotation/keys.bin").exists());
    let mut others = names[2..].to_vec();
    for _ in 0..4 {
        others.retain(|name| rotation.run_step("abort", name).contains("Waiting for"));
    }
    assert_eq!(others, []);
    assert!(
        rotation
            .run_step("abort", "device4")
            .contains("no rotation")
    );
    let old_devices = (0..4).filter(|device| read_keys(*device) == old_keys[*device]);
    assert_eq!(Vec::from_iter(old_devices), [0, 1, 2, 3]);

    for name in &names[..2] {
        assert!(rotation.run_step("abort", name).contains("no rotation"));
    }
    for voter in [0, 1, 2, 3, 5, 6] {
        fixture.cluster.start(Process::Voter(voter)).unwrap();
    }
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.start_node().await;
    fixture.wait_for_peer_count(2).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn voters_that_have_requested_an_abort_follow_a_quorum_of_commits() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    for name in ["device3", "device4"] {
        assert!(rotation.run_step("abort", name).contains("Waiting for"));
    }
    for name in ["device2", "witness0"] {
        assert!(rotation.run_step("switch", name).contains(".commit"));
    }
    // A starting voter can load its old keys now, and lock its store only after the installation.
    let old_directory = VoterDirectory::load(&fixture.cluster.get_directory(Process::Voter(0)));
    for name in rotation.voter_names.iter().rev() {
        assert!(rotation.run_step("switch", name).contains(COMPLETE_TEXT));
    }
    assert!(old_directory.unwrap().is_sealed().unwrap());

    // The last bytes before the checksum are the fifth commit.
    let mut bytes = fs::read(rotation.exchange_directory.join("manifest.bin")).unwrap();
    let (content, checksum) = bytes.split_last_chunk_mut::<8>().unwrap();
    *content.last_mut().unwrap() ^= 1;
    checksum.copy_from_slice(&blake3::hash(content).as_bytes()[..8]);
    let path = rotation.exchange_directory.join("undecided.bin");
    fs::write(&path, bytes).unwrap();
    let error = ManifestFile::load(&path).unwrap_err().to_string();
    assert!(error.contains("expected 5 votes to commit"), "{error}");

    rotation.join_coordinators().unwrap();
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

/// Witness 1 fails permanently after its signature.
#[tokio::test]
async fn abort_on_three_voters_and_commit_on_three_others_still_completes() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    let (committing, aborting) = rotation.voter_names[..6].split_at(3);
    for name in aborting {
        assert!(rotation.run_step("abort", name).contains("Waiting for"));
    }
    // Five voters can still abort in round 2, so these three sign no commit of the manifest.
    for name in aborting {
        assert!(rotation.run_step("switch", name).contains("Waiting for"));
    }
    assert_eq!(list_commit_authors(&rotation), ["device0", "device1"]);
    let mut names = [aborting, committing].concat();
    for _ in 0..4 {
        names.retain(|name| !rotation.run_step("switch", name).contains(COMPLETE_TEXT));
    }
    assert_eq!(names, []);
    assert!(list_commit_authors(&rotation).len() >= 5);
    rotation.join_coordinators().unwrap();
    for voter in 0..6 {
        fixture.cluster.start(Process::Voter(voter)).unwrap();
    }
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.start_node().await;
    fixture.wait_for_peer_count(2).await;
    fixture.check_forwarding().await;
}

/// Each voter is left as a crash after another write of the installation would leave it.
#[tokio::test]
async fn switch_resumes_after_a_crash_at_each_write_of_the_installation() {
    let mut fixture = start_fixture().await;
    let root = fixture.cluster.directory().to_owned();
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    seal_all_but_last(&rotation);
    for name in ["witness1", "device0", "device1", "device2"] {
        assert!(rotation.run_step("switch", name).contains(".commit"));
    }
    assert!(
        rotation
            .run_step("switch", "witness0")
            .contains(COMPLETE_TEXT)
    );
    rotation.assert_step_fails("abort", "witness1", "a quorum has committed");
    assert!(
        rotation
            .run_step("switch", "witness1")
            .contains(COMPLETE_TEXT)
    );

    for (write_count, name) in (1..).zip(&rotation.voter_names[..5]) {
        let (directory, finished) = (root.join(name.to_string()), root.join("finished"));
        copy_directory(&directory, &finished).unwrap();
        assert!(
            rotation
                .run_step("switch", "finished")
                .contains(COMPLETE_TEXT)
        );
        let copy_manifest = |path| {
            fs::copy(
                rotation.exchange_directory.join("manifest.bin"),
                directory.join(path),
            )
            .map(drop)
        };
        let writes: [&dyn Fn() -> std::io::Result<()>; 5] = [
            &|| copy_manifest("rotation/manifest.bin"),
            &|| {
                fs::remove_dir_all(directory.join("data"))
                    .and_then(|()| fs::rename(finished.join("data"), directory.join("data")))
            },
            &|| copy_manifest("manifest.bin"),
            &|| fs::write(directory.join("keys.bin"), [0; 100]),
            &|| {
                fs::rename(
                    directory.join("rotation/keys.bin"),
                    directory.join("keys.bin"),
                )
            },
        ];
        writes[..write_count]
            .iter()
            .for_each(|write| write().unwrap());
        assert_failure(
            &mut build_command(&root, &format!("voter --dir {name}")),
            "repeat `rotation switch`",
        );
        assert!(rotation.run_step("switch", name).contains(COMPLETE_TEXT));
        for file_name in ["keys.bin", "manifest.bin"] {
            let [actual, expected] =
                [&directory, &finished].map(|path| fs::read(path.join(file_name)).unwrap());
            assert!(actual == expected, "{name}/{file_name}");
        }
        fs::remove_dir_all(finished).unwrap();
    }
    rotation.join_coordinators().unwrap();
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn paused_voter_finishes_the_installation_of_a_killed_switch() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    for name in rotation.voter_names[1..].repeat(2) {
        rotation.run_step("switch", name);
    }
    let directory = fixture.cluster.get_directory(Process::Voter(0));
    fixture.cluster.start(Process::Voter(0)).unwrap();
    (fixture.cluster.wait_until_listening(Process::Voter(0))).unwrap();

    // The writes of a `switch` that is killed after it has recorded the decision.
    let pause = PauseRequest::acquire(&directory).unwrap();
    crate::command::wait_until("the pause", || !is_locked(&directory.join("data/store")));
    let manifest_path = rotation.exchange_directory.join("manifest.bin");
    fs::copy(manifest_path, directory.join("rotation/manifest.bin")).unwrap();
    drop(pause);
    (fixture.cluster.wait_until_listening(Process::Voter(0))).unwrap();

    // The update quorum needs device 0.
    rotation.join_coordinators().unwrap();
    for process in (1..5).map(Process::Voter).chain([Process::Watchtower]) {
        fixture.cluster.start(process).unwrap();
    }
    fixture.start_node().await;
    fixture.wait_for_peer_count(2).await;
    fixture.check_forwarding().await;
    assert!(
        rotation
            .run_step("switch", "device0")
            .contains(COMPLETE_TEXT)
    );
}

#[tokio::test]
async fn voter_that_becomes_unreachable_after_key_generation_is_replaced() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    fixture.cluster.kill(Process::Voter(6));
    fixture.check_forwarding().await;
    for name in &rotation.voter_names[..6] {
        assert!(rotation.run_step("abort", name).contains("no rotation"));
    }
    rotate_keys(&mut fixture.cluster, &[4, 6]);
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}

/// Device 0 is stopped and device 1 runs. Device 2 is left as a crash before the erasure would leave it.
#[tokio::test]
async fn switch_erases_deleted_records_from_the_files() {
    const SECRET: &[u8] = b"a term of the old keys";
    let mut fixture = start_fixture().await;
    let root = fixture.cluster.directory().to_owned();
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    let get_store = |device: u8| root.join(format!("device{device}/data/store"));
    let has_secret = |device| {
        let entries = fs::read_dir(get_store(device)).unwrap();
        let mut files = entries.filter_map(|entry| fs::read(entry.unwrap().path()).ok());
        files.any(|bytes| bytes.windows(SECRET.len()).any(|window| window == SECRET))
    };
    let leave_secret = |device| {
        let (mut insertion, mut deletion) = (Batch::default(), Batch::default());
        insertion.put(Table(255), b"key", SECRET.repeat(1000));
        // This value keeps their file in use.
        insertion.put(Table(254), b"key", *b"live");
        deletion.delete(Table(255), b"key");
        for batch in [insertion, deletion] {
            let store = Store::open(get_store(device)).unwrap();
            store.commit(batch).unwrap();
        }
        assert!(has_secret(device));
    };
    (0..2).for_each(leave_secret);
    fixture.cluster.start(Process::Voter(1)).unwrap();
    (fixture.cluster.wait_until_listening(Process::Voter(1))).unwrap();
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
    assert!(!has_secret(0) && !has_secret(1));

    leave_secret(2);
    let marker_path = root.join("device2/data/erasure.pending");
    fs::write(&marker_path, []).unwrap();
    fixture.cluster.start(Process::Voter(2)).unwrap();
    crate::command::wait_until("the erasure", || !marker_path.exists());
    assert!(!has_secret(2));
}

/// Its standard input is empty, so a question would end the command.
#[tokio::test]
async fn run_finishes_the_switch_of_a_sealed_voter_without_a_question() {
    let mut fixture = start_fixture().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    rotation.drain_and_stop(&mut fixture.cluster);
    commit_on_devices_0_and_1(&rotation);
    let runs = rotation.voter_names.iter().map(async |name| {
        let backup_path = fixture.cluster.directory().join(format!("{name}.backup"));
        let mut command = rotation.build_command("rotation run --replace device4", name);
        command
            .arg("--backup")
            .arg(&backup_path)
            .stdin(Stdio::null());
        let mut command = tokio::process::Command::from(command);
        let output = command.kill_on_drop(true).output().await.unwrap();
        assert!(
            output.status.success() && backup_path.exists(),
            "{output:?}"
        );
    });
    let timeout = Duration::from_secs(120);
    (tokio::time::timeout(timeout, futures::future::join_all(runs)).await).unwrap();
    rotation.join_coordinators().unwrap();
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;
}
