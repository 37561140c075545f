//! A command that exits with 1 has no effect; one that can still take effect says so.

use std::time::Duration;

use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;

use super::{PENDING_STATUS, run_command};
use crate::admin::approve_admin_operation;
use crate::node::fixture::{Fixture, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn force_close_without_a_ledger_is_pending_and_then_happens() {
    let fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    let behavior = [
        "sendrawtransaction",
        "submitpackage",
        "gettxspendingprevout",
        "getrawmempool",
    ]
    .into_iter()
    .fold(Behavior::default(), |behavior, method| {
        behavior.with_error(method, -28, "Loading block index")
    });
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    // The repetition must not count the channels that are closing as closed.
    for _ in 0..2 {
        let close = "channel close --dir . --all --force";
        let outcome = run_command(fixture.cluster.directory(), close).await;
        outcome.assert_status(PENDING_STATUS, "accepted, pending");
    }
    (fixture.ledger.set_behavior(&Behavior::default()).await).unwrap();
    fixture.wait_for_closing(fixture.outgoing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mutual_close_without_a_quorum_is_pending_and_then_happens() {
    let mut fixture = Fixture::start().await;
    (0..3).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    let directory = fixture.cluster.directory().to_owned();
    let close = format!("channel close --dir . {} --timeout-s 2", fixture.outgoing);
    (run_command(&directory, &close).await).assert_status(PENDING_STATUS, "accepted, pending");
    let unknown = format!("channel close --dir . {}", "00".repeat(32));
    (run_command(&directory, &unknown).await).assert_status(1, "unknown channel");
    fixture.cluster.start_all().unwrap();
    fixture.wait_for_closing(fixture.outgoing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pending_closes_that_no_voter_has_seen_happen_after_a_crash_of_the_node() {
    let mut fixture = Fixture::start().await;
    fixture.deposit_to_wallet(100_000).await;
    (0..7).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    let directory = fixture.cluster.directory().to_owned();
    for (channel_id, option) in [(fixture.incoming, " --force"), (fixture.outgoing, "")] {
        let close = format!("channel close --dir . {channel_id} --timeout-s 5{option}");
        (run_command(&directory, &close).await).assert_status(PENDING_STATUS, "accepted, pending");
    }
    fixture.cluster.kill(Process::Node);
    fixture.cluster.start_all().unwrap();
    fixture.control = crate::node::fixture::connect_control(&fixture.cluster).await;
    fixture.wait_for_closing(fixture.incoming).await;
    fixture.wait_for_closing(fixture.outgoing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn amendment_is_pending_once_one_voter_has_recorded_it() {
    let mut fixture = Fixture::start().await;
    let directory = fixture.cluster.directory().to_owned();
    approve_admin_operation(&directory, "suspend", "suspend");
    let submit = "approval submit --dir device0 suspend";
    (0..7).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    (run_command(&directory, submit).await).assert_status(
        PENDING_STATUS,
        "no voter recorded the act now, but 7 cannot be asked",
    );
    fixture.cluster.start(Process::Voter(0)).unwrap();
    fixture
        .cluster
        .wait_until_listening(Process::Voter(0))
        .unwrap();
    (run_command(&directory, submit).await).assert_status(PENDING_STATUS, "accepted, pending");
    fixture.cluster.start_all().unwrap();
    wait_until("the amendment spreads without the command", async || {
        let status = run_command(&directory, "status --dir . --json").await;
        let status: serde_json::Value = serde_json::from_str(&status.stdout).unwrap();
        let voters = status["voters"].as_array().unwrap();
        (voters.iter().all(|voter| voter["settings_version"] == 1)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn command_that_reaches_no_node_says_that_it_sent_nothing() {
    let mut fixture = Fixture::start().await;
    let directory = fixture.cluster.directory().to_owned();
    let close = format!("channel close --dir . {} --timeout-s 1", fixture.outgoing);
    fixture.cluster.pause(Process::Node).unwrap();
    let outcome = tokio::time::timeout(Duration::from_secs(90), run_command(&directory, &close));
    (outcome.await.expect("the command waits for a paused node"))
        .assert_status(1, "this run requested no close");
    fixture.cluster.kill(Process::Node);
    (run_command(&directory, &close).await).assert_status(1, "this run requested no close");
    let (peer_id, hash) = (hex::encode(fixture.get_peer_id(1)), "11".repeat(32));
    let pay = format!("pay --dir . --peer-id {peer_id} --payment-hash {hash} --amount-msat 1000");
    let outcome = run_command(&directory, &pay).await;
    let outcome = outcome.assert_status(PENDING_STATUS, "outcome unknown: this run sent nothing");
    assert!(!outcome.stderr.contains("accepted"), "{}", outcome.stderr);
}
