//! Copies the record database's write-ahead log into its main file, off the commit path.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use crate::database::open_database;
use crate::error::{Result, WithPath};

/// Commits continue during all passes but the last, so each pass leaves less for the next.
const MAX_CONCURRENT_PASS_COUNT: usize = 4;

/// A pass that copied fewer log frames than this leaves little for the last one.
const SHORT_PASS_FRAME_COUNT: i64 = 128;

pub(crate) struct Checkpointer {
    connection: Connection,
    file: File,
    path: PathBuf,
}

impl Checkpointer {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            connection: open_database(path, "", "")?,
            file: File::open(path).with_path(path)?,
            path: path.into(),
        })
    }

    /// Copies the whole log, so that the next commit restarts it. SQLite restarts a log only if
    /// no commit intervenes, so the last pass holds the guard that `block_commits` returns.
    pub fn checkpoint_log<G>(&self, block_commits: impl FnOnce() -> G) -> Result<G> {
        let mut previous_count = 0;
        for _ in 0..MAX_CONCURRENT_PASS_COUNT {
            let frame_count = self.copy_frames()?;
            // SQLite would leave this sync to the last pass.
            self.file.sync_data().with_path(&self.path)?;
            if frame_count - previous_count < SHORT_PASS_FRAME_COUNT {
                break;
            }
            previous_count = frame_count;
        }
        let guard = block_commits();
        self.copy_frames()?;
        Ok(guard)
    }

    /// Returns the number of frames of the log that have been copied.
    fn copy_frames(&self) -> Result<i64> {
        self.connection
            .query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.get(2))
            .with_path(&self.path)
    }
}
