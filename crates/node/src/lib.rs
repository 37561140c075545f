//! Reference routing node, on-chain resolution and watchtower.
//!
//! [`run_node`] starts the node. `docs/node.md` describes its tasks and its configuration.

mod channel;
pub mod control;
mod invoices;
mod load;
mod monitor;
mod node;
pub mod onchain;
mod opening;
mod payments;
mod peer;
mod registry;
mod reservations;
#[cfg(test)]
mod stored_formats;
pub mod watchtower;

pub use node::{NodeError, run_node};
