//! What the two hosts of a node or a gateway exchange.

pub(crate) mod link;
mod memory_link;
