//! How a command makes a running process release its data directory.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::SetupError;

/// It is empty, and has an effect only while it is locked.
const PAUSE_FILE: &str = "pause.lock";

/// A request to the process of a directory to close its stores. It ends when it is dropped, or when
/// its holder dies, and the process then loads the directory again.
pub struct PauseRequest {
    _lock: File,
}

impl PauseRequest {
    /// Waits for an earlier request on `directory`, but not for the process.
    pub fn acquire(directory: &Path) -> Result<Self, SetupError> {
        let path = directory.join(PAUSE_FILE);
        let file = File::create(&path).and_then(|file| file.lock().map(|()| file));
        Ok(Self {
            _lock: file.map_err(SetupError::from_io(&path))?,
        })
    }

    /// Tells whether a command holds a request on `directory`.
    pub fn is_active(directory: &Path) -> bool {
        File::open(directory.join(PAUSE_FILE))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}
