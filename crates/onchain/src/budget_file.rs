//! The file that keeps a watchtower's daily fees and the reserve's shares across a restart.
//!
//! A failed read or write is logged, and stops no claim.

use std::path::{Path, PathBuf};

use lnquorum_storage::{read_snapshot, write_snapshot};

use crate::budget::{BudgetSnapshot, FeeBudget};

const FILE_NAME: &str = "fee-budget.db";
const FORMAT_VERSION: i64 = 1;

pub(super) struct BudgetFile {
    path: PathBuf,
    stored: BudgetSnapshot,
}

impl BudgetFile {
    /// Restores `budget` from the file in `data_directory`, if there is one.
    pub async fn load_budget(data_directory: &Path, budget: &FeeBudget) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored: BudgetSnapshot = read_snapshot(&path, FORMAT_VERSION)
            .inspect_err(
                |error| tracing::warn!(%error, "cannot read the fee budget; starting a new one"),
            )
            .ok()
            .flatten()
            .unwrap_or_default();
        budget.restore_snapshot(stored.clone()).await;
        Self { path, stored }
    }

    /// Writes `budget` if it has changed.
    pub async fn store_budget(&mut self, budget: &FeeBudget) {
        let (path, snapshot) = (self.path.clone(), budget.build_snapshot().await);
        if snapshot == self.stored {
            return;
        }
        let write = move || write_snapshot(&path, FORMAT_VERSION, &snapshot).map(|()| snapshot);
        match tokio::task::spawn_blocking(write).await {
            Ok(Ok(snapshot)) => self.stored = snapshot,
            Ok(Err(error)) => tracing::warn!(%error, "cannot store the fee budget"),
            Err(error) => tracing::warn!(%error, "the write of the fee budget has not finished"),
        }
    }
}
