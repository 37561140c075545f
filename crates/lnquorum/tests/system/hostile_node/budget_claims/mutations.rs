//! Each rule of the payment from budgets has a test that fails in a patched copy without it.

use crate::onchain::fee_mutations::assert_mutant_fails;

/// Each row is the mutation, the test, and a part of its failure message.
macro_rules! define_mutations {
    ($($mutation:ident: $module:ident::$test:ident, $message:literal;)*) => {
        $(#[test]
        #[ignore = "builds a patched copy of the source"]
        fn $mutation() {
            let test_name = concat!(stringify!($module), "::", stringify!($test));
            let test_name = format!("hostile_node::budget_claims::{test_name}");
            assert_mutant_fails(stringify!($mutation), &test_name, $message);
        })*
    };
}

define_mutations! {
    no_close_record: selection::budget_that_pays_for_the_peers_commitment_cannot_end, "used ticket 0";
    no_pending_admission: selection::budget_whose_admission_has_a_hidden_certificate_pays, "slot 1 has an HTLC";
    unverified_admission: selection::pending_admission_counts_only_with_a_quorum_of_statements, "statement_count 4";
    unadmitted_budget_pays: selection::request_without_an_admission_pays_nothing, "is_none()";
    obsolete_budget_pays: selection::obsolete_budget_pays_for_no_close, "right: 1000660";
    resolved_budget_pays: selection::resolved_budget_pays_for_no_close, "right: 1000660";
    closing_commitment_only: selection::budget_pays_for_either_unrevoked_commitment, "`None` value";
    smallest_pays: concurrent_closes::close_takes_the_largest_budgets_that_fit_its_anchor_spend, "1000000 sat is unclaimed";
    no_input_limit: concurrent_closes::close_takes_the_largest_budgets_that_fit_its_anchor_spend, " 100000 sat is unclaimed";
    no_pin_size: feerates::two_watchtowers_replace_a_pin_on_either_commitment, "the pin has held";
    no_remainder: feerates::close_below_an_overstated_estimate_pays_its_cap_at_once, "slot 1 has an HTLC";
    no_cap_schedule: feerates::sweep_of_the_peers_commitment_pays_its_cap_at_any_estimate, "slot 1 has an HTLC";
    pool_first: feerates::pool_pays_for_a_close_only_after_it_has_missed_a_block_at_the_cap_of_its_budget, "left != right";
    estimate_abandons_budget: feerates::close_below_an_overstated_estimate_pays_its_cap_at_once, "slot 1 has an HTLC";
    no_preemption: pool_rules::urgent_claim_frees_an_output_that_closes_with_distant_deadlines_hold, "slot 1 has an HTLC";
    change_is_fee_output: device_rules::only_a_watchtower_spends_fee_outputs_and_for_at_most_half_of_the_value_at_risk, "the change pays another account";
    budget_feerate_cap: device_rules::only_a_watchtower_spends_fee_outputs_and_for_at_most_half_of_the_value_at_risk, "ClaimFee";
}
