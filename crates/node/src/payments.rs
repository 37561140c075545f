//! The node's own payments. A hash is paid at most once, also across hosts and restarts.

mod attempts;
mod order;
mod rebalance;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lnquorum_protocol::{
    Approval, Backing, Evidence, MAX_PAYMENT_COUNT, OfferId, Operation, PAYMENT_SLOT,
    PaymentCircuit, PaymentEntry, PaymentRecord, Rule, Slot, Violation, check_expiry,
};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use self::order::PaymentOrder;
use crate::channel::{ChannelHandle, Input, Offer, Outcome};
use crate::control::{
    ControlError, InvoicePayRequest, InvoiceReceipt, PayRequest, PaymentReceipt, RebalanceReceipt,
    RebalanceRequest,
};
use crate::data_log::replay::Entry as LogEntry;
use crate::failure_reason::FailureReason;
use crate::node::Node;
use crate::payment_history::{RepeatedPayment, build_record, build_resumed_offer};
use crate::payment_records::{
    RETRY_DELAY, certify_history, certify_outcome, get_records, may_have_record, submit_table_step,
};
use crate::payment_store::Record;

const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Payments {
    waiters: Mutex<HashMap<(Slot, OfferId), oneshot::Sender<Outcome>>>,
    /// The outcomes that were reported without a waiter before `is_resumed`. The resolver reports
    /// each only once. It is locked after `waiters`.
    early_outcomes: Mutex<HashMap<(Slot, OfferId), Outcome>>,
    /// The cause for each part with a waiter that the devices or the peer have refused.
    refusals: Mutex<HashMap<(Slot, OfferId), FailureCause>>,
    /// Concurrent rebalances would compete for the daily limit.
    rebalance_lock: tokio::sync::Mutex<()>,
    /// Serializes the steps of [`PAYMENT_SLOT`].
    pub table_lock: tokio::sync::Mutex<()>,
    /// Whether the parts from before the start are registered.
    is_resumed: watch::Sender<bool>,
    /// Whether the voters have every paid part from before the start.
    pub is_history_certified: AtomicBool,
}

/// Who has refused a part.
enum FailureCause {
    Devices(Violation),
    Peer(FailureReason),
}

impl Payments {
    /// Keeps `violation` for the caller that waits for the part with `offer_id`, if there is one.
    pub fn record_refusal(&self, slot: Slot, offer_id: OfferId, violation: &Violation) {
        self.insert_refusal(slot, offer_id, FailureCause::Devices(violation.clone()));
    }

    /// Keeps the peer's `reason` likewise.
    pub fn record_failure_reason(&self, slot: Slot, offer_id: OfferId, reason: FailureReason) {
        self.insert_refusal(slot, offer_id, FailureCause::Peer(reason));
    }

    fn insert_refusal(&self, slot: Slot, offer_id: OfferId, cause: FailureCause) {
        let waiters = self.waiters.lock();
        if waiters.contains_key(&(slot, offer_id)) {
            self.refusals.lock().insert((slot, offer_id), cause);
        }
    }

    pub fn report_outcome(&self, slot: Slot, offer_id: OfferId, outcome: Outcome) {
        let mut waiters = self.waiters.lock();
        if let Some(waiter) = waiters.remove(&(slot, offer_id)) {
            let _ = waiter.send(outcome);
        } else if !*self.is_resumed.borrow() {
            let mut outcomes = self.early_outcomes.lock();
            if !matches!(outcomes.get(&(slot, offer_id)), Some(Outcome::Fulfilled(_))) {
                outcomes.insert((slot, offer_id), outcome);
            }
        }
    }

    /// Returns the receiver for the outcome of the part on `circuit`.
    fn register_waiter(&self, circuit: &PaymentCircuit) -> oneshot::Receiver<Outcome> {
        let (key, (sender, receiver)) = ((circuit.slot, circuit.offer_id), oneshot::channel());
        let mut waiters = self.waiters.lock();
        match self.early_outcomes.lock().remove(&key) {
            Some(outcome) => drop(sender.send(outcome)),
            None => drop(waiters.insert(key, sender)),
        }
        receiver
    }
}

/// Pays a bare hash to a peer, and returns once every part has ended.
pub(crate) async fn pay_hash(
    node: &Arc<Node>,
    request: PayRequest,
) -> Result<PaymentReceipt, ControlError> {
    let (node, order) = (node.clone(), PaymentOrder::from_hash(request)?);
    let receipt = run_detached(async move { run_payment(&node, order).await }).await?;
    Ok(PaymentReceipt {
        preimage: receipt.preimage,
        attempt_count: receipt.attempt_count,
    })
}

/// Pays a BOLT 11 invoice, and returns once every part has ended.
pub(crate) async fn pay_invoice(
    node: &Arc<Node>,
    request: InvoicePayRequest,
) -> Result<InvoiceReceipt, ControlError> {
    let (node, order) = (node.clone(), PaymentOrder::from_invoice(node, request)?);
    run_detached(async move { run_payment(&node, order).await }).await
}

/// Moves our balance between two channels, and returns once every part has ended.
pub(crate) async fn rebalance_channels(
    node: &Arc<Node>,
    request: RebalanceRequest,
) -> Result<RebalanceReceipt, ControlError> {
    wait_until_resumed(node).await?;
    let node = node.clone();
    run_detached(async move { rebalance::run_rebalance(&node, request).await }).await
}

/// Runs `work`, which continues if the returned future is dropped.
async fn run_detached<T: Send + 'static>(
    work: impl Future<Output = Result<T, ControlError>> + Send + 'static,
) -> Result<T, ControlError> {
    (tokio::spawn(work).await)
        .unwrap_or_else(|_| Err(ControlError::Pending("the node is stopping".into())))
}

async fn run_payment(node: &Node, mut order: PaymentOrder) -> Result<InvoiceReceipt, ControlError> {
    let (payment_hash, amount_msat) = (order.destination.payment_hash, order.get_amount_msat());
    Rule::HtlcLimits.require_at_least("amount_msat", amount_msat, 1)?;
    wait_until_resumed(node).await?;
    let approval = order.approval.take();
    let start = node.payment_history.start_payment(
        payment_hash,
        &list_certified_parts(node, &payment_hash),
        approval.is_some(),
    );
    match start {
        Err(RepeatedPayment::Paid(preimage)) => return build_receipt(node, &order, preimage),
        Err(RepeatedPayment::InFlight) => {}
        Ok(_) | Err(RepeatedPayment::Unknown) => check_approved_parts(node, payment_hash)?,
    }
    let _guard = start.map_err(|error| ControlError::Pending(error.to_string()))?;
    if !order.ignores_old_payments && node.payment_history.may_have_missed(&payment_hash) {
        return Err(ControlError::Pending(
            "the payment may be paid: this host lacks old payments, and the voters' filter of those matches \
             the hash; if the recipient confirms that it got nothing, repeat with --ignore-old-payments"
                .into(),
        ));
    }
    crate::data_log::check_capacity(node)?;
    let router = order.build_router(node);
    let backing = match approval {
        Some(approval) => {
            let result = match &router {
                Ok(_) => add_payment(node, payment_hash, amount_msat, approval).await,
                Err(error) => Err(error.clone()),
            };
            release_unknown_parts(node, payment_hash, result).await?;
            Backing::Payment
        }
        None if let Err(error) = router => return Err(error),
        None => {
            let get_limit_sat = || node.client.get_settings().limits.daily_spending_limit_sat;
            // The limit may have just been raised.
            if amount_msat.div_ceil(1000) > get_limit_sat() {
                node.client.refresh_settings().await.ok();
            }
            let limit_sat = get_limit_sat();
            Rule::DailyLimit.require_at_most(
                "sat without an approval",
                amount_msat.div_ceil(1000),
                limit_sat,
            )?;
            Backing::DailyLimit
        }
    };
    let (router, fee_limit_msat) = (router?, order.fee_limit_msat);
    let (preimage, attempt_count) =
        attempts::send_parts(node, &order.destination, router, backing, fee_limit_msat).await?;
    // The payee can fulfill some parts and fail the others.
    Ok(InvoiceReceipt {
        attempt_count,
        ..build_receipt(node, &order, preimage)?
    })
}

/// Answers `order`, whose hash has a fulfilled part. It is done only if its payee got its amount.
fn build_receipt(
    node: &Node,
    order: &PaymentOrder,
    preimage: [u8; 32],
) -> Result<InvoiceReceipt, ControlError> {
    let (payment_hash, amount_msat) = (order.destination.payment_hash, order.get_amount_msat());
    let records = node.payment_history.list_records(payment_hash);
    let (mut sent_msat, mut paid_msat, mut part_count) = (0u64, 0u64, 0);
    // The voters' records lack the fees, so a host that has only those counts the fees as paid to the payee.
    let mut unknown_fee_limit_msat = 0;
    for PaymentRecord { circuit, .. } in records.iter().filter(|record| record.preimage.is_some()) {
        // A record names only the first channel of its part.
        let is_payee_channel = (node.registry.find_by_slot(circuit.slot))
            .is_some_and(|channel| channel.setup.peer_id == order.destination.payee_id);
        let fee_msat =
            (node.payment_history).find_fee_msat(payment_hash, circuit.slot, circuit.offer_id);
        match (fee_msat, is_payee_channel) {
            (None, true) => {}
            _ if order.invoice.is_none() => continue,
            (None, false) => unknown_fee_limit_msat = order.fee_limit_msat,
            (Some(_), _) => {}
        }
        sent_msat = sent_msat.saturating_add(circuit.amount_msat);
        paid_msat = paid_msat.saturating_add(circuit.amount_msat - fee_msat.unwrap_or(0));
        part_count += 1;
    }
    let recipient = if order.invoice.is_some() {
        "payee"
    } else {
        "peer"
    };
    let message = format!(
        "{}; the {recipient} is known to have got {paid_msat} msat, and amount_msat is {amount_msat}",
        RepeatedPayment::Paid(preimage),
    );
    if (amount_msat..=amount_msat.saturating_add(unknown_fee_limit_msat)).contains(&paid_msat) {
        Ok(InvoiceReceipt {
            preimage,
            amount_msat,
            fee_msat: sent_msat - amount_msat,
            part_count,
            attempt_count: 0,
        })
    } else if records.iter().any(|record| record.preimage.is_none()) {
        Err(ControlError::Pending(message))
    } else if paid_msat < amount_msat
        && !order.ignores_old_payments
        && node.payment_history.may_have_missed(&payment_hash)
    {
        Err(ControlError::Pending(format!(
            "{message}; the rest may be paid too: this host lacks old payments, and the voters' filter \
             of those matches the hash; ask the recipient"
        )))
    } else {
        Err(ControlError::Refused(message))
    }
}

/// Requires that each approved part of `payment_hash` in the voters' records or the history has failed.
/// A channel keeps the evidence of such a failure, so no approval overrides its absence.
fn check_approved_parts(node: &Node, payment_hash: [u8; 32]) -> Result<(), ControlError> {
    let (state, records) = (node.client.get_state(PAYMENT_SLOT), get_records(node));
    let entries = (state.iter()).filter_map(|state| state.payments.find_entry(&payment_hash));
    // The history outlasts the voters' records, but lacks a failure that another host has certified.
    let mut stored = node.payment_history.list_records(payment_hash);
    stored.retain(|PaymentRecord { circuit, .. }| {
        !records.is_part_failed(payment_hash, circuit.slot, circuit.offer_id)
    });
    let mut circuits = (records.list_records(payment_hash).chain(stored))
        .filter_map(|record| record.is_approved.then_some(record.circuit))
        .chain(entries.flat_map(|entry| entry.parts.iter().copied()));
    if circuits.all(|circuit| node.payment_history.is_part_failed(payment_hash, &circuit)) {
        return Ok(());
    }
    Err(ControlError::Pending(
        "the payment may be paid: an approved part has neither a recorded preimage nor a certified \
         failure; ask the recipient, and pay a new hash if it got nothing"
            .into(),
    ))
}

/// Overrides the unapproved parts of `payment_hash` with an unknown outcome, if `approval_result` is
/// `Ok` and no voter's ledger shows their claim. With such a part, every error is pending.
async fn release_unknown_parts(
    node: &Node,
    payment_hash: [u8; 32],
    approval_result: Result<(), ControlError>,
) -> Result<(), ControlError> {
    let operations: Vec<_> = (get_records(node).list_records(payment_hash))
        .filter(|record| !(node.payment_history).is_part_failed(payment_hash, &record.circuit))
        .map(
            |PaymentRecord { circuit, .. }| Operation::ReleasePaymentRecord {
                payment_hash,
                circuit,
                is_failed: false,
            },
        )
        .collect();
    if operations.is_empty() {
        return approval_result;
    }
    let build_error =
        |cause: String| ControlError::Pending(format!("an earlier attempt may be paid: {cause}"));
    approval_result.map_err(|error| build_error(error.to_string()))?;
    let _guard = node.payments.table_lock.lock().await;
    (submit_table_step(node, operations).await).map_err(|error| build_error(error.to_string()))
}

/// Waits until a starting node knows every part that is in flight.
async fn wait_until_resumed(node: &Node) -> Result<(), ControlError> {
    let mut is_resumed = node.payments.is_resumed.subscribe();
    let result = timeout(
        RESUMPTION_TIMEOUT,
        is_resumed.wait_for(|is_resumed| *is_resumed),
    )
    .await;
    (result.map(drop)).map_err(|_| {
        ControlError::Pending("the node is resuming earlier payments; repeat the command".into())
    })
}

/// Lists the parts of `payment_hash` that the approved payments, the records and the charges have.
/// They stand in for a history that was lost, or is on another host.
fn list_certified_parts(node: &Node, payment_hash: &[u8; 32]) -> Vec<(Slot, OfferId)> {
    let state = node.client.get_state(PAYMENT_SLOT);
    let entry = (state.iter()).filter_map(|state| state.payments.find_entry(payment_hash));
    let mut parts: Vec<_> = (entry.flat_map(|entry| &entry.parts))
        .map(|circuit| (circuit.slot, circuit.offer_id))
        .collect();
    let table = node.client.get_allowance_table();
    let records = get_records(node);
    // A charge outlasts the failure of its part.
    parts.extend(
        (table.charges.list_payment_parts(*payment_hash))
            .map(|(part, _)| part)
            .filter(|&(slot, offer_id)| !records.is_part_failed(*payment_hash, slot, offer_id)),
    );
    parts.extend(
        (records.list_records(*payment_hash))
            .map(|record| (record.circuit.slot, record.circuit.offer_id)),
    );
    parts
}

/// Follows the parts from before the start to their end: those in the history, in a channel, or
/// in an approved payment or a record.
pub(crate) async fn resume_payments(node: Arc<Node>) {
    let recovered = get_records(&node);
    (node.payment_history)
        .mark_recorded_parts(|hash, circuit| may_have_record(&recovered, hash, circuit));
    let mut resumed_parts = BTreeSet::new();
    let mut resume_part = |offer: Offer| {
        let PaymentCircuit { slot, offer_id, .. } = offer.circuit;
        if let Some(channel) = node.registry.find_by_slot(slot)
            && resumed_parts.insert((slot, offer_id))
        {
            channel.retain_offer_id(offer_id);
            node.payment_history.restore_offer(&offer);
            let (node, receiver) = (node.clone(), node.payments.register_waiter(&offer.circuit));
            tokio::spawn(async move { drop(finish_part(&node, &channel, offer, receiver).await) });
        }
    };
    (node.payment_history.list_pending_offers().into_iter()).for_each(&mut resume_part);
    for state in node.client.list_states() {
        for live in state.channel.iter().flat_map(|channel| &channel.htlcs) {
            if let Some((offer_id, backing @ Backing::DailyLimit)) = live.get_backing() {
                resume_part(Offer {
                    circuit: PaymentCircuit {
                        slot: state.slot,
                        offer_id,
                        amount_msat: live.htlc.amount_msat,
                        cltv_expiry: live.htlc.cltv_expiry,
                    },
                    backing,
                    payment_hash: live.htlc.payment_hash,
                    onion: None,
                });
            }
        }
    }
    let guard = node.payments.table_lock.lock().await;
    let state = loop {
        match node.client.resume_slot(PAYMENT_SLOT).await {
            Ok(resumed) => break Some(resumed.state),
            Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
            Err(_) => break node.client.get_state(PAYMENT_SLOT),
        }
    };
    drop(guard);
    let records = Vec::from_iter(state.iter().flat_map(|state| state.payments.records.iter()));
    if let Some(state) = &state
        && let Err(error) = node.payment_history.import_state(state).await
    {
        tracing::error!("cannot store the payments that the voters record: {error}");
    }
    let unresolved = records
        .into_iter()
        .filter(|record| record.preimage.is_none());
    unresolved
        .map(build_resumed_offer)
        .for_each(&mut resume_part);
    for entry in state.iter().flat_map(|state| &state.payments.entries) {
        for &circuit in &entry.parts {
            resume_part(Offer {
                circuit,
                backing: Backing::Payment,
                payment_hash: entry.payment.payment_hash,
                onion: None,
            });
        }
    }
    node.payments.is_resumed.send_replace(true);
    node.payments.early_outcomes.lock().clear();
    node.unrebuilt_slot_count.fetch_sub(1, Ordering::SeqCst);
    certify_history(&node).await;
}

/// Records `approval` unless an earlier attempt has, and drops the payments that have ended.
/// It can replace another approval of the hash, so call [`check_approved_parts`] first.
async fn add_payment(
    node: &Node,
    payment_hash: [u8; 32],
    amount_msat: u64,
    approval: Approval,
) -> Result<(), ControlError> {
    let payment = match approval.proposal.admin_operation.get_payment() {
        Some(payment) if payment.payment_hash == payment_hash => payment,
        _ => {
            return Err(ControlError::Refused(
                "the approval is not that of a payment with this hash".into(),
            ));
        }
    };
    Rule::PaymentApproval.require_at_most("amount_msat", amount_msat, payment.get_limit_msat())?;
    let now_s = node.client.get_time_s();
    check_expiry(approval.proposal.expires_at_s, now_s)?;
    let _guard = node.payments.table_lock.lock().await;
    node.client.reserve_payment_slot().await?;
    let state = node.client.resume_slot(PAYMENT_SLOT).await?.state;
    if let Some(entry) = state.payments.find_entry(&payment_hash) {
        if !entry.is_superseded_by(&payment, approval.proposal.expires_at_s) {
            return check_remaining_amount(entry, amount_msat);
        }
        let operations = vec![Operation::ReplacePayment(Box::new(approval))];
        return Ok(submit_table_step(node, operations).await?);
    }
    let (history, table) = (&node.payment_history, &state.payments);
    let ended = select_ended_entries(
        &table.entries,
        now_s,
        |circuit| (node.payments.waiters.lock()).contains_key(&(circuit.slot, circuit.offer_id)),
        |payment_hash, circuit| history.find_preimage(payment_hash, circuit).is_some(),
    );
    let (mut operations, mut records) = (Vec::new(), Vec::new());
    for entry in ended {
        let payment_hash = entry.payment.payment_hash;
        operations.push(Operation::RemovePayment { payment_hash });
        // Format 4 and the gateway write no records.
        let mut parts = history.list_records(payment_hash);
        parts.retain(|part| {
            entry.parts.contains(&part.circuit)
                && table
                    .records
                    .find_record(payment_hash, part.circuit)
                    .is_none()
        });
        records.append(&mut parts);
    }
    operations.extend((!records.is_empty()).then_some(Operation::AddPaymentRecords(records)));
    operations.push(Operation::AddPayment(Box::new(approval)));
    Ok(submit_table_step(node, operations).await?)
}

/// Selects the expired entries without a pending part. If a full table has none, it selects the paid
/// one that expires first, because a removal voids the unused approvals that expire no later.
fn select_ended_entries(
    entries: &[PaymentEntry],
    now_s: u64,
    is_pending: impl Fn(&PaymentCircuit) -> bool,
    is_paid: impl Fn([u8; 32], &PaymentCircuit) -> bool,
) -> Vec<&PaymentEntry> {
    let (mut ended, unexpired): (Vec<_>, Vec<_>) = (entries.iter())
        .filter(|entry| !entry.parts.iter().any(&is_pending))
        .partition(|entry| entry.expires_at_s <= now_s);
    if entries.len() - ended.len() >= MAX_PAYMENT_COUNT {
        let paid = unexpired.into_iter().filter(|entry| {
            (entry.parts.iter()).any(|circuit| is_paid(entry.payment.payment_hash, circuit))
        });
        ended.extend(paid.min_by_key(|entry| entry.expires_at_s));
    }
    ended
}

/// Requires that `entry`, whose parts have all failed, can back another `amount_msat`.
fn check_remaining_amount(entry: &PaymentEntry, amount_msat: u64) -> Result<(), ControlError> {
    let remaining_msat = (entry.parts.iter().map(|circuit| circuit.amount_msat))
        .fold(entry.payment.get_limit_msat(), u64::saturating_sub);
    if amount_msat > remaining_msat {
        return Err(ControlError::Refused(format!(
            "the hash is unpaid, but the approval in force has {remaining_msat} of {amount_msat} msat \
             left; a retry needs a new approval that expires after Unix time {}",
            entry.expires_at_s
        )));
    }
    Ok(())
}

/// Records `offer`, whose amount includes the forwarding nodes' `fee_msat`, and follows it to its end. It drops the offer id.
async fn offer_part(
    node: &Node,
    channel: &ChannelHandle,
    mut offer: Offer,
    fee_msat: Option<u64>,
) -> Result<(Outcome, Option<FailureCause>), ControlError> {
    let Offer {
        circuit,
        backing,
        payment_hash,
        ..
    } = offer;
    if let Err(error) = node.payment_history.record_offer(&offer, fee_msat).await {
        channel.drop_offer_id(circuit.offer_id);
        return Err(ControlError::Unavailable(format!(
            "cannot store the payment: {error}"
        )));
    }
    let mut operations = vec![Operation::AddPaymentRecords(vec![build_record(
        &offer, None,
    )])];
    operations.extend(
        (backing == Backing::Payment).then_some(Operation::RoutePayment {
            payment_hash,
            circuit,
        }),
    );
    let guard = node.payments.table_lock.lock().await;
    // Another host can write the part's entry of the history as soon as the part is offered.
    operations.extend(fee_msat.map(|fee_msat| {
        let key = (payment_hash, circuit.slot, circuit.offer_id);
        let entry = LogEntry::Appended(vec![Record::PartFee { key, fee_msat }]);
        Operation::UpdateDataLog(node.data_log.build_update(&node.client, &[entry]))
    }));
    let result = submit_table_step(node, operations).await;
    drop(guard);
    if let Err(error) = result {
        // The step can still be certified, but no process offers a part without its onion.
        let outcome = Outcome::Released(Evidence::Certified);
        node.payment_history.record_outcome(&offer, outcome).await;
        channel.drop_offer_id(circuit.offer_id);
        return Err(error.into());
    }
    // No voter checks the record, and a rotation can void a certificate that only this process has.
    if let Err(error) = node.client.store_state_on_quorum(PAYMENT_SLOT).await {
        tracing::warn!(circuit.slot, %error, "cancelling a part whose record the voters may lack");
        offer.onion = None;
    }
    finish_part(
        node,
        channel,
        offer,
        node.payments.register_waiter(&circuit),
    )
    .await
}

/// Hands `offer` to its channel, waits for the outcome, and certifies that.
async fn finish_part(
    node: &Node,
    channel: &ChannelHandle,
    offer: Offer,
    receiver: oneshot::Receiver<Outcome>,
) -> Result<(Outcome, Option<FailureCause>), ControlError> {
    let circuit = offer.circuit;
    channel.send_input(Input::Offer(Box::new(offer.clone())));
    let outcome = receiver
        .await
        .map_err(|_| ControlError::Pending("the node is stopping".into()))?;
    if matches!(outcome, Outcome::Fulfilled(_)) {
        node.payment_history.record_outcome(&offer, outcome).await;
    }
    // The voters' records may have an outcome that the channel has forgotten.
    let mut is_resumed = node.payments.is_resumed.subscribe();
    drop(is_resumed.wait_for(|is_resumed| *is_resumed).await);
    let outcome = certify_outcome(node, &offer, outcome).await;
    channel.drop_offer_id(circuit.offer_id);
    let cause = (node.payments.refusals.lock()).remove(&(circuit.slot, circuit.offer_id));
    Ok((outcome, cause))
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::Payment;

    use super::*;

    #[test]
    fn full_table_drops_the_paid_approval_that_expires_first() {
        let build_entry = |offer_id: u64| PaymentEntry {
            payment: Payment {
                payment_hash: [0; 32],
                amount_msat: 1,
                fee_limit_msat: 0,
            },
            expires_at_s: 100 + offer_id,
            parts: vec![PaymentCircuit {
                slot: 1,
                offer_id,
                amount_msat: 1,
                cltv_expiry: 1,
            }],
        };
        let entries = Vec::from_iter((0..MAX_PAYMENT_COUNT as u64).map(build_entry));
        // Offer id 0 is pending, and offer id 1 has failed.
        let select_entries = |entry_count: usize, now_s| {
            let is_paid = |_, circuit: &PaymentCircuit| circuit.offer_id > 1;
            select_ended_entries(
                &entries[..entry_count],
                now_s,
                |circuit| circuit.offer_id == 0,
                is_paid,
            )
        };
        assert!(select_entries(MAX_PAYMENT_COUNT - 1, 0).is_empty());
        assert_eq!(select_entries(MAX_PAYMENT_COUNT, 0), [&entries[2]]);
        assert_eq!(select_entries(MAX_PAYMENT_COUNT, 101), [&entries[1]]);
    }
}
