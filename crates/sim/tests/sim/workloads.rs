//! The quick seeds of the generated workloads.

use lnquorum_sim::{Suite, run_seeds, run_workload_seed};

#[test]
fn quick_workloads_match_the_reference_model() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let report = run_seeds(Suite::Workload, 0..60, thread_count);
    assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
    for event in [
        "answers/amendment/done",
        "answers/close/done",
        "answers/opening/done",
        "answers/opening/failed",
        "answers/payment/done",
        "answers/payment/failed",
        "answers/payment/unknown",
        "answers/withdrawal/done",
        "answers/withdrawal/unknown",
        "calls/cancelled",
        "calls/interrupted by a crash or a failover",
        "calls/repeated concurrently",
        "faults/a bitcoind fails",
        "faults/a bitcoind lags",
        "gateway/broadcast_funding/Ok",
        "gateway/calls cancelled",
        "gateway/calls replayed",
        "gateway/update_payment/Ok",
        "gateway/update_routes/Ok",
        "rotations/completed",
        "workload/checks of the history",
        "workload/claims with a guaranteed feerate",
        "workload/endings by recovery",
        "workload/outages of the node",
    ] {
        assert!(
            report.event_counts.get(event) > Some(&0),
            "no seed had {event}"
        );
    }
}

#[test]
fn seed_replays_a_workload_exactly() {
    for seed in 0..4 {
        assert_eq!(run_workload_seed(seed), run_workload_seed(seed));
    }
}
