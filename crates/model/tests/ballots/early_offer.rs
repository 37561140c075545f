//! An outgoing step beside its source step is safe with two locks, and only with all their rules.

use lnquorum_model::budgets::early_offer::{
    CERTIFIED_SOURCE, Config, KNOWN_BUDGETS, KNOWN_SECRET, Mutation, NO_STALL,
};

use crate::{check_exhaustively, find_violation};

#[test]
fn outputs_locked_to_both_quorums() {
    let config = Config { mutation: None };
    check_exhaustively(config, config);
}

#[test]
fn each_weakened_rule_has_a_violation() {
    use Mutation::*;
    for (mutation, property) in [
        (DependentVote, NO_STALL),
        (OutputWithOneLock, CERTIFIED_SOURCE),
        (ThresholdSourceLock, CERTIFIED_SOURCE),
        (SourceVoteAfterClose, KNOWN_BUDGETS),
        (CertifiedSecretsOnly, KNOWN_SECRET),
        (CertifiedAdmissionsOnly, KNOWN_BUDGETS),
    ] {
        let mutation = Some(mutation);
        find_violation(Config { mutation }, property);
    }
}
