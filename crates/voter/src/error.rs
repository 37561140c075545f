//! The errors that stop a voter.

use std::io;
use std::net::SocketAddr;

use lnquorum_ledger::RpcError;
use lnquorum_protocol::{ManifestError, RecordError, VoterKeyError};
use lnquorum_storage::StorageError;

/// Why the voter stopped. No response that depends on a failed write has left it.
#[derive(Debug, thiserror::Error)]
pub enum VoterError {
    /// The data directory is locked, full, corrupt or failing.
    #[error("{0}{advice}", advice = get_advice(.0))]
    Storage(StorageError),
    /// A stored record cannot be decoded.
    #[error("cannot load the data directory: {0}")]
    Record(#[from] RecordError),
    /// A file of the voter's directory or of a rotation is unusable.
    #[error(transparent)]
    Setup(#[from] lnquorum_setup::SetupError),
    /// The manifest is unusable.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The keys do not belong to the manifest.
    #[error(transparent)]
    Keys(#[from] VoterKeyError),
    /// The `ledger` table of the configuration is invalid.
    #[error(transparent)]
    Ledger(#[from] RpcError),
    /// A configured address cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system refused a thread.
    #[error("cannot start a thread: {0}")]
    Spawn(io::Error),
    /// A thread panicked, so the records in memory may be inconsistent.
    #[error("the {0} thread panicked")]
    Panicked(&'static str),
}

impl From<StorageError> for VoterError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

fn get_advice(error: &StorageError) -> &'static str {
    match error {
        StorageError::Corrupt { .. } => {
            "; if the other voters are healthy, move the data directory aside and restart, \
             and this voter copies its records from them"
        }
        _ => "",
    }
}
