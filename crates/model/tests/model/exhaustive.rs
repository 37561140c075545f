//! Every property holds in every reachable state.

use lnquorum_model::{Config, Mutation, OutputPath, Rollback};
use stateright::{Checker, Model};

/// Explores all states of `config` on both output paths and asserts every property.
fn check_exhaustively(config: Config) {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    for output_path in [OutputPath::Certificate, OutputPath::VoteLocked] {
        let config = Config {
            output_path,
            ..config
        };
        let checker = config.checker().threads(thread_count).spawn_dfs().join();
        println!("{} states: {config:?}", checker.unique_state_count());
        checker.assert_properties();
    }
}

/// Checks every split of K-1 faults into Byzantine devices, Byzantine witnesses and
/// `rollback_voter_count` rolled-back voters.
fn check_fault_mixes(cluster: Config, rollback_voter_count: usize, last_commitment: u8) {
    let byzantine_count = cluster.threshold - 1 - rollback_voter_count;
    for byzantine_witness_count in 0..=byzantine_count.min(cluster.witness_count) {
        check_exhaustively(Config {
            byzantine_device_count: byzantine_count - byzantine_witness_count,
            byzantine_witness_count,
            rollback_voter_count,
            last_commitment,
            ..cluster
        });
    }
}

#[test]
fn two_of_three_without_witnesses() {
    for rollback_voter_count in 0..=1 {
        check_fault_mixes(Config::new(2, 3, 0), rollback_voter_count, 3);
    }
}

#[test]
fn two_of_three_with_one_witness() {
    check_fault_mixes(Config::new(2, 3, 1), 0, 3);
    check_fault_mixes(Config::new(2, 3, 1), 1, 2);
}

#[test]
fn three_of_five_without_witnesses() {
    check_fault_mixes(Config::new(3, 5, 0), 0, 3);
    check_fault_mixes(Config::new(3, 5, 0), 1, 2);
}

#[test]
fn three_of_five_with_two_witnesses() {
    check_fault_mixes(Config::new(3, 5, 2), 0, 2);
}

/// The control for `missing_restart_is_detected`: the same faults, with Restart.
#[test]
fn restart_tolerates_threshold_rollbacks_after_certification() {
    check_exhaustively(Config {
        rollback_voter_count: 2,
        rollback: Rollback::AfterCertification,
        last_commitment: 1,
        ..Config::new(2, 3, 1)
    });
}

#[test]
fn quorums_tolerate_fewer_than_threshold_rollbacks_without_restart() {
    let mutation = Some(Mutation::NoRestart);
    check_fault_mixes(
        Config {
            mutation,
            ..Config::new(2, 3, 1)
        },
        1,
        1,
    );
}

#[test]
#[ignore = "large state space"]
fn large_three_of_five_with_four_commitments() {
    for witness_count in 1..=2 {
        check_fault_mixes(Config::new(3, 5, witness_count), 0, 3);
    }
}

#[test]
#[ignore = "large state space"]
fn large_three_of_five_without_witnesses_and_two_rollbacks() {
    check_fault_mixes(Config::new(3, 5, 0), 2, 2);
}

#[test]
#[ignore = "large state space"]
fn large_three_of_five_with_two_witnesses_and_one_rollback() {
    check_fault_mixes(Config::new(3, 5, 2), 1, 2);
}

#[test]
#[ignore = "large state space"]
fn large_three_of_five_with_two_witnesses_and_two_rollbacks() {
    check_fault_mixes(Config::new(3, 5, 2), 2, 1);
}
