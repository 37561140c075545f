//! The rounds that a forward takes, and its refusals.

use std::sync::atomic::{AtomicUsize, Ordering};

use lnquorum_client::{PaymentReceiver, PaymentVerdict};
use lnquorum_protocol::{
    HtlcRouting, Missing, PAYMENT_SLOT, Refusal, Request, Response, Rule, VoterIndex,
    WatchtowerPass,
};

use super::*;
use crate::cluster::measure;
use crate::inbound_payments::TestHost;

fn count_admission_queries(cluster: &TestCluster, voter: VoterIndex) -> Arc<AtomicUsize> {
    let query_count = Arc::new(AtomicUsize::new(0));
    let counter = query_count.clone();
    cluster.set_hook(voter, move |request, response| {
        let is_query = matches!(request, Request::GetBudgetStatements(query) if !query.admission_ids.is_empty());
        counter.fetch_add(is_query.into(), Ordering::Relaxed);
        Some(response)
    });
    query_count
}

/// Has `voter` vote, but withhold each statement as if `slot` had a conflicting request.
fn withhold_statements(cluster: &TestCluster, voter: VoterIndex, slot: u32) {
    cluster.set_hook(voter, move |_, mut response| {
        let conflict = Err(Missing::Evidence(Rule::FeeReserve, slot).into());
        match &mut response {
            Response::StepVote(vote) => vote.budget_statements.fill(conflict),
            Response::BudgetStatements(verdicts) => verdicts.admissions.fill(conflict),
            _ => {}
        }
        Some(response)
    });
}

fn assert_refused(result: Result<(), ClientError>, expected_text: &str) {
    let Err(ClientError::Rejected(Refusal::Policy(violation))) = result else {
        panic!("expected a rejection, got {result:?}")
    };
    assert_eq!(violation.rule, Rule::FeeReserve);
    assert!(violation.to_string().contains(expected_text), "{violation}");
}

#[tokio::test(start_paused = true)]
async fn budgets_add_no_round_and_no_step_to_a_forward() {
    let fixture = Fixture::start().await;
    let query_count = count_admission_queries(&fixture.cluster, 0);
    let count_steps = || {
        let slots = [PAYMENT_SLOT, fixture.incoming.slot, fixture.outgoing.slot];
        slots.map(|slot| fixture.get_client().get_state(slot).unwrap().sequence)
    };
    // The first forward warms the points and the nonces.
    fixture.run_forward(1_000).await;
    let mut costs = Vec::new();
    for amount_sat in [5_999, AMOUNT_SAT, 1_000_000] {
        wait_until(|| fixture.list_budgets().is_empty()).await;
        sleep(Duration::from_secs(1)).await;
        let initial_counts = count_steps();
        let (forward, duration) = measure(async {
            let forward = fixture.receive_htlc(amount_sat).await;
            fixture.offer_htlc(forward).await.unwrap();
            forward
        })
        .await;
        let step_counts = [0, 1, 2].map(|index| count_steps()[index] - initial_counts[index]);
        costs.push((step_counts, duration));
        let budget_count = if amount_sat < 6_000 { 0 } else { 2 };
        assert_eq!(fixture.list_budgets().len(), budget_count);
        fixture.fulfill_forward(forward).await;
    }
    for (step_counts, duration) in &costs {
        assert_eq!(*step_counts, [0, 4, 3]);
        assert!(
            *duration < costs[0].1 + Duration::from_millis(10),
            "{costs:?}"
        );
    }
    assert_eq!(query_count.load(Ordering::Relaxed), 0);
    fixture.assert_outputs_are_free().await;
}

#[tokio::test(start_paused = true)]
async fn circuit_of_an_irrevocable_htlc_gets_its_budgets_and_a_second_circuit_a_new_one() {
    let fixture = Fixture::start().await;
    let (mut forward, operations) = fixture.build_hold(AMOUNT_SAT);
    let update = build_add(AMOUNT_SAT * 1000, INCOMING_EXPIRY, ());
    receive_update(&fixture.incoming, update).await;
    (fixture
        .incoming
        .submit(operations[1..].to_vec(), None)
        .await)
        .unwrap();
    let cancellation = vec![Operation::CancelOfferId(forward.circuit.offer_id)];
    fixture.outgoing.submit(cancellation, None).await.unwrap();
    forward.circuit.offer_id = 77;
    let (htlc_id, evidence, circuit) = (0, Evidence::Certified, forward.circuit);
    let reroute = vec![
        Operation::UnrouteHtlc { htlc_id, evidence },
        Operation::RouteHtlc { htlc_id, circuit },
    ];
    fixture.incoming.submit(reroute, None).await.unwrap();
    fixture.offer_htlc(forward).await.unwrap();
    wait_until(|| fixture.list_budgets().len() == 2).await;
    let circuits = Vec::from_iter(fixture.list_budgets().iter().map(Budget::get_circuit));
    assert_eq!(circuits, [None, Some(circuit)]);
    fixture.fulfill_forward(forward).await;
    fixture.assert_outputs_are_free().await;
}

#[tokio::test(start_paused = true)]
async fn two_voters_that_withhold_statements_stop_no_forward_and_three_fail_it() {
    let fixture = Fixture::start().await;
    let slot = fixture.outgoing.slot;
    (0..2).for_each(|voter| withhold_statements(&fixture.cluster, voter, slot));
    fixture.run_forward(AMOUNT_SAT).await;
    withhold_statements(&fixture.cluster, 2, slot);
    let forward = fixture.receive_htlc(AMOUNT_SAT).await;
    let (result, duration) = measure(fixture.offer_htlc(forward)).await;
    assert_refused(result, "statements");
    assert_eq!(duration.as_secs(), 5);
    fixture.sign_failure(forward).await;
    fixture.incoming.store_secret_and_hold().await;
    fixture.incoming.revoke_local().await.unwrap();
    fixture.cluster.lock_host(2).hook = None;
    wait_until(|| fixture.list_budgets().is_empty()).await;
    fixture.run_forward(AMOUNT_SAT).await;
}

#[tokio::test(start_paused = true)]
async fn forward_beyond_the_quota_is_refused_until_an_earlier_one_ends() {
    let fixture = Fixture::start().await;
    let first = fixture.receive_htlc(1_000_000).await;
    fixture.receive_htlc(1_000_000).await;
    let third = fixture.receive_htlc(1_000_000).await;
    assert_refused(fixture.offer_htlc(third).await, "a quarter of 10000000 sat");
    fixture.offer_htlc(first).await.unwrap();
    fixture.fulfill_forward(first).await;
    // The first forward's incoming budget has not ended yet.
    assert_eq!(fixture.list_budgets().len(), 3);
    fixture.offer_htlc(third).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_forwards_count_against_max_unbudgeted_sat_also_after_a_restart() {
    let mut fixture = Fixture::start_with(Limits {
        max_unbudgeted_sat: 40_000,
        ..Limits::default()
    })
    .await;
    let mut forwards = Vec::new();
    for _ in 0..2 {
        forwards.push(fixture.receive_htlc(5_000).await);
        fixture.offer_htlc(*forwards.last().unwrap()).await.unwrap();
    }
    fixture.restart_node(false).await;
    let third = fixture.receive_htlc(5_000).await;
    assert_refused(fixture.offer_htlc(third).await, "a quarter of 40000 sat");
    fixture.fulfill_forward(forwards[0]).await;
    fixture.offer_htlc(third).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn peer_that_withholds_a_revocation_keeps_no_output() {
    for (amount_sat, is_failed, expected_delay_s) in [
        (1_000_000, false, 5),
        (1_000_000, true, 5),
        (AMOUNT_SAT, false, 30),
    ] {
        let fixture = Fixture::start().await;
        let forward = fixture.hold_htlc(amount_sat).await;
        if is_failed {
            store_revocation(&fixture.incoming).await;
            fixture.sign_failure(forward).await;
        }
        let ((), duration) = measure(wait_until(|| fixture.list_budgets().is_empty())).await;
        assert_eq!(duration.as_secs(), expected_delay_s);
        let state = fixture.incoming.get_state();
        assert_eq!(
            state.get_channel().unwrap().htlcs[0].link,
            HtlcRouting::Unroutable
        );
        // The client's own steps keep the caller's step metadata.
        let resumed = fixture.get_client().finish_steps(state.slot).await.unwrap();
        assert!(resumed.step_metadata.is_some_and(
            |step_metadata| step_metadata.is_current && step_metadata.bytes.len() == 1
        ));
        store_revocation(&fixture.incoming).await;
        let error = fixture.offer_htlc(forward).await.unwrap_err();
        assert_eq!(error.find_rule(), Some(Rule::ForwardOnce));
    }
}

#[tokio::test(start_paused = true)]
async fn received_part_is_backed_only_once_an_update_quorum_has_its_admitted_budget() {
    let fixture = Fixture::start().await;
    let (
        Forward {
            incoming_htlc_id, ..
        },
        _,
    ) = fixture.build_hold(AMOUNT_SAT);
    let update = build_add(AMOUNT_SAT * 1000, INCOMING_EXPIRY, ());
    receive_update(&fixture.incoming, update).await;
    let (client, state) = (fixture.get_client(), fixture.incoming.get_state());
    let htlc = state.get_channel().unwrap().htlcs[0].htlc;
    client.request_allowance(&state, &htlc).unwrap();
    client.wait_for_allowances(&[incoming_htlc_id]).await;
    let has_admitted_budget = |voter: &u8| {
        let certified = fixture
            .cluster
            .read_record(*voter, incoming_htlc_id.slot)
            .certified;
        certified
            .unwrap()
            .state
            .iter_admitted_budgets(0, None)
            .count()
            == 1
    };
    assert!((0..7).filter(has_admitted_budget).count() >= 5);
    client.request_allowance(&state, &htlc).unwrap();
    assert_eq!(fixture.list_budgets().len(), 1);
    send_update(&fixture.incoming, build_fulfill(0))
        .await
        .unwrap();
    fixture.assert_outputs_are_free().await;
}

#[tokio::test(start_paused = true)]
async fn budget_of_an_expected_part_is_admitted_as_soon_as_the_part_is_irrevocable() {
    for is_part in [false, true] {
        let fixture = Fixture::start().await;
        fixture.get_client().set_part_filter(move |_| is_part);
        let update = build_add(AMOUNT_SAT * 1000, INCOMING_EXPIRY, ());
        receive_update(&fixture.incoming, update).await;
        let state = fixture.incoming.get_state();
        assert_eq!(
            state.iter_admitted_budgets(0, None).count(),
            usize::from(is_part)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn expected_part_that_stays_revocable_keeps_its_budget_for_30_s() {
    let fixture = Fixture::start().await;
    fixture.get_client().set_part_filter(|_| true);
    let (_, mut operations) = fixture.build_hold(1_000_000);
    operations.retain(|operation| !matches!(operation, Operation::RouteHtlc { .. }));
    fixture.incoming.submit(operations, None).await.unwrap();
    tokio::time::sleep(Duration::from_secs(29)).await;
    assert_eq!(fixture.list_budgets().len(), 1);
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(fixture.list_budgets().is_empty());
}

#[tokio::test(start_paused = true)]
async fn payment_whose_budget_gets_no_statements_is_refused_by_its_first_call() {
    let fixture = Fixture::start().await;
    (0..3).for_each(|voter| withhold_statements(&fixture.cluster, voter, fixture.outgoing.slot));
    let (
        Forward {
            incoming_htlc_id, ..
        },
        _,
    ) = fixture.build_hold(AMOUNT_SAT);
    let update = build_add(AMOUNT_SAT * 1000, INCOMING_EXPIRY, ());
    receive_update(&fixture.incoming, update).await;
    let watchtower = fixture.cluster.start_watchtower().await;
    watchtower.report_watchtower_pass(WatchtowerPass {
        height: HEIGHT,
        completed_at_ms: watchtower.get_time().as_millis() as u64,
        failing_channel_count: 0,
    });
    wait_until(|| fixture.get_client().check_watchtowers().is_ok()).await;
    let receiver = PaymentReceiver::new(fixture.get_client().clone());
    let (host, parts) = (&TestHost::new(&fixture.cluster), [incoming_htlc_id]);
    let verdict = tokio::select! {
        verdict = receiver.settle_payment(PREIMAGE, &parts, host) => verdict,
        () = receiver.run(host) => panic!("the client is fenced"),
    };
    let Ok(PaymentVerdict::Refused(error)) = verdict else {
        panic!("expected a refusal, got {verdict:?}")
    };
    assert_refused(Err(error), "statements");
}
