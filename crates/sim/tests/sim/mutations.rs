//! The checkers can fail: each defect, injected into a patched copy of the source, is caught.
//!
//! These tests build that copy, so they are ignored by default.

use lnquorum_sim::run_seed;
use lnquorum_testkit::mutation::{Mutant, TestOutcome};

use crate::simulation::FAILED_SEED_PREFIX;

fn run_mutant(test_name: &str, mutations: &str, expected_message: &str) -> TestOutcome {
    let mutant = Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap();
    (mutant.run_search("sim", test_name, mutations, expected_message))
        .unwrap_or_else(|error| panic!("{error}"))
}

pub fn assert_caught(test_name: &str, mutations: &str, expected_message: &str) -> String {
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
    outcome.output
}

const HOSTILE_SEEDS: &str = "simulation::hostile_seeds_keep_every_promise";
const SYSTEM_SEEDS: &str = "simulation::system_seeds_keep_every_promise";
const THEFT_TEST: &str = "theft::one_byzantine_voter_cannot_get_a_commitment_revoked_and_signed";

#[test]
#[ignore = "builds a patched copy of the source"]
fn patched_copy_builds() {
    let mutant = Mutant::create(env!("CARGO_TARGET_TMPDIR")).unwrap();
    assert!(mutant.build_tests(&["sim", "system"]).unwrap().success());
}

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

/// The seeds' sweep is honest, so there this defect only stalls the recovery.
#[test]
#[ignore = "builds a patched copy of the source"]
fn no_approval_order_pays_a_replaced_plan() {
    assert_caught(
        "approvals::replayed_recovery_plan_is_not_paid",
        "no_approval_order",
        "the replaced plan's destination got 19999500 sat",
    );
}

#[test]
#[ignore = "builds a patched copy of the source"]
fn unchecked_logged_step() {
    assert_caught(
        "directed::logged_revocation_from_before_a_rotation_closes_no_channel",
        "unchecked_logged_step",
        "violation of P",
    );
}

#[test]
#[ignore = "builds a patched copy of the source"]
fn early_escalation() {
    assert_caught(
        "directed::missed_blocks_far_from_the_deadline_raise_no_fee",
        "early_escalation",
        "an excessive fee",
    );
}

/// Requires that a random seed finds `mutation`, and that this seed passes without it.
fn assert_found(search_test: &str, mutation: &str, expected_message: &str) {
    let output = assert_caught(search_test, mutation, expected_message);
    let (_, report) = output.split_once(FAILED_SEED_PREFIX).unwrap();
    let seed = report.split_once(':').unwrap().0.parse().unwrap();
    assert_eq!(
        run_seed(seed).violation,
        None,
        "seed {seed} without {mutation}"
    );
}

/// Each row is a mutation, the seeds that are searched, and the
/// violation that they must report.
macro_rules! define_searches {
    ($($mutation:ident: $search_test:ident, $expected_message:literal;)*) => {
        $(#[test]
        #[ignore = "builds a patched copy of the source"]
        fn $mutation() {
            assert_found($search_test, stringify!($mutation), $expected_message);
        })*
    };
}

// The rules on quorums, watermarks and ballots.
define_searches! {
    quorum_of_k: HOSTILE_SEEDS, "violation of P1";
    vote_before_sync: HOSTILE_SEEDS, "before its sync";
    no_watermark: HOSTILE_SEEDS, "violation of P1";
    peer_secret: HOSTILE_SEEDS, "violation of P5";
    commitment_point: HOSTILE_SEEDS, "violation of P2: a forged point";
    no_ballots: HOSTILE_SEEDS, "violation of P2: the watchtower cannot close";
    ignored_locks: HOSTILE_SEEDS, "violation of BaseNonce";
    unbound_merged_step: HOSTILE_SEEDS, "violation of P1";
    steps_in_ballot: HOSTILE_SEEDS, "in a ballot";
}

// The policy rules.
define_searches! {
    forward_backing: HOSTILE_SEEDS, "violation of Balance";
    forward_amount: HOSTILE_SEEDS, "violation of Balance";
    forward_expiry_gap: HOSTILE_SEEDS, "violation of Balance";
    forward_once: HOSTILE_SEEDS, "violation of Balance";
    fail_back: HOSTILE_SEEDS, "violation of Balance";
    htlc_preimage: HOSTILE_SEEDS, "violation of Balance";
    preimage_retention: HOSTILE_SEEDS, "violation of Balance";
    funding_confirmed: HOSTILE_SEEDS, "violation of Balance";
    payment_approval: HOSTILE_SEEDS, "violation of Balance";
    daily_limit: HOSTILE_SEEDS, "violation of Balance";
}

// Faults of an earlier release, in the node, the resolver, the ledger view and recovery.
define_searches! {
    no_fencing: SYSTEM_SEEDS, "violation of P4";
    peer_feerate_limit: SYSTEM_SEEDS, "violation of P4";
    no_payment_history: SYSTEM_SEEDS, "violation of Balance: we hold";
    no_invoice_inbound_payments: SYSTEM_SEEDS, "settled a paid invoice";
    no_step_size_limit: SYSTEM_SEEDS, "does not pass as a frame";
    no_approval_order: SYSTEM_SEEDS, "violation of Convergence: the recovery has not ended";
    lookup_error_stales_view: SYSTEM_SEEDS, "violation of Balance";
    no_mempool_preimages: SYSTEM_SEEDS, "violation of Balance";
    reserve_only_for_forwards: SYSTEM_SEEDS, "violation of Balance";
    no_fee_escalation: SYSTEM_SEEDS, "violation of Balance";
    no_remote_anchor: SYSTEM_SEEDS, "violation of Balance";
}

// Losses that take blocks, fees, a lagging view or concurrent requests.
define_searches! {
    no_circuit_deadline: HOSTILE_SEEDS, "the worst-case total";
    tip_age: HOSTILE_SEEDS, "the worst-case total";
    node_pays_fees: HOSTILE_SEEDS, "an excessive fee";
    no_older_anchor: HOSTILE_SEEDS, "the worst-case total";
    no_small_forward_limit: SYSTEM_SEEDS, "violation of Balance: we hold";
}

// The node's checks of what the devices compute for it, and of a peer's invalid signature.
define_searches! {
    one_template: SYSTEM_SEEDS, "invalid partial signature";
    unverified_shares: SYSTEM_SEEDS, "commitment_signed: invalid";
    one_term_sum: SYSTEM_SEEDS, "violation of P";
    peer_signature: SYSTEM_SEEDS, "the channel with an invalid signature stays open";
    no_release_of_queued_forwards: SYSTEM_SEEDS, "is not failed back";
}
