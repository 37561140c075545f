//! The error type of the crate.

use std::io;
use std::path::{Path, PathBuf};

/// A storage failure. Only [`StorageError::Locked`] is worth a retry; after any other variant
/// the process must stop, because the contents of the disk are unknown.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Another process has the data directory open.
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    /// The data directory was written in another format.
    #[error("{path} names storage format {found:?}, but this build reads {expected:?}")]
    UnsupportedFormat {
        /// The file that names the format.
        path: PathBuf,
        /// The contents of that file.
        found: String,
        /// The format of this build.
        expected: &'static str,
    },
    /// The file system has no space left.
    #[error("the disk is full: cannot write {0}; free space and restart")]
    DiskFull(PathBuf),
    /// Synced data is damaged or missing.
    #[error("{path} is corrupt: {detail}")]
    Corrupt {
        /// The damaged file.
        path: PathBuf,
        /// The check that failed.
        detail: String,
    },
    /// A read, write or `fsync` failed.
    #[error("I/O error on {path}: {source}")]
    Io {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// An earlier write failed, so the store refuses further writes.
    #[error("the store stopped after an earlier failure: {0}")]
    Poisoned(String),
}

impl StorageError {
    pub(crate) fn new_corrupt(path: &Path, detail: impl ToString) -> Self {
        Self::Corrupt {
            path: path.into(),
            detail: detail.to_string(),
        }
    }
}

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Converts a library error into a [`StorageError`] that names the file.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|source| match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                StorageError::DiskFull(path.into())
            }
            _ => StorageError::Io {
                path: path.into(),
                source,
            },
        })
    }
}

impl<T> WithPath<T> for rusqlite::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        use rusqlite::ErrorCode::{DatabaseCorrupt, DiskFull, NotADatabase};
        self.map_err(|error| match error.sqlite_error_code() {
            Some(DiskFull) => StorageError::DiskFull(path.into()),
            // Without a result code, a column had a type that this crate never writes.
            Some(DatabaseCorrupt | NotADatabase) | None => StorageError::new_corrupt(path, error),
            Some(_) => StorageError::Io {
                path: path.into(),
                source: io::Error::other(error),
            },
        })
    }
}
