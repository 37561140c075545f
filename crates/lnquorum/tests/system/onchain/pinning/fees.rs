//! Missing and wrong fee estimates, and claims that compete for the outputs that pay their fees.

use bitcoin::OutPoint;
use lnquorum_channel::ANCHOR_SAT;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{CommitmentChoice, HtlcChange, Misbehavior};

use super::testbed::*;

async fn count_spends(testbed: &Testbed, outpoints: &[OutPoint]) -> usize {
    let spends = testbed.fixture.ledger.get_spends(outpoints).await.unwrap();
    spends.iter().flatten().count()
}

/// The sender never acknowledges the settlement, so the forward has to be claimed on the ledger.
async fn claim_incoming_htlc(behavior: Behavior, process: Process) {
    let is_watchtower = process == Process::Watchtower;
    let mut testbed = Testbed::start(2).await;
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
        let behavior = behavior.with_error("getrawmempool", -32603, "Internal error");
        claim_incoming_htlc(behavior, Process::Node).await;
    }
}

/// In one transaction, the fee cap of all 29 HTLCs would buy 24 sat/vB.
#[tokio::test(flavor = "multi_thread")]
async fn small_htlcs_do_not_lower_the_feerate_of_a_large_one() {
    let testbed = Testbed::start(2).await;
    let mut forwards = vec![testbed.send_forward(99_000, 0).await];
    for _ in 0..28 {
        forwards.push(testbed.send_forward(400, 0).await);
    }
    testbed.fixture.wait_until_both_idle(29).await;
    for misbehavior in [Misbehavior::SaveCommitment, Misbehavior::WithholdRevocation] {
        testbed.misbehave(testbed.incoming, misbehavior).await;
    }
    testbed.fulfill_forwards(&forwards).await;
    testbed.set_flat_feerate(30).await;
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

/// Each timeout has a fee cap of about 1,200 sat, and all depend on the reserve's only output.
#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_our_change_leaves_its_first_transaction_replaceable() {
    let testbed = Testbed::start_with_reserve(0, 1).await;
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
    // The second block confirms an anchor spend that missed the first, and would hold the only output.
    testbed.mine_between_passes(2).await;
    testbed.set_flat_feerate(2).await;
    testbed.mine_to_height(expiry).await;
    testbed.wait_for_claim(&htlcs, None).await;
    testbed.wait_for_watchtower_pass().await;
    assert_eq!(count_spends(&testbed, &htlcs).await, 1);
    testbed.set_flat_feerate(4).await;
    wait_until("three confirmed timeouts", async || {
        let spends = testbed.fixture.ledger.get_spends(&htlcs).await.unwrap();
        let spend = spends
            .into_iter()
            .flatten()
            .find(|spend| spend.fee.to_sat() >= 4 * spend.transaction.vsize() as u64)?;
        assert!(testbed.mine(1).await <= expiry + 3);
        htlcs.retain(|htlc| *htlc != spend.transaction.input[0].previous_output);
        htlcs.is_empty().then_some(())
    })
    .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 10_000)
        .await;
}

/// The caps of the two small timeouts are below the feerate that is mined.
#[tokio::test(flavor = "multi_thread")]
async fn claims_that_cannot_confirm_leave_an_output_for_one_that_can() {
    let testbed = Testbed::start(0).await;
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
    testbed.wait_for_watchtower_pass().await;
    assert_eq!(
        count_spends(&testbed, &list_outputs(&commitment, 2_000)).await,
        1
    );
    testbed.mine(1).await;
    let htlc = find_output(&commitment, OUTGOING_SAT);
    testbed
        .confirm_claim(&[htlc], forward.outgoing_expiry + 1)
        .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 10_000)
        .await;
}

/// The sender deposits 125 outputs of 1,150 sat to each account, and never acknowledges the settlement.
/// The wallet has no other output.
#[tokio::test(flavor = "multi_thread")]
async fn small_deposits_do_not_make_the_watchtower_pin_its_own_claim() {
    for mining_sat_per_vb in [25, 250] {
        let mut testbed = Testbed::start(0).await;
        let forward = testbed.start_forward().await;
        (testbed.misbehave(testbed.incoming, Misbehavior::WithholdRevocation)).await;
        testbed.fulfill_forwards(&[forward]).await;
        testbed.deposit_outputs(1_150, 125).await;
        testbed.set_feerate(mining_sat_per_vb).await;
        testbed.mine_to_height(forward.incoming_expiry - 17).await;
        let commitment = testbed.wait_for_spend(testbed.incoming.funding).await;
        testbed.mine_between_passes(2).await;
        let claim = testbed
            .wait_for_spend(find_output(&commitment, INCOMING_SAT))
            .await;
        let input_count = claim.transaction.input.len();
        assert!(
            claim.height.is_some(),
            "{input_count} inputs are unconfirmed"
        );
        (testbed.check_final_balance(SETTLED_BALANCE_SAT, 800 * mining_sat_per_vb)).await;
    }
}

/// At 20 sat/vB the claim of a forward of 5,000 sat costs more than half of it.
#[tokio::test(flavor = "multi_thread")]
async fn forwards_that_are_not_worth_claiming_are_bounded_and_give_a_close_no_deadline() {
    const AMOUNT_SAT: u64 = 5_000;
    const ACCEPTED_COUNT: usize = 5;
    let mut testbed = Testbed::start(2).await;
    // No block takes the estimate, so a close with a deadline would raise its fee to the cap.
    let behavior = Behavior {
        mining_sat_per_vb: 400,
        estimate_sat_per_vb: Some(20),
        ..Behavior::default()
    };
    testbed.set_behavior(behavior).await;
    testbed.fixture.cluster.kill(Process::Node);
    testbed.fixture.start_node().await;
    testbed.fixture.wait_until_both_idle(0).await;
    let mut forwards = Vec::new();
    for _ in 0..30 {
        forwards.push(testbed.send_forward(AMOUNT_SAT, 0).await);
    }
    let outcome = testbed.fixture.wait_for_outcome(forwards[29].payment_id);
    assert_eq!(outcome.await, HtlcChange::Failed);
    testbed.fixture.wait_until_both_idle(ACCEPTED_COUNT).await;

    (testbed.misbehave(testbed.incoming, Misbehavior::WithholdRevocation)).await;
    testbed.fulfill_forwards(&forwards[..ACCEPTED_COUNT]).await;
    let expiry = forwards[0].incoming_expiry;
    testbed.mine_to_height(expiry - 13).await;
    testbed.mine_between_passes(1).await;
    testbed.wait_for_watchtower_pass().await;
    let commitment = testbed.wait_for_spend(testbed.incoming.funding).await;
    let child = (testbed.wait_for_claim(&list_outputs(&commitment, ANCHOR_SAT), None)).await;
    let vsize = (commitment.transaction.vsize() + child.transaction.vsize()) as u64;
    assert_eq!((commitment.fee + child.fee).to_sat() / vsize, 20);
    let expected_sat = FAILED_BALANCE_SAT + ACCEPTED_COUNT as u64 * FORWARDING_FEE_SAT;
    testbed.check_final_balance(expected_sat, 20_000).await;
}
