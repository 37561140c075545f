//! A received payment: the design, its three limits, and a violation for each removed rule.

use lnquorum_model::inbound_payments::{Config, FULL_AMOUNT, Mutation, NO_FAILED_PART, Role};
use stateright::{Checker, Model};

use crate::{check_exhaustively, find_violation};

const TWO_OF_THREE: Config = Config {
    threshold: 2,
    voter_count: 4,
    part_count: 2,
    process_count: 3,
    defender: Some(Role::Watchtower),
    has_second_watchtower: true,
    may_change_devices: false,
    mutation: None,
};
const THREE_OF_FIVE: Config = Config {
    threshold: 3,
    voter_count: 7,
    process_count: 2,
    ..TWO_OF_THREE
};
const NO_WITNESSES: Config = Config {
    voter_count: 5,
    ..THREE_OF_FIVE
};
const RECOVERY: Option<Role> = Some(Role::Recovery);

#[test]
fn exposed_preimage_has_no_failed_or_expired_part() {
    for config in [
        TWO_OF_THREE,
        Config {
            part_count: 1,
            ..TWO_OF_THREE
        },
        Config {
            defender: RECOVERY,
            ..TWO_OF_THREE
        },
        THREE_OF_FIVE,
        Config {
            has_second_watchtower: false,
            ..NO_WITNESSES
        },
        Config {
            defender: RECOVERY,
            ..THREE_OF_FIVE
        },
        Config {
            defender: RECOVERY,
            ..NO_WITNESSES
        },
    ] {
        check_exhaustively(config, config);
    }
}

#[test]
fn documented_limits_let_a_part_expire_but_not_fail() {
    for config in [
        Config {
            defender: None,
            ..THREE_OF_FIVE
        },
        NO_WITNESSES,
        Config {
            defender: RECOVERY,
            may_change_devices: true,
            ..THREE_OF_FIVE
        },
    ] {
        let checker = config.checker().spawn_bfs().join();
        checker.assert_any_discovery(FULL_AMOUNT);
        checker.assert_no_discovery(NO_FAILED_PART);
    }
}

#[test]
fn each_removed_rule_gives_a_violation() {
    let (one_part, recovery) = (
        Config {
            part_count: 1,
            ..TWO_OF_THREE
        },
        Config {
            defender: RECOVERY,
            ..TWO_OF_THREE
        },
    );
    for (mutation, config, property) in [
        (Mutation::NoInboundPayment, one_part, NO_FAILED_PART),
        (Mutation::UnownedChannels, TWO_OF_THREE, NO_FAILED_PART),
        (Mutation::ListFailedPart, TWO_OF_THREE, NO_FAILED_PART),
        (
            Mutation::UnownedInboundPaymentSlot,
            TWO_OF_THREE,
            NO_FAILED_PART,
        ),
        (Mutation::NoHold, TWO_OF_THREE, NO_FAILED_PART),
        (
            Mutation::PublishPendingInboundPayment,
            TWO_OF_THREE,
            NO_FAILED_PART,
        ),
        (Mutation::NoWatchtowerCiphertext, TWO_OF_THREE, FULL_AMOUNT),
        (Mutation::UnstoredCertificate, TWO_OF_THREE, FULL_AMOUNT),
        (Mutation::NoDeadline, TWO_OF_THREE, FULL_AMOUNT),
        (Mutation::UnstoredPreimage, recovery, FULL_AMOUNT),
        (Mutation::SeparateRecords, recovery, FULL_AMOUNT),
        (Mutation::RequireKRecords, recovery, FULL_AMOUNT),
    ] {
        let mutation = Some(mutation);
        find_violation(Config { mutation, ..config }, property);
    }
}
