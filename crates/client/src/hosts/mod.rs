//! What the two hosts of a node or a gateway exchange.

pub(crate) mod link;
mod memory_link;
pub(crate) mod message;
pub(crate) mod step_follower;
pub(crate) mod step_stream;
