//! The node's encrypted log in the state of [`crate::PAYMENT_SLOT`]. Voters check only its size.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, hash_tagged};

use crate::Refusal;
use crate::size::check_byte_count;

/// The largest [`DataLog::count_bytes`].
pub const MAX_DATA_LOG_BYTES: usize = 2560 << 10;

/// What an entry counts besides its ciphertext, so that the limit bounds the memory too.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// Numbered ciphertexts. A hash chain makes the digest's cost independent of their number.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DataLog {
    key_id: Digest,
    first_index: u64,
    /// The chain's value after the trimmed entries.
    trimmed_digest: Digest,
    /// Each with the chain's value after it.
    entries: VecDeque<Arc<(Vec<u8>, Digest)>>,
    size_bytes: usize,
}

/// A change to the [`DataLog`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct DataLogUpdate {
    /// Identifies the key of `appended`. Another value than the log's drops all entries and skips an
    /// index, so that every host has missed one.
    pub key_id: Digest,
    /// The entries below this index are trimmed first.
    pub first_index: u64,
    /// The ciphertexts to append.
    pub appended: Vec<Vec<u8>>,
}

impl DataLog {
    /// Returns an empty log that starts at index 0.
    pub fn new(key_id: Digest) -> Self {
        Self {
            key_id,
            ..Self::default()
        }
    }

    /// Returns the identifier of the entries' key.
    pub fn get_key_id(&self) -> Digest {
        self.key_id
    }

    /// Returns the index of the oldest entry that is not trimmed.
    pub fn get_first_index(&self) -> u64 {
        self.first_index
    }

    /// Returns the index of the next entry.
    pub fn get_next_index(&self) -> u64 {
        self.first_index.saturating_add(self.entries.len() as u64)
    }

    /// Returns the size that [`MAX_DATA_LOG_BYTES`] limits, which is at least that of the entries' encoding.
    pub fn count_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Lists the ciphertexts from `index` on that are not trimmed.
    pub fn iter_from(&self, index: u64) -> impl DoubleEndedIterator<Item = &[u8]> {
        let offset = index.clamp(self.first_index, self.get_next_index()) - self.first_index;
        (self.entries.range(offset as usize..)).map(|entry| &entry.0[..])
    }

    /// Returns the lowest index from which the entries have at most `max_bytes`.
    pub fn find_suffix_index(&self, max_bytes: usize) -> u64 {
        let mut size_bytes = 0;
        let suffix = self.iter_from(0).rev().take_while(|ciphertext| {
            size_bytes += ciphertext.len() + ENTRY_OVERHEAD_BYTES;
            size_bytes <= max_bytes
        });
        self.get_next_index() - suffix.count() as u64
    }

    /// Applies `update`. After an error the log is too large.
    pub fn apply_update(&mut self, update: &DataLogUpdate) -> Result<(), Refusal> {
        if update.key_id != self.key_id {
            *self = Self {
                first_index: self.get_next_index().saturating_add(1),
                ..Self::new(update.key_id)
            };
        }
        while self.first_index < update.first_index
            && let Some(entry) = self.entries.pop_front()
        {
            self.size_bytes -= entry.0.len() + ENTRY_OVERHEAD_BYTES;
            (self.first_index, self.trimmed_digest) = (self.first_index + 1, entry.1);
        }
        (update.appended.iter()).try_for_each(|ciphertext| self.push_entry(ciphertext.clone()))
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        let content = (
            self.key_id,
            self.first_index,
            self.trimmed_digest,
            self.get_last_digest(),
        );
        hash_tagged("lnquorum/data-log/v1", &content)
    }

    fn get_last_digest(&self) -> Digest {
        (self.entries.back()).map_or(self.trimmed_digest, |entry| entry.1)
    }

    fn push_entry(&mut self, ciphertext: Vec<u8>) -> Result<(), Refusal> {
        self.size_bytes += ciphertext.len() + ENTRY_OVERHEAD_BYTES;
        let content = (self.get_last_digest(), &ciphertext);
        let digest = hash_tagged("lnquorum/data-log-entry/v1", &content);
        self.entries.push_back(Arc::new((ciphertext, digest)));
        check_byte_count("data log", self.size_bytes, MAX_DATA_LOG_BYTES)
    }
}

impl BorshSerialize for DataLog {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let ciphertexts = Vec::from_iter(self.iter_from(0));
        (
            self.key_id,
            self.first_index,
            self.trimmed_digest,
            ciphertexts,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for DataLog {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (key_id, first_index, trimmed_digest, entry_count): (_, u64, _, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        if first_index.checked_add(entry_count.into()).is_none() {
            let message = format!("the data log's index {first_index} overflows");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut log = Self {
            first_index,
            trimmed_digest,
            ..Self::new(key_id)
        };
        for _ in 0..entry_count {
            (log.push_entry(Vec::deserialize_reader(reader)?))
                .map_err(|refusal| io::Error::new(io::ErrorKind::InvalidData, refusal))?;
        }
        Ok(log)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PaymentTable;

    fn update_log(log: &mut DataLog, first_index: u64, appended: &[&[u8]]) -> Result<(), Refusal> {
        log.apply_update(&DataLogUpdate {
            key_id: [1; 32],
            first_index,
            appended: appended.iter().map(|bytes| bytes.to_vec()).collect(),
        })
    }

    #[test]
    fn trimmed_log_round_trips_and_its_digest_covers_every_entry() {
        let mut digests = Vec::new();
        for (first_index, second) in [(1, b"b"), (1, b"x"), (2, b"b")] {
            let mut log = DataLog::new([1; 32]);
            update_log(&mut log, 0, &[b"a", second]).unwrap();
            update_log(&mut log, first_index, &[b"c"]).unwrap();
            assert_eq!(Vec::from_iter(log.iter_from(2)), [b"c"]);
            assert_eq!(log.find_suffix_index(ENTRY_OVERHEAD_BYTES + 1), 2);
            assert!(!digests.contains(&log.compute_digest()));
            digests.push(log.compute_digest());
            let table = PaymentTable {
                data_log: Some(Arc::new(log)),
                ..PaymentTable::default()
            };
            let bytes = borsh::to_vec(&table).unwrap();
            assert_eq!(borsh::from_slice::<PaymentTable>(&bytes).unwrap(), table);
        }
    }

    #[test]
    fn index_rises_only_by_appends_and_by_another_key() {
        let mut log = DataLog::new([2; 32]);
        update_log(&mut log, u64::MAX, &[b"a"]).unwrap();
        assert_eq!((log.get_first_index(), log.get_next_index()), (1, 2));
        update_log(&mut log, u64::MAX, &[]).unwrap();
        assert_eq!((log.get_first_index(), log.count_bytes()), (2, 0));
    }

    #[test]
    fn full_log_takes_an_entry_only_with_a_trim() {
        let mut log = DataLog::new([1; 32]);
        update_log(
            &mut log,
            0,
            &[&vec![0; MAX_DATA_LOG_BYTES - ENTRY_OVERHEAD_BYTES]],
        )
        .unwrap();
        let result = update_log(&mut log.clone(), 0, &[b""]);
        assert!(matches!(result, Err(Refusal::TooLarge { .. })));
        update_log(&mut log, 1, &[b""]).unwrap();
    }
}
