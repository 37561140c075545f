//! Loads a device's key file, backup and approval log, with valid checksums, and its configuration.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use lnquorum_setup::{
    CONFIG_FILE, Console, DATA_DIRECTORY, KEY_FILE, create_backup, restore_backup,
};

use crate::file_tree::{FIXTURE_DIRECTORY, FileTree};
use crate::setup_files::{CHECKSUM_BYTES, append_checksum};

const BACKUP_FILE: &str = "device0.backup";
const FILE_NAMES: [&str; 4] = [KEY_FILE, BACKUP_FILE, "approvals.bin", CONFIG_FILE];
/// The tag of `StoredKeys::Encrypted`, which would prompt for a passphrase.
const ENCRYPTED_TAG: u8 = 1;

static FILES: LazyLock<FileTree> = LazyLock::new(|| {
    let mut tree =
        FileTree::read_directory(format!("{FIXTURE_DIRECTORY}/format-4/running/device0"));
    tree.0.retain(|path, _| !path.starts_with(DATA_DIRECTORY));
    let directory = tree.write_copy();
    create_backup(directory.path(), &directory.path().join(BACKUP_FILE)).unwrap();
    FileTree::read_directory(directory.path())
});

pub fn load_file(input: &[u8]) -> Option<()> {
    let (&file_index, bytes) = input.split_first()?;
    let name = *FILE_NAMES.get(usize::from(file_index))?;
    let tag = bytes.iter().skip_while(|&&byte| byte != b'\n').nth(1);
    if matches!(name, KEY_FILE | BACKUP_FILE) && tag == Some(&ENCRYPTED_TAG) {
        return None;
    }
    let directory = FILES.write_copy();
    let path = directory.path().join(name);
    let content = match name {
        CONFIG_FILE => bytes.to_vec(),
        _ => append_checksum(bytes),
    };
    fs::write(&path, content).unwrap();
    if name == BACKUP_FILE {
        return restore_backup(&path, &directory.path().join("restored"))
            .ok()
            .map(drop);
    }
    let console = Console::open(directory.path()).ok()?;
    console.discard_expired_amendment(1, u64::MAX).ok()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |(index, name): (u8, &str)| {
        let bytes = &FILES.0[Path::new(name)];
        let length = bytes.len() - CHECKSUM_BYTES * usize::from(name != CONFIG_FILE);
        [&[index], &bytes[..length]].concat()
    };
    (0..).zip(FILE_NAMES).map(build_seed).collect()
}
