//! How a command makes a running process release its data directory.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::SetupError;

/// It is empty, and has an effect only while it is locked.
const PAUSE_FILE: &str = "pause.lock";
/// The same for a [`FencedMarker`].
const FENCED_FILE: &str = "fenced.lock";

/// A request to the process of a directory to close its stores. It ends when it is dropped, or when
/// its holder dies, and the process then loads the directory again.
pub struct PauseRequest {
    _lock: File,
}

/// States that the node process of a directory is fenced, until it is dropped or its holder dies.
pub struct FencedMarker {
    _lock: File,
}

impl PauseRequest {
    /// Waits for an earlier request on `directory`, but not for the process.
    pub fn acquire(directory: &Path) -> Result<Self, SetupError> {
        lock_file(&directory.join(PAUSE_FILE)).map(|_lock| Self { _lock })
    }

    /// Tells whether a command holds a request on `directory`.
    pub fn is_active(directory: &Path) -> bool {
        is_file_locked(&directory.join(PAUSE_FILE))
    }
}

impl FencedMarker {
    /// Marks `directory`.
    pub fn acquire(directory: &Path) -> Result<Self, SetupError> {
        lock_file(&directory.join(FENCED_FILE)).map(|_lock| Self { _lock })
    }

    /// Tells whether a process holds the marker of `directory`.
    pub fn is_active(directory: &Path) -> bool {
        is_file_locked(&directory.join(FENCED_FILE))
    }
}

fn lock_file(path: &Path) -> Result<File, SetupError> {
    let file = File::create(path).and_then(|file| file.lock().map(|()| file));
    file.map_err(SetupError::from_io(path))
}

fn is_file_locked(path: &Path) -> bool {
    File::open(path)
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}
