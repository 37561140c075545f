//! The checker finds a violation when a rule is weakened or a fault bound is exceeded.

use lnquorum_model::{
    Action, BROADCASTABLE_STATE, Config, Mutation, NO_SECRET_WITH_SIGNATURE,
    ONE_SESSION_PER_BASE_NONCE, Rollback,
};
use stateright::{Checker, HasDiscoveries, Model};

/// Returns a trace that violates `property`, and panics if there is none.
fn find_counterexample(config: Config, property: &'static str) -> Vec<Action> {
    let checker = config
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    let trace = checker.assert_any_discovery(property).into_actions();
    println!(
        "{config:?}\nviolates '{property}' in {} actions: {trace:?}",
        trace.len()
    );
    trace
}

/// 2-of-3 with one witness and one Byzantine device, which passes without `mutation`.
fn build_mutated_config(mutation: Mutation) -> Config {
    Config {
        byzantine_device_count: 1,
        mutation: Some(mutation),
        last_commitment: 2,
        ..Config::new(2, 3, 1)
    }
}

fn count_rollbacks(trace: &[Action]) -> usize {
    trace
        .iter()
        .filter(|action| matches!(action, Action::RollBack(..)))
        .count()
}

#[test]
fn quorums_of_any_three_of_five_are_detected() {
    let config = Config {
        byzantine_device_count: 1,
        mutation: Some(Mutation::ThresholdQuorums),
        last_commitment: 2,
        ..Config::new(3, 5, 0)
    };
    find_counterexample(config, NO_SECRET_WITH_SIGNATURE);
    find_counterexample(config, ONE_SESSION_PER_BASE_NONCE);
}

#[test]
fn vote_before_sync_is_detected() {
    let config = build_mutated_config(Mutation::VoteBeforeSync);
    let trace = find_counterexample(config, NO_SECRET_WITH_SIGNATURE);
    assert!(
        trace
            .iter()
            .any(|action| matches!(action, Action::Crash(..)))
    );
}

#[test]
fn merged_hold_and_revoke_is_detected() {
    find_counterexample(
        build_mutated_config(Mutation::MergedHoldAndRevoke),
        BROADCASTABLE_STATE,
    );
}

#[test]
fn missing_watermark_check_is_detected() {
    let config = build_mutated_config(Mutation::NoWatermarkCheck);
    find_counterexample(config, NO_SECRET_WITH_SIGNATURE);
    find_counterexample(config, ONE_SESSION_PER_BASE_NONCE);
}

#[test]
fn missing_restart_is_detected() {
    let config = Config {
        rollback_voter_count: 2,
        last_commitment: 1,
        rollback: Rollback::AfterCertification,
        mutation: Some(Mutation::NoRestart),
        ..Config::new(2, 3, 1)
    };
    assert!(count_rollbacks(&find_counterexample(config, NO_SECRET_WITH_SIGNATURE)) >= 2);
}

#[test]
fn threshold_byzantine_voters_exceed_the_fault_bound() {
    let config = Config {
        byzantine_device_count: 1,
        byzantine_witness_count: 1,
        last_commitment: 1,
        ..Config::new(2, 3, 1)
    };
    find_counterexample(config, NO_SECRET_WITH_SIGNATURE);
}

/// No reporter has seen a vote that only the hostile coordinator received.
#[test]
fn restart_does_not_recover_uncertified_votes() {
    let config = Config {
        rollback_voter_count: 2,
        last_commitment: 1,
        ..Config::new(2, 3, 1)
    };
    assert!(count_rollbacks(&find_counterexample(config, NO_SECRET_WITH_SIGNATURE)) >= 2);
}

/// Without witnesses, the reporters can be disjoint from the rest of a close quorum.
#[test]
fn restart_without_witnesses_does_not_recover_a_certified_close() {
    let config = Config {
        rollback_voter_count: 2,
        rollback: Rollback::AfterCertification,
        last_commitment: 1,
        ..Config::new(2, 3, 0)
    };
    assert!(count_rollbacks(&find_counterexample(config, NO_SECRET_WITH_SIGNATURE)) >= 2);
}
