//! The reference routing node.
//!
//! [`run_node`] starts the node. `docs/node.md` describes its tasks and its configuration.

mod append_log;
mod channel;
pub mod control;
mod invoices;
mod load;
mod monitor;
mod negotiation;
mod node;
mod node_handle;
mod opening;
mod payment_history;
mod payments;
mod peer;
mod registry;
mod reservations;
mod resumption;
mod startup;
#[cfg(test)]
mod stored_formats;

pub use append_log::{AppendLog, MemoryAppendLog};
pub use invoices::Invoices;
pub use node_handle::{NodeHandle, NodeParts};
pub use payment_history::PaymentHistory;
pub use startup::{NodeError, run_node};
