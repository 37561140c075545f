//! The peers' connections.

mod address;
mod arbitration;
mod budget;
mod commands;
mod connection;
mod dialer;
mod dispatch;
mod redial;
mod server;

pub use self::address::{AddressError, PeerAddress, PeerUri, parse_peer_id};
pub(crate) use self::connection::{Connection, PeerId, format_peer_reason};
pub(crate) use self::server::{MAX_HANDSHAKE_COUNT, PeerServer};
