//! Voters that return from their key backups, without a store.

use lnquorum_testkit::cluster::{LocalCluster, Process};
use serde_json::Value;

use crate::admin::run_command;
use crate::node::fixture::{Fixture, wait_until};

/// Replaces the directory of `voter` with its key backup. The voter stays down.
pub fn restore_from_backup(cluster: &mut LocalCluster, voter: u8) {
    let (name, root) = (
        cluster.get_voter_name(voter),
        cluster.directory().to_owned(),
    );
    cluster.kill(Process::Voter(voter));
    run_command(
        &root,
        &format!("setup backup --dir {name} --output {name}.backup"),
    );
    std::fs::remove_dir_all(cluster.get_directory(Process::Voter(voter))).unwrap();
    run_command(
        &root,
        &format!("setup restore --dir {name} --backup {name}.backup"),
    );
}

/// Returns the output of `status --json` once no voter is down or starting.
async fn wait_for_stable_status(fixture: &Fixture) -> Value {
    wait_until("voters that are ready or lost", async || {
        let status = fixture.run_command("status --json").await.unwrap();
        let status: Value = serde_json::from_str(&status).unwrap();
        let is_stable = |voter: &Value| matches!(voter["state"].as_str(), Some("ready" | "lost"));
        let mut voters = status["voters"].as_array().unwrap().iter();
        voters.all(is_stable).then_some(status)
    })
    .await
}

#[tokio::test]
async fn voters_without_stores_sign_no_revoked_commitment() {
    let mut fixture = Fixture::start().await;
    let outpoint = fixture.wait_until_both_idle(0).await[0].funding_outpoint;
    fixture.cluster.snapshot(Process::Node).unwrap();
    fixture.check_forwarding().await;
    fixture.cluster.restore_snapshot(Process::Node).unwrap();
    (0..7).for_each(|voter| restore_from_backup(&mut fixture.cluster, voter));
    // The second start finds the store that the first one has created.
    for _ in 0..2 {
        for process in (0..7).map(Process::Voter).chain([Process::Node]) {
            fixture.cluster.kill(process);
            fixture.cluster.start(process).unwrap();
        }
        let status = wait_for_stable_status(&fixture).await;
        assert_eq!(status["healthy_voter_count"], 0);
        assert_eq!(status["open_channel_count"], Value::Null);
    }
    let text = fixture.run_command("status").await.unwrap();
    assert!(text.contains("witness1 has LOST its state"), "{text}");

    let watchtower = fixture.connect_watchtower().await;
    let arguments = format!("channel close --force {}", fixture.incoming);
    let (records, close) = tokio::join!(watchtower.list_records(), fixture.run_command(&arguments));
    assert!(records.is_err() && close.is_err(), "{records:?} {close:?}");
    let spends = fixture.ledger.get_spends(&[outpoint]).await.unwrap();
    assert!(spends[0].is_none());
}

#[tokio::test]
async fn lost_voters_wait_for_enough_intact_voters() {
    let mut fixture = Fixture::start().await;
    fixture.check_forwarding().await;
    fixture.cluster.kill(Process::Voter(6));
    (0..3).for_each(|voter| restore_from_backup(&mut fixture.cluster, voter));
    for process in (0..3).map(Process::Voter) {
        fixture.cluster.start(process).unwrap();
    }
    // Six voters run, but only three are intact, and each lost voter needs four reports.
    let watchtower = fixture.connect_watchtower().await;
    let error = watchtower.list_records().await.unwrap_err().to_string();
    assert!(error.contains("but 5 are required"), "{error}");

    fixture.cluster.start(Process::Voter(6)).unwrap();
    wait_until("seven healthy voters", async || {
        (wait_for_stable_status(&fixture).await["healthy_voter_count"] == 7).then_some(())
    })
    .await;
    // The restored voters count as intact in a cold start.
    (0..7).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    for process in (0..5).map(Process::Voter) {
        fixture.cluster.start(process).unwrap();
    }
    wait_until("five healthy voters", async || {
        let status = fixture.run_command("status").await.unwrap();
        status.find("5 of 7 voters are healthy")
    })
    .await;
    fixture.check_forwarding().await;
}
