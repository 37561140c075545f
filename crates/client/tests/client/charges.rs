//! What a large allowance table costs, and what a wrong clock leaves in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use lnquorum_client::{Client, MemoryLog, StepLog, StepRequest};
use lnquorum_protocol::{
    AllowanceUpdate, Charge, ChargeSubject, DAY_S, Operation, PAYMENT_SLOT, PaymentCircuit,
    PaymentRecord, Response, count_encoded_bytes,
};
use tokio::time::sleep;

use crate::channel::{TestChannel, build_offer, start_with_channel};
use crate::cluster::{HEIGHT, NOW_S, TestCluster, wait_until};

const CHARGE_COUNT: u32 = 7_000;
const TABLE_BYTES: usize = 61 * CHARGE_COUNT as usize;

async fn add_charges(client: &Client, slots: std::ops::Range<u32>) {
    let build_charge = |slot| Charge {
        subject: ChargeSubject::Payment {
            slot,
            offer_id: client.get_state(PAYMENT_SLOT).unwrap().sequence,
            payment_hash: [0; 32],
        },
        amount_msat: 1000,
        valid_until_s: NOW_S,
    };
    submit_update(client, slots.map(build_charge).collect()).await;
}

async fn submit_update(client: &Client, charged: Vec<Charge>) {
    let update = AllowanceUpdate {
        charged,
        ..AllowanceUpdate::default()
    };
    let request = StepRequest {
        slot: PAYMENT_SLOT,
        operations: vec![Operation::UpdateAllowances(Box::new(update))],
        step_metadata: Vec::new(),
        peer_nonce: None,
    };
    client.submit(request).await.unwrap();
}

async fn make_small_steps(client: &Client, step_count: u32) {
    for slot in 0..step_count {
        add_charges(client, slot..slot + 1).await;
    }
}

async fn start_with_large_table() -> (TestCluster, Arc<MemoryLog>, Client) {
    let (cluster, log, channel) = start_with_channel(2).await;
    add_charges(&channel.client, 0..CHARGE_COUNT).await;
    make_small_steps(&channel.client, 1).await;
    sleep(Duration::from_secs(2)).await;
    (cluster, log, channel.client)
}

fn count_received_bytes(cluster: &TestCluster, voter: u8) -> Arc<AtomicUsize> {
    let byte_count = Arc::new(AtomicUsize::new(0));
    let counter = byte_count.clone();
    cluster.set_hook(voter, move |request, response| {
        counter.fetch_add(count_encoded_bytes(request), Ordering::Relaxed);
        Some(response)
    });
    byte_count
}

async fn wait_for_table(cluster: &TestCluster, client: &Client, voter: u8) {
    let sequence = client.get_state(PAYMENT_SLOT).unwrap().sequence;
    wait_until(|| cluster.get_sequence(voter, PAYMENT_SLOT) == Some(sequence)).await;
}

#[tokio::test(start_paused = true)]
async fn returning_voter_receives_the_missed_steps_and_not_the_payment_records() {
    const RECORD_COUNT: u64 = 4000;
    let (cluster, _, TestChannel { client, .. }) = start_with_channel(2).await;
    let build_record = |offer_id: u64| PaymentRecord {
        payment_hash: lnquorum_crypto::hash_tagged("test", &offer_id),
        circuit: PaymentCircuit {
            slot: 1,
            offer_id,
            amount_msat: 1,
            cltv_expiry: HEIGHT,
        },
        is_approved: true,
        preimage: None,
    };
    let records = (0..RECORD_COUNT).map(build_record).collect();
    let request = StepRequest {
        slot: PAYMENT_SLOT,
        operations: vec![Operation::AddPaymentRecords(records)],
        step_metadata: Vec::new(),
        peer_nonce: None,
    };
    let state = client.submit(request).await.unwrap().state;
    assert!(state.get_checkpoint_interval() > 100);
    make_small_steps(&client, 1).await;
    sleep(Duration::from_secs(2)).await;
    drop(client.connect_voter(4));
    make_small_steps(&client, 10).await;
    let byte_count = count_received_bytes(&cluster, 4);
    cluster.connect_node(&client, 4);
    wait_for_table(&cluster, &client, 4).await;
    let byte_count = byte_count.load(Ordering::Relaxed);
    assert!(byte_count < count_encoded_bytes(&state) / 2, "{byte_count}");
}

#[tokio::test(start_paused = true)]
async fn returning_voter_receives_the_missed_steps_and_not_the_data_log() {
    let (cluster, _, TestChannel { client, .. }) = start_with_channel(2).await;
    let append_entries = async |entry_count, entry_bytes| {
        for _ in 0..entry_count {
            let update = lnquorum_protocol::DataLogUpdate {
                key_id: [1; 32],
                first_index: 0,
                appended: vec![vec![0; entry_bytes]],
            };
            let request = StepRequest {
                slot: PAYMENT_SLOT,
                operations: vec![Operation::UpdateDataLog(update)],
                step_metadata: Vec::new(),
                peer_nonce: None,
            };
            client.submit(request).await.unwrap();
        }
    };
    append_entries(8, 256 << 10).await;
    append_entries(1, 100).await;
    sleep(Duration::from_secs(2)).await;
    drop(client.connect_voter(4));
    let byte_counts = [0, 4].map(|voter| count_received_bytes(&cluster, voter));
    append_entries(10, 100).await;
    cluster.connect_node(&client, 4);
    wait_for_table(&cluster, &client, 4).await;
    let byte_counts = byte_counts.map(|byte_count| byte_count.load(Ordering::Relaxed));
    assert!(
        byte_counts.iter().all(|&byte_count| byte_count < 64 << 10),
        "{byte_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn returning_voter_receives_the_missed_steps_and_not_the_table() {
    let (cluster, _, client) = start_with_large_table().await;
    drop(client.connect_voter(4));
    make_small_steps(&client, 10).await;
    let byte_count = count_received_bytes(&cluster, 4);
    cluster.lock_host(4).round_trip = Duration::from_millis(300);
    cluster.connect_node(&client, 4);
    make_small_steps(&client, 40).await;
    wait_for_table(&cluster, &client, 4).await;
    let byte_count = byte_count.load(Ordering::Relaxed);
    assert!(byte_count < TABLE_BYTES / 2, "{byte_count}");
}

#[tokio::test(start_paused = true)]
async fn slow_voter_that_has_missed_too_many_steps_receives_the_table_once() {
    let (cluster, _, client) = start_with_large_table().await;
    drop(client.connect_voter(4));
    for _ in 0..2 {
        let charged = (client.get_allowance_table().charges.iter().copied()).collect();
        submit_update(&client, charged).await;
    }
    let byte_count = count_received_bytes(&cluster, 4);
    cluster.lock_host(4).round_trip = Duration::from_millis(300);
    cluster.connect_node(&client, 4);
    make_small_steps(&client, 40).await;
    wait_for_table(&cluster, &client, 4).await;
    assert_eq!(byte_count.load(Ordering::Relaxed) / TABLE_BYTES, 1);
}

#[tokio::test(start_paused = true)]
async fn small_steps_do_not_write_the_table_and_survive_a_crash() {
    let (cluster, log, client) = start_with_large_table().await;
    let list_large_values = async || {
        let mut values = log.load().try_concat().await.unwrap();
        values.extend(cluster.lock_host(0).disk.values().cloned());
        values.retain(|value| value.len() >= TABLE_BYTES);
        values
    };
    let initial_values = list_large_values().await;
    make_small_steps(&client, 130).await;
    sleep(Duration::from_secs(2)).await;
    assert!(list_large_values().await == initial_values);

    let state = client.get_state(PAYMENT_SLOT).unwrap();
    cluster.crash_voter(0, true);
    assert_eq!(cluster.get_sequence(0, PAYMENT_SLOT), Some(state.sequence));
    let log = Arc::new(log.take_snapshot());
    drop(client);
    let client = cluster.start_node(&log).await;
    assert_eq!(
        client.finish_steps(PAYMENT_SLOT).await.unwrap().state,
        state
    );
}

/// The first process makes a charge that has lapsed on the second one's clock, if that is ahead.
#[tokio::test(start_paused = true)]
async fn wrong_clock_of_the_node_and_of_two_voters_leaves_nothing_in_the_table() {
    for wrong_time_s in [NOW_S + 2 * DAY_S, NOW_S - DAY_S / 2] {
        let (cluster, log, TestChannel { client, slot }) = start_with_channel(2).await;
        (client.obtain_charge(ChargeSubject::Funding(1), 1).await).unwrap();
        client.shut_down().await;
        for voter in 0..2 {
            cluster.set_hook(voter, move |_, mut response| {
                if let Response::Status(status) = &mut response {
                    status.time_s = Some(wrong_time_s);
                }
                Some(response)
            });
        }

        let mut options = cluster.build_options(&cluster.node_key, Some(log.clone()));
        options.start_time = Duration::from_secs(wrong_time_s);
        let client = cluster.start_client(options).await;
        wait_until(|| client.is_available()).await;
        let subject = ChargeSubject::Funding(2);
        client.obtain_charge(subject, 1).await.unwrap();
        client.shut_down().await;

        let client = cluster.start_node(&log).await;
        let table = client.get_allowance_table();
        let channel = TestChannel { client, slot };
        (channel
            .sign_remote(vec![build_offer(100, HEIGHT + 100)])
            .await)
            .unwrap();
        let charge = table
            .charges
            .iter()
            .find(|charge| charge.subject == subject);
        let valid_until_s = charge.unwrap().valid_until_s;
        assert!(
            (NOW_S..NOW_S + 3600).contains(&valid_until_s),
            "{valid_until_s}"
        );
    }
}

/// Signs an offer after all voters have briefly reported a time that is `offset_s` ahead. The table has
/// a charge that lapses one hour after the true time.
async fn sign_offer_after_clock_step(offset_s: u64) {
    let (cluster, log, channel) = start_with_channel(2).await;
    let charge = Charge {
        subject: ChargeSubject::Funding(1),
        amount_msat: 1,
        valid_until_s: NOW_S - DAY_S + 3600,
    };
    channel.add_charges(vec![charge]).await;
    channel.client.shut_down().await;
    let client = cluster.start_node(&log).await;
    for time_s in [NOW_S + offset_s, NOW_S] {
        (0..7).for_each(|voter| cluster.lock_host(voter).now_s = time_s);
        wait_until(|| client.get_time_s().abs_diff(time_s) < 120).await;
        client.check_daily_fee_limit([100_000], 0).unwrap();
    }
    (client.obtain_charge(ChargeSubject::Funding(2), 1).await).unwrap();
    let channel = TestChannel { client, ..channel };
    let offers = vec![build_offer(100, HEIGHT + 100)];
    channel.sign_remote(offers).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn clock_step_above_the_maximum_tip_age_blocks_no_payment() {
    sign_offer_after_clock_step(DAY_S + 3600).await;
}

#[tokio::test(start_paused = true)]
async fn clock_step_below_the_maximum_tip_age_blocks_no_payment() {
    sign_offer_after_clock_step(2 * 3600).await;
}
