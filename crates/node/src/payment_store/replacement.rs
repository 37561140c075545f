//! Replaces a standby's store with a copy of the active node's.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use lnquorum_setup::create_private_directory;

use super::{Backend, PaymentStore, STORE_DIRECTORY, WATERMARK_FILE};

/// The data directory of an unfinished copy, within the node's.
const COPY_DIRECTORY: &str = "copy";

impl PaymentStore {
    /// Returns an empty store for [`Self::replace`], and drops an earlier one. It blocks on the disk.
    pub(crate) fn create_replacement(&self) -> io::Result<Self> {
        let Backend::Disk(.., data_directory) = &self.backend else {
            return Ok(Self::default());
        };
        let create = || {
            let directory = data_directory.join(COPY_DIRECTORY);
            if directory.try_exists()? {
                fs::remove_dir_all(&directory)?;
            }
            create_private_directory(&directory).map_err(io::Error::other)?;
            Self::open(&directory)
        };
        create().inspect_err(|error| self.record_failure(error))
    }

    /// Replaces `store` with `replacement`, of both of which the caller must have the only reference. With
    /// `kept_at_s`, the old one moves to `replaced-TIME`. After an error, `store` has failed.
    pub(crate) async fn replace(
        store: &mut Arc<Self>,
        replacement: Arc<Self>,
        kept_at_s: Option<u64>,
    ) -> io::Result<()> {
        let Backend::Disk(.., data_directory) = &store.backend else {
            *store = replacement;
            return Ok(());
        };
        let data_directory = data_directory.clone();
        let closed = [std::mem::take(store), replacement];
        let result = tokio::task::spawn_blocking(move || {
            drop(closed);
            swap_directories(&data_directory, kept_at_s)?;
            let opened = Self::open(&data_directory)?;
            opened.load_outbox_number()?;
            Ok(opened)
        });
        *store = Arc::new((result.await?).inspect_err(|error| store.record_failure(error))?);
        Ok(())
    }
}

/// A crash between the two moves leaves no store, so the host copies again.
fn swap_directories(data_directory: &Path, kept_at_s: Option<u64>) -> io::Result<()> {
    let (store_path, copy_directory) = (
        data_directory.join(STORE_DIRECTORY),
        data_directory.join(COPY_DIRECTORY),
    );
    let old_path = match kept_at_s {
        Some(time_s) => {
            let path = data_directory.join(format!("replaced-{time_s}"));
            tracing::warn!(path = %path.display(), "this host's history is unrelated to the active node's, so it is moved aside");
            path
        }
        None => copy_directory.join("replaced"),
    };
    // The watermark counts the commits of the old store.
    fs::remove_file(data_directory.join(WATERMARK_FILE))?;
    File::open(data_directory)?.sync_all()?;
    fs::rename(&store_path, old_path)?;
    fs::rename(copy_directory.join(STORE_DIRECTORY), store_path)?;
    File::open(data_directory)?.sync_all()?;
    fs::remove_dir_all(copy_directory)
}
