//! The file that keeps a watchtower's daily fees across a restart.
//!
//! A failed read is logged. While writes fail, only budgets pay for claims, because no limit counts those.

use std::path::{Path, PathBuf};

use lnquorum_storage::{StorageError, Watermark, read_snapshot, write_snapshot};

use crate::OnChainError;
use crate::daily_fees::DailyFeesSnapshot;
use crate::maintenance::MaintenanceFees;

const FILE_NAME: &str = "fee-budget.db";
const WATERMARK_EXTENSION: &str = "watermark";
const CLAIMS_KEY: i64 = 1;
const MAINTENANCE_KEY: i64 = 2;
/// The key of the row that counts the file's commits, for comparison with the watermark.
const COMMIT_COUNT_KEY: i64 = 0;

/// The fees of claims and of maintenance.
type StoredFees = (DailyFeesSnapshot, MaintenanceFees);

pub(super) struct DailyFeesFile {
    path: PathBuf,
    stored: StoredFees,
    is_failing: bool,
}

impl DailyFeesFile {
    /// Reads the file in `data_directory`, if there is one.
    pub fn open_file(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored = read_fees(&path)
            .inspect_err(
                |error| tracing::warn!(%error, "cannot read the daily fees; counting from zero"),
            )
            .unwrap_or_default();
        Self {
            path,
            stored,
            is_failing: false,
        }
    }

    pub fn get_stored_fees(&self) -> &StoredFees {
        &self.stored
    }

    /// Writes `fees` if they have changed.
    pub async fn store_fees(&mut self, fees: StoredFees) -> Result<(), OnChainError> {
        if fees == self.stored {
            return Ok(());
        }
        let path = self.path.clone();
        let write = move || write_fees(&path, &fees).map(|()| fees);
        let result = match tokio::task::spawn_blocking(write).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        let was_failing = std::mem::replace(&mut self.is_failing, result.is_err());
        self.stored = result.map_err(|error| {
            if !was_failing {
                tracing::error!(%error, "cannot store the daily fees; only budgets pay until a write succeeds");
            }
            OnChainError::Unavailable(format!("cannot store the daily fees: {error}"))
        })?;
        Ok(())
    }
}

/// An old or missing file is logged. An old one is still used, because it counts some of the fees.
fn read_fees(path: &Path) -> Result<StoredFees, StorageError> {
    if let Err(error) = check_current(path) {
        tracing::error!(%error, "the file of the daily fees lacks recent ones");
        // The next write creates the watermark again.
        std::fs::remove_file(path.with_extension(WATERMARK_EXTENSION)).ok();
    }
    Ok((
        read_snapshot(path, CLAIMS_KEY)?.unwrap_or_default(),
        read_snapshot(path, MAINTENANCE_KEY)?.unwrap_or_default(),
    ))
}

fn check_current(path: &Path) -> Result<(), StorageError> {
    let watermark_path = path.with_extension(WATERMARK_EXTENSION);
    Watermark::check_commit_count(&watermark_path, path, read_commit_count(path)?)
}

fn read_commit_count(path: &Path) -> Result<i64, StorageError> {
    Ok(read_snapshot(path, COMMIT_COUNT_KEY)?.unwrap_or(0))
}

fn write_fees(path: &Path, (claims, maintenance): &StoredFees) -> Result<(), StorageError> {
    write_snapshot(path, CLAIMS_KEY, claims)?;
    write_snapshot(path, MAINTENANCE_KEY, maintenance)?;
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
        assert!(read_fees(&path).unwrap().0 != DailyFeesSnapshot::default());
    }

    #[test]
    fn old_empty_or_missing_file_is_an_error_that_names_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        check_current(&path).unwrap();
        write_fees(&path, &StoredFees::default()).unwrap();
        let old_bytes = fs::read(&path).unwrap();
        write_fees(&path, &StoredFees::default()).unwrap();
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
