//! Where the value of each key is. Any thread can read through it, also during a retirement.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;

use crate::batch::Table;
use crate::database::compute_checksum;
use crate::directory::prefetch_file;
use crate::error::{Result, StorageError, WithPath};

/// Values are relocated once the files have this much more than twice the live bytes.
const MAX_EXCESS_BYTES: u64 = 32 << 20;
/// They are also relocated above this many files, each of which stays open.
const MAX_FILE_COUNT: usize = 192;
/// One retirement stops selecting files once they have this many live bytes.
const MAX_RELOCATED_BYTES: u64 = 32 << 20;

/// A reader waits for at most this many changes.
const LOCKED_CHANGE_COUNT: usize = 128;
const SCAN_PAGE_KEY_COUNT: usize = 32;
const PREFETCH_THREAD_COUNT: usize = 8;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub file_number: u32,
    pub offset: u32,
    pub size_bytes: u32,
    /// Of the key and the value, so that an old or another file fails it.
    pub checksum: u32,
}

/// A key with its table prefix, and its new location; `None` deletes it.
pub(crate) type Change = (Box<[u8]>, Option<Location>);

pub(crate) struct ValueIndex {
    pub(super) directory: PathBuf,
    state: RwLock<IndexState>,
}

#[derive(Default)]
struct IndexState {
    locations: BTreeMap<Box<[u8]>, Location>,
    files: BTreeMap<u32, ValueFile>,
    /// No number is used twice by one process.
    last_file_number: u32,
}

struct ValueFile {
    file: Arc<File>,
    size_bytes: u64,
    live_bytes: u64,
    live_count: usize,
}

impl ValueIndex {
    pub(super) fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            state: RwLock::default(),
        }
    }

    /// Builds the index from all stored `changes`, oldest first, and opens the files that it names.
    pub(super) fn load_changes(&self, mut changes: Vec<Change>) -> Result<()> {
        // The sort is stable, so the first of equal keys is the newest.
        changes.reverse();
        changes.sort_by(|left, right| left.0.cmp(&right.0));
        changes.dedup_by(|later, first| later.0 == first.0);
        let mut state = self.state.write();
        for location in changes.iter().filter_map(|(_, location)| *location) {
            self.add_location(&mut state, location)?;
        }
        let live = changes
            .into_iter()
            .filter_map(|(key, location)| Some((key, location?)));
        state.locations = live.collect();
        state.last_file_number = state.files.keys().next_back().map_or(0, |number| *number);
        Ok(())
    }

    /// Reads the files in sequence, so that a scan does not wait for the disk at each value.
    pub fn prefetch_files(&self) {
        let paths = Vec::from_iter(
            self.list_files()
                .into_iter()
                .map(|number| self.build_path(number)),
        );
        std::thread::scope(|scope| {
            for chunk in paths.chunks(paths.len() / PREFETCH_THREAD_COUNT + 1) {
                scope.spawn(|| chunk.iter().for_each(|path| prefetch_file(path)));
            }
        });
    }

    /// Applies `changes`, which are durable, and deletes the files that have no live value left.
    pub fn apply_changes(&self, changes: Vec<Change>) -> Result<()> {
        let mut changes = changes.into_iter();
        while changes.len() > 0 {
            let mut state = self.state.write();
            for (key, location) in changes.by_ref().take(LOCKED_CHANGE_COUNT) {
                let previous = match location {
                    Some(location) => {
                        self.add_location(&mut state, location)?;
                        state.locations.insert(key, location)
                    }
                    None => state.locations.remove(&key),
                };
                if let Some(previous) = previous
                    && let Some(file) = state.files.get_mut(&previous.file_number)
                {
                    file.live_bytes -= u64::from(previous.size_bytes);
                    file.live_count -= 1;
                }
            }
        }
        let unused = Vec::from_iter(
            (self.state.write().files).extract_if(.., |_, file| file.live_count == 0),
        );
        (unused.into_iter()).try_for_each(|(number, _)| remove_file(&self.build_path(number)))
    }

    /// Deletes the files that a crash has left without a live value.
    pub fn delete_unused_files(&self) -> Result<()> {
        let used = BTreeSet::from_iter(
            (self.state.read().files.keys()).map(|&number| self.build_path(number)),
        );
        for entry in self.directory.read_dir().with_path(&self.directory)? {
            let entry = entry.with_path(&self.directory)?;
            let name = entry.file_name();
            let number = name
                .to_str()
                .and_then(|name| name.strip_prefix("values-")?.strip_suffix(".bin"));
            if number.is_some_and(|number| number.parse::<u32>().is_ok())
                && !used.contains(&entry.path())
            {
                remove_file(&entry.path())?;
            }
        }
        Ok(())
    }

    pub fn read_record(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let state = self.state.read();
        let Some(&location) = state.locations.get(key) else {
            return Ok(None);
        };
        let file = state.files[&location.file_number].file.clone();
        drop(state);
        let mut value = vec![0; location.size_bytes as usize];
        let result = file.read_exact_at(&mut value, location.offset.into());
        if result.is_ok() && compute_checksum(key, &value) == location.checksum {
            return Ok(Some(value));
        }
        let path = self.build_path(location.file_number);
        result.with_path(&path)?;
        let detail = format!("checksum mismatch in the record with table and key {key:02x?}");
        Err(StorageError::new_corrupt(&path, detail))
    }

    /// See [`crate::table::RecordTable::read_records`]. No retirement may run meanwhile.
    pub fn read_records(&self, table: Table, first_key: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let keys = {
            let state = self.state.read();
            let range =
                (state.locations).range::<[u8], _>((Bound::Included(first_key), Bound::Unbounded));
            let keys = range.map(|(key, _)| key.to_vec()).take(SCAN_PAGE_KEY_COUNT);
            Vec::from_iter(keys.take_while(|key| key.first() == Some(&table.0)))
        };
        let mut records = Vec::new();
        for key in keys {
            records.extend(self.read_record(&key)?.map(|value| (key, value)));
        }
        Ok(records)
    }

    /// Lists the keys of `table`, with their prefix.
    pub fn list_keys(&self, table: Table) -> BTreeSet<Vec<u8>> {
        let state = self.state.read();
        let keys = (state.locations.keys()).filter(|key| key.first() == Some(&table.0));
        keys.map(|key| key.to_vec()).collect()
    }

    pub(super) fn contains_key(&self, key: &[u8]) -> bool {
        self.state.read().locations.contains_key(key)
    }

    pub(super) fn count_keys(&self) -> usize {
        self.state.read().locations.len()
    }

    /// Returns the changes that build this index from an empty one.
    pub(super) fn list_changes(&self) -> Vec<Change> {
        let state = self.state.read();
        Vec::from_iter(
            (state.locations.iter()).map(|(key, location)| (key.clone(), Some(*location))),
        )
    }

    /// Returns the files with the smallest live fraction, while the rest exceeds a limit.
    pub fn select_sparse_files(&self) -> BTreeSet<u32> {
        let state = self.state.read();
        let mut files = Vec::from_iter(&state.files);
        let mut total_bytes: u64 = files.iter().map(|(_, file)| file.size_bytes).sum();
        let live_bytes: u64 = files.iter().map(|(_, file)| file.live_bytes).sum();
        let max_bytes = 2 * live_bytes + MAX_EXCESS_BYTES;
        match total_bytes > max_bytes {
            true => files.sort_by_key(|(_, file)| (file.live_bytes << 20) / file.size_bytes.max(1)),
            false => files.sort_by_key(|(_, file)| file.live_bytes),
        }
        let (mut selected, mut relocated_bytes) = (BTreeSet::new(), 0);
        for (&number, file) in files {
            let is_within_limits =
                total_bytes <= max_bytes && state.files.len() - selected.len() < MAX_FILE_COUNT;
            if is_within_limits || relocated_bytes >= MAX_RELOCATED_BYTES {
                break;
            }
            selected.insert(number);
            total_bytes -= file.size_bytes.saturating_sub(file.live_bytes);
            relocated_bytes += file.live_bytes;
        }
        selected
    }

    pub fn list_files(&self) -> BTreeSet<u32> {
        self.state.read().files.keys().copied().collect()
    }

    /// Lists the keys whose values are in the files `numbers`, in the order of those values.
    pub(super) fn list_keys_in(&self, numbers: &BTreeSet<u32>) -> Vec<Box<[u8]>> {
        let state = self.state.read();
        let entries =
            (state.locations.iter()).filter(|(_, found)| numbers.contains(&found.file_number));
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(_, location)| (location.file_number, location.offset));
        entries.into_iter().map(|(key, _)| key.clone()).collect()
    }

    pub(super) fn allocate_file_number(&self) -> u32 {
        let mut state = self.state.write();
        state.last_file_number += 1;
        state.last_file_number
    }

    pub(super) fn build_path(&self, file_number: u32) -> PathBuf {
        self.directory.join(format!("values-{file_number}.bin"))
    }

    /// Counts a live value at `location`, whose file must have that range.
    fn add_location(&self, state: &mut IndexState, location: Location) -> Result<()> {
        let number = location.file_number;
        let file = match state.files.entry(number) {
            std::collections::btree_map::Entry::Occupied(entry) => entry.into_mut(),
            std::collections::btree_map::Entry::Vacant(entry) => {
                entry.insert(ValueFile::open(&self.build_path(number))?)
            }
        };
        let end = u64::from(location.offset) + u64::from(location.size_bytes);
        if end > file.size_bytes {
            let detail = format!("it has {} bytes, expected at least {end}", file.size_bytes);
            return Err(StorageError::new_corrupt(&self.build_path(number), detail));
        }
        file.live_bytes += u64::from(location.size_bytes);
        file.live_count += 1;
        Ok(())
    }
}

impl ValueFile {
    fn open(path: &Path) -> Result<Self> {
        let file = match File::open(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                return Err(StorageError::new_corrupt(
                    path,
                    "it is missing, or records.db is old",
                ));
            }
            result => result.with_path(path)?,
        };
        Ok(Self {
            size_bytes: file.metadata().with_path(path)?.len(),
            file: Arc::new(file),
            live_bytes: 0,
            live_count: 0,
        })
    }
}

fn remove_file(path: &Path) -> Result<()> {
    std::fs::remove_file(path).with_path(path)
}
