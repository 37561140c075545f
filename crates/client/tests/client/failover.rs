//! The steps that a node process leaves to its successors.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Witness};
use futures::future::try_join_all;
use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, ClientError, MemoryLog, StepRequest, VoterState};
use lnquorum_protocol::{
    AdminOperation, ChargeSubject, CoordinatorSignature, Epoch, Evidence, IncomingHtlcId,
    Operation, PAYMENT_SLOT, Payment, PaymentCircuit, ProposalEpoch, Refusal, Request, Response,
    SignedStep, Slot, Step, Update,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, build_offer, start_with_channel};
use crate::cluster::{HEIGHT, TestCluster, TestLedger, measure, wait_until};
use crate::fencing::{reconnect_voters, set_reachable, start_process};

fn build_request(slot: u32, operations: Vec<Operation>) -> StepRequest {
    StepRequest {
        slot,
        operations,
        step_metadata: Vec::new(),
        peer_nonce: None,
    }
}

/// Sends `request` to `voters` only, and stops `client`.
async fn crash_during_step(
    cluster: &TestCluster,
    client: &Client,
    request: StepRequest,
    voters: &[u8],
) {
    set_reachable(cluster, voters);
    let step = timeout(Duration::from_millis(100), client.submit(request));
    step.await.unwrap_err();
    client.shut_down().await;
}

/// Records the name and the slot of each request of a step's rounds that voter 0 serves from now on.
fn record_rounds(cluster: &TestCluster) -> Arc<Mutex<Vec<(&'static str, Slot)>>> {
    let rounds = Arc::new(Mutex::new(Vec::new()));
    let recorded = rounds.clone();
    cluster.set_hook(0, move |request, response| {
        let name = match request {
            Request::PromiseStep { .. } => Some("promise"),
            Request::AcceptStep(_) => Some("accept"),
            Request::Propose { .. } => Some("vote"),
            _ => None,
        };
        recorded.lock().extend(name.zip(request.slot()));
        Some(response)
    });
    rounds
}

#[tokio::test(start_paused = true)]
async fn third_process_completes_the_step_of_the_highest_proposal() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step =
        |offer_id| build_request(channel.slot, vec![Operation::CancelOfferId(offer_id)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[5, 6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4]);
    let second = start_process(&cluster).await;
    wait_until(|| second.is_available()).await;
    second.resume_slot(channel.slot).await.unwrap();
    crash_during_step(&cluster, &second, build_step(2000), &[0, 1, 2]).await;

    // This quorum lists the first step twice and the second once, until the proposal is relayed.
    set_reachable(&cluster, &[0, 3, 4, 5, 6]);
    let third = start_process(&cluster).await;
    wait_until(|| third.is_available()).await;
    let state = third.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().offer_ids.released, [2000]);
}

#[tokio::test(start_paused = true)]
async fn without_witnesses_the_lock_of_one_late_device_is_respected() {
    let (cluster, _, channel) = start_with_channel(0).await;
    let step = build_request(channel.slot, vec![Operation::CancelOfferId(1000)]);
    crash_during_step(&cluster, &channel.client, step, &[4]).await;
    set_reachable(&cluster, &[0, 1, 2, 3]);
    let client = start_process(&cluster).await;
    client.wait_until_recovered().await;
    reconnect_voters(&cluster, &client, &[0, 1, 2, 3, 4]);
    wait_until(|| client.is_available()).await;
    let state = client.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().offer_ids.released, [1000]);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn lock_of_connected_voters_outside_the_first_quorum_of_reports_blocks_no_step() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let step = build_request(channel.slot, vec![Operation::CancelOfferId(1000)]);
    crash_during_step(&cluster, &channel.client, step, &[5, 6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    let client = cluster.start_node(&Arc::default()).await;
    client.resume_slot(channel.slot).await.unwrap();
    set_reachable(&cluster, &[0, 1, 2, 5, 6]);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn step_of_a_minority_waits_for_a_slow_voter_only_if_its_check_fails() {
    const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);
    for (is_valid, expected_offer_ids) in [(true, vec![1000]), (false, vec![])] {
        let (cluster, _, channel) = start_with_channel(2).await;
        let step = build_request(channel.slot, vec![Operation::CancelOfferId(1000)]);
        crash_during_step(&cluster, &channel.client, step, &[3, 4]).await;
        set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
        for voter in 1..4 {
            cluster.set_hook(voter, move |request, response| match request {
                Request::CheckStep(_) if !is_valid => Some(Response::Refused(Refusal::Conflict)),
                _ => Some(response),
            });
        }
        let client = start_process(&cluster).await;
        // Voter 0 accepts the epoch first. A quorum of empty promises then needs its late promise.
        wait_until(|| client.get_health().voters[0].state == VoterState::Ready).await;
        cluster.lock_host(0).round_trip = SLOW_ROUND_TRIP;
        client.wait_until_recovered().await;
        let (resumed, duration) = measure(client.resume_slot(channel.slot)).await;
        let state = resumed.unwrap().state;
        assert_eq!(
            state.get_channel().unwrap().offer_ids.released,
            expected_offer_ids
        );
        assert_eq!(duration < SLOW_ROUND_TRIP, is_valid, "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unreported_step_that_restarted_voters_have_locked_on_is_finished() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step =
        |offer_id| build_request(channel.slot, vec![Operation::CancelOfferId(offer_id)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5]);
    let client = start_process(&cluster).await;
    wait_until(|| client.is_available()).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    for voter in 0..5 {
        cluster.crash_voter(voter, true);
        for reporter in (0..7).rev().filter(|&reporter| reporter != voter).take(4) {
            cluster.relay_report(reporter, voter);
        }
    }
    reconnect_voters(&cluster, &client, &[0, 1, 2, 3, 4, 5, 6]);
    sleep(Duration::from_secs(15)).await;
    let state = client.resume_slot(channel.slot).await.unwrap().state;
    assert_eq!(state.get_channel().unwrap().offer_ids.released, [1000]);
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn logged_circuit_whose_offer_id_the_other_node_used_up_is_abandoned() {
    let (cluster, log, channel) = start_with_channel(2).await;
    let payment = Payment {
        payment_hash: [9; 32],
        amount_msat: 1000,
        fee_limit_msat: 0,
    };
    let circuit = PaymentCircuit {
        slot: channel.slot,
        offer_id: 1000,
        amount_msat: 1000,
        cltv_expiry: HEIGHT + 100,
    };
    let operations = vec![
        Operation::AddPayment(Box::new(Arc::unwrap_or_clone(
            cluster.approve_admin_operation(AdminOperation::Pay(payment)),
        ))),
        Operation::RoutePayment {
            payment_hash: payment.payment_hash,
            circuit,
        },
    ];
    crash_during_step(
        &cluster,
        &channel.client,
        build_request(PAYMENT_SLOT, operations),
        &[],
    )
    .await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    let other = cluster.start_node(&Arc::<MemoryLog>::default()).await;
    let raise_floor = build_request(channel.slot, vec![Operation::RaiseOfferIdFloor(2000)]);
    other.submit(raise_floor).await.unwrap();

    let client = cluster.start_node(&log).await;
    let state = client.resume_slot(PAYMENT_SLOT).await.unwrap().state;
    assert!(state.payments.find_entry(&payment.payment_hash).is_none());
}

/// Confirms a close of `channel`, and a spend of its output that reveals `preimage`.
fn confirm_preimage(cluster: &TestCluster, channel: &TestChannel, preimage: [u8; 32]) {
    let state = channel.get_state();
    let mut outpoint = state.get_channel().unwrap().parameters().funding_outpoint;
    for witness in [Witness::new(), Witness::from_slice(&[preimage; 5])] {
        let transaction = Arc::new(Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn {
                previous_output: outpoint,
                witness,
                ..TxIn::default()
            }],
            output: vec![TxOut::NULL],
        });
        (cluster.ledger.spends.lock()).insert(outpoint, transaction.clone());
        outpoint = OutPoint::new(transaction.compute_txid(), 0);
    }
}

/// Asserts that the checks of `step` are valid, but not for another step or without a quorum.
fn assert_checks_cover_only(cluster: &TestCluster, step: &Step) {
    assert!(step.has_valid_checks(&cluster.cluster));
    let changes: [fn(&mut Step); 4] = [
        |step| step.header.sequence += 1,
        |step| step.header.parent_state = [0; 32],
        |step| step.operations.insert(0, step.operations[0].clone()),
        |step| {
            if let Some(Operation::AttachChecks(votes)) = step.operations.last_mut() {
                votes.pop();
            }
        },
    ];
    for change_step in changes {
        let mut changed = step.clone();
        change_step(&mut changed);
        assert!(!changed.has_valid_checks(&cluster.cluster));
    }
}

#[tokio::test(start_paused = true)]
async fn pending_unroute_does_not_stall_the_payment_slot_after_its_preimage_confirms() {
    const PREIMAGE: [u8; 32] = [9; 32];
    const VOTERS: [u8; 7] = [0, 1, 2, 3, 4, 5, 6];
    let cases = [0, 1, 3, 4].into_iter().flat_map(|vote_count| {
        [(false, false), (false, true), (true, false), (true, true)]
            .map(|(is_decided, has_log)| (vote_count, is_decided, has_log))
    });
    for (vote_count, is_decided, has_log) in cases {
        let (cluster, log, channel) = start_with_channel(2).await;
        let build_payment = |payment_hash| {
            let approval = cluster.approve_admin_operation(AdminOperation::Pay(Payment {
                payment_hash,
                amount_msat: 1000,
                fee_limit_msat: 0,
            }));
            Operation::AddPayment(Box::new(Arc::unwrap_or_clone(approval)))
        };
        let payment_hash = compute_payment_hash(&PREIMAGE);
        let circuit = PaymentCircuit {
            slot: channel.slot,
            offer_id: 1000,
            amount_msat: 1000,
            cltv_expiry: HEIGHT + 100,
        };
        for (slot, operation) in [
            (PAYMENT_SLOT, build_payment(payment_hash)),
            (
                PAYMENT_SLOT,
                Operation::RoutePayment {
                    payment_hash,
                    circuit,
                },
            ),
            (channel.slot, Operation::CancelOfferId(circuit.offer_id)),
        ] {
            let request = build_request(slot, vec![operation]);
            channel.client.submit(request).await.unwrap();
        }
        let build_unroute = || {
            build_request(
                PAYMENT_SLOT,
                vec![Operation::UnroutePayment {
                    payment_hash,
                    circuit,
                }],
            )
        };
        // A process's first step on a slot needs a decision.
        let first = match is_decided {
            true => {
                channel.client.shut_down().await;
                cluster.start_node(&log).await
            }
            false => channel.client.clone(),
        };
        let is_prepared = Arc::new(Mutex::new(false));
        cluster.set_hook(0, {
            let is_prepared = is_prepared.clone();
            move |request, response| {
                *is_prepared.lock() |= match request {
                    Request::CheckStep(_) => !is_decided,
                    request => matches!(request, Request::AcceptStep(_)),
                };
                Some(response)
            }
        });
        let crash_before_votes = async {
            wait_until(|| *is_prepared.lock()).await;
            set_reachable(&cluster, &VOTERS[..vote_count]);
            sleep(Duration::from_millis(100)).await;
        };
        tokio::select! {
            result = first.submit(build_unroute()) => panic!("expected no result: {result:?}"),
            () = crash_before_votes => first.shut_down().await,
        }
        let records = VOTERS.map(|voter| {
            set_reachable(&cluster, &[voter]);
            cluster.read_record(voter, PAYMENT_SLOT)
        });
        let locked = records.iter().filter(|record| !record.pending.is_empty());
        assert_eq!(locked.count(), vote_count);
        assert_eq!(records[0].proposal.is_some(), is_decided);
        if let Some(signed) = records[0].pending.first() {
            assert_checks_cover_only(&cluster, &signed.step);
        }
        confirm_preimage(&cluster, &channel, PREIMAGE);
        set_reachable(&cluster, &VOTERS[..5]);

        let log = if has_log { log } else { Arc::default() };
        // This node's own ledger view lacks the preimage, so only the voters can refuse.
        let mut options = cluster.build_options(&cluster.node_key, Some(log));
        options.ledger = Arc::<TestLedger>::default();
        let client = cluster.start_client(options).await;
        wait_until(|| client.is_available()).await;
        let state = client.resume_slot(PAYMENT_SLOT).await.unwrap().state;
        let entry = state.payments.find_entry(&payment_hash).unwrap();
        let is_lost = vote_count == 0 && !is_decided && !has_log;
        assert_eq!(entry.parts.contains(&circuit), is_lost);
        if is_lost {
            let error = client.submit(build_unroute()).await.unwrap_err();
            assert!(
                matches!(error, ClientError::Refused(Refusal::Policy(_))),
                "{error}"
            );
        }
        let request = build_request(PAYMENT_SLOT, vec![build_payment([1; 32])]);
        client.submit(request).await.unwrap();
    }
}

/// Needs no restart and no false report: two voters crash, which P8 allows.
#[tokio::test(start_paused = true)]
async fn successor_makes_progress_with_one_unreported_lock_and_two_crashed_voters() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step =
        |offer_id| build_request(channel.slot, vec![Operation::CancelOfferId(offer_id)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5]);
    let client = start_process(&cluster).await;
    wait_until(|| client.is_available()).await;
    client.resume_slot(channel.slot).await.unwrap();
    reconnect_voters(&cluster, &client, &[2, 3, 4, 5, 6]);
    sleep(Duration::from_secs(15)).await;
    let step = timeout(Duration::from_secs(600), client.submit(build_step(2000)));
    step.await.expect("no certificate after 600 s").unwrap();
}

/// No voter is faulty: three restart with intact disks, and adopt both steps from the reports.
#[tokio::test(start_paused = true)]
async fn successor_makes_progress_after_restarted_voters_adopt_two_steps() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let build_step =
        |offer_id| build_request(channel.slot, vec![Operation::CancelOfferId(offer_id)]);
    crash_during_step(&cluster, &channel.client, build_step(1000), &[6]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5]);
    let second = start_process(&cluster).await;
    wait_until(|| second.is_available()).await;
    second.resume_slot(channel.slot).await.unwrap();
    crash_during_step(&cluster, &second, build_step(2000), &[5]).await;
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    for voter in 0..3 {
        cluster.crash_voter(voter, true);
        (3..7).for_each(|reporter| cluster.relay_report(reporter, voter));
    }
    let client = cluster.start_node(&Arc::default()).await;
    client.resume_slot(channel.slot).await.unwrap();
    TestChannel { client, ..channel }.run_update().await;
}

#[tokio::test(start_paused = true)]
async fn busiest_slot_is_promised_first_and_only_its_first_step_needs_acceptances() {
    let (cluster, _, idle) = start_with_channel(2).await;
    let busy = TestChannel::open(&cluster, &idle.client).await;
    busy.run_update().await;
    busy.client.shut_down().await;
    let rounds = record_rounds(&cluster);
    let client = cluster.start_node(&Arc::default()).await;
    assert_eq!(rounds.lock().drain(..).next(), Some(("promise", busy.slot)));
    for offer_id in [1000, 2000] {
        let request = build_request(busy.slot, vec![Operation::CancelOfferId(offer_id)]);
        client.submit(request).await.unwrap();
    }
    assert_eq!(
        *rounds.lock(),
        ["accept", "vote", "vote"].map(|name| (name, busy.slot))
    );
}

#[tokio::test(start_paused = true)]
async fn promises_of_many_slots_share_their_round_trips() {
    let (cluster, log, channel) = start_with_channel(2).await;
    let states = try_join_all((0..100).map(|_| channel.client.reserve_slot()))
        .await
        .unwrap();
    sleep(Duration::from_secs(1)).await;
    channel.client.shut_down().await;
    let client = cluster
        .start_client(cluster.build_options(&cluster.node_key, Some(log)))
        .await;
    wait_until(|| client.is_available()).await;
    let resumptions = try_join_all(states.iter().map(|state| client.resume_slot(state.slot)));
    let (resumed, simulated_time) = measure(resumptions).await;
    resumed.unwrap();
    assert!(
        simulated_time < 3 * cluster.lock_host(4).round_trip,
        "{simulated_time:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn owner_obtains_a_decision_if_voters_have_promised_an_earlier_process() {
    let (cluster, _, channel) = start_with_channel(2).await;
    let request = Request::PromiseStep {
        slot: channel.slot,
        sequence: channel.get_state().sequence + 1,
        epoch: ProposalEpoch {
            key_version: 0,
            epoch: Epoch {
                number: 1,
                process_id: [0; 32],
            },
        },
    };
    for voter in 0..3 {
        let response = channel.client.request(voter, request.clone()).await;
        assert!(matches!(response, Ok(Response::Promise(_))));
    }
    let rounds = record_rounds(&cluster);
    channel.run_update().await;
    assert!(rounds.lock().contains(&("accept", channel.slot)));
}

/// Processes of format 3 could leave one.
#[tokio::test(start_paused = true)]
async fn split_vote_without_a_proposal_refuses_the_step() {
    let (cluster, _, channel) = start_with_channel(2).await;
    for voter in 0..6 {
        let operations = vec![Operation::CancelOfferId(u64::from(voter % 2))];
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
        let request = Request::Propose {
            step: Arc::new(SignedStep { step, signature }),
            outputs: None,
            statements: Arc::default(),
            decision: None,
        };
        channel.client.request(voter, request).await.unwrap();
    }
    let result = channel
        .submit(vec![Operation::CancelOfferId(2)], None)
        .await;
    assert_eq!(result.err(), Some(ClientError::Refused(Refusal::Conflict)));
    channel.verify_close(&channel.client.force_close(channel.slot).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn device_that_has_a_certificate_which_the_successor_lacks_is_not_faulty() {
    let (cluster, _, channel) = start_with_channel(2).await;
    channel
        .sign_remote(vec![build_offer(0, HEIGHT + 100)])
        .await
        .unwrap();
    // All voters get the step, but only device 0 its certificate. The successor's quorums leave it out.
    tokio::join!(channel.store_secret_and_hold(), async {
        wait_until(|| !cluster.read_record(6, channel.slot).pending.is_empty()).await;
        set_reachable(&cluster, &[0]);
    });
    sleep(Duration::from_millis(10)).await;
    channel.client.shut_down().await;
    assert!(cluster.get_sequence(0, channel.slot) > cluster.get_sequence(1, channel.slot));
    set_reachable(&cluster, &[0, 1, 2, 3, 4, 5, 6]);
    for voter in 0..7 {
        cluster.set_hook(voter, move |request, response| match request {
            Request::GetReport(_) | Request::PromiseStep { .. } if voter == 0 => None,
            // As after an upgrade, the successor must have the commitment signed again.
            Request::GetOfferStatements(_) => Some(Response::OfferStatements(Vec::new())),
            _ => Some(response),
        });
    }
    let signing_count = cluster.lock_host(0).signing_count;
    let client = cluster.start_node(&Arc::default()).await;
    assert_eq!(
        client.resume_slot(channel.slot).await.unwrap().state,
        channel.get_state()
    );
    assert!(cluster.lock_host(0).signing_count > signing_count);
    assert_eq!(client.get_health().voters[0].last_fault, None);
}

/// `voters` have received the step. Three of them force the successor to finish it.
async fn check_write_off_after_an_outage(voters: &[u8]) {
    let (cluster, log, channel) = start_with_channel(2).await;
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
    let charge = channel.client.obtain_charge(subject, amount_msat);
    charge.await.unwrap();
    let evidence = Evidence::WriteOff;
    let operations = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::BarCircuits { htlc_id },
    ];
    let request = build_request(slot, operations);
    (0..7).for_each(|voter| cluster.lock_host(voter).drops_proposals = !voters.contains(&voter));
    (timeout(Duration::from_secs(1), channel.client.submit(request)).await).unwrap_err();
    channel.client.shut_down().await;

    for voter in 0..7 {
        let mut host = cluster.lock_host(voter);
        (host.now_s, host.drops_proposals) = (host.now_s + 20 * 60, false);
    }
    let client = cluster.start_node(&log).await;
    let resumed = timeout(Duration::from_secs(600), client.resume_slot(slot)).await;
    let state = resumed.expect("no certificate after 600 s").unwrap().state;
    assert_eq!(state.list_circuits().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn pending_write_off_is_finished_after_its_charge_has_expired() {
    check_write_off_after_an_outage(&[]).await;
    check_write_off_after_an_outage(&[0, 1, 2]).await;
}
