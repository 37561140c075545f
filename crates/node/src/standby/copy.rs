//! The copy of the active node's store, for a standby that cannot catch up from its own.

use std::collections::BTreeSet;
use std::io;

use lnquorum_storage::Table;

use crate::accounting::HISTORY_TABLES;
use crate::accounting::journal::Row;
use crate::data_log::outbox::list_unpublished_invoices;
use crate::data_log::replay::{ENTRY_INDEX_TABLE, list_open_invoices};
use crate::payment_store::{PaymentStore, Record, TABLE};

const PAGE_ROW_COUNT: usize = 16_384;

/// Reads the records and the history page by page. Its methods block on the disk.
pub(super) struct StoreScan {
    /// The tables that are not finished, with the current one last.
    tables: Vec<Table>,
    first_key: Vec<u8>,
    /// These reach the standby through the data log. Until then, no other host may be able to pay them.
    unpublished_invoices: BTreeSet<[u8; 32]>,
}

impl StoreScan {
    pub fn start(store: &PaymentStore) -> io::Result<Self> {
        Ok(Self {
            tables: [&HISTORY_TABLES[..], &[TABLE, ENTRY_INDEX_TABLE]].concat(),
            first_key: Vec::new(),
            unpublished_invoices: list_unpublished_invoices(store)?,
        })
    }

    /// Returns the next rows, and the scan unless it has ended.
    pub fn read_rows(mut self, store: &PaymentStore) -> io::Result<(Vec<Row>, Option<Self>)> {
        let mut rows = Vec::new();
        while rows.len() < PAGE_ROW_COUNT {
            let Some(&table) = self.tables.last() else {
                return Ok((rows, None));
            };
            let mut page = store.read_range(table, &self.first_key, PAGE_ROW_COUNT + 1)?;
            self.first_key = Vec::new();
            match (page.len() > PAGE_ROW_COUNT)
                .then(|| page.pop_last())
                .flatten()
            {
                Some((next_key, _)) => self.first_key = next_key,
                None => drop(self.tables.pop()),
            }
            for (key, value) in page {
                let is_withheld = table == TABLE
                    && (borsh::from_slice::<Record>(&value)?.get_invoice_hash())
                        .is_some_and(|hash| self.unpublished_invoices.contains(&hash));
                rows.extend((!is_withheld).then_some((table.0, key, Some(value))));
            }
        }
        Ok((rows, Some(self)))
    }
}

/// Adds the records that only `old` has to `copy` and to its outbox. With `has_missed_entries`, a published
/// invoice is left out unless it is closed, because a missed entry may have paid it. It blocks on the disk.
pub(super) fn keep_own_records(
    old: &PaymentStore,
    copy: &PaymentStore,
    has_missed_entries: bool,
) -> io::Result<()> {
    let (open, unpublished) = (list_open_invoices(old)?, list_unpublished_invoices(old)?);
    let mut kept = Vec::new();
    for record in old.read_records()? {
        let is_doubtful = (record.get_invoice_hash()).is_some_and(|hash| {
            has_missed_entries && open.contains_key(&hash) && !unpublished.contains(&hash)
        });
        let is_kept = match (copy.read_record(&record.encode_key())?, &record) {
            // These describe what `old` has.
            (_, Record::Coverage(_) | Record::CoveredSequence(_)) => false,
            (None, _) => !is_doubtful,
            (Some(copied), Record::Part(_) | Record::CloseRequest(_)) => record.supersedes(&copied),
            (Some(_), _) => false,
        };
        kept.extend(is_kept.then_some(record));
    }
    // No host may have an invoice without its inbound payment record or its cancellation.
    kept.sort_by_key(|record| record.get_invoice_hash().is_some());
    copy.commit_blocking(copy.build_record_writes(kept)?)
}
