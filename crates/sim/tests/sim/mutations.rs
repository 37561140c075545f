//! The checkers can fail: each defect, injected into a patched copy of the source, is caught.
//!
//! These tests build that copy, so they are ignored by default.

use lnquorum_protocol::Rule;
use lnquorum_sim::mutation::{Mutant, TestOutcome};

fn run_mutant(test_name: &str, mutations: &str, expected_message: &str) -> TestOutcome {
    let mutant = Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap();
    (mutant.run_search("sim", test_name, mutations, expected_message))
        .unwrap_or_else(|error| panic!("{error}"))
}

fn assert_caught(test_name: &str, mutations: &str, expected_message: &str) {
    let outcome = run_mutant(test_name, mutations, expected_message);
    println!("{}", outcome.output);
    assert!(
        !outcome.is_passed,
        "{test_name} passed with mutation {mutations}"
    );
    assert!(
        outcome.output.contains(expected_message),
        "expected {expected_message:?} in the output"
    );
}

const SEARCH_TEST: &str = "simulation::hostile_seeds_keep_every_promise";
const THEFT_TEST: &str = "theft::one_liar_cannot_get_a_commitment_revoked_and_signed";

#[test]
#[ignore = "builds a patched copy of the source"]
fn quorum_of_k_lets_the_peer_steal() {
    assert!(run_mutant(THEFT_TEST, "", "").is_passed);
    assert_caught(
        THEFT_TEST,
        "quorum_of_k",
        "the peer took 5000000 sat of ours",
    );
}

#[test]
#[ignore = "builds a patched copy of the source"]
fn simulation_catches_each_broken_quorum_rule() {
    for (mutation, expected_message) in [
        ("quorum_of_k", "violation of P1"),
        ("vote_before_sync", "before its sync"),
        ("no_ballots", "violation of P2: the watchtower cannot close"),
        ("no_watermark", "violation of P1"),
        ("peer_secret", "violation of P5"),
        ("commitment_point", "violation of P2: a forged point"),
    ] {
        assert_caught(SEARCH_TEST, mutation, expected_message);
    }
}

#[test]
#[ignore = "builds a patched copy of the source"]
fn simulation_catches_the_loss_from_each_skipped_policy_rule() {
    for rule in [
        Rule::ForwardBacking,
        Rule::ForwardAmount,
        Rule::ForwardExpiryGap,
        Rule::ForwardOnce,
        Rule::FailBack,
        Rule::HtlcPreimage,
        Rule::PreimageRetention,
        Rule::FundingConfirmed,
        Rule::PaymentApproval,
        Rule::DailyLimit,
    ] {
        assert_caught(SEARCH_TEST, rule.name(), "violation of Balance");
    }
}
