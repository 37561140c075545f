//! Steps, votes, certificates, policy and the voter state machine, without I/O.

pub mod ledger;
pub mod history;
