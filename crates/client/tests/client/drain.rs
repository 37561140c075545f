//! The drain before a rotation, with steps that get no certificate and with sealed voters.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::history::HistoryResponse;
use lnquorum_protocol::{Missing, Request, Response};
use tokio::time::{sleep, timeout};

use crate::channel::start_with_channel;
use crate::cluster::{TestCluster, wait_until};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers the request for the history's progress, which needs a store that these voters lack.
fn mock_history_progress(cluster: &TestCluster) {
    for voter in 0..cluster.cluster.voters().len() as u8 {
        cluster.set_hook(voter, |request, response| {
            Some(match request {
                Request::History(_) => {
                    Response::History(HistoryResponse::Progress(Default::default()))
                }
                _ => response,
            })
        });
    }
}

#[tokio::test(start_paused = true)]
async fn drain_times_out_and_names_the_slot_of_an_unfinished_step() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel.run_update().await;
    for voter in 0..7 {
        cluster.set_hook(voter, |request, response| {
            let refusal = Missing::Ledger.into();
            Some(match request {
                Request::Propose { .. } => Response::Refused(refusal),
                _ => response,
            })
        });
    }
    let submission = channel.submit(vec![channel.build_hold()], None);
    assert!(timeout(Duration::from_secs(1), submission).await.is_err());
    // Time is simulated.
    let drain = channel.client.drain(VoterSet::EMPTY, DRAIN_TIMEOUT);
    let error = timeout(2 * DRAIN_TIMEOUT, drain)
        .await
        .unwrap()
        .unwrap_err();
    let expected_text = format!("first slot {}", channel.slot);
    assert!(error.to_string().contains(&expected_text), "{error}");
}

#[tokio::test(start_paused = true)]
async fn drain_names_a_sealed_voter() {
    let (cluster, log, channel) = start_with_channel(2).await;
    channel.client.shut_down().await;
    cluster.lock_host(3).voter.stop_voting();
    let client = cluster.start_node(&log).await;
    let error = client
        .drain(VoterSet::EMPTY, DRAIN_TIMEOUT)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("voter 3 is sealed"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn drain_gives_a_force_close_to_the_voter_that_has_missed_it() {
    let (cluster, log, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    cluster.lock_host(6).drops_requests = true;
    channel.client.force_close(channel.slot).await.unwrap();
    channel.client.shut_down().await;
    cluster.lock_host(6).drops_requests = false;
    mock_history_progress(&cluster);
    let client = cluster.start_node(&log).await;
    client.drain(VoterSet::EMPTY, DRAIN_TIMEOUT).await.unwrap();
    let seal = cluster.lock_host(6).voter.build_seal(&[]).unwrap();
    assert_eq!(seal.slots[&channel.slot].sign_watermark, Some(0));
}

#[tokio::test(start_paused = true)]
async fn drain_without_an_update_quorum_ignores_a_reported_step_that_is_certified() {
    let (cluster, log, channel) = start_with_channel(0).await;
    channel.run_update().await;
    sleep(Duration::from_secs(1)).await;
    // Voter 3 votes, and misses the certificate.
    cluster.lock_host(0).round_trip = Duration::from_millis(100);
    let (result, ()) = tokio::join!(channel.submit(vec![channel.build_hold()], None), async {
        wait_until(|| !cluster.read_record(3, channel.slot).pending.is_empty()).await;
        cluster.lock_host(3).drops_requests = true;
    });
    let sequence = result.unwrap().state.sequence;
    sleep(Duration::from_secs(1)).await;
    channel.client.shut_down().await;
    cluster.lock_host(3).drops_requests = false;
    assert_eq!(cluster.get_sequence(3, channel.slot), Some(sequence - 1));

    cluster.lock_host(4).drops_requests = true;
    mock_history_progress(&cluster);
    let options = cluster.build_options(&cluster.node_key, Some(log));
    let client = cluster.start_client(options).await;
    let replaced = VoterSet::from_iter([4]);
    client.drain(replaced, DRAIN_TIMEOUT).await.unwrap();
    assert_eq!(cluster.get_sequence(3, channel.slot), Some(sequence));
}

#[tokio::test(start_paused = true)]
async fn drain_finishes_an_unlogged_step_that_only_the_slowest_voters_have() {
    let (cluster, log, channel) = start_with_channel(2).await;
    channel.run_update().await;
    sleep(Duration::from_secs(2)).await;
    let (log, sequence) = (Arc::new(log.take_snapshot()), channel.get_state().sequence);
    (0..5).for_each(|voter| cluster.lock_host(voter).drops_proposals = true);
    let submission = channel.submit(vec![channel.build_hold()], None);
    assert!(timeout(Duration::from_secs(1), submission).await.is_err());
    channel.client.shut_down().await;
    (0..5).for_each(|voter| cluster.lock_host(voter).drops_proposals = false);
    for voter in 5..7 {
        assert_eq!(cluster.read_record(voter, channel.slot).pending.len(), 1);
        cluster.lock_host(voter).round_trip = Duration::from_millis(100);
    }

    mock_history_progress(&cluster);
    let client = cluster.start_node(&log).await;
    let replaced = VoterSet::from_iter([4]);
    client.drain(replaced, DRAIN_TIMEOUT).await.unwrap();
    for voter in 5..7 {
        let seal = cluster.lock_host(voter).voter.build_seal(&[]).unwrap();
        assert!(!seal.slots[&channel.slot].has_pending_step);
        assert_eq!(
            cluster.get_sequence(voter, channel.slot),
            Some(sequence + 1)
        );
    }
}
