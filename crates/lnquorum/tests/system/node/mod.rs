//! The reference node on a running cluster, with simulated peers.

pub mod accounting;
mod amendment_race;
mod backups;
pub mod connections;
pub mod data_log;
mod failover;
mod faults;
mod fee_reserve;
pub mod fixture;
mod forwarding;
mod inbound_payments;
mod invalid_input;
pub mod monitoring;
mod moved_table;
mod mutual_close;
mod opening;
pub mod outbound;
mod payments;
pub mod proxy;
pub mod quiescence;
pub mod raw_peer;
mod reestablish;
mod routed_payments;
mod stalled_circuits;
mod watchtower_lag;
