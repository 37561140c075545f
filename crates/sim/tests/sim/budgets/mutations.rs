//! Each rule of budgets is needed: its test fails in a patched copy of the source that lacks it.

use crate::mutations::assert_caught;

const STATEMENT: &str = "an honest voter signed a forbidden statement";
const REQUEST: &str = "the voters served a forbidden request";

/// Each mutation, its test, and a part of that test's failure.
const CASES: &[(&str, &str, &str)] = &[
    (
        "budget_without_exclusion",
        "admission::double_request_gets_one_quorum_of_statements",
        STATEMENT,
    ),
    (
        "budget_ignores_pending_requests",
        "admission::pending_request_conflicts_after_a_restart",
        STATEMENT,
    ),
    (
        "budget_ignores_archived_requests",
        "admission::archived_request_conflicts",
        STATEMENT,
    ),
    (
        "budget_without_ledger_check",
        "admission::statement_needs_distinct_unspent_fee_outputs_at_depth",
        STATEMENT,
    ),
    (
        "budget_with_old_tip",
        "admission::statement_needs_a_recent_tip",
        STATEMENT,
    ),
    (
        "budget_without_terms",
        "admission::statement_needs_a_near_expiry_no_suspension_and_a_funded_channel",
        STATEMENT,
    ),
    (
        "budget_with_k_statements",
        "admission::admission_needs_an_update_quorum_of_admission_statements",
        REQUEST,
    ),
    (
        "budget_with_earlier_roster",
        "admission::rotation_voids_statements_and_keeps_requests_and_closes",
        REQUEST,
    ),
    (
        "budget_id_without_step",
        "admission::statement_on_an_uncertified_step_admits_no_later_request",
        "share a budget id",
    ),
    (
        "budget_without_admission",
        "admission::forward_gets_votes_only_with_both_budgets_admitted",
        REQUEST,
    ),
    (
        "budget_of_any_circuit",
        "admission::second_circuit_needs_a_new_outgoing_budget",
        REQUEST,
    ),
    (
        "any_outgoing_budget_suffices",
        "admission::forward_is_signed_only_if_both_budgets_cover_the_share",
        REQUEST,
    ),
    (
        "budget_below_share",
        "admission::forward_is_signed_only_if_both_budgets_cover_the_share",
        REQUEST,
    ),
    (
        "budget_use_after_close",
        "admission::recorded_close_stops_offers_and_admissions",
        REQUEST,
    ),
    (
        "budget_read_without_close",
        "admission::recorded_close_stops_offers_and_admissions",
        REQUEST,
    ),
    (
        "budget_end_after_close",
        "ending::obsolete_budget_of_a_closed_channel_does_not_end",
        STATEMENT,
    ),
    (
        "budget_end_while_live",
        "ending::budget_of_a_live_htlc_does_not_end",
        STATEMENT,
    ),
    (
        "budget_end_after_one_block",
        "ending::spent_budget_ends_at_100_confirmations",
        STATEMENT,
    ),
    (
        "budget_end_of_absent_output",
        "ending::request_for_a_future_output_does_not_end",
        STATEMENT,
    ),
    (
        "budget_retired_while_needed",
        "retirement::budget_is_retired_once_its_incoming_htlc_has_expired_at_depth",
        STATEMENT,
    ),
    (
        "no_unbudgeted_limit",
        "unbudgeted::limit_spans_channels_and_restarts_until_the_incoming_htlc_is_finished",
        REQUEST,
    ),
];

#[test]
#[ignore = "builds a patched copy of the source"]
fn each_removed_rule_fails_its_test() {
    for (mutation, test_name, expected_message) in CASES {
        assert_caught(&format!("budgets::{test_name}"), mutation, expected_message);
    }
}
