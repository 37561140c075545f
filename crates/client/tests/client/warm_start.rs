//! The stream of the log to a standby, and the start from it.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{HostLink, MemoryLog, StepFollower, StepRequest};
use lnquorum_protocol::Request;
use tokio::time::sleep;

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{measure, wait_until};

/// Returns the active end of the link, and a standby with an empty log.
async fn attach_standby(channel: &TestChannel) -> (HostLink, StepFollower) {
    let (link, other_link) = HostLink::create_pair();
    channel.client.serve_standby(&link);
    let follower = StepFollower::load(Arc::new(MemoryLog::default()), false)
        .await
        .unwrap();
    tokio::spawn(follower.clone().follow_streams(other_link));
    wait_until(|| *follower.subscribe_attachment().borrow()).await;
    (link, follower)
}

/// Certifies a step without an effect, and returns its duration.
async fn submit_step_metadata(channel: &TestChannel, step_metadata: u8) -> Duration {
    let request = StepRequest {
        slot: channel.slot,
        operations: vec![lnquorum_protocol::Operation::RaiseOfferIdFloor(0)],
        step_metadata: vec![step_metadata],
        peer_nonce: None,
    };
    let (result, duration) = measure(channel.client.submit(request)).await;
    result.unwrap();
    duration
}

#[tokio::test(start_paused = true)]
async fn successor_has_the_step_metadata_the_points_and_the_pool_without_asking_a_device() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let (slot, client) = (channel.slot, &channel.client);
    client
        .update_channel_metadata(slot, |_| vec![1])
        .await
        .unwrap();
    let (_link, follower) = attach_standby(&channel).await;
    for _ in 0..5 {
        channel.run_update().await;
    }
    submit_step_metadata(&channel, 7).await;
    sleep(Duration::from_secs(2)).await;
    let state = channel.get_state();
    client.shut_down().await;

    for device in 0..5 {
        cluster.set_hook(device, |request, response| {
            (!matches!(request, Request::GetSlotPoints { .. })).then_some(response)
        });
    }
    let mut options = cluster.build_options(&cluster.node_key, None);
    options.start_warm(follower.finish().await.unwrap());
    let client = cluster.start_client(options).await;
    // No voter has answered yet.
    assert_eq!(client.get_state(slot), Some(state));
    assert_eq!(client.get_logged_step_metadata(slot), Some(vec![7]));
    assert_eq!(client.get_channel_metadata(slot), Some(vec![1]));
    let (revocation, duration) = measure(client.prepare_revocation(slot)).await;
    assert_eq!((revocation.is_ok(), duration), (true, Duration::ZERO));
    wait_until(|| client.is_available()).await;
    client.reserve_slot().await.unwrap();
    TestChannel { client, slot }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn step_waits_only_for_the_previous_one_and_a_late_standby_is_detached_once() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    submit_step_metadata(&channel, 1).await;
    let lone_duration = submit_step_metadata(&channel, 2).await;
    let (link, follower) = attach_standby(&channel).await;
    assert_eq!(submit_step_metadata(&channel, 3).await, lone_duration);

    link.set_reachable(false);
    assert_eq!(submit_step_metadata(&channel, 4).await, lone_duration);
    let timeout = Duration::from_millis(250);
    assert_eq!(
        submit_step_metadata(&channel, 5).await,
        lone_duration + timeout
    );
    for step_metadata in 6..=9 {
        assert_eq!(
            submit_step_metadata(&channel, step_metadata).await,
            lone_duration
        );
    }
    sleep(Duration::from_secs(20)).await;
    assert!(!*follower.subscribe_attachment().borrow());
    link.set_reachable(true);
    wait_until(|| *follower.subscribe_attachment().borrow()).await;
    assert!(
        follower
            .list_step_metadata()
            .await
            .unwrap()
            .contains(&vec![9])
    );
}
