//! Rotation: a new roster and new keys take over the channels, the wallet and the cluster id.
//!
//! | Step | Who | Function |
//! |---|---|---|
//! | new identity | a voter that continues; a replacement | [`create_next_identity`]; [`crate::initialize_participant`] |
//! | roster | any participant | [`create_next_roster`] |
//! | key generation | every voter | [`NextKeyCeremony`] |
//! | last steps | the node | [`publish_drain`] |
//! | seals, corrections, signatures and commits | every voter, paused | [`Handover`] |
//! | erasure of the old keys | every voter | [`install_rotation`], or else [`abort_rotation`] |
//!
//! Until the last step, a voter keeps its progress in the subdirectory `rotation`.

mod addresses;
mod agreement;
mod completion;
mod drain_request;
pub(crate) mod format;
mod handover;
mod inheritance;
mod pause;
mod plan;
pub(crate) mod votes;

use std::path::{Path, PathBuf};

pub use addresses::publish_address;
pub use completion::{
    abort_rotation, confirm_installation, find_decided_manifest, install_rotation,
};
pub use drain_request::DrainRequest;
pub use handover::{DRAIN_FILE, Handover, format_refusal_file_name, publish_drain};
pub use pause::{FencedMarker, PauseRequest};
pub use plan::{
    NextKeyCeremony, PARENT_FILE, PARENT_MANIFEST_FILE, create_next_identity, create_next_roster,
    load_next_keys,
};

use crate::{MANIFEST_FILE, ManifestFile, SetupError, VoterDirectory};

const ROTATION_DIRECTORY: &str = "rotation";
/// What the operator has approved on this console.
const PLAN_FILE: &str = "plan.bin";
/// It precedes the voter's signature on the manifest, and has its seal unless it is a replacement.
/// While it exists, the old keys cast no vote, and only a quorum's abort erases the new ones.
const SEAL_FILE: &str = "seal.bin";
/// It precedes the seal, and is a copy of the voter's published records.
const RECORDS_FILE: &str = "records.bin";
/// It follows the seal, and precedes the voter's signature on the manifest that it names.
const ATTEMPT_FILE: &str = "attempt.bin";
/// The voter's votes to commit or to abort.
const VOTES_FILE: &str = "votes.bin";

impl VoterDirectory {
    /// Tells whether the voter has signed or installed a later manifest than `self.manifest`. Call it
    /// while its store is locked, because a rotation can complete until then.
    pub fn is_sealed(&self) -> Result<bool, SetupError> {
        let directory = self.data_directory.with_file_name(ROTATION_DIRECTORY);
        let path = self.data_directory.with_file_name(MANIFEST_FILE);
        Ok(is_present(&directory.join(SEAL_FILE))?
            || is_present(&path)?
                && ManifestFile::read_roster(&path)?.to_roster() != self.manifest.roster)
    }
}

/// Tells whether the voter of `directory` is between `rotation init` and the end of that rotation.
pub fn is_rotating(directory: &Path) -> bool {
    directory.join(ROTATION_DIRECTORY).exists()
}

/// Tells whether the voter of `directory` has sealed itself, has voted, or knows the decided manifest.
/// Only `rotation switch` or `rotation abort` can follow then.
pub fn is_switching(directory: &Path) -> Result<bool, SetupError> {
    for file_name in [SEAL_FILE, VOTES_FILE, MANIFEST_FILE] {
        if is_present(&get_rotation_path(directory, file_name))? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Refuses a `directory` whose keys and manifest a crash may have left of different rosters.
pub fn refuse_unfinished_switch(directory: &Path) -> Result<(), SetupError> {
    if !get_rotation_path(directory, MANIFEST_FILE).exists() {
        return Ok(());
    }
    let reason = "a rotation is decided but not installed; repeat `rotation switch`";
    Err(SetupError::from_invalid_file(directory, reason))
}

fn get_rotation_path(directory: &Path, file_name: &str) -> PathBuf {
    directory.join(ROTATION_DIRECTORY).join(file_name)
}

fn is_present(path: &Path) -> Result<bool, SetupError> {
    path.try_exists().map_err(SetupError::from_io(path))
}
