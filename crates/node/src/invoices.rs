//! Payments to the node. The preimages stay on the node, and each invoice is paid once.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Evidence, HtlcPreimage, SlotState, Source};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::channel::{Input, Outcome};
use crate::control::Invoice;
use crate::failure_reason::{MPP_TIMEOUT, TEMPORARY_NODE_FAILURE, build_incorrect_payment_reason};
use crate::node::Node;
use crate::payment_store::{PaymentStore, Record};

/// How long the parts of a payment wait for the rest.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PART_COUNT: usize = 64;
/// BOLT 4: the recipient fails a payment of more than this multiple of the invoice's amount.
const MAX_OVERPAYMENT_FACTOR: u64 = 2;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The invoices of the node.
pub struct Invoices {
    store: Arc<PaymentStore>,
    entries: Mutex<BTreeMap<[u8; 32], Entry>>,
}

struct Entry {
    preimage: [u8; 32],
    /// 0 accepts any amount.
    amount_msat: u64,
    status: Status,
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

impl Invoices {
    /// Loads the invoices, and the HTLCs that paid them, from `store`.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        let invoices = Self {
            store,
            entries: Mutex::default(),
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
                Record::Receipt { .. } | Record::Part(_) | Record::FeePolicy { .. } => {}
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

/// Fulfills the irrevocable incoming `htlc` of the channel with `state` once its invoice has the
/// whole amount, or fails it.
pub(crate) fn receive_part(node: &Arc<Node>, state: &SlotState, htlc: &Htlc) {
    let source = Source {
        slot: state.slot,
        htlc_id: htlc.id,
    };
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
    let (sources, is_restored) = match &mut entry.status {
        Status::Paid(sources) if sources.contains(&source) => {
            return send_outcome(node, source, Outcome::Fulfilled(entry.preimage));
        }
        Status::Settling(receipt) if receipt.contains(&source) => return,
        Status::Restored(receipt) if receipt.contains(&source) => (receipt.clone(), true),
        Status::Paid(_) | Status::Settling(_) | Status::Restored(_) => return reject_part(),
        Status::Open(parts) => {
            for (part, _) in parts.extract_if(.., |(part, _)| !is_claimable(node, *part)) {
                fail_part(node, part, &MPP_TIMEOUT);
            }
            let amounts_msat = parts.iter().map(|&(_, amount_msat)| amount_msat);
            let total_msat = amounts_msat.fold(htlc.amount_msat, u64::saturating_add);
            let max_total_msat = entry.amount_msat.saturating_mul(MAX_OVERPAYMENT_FACTOR);
            if parts.len() >= MAX_PART_COUNT
                || (entry.amount_msat > 0 && total_msat > max_total_msat)
            {
                return reject_part();
            }
            if !is_claimable(node, source) {
                return fail_part(node, source, &TEMPORARY_NODE_FAILURE);
            }
            parts.push((source, htlc.amount_msat));
            if total_msat < entry.amount_msat {
                tokio::spawn(expire_part(node.clone(), htlc.payment_hash, source));
                return;
            }
            (parts.iter().map(|&(part, _)| part).collect(), false)
        }
    };
    entry.status = Status::Settling(sources.clone());
    tokio::spawn(settle_invoice(
        node.clone(),
        entry.preimage,
        sources,
        is_restored,
    ));
}

/// Tells whether the HTLC `source` is on an open channel, and the time and the fee reserve suffice
/// to claim it on the ledger.
fn is_claimable(node: &Node, source: Source) -> bool {
    (node.registry.find_by_slot(source.slot)).is_some_and(|incoming| !incoming.is_closing())
        && (node.client.accept_payment_part(source))
            .inspect_err(|error| tracing::warn!(?source, "refusing a payment: {error}"))
            .is_ok()
}

/// Fulfills all of `sources` once their receipt is durable. If one was lost during that write, or
/// while the node was down, it fails all and reopens the invoice. An error stops the node.
async fn settle_invoice(
    node: Arc<Node>,
    preimage: [u8; 32],
    sources: Vec<Source>,
    is_restored: bool,
) -> io::Result<()> {
    let (invoices, payment_hash) = (&node.invoices, compute_payment_hash(&preimage));
    if !is_restored {
        invoices
            .write_receipt(payment_hash, sources.clone())
            .await?;
    }
    while node.follower.get_height().is_none() && !has_removed_part(&node, &sources) {
        sleep(RETRY_DELAY).await;
    }
    if sources.iter().all(|&source| is_claimable(&node, source))
        || (is_restored && is_preimage_released(&node, &sources, preimage).await)
    {
        if sources.iter().any(|source| source.slot != sources[0].slot) {
            let records = (sources.iter()).map(|&source| record_preimage(&node, source, preimage));
            futures::future::join_all(records).await;
        }
        invoices.set_status(&payment_hash, Status::Paid(sources.clone()));
        for source in sources {
            node.keep_preimage(source, preimage);
            send_outcome(&node, source, Outcome::Fulfilled(preimage));
        }
    } else {
        invoices.write_receipt(payment_hash, Vec::new()).await?;
        invoices.set_status(&payment_hash, Status::Open(Vec::new()));
        for source in sources {
            fail_part(&node, source, &MPP_TIMEOUT);
        }
    }
    Ok(())
}

/// Stores `preimage` for `source` on the voters, unless that HTLC has ended. The payer can then
/// learn it on another channel, even if this process is lost before it settles `source`.
async fn record_preimage(node: &Node, source: Source, preimage: [u8; 32]) {
    let htlc_id = Some(source.htlc_id);
    let preimages = [HtlcPreimage { htlc_id, preimage }];
    while (node.client.record_preimages(source.slot, &preimages).await)
        .is_err_and(|error| error.is_retryable())
    {
        sleep(RETRY_DELAY).await;
    }
}

/// Tells whether an earlier process may have given `preimage` to the voters for one of `sources`.
async fn is_preimage_released(node: &Node, sources: &[Source], preimage: [u8; 32]) -> bool {
    while !has_removed_part(node, sources) {
        // Until a slot is rebuilt, its pending step may fulfill a part.
        let is_rebuilt = node.unrebuilt_slot_count.load(Ordering::SeqCst) == 0;
        let reads = (sources.iter()).map(|source| node.client.read_preimages(source.slot));
        match futures::future::try_join_all(reads).await {
            Ok(lists) if lists.iter().flatten().any(|item| item.preimage == preimage) => break,
            Ok(_) if is_rebuilt => return has_removed_part(node, sources),
            _ => sleep(RETRY_DELAY).await,
        }
    }
    true
}

fn has_removed_part(node: &Node, sources: &[Source]) -> bool {
    sources.iter().any(|source| {
        let state = node.client.get_state(source.slot);
        let channel = state.as_ref().and_then(|state| state.channel.as_ref());
        let live = channel.and_then(|channel| channel.find_htlc(Side::Remote, source.htlc_id));
        live.is_none_or(|live| live.removal.is_some())
    })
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
        if has_timed_out || !is_claimable(&node, source) {
            parts.remove(index);
            return fail_part(&node, source, &MPP_TIMEOUT);
        }
    }
}

fn fail_part(node: &Node, source: Source, reason: &[u8]) {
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
