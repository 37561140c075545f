//! Force closes by either party, resolved by the node and, where a fee needs inputs, a watchtower.

use bitcoin::FeeRate;
use lnquorum_bench::workload::LieBehavior;
use lnquorum_channel::CommitmentFormat;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::faulty_voter::write_behavior_file;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, Misbehavior, Resolution};

use super::scenario::*;

/// Scenario 10. The ledger checks every script and sighash type.
#[tokio::test(flavor = "multi_thread")]
async fn our_force_close_resolves_htlcs_in_both_directions() {
    for format in CommitmentFormat::ALL {
        let mut scenario = Scenario::start(|options| {
            options.starts_watchtower = true;
            options.set_format(format)
        })
        .await;
        scenario.force_close(scenario.first).await;
        let closing = scenario.confirm_closing(scenario.first).await;
        assert_eq!(closing.version, format.get_version());
        assert_eq!(list_claimable_values_sat(&closing).len(), 6);
        scenario.finish_forwards(&closing).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_spend_raises_the_fee_and_is_replaced_when_fees_rise_again() {
    let mut scenario = Scenario::start(|options| options.starts_watchtower = true).await;
    let set_feerate = async |sat_per_vb: u64| {
        scenario
            .ledger
            .set_min_feerate(FeeRate::from_sat_per_kwu(250 * sat_per_vb))
            .await
            .unwrap()
    };
    set_feerate(5).await;
    scenario.force_close(scenario.first).await;
    let closing = scenario
        .wait_for_spend(scenario.first.funding_outpoint)
        .await;
    // Anchors are the smallest outputs, so they come first.
    let anchors = [0, 1].map(|vout| bitcoin::OutPoint::new(closing.txid, vout));
    let get_package_sat_per_vb = async || {
        let spends = scenario.ledger.get_spends(&anchors).await.unwrap();
        let child = spends.into_iter().flatten().next()?;
        let size_vb = child.transaction.vsize() + closing.transaction.vsize();
        Some((child.fee + closing.fee).to_sat() / size_vb as u64)
    };
    assert!(wait_until("a package", &get_package_sat_per_vb).await < 10);
    set_feerate(10).await;
    scenario.ledger.mine_transactions(&[]).await.unwrap();
    wait_until("a package of 10 sat/vB", async || {
        (get_package_sat_per_vb().await).filter(|sat_per_vb| *sat_per_vb >= 10)
    })
    .await;
    let closing = scenario.confirm_closing(scenario.first).await;
    set_feerate(1).await;
    scenario.finish_forwards(&closing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_node_closes_after_an_offered_htlc_expires() {
    let scenario = Scenario::start(|options| options.starts_watchtower = true).await;
    scenario
        .mine_to_offset(OFFERED_UNPAID.expiry_offset + 2)
        .await;
    let closing = scenario.confirm_closing(scenario.first).await;
    scenario
        .wait_for_claim(&closing, OFFERED_UNPAID.get_first_sat())
        .await;
    assert!(
        scenario
            .get_spend(scenario.second.funding_outpoint)
            .await
            .is_none()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_peers_force_close_is_resolved_after_a_restart() {
    let mut scenario = Scenario::start(|_| {}).await;
    scenario.cluster.kill(Process::Node);
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::Latest),
        )
        .await;
    let closing = scenario.confirm_closing(scenario.first).await;
    scenario.mine(2).await;
    scenario.start_node().await;
    scenario.wait_for_htlc_count(scenario.second, 4).await;
    scenario.finish_forwards(&closing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_htlc_that_the_peers_older_live_commitment_lacks_is_failed_back() {
    let mut scenario = Scenario::start(|_| {}).await;
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(Misbehavior::WithholdRevocation),
        )
        .await;
    let absent = TestForward {
        payment_id: 6,
        outgoing_sat: 23_000,
        ..OFFERED_PAID
    };
    scenario.send_forward(absent, Resolution::Hold).await;
    scenario.wait_for_peer_htlc_count(scenario.first, 5).await;
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::OldestUnrevoked),
        )
        .await;
    let closing = scenario.confirm_closing(scenario.first).await;
    assert_eq!(list_claimable_values_sat(&closing).len(), 6);
    scenario.mine(2).await;
    scenario.wait_for_htlc_count(scenario.second, 4).await;
    scenario.finish_forwards(&closing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorganization_replaces_our_commitment_with_the_peers() {
    let mut scenario = Scenario::start(|_| {}).await;
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::Latest),
        )
        .await;
    let theirs = scenario
        .wait_for_spend(scenario.first.funding_outpoint)
        .await;
    scenario
        .ledger
        .evict_transaction(theirs.txid)
        .await
        .unwrap();
    scenario.force_close(scenario.first).await;
    let ours = scenario.confirm_closing(scenario.first).await;
    assert_ne!(ours, theirs.transaction);
    let height = scenario.mine(0).await;
    scenario
        .wait_for_channel(scenario.first, |summary| {
            summary
                .resolution
                .as_ref()
                .is_some_and(|status| status["closing_type"] == "local")
        })
        .await;
    scenario
        .ledger
        .invalidate_blocks_from(height)
        .await
        .unwrap();
    scenario
        .ledger
        .mine_transactions(std::slice::from_ref(&theirs.transaction))
        .await
        .unwrap();
    scenario.mine(1).await;
    scenario.finish_forwards(&theirs.transaction).await;
}

/// Closes both channels while devices 0 and 1 misbehave, and times out every offered HTLC.
async fn close_with_lying_devices(witness_count: u8, behaviors: [LieBehavior; 2]) {
    let mut scenario = Scenario::start(|options| {
        (options.witness_count, options.starts_watchtower) = (Some(witness_count), true)
    })
    .await;
    for (device, behavior) in (0..).map(Process::Voter).zip(behaviors) {
        let path = scenario.cluster.get_directory(device).join("behavior.json");
        scenario.cluster.set_command(
            device,
            [
                "sim-voter".as_ref(),
                "--behavior-file".as_ref(),
                path.as_os_str(),
            ],
        );
        write_behavior_file(&path, Some(behavior)).unwrap();
        scenario.cluster.restart(device).unwrap();
    }
    for channel in [scenario.first, scenario.second] {
        scenario.force_close(channel).await;
    }
    let first = scenario.confirm_closing(scenario.first).await;
    let second = scenario.confirm_closing(scenario.second).await;
    // A claim that is first possible near the incoming HTLC's expiry would pay its cap.
    for forward in [OFFERED_UNPAID, OFFERED_PAID, INCOMING_PAID, INCOMING_UNPAID] {
        scenario.mine_to_offset(forward.expiry_offset).await;
        let closing = if forward.is_incoming { &second } else { &first };
        scenario.wait_for_claim(closing, forward.outgoing_sat).await;
    }
    scenario
        .check_final_balance(FIRST_BALANCE_SAT + SECOND_BALANCE_SAT)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lying_devices_cannot_block_a_close_with_witnesses() {
    close_with_lying_devices(2, [LieBehavior::WrongSignature, LieBehavior::Silent]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lying_devices_cannot_block_a_close_without_witnesses() {
    close_with_lying_devices(0, [LieBehavior::WrongSignature; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_silent_devices_cannot_block_a_close_without_witnesses() {
    close_with_lying_devices(0, [LieBehavior::Silent; 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_whose_fee_exceeds_the_cap_is_abandoned_until_fees_fall() {
    let scenario = Scenario::start(|options| options.starts_watchtower = true).await;
    scenario.force_close(scenario.first).await;
    let closing = scenario.confirm_closing(scenario.first).await;
    // At 60 sat/vB the HTLC-timeout transaction costs more than half of the HTLC.
    scenario
        .ledger
        .set_min_feerate(FeeRate::from_sat_per_kwu(15_000))
        .await
        .unwrap();
    scenario.mine_to_offset(OFFERED_UNPAID.expiry_offset).await;
    let is_abandoned =
        |status: &serde_json::Value| status["abandoned_sat"] == OFFERED_UNPAID.outgoing_sat;
    scenario
        .wait_for_channel(scenario.first, |summary| {
            summary.resolution.as_ref().is_some_and(is_abandoned)
        })
        .await;
    scenario
        .ledger
        .set_min_feerate(FeeRate::from_sat_per_kwu(250))
        .await
        .unwrap();
    scenario.mine(1).await;
    scenario
        .wait_for_claim(&closing, OFFERED_UNPAID.outgoing_sat)
        .await;
}
