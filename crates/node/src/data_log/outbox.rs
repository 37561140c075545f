//! The records that a host has stored before the log has them, in the order of their writes.
//!
//! These are payments' outcomes and close requests, which must not wait for a step, and the records of
//! formats 1 to 5.

use std::collections::BTreeSet;
use std::io;

use super::replay::Position;
use crate::payment_store::{OUTBOX_TABLE, PaymentStore, Record, Write};

/// The rows that one read takes from the disk.
const MAX_ROW_COUNT: usize = 2048;

/// The oldest rows of the outbox.
#[derive(Default)]
pub(crate) struct OutboxPage {
    /// Without those that the store has replaced since.
    pub records: Vec<Record>,
    pub deletions: Vec<Write>,
}

/// Returns the position of `store`. One that has never had the log starts at 0, with all its records in
/// the outbox. It blocks on the disk.
pub(crate) fn join_log(store: &PaymentStore) -> io::Result<Position> {
    store.load_outbox_number()?;
    if let Some(position) = Position::read(store)? {
        return Ok(position);
    }
    let mut records = store.read_records()?;
    records.retain(Record::is_published);
    // No host may have an invoice without its inbound payment record or its cancellation.
    records.sort_by_key(|record| record.get_invoice_hash().is_some());
    let mut writes = store.build_outbox_writes(&records)?;
    writes.push(Position::default().encode_write()?);
    store.commit_blocking(writes)?;
    Ok(Position::default())
}

/// Returns the oldest rows, which have at most `max_bytes` unless there is only one. It blocks on the disk.
pub(super) fn read_outbox(store: &PaymentStore, max_bytes: usize) -> io::Result<OutboxPage> {
    let (mut page, mut size_bytes) = (OutboxPage::default(), 0);
    for (row_key, value) in store.read_range(OUTBOX_TABLE, &[], MAX_ROW_COUNT)? {
        size_bytes += value.len();
        if size_bytes > max_bytes && !page.deletions.is_empty() {
            break;
        }
        let record: Record = borsh::from_slice(&value)?;
        if store.read_record(&record.encode_key())?.as_ref() == Some(&record) {
            page.records.push(record);
        }
        page.deletions.push((OUTBOX_TABLE, row_key, None));
    }
    Ok(page)
}

/// Returns the outcomes and close requests, which a standby hands to the active node. It blocks on the disk.
pub(crate) fn read_transferable_records(store: &PaymentStore) -> io::Result<OutboxPage> {
    let mut page = OutboxPage::default();
    for (row_key, value) in store.read_range(OUTBOX_TABLE, &[], usize::MAX)? {
        if let record @ (Record::Part(_) | Record::CloseRequest(_)) = borsh::from_slice(&value)? {
            page.records.push(record);
            page.deletions.push((OUTBOX_TABLE, row_key, None));
        }
    }
    Ok(page)
}

/// Returns the hashes of the invoices that no other host can have paid. It blocks on the disk.
pub(crate) fn list_unpublished_invoices(store: &PaymentStore) -> io::Result<BTreeSet<[u8; 32]>> {
    let mut hashes = BTreeSet::new();
    for value in store.read_range(OUTBOX_TABLE, &[], usize::MAX)?.values() {
        hashes.extend(borsh::from_slice::<Record>(value)?.get_invoice_hash());
    }
    Ok(hashes)
}
