//! The reference node on a running cluster, with simulated peers.

mod backups;
mod faults;
mod fixture;
mod forwarding;
mod invalid_input;
mod mutual_close;
mod payments;
mod proxy;
mod reestablish;
