//! The peers' connections.

mod budget;
mod connection;
mod dispatch;
mod server;

pub(crate) use self::connection::{Connection, PeerId, format_peer_reason};
pub(crate) use self::server::{MAX_HANDSHAKE_COUNT, PeerServer};
