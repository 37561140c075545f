//! The peers' connections.

mod budget;
mod connection;
mod dispatch;
mod server;

pub(crate) use self::connection::Connection;
pub(crate) use self::dispatch::format_peer_reason;
pub(crate) use self::server::{MAX_HANDSHAKE_COUNT, PeerServer};

/// A peer's node id.
pub(crate) type PeerId = [u8; 33];
