//! The devices' statements on newly offered HTLCs.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::{AdminOperation, Response, Settings};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, build_offer, start_with_channel};
use crate::cluster::{HEIGHT, NOW_S, TestCluster};

/// Makes every sign check fail from now on.
fn suspend_cluster(cluster: &TestCluster) {
    let settings = Settings {
        version: 1,
        suspended: true,
        ..cluster.cluster.manifest().settings.clone()
    };
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    (0..7).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
}

async fn offer_htlc(channel: &TestChannel) {
    (channel
        .sign_remote(vec![build_offer(0, HEIGHT + 100)])
        .await)
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn signers_with_a_missing_or_invalid_statement_are_replaced() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for device in [0, 1] {
        cluster.set_hook(device, move |_, mut response| {
            let statement = match &mut response {
                Response::StepVote(vote) => &mut vote.statement,
                Response::Shares(_, statement) => statement,
                _ => return Some(response),
            };
            *statement = statement.take().filter(|_| device == 1);
            (statement.iter_mut()).for_each(|vote| vote.attestation.signature.0[0] ^= 1);
            Some(response)
        });
    }
    offer_htlc(&channel).await;
    suspend_cluster(&cluster);
    channel.store_secret_and_hold().await;
    let voters = channel.client.get_health().voters;
    let are_named = Vec::from_iter(voters.iter().map(|voter| voter.fault_count > 0));
    assert_eq!(are_named, [true, true, false, false, false, false, false]);
}

#[tokio::test(start_paused = true)]
async fn statements_survive_a_restart_after_which_the_sign_checks_fail() {
    let (cluster, log, channel) = start_with_channel(2).await;
    offer_htlc(&channel).await;
    channel.client.shut_down().await;
    suspend_cluster(&cluster);
    let client = cluster.start_node(&log).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

/// No voter gets the other signers' statements.
#[tokio::test(start_paused = true)]
async fn restarted_signers_repeat_their_statements_although_the_sign_checks_fail() {
    let (cluster, _, channel) = start_with_channel(2).await;
    (0..7).for_each(|voter| cluster.lock_host(voter).drops_statement_copies = true);
    offer_htlc(&channel).await;
    channel.client.shut_down().await;
    (0..7).for_each(|voter| cluster.crash_voter(voter, true));
    suspend_cluster(&cluster);
    let client = cluster.start_node(&Arc::default()).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

#[tokio::test(start_paused = true)]
async fn statements_survive_the_loss_of_the_log_with_a_wiped_and_a_lying_signer() {
    let (cluster, _, channel) = start_with_channel(2).await;
    (0..5).for_each(|device| cluster.lock_host(device).signing_count = 0);
    offer_htlc(&channel).await;
    sleep(Duration::from_millis(100)).await;
    channel.client.shut_down().await;
    let mut signers = (0..5).filter(|&device| cluster.lock_host(device).signing_count > 0);
    cluster.crash_voter(signers.next().unwrap(), false);
    cluster.set_hook(signers.next().unwrap(), |_, mut response| {
        if let Response::OfferStatements(votes) = &mut response {
            votes[0].attestation.signature.0[0] ^= 1;
        }
        Some(response)
    });
    suspend_cluster(&cluster);
    let client = cluster.start_node(&Arc::default()).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

#[tokio::test(start_paused = true)]
async fn statements_survive_rolling_wipes_and_then_the_loss_of_the_log() {
    let (cluster, _, channel) = start_with_channel(2).await;
    offer_htlc(&channel).await;
    for voter in 0..7 {
        sleep(Duration::from_secs(2)).await;
        cluster.crash_voter(voter, false);
        cluster.connect_node(&channel.client, voter);
    }
    sleep(Duration::from_secs(2)).await;
    channel.client.shut_down().await;
    suspend_cluster(&cluster);
    let client = cluster.start_node(&Arc::default()).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

/// As after an upgrade from format 4, only the log has the statements of K devices.
#[tokio::test(start_paused = true)]
async fn logged_statements_are_copied_to_the_voters_at_a_start() {
    let (cluster, log, channel) = start_with_channel(2).await;
    for voter in 0..7 {
        let mut host = cluster.lock_host(voter);
        (host.signing_count, host.drops_statement_copies) = (0, true);
    }
    offer_htlc(&channel).await;
    channel.client.shut_down().await;
    let signer = (0..5).find(|&device| cluster.lock_host(device).signing_count > 0);
    cluster.crash_voter(signer.unwrap(), false);
    suspend_cluster(&cluster);
    // The copies in flight are dropped. The clock is simulated.
    sleep(Duration::from_secs(1)).await;
    (0..7).for_each(|voter| cluster.lock_host(voter).drops_statement_copies = false);
    let restarted = cluster.start_node(&log).await;
    sleep(Duration::from_secs(5)).await;
    restarted.shut_down().await;
    let client = cluster.start_node(&Arc::default()).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

/// An open limit: no voter has a copy, a signer is wiped, and a sign check has turned false.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "rule: Suspended")]
async fn uncopied_statements_survive_the_loss_of_the_log_and_of_a_signer() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for voter in 0..7 {
        let mut host = cluster.lock_host(voter);
        (host.signing_count, host.drops_statement_copies) = (0, true);
    }
    offer_htlc(&channel).await;
    channel.client.shut_down().await;
    let signer = (0..5).find(|&device| cluster.lock_host(device).signing_count > 0);
    cluster.crash_voter(signer.unwrap(), false);
    suspend_cluster(&cluster);
    let client = cluster.start_node(&Arc::default()).await;
    TestChannel { client, ..channel }
        .store_secret_and_hold()
        .await;
}

/// With its log, the node has the statements that were logged with the step. Without, the voters
/// that have validated the step vote again.
#[tokio::test(start_paused = true)]
async fn pending_step_is_finished_after_a_crash_although_the_sign_checks_fail() {
    for keeps_log in [true, false] {
        let (cluster, log, channel) = start_with_channel(2).await;
        offer_htlc(&channel).await;
        sleep(Duration::from_millis(100)).await;
        for voter in 0..7 {
            cluster.lock_host(voter).drops_requests = keeps_log;
            cluster.set_hook(voter, |_, _| None);
        }
        let step = timeout(Duration::from_millis(50), channel.store_secret_and_hold());
        step.await.unwrap_err();
        let log = Arc::new(if keeps_log {
            log.take_snapshot()
        } else {
            Default::default()
        });
        channel.client.shut_down().await;
        for voter in 0..7 {
            let mut host = cluster.lock_host(voter);
            (host.drops_requests, host.hook) = (false, None);
        }
        suspend_cluster(&cluster);
        let client = cluster.start_node(&log).await;
        let state = client.resume_slot(channel.slot).await.unwrap().state;
        assert_eq!(state.get_channel().unwrap().history.count, 1);
    }
}
