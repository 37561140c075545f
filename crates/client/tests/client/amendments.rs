//! Expired amendments, and what a replaced node key can still do.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::{
    AdminOperation, Approval, CloseRequest, CoordinatorSignature, Operation, Request, Response,
    Rule, Settings, SignedStep, SlotReport, Step, Transition, VoterIndex,
};
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, start_with_channel};
use crate::cluster::{NOW_S, TestCluster, wait_until};

/// Returns an amendment to version 1 that has expired at [`NOW_S`].
fn approve_expired_amendment(cluster: &TestCluster) -> Arc<Approval> {
    let mut settings = cluster.cluster.manifest().settings.clone();
    settings.version = 1;
    settings.limits.daily_spending_limit_sat += 1;
    cluster.approve_admin_operation_until(AdminOperation::Amend(settings), NOW_S)
}

#[tokio::test(start_paused = true)]
async fn expired_amendment_is_refused() {
    let cluster = TestCluster::new(2);
    let watchtower = cluster.start_watchtower().await;
    let result = (watchtower.submit_approval(approve_expired_amendment(&cluster))).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains(Rule::ConsoleApproval.name()), "{error}");
    assert!((0..7).all(|voter| cluster.get_settings_version(voter) == 0));
}

#[tokio::test(start_paused = true)]
async fn expired_amendment_of_two_voters_spreads_only_when_it_is_approved_again() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let approval = approve_expired_amendment(&cluster);
    for voter in [0, 1] {
        cluster.submit_approval_at(voter, &approval, NOW_S - 1);
    }
    cluster.crash_voter(2, true);
    cluster.connect_node(&channel.client, 2);
    sleep(Duration::from_secs(5)).await;
    channel.run_update().await;
    assert_eq!(channel.client.get_settings().version, 0);
    assert!((2..7).all(|voter| cluster.get_settings_version(voter) == 0));

    let renewed = cluster.approve_admin_operation(approval.proposal.admin_operation.clone());
    assert_eq!(channel.client.submit_approval(renewed).await.unwrap(), 7);
    channel.run_update().await;
    assert_eq!(channel.get_state().settings_version, 1);
}

#[tokio::test(start_paused = true)]
async fn expired_amendment_of_three_voters_reaches_the_node_and_the_other_voters() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let approval = approve_expired_amendment(&cluster);
    for voter in [1, 4, 6] {
        cluster.submit_approval_at(voter, &approval, NOW_S - 1);
    }
    cluster.crash_voter(2, false);
    cluster.connect_node(&channel.client, 2);
    wait_until(|| (0..7).all(|voter| cluster.get_settings_version(voter) == 1)).await;
    channel.run_update().await;
    assert_eq!(channel.get_state().settings_version, 1);
}

/// Returns an unexpired amendment to version 1 that differs from [`approve_expired_amendment`].
fn approve_second_amendment(cluster: &TestCluster) -> Arc<Approval> {
    let mut settings = cluster.cluster.manifest().settings.clone();
    settings.version = 1;
    settings.limits.daily_spending_limit_sat += 2;
    cluster.approve_admin_operation(AdminOperation::Amend(settings))
}

fn has_amendment(cluster: &TestCluster, voter: VoterIndex, approval: &Approval) -> bool {
    let settings = cluster.lock_host(voter).voter.get_settings();
    AdminOperation::Amend(Settings::clone(&settings)) == approval.proposal.admin_operation
}

#[tokio::test(start_paused = true)]
async fn expired_amendment_is_replaced_only_by_that_of_a_quorum() {
    let cluster = TestCluster::new(2);
    let (expired, second) = (
        approve_expired_amendment(&cluster),
        approve_second_amendment(&cluster),
    );
    for voter in 0..7 {
        let approval = if voter < 2 { &expired } else { &second };
        cluster.submit_approval_at(voter, approval, NOW_S - 1);
    }
    let _watchtower = cluster.start_watchtower().await;
    wait_until(|| (0..7).all(|voter| has_amendment(&cluster, voter, &second))).await;
    cluster.crash_voter(0, true);
    assert!(has_amendment(&cluster, 0, &second));
}

#[tokio::test(start_paused = true)]
async fn neither_four_reports_nor_an_earlier_amendment_replace_one() {
    for expired_count in [3, 6] {
        let cluster = TestCluster::new(2);
        let (expired, second) = (
            approve_expired_amendment(&cluster),
            approve_second_amendment(&cluster),
        );
        let get_approval = |voter| {
            if voter < expired_count {
                &expired
            } else {
                &second
            }
        };
        for voter in 0..7 {
            cluster.submit_approval_at(voter, get_approval(voter), NOW_S - 1);
        }
        let _watchtower = cluster.start_watchtower().await;
        sleep(Duration::from_secs(11)).await;
        assert!((0..7).all(|voter| has_amendment(&cluster, voter, get_approval(voter))));
    }
}

#[tokio::test(start_paused = true)]
async fn unreserved_allowance_slot_is_detected() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel.client.check_allowance_slot().unwrap();
    let mut settings = cluster.cluster.manifest().settings.clone();
    (settings.version, settings.limits.allowance_slot) = (1, 13);
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    channel.client.submit_approval(approval).await.unwrap();
    let violation = channel.client.check_allowance_slot().unwrap_err();
    assert_eq!(violation.rule, Rule::FeeReserve);
}

/// Returns a record of `channel` with a step and a close request that `key` has signed.
fn build_conflicting_report(channel: &TestChannel, key: &IdentityKey) -> SlotReport {
    let (cluster, state) = (channel.client.cluster(), channel.get_state());
    let (settings, operations) = (&cluster.manifest().settings, vec![Operation::Shutdown]);
    let parent = Some((&*state, state.compute_digest()));
    let transition = Transition::compute(cluster, settings, channel.slot, parent, &operations);
    let header = transition.unwrap().header;
    let commitment = state.get_newest_local_commitment().unwrap().compute_id();
    let sign_request = |digest| CoordinatorSignature {
        key: key.public_identity(),
        attestation: key.attest(&digest),
    };
    SlotReport {
        slot: channel.slot,
        certified: None,
        pending: vec![Arc::new(SignedStep {
            step: Step { header, operations },
            signature: sign_request(cluster.hash_request(&header)),
        })],
        close_request: Some(Arc::new(CloseRequest {
            commitment,
            signature: sign_request(cluster.hash_request(&commitment)),
        })),
        ..Default::default()
    }
}

/// Has `voters` put `slot_report` in their reports to a starting voter, and leave out amendments.
fn forge_reports(cluster: &TestCluster, voters: &[VoterIndex], slot_report: &SlotReport) {
    for &voter in voters {
        let (identity, shared) = (cluster.get_identity(voter), cluster.cluster.clone());
        let slot_report = slot_report.clone();
        cluster.set_hook(voter, move |_, mut response| {
            if let Response::Report(report) = &mut response {
                let report = Arc::make_mut(report);
                report.statement.slots = vec![slot_report.clone()];
                report.statement.amendments.clear();
                report.vote.attestation =
                    identity.attest(&shared.hash_statement(&report.statement));
            }
            Some(response)
        });
    }
}

/// Replaces the node's key while voter 6 is down, and returns the old key and the new node.
pub async fn replace_node_key(
    cluster: &mut TestCluster,
    old_node: &Client,
) -> (IdentityKey, Client) {
    sleep(Duration::from_secs(2)).await;
    old_node.shut_down().await;
    cluster.lock_host(6).drops_requests = true;
    let old_key = std::mem::replace(&mut cluster.node_key, IdentityKey::from_seed(&[3; 32]));
    let settings = Settings {
        version: 1,
        node_key: cluster.node_key.public_identity(),
        ..cluster.cluster.manifest().settings.clone()
    };
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    (0..6).for_each(|voter| cluster.submit_approval_at(voter, &approval, NOW_S));
    (old_key, cluster.start_node(&Arc::default()).await)
}

#[tokio::test(start_paused = true)]
async fn replaced_node_key_and_two_byzantine_voters_do_not_stall_a_restarted_voter() {
    let (mut cluster, _, channel) = start_with_channel(2).await;
    let (old_key, client) = replace_node_key(&mut cluster, &channel.client).await;
    let channel = TestChannel { client, ..channel };
    let forged = build_conflicting_report(&channel, &old_key);
    forge_reports(&cluster, &[0, 1], &forged);

    // Voter 5 knows that the key is replaced. Voter 6 learns it only after the byzantine voters' reports.
    cluster.crash_voter(5, true);
    cluster.connect_node(&channel.client, 5);
    cluster.crash_voter(6, true);
    cluster.lock_host(6).drops_requests = false;
    (0..4).for_each(|reporter| cluster.relay_report(reporter, 6));
    cluster.connect_node(&channel.client, 6);
    sleep(Duration::from_secs(2)).await;

    (0..2).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    let update = timeout(Duration::from_secs(10), channel.run_update());
    update
        .await
        .expect("the five honest voters certify each step");
}

#[tokio::test(start_paused = true)]
async fn restarted_voter_takes_over_what_three_voters_have_from_a_replaced_key() {
    let (mut cluster, _, channel) = start_with_channel(2).await;
    let (old_key, client) = replace_node_key(&mut cluster, &channel.client).await;
    let channel = TestChannel { client, ..channel };
    let reported = build_conflicting_report(&channel, &old_key);
    forge_reports(&cluster, &[0, 1, 2], &reported);
    cluster.crash_voter(5, true);
    (0..4).for_each(|reporter| cluster.relay_report(reporter, 5));
    let record = cluster.read_record(5, channel.slot);
    assert_eq!(record.pending, reported.pending);
    assert_eq!(record.close_request, reported.close_request);
}

/// Makes `key` an operator's key in settings version 1, on all voters and in the node.
async fn make_operator(cluster: &TestCluster, node: &Client, key: &IdentityKey) {
    let mut settings = cluster.cluster.manifest().settings.clone();
    (settings.version, settings.operator_keys) = (1, vec![key.public_identity()]);
    (settings.watchtower_keys).retain(|other| *other != key.public_identity());
    let approval = cluster.approve_admin_operation(AdminOperation::Amend(settings));
    assert_eq!(node.submit_approval(approval).await.unwrap(), 7);
}

#[tokio::test(start_paused = true)]
async fn close_request_of_an_operator_key_in_reports_closes_nothing() {
    for was_watchtower in [false, true] {
        let (cluster, _, channel) = start_with_channel(2).await;
        let key = match was_watchtower {
            true => cluster.watchtower_key.clone(),
            false => IdentityKey::from_seed(&[3; 32]),
        };
        make_operator(&cluster, &channel.client, &key).await;
        forge_reports(&cluster, &[0, 1], &build_conflicting_report(&channel, &key));
        // Voter 5 needs the reports of both byzantine voters, and then every quorum needs its vote.
        for voter in [4, 6] {
            cluster.lock_host(voter).drops_requests = true;
        }
        cluster.crash_voter(5, true);
        cluster.connect_node(&channel.client, 5);
        let records = channel.client.list_records().await.unwrap();
        assert!(records.iter().all(|record| record.close_request.is_none()));
        let update = timeout(Duration::from_secs(10), channel.run_update());
        update.await.expect("voter 5 votes to revoke");
    }
}

#[tokio::test(start_paused = true)]
async fn watchtower_reads_a_close_request_that_repeats_that_of_a_replaced_key() {
    for has_certificate in [true, false] {
        let (mut cluster, _, channel) = start_with_channel(2).await;
        let slot = channel.slot;
        if has_certificate {
            channel.client.force_close(slot).await.unwrap();
        } else {
            // Voters store a certificate only with a signature.
            channel.client.certify_close(slot, 0).await.unwrap();
        }
        let (_, node) = replace_node_key(&mut cluster, &channel.client).await;
        let watchtower = cluster.start_watchtower().await;
        let read_requesting_key = async || {
            let records = watchtower.list_records().await.unwrap();
            let record = records.into_iter().find(|record| record.slot == slot);
            Some(record.unwrap().close_request?.signature.key)
        };
        assert_eq!(read_requesting_key().await, None);
        node.force_close(slot).await.unwrap();
        assert_eq!(
            read_requesting_key().await,
            Some(cluster.node_key.public_identity()),
            "has_certificate: {has_certificate}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn watchtower_reads_a_close_request_after_a_replaced_key_requested_an_older_commitment() {
    let (mut cluster, _, channel) = start_with_channel(2).await;
    let slot = channel.slot;
    (channel.submit(vec![channel.build_hold()], None).await).unwrap();
    channel.client.certify_close(slot, 0).await.unwrap();
    let (_, node) = replace_node_key(&mut cluster, &channel.client).await;
    assert_eq!(
        channel.verify_close(&node.force_close(slot).await.unwrap()),
        1
    );
    node.shut_down().await;
    let records = cluster.start_watchtower().await.list_records().await;
    let record = records
        .unwrap()
        .into_iter()
        .find(|record| record.slot == slot);
    assert_eq!(
        (record.unwrap().close_request).map(|request| request.signature.key),
        Some(cluster.node_key.public_identity())
    );
}

#[tokio::test(start_paused = true)]
async fn node_does_not_adopt_an_amendment_that_expires_on_one_voter() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let admin_operation = approve_expired_amendment(&cluster)
        .proposal
        .admin_operation
        .clone();
    (1..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    cluster.submit_approval_at(
        0,
        &cluster.approve_admin_operation_until(admin_operation, NOW_S + 60),
        NOW_S,
    );
    sleep(Duration::from_secs(60)).await;
    for voter in 0..7 {
        let mut host = cluster.lock_host(voter);
        (host.now_s, host.drops_requests) = (NOW_S + 60, false);
        drop(host);
        cluster.connect_node(&channel.client, voter);
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(channel.client.get_settings().version, 0);
    channel.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn unexpired_amendment_of_one_voter_reaches_the_node_and_all_voters() {
    let (cluster, _, channel) = start_with_channel(2).await;
    cluster.submit_approval_at(0, &approve_second_amendment(&cluster), NOW_S);
    wait_until(|| channel.client.get_settings().version == 1).await;
    wait_until(|| (0..7).all(|voter| cluster.get_settings_version(voter) == 1)).await;
}

/// With the abandoned version 1, voter 0 would take version 2 for the one that made the node's key.
#[tokio::test(start_paused = true)]
async fn abandoned_amendment_is_replaced_after_a_later_version() {
    let (cluster, log, channel) = start_with_channel(2).await;
    channel.client.shut_down().await;
    let build_admin_operation = |version, node_key| {
        AdminOperation::Amend(Settings {
            version,
            node_key,
            ..cluster.cluster.manifest().settings.clone()
        })
    };
    let other_key = IdentityKey::from_seed(&[3; 32]).public_identity();
    let abandoned =
        cluster.approve_admin_operation_until(build_admin_operation(1, other_key), NOW_S);
    let [first, second] = [1, 2].map(|version| {
        cluster.approve_admin_operation(build_admin_operation(
            version,
            cluster.node_key.public_identity(),
        ))
    });
    for voter in 0..7 {
        cluster.submit_approval_at(
            voter,
            if voter == 0 { &abandoned } else { &first },
            NOW_S - 1,
        );
        cluster.submit_approval_at(voter, &second, NOW_S);
    }
    let client = cluster.start_node(&log).await;
    sleep(Duration::from_secs(11)).await;
    assert_eq!(
        cluster.call_voter(0, Request::GetAmendments { after_version: 0 }),
        Response::Amendments(vec![first, second])
    );
    (5..7).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    TestChannel { client, ..channel }.run_update().await;
}
