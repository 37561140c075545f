//! Preimages that the voters keep outside a channel's sequence.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClientError};
use lnquorum_protocol::{
    HtlcPreimage, Missing, PreimageReport, Receipt, RecordKey, Refusal, Request, Response, Source,
    Update, VoterIndex,
};
use tokio::time::{sleep, timeout};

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
    commit_htlc(&channel).await;
    (cluster, channel)
}

async fn hold_htlc(channel: &TestChannel) {
    let addition = Update::Add {
        amount_msat: 2_000_000,
        payment_hash: compute_payment_hash(&PREIMAGE),
        cltv_expiry: HEIGHT + 100,
        funding: (),
    };
    let hold = channel.build_hold_with(&[], vec![addition]);
    channel.submit(vec![hold], None).await.unwrap();
}

async fn commit_htlc(channel: &TestChannel) {
    hold_htlc(channel).await;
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
                preimages: vec![FALSE_RECORD],
                cancelled_htlc_ids: vec![0; 3],
                timeout_heights: [(0, 0)].into(),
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

/// Returns the node's client and the unrecorded receipt of a payment on two channels.
async fn start_with_two_parts() -> (TestCluster, Client, Arc<Receipt>) {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let receipt = Receipt {
        preimage: PREIMAGE,
        sources: [first.slot, second.slot]
            .map(|slot| Source { slot, htlc_id: 0 })
            .into(),
    };
    (cluster, first.client, Arc::new(receipt))
}

/// Returns the number of slots for which a watchtower that reads all voters finds a preimage.
async fn count_released_slots(cluster: &TestCluster) -> usize {
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    watchtower.list_preimages_from(7).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn preimage_of_one_part_on_one_voter_releases_all_parts_until_the_receipt_is_cancelled() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client.record_receipt(&receipt, Some(HEIGHT + 1)).await).unwrap();
    assert_eq!(count_released_slots(&cluster).await, 0);
    let slot = receipt.sources[0].slot;
    let request = Request::RecordPreimages {
        slot,
        sequence: 0,
        preimages: vec![RECORD],
    };
    assert_eq!(cluster.call_voter(0, request), Response::Recorded);
    assert_eq!(count_released_slots(&cluster).await, 2);

    cluster.lock_host(0).drops_requests = true;
    client.record_receipt(&receipt, None).await.unwrap();
    cluster.lock_host(0).drops_requests = false;
    assert_eq!(count_released_slots(&cluster).await, 0);
    assert_eq!(client.read_receipts(slot).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn release_at_the_timeout_height_is_ignored() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    for (timeout_height, slot_count) in [(HEIGHT, 0), (HEIGHT + 1, 2)] {
        (client.record_receipt(&receipt, Some(timeout_height)).await).unwrap();
        client
            .release_receipt(&receipt, timeout_height)
            .await
            .unwrap();
        assert_eq!(
            client.is_receipt_released(&receipt).await,
            Ok(slot_count > 0)
        );
        assert_eq!(count_released_slots(&cluster).await, slot_count);
    }
}

/// Runs `write` for 100 ms of simulated time, during which only `voters` get its requests.
async fn write_to_voters(cluster: &TestCluster, voters: &[VoterIndex], write: impl Future) {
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
async fn release_of_a_timed_out_receipt_needs_k_records() {
    for (receipt_voters, release_voters, slot_count) in [
        (&[0, 3, 4, 5, 6][..], &[0][..], 0),
        (&[0, 1, 2, 3, 4], &[0, 1], 0),
        (&[0, 1, 2, 3, 4, 5, 6], &[4, 5, 6], 2),
    ] {
        let (cluster, client, receipt) = start_with_two_parts().await;
        write_to_voters(
            &cluster,
            release_voters,
            client.release_receipt(&receipt, HEIGHT + 1),
        )
        .await;
        // The ledger's height is constant, so the timeout height is lowered to it.
        write_to_voters(
            &cluster,
            receipt_voters,
            client.record_receipt(&receipt, Some(HEIGHT)),
        )
        .await;
        for source in &receipt.sources {
            // Voters without the receipt accept this delayed copy.
            client
                .record_preimages(source.slot, &[RECORD])
                .await
                .unwrap();
        }
        let is_released = client.is_receipt_released(&receipt).await;
        assert_eq!(is_released, Ok(slot_count > 0), "{release_voters:?}");
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_released_slots(&cluster).await, slot_count);
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_uses_a_timed_out_release_that_k_voters_may_have() {
    for (responding_count, slot_count) in [(3, 2), (5, 2), (6, 0), (7, 0)] {
        let (cluster, client, receipt) = start_with_two_parts().await;
        write_to_voters(&cluster, &[0], client.release_receipt(&receipt, HEIGHT + 1)).await;
        client.record_receipt(&receipt, Some(HEIGHT)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        (responding_count..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
        let recorded = client.list_recovery_preimages(3).await.unwrap();
        assert_eq!(recorded.len(), slot_count, "{responding_count} voters");
    }
}

#[tokio::test(start_paused = true)]
async fn receipt_is_found_although_two_voters_missed_it_and_two_omit_it() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client.record_receipt(&receipt, Some(HEIGHT + 1)).await).unwrap();
    for voter in 0..6 {
        cluster.set_hook(voter, move |request, response| match request {
            Request::GetReceipts(_) => (voter < 4).then(|| Response::Receipts([].into())),
            _ => Some(response),
        });
    }
    let receipts = client.read_receipts(receipt.sources[0].slot).await;
    assert_eq!(receipts.unwrap(), [receipt]);
}

/// An open limit: a receipt has the preimage, which a lying voter can give to the payer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "voter 0 has the unreleased preimage")]
async fn no_single_voter_learns_an_unreleased_preimage() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client.record_receipt(&receipt, Some(HEIGHT + 1)).await).unwrap();
    sleep(Duration::from_secs(1)).await;
    let has_preimage = (cluster.lock_host(0).disk.values())
        .any(|value| value.windows(32).any(|window| window == PREIMAGE));
    assert!(!has_preimage, "voter 0 has the unreleased preimage");
}

/// An open limit: a watchtower reads a minority's record between the node's read and its cancellation.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a watchtower has the preimage of a cancelled receipt")]
async fn receipt_is_not_cancelled_after_a_watchtower_has_read_its_preimage() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client.record_receipt(&receipt, Some(HEIGHT + 1)).await).unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.is_receipt_released(&receipt).await, Ok(false));
    write_to_voters(&cluster, &[0], client.release_receipt(&receipt, HEIGHT + 1)).await;
    let slot_count = count_released_slots(&cluster).await;
    let is_cancelled = client.record_receipt(&receipt, None).await.is_ok();
    assert!(
        slot_count == 0 || !is_cancelled,
        "a watchtower has the preimage of a cancelled receipt"
    );
}

#[tokio::test(start_paused = true)]
async fn receipt_survives_restarts_and_two_lying_voters_cannot_forge_one() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client.record_receipt(&receipt, Some(HEIGHT + 1)).await).unwrap();
    for voter in 0..7 {
        // The previous voter catches up. The clock is simulated.
        sleep(Duration::from_secs(1)).await;
        cluster.crash_voter(voter, true);
        cluster.connect_node(&client, voter);
    }
    for voter in [0, 1] {
        let forged = Arc::new(Receipt {
            preimage: PREIMAGE,
            sources: receipt.sources[..1].into(),
        });
        cluster.set_hook(voter, move |request, response| match request {
            Request::GetReceipts(_) => Some(Response::Receipts([forged.clone()].into())),
            _ => Some(response),
        });
    }
    let receipts = client.read_receipts(receipt.sources[0].slot).await;
    assert_eq!(receipts.unwrap(), [receipt]);
}

#[tokio::test(start_paused = true)]
async fn payment_part_needs_an_unspent_funding_output_at_the_height_of_k_voters() {
    let (cluster, channel) = start_with_htlc().await;
    let source = Source {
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
        let error = channel.client.accept_payment_part(source).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn revocable_htlc_is_no_payment_part() {
    let (_cluster, _, channel) = start_with_channel(2).await;
    hold_htlc(&channel).await;
    let source = Source {
        slot: channel.slot,
        htlc_id: 0,
    };
    let error = channel.client.accept_payment_part(source).unwrap_err();
    assert!(error.to_string().contains("revocable id 0"), "{error}");
}
