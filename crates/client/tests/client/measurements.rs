//! Update latency in simulated time, without CPU or disk costs:
//! `cargo test -p lnquorum-client measure_ -- --ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use lnquorum_client::ClientOptions;
use tokio::time::{Instant, sleep, sleep_until};

use crate::channel::TestChannel;
use crate::cluster::{TestCluster, measure};

/// The time to a durable vote of five devices and two witnesses.
const ROUND_TRIPS_MS: [u64; 7] = [7, 9, 13, 31, 90, 13, 13];

/// Each channel updates once a period, so that together they make 400 updates/s.
const CHANNEL_COUNT: u32 = 200;
const PERIOD: Duration = Duration::from_millis(500);
const PERIOD_COUNT: u32 = 5;

#[tokio::test(start_paused = true)]
#[ignore = "prints measurements"]
async fn measure_latency_while_the_fastest_device_turns_slow() {
    let cluster = TestCluster::new(2);
    for (voter, round_trip_ms) in (0..).zip(ROUND_TRIPS_MS) {
        cluster.lock_host(voter).round_trip = Duration::from_millis(round_trip_ms);
    }
    let options = cluster.build_options(&cluster.node_key, Some(Arc::default()));
    let client = cluster
        .start_client(ClientOptions {
            slot_pool_size: 256,
            nonce_pool_size: 2304,
            ..options
        })
        .await;
    sleep(Duration::from_secs(2)).await;
    let channels = join_all((0..CHANNEL_COUNT).map(|_| TestChannel::open(&cluster, &client))).await;

    let start = Instant::now();
    let loads = (0..).zip(&channels).map(async |(index, channel)| {
        let mut latencies = Vec::new();
        for period in 0..PERIOD_COUNT {
            sleep_until(start + PERIOD * period + PERIOD * index / CHANNEL_COUNT).await;
            latencies.push(measure(channel.run_update()).await.1);
        }
        latencies
    });
    let fault = async {
        sleep_until(start + PERIOD * 5 / 4).await;
        cluster.lock_host(0).round_trip += Duration::from_millis(300);
    };
    let (latencies, ()) = join(join_all(loads), fault).await;
    for (name, period) in [("healthy", 0), ("onset", 1), ("after", 2), ("steady", 4)] {
        let mut sorted: Vec<_> = latencies.iter().map(|list| list[period]).collect();
        sorted.sort();
        let [p50, p90, max] =
            [50, 90, 100].map(|percent| sorted[(sorted.len() - 1) * percent / 100]);
        println!("{name}: p50 {p50:?}, p90 {p90:?}, max {max:?}");
    }
    assert!(
        channels
            .iter()
            .all(|channel| channel.get_state().revoked_count == u64::from(PERIOD_COUNT))
    );
}
