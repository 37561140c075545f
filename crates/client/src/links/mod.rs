//! The links to the voters: transport, requests, epochs and health.

pub(crate) mod dormancy;
pub(crate) mod exchange;
pub(crate) mod fencing;
pub(crate) mod health;
mod inbox;
pub(crate) mod io_runtime;
pub(crate) mod latency;
pub(crate) mod link;
mod liveness;
mod pacing;
pub(crate) mod tls;
