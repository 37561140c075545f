//! HTLC outputs that the peer pins or whose claims it evicts.

use lnquorum_channel::ANCHOR_SAT;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::peers::{CommitmentChoice, HtlcChange, Misbehavior};

use super::testbed::*;
use crate::node::fixture::PUSH_SAT;

/// Confirms `commitment`, and has the recipient claim the forward at a feerate that is not mined.
async fn pin_preimage(testbed: &Testbed, commitment: &TransactionReport) -> TransactionReport {
    testbed.mine(1).await;
    testbed.set_flat_feerate(10).await;
    testbed
        .spend_as_peer(
            testbed.outgoing,
            commitment,
            build_large_spend(OUTGOING_SAT),
        )
        .await
}

async fn assert_unconfirmed(testbed: &Testbed, pin: &TransactionReport) {
    let spend = testbed
        .wait_for_spend(pin.transaction.input[0].previous_output)
        .await;
    assert_eq!((spend.txid, spend.height), (pin.txid, None));
}

/// No block follows the pin, so the node has to poll the mempool.
#[tokio::test(flavor = "multi_thread")]
async fn pinned_preimage_settles_the_incoming_htlc() {
    let mut testbed = Testbed::start(2).await;
    let forward = testbed.start_forward().await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    let pin = pin_preimage(&testbed, &testbed.force_close(testbed.outgoing).await).await;
    assert_eq!(
        testbed.fixture.wait_for_outcome(forward.payment_id).await,
        HtlcChange::Fulfilled
    );
    testbed.mine_to_height(forward.incoming_expiry).await;
    assert_unconfirmed(&testbed, &pin).await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 10_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_watchtower_claims_the_incoming_htlc_with_a_pinned_preimage() {
    let mut testbed = Testbed::start(2).await;
    let forward = testbed.start_forward().await;
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Latest)
        .await;
    let pin = pin_preimage(&testbed, &commitment).await;
    testbed.mine_to_height(forward.incoming_expiry - 13).await;
    let incoming = testbed.wait_for_spend(testbed.incoming.funding).await;
    for value_sat in [ANCHOR_SAT, INCOMING_SAT] {
        testbed
            .confirm_claim(&list_outputs(&incoming, value_sat), forward.incoming_expiry)
            .await;
    }
    assert_unconfirmed(&testbed, &pin).await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 20_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_htlc_of_a_revoked_commitment_delays_no_other_penalty() {
    let mut testbed = Testbed::start(0).await;
    testbed.start_forward().await;
    testbed
        .misbehave(testbed.outgoing, Misbehavior::SaveCommitment)
        .await;
    testbed.send_forward(20_000, 0).await;
    testbed.fixture.wait_until_both_idle(2).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Saved)
        .await;
    let pin = pin_preimage(&testbed, &commitment).await;
    testbed.fixture.start_node().await;
    let peer_balance_sat = sum_penalty_sat(&commitment) - PUSH_SAT;
    let deadline = testbed.mine(0).await + 1;
    testbed
        .confirm_claim(&[find_output(&commitment, peer_balance_sat)], deadline)
        .await;
    assert_unconfirmed(&testbed, &pin).await;
    // The second-level output is punished before its delay of 144 blocks.
    testbed.set_feerate(1).await;
    let deadline = testbed.mine(1).await + 1;
    testbed
        .confirm_claim(&[find_output(&pin, OUTGOING_SAT)], deadline)
        .await;
    testbed
        .check_final_balance(
            PUSH_SAT + INCOMING_SAT + sum_penalty_sat(&commitment),
            10_000,
        )
        .await;
}

/// Replacement cycling: the peer replaces our timeout with its preimage claim, and at once replaces
/// that through its other input. To the node this is an eviction.
#[tokio::test(flavor = "multi_thread")]
async fn a_cycled_timeout_returns_within_the_block_and_outbids_itself_at_each_block() {
    let mut testbed = Testbed::start(1).await;
    let forward = testbed.start_forward().await;
    let commitment = testbed.force_close(testbed.outgoing).await;
    let htlc = find_output(&commitment, OUTGOING_SAT);
    // A claim made while the watchtower reads these blocks would count as having missed one.
    testbed.fixture.cluster.kill(Process::Watchtower);
    testbed.mine_to_height(forward.outgoing_expiry + 10).await;
    testbed.fixture.cluster.start(Process::Watchtower).unwrap();
    testbed.wait_for_watchtower_pass().await;
    let evict_claim = async || {
        let claim = testbed.wait_for_claim(&[htlc], None).await;
        testbed
            .fixture
            .ledger
            .evict_transaction(claim.txid)
            .await
            .unwrap();
        claim.fee.to_sat()
    };
    let mut fee_sat = evict_claim().await;
    assert_eq!(evict_claim().await, fee_sat);
    for _ in 0..6 {
        testbed.fixture.ledger.mine_transactions(&[]).await.unwrap();
        // A repetition within the block can pay a few satoshis more, by rounding.
        fee_sat = wait_until("a higher fee", async || {
            Some(evict_claim().await).filter(|next_sat| *next_sat > fee_sat * 21 / 20)
        })
        .await;
    }
    assert!(
        fee_sat > 30_000,
        "the last cycle cost the peer only {fee_sat} sat"
    );
    testbed
        .confirm_claim(&[htlc], forward.outgoing_expiry + 17)
        .await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, OUTGOING_SAT / 2)
        .await;
}

/// The peer can replace our claim of an expired incoming HTLC, and evict all that shares it.
#[tokio::test(flavor = "multi_thread")]
async fn an_expired_htlc_shares_no_transaction_with_one_that_the_peer_cannot_spend() {
    let mut testbed = Testbed::start(0).await;
    let forwards = [
        testbed.send_forward(100_000, 0).await,
        testbed.send_forward(150_000, 20).await,
    ];
    testbed.fixture.wait_until_both_idle(2).await;
    testbed
        .misbehave(testbed.incoming, Misbehavior::SaveCommitment)
        .await;
    testbed
        .misbehave(testbed.incoming, Misbehavior::WithholdRevocation)
        .await;
    testbed.fulfill_forwards(&forwards).await;
    testbed.fixture.cluster.kill(Process::Watchtower);
    testbed.fixture.cluster.kill(Process::Node);
    let commitment = testbed
        .broadcast_as_peer(testbed.incoming, CommitmentChoice::Saved)
        .await;
    testbed.mine_to_height(forwards[0].incoming_expiry).await;
    testbed.fixture.start_node().await;
    for value_sat in [101_000, 151_000] {
        let claim = testbed
            .wait_for_claim(&[find_output(&commitment, value_sat)], None)
            .await;
        assert_eq!(claim.transaction.input.len(), 1);
    }
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT + FORWARDING_FEE_SAT, 10_000)
        .await;
}
