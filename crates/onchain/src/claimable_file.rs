//! The file that keeps, across a watchtower's restart, the HTLCs whose preimages it had in time.
//!
//! A failed read or write is logged, and stops no claim.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use lnquorum_protocol::Slot;
use lnquorum_storage::{read_snapshot, write_snapshot};

use crate::scheduler::Scheduler;
use crate::value_at_risk::ClaimableHtlcs;

const FILE_NAME: &str = "claimable-htlcs.db";
const FORMAT_VERSION: i64 = 1;

pub(super) struct ClaimableFile {
    path: PathBuf,
    stored: BTreeMap<Slot, ClaimableHtlcs>,
}

impl ClaimableFile {
    /// Restores the claimable HTLCs of `scheduler` from the file in `data_directory`, if there is one.
    pub fn load_htlcs(data_directory: &Path, scheduler: &Scheduler) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored: BTreeMap<_, _> = read_snapshot(&path, FORMAT_VERSION)
            .inspect_err(|error| tracing::warn!(%error, "cannot read the claimable HTLCs"))
            .ok()
            .flatten()
            .unwrap_or_default();
        *scheduler.claimable_htlcs.lock() = stored.clone();
        Self { path, stored }
    }

    /// Writes the claimable HTLCs of `scheduler` if they have changed.
    pub async fn store_htlcs(&mut self, scheduler: &Scheduler) {
        let (path, htlcs) = (self.path.clone(), scheduler.claimable_htlcs.lock().clone());
        if htlcs == self.stored {
            return;
        }
        let write = move || write_snapshot(&path, FORMAT_VERSION, &htlcs).map(|()| htlcs);
        match tokio::task::spawn_blocking(write).await {
            Ok(Ok(htlcs)) => self.stored = htlcs,
            Ok(Err(error)) => tracing::warn!(%error, "cannot store the claimable HTLCs"),
            Err(error) => {
                tracing::warn!(%error, "the write of the claimable HTLCs has not finished")
            }
        }
    }
}
