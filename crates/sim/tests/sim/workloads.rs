//! The quick seeds of the generated workloads.

use lnquorum_sim::{Suite, run_seeds, run_workload_seed};

/// Checks 60 seeds, and further ones until each event has occurred, because any change of the
/// product's messages gives each seed another run.
#[test]
fn quick_workloads_match_the_reference_model() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let mut missing_events = vec![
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
        "faults/full mempools",
        "faults/lost announcements",
        "faults/right after a message or a broadcast",
        "gateway/broadcast_funding/Ok",
        "gateway/calls cancelled",
        "gateway/calls replayed",
        "gateway/update_payment/Ok",
        "gateway/update_routes/Ok",
        "rotations/completed",
        "workload/checks of the history",
        "workload/checks that HTLCs resume",
        "workload/checks that a rotation completes",
        "workload/claims with a guaranteed feerate",
        "workload/endings by recovery",
        "workload/outages of the node",
        "workload/watchtowers that start when needed",
    ];
    for seeds in [0..60, 60..100, 100..200] {
        let report = run_seeds(Suite::Workload, seeds, thread_count);
        assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
        missing_events.retain(|event| report.event_counts.get(*event) <= Some(&0));
        if missing_events.is_empty() {
            return;
        }
    }
    panic!("no seed had the events {missing_events:?}");
}

#[test]
fn seed_replays_a_workload_exactly() {
    for seed in 0..4 {
        assert_eq!(run_workload_seed(seed), run_workload_seed(seed));
    }
}
