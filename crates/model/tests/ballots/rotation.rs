//! A rotation with Byzantine voters in the old roster, the new one or both.

use lnquorum_model::NO_SECRET_WITH_SIGNATURE;
use lnquorum_model::decisions::ONE_CERTIFICATE;
use lnquorum_model::rotation::Role::{self, *};
use lnquorum_model::rotation::{Config, Mutation, ONE_ROSTER, ONE_VERSION, SAFE_RECOVERY};

use crate::{check_exhaustively, find_violation};

const STOLEN: &[Role] = &[Stolen, CompromisedLater, Honest, Honest];
const RETIRED: &[Role] = &[Retired, Byzantine, Honest, Honest];
const LEAKED: &[Role] = &[Retired, LeakedBackup, CompromisedLater, Honest];
const REFRESH: &[Role] = &[LeakedBackup, CompromisedLater, Honest, Honest];
const NO_WITNESS: &[Role] = &[Stolen, CompromisedLater, Honest];

fn build_config(threshold: usize, roles: &'static [Role], has_ballots: bool) -> Config {
    Config {
        threshold,
        roles,
        has_ballots,
        mutation: None,
    }
}

#[test]
fn two_of_three() {
    for roles in [STOLEN, RETIRED, LEAKED, NO_WITNESS] {
        for has_ballots in [false, true] {
            let config = build_config(2, roles, has_ballots);
            check_exhaustively(config, config);
        }
    }
}

#[test]
#[ignore = "large state space"]
fn two_of_three_without_a_replacement() {
    let config = build_config(2, REFRESH, false);
    check_exhaustively(config, config);
}

#[test]
#[ignore = "large state space"]
fn three_of_five() {
    const ROLES: &[Role] = &[
        Stolen,
        Byzantine,
        CompromisedLater,
        Honest,
        Honest,
        Honest,
        Honest,
    ];
    for (roles, has_ballots) in [(&ROLES[..5], false), (ROLES, true)] {
        let config = build_config(3, roles, has_ballots);
        check_exhaustively(config, config);
    }
}

/// Defines a test for each row: an instance that passes, a mutation, and the property that it breaks.
macro_rules! define_mutation_tests {
    ($($name:ident: $roles:expr, $mutation:ident, $property:ident;)*) => {$(
        #[test]
        fn $name() {
            let config = build_config(2, $roles, $property == ONE_VERSION);
            find_violation(Config { mutation: Some(Mutation::$mutation), ..config }, $property);
        }
    )*};
}

define_mutation_tests! {
    vote_after_seal: STOLEN, VoteAfterSeal, NO_SECRET_WITH_SIGNATURE;
    unchecked_states: STOLEN, UncheckedStates, ONE_CERTIFICATE;
    unchecked_pending_steps: STOLEN, UncheckedPendingSteps, NO_SECRET_WITH_SIGNATURE;
    unchecked_pending_steps_before_recovery: STOLEN, UncheckedPendingSteps, SAFE_RECOVERY;
    unchecked_closes: STOLEN, UncheckedCloses, NO_SECRET_WITH_SIGNATURE;
    unchecked_ballots: STOLEN, UncheckedBallots, ONE_VERSION;
    ignored_replaced_voters: RETIRED, IgnoredReplacedVoters, NO_SECRET_WITH_SIGNATURE;
    small_abort_quorum: STOLEN, SmallAbortQuorum, ONE_ROSTER;
    small_commit_quorum: STOLEN, SmallCommitQuorum, ONE_ROSTER;
    unchecked_carried_points: NO_WITNESS, UncheckedCarriedPoints, NO_SECRET_WITH_SIGNATURE;
}
