//! Each test of a bound on fees fails in a patched copy that lacks the bound.

use lnquorum_testkit::mutation::Mutant;

/// The mutations, the test, and a part of its failure message.
const CASES: [(&str, &str, &str); 6] = [
    (
        "node_pays_fees",
        "hostile_node::attacks::spend_wallet_on_anchor",
        "a loss of kind Fees",
    ),
    (
        "anchor_value_at_risk_of_all_htlcs",
        "hostile_node::anchor_attacks::watchtower_pays_no_anchor_fee_for_htlcs_that_return_to_the_peer",
        "the close has an anchor spend",
    ),
    (
        "node_pays_fees,node_claim_inputs",
        "hostile_node::pinning_attacks::node_cannot_pin_a_forward_with_sixteen_inputs",
        "operator_loss_sat",
    ),
    (
        "no_older_anchor",
        "hostile_node::anchor_attacks::watchtower_spends_the_anchor_of_our_older_commitment",
        "operator_loss_sat",
    ),
    (
        "unbounded_fee_inputs",
        "hostile_node::budget_claims::pool_claims::small_deposits_do_not_make_a_claim_too_large_to_replace",
        "slot 1 has an HTLC",
    ),
    (
        "no_small_forward_limit",
        "hostile_node::anchor_attacks::forwards_that_are_not_worth_claiming_are_bounded_and_get_no_anchor_fee",
        "left: 150000",
    ),
];

#[test]
#[ignore = "builds a patched copy of the source"]
fn each_bound_on_fees_is_needed() {
    for (mutations, test_name, expected_message) in CASES {
        assert_mutant_fails(mutations, test_name, expected_message);
    }
}

/// Requires that the system test `test_name` fails with `expected_message` under `mutations`.
pub fn assert_mutant_fails(mutations: &str, test_name: &str, expected_message: &str) {
    let outcome = (Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap())
        .run_test("system", test_name, mutations)
        .unwrap_or_else(|error| panic!("{error}"));
    println!("{}", outcome.output);
    assert!(!outcome.is_passed, "{test_name} passes with {mutations}");
    assert!(
        outcome.output.contains(expected_message),
        "expected {expected_message:?}"
    );
}
