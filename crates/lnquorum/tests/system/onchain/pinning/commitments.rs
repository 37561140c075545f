//! Commitments that the peer keeps in the mempool, at a feerate that is not mined.

use bitcoin::OutPoint;
use lnquorum_channel::ANCHOR_SAT;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::{MempoolPolicy, TransactionReport};
use lnquorum_testkit::peers::{ChannelEvent, Command, CommitmentChoice, Misbehavior, OutputSpend};

use super::testbed::*;
use crate::node::fixture::{FUNDING_SAT, PUSH_SAT};

/// The most descendants of one transaction in Core 29, without the carve-out.
const MAX_DESCENDANT_COUNT: u32 = 24;

async fn start_with_core_29(wallet_output_count: usize) -> Testbed {
    let testbed = Testbed::start(wallet_output_count).await;
    let ledger = &testbed.fixture.ledger;
    ledger.set_policy(MempoolPolicy::Core29).await.unwrap();
    testbed
}

/// Requires that the first block after the watchtower's margin confirms `commitment`.
async fn confirm_with_anchor(
    testbed: &Testbed,
    commitment: &TransactionReport,
    forward: TestForward,
) {
    testbed.mine_to_height(forward.outgoing_expiry + 4).await;
    let anchors = list_outputs(commitment, ANCHOR_SAT);
    testbed
        .confirm_claim(&anchors, forward.outgoing_expiry + 5)
        .await;
}

/// Force closes `channel`, and returns our commitment once it has replaced `pinned`.
async fn replace_commitment(
    testbed: &Testbed,
    channel: TestChannel,
    pinned: &TransactionReport,
) -> TransactionReport {
    testbed.force_close(channel).await;
    wait_until("our commitment", async || {
        (testbed.get_spend(channel.funding).await).filter(|spend| spend.txid != pinned.txid)
    })
    .await
}

async fn confirm_timeout(testbed: &Testbed, commitment: &TransactionReport, forward: TestForward) {
    let htlc = find_output(commitment, OUTGOING_SAT);
    testbed
        .confirm_claim(&[htlc], forward.outgoing_expiry + 6)
        .await;
}

/// Mines to the outgoing expiry of `forward`, and confirms the timeout of `htlc` at 1 sat/vB.
async fn confirm_timeout_at_expiry(testbed: &Testbed, htlc: OutPoint, forward: TestForward) {
    testbed.set_feerate(1).await;
    testbed.mine_to_height(forward.outgoing_expiry).await;
    testbed
        .confirm_claim(&[htlc], forward.outgoing_expiry + 1)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_peers_commitment_is_confirmed_despite_the_descendant_count_limit() {
    let testbed = start_with_core_29(2).await;
    let forward = testbed.start_forward().await;
    testbed.set_feerate(20).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Latest)
        .await;
    testbed
        .attach_descendants(testbed.outgoing, &commitment, MAX_DESCENDANT_COUNT)
        .await;
    confirm_with_anchor(&testbed, &commitment, forward).await;
    confirm_timeout(&testbed, &commitment, forward).await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 20_000)
        .await;
}

/// The wallet is empty, so the reserve pays.
#[tokio::test(flavor = "multi_thread")]
async fn the_watchtower_confirms_the_peers_older_commitment_despite_a_large_child() {
    let mut testbed = Testbed::start(0).await;
    let forward = testbed.start_forward().await;
    testbed
        .misbehave(testbed.outgoing, Misbehavior::WithholdRevocation)
        .await;
    testbed.send_forward(20_000, 0).await;
    wait_until("a second unrevoked commitment", async || {
        let snapshot = testbed.fixture.describe_peer(testbed.outgoing.id).await;
        (snapshot.htlcs.len() == 2).then_some(())
    })
    .await;
    testbed.fixture.cluster.kill(Process::Node);
    testbed.set_feerate(20).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::OldestUnrevoked)
        .await;
    assert_eq!(list_outputs(&commitment, 20_000), []);
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, build_large_spend(ANCHOR_SAT))
        .await;
    confirm_with_anchor(&testbed, &commitment, forward).await;
    confirm_timeout(&testbed, &commitment, forward).await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 20_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_revoked_commitment_is_confirmed_and_punished() {
    let testbed = Testbed::start(2).await;
    let forward = testbed.start_forward().await;
    testbed.set_feerate(20).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::NewestRevoked)
        .await;
    testbed
        .spend_as_peer(testbed.outgoing, &commitment, build_large_spend(ANCHOR_SAT))
        .await;
    confirm_with_anchor(&testbed, &commitment, forward).await;
    testbed
        .check_final_balance(PUSH_SAT + sum_penalty_sat(&commitment), 20_000)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn our_commitment_is_confirmed_through_the_carve_out() {
    let testbed = start_with_core_29(1).await;
    let forward = testbed.start_forward().await;
    let commitment = testbed.force_close(testbed.outgoing).await;
    testbed
        .attach_descendants(testbed.outgoing, &commitment, MAX_DESCENDANT_COUNT)
        .await;
    testbed.set_flat_feerate(10).await;
    // The anchor spend can precede this block, and must stay unconfirmed.
    testbed.fixture.ledger.mine_transactions(&[]).await.unwrap();
    let anchors = list_outputs(&commitment, ANCHOR_SAT);
    let first = testbed.wait_for_claim(&anchors, None).await;
    testbed.set_flat_feerate(20).await;
    let height = testbed.mine(1).await;
    testbed.wait_for_claim(&anchors, Some(first.txid)).await;
    testbed.confirm_claim(&anchors, height + 1).await;
    confirm_timeout_at_expiry(&testbed, find_output(&commitment, OUTGOING_SAT), forward).await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 20_000)
        .await;
}

/// The peer's child leaves less than 100 vB of the cluster size limit.
#[tokio::test(flavor = "multi_thread")]
async fn the_peers_commitment_is_replaced_on_a_ledger_without_the_carve_out() {
    let testbed = Testbed::start(2).await;
    let forward = testbed.send_forward(200_000, 0).await;
    for _ in 0..24 {
        testbed.send_forward(2_000, 0).await;
    }
    testbed.fixture.wait_until_both_idle(25).await;
    testbed.set_feerate(20).await;
    let pinned = testbed
        .broadcast_as_peer(testbed.outgoing, CommitmentChoice::Latest)
        .await;
    let spend = OutputSpend {
        value_sat: ANCHOR_SAT,
        fee_sat: 101_000,
        padding_count: (100_800 - pinned.transaction.vsize() as u32) / 43,
    };
    testbed
        .spend_as_peer(testbed.outgoing, &pinned, spend)
        .await;
    let commitment = replace_commitment(&testbed, testbed.outgoing, &pinned).await;
    let deadline = testbed.mine(0).await + 1;
    testbed
        .confirm_claim(&list_outputs(&commitment, ANCHOR_SAT), deadline)
        .await;
    confirm_timeout_at_expiry(&testbed, find_output(&commitment, 200_000), forward).await;
    testbed
        .check_final_balance(FAILED_BALANCE_SAT, 120_000)
        .await;
}

/// Replaces the incoming channel with one whose commitment 0 has no output of ours, and receives a
/// forward on it. Then the peer broadcasts that commitment with `descendant_count` descendants.
async fn pin_commitment_without_anchor(
    testbed: &mut Testbed,
    descendant_count: u32,
) -> TransactionReport {
    let request_id = testbed.fixture.allocate_id();
    let command = Command::OpenChannel {
        peer_index: 0,
        request_id,
        funding_sat: FUNDING_SAT,
        push_msat: 0,
    };
    testbed.fixture.send_command(command).await;
    let select = |id, event: &ChannelEvent| match *event {
        ChannelEvent::Funded {
            request_id: actual,
            funding_outpoint: funding,
        } if actual == Some(request_id) => Some(TestChannel { id, funding }),
        _ => None,
    };
    testbed.incoming = testbed
        .fixture
        .wait_for_event("funding_signed", select)
        .await;
    testbed.fixture.incoming = testbed.incoming.id;
    testbed.fixture.confirm_channel(testbed.incoming.id).await;
    testbed
        .misbehave(testbed.incoming, Misbehavior::SaveCommitment)
        .await;
    testbed
        .fulfill_forwards(&[testbed.start_forward().await])
        .await;
    testbed.fixture.wait_until_both_idle(0).await;
    testbed.set_flat_feerate(20).await;
    let commitment = testbed
        .broadcast_as_peer(testbed.incoming, CommitmentChoice::Saved)
        .await;
    assert_eq!(commitment.transaction.output.len(), 2);
    testbed
        .attach_descendants(testbed.incoming, &commitment, descendant_count)
        .await;
    commitment
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commitment_without_our_anchor_is_replaced_by_a_package() {
    let mut testbed = Testbed::start(2).await;
    let pinned = pin_commitment_without_anchor(&mut testbed, 1).await;
    replace_commitment(&testbed, testbed.incoming, &pinned).await;
    testbed
        .check_final_balance(PUSH_SAT + FORWARDING_FEE_SAT, 20_000)
        .await;
}

/// The remaining case of `docs/security.md`: no package replaces a transaction with two descendants.
#[tokio::test(flavor = "multi_thread")]
async fn an_irreplaceable_commitment_without_our_anchor_is_punished_once_it_confirms() {
    let mut testbed = start_with_core_29(2).await;
    let pinned = pin_commitment_without_anchor(&mut testbed, 2).await;
    testbed.force_close(testbed.incoming).await;
    let log_path = testbed.fixture.cluster.get_log_path(Process::Watchtower);
    wait_until("the rejection of our package", async || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.contains("package RBF failed").then_some(())
    })
    .await;
    testbed
        .fixture
        .ledger
        .mine_transactions(std::slice::from_ref(&pinned.transaction))
        .await
        .unwrap();
    testbed
        .check_final_balance(PUSH_SAT - OUTGOING_SAT + sum_penalty_sat(&pinned), 20_000)
        .await;
}
