//! The batches that fetch our points ahead of their use.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_client::ClientError;
use lnquorum_protocol::{Operation, Refusal, Request, Response, Rule, Update};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{TestCluster, measure};

/// More updates than any queue has points at the tests' round trips.
const UPDATE_COUNT: usize = 20;

/// Runs updates back to back, and checks that no revocation waits for its point. Time is simulated.
async fn run_updates_without_waiting(channel: &TestChannel) {
    for _ in 0..UPDATE_COUNT {
        let (operation, duration) = measure(channel.client.prepare_revocation(channel.slot)).await;
        operation.unwrap();
        assert_eq!(duration, Duration::ZERO);
        channel.run_update().await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_update_waits_for_its_point_while_a_device_is_faulty() {
    let faults: [fn(&TestCluster); 4] = [
        |cluster| cluster.lock_host(0).round_trip = Duration::from_millis(300),
        |cluster| cluster.lock_host(4).drops_requests = true,
        |cluster| cluster.crash_voter(4, true),
        |cluster| {
            cluster.set_hook(4, |request, response| {
                (!matches!(request, Request::GetTermPoints(_))).then_some(response)
            })
        },
    ];
    for inject_fault in faults {
        let (cluster, _, channel) = start_with_channel(2).await;
        run_updates_without_waiting(&channel).await;
        inject_fault(&cluster);
        run_updates_without_waiting(&channel).await;

        for device in [0, 4] {
            let mut host = cluster.lock_host(device);
            (host.hook, host.drops_requests) = (None, false);
            host.round_trip = Duration::from_millis(10);
        }
        cluster.connect_node(&channel.client, 4);
        sleep(Duration::from_secs(61)).await;
        run_updates_without_waiting(&channel).await;
    }
}

/// Each step holds one commitment and revokes another, so every round trip uses up a point.
#[tokio::test(start_paused = true)]
async fn no_merged_step_waits_for_its_point_when_a_device_turns_slow() {
    const STEP_COUNT: u32 = 130;
    for round_trip_ms in [2, 20] {
        let (cluster, _, channel) = start_with_channel(2).await;
        for voter in 0..7 {
            cluster.lock_host(voter).round_trip = Duration::from_millis(round_trip_ms);
        }
        sleep(Duration::from_secs(5)).await;
        for index in 0..2 * STEP_COUNT {
            if index == STEP_COUNT {
                cluster.lock_host(0).round_trip += Duration::from_millis(300);
            }
            let prepared = channel.client.prepare_revocation(channel.slot);
            let (revocation, duration) = measure(prepared).await;
            assert_eq!(duration, Duration::ZERO, "{round_trip_ms} ms, step {index}");
            let feerate_per_kw = 600 + index % 2;
            let hold = channel.build_hold_with(&[], vec![Update::Fee { feerate_per_kw }]);
            let step = channel.submit(vec![hold, revocation.unwrap()], None).await;
            step.unwrap().secret.unwrap().await.unwrap();
            // Only 64 fee updates may be in flight.
            if index % 60 == 59 {
                channel.sign_remote(Vec::new()).await.unwrap();
                let store = channel.build_peer_revocation();
                channel.submit(vec![store], None).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn three_devices_revoke_commitments_whose_points_five_reported() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.crash_voter(0, true);
    cluster.crash_voter(1, true);
    channel.run_update().await;
    channel.run_update().await;
    let secret = channel
        .client
        .fetch_last_secret(channel.slot)
        .await
        .unwrap();
    let state = channel.get_state();
    assert!(
        state
            .get_point(1)
            .unwrap()
            .point
            .matches_secret(&secret.secret)
    );
}

#[tokio::test(start_paused = true)]
async fn channels_share_requests_and_no_point_is_requested_twice() {
    const CHANNEL_COUNT: usize = 6;
    let (cluster, _, first) = start_with_channel(2).await;
    let mut channels = Vec::new();
    for _ in 0..CHANNEL_COUNT {
        channels.push(TestChannel::open(&cluster, &first.client).await);
    }
    let batches = Arc::new(Mutex::new(Vec::new()));
    cluster.set_hook(0, {
        let batches = batches.clone();
        move |request, response| {
            if let Request::GetTermPoints(ids) = request {
                batches.lock().push(ids.clone());
            }
            Some(response)
        }
    });
    join_all(channels.iter().map(run_updates_without_waiting)).await;
    let batches = batches.lock();
    let mut ids: Vec<_> = (batches.iter().flat_map(|ids| ids.iter()))
        .map(|id| (id.slot, id.number))
        .collect();
    let requested_count = ids.len();
    ids.sort_unstable();
    ids.dedup();
    assert_eq!(ids.len(), requested_count);
    assert!(requested_count >= CHANNEL_COUNT * UPDATE_COUNT);
    assert!(
        batches.len() * 3 <= requested_count,
        "{} requests",
        batches.len()
    );
}

#[tokio::test(start_paused = true)]
async fn slow_device_computes_points_only_once_a_second_device_fails() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.lock_host(0).round_trip = Duration::from_millis(300);
    run_updates_without_waiting(&channel).await;
    sleep(Duration::from_secs(1)).await;
    let request_count = Arc::new(Mutex::new(0));
    cluster.set_hook(0, {
        let request_count = request_count.clone();
        move |request, response| {
            let is_point_request = matches!(request, Request::GetTermPoints(_));
            *request_count.lock() += u32::from(is_point_request);
            Some(response)
        }
    });
    run_updates_without_waiting(&channel).await;
    assert_eq!(*request_count.lock(), 0);
    cluster.lock_host(1).drops_requests = true;
    for _ in 0..UPDATE_COUNT {
        channel.run_update().await;
    }
    assert!(*request_count.lock() > 0);
}

#[tokio::test(start_paused = true)]
async fn first_revocations_after_a_start_do_not_wait_for_a_distant_device() {
    let (cluster, log, channel) = start_with_channel(2).await;
    channel.client.shut_down().await;
    cluster.lock_host(4).round_trip = Duration::from_millis(40);
    let client = cluster.start_node(&log).await;
    sleep(Duration::from_secs(1)).await;
    run_updates_without_waiting(&TestChannel { client, ..channel }).await;
}

#[tokio::test(start_paused = true)]
async fn cached_sum_admits_no_other_point() {
    let (cluster, _, first) = start_with_channel(2).await;
    let sum_count = Arc::new(Mutex::new(0));
    for device in 0..5 {
        let sum_count = sum_count.clone();
        cluster.set_hook(device, move |_, response| {
            *sum_count.lock() += u32::from(matches!(response, Response::TermSums(_)));
            Some(response)
        });
    }
    let channel = TestChannel::open(&cluster, &first.client).await;
    // These devices and the witnesses are a quorum.
    assert_eq!(*sum_count.lock(), 3);
    channel.sign_remote(Vec::new()).await.unwrap();
    channel.store_secret_and_hold().await;
    let mut revocation = (channel.client.prepare_revocation(channel.slot).await).unwrap();
    let Operation::RevokeLocal { next_point, .. } = &mut revocation else {
        panic!("expected a revocation");
    };
    let point = Arc::make_mut(&mut next_point.point);
    point.point = point.point.negate();
    let error = channel.submit(vec![revocation], None).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::Refused(Refusal::Policy(violation)) if violation.rule == Rule::CommitmentPoint),
        "{error}"
    );
}
