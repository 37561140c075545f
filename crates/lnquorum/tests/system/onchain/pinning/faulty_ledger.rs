//! Contested claims and pins while calls to the ledger fail.

use bitcoin::OutPoint;
use lnquorum_channel::CommitmentFormat;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{CommitmentChoice, HtlcChange, Misbehavior, OutputSpend};

use super::testbed::*;
use crate::node::fixture::PUSH_SAT;
use crate::onchain::ledger_faults::kill_and_delete_index;

fn build_failing_behavior(method: &str, mining_sat_per_vb: u64) -> Behavior {
    let behavior = Behavior {
        mining_sat_per_vb,
        ..Behavior::default()
    };
    behavior.with_error(method, -32603, "Internal error")
}

#[tokio::test(flavor = "multi_thread")]
async fn pinned_preimage_is_read_while_the_spender_call_fails() {
    let mut testbed = Testbed::start(2).await;
    let forward = testbed.start_forward().await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    let commitment = testbed.force_close(testbed.outgoing).await;
    testbed.mine(1).await;
    let behavior = build_failing_behavior("gettxspendingprevout", 10);
    testbed.set_behavior(behavior).await;
    let pin = build_large_spend(OUTGOING_SAT);
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, pin)
        .await;
    let outcome = testbed.fixture.wait_for_outcome(forward.payment_id).await;
    assert_eq!(outcome, HtlcChange::Fulfilled);
}

/// Stops both resolvers until a paid forward has expired, and the sender's timeout with `fee_sat` and
/// `padding_count` further outputs is in the mempool. Returns the HTLC's output.
async fn broadcast_peer_timeout(
    testbed: &mut Testbed,
    fee_sat: u64,
    padding_count: u32,
) -> OutPoint {
    let forward = testbed.start_forward().await;
    for misbehavior in [Misbehavior::SaveCommitment, Misbehavior::WithholdRevocation] {
        testbed.misbehave(testbed.incoming, misbehavior).await;
    }
    testbed.fulfill_forwards(&[forward]).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.incoming, CommitmentChoice::Saved)
        .await;
    testbed.mine_to_height(forward.incoming_expiry).await;
    let timeout = OutputSpend {
        value_sat: INCOMING_SAT,
        fee_sat,
        padding_count,
    };
    testbed
        .spend_as_peer(testbed.incoming, &commitment, timeout)
        .await;
    find_output(&commitment, INCOMING_SAT)
}

/// The timeout pays more than the estimate, so the next block would confirm it.
#[tokio::test(flavor = "multi_thread")]
async fn preimage_claim_replaces_the_peers_timeout_before_the_next_block() {
    let mut testbed = Testbed::start(0).await;
    let htlc = broadcast_peer_timeout(&mut testbed, 2_000, 0).await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    testbed.wait_for_claim(&[htlc], None).await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 10_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_claim_escalates_while_the_conflicts_fee_is_unreadable() {
    let mut testbed = Testbed::start(0).await;
    let htlc = broadcast_peer_timeout(&mut testbed, 2_000, 0).await;
    let behavior = build_failing_behavior("getmempoolentry", 0);
    testbed.set_behavior(behavior).await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    for _ in 0..4 {
        testbed.wait_for_watchtower_pass().await;
        testbed.fixture.ledger.mine_transactions(&[]).await.unwrap();
    }
    testbed.wait_for_claim(&[htlc], None).await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 50_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_estimate_replaces_no_sweep_until_it_has_lasted_a_block() {
    let mut testbed = Testbed::start(0).await;
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.incoming, CommitmentChoice::Latest)
        .await;
    testbed.mine(1).await;
    let balance = [find_output(&commitment, PUSH_SAT)];
    let sweep = testbed.wait_for_claim(&balance, None).await;
    let behavior = build_failing_behavior("estimatesmartfee", 0);
    testbed.set_behavior(behavior).await;
    testbed.fixture.ledger.mine_transactions(&[]).await.unwrap();
    testbed.wait_for_watchtower_pass().await;
    assert_eq!(testbed.wait_for_claim(&balance, None).await.fee, sweep.fee);
    testbed.fixture.ledger.mine_transactions(&[]).await.unwrap();
    testbed.wait_for_claim(&balance, Some(sweep.txid)).await;
}

/// Both HTLCs would share one transaction, and the watchtower cannot see that one of them is pinned.
#[tokio::test(flavor = "multi_thread")]
async fn hidden_conflict_delays_no_other_penalty_of_its_batch() {
    let mut testbed = Testbed::start(0).await;
    let (pinned_sat, other_sat) = (100_000, 101_000);
    testbed.send_forward(pinned_sat, 0).await;
    testbed.send_forward(other_sat, 0).await;
    testbed.fixture.wait_until_both_idle(2).await;
    testbed
        .misbehave(testbed.outgoing, Misbehavior::SaveCommitment)
        .await;
    testbed.send_forward(20_000, 0).await;
    testbed.fixture.wait_until_both_idle(3).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Saved)
        .await;
    testbed.mine(1).await;
    let pin = build_large_spend(pinned_sat);
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, pin)
        .await;
    let behavior = build_failing_behavior("gettxspendingprevout", 0);
    testbed
        .set_behavior(behavior.with_error("getrawmempool", -32603, "Internal error"))
        .await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    testbed
        .wait_for_claim(&[find_output(&commitment, other_sat)], None)
        .await;
}

/// Like the previous test, for HTLC transactions, each of which needs a fee input.
#[tokio::test(flavor = "multi_thread")]
async fn hidden_conflict_delays_no_other_htlc_transaction_of_its_batch() {
    let mut testbed = Testbed::start(0).await;
    let (pinned_sat, other_sat) = (100_000, 101_000);
    let forward = testbed.send_forward(pinned_sat, 0).await;
    testbed.send_forward(other_sat, 0).await;
    testbed.fixture.wait_until_both_idle(2).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    let commitment = testbed.force_close(testbed.outgoing).await;
    testbed.fixture.cluster.kill(Process::Node);
    testbed.mine_to_height(forward.outgoing_expiry).await;
    let pin = build_large_spend(pinned_sat);
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, pin)
        .await;
    let behavior = build_failing_behavior("gettxspendingprevout", 0);
    testbed
        .set_behavior(behavior.with_error("getrawmempool", -32603, "Internal error"))
        .await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    let outpoints = [find_output(&commitment, other_sat)];
    testbed.wait_for_claim(&outpoints, None).await;
}

/// Pruning stands for the hours that a search of mainnet's blocks takes to reach the reserve's deposit.
#[tokio::test(flavor = "multi_thread")]
async fn watchtower_without_an_index_claims_a_forward_while_the_wallet_scan_fails() {
    let mut testbed = Testbed::start_with_format(CommitmentFormat::ZeroFee, 0, 2).await;
    let forward = testbed.start_forward().await;
    testbed
        .misbehave(testbed.incoming, Misbehavior::WithholdRevocation)
        .await;
    testbed.fulfill_forwards(&[forward]).await;
    testbed.fixture.cluster.kill(Process::Node);
    kill_and_delete_index(&mut testbed.fixture.cluster, Process::Watchtower);
    let behavior = Behavior {
        prune_height: Some(testbed.mine(1).await),
        ..build_failing_behavior("scantxoutset", 0)
    };
    testbed.set_behavior(behavior).await;
    testbed.mine_to_height(forward.incoming_expiry - 13).await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    let commitment = testbed.wait_for_spend(testbed.incoming.funding).await;
    testbed.mine(1).await;
    // The peer's balance has the same value.
    let outputs = list_outputs(&commitment, INCOMING_SAT);
    testbed
        .confirm_claim(&outputs, forward.incoming_expiry)
        .await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 10_000)
        .await;
}

/// The node's broadcast fails although the mempool has the commitment, as after a watchtower's.
#[tokio::test(flavor = "multi_thread")]
async fn force_close_succeeds_if_the_mempool_has_the_commitment_after_a_failed_broadcast() {
    let mut testbed = Testbed::start(0).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    let behavior = Behavior {
        lost_results: vec!["submitpackage".into(), "sendrawtransaction".into()],
        ..Behavior::default()
    };
    testbed.set_behavior(behavior).await;
    let (control, channel) = (&testbed.fixture.control, testbed.incoming);
    let txid = control.close_channel(channel.id, true).await.unwrap();
    assert_eq!(testbed.get_spend(channel.funding).await.unwrap().txid, txid);
}

/// A replacement must pay the pin's 200,000 sat, which is more than half of the HTLC.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the pin has taken the forward")]
async fn forward_is_claimed_despite_a_pin_by_the_senders_timeout() {
    let mut testbed = Testbed::start(0).await;
    let pin = build_large_spend(INCOMING_SAT);
    let htlc = broadcast_peer_timeout(&mut testbed, pin.fee_sat, pin.padding_count).await;
    let pin_txid = testbed.wait_for_spend(htlc).await.txid;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    testbed.mine_between_passes(1).await;
    let txid = testbed.wait_for_spend(htlc).await.txid;
    assert_ne!(txid, pin_txid, "the pin has taken the forward");
}
