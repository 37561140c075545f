//! Preimages that the voters keep outside a channel's sequence.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join;
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClientError};
use lnquorum_protocol::{
    HtlcPreimage, IncomingHtlcId, Missing, PreimageReport, RecordKey, Refusal, Request, Response,
    Update, VoterIndex,
};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{HEIGHT, TestCluster};

pub const PREIMAGE: [u8; 32] = [5; 32];
pub const RECORD: HtlcPreimage = HtlcPreimage {
    htlc_id: Some(0),
    preimage: PREIMAGE,
};
const FALSE_RECORD: HtlcPreimage = HtlcPreimage {
    preimage: [6; 32],
    ..RECORD
};

/// Returns a channel with the irrevocable incoming HTLC 0 on the hash of [`PREIMAGE`].
pub async fn start_with_htlc() -> (TestCluster, TestChannel) {
    let (cluster, _, channel) = start_with_channel(2).await;
    commit_htlc(&channel, 100).await;
    (cluster, channel)
}

async fn hold_htlc(channel: &TestChannel, expiry_blocks: u32) {
    let addition = Update::Add {
        amount_msat: 2_000_000,
        payment_hash: compute_payment_hash(&PREIMAGE),
        cltv_expiry: HEIGHT + expiry_blocks,
        funding: (),
    };
    let hold = channel.build_hold_with(&[], vec![addition]);
    channel.submit(vec![hold], None).await.unwrap();
}

pub async fn commit_htlc(channel: &TestChannel, expiry_blocks: u32) {
    hold_htlc(channel, expiry_blocks).await;
    channel.revoke_local().await.unwrap();
    channel.sign_remote(Vec::new()).await.unwrap();
    channel.store_secret_and_hold().await;
}

async fn read_as_watchtower(cluster: &TestCluster, voter_count: usize) -> BTreeSet<HtlcPreimage> {
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    let recorded = watchtower.list_preimages_from(voter_count).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    recorded.into_values().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn preimage_is_recorded_while_a_close_blocks_a_step() {
    let (cluster, channel) = start_with_htlc().await;
    let revocation = channel.client.prepare_revocation(channel.slot).await;
    let watchtower = cluster.start_watchtower().await;
    watchtower.certify_close(channel.slot, 1).await.unwrap();
    let result = channel.submit(vec![revocation.unwrap()], None).await;
    assert_eq!(result.unwrap_err(), ClientError::Closing);

    let (client, slot) = (&channel.client, channel.slot);
    let result = client.record_preimages(slot, &[FALSE_RECORD]).await;
    assert!(matches!(result, Err(ClientError::Rejected(_))));
    client.record_preimages(slot, &[RECORD]).await.unwrap();
    assert_eq!(read_as_watchtower(&cluster, 5).await, [RECORD].into());
}

#[tokio::test(start_paused = true)]
async fn two_lying_voters_neither_hide_nor_invent_a_preimage() {
    let (cluster, channel) = start_with_htlc().await;
    for voter in [0, 1] {
        cluster.set_hook(voter, |request, response| match request {
            Request::GetPreimages(_) => Some(Response::Preimages(vec![PreimageReport {
                preimages: [(FALSE_RECORD, Some(0))].into(),
                height: Some(u32::MAX),
            }])),
            _ => Some(response),
        });
    }
    // The preimage reaches the least number of honest voters.
    for is_dropping in [true, false] {
        for voter in [2, 3] {
            cluster.lock_host(voter).drops_requests = is_dropping;
        }
        if is_dropping {
            let recording = channel.client.record_preimages(channel.slot, &[RECORD]);
            recording.await.unwrap();
        }
    }
    assert_eq!(read_as_watchtower(&cluster, 5).await, [RECORD].into());
}

#[tokio::test(start_paused = true)]
async fn read_copies_the_preimage_to_a_voter_that_missed_it() {
    let (cluster, channel) = start_with_htlc().await;
    let recording = channel.client.record_preimages(channel.slot, &[RECORD]);
    write_to_voters(&cluster, &[1, 2, 3, 4, 5], recording).await;
    // Voter 0 responds first.
    assert!(read_as_watchtower(&cluster, 1).await.is_empty());
    read_as_watchtower(&cluster, 5).await;
    assert_eq!(read_as_watchtower(&cluster, 1).await, [RECORD].into());
}

/// Restarts each voter once the previous one has caught up. The clock is simulated.
pub async fn restart_voters(cluster: &TestCluster, client: &Client, keeps_disk: bool) {
    for voter in 0..7 {
        cluster.crash_voter(voter, keeps_disk);
        cluster.connect_node(client, voter);
        sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn preimage_survives_rolling_wipes_without_a_reader() {
    let (cluster, channel) = start_with_htlc().await;
    let recording = channel.client.record_preimages(channel.slot, &[RECORD]);
    recording.await.unwrap();
    restart_voters(&cluster, &channel.client, false).await;
    assert_eq!(read_as_watchtower(&cluster, 5).await, [RECORD].into());
}

#[tokio::test(start_paused = true)]
async fn preimage_of_a_fulfillment_that_the_peer_ignores_is_recorded() {
    let (cluster, channel) = start_with_htlc().await;
    let (slot, htlc_id, preimage) = (channel.slot, 0, PREIMAGE);
    (channel.client).record_preimage_if_unsettled(IncomingHtlcId { slot, htlc_id }, preimage);
    let fulfillment = Update::Fulfill { htlc_id, preimage };
    channel.sign_remote(vec![fulfillment]).await.unwrap();
    sleep(Duration::from_secs(12)).await;
    assert_eq!(read_as_watchtower(&cluster, 5).await, [RECORD].into());
}

#[tokio::test(start_paused = true)]
async fn only_a_preimage_without_a_timely_fulfillment_is_recorded() {
    for is_fulfilled in [true, false] {
        let (cluster, channel) = start_with_htlc().await;
        let (slot, htlc_id, preimage) = (channel.slot, 0, PREIMAGE);
        (channel.client).record_preimage_if_unsettled(IncomingHtlcId { slot, htlc_id }, preimage);
        if is_fulfilled {
            let fulfillment = Update::Fulfill { htlc_id, preimage };
            channel.sign_remote(vec![fulfillment]).await.unwrap();
        }
        sleep(Duration::from_secs(2)).await;
        let recorded = read_as_watchtower(&cluster, 5).await;
        assert_eq!(recorded.is_empty(), is_fulfilled);
    }
}

#[tokio::test(start_paused = true)]
async fn preimage_of_format_3_selects_every_htlc_with_its_hash() {
    let (cluster, channel) = start_with_htlc().await;
    let key = borsh::to_vec(&RecordKey::Preimages(channel.slot)).unwrap();
    let (version, tag) = (3u8, 7u8);
    let value = borsh::to_vec(&(version, tag, channel.slot, vec![PREIMAGE])).unwrap();
    cluster.lock_host(0).disk.insert(key, value);
    cluster.crash_voter(0, true);
    cluster.connect_node(&channel.client, 0);
    sleep(Duration::from_secs(1)).await;
    let expected = HtlcPreimage {
        htlc_id: None,
        ..RECORD
    };
    assert_eq!(read_as_watchtower(&cluster, 1).await, [expected].into());
}

/// Runs `write` for 100 ms of simulated time, during which only `voters` get its requests.
pub async fn write_to_voters(cluster: &TestCluster, voters: &[VoterIndex], write: impl Future) {
    (0..7).for_each(|voter| cluster.lock_host(voter).drops_requests = !voters.contains(&voter));
    join(
        timeout(Duration::from_millis(50), write),
        sleep(Duration::from_millis(100)),
    )
    .await
    .0
    .ok();
    (0..7).for_each(|voter| cluster.lock_host(voter).drops_requests = false);
}

#[tokio::test(start_paused = true)]
async fn payment_part_needs_an_unspent_funding_output_at_the_height_of_k_voters() {
    let (cluster, channel) = start_with_htlc().await;
    let incoming_htlc_id = IncomingHtlcId {
        slot: channel.slot,
        htlc_id: 0,
    };
    // The view has no spend of the funding output either.
    cluster.ledger.outputs.lock().clear();
    let not_yet = Refusal::from(Missing::Ledger).to_string();
    for (voter_count, lag_blocks, expected_text) in [
        (2, 90, "funding_confirmed"),
        (3, 1, &not_yet[..]),
        (3, 90, "expiry_margin"),
    ] {
        for voter in 0..voter_count {
            cluster.set_hook(voter, move |_, mut response| {
                if let Response::Status(status) = &mut response {
                    status.ledger_height = Some(HEIGHT + lag_blocks);
                }
                Some(response)
            });
        }
        sleep(Duration::from_secs(1)).await;
        let error = channel
            .client
            .accept_payment_part(incoming_htlc_id)
            .unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn revocable_htlc_is_no_payment_part() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    hold_htlc(&channel, 100).await;
    let incoming_htlc_id = IncomingHtlcId {
        slot: channel.slot,
        htlc_id: 0,
    };
    let error = channel
        .client
        .accept_payment_part(incoming_htlc_id)
        .unwrap_err();
    assert!(error.to_string().contains("revocable id 0"), "{error}");
}
