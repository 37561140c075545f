//! A successor finishes what an earlier process has left, and requests no output twice.

use std::collections::BTreeSet;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::history::HistoryResponse;
use lnquorum_protocol::{Request, Response};
use tokio::time::timeout;

use super::*;

#[tokio::test(start_paused = true)]
async fn forward_continues_after_a_restart_or_a_failover_at_each_stage() {
    for keeps_log in [true, false] {
        let mut fixture = Fixture::start().await;
        let (forward, operations) = fixture.build_hold(AMOUNT_SAT);
        fixture.incoming.submit(operations, None).await.unwrap();
        fixture.restart_node(keeps_log).await;
        acknowledge_updates(&fixture.incoming).await;
        store_revocation(&fixture.incoming).await;
        fixture.restart_node(keeps_log).await;
        // It would get the same outputs if the successor did not know the first forward's.
        fixture.run_forward(AMOUNT_SAT).await;
        fixture.offer_htlc(forward).await.unwrap();
        fixture.restart_node(keeps_log).await;
        fixture.fulfill_forward(forward).await;
        fixture.restart_node(keeps_log).await;
        fixture.assert_outputs_are_free().await;
    }
}

#[tokio::test(start_paused = true)]
async fn request_that_only_some_voters_have_blocks_no_forward_of_a_successor() {
    for voter_count in 1..=4 {
        let mut fixture = Fixture::start().await;
        let (_, operations) = fixture.build_hold(AMOUNT_SAT);
        let set_reachable = |fixture: &Fixture, is_reachable: bool| {
            (0..7 - voter_count)
                .for_each(|voter| fixture.cluster.lock_host(voter).drops_requests = !is_reachable)
        };
        set_reachable(&fixture, false);
        let submission = fixture.incoming.submit(operations, None);
        (timeout(Duration::from_millis(300), submission).await).unwrap_err();
        fixture.get_client().shut_down().await;
        set_reachable(&fixture, true);
        fixture.restart_node(false).await;

        // The next forward has its requests on another slot.
        let stalled = fixture.incoming.clone();
        fixture.incoming = TestChannel::open(&fixture.cluster, &stalled.client).await;
        fixture.outgoing = TestChannel::open(&fixture.cluster, &stalled.client).await;
        let forward = fixture.receive_htlc(AMOUNT_SAT).await;
        fixture.offer_htlc(forward).await.unwrap();
        let budgets = [fixture.list_budgets(), stalled.get_state().budgets.clone()].concat();
        let outputs = BTreeSet::from_iter(budgets.iter().flat_map(|budget| &budget.outputs));
        assert_eq!(outputs.len(), budgets.len());
        wait_until(|| stalled.get_state().budgets.is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn drain_leaves_no_step_of_an_ending_budget_behind() {
    // With this many free outputs, an end's step starts 500 ms after its statements.
    let limits = Limits {
        fee_reserve_sat: 20_000_000,
        ..Limits::default()
    };
    let mut fixture = Fixture::start_with(limits).await;
    // Only the daemon serves the history.
    for voter in 0..7 {
        fixture
            .cluster
            .set_hook(voter, |request, response| match request {
                Request::History(_) => Some(Response::History(HistoryResponse::Progress(
                    Default::default(),
                ))),
                _ => Some(response),
            });
    }
    for delay_ms in (300..540).step_by(20) {
        fixture.run_forward(AMOUNT_SAT).await;
        sleep(Duration::from_millis(delay_ms)).await;
        let drain = (fixture.get_client()).drain(VoterSet::EMPTY, Duration::from_secs(10));
        drain.await.unwrap();
        let (slot, sequence) = (fixture.incoming.slot, fixture.incoming.get_state().sequence);
        for voter in 0..7 {
            assert_eq!(fixture.cluster.get_sequence(voter, slot), Some(sequence));
            assert!(fixture.cluster.read_record(voter, slot).pending.is_empty());
        }
        fixture.restart_node(true).await;
        wait_until(|| fixture.list_budgets().is_empty()).await;
    }
}
