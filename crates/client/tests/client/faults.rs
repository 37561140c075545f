//! Slow, silent and crashed voters. All durations are simulated, so they are exact.

use std::time::Duration;

use lnquorum_client::{ClientError, VoterState};
use lnquorum_protocol::{Operation, Request, Response};
use tokio::time::sleep;

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{measure, wait_until};

#[tokio::test(start_paused = true)]
async fn slow_device_is_replaced_as_a_signer_until_it_recovers() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let get_state = || channel.client.get_health().voters[0].state;
    cluster.lock_host(0).round_trip = Duration::from_secs(1);
    let ((), duration) = measure(channel.run_update()).await;
    assert!(
        duration < Duration::from_millis(300),
        "the update waited for the slow device: {duration:?}"
    );

    wait_until(|| get_state() == VoterState::Slow).await;
    let signing_count = cluster.lock_host(0).signing_count;
    channel.run_update().await;
    assert_eq!(cluster.lock_host(0).signing_count, signing_count);

    cluster.lock_host(0).round_trip = Duration::from_millis(10);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(get_state(), VoterState::Ready);
    channel.run_update().await;
    assert!(cluster.lock_host(0).signing_count > signing_count);
}

#[tokio::test(start_paused = true)]
async fn updates_and_opens_continue_with_two_silent_devices() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.set_hook(0, |_, _| None);
    cluster.set_hook(1, |_, _| None);
    for _ in 0..3 {
        let ((), duration) = measure(channel.run_update()).await;
        assert!(duration < Duration::from_millis(400), "{duration:?}");
    }
    TestChannel::open(&cluster, &channel.client)
        .await
        .run_update()
        .await;
    wait_until(|| channel.client.get_health().voters[1].state == VoterState::Silent).await;
}

#[tokio::test(start_paused = true)]
async fn distrusted_device_signs_before_silent_ones() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let get_health = |voter: usize| channel.client.get_health().voters.swap_remove(voter);
    cluster.lock_host(0).round_trip = Duration::from_millis(1);
    cluster.set_hook(0, |_, mut response| {
        if let Response::StepVote(response) = &mut response {
            response.vote.attestation.signature.0[0] ^= 1;
        }
        Some(response)
    });
    channel.run_update().await;
    assert!(get_health(0).fault_count > 0);
    cluster.lock_host(0).hook = None;
    (3..5).for_each(|device| cluster.set_hook(device, |_, _| None));
    wait_until(|| (3..5).all(|device| get_health(device).state == VoterState::Silent)).await;
    for _ in 0..20 {
        let ((), duration) = measure(channel.run_update()).await;
        assert!(duration < Duration::from_millis(400), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_and_wiped_devices_catch_up_and_sign() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.crash_voter(0, true);
    cluster.crash_voter(1, false);
    channel.run_update().await;
    cluster.connect_node(&channel.client, 0);
    cluster.connect_node(&channel.client, 1);
    wait_until(|| {
        channel
            .client
            .get_health()
            .voters
            .iter()
            .all(|voter| voter.state == VoterState::Ready)
    })
    .await;
    assert_eq!(
        cluster.get_sequence(1, channel.slot),
        Some(channel.get_state().sequence)
    );
    cluster.crash_voter(2, true);
    cluster.crash_voter(3, true);
    channel.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn voter_that_only_lost_its_link_is_brought_up_to_date() {
    let (cluster, _, channel) = start_with_channel(2).await;
    // The voter then has the steps of the set-up on every slot.
    channel.run_update().await;
    drop(channel.client.connect_voter(5));
    channel.run_update().await;
    assert_eq!(channel.client.get_health().voters[5].lagging_slot_count, 1);
    cluster.connect_node(&channel.client, 5);
    wait_until(|| cluster.get_sequence(5, channel.slot) == Some(channel.get_state().sequence))
        .await;
}

#[tokio::test(start_paused = true)]
async fn logged_step_outlasts_a_lost_quorum_while_new_work_is_refused() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let other = TestChannel::open(&cluster, &channel.client).await;
    (0..3).for_each(|voter| cluster.set_hook(voter, |_, _| None));
    let logged = tokio::spawn({
        let channel = channel.clone();
        async move { channel.sign_remote(Vec::new()).await }
    });
    wait_until(|| !channel.client.is_available()).await;
    let (result, duration) = measure(other.submit(vec![Operation::Shutdown], None)).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
    assert_eq!(duration, Duration::ZERO);
    sleep(Duration::from_secs(30)).await;
    assert!(!logged.is_finished());

    for voter in 0..3 {
        cluster.lock_host(voter).hook = None;
        cluster.crash_voter(voter, true);
        cluster.connect_node(&channel.client, voter);
    }
    logged.await.unwrap().unwrap();
    wait_until(|| channel.client.is_available()).await;
    other.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn empty_slot_pool_is_a_retryable_error_while_a_device_is_down() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.crash_voter(4, true);
    for _ in 0..channel.client.get_health().free_slot_count {
        channel.client.reserve_slot().await.unwrap();
    }
    let error = channel.client.reserve_slot().await.unwrap_err();
    assert!(
        error.is_retryable() && error.to_string().contains("device 4"),
        "{error}"
    );
    cluster.connect_node(&channel.client, 4);
    channel.client.reserve_slot().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn run_with_faults_is_deterministic() {
    let run = async || {
        let (cluster, _, channel) = start_with_channel(2).await;
        cluster.lock_host(0).round_trip = Duration::from_millis(300);
        cluster.crash_voter(1, false);
        cluster.connect_node(&channel.client, 1);
        let ((), duration) = measure(channel.run_update()).await;
        let signatures = channel
            .client
            .sign_remote_commitment(channel.slot, crate::channel::derive_peer_nonce(9))
            .await;
        (
            duration,
            signatures.unwrap(),
            channel.client.get_certified(channel.slot),
        )
    };
    assert_eq!(run().await, run().await);
}

#[tokio::test(start_paused = true)]
async fn missing_heartbeats_end_the_quorum_at_once_but_slow_syncs_do_not() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let client = &channel.client;
    let availability = client.subscribe_availability();
    (0..3).for_each(|voter| cluster.lock_host(voter).round_trip = Duration::from_secs(3));
    channel.run_update().await;
    assert!(!availability.has_changed().unwrap());

    let set_silent = |is_silent| {
        for voter in 0..3 {
            let responses = cluster.lock_host(voter).responses.upgrade().unwrap();
            responses.set_silent(is_silent);
        }
    };
    let logged = client.run_while_available(channel.submit(vec![Operation::BeginShutdown], None));
    let partition = async {
        sleep(Duration::from_secs(1)).await;
        set_silent(true);
    };
    let ((result, ()), duration) = measure(futures::future::join(logged, partition)).await;
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
    assert_eq!(duration, Duration::from_secs(1));
    assert_eq!(client.get_health().voters[0].state, VoterState::Silent);

    set_silent(false);
    assert!(client.is_available());
    let state = client.finish_steps(channel.slot).await.unwrap().state;
    assert!(state.get_channel().unwrap().extension.has_sent_shutdown);
}

#[tokio::test(start_paused = true)]
async fn repeated_request_waits_for_a_voter_that_reconnects() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(2)).await;
    cluster.crash_voter(0, true);
    sleep(Duration::from_millis(100)).await;
    let client = &channel.client;
    client.request(0, Request::GetStatus).await.unwrap_err();
    let reconnect = async {
        sleep(Duration::from_secs(2)).await;
        cluster.connect_node(client, 0);
    };
    let (response, ()) = tokio::join!(client.repeat_request(0, Request::GetStatus), reconnect);
    assert!(matches!(response, Ok(Response::Status(_))), "{response:?}");
}
