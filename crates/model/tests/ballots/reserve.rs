//! The fee reserve: confirmations, share assignments, takeovers and fee locks.

use lnquorum_model::fee_locks::{self, TABLE_IS_BACKED};
use lnquorum_model::reserve::{Config, FORWARDS_ARE_BACKED, LegSet, Mutation};
use lnquorum_model::reserve_outputs::{self, CLAIMS_CONFIRM_IN_TIME};

use crate::{check_exhaustively, find_violation};

const ONE_FORWARD: LegSet = 0b00011;
const TWO_FORWARDS: LegSet = 0b11011;

#[test]
fn reserve_backs_every_signed_forward() {
    for (initial_balance, limit, former_legs) in [
        (2, 2, 0),
        (3, 3, 0),
        (4, 4, 0),
        (3, 4, 0),
        (2, 4, 0),
        (2, 4, ONE_FORWARD),
        (4, 4, ONE_FORWARD),
        (4, 4, TWO_FORWARDS),
    ] {
        let config = Config {
            initial_balance,
            limit,
            former_legs,
            mutation: None,
        };
        check_exhaustively(config, config);
    }
}

#[test]
fn each_reserve_mutation_loses_a_forward() {
    for (mutation, former_legs) in [
        (Mutation::NoAssignments, 0),
        (Mutation::NoBalanceCheck, 0),
        (Mutation::NoFeeLocks, 0),
        (Mutation::ReadBeforeLock, 0),
        (Mutation::IgnoreUnconfirmedTotal, 0),
        (Mutation::SignUnconfirmed, 0),
        (Mutation::PayUnconfirmed, 0),
        (Mutation::IgnorePendingConfirmation, 0),
        (Mutation::IncompleteTakeover, ONE_FORWARD),
        (Mutation::GrantAfterTakeover, TWO_FORWARDS),
        (Mutation::NoTakeover, ONE_FORWARD),
    ] {
        let config = Config {
            initial_balance: (former_legs.count_ones() as i8).max(2),
            limit: 4,
            former_legs,
            mutation: Some(mutation),
        };
        println!("{config:?}");
        find_violation(config, FORWARDS_ARE_BACKED);
    }
}

fn build_lock_config(threshold: usize, voter_count: usize) -> fee_locks::Config {
    fee_locks::Config {
        threshold,
        voter_count,
        has_second_fee: true,
        has_other_allowances: true,
        min_lock: 0,
        mutation: None,
    }
}

fn check_lock_configs(shapes: &[(usize, usize)], has_second_fee: bool) {
    for &(threshold, voter_count) in shapes {
        for has_other_allowances in [false, true] {
            let config = fee_locks::Config {
                has_second_fee,
                has_other_allowances,
                ..build_lock_config(threshold, voter_count)
            };
            check_exhaustively(config, config);
        }
    }
}

#[test]
fn fee_locks_and_a_confirmation_never_exceed_the_balance() {
    check_lock_configs(&[(2, 3)], false);
    let config = fee_locks::Config {
        has_second_fee: false,
        ..build_lock_config(2, 4)
    };
    check_exhaustively(config, config);
}

#[test]
#[ignore = "takes several minutes"]
fn fee_locks_hold_in_larger_instances() {
    let config = Config {
        initial_balance: 6,
        limit: 4,
        former_legs: 0,
        mutation: None,
    };
    check_exhaustively(config, config);
    check_lock_configs(&[(2, 3), (2, 4), (3, 5)], true);
    check_lock_configs(&[(2, 5), (3, 6)], false);
}

#[test]
fn each_fee_lock_mutation_exceeds_the_balance() {
    use fee_locks::Mutation::*;
    std::thread::scope(|scope| {
        for (mutation, voter_count, has_other_allowances) in [
            (SumOwnLocks, 3, false),
            (IgnoreLockHeight, 4, true),
            (NoWriteBack, 4, true),
            (OneRound, 4, true),
            (OneTableTotal, 4, true),
            (CloseQuorumOnly, 3, true),
            (ReadOtherQuorum, 4, true),
            (VolatileLocks, 3, true),
        ] {
            let config = fee_locks::Config {
                has_second_fee: mutation == NoWriteBack,
                has_other_allowances,
                mutation: Some(mutation),
                ..build_lock_config(2, voter_count)
            };
            let thread = std::thread::Builder::new().name(format!("{mutation:?}"));
            thread
                .spawn_scoped(scope, move || find_violation(config, TABLE_IS_BACKED))
                .expect("cannot spawn a thread");
        }
    });
}

#[test]
fn close_quorum_suffices_for_fees_within_the_minimum_lock() {
    for has_other_allowances in [false, true] {
        let config = fee_locks::Config {
            min_lock: 2,
            has_other_allowances,
            ..build_lock_config(2, 3)
        };
        check_exhaustively(config, config);
    }
}

#[test]
fn each_minimum_lock_mutation_exceeds_the_balance() {
    use fee_locks::Mutation::*;
    std::thread::scope(|scope| {
        for mutation in [
            ConfirmBelowMinLock,
            PayBelowMinLock,
            IgnoreReleasedShares,
            IgnoreConfirmedLocks,
        ] {
            let config = fee_locks::Config {
                min_lock: 2,
                mutation: Some(mutation),
                ..build_lock_config(2, 3)
            };
            let thread = std::thread::Builder::new().name(format!("{mutation:?}"));
            thread
                .spawn_scoped(scope, move || find_violation(config, TABLE_IS_BACKED))
                .expect("cannot spawn a thread");
        }
    });
}

fn build_output_config(output_count: u16) -> reserve_outputs::Config {
    reserve_outputs::Config {
        max_channel_count: 32,
        output_count,
        small_output_count: 32,
        block_count: 13,
        mutation: None,
    }
}

#[test]
fn reserve_outputs_serve_every_backed_claim() {
    for config in [1, 8].map(build_output_config) {
        check_exhaustively(config, config);
    }
}

#[test]
fn each_reserve_output_mutation_misses_a_deadline() {
    use reserve_outputs::Mutation::*;
    for mutation in [CapOmitsExtraOutputs, CountSmallOutputs, IgnoreBacklog] {
        let config = reserve_outputs::Config {
            mutation: Some(mutation),
            ..build_output_config(1)
        };
        find_violation(config, CLAIMS_CONFIRM_IN_TIME);
    }
}
