//! Preimages that the voters keep outside a channel's sequence.

use std::collections::BTreeSet;
use std::time::Duration;

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::ClientError;
use lnquorum_protocol::{HtlcPreimage, RecordKey, Request, Response, Source, Update};
use tokio::time::sleep;

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{HEIGHT, TestCluster};

const PREIMAGE: [u8; 32] = [5; 32];
const RECORD: HtlcPreimage = HtlcPreimage {
    htlc_id: Some(0),
    preimage: PREIMAGE,
};
const FALSE_RECORD: HtlcPreimage = HtlcPreimage {
    preimage: [6; 32],
    ..RECORD
};

/// Returns a channel with the irrevocable incoming HTLC 0 on the hash of [`PREIMAGE`].
async fn start_with_htlc() -> (TestCluster, TestChannel) {
    let (cluster, _, channel) = start_with_channel(2).await;
    let addition = Update::Add {
        amount_msat: 2_000_000,
        payment_hash: compute_payment_hash(&PREIMAGE),
        cltv_expiry: HEIGHT + 100,
        funding: (),
    };
    let hold = channel.build_hold_with(&[], vec![addition]);
    channel.submit(vec![hold], None).await.unwrap();
    channel.revoke_local().await.unwrap();
    channel.sign_remote(Vec::new()).await.unwrap();
    channel.store_secret_and_hold().await;
    (cluster, channel)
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
            Request::GetPreimages(_) => Some(Response::Preimages(vec![vec![FALSE_RECORD]])),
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
async fn read_restores_the_preimage_on_a_voter_that_lost_its_disk() {
    let (cluster, channel) = start_with_htlc().await;
    let recording = channel.client.record_preimages(channel.slot, &[RECORD]);
    recording.await.unwrap();
    cluster.crash_voter(0, false);
    cluster.connect_node(&channel.client, 0);
    // Voter 0 responds first, once it has caught up. The clock is simulated.
    sleep(Duration::from_secs(1)).await;
    assert!(read_as_watchtower(&cluster, 1).await.is_empty());
    read_as_watchtower(&cluster, 5).await;
    assert_eq!(read_as_watchtower(&cluster, 1).await, [RECORD].into());
}

#[tokio::test(start_paused = true)]
async fn only_a_preimage_without_a_timely_fulfillment_is_recorded() {
    for is_fulfilled in [true, false] {
        let (cluster, channel) = start_with_htlc().await;
        let (slot, htlc_id, preimage) = (channel.slot, 0, PREIMAGE);
        (channel.client).record_preimage_if_unsettled(Source { slot, htlc_id }, preimage);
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
