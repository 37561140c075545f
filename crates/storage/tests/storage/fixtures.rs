//! Generated histories and file manipulation.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bitcoin::hashes::{Hash, sha256};
use lnquorum_protocol::history::{
    HistoryChunk, HistoryEntry, HistoryHead, HistoryRange, HtlcRecord,
};
use lnquorum_storage::{Batch, HashedChunk, Store};
use tempfile::TempDir;

pub const SLOT: u32 = 7;

/// The true history of one channel.
pub struct Reference {
    pub entries: Vec<HistoryEntry>,
    /// `heads[n]` is the head before entry n.
    pub heads: Vec<HistoryHead>,
}

impl Reference {
    /// Generates `count` entries. The first `shachain_count` secrets form a shachain, and every
    /// entry whose number is a multiple of `htlc_interval` has two HTLCs.
    pub fn generate(count: u64, shachain_count: u64, htlc_interval: u64) -> Self {
        let mut reference = Self {
            entries: Vec::new(),
            heads: vec![HistoryHead::default()],
        };
        for number in 0..count {
            let random: [u8; 32] = blake3::hash(&number.to_le_bytes()).into();
            let htlc_count = if number % htlc_interval == 0 { 2 } else { 0 };
            let entry = HistoryEntry {
                secret: if number < shachain_count {
                    derive_from_seed([0xff; 32], (1 << 48) - 1 - number)
                } else {
                    random
                },
                htlcs: (0..htlc_count)
                    .map(|index| HtlcRecord {
                        offered_by_us: index == 0,
                        amount_sat: number,
                        payment_hash: blake3::hash(&random).into(),
                        cltv_expiry: index,
                    })
                    .collect(),
            };
            let head = reference.heads[number as usize].append(&entry);
            reference.heads.push(head);
            reference.entries.push(entry);
        }
        reference
    }

    pub fn build_chunk(&self, range: Range<u64>) -> HistoryChunk {
        HistoryChunk {
            previous: self.heads[range.start as usize],
            entries: self.entries[range.start as usize..range.end as usize].to_vec(),
        }
    }

    pub fn append_range(&self, store: &Store, range: Range<u64>) {
        let mut batch = Batch::default();
        for number in range.start as usize..range.end as usize {
            batch.append_history(SLOT, self.heads[number], self.entries[number].clone());
        }
        store.commit(batch).unwrap();
    }

    pub fn preload_store(&self, store: &Store) {
        let chunk = self.build_chunk(0..self.entries.len() as u64);
        store
            .preload_history(SLOT, &HashedChunk::new(chunk))
            .unwrap();
    }

    /// Asserts that `store` returns exactly the reference's data for `range`.
    pub fn assert_stored(&self, store: &Store, range: Range<u64>) {
        for number in range.clone() {
            let expected = self.entries[number as usize].secret;
            assert_eq!(store.read_secret(SLOT, number).unwrap(), Some(expected));
        }
        let (start, mut end) = (range.start, range.end);
        while end > start {
            let chunk = store.read_chunk(SLOT, HistoryRange { start, end });
            let chunk = chunk.unwrap().unwrap();
            assert_eq!(chunk, self.build_chunk(chunk.previous.count..end));
            end = chunk.previous.count;
        }
    }

    /// Fills the gaps of `store` backward, `chunk_size` entries at a time.
    pub fn fill_gaps(&self, store: &Store, chunk_size: u64) {
        while let Some(gap) = list_gap_ranges(store).pop() {
            let start = gap.start.max(gap.end.saturating_sub(chunk_size));
            let chunk = self.build_chunk(start..gap.end);
            assert_eq!(store.fill_gaps(vec![(SLOT, chunk)]).unwrap(), [true]);
        }
    }
}

/// BOLT 3's derivation of the secret with `index` from `seed`.
pub fn derive_from_seed(mut seed: [u8; 32], index: u64) -> [u8; 32] {
    for bit in (0..48).rev().filter(|bit| index >> bit & 1 == 1) {
        seed[bit / 8] ^= 1 << (bit % 8);
        seed = sha256::Hash::hash(&seed).to_byte_array();
    }
    seed
}

pub fn create_log_structured_store() -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open_log_structured(directory.path()).unwrap();
    (directory, store)
}

pub fn create_store() -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    (directory, store)
}

pub fn list_gap_ranges(store: &Store) -> Vec<Range<u64>> {
    store.flush_history().unwrap();
    let gaps = store.list_gaps(0).0.into_iter();
    gaps.map(|gap| gap.range.start..gap.range.end).collect()
}

/// Copies the files of an open store without its history, as a crash would leave them.
pub fn copy_crash_image(source: &Path) -> TempDir {
    let image = tempfile::tempdir().unwrap();
    // A background thread may be retiring a segment, so the copy counts only if it is repeatable.
    let mut files = read_files(source);
    while let Some(newer) = Some(read_files(source)).filter(|newer| *newer != files) {
        files = newer;
    }
    for (name, bytes) in files {
        std::fs::write(image.path().join(name), bytes).unwrap();
    }
    image
}

/// Reads the files of `directory`, without its subdirectories.
fn read_files(directory: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries
        .filter_map(|entry| Some((entry.file_name(), std::fs::read(entry.path()).ok()?)))
        .collect()
}

/// Flips one bit in every occurrence of `pattern` in the file.
pub fn corrupt_pattern(path: &Path, pattern: &[u8]) {
    let original = std::fs::read(path).unwrap();
    let mut bytes = original.clone();
    for (offset, window) in original.windows(pattern.len()).enumerate() {
        bytes[offset] ^= u8::from(window == pattern);
    }
    assert!(bytes != original, "pattern not found in {path:?}");
    std::fs::write(path, bytes).unwrap();
}

pub fn measure_history_bytes(directory: &Path) -> u64 {
    let files = std::fs::read_dir(directory.join("history")).unwrap();
    files
        .map(|file| file.unwrap().metadata().unwrap().blocks() * 512)
        .sum()
}
