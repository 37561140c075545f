//! A write that shows whether a disk works, and a simulated slow disk.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::error::{Result, WithPath};

const PROBE_FILE: &str = "disk-probe";

static SYNC_DELAY_US: AtomicU64 = AtomicU64::new(0);

/// Overwrites and syncs one byte of a file in `directory`.
pub fn probe_disk(directory: &Path) -> Result<()> {
    apply_sync_delay();
    let path = directory.join(PROBE_FILE);
    let file = (File::options().write(true).create(true).truncate(false)).open(&path);
    file.and_then(|file| file.write_all_at(&[0], 0).and_then(|()| file.sync_data()))
        .with_path(&path)
}

/// For `sim-node`: adds `delay` to each commit and each probe of this process.
#[doc(hidden)]
pub fn set_sync_delay(delay: Duration) {
    SYNC_DELAY_US.store(delay.as_micros() as u64, Ordering::Relaxed);
}

pub(crate) fn apply_sync_delay() {
    let delay_us = SYNC_DELAY_US.load(Ordering::Relaxed);
    if delay_us > 0 {
        std::thread::sleep(Duration::from_micros(delay_us));
    }
}
