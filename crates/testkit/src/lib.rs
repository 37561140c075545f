//! What tests, the benchmark and the simulation share: a simulated ledger, peers, links and faults,
//! local clusters, a scripted coordinator and injected defects.

pub mod clock;
pub mod cluster;
pub mod faulty_voter;
pub mod ledger;
pub mod link;
pub mod mutation;
pub mod peers;
pub mod script;
pub mod shared_anchor;

/// Returns the default limits, with both commitment formats, and a daily fee limit that
/// lets a test fund thousands of channels.
pub fn build_test_limits() -> lnquorum_protocol::Limits {
    lnquorum_protocol::Limits {
        daily_fee_limit_sat: 10_000_000_000,
        allow_anchor_channels: true,
        ..Default::default()
    }
}
