//! Rotations of a running 3-of-5 cluster.

mod interruptions;
mod records;
mod recovery;
mod relay;
pub mod runbook;
mod running_node;
mod split_votes;
mod unfunded_channel;

use lnquorum_protocol::Request;
use lnquorum_setup::{Name, VoterDirectory};
use lnquorum_testkit::cluster::{LocalRotation, Process};
use lnquorum_testkit::peers::{
    ChannelAction, CommitmentChoice, HtlcChange, Misbehavior, Resolution,
};
use lnquorum_testkit::script::{TlsLinks, VoterLinks};

use self::runbook::{RotationSteps, rotate_keys};
use crate::admin::{amend_settings, run_audit, run_command};
use crate::command::{assert_failure, build_command};
use crate::node::fixture::{FUNDING_SAT, Fixture, PUSH_SAT, wait_for_all_voters};
use crate::onchain::ledger_account::{confirm_spend, find_output};

async fn start_fixture() -> Fixture {
    Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await
}

async fn restart_cluster(fixture: &mut Fixture) {
    fixture.cluster.start_all().unwrap();
    fixture.start_node().await;
    fixture.wait_for_peer_count(2).await;
}

#[tokio::test]
async fn channels_forward_close_and_punish_after_two_rotations() {
    let mut fixture = start_fixture().await;
    let root = fixture.cluster.directory().to_owned();
    let [incoming, outgoing] = fixture.wait_until_both_idle(0).await;
    let save_commitment = ChannelAction::Misbehave(Misbehavior::SaveCommitment);
    fixture.send_action(fixture.incoming, save_commitment).await;
    fixture.deposit_to_wallet(FUNDING_SAT).await;
    fixture.check_forwarding().await;
    amend_settings(&root, "limits", "limits daily_spending_limit_sat=12345");
    let expected_address = fixture.control.get_info().await.unwrap().wallet_address;

    // One HTLC is held through both rotations.
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    let mut rotations = Vec::new();
    let processes = [Process::Voter(1), Process::Node, Process::Watchtower];
    let expected_pids = processes.map(|process| fixture.cluster.get_pid(process));
    for replaced in [&[4][..], &[0, 6]] {
        fixture.wait_until_both_idle(1).await;
        let rotation = LocalRotation::generate_keys(&mut fixture.cluster, replaced).unwrap();
        rotation.switch_running_cluster().unwrap();
        rotations.push(rotation);
        restart_cluster(&mut fixture).await;
    }
    assert_eq!(
        processes.map(|process| fixture.cluster.get_pid(process)),
        expected_pids
    );
    fixture.wait_until_both_idle(1).await;
    let resolution = Resolution::Fulfill;
    let action = ChannelAction::ResolveHtlc {
        payment_id,
        resolution,
    };
    fixture.send_action(fixture.outgoing, action).await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );
    assert!(run_audit(&root).release_count > 0);
    fixture.open_from_peer(0).await;
    assert_eq!(
        fixture.control.get_info().await.unwrap().wallet_address,
        expected_address
    );

    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    // Every signature now needs both replacements.
    [1, 2]
        .into_iter()
        .for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    fixture.check_forwarding().await;
    fixture.check_forwarding().await;
    let breach = ChannelAction::Broadcast(CommitmentChoice::Saved);
    fixture.send_action(fixture.incoming, breach).await;
    let revoked = confirm_spend(&fixture.ledger, incoming.funding_outpoint).await;
    let penalty = confirm_spend(
        &fixture.ledger,
        find_output(&revoked, FUNDING_SAT - PUSH_SAT),
    )
    .await;
    let watchtower = fixture.connect_watchtower().await;
    assert_eq!(
        penalty.transaction.output[0].script_pubkey,
        *watchtower.cluster().wallet_script()
    );
    let close = watchtower.force_close(outgoing.slot).await.unwrap();
    assert_eq!(
        close.transaction.input[0].previous_output,
        outgoing.funding_outpoint
    );
    assert!(run_audit(&root).full_signature_count > 0);

    // The stolen device can no longer connect, even with the new manifest.
    let mut directory = fixture
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap();
    for (parent, is_served) in [(&root, true), (&rotations[0].exchange_directory, false)] {
        directory.identity = VoterDirectory::load(&parent.join("device4"))
            .unwrap()
            .identity;
        let call = || {
            TlsLinks::new(&directory)
                .unwrap()
                .call(3, Request::GetStatus)
        };
        let response = std::thread::scope(|scope| scope.spawn(call).join().unwrap());
        assert_eq!(response.is_some(), is_served);
    }
}

#[tokio::test]
async fn steps_that_a_killed_node_has_left_are_finished_first() {
    let mut fixture = start_fixture().await;
    fixture.check_forwarding().await;
    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[4]).unwrap();
    // Four voters lock on the next step, which gets no certificate.
    [5, 6]
        .into_iter()
        .for_each(|voter| fixture.cluster.pause(Process::Voter(voter)).unwrap());
    let slot = fixture
        .wait_for_summary(fixture.incoming, |_| true)
        .await
        .slot;
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    let watchtower = fixture.connect_watchtower().await;
    crate::node::fixture::wait_until("a pending step", async || {
        let response = watchtower.request(0, Request::GetRecord(slot)).await.ok()?;
        matches!(response, lnquorum_protocol::Response::Record(record) if !record.pending.is_empty()).then_some(())
    })
    .await;
    fixture.cluster.kill(Process::Node);
    [5, 6]
        .into_iter()
        .for_each(|voter| fixture.cluster.resume(Process::Voter(voter)).unwrap());
    rotation.drain_and_stop(&mut fixture.cluster);
    rotation.run_on_all_voters("switch", runbook::COMPLETE_TEXT);
    rotation.join_coordinators().unwrap();
    restart_cluster(&mut fixture).await;
    // The forward fails if its incoming channel resumes first.
    fixture.wait_for_outcome(payment_id).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn cluster_without_witnesses_replaces_a_device_and_refuses_old_files() {
    let configure =
        |options: &mut lnquorum_testkit::cluster::ClusterOptions| options.witness_count = Some(0);
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    let root = fixture.cluster.directory().to_owned();
    fixture.check_forwarding().await;
    fixture.cluster.kill(Process::Node);
    // Without the fifth device no step can be finished.
    run_command(&root, "rotation drain --dir node --exchange next");
    run_command(&root, "setup backup --dir device0 --output old.backup");
    std::fs::hard_link(root.join("device0/keys.bin"), root.join("old.link")).unwrap();
    std::fs::copy(root.join("device0/keys.bin"), root.join("old.keys")).unwrap();
    let old_roster = run_command(&root, "setup verify --dir device0");
    let mut words = old_roster
        .split_whitespace()
        .skip_while(|word| *word != "Fingerprint:");
    let old_fingerprint = words.nth(1).unwrap();
    let exchange = rotate_keys(&mut fixture.cluster, &[2]).exchange_directory;
    std::fs::copy(
        exchange.join("device2/manifest.bin"),
        root.join("old.manifest"),
    )
    .unwrap();
    restart_cluster(&mut fixture).await;
    fixture.check_forwarding().await;

    assert!(
        std::fs::read(root.join("old.link"))
            .unwrap()
            .iter()
            .all(|byte| *byte == 0)
    );
    assert!(!root.join("device0/rotation").exists());
    let assert_refused = |arguments: &str| {
        assert_failure(
            &mut build_command(&root, arguments),
            "which a rotation has replaced",
        )
    };
    std::fs::remove_file(root.join("device0/keys.bin")).unwrap();
    assert_refused("setup restore --dir device0 --backup old.backup");
    std::fs::copy(root.join("old.keys"), root.join("device0/keys.bin")).unwrap();
    assert_refused("voter --dir device0");
    assert_refused(&format!(
        "setup join --dir node --manifest old.manifest --fingerprint {old_fingerprint}"
    ));
}
