//! Backups. They hold no channel record, so they stay valid until a rotation.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::file::{PRIVATE_MODE, Record, get_parent_directory, read_file, write_file};
use crate::key_file::StoredKeys;
use crate::manifest_file::ManifestBody;
use crate::rotation::format::{read_with_rotation, write_with_rotation};
use crate::{
    CONFIG_FILE, KEY_FILE, KeyFile, MANIFEST_FILE, ManifestFile, SetupError,
    create_private_directory,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Backup {
    /// Encrypted if the key file is.
    keys: StoredKeys,
    manifest: ManifestBody,
    config: Vec<u8>,
}

/// Writes the key file, manifest and configuration of `directory` to the new file `output_path`.
/// Returns whether the keys in it are encrypted.
pub fn create_backup(directory: &Path, output_path: &Path) -> Result<bool, SetupError> {
    refuse_existing_file(output_path)?;
    let keys = StoredKeys::read(&directory.join(KEY_FILE))?;
    let manifest = ManifestFile::load(&directory.join(MANIFEST_FILE))?;
    let backup = Backup {
        keys,
        manifest: manifest.to_body(),
        config: read_file(&directory.join(CONFIG_FILE))?,
    };
    backup.verify(&manifest, &directory.join(KEY_FILE))?;
    let is_encrypted = matches!(backup.keys, StoredKeys::Encrypted(_));
    write_with_rotation(backup, manifest.rotation, output_path)?;
    Ok(is_encrypted)
}

/// Requires that `path` is free, and that a file can be created beside it.
pub fn check_backup_path(path: &Path) -> Result<(), SetupError> {
    refuse_existing_file(path)?;
    let parent = get_parent_directory(path);
    (tempfile::tempfile_in(parent).map(drop)).map_err(SetupError::from_io(parent))
}

/// Tells whether the file at `path` is a backup with the present key file and roster of `directory`.
pub fn is_current_backup(directory: &Path, path: &Path) -> Result<bool, SetupError> {
    let Ok((backup, _)) = read_with_rotation::<Backup>(path) else {
        return Ok(false);
    };
    Ok(backup.keys == StoredKeys::read(&directory.join(KEY_FILE))?
        && backup.manifest.roster == ManifestFile::load(&directory.join(MANIFEST_FILE))?.roster)
}

/// Restores the backup at `backup_path` into `directory`, which must have no key file. A
/// configuration in `directory` is kept, because it can have later edits. Returns whether one was.
pub fn restore_backup(backup_path: &Path, directory: &Path) -> Result<bool, SetupError> {
    refuse_existing_file(&directory.join(KEY_FILE))?;
    let (backup, rotation) = read_with_rotation::<Backup>(backup_path)?;
    let manifest = ManifestFile::from_parts(backup.manifest.clone(), rotation);
    manifest.verify(backup_path)?;
    manifest.check_against_installed(directory, backup_path)?;
    backup.verify(&manifest, backup_path)?;
    create_private_directory(directory)?;
    let config_path = directory.join(CONFIG_FILE);
    let has_config = config_path.metadata().is_ok_and(|file| file.len() > 0);
    if !has_config {
        write_file(&config_path, &backup.config, PRIVATE_MODE)?;
    }
    manifest.save(&directory.join(MANIFEST_FILE))?;
    backup.keys.write(&directory.join(KEY_FILE))?;
    Ok(has_config)
}

impl Backup {
    /// Requires that the passphrase opens the keys of `path`, and that they belong to `manifest`.
    fn verify(&self, manifest: &ManifestFile, path: &Path) -> Result<(), SetupError> {
        KeyFile::decode(&self.keys, path.into())?.check_manifest(manifest)
    }
}

fn refuse_existing_file(path: &Path) -> Result<(), SetupError> {
    if path.exists() {
        return Err(SetupError::from_invalid_file(
            path,
            "the file exists and is never replaced",
        ));
    }
    Ok(())
}

impl Record for Backup {
    const KIND: &str = "backup";
    const MODE: u32 = PRIVATE_MODE;
}
