//! The invariant of the budgets holds in each attack, and fails in a patched copy that lacks any one rule.

use lnquorum_sim::{Suite, get_fee_attack_name, run_fee_attack_seed, run_seeds};
use lnquorum_testkit::mutation::EXPECTED_VIOLATION_VARIABLE;

use crate::mutations::assert_caught;
use crate::simulation::FAILED_SEED_PREFIX;

/// Two of each attack.
const QUICK_SEED_COUNT: u64 = 70;
/// Of one attack.
const SEARCHED_SEED_COUNT: usize = 200;
const VIOLATION_PREFIX: &str = "budget invariant: ";

#[test]
fn quick_attacks_keep_the_invariant() {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let report = run_seeds(Suite::FeeAttack, 0..QUICK_SEED_COUNT, thread_count);
    assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
    assert!(report.event_counts["fee attacks/guaranteed claims"] >= QUICK_SEED_COUNT);
    assert!(report.event_counts["fee attacks/pins"] > 0);
}

/// Runs the seeds of the attack that [`EXPECTED_VIOLATION_VARIABLE`] names, until one breaks the invariant.
#[test]
#[ignore = "the tests of the mutations run it"]
fn search_seeds_of_one_attack() {
    let attack = std::env::var(EXPECTED_VIOLATION_VARIABLE).unwrap_or_default();
    let seeds = (0..100_000).filter(|&seed| get_fee_attack_name(seed) == attack);
    for seed in seeds.take(SEARCHED_SEED_COUNT) {
        let violation = run_fee_attack_seed(seed).violation;
        if let Some(violation) = violation.filter(|found| found.detail.contains(VIOLATION_PREFIX)) {
            panic!("{FAILED_SEED_PREFIX}{seed}: {attack}: {violation}");
        }
    }
}

/// Each row is a mutation and the attack that finds it. The seed must pass without the mutation.
macro_rules! define_searches {
    ($($mutation:ident: $attack:ident;)*) => {
        $(#[test]
        #[ignore = "builds a patched copy of the source"]
        fn $mutation() {
            assert_found(stringify!($mutation), stringify!($attack));
        })*
    };
}

fn assert_found(mutation: &str, attack: &str) {
    let output = assert_caught("fee_attacks::search_seeds_of_one_attack", mutation, attack);
    let (_, report) = output.split_once(FAILED_SEED_PREFIX).unwrap();
    let seed = report.split_once(':').unwrap().0.parse().unwrap();
    let violation = run_fee_attack_seed(seed).violation;
    assert_eq!(violation, None, "seed {seed} without {mutation}");
}

mod mutations {
    use super::assert_found;

    // Requests and statements.
    define_searches! {
        budget_id_without_step: replay_statements;
        budget_of_any_circuit: reuse_budget_for_second_circuit;
        budget_with_many_outputs: name_many_outputs;
        budget_without_exclusion: request_bound_output;
        budget_ignores_pending_requests: request_output_concurrently;
        budget_ignores_archived_requests: request_archived_output;
        budget_without_ledger_check: name_false_output;
        budget_with_any_script: name_false_output;
        budget_with_any_value: name_false_output;
        budget_with_repeated_output: name_output_twice;
        budget_with_shallow_output: name_shallow_output;
        budget_with_old_tip: reuse_spent_output;
        budget_without_terms: retire_needed_output;
    }

    // Admissions, closes and ends.
    define_searches! {
        budget_with_k_statements: request_output_concurrently;
        budget_without_admission: skip_admission;
        budget_below_share: name_small_output;
        any_outgoing_budget_suffices: admit_second_budget_on_one_device;
        budget_use_after_close: admit_after_close;
        budget_end_while_live: end_live_budget;
        budget_end_after_close: reuse_output_of_unconfirmed_close;
        budget_end_with_k_statements: reuse_output_of_unconfirmed_close;
        budget_end_on_pending_state: reuse_output_of_unconfirmed_close;
        budget_end_after_one_block: reuse_spent_output;
        budget_end_of_absent_output: end_future_output;
        no_unbudgeted_limit: exceed_unbudgeted_limit;
    }

    // A watchtower's read.
    define_searches! {
        no_close_record: reuse_output_of_unconfirmed_close;
        budget_read_without_close: reuse_output_of_unconfirmed_close;
        budget_read_below_quorum: hide_incoming_channel_from_fast_voters;
        no_pending_admission: hide_admission;
        unverified_admission: spend_unadmitted_request;
        unadmitted_budget_pays: spend_unadmitted_request;
        obsolete_budget_pays: reuse_output_of_unconfirmed_close;
        resolved_budget_pays: retire_resolved_budget;
        closing_commitment_only: broadcast_previous_commitment;
    }

    // Inputs and feerates.
    define_searches! {
        smallest_pays: fill_channel_with_decoys;
        no_input_limit: fill_channel_with_victims;
        no_pin_size: pin_at_guaranteed_feerate;
        no_remainder: overstate_estimate;
        change_is_fee_output: send_one_forward;
        no_cap_schedule: raise_pin_in_each_block;
        close_at_last_deadline: mix_deadlines;
        estimate_abandons_budget: overstate_estimate;
        budget_feerate_cap: pin_at_guaranteed_feerate;
        node_spends_fee_outputs: spend_output_as_node;
        pool_first: overstate_estimate;
    }

    // Maintenance and rotation.
    define_searches! {
        node_requests_maintenance: spend_output_as_node;
        early_change_collection: close_early;
        unadmitted_retirement: retire_needed_output;
        budget_retired_while_needed: retire_needed_output;
        budget_with_earlier_roster: replay_statements_after_rotation;
    }
}
