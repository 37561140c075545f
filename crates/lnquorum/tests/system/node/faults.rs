//! A lost quorum, voters that disagree, and amendments while a step is in flight.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_bench::workload::LieBehavior;
use lnquorum_client::Client;
use lnquorum_node::control::{ControlError, Request};
use lnquorum_protocol::{AdminOperation, Operation, Settings, Slot, Update};
use lnquorum_setup::{KEY_FILE, KeyFile, Name, approve_locally};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::faulty_voter::write_behavior_file;
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use lnquorum_testkit::peers::{ChannelAction, HtlcChange, Resolution};

use super::fixture::{Fixture, wait_until};
use super::proxy::Sender;

pub const PARTITIONED: LinkConditions = LinkConditions {
    round_trip: Duration::ZERO,
    jitter: Duration::ZERO,
    is_partitioned: true,
};

#[tokio::test]
async fn scenario_9_quorum_disappears_at_each_step_of_an_update() {
    let fixture = Fixture::start().await;
    let (incoming, outgoing) = (fixture.incoming, fixture.outgoing);
    // The first four precede a step. The last two follow one whose outputs are being collected.
    let patterns = [
        (Sender::Peer, incoming, "commitment_signed"),
        (Sender::Peer, incoming, "revoke_and_ack"),
        (Sender::Peer, outgoing, "revoke_and_ack"),
        (Sender::Peer, outgoing, "update_fulfill_htlc"),
        (Sender::Node, incoming, "revoke_and_ack"),
        (Sender::Node, outgoing, "commitment_signed"),
    ];
    for (sender, channel_id, name) in patterns {
        let interception = fixture.proxy.intercept_message(sender, channel_id, name);
        let payment_id = fixture.send_forward(Resolution::Fulfill).await;
        let message = interception.await;
        fixture.set_voter_links(0..3, PARTITIONED);
        message.deliver();
        fixture.wait_for_peer_count(0).await;
        let refusal = fixture.control.call::<Slot>(Request::ReserveSlot).await;
        assert!(
            matches!(refusal, Err(ControlError::Unavailable(_))),
            "{refusal:?}"
        );
        fixture.set_voter_links(0..3, LinkConditions::default());
        fixture.wait_for_outcome(payment_id).await;
        fixture.check_forwarding().await;
    }
    assert!([incoming, outgoing].iter().all(|&channel_id| {
        fixture
            .proxy
            .list_messages(Sender::Node, channel_id, "error")
            .is_empty()
    }));
}

#[tokio::test]
async fn scenario_11_voters_on_both_sides_of_the_expiry_margin() {
    let mut ledger_links = Vec::new();
    let route_through_links = |cluster: &mut lnquorum_testkit::cluster::LocalCluster| {
        let address = cluster
            .get_ledger_config()
            .url
            .trim_start_matches("http://")
            .trim_end_matches('/')
            .parse()
            .unwrap();
        for device in 0..2 {
            let link = ShapedLink::start(address, LinkConditions::default(), 0).unwrap();
            cluster
                .edit_voter_config(device, |config| {
                    config.ledger.url = format!("http://{}", link.get_address())
                })
                .unwrap();
            ledger_links.push(link);
        }
    };
    let fixture = Fixture::start_with(|_| {}, route_through_links).await;
    fixture.check_forwarding().await;
    ledger_links
        .iter()
        .for_each(|link| link.set_conditions(PARTITIONED));

    // The commitment is lost, and signed again when three devices see the expiry 5 blocks ahead.
    let interception =
        fixture
            .proxy
            .intercept_message(Sender::Node, fixture.outgoing, "commitment_signed");
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    let lost_message = interception.await;
    let height = fixture.ledger.mine(95).await.unwrap();
    let watchtower = fixture.connect_watchtower().await;
    for device in 2..5 {
        wait_until("a device to see the blocks", async || {
            match watchtower
                .request(device, lnquorum_protocol::Request::GetStatus)
                .await
            {
                Ok(lnquorum_protocol::Response::Status(status)) => {
                    (status.ledger_height == Some(height)).then_some(())
                }
                _ => None,
            }
        })
        .await;
    }
    drop(lost_message);
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Failed
    );
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn scenario_13_force_close_splits_the_vote_on_a_forward() {
    // The peer's revocation and commitment must share a step, however far apart they arrive.
    let extend_merge_timeout = |cluster: &mut lnquorum_testkit::cluster::LocalCluster| {
        cluster
            .edit_coordinator_config(Name::Node, |config| {
                config.node.as_mut().unwrap().limits.merge_timeout_ms = 60_000;
            })
            .unwrap();
    };
    let fixture = Fixture::start_with(
        |options| options.starts_watchtower = true,
        extend_merge_timeout,
    )
    .await;
    let watchtower = fixture.connect_watchtower().await;
    let slot = fixture.wait_until_idle(fixture.outgoing, 0).await.slot;

    // The second forward waits behind the first, and so shares a step with the revocation of 0.
    let interception =
        fixture
            .proxy
            .intercept_message(Sender::Peer, fixture.outgoing, "revoke_and_ack");
    fixture.send_forward(Resolution::Hold).await;
    let revocation = interception.await;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_idle(fixture.incoming, 2).await;
    fixture.set_voter_links(0..5, PARTITIONED);
    revocation.deliver();
    let operations = wait_for_pending_revocation(&watchtower, 6, slot).await;
    assert!(operations.iter().any(|operation| matches!(operation, Operation::SignRemote { updates, .. } if matches!(updates[..], [Update::Add { .. }]))), "{operations:?}");
    watchtower.certify_close(slot, 0).await.unwrap();
    fixture.set_voter_links(0..5, LinkConditions::default());

    fixture.wait_for_closing(fixture.outgoing).await;
    fixture.ledger.mine(4).await.unwrap();
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Failed
    );
    wait_until("a usable incoming channel", async || {
        fixture
            .describe_peer(fixture.incoming)
            .await
            .is_usable
            .then_some(())
    })
    .await;
    let next_id = fixture.send_forward(Resolution::Fulfill).await;
    assert_eq!(fixture.wait_for_outcome(next_id).await, HtlcChange::Failed);
}

#[tokio::test]
async fn scenario_14_limit_is_tightened_while_a_step_has_three_votes() {
    let fixture = start_with_vote_deferral().await;
    amend_during_fee_update(&fixture, |settings| {
        settings.limits.min_feerate_per_kw = 3_000
    })
    .await;
    fixture.set_voter_links(0..4, LinkConditions::default());
    check_fee_update(&fixture).await;
}

#[tokio::test]
async fn scenario_14_node_key_is_replaced_while_a_step_has_three_votes() {
    let mut fixture = start_with_vote_deferral().await;
    let new_key = fixture
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap()
        .identity
        .public_identity();
    amend_during_fee_update(&fixture, |settings| {
        settings.watchtower_keys.retain(|key| *key != new_key);
        settings.node_key = new_key;
    })
    .await;
    fixture.cluster.kill(Process::Node);
    fixture.cluster.wipe(Process::Node).unwrap();
    let get_key_path = |process| fixture.cluster.get_directory(process).join(KEY_FILE);
    let old_keys = KeyFile::load(&fixture.cluster.get_directory(Process::Node)).unwrap();
    std::fs::copy(
        get_key_path(Process::Watchtower),
        get_key_path(Process::Node),
    )
    .unwrap();
    let mut keys = KeyFile::load(&fixture.cluster.get_directory(Process::Node)).unwrap();
    keys.inherit_node_id(&old_keys).unwrap();
    fixture.set_voter_links(0..4, LinkConditions::default());
    fixture.start_node().await;
    check_fee_update(&fixture).await;
}

async fn start_with_vote_deferral() -> Fixture {
    Fixture::start_with(
        |options| options.set_format(lnquorum_channel::CommitmentFormat::Anchors),
        |cluster| super::fixture::enable_vote_deferral(cluster, 0..4),
    )
    .await
}

/// Leaves the step that holds the peer's `update_fee` with three votes, and amends the settings.
async fn amend_during_fee_update(fixture: &Fixture, amend: impl FnOnce(&mut Settings)) {
    let watchtower = fixture.connect_watchtower().await;
    let slot = fixture.wait_until_idle(fixture.incoming, 0).await.slot;
    let mut settings = Settings {
        version: 1,
        ..Settings::clone(&watchtower.get_settings())
    };
    amend(&mut settings);
    let approval = approve_locally(
        fixture.cluster.directory(),
        AdminOperation::Amend(settings),
        Vec::new(),
    )
    .unwrap()
    .approval;
    fixture.set_vote_deferral(true).await;
    fixture
        .send_action(
            fixture.incoming,
            ChannelAction::UpdateFee {
                feerate_per_kw: 2_000,
            },
        )
        .await;
    for voter in 4..7 {
        wait_for_pending_fee_update(&watchtower, voter, slot).await;
    }
    fixture.set_voter_links(0..4, PARTITIONED);
    fixture.set_vote_deferral(false).await;
    watchtower
        .submit_approval(Arc::new(approval))
        .await
        .unwrap();
}

async fn check_fee_update(fixture: &Fixture) {
    fixture.wait_until_idle(fixture.incoming, 0).await;
    assert_eq!(
        fixture.describe_peer(fixture.incoming).await.feerate_per_kw,
        2_000
    );
    // The devices sign no forward under limits that have been tightened since.
    fixture.wait_for_settings_version(1).await;
    fixture.check_forwarding().await;
}

/// Like [`wait_for_pending_step`], for the step that revokes commitment 0. A voter outside the
/// previous quorum can still have the previous step pending.
async fn wait_for_pending_revocation(watchtower: &Client, voter: u8, slot: Slot) -> Vec<Operation> {
    let is_revocation =
        |operation: &Operation| matches!(operation, Operation::RevokeLocal { number: 0, .. });
    wait_until("a vote on the revocation", async || {
        let operations = wait_for_pending_step(watchtower, voter, slot).await;
        operations.iter().any(is_revocation).then_some(operations)
    })
    .await
}

/// Like [`wait_for_pending_revocation`], for the step that holds the peer's `update_fee`.
async fn wait_for_pending_fee_update(watchtower: &Client, voter: u8, slot: Slot) {
    let is_fee_update = |operation: &Operation| matches!(operation, Operation::StoreLocalCommitment { updates, .. } if matches!(updates[..], [Update::Fee { .. }]));
    wait_until("a vote on the fee update", async || {
        let operations = wait_for_pending_step(watchtower, voter, slot).await;
        operations.iter().any(is_fee_update).then_some(())
    })
    .await
}

/// Returns the operations of the step on `slot` that `voter` has voted for without a certificate.
pub async fn wait_for_pending_step(watchtower: &Client, voter: u8, slot: Slot) -> Vec<Operation> {
    wait_until("a vote", async || {
        match watchtower
            .request(voter, lnquorum_protocol::Request::GetRecord(slot))
            .await
        {
            Ok(lnquorum_protocol::Response::Record(report)) => {
                Some(report.pending.last()?.step.operations.clone())
            }
            _ => None,
        }
    })
    .await
}

#[tokio::test]
async fn step_that_is_refused_for_good_ends_in_a_force_close() {
    let behavior_directory = tempfile::TempDir::new().unwrap();
    let behavior_path = behavior_directory.path().join("behavior");
    let install_byzantine_voter = |cluster: &mut lnquorum_testkit::cluster::LocalCluster| {
        let option = format!("--behavior-file={}", behavior_path.display());
        cluster.set_command(Process::Voter(0), vec!["sim-voter".into(), option]);
    };
    let mut fixture = Fixture::start_with(
        |options| options.starts_watchtower = true,
        install_byzantine_voter,
    )
    .await;
    let (incoming, outgoing) = (fixture.incoming, fixture.outgoing);
    let slot = fixture.wait_until_idle(incoming, 0).await.slot;

    // Three faults: device 0 lies as the only reporter of the group {0, 1, 2}. The node's restart
    // discards the points that it fetched before.
    for process in [Process::Node, Process::Voter(1), Process::Voter(2)] {
        fixture.cluster.kill(process);
    }
    write_behavior_file(&behavior_path, Some(LieBehavior::WrongFirstPoint)).unwrap();
    fixture.start_node().await;
    fixture.wait_until_both_idle(0).await;
    fixture.send_forward(Resolution::Fulfill).await;
    let watchtower = fixture.connect_watchtower().await;
    wait_for_pending_revocation(&watchtower, 5, slot).await;

    for voter in [1, 2] {
        fixture.cluster.start(Process::Voter(voter)).unwrap();
    }
    let reason = fixture.wait_for_error(incoming).await;
    assert!(reason.contains("commitment_point"), "{reason}");
    fixture.wait_for_closing(incoming).await;
    assert!(
        fixture
            .proxy
            .list_messages(Sender::Node, outgoing, "error")
            .is_empty()
    );
}
