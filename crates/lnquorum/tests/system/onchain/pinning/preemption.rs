//! A forward's claim while an unconfirmed close spends the pool's only output.

use lnquorum_channel::CommitmentFormat;
use lnquorum_testkit::ledger::{Behavior, MempoolPolicy};
use lnquorum_testkit::peers::Misbehavior;

use super::testbed::*;

/// Blocks take 10 sat/vB, so a close without a deadline, which pays the estimate, stays unconfirmed.
fn build_low_estimate() -> Behavior {
    Behavior {
        mining_sat_per_vb: 10,
        estimate_sat_per_vb: Some(7),
        ..Behavior::default()
    }
}

/// The close of the idle outgoing channel takes the reserve's only output, and the wallet is empty.
/// Requires that the paid forward is claimed by its expiry on a ledger with `behavior`.
async fn claim_beside_slow_close(
    format: CommitmentFormat,
    policy: MempoolPolicy,
    behavior: Behavior,
) {
    let testbed = Testbed::start_with_format(format, 0, 1).await;
    testbed.fixture.ledger.set_policy(policy).await.unwrap();
    let forward = testbed.start_forward().await;
    (testbed.misbehave(testbed.incoming, Misbehavior::WithholdRevocation)).await;
    testbed.fulfill_forwards(&[forward]).await;
    testbed.set_behavior(build_low_estimate()).await;
    // With a zero-fee commitment the call fails, and leaves the close to the watchtower.
    let _ = (testbed
        .fixture
        .control
        .close_channel(testbed.outgoing.id, true))
    .await;
    let slow_close = testbed.wait_for_spend(testbed.outgoing.funding).await;
    let anchor_sat = slow_close.transaction.output[0].value.to_sat();
    (testbed.wait_for_claim(&list_outputs(&slow_close, anchor_sat), None)).await;
    testbed.set_behavior(behavior).await;

    testbed.mine_to_height(forward.incoming_expiry - 13).await;
    assert_eq!(
        testbed
            .wait_for_spend(testbed.outgoing.funding)
            .await
            .height,
        None
    );
    for _ in 0..13 {
        testbed.mine_between_passes(1).await;
        let commitment = testbed.get_spend(testbed.incoming.funding).await;
        // The peer's balance can have the HTLC's value, but is not spent.
        let outpoints = Vec::from_iter(
            commitment
                .iter()
                .flat_map(|report| list_outputs(report, INCOMING_SAT)),
        );
        let claims = testbed.fixture.ledger.get_spends(&outpoints).await.unwrap();
        if claims.iter().flatten().any(|claim| claim.height.is_some()) {
            return testbed
                .check_final_balance(SETTLED_BALANCE_SAT, INCOMING_SAT / 2)
                .await;
        }
    }
    panic!(
        "the forward is not claimed at its expiry {}",
        forward.incoming_expiry
    );
}

/// The close's cap buys about 150 sat/vB, so only its replacement frees the output.
#[tokio::test(flavor = "multi_thread")]
async fn urgent_claim_replaces_a_capped_close_after_a_fee_rise() {
    for policy in [MempoolPolicy::Core29, MempoolPolicy::Core31] {
        let behavior = Behavior {
            mining_sat_per_vb: 200,
            ..Behavior::default()
        };
        claim_beside_slow_close(CommitmentFormat::ZeroFee, policy, behavior).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn urgent_claim_replaces_a_close_that_pays_a_low_estimate() {
    claim_beside_slow_close(
        CommitmentFormat::Anchors,
        MempoolPolicy::Core31,
        build_low_estimate(),
    )
    .await;
}

/// Core 29 refuses the replacement, whose commitment is a new unconfirmed parent.
#[tokio::test(flavor = "multi_thread")]
async fn urgent_claim_raises_the_fee_of_a_close_that_it_cannot_replace() {
    claim_beside_slow_close(
        CommitmentFormat::Anchors,
        MempoolPolicy::Core29,
        build_low_estimate(),
    )
    .await;
}
