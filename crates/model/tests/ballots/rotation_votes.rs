//! The rounds of votes that end a rotation.

use lnquorum_model::rotation_votes::{Config, Mutation, NO_SPLIT, ONE_DECISION};

use crate::{check_exhaustively, find_violation};

const THREE_OF_FIVE: Config = Config {
    threshold: 3,
    voter_count: 7,
    byzantine_count: 0,
    max_failure_count: 0,
    mutation: None,
};

#[test]
fn one_decision_always_and_no_split_despite_faulty_voters() {
    for (threshold, voter_count, min_byzantine_count) in
        [(2, 4, 0), (3, 7, 0), (3, 9, 2), (4, 10, 2)]
    {
        for byzantine_count in min_byzantine_count..threshold {
            let config = Config {
                threshold,
                voter_count,
                byzantine_count,
                max_failure_count: threshold - 1 - byzantine_count,
                mutation: None,
            };
            check_exhaustively(config, config);
        }
    }
}

#[test]
fn three_of_nine_has_one_decision_and_no_split_without_faults() {
    let config = Config {
        voter_count: 9,
        ..THREE_OF_FIVE
    };
    check_exhaustively(config, config);
}

#[test]
fn four_of_ten_has_one_decision_and_no_split_without_faults() {
    let config = Config {
        threshold: 4,
        voter_count: 10,
        ..THREE_OF_FIVE
    };
    check_exhaustively(config, config);
}

/// With Byzantine voters, the model requires no liveness of these clusters.
#[test]
fn small_cluster_has_one_decision_always_and_no_split_among_working_voters() {
    for (threshold, voter_count) in [(2, 3), (3, 5), (3, 6)] {
        for byzantine_count in [0, threshold - 1] {
            let config = Config {
                threshold,
                voter_count,
                byzantine_count,
                ..THREE_OF_FIVE
            };
            check_exhaustively(config, config);
        }
    }
}

#[test]
fn permanent_failure_of_one_voter_leaves_no_voter_sealed_without_witnesses() {
    for (threshold, voter_count) in [(3, 5), (3, 6), (4, 7)] {
        for byzantine_count in [0, 1] {
            let config = Config {
                threshold,
                voter_count,
                byzantine_count,
                max_failure_count: 1 - byzantine_count,
                mutation: None,
            };
            check_exhaustively(config, config);
        }
    }
}

/// Two sets of three voters can share only a Byzantine one, so neither can decide.
#[test]
#[should_panic(expected = "once no voter can act, a quorum has committed or aborted")]
fn permanent_failure_of_two_voters_leaves_no_voter_sealed_without_witnesses() {
    let config = Config {
        voter_count: 5,
        max_failure_count: 2,
        ..THREE_OF_FIVE
    };
    check_exhaustively(config, config);
}

#[test]
fn each_mutation_violates_a_property() {
    for (mutation, byzantine_count, property) in [
        (Mutation::TwoRounds, 0, NO_SPLIT),
        (Mutation::OmittedCertificate, 2, NO_SPLIT),
        (Mutation::UnjustifiedAbort, 0, ONE_DECISION),
        (Mutation::UnjustifiedCommit, 0, ONE_DECISION),
        (Mutation::DecisionInAnyRound, 0, ONE_DECISION),
        (Mutation::SignatureAfterWithdrawal, 2, ONE_DECISION),
    ] {
        let config = Config {
            byzantine_count,
            mutation: Some(mutation),
            ..THREE_OF_FIVE
        };
        find_violation(config, property);
    }
}
