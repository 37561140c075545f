//! The data directory: its lock, its format version and the commit watermark.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use crate::database::{decode_row, encode_row};
use crate::error::{Result, StorageError, WithPath};

const FORMAT_FILE: &str = "FORMAT";
const WATERMARK_FILE: &str = "WATERMARK";
const FORMAT: &str = "lnquorum-storage 6";
/// Their files are valid in the current format, so an upgrade only replaces the marker.
const PREVIOUS_FORMATS: [&str; 5] = [
    "lnquorum-storage 1",
    "lnquorum-storage 2",
    "lnquorum-storage 3",
    "lnquorum-storage 4",
    "lnquorum-storage 5",
];

/// Tells whether `directory` is a store of formats 1 to 3, which opening it upgrades.
pub fn predates_format_4(directory: &Path) -> bool {
    std::fs::read_to_string(directory.join(FORMAT_FILE))
        .is_ok_and(|marker| PREVIOUS_FORMATS[..3].contains(&marker.trim_end()))
}

/// Tells whether a [`crate::Store`] has `directory` open. An open during this call can fail as locked.
pub fn is_locked(directory: &Path) -> bool {
    File::open(directory.join(FORMAT_FILE))
        .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Reads a file once from start to end, so that reading all of its pages in another order does not
/// wait for the disk at each. Those reads report any error. The process must not have the file open
/// in SQLite, because closing it releases the process's locks on it.
pub(crate) fn prefetch_file(path: &Path) {
    if let Ok(file) = File::open(path) {
        io::copy(
            &mut BufReader::with_capacity(64 << 10, file),
            &mut io::sink(),
        )
        .ok();
    }
}

/// Creates the directory if needed, locks it and checks its format. The lock lasts until the
/// result is dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    create_directory(directory)?;
    let path = directory.join(FORMAT_FILE);
    let file = open_or_create_file(&path)?;
    if !lock_and_check_format(directory, &file, File::try_lock)? {
        file.write_all_at(format!("{FORMAT}\n").as_bytes(), 0)
            .and_then(|()| file.sync_all())
            .with_path(&path)?;
    }
    Ok(DirectoryLock(file))
}

/// Like [`lock_directory`], but it writes nothing and admits other readers.
pub(crate) fn lock_directory_for_reading(directory: &Path) -> Result<DirectoryLock> {
    let path = directory.join(FORMAT_FILE);
    let file = File::open(&path).with_path(&path)?;
    lock_and_check_format(directory, &file, File::try_lock_shared)?;
    Ok(DirectoryLock(file))
}

/// Returns whether `file`, the format marker of `directory`, is current and needs no upgrade.
fn lock_and_check_format(
    directory: &Path,
    mut file: &File,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> Result<bool> {
    let path = directory.join(FORMAT_FILE);
    match try_lock(file) {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Err(StorageError::Locked(directory.into())),
        Err(TryLockError::Error(error)) => return Err(error).with_path(&path),
    }
    let mut found = String::new();
    file.read_to_string(&mut found).with_path(&path)?;
    match found.trim_end() {
        FORMAT => Ok(true),
        marker if marker.is_empty() || PREVIOUS_FORMATS.contains(&marker) => Ok(false),
        _ => Err(StorageError::UnsupportedFormat {
            path,
            found,
            expected: FORMAT,
        }),
    }
}

/// The lock on a data directory.
pub(crate) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing would not release the lock while a forked child has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Durably creates `path` and its ancestors, readable only by the owner.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    let path = std::path::absolute(path).with_path(path)?;
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)
        .with_path(&path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(sync_directory)
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    File::open(path)
        .and_then(|directory| directory.sync_all())
        .with_path(path)
}

pub(crate) fn open_or_create_file(path: &Path) -> Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        .with_path(path)
}

/// A lower bound on the number of durable commits, kept outside the database.
///
/// SQLite discards its write-ahead log from the first damaged frame on, because it cannot tell
/// corruption from a torn tail. The watermark is written only after a commit is synced, so a
/// database with fewer commits than the watermark has lost synced data.
pub struct Watermark {
    file: File,
    path: PathBuf,
}

impl Watermark {
    const CHECKSUM_KEY: i64 = 0;

    /// A store's watermark is durable before its records are created, so records without one are damaged.
    pub(crate) fn open(directory: &Path) -> Result<(Self, i64)> {
        let path = directory.join(WATERMARK_FILE);
        if !directory.join(crate::table::FILE_NAME).exists() {
            let opened = Self::open_file(path)?;
            sync_directory(directory)?;
            return Ok(opened);
        }
        if !path.metadata().is_ok_and(|file| file.len() > 0) {
            return Err(StorageError::new_corrupt(&path, "it is missing or empty"));
        }
        Self::open_file(path)
    }

    /// Opens or creates the watermark at `path`, and returns it with its commit count.
    pub fn open_file(path: PathBuf) -> Result<(Self, i64)> {
        let file = open_or_create_file(&path)?;
        let is_new = file.metadata().with_path(&path)?.len() == 0;
        let watermark = Self { file, path };
        if is_new {
            watermark.write_commit_count(0)?;
            watermark.sync_file()?;
        }
        let commit_count = Self::read_file(&watermark.path)?;
        Ok((watermark, commit_count))
    }

    pub(crate) fn read_commit_count(directory: &Path) -> Result<i64> {
        Self::read_file(&directory.join(WATERMARK_FILE))
    }

    /// Fails if `data_path`, which holds `commit_count` commits, is behind the watermark at `path`.
    /// A missing or empty watermark admits any count.
    pub fn check_commit_count(path: &Path, data_path: &Path, commit_count: i64) -> Result<()> {
        if !path.metadata().is_ok_and(|file| file.len() > 0) {
            return Ok(());
        }
        let expected_count = Self::read_file(path)?;
        if commit_count >= expected_count {
            return Ok(());
        }
        let detail = format!(
            "it is old or missing: it holds {commit_count} commits, but {} counts {expected_count}",
            path.display()
        );
        Err(StorageError::new_corrupt(data_path, detail))
    }

    fn read_file(path: &Path) -> Result<i64> {
        decode_row(Self::CHECKSUM_KEY, &std::fs::read(path).with_path(path)?)
            .ok_or_else(|| StorageError::new_corrupt(path, "checksum mismatch"))
    }

    /// Writes `commit_count` to the page cache. It fits one sector, so it cannot be torn.
    pub fn write_commit_count(&self, commit_count: i64) -> Result<()> {
        encode_row(Self::CHECKSUM_KEY, &commit_count)
            .and_then(|bytes| self.file.write_all_at(&bytes, 0))
            .with_path(&self.path)
    }

    /// Makes the last written count durable.
    pub fn sync_file(&self) -> Result<()> {
        self.file.sync_data().with_path(&self.path)
    }
}
