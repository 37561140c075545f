//! Reference routing node, on-chain resolution and watchtower.

pub mod control;
pub mod onchain;
pub mod watchtower;
