//! One file of sealed pages for each channel. Page p is at offset 4096 * p, so a lookup needs no
//! index, and a gap is a hole.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::history::HistoryHead;

use super::page::{Run, SECRETS_PER_PAGE};
use crate::database::{decode_row, encode_row};
use crate::directory::{open_or_create_file, sync_directory};
use crate::error::{Result, WithPath};

const PAGE_SIZE_BYTES: u64 = 4096;

/// With its checksum, this serializes to exactly [`PAGE_SIZE_BYTES`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SealedPage {
    pub previous: HistoryHead,
    pub end: HistoryHead,
    secrets: [u8; 32 * SECRETS_PER_PAGE as usize],
    padding: [u8; 12],
}

impl SealedPage {
    pub fn get_secrets(&self) -> &[[u8; 32]] {
        self.secrets.as_chunks().0
    }

    fn new(run: &Run) -> Self {
        let mut secrets = [0; _];
        for (secret, entry) in secrets.as_chunks_mut().0.iter_mut().zip(&run.entries) {
            *secret = entry.secret;
        }
        Self {
            previous: run.previous,
            end: run.end,
            secrets,
            padding: [0; _],
        }
    }
}

pub(super) struct SecretFiles {
    directory: PathBuf,
}

impl SecretFiles {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
        }
    }

    /// Reads a page with one read. Returns `None` if it is missing, unreadable or corrupt.
    pub fn read_page(&self, slot: u32, page: u64) -> Result<Option<SealedPage>> {
        let path = self.get_path(slot);
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file.with_path(&path)?,
        };
        let mut bytes = [0; PAGE_SIZE_BYTES as usize];
        if let Err(error) = file.read_exact_at(&mut bytes, page * PAGE_SIZE_BYTES) {
            tracing::warn!(slot, page, %error, "cannot read a page of secrets");
            return Ok(None);
        }
        let sealed: Option<SealedPage> = decode_row(slot.into(), &bytes);
        Ok(sealed.filter(|sealed| sealed.previous.count == page * SECRETS_PER_PAGE))
    }

    /// Starts reading several `pages` into the page cache. A failure only makes the reads slower.
    pub fn prefetch_pages(&self, slot: u32, pages: Range<u64>) {
        let page_count = pages.end.saturating_sub(pages.start);
        if page_count > 1
            && let Some(offset_bytes) = pages.start.checked_mul(PAGE_SIZE_BYTES)
            && let Ok(file) = File::open(self.get_path(slot))
        {
            advise_read(&file, offset_bytes, page_count * PAGE_SIZE_BYTES);
        }
    }

    /// Durably writes complete `runs`.
    pub fn write_pages(&self, slot: u32, runs: &[Cow<Run>]) -> Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        let path = self.get_path(slot);
        let file = open_or_create_file(&path)?;
        // The directory is synced before the first write, so a non-empty file has a durable name.
        if file.metadata().with_path(&path)?.len() == 0 {
            sync_directory(&self.directory)?;
        }
        let write_and_sync = || {
            for adjacent in runs.chunk_by(|left, right| left.end == right.previous) {
                let mut bytes = Vec::with_capacity(adjacent.len() * PAGE_SIZE_BYTES as usize);
                for run in adjacent {
                    bytes.extend(encode_row(slot.into(), &SealedPage::new(run))?);
                }
                file.write_all_at(&bytes, adjacent[0].get_page() * PAGE_SIZE_BYTES)?;
            }
            file.sync_data()
        };
        write_and_sync().with_path(&path)
    }

    /// Frees the space of the pages below `end_page`.
    pub fn free_pages(&self, slot: u32, end_page: u64) -> Result<()> {
        let path = self.get_path(slot);
        let file = match File::options().write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            file => file.with_path(&path)?,
        };
        let length_bytes = end_page * PAGE_SIZE_BYTES;
        if file.metadata().with_path(&path)?.len() <= length_bytes {
            return self.delete_file(slot);
        }
        match punch_hole(&file, length_bytes) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                tracing::warn!(slot, "the file system cannot free a part of a file");
                Ok(())
            }
            result => result.with_path(&path),
        }
    }

    pub fn delete_file(&self, slot: u32) -> Result<()> {
        let path = self.get_path(slot);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => {
                result.with_path(&path)?;
                sync_directory(&self.directory)
            }
        }
    }

    fn get_path(&self, slot: u32) -> PathBuf {
        self.directory.join(format!("{slot}.secrets"))
    }
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn punch_hole(file: &File, length_bytes: u64) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, 0, length_bytes)?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn punch_hole(_file: &File, _length_bytes: u64) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn advise_read(file: &File, offset_bytes: u64, length_bytes: u64) {
    use rustix::fs::{Advice, fadvise};
    let length_bytes = std::num::NonZero::new(length_bytes);
    fadvise(file, offset_bytes, length_bytes, Advice::WillNeed).ok();
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn advise_read(_file: &File, _offset_bytes: u64, _length_bytes: u64) {}
