//! The honest coordinator gets an undisturbed ballot, and does not if a timer rule is weakened.

use lnquorum_model::timeouts::{BOUNDED_CLOSE, Config, Mutation};

use crate::{check_exhaustively, find_violation};

/// The shortest timeout that suffices: two polls, the prepare and the commit.
const TIMEOUT_ROUND_COUNT: u8 = 4;

/// The bound, which is exact: a ballot for each coordinator, each with a poll that sees its timeout,
/// and then a whole honest ballot.
fn build_config(threshold: usize, coordinator_count: u8, timeout_round_count: u8) -> Config {
    Config {
        threshold,
        coordinator_count,
        timeout_round_count,
        max_round_count: coordinator_count * (timeout_round_count + 1) + 4,
        mutation: None,
    }
}

/// Requires that the adversary can delay the close to five times the bound.
fn find_delay(config: Config) {
    let max_round_count = 5 * config.max_round_count;
    find_violation(
        Config {
            max_round_count,
            ..config
        },
        BOUNDED_CLOSE,
    );
}

fn detect_mutation(mutation: Mutation) {
    find_delay(Config {
        mutation: Some(mutation),
        ..build_config(2, 2, TIMEOUT_ROUND_COUNT)
    });
}

#[test]
fn close_is_bounded() {
    for (coordinator_count, timeout_round_count) in [(2, 4), (2, 7), (3, 4), (3, 5)] {
        let config = build_config(2, coordinator_count, timeout_round_count);
        check_exhaustively(config, config);
    }
}

#[test]
fn close_is_bounded_at_three_of_five() {
    let config = build_config(3, 2, TIMEOUT_ROUND_COUNT);
    check_exhaustively(config, config);
}

#[test]
fn timeout_of_three_round_trips() {
    find_delay(build_config(2, 2, TIMEOUT_ROUND_COUNT - 1));
}

/// One voter stays ahead of the others, also if the timeout has slack.
#[test]
fn timer_starts_on_entry() {
    find_delay(Config {
        mutation: Some(Mutation::TimerStartsOnEntry),
        ..build_config(2, 2, TIMEOUT_ROUND_COUNT + 2)
    });
}

#[test]
fn follow_too_few_entries() {
    detect_mutation(Mutation::FollowTooFewEntries);
}

#[test]
fn no_timeout() {
    detect_mutation(Mutation::NoTimeout);
}

#[test]
fn no_owner() {
    detect_mutation(Mutation::NoOwner);
}
