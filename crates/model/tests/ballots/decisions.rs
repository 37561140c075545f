//! Promises and decisions, alone and together with ballots and recovery.

use lnquorum_model::NO_SECRET_WITH_SIGNATURE;
use lnquorum_model::ballots::{self, BallotModel, CERTIFIED_FACTS};
use lnquorum_model::decisions::{
    Config, LOCK_RETENTION, Mutation, ONE_CERTIFICATE, ONE_OWNER, PROGRESS,
};

use crate::instances::{build_decisions, build_forwards};
use crate::{check_config, check_exhaustively, find_violation};

const HOSTILE_NODE: Config = Config {
    threshold: 2,
    missing_witness_count: 0,
    epoch_count: 2,
    is_node_hostile: true,
    has_restarts: false,
    mutation: None,
};

const HONEST_NODE: Config = Config {
    is_node_hostile: false,
    has_restarts: true,
    ..HOSTILE_NODE
};

#[test]
fn hostile_node_in_two_epochs() {
    check_exhaustively(HOSTILE_NODE, HOSTILE_NODE);
}

#[test]
fn honest_processes_in_two_epochs() {
    check_exhaustively(HONEST_NODE, HONEST_NODE);
}

#[test]
fn promise_quorum_with_fewer_witnesses() {
    for (threshold, missing_witness_count) in [(2, 1), (3, 2)] {
        for node in [HONEST_NODE, HOSTILE_NODE] {
            let config = Config {
                threshold,
                missing_witness_count,
                ..node
            };
            check_exhaustively(config, config);
        }
    }
}

#[test]
fn decisions_with_a_ballot() {
    check_config(build_decisions(1));
}

#[test]
#[ignore = "large state space"]
fn more_epochs_and_three_of_five() {
    for (threshold, epoch_count, has_restarts) in
        [(2, 2, true), (2, 3, false), (3, 1, true), (3, 2, false)]
    {
        let nodes = (0..threshold).flat_map(|missing_witness_count| {
            [HONEST_NODE, HOSTILE_NODE].map(|node| Config {
                missing_witness_count,
                ..node
            })
        });
        for node in nodes {
            let config = Config {
                threshold,
                epoch_count,
                has_restarts,
                ..node
            };
            check_exhaustively(config, config);
        }
    }
}

/// Defines a test for each row: an instance that passes, a mutation, and the property that it breaks.
macro_rules! define_mutation_tests {
    ($($name:ident: $config:expr, $mutation:ident, $property:ident;)*) => {$(
        #[test]
        fn $name() {
            find_violation(Config { mutation: Some(Mutation::$mutation), ..$config }, $property);
        }
    )*};
}

define_mutation_tests! {
    vote_after_promise: HOSTILE_NODE, VoteAfterPromise, ONE_CERTIFICATE;
    accept_below_promise: HOSTILE_NODE, AcceptBelowPromise, ONE_CERTIFICATE;
    unchecked_promises: HOSTILE_NODE, UncheckedPromises, ONE_CERTIFICATE;
    promise_ignores_proposal: HOSTILE_NODE, PromiseIgnoresProposal, ONE_CERTIFICATE;
    store_any_epoch: HOSTILE_NODE, StoreAnyEpoch, ONE_CERTIFICATE;
    no_accept_round: HOSTILE_NODE, NoAcceptRound, ONE_CERTIFICATE;
    unlock_at_acceptance: HOSTILE_NODE, UnlockAtAcceptance, LOCK_RETENTION;
    smaller_promise_quorum: Config { missing_witness_count: 1, ..HOSTILE_NODE }, SmallerPromiseQuorum, ONE_CERTIFICATE;
    no_unlock: HONEST_NODE, NoUnlock, PROGRESS;
    no_relay: HONEST_NODE, NoRelay, PROGRESS;
    shared_signature_tag: HONEST_NODE, SharedSignatureTag, PROGRESS;
    two_owners: HONEST_NODE, TwoOwners, PROGRESS;
    owner_after_listed_step: HONEST_NODE, OwnerAfterListedStep, ONE_OWNER;
}

/// A voter drops its lock on a merged step that was certified in secret, and signs what that revokes.
#[test]
fn early_unlock_lets_a_revoked_commitment_close() {
    for mutation in [
        Mutation::UnlockAtAcceptance,
        Mutation::NoAcceptRound,
        Mutation::VoteAfterPromise,
        Mutation::UncheckedPromises,
    ] {
        let config = ballots::Config {
            mutation: Some(ballots::Mutation::Decision(mutation)),
            ..build_decisions(2)
        };
        find_violation(BallotModel::new(config), NO_SECRET_WITH_SIGNATURE);
    }
}

#[test]
fn decided_vote_in_ballot() {
    let config = ballots::Config {
        epoch_count: 1,
        mutation: Some(ballots::Mutation::DecidedVoteInBallot),
        ..build_forwards()
    };
    find_violation(BallotModel::new(config), CERTIFIED_FACTS);
}
