//! A step that an amendment makes invalid while it is in flight.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::ClientError;
use lnquorum_protocol::{
    AMENDMENT_GRACE_PERIOD_S, Act, ChargeSubject, CoordinatorSignature, Evidence, Limits,
    Operation, Request, Response, Route, Settings, SignedStep, Source, Step, Update, Vote,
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
    let signature = CoordinatorSignature {
        key: cluster.node_key.public_identity(),
        attestation: cluster
            .node_key
            .attest(&cluster.cluster.hash_request(&header)),
    };
    let step = Step { header, operations };
    let mut settings = cluster.cluster.manifest().settings.clone();
    settings.version = 1;
    settings.limits.min_feerate_per_kw = feerate_per_kw + 1;
    (Arc::new(SignedStep { step, signature }), settings)
}

async fn request_vote(
    channel: &TestChannel,
    voter: u8,
    step: &Arc<SignedStep>,
    earlier_votes: &[Vote],
) -> Option<Vote> {
    let request = Request::Propose {
        step: step.clone(),
        outputs: None,
        statements: Arc::default(),
        earlier_votes: earlier_votes.to_vec(),
        decision: None,
    };
    match channel.client.request(voter, request).await {
        Ok(Response::StepVote(response)) => Some(response.vote),
        _ => None,
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_voter_repeats_its_own_vote_but_trusts_no_reported_lock() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    let (step, settings) = build_outdated_step(&cluster, &channel);
    request_vote(&channel, 0, &step, &[]).await.unwrap();
    // After the amendment, one report would not suffice for the lock.
    restart_with_report(&cluster, &channel, 1).await;
    let approval = cluster.approve_act(Act::Amend(settings));
    (0..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    for (voter, has_voted) in [(0, true), (1, false)] {
        cluster.crash_voter(voter, true);
        cluster.relay_report(1 - voter, voter);
        cluster.connect_node(&channel.client, voter);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.read_record(voter, channel.slot).pending.len(), 1);
        let vote = request_vote(&channel, voter, &step, &[]).await;
        assert_eq!(vote.is_some(), has_voted, "voter {voter}");
    }
}

/// Voters 0 and 1 are byzantine: they acknowledge the amendment, and also vote under version 0.
/// `approval submit` succeeds at the end of the grace period.
#[tokio::test(start_paused = true)]
async fn one_honest_voter_without_an_amendment_restores_no_older_limit() {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    let (step, settings) = build_outdated_step(&cluster, &channel);
    let mut votes = Vec::new();
    for voter in 0..2 {
        votes.push(request_vote(&channel, voter, &step, &[]).await.unwrap());
    }
    let approval = cluster.approve_act(Act::Amend(settings));
    for voter in [0, 1, 4, 5, 6] {
        cluster.submit_approval_at(voter, &approval, NOW_S - AMENDMENT_GRACE_PERIOD_S);
    }
    votes.push(request_vote(&channel, 2, &step, &[]).await.unwrap());
    assert!(
        request_vote(&channel, 4, &step, &votes[..2])
            .await
            .is_none()
    );
    let vote = request_vote(&channel, 4, &step, &votes).await;
    assert!(
        vote.is_none(),
        "voter 4 voted under the limits of version 0"
    );
}

/// Returns a step of version 0 with the votes of voters 0 to 2. Version 1 is not recorded yet.
async fn collect_earlier_votes(
    cluster: &TestCluster,
    channel: &TestChannel,
) -> (Arc<SignedStep>, Settings, Vec<Vote>) {
    sleep(Duration::from_secs(1)).await;
    let (step, settings) = build_outdated_step(cluster, channel);
    let mut votes = Vec::new();
    for voter in 0..3 {
        votes.push(request_vote(channel, voter, &step, &[]).await.unwrap());
    }
    (step, settings, votes)
}

#[tokio::test(start_paused = true)]
async fn grace_period_is_not_renewed_by_a_repetition_a_later_amendment_or_a_restart() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let (step, settings, votes) = collect_earlier_votes(&cluster, &channel).await;
    let later = cluster.approve_act(Act::Amend(Settings {
        version: 2,
        ..settings.clone()
    }));
    let approval = cluster.approve_act(Act::Amend(settings));
    let expired_s = NOW_S - AMENDMENT_GRACE_PERIOD_S;
    cluster.submit_approval_at(3, &approval, expired_s + 1);
    for (vote_count, is_accepted) in [(2, false), (3, true)] {
        let vote = request_vote(&channel, 3, &step, &votes[..vote_count]).await;
        assert_eq!(vote.is_some(), is_accepted, "{vote_count} earlier votes");
    }
    for voter in 4..7 {
        cluster.submit_approval_at(voter, &approval, expired_s);
    }
    cluster.submit_approval_at(4, &approval, NOW_S);
    cluster.submit_approval_at(5, &later, NOW_S);
    cluster.crash_voter(6, true);
    cluster.connect_node(&channel.client, 6);
    sleep(Duration::from_secs(5)).await;
    let is_started = matches!(
        channel.client.request(6, Request::GetStatus).await,
        Ok(Response::Status(status)) if status.reporters.is_none()
    );
    assert!(is_started);
    for voter in 4..7 {
        let vote = request_vote(&channel, voter, &step, &votes).await;
        assert!(vote.is_none(), "voter {voter}");
    }
}

/// An open limit: the step may be certified with two hidden votes, so it cannot be withdrawn. Its
/// messages are also those of `one_honest_voter_without_an_amendment_restores_no_older_limit`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the step with K votes blocks its slot: Refused")]
async fn outdated_step_with_k_votes_blocks_no_slot_after_the_grace_period() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let (_, settings, _) = collect_earlier_votes(&cluster, &channel).await;
    channel.client.shut_down().await;
    let approval = cluster.approve_act(Act::Amend(settings));
    for voter in 0..7 {
        cluster.submit_approval_at(voter, &approval, NOW_S - AMENDMENT_GRACE_PERIOD_S);
    }
    let client = cluster.start_node(&Arc::default()).await;
    client.resume_slot(channel.slot).await.ok();
    let resumed = client.resume_slot(channel.slot).await;
    resumed.expect("the step with K votes blocks its slot");
}

/// Restarts `voter`, which reads the report of voter 0 first.
async fn restart_with_report(cluster: &TestCluster, channel: &TestChannel, voter: u8) {
    cluster.crash_voter(voter, true);
    cluster.relay_report(0, voter);
    cluster.connect_node(&channel.client, voter);
    sleep(Duration::from_secs(5)).await;
}

/// Voter 0 votes for a step, the other devices restart, and an amendment forbids the step.
async fn check_withdrawal_after_restarts(is_amended_first: bool) {
    let (cluster, _, channel) = start_with_channel(2).await;
    sleep(Duration::from_secs(1)).await;
    let (step, settings) = build_outdated_step(&cluster, &channel);
    request_vote(&channel, 0, &step, &[]).await.unwrap();
    let approval = cluster.approve_act(Act::Amend(settings));
    let amend = || (0..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    if is_amended_first {
        amend();
    }
    for voter in 1..5 {
        restart_with_report(&cluster, &channel, voter).await;
    }
    amend();
    channel.client.shut_down().await;
    let client = cluster.start_node(&Arc::default()).await;
    client.resume_slot(channel.slot).await.ok();
    let resumed = client.take_ownership(channel.slot).await;
    let state = resumed
        .expect("the step with one vote blocks its slot")
        .state;
    assert_eq!(state.get_channel().unwrap().fee_updates, []);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn outdated_step_with_one_vote_is_withdrawn_after_restarts() {
    check_withdrawal_after_restarts(true).await;
}

/// An open bug: a promise does not tell an adopted lock from a vote.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the step with one vote blocks its slot: Refused")]
async fn step_that_restarts_have_spread_before_an_amendment_is_withdrawn() {
    check_withdrawal_after_restarts(false).await;
}

#[tokio::test(start_paused = true)]
async fn outdated_step_is_adopted_by_a_wiped_voter_or_from_k_reports() {
    for (vote_count, keeps_disk) in [(1, false), (3, true)] {
        let (cluster, _, channel) = start_with_channel(2).await;
        sleep(Duration::from_secs(1)).await;
        let (step, settings) = build_outdated_step(&cluster, &channel);
        for voter in 0..vote_count {
            request_vote(&channel, voter, &step, &[]).await.unwrap();
        }
        let approval = cluster.approve_act(Act::Amend(settings));
        (0..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
        cluster.crash_voter(4, keeps_disk);
        (0..4).for_each(|reporter| cluster.relay_report(reporter, 4));
        assert_eq!(cluster.read_record(4, channel.slot).pending.len(), 1);
    }
}
