//! Simulated ledger, peers, links and faults, with the load generator and checkers.

pub mod bench;
pub mod checker;
pub mod clock;
pub mod cluster;
pub mod faulty_voter;
pub mod ledger;
pub mod link;
pub mod load;
pub mod mutation;
pub mod peers;
pub mod preload;
pub mod script;
pub mod simulation;
pub mod workload;

/// Returns the default limits, with a daily fee limit that lets a test fund thousands of channels.
pub fn build_test_limits() -> lnquorum_protocol::Limits {
    lnquorum_protocol::Limits {
        daily_fee_limit_sat: 10_000_000_000,
        ..Default::default()
    }
}
