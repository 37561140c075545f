//! Steps that go to one quorum only. All durations are simulated, so they are exact.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lnquorum_client::ClientOptions;
use lnquorum_protocol::Request;
use tokio::time::sleep;

use crate::channel::TestChannel;
use crate::cluster::{TestCluster, measure, wait_until};

const ROUND_TRIP: Duration = Duration::from_millis(10);
const STEPS_PER_UPDATE: usize = 3;

/// Starts equally fast voters. Returns a counter of the proposals that they have answered.
async fn start_with_standby(
    standby_steps_per_s: f64,
) -> (TestCluster, TestChannel, Arc<AtomicUsize>) {
    let cluster = TestCluster::new(2);
    set_round_trips(&cluster, ROUND_TRIP);
    let options = ClientOptions {
        standby_steps_per_s,
        ..cluster.build_options(&cluster.node_key, Some(Arc::default()))
    };
    let client = cluster.start_client(options).await;
    wait_until(|| client.is_available()).await;
    let channel = TestChannel::open(&cluster, &client).await;
    sleep(Duration::from_secs(1)).await;
    let proposal_count = Arc::new(AtomicUsize::new(0));
    for voter in 0..7 {
        let proposal_count = proposal_count.clone();
        cluster.set_hook(voter, move |request, response| {
            let is_proposal = matches!(request, Request::Propose { .. });
            proposal_count.fetch_add(is_proposal.into(), Ordering::Relaxed);
            Some(response)
        });
    }
    (cluster, channel, proposal_count)
}

fn set_round_trips(cluster: &TestCluster, round_trip: Duration) {
    (0..7).for_each(|voter| cluster.lock_host(voter).round_trip = round_trip);
}

#[tokio::test(start_paused = true)]
async fn one_quorum_votes_and_all_voters_record_the_steps() {
    let (cluster, channel, proposal_count) = start_with_standby(0.0).await;
    channel.run_update().await;
    assert_eq!(proposal_count.load(Ordering::Relaxed), 5 * STEPS_PER_UPDATE);
    let sequence = Some(channel.get_state().sequence);
    wait_until(|| (0..7).all(|voter| cluster.get_sequence(voter, channel.slot) == sequence)).await;
}

#[tokio::test(start_paused = true)]
async fn slowdown_of_all_voters_asks_no_further_device() {
    let (cluster, channel, proposal_count) = start_with_standby(0.0).await;
    set_round_trips(&cluster, 20 * ROUND_TRIP);
    channel.sign_remote(Vec::new()).await.unwrap();
    assert_eq!(proposal_count.load(Ordering::Relaxed), 5);
}

#[tokio::test(start_paused = true)]
async fn any_two_silent_voters_cost_an_update_a_few_round_trips() {
    for silent_voters in [[0, 1], [2, 4], [3, 5], [5, 6]] {
        let (cluster, channel, _) = start_with_standby(0.0).await;
        for voter in silent_voters {
            cluster.set_hook(voter, |_, _| None);
        }
        let ((), duration) = measure(channel.run_update()).await;
        assert!(
            duration <= 20 * ROUND_TRIP,
            "{silent_voters:?}: {duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn distant_device_stands_by_at_any_rate_until_its_vote_is_needed() {
    let (cluster, channel, proposal_count) = start_with_standby(f64::MAX).await;
    cluster.lock_host(4).round_trip = 7 * ROUND_TRIP;
    sleep(Duration::from_secs(5)).await;
    channel.run_update().await;
    let sequence = Some(channel.get_state().sequence);
    wait_until(|| cluster.get_sequence(4, channel.slot) == sequence).await;
    assert_eq!(proposal_count.load(Ordering::Relaxed), 6 * STEPS_PER_UPDATE);

    for voter in [0, 5] {
        cluster.set_hook(voter, |_, _| None);
    }
    let ((), duration) = measure(channel.run_update()).await;
    assert!(duration <= 40 * ROUND_TRIP, "{duration:?}");
}
