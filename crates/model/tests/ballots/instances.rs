//! The instances that pass. Each counterexample changes one rule or one bound of one of them.

use lnquorum_model::Rollback;
use lnquorum_model::ballots::Operation::{Hold, InvalidHold, Revoke, SignRemote, StoreSecret};
use lnquorum_model::ballots::PeerUpdate::{Fail, Fulfill, Other};
use lnquorum_model::ballots::{Config, Operation};

type Step = &'static [Operation];

pub const MERGED: Step = &[Hold(Other), Revoke];
pub const MERGED_FAIL: Step = &[Hold(Fail), Revoke];
pub const MERGED_FULFILL: Step = &[Hold(Fulfill), Revoke];
pub const MERGED_WITH_SECRET: Step = &[StoreSecret, Hold(Fail), Revoke, SignRemote];
/// Stores the secret after the hold, which leaves the rank as it is.
pub const MERGED_BEFORE_SECRET: Step = &[Hold(Fail), StoreSecret, Revoke, SignRemote];
pub const MERGED_INVALID: Step = &[StoreSecret, InvalidHold, Revoke];
pub const PLAIN_HOLD: Step = &[Hold(Fail)];
pub const PLAIN_REVOKE: Step = &[Revoke];
pub const PLAIN_SECRET: Step = &[StoreSecret];
/// Stands for every step that changes no commitment, such as a circuit or an offer id.
pub const EMPTY: Step = &[];

/// One sequence number with every kind of sibling.
pub fn build_siblings() -> Config {
    let steps = &[
        MERGED,
        MERGED_WITH_SECRET,
        MERGED_INVALID,
        PLAIN_HOLD,
        EMPTY,
    ];
    Config {
        step_count: 1,
        ..Config::new(2, steps)
    }
}

/// Two steps and a hold: commitments 0 to 3, so that both base nonces are reused.
pub fn build_sequence() -> Config {
    Config::new(2, &[MERGED, EMPTY])
}

/// Merged steps beside the two-step protocol.
pub fn build_plain_steps() -> Config {
    Config {
        ballot_numbers: &[1],
        ..Config::new(2, &[MERGED, PLAIN_HOLD, PLAIN_REVOKE])
    }
}

/// Several ballots on two versions of one number.
pub fn build_ballots(ballot_count: u8) -> Config {
    Config {
        step_count: 1,
        ballot_count,
        ballot_numbers: &[1],
        ..Config::new(2, &[MERGED, MERGED_FAIL])
    }
}

/// Two steps commit both tracked updates, and another version fulfills the outgoing HTLC.
pub fn build_forwards() -> Config {
    Config {
        ballot_numbers: &[1],
        ..Config::new(2, &[MERGED_WITH_SECRET, MERGED_FULFILL, PLAIN_SECRET])
    }
}

/// Restarts with intact disks, and enough siblings to fill both pending steps.
pub fn build_restarts() -> Config {
    Config {
        step_count: 1,
        has_restarts: true,
        ballot_numbers: &[1],
        ..Config::new(2, &[MERGED, MERGED_WITH_SECRET, EMPTY])
    }
}

/// Promises in `epoch_count` epochs, and decisions that release the lock on a merged step.
pub fn build_decisions(epoch_count: u8) -> Config {
    Config {
        step_count: 1,
        epoch_count,
        ballot_numbers: &[0, 1],
        ..build_sequence()
    }
}

/// No Byzantine voter, and `rollback_voter_count` that lose their disks.
pub fn build_rollbacks(rollback_voter_count: usize, rollback: Rollback) -> Config {
    Config {
        byzantine_device_count: 0,
        rollback_voter_count,
        rollback,
        ..build_ballots(1)
    }
}

/// The two honest devices recover, through a hostile tool.
pub fn build_recovery() -> Config {
    Config {
        step_count: 1,
        has_recovery: true,
        ballot_numbers: &[1],
        ..Config::new(2, &[MERGED, MERGED_WITH_SECRET])
    }
}

/// The tool is honest, and the old node goes on interfering.
pub fn build_honest_recovery() -> Config {
    Config {
        is_tool_hostile: false,
        ..build_recovery()
    }
}

/// 3-of-5 with two witnesses and two Byzantine devices.
pub fn with_threshold_three(config: Config) -> Config {
    Config {
        threshold: 3,
        device_count: 5,
        witness_count: 2,
        byzantine_device_count: 2,
        ..config
    }
}

/// One of the Byzantine voters is a witness.
pub fn with_byzantine_witness(config: Config) -> Config {
    Config {
        byzantine_device_count: config.byzantine_device_count - 1,
        byzantine_witness_count: 1,
        ..config
    }
}

/// 2-of-5 without witnesses: the update quorum is 4, and the close quorum 3.
pub fn with_five_devices(config: Config) -> Config {
    Config {
        device_count: 5,
        witness_count: 0,
        ..config
    }
}
