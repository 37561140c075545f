//! A step that an amendment makes invalid while it is in flight.

use std::time::Duration;

use lnquorum_client::ClientError;
use lnquorum_protocol::{
    Act, ChargeSubject, Evidence, Limits, Operation, Route, Settings, Source, Update,
};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{HEIGHT, NOW_S, TestCluster};

/// Submits `operations` under version 0, when all but `vote_count` voters have version 1.
async fn submit_during_amendment(
    cluster: &TestCluster,
    channel: &TestChannel,
    vote_count: u8,
    operations: Vec<Operation>,
    change_limits: impl FnOnce(&mut Limits),
) -> Result<(), ClientError> {
    let voter_count = cluster.cluster.voters().len() as u8;
    let mut settings = Settings {
        version: 1,
        ..cluster.cluster.manifest().settings.clone()
    };
    change_limits(&mut settings.limits);
    let approval = cluster.approve_act(Act::Amend(settings));
    (vote_count..voter_count).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    let result = timeout(Duration::from_secs(600), channel.submit(operations, None)).await;
    sleep(Duration::from_secs(5)).await;
    assert!((0..voter_count).all(|voter| cluster.get_settings_version(voter) == 1));
    result.expect("no result after 600 s").map(drop)
}

async fn amend_during_fee_update(
    cluster: &TestCluster,
    channel: &TestChannel,
    vote_count: u8,
) -> Result<(), ClientError> {
    let feerate_per_kw = 600;
    let hold = channel.build_hold_with(&[], vec![Update::Fee { feerate_per_kw }]);
    submit_during_amendment(cluster, channel, vote_count, vec![hold], |limits| {
        limits.min_feerate_per_kw = feerate_per_kw + 1
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn outdated_step_with_k_votes_is_certified() {
    for witness_count in [0, 2] {
        let (cluster, _, channel) = start_with_channel(witness_count).await;
        assert_eq!(amend_during_fee_update(&cluster, &channel, 3).await, Ok(()));
        channel.revoke_local().await.unwrap();
        channel.run_update().await;
    }
}

async fn check_withdrawal(witness_count: usize, vote_count: u8) {
    let (cluster, _, channel) = start_with_channel(witness_count).await;
    let result = amend_during_fee_update(&cluster, &channel, vote_count).await;
    assert_eq!(result, Err(ClientError::Superseded));
    let state = (channel.client.resume_slot(channel.slot).await.unwrap()).state;
    assert_eq!(state.get_channel().unwrap().fee_updates, []);
    channel.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn outdated_step_that_an_update_quorum_lacks_is_withdrawn() {
    for (witness_count, vote_count) in [(0, 0), (2, 0), (2, 1), (2, 2)] {
        check_withdrawal(witness_count, vote_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn outdated_step_with_one_vote_is_withdrawn_without_witnesses() {
    check_withdrawal(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn outdated_step_with_two_votes_is_withdrawn_with_fewer_witnesses() {
    for witness_count in [0, 1] {
        check_withdrawal(witness_count, 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn write_off_in_flight_blocks_no_channel_after_a_lower_limit_or_a_move() {
    for (vote_count, expected) in [(2, Err(ClientError::Superseded)), (3, Ok(()))] {
        for moves_table in [false, true] {
            let (cluster, _, channel) = start_with_channel(2).await;
            let (slot, htlc_id, amount_msat) = (channel.slot, 0, 2_000_000);
            let update = Update::Add {
                amount_msat,
                payment_hash: [9; 32],
                cltv_expiry: HEIGHT + 50,
                funding: (),
            };
            let route = Route {
                slot,
                ticket: 1000,
                amount_msat,
                cltv_expiry: HEIGHT,
            };
            let hold = channel.build_hold_with(&[], vec![update]);
            let operations = vec![hold, Operation::RouteHtlc { htlc_id, route }];
            channel.submit(operations, None).await.unwrap();
            let subject = ChargeSubject::WriteOff(Source { slot, htlc_id });
            (channel.client.obtain_charge(subject, amount_msat).await).unwrap();
            let table_slot = channel.client.reserve_slot().await.unwrap().slot;
            // Every voter gets the charge's certificate. The clock is simulated.
            sleep(Duration::from_millis(100)).await;
            let evidence = Evidence::WriteOff;
            let operations = vec![
                Operation::UnrouteHtlc { htlc_id, evidence },
                Operation::BarRoutes { htlc_id },
            ];
            let change_limits = |limits: &mut Limits| {
                limits.daily_write_off_limit_sat = 0;
                if moves_table {
                    limits.allowance_slot = table_slot;
                }
            };
            let result =
                submit_during_amendment(&cluster, &channel, vote_count, operations, change_limits);
            assert_eq!(result.await, expected);
            let state = channel.client.resume_slot(slot).await.unwrap().state;
            assert_eq!(state.list_routes().count(), usize::from(expected.is_err()));
            channel.revoke_local().await.unwrap();
        }
    }
}
