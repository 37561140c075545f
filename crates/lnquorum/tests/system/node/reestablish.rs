//! Lost messages, restarts of the node, and the peer's claims in `channel_reestablish`.

use std::time::Duration;

use lnquorum_channel::wire::Message;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::link::LinkConditions;
use lnquorum_testkit::peers::{
    ChannelAction, Command, ConnectionAction, HtlcChange, Misbehavior, Resolution,
};

use super::fixture::Fixture;
use super::proxy::Sender;

#[tokio::test]
async fn scenario_3_node_crashes_after_signing_and_returns_with_other_htlcs() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.snapshot(Process::Node).unwrap();
    for disk in ["current", "old", "empty"] {
        let held_id = fixture.send_forward(Resolution::Hold).await;
        fixture.wait_until_both_idle(1).await;
        let interception =
            fixture
                .proxy
                .intercept_message(Sender::Node, fixture.outgoing, "commitment_signed");
        let signed_id = fixture.send_forward(Resolution::Fulfill).await;
        let lost_message = interception.await;
        let queued_id = fixture.send_forward(Resolution::Fulfill).await;
        fixture.wait_until_idle(fixture.incoming, 3).await;
        fixture.cluster.kill(Process::Node);
        drop(lost_message);
        match disk {
            "old" => fixture.cluster.restore_snapshot(Process::Node).unwrap(),
            "empty" => fixture.cluster.wipe(Process::Node).unwrap(),
            _ => {}
        }
        fixture.start_node().await;

        // The payloads for the next hop are only on the node's disk.
        let expected = if disk == "current" {
            HtlcChange::Fulfilled
        } else {
            HtlcChange::Failed
        };
        assert_eq!(
            fixture.wait_for_outcome(signed_id).await,
            expected,
            "{disk} disk"
        );
        fixture.wait_for_outcome(queued_id).await;
        fixture.wait_until_both_idle(1).await;
        fixture
            .send_action(
                fixture.outgoing,
                ChannelAction::ResolveHtlc {
                    payment_id: held_id,
                    resolution: Resolution::Fulfill,
                },
            )
            .await;
        assert_eq!(
            fixture.wait_for_outcome(held_id).await,
            HtlcChange::Fulfilled,
            "{disk} disk"
        );
        fixture.check_forwarding().await;
    }
}

#[tokio::test]
async fn scenario_4_revocation_lost_in_a_restart_is_sent_again() {
    let mut fixture = Fixture::start().await;

    // The request is lost: the node dies once it holds the next commitment.
    fixture.set_voter_links(
        0..7,
        LinkConditions {
            round_trip: Duration::from_millis(400),
            ..Default::default()
        },
    );
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    fixture
        .wait_for_summary(fixture.incoming, |summary| summary.pending_htlc_count == 1)
        .await;
    fixture.cluster.kill(Process::Node);
    fixture.set_voter_links(0..7, LinkConditions::default());
    fixture.start_node().await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );
    fixture.wait_until_both_idle(0).await;

    // The reply is lost.
    let list_revocations = |fixture: &Fixture| {
        fixture
            .proxy
            .list_messages(Sender::Node, fixture.incoming, "revoke_and_ack")
    };
    let index = list_revocations(&fixture).len();
    let interception =
        fixture
            .proxy
            .intercept_message(Sender::Node, fixture.incoming, "revoke_and_ack");
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    let lost_message = interception.await;
    fixture.cluster.kill(Process::Node);
    drop(lost_message);
    fixture.start_node().await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );
    let revocations = list_revocations(&fixture);
    assert_eq!(revocations[index], revocations[index + 1]);
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn scenario_5_lost_commitment_is_signed_again_with_a_fresh_nonce() {
    let fixture = Fixture::start().await;
    let interception =
        fixture
            .proxy
            .intercept_message(Sender::Node, fixture.outgoing, "commitment_signed");
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    drop(interception.await);
    // The peer verifies the second signature under the nonce of its `channel_reestablish`.
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );
    let messages = fixture
        .proxy
        .list_messages(Sender::Node, fixture.outgoing, "commitment_signed");
    let [
        Message::CommitmentSigned(lost),
        Message::CommitmentSigned(resent),
        ..,
    ] = &messages[..]
    else {
        panic!("{messages:?}")
    };
    assert_ne!(lost.signature.nonce, resent.signature.nonce);
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn forward_survives_the_loss_of_each_message() {
    let fixture = Fixture::start().await;
    let (incoming, outgoing) = (fixture.incoming, fixture.outgoing);
    let mut patterns = vec![
        (Sender::Node, outgoing, "update_add_htlc"),
        (Sender::Peer, outgoing, "update_fulfill_htlc"),
        (Sender::Node, incoming, "update_fulfill_htlc"),
    ];
    for sender in [Sender::Node, Sender::Peer] {
        for channel_id in [incoming, outgoing] {
            patterns.extend(
                ["commitment_signed", "revoke_and_ack"].map(|name| (sender, channel_id, name)),
            );
        }
    }
    for (sender, channel_id, name) in patterns {
        let interception = fixture.proxy.intercept_message(sender, channel_id, name);
        let payment_id = fixture.send_forward(Resolution::Fulfill).await;
        drop(interception.await);
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Fulfilled,
            "{name} from {sender:?}"
        );
        fixture.wait_until_both_idle(0).await;
    }
}

#[tokio::test]
async fn false_old_and_future_claims_fail_only_their_channel() {
    let fixture = Fixture::start_with_anchors().await;
    let cases = [
        (
            Misbehavior::FalseSecretClaim,
            "your_last_per_commitment_secret is wrong",
        ),
        (
            Misbehavior::OldClaim { state_count: 2 },
            "expected next_revocation_number 3 or one less, got 1",
        ),
        (
            Misbehavior::FutureClaim { state_count: 1 },
            "your_last_per_commitment_secret is wrong",
        ),
        (
            Misbehavior::FutureClaim { state_count: 9 },
            "expected next_revocation_number 3 or one less, got 12",
        ),
    ];
    let mut channel_ids = Vec::new();
    for (misbehavior, _) in cases {
        let channel_id = fixture.open_from_peer(1).await;
        for number in 1..=3 {
            fixture
                .send_action(
                    channel_id,
                    ChannelAction::UpdateFee {
                        feerate_per_kw: 600 + number,
                    },
                )
                .await;
            fixture.wait_until_idle(channel_id, 0).await;
        }
        fixture
            .send_action(channel_id, ChannelAction::Misbehave(misbehavior))
            .await;
        channel_ids.push(channel_id);
    }
    fixture
        .send_command(Command::Connection {
            peer_index: Some(1),
            action: ConnectionAction::Reconnect,
        })
        .await;
    for (channel_id, (_, expected_text)) in channel_ids.into_iter().zip(cases) {
        let reason = fixture.wait_for_error(channel_id).await;
        assert!(reason.contains(expected_text), "{reason}");
        fixture.wait_for_closing(channel_id).await;
    }
    fixture.check_forwarding().await;
}
