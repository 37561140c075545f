//! Links on which one state takes longer than the request timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lnquorum_protocol::{Request, Response};
use tokio::time::{sleep, timeout};

use crate::channel::start_with_channel;
use crate::cluster::{TestCluster, measure};

const TRANSFER_TIME_S: u64 = 25;

fn slow_down_all_links(cluster: &TestCluster) {
    (0..7).for_each(|voter| cluster.lock_host(voter).transfer_time_s = TRANSFER_TIME_S);
}

#[tokio::test(start_paused = true)]
async fn watchtower_reads_reports_and_records_on_slow_links() {
    let (cluster, _, channel) = start_with_channel(2).await;
    slow_down_all_links(&cluster);
    let watchtower = cluster.start_watchtower().await;
    let (records, duration) = measure(watchtower.list_records()).await;
    assert_eq!(records.unwrap().last().unwrap().slot, channel.slot);
    assert_eq!(duration.as_secs(), TRANSFER_TIME_S);
    let (record, duration) = measure(watchtower.read_record(channel.slot)).await;
    assert!(record.unwrap().certified.is_some());
    assert_eq!(duration.as_secs(), TRANSFER_TIME_S);
}

#[tokio::test(start_paused = true)]
async fn continuous_slow_reports_leave_time_for_other_requests() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    slow_down_all_links(&cluster);
    // As under load, every page has a state.
    for voter in 0..7 {
        let (identity, shared) = (cluster.get_identity(voter), cluster.cluster.clone());
        let record = cluster.read_record(voter, channel.slot);
        cluster.set_hook(voter, move |_, mut response| {
            if let Response::Report(report) = &mut response {
                let report = Arc::make_mut(report);
                report.statement.slots = vec![record.clone()];
                report.vote.attestation =
                    identity.attest(&shared.hash_statement(&report.statement));
            }
            Some(response)
        });
    }
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    let send_requests = async {
        for _ in 0..10 {
            sleep(Duration::from_secs(1)).await;
            watchtower.request(0, Request::GetStatus).await.unwrap();
        }
    };
    let (records, ()) = tokio::join!(watchtower.list_records(), send_requests);
    assert_eq!(records.unwrap().last().unwrap().slot, channel.slot);
}

#[tokio::test(start_paused = true)]
async fn node_with_an_empty_log_starts_on_slow_links() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    channel.client.shut_down().await;
    slow_down_all_links(&cluster);
    let standby = cluster.start_node(&Arc::default()).await;
    assert_eq!(standby.get_state(channel.slot), Some(channel.get_state()));
}

#[tokio::test(start_paused = true)]
async fn three_devices_report_and_adopt_although_one_link_is_slow() {
    let (cluster, _, channel) = start_with_channel(2).await;
    (3..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    cluster.lock_host(2).transfer_time_s = TRANSFER_TIME_S;
    let client = cluster.start_watchtower().await;
    let record = client.list_records_from(3).await.unwrap().pop().unwrap();
    assert_eq!(record.slot, channel.slot);
    let response = client.request(2, Request::Adopt(record.certified.unwrap()));
    assert_eq!(response.await.unwrap(), Response::Recorded);
}

#[tokio::test(start_paused = true)]
async fn endless_frames_of_two_voters_delay_no_quorum_and_no_error_without_limit() {
    let (cluster, _, channel) = start_with_channel(2).await;
    (5..7).for_each(|voter| cluster.lock_host(voter).transfer_time_s = u64::MAX);
    let watchtower = cluster.start_watchtower().await;
    let read_all = async {
        watchtower.list_records().await.unwrap();
        watchtower.read_record(channel.slot).await.unwrap();
    };
    assert!(measure(read_all).await.1 < Duration::from_secs(1));
    for (silent_count, expected_duration_s) in [(1, 120), (3, 10)] {
        (0..silent_count).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
        let (result, duration) = measure(watchtower.read_record(channel.slot)).await;
        assert!(result.is_err());
        assert_eq!(duration.as_secs(), expected_duration_s);
    }
}

#[tokio::test(start_paused = true)]
async fn lagging_voter_on_a_slow_link_receives_a_state_once() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    drop(channel.client.connect_voter(5));
    channel.run_update().await;
    // The supervisor of the old connection ends at its next status poll.
    sleep(Duration::from_secs(1)).await;
    cluster.lock_host(5).transfer_time_s = TRANSFER_TIME_S;
    let state_count = Arc::new(AtomicUsize::new(0));
    let counter = state_count.clone();
    cluster.set_hook(5, move |request, response| {
        counter.fetch_add(
            matches!(request, Request::Adopt(_)).into(),
            Ordering::Relaxed,
        );
        Some(response)
    });
    cluster.connect_node(&channel.client, 5);
    sleep(Duration::from_secs(4 * TRANSFER_TIME_S)).await;
    assert_eq!(
        cluster.get_sequence(5, channel.slot),
        Some(channel.get_state().sequence)
    );
    assert_eq!(state_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn expired_request_leaves_the_queue_of_a_link_that_is_not_read() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    let mut link = channel.client.connect_voter(4);
    let request = Request::GetRecord(channel.slot);
    channel.client.request(4, request).await.unwrap_err();
    let batch = timeout(Duration::from_secs(1), link.requests.receive_batch()).await;
    for (id, request) in batch.unwrap().unwrap() {
        assert!(
            !matches!(request, Request::GetRecord(_)),
            "request {id} has expired"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn device_feerate_omits_a_silent_device() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for device in 0..5 {
        cluster.set_hook(device, move |_, mut response| {
            if let Response::Status(status) = &mut response {
                status.feerate_sat_per_kwu = 1000 * (u64::from(device) + 1);
            }
            Some(response)
        });
    }
    let get_feerate = || (channel.client.get_device_feerate().unwrap()).to_sat_per_kwu();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(get_feerate(), 3000);
    cluster.lock_host(4).drops_requests = true;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(get_feerate(), 2000);
}
