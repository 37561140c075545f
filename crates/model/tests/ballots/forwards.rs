//! No forward is lost, and one is if any rule is weakened.

use lnquorum_model::forwards::{Config, Mutation, NO_LOSS};

use crate::{check_exhaustively, find_violation};

/// K is 2, with 4 voters.
const FOUR_VOTERS: Config = Config {
    honest_voter_count: 3,
    honest_quorum: 2,
    stalled_voter_count: 1,
    offer_id_count: 2,
    has_timeouts: true,
    has_attached_checks: false,
    mutation: None,
};

const WITHOUT_TIMEOUTS: Config = Config {
    has_timeouts: false,
    ..FOUR_VOTERS
};

/// K is 3, with 7 voters.
const SEVEN_VOTERS: Config = Config {
    honest_voter_count: 5,
    honest_quorum: 3,
    stalled_voter_count: 2,
    offer_id_count: 1,
    has_timeouts: true,
    has_attached_checks: false,
    mutation: None,
};

fn detect_mutation(mutation: Mutation, offer_id_count: usize) {
    let config = Config {
        mutation: Some(mutation),
        offer_id_count,
        ..FOUR_VOTERS
    };
    find_violation(config, NO_LOSS);
}

#[test]
fn one_circuit_with_four_voters() {
    let config = Config {
        offer_id_count: 1,
        ..FOUR_VOTERS
    };
    check_exhaustively(config, config);
}

#[test]
fn one_circuit_with_attached_checks() {
    let config = Config {
        offer_id_count: 1,
        has_attached_checks: true,
        ..FOUR_VOTERS
    };
    check_exhaustively(config, config);
}

#[test]
#[ignore = "a large instance"]
fn two_circuits_with_attached_checks() {
    let config = Config {
        has_attached_checks: true,
        ..WITHOUT_TIMEOUTS
    };
    check_exhaustively(config, config);
}

#[test]
fn two_circuits_without_timeouts() {
    check_exhaustively(WITHOUT_TIMEOUTS, WITHOUT_TIMEOUTS);
}

#[test]
#[ignore = "a large instance"]
fn two_circuits_with_four_voters() {
    check_exhaustively(FOUR_VOTERS, FOUR_VOTERS);
}

#[test]
#[ignore = "a large instance"]
fn one_circuit_with_seven_voters() {
    check_exhaustively(SEVEN_VOTERS, SEVEN_VOTERS);
}

#[test]
fn no_circuit_deadline() {
    detect_mutation(Mutation::NoCircuitDeadline, 1);
}

#[test]
fn no_pending_circuits() {
    detect_mutation(Mutation::NoPendingCircuits, 1);
}

#[test]
fn split_slot_snapshot() {
    detect_mutation(Mutation::SplitSlotSnapshot, 1);
}

#[test]
fn reroute_without_release() {
    let mutation = Some(Mutation::RerouteWithoutRelease);
    find_violation(
        Config {
            mutation,
            ..WITHOUT_TIMEOUTS
        },
        NO_LOSS,
    );
}

#[test]
fn no_tip_age() {
    detect_mutation(Mutation::NoTipAge, 1);
}

#[test]
fn ignored_ledger_claim() {
    detect_mutation(Mutation::IgnoredLedgerClaim, 1);
}

#[test]
fn no_preimage_retention() {
    detect_mutation(Mutation::NoPreimageRetention, 1);
}

#[test]
fn k_honest_views_that_lag_by_a_contest_delay() {
    let config = Config {
        stalled_voter_count: 2,
        offer_id_count: 1,
        ..FOUR_VOTERS
    };
    find_violation(config, NO_LOSS);
}
