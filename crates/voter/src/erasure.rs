//! The work on a store that a running voter does before and after the pause of a rotation.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use lnquorum_setup::rotation::is_rotating;
use lnquorum_setup::{DATA_DIRECTORY, SetupError};
use lnquorum_storage::Store;

use crate::VoterError;

/// While this empty file is in the data directory, the store's free space can have terms of old keys.
const ERASURE_FILE: &str = "erasure.pending";

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// Durably records that the store of `directory` needs [`erase_if_requested`].
pub(crate) fn request_erasure(directory: &Path) -> Result<(), VoterError> {
    change_marker(directory, |path| File::create(path)?.sync_all())
}

pub(crate) fn is_erasure_requested(directory: &Path) -> Result<bool, VoterError> {
    let path = get_marker_path(directory);
    path.try_exists()
        .map_err(|error| convert_error(path, error))
}

/// Superseded records have terms of the old keys, also for commitments that are not revoked.
pub(crate) fn erase_if_requested(directory: &Path, store: &Store) -> Result<(), VoterError> {
    if !is_erasure_requested(directory)? {
        return Ok(());
    }
    store.erase_superseded_records()?;
    change_marker(directory, |path| fs::remove_file(path))
}

/// Finishes the erasure of the last rotation. During the next one, it keeps the store's journal short,
/// so that closing the store adds little to the pause. Returns once `stop` is disconnected.
pub(crate) fn run_rotation_maintenance(
    directory: &Path,
    store: &Store,
    stop: &Receiver<()>,
) -> Result<(), VoterError> {
    erase_if_requested(directory, store)?;
    let mut flush_at = Instant::now();
    while stop.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        if Instant::now() >= flush_at && is_rotating(directory) {
            store.flush_journal()?;
            flush_at = Instant::now() + FLUSH_INTERVAL;
        }
    }
    Ok(())
}

fn change_marker(
    directory: &Path,
    change: impl FnOnce(&Path) -> io::Result<()>,
) -> Result<(), VoterError> {
    let path = get_marker_path(directory);
    let result =
        change(&path).and_then(|()| File::open(directory.join(DATA_DIRECTORY))?.sync_all());
    result.map_err(|error| convert_error(path, error))
}

fn get_marker_path(directory: &Path) -> PathBuf {
    directory.join(DATA_DIRECTORY).join(ERASURE_FILE)
}

fn convert_error(path: PathBuf, error: io::Error) -> VoterError {
    let reason = error.to_string();
    SetupError::InvalidFile { path, reason }.into()
}
