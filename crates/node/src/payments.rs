//! The node's own payments to a peer, in parts over its channels, with retries.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_client::{ClientError, HtlcRefusal, StepRequest};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Act, Approval, Backing, Evidence, Operation, PAYMENT_SLOT, PaymentEntry, Route, Rule, Slot,
    Ticket, Violation, check_expiry,
};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::channel::{ChannelHandle, Input, Offer, Outcome};
use crate::control::{ControlError, PayRequest, PaymentReceipt, decode_approval};
use crate::node::{Node, check_offer_expiry};
use crate::payment_history::RepeatedPayment;
use crate::payment_split::{compute_part_range, split_amount};

/// Blocks from the tip to the expiry of a part.
const PAYMENT_EXPIRY_BLOCKS: u32 = 80;
/// A payment gives up after this many failed parts.
const MAX_FAILURE_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Payments {
    waiters: Mutex<HashMap<(Slot, Ticket), oneshot::Sender<Outcome>>>,
    /// The error message for each part with a waiter that the devices or the peer have refused.
    refusals: Mutex<HashMap<(Slot, Ticket), String>>,
    /// Serializes the steps of [`PAYMENT_SLOT`].
    table_lock: tokio::sync::Mutex<()>,
    /// Whether the parts from before the start are registered.
    is_resumed: watch::Sender<bool>,
}

impl Payments {
    /// Keeps `violation` for the caller that waits for the part with `ticket`, if there is one.
    pub fn record_refusal(&self, slot: Slot, ticket: Ticket, violation: &Violation) {
        let message = format!("a part was refused by the devices: {violation}");
        self.insert_refusal(slot, ticket, message);
    }

    /// Keeps the failure code in the peer's `reason` likewise.
    pub fn record_failure_reason(&self, slot: Slot, ticket: Ticket, reason: &[u8]) {
        if let Some(code) = reason.first_chunk::<2>().map(hex::encode) {
            let message = format!("the parts were failed by the peer, the last with code 0x{code}");
            self.insert_refusal(slot, ticket, message);
        }
    }

    fn insert_refusal(&self, slot: Slot, ticket: Ticket, message: String) {
        let waiters = self.waiters.lock();
        if waiters.contains_key(&(slot, ticket)) {
            self.refusals.lock().insert((slot, ticket), message);
        }
    }

    pub fn report_outcome(&self, slot: Slot, ticket: Ticket, outcome: Outcome) {
        if let Some(waiter) = self.waiters.lock().remove(&(slot, ticket)) {
            let _ = waiter.send(outcome);
        }
    }
}

impl From<RepeatedPayment> for ControlError {
    fn from(error: RepeatedPayment) -> Self {
        match error {
            RepeatedPayment::InFlight => Self::Pending(error.to_string()),
            RepeatedPayment::Paid(_) | RepeatedPayment::Unknown => Self::Refused(error.to_string()),
        }
    }
}

/// Pays `request`, and returns once every part has ended. It continues if the future is dropped.
pub(crate) async fn send_payment(
    node: &Arc<Node>,
    request: PayRequest,
) -> Result<PaymentReceipt, ControlError> {
    let node = node.clone();
    let task = tokio::spawn(async move { run_payment(&node, request).await });
    (task.await).unwrap_or_else(|_| Err(ControlError::Pending("the node is stopping".into())))
}

async fn run_payment(node: &Node, request: PayRequest) -> Result<PaymentReceipt, ControlError> {
    Rule::HtlcLimits.require_at_least("amount_msat", request.amount_msat, 1)?;
    wait_until_resumed(node).await?;
    let approval = decode_approval(&request.approval)?;
    let _guard = node.payment_history.start_payment(
        request.payment_hash,
        &list_certified_parts(node, &request.payment_hash),
        approval.is_some(),
    )?;
    let backing = match approval {
        Some(approval) => add_payment(node, &request, approval)
            .await
            .map(|()| Backing::Payment)?,
        None => {
            let limit_sat = node.client.get_settings().limits.daily_spending_limit_sat;
            Rule::DailyLimit.require_at_most(
                "sat without an approval",
                request.amount_msat.div_ceil(1000),
                limit_sat,
            )?;
            Backing::DailyLimit
        }
    };
    let mut parts = FuturesUnordered::new();
    let mut unsent_msat = request.amount_msat;
    let mut failed_slots = Vec::new();
    let mut attempt_count = 0;
    let mut has_unreleased_part = false;
    let mut result = Err(ControlError::Refused(format!(
        "{MAX_FAILURE_COUNT} parts were failed"
    )));
    loop {
        if unsent_msat > 0 && failed_slots.len() < MAX_FAILURE_COUNT && result.is_err() {
            match split_payment(node, &request, unsent_msat, &failed_slots) {
                Ok(shares) => {
                    (unsent_msat, attempt_count) = (0, attempt_count + shares.len());
                    let request = &request;
                    parts.extend(shares.into_iter().map(|(channel, amount_msat)| async move {
                        (
                            channel.slot,
                            amount_msat,
                            send_part(node, request, &channel, backing, amount_msat).await,
                        )
                    }));
                }
                Err(error) => result = Err(error),
            }
        }
        match parts.next().await {
            None if has_unreleased_part && result.is_err() => {
                return Err(ControlError::Refused(
                    "a part failed on a closed channel, and still counts against the approval; a \
                     retry needs a new approval"
                        .into(),
                ));
            }
            None => {
                return result.map(|preimage| PaymentReceipt {
                    preimage,
                    attempt_count,
                });
            }
            Some((_, _, Ok(Outcome::Fulfilled(preimage)))) => result = Ok(preimage),
            // The part may still be paid, so it is not sent again.
            Some((_, _, Err(error @ ControlError::Pending(_)))) => return Err(error),
            Some((slot, amount_msat, failure)) => {
                unsent_msat += amount_msat;
                failed_slots.push(slot);
                has_unreleased_part |= backing == Backing::Payment
                    && matches!(failure, Ok(Outcome::Released(Evidence::Ledger { .. })));
                if let (Err(error), Err(_)) = (failure, &result) {
                    result = Err(error);
                }
            }
        }
    }
}

/// Waits until a starting node knows every part that is in flight.
async fn wait_until_resumed(node: &Node) -> Result<(), ControlError> {
    let mut is_resumed = node.payments.is_resumed.subscribe();
    let result = timeout(
        RESUMPTION_TIMEOUT,
        is_resumed.wait_for(|is_resumed| *is_resumed),
    )
    .await;
    (result.map(drop))
        .map_err(|_| ControlError::Unavailable("the node is resuming earlier payments".into()))
}

/// Lists the parts of `payment_hash` that the approved payments and the last day's charges have.
/// They stand in for a history that was lost, or is on another host.
fn list_certified_parts(node: &Node, payment_hash: &[u8; 32]) -> Vec<(Slot, Ticket)> {
    let state = node.client.get_state(PAYMENT_SLOT);
    let entry = (state.iter()).filter_map(|state| state.payments.find_entry(payment_hash));
    let mut parts: Vec<_> = (entry.flat_map(|entry| &entry.parts))
        .map(|route| (route.slot, route.ticket))
        .collect();
    let table = node.client.get_allowance_table();
    parts.extend((table.charges.list_payment_parts(*payment_hash)).map(|(part, _)| part));
    parts
}

/// Follows the parts from before the start to their end: those in the history, in a channel, or
/// in an approved payment.
pub(crate) async fn resume_payments(node: Arc<Node>) {
    let mut resumed_parts = BTreeSet::new();
    let mut resume_part = |offer: Offer| {
        let Route { slot, ticket, .. } = offer.route;
        if let Some(channel) = node.registry.find_by_slot(slot)
            && resumed_parts.insert((slot, ticket))
        {
            channel.retain_ticket(ticket);
            node.payment_history.restore_offer(&offer);
            let node = node.clone();
            tokio::spawn(async move { drop(finish_part(&node, &channel, offer).await) });
        }
    };
    (node.payment_history.list_pending_offers().into_iter()).for_each(&mut resume_part);
    for state in node.client.list_states() {
        for live in state.channel.iter().flat_map(|channel| &channel.htlcs) {
            if let Some((ticket, backing @ Backing::DailyLimit)) = live.get_backing() {
                resume_part(Offer {
                    route: Route {
                        slot: state.slot,
                        ticket,
                        amount_msat: live.htlc.amount_msat,
                        cltv_expiry: live.htlc.cltv_expiry,
                    },
                    backing,
                    payment_hash: live.htlc.payment_hash,
                    payload: None,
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
    for entry in state.iter().flat_map(|state| &state.payments.entries) {
        for &route in &entry.parts {
            resume_part(Offer {
                route,
                backing: Backing::Payment,
                payment_hash: entry.payment.payment_hash,
                payload: None,
            });
        }
    }
    node.payments.is_resumed.send_replace(true);
    node.unrebuilt_slot_count.fetch_sub(1, Ordering::SeqCst);
}

/// Records `approval` unless an earlier attempt has, and drops the expired payments that have ended.
/// It replaces another approval of the hash only if all parts of that one are known to have failed.
async fn add_payment(
    node: &Node,
    request: &PayRequest,
    approval: Approval,
) -> Result<(), ControlError> {
    let payment = match approval.proposal.act {
        Act::Pay(payment) if payment.payment_hash == request.payment_hash => payment,
        _ => {
            return Err(ControlError::Refused(
                "the approval is not that of a payment with this hash".into(),
            ));
        }
    };
    Rule::PaymentApproval.require_at_most(
        "amount_msat",
        request.amount_msat,
        payment.get_limit_msat(),
    )?;
    let now_s = node.client.get_time_s();
    check_expiry(approval.proposal.expires_at_s, now_s)?;
    let _guard = node.payments.table_lock.lock().await;
    node.client.reserve_payment_slot().await?;
    let state = node.client.resume_slot(PAYMENT_SLOT).await?.state;
    if let Some(entry) = state.payments.find_entry(&request.payment_hash) {
        let is_failed = |route| (node.payment_history).is_part_failed(request.payment_hash, route);
        if !entry.parts.iter().all(is_failed) {
            return Err(ControlError::Refused(
                "the payment may be paid: the devices record a part of it whose outcome is not on \
                 this node's disk"
                    .into(),
            ));
        }
        if !entry.is_superseded_by(&payment, approval.proposal.expires_at_s) {
            return check_remaining_amount(entry, request.amount_msat);
        }
        let operations = vec![Operation::ReplacePayment(Box::new(approval))];
        return Ok(submit_table_step(node, operations).await?);
    }
    let is_pending = |route: &Route| {
        node.payments
            .waiters
            .lock()
            .contains_key(&(route.slot, route.ticket))
    };
    let ended = state
        .payments
        .entries
        .iter()
        .filter(|entry| entry.expires_at_s <= now_s && !entry.parts.iter().any(is_pending));
    let mut operations: Vec<_> = ended
        .map(|entry| Operation::RemovePayment {
            payment_hash: entry.payment.payment_hash,
        })
        .collect();
    operations.push(Operation::AddPayment(Box::new(approval)));
    Ok(submit_table_step(node, operations).await?)
}

/// Requires that `entry`, whose parts have all failed, can back another `amount_msat`.
fn check_remaining_amount(entry: &PaymentEntry, amount_msat: u64) -> Result<(), ControlError> {
    let remaining_msat = (entry.parts.iter().map(|route| route.amount_msat))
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

/// Divides `amount_msat` among the peer's channels: those without a failure first, then the largest.
fn split_payment(
    node: &Node,
    request: &PayRequest,
    amount_msat: u64,
    failed_slots: &[Slot],
) -> Result<Vec<(Arc<ChannelHandle>, u64)>, ControlError> {
    if let Some(reason) = node.find_htlc_overload() {
        return Err(ControlError::Unavailable(reason.to_string()));
    }
    let find_range = |handle: Arc<ChannelHandle>| {
        handle.build_summary().filter(|summary| summary.is_usable)?;
        let range = compute_part_range(handle.get_state().channel.as_ref()?)?;
        Some((handle, range))
    };
    let channels = node.registry.list_peer_channels(&request.peer_id);
    let mut candidates: Vec<_> = channels.into_iter().filter_map(find_range).collect();
    candidates.sort_by_key(|(channel, range)| {
        (failed_slots.contains(&channel.slot), Reverse(*range.end()))
    });
    let (channels, ranges): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
    let parts_msat = split_amount(amount_msat, &ranges).ok_or_else(|| {
        let capacity_msat: u64 = ranges.iter().map(|range| range.end()).sum();
        ControlError::Unavailable(if capacity_msat < amount_msat {
            format!(
                "the usable channels with the peer can send {capacity_msat} of {amount_msat} msat"
            )
        } else {
            format!("no split of {amount_msat} msat meets the peer's htlc_minimum_msat")
        })
    })?;
    let shares = channels.into_iter().zip(parts_msat);
    Ok(shares.filter(|&(_, part_msat)| part_msat > 0).collect())
}

async fn send_part(
    node: &Node,
    request: &PayRequest,
    channel: &ChannelHandle,
    backing: Backing,
    amount_msat: u64,
) -> Result<Outcome, ControlError> {
    let build_error = |reason: HtlcRefusal| ControlError::Unavailable(reason.to_string());
    let cltv_expiry = node.follower.get_height().unwrap_or(0) + PAYMENT_EXPIRY_BLOCKS;
    check_offer_expiry(node, cltv_expiry).map_err(build_error)?;
    let route = Route {
        slot: channel.slot,
        ticket: channel.allocate_ticket().map_err(build_error)?,
        amount_msat,
        cltv_expiry,
    };
    let payment_hash = request.payment_hash;
    let offer = Offer {
        route,
        backing,
        payment_hash,
        payload: Some(request.payload),
    };
    if let Err(error) = node.payment_history.record_offer(&offer).await {
        channel.drop_ticket(route.ticket);
        return Err(ControlError::Unavailable(format!(
            "cannot store the payment: {error}"
        )));
    }
    if backing == Backing::Payment {
        let _guard = node.payments.table_lock.lock().await;
        let result = submit_table_step(
            node,
            vec![Operation::RoutePayment {
                payment_hash,
                route,
            }],
        )
        .await;
        if let Err(error) = result {
            let outcome = Outcome::Released(Evidence::Certified);
            node.payment_history.record_outcome(&offer, outcome).await;
            channel.drop_ticket(route.ticket);
            return Err(error.into());
        }
    }
    finish_part(node, channel, offer).await
}

/// Hands `offer` to its channel, waits for the outcome, and unroutes an approved part that failed.
async fn finish_part(
    node: &Node,
    channel: &ChannelHandle,
    offer: Offer,
) -> Result<Outcome, ControlError> {
    let Offer {
        route,
        backing,
        payment_hash,
        ..
    } = offer;
    let (sender, receiver) = oneshot::channel();
    node.payments
        .waiters
        .lock()
        .insert((route.slot, route.ticket), sender);
    channel.send_input(Input::Offer(Box::new(offer.clone())));
    let outcome = receiver
        .await
        .map_err(|_| ControlError::Pending("the node is stopping".into()))?;
    node.payment_history.record_outcome(&offer, outcome).await;
    let mut is_routed = backing == Backing::Payment;
    while is_routed && matches!(outcome, Outcome::Released(Evidence::Certified)) {
        let _guard = node.payments.table_lock.lock().await;
        let operations = vec![Operation::UnroutePayment {
            payment_hash,
            route,
        }];
        is_routed = submit_table_step(node, operations)
            .await
            .is_err_and(|error| error.is_retryable());
        if is_routed {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
    channel.drop_ticket(route.ticket);
    match (
        node.payments
            .refusals
            .lock()
            .remove(&(route.slot, route.ticket)),
        outcome,
    ) {
        (Some(message), Outcome::Released(_)) => Err(ControlError::Refused(message)),
        _ => Ok(outcome),
    }
}

async fn submit_table_step(node: &Node, operations: Vec<Operation>) -> Result<(), ClientError> {
    node.client
        .submit(StepRequest {
            slot: PAYMENT_SLOT,
            operations,
            note: Vec::new(),
            peer_nonce: None,
        })
        .await
        .map(drop)
}
