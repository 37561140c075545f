//! Every property holds in every reachable state.

use lnquorum_model::Rollback;

use crate::check_config;
use crate::instances::*;

#[test]
fn siblings_of_every_kind() {
    check_config(build_siblings());
}

#[test]
fn sequence_that_reuses_both_base_nonces() {
    check_config(build_sequence());
}

#[test]
fn merged_and_plain_steps() {
    check_config(build_plain_steps());
}

#[test]
fn three_ballots() {
    check_config(build_ballots(3));
}

#[test]
fn forwards_through_the_channel() {
    check_config(build_forwards());
}

#[test]
fn restarts_with_intact_disks() {
    check_config(build_restarts());
}

#[test]
fn one_rollback_at_any_time() {
    check_config(build_rollbacks(1, Rollback::Unrestricted));
}

#[test]
fn threshold_rollbacks_after_certification() {
    check_config(build_rollbacks(2, Rollback::AfterCertification));
}

#[test]
fn recovery_with_a_hostile_tool() {
    check_config(build_recovery());
}

#[test]
fn recovery_with_an_interrupted_honest_tool() {
    check_config(build_honest_recovery());
}
