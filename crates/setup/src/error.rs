//! The error of every set-up step.

use std::io;
use std::path::{Path, PathBuf};

use lnquorum_crypto::{CryptoError, ThresholdError};
use lnquorum_protocol::TooManyWitnesses;

use crate::Fingerprint;

/// Why a directory cannot be set up or loaded. Each variant needs an action by the operator.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// A file cannot be read or written.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file has the wrong content or mode.
    #[error("{}: {reason}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        reason: String,
    },
    /// The passphrase is unavailable or wrong.
    #[error("{0}")]
    Passphrase(String),
    /// The participants do not form a valid cluster.
    #[error("invalid roster: {0}")]
    InvalidRoster(String),
    /// The roster is not the one that the operator confirmed.
    #[error("the roster has fingerprint {actual}, expected {expected}")]
    FingerprintMismatch {
        /// The fingerprint that the operator gave.
        expected: Fingerprint,
        /// The fingerprint of the file.
        actual: Fingerprint,
    },
    /// A step of a rotation is out of order, or the voters disagree.
    #[error("cannot proceed with the rotation: {0}")]
    Rotation(String),
    /// K or N is out of range.
    #[error(transparent)]
    Threshold(#[from] ThresholdError),
    /// W is out of range.
    #[error(transparent)]
    Witnesses(#[from] TooManyWitnesses),
    /// A device's contribution or commitment is wrong.
    #[error("key generation failed: {0}")]
    KeyGeneration(#[from] CryptoError),
}

impl SetupError {
    pub(crate) fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Io {
            path: path.into(),
            cause,
        }
    }

    pub(crate) fn from_invalid_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.into(),
            reason: reason.to_string().trim_end().into(),
        }
    }
}
