//! Payments to the node. The preimages stay on the node, in one append-only file.

use std::collections::HashMap;
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::{Htlc, compute_payment_hash};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Evidence, Source};
use parking_lot::Mutex;

use crate::channel::{Input, Outcome};
use crate::control::Invoice;
use crate::node::Node;

/// Each record is a preimage and a little-endian amount in msat.
const INVOICE_FILE: &str = "invoices-v1";
const RECORD_SIZE: usize = 40;
/// How long the parts of a payment wait for the rest.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_COUNT: usize = 64;

/// The invoices of the node.
pub struct Invoices {
    file: Mutex<File>,
    entries: Mutex<HashMap<[u8; 32], Entry>>,
}

struct Entry {
    preimage: [u8; 32],
    amount_msat: u64,
    /// The HTLCs that wait for the total, with their amounts.
    parts: Vec<(Source, u64)>,
}

impl Invoices {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let mut file = OpenOptions::new()
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(data_directory.join(INVOICE_FILE))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let records = bytes.chunks_exact(RECORD_SIZE);
        // A torn record was never returned to the operator.
        file.set_len((bytes.len() - records.remainder().len()) as u64)?;
        let entries = records.map(|record| {
            borsh::from_slice(record)
                .map(|(preimage, amount_msat)| build_entry(preimage, amount_msat))
        });
        Ok(Self {
            entries: Mutex::new(entries.collect::<io::Result<_>>()?),
            file: Mutex::new(file),
        })
    }

    /// Returns an invoice once its preimage is on disk. It blocks.
    pub fn create_invoice(&self, amount_msat: u64) -> io::Result<Invoice> {
        let preimage: [u8; 32] = rand::random();
        let mut file = self.file.lock();
        let size = file.metadata()?.len();
        let result = file
            .write_all(&borsh::to_vec(&(preimage, amount_msat))?)
            .and_then(|()| file.sync_data());
        result.or_else(|error| file.set_len(size).and(Err(error)))?;
        let (payment_hash, entry) = build_entry(preimage, amount_msat);
        self.entries.lock().insert(payment_hash, entry);
        Ok(Invoice {
            payment_hash,
            amount_msat,
        })
    }
}

fn build_entry(preimage: [u8; 32], amount_msat: u64) -> ([u8; 32], Entry) {
    (
        compute_payment_hash(&preimage),
        Entry {
            preimage,
            amount_msat,
            parts: Vec::new(),
        },
    )
}

/// Fulfills the irrevocable HTLC `source` once its invoice has the whole amount, or fails it.
pub(crate) fn receive_part(node: &Arc<Node>, source: Source, htlc: &Htlc) {
    // The resolver needs this margin to claim the HTLC on the ledger.
    let margin_blocks = node.client.get_settings().limits.min_expiry_gap_blocks / 2 + 2;
    let has_margin = node
        .follower
        .get_height()
        .is_some_and(|height| htlc.cltv_expiry.saturating_sub(height) > margin_blocks);
    let mut entries = node.invoices.entries.lock();
    let Some(entry) = entries
        .get_mut(&htlc.payment_hash)
        .filter(|entry| has_margin && entry.parts.len() < MAX_PART_COUNT)
    else {
        return send_outcome(node, source, Outcome::Released(Evidence::Certified));
    };
    entry.parts.push((source, htlc.amount_msat));
    if entry
        .parts
        .iter()
        .map(|(_, amount_msat)| amount_msat)
        .sum::<u64>()
        >= entry.amount_msat
    {
        for (source, _) in entry.parts.drain(..) {
            node.onchain.add_preimage(source.slot, entry.preimage);
            send_outcome(node, source, Outcome::Fulfilled(entry.preimage));
        }
        return;
    }
    let (node, payment_hash) = (node.clone(), htlc.payment_hash);
    tokio::spawn(async move {
        tokio::time::sleep(PART_TIMEOUT).await;
        if let Some(entry) = node.invoices.entries.lock().get_mut(&payment_hash)
            && entry
                .parts
                .extract_if(.., |(part, _)| *part == source)
                .count()
                > 0
        {
            send_outcome(&node, source, Outcome::Released(Evidence::Certified));
        }
    });
}

fn send_outcome(node: &Node, source: Source, outcome: Outcome) {
    if let Some(incoming) = node.registry.find_by_slot(source.slot) {
        incoming.send_input(Input::Outcome {
            htlc_id: source.htlc_id,
            outcome,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored_formats::{AMOUNT_MSAT, copy_files, read_expected_values};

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

    #[test]
    fn invoices_survive_a_restart_with_a_torn_record() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let first = Invoices::open(directory.path())?.create_invoice(5)?;
        OpenOptions::new()
            .append(true)
            .open(directory.path().join(INVOICE_FILE))?
            .write_all(&[1; 7])?;
        let second = Invoices::open(directory.path())?.create_invoice(6)?;
        let entries = Invoices::open(directory.path())?.entries.into_inner();
        assert_eq!(entries.len(), 2);
        assert_eq!(
            [first, second].map(|invoice| entries[&invoice.payment_hash].amount_msat),
            [5, 6]
        );
        Ok(())
    }
}
