//! Clusters in which one voter has `dormant = true`.

use lnquorum_sim::{
    DirectedRun, DormancyEvent, LedgerSources, SeedOutcome, Suite, run_directed_seed,
    run_seeds_with,
};

/// The number of seeds of each suite, for a longer search than the default.
const SEED_COUNT_VARIABLE: &str = "LNQUORUM_DORMANT_SEEDS";

fn check_event(event: DormancyEvent) -> SeedOutcome {
    let outcome = run_directed_seed(DirectedRun::DormantVoter(event), 0);
    assert_eq!(outcome.violation, None);
    outcome
}

#[test]
fn two_crashes_activate_the_dormant_voter_until_they_are_repaired() {
    check_event(DormancyEvent::Crashes);
}

#[test]
fn withheld_votes_activate_the_dormant_voter() {
    check_event(DormancyEvent::WithheldVotes);
}

#[test]
fn watchtower_supplies_blocks_to_a_light_voter_that_the_node_has_activated() {
    check_event(DormancyEvent::LostProposals);
}

#[test]
fn watchtower_closes_without_the_node_and_two_liars() {
    let outcome = check_event(DormancyEvent::WithheldCloseVotes);
    assert!(outcome.event_counts["closes/by the watchtower"] >= 2);
}

#[test]
fn rotation_includes_the_dormant_voter() {
    let outcome = check_event(DormancyEvent::Rotation);
    assert_eq!(outcome.event_counts.get("rotations/completed"), Some(&1));
}

#[test]
fn seeds_pass_with_a_dormant_voter() {
    let seed_count = std::env::var(SEED_COUNT_VARIABLE).map_or(8, |count| count.parse().unwrap());
    for (suite, seed_count) in [
        (Suite::Protocol, seed_count),
        (Suite::Workload, seed_count / 4),
    ] {
        let sources = LedgerSources {
            has_dormant_voter: true,
            has_light_voters: suite == Suite::Workload,
            is_pruned: false,
        };
        let report = run_seeds_with(suite, sources, 0..seed_count, 4);
        assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
        let [dormant_count, active_count] = ["dormancy/dormant polls", "dormancy/active polls"]
            .map(|event| report.event_counts.get(event));
        println!("{suite:?}: {dormant_count:?} dormant polls, {active_count:?} active polls");
        assert!(suite == Suite::Workload || dormant_count.is_some() && active_count.is_some());
    }
}
