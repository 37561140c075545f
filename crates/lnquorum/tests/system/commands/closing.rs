//! `channel close --force` after a mutual close.

use bitcoin::FeeRate;
use lnquorum_testkit::cluster::Process;

use super::run_command;
use crate::node::fixture::{Fixture, PUSH_SAT, wait_until};

async fn set_min_feerate(fixture: &Fixture, sat_per_kwu: u64) {
    let feerate = FeeRate::from_sat_per_kwu(sat_per_kwu);
    fixture.ledger.set_min_feerate(feerate).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn force_close_keeps_mutual_closes_that_can_confirm_even_after_a_restart() {
    // With a watchtower's anchor spends, our commitments could replace the mutual closes.
    let mut fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    let directory = fixture.cluster.directory().to_owned();
    let sort_lines = |text: String| {
        let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
        lines.sort();
        lines
    };
    let mutual = run_command(&directory, "channel close --dir . --all").await;
    let mutual_lines = sort_lines(mutual.assert_status(0, "closed by").stdout);
    // The estimate rises a little, and falls again before the next block.
    set_min_feerate(&fixture, 270).await;
    for _ in 0..2 {
        let forced = run_command(&directory, "channel close --dir . --all --force").await;
        assert_eq!(sort_lines(forced.assert_status(0, "").stdout), mutual_lines);
        fixture.cluster.kill(Process::Node);
        fixture.start_node().await;
    }
    set_min_feerate(&fixture, 250).await;
    let mut fee_sat = 0;
    for channel_id in [fixture.incoming, fixture.outgoing] {
        fee_sat += fixture.wait_for_closing(channel_id).await.fee.to_sat();
    }
    // A force close would leave both balances behind the contest delay.
    assert_eq!(
        fixture.confirm_wallet_balance().await,
        2 * PUSH_SAT - fee_sat
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn force_close_replaces_a_mutual_close_that_pays_too_little() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.kill(Process::Watchtower);
    let (directory, channel_id) = (fixture.cluster.directory(), fixture.outgoing);
    let close = format!("channel close --dir . {channel_id}");
    run_command(directory, &close).await.assert_status(0, "");
    let mutual_txid = fixture.wait_for_closing(channel_id).await.txid;
    set_min_feerate(&fixture, 2_500).await;
    (run_command(directory, &format!("{close} --force")).await).assert_status(3, "keeps closing");
    fixture.cluster.start(Process::Watchtower).unwrap();
    wait_until("our commitment replaces the mutual close", async || {
        (fixture.wait_for_closing(channel_id).await.txid != mutual_txid).then_some(())
    })
    .await;
}
