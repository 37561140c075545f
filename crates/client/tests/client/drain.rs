//! The drain before a rotation, with steps that get no certificate and with sealed voters.

use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::history::HistoryResponse;
use lnquorum_protocol::{Missing, Request, Response};
use tokio::time::timeout;

use crate::channel::start_with_channel;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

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
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.lock_host(6).drops_requests = true;
    channel.client.force_close(channel.slot).await.unwrap();
    channel.client.shut_down().await;
    cluster.lock_host(6).drops_requests = false;
    for voter in 0..7 {
        // These voters have no store, which would answer that request.
        cluster.set_hook(voter, |request, response| {
            Some(match request {
                Request::History(_) => {
                    Response::History(HistoryResponse::Progress(Default::default()))
                }
                _ => response,
            })
        });
    }
    let client = cluster.start_node(&log).await;
    client.drain(VoterSet::EMPTY, DRAIN_TIMEOUT).await.unwrap();
    let seal = cluster.lock_host(6).voter.build_seal(&[]).unwrap();
    assert_eq!(seal.slots[&channel.slot].sign_watermark, Some(0));
}
