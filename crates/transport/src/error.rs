//! Errors of dialing, sending and receiving.

use std::io;

use crate::{FRAME_VERSION, MAX_FRAME_BYTES, PeerKey};

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The address is unreachable or the connection broke. Retry later.
    #[error("{0}")]
    Io(io::Error),
    /// The handshake did not finish within `Limits::handshake_timeout`. Retry later.
    #[error("the TLS handshake timed out")]
    Timeout,
    /// The other side has another key or protocol. Retrying needs a change of configuration.
    #[error("TLS authentication failed (does the address belong to the expected key?): {0}")]
    Authentication(rustls::Error),
    /// The key is not among the endpoint's allowed keys.
    #[error("key {} is not allowed", hex::encode(.0))]
    KeyNotAllowed(PeerKey),
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Authentication)
    }
}

/// Why a frame was not queued.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The send queue holds `Limits::max_queued_bytes`. Retry later.
    #[error("the send queue is full")]
    Full,
    /// The connection has ended. Retry on a new one.
    #[error("the connection is closed")]
    Closed,
    /// The payload can never be sent.
    #[error("a payload of {0} bytes is outside the range 1 to {MAX_FRAME_BYTES}")]
    InvalidLength(usize),
}

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    /// One side closed the connection, or the peer's key is no longer allowed.
    #[error("the connection is closed")]
    Closed,
    /// Nothing arrived, not even a heartbeat, within `Limits::idle_timeout`.
    #[error("the connection timed out")]
    Timeout,
    /// The peer refused our key. In TLS 1.3 the dialer learns this after its handshake ends.
    #[error("the peer does not accept our key")]
    KeyRefused,
    /// The socket or the TLS session failed.
    #[error("{0}")]
    Io(io::Error),
    /// The peer announced a frame above the size limit.
    #[error("the peer announced a frame of {0} bytes, above the limit of {MAX_FRAME_BYTES}")]
    FrameTooLarge(usize),
    /// The peer uses another frame format.
    #[error(
        "the peer sent frame version {0}, expected {FRAME_VERSION}: it runs another release of lnquorum; install the same release on all hosts, as CHANGELOG.md describes"
    )]
    UnsupportedVersion(u8),
}

impl From<io::Error> for ReceiveError {
    fn from(error: io::Error) -> Self {
        let denied = rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied);
        // A side that closes with an unread heartbeat sends a reset.
        if let io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset = error.kind() {
            Self::Closed
        } else if error.get_ref().and_then(|inner| inner.downcast_ref()) == Some(&denied) {
            Self::KeyRefused
        } else {
            Self::Io(error)
        }
    }
}
