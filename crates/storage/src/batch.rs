//! The unit of atomic writing.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::history::{HistoryEntry, HistoryHead};

/// A namespace of record keys. The caller assigns the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table(pub u8);

/// Writes that [`Store::commit`](crate::Store::commit) applies in order and atomically.
#[derive(Default)]
pub struct Batch {
    pub(crate) record_writes: Vec<RecordWrites>,
    pub(crate) history_operations: Vec<HistoryOperation>,
}

impl Batch {
    /// Inserts or overwrites a record.
    pub fn put(&mut self, table: Table, key: impl AsRef<[u8]>, value: impl Into<Vec<u8>>) {
        self.record_writes.push(RecordWrites::One(Some(RecordWrite {
            key: encode_key(table, key.as_ref()),
            change: RecordChange::Put(value.into()),
        })));
    }

    /// Puts each key and value of `records`. The commit consumes them one at a time, so an iterator
    /// that builds its values keeps only a few of them in memory.
    pub fn put_all(
        &mut self,
        table: Table,
        records: impl Iterator<Item = (Vec<u8>, Vec<u8>)> + Send + 'static,
    ) {
        let writes = records.map(move |(key, value)| RecordWrite {
            key: encode_key(table, &key),
            change: RecordChange::Put(value),
        });
        self.record_writes
            .push(RecordWrites::Many(Box::new(writes)));
    }

    /// Deletes a record if it exists.
    pub fn delete(&mut self, table: Table, key: impl AsRef<[u8]>) {
        self.record_writes.push(RecordWrites::One(Some(RecordWrite {
            key: encode_key(table, key.as_ref()),
            change: RecordChange::Delete,
        })));
    }

    /// Stores `entry` as number `previous.count` of the history of `slot`. The caller vouches for
    /// both. Repeating an append changes nothing, and skipping numbers leaves a gap.
    pub fn append_history(&mut self, slot: u32, previous: HistoryHead, entry: HistoryEntry) {
        self.push_history_change(slot, HistoryChange::Append { previous, entry });
    }

    /// Records the `head` of a certified state that was adopted without its entries. The missing
    /// entries become a gap that is verified against `head`. An older head changes nothing.
    pub fn advance_history(&mut self, slot: u32, head: HistoryHead) {
        self.push_history_change(slot, HistoryChange::Advance { head });
    }

    /// Deletes the history of `slot` and frees its space. Later writes to `slot` are ignored.
    pub fn delete_history(&mut self, slot: u32) {
        self.push_history_change(slot, HistoryChange::Delete);
    }

    /// Returns whether the batch has no writes.
    pub fn is_empty(&self) -> bool {
        self.record_writes.is_empty() && self.history_operations.is_empty()
    }

    fn push_history_change(&mut self, slot: u32, change: HistoryChange) {
        self.history_operations
            .push(HistoryOperation { slot, change });
    }
}

/// The writes of one call on a [`Batch`].
pub(crate) enum RecordWrites {
    One(Option<RecordWrite>),
    Many(Box<dyn Iterator<Item = RecordWrite> + Send>),
}

impl Iterator for RecordWrites {
    type Item = RecordWrite;

    fn next(&mut self) -> Option<RecordWrite> {
        match self {
            Self::One(write) => write.take(),
            Self::Many(writes) => writes.next(),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordWrite {
    /// The key with its table prefix.
    pub key: Vec<u8>,
    pub change: RecordChange,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum RecordChange {
    Put(Vec<u8>),
    Delete,
    /// The commit put the value into the table, so the key's earlier journal entries are obsolete.
    Stored,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryOperation {
    pub slot: u32,
    pub change: HistoryChange,
}

/// Replaying a sequence of changes from any earlier position gives the same history.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum HistoryChange {
    Append {
        previous: HistoryHead,
        entry: HistoryEntry,
    },
    Advance {
        head: HistoryHead,
    },
    Delete,
}

pub(crate) fn encode_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table.0], key].concat()
}
