//! The parts of the node's own payments that are paid, or may be. Every node process reads them, so
//! that none pays a hash that another has paid. They authorize nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, hash_tagged};

use crate::{EvictedPayments, MerkleSet, OfferId, PaymentCircuit, SetEntry, Slot};

/// The most records. A further one replaces the oldest, whose hash enters [`EvictedPayments`].
pub const MAX_PAYMENT_RECORD_COUNT: usize = 8_192;
/// The most failed parts, which are kept in addition. A further one replaces the oldest.
const MAX_FAILED_PART_COUNT: usize = 1_536;

/// A part that is not known to have failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    /// The payment.
    pub payment_hash: [u8; 32],
    /// The part.
    pub circuit: PaymentCircuit,
    /// Whether an approval backs it.
    pub is_approved: bool,
    /// `None` unless the part is known to be fulfilled.
    pub preimage: Option<[u8; 32]>,
}

/// The [`PaymentRecord`]s of [`crate::PAYMENT_SLOT`], and the evicted ones. Each is `None` if
/// empty, so that a channel's state allocates nothing for them.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecords(
    Option<MerkleSet<SequencedRecord>>,
    Option<Arc<EvictedPayments>>,
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequencedRecord {
    /// The sequence number of the step that wrote the record.
    sequence: u64,
    record: PaymentRecord,
    /// Whether the entry only marks a failed part, which a charge or another host's history can still name.
    is_failed: bool,
}

impl SetEntry for SequencedRecord {
    fn get_key(&self) -> u32 {
        compute_key(&self.record.payment_hash)
    }

    fn get_amount_msat(&self) -> u64 {
        self.record.circuit.amount_msat
    }

    fn get_expiry(&self) -> u64 {
        u64::MAX
    }
}

fn compute_key(payment_hash: &[u8; 32]) -> u32 {
    u32::from(payment_hash[0]) << 8
}

impl PaymentRecords {
    /// Returns the number of records and failed parts.
    pub fn count_records(&self) -> usize {
        self.0.as_ref().map_or(0, MerkleSet::count_entries)
    }

    /// Returns the summary of the evicted records, if there are any.
    pub fn get_evicted(&self) -> Option<&EvictedPayments> {
        self.1.as_deref()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_none() && self.1.is_none()
    }

    pub(crate) fn count_entry_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, MerkleSet::count_entry_bytes)
            + (self.get_evicted()).map_or(0, |evicted| evicted.filter.0.count_entry_bytes())
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        let evicted = (self.get_evicted())
            .map(|evicted| (evicted.max_sequence, evicted.filter.0.get_digest()));
        let records = self.0.as_ref().map(MerkleSet::get_digest);
        hash_tagged("lnquorum/payment-records/v1", &(records, evicted))
    }

    /// Lists all records.
    pub fn iter(&self) -> impl Iterator<Item = PaymentRecord> {
        (self.0.iter().flat_map(MerkleSet::iter))
            .filter(|entry| !entry.is_failed)
            .map(|entry| entry.record)
    }

    /// Lists the records of `payment_hash`.
    pub fn list_records(&self, payment_hash: [u8; 32]) -> impl Iterator<Item = PaymentRecord> {
        (self.list_entries(payment_hash))
            .filter(|entry| !entry.is_failed)
            .map(|entry| entry.record)
    }

    /// Tells whether the part of `payment_hash` with `offer_id` of `slot` is recorded as failed.
    pub fn is_part_failed(&self, payment_hash: [u8; 32], slot: Slot, offer_id: OfferId) -> bool {
        self.list_entries(payment_hash).any(|entry| {
            entry.is_failed
                && (entry.record.circuit.slot, entry.record.circuit.offer_id) == (slot, offer_id)
        })
    }

    fn list_entries(&self, payment_hash: [u8; 32]) -> impl Iterator<Item = &SequencedRecord> {
        (self.0.iter())
            .flat_map(move |set| set.get_leaf(compute_key(&payment_hash)))
            .filter(move |entry| entry.record.payment_hash == payment_hash)
    }

    /// Returns the record of the part of `payment_hash` on `circuit`.
    pub fn find_record(
        &self,
        payment_hash: [u8; 32],
        circuit: PaymentCircuit,
    ) -> Option<PaymentRecord> {
        (self.list_records(payment_hash)).find(|record| record.circuit == circuit)
    }

    /// Adds `record` in step `sequence`, or replaces the record of the same part.
    pub(crate) fn insert_record(&mut self, sequence: u64, record: PaymentRecord) {
        self.remove_record(record.payment_hash, record.circuit);
        (self.0.get_or_insert_default()).insert(SequencedRecord {
            sequence,
            record,
            is_failed: false,
        });
    }

    /// Replaces the record of the part on `circuit`, if it has one, with its failure in step `sequence`.
    pub(crate) fn insert_failure(
        &mut self,
        sequence: u64,
        payment_hash: [u8; 32],
        circuit: PaymentCircuit,
    ) {
        self.remove_record(payment_hash, circuit);
        let record = PaymentRecord {
            payment_hash,
            circuit,
            is_approved: false,
            preimage: None,
        };
        (self.0.get_or_insert_default()).insert(SequencedRecord {
            sequence,
            record,
            is_failed: true,
        });
        self.remove_oldest_entries(true, MAX_FAILED_PART_COUNT);
    }

    pub(crate) fn remove_record(&mut self, payment_hash: [u8; 32], circuit: PaymentCircuit) {
        let Some(set) = &mut self.0 else { return };
        let mut entries = set.get_leaf(compute_key(&payment_hash)).iter().copied();
        let found = entries.find(|entry| {
            (entry.record.payment_hash, entry.record.circuit) == (payment_hash, circuit)
        });
        if let Some(entry) = found {
            set.remove(&entry);
            self.0.take_if(|set| set.count_entries() == 0);
        }
    }

    /// Removes the oldest records above [`MAX_PAYMENT_RECORD_COUNT`].
    pub(crate) fn remove_excess_records(&mut self) {
        self.remove_oldest_entries(false, MAX_PAYMENT_RECORD_COUNT);
    }

    /// Keeps the newest `max_count` of the entries with `is_failed`.
    fn remove_oldest_entries(&mut self, is_failed: bool, max_count: usize) {
        let Some(set) = self
            .0
            .as_mut()
            .filter(|set| set.count_entries() > max_count)
        else {
            return;
        };
        let mut entries = Vec::from_iter(
            set.iter()
                .filter(|entry| entry.is_failed == is_failed)
                .copied(),
        );
        if let Some(excess_count) = entries.len().checked_sub(max_count) {
            for entry in entries.select_nth_unstable(excess_count).0 {
                set.remove(entry);
                if !is_failed {
                    let evicted = Arc::make_mut(self.1.get_or_insert_default());
                    evicted.max_sequence = evicted.max_sequence.max(entry.sequence);
                    evicted.filter.insert_hash(&entry.record.payment_hash);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PaymentTable;

    const LAST_SEQUENCE: u64 = MAX_PAYMENT_RECORD_COUNT as u64;

    fn build_record(offer_id: u64) -> PaymentRecord {
        PaymentRecord {
            payment_hash: hash_tagged("test", &offer_id),
            circuit: PaymentCircuit {
                slot: 1,
                offer_id,
                amount_msat: 1,
                cltv_expiry: 1,
            },
            is_approved: true,
            preimage: Some([1; 32]),
        }
    }

    fn build_full_records() -> PaymentRecords {
        let mut records = PaymentRecords::default();
        for sequence in 0..=LAST_SEQUENCE {
            records.insert_record(sequence, build_record(sequence));
            records.remove_excess_records();
        }
        records
    }

    fn has_record(records: &PaymentRecords, offer_id: u64) -> bool {
        let record = build_record(offer_id);
        records.find_record(record.payment_hash, record.circuit) == Some(record)
    }

    #[test]
    fn newest_records_are_kept_and_fit_beside_a_full_allowance_table() {
        let table = PaymentTable {
            records: build_full_records(),
            ..PaymentTable::default()
        };
        assert!((1..=LAST_SEQUENCE).all(|offer_id| has_record(&table.records, offer_id)));
        let bytes = borsh::to_vec(&table).unwrap();
        assert!(bytes.len() - table.count_entry_bytes() < 100);
        assert!(bytes.len() < 900 << 10, "{}", bytes.len());
        assert_eq!(borsh::from_slice::<PaymentTable>(&bytes).unwrap(), table);
    }

    #[test]
    fn failures_replace_only_older_failures_and_fit_beside_full_records() {
        let mut records = build_full_records();
        let offer_ids = LAST_SEQUENCE + 1..=LAST_SEQUENCE + 1 + MAX_FAILED_PART_COUNT as u64;
        for record in offer_ids.clone().map(build_record) {
            records.insert_failure(record.circuit.offer_id, record.payment_hash, record.circuit);
        }
        records.remove_excess_records();
        let is_failed =
            |offer_id| records.is_part_failed(build_record(offer_id).payment_hash, 1, offer_id);
        assert!(
            (1..=LAST_SEQUENCE)
                .all(|offer_id| has_record(&records, offer_id) && !is_failed(offer_id))
        );
        assert!(!is_failed(*offer_ids.start()));
        assert!(
            offer_ids
                .skip(1)
                .all(|offer_id| is_failed(offer_id) && !has_record(&records, offer_id))
        );
        let byte_count = borsh::to_vec(&records).unwrap().len();
        assert!(byte_count < 900 << 10, "{byte_count}");
    }

    #[test]
    fn every_paid_part_keeps_its_record_or_its_hash() {
        let mut records = build_full_records();
        // An empty set of records must not drop the evicted ones from the encoding.
        for record in (1..=LAST_SEQUENCE).map(build_record) {
            records.remove_record(record.payment_hash, record.circuit);
        }
        let table = PaymentTable {
            records,
            ..PaymentTable::default()
        };
        let table: PaymentTable = borsh::from_slice(&borsh::to_vec(&table).unwrap()).unwrap();
        let filter = &table.records.get_evicted().unwrap().filter;
        assert!(filter.may_contain(&build_record(0).payment_hash));
        assert!(!filter.may_contain(&build_record(1).payment_hash));
    }
}
