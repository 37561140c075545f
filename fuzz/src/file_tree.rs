//! A directory's files in memory, so that each input gets its own copy.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

pub const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../fixtures");

/// The content of each file by its relative path.
pub struct FileTree(pub BTreeMap<PathBuf, Vec<u8>>);

impl FileTree {
    pub fn read_directory(root: impl AsRef<Path>) -> Self {
        let (mut files, mut paths) = (BTreeMap::new(), vec![root.as_ref().to_owned()]);
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            } else {
                let relative_path = path.strip_prefix(&root).unwrap().into();
                files.insert(relative_path, fs::read(path).unwrap());
            }
        }
        Self(files)
    }

    pub fn write_copy(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        for (relative_path, bytes) in &self.0 {
            let path = directory.path().join(relative_path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, bytes).unwrap();
            fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
        }
        directory
    }
}
