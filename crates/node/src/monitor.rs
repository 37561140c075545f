//! Background tasks that pass changes of the ledger and of the quorum to the channels.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::Phase;
use lnquorum_protocol::ledger::LedgerView;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::channel::{Input, Outcome};
use crate::node::Node;
use lnquorum_onchain::{CloseReason, OnChainEvent};

/// How long the quorum may be absent before peers are disconnected.
pub(crate) const QUORUM_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The least interval between two notifications at one height.
const LEDGER_NOTIFICATION_INTERVAL: Duration = Duration::from_millis(500);
const FEERATE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// An anchor pays for confirmation, so a commitment needs only a feerate that relays.
const COMMITMENT_TARGET_BLOCKS: u32 = 144;
pub(crate) const FUNDING_SPENT_REASON: &str = "the funding output is spent";
pub(crate) const REQUESTED_REASON: &str = "a force close was requested";
pub(crate) const HTLC_DEADLINE_REASON: &str = "an HTLC has reached its deadline";

/// Notifies the unconfirmed channels of each new height at once, and of other changes in batches.
pub(crate) async fn follow_ledger(node: Arc<Node>) {
    let mut changes = node.chain_tracker.subscribe_changes();
    loop {
        let height = node.chain_tracker.get_height();
        mark_spent_channels(&node);
        node.ledger_changes.send_replace(());
        let deadline = Instant::now() + LEDGER_NOTIFICATION_INTERVAL;
        if changes.changed().await.is_err() {
            return;
        }
        while node.chain_tracker.get_height() == height
            && matches!(timeout_at(deadline, changes.changed()).await, Ok(Ok(())))
        {}
    }
}

/// Stops the funded channels whose closing transaction the view still searches for. The resolver
/// reports a close only after that search, which can take hours.
fn mark_spent_channels(node: &Node) {
    for outpoint in node.chain_tracker.list_spend_searches() {
        if let Some(handle) =
            (node.registry).find_by_id(&ChannelId::from_funding_outpoint(&outpoint))
            && let Some(channel) = &handle.get_state().channel
            && channel.parameters().funding_outpoint == outpoint
            && channel.phase != Phase::Opening
        {
            handle.mark_closing(node, FUNDING_SPENT_REASON);
        }
    }
}

/// Stops the channels that a watchtower closes, before their commitments confirm.
pub(crate) async fn follow_close_requests(node: Arc<Node>) {
    node.onchain.follow_close_requests(&node.client).await;
}

/// Keeps the target feerate current, and wakes the channels that we fund when it changes.
pub(crate) async fn follow_feerate(node: Arc<Node>) {
    loop {
        if let Some(feerate_per_kw) = estimate_commitment_feerate(&node).await
            && node
                .target_feerate_per_kw
                .swap(feerate_per_kw, Ordering::Relaxed)
                != feerate_per_kw
        {
            let handles = node.registry.list_channels();
            let funded = handles
                .iter()
                .filter(|handle| handle.setup.context.parameters().funder == Side::Local);
            funded.for_each(|handle| handle.wake_task());
        }
        sleep(FEERATE_POLL_INTERVAL).await;
    }
}

pub(crate) async fn estimate_commitment_feerate(node: &Node) -> Option<u32> {
    let estimate = node
        .chain_tracker
        .get_rpc()
        .estimate_feerate(COMMITMENT_TARGET_BLOCKS)
        .await
        .ok()?;
    let limits = &node.client.get_settings().limits;
    let feerate_per_kw = u32::try_from(estimate.to_sat_per_kwu()).unwrap_or(u32::MAX);
    Some(
        feerate_per_kw
            .max(limits.min_feerate_per_kw)
            .min(limits.max_feerate_per_kw),
    )
}

/// Drops every connection once the quorum has been absent for the grace period. The peers then
/// stop sending updates, and no channel is failed.
pub(crate) async fn follow_availability(node: Arc<Node>) {
    let mut availability = node.client.subscribe_availability();
    while availability
        .wait_for(|is_available| !is_available)
        .await
        .is_ok()
    {
        if !wait_for_quorum(&node).await {
            let connections = node.registry.list_connections();
            if !connections.is_empty() && !node.client.is_yielding() {
                tracing::warn!(
                    peer_count = connections.len(),
                    "no update quorum: disconnecting the peers"
                );
            }
            connections.iter().for_each(|connection| connection.close());
            if node.client.is_fenced() {
                return;
            }
            if node.client.is_yielding() {
                availability.changed().await.ok();
            }
        }
    }
}

/// Tells whether an update quorum is reachable within the grace period, which starts after a rotation.
/// A node that hands over has no grace period.
pub(crate) async fn wait_for_quorum(node: &Node) -> bool {
    if node.client.is_yielding() {
        return false;
    }
    let mut availability = node.client.subscribe_availability();
    let wait = async {
        drop(node.update_gate.enter().await);
        let wait = availability.wait_for(|is_available| *is_available);
        matches!(timeout(QUORUM_GRACE_PERIOD, wait).await, Ok(Ok(_)))
    };
    tokio::select! {
        is_available = wait => is_available,
        // The peers must move to the successor at once.
        () = node.client.wait_until_fenced() => false,
    }
}

pub(crate) async fn relay_onchain_events(
    node: Arc<Node>,
    mut events: mpsc::Receiver<OnChainEvent>,
) {
    while let Some(event) = events.recv().await {
        match event {
            OnChainEvent::Closing { slot, reason } => {
                let reason = match reason {
                    CloseReason::Requested => REQUESTED_REASON,
                    CloseReason::HtlcDeadline => HTLC_DEADLINE_REASON,
                    CloseReason::FundingSpent => FUNDING_SPENT_REASON,
                };
                if let Some(handle) = node.registry.find_by_slot(slot) {
                    handle.mark_closing(&node, reason);
                }
            }
            OnChainEvent::HtlcFulfilled {
                slot,
                offer_id,
                backing,
                preimage,
                is_uncertain,
            } => {
                let outcome = match is_uncertain {
                    true => Outcome::Forgotten,
                    false => Outcome::Fulfilled(preimage),
                };
                node.report_outcome(slot, offer_id, backing, outcome);
            }
            OnChainEvent::HtlcFailed {
                slot,
                offer_id,
                backing,
                evidence,
            } => {
                node.report_outcome(slot, offer_id, backing, Outcome::Released(evidence));
            }
            OnChainEvent::OutputSpent { .. } => {}
            OnChainEvent::Confirmed { slot, evidence } => {
                if let Some(handle) = node.registry.find_by_slot(slot) {
                    handle.send_input(Input::CloseConfirmed(Box::new(evidence)));
                }
            }
            OnChainEvent::Resolved { slot, evidence } => {
                if let Some(handle) = node.registry.find_by_slot(slot) {
                    handle.mark_resolved(evidence);
                }
            }
        }
    }
}
