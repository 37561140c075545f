//! The watchtower alone, while the node is dead.

use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, Resolution};

use super::breach::{confirm_breach, revoke_saved_commitment, wait_for_penalties};
use super::scenario::*;

#[tokio::test(flavor = "multi_thread")]
async fn the_watchtower_punishes_a_breach_from_before_its_start() {
    let mut scenario = Scenario::start(|_| {}).await;
    let second_balance_sat = revoke_saved_commitment(&mut scenario).await;
    scenario.cluster.wipe(Process::Node).unwrap();
    scenario.cluster.kill(Process::Voter(2));
    let (breach, penalty_sat) = confirm_breach(&scenario).await;
    scenario
        .send_action(
            scenario.second,
            ChannelAction::Broadcast(CommitmentChoice::Latest),
        )
        .await;
    scenario.mine(10).await;
    scenario.cluster.start(Process::Watchtower).unwrap();
    wait_for_penalties(&scenario, &breach).await;
    scenario
        .check_final_balance(penalty_sat + second_balance_sat)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_watchtower_closes_before_deadlines_and_claims_with_preimages_from_both_sources() {
    let mut scenario = Scenario::start(|options| options.starts_watchtower = true).await;
    // The first peer never acknowledges the settlement, so the preimage stays in the voters' records.
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(lnquorum_testkit::peers::Misbehavior::WithholdRevocation),
        )
        .await;
    scenario
        .resolve_forward(INCOMING_PAID, Resolution::Fulfill)
        .await;
    scenario.wait_for_htlc_count(scenario.second, 3).await;
    scenario.cluster.wipe(Process::Node).unwrap();

    scenario
        .mine_to_offset(OFFERED_UNPAID.expiry_offset + 4)
        .await;
    let first = scenario.confirm_closing(scenario.first).await;
    scenario
        .wait_for_claim(&first, INCOMING_PAID.get_first_sat())
        .await;
    scenario
        .wait_for_claim(&first, OFFERED_UNPAID.get_first_sat())
        .await;
    scenario.mine(1).await;
    assert_eq!(scenario.claim_as_peer(scenario.first).await, 1);

    // Only the ledger has this preimage, and the incoming HTLC expires in 13 blocks.
    scenario
        .mine_to_offset(OFFERED_PAID.expiry_offset + 50 - 13)
        .await;
    let second = scenario.confirm_closing(scenario.second).await;
    scenario
        .wait_for_claim(&second, OFFERED_PAID.get_incoming_sat())
        .await;
    scenario.mine_to_offset(INCOMING_UNPAID.expiry_offset).await;
    scenario
        .wait_for_claim(&second, INCOMING_UNPAID.outgoing_sat)
        .await;
    scenario.check_final_balance(SETTLED_BALANCE_SAT).await;
}
