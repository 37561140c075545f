//! Payments to the node. The preimages stay on the node, and each invoice is paid once.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, compute_payment_hash};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Evidence, SlotState, Source};
use parking_lot::Mutex;

use crate::append_log::{AppendLog, FileLog, append_records, read_records};
use crate::channel::{Input, Outcome};
use crate::control::Invoice;
use crate::node::Node;

/// Each record is a preimage and an amount in msat.
const INVOICE_FILE: &str = "invoices-v1";
const INVOICE_RECORD_SIZE: u64 = 40;
/// Each record is a [`Receipt`].
const RECEIPT_FILE: &str = "receipts-v1";
const RECEIPT_RECORD_SIZE: u64 = 46;
/// How long the parts of a payment wait for the rest.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_COUNT: usize = 64;
const FAILURE: Outcome = Outcome::Released(Evidence::Certified);

/// The invoices of the node.
pub struct Invoices {
    invoice_log: Arc<dyn AppendLog>,
    receipt_log: Arc<dyn AppendLog>,
    entries: Mutex<BTreeMap<[u8; 32], Entry>>,
}

struct Entry {
    preimage: [u8; 32],
    amount_msat: u64,
    status: Status,
}

#[derive(Debug, PartialEq)]
enum Status {
    /// The HTLCs that wait for the total, with their amounts.
    Open(Vec<(Source, u64)>),
    /// The receipts are being written.
    Settling,
    /// The only HTLCs that get the preimage.
    Paid(Vec<Source>),
}

/// One of the HTLCs that paid an invoice. All are written together, before any is fulfilled.
#[derive(BorshSerialize, BorshDeserialize)]
struct Receipt {
    payment_hash: [u8; 32],
    source: Source,
    part_index: u8,
    part_count: u8,
}

impl Invoices {
    /// Loads the invoices in `data_directory`.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        Self::load(
            FileLog::open(data_directory, INVOICE_FILE, INVOICE_RECORD_SIZE)?,
            FileLog::open(data_directory, RECEIPT_FILE, RECEIPT_RECORD_SIZE)?,
        )
    }

    /// Loads the invoices from `invoice_log`, and the HTLCs that paid them from `receipt_log`.
    pub fn load(
        invoice_log: Arc<dyn AppendLog>,
        receipt_log: Arc<dyn AppendLog>,
    ) -> io::Result<Self> {
        let mut entries: BTreeMap<_, _> = (read_records(&*invoice_log)?.into_iter())
            .map(|(preimage, amount_msat)| build_entry(preimage, amount_msat))
            .collect();
        let mut sources = Vec::new();
        for receipt in read_records::<Receipt>(&*receipt_log)? {
            // No preimage was released for a set of receipts that a crash cut short.
            sources.truncate(receipt.part_index.into());
            sources.push(receipt.source);
            if sources.len() == usize::from(receipt.part_count)
                && let Some(entry) = entries.get_mut(&receipt.payment_hash)
            {
                entry.status = Status::Paid(sources.clone());
            }
        }
        Ok(Self {
            invoice_log,
            receipt_log,
            entries: Mutex::new(entries),
        })
    }

    /// Returns the invoice for `preimage` once that is durable.
    pub async fn create_invoice(
        &self,
        preimage: [u8; 32],
        amount_msat: u64,
    ) -> io::Result<Invoice> {
        append_records(&*self.invoice_log, &[(preimage, amount_msat)]).await?;
        let (payment_hash, entry) = build_entry(preimage, amount_msat);
        self.entries.lock().insert(payment_hash, entry);
        Ok(Invoice {
            payment_hash,
            amount_msat,
        })
    }

    /// Records that `sources` pay the invoice, and returns its preimage. After an error the invoice
    /// is open again.
    async fn record_payment(
        &self,
        payment_hash: [u8; 32],
        sources: &[Source],
    ) -> io::Result<[u8; 32]> {
        let build_receipt = |(part_index, &source)| Receipt {
            payment_hash,
            source,
            part_index,
            part_count: sources.len() as u8,
        };
        let receipts: Vec<_> = (0..).zip(sources).map(build_receipt).collect();
        let result = append_records(&*self.receipt_log, &receipts).await;
        let mut entries = self.entries.lock();
        let entry = entries
            .get_mut(&payment_hash)
            .ok_or(io::ErrorKind::NotFound)?;
        entry.status = match result {
            Ok(()) => Status::Paid(sources.to_vec()),
            Err(_) => Status::Open(Vec::new()),
        };
        result.map(|()| entry.preimage)
    }
}

fn build_entry(preimage: [u8; 32], amount_msat: u64) -> ([u8; 32], Entry) {
    (
        compute_payment_hash(&preimage),
        Entry {
            preimage,
            amount_msat,
            status: Status::Open(Vec::new()),
        },
    )
}

/// Fulfills the irrevocable incoming `htlc` of the channel with `state` once its invoice has the
/// whole amount, or fails it.
pub(crate) fn receive_part(node: &Arc<Node>, state: &SlotState, htlc: &Htlc) {
    let source = Source {
        slot: state.slot,
        htlc_id: htlc.id,
    };
    let mut entries = node.invoices.entries.lock();
    let Some(entry) = entries.get_mut(&htlc.payment_hash) else {
        return send_outcome(node, source, FAILURE);
    };
    let parts = match &mut entry.status {
        Status::Paid(sources) if sources.contains(&source) => {
            return send_outcome(node, source, Outcome::Fulfilled(entry.preimage));
        }
        Status::Open(parts) if parts.len() < MAX_PART_COUNT && is_claimable(node, state, htlc) => {
            parts
        }
        _ => return send_outcome(node, source, FAILURE),
    };
    parts.push((source, htlc.amount_msat));
    let (node, payment_hash) = (node.clone(), htlc.payment_hash);
    if parts
        .iter()
        .map(|(_, amount_msat)| amount_msat)
        .sum::<u64>()
        >= entry.amount_msat
    {
        let sources = parts.iter().map(|&(source, _)| source).collect();
        entry.status = Status::Settling;
        tokio::spawn(settle_invoice(node, payment_hash, sources));
    } else {
        tokio::spawn(fail_part_after_timeout(node, payment_hash, source));
    }
}

/// Tells whether the time and the fee reserve suffice to claim `htlc` on the ledger.
fn is_claimable(node: &Node, state: &SlotState, htlc: &Htlc) -> bool {
    let margin_blocks = node.client.get_settings().limits.min_expiry_gap_blocks / 2 + 2;
    let has_margin = (node.follower.get_height())
        .is_some_and(|height| htlc.cltv_expiry.saturating_sub(height) > margin_blocks);
    has_margin
        && (node.client.request_allowance(state, htlc))
            .inspect_err(|error| tracing::warn!(htlc.id, state.slot, "refusing a payment: {error}"))
            .is_ok()
}

async fn settle_invoice(node: Arc<Node>, payment_hash: [u8; 32], sources: Vec<Source>) {
    let outcome = match node.invoices.record_payment(payment_hash, &sources).await {
        Ok(preimage) => Outcome::Fulfilled(preimage),
        Err(error) => {
            tracing::error!("refusing a payment whose receipt cannot be stored: {error}");
            FAILURE
        }
    };
    for source in sources {
        send_outcome(&node, source, outcome);
    }
}

async fn fail_part_after_timeout(node: Arc<Node>, payment_hash: [u8; 32], source: Source) {
    tokio::time::sleep(PART_TIMEOUT).await;
    if let Some(entry) = node.invoices.entries.lock().get_mut(&payment_hash)
        && let Status::Open(parts) = &mut entry.status
        && parts.extract_if(.., |(part, _)| *part == source).count() > 0
    {
        send_outcome(&node, source, FAILURE);
    }
}

fn send_outcome(node: &Node, source: Source, outcome: Outcome) {
    if let Outcome::Fulfilled(preimage) = outcome {
        node.keep_preimage(source, preimage);
    }
    if let Some(incoming) = node.registry.find_by_slot(source.slot) {
        incoming.send_input(Input::Outcome {
            htlc_id: source.htlc_id,
            outcome,
        });
    }
}

#[cfg(test)]
mod tests {
    use std::fs::OpenOptions;

    use super::*;
    use crate::stored_formats::{AMOUNT_MSAT, copy_files, read_expected_values};

    fn truncate_file(path: &Path, removed_byte_count: u64) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(path)?;
        file.set_len(file.metadata()?.len() - removed_byte_count)
    }

    #[test]
    fn stored_formats_have_the_preimage_and_amount_of_an_invoice() {
        let hash_text = &read_expected_values()["invoice_hash"];
        let payment_hash: [u8; 32] = hex::serde::deserialize(hash_text).unwrap();
        let invoices = Invoices::open(copy_files("node/data").path()).unwrap();
        assert_eq!(
            invoices.entries.lock()[&payment_hash].amount_msat,
            AMOUNT_MSAT
        );
    }

    #[tokio::test]
    async fn invoices_survive_a_restart_with_a_torn_record() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let open = || Invoices::open(directory.path());
        let first = open()?.create_invoice([1; 32], 5).await?;
        open()?.create_invoice([2; 32], 7).await?;
        truncate_file(&directory.path().join(INVOICE_FILE), 7)?;
        let second = open()?.create_invoice([3; 32], 6).await?;
        let entries = open()?.entries.into_inner();
        assert_eq!(entries.len(), 2);
        assert_eq!(
            [first, second].map(|invoice| entries[&invoice.payment_hash].amount_msat),
            [5, 6]
        );
        Ok(())
    }

    #[tokio::test]
    async fn invoice_is_paid_only_by_a_complete_set_of_receipts() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let open = || Invoices::open(directory.path());
        let payment_hash = open()?.create_invoice([1; 32], 5).await?.payment_hash;
        let sources = [0, 1, 2, 3].map(|htlc_id| Source { slot: 1, htlc_id });
        open()?.record_payment(payment_hash, &sources[..2]).await?;
        truncate_file(&directory.path().join(RECEIPT_FILE), 1)?;
        let is_status = |status| open().unwrap().entries.lock()[&payment_hash].status == status;
        assert!(is_status(Status::Open(Vec::new())));
        open()?.record_payment(payment_hash, &sources[2..]).await?;
        assert!(is_status(Status::Paid(sources[2..].to_vec())));
        Ok(())
    }
}
