//! Revoked commitments of the peer, punished by the node.

use std::sync::Arc;

use bitcoin::Transaction;
use lnquorum_client::Client;
use lnquorum_crypto::{IdentityKey, Point};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig};
use lnquorum_onchain::{Backend, ChannelRecord, ClosingType, OnChain, OnChainConfig};
use lnquorum_protocol::history::{HistoryRange, HistoryRequest, HistoryResponse};
use lnquorum_protocol::{
    CertifiedState, CoordinatorSignature, Operation, RemoteSecret, SignedStep, Step, StepHeader,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, Misbehavior, Resolution};

use super::ledger_account::confirm_spend;
use super::scenario::*;
use crate::node::fixture::{FORWARD_MSAT, Fixture};

/// Has the first peer keep its commitment with four HTLCs, then settles them all, so that only the
/// voters' history explains that commitment. Returns our balance on the second channel.
pub async fn revoke_saved_commitment(scenario: &mut Scenario) -> u64 {
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(Misbehavior::SaveCommitment),
        )
        .await;
    scenario.wait_for_htlc_count(scenario.first, 4).await;
    for forward in [INCOMING_PAID, OFFERED_PAID] {
        scenario.resolve_forward(forward, Resolution::Fulfill).await;
    }
    for forward in [INCOMING_UNPAID, OFFERED_UNPAID] {
        scenario.resolve_forward(forward, Resolution::Fail).await;
    }
    scenario.wait_for_htlc_count(scenario.first, 0).await;
    scenario.wait_for_htlc_count(scenario.second, 0).await;
    SECOND_BALANCE_SAT - INCOMING_PAID.outgoing_sat + OFFERED_PAID.get_incoming_sat()
}

/// Mines the saved commitment, and returns it with the total of its outputs but the anchors.
pub async fn confirm_breach(scenario: &Scenario) -> (Transaction, u64) {
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::Saved),
        )
        .await;
    let breach = scenario.confirm_closing(scenario.first).await;
    assert_eq!(list_claimable_values_sat(&breach).len(), 6);
    let total_sat = sum_claimable_sat(&breach);
    (breach, total_sat)
}

/// Waits until our transactions spend every output of `breach` but the anchors.
pub async fn wait_for_penalties(scenario: &Scenario, breach: &Transaction) {
    for value_sat in list_claimable_values_sat(breach) {
        scenario.wait_for_claim(breach, value_sat).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_breach_is_punished_in_full_also_after_a_reorganization() {
    let mut scenario = Scenario::start(|options| options.starts_watchtower = true).await;
    let second_balance_sat = revoke_saved_commitment(&mut scenario).await;
    let (breach, penalty_sat) = confirm_breach(&scenario).await;
    wait_for_penalties(&scenario, &breach).await;

    // The new chain has the breach but none of the penalties, and neither has the mempool.
    let height = scenario.mine(1).await;
    scenario
        .ledger
        .invalidate_blocks_from(height - 1)
        .await
        .unwrap();
    scenario
        .ledger
        .evict_transaction(breach.compute_txid())
        .await
        .unwrap();
    scenario
        .ledger
        .mine_transactions(std::slice::from_ref(&breach))
        .await
        .unwrap();
    scenario.mine(2).await;
    wait_for_penalties(&scenario, &breach).await;
    scenario.force_close(scenario.second).await;
    scenario
        .check_final_balance(penalty_sat + second_balance_sat)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn second_level_transactions_of_a_breach_are_punished_and_settle_their_forwards() {
    let mut scenario = Scenario::start(|_| {}).await;
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(Misbehavior::SaveCommitment),
        )
        .await;
    scenario.wait_for_htlc_count(scenario.first, 4).await;
    for forward in [INCOMING_PAID, INCOMING_UNPAID] {
        scenario.resolve_forward(forward, Resolution::Fail).await;
    }
    scenario.wait_for_htlc_count(scenario.first, 2).await;
    scenario.wait_for_htlc_count(scenario.second, 2).await;
    scenario.cluster.kill(Process::Node);
    let (breach, penalty_sat) = confirm_breach(&scenario).await;
    assert_eq!(scenario.claim_as_peer(scenario.first).await, 2);
    scenario.mine(1).await;
    scenario.start_node().await;
    let mut second_balance_sat = SECOND_BALANCE_SAT;
    for forward in [OFFERED_PAID, OFFERED_UNPAID] {
        let second_level = scenario
            .wait_for_spend(find_output(&breach, forward.outgoing_sat))
            .await;
        scenario
            .wait_for_claim(&second_level.transaction, forward.outgoing_sat)
            .await;
        second_balance_sat += forward.get_incoming_sat();
    }
    scenario.wait_for_htlc_count(scenario.second, 0).await;
    scenario.force_close(scenario.second).await;
    scenario
        .check_final_balance(penalty_sat + second_balance_sat)
        .await;
}

/// The peer's `revoke_and_ack` is in flight when the commitment that it revokes confirms.
#[tokio::test(flavor = "multi_thread")]
async fn a_secret_that_was_never_certified_is_used_for_the_penalty() {
    check_late_secret(
        OnChainConfig::for_node(),
        |onchain, certified, _, secret| onchain.add_remote_secret(certified.state.slot, secret),
    )
    .await;
}

/// The node dies before the step with the secret is certified.
#[tokio::test(flavor = "multi_thread")]
async fn a_secret_in_a_late_pending_step_is_used_for_the_penalty() {
    let add_secret = |onchain: &OnChain, certified: &CertifiedState, number, secret| {
        let step = Step {
            header: StepHeader {
                sequence: certified.state.sequence + 1,
                ..certified.certificate.header
            },
            operations: vec![Operation::StoreRemoteSecret {
                number,
                secret: RemoteSecret(secret),
                next_point: Point::from_secret(&secret).unwrap(),
                proof: None,
            }],
        };
        // The resolver's caller verifies the signature.
        let identity = IdentityKey::from_seed(&[1; 32]);
        let signature = CoordinatorSignature {
            key: identity.public_identity(),
            attestation: identity.attest(&[0; 32]),
        };
        onchain.update_records([ChannelRecord {
            pending_steps: vec![Arc::new(SignedStep { step, signature })],
            ..ChannelRecord::new(certified.state.clone())
        }]);
    };
    check_late_secret(OnChainConfig::for_watchtower(), add_secret).await;
}

/// A resolver with `config` identifies a commitment as unrevoked, and must punish it after
/// `add_secret`, which gets the resolver's state and the commitment's number and secret.
async fn check_late_secret(
    config: OnChainConfig,
    add_secret: impl Fn(&OnChain, &CertifiedState, u64, [u8; 32]),
) {
    let mut scenario = Scenario::start(|_| {}).await;
    let client = Client::connect(
        &scenario
            .cluster
            .load_coordinator(Name::Watchtower(0))
            .unwrap(),
    )
    .await
    .unwrap();
    let summary = scenario.wait_for_channel(scenario.first, |_| true).await;
    let certified = wait_until("the record", async || {
        client.read_record(summary.slot).await.ok()?.certified
    })
    .await;
    scenario
        .send_action(
            scenario.first,
            ChannelAction::Misbehave(Misbehavior::SaveCommitment),
        )
        .await;
    scenario
        .resolve_forward(INCOMING_UNPAID, Resolution::Fail)
        .await;
    scenario.wait_for_htlc_count(scenario.first, 3).await;
    let range = HistoryRange {
        start: summary.remote_number,
        end: summary.remote_number + 1,
    };
    let request = HistoryRequest::ReadRange {
        slot: summary.slot,
        range,
    };
    let secret = wait_until("the secret", async || {
        match client.request_history(0, request.clone()).await {
            Ok(HistoryResponse::Chunk(chunk)) => Some(chunk.entries[0].secret),
            _ => None,
        }
    })
    .await;
    // Voter 0 need not be in the step's quorum, so it gets the secret only while the node runs.
    scenario.cluster.kill(Process::Node);
    let (breach, _) = confirm_breach(&scenario).await;

    let wallet_scripts = vec![scenario.wallet_script.clone()];
    let chain_tracker = ChainTracker::start(
        scenario.ledger.get_rpc().clone(),
        ChainTrackerConfig {
            wallet_scripts,
            ..ChainTrackerConfig::default()
        },
    );
    let (onchain, _) = OnChain::start(Arc::new(client), chain_tracker, config);
    onchain.update_state(certified.state.clone());
    add_secret(&onchain, &certified, summary.remote_number, [1; 32]);
    assert_eq!(
        wait_until("a status", async || onchain.get_resolution(summary.slot))
            .await
            .closing_type,
        ClosingType::Remote
    );
    add_secret(&onchain, &certified, summary.remote_number, secret);
    wait_for_penalties(&scenario, &breach).await;
}

#[tokio::test]
async fn a_breach_that_the_chain_tracker_saw_before_the_record_is_punished_without_another_block() {
    let mut scenario = Scenario::start(|_| {}).await;
    revoke_saved_commitment(&mut scenario).await;
    let summary = scenario.control.show_channel(scenario.first.id).await;
    let slot = summary.unwrap().slot;
    scenario.cluster.kill(Process::Node);
    let (breach, _) = confirm_breach(&scenario).await;
    let directory = scenario
        .cluster
        .load_coordinator(Name::Watchtower(0))
        .unwrap();
    let client = Client::connect(&directory).await.unwrap();
    let record = wait_until("the record", async || {
        Backend::read_record(&client, slot).await.ok()
    })
    .await;

    let config = ChainTrackerConfig {
        wallet_scripts: vec![scenario.wallet_script.clone()],
        ..ChainTrackerConfig::default()
    };
    let chain_tracker = ChainTracker::start(scenario.ledger.get_rpc().clone(), config);
    chain_tracker.watch_outpoint(scenario.first.funding_outpoint);
    chain_tracker.wait_until_synced().await;
    let (onchain, _) = OnChain::start(
        Arc::new(client),
        chain_tracker,
        OnChainConfig::for_watchtower(),
    );
    // The resolver's first check runs now, without a channel.
    tokio::task::yield_now().await;
    onchain.update_records([record]);
    wait_for_penalties(&scenario, &breach).await;
}

/// The peer has no balance, so only an HTLC of an earlier commitment's record proves the secret.
#[tokio::test(flavor = "multi_thread")]
async fn a_breach_without_a_balance_of_the_peer_is_punished() {
    let mut fixture = Fixture::start().await;
    fixture.deposit_to_wallet(2 * FUNDING_SAT).await;
    let opening = fixture
        .control
        .open_channel(fixture.get_peer_id(1), FUNDING_SAT);
    let opened = opening.await.unwrap();
    let channel_id = opened.channel_id;
    fixture.confirm_channel(channel_id).await;
    fixture.outgoing = channel_id;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    fixture
        .wait_for_outcome(fixture.send_forward(Resolution::Fail).await)
        .await;
    let resolution = Resolution::Fail;
    for action in [
        ChannelAction::Misbehave(Misbehavior::SaveCommitment),
        ChannelAction::ResolveHtlc {
            payment_id,
            resolution,
        },
    ] {
        fixture.send_action(channel_id, action).await;
    }
    fixture.wait_until_both_idle(0).await;
    fixture
        .send_action(
            channel_id,
            ChannelAction::Broadcast(CommitmentChoice::Saved),
        )
        .await;
    let funding_outpoint = bitcoin::OutPoint::new(opened.funding_txid, 0);
    let breach = confirm_spend(&fixture.ledger, funding_outpoint)
        .await
        .transaction;
    let htlc_sat = FORWARD_MSAT / 1000;
    assert_eq!(
        list_claimable_values_sat(&breach),
        [htlc_sat, FUNDING_SAT - htlc_sat]
    );
    let penalty = confirm_spend(&fixture.ledger, find_output(&breach, htlc_sat)).await;
    // Only the revocation key has the key path.
    assert_eq!(penalty.transaction.input[0].witness.len(), 1);
}
