//! Coin selection under concurrency, and transactions of the wallet that do not confirm.

use bitcoin::{FeeRate, Txid};
use futures::future::join_all;
use lnquorum_node::control::ChannelPhase;
use lnquorum_testkit::peers::PeerSeed;

use super::scenario::*;
use crate::admin::{approve_admin_operation, run_command};
use crate::node::fixture::Fixture;

/// The wallet has four confirmed outputs, so the second batch spends the change of the first.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_funding_transactions_never_share_an_input() {
    let scenario = Scenario::start(|_| {}).await;
    let peer_id = PeerSeed::new(PEER_SEED).derive_node_id(1).to_compressed();
    let open_channel = async || {
        wait_until("a channel", async || {
            scenario.control.open_channel(peer_id, 30_000).await.ok()
        })
        .await
    };
    for _ in 0..2 {
        let requests = (0..5).map(|_| scenario.control.open_channel(peer_id, 30_000));
        let mut opened = Vec::from_iter(join_all(requests).await.into_iter().flatten());
        assert!(opened.len() < 5, "four outputs funded five channels");
        // The wallet's view may have lacked the last block.
        opened.extend(join_all((opened.len()..4).map(|_| open_channel())).await);
        let error = scenario
            .control
            .open_channel(peer_id, 30_000)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("no usable outputs"), "{error}");
        let height = scenario.mine(1).await;
        for channel in opened {
            let funding = scenario
                .ledger
                .get_transaction(channel.funding_txid)
                .await
                .unwrap();
            assert_eq!(funding.unwrap().height, Some(height));
        }
    }
}

async fn set_min_feerate(fixture: &Fixture, sat_per_kwu: u64) {
    let feerate = FeeRate::from_sat_per_kwu(sat_per_kwu);
    fixture.ledger.set_min_feerate(feerate).await.unwrap();
}

async fn is_confirmed(fixture: &Fixture, txid: Txid) -> bool {
    let report = fixture.ledger.get_transaction(txid).await.unwrap();
    report.is_some_and(|report| report.height.is_some())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funding_transaction_confirms_after_the_feerate_rises_even_if_it_is_evicted() {
    let fixture = Fixture::start().await;
    fixture.deposit_to_wallet(1_000_000).await;
    for (sat_per_kwu, is_evicted) in [(2_500, false), (7_500, true)] {
        let opened = wait_until("a channel", async || {
            (fixture
                .control
                .open_channel(fixture.get_peer_id(1), 100_000)
                .await)
                .ok()
        })
        .await;
        set_min_feerate(&fixture, sat_per_kwu).await;
        if is_evicted {
            (fixture.ledger.evict_transaction(opened.funding_txid).await).unwrap();
        }
        wait_until("the funding transaction has confirmed", async || {
            fixture.ledger.mine(1).await.unwrap();
            is_confirmed(&fixture, opened.funding_txid)
                .await
                .then_some(())
        })
        .await;
        fixture.confirm_channel(opened.channel_id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeating_a_withdrawal_raises_its_fee_only_below_the_estimate() {
    let fixture = Fixture::start().await;
    fixture.deposit_to_wallet(1_000_000).await;
    let directory = fixture.cluster.directory();
    let destination = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
    let admin_operation = format!("withdrawal --address {destination} --amount-sat 20000");
    approve_admin_operation(directory, "withdrawal", &admin_operation);
    let withdraw = || -> Txid {
        let output = run_command(
            directory,
            "wallet withdraw --dir node --approval withdrawal",
        );
        output.trim().parse().unwrap()
    };
    let txid = withdraw();
    assert_eq!(withdraw(), txid);
    // The rise is below the increment that a replacement must pay.
    set_min_feerate(&fixture, 400).await;
    let replacement = withdraw();
    assert_ne!(replacement, txid);
    fixture.ledger.mine(1).await.unwrap();
    assert!(is_confirmed(&fixture, replacement).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_channel_whose_funding_cannot_confirm_is_closed_after_2016_blocks() {
    let fixture = Fixture::start().await;
    fixture.deposit_to_wallet(1_000_000).await;
    let opened = fixture
        .control
        .open_channel(fixture.get_peer_id(1), 100_000)
        .await
        .unwrap();
    // No child within `max_funding_fee_sat` reaches this feerate.
    set_min_feerate(&fixture, 1_000_000).await;
    (fixture.ledger.evict_transaction(opened.funding_txid).await).unwrap();
    fixture.ledger.mine(2016).await.unwrap();
    fixture
        .wait_for_summary(opened.channel_id, |summary| {
            summary.phase == ChannelPhase::Closed
        })
        .await;
}
