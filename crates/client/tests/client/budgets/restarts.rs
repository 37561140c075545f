//! A successor finishes what an earlier process has left, and requests no output twice.

use std::collections::BTreeSet;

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
