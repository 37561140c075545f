//! The batches of the history that the other host may lack, each with the writes that undo it.
//!
//! The active host commits a batch before the standby does. After a takeover, the former active host
//! therefore undoes the batches that its successor lacks, and then applies the successor's.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_storage::Table;

use super::{decode_value, encode_write, read_table};
use crate::payment_store::{PaymentStore, Write};

/// The [`Batch`]es by their big-endian numbers.
const JOURNAL_TABLE: Table = Table(19);
/// The [`BatchId`] of each of those, and of the base before them, by the same keys.
const ID_TABLE: Table = Table(20);
/// Three days of a busy node. A standby that was away for longer copies the store.
const MAX_BATCH_COUNT: u64 = 3 * 24 * 3600;

/// Identifies a state of the history's tables.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchId {
    pub number: u64,
    /// Tells two hosts' batches with one number apart.
    pub nonce: u64,
}

/// A [`Write`] that can be encoded.
pub(crate) type Row = (u8, Vec<u8>, Option<Vec<u8>>);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Batch {
    pub id: BatchId,
    pub rows: Vec<Row>,
    /// The previous value of each key of `rows`.
    undo_rows: Vec<Row>,
}

/// The ends of a store's journal. Its methods block on the disk.
#[derive(Clone, Copy)]
pub(crate) struct Journal {
    pub base: BatchId,
    pub last: BatchId,
}

pub(crate) fn convert_rows(rows: Vec<Row>) -> impl Iterator<Item = Write> {
    (rows.into_iter()).map(|(table, key, value)| (Table(table), key, value))
}

impl Journal {
    /// Returns `None` unless the store has been linked to another host since its last start.
    pub fn read(store: &PaymentStore) -> io::Result<Option<Self>> {
        let ids = Self::list_ids(store)?;
        Ok((ids.first().zip(ids.last())).map(|(&base, &last)| Self { base, last }))
    }

    /// Returns the base and all batches.
    pub fn list_ids(store: &PaymentStore) -> io::Result<Vec<BatchId>> {
        Ok(read_table::<[u8; 8], _>(store, ID_TABLE)?
            .into_values()
            .collect())
    }

    /// Returns the writes with which a standby, which keeps no batch, notes the last that it has applied.
    pub fn replace_base(store: &PaymentStore, base: BatchId) -> io::Result<Vec<Write>> {
        let deletions = Self::list_ids(store)?
            .into_iter()
            .map(|id| encode_deletion(ID_TABLE, id.number));
        Ok(deletions.chain([encode_id(base)]).collect())
    }

    /// Reads the journal, or begins one that no other host shares.
    pub fn open(store: &PaymentStore) -> io::Result<Self> {
        if let Some(journal) = Self::read(store)? {
            return Ok(journal);
        }
        let base = BatchId {
            number: 0,
            nonce: rand::random(),
        };
        store.commit_blocking(vec![encode_id(base)])?;
        Ok(Self { base, last: base })
    }

    /// Deletes the journal of a lone host, whose batches no standby can follow.
    pub fn remove(store: &PaymentStore) -> io::Result<()> {
        let Some(journal) = Self::read(store)? else {
            return Ok(());
        };
        let mut writes = journal.list_deletions(journal.last.number);
        writes.push(encode_deletion(ID_TABLE, journal.last.number));
        store.commit_blocking(writes)
    }

    /// Returns the id of batch `number`, unless it is outside the journal.
    pub fn find_id(store: &PaymentStore, number: u64) -> io::Result<Option<BatchId>> {
        let value = store.read_value(ID_TABLE, &number.to_be_bytes())?;
        value.map(|value| decode_value(&value)).transpose()
    }

    /// Commits `writes` as the next batch, and drops the batches up to `shared_number`.
    pub fn commit_batch(
        mut self,
        store: &PaymentStore,
        writes: Vec<Write>,
        shared_number: u64,
    ) -> io::Result<Self> {
        let rows: BTreeMap<_, _> = (writes.into_iter())
            .map(|(table, key, value)| ((table.0, key), value))
            .collect();
        let read_previous = |(table, key): &(u8, Vec<u8>)| {
            Ok((*table, key.clone(), store.read_value(Table(*table), key)?))
        };
        let batch = Batch {
            id: BatchId {
                number: self.last.number + 1,
                nonce: rand::random(),
            },
            undo_rows: rows.keys().map(read_previous).collect::<io::Result<_>>()?,
            rows: (rows.into_iter())
                .map(|((table, key), value)| (table, key, value))
                .collect(),
        };
        let mut writes = vec![
            encode_write(JOURNAL_TABLE, batch.id.number.to_be_bytes(), Some(&batch)),
            encode_id(batch.id),
        ];
        let base_number = shared_number.max(self.last.number.saturating_sub(MAX_BATCH_COUNT));
        if base_number > self.base.number
            && let Some(base) = Self::find_id(store, base_number)?
        {
            writes.extend(self.list_deletions(base_number));
            self.base = base;
        }
        self.last = batch.id;
        writes.extend(convert_rows(batch.rows));
        store.commit_blocking(writes)?;
        Ok(self)
    }

    /// Undoes the batches after `shared`, and makes that the base. Each commit leaves a consistent history.
    pub fn rewind(self, store: &PaymentStore, shared: BatchId) -> io::Result<()> {
        for number in (shared.number + 1..=self.last.number).rev() {
            let mut writes = Vec::from_iter(convert_rows(read_batch(store, number)?.undo_rows));
            writes.extend([JOURNAL_TABLE, ID_TABLE].map(|table| encode_deletion(table, number)));
            store.commit_blocking(writes)?;
        }
        match shared == self.base {
            true => Ok(()),
            false => store.commit_blocking(self.list_deletions(shared.number)),
        }
    }

    /// Returns the writes that make batch `base_number` the base.
    fn list_deletions(self, base_number: u64) -> Vec<Write> {
        let delete = |number| {
            [
                encode_deletion(ID_TABLE, number),
                encode_deletion(JOURNAL_TABLE, number + 1),
            ]
        };
        (self.base.number..base_number).flat_map(delete).collect()
    }
}

/// Returns batch `number`. It blocks on the disk.
pub(crate) fn read_batch(store: &PaymentStore, number: u64) -> io::Result<Batch> {
    let value = store.read_value(JOURNAL_TABLE, &number.to_be_bytes())?;
    decode_value(
        &value.ok_or_else(|| {
            io::Error::other(format!("the history's journal lacks batch {number}"))
        })?,
    )
}

fn encode_id(id: BatchId) -> Write {
    encode_write(ID_TABLE, id.number.to_be_bytes(), Some(id))
}

fn encode_deletion(table: Table, number: u64) -> Write {
    encode_write(table, number.to_be_bytes(), None::<()>)
}
