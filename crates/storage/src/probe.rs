//! A write that shows whether a disk works.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::error::{Result, WithPath};

const PROBE_FILE: &str = "disk-probe";

/// Overwrites and syncs one byte of a file in `directory`.
pub fn probe_disk(directory: &Path) -> Result<()> {
    let path = directory.join(PROBE_FILE);
    let file = (File::options().write(true).create(true).truncate(false)).open(&path);
    file.and_then(|file| file.write_all_at(&[0], 0).and_then(|()| file.sync_data()))
        .with_path(&path)
}
