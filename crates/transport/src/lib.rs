//! Mutually authenticated links: TLS 1.3 with pinned raw Ed25519 public keys (RFC 7250),
//! carrying length-prefixed frames.
//!
//! An [`Endpoint`] holds one process's key and the keys that it accepts. It can dial
//! ([`Endpoint::connect`]) and listen ([`Endpoint::listen`]). The resulting [`Connection`] is
//! the same on both sides, so which side dials says nothing about which side sends requests.

mod admission;
mod connection;
mod endpoint;
mod error;
mod frame;
mod listener;
mod redial;
#[cfg(test)]
mod silence_tests;
mod socket;
mod tls;

pub use admission::{Admission, ConnectionPool, serve_connections};
pub use connection::{Connection, FrameReceiver, FrameSender};
pub use endpoint::{Endpoint, Limits};
pub use error::{ConnectError, ReceiveError, SendError};
pub use frame::{FRAME_VERSION, MAX_FRAME_BYTES, decode_frame};
pub use listener::Listener;

/// A raw Ed25519 public key, which identifies one side of a connection.
pub type PeerKey = [u8; 32];
