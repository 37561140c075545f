//! No fee output pays for two channels and no needed budget is omitted, unless a rule is weakened.

use lnquorum_model::budgets::binding::{self, NO_FOREIGN_FEE, ONE_ADMISSION};
use lnquorum_model::budgets::closing::{self, NO_EARLY_END, NO_OMISSION, Race};

use crate::{check_exhaustively, find_violation};

#[test]
fn two_requests_for_one_output() {
    for is_retirement in [false, true] {
        let config = binding::Config {
            is_retirement,
            mutation: None,
        };
        check_exhaustively(config, config);
    }
}

#[test]
fn each_weakened_binding_rule_has_a_violation() {
    use binding::Mutation::*;
    for (mutation, property) in [
        (NoExclusion, ONE_ADMISSION),
        (CertifiedStatesOnly, ONE_ADMISSION),
        (NoLedgerCheck, NO_FOREIGN_FEE),
        (ThresholdStatements, ONE_ADMISSION),
        (EndWhenResolved, NO_FOREIGN_FEE),
        (EarlyEnd, NO_FOREIGN_FEE),
        (EndOfAbsentOutput, NO_FOREIGN_FEE),
        (FeeBeforeClose, NO_FOREIGN_FEE),
        (UnadmittedFee, NO_FOREIGN_FEE),
        (PendingCircuit, NO_FOREIGN_FEE),
        (NeededRetirement, ONE_ADMISSION),
        (WipedVoter, ONE_ADMISSION),
    ] {
        let (is_retirement, mutation) = (mutation == NeededRetirement, Some(mutation));
        find_violation(
            binding::Config {
                is_retirement,
                mutation,
            },
            property,
        );
    }
}

#[test]
fn close_against_the_last_steps() {
    for race in [Race::Admission, Race::Offer, Race::Revocation] {
        let config = closing::Config {
            race,
            mutation: None,
        };
        check_exhaustively(config, config);
    }
}

#[test]
fn each_weakened_closing_rule_has_a_violation() {
    use closing::Mutation::*;
    for (mutation, race, property) in [
        (UseAfterClose, Race::Offer, NO_OMISSION),
        (EndAfterClose, Race::Offer, NO_EARLY_END),
        (EndWithoutStatements, Race::Offer, NO_EARLY_END),
        (PendingEnd, Race::Offer, NO_EARLY_END),
        (ThresholdEndStatements, Race::Offer, NO_EARLY_END),
        (ReadFromAnyQuorum, Race::Offer, NO_OMISSION),
        (CertifiedStepsOnly, Race::Admission, NO_OMISSION),
        (ClosingCommitmentOnly, Race::Revocation, NO_OMISSION),
    ] {
        let mutation = Some(mutation);
        find_violation(closing::Config { race, mutation }, property);
    }
}
