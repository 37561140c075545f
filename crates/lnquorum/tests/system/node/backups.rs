//! A node and devices that return from old backups, and a node that dies in the middle of a vote.

use bitcoin::Transaction;
use lnquorum_client::Client;
use lnquorum_node::control::ChannelPhase;
use lnquorum_protocol::Slot;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::{HtlcChange, Resolution};

use super::faults::PARTITIONED;
use super::fixture::{FORWARD_MSAT, Fixture, PUSH_SAT, wait_until};
use super::quiescence::{find_pending_slot, wait_for_last_steps};

fn has_output(transaction: &Transaction, value_sat: u64) -> bool {
    let mut outputs = transaction.output.iter();
    outputs.any(|output| output.value.to_sat() == value_sat)
}

#[tokio::test]
async fn scenario_2_close_after_a_return_from_old_backups_broadcasts_the_latest_state() {
    for device_count in 0..=2 {
        let mut fixture = Fixture::start().await;
        let devices = (0..device_count).map(Process::Voter);
        let processes: Vec<_> = devices.chain([Process::Node]).collect();
        for &process in &processes {
            fixture.cluster.snapshot(process).unwrap();
        }
        fixture.check_forwarding().await;
        for &process in &processes {
            fixture.cluster.restore_snapshot(process).unwrap();
        }
        for voter in 0..device_count {
            fixture.cluster.start(Process::Voter(voter)).unwrap();
        }
        fixture.start_node().await;

        fixture.deposit_to_wallet(100_000).await;
        fixture.force_close(fixture.incoming).await;
        // Only the latest commitment pays us the forward's amount without an HTLC.
        let closing = fixture.wait_for_closing(fixture.incoming).await.transaction;
        assert!(
            has_output(&closing, PUSH_SAT + FORWARD_MSAT / 1000),
            "{closing:?}"
        );
    }
}

/// Kills the node once the first `voter_count` voters, and no others, have recorded a step.
/// Returns the payment behind the step, and its slot.
async fn kill_node_during_vote(
    fixture: &mut Fixture,
    watchtower: &Client,
    voter_count: u8,
) -> (u64, Slot) {
    wait_for_last_steps(watchtower).await;
    fixture.set_voter_links(voter_count.into()..7, PARTITIONED);
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    let mut slots = Vec::new();
    for voter in 0..voter_count {
        slots.push(
            wait_until("a vote", async || {
                find_pending_slot(watchtower, voter).await
            })
            .await,
        );
    }
    fixture.cluster.kill(Process::Node);
    // The restart discards the proposal that the partition holds back.
    for voter in voter_count..7 {
        assert_eq!(find_pending_slot(watchtower, voter).await, None);
        fixture.cluster.restart(Process::Voter(voter)).unwrap();
    }
    fixture.set_voter_links(0..7, LinkConditions::default());
    (payment_id, slots[0])
}

#[tokio::test]
async fn scenario_8_channel_resumes_and_closes_after_the_node_dies_with_one_or_two_votes() {
    for voter_count in 1..=2 {
        let mut fixture = Fixture::start().await;
        let watchtower = fixture.connect_watchtower().await;
        let (payment_id, _) = kill_node_during_vote(&mut fixture, &watchtower, voter_count).await;
        fixture.start_node().await;
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Fulfilled
        );
        fixture.wait_until_both_idle(0).await;

        let (_, slot) = kill_node_during_vote(&mut fixture, &watchtower, voter_count).await;
        let close = wait_until("the force close", async || {
            watchtower.force_close(slot).await.ok()
        })
        .await;
        fixture
            .ledger
            .send_with_anchor_spend(&close.transaction)
            .await
            .unwrap();
        assert!(has_output(
            &close.transaction,
            PUSH_SAT + FORWARD_MSAT / 1000
        ));
    }
}

#[tokio::test]
async fn running_node_stops_a_channel_before_the_close_of_a_watchtower_confirms() {
    let fixture = Fixture::start().await;
    let slot = fixture.wait_until_idle(fixture.incoming, 0).await.slot;
    let watchtower = fixture.connect_watchtower().await;
    let close = wait_until("the force close", async || {
        watchtower.force_close(slot).await.ok()
    })
    .await;
    (fixture
        .ledger
        .send_with_anchor_spend(&close.transaction)
        .await)
        .unwrap();
    fixture
        .wait_for_summary(fixture.incoming, |summary| {
            summary.phase == ChannelPhase::Closing
        })
        .await;
}
