//! The file that keeps a watchtower's daily fees across a restart.
//!
//! A failed read or write is logged, and stops no claim.

use std::path::{Path, PathBuf};

use lnquorum_storage::{StorageError, Watermark, read_snapshot, write_snapshot};

use crate::daily_fees::{DailyFees, DailyFeesSnapshot};

const FILE_NAME: &str = "fee-budget.db";
const WATERMARK_EXTENSION: &str = "watermark";
const FORMAT_VERSION: i64 = 1;
/// The key of the row that counts the file's commits, for comparison with the watermark.
const COMMIT_COUNT_KEY: i64 = 0;

pub(super) struct DailyFeesFile {
    path: PathBuf,
    stored: DailyFeesSnapshot,
}

impl DailyFeesFile {
    /// Restores `fees` from the file in `data_directory`, if there is one.
    pub fn load_fees(data_directory: &Path, fees: &DailyFees) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored = read_fees(&path)
            .inspect_err(
                |error| tracing::warn!(%error, "cannot read the daily fees; counting from zero"),
            )
            .ok()
            .flatten()
            .unwrap_or_default();
        fees.restore_snapshot(stored.clone());
        Self { path, stored }
    }

    /// Writes `fees` if it has changed.
    pub async fn store_fees(&mut self, fees: &DailyFees) {
        let (path, snapshot) = (self.path.clone(), fees.build_snapshot());
        if snapshot == self.stored {
            return;
        }
        let write = move || write_fees(&path, &snapshot).map(|()| snapshot);
        match tokio::task::spawn_blocking(write).await {
            Ok(Ok(snapshot)) => self.stored = snapshot,
            Ok(Err(error)) => tracing::warn!(%error, "cannot store the daily fees"),
            Err(error) => tracing::warn!(%error, "the write of the daily fees has not finished"),
        }
    }
}

/// An old or missing file is logged. An old one is still used, because it counts some of the fees.
fn read_fees(path: &Path) -> Result<Option<DailyFeesSnapshot>, StorageError> {
    if let Err(error) = check_current(path) {
        tracing::error!(%error, "the file of the daily fees lacks recent ones");
        // The next write creates the watermark again.
        std::fs::remove_file(path.with_extension(WATERMARK_EXTENSION)).ok();
    }
    read_snapshot(path, FORMAT_VERSION)
}

fn check_current(path: &Path) -> Result<(), StorageError> {
    let watermark_path = path.with_extension(WATERMARK_EXTENSION);
    Watermark::check_commit_count(&watermark_path, path, read_commit_count(path)?)
}

fn read_commit_count(path: &Path) -> Result<i64, StorageError> {
    Ok(read_snapshot(path, COMMIT_COUNT_KEY)?.unwrap_or(0))
}

fn write_fees(path: &Path, snapshot: &DailyFeesSnapshot) -> Result<(), StorageError> {
    write_snapshot(path, FORMAT_VERSION, snapshot)?;
    let commit_count = read_commit_count(path)?.saturating_add(1);
    write_snapshot(path, COMMIT_COUNT_KEY, &commit_count)?;
    let (watermark, _) = Watermark::open_file(path.with_extension(WATERMARK_EXTENSION))?;
    watermark.write_commit_count(commit_count)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn file_of_the_format_4_fixture_decodes() {
        let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../fixtures/format-4/rotated/watchtower/data");
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        fs::copy(fixture_directory.join(FILE_NAME), &path).unwrap();
        assert!(read_fees(&path).unwrap().unwrap() != DailyFeesSnapshot::default());
    }

    #[test]
    fn old_empty_or_missing_file_is_an_error_that_names_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        check_current(&path).unwrap();
        write_fees(&path, &DailyFeesSnapshot::default()).unwrap();
        let old_bytes = fs::read(&path).unwrap();
        write_fees(&path, &DailyFeesSnapshot::default()).unwrap();
        check_current(&path).unwrap();
        for content in [Some(old_bytes), Some(Vec::new()), None] {
            match content {
                Some(bytes) => fs::write(&path, bytes).unwrap(),
                None => fs::remove_file(&path).unwrap(),
            }
            let message = check_current(&path).unwrap_err().to_string();
            assert!(message.contains(FILE_NAME), "{message}");
        }
    }
}
