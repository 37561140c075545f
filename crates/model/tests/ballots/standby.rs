//! The data of two hosts: the design, and a violation for each changed rule.

use lnquorum_model::{data_log, standby_history};

use crate::{check_exhaustively, find_violation};

const LOG: data_log::Config = data_log::Config {
    other_record_count: 5,
    mutation: None,
};
const HISTORY: standby_history::Config = standby_history::Config {
    htlc_count: 4,
    start_count: 4,
    mutation: None,
};

#[test]
fn invoice_is_paid_once_and_survives_automatic_takeovers() {
    check_exhaustively(LOG, LOG);
}

#[test]
fn each_changed_rule_of_the_data_log_has_a_violation() {
    use data_log::{BOUNDED_LOG, Config, Mutation, NO_LOST_RECORD, PAID_ONCE};
    for (mutation, property) in [
        (Mutation::KeepsInvoicesAfterGap, PAID_ONCE),
        (Mutation::RecordsPaymentAtRemoval, BOUNDED_LOG),
        (Mutation::ClaimsAfterGap, NO_LOST_RECORD),
    ] {
        let mutation = Some(mutation);
        find_violation(Config { mutation, ..LOG }, property);
    }
}

#[test]
fn history_is_exact_while_attached_and_after_a_merge() {
    check_exhaustively(HISTORY, HISTORY);
}

#[test]
fn each_changed_rule_of_the_history_has_a_violation() {
    use standby_history::{Config, EXACT_AFTER_MERGE, EXACT_WHILE_ATTACHED, Mutation};
    for (mutation, property) in [
        (Mutation::NoWaitForPreviousStep, EXACT_WHILE_ATTACHED),
        (
            Mutation::NoWaitAfterOutdatedStepMetadata,
            EXACT_WHILE_ATTACHED,
        ),
        (Mutation::StepMetadataFromParentState, EXACT_WHILE_ATTACHED),
        (Mutation::NoWaitForStandbyHistory, EXACT_WHILE_ATTACHED),
        (Mutation::MergeWithoutStepMetadata, EXACT_AFTER_MERGE),
    ] {
        let mutation = Some(mutation);
        find_violation(
            Config {
                mutation,
                ..HISTORY
            },
            property,
        );
    }
}
