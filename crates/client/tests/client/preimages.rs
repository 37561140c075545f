//! Preimages that the voters keep outside a channel's sequence.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join;
use lnquorum_channel::{Claim, Side, compute_payment_hash};
use lnquorum_client::{Client, ClientError, PartDecision, ReceiptStatus};
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose, SpendRequest,
};
use lnquorum_protocol::{
    HtlcPreimage, Missing, PreimageReport, Receipt, ReceiptStage, RecordKey, Refusal, Request,
    Response, Source, Update, VoterIndex,
};
use tokio::time::{sleep, timeout};

use crate::amendments::replace_node_key;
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
                preimages: [(FALSE_RECORD, Some(0))].into(),
                receipt_expiries: [(0, 0)].into(),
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
async fn restart_voters(cluster: &TestCluster, client: &Client, keeps_disk: bool) {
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
    (channel.client).record_preimage_if_unsettled(Source { slot, htlc_id }, preimage);
    let fulfillment = Update::Fulfill { htlc_id, preimage };
    channel.sign_remote(vec![fulfillment]).await.unwrap();
    sleep(Duration::from_secs(12)).await;
    assert_eq!(read_as_watchtower(&cluster, 5).await, [RECORD].into());
}

/// The process ends right after the signature, before the timeout of its first attempt to record.
#[tokio::test(start_paused = true)]
async fn claim_is_signed_only_after_the_preimage_of_its_sibling_was_sent() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    let (slot, preimage) = (receipt.sources[0].slot, PREIMAGE);
    for &source in &receipt.sources {
        client.record_preimage_if_unsettled(source, preimage);
    }
    let state = client.get_state(slot).unwrap();
    let claims = ChannelClaims {
        slot,
        key: CommitmentKey::Point(state.get_channel().unwrap().remote_points[0]),
        inputs: vec![ClaimInput {
            outpoint: bitcoin::OutPoint::null(),
            value_sat: 2_000,
            claim: Claim::RemoteHtlcPreimage { preimage },
        }],
        extra_change_sat: Vec::new(),
    };
    let request = SpendRequest {
        purpose: Purpose::Claims(Box::new(claims)),
        wallet_inputs: Vec::new(),
        fee_sat: 150,
        account: Account::Wallet,
    };
    client.sign_spend(request).await.unwrap();
    client.shut_down().await;
    assert_eq!(count_released_slots(&cluster).await, 2);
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
async fn start_with_two_parts() -> (TestCluster, Client, Receipt) {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let receipt = Receipt {
        preimage: PREIMAGE,
        sources: [first.slot, second.slot]
            .map(|slot| Source { slot, htlc_id: 0 })
            .into(),
    };
    (cluster, first.client, receipt)
}

/// Returns the number of slots for which a watchtower that reads all voters finds a preimage.
async fn count_released_slots(cluster: &TestCluster) -> usize {
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    watchtower.list_preimages_from(7).await.unwrap().len()
}

/// The blocks from [`HEIGHT`] to the `due_height`, `timeout_height` and `failure_height` of a receipt.
const DEADLINE_BLOCKS: [u32; 3] = [83, 92, 96];

async fn mine_until(cluster: &TestCluster, mined_count: u32) {
    *cluster.ledger.mined_count.lock() = mined_count;
    sleep(Duration::from_secs(1)).await;
}

async fn start_with_released_receipt() -> (TestCluster, Client, Receipt) {
    let (cluster, client, receipt) = start_with_two_parts().await;
    for stage in [ReceiptStage::Accepted, ReceiptStage::Released] {
        client.record_receipt(&receipt, stage).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    (cluster, client, receipt)
}

fn count_disks_with_preimage(cluster: &TestCluster) -> usize {
    let has_preimage = |&voter: &VoterIndex| {
        (cluster.lock_host(voter).disk.values())
            .any(|value| value.windows(32).any(|window| window == PREIMAGE))
    };
    (0..7).filter(has_preimage).count()
}

/// Gives the preimage to `voters`, for the first source of `receipt` only.
fn record_first_part(cluster: &TestCluster, receipt: &Receipt, voters: &[VoterIndex]) {
    for &voter in voters {
        let request = Request::RecordPreimages {
            slot: receipt.sources[0].slot,
            sequence: 0,
            preimages: vec![RECORD],
        };
        assert_eq!(cluster.call_voter(voter, request), Response::Recorded);
    }
}

#[tokio::test(start_paused = true)]
async fn reader_completes_a_disclosure_that_reached_one_voter_for_one_part() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    record_first_part(&cluster, &receipt, &[0]);
    assert_eq!(count_released_slots(&cluster).await, 2);
    // The node can no longer fail a part, also without that voter and after the timeout.
    cluster.lock_host(0).drops_requests = true;
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    assert_eq!(client.is_receipt_disclosed(&receipt).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn watchtower_discloses_a_released_receipt_only_between_its_due_height_and_its_timeout() {
    let [due_blocks, timeout_blocks, _] = DEADLINE_BLOCKS;
    for (mined_count, slot_count) in [
        (due_blocks - 1, 0),
        (due_blocks, 2),
        (timeout_blocks - 1, 2),
        (timeout_blocks, 0),
    ] {
        let (cluster, _client, _) = start_with_released_receipt().await;
        mine_until(&cluster, mined_count).await;
        assert_eq!(count_released_slots(&cluster).await, slot_count);
        let disk_count = count_disks_with_preimage(&cluster);
        assert!(if slot_count == 0 {
            disk_count == 0
        } else {
            disk_count >= 5
        });
    }
}

#[tokio::test(start_paused = true)]
async fn reader_does_not_disclose_a_timed_out_receipt_to_voters_with_lagging_views() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    for voter in 0..7 {
        cluster.set_hook(voter, |_, mut response| {
            if let Response::Preimages(reports) = &mut response {
                for report in reports {
                    report.height = Some(HEIGHT + DEADLINE_BLOCKS[0]);
                }
            }
            Some(response)
        });
    }
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    assert_eq!(client.is_receipt_disclosed(&receipt).await, Ok(false));
    assert_eq!(count_released_slots(&cluster).await, 0);
    assert_eq!(count_disks_with_preimage(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn disclosure_is_undetermined_while_silent_voters_could_complete_it() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    record_first_part(&cluster, &receipt, &[0, 1, 2]);
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    cluster.lock_host(0).drops_requests = true;
    let result = client.is_receipt_disclosed(&receipt).await;
    assert!(result.unwrap_err().is_retryable());
    cluster.lock_host(0).drops_requests = false;
    assert_eq!(client.is_receipt_disclosed(&receipt).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn disclosed_stage_at_one_voter_proves_the_disclosure_to_a_watchtower() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    record_first_part(&cluster, &receipt, &[0]);
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
    let write = client.record_receipt(&receipt, ReceiptStage::Disclosed);
    write_to_voters(&cluster, &[0], write).await;
    assert_eq!(count_released_slots(&cluster).await, 2);
}

/// A node that cannot decrypt a receipt marks each of its parts separately.
#[tokio::test(start_paused = true)]
async fn disclosed_stage_of_one_part_proves_the_disclosure_to_a_recovery() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    record_first_part(&cluster, &receipt, &[0]);
    let sources = vec![receipt.sources[1]];
    let part = Receipt { sources, ..receipt };
    let write = client.record_receipt(&part, ReceiptStage::Disclosed);
    write_to_voters(&cluster, &[0], write).await;
    let listing = client.list_recovery_preimages(7).await.unwrap();
    assert_eq!(
        Vec::from_iter(listing.heights.into_keys()),
        [part.sources[0].slot]
    );
}

#[tokio::test(start_paused = true)]
async fn node_stops_disclosing_a_receipt_before_it_may_fail_the_parts() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    let [_, timeout_blocks, failure_blocks] = DEADLINE_BLOCKS;
    for (mined_count, status) in [
        (timeout_blocks, ReceiptStatus::Undetermined),
        (failure_blocks, ReceiptStatus::Unclaimable),
    ] {
        mine_until(&cluster, mined_count).await;
        assert_eq!(client.get_receipt_status(&receipt), status);
        assert_eq!(client.disclose_receipt(&receipt).await, Ok(false));
        assert_eq!(client.is_receipt_disclosed(&receipt).await, Ok(false));
    }
    assert_eq!(count_disks_with_preimage(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn disclosure_that_is_delayed_until_the_failure_height_does_not_count() {
    let (cluster, client, receipt) = start_with_released_receipt().await;
    let mining = mine_until(&cluster, DEADLINE_BLOCKS[2]);
    assert_eq!(
        join(client.disclose_receipt(&receipt), mining).await.0,
        Ok(false)
    );
    assert_eq!(count_disks_with_preimage(&cluster), 7);
    assert_eq!(client.is_receipt_disclosed(&receipt).await, Ok(false));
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
async fn preimage_of_a_timed_out_receipt_needs_k_timely_records() {
    for (timely_voters, slot_count) in [(&[0][..], 0), (&[0, 1], 0), (&[4, 5, 6], 2)] {
        let (cluster, client, receipt) = start_with_two_parts().await;
        let release = client.record_receipt(&receipt, ReceiptStage::Released);
        write_to_voters(&cluster, &[0, 3, 4, 5, 6], release).await;
        write_to_voters(&cluster, timely_voters, client.disclose_receipt(&receipt)).await;
        mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
        // The delayed requests arrive.
        client.record_receipt_preimage(&receipt).await.unwrap();
        restart_voters(&cluster, &client, true).await;
        let is_disclosed = client.is_receipt_disclosed(&receipt).await;
        assert_eq!(is_disclosed, Ok(slot_count > 0), "{timely_voters:?}");
        assert_eq!(count_released_slots(&cluster).await, slot_count);
    }
}

#[tokio::test(start_paused = true)]
async fn fulfilled_part_proves_the_disclosure_of_a_timed_out_receipt() {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let (htlc_id, preimage) = (0, PREIMAGE);
    let sources = [first.slot, second.slot]
        .map(|slot| Source { slot, htlc_id })
        .into();
    let receipt = Receipt { preimage, sources };
    (first
        .client
        .record_receipt(&receipt, ReceiptStage::Released)
        .await)
        .unwrap();
    record_first_part(&cluster, &receipt, &[0]);
    first
        .sign_remote(vec![Update::Fulfill { htlc_id, preimage }])
        .await
        .unwrap();
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    assert_eq!(count_released_slots(&cluster).await, 2);
}

#[tokio::test(start_paused = true)]
async fn reader_does_not_complete_a_disclosure_after_a_part_has_failed() {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let (htlc_id, preimage) = (0, PREIMAGE);
    let sources = Vec::from([first.slot, second.slot].map(|slot| Source { slot, htlc_id }));
    let receipt = Receipt { preimage, sources };
    let release = first
        .client
        .record_receipt(&receipt, ReceiptStage::Released);
    release.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    record_first_part(&cluster, &receipt, &[0]);
    (second.sign_remote(vec![Update::Fail { htlc_id }]).await).unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
    assert_eq!(count_disks_with_preimage(&cluster), 1);
}

/// Returns the second part's channel, and a released receipt whose preimage `voters` have.
async fn start_with_recorded_receipt(voters: &[VoterIndex]) -> (TestCluster, TestChannel, Receipt) {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let (htlc_id, preimage) = (0, PREIMAGE);
    let sources = Vec::from([first.slot, second.slot].map(|slot| Source { slot, htlc_id }));
    let receipt = Receipt { preimage, sources };
    let release = (first.client).record_receipt(&receipt, ReceiptStage::Released);
    release.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    record_first_part(&cluster, &receipt, voters);
    (cluster, second, receipt)
}

#[tokio::test(start_paused = true)]
async fn complete_record_is_withheld_after_a_part_has_failed() {
    let (cluster, second, receipt) = start_with_recorded_receipt(&[0, 1, 2]).await;
    let failure = Update::Fail { htlc_id: 0 };
    second.sign_remote(vec![failure]).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
    let listing = second.client.list_recovery_preimages(7).await.unwrap();
    assert!(listing.heights.is_empty());
    assert_eq!(
        second.client.read_disclosure(&receipt).await,
        Ok(Some(false))
    );
}

/// The voters drop the receipt of a finished part, but still report its preimage.
#[tokio::test(start_paused = true)]
async fn record_of_a_part_that_fails_during_the_read_is_no_disclosure() {
    let (cluster, second, receipt) = start_with_recorded_receipt(&[0]).await;
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    let is_finished = Arc::new(AtomicBool::new(false));
    for voter in 0..7 {
        let is_finished = is_finished.clone();
        cluster.set_hook(voter, move |request, response| match request {
            Request::GetPreimages(_) if !is_finished.load(Ordering::SeqCst) => {
                Some(Response::Recorded)
            }
            _ => Some(response),
        });
    }
    let finish_part = async {
        second.revoke_local().await.unwrap();
        let failure = Update::Fail { htlc_id: 0 };
        second.sign_remote(vec![failure]).await.unwrap();
        second.store_secret_and_hold().await;
        second.revoke_local().await.unwrap();
        sleep(Duration::from_millis(500)).await;
        is_finished.store(true, Ordering::SeqCst);
    };
    let (disclosure, ()) = join(second.client.read_disclosure(&receipt), finish_part).await;
    assert_eq!(disclosure, Ok(Some(false)));
}

/// Another process may have claimed the expiring part, so the others do not fail yet.
#[tokio::test(start_paused = true)]
async fn complete_record_is_withheld_once_a_part_expires_too_soon_for_a_claim() {
    for (mined_count, slot_count, disclosure) in [(98, 2, Some(true)), (99, 0, None)] {
        let (cluster, second, receipt) = start_with_recorded_receipt(&[0, 1, 2]).await;
        mine_until(&cluster, mined_count).await;
        assert_eq!(count_released_slots(&cluster).await, slot_count);
        assert_eq!(
            second.client.read_disclosure(&receipt).await,
            Ok(disclosure)
        );
    }
}

/// Confirms a spend of the funding output of `slot` in the tip.
fn confirm_close(cluster: &TestCluster, client: &Client, slot: lnquorum_protocol::Slot) {
    let state = client.get_state(slot).unwrap();
    let outpoint = state.get_channel().unwrap().parameters().funding_outpoint;
    let transaction = Arc::new(bitcoin::Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: Vec::new(),
        output: Vec::new(),
    });
    let ledger = &cluster.ledger;
    ledger.outputs.lock().remove(&outpoint);
    ledger.spends.lock().insert(outpoint, transaction);
    let mined_count = *ledger.mined_count.lock();
    (ledger.spend_mined_counts.lock()).insert(outpoint, mined_count);
}

/// A reader whose states lack the failure must withhold the preimage, also after a later close.
#[tokio::test(start_paused = true)]
async fn part_is_listed_as_expiring_only_if_no_reader_can_disclose() {
    for (close_count, expiring_count, disclosure) in [(98, 0, Some(true)), (99, 1, None)] {
        let (cluster, second, receipt) = start_with_recorded_receipt(&[0, 1, 2]).await;
        let client = &second.client;
        mine_until(&cluster, close_count).await;
        confirm_close(&cluster, client, receipt.sources[0].slot);
        mine_until(&cluster, 99).await;
        assert_eq!(client.list_expiring_parts(&receipt).len(), expiring_count);
        assert_eq!(client.read_disclosure(&receipt).await, Ok(disclosure));
        mine_until(&cluster, 100).await;
        confirm_close(&cluster, client, second.slot);
        assert_eq!(client.read_disclosure(&receipt).await, Ok(disclosure));
    }
}

/// Closes the first part's channel in time, and mines up to the expiry. With `is_used`, a watchtower
/// that reaches only voters 0 to 4 gets the preimage first.
async fn start_with_expired_receipt(is_used: bool) -> (TestCluster, Client, Receipt) {
    let (cluster, second, receipt) = start_with_recorded_receipt(&[0, 1, 2]).await;
    mine_until(&cluster, 98).await;
    confirm_close(&cluster, &second.client, receipt.sources[0].slot);
    if is_used {
        let watchtower = cluster.start_watchtower().await;
        watchtower.list_records().await.unwrap();
        (5..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
        assert_eq!(watchtower.list_preimages_from(5).await.unwrap().len(), 2);
        sleep(Duration::from_secs(60)).await;
        (5..7).for_each(|voter| cluster.lock_host(voter).drops_requests = false);
    }
    mine_until(&cluster, 100).await;
    (cluster, second.client, receipt)
}

#[tokio::test(start_paused = true)]
async fn unused_preimage_is_withheld_after_an_expiry_despite_a_timely_close() {
    let (cluster, client, receipt) = start_with_expired_receipt(false).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
    assert_eq!(client.read_disclosure(&receipt).await, Ok(Some(false)));
    // A mark that was delayed until now does not change that verdict.
    let request = Request::MarkPreimages {
        slot: receipt.sources[0].slot,
        sequence: 0,
        preimages: vec![RECORD],
        expiry_height: HEIGHT + 100,
    };
    assert_ne!(cluster.call_voter(0, request), Response::Recorded);
    assert_eq!(count_released_slots(&cluster).await, 0);
}

/// The claims of an earlier recovery have no use mark, so the close decides.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the recovery lists an unused preimage after an expiry")]
async fn recovery_withholds_an_unused_preimage_after_an_expiry_despite_a_timely_close() {
    let (_cluster, client, _) = start_with_expired_receipt(false).await;
    let listing = client.list_recovery_preimages(3).await.unwrap();
    assert!(
        listing.heights.is_empty(),
        "the recovery lists an unused preimage after an expiry"
    );
}

#[tokio::test(start_paused = true)]
async fn use_mark_is_found_although_two_voters_hide_it_and_two_are_down() {
    let (cluster, client, receipt) = start_with_expired_receipt(true).await;
    for voter in [0, 1] {
        cluster.set_hook(voter, |request, response| match request {
            Request::GetPreimages(slots) => {
                let report = PreimageReport {
                    preimages: [(RECORD, Some(HEIGHT))].into(),
                    receipt_expiries: [(0, HEIGHT + 100)].into(),
                    height: Some(HEIGHT + 100),
                };
                Some(Response::Preimages(vec![report; slots.len()]))
            }
            _ => Some(response),
        });
    }
    (2..4).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    assert_eq!(client.read_disclosure(&receipt).await, Ok(Some(true)));
}

#[tokio::test(start_paused = true)]
async fn use_mark_survives_restarts_and_rolling_wipes() {
    for keeps_disk in [true, false] {
        let (cluster, client, _) = start_with_expired_receipt(true).await;
        restart_voters(&cluster, &client, keeps_disk).await;
        assert_eq!(count_released_slots(&cluster).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn use_mark_of_one_part_on_one_voter_covers_all_parts() {
    let (cluster, _client, receipt) = start_with_expired_receipt(false).await;
    let request = Request::MarkPreimages {
        slot: receipt.sources[0].slot,
        sequence: 0,
        preimages: vec![RECORD],
        expiry_height: u32::MAX,
    };
    assert_eq!(cluster.call_voter(6, request), Response::Recorded);
    assert_eq!(count_released_slots(&cluster).await, 2);
    cluster.lock_host(6).drops_requests = true;
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    assert_eq!(watchtower.list_preimages_from(5).await.unwrap().len(), 2);
}

/// The unfinished search may find a claim of either part.
#[tokio::test(start_paused = true)]
async fn no_part_of_a_complete_record_fails_during_a_ledger_search() {
    let (cluster, second, receipt) = start_with_recorded_receipt(&[0, 1, 2]).await;
    let (client, failure) = (&second.client, Update::Fail { htlc_id: 0 });
    second.sign_remote(vec![failure]).await.unwrap();
    mine_until(&cluster, 99).await;
    for (is_searching, disclosure, expiring_count) in [(true, None, 0), (false, Some(false), 1)] {
        *cluster.ledger.is_searching.lock() = is_searching;
        assert_eq!(client.read_disclosure(&receipt).await, Ok(disclosure));
        assert_eq!(client.list_expiring_parts(&receipt).len(), expiring_count);
    }
}

/// The rebuilt voter cannot know whether it had the preimage in time.
#[tokio::test(start_paused = true)]
async fn rebuilt_voter_leaves_a_timed_out_record_undetermined() {
    for voters in [&[0, 1][..], &[0, 1, 2]] {
        let (cluster, second, receipt) = start_with_recorded_receipt(voters).await;
        mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
        cluster.crash_voter(2, false);
        cluster.connect_node(&second.client, 2);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(count_disks_with_preimage(&cluster), 3);
        assert_eq!(count_released_slots(&cluster).await, 0);
        assert_eq!(second.client.read_disclosure(&receipt).await, Ok(None));
    }
}

#[tokio::test(start_paused = true)]
async fn accepted_receipt_does_not_replace_a_released_one() {
    let (cluster, second, receipt) = start_with_recorded_receipt(&[0]).await;
    let write = (second.client).record_receipt(&receipt, ReceiptStage::Accepted);
    write.await.unwrap();
    mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
}

#[tokio::test(start_paused = true)]
async fn recovery_is_told_which_receipts_have_fewer_than_k_records() {
    for (voters, slot_count) in [(&[0, 1][..], 0), (&[0, 1, 2], 2)] {
        let (cluster, client, receipt) = start_with_released_receipt().await;
        record_first_part(&cluster, &receipt, voters);
        mine_until(&cluster, DEADLINE_BLOCKS[2]).await;
        (3..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
        let listing = client.list_recovery_preimages(3).await.unwrap();
        assert_eq!(listing.heights.len(), slot_count);
        assert_eq!(
            listing.withheld_receipts.contains(&receipt),
            slot_count == 0
        );
    }
}

async fn read_receipts(client: &Client, receipt: &Receipt) -> Vec<Receipt> {
    let reported = client.read_receipts(receipt.sources[0].slot).await;
    reported.unwrap().into_values().collect()
}

#[tokio::test(start_paused = true)]
async fn receipt_is_found_although_two_voters_missed_it_and_two_omit_it() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client
        .record_receipt(&receipt, ReceiptStage::Accepted)
        .await)
        .unwrap();
    for voter in 0..6 {
        cluster.set_hook(voter, move |request, response| match request {
            Request::GetReceipts(_) => (voter < 4).then(|| Response::Receipts([].into())),
            _ => Some(response),
        });
    }
    assert_eq!(read_receipts(&client, &receipt).await, [receipt]);
}

#[tokio::test(start_paused = true)]
async fn no_voter_learns_an_undisclosed_preimage() {
    let (cluster, _client, _) = start_with_released_receipt().await;
    assert_eq!(count_disks_with_preimage(&cluster), 0);
}

/// A later node process can miss an accepted receipt that only a minority has, and fail its parts.
#[tokio::test(start_paused = true)]
async fn watchtower_cannot_read_a_receipt_that_is_only_accepted() {
    let (cluster, client, receipt) = start_with_two_parts().await;
    (client
        .record_receipt(&receipt, ReceiptStage::Accepted)
        .await)
        .unwrap();
    mine_until(&cluster, DEADLINE_BLOCKS[0]).await;
    assert_eq!(count_released_slots(&cluster).await, 0);
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    assert_eq!(read_receipts(&watchtower, &receipt).await, []);
}

#[tokio::test(start_paused = true)]
async fn receipt_survives_restarts_and_rolling_wipes_and_two_lying_voters_cannot_alter_it() {
    for keeps_disk in [true, false] {
        let (cluster, client, receipt) = start_with_released_receipt().await;
        restart_voters(&cluster, &client, keeps_disk).await;
        for voter in [0, 1] {
            cluster.set_hook(voter, |_, mut response| {
                if let Response::Receipts(receipts) = &mut response {
                    let mut forged = receipts.pop_first().unwrap();
                    Arc::make_mut(&mut forged).header.sources.pop();
                    receipts.insert(forged);
                }
                Some(response)
            });
        }
        assert_eq!(read_receipts(&client, &receipt).await, [receipt]);
    }
}

/// Requires that a new node key finds a released receipt that voters 2 and 6 lack, and 0 and 1 hide.
/// Voter 5, the third honest holder, responds after an update quorum.
async fn check_hidden_receipt_of_a_replaced_key(is_holder_down: bool) {
    let (mut cluster, client, receipt) = start_with_two_parts().await;
    for voter in [2, 6] {
        cluster.lock_host(voter).drops_requests = true;
    }
    for stage in [ReceiptStage::Accepted, ReceiptStage::Released] {
        client.record_receipt(&receipt, stage).await.unwrap();
    }
    client.shut_down().await;
    cluster.lock_host(2).drops_requests = false;
    let (_, node) = replace_node_key(&mut cluster, &client).await;
    cluster.lock_host(5).drops_requests = is_holder_down;
    for voter in [0, 1] {
        cluster.set_hook(voter, |_, mut response| {
            if let Response::Receipts(receipts) = &mut response {
                receipts.clear();
            }
            Some(response)
        });
    }
    cluster.lock_host(5).round_trip = Duration::from_millis(300);
    let slot = receipt.sources[0].slot;
    let headers = node.read_undecryptable_receipts(slot).await.unwrap();
    assert!(
        !headers.is_empty(),
        "the node would fail the parts of a released receipt"
    );
}

#[tokio::test(start_paused = true)]
async fn two_lying_voters_cannot_hide_the_receipt_of_a_replaced_key() {
    check_hidden_receipt_of_a_replaced_key(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the node would fail the parts of a released receipt")]
async fn two_lying_voters_and_a_stopped_one_cannot_hide_the_receipt_of_a_replaced_key() {
    check_hidden_receipt_of_a_replaced_key(true).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_refusal_replaces_no_decision_and_a_refusal_names_its_siblings() {
    let (mut cluster, client, receipt) = start_with_two_parts().await;
    let (source, sibling) = (receipt.sources[0], receipt.sources[1]);
    let state = client.get_state(source.slot).unwrap();
    let channel = state.get_channel().unwrap();
    let htlc = channel.find_htlc(Side::Remote, 0).unwrap().htlc;
    let isolated = PartDecision::IsolatedRefusal;
    for (decision, siblings, expected) in [
        (isolated, vec![], isolated),
        (PartDecision::Accepted, vec![], PartDecision::Accepted),
        (isolated, vec![], PartDecision::Accepted),
        (PartDecision::Refused, vec![sibling], PartDecision::Refused),
        (isolated, vec![], PartDecision::Refused),
    ] {
        (client
            .record_payment_part(source, &htlc, decision, &siblings)
            .await)
            .unwrap();
        let record = client.read_payment_part(source).await.unwrap();
        assert_eq!(record.decision, Some(expected));
    }
    (client
        .record_payment_part(sibling, &htlc, isolated, &[])
        .await)
        .unwrap();
    restart_voters(&cluster, &client, false).await;
    assert!(client.list_receipt_sources(7).await.unwrap().is_empty());
    let (_, node) = replace_node_key(&mut cluster, &client).await;
    let record = node.read_payment_part(source).await.unwrap();
    assert_eq!(record.decision, Some(PartDecision::Refused));
    assert_eq!(record.refused_siblings, [sibling].into());
    let record = node.read_payment_part(sibling).await.unwrap();
    assert_eq!(record.decision, Some(isolated));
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

#[tokio::test(start_paused = true)]
async fn receipt_outranks_the_refusal_on_a_voter_that_missed_it() {
    let (cluster, first) = start_with_htlc().await;
    let second = TestChannel::open(&cluster, &first.client).await;
    commit_htlc(&second).await;
    let (client, htlc_id, preimage) = (&first.client, 0, PREIMAGE);
    let sources = Vec::from([first.slot, second.slot].map(|slot| Source { slot, htlc_id }));
    for &source in &sources {
        let state = client.get_state(source.slot).unwrap();
        let live = (state.get_channel().unwrap()).find_htlc(Side::Remote, htlc_id);
        let htlc = live.unwrap().htlc;
        let write = client.record_payment_part(source, &htlc, PartDecision::Refused, &[]);
        write.await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.list_receipt_sources(7).await, Ok(BTreeSet::new()));
    cluster.lock_host(3).drops_requests = true;
    let receipt = Receipt { preimage, sources };
    let write = client.record_receipt(&receipt, ReceiptStage::Accepted);
    write.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.lock_host(3).drops_requests = false;
    let expected = BTreeSet::from_iter(receipt.sources);
    assert_eq!(client.list_receipt_sources(7).await, Ok(expected));
}
