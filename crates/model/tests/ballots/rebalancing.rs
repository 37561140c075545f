//! Circular payments: the design, and a loss for each changed rule.

use lnquorum_model::rebalancing::{BOUNDED_LOSS, Config, Mutation};

use crate::{check_exhaustively, find_violation};

const CONFIG: Config = Config {
    return_count: 2,
    mutation: None,
};

#[test]
fn hostile_node_loses_at_most_the_daily_limit() {
    check_exhaustively(CONFIG, CONFIG);
}

#[test]
fn each_changed_rule_exceeds_the_daily_limit() {
    for mutation in [
        Mutation::ChargesOnlyFee,
        Mutation::CreditsOnArrival,
        Mutation::CreditsBeforeRevocation,
        Mutation::CreditsRoutedHtlc,
        Mutation::CreditsAnyPreimage,
        Mutation::AcceptsOldTip,
        Mutation::AdoptsMinorityReport,
        Mutation::AddsCredits,
    ] {
        let mutation = Some(mutation);
        find_violation(Config { mutation, ..CONFIG }, BOUNDED_LOSS);
    }
}
