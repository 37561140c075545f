//! The operator's commands that create, list and cancel invoices.

use std::sync::Arc;

use lnquorum_channel::compute_payment_hash;

use super::{Entry, InvoiceOutcome, Status, has_unsettled_part};
use crate::control::{ControlError, Invoice, InvoiceStatus, InvoiceSummary};
use crate::data_log::{append_record, update_memory};
use crate::node::Node;
use crate::payment_store::Record;

/// Returns a new invoice without BOLT 11 terms, once it survives this host.
pub(crate) async fn create_invoice(node: &Node, amount_msat: u64) -> Result<Invoice, ControlError> {
    let preimage = node.client.generate_randomness();
    let record = Record::Invoice {
        preimage,
        amount_msat,
    };
    store_invoice(node, record).await?;
    Ok(Invoice {
        payment_hash: compute_payment_hash(&preimage),
        amount_msat,
    })
}

pub(super) async fn store_invoice(node: &Node, record: Record) -> Result<(), ControlError> {
    // Nobody can pay an invoice whose hash was not returned.
    (append_record(node, record).await).map_err(|error| match error {
        ControlError::Pending(_) => {
            ControlError::Unavailable("timed out storing the invoice".into())
        }
        other => other,
    })
}

/// Lists the invoices, the oldest first, or only that of `payment_hash`.
pub(crate) fn list_invoices(node: &Node, payment_hash: Option<[u8; 32]>) -> Vec<InvoiceSummary> {
    let range = payment_hash.map_or([0; 32]..=[u8::MAX; 32], |hash| hash..=hash);
    let now_s = node.client.get_time_s();
    let mut summaries = Vec::from_iter(
        (node.invoices.entries.lock().range(range))
            .filter(|(_, entry)| entry.return_channel.is_none())
            .map(|(&payment_hash, entry)| {
                let terms = entry.terms.as_deref();
                InvoiceSummary {
                    payment_hash,
                    amount_msat: entry.amount_msat,
                    status: get_status(node, &payment_hash, entry, now_s),
                    description: terms.map(|terms| terms.description.clone()),
                    created_at_s: terms.map(|terms| terms.created_at_s),
                    expires_at_s: terms.map(|terms| terms.expires_at_s),
                    invoice: terms.map(|terms| terms.text.clone()),
                }
            }),
    );
    summaries.sort_by_key(|summary| summary.created_at_s);
    summaries
}

pub(crate) fn find_invoice(
    node: &Node,
    payment_hash: [u8; 32],
) -> Result<InvoiceSummary, ControlError> {
    list_invoices(node, Some(payment_hash))
        .pop()
        .ok_or_else(|| {
            let hash_text = hex::encode(payment_hash);
            ControlError::Refused(format!("no invoice has the payment hash {hash_text}"))
        })
}

fn get_status(node: &Node, payment_hash: &[u8; 32], entry: &Entry, now_s: u64) -> InvoiceStatus {
    match (&entry.status, node.invoices.get_outcome(payment_hash)) {
        (Status::Paid(_), _) | (_, Some(InvoiceOutcome::Paid)) => InvoiceStatus::Paid,
        (Status::Settling(parts), _) if has_unsettled_part(node, parts) => InvoiceStatus::Settling,
        (Status::Settling(_), _) => InvoiceStatus::Closed,
        (Status::Open(_), Some(InvoiceOutcome::Cancelled)) => InvoiceStatus::Cancelled,
        (Status::Open(_), None) if entry.is_expired(now_s) => InvoiceStatus::Expired,
        (Status::Open(_), None) => InvoiceStatus::Open,
    }
}

/// Returns once no host accepts a payment of the unpaid invoice with `payment_hash`.
pub(crate) async fn cancel_invoice(
    node: &Arc<Node>,
    payment_hash: [u8; 32],
) -> Result<InvoiceSummary, ControlError> {
    let find_unpaid = || {
        update_memory(node);
        let hash_text = hex::encode(payment_hash);
        let summary = find_invoice(node, payment_hash)?;
        match summary.status {
            InvoiceStatus::Paid | InvoiceStatus::Settling | InvoiceStatus::Closed => Err(
                ControlError::Refused(format!("invoice {hash_text} has accepted a payment")),
            ),
            _ => Ok(summary),
        }
    };
    if find_unpaid()?.status != InvoiceStatus::Cancelled {
        let outcome = InvoiceOutcome::Cancelled;
        let record = Record::InvoiceOutcome {
            payment_hash,
            outcome,
        };
        append_record(node, record).await?;
    }
    // A payment that was complete before the record took effect is settled nevertheless.
    find_unpaid()
}
