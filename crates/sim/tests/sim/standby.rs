//! A node with a linked standby. `LNQUORUM_TAKEOVER_COUNT` sets the takeovers of each seed, and
//! `LNQUORUM_TAKEOVER_SEEDS` the number of seeds.

use lnquorum_sim::{DirectedRun, run_directed_seed};

fn read_count(variable: &str, default_count: u32) -> u32 {
    std::env::var(variable).map_or(default_count, |text| text.parse().unwrap())
}

fn check_takeovers(may_detach: bool) {
    let takeover_count = read_count("LNQUORUM_TAKEOVER_COUNT", 10);
    for seed in 0..read_count("LNQUORUM_TAKEOVER_SEEDS", 1) {
        let run = DirectedRun::LinkedTakeovers {
            takeover_count,
            may_detach,
        };
        let outcome = run_directed_seed(run, seed.into());
        assert!(
            outcome.violation.is_none(),
            "seed {seed}: {:?}",
            outcome.violation
        );
        let entry_count = outcome.event_counts["standby/compared entries"];
        println!("seed {seed}: compared {entry_count} entries after {takeover_count} takeovers");
        assert!(entry_count >= 4 * u64::from(takeover_count));
    }
}

#[test]
fn attached_standby_has_the_exact_history_without_the_active_disk() {
    check_takeovers(false);
}

#[test]
fn merge_restores_the_exact_history_after_detached_takeovers() {
    check_takeovers(true);
}

#[test]
fn lone_node_has_the_exact_history_after_crashes_before_its_log_syncs() {
    for seed in 0..read_count("LNQUORUM_TAKEOVER_SEEDS", 1) {
        let outcome = run_directed_seed(DirectedRun::CrashesBeforeLogSync, seed.into());
        assert!(
            outcome.violation.is_none(),
            "seed {seed}: {:?}",
            outcome.violation
        );
        assert!(outcome.event_counts["standby/compared entries"] >= 20);
    }
}

fn check_run(run: DirectedRun) {
    let outcome = run_directed_seed(run, 0);
    assert!(outcome.violation.is_none(), "{:?}", outcome.violation);
}

#[test]
fn full_data_log_refuses_new_records_but_no_forward_until_the_standby_returns() {
    check_run(DirectedRun::FullDataLog);
}

#[test]
fn attached_standby_has_a_preimage_that_the_voters_lack() {
    check_run(DirectedRun::TakeoverBeforePaymentRecord);
}

#[test]
fn part_that_was_never_offered_can_be_paid_after_a_switch_back() {
    check_run(DirectedRun::SwitchBackToLoggedPaymentRecord);
}
