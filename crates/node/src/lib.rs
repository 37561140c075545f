//! The reference routing node.
//!
//! [`run_node`] starts the node. `docs/node.md` describes its commands and its configuration.

mod accounting;
mod channel;
mod close_requests;
pub mod control;
mod data_log;
mod failure_reason;
mod fee_policy;
mod funding;
mod invoices;
mod legacy;
mod load;
mod monitor;
mod negotiation;
mod node;
mod node_handle;
mod node_records;
mod opening;
mod payment_history;
mod payment_records;
mod payment_split;
mod payment_store;
mod payments;
mod peer;
mod peer_addresses;
mod recorded_preimages;
mod registry;
mod replay_log;
mod reservations;
mod resumption;
mod rotation;
mod routing;
mod stalled_circuits;
mod standby;
mod startup;
#[cfg(test)]
mod stored_formats;
mod warming;

pub use accounting::Accounting;
#[doc(hidden)]
pub use data_log::reencode_data_log_entry;
pub use fee_policy::FeePolicies;
pub use node_handle::{NodeHandle, NodeParts};
pub use node_records::NodeRecords;
pub use payment_store::PaymentStore;
pub use peer_addresses::AddressBook;
pub use rotation::RotationHandle;
pub use standby::{NodeStandby, reencode_standby_message};
pub use startup::{NodeError, run_node};

/// For the fuzzer: decodes `bytes` as channel metadata and as a step's metadata, and encodes the latter.
#[doc(hidden)]
pub fn reencode_step_metadata(bytes: &[u8]) -> Option<Vec<u8>> {
    channel::ChannelMetadata::decode(Some(bytes));
    Some(channel::StepMetadata::decode(bytes)?.encode())
}
