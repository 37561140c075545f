//! Keeps the voters' records of the node's own payments, which replace a history that is lost, old
//! or on another host.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_client::{ClientError, StepRequest};
use lnquorum_protocol::{
    Evidence, Operation, PAYMENT_SLOT, PaymentCircuit, PaymentRecord, PaymentRecords,
};

use crate::channel::{Offer, Outcome};
use crate::node::Node;
use crate::payment_history::build_record;

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Keeps a step below `MAX_STEP_BYTES`.
const MAX_STEP_RECORD_COUNT: usize = 2048;

pub(crate) fn get_records(node: &Node) -> PaymentRecords {
    let state = node.client.get_state(PAYMENT_SLOT);
    (state.map(|state| state.payments.records.clone())).unwrap_or_default()
}

/// Certifies how `offer` ended; the history must already have a fulfillment. A failure is stored only
/// once it is certified, and is [`Outcome::Forgotten`] if the voters refuse it: their ledgers can show
/// a claim that the node's has missed.
pub(crate) async fn certify_outcome(node: &Node, offer: &Offer, reported: Outcome) -> Outcome {
    let (history, payment_hash, circuit) =
        (&node.payment_history, offer.payment_hash, offer.circuit);
    let certified = get_records(node).find_record(payment_hash, circuit);
    if let Some(preimage) = history.find_preimage(payment_hash, &circuit) {
        let record = build_record(offer, Some(preimage));
        if certified != Some(record) {
            certify_records(node, &[record]).await;
        }
        return Outcome::Fulfilled(preimage);
    }
    let state = node.client.get_state(PAYMENT_SLOT);
    let mut entries = (state.iter()).filter_map(|state| state.payments.find_entry(&payment_hash));
    let needs_unroute = matches!(reported, Outcome::Released(Evidence::Certified))
        && entries.any(|entry| entry.parts.contains(&circuit));
    let is_failed = history.is_part_failed(payment_hash, &circuit)
        || get_records(node).is_part_failed(payment_hash, circuit.slot, circuit.offer_id);
    // No other host knew such a part, so none has kept the channel's evidence that it was never offered.
    let is_unrecorded = history.is_part_unrecorded(payment_hash, &circuit);
    let mut outcome = match reported {
        Outcome::Forgotten if is_failed || is_unrecorded => Outcome::Released(Evidence::Certified),
        _ => reported,
    };
    if matches!(outcome, Outcome::Released(_))
        && (!is_failed || needs_unroute || certified.is_some())
    {
        let mut operations = vec![Operation::ReleasePaymentRecord {
            payment_hash,
            circuit,
            is_failed: true,
        }];
        operations.extend(needs_unroute.then_some(Operation::UnroutePayment {
            payment_hash,
            circuit,
        }));
        // The voters match a claim by its hash, so that of another part on the channel blocks the
        // failure. That part's preimage keeps the hash from being paid again.
        let is_claim_explained = || {
            (is_failed || matches!(reported, Outcome::Released(Evidence::Ledger { .. })))
                && (history.list_records(payment_hash).iter())
                    .any(|other| other.circuit.slot == circuit.slot && other.preimage.is_some())
        };
        if let Err(error) = submit_with_retries(node, operations).await
            && !is_claim_explained()
        {
            tracing::warn!(circuit.slot, %error, "the voters refuse the failure of a payment's part");
            outcome = Outcome::Forgotten;
        }
    }
    // A rotation can void a certificate that only this process has, and the channel forgets its
    // evidence of the failure once the caller drops the offer id.
    while matches!(outcome, Outcome::Released(_))
        && (node.client.store_state_on_quorum(PAYMENT_SLOT).await)
            .is_err_and(|error| error.is_retryable())
    {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    history.record_outcome(offer, outcome).await;
    outcome
}

/// Certifies the paid parts that only the history has, such as those of format 4.
pub(crate) async fn certify_history(node: &Node) {
    let missing = list_uncertified_records(node);
    certify_records(node, &missing).await;
    let missing_count = count_uncertified_records(node);
    (node.payments.is_history_certified).store(missing_count == 0, Ordering::SeqCst);
    if !missing.is_empty() {
        tracing::info!(missing_count, "uploaded the old payments to the voters");
    }
}

/// Counts the paid parts that another host would pay again, until [`certify_history`] has none left.
pub(crate) fn count_uncertified_records(node: &Node) -> usize {
    match node.payments.is_history_certified.load(Ordering::SeqCst) {
        true => 0,
        false => list_uncertified_records(node).len(),
    }
}

fn list_uncertified_records(node: &Node) -> Vec<PaymentRecord> {
    let records = get_records(node);
    let mut missing = node.payment_history.list_paid_records();
    missing.retain(|paid| !may_have_record(&records, paid.payment_hash, paid.circuit));
    missing.sort_by_key(|paid| paid.circuit.cltv_expiry);
    missing
}

/// Tells whether the voters have a record of the part on `circuit` that has not failed, or may have evicted one.
pub(crate) fn may_have_record(
    records: &PaymentRecords,
    payment_hash: [u8; 32],
    circuit: PaymentCircuit,
) -> bool {
    records.find_record(payment_hash, circuit).is_some()
        || (records.get_evicted()).is_some_and(|evicted| evicted.filter.may_contain(&payment_hash))
}

async fn certify_records(node: &Node, records: &[PaymentRecord]) {
    for chunk in records.chunks(MAX_STEP_RECORD_COUNT) {
        let operations = vec![Operation::AddPaymentRecords(chunk.to_vec())];
        if let Err(error) = submit_with_retries(node, operations).await {
            tracing::warn!(%error, "the voters refuse the record of a payment's part");
        }
    }
}

async fn submit_with_retries(node: &Node, operations: Vec<Operation>) -> Result<(), ClientError> {
    loop {
        let guard = node.payments.table_lock.lock().await;
        match submit_table_step(node, operations.clone()).await {
            Err(error) if error.is_retryable() => drop(guard),
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

pub(crate) async fn submit_table_step(
    node: &Node,
    operations: Vec<Operation>,
) -> Result<(), ClientError> {
    node.client.reserve_payment_slot().await?;
    let step = node
        .client
        .submit(StepRequest {
            slot: PAYMENT_SLOT,
            operations,
            step_metadata: Vec::new(),
            peer_nonce: None,
        })
        .await?;
    node.payment_history.record_own_step(&step.state).await;
    Ok(())
}
