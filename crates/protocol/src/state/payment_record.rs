//! The parts of the node's own payments that are paid, or may be. Every node process reads them, so
//! that none pays a hash that another has paid. They authorize nothing.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MerkleSet, Route, SetEntry};

/// The most records. A further one replaces the oldest.
pub const MAX_PAYMENT_RECORD_COUNT: usize = 8_192;

/// A part that is not known to have failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    /// The payment.
    pub payment_hash: [u8; 32],
    /// The part.
    pub route: Route,
    /// Whether an approval backs it.
    pub is_approved: bool,
    /// `None` unless the part is known to be fulfilled.
    pub preimage: Option<[u8; 32]>,
}

/// The [`PaymentRecord`]s of [`crate::PAYMENT_SLOT`]. Without any it is `None`, so that a channel's
/// state allocates nothing for them.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecords(pub(crate) Option<MerkleSet<SequencedRecord>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequencedRecord {
    /// The sequence number of the step that wrote the record.
    sequence: u64,
    record: PaymentRecord,
}

impl SetEntry for SequencedRecord {
    fn get_key(&self) -> u32 {
        compute_key(&self.record.payment_hash)
    }

    fn get_amount_msat(&self) -> u64 {
        self.record.route.amount_msat
    }

    fn get_expiry(&self) -> u64 {
        u64::MAX
    }
}

fn compute_key(payment_hash: &[u8; 32]) -> u32 {
    u32::from(payment_hash[0]) << 8
}

impl PaymentRecords {
    /// Returns the number of records.
    pub fn count_records(&self) -> usize {
        self.0.as_ref().map_or(0, MerkleSet::count_entries)
    }

    /// Lists all records.
    pub fn iter(&self) -> impl Iterator<Item = PaymentRecord> {
        (self.0.iter().flat_map(MerkleSet::iter)).map(|entry| entry.record)
    }

    /// Lists the records of `payment_hash`.
    pub fn list_records(&self, payment_hash: [u8; 32]) -> impl Iterator<Item = PaymentRecord> {
        (self.0.iter())
            .flat_map(move |set| set.get_leaf(compute_key(&payment_hash)))
            .map(|entry| entry.record)
            .filter(move |record| record.payment_hash == payment_hash)
    }

    /// Returns the record of the part of `payment_hash` on `route`.
    pub fn find_record(&self, payment_hash: [u8; 32], route: Route) -> Option<PaymentRecord> {
        (self.list_records(payment_hash)).find(|record| record.route == route)
    }

    /// Adds `record` in step `sequence`, or replaces the record of the same part.
    pub(crate) fn insert_record(&mut self, sequence: u64, record: PaymentRecord) {
        self.remove_record(record.payment_hash, record.route);
        (self.0.get_or_insert_default()).insert(SequencedRecord { sequence, record });
    }

    pub(crate) fn remove_record(&mut self, payment_hash: [u8; 32], route: Route) {
        let Some(set) = &mut self.0 else { return };
        let mut entries = set.get_leaf(compute_key(&payment_hash)).iter().copied();
        let found = entries
            .find(|entry| (entry.record.payment_hash, entry.record.route) == (payment_hash, route));
        if let Some(entry) = found {
            set.remove(&entry);
            self.0.take_if(|set| set.count_entries() == 0);
        }
    }

    /// Removes the oldest records above [`MAX_PAYMENT_RECORD_COUNT`].
    pub(crate) fn remove_excess_records(&mut self) {
        if let Some(set) = &mut self.0
            && set.count_entries() > MAX_PAYMENT_RECORD_COUNT
        {
            let mut entries = Vec::from_iter(set.iter().copied());
            let excess_count = entries.len() - MAX_PAYMENT_RECORD_COUNT;
            for entry in entries.select_nth_unstable(excess_count).0 {
                set.remove(entry);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_crypto::hash_tagged;

    use super::*;
    use crate::PaymentTable;

    const LAST_SEQUENCE: u64 = MAX_PAYMENT_RECORD_COUNT as u64;

    fn build_record(ticket: u64) -> PaymentRecord {
        PaymentRecord {
            payment_hash: hash_tagged("test", &ticket),
            route: Route {
                slot: 1,
                ticket,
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

    fn has_record(records: &PaymentRecords, ticket: u64) -> bool {
        let record = build_record(ticket);
        records.find_record(record.payment_hash, record.route) == Some(record)
    }

    #[test]
    fn newest_records_are_kept_and_fit_beside_a_full_allowance_table() {
        let table = PaymentTable {
            records: build_full_records(),
            ..PaymentTable::default()
        };
        assert!((1..=LAST_SEQUENCE).all(|ticket| has_record(&table.records, ticket)));
        let bytes = borsh::to_vec(&table).unwrap();
        assert!(bytes.len() - table.count_entry_bytes() < 100);
        assert!(bytes.len() < 900 << 10, "{}", bytes.len());
        assert_eq!(borsh::from_slice::<PaymentTable>(&bytes).unwrap(), table);
    }

    #[test]
    #[should_panic(expected = "the oldest paid part has no record")]
    fn every_paid_part_keeps_its_record() {
        let records = build_full_records();
        assert!(
            has_record(&records, 0),
            "the oldest paid part has no record"
        );
    }
}
