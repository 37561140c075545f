//! The tests of forwards that are no row of the attack table can fail too.

use lnquorum_testkit::mutation::Mutant;

/// Asserts that `test_name` fails with `expected` under the comma-separated `mutations`.
fn assert_detected(mutations: &str, target: &str, test_name: &str, expected: &str) {
    let outcome = (Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap())
        .run_test(target, test_name, mutations)
        .unwrap_or_else(|error| panic!("{error}"));
    assert!(
        !outcome.is_passed && outcome.output.contains(expected),
        "{}",
        outcome.output
    );
}

/// Each row is a mutation, the target and the name of a test, and the text with which that fails.
macro_rules! define_mutations {
    ($($mutation:ident: $target:literal, $test_name:literal, $expected:literal;)*) => {
        $(#[test]
        #[ignore = "builds a patched copy of the source"]
        fn $mutation() {
            assert_detected(stringify!($mutation), $target, $test_name, $expected);
        })*
    };
}

define_mutations! {
    no_circuit_value_at_risk: "system",
        "hostile_node::delayed_forward::budget_pays_for_the_close_of_an_expired_circuit",
        "left: [(false, false), (true, false)]";
    no_pending_circuits: "system",
        "hostile_node::delayed_forward::pending_circuit_closes_its_outgoing_channel_unless_the_peer_signature_is_invalid",
        "left: [false, false, false, false]";
    uncertified_payment: "sim",
        "offer_statements::payment_that_was_proposed_before_a_suspension_is_not_completed_during_it",
        "left: 0";
    split_slot_snapshot: "sim",
        "fail_back_race::paid_forward_is_not_failed_back_while_its_fulfillment_is_committed",
        "is irrevocably failed";
    reroute_without_release: "sim",
        "lagging_ledger::incoming_htlc_backs_no_second_forward_after_its_preimage_is_forgotten",
        "paid an unbacked forward with a lag of 4 blocks";
    tip_age: "sim",
        "lagging_ledger::old_tip_stops_only_new_htlcs",
        "called `Result::unwrap_err()` on an `Ok` value";
    expired_forward: "sim",
        "lagging_ledger::incoming_htlc_that_has_timed_out_in_a_burst_of_blocks_backs_no_forward",
        "paid an unbacked forward with a lag of 45 blocks";
}

/// Either check alone stops this attack.
#[test]
#[ignore = "builds a patched copy of the source"]
fn tip_age_and_expired_forward() {
    assert_detected(
        "tip_age,expired_forward",
        "sim",
        "lagging_ledger::incoming_htlc_that_has_timed_out_on_the_ledger_backs_no_forward",
        "paid an unbacked forward with a lag of 45 blocks",
    );
}
