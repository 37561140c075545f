//! Fills a gap in the active host's data log from the store of a standby that has the trimmed records.
//!
//! A record that a later entry can replace has the index of its entry in the store. So the
//! hosts can tell whose record is the latest, even if both have missed entries.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::outbox::list_unpublished_invoices;
use super::replay::{Changes, Position, encode_entry_index, read_entry_index};
use super::{act_on_records, apply_record, get_log};
use crate::node::Node;
use crate::payment_store::{PaymentStore, Record, TABLE, Write};

/// A record of the standby's store.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OfferedRecord {
    record: Record,
    /// The index of its entry, if [`Record::is_ordered_by_log`] and the standby has read it from the log.
    entry_index: Option<u64>,
}

/// Returns the records of `store` that hold for every host, with the invoices last. It blocks on
/// the disk.
pub(crate) fn list_offered_records(store: &PaymentStore) -> io::Result<Vec<OfferedRecord>> {
    let unpublished = list_unpublished_invoices(store)?;
    let mut records = store.read_records()?;
    records.retain(|record| match record {
        Record::Coverage(_) | Record::CoveredSequence(_) => false,
        _ => {
            record.is_published()
                && (record.get_invoice_hash()).is_none_or(|hash| !unpublished.contains(&hash))
        }
    });
    records.sort_by_key(|record| record.get_invoice_hash().is_some());
    let add_index = |record: Record| {
        let entry_index = read_entry_index(store, &record.encode_key())?;
        Ok(OfferedRecord {
            record,
            entry_index,
        })
    };
    records.into_iter().map(add_index).collect()
}

/// Stores and applies those of `offered` that this host has missed. They are from a store at `position`.
pub(crate) async fn adopt_missed_records(
    node: &Arc<Node>,
    offered: Vec<OfferedRecord>,
    position: Position,
) -> io::Result<()> {
    let (keeper, cipher) = (&node.data_log, node.client.derive_data_cipher());
    let _guard = keeper.store.exclude_own_writes().await;
    // Then this host has every entry that can have closed an invoice which is open at `position`.
    let has_later_entries = position.is_within(&get_log(&node.client, &cipher));
    let commit = move |store: &PaymentStore| {
        let (records, writes) = select_missed_records(store, offered, has_later_entries)?;
        if !writes.is_empty() {
            store.commit_blocking(writes)?;
        }
        Ok(records)
    };
    let mut records = keeper.store.run_blocking(commit).await?;
    {
        // The memory can be ahead of the store.
        let _applied = keeper.applied.lock();
        let (log, stored) = (get_log(&node.client, &cipher), *keeper.stored.borrow());
        let unstored_keys: BTreeSet<_> = (Changes::from_log(&log, &cipher, stored).into_iter())
            .flat_map(|changes| changes.entry_indexes.into_keys())
            .collect();
        records.retain(|record| {
            !unstored_keys.contains(&record.encode_key()) && apply_record(node, record)
        });
    }
    act_on_records(node, records);
    Ok(())
}

/// Returns the records of `offered` that are later than those of `store`, and their writes. Invoices need
/// `has_later_entries`. It blocks on the disk.
fn select_missed_records(
    store: &PaymentStore,
    offered: Vec<OfferedRecord>,
    has_later_entries: bool,
) -> io::Result<(Vec<Record>, Vec<Write>)> {
    let (mut records, mut writes) = (Vec::new(), Vec::new());
    for OfferedRecord {
        record,
        entry_index,
    } in offered
    {
        let (key, value) = record.encode()?;
        let is_missed = match store.read_record(&key)? {
            None => has_later_entries || record.get_invoice_hash().is_none(),
            // A host stores some inbound payment records before the log has them, and those have no index of their own.
            Some(stored)
                if record.get_paid_hash().is_some() && stored.get_paid_hash().is_none() =>
            {
                entry_index.is_none() || entry_index >= read_entry_index(store, &key)?
            }
            Some(_) if record.is_ordered_by_log() => entry_index > read_entry_index(store, &key)?,
            Some(stored) => record.supersedes(&stored),
        };
        if is_missed {
            writes.extend(entry_index.map(|index| encode_entry_index(key.clone(), index)));
            writes.push((TABLE, key, Some(value)));
            records.push(record);
        }
    }
    Ok((records, writes))
}

#[cfg(test)]
mod tests {
    use lnquorum_crypto::IdentityKey;
    use lnquorum_protocol::{DataLog, DataLogUpdate, IncomingHtlcId};

    use super::super::outbox::join_log;
    use super::super::replay::{Entry, list_open_invoices};
    use super::*;

    /// Appends `records`, trims all earlier entries, and replays the log in `store` only.
    fn append_records(log: &mut DataLog, store: &PaymentStore, records: Vec<Record>) {
        let cipher = IdentityKey::from_seed(&[1; 32]).derive_data_cipher();
        let plaintext = borsh::to_vec(&Entry::Appended(records)).unwrap();
        let update = DataLogUpdate {
            key_id: cipher.get_key_id(),
            first_index: log.get_next_index(),
            appended: vec![cipher.encrypt(&plaintext, &mut rand::rng())],
        };
        log.apply_update(&update).unwrap();
        let changes = Changes::from_log(log, &cipher, join_log(store).unwrap()).unwrap();
        (store.commit_blocking(changes.list_writes(store).unwrap())).unwrap();
    }

    fn create_log() -> DataLog {
        let cipher = IdentityKey::from_seed(&[1; 32]).derive_data_cipher();
        DataLog::new(cipher.get_key_id())
    }

    fn repair_store(store: &PaymentStore, other: &PaymentStore, log: &DataLog) {
        let has_later_entries = join_log(other).unwrap().is_within(log);
        let offered = list_offered_records(other).unwrap();
        let (_, writes) = select_missed_records(store, offered, has_later_entries).unwrap();
        store.commit_blocking(writes).unwrap();
    }

    fn build_address(peer_byte: u8, address: &str) -> Record {
        Record::PeerAddresses {
            peer_id: [peer_byte; 33],
            addresses: vec![address.into()],
        }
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
    fn latest_record_wins_although_both_hosts_have_gaps() {
        let (mut log, first, second) = (create_log(), Default::default(), Default::default());
        let records = vec![build_address(1, "old"), build_address(2, "old")];
        append_records(&mut log, &first, records);
        let records = vec![build_address(1, "new"), build_address(2, "old too")];
        append_records(&mut log, &second, records);
        append_records(&mut log, &second, vec![build_address(3, "new")]);
        append_records(&mut log, &first, vec![build_address(2, "new")]);
        repair_store(&first, &second, &log);
        let expected = [1, 2, 3].map(|peer_byte| build_address(peer_byte, "new"));
        assert!(first.read_records().unwrap() == expected);
    }

    #[test]
    fn invoice_is_open_again_only_if_no_missed_entry_can_have_paid_it() {
        let (mut log, first, second) = (create_log(), Default::default(), Default::default());
        let records = [1, 2, 3].map(build_invoice);
        append_records(&mut log, &first, records.to_vec());
        append_records(&mut log, &first, vec![build_inbound_payment(1)]);
        append_records(&mut log, &second, vec![build_inbound_payment(2)]);
        repair_store(&second, &first, &log);
        let open = Vec::from_iter(list_open_invoices(&second).unwrap().into_keys());
        assert_eq!(open, [records[2].get_invoice_hash().unwrap()]);

        let third = PaymentStore::default();
        append_records(&mut log, &third, Vec::new());
        repair_store(&third, &first, &log);
        assert!(list_open_invoices(&third).unwrap().is_empty());
    }
}
