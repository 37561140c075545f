//! Pins of zero-fee commitments, under the default limits.

use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction};
use lnquorum_channel::CommitmentFormat;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::{MempoolPolicy, TransactionReport};
use lnquorum_testkit::peers::{ChannelEvent, Command, CommitmentChoice, Misbehavior, OutputSpend};
use lnquorum_testkit::shared_anchor::{
    CHANGE_SAT, MAX_PADDING_COUNT, build_anchor_spend, build_keyless_output,
};

use super::testbed::*;
use crate::node::fixture::{PUSH_SAT, wait_for_all_voters};

async fn start_testbed(wallet_output_count: usize) -> Testbed {
    Testbed::start_with_format(CommitmentFormat::ZeroFee, wallet_output_count, 2).await
}

/// Builds a spend of `anchor` with `padding_count` more outputs.
async fn build_child(
    testbed: &Testbed,
    anchor: OutPoint,
    padding_count: usize,
    fee_sat: u64,
) -> Transaction {
    let source = build_keyless_output(fee_sat + CHANGE_SAT * (1 + padding_count as u64));
    let outpoints = testbed.fixture.ledger.fund(&[source]).await.unwrap();
    build_anchor_spend(
        anchor,
        outpoints[0],
        &vec![build_keyless_output(CHANGE_SAT); padding_count],
    )
}

/// The sender of a paid forward broadcasts its commitment. It tries a child with `padding_count`
/// outputs in both versions, and a grandchild. Then it settles for the largest child that relays,
/// at just below the 5 sat/vB that blocks take.
async fn pin_remote_commitment(policy: MempoolPolicy, padding_count: usize, fee_sat: u64) {
    let testbed = start_testbed(2).await;
    let (ledger, incoming) = (&testbed.fixture.ledger, testbed.incoming);
    ledger.set_policy(policy).await.unwrap();
    let forward = testbed.start_forward().await;
    for misbehavior in [Misbehavior::SaveCommitment, Misbehavior::WithholdRevocation] {
        testbed.misbehave(incoming, misbehavior).await;
    }
    testbed.fulfill_forwards(&[forward]).await;
    testbed.set_feerate(5).await;
    testbed.mine_to_height(forward.incoming_expiry - 18).await;
    let commitment = testbed
        .broadcast_as_peer(incoming, CommitmentChoice::Saved)
        .await;
    let anchor = find_output(&commitment, 0);

    let pin = build_child(&testbed, anchor, MAX_PADDING_COUNT, 5_500).await;
    ledger.get_rpc().send_transaction(&pin).await.unwrap();
    let large_child = build_child(&testbed, anchor, padding_count, fee_sat).await;
    let mut grandchild = build_child(&testbed, OutPoint::new(pin.compute_txid(), 0), 0, 100).await;
    grandchild.input[0].witness = grandchild.input[1].witness.clone();
    for transaction in [large_child, grandchild] {
        for version in [2, 3].map(Version) {
            let transaction = Transaction {
                version,
                ..transaction.clone()
            };
            let error = ledger
                .get_rpc()
                .send_transaction(&transaction)
                .await
                .unwrap_err();
            assert!(error.to_string().contains("TRUC"), "{error}");
        }
    }
    testbed.mine_between_passes(8).await;
    assert_claim_is_confirmed(&testbed, &commitment, INCOMING_SAT).await;
    testbed
        .check_final_balance(SETTLED_BALANCE_SAT, 10_000)
        .await;
}

async fn assert_claim_is_confirmed(
    testbed: &Testbed,
    commitment: &TransactionReport,
    value_sat: u64,
) {
    let claim = testbed
        .wait_for_claim(&list_outputs(commitment, value_sat), None)
        .await;
    assert!(claim.height.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn commitment_confirms_despite_descendants_above_the_carve_out() {
    pin_remote_commitment(MempoolPolicy::Core29, 2_200, 100_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commitment_confirms_without_the_carve_out() {
    pin_remote_commitment(MempoolPolicy::Core31, 2_310, 250_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn control_commitment_confirms_through_the_carve_out() {
    pin_remote_commitment(MempoolPolicy::Core29, 2_310, 250_000).await;
}

/// A trimmed HTLC makes the anchor no dust, so the peer's child need not spend it.
#[tokio::test(flavor = "multi_thread")]
async fn anchor_spend_evicts_an_htlc_transaction_of_the_peer() {
    let mut testbed = start_testbed(0).await;
    let forward = testbed.start_forward().await;
    testbed.send_forward(350, 0).await;
    testbed.fixture.wait_until_both_idle(2).await;
    testbed.fixture.cluster.kill(Process::Node);
    testbed.set_feerate(20).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Latest)
        .await;
    let pin = OutputSpend {
        value_sat: OUTGOING_SAT,
        fee_sat: 18_000,
        padding_count: 17,
    };
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, pin)
        .await;
    testbed.mine_to_height(forward.outgoing_expiry + 4).await;
    testbed
        .confirm_claim(
            &[find_output(&commitment, 240)],
            forward.outgoing_expiry + 5,
        )
        .await;
}

/// P2.
#[tokio::test(flavor = "multi_thread")]
async fn the_node_confirms_its_commitment_without_a_watchtower_and_two_devices() {
    let mut testbed = start_testbed(1).await;
    for process in [Process::Watchtower, Process::Voter(0), Process::Voter(1)] {
        testbed.fixture.cluster.kill(process);
    }
    testbed.set_feerate(20).await;
    let height = testbed.mine(1).await;
    let commitment = testbed.force_close(testbed.incoming).await;
    testbed
        .confirm_claim(&[find_output(&commitment, 0)], height + 2)
        .await;
    testbed.check_final_balance(2 * PUSH_SAT, 8_000).await;
}

/// Our balance on the incoming channel is 0, so the HTLC is its whole value at risk.
#[tokio::test(flavor = "multi_thread")]
async fn node_counts_the_value_at_risk_of_a_paid_forward_after_an_outage() {
    let mut testbed = start_testbed(1).await;
    let fixture = &mut testbed.fixture;
    let request_id = fixture.allocate_id();
    let command = Command::OpenChannel {
        peer_index: 0,
        request_id,
        funding_sat: 1_000_000,
        push_msat: 0,
    };
    fixture.send_command(command).await;
    let select = |id, event: &ChannelEvent| match *event {
        ChannelEvent::Funded {
            request_id: Some(funded_id),
            funding_outpoint: funding,
        } if funded_id == request_id => Some(TestChannel { id, funding }),
        _ => None,
    };
    let incoming = fixture.wait_for_event("funding_signed", select).await;
    fixture.confirm_channel(incoming.id).await;
    fixture.incoming = incoming.id;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    let forward = testbed.start_forward().await;
    testbed
        .misbehave(incoming, Misbehavior::WithholdRevocation)
        .await;
    testbed.fulfill_forwards(&[forward]).await;
    for process in [Process::Watchtower, Process::Node] {
        testbed.fixture.cluster.kill(process);
    }
    testbed.mine_to_height(forward.incoming_expiry - 1).await;
    testbed.fixture.start_node().await;
    testbed.wait_for_spend(incoming.funding).await;
}
