//! Synchronizes the hosts' exchange directories through a relay that every host dials.
//!
//! The files are public, and their readers authenticate them against the roster's fingerprint. So
//! neither side trusts the other, and this module only bounds names, sizes and durations.

mod client;
mod directory;
mod entry;
mod message;
mod server;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;

pub use client::RelayClient;
pub use entry::{Entry, FileName};
pub use message::Message;
pub use server::serve_relay;

/// The most bytes in the exchange directory of a set-up.
pub const MAX_SETUP_BYTES: u64 = 16 << 20;
/// The most bytes in the exchange directory of a rotation, whose files grow with the slot count.
pub const MAX_ROTATION_BYTES: u64 = 4 << 30;
const MAX_FILE_COUNT: usize = 512;

/// Why a synchronization failed.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// The connection failed or timed out.
    #[error("{0}")]
    Connection(io::Error),
    /// The content differs from its entry, as while the file is being copied.
    #[error("{0} is truncated or corrupt")]
    CorruptFile(FileName),
    /// The other side does not follow the protocol.
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// The directory would exceed a limit.
    #[error(
        "expected at most {MAX_FILE_COUNT} files and {max_bytes} bytes, got {file_count} files and {total_bytes} bytes"
    )]
    LimitExceeded {
        /// The resulting number of files.
        file_count: usize,
        /// Their total size.
        total_bytes: u64,
        /// The limit on that size.
        max_bytes: u64,
    },
    /// The two sides have different files of one name.
    #[error(
        "its {0} differs from this host's: two hosts have one name, a directory is from another run, or the file was substituted"
    )]
    Conflict(FileName),
    /// The relay refused a request, with this untrusted text.
    #[error("request refused: {0:?}")]
    Refused(String),
    /// The local exchange directory cannot be read or written.
    #[error("{}: {}", .0.display(), .1)]
    Directory(PathBuf, io::Error),
}

impl RelayError {
    /// Tells whether a retry can succeed without an action by the operator.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Connection(_) | Self::CorruptFile(_))
    }
}
