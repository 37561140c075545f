//! Routes that no peer will resolve, and that would cost a second channel.
//!
//! A watchtower closes the outgoing channel of an expired route whose ticket is unused, so the node
//! cancels that ticket first. The upstream peer closes the incoming channel of an HTLC that
//! expires, so the node writes off a small forward that the ledger has not resolved by then.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use lnquorum_protocol::{
    Backing, ChargeSubject, Evidence, LiveHtlc, Route, Slot, SlotState, Source,
};
use tokio::time::{Instant, timeout};

use crate::channel::{Input, Offer, Outcome};
use crate::node::Node;

/// Blocks before the expiry of its incoming HTLC from which a small forward is written off.
const WRITE_OFF_MARGIN_BLOCKS: u32 = 6;
/// The longest time between two passes. It is less than the validity of a charge.
const PASS_INTERVAL: Duration = Duration::from_secs(60);
const VOTER_HEIGHT_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// Resolves the stalled routes of all channels after each block.
pub(crate) async fn resolve_stalled_routes(node: Arc<Node>) {
    tokio::join!(follow_certified_routes(&node), follow_pending_routes(&node));
}

async fn follow_certified_routes(node: &Node) {
    let mut last_height = None;
    loop {
        let height = wait_for_pass(node, &mut last_height).await;
        let settings = node.client.get_settings();
        let mut write_offs = Vec::new();
        for handle in node.registry.list_channels() {
            let state = handle.get_state();
            cancel_stalled_tickets(node, &state, handle.is_closing(), height);
            for (live, route) in state.list_routes() {
                if live.htlc.cltv_expiry <= height + WRITE_OFF_MARGIN_BLOCKS
                    && route.cltv_expiry <= height
                    && settings.limits.check_small_forward(&route).is_ok()
                    && live.removal.is_none()
                    && !handle.is_closing()
                    && node
                        .registry
                        .find_connection(&handle.setup.peer_id)
                        .is_some()
                {
                    let source = Source {
                        slot: state.slot,
                        htlc_id: live.htlc.id,
                    };
                    write_offs.push(write_off_forward(node, source, route));
                }
            }
            tokio::task::consume_budget().await;
        }
        join_all(write_offs).await;
    }
}

/// A step stays pending at a minority of the voters if its channel closes, because no later step
/// follows. A watchtower counts its routes too.
async fn follow_pending_routes(node: &Node) {
    let (mut last_height, mut read_slots) = (None, HashSet::new());
    loop {
        let previous_height = last_height.unwrap_or(0);
        let height = wait_for_pass(node, &mut last_height).await;
        let may_have_pending_route = |live: &LiveHtlc| {
            live.is_routable()
                && live.get_route().is_none()
                && live.htlc.cltv_expiry > previous_height
        };
        let mut handles = Vec::new();
        for handle in node.registry.list_channels() {
            handles.extend(handle.is_closing().then_some(handle));
            tokio::task::consume_budget().await;
        }
        let handles = futures::stream::iter(handles);
        let pass = handles.for_each_concurrent(MAX_CONCURRENT_READ_COUNT, |handle| {
            let state = handle.get_state();
            // The step that holds an HTLC can route it too, and then no certified state has the HTLC.
            let is_candidate = read_slots.insert(state.slot)
                || (state.channel.iter().flat_map(|channel| &channel.htlcs))
                    .any(may_have_pending_route);
            async move {
                tokio::task::consume_budget().await;
                if is_candidate {
                    for pending in read_pending_states(node, state.slot).await {
                        cancel_stalled_tickets(node, &pending, true, height);
                    }
                }
            }
        });
        pass.await;
    }
}

/// Waits for a height other than `last_height`, or for [`PASS_INTERVAL`], and returns the height.
/// That is the voters' while the node's bitcoind lags or fails.
async fn wait_for_pass(node: &Node, last_height: &mut Option<u32>) -> u32 {
    let (mut changes, started_at) = (node.follower.subscribe_changes(), Instant::now());
    loop {
        match node.client.get_highest_height() {
            Some(height)
                if Some(height) != *last_height || started_at.elapsed() >= PASS_INTERVAL =>
            {
                return *last_height.insert(height);
            }
            _ => drop(timeout(VOTER_HEIGHT_POLL_INTERVAL, changes.changed()).await),
        }
    }
}

/// Reads from as many voters as answer, because one of them may be the only one with a step.
async fn read_pending_states(node: &Node, slot: Slot) -> Vec<Arc<SlotState>> {
    let cluster = node.client.cluster();
    for voter_count in (cluster.quorums().close..=cluster.voters().len()).rev() {
        if let Ok(record) = node.client.read_record_from(slot, voter_count).await {
            return record.pending_states;
        }
    }
    Vec::new()
}

/// Cancels the tickets of the routes in `state` whose forward no device will sign.
fn cancel_stalled_tickets(node: &Node, state: &SlotState, is_closing: bool, height: u32) {
    for (live, route) in state.list_routes() {
        let margin_blocks = node.client.get_settings().limits.min_expiry_margin_blocks;
        if is_closing || route.cltv_expiry < height + margin_blocks {
            cancel_ticket(node, state.slot, live, route);
        }
    }
}

/// Cancels the ticket of `route`, if it is unused. `live` is its incoming HTLC in `slot`.
pub(crate) fn cancel_ticket(node: &Node, slot: Slot, live: &LiveHtlc, route: Route) {
    if let Some(outgoing) = node.registry.find_by_slot(route.slot)
        && let Some(channel) = &outgoing.get_state().channel
        && channel.tickets.is_unused(route.ticket)
    {
        outgoing.send_input(Input::Offer(Box::new(Offer {
            route,
            backing: Backing::Forward(Source {
                slot,
                htlc_id: live.htlc.id,
            }),
            payment_hash: live.htlc.payment_hash,
            onion: None,
        })));
    }
}

/// Charges the forward of `source` to the daily limit and fails it back, unless it has an outcome.
async fn write_off_forward(node: &Node, source: Source, route: Route) {
    let state = node.client.get_state(route.slot);
    let Some(outgoing) = state.as_ref().and_then(|state| state.channel.as_ref()) else {
        return;
    };
    let is_live =
        (outgoing.find_offered_htlc(route.ticket)).is_some_and(|live| !live.is_fulfilled());
    if !is_live && !outgoing.tickets.is_unused(route.ticket) {
        return;
    }
    let (Source { slot, htlc_id }, amount_msat) = (source, route.amount_msat);
    match (node
        .client
        .obtain_charge(ChargeSubject::WriteOff(source), amount_msat))
    .await
    {
        Ok(()) => {
            tracing::info!(slot, htlc_id, amount_msat, "writing off a small forward");
            let outcome = Outcome::Released(Evidence::WriteOff);
            node.report_outcome(route.slot, route.ticket, Backing::Forward(source), outcome);
        }
        Err(error) => {
            tracing::warn!(slot, htlc_id, amount_msat, %error, "cannot write off a small forward")
        }
    }
}
