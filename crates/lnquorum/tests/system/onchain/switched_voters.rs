//! Voters change between a pruned bitcoind and `light = true`.

use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::peers::{HtlcChange, Resolution};

use crate::node::fixture::{Fixture, wait_for_all_voters, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn devices_sign_after_they_swap_their_sources_of_blocks() {
    let configure = |options: &mut ClusterOptions| {
        options.light_voters = vec![4];
        options.starts_watchtower = true;
        options.retained_block_count = Some(288);
    };
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    // The ledger prunes the fundings.
    for _ in 0..3 {
        fixture.ledger.mine(144).await.unwrap();
        wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    }
    let mut ledger = Default::default();
    for voter in [3, 4] {
        fixture.cluster.kill(Process::Voter(voter));
        (fixture.cluster.edit_voter_config(voter, |config| {
            config.light = !config.light;
            std::mem::swap(&mut config.ledger, &mut ledger);
        }))
        .unwrap();
        fixture.cluster.start(Process::Voter(voter)).unwrap();
        fixture.ledger.mine(1).await.unwrap();
        wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    }
    let session_count = fixture.count_sessions();
    for process in [Process::Node, Process::Voter(0), Process::Voter(1)] {
        fixture.cluster.kill(process);
    }
    fixture.start_node().await;
    wait_until("the peers to reconnect", async || {
        (fixture.count_sessions() >= session_count + 2).then_some(())
    })
    .await;
    // A device refuses a forward while it searches for the fundings.
    wait_until("a fulfilled forward", async || {
        fixture.wait_until_both_idle(0).await;
        let payment_id = fixture.send_forward(Resolution::Fulfill).await;
        (fixture.wait_for_outcome(payment_id).await == HtlcChange::Fulfilled).then_some(())
    })
    .await;
}
