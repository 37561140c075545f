//! The node's log, and the stores behind it.

mod channel_metadata;
mod mirroring;
pub(crate) mod queue;
pub(crate) mod step_log;
pub(crate) mod steps;
pub(crate) mod store_log;
