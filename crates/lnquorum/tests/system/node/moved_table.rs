//! An honest node has a forward in progress while an amendment changes `allowance_slot`.

use std::time::Duration;

use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::{Command, ConnectionAction, HtlcChange, Resolution};

use super::fixture::{Fixture, wait_until};
use super::proxy::{HeldMessage, Sender};
use crate::admin::amend_settings;

/// With this round trip to the voters, the peers reconnect before a starting node's ownership steps.
const STARTUP_ROUND_TRIP: Duration = Duration::from_millis(800);
const VOTER_ROUND_TRIP: Duration = Duration::from_millis(50);

/// Reserves a slot, and returns the admin operation that makes it the `allowance_slot`.
async fn prepare_table_move(fixture: &Fixture) -> String {
    let slot = fixture.run_command("channel reserve").await.unwrap();
    format!("limits allowance_slot={}", slot.trim())
}

async fn apply_amendment(fixture: &Fixture, admin_operation: &str) {
    amend_settings(fixture.cluster.directory(), "amendment", admin_operation);
    fixture.wait_for_settings_version(1).await;
}

/// Completes one forward, and starts another. Returns its payment id, and its first `message_name`
/// from `sender` on the outgoing channel.
async fn intercept_forward(
    fixture: &Fixture,
    sender: Sender,
    message_name: &'static str,
) -> (u64, HeldMessage) {
    fixture.check_forwarding().await;
    let interception = (fixture.proxy).intercept_message(sender, fixture.outgoing, message_name);
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    (payment_id, interception.await)
}

fn set_voter_round_trip(fixture: &Fixture, round_trip: Duration) {
    let conditions = LinkConditions {
        round_trip,
        ..LinkConditions::default()
    };
    fixture.set_voter_links(0..7, conditions);
}

async fn start_node_with_early_reconnection(fixture: &mut Fixture) {
    set_voter_round_trip(fixture, STARTUP_ROUND_TRIP);
    let interception =
        (fixture.proxy).intercept_message(Sender::Node, fixture.outgoing, "channel_reestablish");
    fixture.start_node().await;
    interception.await.deliver();
    set_voter_round_trip(fixture, VOTER_ROUND_TRIP);
}

async fn control_outgoing_peer(fixture: &Fixture, action: ConnectionAction) {
    let peer_index = Some(1);
    (fixture.send_command(Command::Connection { peer_index, action })).await;
}

async fn assert_forward_is_fulfilled(fixture: &Fixture, payment_id: u64) {
    let outcome = fixture.wait_for_outcome(payment_id).await;
    assert_eq!(outcome, HtlcChange::Fulfilled);
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn lost_commitment_is_signed_again_after_a_move() {
    let fixture = Fixture::start().await;
    let admin_operation = prepare_table_move(&fixture).await;
    let (payment_id, message) =
        intercept_forward(&fixture, Sender::Node, "commitment_signed").await;
    apply_amendment(&fixture, &admin_operation).await;
    drop(message);
    assert_forward_is_fulfilled(&fixture, payment_id).await;
}

#[tokio::test]
async fn lost_commitment_fails_no_channel_after_a_move_and_a_restart() {
    let mut fixture = Fixture::start().await;
    let admin_operation = prepare_table_move(&fixture).await;
    let (payment_id, message) =
        intercept_forward(&fixture, Sender::Node, "commitment_signed").await;
    apply_amendment(&fixture, &admin_operation).await;
    fixture.cluster.kill(Process::Node);
    drop(message);
    start_node_with_early_reconnection(&mut fixture).await;
    fixture.wait_for_outcome(payment_id).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn resent_revocation_is_stored_after_a_move() {
    let fixture = Fixture::start().await;
    let admin_operation = prepare_table_move(&fixture).await;
    let (payment_id, message) = intercept_forward(&fixture, Sender::Peer, "revoke_and_ack").await;
    apply_amendment(&fixture, &admin_operation).await;
    drop(message);
    assert_forward_is_fulfilled(&fixture, payment_id).await;
}

#[tokio::test]
async fn resent_revocation_is_stored_after_a_move_and_a_restart_without_statements() {
    let mut fixture = Fixture::start().await;
    let admin_operation = prepare_table_move(&fixture).await;
    let (payment_id, message) = intercept_forward(&fixture, Sender::Peer, "revoke_and_ack").await;
    apply_amendment(&fixture, &admin_operation).await;
    fixture.cluster.kill(Process::Node);
    drop(message);
    fixture.cluster.wipe(Process::Node).unwrap();
    start_node_with_early_reconnection(&mut fixture).await;
    assert_forward_is_fulfilled(&fixture, payment_id).await;
}

/// The node restarts without its offer statements while the outgoing peer is offline. `admin_operation` follows
/// the ownership step, and then the peer resends `revoke_and_ack`.
async fn amend_after_ownership_step(mut fixture: Fixture, admin_operation: &str) {
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;
    let watchtower = fixture.connect_watchtower().await;
    let read_sequence = async || {
        let record = watchtower.read_record(slot).await.ok()?;
        let sequence = record.certified?.state.sequence;
        record.pending_steps.is_empty().then_some(sequence)
    };
    let (payment_id, message) = intercept_forward(&fixture, Sender::Peer, "revoke_and_ack").await;
    let signed_sequence = wait_until("the certified offer", async || read_sequence().await).await;
    fixture.cluster.kill(Process::Node);
    control_outgoing_peer(&fixture, ConnectionAction::GoOffline).await;
    drop(message);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    wait_until("the ownership step", async || {
        (read_sequence().await).filter(|&sequence| sequence > signed_sequence)
    })
    .await;
    apply_amendment(&fixture, admin_operation).await;
    control_outgoing_peer(&fixture, ConnectionAction::Reconnect).await;
    assert_forward_is_fulfilled(&fixture, payment_id).await;
}

#[tokio::test]
async fn lost_statements_are_obtained_after_a_limit_is_raised() {
    let fixture = Fixture::start().await;
    amend_after_ownership_step(fixture, "limits daily_spending_limit_sat=5").await;
}

#[tokio::test]
async fn lost_statements_are_obtained_after_a_move() {
    let fixture = Fixture::start().await;
    let admin_operation = prepare_table_move(&fixture).await;
    amend_after_ownership_step(fixture, &admin_operation).await;
}

#[tokio::test]
async fn lost_statements_are_obtained_after_a_limit_is_tightened() {
    let fixture = Fixture::start().await;
    amend_after_ownership_step(fixture, "limits daily_write_off_limit_sat=5").await;
}

#[tokio::test]
async fn channel_below_a_raised_confirmation_depth_gets_no_circuit() {
    let fixture = Fixture::start().await;
    apply_amendment(&fixture, "limits confirmation_depth=30").await;
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Failed
    );
    let [_, outgoing] = fixture.wait_until_both_idle(0).await;
    let watchtower = fixture.connect_watchtower().await;
    watchtower.read_record(outgoing.slot).await.unwrap();
    let state = watchtower.get_state(outgoing.slot).unwrap();
    assert_eq!(state.get_channel().unwrap().next_remote_number, 1);
}
