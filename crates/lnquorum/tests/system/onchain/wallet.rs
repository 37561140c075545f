//! Coin selection under concurrency.

use futures::future::join_all;
use lnquorum_sim::peers::PeerSeed;

use super::scenario::*;

/// The wallet has four confirmed outputs, so half of the transactions spend unconfirmed change.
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
    let opened = join_all((0..8).map(|_| open_channel())).await;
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
