//! Reads of the voters' records, when a slow voter or a bad entry stands in the way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::TermPoints;
use lnquorum_protocol::{
    AdminOperation, Attested, Certificate, CoordinatorSignature, MAX_STEP_BYTES, Operation,
    PointEvidence, REPORT_SLOT_COUNT, Refusal, Report, Request, Response, Settings, SignedStep,
    Slot, SlotReport, Step, StepHeader, StoredRecord, TermStatement, Transition, Vote, VoteRecord,
    count_encoded_bytes, hash_operations,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::channel::{TestChannel, build_offer, derive_peer_point, start_with_channel};
use crate::cluster::{HEIGHT, NOW_S, TestCluster, measure};

const SLOW_ROUND_TRIP: Duration = Duration::from_secs(3);

/// Has `voter` leave the close out of its records, and refuse to vote for it again.
fn hide_close(cluster: &TestCluster, voter: u8) {
    let (identity, shared) = (cluster.get_identity(voter), cluster.cluster.clone());
    cluster.set_hook(voter, move |_, mut response| {
        match &mut response {
            Response::Record(record) => record.close_certificates.clear(),
            Response::CloseVote(_) => response = Response::Refused(Refusal::Conflict),
            Response::Report(report) => {
                let report = Arc::make_mut(report);
                (report.statement.slots.iter_mut()).for_each(|slot| slot.close_request = None);
                report.vote.attestation =
                    identity.attest(&shared.hash_statement(&report.statement));
            }
            _ => {}
        }
        Some(response)
    });
}

#[tokio::test(start_paused = true)]
async fn close_that_only_a_slow_voter_reports_is_found() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let close = channel.client.force_close(channel.slot).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    (0..7)
        .filter(|voter| *voter != 4)
        .for_each(|voter| hide_close(&cluster, voter));
    cluster.lock_host(4).round_trip = SLOW_ROUND_TRIP;
    cluster.lock_host(6).drops_requests = true;

    let watchtower = cluster.start_watchtower().await;
    let (records, duration) = measure(watchtower.list_records()).await;
    assert!(duration < SLOW_ROUND_TRIP);
    assert_eq!(records.unwrap().last().unwrap().close_request, None);
    sleep(SLOW_ROUND_TRIP).await;
    let records = watchtower.list_records().await.unwrap();
    assert!(records.last().unwrap().close_request.is_some());

    let watchtower = cluster.start_watchtower().await;
    let (certificate, duration) = measure(watchtower.certify_close(channel.slot, 0)).await;
    assert_eq!(certificate.unwrap(), close.certificate);
    assert!(duration < 2 * SLOW_ROUND_TRIP);
    // The search for a certificate that nobody has ends despite the silent voter.
    watchtower.certify_close(channel.slot, 1).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn records_are_listed_despite_an_expired_amendment_and_two_silent_voters() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let settings = Settings {
        version: 1,
        ..cluster.cluster.manifest().settings.clone()
    };
    let approval = cluster.approve_admin_operation_until(AdminOperation::Amend(settings), NOW_S);
    cluster.submit_approval_at(2, &approval, NOW_S - 1);
    (0..2).for_each(|voter| cluster.lock_host(voter).drops_requests = true);
    let records = cluster
        .start_watchtower()
        .await
        .list_records()
        .await
        .unwrap();
    assert_eq!(records.last().unwrap().slot, channel.slot);
}

/// Returns the report of a step that the node has signed for the unused `slot`.
fn build_pending_report(channel: &TestChannel, cluster: &TestCluster, slot: Slot) -> SlotReport {
    let operations = vec![Operation::RaiseOfferIdFloor(0)];
    let header = StepHeader {
        slot,
        operations: hash_operations(&operations),
        ..(channel
            .client
            .get_certified(channel.slot)
            .unwrap()
            .certificate)
            .header
    };
    let signature = CoordinatorSignature {
        key: cluster.node_key.public_identity(),
        attestation: (cluster.node_key).attest(&cluster.cluster.hash_request(&header)),
    };
    let step = Step { header, operations };
    SlotReport {
        slot,
        pending: vec![Arc::new(SignedStep { step, signature })],
        ..SlotReport::default()
    }
}

/// Returns the report of a certified copy of `channel` in `slot`.
fn build_certified_report(channel: &TestChannel, cluster: &TestCluster, slot: Slot) -> SlotReport {
    let mut certified = Arc::unwrap_or_clone(channel.client.get_certified(channel.slot).unwrap());
    Arc::make_mut(&mut certified.state).slot = slot;
    let Certificate { header, votes } = &mut certified.certificate;
    (header.slot, header.state) = (slot, certified.state.compute_digest());
    let digest = cluster.cluster.hash_statement(header);
    for vote in votes {
        vote.attestation = cluster.get_identity(vote.voter).attest(&digest);
    }
    SlotReport {
        slot,
        certified: Some(Arc::new(certified)),
        ..SlotReport::default()
    }
}

/// Has `voter` append `added`, whose slots ascend, to pages of `page_slot_count` slots. Returns the
/// list of the pages that it sends.
fn add_reports(
    cluster: &TestCluster,
    voter: u8,
    added: Vec<SlotReport>,
    page_slot_count: u32,
) -> Arc<Mutex<Vec<Report>>> {
    let (identity, shared) = (cluster.get_identity(voter), cluster.cluster.clone());
    let pages = Arc::new(Mutex::new(Vec::new()));
    let sent_pages = pages.clone();
    cluster.set_hook(voter, move |_, mut response| {
        if let Response::Report(report) = &mut response {
            let Attested { statement, vote } = Arc::make_mut(report);
            let first_slot = statement.request.first_slot;
            for report in added.iter().filter(|report| report.slot >= first_slot) {
                if report.slot - first_slot >= page_slot_count {
                    statement.next_slot = Some(report.slot);
                    break;
                }
                statement.slots.push(report.clone());
            }
            vote.attestation = identity.attest(&shared.hash_statement(statement));
            sent_pages.lock().push(statement.clone());
        }
        Some(response)
    });
    pages
}

#[tokio::test(start_paused = true)]
async fn refresh_lists_only_changed_slots_and_reads_known_pages_concurrently() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let other = TestChannel::open(&cluster, &channel.client).await;
    let round_trip = Duration::from_millis(100);
    (0..7).for_each(|voter| cluster.lock_host(voter).round_trip = round_trip);
    let watchtower = cluster.start_watchtower().await;
    let mut records = BTreeMap::new();
    let mut refresh_records = async || {
        // The certificates of the last step reach all voters.
        sleep(Duration::from_secs(1)).await;
        let (slots, duration) = measure(watchtower.refresh_records(&mut records, 5)).await;
        let expected = watchtower.list_records().await.unwrap();
        assert_eq!(records.len(), expected.len());
        for (record, expected) in records.values().zip(expected) {
            assert_eq!(record.certified, expected.certified);
            assert_eq!(record.pending_steps, expected.pending_steps);
            assert_eq!(record.close_request, expected.close_request);
        }
        (slots.unwrap(), duration)
    };
    let (all_slots, _) = refresh_records().await;
    assert!(all_slots.ends_with(&[channel.slot, other.slot]));
    assert!(refresh_records().await.0.is_empty());
    channel.sign_remote(Vec::new()).await.unwrap();
    assert_eq!(refresh_records().await.0, [channel.slot]);

    let add_to_all = |added: &[SlotReport]| {
        (0..7).for_each(|voter| {
            drop(add_reports(
                &cluster,
                voter,
                added.to_vec(),
                REPORT_SLOT_COUNT,
            ))
        })
    };
    let pending_slots = [REPORT_SLOT_COUNT - 1, REPORT_SLOT_COUNT + 1];
    let certified_slots = [REPORT_SLOT_COUNT, 50_000, 90_000];
    let pending = pending_slots.map(|slot| build_pending_report(&channel, &cluster, slot));
    let certified = certified_slots.map(|slot| build_certified_report(&channel, &cluster, slot));
    let mut added = [&pending[..], &certified].concat();
    added.sort_by_key(|report| report.slot);
    add_to_all(&added);
    let added_slots = Vec::from_iter(added.iter().map(|report| report.slot));
    assert_eq!(refresh_records().await.0, added_slots);
    let (slots, duration) = refresh_records().await;
    assert_eq!(slots, pending_slots);
    assert!(duration < 3 * round_trip, "{duration:?}");
    add_to_all(&certified);
    assert_eq!(refresh_records().await.0, pending_slots);
    assert!(refresh_records().await.0.is_empty());

    other.client.force_close(other.slot).await.unwrap();
    assert_eq!(refresh_records().await.0, [other.slot]);
}

#[tokio::test(start_paused = true)]
async fn one_witness_sends_each_state_and_a_lying_one_adds_no_page_to_the_others() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let slots = (1..100).map(|index| index * REPORT_SLOT_COUNT);
    let forged = slots.map(|slot| build_pending_report(&channel, &cluster, slot));
    add_reports(&cluster, 6, forged.collect(), Slot::MAX);
    cluster.lock_host(6).round_trip = Duration::from_millis(40);
    let pages = Vec::from_iter((0..6).map(|voter| {
        cluster.lock_host(voter).round_trip = Duration::from_millis(10) * voter.into();
        add_reports(&cluster, voter, Vec::new(), REPORT_SLOT_COUNT)
    }));
    let watchtower = cluster.start_watchtower().await;
    for _ in 0..2 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(watchtower.list_records().await.unwrap().len(), 2 + 99);
        sleep(Duration::from_secs(1)).await;
        for pages in &pages {
            let pages = std::mem::take(&mut *pages.lock());
            assert_eq!(pages.len(), 1);
            assert!(pages[0].slots.is_empty());
        }
    }
}

/// Returns a step of 15 MiB that format 2 accepted: an offer, and a revocation with a padded dispute.
async fn build_oversized_step(cluster: &TestCluster, channel: &TestChannel) -> Arc<SignedStep> {
    let mut revocation = channel
        .client
        .prepare_revocation(channel.slot)
        .await
        .unwrap();
    let Operation::RevokeLocal { next_point, .. } = &mut revocation else {
        unreachable!()
    };
    let point = derive_peer_point(0);
    let points = TermPoints(vec![point; (15 << 20) / count_encoded_bytes(&point)]);
    let statement = TermStatement {
        slot: channel.slot,
        number: 2,
        points,
    };
    let attestation = (cluster.get_identity(0)).attest(&cluster.cluster.hash_statement(&statement));
    let vote = Vote {
        voter: 0,
        attestation,
    };
    next_point.evidence = PointEvidence::Disputes(vec![Attested { statement, vote }]);
    let offer = Operation::SignRemote {
        number: 2,
        updates: vec![build_offer(0, HEIGHT + 100)],
        dropped_htlc_ids: Vec::new(),
    };
    let (operations, state) = (vec![offer, revocation], channel.get_state());
    let (settings, parent) = (
        channel.client.get_settings(),
        Some((&*state, state.compute_digest())),
    );
    let transition = Transition::compute(
        &cluster.cluster,
        &settings,
        channel.slot,
        parent,
        &operations,
    );
    let header = transition.unwrap().header;
    let signature = CoordinatorSignature {
        key: cluster.node_key.public_identity(),
        attestation: (cluster.node_key).attest(&cluster.cluster.hash_request(&header)),
    };
    Arc::new(SignedStep {
        step: Step { header, operations },
        signature,
    })
}

#[tokio::test(start_paused = true)]
async fn stored_oversized_step_blocks_no_read_and_its_offer_is_seen() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel.sign_remote(Vec::new()).await.unwrap();
    channel.store_secret_and_hold().await;
    let signed = build_oversized_step(&cluster, &channel).await;
    let error = channel
        .submit(signed.step.operations.clone(), None)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("above the limit"), "{error}");
    sleep(Duration::from_secs(1)).await;
    channel.client.shut_down().await;

    let votes = VoteRecord {
        pending: vec![signed.clone()],
        revoked_count: 1,
        ..VoteRecord::default()
    };
    let (key, mut value) = StoredRecord::Votes(channel.slot, votes).encode();
    value[0] = 2;
    for voter in 0..7 {
        cluster
            .lock_host(voter)
            .disk
            .insert(key.clone(), value.clone());
        cluster.crash_voter(voter, true);
        cluster.set_hook(voter, |request, response| {
            let is_small = count_encoded_bytes(&response) < MAX_STEP_BYTES;
            (is_small || matches!(request, Request::GetPendingStep(_))).then_some(response)
        });
    }
    let watchtower = cluster.start_watchtower().await;
    for _ in 0..2 {
        watchtower.list_records().await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let records = watchtower.list_records().await.unwrap();
    let [pending] = &records.last().unwrap().pending_steps[..] else {
        panic!("expected one pending step")
    };
    assert_eq!(pending.step.operations, signed.step.operations[..1]);
    let close = watchtower.force_close(channel.slot).await.unwrap();
    assert_eq!(channel.verify_close(&close), 1);
}
