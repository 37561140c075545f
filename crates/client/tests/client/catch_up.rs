//! How many states a voter's catch-up transfers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lnquorum_client::{Client, VoterState};
use lnquorum_protocol::{Refusal, Request, Response};

use crate::channel::start_with_channel;
use crate::cluster::{TestCluster, wait_until};

/// Counts the states that `voter` receives. With `refuses_step_counts`, only reports can supply them.
fn count_received_states(
    cluster: &TestCluster,
    voter: u8,
    refuses_step_counts: bool,
) -> Arc<AtomicUsize> {
    let state_count = Arc::new(AtomicUsize::new(0));
    let counter = state_count.clone();
    cluster.set_hook(voter, move |request, response| {
        let count = match request {
            Request::GetStepCounts { .. } if refuses_step_counts => {
                return Some(Response::Refused(Refusal::Unauthorized));
            }
            Request::Adopt(_) => 1,
            Request::DeliverReport(report) => (report.statement.slots.iter())
                .filter(|report| report.certified.is_some())
                .count(),
            _ => 0,
        };
        counter.fetch_add(count, Ordering::Relaxed);
        Some(response)
    });
    state_count
}

async fn reconnect_voter(cluster: &TestCluster, client: &Client, voter: u8) {
    cluster.connect_node(client, voter);
    wait_until(|| client.get_health().voters[usize::from(voter)].state == VoterState::Ready).await;
}

#[tokio::test(start_paused = true)]
async fn starting_voter_receives_each_missing_state_once() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let client = &channel.client;
    for _ in 0..5 {
        client.reserve_slot().await.unwrap();
    }
    for (keeps_disk, expected_count) in [(false, client.list_states().len()), (true, 1)] {
        channel.run_update().await;
        cluster.crash_voter(4, keeps_disk);
        channel.run_update().await;
        let state_count = count_received_states(&cluster, 4, false);
        reconnect_voter(&cluster, client, 4).await;
        assert_eq!(state_count.load(Ordering::Relaxed), expected_count);
        for state in client.list_states() {
            assert_eq!(cluster.get_sequence(4, state.slot), Some(state.sequence));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reports_supply_the_states_if_the_transfer_fails() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.crash_voter(4, false);
    let state_count = count_received_states(&cluster, 4, true);
    reconnect_voter(&cluster, &channel.client, 4).await;
    assert!(state_count.load(Ordering::Relaxed) > 1);
    let state = channel.get_state();
    assert_eq!(cluster.get_sequence(4, state.slot), Some(state.sequence));
}

#[tokio::test(start_paused = true)]
async fn restarted_node_sends_a_lagging_voter_only_what_it_lacks() {
    let (cluster, log, channel) = start_with_channel(2).await;
    for _ in 0..5 {
        channel.client.reserve_slot().await.unwrap();
    }
    channel.run_update().await;
    drop(channel.client.connect_voter(5));
    channel.run_update().await;
    let state = channel.get_state();
    channel.client.shut_down().await;

    let state_count = count_received_states(&cluster, 5, false);
    let _client = cluster.start_node(&log).await;
    wait_until(|| cluster.get_sequence(5, state.slot) == Some(state.sequence)).await;
    tokio::time::sleep(std::time::Duration::from_secs(20)).await;
    assert_eq!(state_count.load(Ordering::Relaxed), 1);
}
