//! Copies the record database's write-ahead log into its file while commits continue.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use crate::database::open_database;
use crate::error::{Result, WithPath};
use crate::records::LAYOUT;

/// The log restarts only after a checkpoint that no commit overlaps. At this length, one is forced.
const MAX_LOG_PAGE_COUNT: i64 = 2048;

/// A second connection to the record database.
pub(crate) struct Checkpointer {
    connection: Connection,
    /// Closing any descriptor of the file drops the process's locks on it, so this value must
    /// outlive the other connection. The directory's lock excludes other stores.
    file: File,
    path: PathBuf,
}

impl Checkpointer {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            connection: open_database(path, LAYOUT, "")?,
            file: File::open(path).with_path(path)?,
            path: path.into(),
        })
    }

    /// Copies the new pages of the log. If the log is long, it then calls `block_commits`, and
    /// copies the few pages that were added meanwhile before it drops the result.
    pub fn run_checkpoint<G>(&self, block_commits: impl FnOnce() -> G) -> Result<()> {
        let log_page_count = self.copy_pages()?;
        // SQLite syncs the file only if it has reached the log's end. Without this, the blocking
        // checkpoint would write the pages of all earlier ones.
        self.file.sync_data().with_path(&self.path)?;
        if log_page_count >= MAX_LOG_PAGE_COUNT {
            let _guard = block_commits();
            self.copy_pages()?;
        }
        Ok(())
    }

    /// Returns the length of the log.
    fn copy_pages(&self) -> Result<i64> {
        self.connection
            .query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.get(1))
            .with_path(&self.path)
    }
}

#[cfg(test)]
mod tests {
    /// Before 3.51.3, a checkpoint that raced with a restart of the log could lose a commit.
    #[test]
    fn sqlite_supports_concurrent_checkpoints() {
        assert!(rusqlite::version_number() >= 3_051_003);
    }
}
