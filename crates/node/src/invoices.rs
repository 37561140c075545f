//! Payments to the node. A preimage stays on the node until its parts add up, and each invoice is
//! paid once.

pub(crate) mod bolt11;
pub(crate) mod commands;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::{Failure, FinalPayload, PaymentData};
use lnquorum_channel::{Htlc, compute_payment_hash};
use lnquorum_client::{ClientError, PaymentHost, PaymentVerdict};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    DataLogUpdate, Evidence, InboundPayment, IncomingHtlcId, MAX_INBOUND_PAYMENT_PART_COUNT,
    PartStatus, Slot, SlotState,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::channel::Outcome;
use crate::data_log::replay::Entry as LogEntry;
use crate::data_log::{append_record, check_capacity, update_memory};
use crate::failure_reason::{FailureReason, MPP_TIMEOUT, TEMPORARY_NODE_FAILURE};
use crate::node::Node;
use crate::payment_store::Record;

/// How long a complete payment waits for evidence that its parts are claimable.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long the parts of a payment wait for the rest.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
/// BOLT 4: the recipient fails a payment of more than this multiple of the invoice's amount.
const MAX_OVERPAYMENT_FACTOR: u64 = 2;

/// The invoices of the node.
#[derive(Default)]
pub(crate) struct Invoices {
    entries: Mutex<BTreeMap<[u8; 32], Entry>>,
    /// The inbound payment records that an outbox has published ahead of their invoices.
    early_inbound_payments: Mutex<BTreeMap<[u8; 32], Record>>,
    /// The waiting parts of invoices that another process has closed.
    displaced_parts: Mutex<Vec<IncomingHtlcId>>,
    /// An outcome can precede its invoice. It is locked after `entries`.
    outcomes: Mutex<BTreeMap<[u8; 32], InvoiceOutcome>>,
}

/// What a BOLT 11 invoice has in addition to its preimage and amount.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct InvoiceTerms {
    payment_secret: [u8; 32],
    created_at_s: u64,
    expires_at_s: u64,
    description: String,
    /// The signed invoice.
    text: String,
}

/// How an invoice has ended. A payment that was accepted before a cancellation overrides it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum InvoiceOutcome {
    Cancelled,
    /// Only BOLT 11 invoices get this record. A [`Record::InboundPayment`] precedes the decision.
    Paid,
}

struct Entry {
    preimage: [u8; 32],
    /// 0 accepts any amount.
    amount_msat: u64,
    terms: Option<Arc<InvoiceTerms>>,
    /// What each part's onion must have. A bare hash has none.
    payment_secret: Option<[u8; 32]>,
    /// The `total_msat` in the onions of the waiting parts.
    promised_msat: u64,
    status: Status,
    /// Only for a part of a rebalance, whose entry is only in memory.
    return_channel: Option<ReturnChannel>,
    /// Whether the store has a [`Record::LegacyInboundPayment`].
    has_legacy_inbound_payment: bool,
    /// Whether a record closes the invoice. The step that adds an inbound payment record appends one.
    is_recorded: bool,
}

/// Where a part of a rebalance must arrive. BOLT 4 lets the last peer choose any of its channels with us.
struct ReturnChannel {
    slot: Slot,
    /// Whether the part has arrived on another channel, and was failed.
    is_bypassed: bool,
}

enum Status {
    /// The HTLCs that wait for the total, with their amounts.
    Open(Vec<(IncomingHtlcId, u64)>),
    /// [`settle_invoice`] decides the outcome of these HTLCs, or an earlier process has.
    Settling(Vec<IncomingHtlcId>),
    /// The only HTLCs that get the preimage.
    Paid(Vec<IncomingHtlcId>),
}

impl Entry {
    /// Tells whether a part with `data` may join the waiting ones, as BOLT 4 requires.
    fn accepts_payment_data(&self, data: Option<PaymentData>) -> bool {
        let is_first = matches!(&self.status, Status::Open(waiting) if waiting.is_empty());
        self.payment_secret.is_none_or(|secret| {
            data.is_some_and(|data| {
                // The comparison of two hashes takes constant time.
                blake3::Hash::from(data.payment_secret) == secret
                    && data.total_msat >= self.amount_msat
                    && (is_first || data.total_msat == self.promised_msat)
            })
        })
    }

    fn is_expired(&self, now_s: u64) -> bool {
        (self.terms.as_ref()).is_some_and(|terms| terms.expires_at_s <= now_s)
    }
}

impl Invoices {
    /// Applies a record of the store or the data log. Returns whether it has closed an invoice for HTLCs that
    /// this process has not decided on.
    pub fn apply_record(&self, record: &Record) -> bool {
        let (payment_hash, incoming_htlc_ids) = match record {
            Record::Invoice {
                preimage,
                amount_msat,
            } => return self.insert_entry(*preimage, *amount_msat, None),
            Record::Bolt11Invoice {
                preimage,
                amount_msat,
                terms,
            } => return self.insert_entry(*preimage, *amount_msat, Some(terms.clone())),
            Record::InvoiceOutcome {
                payment_hash,
                outcome,
            } => {
                self.insert_outcome(*payment_hash, *outcome);
                return false;
            }
            Record::InboundPayment {
                payment_hash,
                incoming_htlc_ids,
            }
            | Record::LegacyInboundPayment {
                payment_hash,
                incoming_htlc_ids,
            } => (payment_hash, incoming_htlc_ids),
            _ => return false,
        };
        let mut entries = self.entries.lock();
        let Some(entry) = entries.get_mut(payment_hash) else {
            self.early_inbound_payments
                .lock()
                .insert(*payment_hash, record.clone());
            return false;
        };
        let was_recorded = std::mem::replace(&mut entry.is_recorded, !incoming_htlc_ids.is_empty());
        if incoming_htlc_ids.is_empty() {
            if was_recorded {
                entry.status = Status::Open(Vec::new());
            }
            return false;
        }
        match &entry.status {
            Status::Paid(_) => return false,
            Status::Settling(known)
                if BTreeSet::from_iter(known) == BTreeSet::from_iter(incoming_htlc_ids) =>
            {
                return false;
            }
            Status::Settling(_) => {}
            Status::Open(waiting) => {
                let waiting = waiting
                    .iter()
                    .map(|&(incoming_htlc_id, _)| incoming_htlc_id);
                (self.displaced_parts.lock()).extend(
                    waiting
                        .filter(|incoming_htlc_id| !incoming_htlc_ids.contains(incoming_htlc_id)),
                );
            }
        }
        entry.status = Status::Settling(incoming_htlc_ids.clone());
        entry.has_legacy_inbound_payment = matches!(record, Record::LegacyInboundPayment { .. });
        true
    }

    /// Returns the result of [`Self::apply_record`].
    fn insert_entry(
        &self,
        preimage: [u8; 32],
        amount_msat: u64,
        terms: Option<Arc<InvoiceTerms>>,
    ) -> bool {
        let payment_hash = compute_payment_hash(&preimage);
        self.entries.lock().entry(payment_hash).or_insert(Entry {
            preimage,
            amount_msat,
            payment_secret: terms.as_ref().map(|terms| terms.payment_secret),
            promised_msat: 0,
            terms,
            status: Status::Open(Vec::new()),
            return_channel: None,
            has_legacy_inbound_payment: false,
            is_recorded: false,
        });
        let inbound_payment = self.early_inbound_payments.lock().remove(&payment_hash);
        inbound_payment.is_some_and(|inbound_payment| self.apply_record(&inbound_payment))
    }

    /// Accepts one payment with `data` on `slot`, until [`Self::remove_return`] or the end of this process.
    pub fn insert_return(&self, preimage: [u8; 32], data: PaymentData, slot: Slot) {
        let entry = Entry {
            preimage,
            amount_msat: data.total_msat,
            terms: None,
            payment_secret: Some(data.payment_secret),
            promised_msat: 0,
            status: Status::Open(Vec::new()),
            return_channel: Some(ReturnChannel {
                slot,
                is_bypassed: false,
            }),
            has_legacy_inbound_payment: false,
            is_recorded: false,
        };
        (self.entries.lock()).insert(compute_payment_hash(&preimage), entry);
    }

    /// Returns whether the payment has arrived on another slot than that of [`Self::insert_return`].
    pub fn remove_return(&self, payment_hash: &[u8; 32]) -> bool {
        let entry = self.entries.lock().remove(payment_hash);
        (entry.and_then(|entry| entry.return_channel)).is_some_and(|channel| channel.is_bypassed)
    }

    fn insert_outcome(&self, payment_hash: [u8; 32], outcome: InvoiceOutcome) {
        let mut entries = self.entries.lock();
        (self.outcomes.lock().entry(payment_hash))
            .and_modify(|known| *known = outcome.max(*known))
            .or_insert(outcome);
        if let Some(Status::Open(waiting)) =
            (entries.get_mut(&payment_hash)).map(|entry| &mut entry.status)
        {
            (self.displaced_parts.lock()).extend(
                waiting
                    .drain(..)
                    .map(|(incoming_htlc_id, _)| incoming_htlc_id),
            );
        }
    }

    fn get_outcome(&self, payment_hash: &[u8; 32]) -> Option<InvoiceOutcome> {
        self.outcomes.lock().get(payment_hash).copied()
    }

    /// Drops the unpaid invoices other than `kept`, and returns their number.
    pub fn cancel_open_invoices(&self, kept: &BTreeSet<[u8; 32]>) -> usize {
        let mut entries = self.entries.lock();
        let is_cancelled = |hash: &_, entry: &mut Entry| !entry.is_recorded && !kept.contains(hash);
        let cancelled = entries.extract_if(.., is_cancelled).inspect(|(_, entry)| {
            if let Status::Open(waiting) = &entry.status {
                (self.displaced_parts.lock()).extend(
                    waiting
                        .iter()
                        .map(|&(incoming_htlc_id, _)| incoming_htlc_id),
                );
            }
        });
        cancelled.count()
    }

    pub fn contains_hash(&self, payment_hash: &[u8; 32]) -> bool {
        self.entries.lock().contains_key(payment_hash)
    }

    fn is_recorded(&self, payment_hash: &[u8; 32]) -> bool {
        (self.entries.lock().get(payment_hash)).is_some_and(|entry| entry.is_recorded)
    }

    fn set_status(&self, payment_hash: &[u8; 32], status: Status) {
        if let Some(entry) = self.entries.lock().get_mut(payment_hash) {
            entry.status = status;
        }
    }

    /// Tells whether the invoice with `payment_hash` awaits the outcome of `incoming_htlc_ids`.
    fn is_settling(&self, payment_hash: &[u8; 32], incoming_htlc_ids: &[IncomingHtlcId]) -> bool {
        (self.entries.lock().get(payment_hash)).is_some_and(
            |entry| matches!(&entry.status, Status::Settling(stored) if stored == incoming_htlc_ids),
        )
    }
}

/// Lets the [`lnquorum_client::PaymentReceiver`] act on the node's channels and invoices.
struct InvoiceHost<'a>(&'a Arc<Node>);

impl PaymentHost for InvoiceHost<'_> {
    async fn refresh_ledger(&self) -> Option<u32> {
        self.0.onchain.refresh_ledger().await
    }

    fn claim_part(&self, part: IncomingHtlcId, preimage: [u8; 32]) {
        self.0.onchain.claim_part(part, preimage);
    }

    async fn fulfill_parts(&self, parts: &[IncomingHtlcId], preimage: [u8; 32]) {
        let (node, payment_hash) = (self.0, compute_payment_hash(&preimage));
        update_memory(node);
        let is_common = |incoming_htlc_ids: &[IncomingHtlcId]| {
            incoming_htlc_ids
                .iter()
                .any(|incoming_htlc_id| parts.contains(incoming_htlc_id))
        };
        let previous = (node.invoices.entries.lock().get_mut(&payment_hash)).and_then(|entry| {
            match &entry.status {
                Status::Paid(_) => None,
                Status::Settling(incoming_htlc_ids)
                    if entry.is_recorded && is_common(incoming_htlc_ids) =>
                {
                    None
                }
                // A gateway or an earlier format has decided this payment, so the data log has no record of it.
                _ => Some(std::mem::replace(
                    &mut entry.status,
                    Status::Paid(parts.to_vec()),
                )),
            }
        });
        if let Some(previous) = previous {
            let incoming_htlc_ids = parts.to_vec();
            let record = Record::InboundPayment {
                payment_hash,
                incoming_htlc_ids,
            };
            // The error stops the node.
            if node.data_log.store.write_record(record).await.is_err() {
                std::future::pending().await
            }
            if let Status::Open(waiting) = previous {
                for (incoming_htlc_id, _) in waiting
                    .iter()
                    .filter(|(incoming_htlc_id, _)| !parts.contains(incoming_htlc_id))
                {
                    fail_part(node, *incoming_htlc_id, &MPP_TIMEOUT);
                }
            }
        }
        for &part in parts {
            node.send_outcome(part, Outcome::Fulfilled(preimage));
        }
    }

    fn build_log_update(&self, inbound_payments: &[Arc<InboundPayment>]) -> Option<DataLogUpdate> {
        let records = inbound_payments
            .iter()
            .map(|inbound_payment| Record::InboundPayment {
                payment_hash: inbound_payment.payment_hash,
                incoming_htlc_ids: inbound_payment.parts.clone(),
            });
        let entry = LogEntry::Appended(records.collect());
        Some(self.0.data_log.build_update(&self.0.client, &[entry]))
    }

    fn is_closing(&self, slot: Slot) -> bool {
        (self.0.registry.find_by_slot(slot)).is_none_or(|incoming| incoming.is_closing())
    }
}

/// Continues the payments that this disk or the voters have from earlier processes, and settles new ones.
pub(crate) async fn receive_payments(node: Arc<Node>) {
    let weak_node = Arc::downgrade(&node);
    node.client.set_part_filter(move |htlc| {
        weak_node.upgrade().is_some_and(|node| {
            (node.invoices.entries.lock().get(&htlc.payment_hash))
                .is_some_and(|entry| matches!(entry.status, Status::Open(_)))
        })
    });
    (node.invoices.entries.lock().values()).for_each(|entry| spawn_settlement(&node, entry));
    node.receiver.run(&InvoiceHost(&node)).await;
}

/// Continues the payment of an invoice that an earlier process's pending step has closed.
pub(crate) fn resume_settlement(node: &Arc<Node>, payment_hash: &[u8; 32]) {
    if let Some(entry) = node.invoices.entries.lock().get(payment_hash) {
        spawn_settlement(node, entry);
    }
}

/// Fails the parts that waited for an invoice which the data log has closed or cancelled.
pub(crate) fn fail_displaced_parts(node: &Arc<Node>) {
    let parts = std::mem::take(&mut *node.invoices.displaced_parts.lock());
    (parts.into_iter()).for_each(|part| fail_part(node, part, &MPP_TIMEOUT));
}

fn spawn_settlement(node: &Arc<Node>, entry: &Entry) {
    if let Status::Settling(incoming_htlc_ids) = &entry.status
        && has_unsettled_part(node, incoming_htlc_ids)
    {
        let (preimage, incoming_htlc_ids) = (entry.preimage, incoming_htlc_ids.clone());
        tokio::spawn(settle_invoice(
            node.clone(),
            preimage,
            incoming_htlc_ids,
            entry.has_legacy_inbound_payment,
        ));
    }
}

/// Fulfills the irrevocable incoming `htlc` of the channel with `state` once its invoice has the
/// whole amount, or fails it. `payload` is `None` if the onion was lost with a disk, or precedes format 6.
pub(crate) fn receive_part(
    node: &Arc<Node>,
    state: &SlotState,
    htlc: &Htlc,
    payload: Option<&FinalPayload>,
) {
    let incoming_htlc_id = IncomingHtlcId {
        slot: state.slot,
        htlc_id: htlc.id,
    };
    let height = get_height(node);
    let reject_part = || {
        fail_part(
            node,
            incoming_htlc_id,
            &Failure::for_incorrect_payment(htlc.amount_msat, height),
        );
    };
    let mut entries = node.invoices.entries.lock();
    let Some(entry) = entries.get_mut(&htlc.payment_hash) else {
        return reject_part();
    };
    if let Some(channel) =
        (entry.return_channel.as_mut()).filter(|channel| channel.slot != state.slot)
    {
        channel.is_bypassed = true;
        return fail_part(node, incoming_htlc_id, &TEMPORARY_NODE_FAILURE);
    }
    let has_ended = entry.is_expired(node.client.get_time_s())
        || node.invoices.get_outcome(&htlc.payment_hash).is_some();
    let is_accepted = entry.accepts_payment_data(payload.and_then(|payload| payload.payment_data));
    let incoming_htlc_ids: Vec<_> = match &mut entry.status {
        Status::Paid(incoming_htlc_ids) if incoming_htlc_ids.contains(&incoming_htlc_id) => {
            return node.send_outcome(incoming_htlc_id, Outcome::Fulfilled(entry.preimage));
        }
        Status::Settling(inbound_payment) if inbound_payment.contains(&incoming_htlc_id) => return,
        Status::Paid(_) | Status::Settling(_) => return reject_part(),
        Status::Open(_) if has_ended => return reject_part(),
        // The payer can send the part again.
        Status::Open(_) if !is_accepted && payload.is_none() => {
            return fail_part(node, incoming_htlc_id, &TEMPORARY_NODE_FAILURE);
        }
        Status::Open(_) if !is_accepted => return reject_part(),
        Status::Open(parts) => {
            for (part, _) in parts.extract_if(.., |(part, _)| is_unclaimable(node, *part)) {
                fail_part(node, part, &MPP_TIMEOUT);
            }
            let amounts_msat = parts.iter().map(|&(_, amount_msat)| amount_msat);
            let part_msat = payload.map_or(htlc.amount_msat, |payload| payload.amount_msat);
            let total_msat = amounts_msat.fold(part_msat, u64::saturating_add);
            let promised_msat = (payload.and_then(|payload| payload.payment_data))
                .map_or(0, |data| data.total_msat);
            let max_total_msat = entry.amount_msat.saturating_mul(MAX_OVERPAYMENT_FACTOR);
            if parts.len() >= MAX_INBOUND_PAYMENT_PART_COUNT
                || (entry.amount_msat > 0 && total_msat.max(promised_msat) > max_total_msat)
            {
                return reject_part();
            }
            if is_near_expiry(node, htlc, height)
                || check_capacity(node).is_err()
                || is_unclaimable(node, incoming_htlc_id)
            {
                return refuse_part(node, incoming_htlc_id, &TEMPORARY_NODE_FAILURE);
            }
            parts.push((incoming_htlc_id, part_msat));
            entry.promised_msat = promised_msat;
            if total_msat < entry.amount_msat.max(promised_msat) {
                tokio::spawn(expire_part(
                    node.clone(),
                    htlc.payment_hash,
                    incoming_htlc_id,
                ));
                return;
            }
            parts.iter().map(|&(part, _)| part).collect()
        }
    };
    entry.status = Status::Settling(incoming_htlc_ids.clone());
    tokio::spawn(settle_invoice(
        node.clone(),
        entry.preimage,
        incoming_htlc_ids,
        false,
    ));
}

/// Tells whether the HTLC `incoming_htlc_id` is on a closed channel, or the time or the fee reserve do not suffice to
/// claim it. A part without evidence either way keeps waiting: the decision requires that evidence.
fn is_unclaimable(node: &Arc<Node>, incoming_htlc_id: IncomingHtlcId) -> bool {
    InvoiceHost(node).is_closing(incoming_htlc_id.slot)
        || node
            .client
            .accept_payment_part(incoming_htlc_id)
            .is_err_and(|error| {
                if !error.is_retryable() {
                    tracing::warn!(?incoming_htlc_id, "refusing a payment: {error}");
                }
                !error.is_retryable()
            })
}

fn has_unsettled_part(node: &Node, incoming_htlc_ids: &[IncomingHtlcId]) -> bool {
    (incoming_htlc_ids.iter()).any(|&incoming_htlc_id| {
        node.client
            .find_part(incoming_htlc_id)
            .is_some_and(|live| live.removal.is_none())
    })
}

/// Settles the invoice of `preimage` with `incoming_htlc_ids`, or fails them and reopens the invoice.
/// With `is_legacy`, a finished incoming HTLC counts as fulfilled although the voters lack the preimage.
async fn settle_invoice(
    node: Arc<Node>,
    preimage: [u8; 32],
    incoming_htlc_ids: Vec<IncomingHtlcId>,
    is_legacy: bool,
) {
    let (invoices, payment_hash) = (&node.invoices, compute_payment_hash(&preimage));
    let is_settled = decide_payment(&node, preimage, &incoming_htlc_ids, is_legacy).await;
    update_memory(&node);
    if invoices.is_settling(&payment_hash, &incoming_htlc_ids) {
        if is_settled {
            invoices.set_status(&payment_hash, Status::Paid(incoming_htlc_ids.clone()));
            record_paid_outcome(&node, payment_hash).await;
        // Without an unsettled part, the states no longer tell whether the invoice was paid.
        } else if has_unsettled_part(&node, &incoming_htlc_ids)
            && find_listed_parts(&node, &payment_hash).is_none()
        {
            reopen_invoice(&node, payment_hash).await;
        }
    }
    if !is_settled {
        let reason = match incoming_htlc_ids.len() {
            1 => TEMPORARY_NODE_FAILURE,
            _ => MPP_TIMEOUT,
        };
        (incoming_htlc_ids.iter())
            .for_each(|&incoming_htlc_id| refuse_part(&node, incoming_htlc_id, &reason));
    }
}

/// Lets later processes list a BOLT 11 invoice as paid.
async fn record_paid_outcome(node: &Node, payment_hash: [u8; 32]) {
    let has_terms = |entry: &Entry| entry.terms.is_some();
    if (node.invoices.entries.lock().get(&payment_hash)).is_some_and(has_terms) {
        let outcome = InvoiceOutcome::Paid;
        let record = Record::InvoiceOutcome {
            payment_hash,
            outcome,
        };
        // The error stops the node.
        node.data_log.store.write_record(record).await.ok();
    }
}

/// An invoice with a record stays closed if the data log cannot take another.
async fn reopen_invoice(node: &Node, payment_hash: [u8; 32]) {
    let incoming_htlc_ids = Vec::new();
    if !node.invoices.is_recorded(&payment_hash) {
        node.invoices
            .set_status(&payment_hash, Status::Open(Vec::new()));
    } else if let Err(error) = append_record(
        node,
        Record::InboundPayment {
            payment_hash,
            incoming_htlc_ids,
        },
    )
    .await
    {
        tracing::warn!("cannot reopen an invoice: {error}");
    }
}

/// Returns whether `incoming_htlc_ids` are settled. Never returns in a fenced process, whose successor decides.
async fn decide_payment(
    node: &Arc<Node>,
    preimage: [u8; 32],
    incoming_htlc_ids: &[IncomingHtlcId],
    is_legacy: bool,
) -> bool {
    let (receiver, host) = (&node.receiver, &InvoiceHost(node));
    let (payment_hash, deadline) = (
        compute_payment_hash(&preimage),
        Instant::now() + EVIDENCE_TIMEOUT,
    );
    timeout_at(deadline, receiver.wait_until_restored())
        .await
        .ok();
    loop {
        // Another host may have decided on other parts for this invoice.
        let is_restored = receiver.is_restored();
        update_memory(node);
        if !node.invoices.is_settling(&payment_hash, incoming_htlc_ids)
            || find_listed_parts(node, &payment_hash).is_some_and(|parts| {
                !incoming_htlc_ids
                    .iter()
                    .all(|incoming_htlc_id| parts.contains(incoming_htlc_id))
            })
        {
            return false;
        }
        let result = if is_legacy
            && incoming_htlc_ids
                .iter()
                .any(|&incoming_htlc_id| node.client.find_part(incoming_htlc_id).is_none())
        {
            (receiver
                .use_preimage(preimage, incoming_htlc_ids, host)
                .await)
                .map(|()| PaymentVerdict::Settled)
        } else if is_restored || node.invoices.is_recorded(&payment_hash) {
            receiver
                .settle_payment(preimage, incoming_htlc_ids, host)
                .await
        } else {
            Err(ClientError::Unavailable(
                "the decisions of earlier processes are unknown".into(),
            ))
        };
        match result {
            Ok(PaymentVerdict::Settled) => return true,
            Err(error) if error.is_retryable() => {
                tracing::debug!(%error, "cannot decide a payment; retrying")
            }
            Ok(PaymentVerdict::Refused(error)) | Err(error) => {
                tracing::warn!(?incoming_htlc_ids, "refusing a payment: {error}");
                return false;
            }
        }
        if Instant::now() >= deadline && receiver.fail_parts(incoming_htlc_ids).is_ok() {
            return false;
        }
        sleep(RETRY_DELAY).await;
        if node.client.is_fenced() {
            std::future::pending::<()>().await;
        }
    }
}

/// Returns the parts of the certified inbound payment record with `payment_hash`.
fn find_listed_parts(node: &Node, payment_hash: &[u8; 32]) -> Option<Vec<IncomingHtlcId>> {
    let inbound_payments = node.client.get_inbound_payments();
    let inbound_payment = inbound_payments
        .iter()
        .find(|inbound_payment| inbound_payment.payment_hash == *payment_hash)?;
    Some(inbound_payment.parts.clone())
}

/// Fails the HTLC `incoming_htlc_id` if it still waits for other parts after [`PART_TIMEOUT`], or when it
/// stops being claimable.
async fn expire_part(node: Arc<Node>, payment_hash: [u8; 32], incoming_htlc_id: IncomingHtlcId) {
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
        let Some(index) = parts.iter().position(|&(part, _)| part == incoming_htlc_id) else {
            return;
        };
        if has_timed_out || is_unclaimable(&node, incoming_htlc_id) {
            parts.remove(index);
            return fail_part(&node, incoming_htlc_id, &MPP_TIMEOUT);
        }
    }
}

fn get_height(node: &Node) -> u32 {
    node.raise_to_voter_height(node.chain_tracker.get_height().unwrap_or(0))
}

fn is_near_expiry(node: &Node, htlc: &Htlc, height: u32) -> bool {
    htlc.cltv_expiry.saturating_sub(height) < node.client.get_min_part_expiry_blocks()
}

/// Fails the HTLC `incoming_htlc_id` with `reason`, unless its expiry is too near, for which BOLT 4 requires
/// `incorrect_or_unknown_payment_details`.
fn refuse_part(node: &Arc<Node>, incoming_htlc_id: IncomingHtlcId, reason: &Failure) {
    let height = get_height(node);
    let reason = match node.client.find_part(incoming_htlc_id) {
        Some(live) if is_near_expiry(node, &live.htlc, height) => {
            &Failure::for_incorrect_payment(live.htlc.amount_msat, height)
        }
        _ => reason,
    };
    fail_part(node, incoming_htlc_id, reason);
}

/// Fails the HTLC `incoming_htlc_id` once it has no hold, unless it is paid by then.
fn fail_part(node: &Arc<Node>, incoming_htlc_id: IncomingHtlcId, reason: &Failure) {
    let reason = FailureReason::Plain(reason.clone());
    let send_failure = move |node: &Node| {
        node.set_failure_reason(incoming_htlc_id, reason);
        node.send_outcome(incoming_htlc_id, Outcome::Released(Evidence::Certified));
    };
    if node.receiver.fail_parts(&[incoming_htlc_id]).is_ok() {
        return send_failure(node);
    }
    let node = node.clone();
    tokio::spawn(async move {
        if (node
            .receiver
            .wait_to_fail_parts(&[incoming_htlc_id], PartStatus::is_held)
            .await)
            .is_ok()
        {
            send_failure(&node);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored_formats::{AMOUNT_MSAT, copy_files, read_expected_values};
    use crate::{NodeRecords, PaymentStore};

    #[test]
    fn parts_need_the_secret_and_one_sufficient_total() {
        let build_data = |secret_byte, total_msat| PaymentData {
            payment_secret: [secret_byte; 32],
            total_msat,
        };
        let invoices = Invoices::default();
        invoices.insert_return([1; 32], build_data(2, 100), 1);
        let (_, mut entry) = invoices.entries.lock().pop_first().unwrap();
        let list_verdicts = |entry: &Entry| {
            [(2, 100), (2, 101), (2, 99), (3, 100)].map(|(secret_byte, total_msat)| {
                entry.accepts_payment_data(Some(build_data(secret_byte, total_msat)))
            })
        };
        assert!(!entry.accepts_payment_data(None));
        assert_eq!(list_verdicts(&entry), [true, true, false, false]);
        let incoming_htlc_id = IncomingHtlcId {
            slot: 1,
            htlc_id: 0,
        };
        (entry.status, entry.promised_msat) = (Status::Open(vec![(incoming_htlc_id, 50)]), 101);
        assert_eq!(list_verdicts(&entry), [false, true, false, false]);
    }

    #[test]
    fn stored_formats_have_the_preimage_and_amount_of_an_invoice() {
        let hash_text = &read_expected_values()["invoice_hash"];
        let payment_hash: [u8; 32] = hex::serde::deserialize(hash_text).unwrap();
        let directory = copy_files("node/data");
        let store = PaymentStore::open(directory.path()).unwrap();
        let invoices = NodeRecords::load(Arc::new(store)).unwrap().invoices;
        assert_eq!(
            invoices.entries.lock()[&payment_hash].amount_msat,
            AMOUNT_MSAT
        );
    }
}
