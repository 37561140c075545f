//! The quick seeds of the deterministic simulation.

use std::collections::BTreeMap;

use lnquorum_sim::{Mode, Suite, get_mode, run_seed, run_seed_without_scenarios, run_seeds};
use lnquorum_testkit::mutation::EXPECTED_VIOLATION_VARIABLE;
use parking_lot::Mutex;

pub const FAILED_SEED_PREFIX: &str = "failed seed ";
const SEARCHED_SEED_COUNT: u64 = 15_000;
/// A range such as `1000..2000`. A search runs all of it, to measure the hit rate of a mutation.
const MEASURED_SEEDS_VARIABLE: &str = "LNQUORUM_MEASURED_SEEDS";

fn count_threads() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

/// Checks 150 seeds, and further ones until each event has occurred. The rarest is in about one seed
/// of 50, and any change of the product's messages gives each seed another run.
#[test]
fn quick_seeds_keep_every_promise() {
    let mut missing_events = vec![
        "seeds/minority",
        "seeds/chaos",
        "seeds/hostile",
        "faults/lies",
        "rotations/completed",
        "faults/messages lost",
        "faults/node crashes",
        "faults/failovers with both nodes alive",
        "faults/fee spikes",
        "faults/failing ledger calls",
        "faults/reorganizations",
        "closes/confirmed breaches",
        "closes/defended by recovery",
        "closes/with steps in flight",
        "closes/pins that confirmed",
        "closes/pins of a shared anchor by a peer",
        "closes/pins of a shared anchor by the adversary",
        "seeds/peers with option_simple_taproot",
        "seeds/peers with taproot_zero_fee_commitments",
        "seeds/with an empty wallet",
        "inputs/channels on a false outpoint",
        "inputs/channels on the genesis output",
        "inputs/channels on an unknown transaction",
        "inputs/channels on a missing output",
        "inputs/channels on a deposit",
        "inputs/channels on a spent output",
        "inputs/oversized steps",
        "inputs/blocks until the forwards behind an invalid signature fail",
        "faults/locked outputs with a wrong template that verifies",
        "inputs/replayed requests",
        "inputs/replaced recovery plans",
        "traffic/invoices whose payer goes offline with the preimage",
        "faults/voter crashes between a write and its sync",
        "faults/voter disks rolled back",
        "faults/voter disks wiped",
        "audit/vote-locked outputs opened",
        "audit/vote-locked outputs that stayed locked",
        "closes/HTLCs that the peer claimed on the ledger",
        "closes/breaches of the adversary",
        "closes/claims that the hostile node broadcast",
        "closes/commitments that the adversary pinned",
        "attacks/commits during a check of another slot",
        "faults/stalled ledger views",
        "seeds/hostile, with no claim contested",
        "steps/last revoked secret is weighted",
        "steps/last revoked secret is Shamir-shared",
        "refusals/commitment_point",
        "refusals/conflicting step",
        "refusals/sign watermark",
        "refusals/fail_back",
        "refusals/forward_once",
    ];
    for seeds in [0..150, 150..200, 200..300, 300..450] {
        let report = run_seeds(Suite::Protocol, seeds, count_threads());
        assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
        missing_events.retain(|event| report.event_counts.get(*event) <= Some(&0));
        if missing_events.is_empty() {
            return;
        }
    }
    panic!("no seed had the events {missing_events:?}");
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

/// In this seed, a node fetches its first points while one device lies and another is disconnected.
#[test]
fn wrong_term_during_a_reconnection_fails_no_channel() {
    assert_eq!(run_seed_without_scenarios(13528).violation, None);
}

/// In these seeds, a claim misses a block near its deadline. Its value at risk is a certified circuit, a
/// pending circuit and a revoked balance, respectively.
#[test]
fn fee_bound_counts_circuits_and_revoked_balances() {
    for seed in [18923, 51339, 91262] {
        assert_eq!(
            run_seed_without_scenarios(seed).violation,
            None,
            "seed {seed}"
        );
    }
}

/// Searches the seeds of the real node. See [`search_seeds`].
#[test]
#[ignore = "takes minutes unless a mutation makes it fail"]
fn system_seeds_keep_every_promise() {
    search_seeds(&[Mode::Minority, Mode::Chaos]);
}

/// Searches the seeds of the hostile node. See [`search_seeds`].
#[test]
#[ignore = "takes minutes unless a mutation makes it fail"]
fn hostile_seeds_keep_every_promise() {
    search_seeds(&[Mode::Hostile]);
}

/// Runs the seeds of `modes` in order, and fails at the first violation. The tests in `mutations`
/// run it with a defect, and expect a given violation: a defect can break several properties, and
/// the seeds decide which comes first.
fn search_seeds(modes: &[Mode]) {
    let expected = std::env::var(EXPECTED_VIOLATION_VARIABLE).unwrap_or_default();
    let measured_seeds = std::env::var(MEASURED_SEEDS_VARIABLE).ok().map(|range| {
        let (start, end) = range.split_once("..").expect("a range such as 0..1000");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let is_exhaustive = measured_seeds.is_some();
    let seeds = Mutex::new(
        (measured_seeds.unwrap_or(0..SEARCHED_SEED_COUNT))
            .filter(|&seed| modes.contains(&get_mode(seed))),
    );
    let found = Mutex::new(BTreeMap::new());
    let take_seed = || (seeds.lock().next()).filter(|_| is_exhaustive || found.lock().is_empty());
    // An injected defect shows within a few seeds, and each thread finishes the seed that it has begun.
    let thread_count = match expected.is_empty() || is_exhaustive {
        true => count_threads(),
        false => count_threads().min(3),
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let violation = (run_seed(seed).violation)
                        .filter(|violation| violation.to_string().contains(&expected));
                    found
                        .lock()
                        .extend(violation.map(|violation| (seed, violation)));
                }
            });
        }
    });
    let found = found.into_inner();
    println!("{} hits: {:?}", found.len(), found.keys());
    if let Some((seed, violation)) = found.first_key_value() {
        panic!("{FAILED_SEED_PREFIX}{seed}: {violation}");
    }
}
