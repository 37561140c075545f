//! A ledger that fails some calls, or is the wrong one.

use bitcoin::{OutPoint, Txid, hashes::Hash};
use lnquorum_channel::CommitmentFormat;
use lnquorum_testkit::cluster::{LocalCluster, Process};
use lnquorum_testkit::ledger::{Behavior, TransactionIndex};
use serde_json::Value;

use super::breach::{confirm_breach, revoke_saved_commitment, wait_for_penalties};
use super::misfunding::{get_genesis_outpoint, open_misfunded_channel};
use super::scenario::*;
use crate::command::{assert_failure, build_command};
use crate::node::fixture::Fixture;

const BUSY_SCAN_MESSAGE: &str = "Scan already in progress, use action \"abort\" or \"status\"";

/// Kills `process` and deletes its ledger index, so that its next start looks everything up.
pub fn kill_and_delete_index(cluster: &mut LocalCluster, process: Process) {
    cluster.kill(process);
    for suffix in ["", "-wal", "-shm"] {
        let name = format!("data/ledger-index.db{suffix}");
        drop(std::fs::remove_file(
            cluster.get_directory(process).join(name),
        ));
    }
}

/// The first peer breaches while `resolver` is down. That and the voters then start without an
/// index on a ledger with `behavior`, and `resolver` alone must punish the breach. The node must
/// then close the second channel.
async fn check_penalty(resolver: Process, misfunding: Option<OutPoint>, behavior: Behavior) {
    // A zero-fee close needs `submitpackage`.
    let format = match behavior.errors.contains_key("submitpackage") {
        true => CommitmentFormat::Anchors,
        false => CommitmentFormat::ZeroFee,
    };
    let mut scenario = Scenario::start(|options| options.set_format(format)).await;
    let second_balance_sat = revoke_saved_commitment(&mut scenario).await;
    if let Some(outpoint) = misfunding {
        open_misfunded_channel(&scenario.cluster, 2, outpoint).await;
    }
    kill_and_delete_index(&mut scenario.cluster, Process::Node);
    let (breach, penalty_sat) = confirm_breach(&scenario).await;
    scenario.ledger.set_behavior(&behavior).await.unwrap();
    for voter in (0..scenario.cluster.voter_count()).map(Process::Voter) {
        kill_and_delete_index(&mut scenario.cluster, voter);
        scenario.cluster.start(voter).unwrap();
    }
    scenario.cluster.start(resolver).unwrap();
    wait_for_penalties(&scenario, &breach).await;
    wait_for_healthy_count(&scenario.cluster, 7).await;

    scenario.cluster.kill(resolver);
    scenario.start_node().await;
    scenario.force_close(scenario.second).await;
    let balance_sat = penalty_sat + second_balance_sat;
    match behavior.errors.contains_key("estimatesmartfee") {
        // Without an estimate, transactions pay 20 sat/vB: about 23,500 sat with the anchor spend,
        // which leaves no room for a lost HTLC.
        true => scenario.check_balance_and_fees(balance_sat, 25_000).await,
        false => scenario.check_final_balance(balance_sat).await,
    }
}

async fn run_status(cluster: &LocalCluster, arguments: &str) -> String {
    let command = build_command(cluster.directory(), arguments);
    let output = tokio::process::Command::from(command).output().await;
    String::from_utf8(output.unwrap().stdout).unwrap()
}

async fn wait_for_healthy_count(cluster: &LocalCluster, voter_count: u8) {
    wait_until(&format!("{voter_count} healthy voters"), async || {
        let output = run_status(cluster, "status --json --dir .").await;
        let status: Value = serde_json::from_str(&output).ok()?;
        (status["healthy_voter_count"] == voter_count).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_lookup_blocks_no_other_channel() {
    let outpoint = Some(get_genesis_outpoint());
    check_penalty(Process::Node, outpoint, Behavior::default()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_lookup_blocks_no_penalty_of_the_watchtower() {
    let outpoint = Some(get_genesis_outpoint());
    check_penalty(Process::Watchtower, outpoint, Behavior::default()).await;
}

/// The index gives the height of neither the breached channel nor an unfunded one.
#[tokio::test(flavor = "multi_thread")]
async fn incomplete_transaction_index_blocks_no_penalty() {
    let behavior = Behavior {
        transaction_index: TransactionIndex::Incomplete,
        ..Behavior::default()
    };
    let outpoint = OutPoint::new(Txid::hash(b"never broadcast"), 0);
    check_penalty(Process::Watchtower, Some(outpoint), behavior).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_wallet_scan_blocks_no_penalty() {
    let behavior = Behavior::default().with_error("scantxoutset", -8, BUSY_SCAN_MESSAGE);
    check_penalty(Process::Node, None, behavior).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_wallet_scan_blocks_no_penalty() {
    let behavior = Behavior::default().with_delay("scantxoutset", 1_800_000);
    check_penalty(Process::Watchtower, None, behavior).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disabled_fee_estimator_blocks_no_penalty() {
    let behavior =
        Behavior::default().with_error("estimatesmartfee", -32603, "Fee estimation disabled");
    check_penalty(Process::Node, None, behavior).await;
}

/// Only the calls that read the tip and its blocks, and `sendrawtransaction`, work.
#[tokio::test(flavor = "multi_thread")]
async fn failed_calls_block_no_penalty() {
    let methods = [
        "estimatesmartfee",
        "getblockheader",
        "getmempoolentry",
        "getmempoolinfo",
        "getrawmempool",
        "getrawtransaction",
        "gettxout",
        "gettxspendingprevout",
        "scantxoutset",
        "submitpackage",
        "waitforblockheight",
    ];
    let behavior = methods
        .into_iter()
        .fold(Behavior::default(), |behavior, method| {
            behavior.with_error(method, -32603, "Internal error")
        });
    check_penalty(Process::Watchtower, None, behavior).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ledger_on_another_network_is_refused_and_no_voter_is_healthy() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    wait_for_healthy_count(cluster, 7).await;
    let behavior = Behavior {
        chain: Some("signet".into()),
        ..Behavior::default()
    };
    fixture.ledger.set_behavior(&behavior).await.unwrap();
    wait_for_healthy_count(cluster, 0).await;
    assert!(
        (run_status(cluster, "status --dir .").await).contains("device0 has a STALE ledger view")
    );
    let message = "the ledger is on network \"signet\", expected \"regtest\"";
    assert_failure(
        &mut build_command(cluster.directory(), "wallet balance --dir device0"),
        message,
    );
    let log = std::fs::read_to_string(cluster.get_log_path(Process::Voter(0))).unwrap();
    assert!(log.contains("the ledger is on network"), "{log}");

    fixture
        .ledger
        .set_behavior(&Behavior::default())
        .await
        .unwrap();
    wait_for_healthy_count(cluster, 7).await;
    fixture.check_forwarding().await;
}
