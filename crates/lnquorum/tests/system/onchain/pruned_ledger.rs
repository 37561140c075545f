//! Every process follows a pruned ledger without `txindex`.

use lnquorum_testkit::cluster::Process;

use super::breach::{confirm_breach, revoke_saved_commitment, wait_for_penalties};
use super::scenario::*;
use crate::node::fixture::wait_for_all_voters;

const RETAINED_BLOCK_COUNT: u32 = 288;

/// Mines until the ledger has pruned its current tip, so slowly that no voter misses a block.
async fn prune_current_blocks(scenario: &Scenario) {
    for _ in 0..2 {
        scenario.mine(RETAINED_BLOCK_COUNT / 2).await;
        wait_for_all_voters(&scenario.control, &scenario.ledger).await;
    }
}

fn kill_and_delete_index(scenario: &mut Scenario, process: Process) {
    scenario.cluster.kill(process);
    let directory = scenario.cluster.get_data_directory(process);
    // The process may have been killed before it stored one.
    drop(std::fs::remove_file(directory.join("ledger-index.db")));
}

#[tokio::test(flavor = "multi_thread")]
async fn breach_is_punished_and_a_node_without_its_index_learns_the_pruned_close() {
    let mut scenario = Scenario::start(|options| {
        options.starts_watchtower = true;
        options.retained_block_count = Some(RETAINED_BLOCK_COUNT);
    })
    .await;
    revoke_saved_commitment(&mut scenario).await;
    prune_current_blocks(&scenario).await;
    scenario.cluster.kill(Process::Node);
    kill_and_delete_index(&mut scenario, Process::Watchtower);
    let (breach, _) = confirm_breach(&scenario).await;
    scenario.cluster.start(Process::Watchtower).unwrap();
    wait_for_penalties(&scenario, &breach).await;

    scenario.start_node().await;
    prune_current_blocks(&scenario).await;
    kill_and_delete_index(&mut scenario, Process::Node);
    scenario.start_node().await;
    let is_resolved = |status: &serde_json::Value| status["is_resolved"] == true;
    (scenario.wait_for_channel(scenario.first, |summary| {
        summary.resolution.as_ref().is_some_and(is_resolved)
    }))
    .await;
    let log = std::fs::read_to_string(scenario.cluster.get_log_path(Process::Node)).unwrap();
    assert!(
        log.contains("adopted index entries of other voters"),
        "{log}"
    );
}
