//! Writes the values of one retirement into new files.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::{self, Write};

use super::index::{Change, Location, ValueIndex};
use crate::database::compute_checksum;
use crate::directory::sync_directory;
use crate::error::{Result, WithPath};

/// A file ends after the value that reaches this size, which bounds the cost of relocating it.
const MAX_FILE_BYTES: usize = 32 << 20;

/// A larger sync would occupy the disk for longer than a few commits.
const SYNC_BYTES: usize = 1 << 20;

pub(crate) struct ValueWriter<'a> {
    index: &'a ValueIndex,
    /// Is called after each sync but the last.
    pause: &'a dyn Fn(),
    /// The number of the current file, that file, and its size with `buffer`.
    current: Option<(u32, File, usize)>,
    buffer: Vec<u8>,
    changes: Vec<Change>,
}

impl<'a> ValueWriter<'a> {
    pub fn new(index: &'a ValueIndex, pause: &'a dyn Fn()) -> Self {
        Self {
            index,
            pause,
            current: None,
            buffer: Vec::new(),
            changes: Vec::new(),
        }
    }

    /// A `value` of `None` deletes the record. Each key may be written once.
    pub fn write_record(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let Some(value) = value else {
            (self.changes).extend(self.index.contains_key(key).then(|| (key.into(), None)));
            return Ok(());
        };
        let (file_number, _, size_bytes) = match &mut self.current {
            Some(current) => current,
            None => {
                let number = self.index.allocate_file_number();
                let path = self.index.build_path(number);
                self.current
                    .insert((number, File::create_new(&path).with_path(&path)?, 0))
            }
        };
        let location = Location {
            file_number: *file_number,
            offset: *size_bytes as u32,
            size_bytes: (u32::try_from(value.len()).map_err(io::Error::other))
                .with_path(&self.index.directory)?,
            checksum: compute_checksum(key, value),
        };
        *size_bytes += value.len();
        let is_full = *size_bytes >= MAX_FILE_BYTES;
        self.changes.push((key.into(), Some(location)));
        self.buffer.extend_from_slice(value);
        if is_full || self.buffer.len() >= SYNC_BYTES {
            self.sync_buffer()?;
            self.current.take_if(|_| is_full);
            (self.pause)();
        }
        Ok(())
    }

    /// Copies the values of the files `numbers` that this writer has not replaced, so that those become unused.
    pub fn relocate_files(&mut self, numbers: &BTreeSet<u32>) -> Result<()> {
        if numbers.is_empty() {
            return Ok(());
        }
        let mut keys = self.index.list_keys_in(numbers);
        let written = HashSet::<_>::from_iter(self.changes.iter().map(|(key, _)| key));
        keys.retain(|key| !written.contains(key));
        keys.into_iter().try_for_each(|key| {
            let value = self.index.read_record(&key)?;
            self.write_record(&key, value.as_deref())
        })
    }

    /// Makes the files durable, and returns the changes of the index.
    pub fn finish_files(mut self) -> Result<Vec<Change>> {
        self.sync_buffer()?;
        if self.changes.iter().any(|(_, location)| location.is_some()) {
            sync_directory(&self.index.directory)?;
        }
        Ok(self.changes)
    }

    fn sync_buffer(&mut self) -> Result<()> {
        if let Some((number, file, _)) = &mut self.current {
            let result = file.write_all(&self.buffer).and_then(|()| file.sync_data());
            result.with_path(&self.index.build_path(*number))?;
        }
        self.buffer.clear();
        Ok(())
    }
}
