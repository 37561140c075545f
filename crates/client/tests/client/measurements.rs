//! Update latency in simulated time, without CPU or disk costs, and the times of a large start:
//! `cargo test -p lnquorum-client measure_ -- --ignored --nocapture`.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use lnquorum_client::{Client, ClientOptions, StepLog, StoreLog};
use lnquorum_protocol::{CertifiedState, Request, Response, Step};
use tokio::time::{Instant, sleep, sleep_until};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{TestCluster, measure, wait_until};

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

#[tokio::test(flavor = "multi_thread")]
#[ignore = "prints measurements, and writes 2 GB"]
async fn measure_loading_a_log_of_100_000_channels() {
    const SLOT_COUNT: u32 = 100_000;
    let (cluster, memory_log, channel) = start_with_channel(2).await;
    channel.run_update().await;
    channel.run_update().await;
    channel.client.shut_down().await;
    let values = memory_log.load().try_concat().await.unwrap();
    // The first record is the checkpoint and the second the last step, each after a variant byte.
    let (mut checkpoint_rest, mut step_rest) = (&values[0][1..], &values[1][1..]);
    let mut certified = CertifiedState::deserialize(&mut checkpoint_rest).unwrap();
    let mut step = Step::deserialize(&mut step_rest).unwrap();

    let directory = tempfile::tempdir().unwrap();
    let log = StoreLog::open(directory.path().to_owned()).await.unwrap();
    for first_slot in (0..SLOT_COUNT).step_by(1000) {
        let mut writes = Vec::new();
        for slot in first_slot..first_slot + 1000 {
            (Arc::make_mut(&mut certified.state).slot, step.header.slot) = (slot, slot);
            let [a, b, c, d] = slot.to_be_bytes();
            writes.push((
                [0, a, b, c, d],
                Some(
                    [
                        &[0],
                        &borsh::to_vec(&certified).unwrap()[..],
                        checkpoint_rest,
                    ]
                    .concat(),
                ),
            ));
            writes.push((
                [1, a, b, c, d],
                Some([&[1], &borsh::to_vec(&step).unwrap()[..], step_rest].concat()),
            ));
        }
        log.commit(writes).await.unwrap();
    }
    let options = ClientOptions {
        log: Some(Arc::new(log)),
        offload_computation: true,
        ..cluster.build_options(&cluster.node_key, None)
    };
    let (client, duration) = measure(Client::start(options)).await;
    println!(
        "{} + {} bytes a channel, loaded in {duration:?}",
        values[0].len(),
        values[1].len()
    );
    assert_eq!(client.unwrap().list_states().len(), SLOT_COUNT as usize);
}

#[tokio::test(start_paused = true)]
#[ignore = "prints measurements"]
async fn measure_resuming_100_000_slots() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let reserved = channel.client.reserve_slot().await.unwrap();
    let mut certified =
        CertifiedState::clone(&channel.client.get_certified(reserved.slot).unwrap());
    let slots = 1000..101_000;
    for slot in slots.clone() {
        let certificate = &mut certified.certificate;
        (
            Arc::make_mut(&mut certified.state).slot,
            certificate.header.slot,
        ) = (slot, slot);
        certificate.header.state = certified.state.compute_digest();
        let digest = cluster.cluster.hash_statement(&certificate.header);
        for vote in &mut certificate.votes {
            vote.attestation = cluster.get_identity(vote.voter).attest(&digest);
        }
        let request = Request::Adopt(Arc::new(certified.clone()));
        for voter in 0..7 {
            assert_eq!(
                cluster.call_voter(voter, request.clone()),
                Response::Recorded
            );
        }
    }
    channel.client.shut_down().await;
    let client = crate::fencing::start_process(&cluster).await;
    wait_until(|| client.is_available()).await;
    let started_at = std::time::Instant::now();
    let resumptions = slots.chain([channel.slot]).map(|slot| {
        let client = client.clone();
        tokio::spawn(async move {
            measure(async { client.resume_slot(slot).await.unwrap() })
                .await
                .1
        })
    });
    let durations = Vec::from_iter(join_all(resumptions).await.into_iter().map(Result::unwrap));
    println!(
        "simulated: the busiest slot {:?}, all slots {:?}; one thread for all processes: {:?}",
        durations.last(),
        durations.iter().max(),
        started_at.elapsed()
    );
}
