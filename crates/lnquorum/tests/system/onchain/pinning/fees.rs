//! Missing and wrong fee estimates, and claims that compete for the wallet's outputs.

use std::time::Duration;

use lnquorum_channel::ANCHOR_SAT;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{CommitmentChoice, Misbehavior};

use super::testbed::*;

/// The sender never acknowledges the settlement, so the forward has to be claimed on the ledger.
async fn claim_incoming_htlc(behavior: Behavior, process: Process) {
    let is_watchtower = process == Process::Watchtower;
    let mut testbed = Testbed::start(2, is_watchtower).await;
    let forward = testbed.start_forward().await;
    testbed
        .misbehave(testbed.incoming, Misbehavior::WithholdRevocation)
        .await;
    testbed.fulfill_forwards(&[forward]).await;
    if is_watchtower {
        testbed.fixture.cluster.kill(Process::Node);
    }
    // The three transactions have about 650 vB, and a replacement at most quadruples a feerate.
    let max_fee_sat = 4 * 650 * behavior.mining_sat_per_vb;
    testbed.set_behavior(behavior).await;
    testbed
        .mine_to_height(forward.incoming_expiry - if is_watchtower { 13 } else { 17 })
        .await;
    let commitment = testbed.wait_for_spend(testbed.incoming.funding).await;
    let anchors = list_outputs(&commitment, ANCHOR_SAT);
    testbed
        .confirm_claim(&anchors, forward.incoming_expiry - 8)
        .await;
    let htlc = find_output(&commitment, INCOMING_SAT);
    testbed
        .confirm_claim(&[htlc], forward.incoming_expiry)
        .await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, max_fee_sat)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forward_is_claimed_without_a_fee_estimate() {
    let build_behavior = |mining_sat_per_vb| Behavior {
        mining_sat_per_vb,
        lacks_estimate: true,
        ..Behavior::default()
    };
    let disabled =
        build_behavior(30).with_error("estimatesmartfee", -32603, "Fee estimation disabled");
    claim_incoming_htlc(disabled, Process::Node).await;
    claim_incoming_htlc(build_behavior(30), Process::Watchtower).await;
    claim_incoming_htlc(build_behavior(200), Process::Node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forward_is_claimed_despite_a_low_fee_estimate() {
    let behavior = Behavior {
        mining_sat_per_vb: 100,
        estimate_sat_per_vb: Some(3),
        ..Behavior::default()
    };
    claim_incoming_htlc(behavior, Process::Watchtower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feerate_rises_while_mempool_reads_fail() {
    for method in ["getmempoolentry", "gettxspendingprevout"] {
        let behavior = Behavior {
            mining_sat_per_vb: 60,
            lacks_estimate: true,
            ..Behavior::default()
        };
        let behavior = behavior.with_error(method, -32603, "Internal error");
        claim_incoming_htlc(behavior, Process::Node).await;
    }
}

/// In one transaction, the fee cap of all 29 HTLCs would buy 24 sat/vB.
#[tokio::test(flavor = "multi_thread")]
async fn small_htlcs_do_not_lower_the_feerate_of_a_large_one() {
    let testbed = Testbed::start(2, true).await;
    let mut forwards = vec![testbed.send_forward(99_000, 0).await];
    for _ in 0..28 {
        forwards.push(testbed.send_forward(400, 0).await);
    }
    testbed.fixture.wait_until_both_idle(29).await;
    for misbehavior in [Misbehavior::SaveCommitment, Misbehavior::WithholdRevocation] {
        testbed.misbehave(testbed.incoming, misbehavior).await;
    }
    testbed.fulfill_forwards(&forwards).await;
    testbed.set_feerate(30).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.incoming, CommitmentChoice::Saved)
        .await;
    let transactions = std::slice::from_ref(&commitment.transaction);
    (testbed.fixture.ledger.mine_transactions(transactions))
        .await
        .unwrap();
    let deadline = testbed.mine(0).await + 1;
    testbed
        .confirm_claim(&[find_output(&commitment, 100_000)], deadline)
        .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT + 29 * FORWARDING_FEE_SAT, 30_000)
        .await;
}

/// Each timeout has a fee cap of about 1,200 sat, and all depend on the wallet's only output.
#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_our_change_leaves_its_first_transaction_replaceable() {
    let testbed = Testbed::start(1, false).await;
    let mut expiry = 0;
    for index in 0..3 {
        expiry = testbed
            .send_forward(2_400 + u64::from(index), index)
            .await
            .outgoing_expiry;
    }
    testbed.fixture.wait_until_both_idle(3).await;
    let commitment = testbed.force_close(testbed.outgoing).await;
    let mut htlcs =
        Vec::from_iter((2_400..2_403).map(|value_sat| find_output(&commitment, value_sat)));
    testbed.mine(1).await;
    testbed.set_feerate(2).await;
    testbed.mine_to_height(expiry).await;
    testbed.wait_for_claim(&htlcs, None).await;
    // A correct node builds no chain here, so no condition ends this wait.
    tokio::time::sleep(Duration::from_secs(2)).await;
    testbed.set_feerate(4).await;
    wait_until("three confirmed timeouts", async || {
        let spends = testbed.fixture.ledger.get_spends(&htlcs).await.unwrap();
        let spend = spends
            .into_iter()
            .flatten()
            .find(|spend| spend.fee.to_sat() >= 4 * spend.transaction.vsize() as u64)?;
        assert!(testbed.mine(1).await <= expiry + 3);
        htlcs.retain(|htlc| *htlc != spend.transaction.input[1].previous_output);
        htlcs.is_empty().then_some(())
    })
    .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 10_000)
        .await;
}

/// The caps of the two small timeouts are below the feerate that is mined.
#[tokio::test(flavor = "multi_thread")]
async fn claims_that_cannot_confirm_leave_a_wallet_output_for_one_that_can() {
    let testbed = Testbed::start(2, false).await;
    testbed.send_forward(2_000, 0).await;
    testbed.send_forward(2_000, 1).await;
    let forward = testbed.send_forward(OUTGOING_SAT, 2).await;
    testbed.fixture.wait_until_both_idle(3).await;
    let commitment = testbed.force_close(testbed.outgoing).await;
    testbed.mine(1).await;
    testbed.set_feerate(7).await;
    testbed.mine_to_height(forward.outgoing_expiry - 1).await;
    testbed
        .wait_for_claim(&list_outputs(&commitment, 2_000), None)
        .await;
    // A correct node does not broadcast the other small timeout, so no condition ends this wait.
    tokio::time::sleep(Duration::from_secs(2)).await;
    testbed.mine(1).await;
    let htlc = find_output(&commitment, OUTGOING_SAT);
    testbed
        .confirm_claim(&[htlc], forward.outgoing_expiry + 1)
        .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 10_000)
        .await;
}
