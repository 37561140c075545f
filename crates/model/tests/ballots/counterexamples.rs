//! The checker finds a violation when a rule is weakened or a fault bound is exceeded.

use lnquorum_model::ballots::Operation::{Hold, Revoke, SignRemote, StoreSecret};
use lnquorum_model::ballots::PeerUpdate::Fail;
use lnquorum_model::ballots::{
    Action, BallotModel, CERTIFIED_FACTS, Config, Mutation, NO_FAIL_BACK_OF_PAID_FORWARD,
};
use lnquorum_model::{
    BROADCASTABLE_STATE, NO_SECRET_WITH_SIGNATURE, ONE_SESSION_PER_BASE_NONCE, Rollback,
};

use crate::find_violation;
use crate::instances::*;

fn detect_mutation(config: Config, mutation: Mutation, property: &'static str) -> Vec<Action> {
    let mutation = Some(mutation);
    find_violation(BallotModel::new(Config { mutation, ..config }), property)
}

/// Defines a test for each row: an instance that passes, a mutation, and the property that it breaks.
macro_rules! define_mutation_tests {
    ($($name:ident: $config:expr, $mutation:ident, $property:ident;)*) => {$(
        #[test]
        fn $name() {
            detect_mutation($config, Mutation::$mutation, $property);
        }
    )*};
}

define_mutation_tests! {
    stored_watermark: build_sequence(), StoredWatermark, BROADCASTABLE_STATE;
    no_pending_revocation: build_siblings(), NoPendingRevocation, NO_SECRET_WITH_SIGNATURE;
    invalid_step_binds: build_siblings(), InvalidStepBinds, BROADCASTABLE_STATE;
    no_ballots: build_siblings(), NoBallots, BROADCASTABLE_STATE;
    commit_of_revoked_number: build_siblings(), CommitOfRevokedNumber, NO_SECRET_WITH_SIGNATURE;
    step_vote_in_ballot: build_forwards(), StepVoteInBallot, CERTIFIED_FACTS;
    no_secret_in_rank: build_forwards(), NoSecretInRank, CERTIFIED_FACTS;
    no_preimages_in_locks: build_forwards(), NoPreimagesInLocks, NO_FAIL_BACK_OF_PAID_FORWARD;
    no_step_count_in_rank: build_ballots(1), NoStepCountInRank, ONE_SESSION_PER_BASE_NONCE;
    plain_close_in_ballot: build_ballots(1), PlainCloseInBallot, ONE_SESSION_PER_BASE_NONCE;
    repeated_prepare: build_ballots(1), RepeatedPrepare, BROADCASTABLE_STATE;
    commit_in_earlier_ballot: build_ballots(2), CommitInEarlierBallot, ONE_SESSION_PER_BASE_NONCE;
    fresh_proposal_ignores_locks: build_ballots(2), FreshProposalIgnoresLocks, ONE_SESSION_PER_BASE_NONCE;
    locked_proposal_ignores_locks: build_ballots(3), LockedProposalIgnoresLocks, ONE_SESSION_PER_BASE_NONCE;
    small_ballot_quorum: with_five_devices(build_ballots(1)), SmallBallotQuorum, ONE_SESSION_PER_BASE_NONCE;
    small_plain_close_quorum: with_five_devices(build_recovery()), SmallPlainCloseQuorum, ONE_SESSION_PER_BASE_NONCE;
    no_lock_adoption: build_rollbacks(2, Rollback::AfterCertification), NoLockAdoption, ONE_SESSION_PER_BASE_NONCE;
    no_step_adoption: build_rollbacks(2, Rollback::AfterCertification), NoStepAdoption, NO_SECRET_WITH_SIGNATURE;
    prepare_despite_lock: build_rollbacks(2, Rollback::AfterCertification), PrepareDespiteLock, ONE_SESSION_PER_BASE_NONCE;
    certified_recovery_only: build_honest_recovery(), CertifiedRecoveryOnly, BROADCASTABLE_STATE;
    frozen_device_votes: build_recovery(), FrozenDeviceVotes, ONE_SESSION_PER_BASE_NONCE;
    pin_ignores_locks: build_recovery(), PinIgnoresLocks, ONE_SESSION_PER_BASE_NONCE;
    pin_ignores_rank: build_recovery(), PinIgnoresRank, CERTIFIED_FACTS;
    pin_uses_current_rank: build_honest_recovery(), PinUsesCurrentRank, BROADCASTABLE_STATE;
    unpinned_recovery_signs_twice: build_recovery(), UnpinnedRecovery, ONE_SESSION_PER_BASE_NONCE;
    unpinned_recovery_drops_an_update: build_recovery(), UnpinnedRecovery, CERTIFIED_FACTS;
}

/// One device has signed a version, and another then gets a hidden certificate or lock.
#[test]
fn unpinned_recovery_deadlocks() {
    let config = Config {
        has_recovery: true,
        is_tool_hostile: false,
        ..build_ballots(1)
    };
    let trace = detect_mutation(config, Mutation::UnpinnedRecovery, BROADCASTABLE_STATE);
    assert!(
        trace
            .iter()
            .any(|action| matches!(action, Action::SignPlan { .. }))
    );
}

/// The step commits the peer's failure at once, and the closing version lacks it.
#[test]
fn secret_after_signing() {
    let config = Config {
        steps: &[MERGED, &[Hold(Fail), Revoke, SignRemote, StoreSecret]],
        has_our_update: false,
        ..build_ballots(1)
    };
    detect_mutation(config, Mutation::SecretAfterSigning, CERTIFIED_FACTS);
}

#[test]
fn merged_step_with_too_few_voters() {
    for (threshold, witness_count) in [(2, 0), (3, 0), (3, 1)] {
        let config = Config {
            witness_count,
            ..Config::new(threshold, &[MERGED])
        };
        assert!(!find_violation(BallotModel::new(config), BROADCASTABLE_STATE).is_empty());
    }
}

#[test]
fn threshold_byzantine_voters_exceed_the_fault_bound() {
    let config = Config {
        byzantine_witness_count: 1,
        ..build_ballots(1)
    };
    find_violation(BallotModel::new(config), ONE_SESSION_PER_BASE_NONCE);
}

/// No reporter has seen a vote that only the hostile coordinator received.
#[test]
fn threshold_rollbacks_at_any_time_exceed_the_fault_bound() {
    let config = build_rollbacks(2, Rollback::Unrestricted);
    find_violation(BallotModel::new(config), NO_SECRET_WITH_SIGNATURE);
}
