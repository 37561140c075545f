//! What the log's entries change, in memory and in a host's store.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::DataCipher;
use lnquorum_protocol::DataLog;
use lnquorum_storage::Table;

use super::outbox::list_unpublished_invoices;
use crate::payment_store::{POSITION_TABLE, PaymentStore, Record, TABLE, Write};

/// The index of the entry that has written each record with [`Record::is_ordered_by_log`], by the record's key.
pub(crate) const ENTRY_INDEX_TABLE: Table = Table(15);

/// The plaintext of an entry. A new format adds a variant.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    /// Records that take effect only through the log.
    Appended(Vec<Record>),
    /// Records from a host's outbox, which rely on all earlier entries.
    Published(Vec<Record>),
}

/// How much of the log a host has.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub next_index: u64,
    /// Whether it lacks some of the earlier entries.
    pub has_gap: bool,
}

/// The difference between a position and the end of a log.
pub(crate) struct Changes {
    /// Whether entries were trimmed before this host saw them. They may have paid any open invoice.
    pub has_new_gap: bool,
    /// Whether the entries have the key of a replaced node, whose holder knows every preimage.
    pub is_key_replaced: bool,
    /// The last record of each key, so an invoice precedes its inbound payment record.
    pub records: BTreeMap<Vec<u8>, Record>,
    /// Their rows in [`ENTRY_INDEX_TABLE`].
    pub entry_indexes: BTreeMap<Vec<u8>, u64>,
    pub position: Position,
}

impl Record {
    /// Tells whether only the order of the entries shows which of two records with this key is the later.
    pub fn is_ordered_by_log(&self) -> bool {
        self.get_invoice_hash().is_none()
            && !matches!(
                self,
                Self::Part(_)
                    | Self::Coverage(_)
                    | Self::CoveredSequence(_)
                    | Self::CloseRequest(_)
                    | Self::InvoiceOutcome { .. }
            )
    }
}

impl Position {
    /// Returns `None` for a store that has never had the log. It blocks on the disk.
    pub fn read(store: &PaymentStore) -> io::Result<Option<Self>> {
        let bytes = store.read_value(POSITION_TABLE, &[])?;
        bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()
    }

    pub fn encode_write(self) -> io::Result<Write> {
        Ok((POSITION_TABLE, Vec::new(), Some(borsh::to_vec(&self)?)))
    }

    /// Tells whether `log` has every entry from this position on.
    pub fn is_within(self, log: &DataLog) -> bool {
        (log.get_first_index()..=log.get_next_index()).contains(&self.next_index)
    }
}

impl Changes {
    /// Returns `None` if `log` has nothing after `position`.
    pub fn from_log(log: &DataLog, cipher: &DataCipher, position: Position) -> Option<Self> {
        // The first step with this key skips one index.
        let is_key_replaced = log.get_key_id() != cipher.get_key_id();
        let next_index = log.get_next_index() + u64::from(is_key_replaced);
        if position.next_index == next_index {
            return None;
        }
        let has_new_gap = is_key_replaced || !position.is_within(log);
        let first_index = match (is_key_replaced, has_new_gap) {
            (true, _) => next_index,
            (false, true) => 0,
            (false, false) => position.next_index,
        };
        let has_gap = position.has_gap || has_new_gap;
        let position = Position {
            next_index,
            has_gap,
        };
        Some(Self {
            has_new_gap,
            is_key_replaced,
            ..Self::from_ciphertexts(log.iter_from(first_index), cipher, position)
        })
    }

    /// Returns the changes of the entries that end at `position`.
    pub fn from_ciphertexts<'a>(
        ciphertexts: impl Iterator<Item = &'a [u8]>,
        cipher: &DataCipher,
        position: Position,
    ) -> Self {
        let (mut records, mut entry_indexes) = (BTreeMap::<_, Record>::new(), BTreeMap::new());
        let ciphertexts = Vec::from_iter(ciphertexts);
        let first_index = position.next_index.saturating_sub(ciphertexts.len() as u64);
        for (ciphertext, entry_index) in ciphertexts.into_iter().zip(first_index..) {
            let entry =
                (cipher.decrypt(ciphertext)).and_then(|bytes| borsh::from_slice(&bytes).ok());
            let entry_records = match entry {
                Some(Entry::Appended(records)) => records,
                Some(Entry::Published(mut records)) => {
                    records.retain(|record| !position.has_gap || !record.needs_earlier_entries());
                    records
                }
                None => {
                    tracing::error!("skipping an entry of the data log that does not decode");
                    continue;
                }
            };
            for record in entry_records {
                let key = record.encode_key();
                if record.is_ordered_by_log() {
                    entry_indexes.insert(key.clone(), entry_index);
                }
                if (records.get(&key)).is_none_or(|previous| record.supersedes(previous)) {
                    records.insert(key, record);
                }
            }
        }
        Self {
            has_new_gap: false,
            is_key_replaced: false,
            records,
            entry_indexes,
            position,
        }
    }

    /// Returns the writes that bring `store` to the new position. It blocks on the disk.
    pub fn list_writes(self, store: &PaymentStore) -> io::Result<Vec<Write>> {
        let mut writes = vec![self.position.encode_write()?];
        if self.has_new_gap {
            let unpublished = match self.is_key_replaced {
                true => BTreeSet::new(),
                false => list_unpublished_invoices(store)?,
            };
            let mut open = list_open_invoices(store)?;
            open.retain(|payment_hash, _| !unpublished.contains(payment_hash));
            writes.extend(open.into_values().map(|key| (TABLE, key, None)));
        }
        for (key, record) in self.records {
            if (store.read_record(&key)?).is_none_or(|stored| record.supersedes(&stored)) {
                writes.push((TABLE, key, Some(borsh::to_vec(&record)?)));
            }
        }
        let entry_indexes = self.entry_indexes.into_iter();
        writes.extend(entry_indexes.map(|(key, index)| encode_entry_index(key, index)));
        Ok(writes)
    }
}

pub(super) fn encode_entry_index(key: Vec<u8>, index: u64) -> Write {
    (ENTRY_INDEX_TABLE, key, Some(index.to_le_bytes().to_vec()))
}

/// Returns the row of the record with `key` in [`ENTRY_INDEX_TABLE`]. It blocks on the disk.
pub(super) fn read_entry_index(store: &PaymentStore, key: &[u8]) -> io::Result<Option<u64>> {
    let bytes = store.read_value(ENTRY_INDEX_TABLE, key)?;
    bytes.map(|bytes| borsh::from_slice(&bytes)).transpose()
}

/// Returns the key of each invoice without an inbound payment record, by its hash. It blocks on the disk.
pub(crate) fn list_open_invoices(store: &PaymentStore) -> io::Result<BTreeMap<[u8; 32], Vec<u8>>> {
    let mut open = BTreeMap::new();
    for record in store.read_records()? {
        if let Some(payment_hash) = record.get_invoice_hash() {
            open.insert(payment_hash, record.encode_key());
        } else if let Some(payment_hash) = record.get_paid_hash() {
            open.remove(&payment_hash);
        }
    }
    Ok(open)
}

#[cfg(test)]
mod tests {
    use lnquorum_crypto::IdentityKey;
    use lnquorum_protocol::{DataLogUpdate, IncomingHtlcId};

    use super::super::outbox::{join_log, read_outbox};
    use super::*;
    use crate::stored_formats::copy_files;

    fn derive_cipher(seed_byte: u8) -> DataCipher {
        IdentityKey::from_seed(&[seed_byte; 32]).derive_data_cipher()
    }

    fn append_entry(log: &mut DataLog, seed_byte: u8, first_index: u64, entry: &Entry) {
        let (cipher, plaintext) = (derive_cipher(seed_byte), borsh::to_vec(entry).unwrap());
        let update = DataLogUpdate {
            key_id: cipher.get_key_id(),
            first_index,
            appended: vec![cipher.encrypt(&plaintext, &mut rand::rng())],
        };
        log.apply_update(&update).unwrap();
    }

    fn replay_log(store: &PaymentStore, log: &DataLog, seed_byte: u8) {
        let changes = Changes::from_log(log, &derive_cipher(seed_byte), join_log(store).unwrap());
        (store.commit_blocking(changes.unwrap().list_writes(store).unwrap())).unwrap();
    }

    fn build_invoice(byte: u8) -> Record {
        let (preimage, amount_msat) = ([byte; 32], 1);
        Record::Invoice {
            preimage,
            amount_msat,
        }
    }

    fn build_inbound_payment(byte: u8) -> Record {
        Record::InboundPayment {
            payment_hash: build_invoice(byte).get_invoice_hash().unwrap(),
            incoming_htlc_ids: vec![IncomingHtlcId {
                slot: 1,
                htlc_id: 0,
            }],
        }
    }

    #[test]
    fn records_of_an_earlier_format_reach_an_empty_host_whole() {
        let directory = copy_files("node/data");
        let (old, empty) = (
            PaymentStore::open(directory.path()).unwrap(),
            PaymentStore::default(),
        );
        let mut expected = old.read_records().unwrap();
        expected.retain(Record::is_published);
        assert!(
            expected
                .iter()
                .any(|record| record.get_invoice_hash().is_some())
        );
        let mut log = DataLog::new(derive_cipher(1).get_key_id());
        join_log(&old).unwrap();
        while let page = read_outbox(&old, 0).unwrap()
            && !page.deletions.is_empty()
        {
            append_entry(&mut log, 1, 0, &Entry::Published(page.records));
            old.commit_blocking(page.deletions).unwrap();
            replay_log(&empty, &log, 1);
            let open = list_open_invoices(&old).unwrap();
            assert!(
                (list_open_invoices(&empty).unwrap().keys()).all(|hash| open.contains_key(hash))
            );
        }
        assert!(empty.read_records().unwrap() == expected);
    }

    #[test]
    fn gap_keeps_only_the_open_invoices_that_no_missed_entry_can_have_paid() {
        let encoded = [build_invoice(1)].map(|record| record.encode().unwrap());
        let store = PaymentStore::from_records(encoded.into());
        let mut log = DataLog::new(derive_cipher(1).get_key_id());
        let records = vec![build_invoice(2), build_invoice(3), build_inbound_payment(3)];
        append_entry(&mut log, 1, 0, &Entry::Appended(records));
        replay_log(&store, &log, 1);
        append_entry(
            &mut log,
            1,
            0,
            &Entry::Published(vec![build_inbound_payment(2), build_inbound_payment(4)]),
        );
        append_entry(&mut log, 1, 2, &Entry::Appended(vec![build_invoice(5)]));
        replay_log(&store, &log, 1);
        append_entry(&mut log, 1, 2, &Entry::Published(vec![build_invoice(4)]));
        replay_log(&store, &log, 1);
        let has_invoice = |byte| {
            (store
                .read_record(&build_invoice(byte).encode_key())
                .unwrap())
            .is_some()
        };
        assert_eq!(
            [1, 2, 3, 4, 5].map(has_invoice),
            [true, false, true, false, true]
        );

        // The holder of a replaced key knows the unpublished preimage too.
        replay_log(&store, &log, 2);
        assert_eq!(
            [1, 2, 3, 4, 5].map(has_invoice),
            [false, false, true, false, false]
        );
        append_entry(&mut log, 2, 0, &Entry::Appended(vec![build_invoice(6)]));
        assert!(join_log(&store).unwrap().is_within(&log));
        replay_log(&store, &log, 2);
        assert!(has_invoice(6));
    }
}
