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

/// Returns the default limits without a fee reserve, for a cluster whose test does not fund one.
pub fn build_test_limits() -> lnquorum_protocol::Limits {
    lnquorum_protocol::Limits {
        fee_reserve_sat: 0,
        ..Default::default()
    }
}
