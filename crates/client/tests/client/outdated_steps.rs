//! A step that an amendment makes invalid while it is in flight.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::ClientError;
use lnquorum_protocol::{
    AdminOperation, ChargeSubject, CoordinatorSignature, Evidence, IncomingHtlcId, Limits,
    Operation, PaymentCircuit, Refusal, Request, Response, Settings, SignedStep, Step, Update,
};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{HEIGHT, NOW_S, TestCluster};

/// Submits `operations` under version 0, when all but `lagging_count` voters have version 1.
async fn submit_during_amendment(
    cluster: &TestCluster,
    channel: &TestChannel,
    lagging_count: u8,
    operations: Vec<Operation>,
    change_limits: impl FnOnce(&mut Limits),
) -> Result<(), ClientError> {
    let voter_count = cluster.cluster.voters().len() as u8;
    let mut settings = Settings {
        version: 1,
        ..cluster.cluster.manifest().settings.clone()
    };
    change_limits(&mut settings.limits);
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    (lagging_count..voter_count)
        .for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    let result = timeout(Duration::from_secs(600), channel.submit(operations, None)).await;
    sleep(Duration::from_secs(5)).await;
    assert!((0..voter_count).all(|voter| cluster.get_settings_version(voter) == 1));
    result.expect("no result after 600 s").map(drop)
}

async fn amend_during_fee_update(
    cluster: &TestCluster,
    channel: &TestChannel,
    lagging_count: u8,
) -> Result<(), ClientError> {
    let feerate_per_kw = 600;
    let hold = channel.build_hold_with(&[], vec![Update::Fee { feerate_per_kw }]);
    submit_during_amendment(cluster, channel, lagging_count, vec![hold], |limits| {
        limits.min_feerate_per_kw = feerate_per_kw + 1
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn step_that_an_update_quorum_has_checked_is_certified() {
    let (cluster, _, channel) = start_with_channel(2).await;
    assert_eq!(amend_during_fee_update(&cluster, &channel, 5).await, Ok(()));
    channel.revoke_local().await.unwrap();
    channel.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn step_that_an_amendment_overtakes_before_its_checks_locks_no_voter() {
    for (witness_count, lagging_count) in [(0, 0), (0, 2), (0, 4), (1, 3), (2, 0), (2, 2), (2, 4)] {
        let (cluster, _, channel) = start_with_channel(witness_count).await;
        let result = amend_during_fee_update(&cluster, &channel, lagging_count).await;
        assert_eq!(
            result,
            Err(ClientError::Superseded),
            "{witness_count}, {lagging_count}"
        );
        assert!((0..5).all(|voter| cluster.read_record(voter, channel.slot).pending.is_empty()));
        channel.run_update().await;
    }
}

#[tokio::test(start_paused = true)]
async fn write_off_in_flight_blocks_no_channel_after_a_lower_limit_or_a_move() {
    for (lagging_count, expected) in [(2, Err(ClientError::Superseded)), (5, Ok(()))] {
        for moves_table in [false, true] {
            let (cluster, _, channel) = start_with_channel(2).await;
            let (slot, htlc_id, amount_msat) = (channel.slot, 0, 2_000_000);
            let update = Update::Add {
                amount_msat,
                payment_hash: [9; 32],
                cltv_expiry: HEIGHT + 50,
                funding: (),
            };
            let circuit = PaymentCircuit {
                slot,
                offer_id: 1000,
                amount_msat,
                cltv_expiry: HEIGHT,
            };
            let hold = channel.build_hold_with(&[], vec![update]);
            let operations = vec![hold, Operation::RouteHtlc { htlc_id, circuit }];
            channel.submit(operations, None).await.unwrap();
            let subject = ChargeSubject::WriteOff(IncomingHtlcId { slot, htlc_id });
            (channel.client.obtain_charge(subject, amount_msat).await).unwrap();
            let table_slot = channel.client.reserve_slot().await.unwrap().slot;
            // Every voter gets the charge's certificate. The clock is simulated.
            sleep(Duration::from_millis(100)).await;
            let evidence = Evidence::WriteOff;
            let operations = vec![
                Operation::UnrouteHtlc { htlc_id, evidence },
                Operation::BarCircuits { htlc_id },
            ];
            let change_limits = |limits: &mut Limits| {
                limits.daily_write_off_limit_sat = 0;
                if moves_table {
                    limits.allowance_slot = table_slot;
                }
            };
            let result = submit_during_amendment(
                &cluster,
                &channel,
                lagging_count,
                operations,
                change_limits,
            );
            assert_eq!(result.await, expected);
            let state = channel.client.resume_slot(slot).await.unwrap().state;
            assert_eq!(
                state.list_circuits().count(),
                usize::from(expected.is_err())
            );
            channel.revoke_local().await.unwrap();
        }
    }
}

/// Returns a signed fee update of version 0, and the settings of version 1, which forbid its feerate.
fn build_outdated_step(
    cluster: &TestCluster,
    channel: &TestChannel,
) -> (Arc<SignedStep>, Settings) {
    let feerate_per_kw = 600;
    let operations = vec![channel.build_hold_with(&[], vec![Update::Fee { feerate_per_kw }])];
    let header = channel
        .client
        .dry_run(channel.slot, &operations)
        .unwrap()
        .header;
    let mut settings = cluster.cluster.manifest().settings.clone();
    settings.version = 1;
    settings.limits.min_feerate_per_kw = feerate_per_kw + 1;
    (sign_step(cluster, Step { header, operations }), settings)
}

fn sign_step(cluster: &TestCluster, step: Step) -> Arc<SignedStep> {
    let signature = CoordinatorSignature {
        key: cluster.node_key.public_identity(),
        attestation: (cluster.node_key).attest(&cluster.cluster.hash_request(&step.header)),
    };
    Arc::new(SignedStep { step, signature })
}

/// Voters 0 and 1 are byzantine: they acknowledge the amendment, and also sign under version 0.
#[tokio::test(start_paused = true)]
async fn two_honest_voters_without_an_amendment_restore_no_older_limit() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    let (signed, settings) = build_outdated_step(&cluster, &channel);
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    (4..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    let mut checks = Vec::new();
    for voter in (0..7).rev() {
        let request = Request::CheckStep(Arc::new(signed.step.clone()));
        if let Ok(Response::StepCheck(vote)) = channel.client.request(voter, request).await {
            checks.insert(0, vote);
        }
    }
    assert_eq!(checks.len(), 4);
    let mut step = signed.step.clone();
    step.attach_checks(checks);
    for step in [signed, sign_step(&cluster, step)] {
        let request = Request::Propose {
            step,
            outputs: None,
            statements: Arc::default(),
            decision: None,
        };
        let response = channel.client.request(4, request).await;
        assert!(
            matches!(&response, Ok(Response::Refused(Refusal::Policy(_)))),
            "{response:?}"
        );
    }
}

/// `vote_count` voters get a fee update before its node stops. Restarts spread it to the others, and an
/// amendment forbids it, before or after them.
#[tokio::test(start_paused = true)]
async fn step_in_flight_survives_an_amendment_restarts_and_a_failover() {
    for (vote_count, is_amended_first) in [(1, false), (1, true), (3, true), (4, false)] {
        let (cluster, _, channel) = start_with_channel(2).await;
        sleep(Duration::from_secs(1)).await;
        let (signed, settings) = build_outdated_step(&cluster, &channel);
        (vote_count..7).for_each(|voter| cluster.lock_host(voter).drops_proposals = true);
        let submission = channel.submit(signed.step.operations.clone(), None);
        timeout(Duration::from_secs(2), submission)
            .await
            .unwrap_err();
        let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
        let amend = || (0..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
        if is_amended_first {
            amend();
        }
        for voter in 1..7 {
            cluster.crash_voter(voter, true);
            cluster.relay_report(0, voter);
            cluster.connect_node(&channel.client, voter);
            sleep(Duration::from_secs(5)).await;
            assert_eq!(cluster.read_record(voter, channel.slot).pending.len(), 1);
        }
        amend();
        channel.client.shut_down().await;
        (0..7).for_each(|voter| cluster.lock_host(voter).drops_proposals = false);
        let client = cluster.start_node(&Arc::default()).await;
        let resumed = client.resume_slot(channel.slot).await;
        let state = resumed.expect("the step blocks its slot").state;
        assert_eq!(state.get_channel().unwrap().fee_updates.len(), 1);
        let channel = TestChannel { client, ..channel };
        channel.revoke_local().await.unwrap();
        channel.run_update().await;
    }
}
