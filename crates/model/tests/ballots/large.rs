//! Larger instances, which combine what `exhaustive` checks separately.

use lnquorum_model::Rollback;
use lnquorum_model::ballots::Config;

use crate::check_config;
use crate::instances::*;

const ALL_NUMBERS: &[u8] = &[0, 1, 2, 3];

/// Defines an ignored test for each instance.
macro_rules! define_large_tests {
    ($($name:ident: $config:expr;)*) => {$(
        #[test]
        #[ignore = "large state space"]
        fn $name() {
            check_config($config);
        }
    )*};
}

define_large_tests! {
    siblings_with_a_byzantine_witness: with_byzantine_witness(build_siblings());
    siblings_in_two_ballots: Config { ballot_count: 2, ballot_numbers: &[1], ..build_siblings() };
    siblings_in_sequence: Config { step_count: 2, ballot_numbers: &[1], ..build_siblings() };
    sequence_of_three_steps: Config { step_count: 3, ..build_sequence() };
    sequence_in_two_ballots: Config { ballot_count: 2, ballot_numbers: &[1, 2], ..build_sequence() };
    plain_steps_on_all_numbers: Config { step_count: 3, ballot_numbers: ALL_NUMBERS, ..build_plain_steps() };
    forwards_in_two_ballots: Config { ballot_count: 2, ..build_forwards() };
    forwards_on_two_numbers: Config {
        steps: &[MERGED_WITH_SECRET, MERGED_BEFORE_SECRET, MERGED_FULFILL, PLAIN_SECRET],
        ballot_numbers: &[1, 2],
        ..build_forwards()
    };
    restarts_in_sequence: Config { step_count: 2, ..build_restarts() };
    decisions_in_two_epochs: build_decisions(2);
    decisions_on_two_versions: Config { epoch_count: 1, ..build_ballots(1) };
    decisions_with_restarts: Config { has_restarts: true, ..build_decisions(1) };
    decisions_with_recovery: Config { epoch_count: 1, ..build_recovery() };
    decisions_with_a_forward: Config { epoch_count: 1, step_count: 1, ..build_forwards() };
    one_rollback_in_two_ballots: Config { ballot_count: 2, ..build_rollbacks(1, Rollback::Unrestricted) };
    one_rollback_with_forwards: Config { byzantine_device_count: 0, rollback_voter_count: 1, ..build_forwards() };
    recovery_in_two_ballots: Config { ballot_count: 2, ..build_recovery() };
    recovery_in_sequence: Config { has_recovery: true, ballot_numbers: &[1], ..build_sequence() };
    honest_recovery_in_two_ballots: Config { ballot_count: 2, ..build_honest_recovery() };
    honest_recovery_in_sequence: Config { has_recovery: true, is_tool_hostile: false, ballot_numbers: &[1], ..build_sequence() };
    honest_recovery_with_restarts: Config { has_recovery: true, is_tool_hostile: false, ..build_restarts() };
    recovery_with_forwards: Config { has_recovery: true, ..build_forwards() };
    recovery_with_siblings: Config { has_recovery: true, ballot_numbers: &[1], ..build_siblings() };
    honest_recovery_with_siblings: Config { has_recovery: true, is_tool_hostile: false, ballot_numbers: &[1], ..build_siblings() };
    three_of_five_with_siblings: with_byzantine_witness(with_threshold_three(Config { ballot_numbers: &[1], ..build_siblings() }));
    two_of_five_in_two_ballots: with_five_devices(build_ballots(2));
    two_of_five_with_recovery: with_five_devices(build_recovery());
    three_of_five: with_threshold_three(build_ballots(1));
    three_of_five_in_two_ballots: with_threshold_three(build_ballots(2));
    three_of_five_with_forwards: with_threshold_three(build_forwards());
    three_of_five_with_recovery: with_threshold_three(build_recovery());
}
