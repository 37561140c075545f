//! Batches of channels, chosen feerates, and the conditions for a peer's channel.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::{FeeRate, OutPoint, Txid};
use lnquorum_channel::PartyKeys;
use lnquorum_channel::wire::{AcceptChannel, ChannelId, FundingSigned, Message};
use lnquorum_node::control::{
    AccountKind, BatchChannel, BatchOutcome, BatchRequest, ChannelPhase, ChannelSummary,
    ControlError, EntryKind, HistoryPage, HistoryRequest, Request,
};
use lnquorum_setup::{Name, NodeId};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_testkit::ledger::TransactionReport;
use lnquorum_testkit::peers::{Command, PeerOptions};
use tokio::task::JoinHandle;

use super::fixture::{Fixture, TIMEOUT, enable_vote_deferral, wait_for_ledger_view, wait_until};
use super::proxy::Sender;
use super::raw_peer::RawPeer;

const DEPOSIT_SAT: u64 = 5_000_000;
const CAPACITY_SAT: u64 = 20_000;

async fn start_funded(prepare: impl FnOnce(&mut LocalCluster)) -> Fixture {
    // Three devices then learn of the funding outputs only from verified blocks.
    let configure = |options: &mut ClusterOptions| {
        (options.light_voters, options.starts_watchtower) = (vec![0, 1, 2], true)
    };
    let fixture = Fixture::resume(configure, async |cluster| prepare(cluster), &[]).await;
    fixture.deposit_to_wallet(DEPOSIT_SAT).await;
    fixture
}

/// Requests one channel for each of `peer_indexes`.
fn spawn_batch(
    fixture: &Fixture,
    peer_indexes: impl IntoIterator<Item = u32>,
) -> JoinHandle<Result<Vec<BatchOutcome>, ControlError>> {
    let channels = peer_indexes.into_iter().map(|peer_index| BatchChannel {
        peer_id: fixture.get_peer_id(peer_index),
        funding_sat: CAPACITY_SAT,
    });
    let request = Request::OpenBatch(BatchRequest {
        channels: channels.collect(),
        feerate_per_kw: None,
    });
    let control = fixture.control.clone();
    tokio::spawn(async move { control.call(request).await })
}

async fn wait_for_channels(
    fixture: &Fixture,
    is_expected: impl Fn(&[ChannelSummary]) -> bool,
) -> Vec<ChannelSummary> {
    wait_until("the node's channels", async || {
        let channels = fixture.control.list_channels().await.ok()?;
        is_expected(&channels).then_some(channels)
    })
    .await
}

async fn wait_for_transaction(fixture: &Fixture, txid: Txid) -> TransactionReport {
    wait_until("the funding", async || {
        fixture.ledger.get_transaction(txid).await.unwrap()
    })
    .await
}

/// Requires that one transaction funds exactly `expected_count` channels, and confirms it.
async fn confirm_batch(fixture: &Fixture, expected_count: usize) -> TransactionReport {
    let channels = wait_for_channels(fixture, |channels| channels.len() == expected_count).await;
    let funding = wait_for_transaction(fixture, channels[0].funding_outpoint.txid).await;
    assert_eq!(funding.transaction.output.len(), expected_count + 1);
    fixture.ledger.mine(3).await.unwrap();
    let is_usable = |channel: &ChannelSummary| {
        channel.is_usable && channel.funding_outpoint.txid == funding.txid
    };
    wait_for_channels(fixture, |channels| channels.iter().all(is_usable)).await;
    funding
}

fn count_messages(fixture: &Fixture, sender: Sender, name: &'static str) -> usize {
    (fixture.proxy.list_messages(sender, ChannelId::ALL, name)).len()
}

/// Kills the node once it has proposed as many first commitments of `channel_count` as it does at one time.
async fn crash_while_holding_commitments(channel_count: u32) -> Fixture {
    let mut fixture = start_funded(|cluster| enable_vote_deferral(cluster, 0..7)).await;
    let held = (fixture.proxy).intercept_message(Sender::Peer, ChannelId::ALL, "funding_signed");
    let batch = spawn_batch(&fixture, (0..channel_count).map(|index| index % 2));
    let held = held.await;
    let wait_for_all = async |sender, name| {
        let has_all = || count_messages(&fixture, sender, name) == channel_count as usize;
        wait_until(name, async || has_all().then_some(())).await;
    };
    wait_for_all(Sender::Node, "funding_created").await;
    fixture.set_vote_deferral(true).await;
    held.deliver();
    wait_for_all(Sender::Peer, "funding_signed").await;
    // The node shows no step that waits for its votes.
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture.cluster.kill(Process::Node);
    assert!(matches!(
        batch.await.unwrap(),
        Err(ControlError::Pending(_))
    ));
    assert_eq!(fixture.ledger.get_mempool_size().await.unwrap(), 0);
    fixture.set_vote_deferral(false).await;
    fixture.start_node().await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_file_opens_each_channel_once_at_the_chosen_feerate() {
    let fixture = start_funded(|_| {}).await;
    let [first, second, offline] = [0, 1, 2].map(|index| hex::encode(fixture.get_peer_id(index)));
    let text = format!(
        "peer_id,amount_sat\n{first},20000\n{first},20000\n{offline},20000\n{second},30000\n"
    );
    std::fs::write(fixture.cluster.directory().join("batch.csv"), &text).unwrap();
    let error = fixture.run_command("channel open --batch batch.csv --feerate-sat-per-vb 9000");
    assert!(
        error
            .await
            .unwrap_err()
            .contains("expected fee_sat at most 150000")
    );
    assert_eq!(count_messages(&fixture, Sender::Node, "open_channel"), 0);

    for _ in 0..2 {
        let error = fixture.run_command("channel open --batch batch.csv --feerate-sat-per-vb 7");
        let error = error.await.unwrap_err();
        assert!(
            error.contains(&format!("line 4: peer {offline} is not connected")),
            "{error}"
        );
        assert!(error.contains("3 of 4 channels are funded"), "{error}");
    }
    let funding = confirm_batch(&fixture, 3).await;
    let fee_sat = funding.fee.to_sat();
    // The planned size allows for the longest encodings of the input and output counts.
    let vsize = funding.transaction.vsize() as u64;
    assert!(
        (7 * vsize..=7 * (vsize + 4)).contains(&fee_sat),
        "{fee_sat}"
    );
    let table = fixture.run_command("channel list").await.unwrap();
    assert_eq!(
        [&first, &second].map(|peer_id| table.matches(peer_id).count()),
        [2, 1]
    );

    let entries = wait_until("the funding's entries", async || {
        let request = Request::ListHistory(HistoryRequest::default());
        let mut entries = fixture
            .control
            .call::<HistoryPage>(request)
            .await
            .ok()?
            .entries;
        entries.retain(|entry| {
            (entry.kind, entry.account) == (EntryKind::ChannelOpen, AccountKind::Wallet)
        });
        (!entries.is_empty()).then_some(entries)
    })
    .await;
    let channel_ids = BTreeSet::from_iter(entries.iter().flat_map(|entry| &entry.channel_id));
    let mut capacities_msat = Vec::from_iter(
        entries
            .iter()
            .map(|entry| entry.fee_msat - entry.amount_msat),
    );
    capacities_msat.sort_unstable();
    assert_eq!(
        (channel_ids.len(), capacities_msat),
        (3, vec![20_000_000, 20_000_000, 30_000_000])
    );
    let fees_msat = Vec::from_iter(entries.iter().map(|entry| -entry.fee_msat as u64));
    assert_eq!(fees_msat.iter().sum::<u64>(), fee_sat * 1000);
    assert!(
        fees_msat
            .iter()
            .all(|fee_msat| fee_msat.abs_diff(fee_sat * 1000 / 3) < 3)
    );

    let table = fixture.run_command("history").await.unwrap();
    let mut shown_ids = BTreeSet::new();
    for row in table
        .lines()
        .filter(|row| row.contains(&funding.txid.to_string()))
    {
        let short_id = row.split_whitespace().nth(5).unwrap();
        let details = fixture
            .run_command(&format!("channel show {short_id}"))
            .await;
        let details: serde_json::Value = serde_json::from_str(&details.unwrap()).unwrap();
        shown_ids.insert(details["channel_id"].to_string());
    }
    assert_eq!(shown_ids.len(), 3, "{table}");

    let command = format!(
        "channel close --funding-txid {} --feerate-sat-per-vb 11",
        funding.txid
    );
    fixture.run_command(&command).await.unwrap();
    let outpoints = [0, 1, 2].map(|vout| OutPoint::new(funding.txid, vout));
    for close in fixture.ledger.get_spends(&outpoints).await.unwrap() {
        // The fee also covers the peer's output, which has no value here.
        let close = close.unwrap();
        assert_eq!(
            close.fee.to_sat(),
            11 * (close.transaction.vsize() as u64 + 43)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_is_funded_without_the_peers_that_refuse_or_vanish() {
    let fixture = start_funded(|_| {}).await;
    let mut refusing = RawPeer::connect(&fixture, 2).await;
    fixture.wait_for_peer_count(3).await;
    let held = (fixture.proxy).intercept_message(Sender::Peer, ChannelId::ALL, "funding_signed");
    let batch = spawn_batch(&fixture, [0, 1, 2, 0, 1]);
    let Some(Message::OpenChannel(request)) = refusing.receive_message().await else {
        panic!("expected open_channel");
    };
    let error = lnquorum_channel::wire::ErrorMessage {
        channel_id: request.temporary_channel_id,
        data: b"no capacity".into(),
    };
    refusing.send(Message::Error(error)).await.unwrap();
    let held = held.await;
    wait_until("the other peer's signatures", async || {
        (count_messages(&fixture, Sender::Peer, "funding_signed") == 3).then_some(())
    })
    .await;
    assert_eq!(fixture.ledger.get_mempool_size().await.unwrap(), 0);
    drop(held);

    let outcomes = batch.await.unwrap().unwrap();
    assert!(
        matches!(&outcomes[2], BatchOutcome::Failed(ControlError::Refused(reason)) if reason.contains("no capacity"))
    );
    let is_funded =
        Vec::from_iter((outcomes.iter()).map(|outcome| matches!(outcome, BatchOutcome::Funded(_))));
    assert!(
        matches!(
            is_funded[..],
            [true, false, false, true, false] | [false, true, false, false, true]
        ),
        "{outcomes:?}"
    );
    confirm_batch(&fixture, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_is_funded_without_the_peer_whose_signature_is_false() {
    let fixture = start_funded(|_| {}).await;
    let mut forging = RawPeer::connect(&fixture, 2).await;
    fixture.wait_for_peer_count(3).await;
    let batch = spawn_batch(&fixture, [0, 2, 1]);
    let Some(Message::OpenChannel(request)) = forging.receive_message().await else {
        panic!("expected open_channel");
    };
    let derive_point = |index| fixture.peer_options.seed.derive_node_id(index);
    let keys = PartyKeys {
        funding_key: derive_point(10),
        revocation_basepoint: derive_point(11),
        payment_basepoint: derive_point(12),
        delayed_payment_basepoint: derive_point(13),
        htlc_basepoint: derive_point(14),
    };
    let acceptance = AcceptChannel {
        temporary_channel_id: request.temporary_channel_id,
        minimum_depth: 3,
        config: request.config,
        keys,
        first_per_commitment_point: derive_point(15),
        upfront_shutdown_script: request.upfront_shutdown_script,
        channel_type: request.channel_type,
        next_local_nonce: request.next_local_nonce,
    };
    forging.send(acceptance.into()).await.unwrap();
    let message = forging.receive_message().await;
    let Some(Message::FundingCreated(created)) = message else {
        panic!("expected funding_created, got {message:?}");
    };
    let reply = FundingSigned {
        channel_id: ChannelId::from_funding_outpoint(&created.get_funding_outpoint()),
        signature: created.signature,
    };
    forging.send(reply.into()).await.unwrap();

    let outcomes = batch.await.unwrap().unwrap();
    assert!(
        matches!(&outcomes[1], BatchOutcome::Failed(ControlError::Refused(reason)) if reason.contains("signature")),
        "{outcomes:?}"
    );
    assert_ne!(confirm_batch(&fixture, 2).await.txid, created.funding_txid);
}

#[tokio::test(flavor = "multi_thread")]
async fn second_funding_from_one_output_is_refused_until_the_first_confirms() {
    let fixture = start_funded(|_| {}).await;
    let peer_id = hex::encode(fixture.get_peer_id(0));
    let command = format!("channel open --peer-id {peer_id} --amount-sat {CAPACITY_SAT}");
    let results = tokio::join!(fixture.run_command(&command), fixture.run_command(&command));
    let ((Ok(_), Err(error)) | (Err(error), Ok(_))) = results else {
        panic!("expected one funding and one error, got {results:?}");
    };
    assert!(
        error.contains("repeat it once the earlier fundings") && error.contains("--batch"),
        "{error}"
    );
    confirm_batch(&fixture, 1).await;
    fixture.run_command(&command).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_funds_a_batch_whose_commitments_were_all_proposed() {
    let fixture = crash_while_holding_commitments(4).await;
    confirm_batch(&fixture, 4).await;
    let outcomes = spawn_batch(&fixture, [0, 1, 0, 1]).await.unwrap().unwrap();
    let is_existing = |outcome| matches!(outcome, &BatchOutcome::Existing(_));
    assert!(outcomes.iter().all(is_existing), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_node_abandons_a_batch_that_lacks_a_commitment_and_frees_its_input() {
    let mut fixture = crash_while_holding_commitments(66).await;
    let is_closed = |channel: &ChannelSummary| channel.phase == ChannelPhase::Closed;
    wait_for_channels(&fixture, |channels| {
        channels.len() == 64 && channels.iter().all(is_closed)
    })
    .await;
    assert_eq!(fixture.ledger.get_mempool_size().await.unwrap(), 0);
    fixture.wait_for_peer_count(2).await;
    let outcomes = spawn_batch(&fixture, [0, 1]).await.unwrap().unwrap();
    assert!(
        matches!(
            outcomes[..],
            [BatchOutcome::Funded(_), BatchOutcome::Funded(_)]
        ),
        "{outcomes:?}"
    );

    // A host with an empty disk lists the abandoned channels as opening again.
    fixture.ledger.mine_mempool().await.unwrap();
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    wait_for_channels(&fixture, |channels| channels.len() >= 66).await;
    wait_for_ledger_view(&fixture.control).await;
    let outcomes = spawn_batch(&fixture, [0, 1]).await.unwrap().unwrap();
    let is_existing = |outcome| matches!(outcome, &BatchOutcome::Existing(_));
    assert!(outcomes.iter().all(is_existing), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn evicted_batch_survives_a_lost_disk_and_the_close_of_one_channel_and_is_bumped() {
    let mut fixture = start_funded(|_| {}).await;
    spawn_batch(&fixture, [0, 1, 0, 1, 0])
        .await
        .unwrap()
        .unwrap();
    let channels = fixture.control.list_channels().await.unwrap();
    let txid = channels[0].funding_outpoint.txid;
    let result = fixture
        .control
        .close_channel(channels[0].channel_id, true)
        .await;
    assert!(
        matches!(result, Err(ControlError::Pending(_))),
        "{result:?}"
    );
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.ledger.evict_transaction(txid).await.unwrap();
    fixture.start_node().await;
    wait_for_transaction(&fixture, txid).await;

    // The child then costs more than `max_funding_fee_sat`.
    let feerate = FeeRate::from_sat_per_vb_u32(400);
    fixture.ledger.set_min_feerate(feerate).await.unwrap();
    let child = wait_until("a confirmed child", async || {
        fixture.ledger.mine(1).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        let mut spends = fixture
            .ledger
            .get_spends(&[OutPoint::new(txid, 5)])
            .await
            .unwrap();
        spends.remove(0).filter(|child| child.height.is_some())
    })
    .await;
    assert!(child.fee.to_sat() > 50_000, "{}", child.fee);
    fixture.ledger.mine(3).await.unwrap();
    wait_for_channels(&fixture, |channels| {
        channels[1..].iter().all(|channel| channel.is_usable)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_must_be_allowed_and_fund_the_minimum() {
    let allowed_id = PeerOptions::new(1).seed.derive_node_id(0).to_compressed();
    let prepare = async |cluster: &mut LocalCluster| {
        let result = cluster.edit_coordinator_config(Name::Node, |config| {
            config.node.as_mut().unwrap().limits.allowed_peers = Some([NodeId(allowed_id)].into());
        });
        result.unwrap();
    };
    let fixture = Fixture::resume(|_| {}, prepare, &[]).await;
    for (peer_index, funding_sat, expected) in [
        (
            0,
            9_999,
            "expected funding_satoshis at least 10000, got 9999",
        ),
        (1, 1_000_000, "only from its allowed peers"),
    ] {
        let command = Command::OpenChannel {
            peer_index,
            request_id: fixture.allocate_id(),
            funding_sat,
            push_msat: 0,
        };
        fixture.send_command(command).await;
        wait_until(expected, async || {
            let errors = (fixture.proxy).list_messages(Sender::Node, ChannelId::ALL, "error");
            let Message::Error(error) = errors.last()? else {
                return None;
            };
            String::from_utf8_lossy(&error.data)
                .contains(expected)
                .then_some(())
        })
        .await;
    }
    fixture.open_from_peer(0).await;
    assert_eq!(fixture.control.list_channels().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for the reply timeout of 60 s"]
async fn silent_peer_costs_a_batch_one_timeout() {
    let fixture = start_funded(|_| {}).await;
    let _silent = RawPeer::connect(&fixture, 2).await;
    fixture.wait_for_peer_count(3).await;
    // More channels than the node proposes to one peer at a time.
    let batch = spawn_batch(&fixture, [0, 1].into_iter().chain([2; 130]));
    let outcomes = tokio::time::timeout(TIMEOUT, batch).await.unwrap();
    let outcomes = outcomes.unwrap().unwrap();
    let is_failed =
        |outcome| matches!(outcome, &BatchOutcome::Failed(ControlError::Unavailable(_)));
    assert!(outcomes[2..].iter().all(is_failed), "{outcomes:?}");
    confirm_batch(&fixture, 2).await;
}
