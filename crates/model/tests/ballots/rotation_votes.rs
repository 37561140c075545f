//! The commits, requests and aborts that end a rotation.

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
fn one_decision_always_and_no_split_among_working_voters() {
    for (threshold, voter_count) in [(2, 3), (2, 4), (3, 5), (3, 6), (3, 7), (3, 9), (4, 10)] {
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

/// `docs/rotation.md` states this limit.
#[test]
fn permanent_failure_of_one_voter_can_split_the_votes() {
    let config = Config {
        max_failure_count: 1,
        ..THREE_OF_FIVE
    };
    find_violation(config, NO_SPLIT);
}

#[test]
fn each_mutation_violates_a_property() {
    for (mutation, property) in [
        (Mutation::AbortWithoutRequests, NO_SPLIT),
        (Mutation::EarlyCommitAfterRequest, NO_SPLIT),
        (Mutation::NoCommitAfterRequest, NO_SPLIT),
        (Mutation::AbortAfterCommit, ONE_DECISION),
    ] {
        let config = Config {
            mutation: Some(mutation),
            ..THREE_OF_FIVE
        };
        find_violation(config, property);
    }
}
