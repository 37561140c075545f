//! The node's own payments to a peer, in parts over its channels, with retries.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_channel::{Side, compute_funder_cost_sat};
use lnquorum_client::{ClientError, StepRequest};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Act, Approval, Backing, Evidence, Generation, Operation, PAYMENT_SLOT, Route, Rule, Slot,
    Ticket, Violation, check_expiry,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::channel::{ChannelHandle, Input, Offer, Outcome, check_offer_expiry};
use crate::control::{ControlError, PayRequest, PaymentReceipt, decode_approval};
use crate::node::Node;

/// Blocks from the tip to the expiry of a part.
const PAYMENT_EXPIRY_BLOCKS: u32 = 80;
/// A payment gives up after this many failed parts.
const MAX_FAILURE_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Payments {
    waiters: Mutex<HashMap<(Slot, Ticket), oneshot::Sender<Outcome>>>,
    /// Why the devices did not sign a part that has a waiter.
    refusals: Mutex<HashMap<(Slot, Ticket), Violation>>,
    /// Serializes the steps of [`PAYMENT_SLOT`].
    book_lock: tokio::sync::Mutex<()>,
}

impl Payments {
    /// Keeps `violation` for the caller that waits for the part with `ticket`, if there is one.
    pub fn record_refusal(&self, slot: Slot, ticket: Ticket, violation: &Violation) {
        if self.waiters.lock().contains_key(&(slot, ticket)) {
            self.refusals
                .lock()
                .insert((slot, ticket), violation.clone());
        }
    }

    pub fn report_outcome(&self, slot: Slot, ticket: Ticket, outcome: Outcome) {
        if let Some(waiter) = self.waiters.lock().remove(&(slot, ticket)) {
            let _ = waiter.send(outcome);
        }
    }
}

/// Pays `request`, and returns once every part has ended.
pub(crate) async fn send_payment(
    node: &Node,
    request: PayRequest,
) -> Result<PaymentReceipt, ControlError> {
    Rule::HtlcLimits.require_at_least("amount_msat", request.amount_msat, 1)?;
    let backing = match decode_approval(&request.approval)? {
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
            Backing::Allowance
        }
    };
    let mut parts = FuturesUnordered::new();
    let mut unsent_msat = request.amount_msat;
    let mut failed_slots = Vec::new();
    let mut attempt_count = 0;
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
            None => {
                return result.map(|preimage| PaymentReceipt {
                    preimage,
                    attempt_count,
                });
            }
            Some((_, _, Ok(Outcome::Fulfilled(preimage)))) => result = Ok(preimage),
            Some((slot, amount_msat, failure)) => {
                unsent_msat += amount_msat;
                failed_slots.push(slot);
                if let (Err(error), Err(_)) = (failure, &result) {
                    result = Err(error);
                }
            }
        }
    }
}

/// Registers the parts from before the start, and returns the amounts of those that fail.
pub(crate) async fn resume_payments(node: Arc<Node>) {
    let guard = node.payments.book_lock.lock().await;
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
            let Some(channel) = node.registry.find_by_slot(route.slot) else {
                continue;
            };
            channel.retain_ticket(route.ticket);
            let offer = Offer {
                route,
                backing: Backing::Payment,
                payment_hash: entry.payment.payment_hash,
                payload: None,
            };
            let node = node.clone();
            tokio::spawn(async move { drop(finish_part(&node, &channel, offer).await) });
        }
    }
    node.unrebuilt_slot_count.fetch_sub(1, Ordering::SeqCst);
}

/// Records `approval` unless an earlier attempt has, and drops the expired payments that have ended.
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
        payment.amount_msat.saturating_add(payment.fee_limit_msat),
    )?;
    let now_s = SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_secs());
    check_expiry(approval.proposal.expires_at_s, now_s)?;
    let _guard = node.payments.book_lock.lock().await;
    node.client.reserve_payment_slot().await?;
    let state = node.client.resume_slot(PAYMENT_SLOT).await?.state;
    match state.payments.find_entry(&request.payment_hash) {
        Some(entry) if !entry.parts.is_empty() => {
            return Err(ControlError::Refused(
                "the payment is paid or in flight".into(),
            ));
        }
        Some(entry) if entry.expires_at_s > now_s => return Ok(()),
        _ => {}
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
    Ok(submit_book_step(node, operations).await?)
}

/// Divides `amount_msat` among the peer's channels: those without a failure first, then the largest.
fn split_payment(
    node: &Node,
    request: &PayRequest,
    amount_msat: u64,
    failed_slots: &[Slot],
) -> Result<Vec<(Arc<ChannelHandle>, u64)>, ControlError> {
    if let Some(reason) = node.find_htlc_overload() {
        return Err(ControlError::Unavailable(reason.into()));
    }
    let channels = node
        .registry
        .list_peer_channels(&request.peer_id)
        .into_iter();
    let mut shares: Vec<_> = channels
        .filter_map(|channel| Some((channel.clone(), compute_spendable_msat(&channel)?)))
        .collect();
    shares.sort_by_key(|(channel, spendable_msat)| {
        (
            failed_slots.contains(&channel.slot),
            u64::MAX - spendable_msat,
        )
    });
    let mut remaining_msat = amount_msat;
    shares.retain_mut(|(_, share_msat)| {
        *share_msat = remaining_msat.min(*share_msat);
        remaining_msat -= *share_msat;
        *share_msat > 0
    });
    if remaining_msat > 0 {
        return Err(ControlError::Unavailable(format!(
            "the usable channels with the peer can send {} of {amount_msat} msat",
            amount_msat - remaining_msat
        )));
    }
    Ok(shares)
}

/// Returns our balance above the reserve and, if we are the funder, twice the fee with one more HTLC.
fn compute_spendable_msat(handle: &ChannelHandle) -> Option<u64> {
    handle.build_summary().filter(|summary| summary.is_usable)?;
    let state = handle.get_state();
    let channel = state.channel.as_ref()?;
    let parameters = channel.parameters();
    let fee_sat = parameters.funder.select(
        compute_funder_cost_sat(2 * channel.feerate_per_kw, channel.htlcs.len() + 1),
        0,
    );
    let balance_msat = u64::try_from(
        channel
            .compute_balances(Side::Remote, Generation::Newest)
            .local_msat,
    )
    .ok()?;
    let spendable_msat = balance_msat
        .checked_sub((parameters.remote_config.channel_reserve_sat + fee_sat) * 1000)?;
    Some(spendable_msat.min(parameters.remote_config.max_htlc_value_in_flight_msat))
}

async fn send_part(
    node: &Node,
    request: &PayRequest,
    channel: &ChannelHandle,
    backing: Backing,
    amount_msat: u64,
) -> Result<Outcome, ControlError> {
    let build_error = |reason: &str| ControlError::Unavailable(reason.into());
    let cltv_expiry = node.follower.get_height().unwrap_or(0) + PAYMENT_EXPIRY_BLOCKS;
    check_offer_expiry(node, cltv_expiry).map_err(build_error)?;
    let route = Route {
        slot: channel.slot,
        ticket: channel.allocate_ticket().map_err(build_error)?,
        amount_msat,
        cltv_expiry,
    };
    let payment_hash = request.payment_hash;
    if backing == Backing::Payment {
        let _guard = node.payments.book_lock.lock().await;
        let result = submit_book_step(
            node,
            vec![Operation::RoutePayment {
                payment_hash,
                route,
            }],
        )
        .await;
        result.inspect_err(|_| channel.drop_ticket(route.ticket))?;
    }
    finish_part(
        node,
        channel,
        Offer {
            route,
            backing,
            payment_hash,
            payload: Some(request.payload),
        },
    )
    .await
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
    channel.send_input(Input::Offer(Box::new(offer)));
    let outcome = receiver
        .await
        .map_err(|_| ControlError::Unavailable("the node is stopping".into()))?;
    let mut is_routed = backing == Backing::Payment;
    while is_routed && matches!(outcome, Outcome::Released(Evidence::Certified)) {
        let _guard = node.payments.book_lock.lock().await;
        let operations = vec![Operation::UnroutePayment {
            payment_hash,
            route,
        }];
        is_routed = submit_book_step(node, operations)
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
        (Some(violation), Outcome::Released(_)) => Err(ControlError::Refused(format!(
            "a part was refused by the devices: {violation}"
        ))),
        _ => Ok(outcome),
    }
}

async fn submit_book_step(node: &Node, operations: Vec<Operation>) -> Result<(), ClientError> {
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
