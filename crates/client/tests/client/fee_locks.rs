//! The quorums of a fee lock, and what a watchtower learns from them.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_client::{Client, StepRequest};
use lnquorum_protocol::{
    Act, Allowance, AllowanceUpdate, FeeLock, LockedFee, Operation, PAYMENT_SLOT, Response,
};
use tokio::time::sleep;

use crate::channel::start_with_channel;
use crate::cluster::{HEIGHT, TestCluster};
use crate::fencing::set_reachable;

const ALLOWANCE_SAT: u64 = 5_000;

async fn grant_allowance(node: &Client) {
    let allowance = Allowance {
        slot: 9,
        first_htlc_id: 0,
        htlc_count: 1,
        amount_msat: ALLOWANCE_SAT * 1000,
        cltv_expiry: HEIGHT + 100,
    };
    let update = AllowanceUpdate {
        granted: [allowance].into(),
        ..AllowanceUpdate::default()
    };
    for operation in [
        Operation::UpdateAllowances(Box::new(update)),
        Operation::TakeOverAllowances,
    ] {
        let request = StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![operation],
            note: Vec::new(),
            peer_nonce: None,
        };
        node.submit(request).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
}

/// Returns the cluster, its node and one of its two watchtowers.
async fn start_with_two_watchtowers(witness_count: usize) -> (TestCluster, Client, Client) {
    let (cluster, _, channel) = start_with_channel(witness_count).await;
    let mut settings = Arc::unwrap_or_clone(channel.client.get_settings());
    settings.version = 1;
    settings
        .watchtower_keys
        .push(cluster.get_identity(0).public_identity());
    channel
        .client
        .submit_approval(cluster.approve_act(Act::Amend(settings)))
        .await
        .unwrap();
    let watchtower = cluster.start_watchtower().await;
    watchtower.list_records().await.unwrap();
    (cluster, channel.client, watchtower)
}

fn build_lock(version: u64, min_height: u32) -> Option<FeeLock> {
    Some(FeeLock {
        version,
        min_height,
        ..FeeLock::default()
    })
}

#[tokio::test(start_paused = true)]
async fn lock_returns_the_table_and_the_total_of_its_quorum_although_two_voters_lie() {
    for false_total_sat in [0, u64::MAX] {
        let (cluster, node, watchtower) = start_with_two_watchtowers(2).await;
        grant_allowance(&node).await;
        for voter in 0..2 {
            cluster.set_hook(voter, move |_, mut response| {
                if let Response::FeeLocks(report) = &mut response {
                    report.allowance_total_sat =
                        report.allowance_total_sat.and(Some(false_total_sat));
                    report.table_step_counts[0].1 = false_total_sat;
                }
                Some(response)
            });
        }
        let lock_fees =
            |max_total_sat| watchtower.lock_fees(build_lock(1, 0), Vec::new(), max_total_sat);
        assert_eq!(
            lock_fees(None).await.unwrap().table_states,
            [node.get_state(PAYMENT_SLOT).unwrap()]
        );
        lock_fees(Some(ALLOWANCE_SAT - 1)).await.unwrap_err();
        assert_eq!(
            lock_fees(Some(ALLOWANCE_SAT))
                .await
                .unwrap()
                .allowance_total_sat,
            ALLOWANCE_SAT
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_fee_without_a_share_beside_allowances_needs_an_update_quorum() {
    for has_allowance in [false, true] {
        let (cluster, node, watchtower) = start_with_two_watchtowers(0).await;
        if has_allowance {
            grant_allowance(&node).await;
        }
        let min_lock_sat = node.get_settings().compute_min_lock_sat(node.cluster());
        let lock = FeeLock {
            version: 1,
            min_height: 0,
            fees: [build_fee(min_lock_sat + 1)].into(),
        };
        let lock_fees =
            |max_total_sat| watchtower.lock_fees(Some(lock.clone()), Vec::new(), max_total_sat);
        lock_fees(Some(ALLOWANCE_SAT)).await.unwrap();
        set_reachable(&cluster, &[0, 1, 2]);
        lock_fees(None).await.unwrap();
        assert_eq!(lock_fees(Some(ALLOWANCE_SAT)).await.is_err(), has_allowance);
        set_reachable(&cluster, &[0, 1]);
        lock_fees(None).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn later_process_learns_the_lock_that_it_has_not_replaced() {
    let (_cluster, _node, watchtower) = start_with_two_watchtowers(2).await;
    for (lock, expected) in [
        (build_lock(5, 50), None),
        (None, build_lock(5, 50)),
        (build_lock(5, 60), build_lock(5, 50)),
        (build_lock(6, 60), None),
    ] {
        assert_eq!(
            watchtower
                .lock_fees(lock, Vec::new(), None)
                .await
                .unwrap()
                .own_lock,
            expected
        );
    }
}

fn build_fee(fee_sat: u64) -> LockedFee {
    let outpoint = OutPoint::null();
    LockedFee {
        funding_outpoint: outpoint,
        claimed_outpoint: outpoint,
        is_anchor_spend: true,
        fee_outpoint: outpoint,
        input_height: None,
        fee_sat,
    }
}

#[tokio::test(start_paused = true)]
async fn close_quorum_accepts_the_minimum_lock_beside_all_that_the_last_confirmation_counted() {
    let (cluster, node, watchtower) = start_with_two_watchtowers(0).await;
    grant_allowance(&node).await;
    let min_lock_sat = node.get_settings().compute_min_lock_sat(node.cluster());
    cluster.set_hook(2, |_, mut response| {
        if let Response::FeeLocks(report) = &mut response {
            report.committed_sat = report
                .committed_sat
                .map(|committed_sat| committed_sat + 700);
        }
        Some(response)
    });
    set_reachable(&cluster, &[0, 1, 2]);
    for (version, (fee_sat, max_total_sat, is_accepted)) in (1..).zip([
        (min_lock_sat, ALLOWANCE_SAT + 700, true),
        (min_lock_sat, ALLOWANCE_SAT + 699, false),
        (min_lock_sat - 9, ALLOWANCE_SAT + 709, true),
        (min_lock_sat - 9, ALLOWANCE_SAT + 708, false),
        (min_lock_sat + 1, u64::MAX, false),
    ]) {
        let lock = FeeLock {
            version,
            min_height: 0,
            fees: [build_fee(fee_sat)].into(),
        };
        let result = watchtower
            .lock_fees(Some(lock), Vec::new(), Some(max_total_sat))
            .await;
        assert_eq!(
            result.ok().map(|records| records.allowance_total_sat),
            is_accepted.then_some(max_total_sat),
            "version {version}"
        );
    }
}
