//! Payments to the node. A preimage stays on the node until its parts add up, and each invoice is
//! paid once.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::{Htlc, compute_payment_hash};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Evidence, MAX_RECEIPT_SOURCE_COUNT, Receipt, ReceiptHeader, ReceiptStage, SlotState, Source,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::channel::{Input, Outcome};
use crate::control::Invoice;
use crate::failure_reason::{MPP_TIMEOUT, TEMPORARY_NODE_FAILURE, build_incorrect_payment_reason};
use crate::node::Node;
use crate::payment_store::{PaymentStore, Record};
use crate::receipts::{
    Claimability, build_receipt, check_part, decide_receipt, fetch_receipts, find_part,
    list_live_htlcs, list_waiting_sources, wait_for_preimage,
};

/// How long the parts of a payment wait for the rest.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
/// BOLT 4: the recipient fails a payment of more than this multiple of the invoice's amount.
const MAX_OVERPAYMENT_FACTOR: u64 = 2;

/// The invoices of the node.
pub struct Invoices {
    store: Arc<PaymentStore>,
    entries: Mutex<BTreeMap<[u8; 32], Entry>>,
    /// It is locked before `entries`.
    restoration: Mutex<Restoration>,
}

/// The progress of [`restore_receipts`].
enum Restoration {
    /// The HTLCs that have arrived meanwhile. Any of them may be a source of a receipt.
    Pending(Vec<(Source, Htlc)>),
    /// The sources of the restored receipts.
    Complete(BTreeSet<Source>),
}

struct Entry {
    preimage: [u8; 32],
    /// 0 accepts any amount.
    amount_msat: u64,
    status: Status,
    /// Whether the store has a [`Record::LegacyReceipt`].
    has_legacy_receipt: bool,
}

enum Status {
    /// The HTLCs that wait for the total, with their amounts.
    Open(Vec<(Source, u64)>),
    /// The receipt from before the start: the only HTLCs that can get the preimage.
    Restored(Vec<Source>),
    /// [`settle_invoice`] decides the outcome of these HTLCs.
    Settling(Vec<Source>),
    /// The only HTLCs that get the preimage.
    Paid(Vec<Source>),
}

/// The record that this disk has of a receipt.
#[derive(Clone, Copy, PartialEq)]
enum ReceiptRecord {
    Absent,
    Current,
    Legacy,
}

impl Invoices {
    /// Loads the invoices, and the HTLCs that paid them, from `store`.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        let invoices = Self {
            store,
            entries: Mutex::default(),
            restoration: Mutex::new(Restoration::Pending(Vec::new())),
        };
        for record in invoices.store.read_records()? {
            match record {
                Record::Invoice {
                    preimage,
                    amount_msat,
                } => {
                    invoices.insert_invoice(preimage, amount_msat);
                }
                Record::Receipt {
                    payment_hash,
                    sources,
                } if !sources.is_empty() => {
                    invoices.set_status(&payment_hash, Status::Restored(sources));
                }
                Record::LegacyReceipt {
                    payment_hash,
                    sources,
                } => {
                    if let Some(entry) = invoices.entries.lock().get_mut(&payment_hash) {
                        (entry.status, entry.has_legacy_receipt) =
                            (Status::Restored(sources), true);
                    }
                }
                Record::Receipt { .. }
                | Record::Part(_)
                | Record::FeePolicy { .. }
                | Record::Coverage(_) => {}
            }
        }
        Ok(invoices)
    }

    /// Returns the invoice for `preimage` once that is durable.
    pub async fn create_invoice(
        &self,
        preimage: [u8; 32],
        amount_msat: u64,
    ) -> io::Result<Invoice> {
        let record = Record::Invoice {
            preimage,
            amount_msat,
        };
        self.store.write_record(record).await?;
        Ok(self.insert_invoice(preimage, amount_msat))
    }

    fn insert_invoice(&self, preimage: [u8; 32], amount_msat: u64) -> Invoice {
        let payment_hash = compute_payment_hash(&preimage);
        let entry = Entry {
            preimage,
            amount_msat,
            status: Status::Open(Vec::new()),
            has_legacy_receipt: false,
        };
        self.entries.lock().insert(payment_hash, entry);
        Invoice {
            payment_hash,
            amount_msat,
        }
    }

    fn set_status(&self, payment_hash: &[u8; 32], status: Status) {
        if let Some(entry) = self.entries.lock().get_mut(payment_hash) {
            entry.status = status;
        }
    }

    async fn write_receipt(&self, payment_hash: [u8; 32], sources: Vec<Source>) -> io::Result<()> {
        let record = Record::Receipt {
            payment_hash,
            sources,
        };
        self.store.write_record(record).await
    }
}

/// Settles the receipts of earlier processes, from this disk and from the voters, and then passes on
/// the HTLCs that have waited for that.
pub(crate) async fn restore_receipts(node: Arc<Node>) {
    let fetched = fetch_receipts(&node).await;
    let (mut receipts, mut disclosed_sources) = (Vec::new(), fetched.disclosed_sources);
    for (receipt, stage) in fetched.receipts {
        receipts.push((receipt, Some(stage), ReceiptRecord::Absent));
    }
    let (mut entries, mut undecryptable) = (node.invoices.entries.lock(), Vec::new());
    for header in fetched.undecryptable {
        match entries.get(&header.payment_hash) {
            Some(&Entry { preimage, .. }) => {
                let sources = header.sources;
                let stage = Some(ReceiptStage::Accepted);
                receipts.push((Receipt { preimage, sources }, stage, ReceiptRecord::Absent));
            }
            None => undecryptable.push(header),
        }
    }
    let reported_preimages = BTreeSet::from_iter(receipts.iter().map(|item| item.0.preimage));
    for entry in entries.values_mut() {
        let Status::Restored(sources) = &entry.status else {
            continue;
        };
        let (preimage, sources) = (entry.preimage, sources.clone());
        let stored = Receipt { preimage, sources };
        if !has_unsettled_part(&node, &stored) {
            continue;
        }
        entry.status = Status::Open(Vec::new());
        // A receipt at the voters replaces this disk's, which another host may not have had.
        if reported_preimages.contains(&preimage) {
            continue;
        }
        let mut sources = disclosed_sources.remove(&preimage).unwrap_or_default();
        sources.extend(&stored.sources);
        receipts.push(match entry.has_legacy_receipt {
            true => (stored, None, ReceiptRecord::Legacy),
            false => (
                build_receipt(&node, preimage, sources),
                None,
                ReceiptRecord::Current,
            ),
        });
    }
    for (preimage, sources) in disclosed_sources {
        let receipt = build_receipt(&node, preimage, sources);
        receipts.push((receipt, None, ReceiptRecord::Absent));
    }
    for (receipt, ..) in &receipts {
        if let Some(entry) = entries.get_mut(&compute_payment_hash(&receipt.preimage))
            && matches!(entry.status, Status::Open(_))
        {
            entry.status = Status::Settling(receipt.sources.clone());
        }
    }
    drop(entries);
    let sources = (receipts.iter()).flat_map(|(receipt, ..)| list_live_sources(&node, receipt));
    let waiting = (undecryptable.iter()).flat_map(|header| list_waiting_sources(&node, header));
    let sources = BTreeSet::from_iter(sources.chain(waiting));
    let mut restoration = node.invoices.restoration.lock();
    if let Restoration::Pending(parts) = &*restoration {
        for (source, htlc) in parts.iter().filter(|(source, _)| !sources.contains(source)) {
            add_part(&node, *source, htlc);
        }
    }
    *restoration = Restoration::Complete(sources);
    for (receipt, stage, record) in receipts {
        tokio::spawn(settle_invoice(node.clone(), receipt, stage, record));
    }
    for header in undecryptable {
        tokio::spawn(settle_undecryptable_receipt(node.clone(), header));
    }
}

/// Fulfills all parts of a replaced node key's receipt if another process discloses it, or fails all.
async fn settle_undecryptable_receipt(node: Arc<Node>, header: ReceiptHeader) -> io::Result<()> {
    let Some(preimage) = wait_for_preimage(&node, &header).await else {
        for source in list_waiting_sources(&node, &header) {
            fail_part(&node, source, &MPP_TIMEOUT);
        }
        return Ok(());
    };
    let (sources, stage) = (header.sources, Some(ReceiptStage::Accepted));
    settle_invoice(
        node,
        Receipt { preimage, sources },
        stage,
        ReceiptRecord::Absent,
    )
    .await
}

/// Fulfills the irrevocable incoming `htlc` of the channel with `state` once its invoice has the
/// whole amount, or fails it.
pub(crate) fn receive_part(node: &Arc<Node>, state: &SlotState, htlc: &Htlc) {
    let source = Source {
        slot: state.slot,
        htlc_id: htlc.id,
    };
    match &mut *node.invoices.restoration.lock() {
        Restoration::Pending(parts) => parts.push((source, *htlc)),
        Restoration::Complete(restored) if restored.contains(&source) => {}
        Restoration::Complete(_) => add_part(node, source, htlc),
    }
}

fn add_part(node: &Arc<Node>, source: Source, htlc: &Htlc) {
    let reject_part = || {
        let height = node.follower.get_height().unwrap_or(0);
        fail_part(
            node,
            source,
            &build_incorrect_payment_reason(htlc.amount_msat, height),
        );
    };
    let mut entries = node.invoices.entries.lock();
    let Some(entry) = entries.get_mut(&htlc.payment_hash) else {
        return reject_part();
    };
    let sources: Vec<_> = match &mut entry.status {
        Status::Paid(sources) if sources.contains(&source) => {
            return send_outcome(node, source, Outcome::Fulfilled(entry.preimage));
        }
        Status::Settling(receipt) if receipt.contains(&source) => return,
        Status::Paid(_) | Status::Settling(_) | Status::Restored(_) => return reject_part(),
        Status::Open(parts) => {
            for (part, _) in parts.extract_if(.., |(part, _)| is_unclaimable(node, *part)) {
                fail_part(node, part, &MPP_TIMEOUT);
            }
            let amounts_msat = parts.iter().map(|&(_, amount_msat)| amount_msat);
            let total_msat = amounts_msat.fold(htlc.amount_msat, u64::saturating_add);
            let max_total_msat = entry.amount_msat.saturating_mul(MAX_OVERPAYMENT_FACTOR);
            if parts.len() >= MAX_RECEIPT_SOURCE_COUNT
                || (entry.amount_msat > 0 && total_msat > max_total_msat)
            {
                return reject_part();
            }
            if is_unclaimable(node, source) {
                return fail_part(node, source, &TEMPORARY_NODE_FAILURE);
            }
            parts.push((source, htlc.amount_msat));
            if total_msat < entry.amount_msat {
                tokio::spawn(expire_part(node.clone(), htlc.payment_hash, source));
                return;
            }
            parts.iter().map(|&(part, _)| part).collect()
        }
    };
    entry.status = Status::Settling(sources.clone());
    let preimage = entry.preimage;
    let receipt = Receipt { preimage, sources };
    tokio::spawn(settle_invoice(
        node.clone(),
        receipt,
        None,
        ReceiptRecord::Absent,
    ));
}

/// A part without evidence either way keeps waiting: [`decide_receipt`] requires that evidence.
fn is_unclaimable(node: &Node, source: Source) -> bool {
    check_part(node, source) == Claimability::Unclaimable
}

fn list_live_sources(node: &Node, receipt: &Receipt) -> Vec<Source> {
    let is_live = |source: &Source| find_part(node, *source, &receipt.preimage).is_some();
    receipt.sources.iter().copied().filter(is_live).collect()
}

fn has_unsettled_part(node: &Node, receipt: &Receipt) -> bool {
    (list_live_htlcs(node, receipt).iter()).any(|live| live.removal.is_none())
}

/// Fulfills all sources of `receipt` once it is durable, or fails all and reopens the invoice, which
/// this disk may lack. An error stops the node.
async fn settle_invoice(
    node: Arc<Node>,
    receipt: Receipt,
    stage: Option<ReceiptStage>,
    record: ReceiptRecord,
) -> io::Result<()> {
    let (preimage, sources) = (receipt.preimage, &receipt.sources);
    let (invoices, payment_hash) = (&node.invoices, compute_payment_hash(&preimage));
    let has_invoice = (invoices.entries.lock().get(&payment_hash)).is_some_and(
        |entry| matches!(&entry.status, Status::Settling(stored) if stored == sources),
    );
    if has_invoice && record == ReceiptRecord::Absent {
        invoices
            .write_receipt(payment_hash, sources.clone())
            .await?;
    }
    let is_released = decide_receipt(&node, &receipt, stage, record == ReceiptRecord::Legacy).await;
    if is_released {
        if has_invoice {
            invoices.set_status(&payment_hash, Status::Paid(sources.clone()));
        }
        for source in list_live_sources(&node, &receipt) {
            send_outcome(&node, source, Outcome::Fulfilled(preimage));
        }
    } else {
        // Without an unsettled part, the states no longer tell whether the invoice was paid.
        if has_invoice && has_unsettled_part(&node, &receipt) {
            invoices.write_receipt(payment_hash, Vec::new()).await?;
            invoices.set_status(&payment_hash, Status::Open(Vec::new()));
        }
        for source in list_live_sources(&node, &receipt) {
            fail_part(&node, source, &MPP_TIMEOUT);
        }
    }
    Ok(())
}

/// Fails the HTLC `source` if it still waits for other parts after [`PART_TIMEOUT`], or when it
/// stops being claimable.
async fn expire_part(node: Arc<Node>, payment_hash: [u8; 32], source: Source) {
    let deadline = Instant::now() + PART_TIMEOUT;
    let mut ledger_changes = node.ledger_changes.subscribe();
    loop {
        let has_timed_out = timeout_at(deadline, ledger_changes.changed())
            .await
            .is_err();
        let mut entries = node.invoices.entries.lock();
        let status = entries
            .get_mut(&payment_hash)
            .map(|entry| &mut entry.status);
        let Some(Status::Open(parts)) = status else {
            return;
        };
        let Some(index) = parts.iter().position(|&(part, _)| part == source) else {
            return;
        };
        if has_timed_out || is_unclaimable(&node, source) {
            parts.remove(index);
            return fail_part(&node, source, &MPP_TIMEOUT);
        }
    }
}

pub(crate) fn fail_part(node: &Node, source: Source, reason: &[u8]) {
    node.set_failure_reason(source, reason.into());
    send_outcome(node, source, Outcome::Released(Evidence::Certified));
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
        let directory = copy_files("node/data");
        let store = PaymentStore::open(directory.path()).unwrap();
        let invoices = Invoices::load(Arc::new(store)).unwrap();
        assert_eq!(
            invoices.entries.lock()[&payment_hash].amount_msat,
            AMOUNT_MSAT
        );
    }
}
