//! Loads a device's key file, backup and approval log, with valid checksums, and its configuration.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use lnquorum_setup::{
    CONFIG_FILE, Console, DATA_DIRECTORY, KEY_FILE, PASSPHRASE_FILE_VARIABLE, Passphrase,
    change_passphrase, create_backup, restore_backup,
};

use crate::file_tree::{FIXTURE_DIRECTORY, FileTree};
use crate::setup_files::{CHECKSUM_BYTES, append_checksum};

const BACKUP_FILE: &str = "device0.backup";
const FILE_NAMES: [&str; 4] = [KEY_FILE, BACKUP_FILE, "approvals.bin", CONFIG_FILE];

static FILES: LazyLock<FileTree> = LazyLock::new(|| {
    let mut tree =
        FileTree::read_directory(format!("{FIXTURE_DIRECTORY}/format-4/running/device0"));
    tree.0.retain(|path, _| !path.starts_with(DATA_DIRECTORY));
    let directory = tree.write_copy();
    create_backup(directory.path(), &directory.path().join(BACKUP_FILE)).unwrap();
    FileTree::read_directory(directory.path())
});

/// Names the passphrase of every encrypted key file, so that none prompts for it.
pub fn set_passphrase_variable() {
    let path = format!("{FIXTURE_DIRECTORY}/format-1/passphrase");
    // SAFETY: the fuzzer calls this at its start, before any other thread exists.
    unsafe { std::env::set_var(PASSPHRASE_FILE_VARIABLE, path) };
}

pub fn load_file(input: &[u8]) -> Option<()> {
    let (&file_index, bytes) = input.split_first()?;
    let name = *FILE_NAMES.get(usize::from(file_index))?;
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
    let directory = FILES.write_copy();
    let backup_path = directory.path().join(BACKUP_FILE);
    change_passphrase(directory.path(), Passphrase::read_new).unwrap();
    fs::remove_file(&backup_path).unwrap();
    create_backup(directory.path(), &backup_path).unwrap();
    let encrypted_files = FileTree::read_directory(directory.path());
    let build_seed = |(files, index): (&FileTree, u8)| {
        let name = FILE_NAMES[usize::from(index)];
        let bytes = &files.0[Path::new(name)];
        let length = bytes.len() - CHECKSUM_BYTES * usize::from(name != CONFIG_FILE);
        [&[index], &bytes[..length]].concat()
    };
    ((0..FILE_NAMES.len() as u8).map(|index| (&*FILES, index)))
        .chain([(&encrypted_files, 0), (&encrypted_files, 1)])
        .map(build_seed)
        .collect()
}
