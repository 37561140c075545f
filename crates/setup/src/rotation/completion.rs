//! The two ends of a rotation: the voter erases its old keys, or its new ones.

use std::fs::{self, File};
use std::path::Path;

use super::agreement::{Agreement, Outcome};
use super::inheritance::erase_inherited_records;
use super::plan::Plan;
use super::{ROTATION_DIRECTORY, get_rotation_path, is_present, is_rotating};
use crate::erasure::{erase_temporary_files, overwrite_file};
use crate::key_file::StoredKeys;
use crate::{KEY_FILE, MANIFEST_FILE, ManifestFile, RosterFile, SetupError};

/// The name of the rotation's subdirectory while it is being deleted.
const DISCARDED_DIRECTORY: &str = "rotation.discarded";

/// Returns the manifest that a quorum has committed, until [`install_rotation`] has finished.
pub fn find_decided_manifest(directory: &Path) -> Result<Option<ManifestFile>, SetupError> {
    let path = get_rotation_path(directory, MANIFEST_FILE);
    (is_present(&path)?.then(|| ManifestFile::load(&path))).transpose()
}

/// Returns the manifest of `directory` if [`install_rotation`] has installed it from the rotation in
/// `exchange_directory`. It then erases what a crash at the end of that call has left.
pub fn confirm_installation(
    directory: &Path,
    exchange_directory: &Path,
) -> Result<Option<ManifestFile>, SetupError> {
    let path = directory.join(MANIFEST_FILE);
    if is_rotating(directory) || !is_present(&path)? {
        return Ok(None);
    }
    let manifest = ManifestFile::load(&path)?;
    if manifest.rotation.is_none()
        || !RosterFile::load(exchange_directory).is_ok_and(|roster| roster == manifest.roster)
    {
        return Ok(None);
    }
    remove_rotation_directory(directory)?;
    Ok(Some(manifest))
}

/// Installs the decided `manifest` and the new keys in `directory`, and erases the old keys. The
/// caller has locked the store and prepared its records. After a crash, it is called again.
pub fn install_rotation(directory: &Path, manifest: &ManifestFile) -> Result<(), SetupError> {
    manifest.save(&directory.join(MANIFEST_FILE))?;
    let (new_path, path) = (
        get_rotation_path(directory, KEY_FILE),
        directory.join(KEY_FILE),
    );
    if is_present(&new_path)? {
        overwrite_file(&path)?;
        fs::rename(&new_path, &path).map_err(SetupError::from_io(&new_path))?;
        sync_directory(directory)?;
    }
    remove_rotation_directory(directory)
}

/// Ends the rotation of the voter of `directory`, whose store the caller has locked, and erases its
/// new keys. A voter that has signed the manifest waits until a quorum has decided to abort.
/// Returns the missing files, which are none once it is done.
pub fn abort_rotation(
    directory: &Path,
    exchange_directory: &Path,
) -> Result<Vec<String>, SetupError> {
    if confirm_installation(directory, exchange_directory)?.is_some() {
        let reason = "this voter has installed it, so finish `rotation switch`, `rotation drain` \
            and `rotation join` on every host";
        return Err(SetupError::Rotation(reason.into()));
    }
    // A replacement without a key file has crashed after the rename below.
    if let Some(plan) = Plan::find(directory)?
        && (!plan.is_replacement() || is_present(&directory.join(KEY_FILE))?)
    {
        let missing_files = exchange_aborts(&plan, directory, exchange_directory)?;
        if !missing_files.is_empty() {
            return Ok(missing_files);
        }
        if plan.is_replacement() {
            erase_inherited_records(directory)?;
            let path = directory.join(KEY_FILE);
            let result = fs::rename(&path, get_rotation_path(directory, KEY_FILE));
            result.map_err(SetupError::from_io(&path))?;
        }
    }
    remove_rotation_directory(directory)?;
    Ok(Vec::new())
}

/// Votes to abort. Returns the missing files, which are none once the rotation cannot complete.
fn exchange_aborts(
    plan: &Plan,
    directory: &Path,
    exchange_directory: &Path,
) -> Result<Vec<String>, SetupError> {
    if find_decided_manifest(directory)?.is_none()
        && !matches!(
            plan.find_published_manifest(exchange_directory),
            Ok(Some(_))
        )
    {
        let keys = plan.load_new_keys(directory)?;
        let mut agreement = Agreement::open(plan, &keys.identity, directory, exchange_directory)?;
        let missing_files = agreement.exchange_votes(Outcome::Abort)?;
        if agreement.find_decision() != Some(Outcome::Commit) {
            return Ok(missing_files);
        }
    }
    let reason = "a quorum has committed it, so finish `rotation switch`";
    Err(SetupError::Rotation(reason.into()))
}

/// The rename removes all files in one step. Keys that are still among them are then erased.
fn remove_rotation_directory(directory: &Path) -> Result<(), SetupError> {
    let (path, discarded) = (
        directory.join(ROTATION_DIRECTORY),
        directory.join(DISCARDED_DIRECTORY),
    );
    erase_temporary_files::<StoredKeys>(&directory.join(KEY_FILE))?;
    erase_directory(&discarded)?;
    if is_present(&path)? {
        fs::rename(&path, &discarded).map_err(SetupError::from_io(&path))?;
        sync_directory(directory)?;
    }
    erase_directory(&discarded)
}

fn erase_directory(path: &Path) -> Result<(), SetupError> {
    if !is_present(path)? {
        return Ok(());
    }
    overwrite_file(&path.join(KEY_FILE))?;
    erase_temporary_files::<StoredKeys>(&path.join(KEY_FILE))?;
    fs::remove_dir_all(path).map_err(SetupError::from_io(path))
}

pub(super) fn sync_directory(path: &Path) -> Result<(), SetupError> {
    (File::open(path).and_then(|file| file.sync_all())).map_err(SetupError::from_io(path))
}
