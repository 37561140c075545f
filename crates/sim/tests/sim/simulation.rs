//! The quick seeds of the deterministic simulation.

use lnquorum_sim::mutation::EXPECTED_VIOLATION_VARIABLE;
use lnquorum_sim::simulation::{Mode, get_mode, run_seed, run_seeds};

fn count_threads() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

#[test]
fn quick_seeds_keep_every_promise() {
    let report = run_seeds(0..150, count_threads());
    assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
    for event in [
        "seeds/minority",
        "seeds/chaos",
        "seeds/hostile",
        "faults/lies",
        "faults/messages lost",
        "faults/node crashes",
        "faults/failovers with both nodes alive",
        "faults/fee spikes",
        "faults/failing ledger calls",
        "faults/reorganizations",
        "closes/confirmed breaches",
        "faults/voter crashes between a write and its sync",
        "faults/voter disks rolled back",
        "faults/voter disks wiped",
        "audit/vote-locked outputs opened",
        "audit/vote-locked outputs that stayed locked",
        "closes/HTLCs that the peer claimed on the ledger",
        "steps/last revoked secret is weighted",
        "steps/last revoked secret is Shamir-shared",
        "refusals/commitment_point",
        "refusals/conflicting step",
        "refusals/sign watermark",
        "refusals/fail_back",
        "refusals/forward_once",
    ] {
        assert!(
            report.event_counts.get(event) > Some(&0),
            "no seed had the event {event:?}"
        );
    }
}

#[test]
fn seed_replays_a_run_exactly() {
    for mode in [Mode::Minority, Mode::Chaos, Mode::Hostile] {
        let seeds: Vec<_> = (0..)
            .filter(|&seed| get_mode(seed) == mode)
            .take(8)
            .collect();
        let [first, second] =
            [(); 2].map(|()| seeds.iter().map(|&seed| run_seed(seed)).collect::<Vec<_>>());
        assert_eq!(first, second);
        assert_ne!(first[0].trace_digest, first[1].trace_digest);
    }
}

/// Stops at the first violation. The tests in `mutations` run it with a defect, and expect one
/// of a given property: a defect can break several, and the seeds decide which comes first.
#[test]
#[ignore = "takes minutes unless a mutation makes it fail"]
fn hostile_seeds_keep_every_promise() {
    let expected = std::env::var(EXPECTED_VIOLATION_VARIABLE).unwrap_or_default();
    let seeds: Vec<_> = (0..5000)
        .filter(|&seed| get_mode(seed) == Mode::Hostile)
        .collect();
    for chunk in seeds.chunks(16) {
        let report = run_seeds(chunk.iter().copied(), count_threads());
        for (seed, violation) in &report.violations {
            let is_expected = violation.to_string().contains(&expected);
            assert!(!is_expected, "seed {seed}: {violation}");
        }
    }
}
