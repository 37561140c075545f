//! Breaches that were resolved so long ago that the voters have deleted their histories.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::peers::{ChannelAction, ChannelEvent, Command, CommitmentChoice};

use super::ledger_faults::kill_and_delete_index;
use super::scenario::ANCHOR_SAT;
use crate::node::fixture::{Fixture, wait_until};

/// Enough failing history queries to occupy all of a resolver's concurrent passes.
const OLD_BREACH_COUNT: usize = 1200;
const OPEN_BATCH_SIZE: usize = 20;

#[derive(Clone, Copy)]
struct RevokedChannel {
    id: ChannelId,
    funding_outpoint: OutPoint,
}

/// Returns channels in slot order, on which the peer has all funds and a revoked commitment.
async fn open_revoked_channels(fixture: &Fixture, channel_count: usize) -> Vec<RevokedChannel> {
    let mut channels = BTreeMap::new();
    while channels.len() < channel_count {
        let batch_size = OPEN_BATCH_SIZE.min(channel_count - channels.len());
        let request_ids = Vec::from_iter((0..batch_size).map(|_| fixture.allocate_id()));
        for &request_id in &request_ids {
            let command = Command::OpenChannel {
                peer_index: request_id % 2,
                request_id,
                funding_sat: 100_000,
                push_msat: 0,
            };
            fixture.send_command(command).await;
        }
        let mut channel_ids = Vec::new();
        for request_id in request_ids {
            let select = |channel_id, event: &ChannelEvent| {
                matches!(event, ChannelEvent::Funded { request_id: Some(id), .. } if *id == request_id)
                    .then_some(channel_id)
            };
            channel_ids.push(fixture.wait_for_event("funding_signed", select).await);
        }
        fixture.ledger.mine(3).await.unwrap();
        for &id in &channel_ids {
            fixture.wait_until_idle(id, 0).await;
            let action = ChannelAction::UpdateFee {
                feerate_per_kw: 400,
            };
            fixture.send_action(id, action).await;
        }
        for id in channel_ids {
            let summary = fixture
                .wait_for_summary(id, |summary| summary.remote_number > 0)
                .await;
            let funding_outpoint = summary.funding_outpoint;
            channels.insert(
                summary.slot,
                RevokedChannel {
                    id,
                    funding_outpoint,
                },
            );
        }
    }
    channels.into_values().collect()
}

async fn wait_for_spends(fixture: &Fixture, outpoints: &[OutPoint]) -> Vec<TransactionReport> {
    let mut reports = Vec::new();
    for &outpoint in outpoints {
        let get_spend = async || {
            fixture
                .ledger
                .get_spends(&[outpoint])
                .await
                .unwrap()
                .remove(0)
        };
        reports.push(wait_until(&format!("a spend of {outpoint}"), get_spend).await);
    }
    reports
}

/// Confirms a breach of each of `channels`, waits for the penalties, and returns what they gain.
async fn punish_breaches(fixture: &Fixture, channels: &[RevokedChannel]) -> u64 {
    for channel in channels {
        let action = ChannelAction::Broadcast(CommitmentChoice::NewestRevoked);
        fixture.send_action(channel.id, action).await;
    }
    let outpoints = Vec::from_iter(channels.iter().map(|channel| channel.funding_outpoint));
    let (mut revocable_outpoints, mut total_sat) = (Vec::new(), 0);
    for breach in wait_for_spends(fixture, &outpoints).await {
        let [anchor, balance] = &breach.transaction.output[..] else {
            panic!("expected 2 outputs, got {:?}", breach.transaction.output);
        };
        assert_eq!(anchor.value.to_sat(), ANCHOR_SAT);
        revocable_outpoints.push(OutPoint::new(breach.txid, 1));
        total_sat += balance.value.to_sat();
    }
    fixture.ledger.mine_mempool().await.unwrap();
    let penalties = wait_for_spends(fixture, &revocable_outpoints).await;
    let fee_sat: u64 = penalties.iter().map(|penalty| penalty.fee.to_sat()).sum();
    assert!(
        fee_sat < 1_000 * channels.len() as u64,
        "fees of {fee_sat} sat"
    );
    fixture.ledger.mine_mempool().await.unwrap();
    total_sat - fee_sat
}

/// Restarts `resolver` after `old_count` resolved breaches, and has it punish a breach on a later slot.
async fn check_new_penalty(resolver: Process, old_count: usize) -> (Fixture, Vec<RevokedChannel>) {
    let mut fixture = Fixture::start_with_anchors().await;
    let mut channels = open_revoked_channels(&fixture, old_count + 1).await;
    let last_channel = channels.pop().unwrap();
    let mut expected_sat = punish_breaches(&fixture, &channels).await;
    fixture.ledger.mine(110).await.unwrap();
    for voter in (0..fixture.cluster.voter_count()).map(Process::Voter) {
        wait_until("the deletion of the histories", async || {
            let log = std::fs::read_to_string(fixture.cluster.get_log_path(voter)).unwrap();
            (log.matches("deleting its history").count() >= old_count).then_some(())
        })
        .await;
    }
    kill_and_delete_index(&mut fixture.cluster, Process::Node);
    match resolver {
        Process::Node => fixture.start_node().await,
        _ => fixture.cluster.start(resolver).unwrap(),
    }
    if resolver == Process::Node {
        // The old breaches are in the queue before the new one.
        fixture
            .wait_for_summary(channels[0].id, |summary| summary.resolution.is_some())
            .await;
    }
    expected_sat += punish_breaches(&fixture, &[last_channel]).await;
    assert_eq!(fixture.confirm_wallet_balance().await, expected_sat);
    (fixture, channels)
}

#[tokio::test(flavor = "multi_thread")]
async fn resolved_breaches_delay_no_new_penalty() {
    check_new_penalty(Process::Node, OLD_BREACH_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_reports_a_breach_without_history_as_resolved() {
    let (fixture, channels) = check_new_penalty(Process::Node, 1).await;
    let is_resolved = |status: &serde_json::Value| {
        status["is_resolved"] == true && status["closing_type"] == "breach"
    };
    fixture
        .wait_for_summary(channels[0].id, |summary| {
            summary.resolution.as_ref().is_some_and(is_resolved)
        })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_watchtower_finishes_a_breach_without_history() {
    let (fixture, _) = check_new_penalty(Process::Watchtower, 1).await;
    wait_until("the end of the old breach", async || {
        let log =
            std::fs::read_to_string(fixture.cluster.get_log_path(Process::Watchtower)).unwrap();
        assert!(!log.contains("keeps failing"), "{log}");
        log.contains("an earlier breach is settled").then_some(())
    })
    .await;
}
