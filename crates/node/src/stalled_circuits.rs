//! Circuits that no peer will resolve, and that would cost a second channel.
//!
//! A watchtower closes the outgoing channel of an expired circuit whose offer id is unused, so the node
//! cancels that offer id first. The upstream peer closes the incoming channel of an HTLC that
//! expires, so the node writes off a small forward that the ledger has not resolved by then.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use lnquorum_protocol::{
    Backing, ChargeSubject, Evidence, IncomingHtlcId, LiveHtlc, PaymentCircuit, Slot, SlotState,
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

/// Resolves the stalled circuits of all channels after each block.
pub(crate) async fn resolve_stalled_circuits(node: Arc<Node>) {
    tokio::join!(
        follow_certified_circuits(&node),
        follow_pending_circuits(&node)
    );
}

async fn follow_certified_circuits(node: &Node) {
    let mut last_height = None;
    loop {
        let height = wait_for_pass(node, &mut last_height).await;
        let settings = node.client.get_settings();
        let mut write_offs = Vec::new();
        for handle in node.registry.list_channels() {
            let state = handle.get_state();
            cancel_stalled_offer_ids(node, &state, handle.is_closing(), height);
            for (live, circuit) in state.list_circuits() {
                if live.htlc.cltv_expiry <= height + WRITE_OFF_MARGIN_BLOCKS
                    && circuit.cltv_expiry <= height
                    && settings.limits.check_small_forward(&circuit).is_ok()
                    && live.removal.is_none()
                    && !handle.is_closing()
                    && node
                        .registry
                        .find_connection(&handle.setup.peer_id)
                        .is_some()
                {
                    let incoming_htlc_id = IncomingHtlcId {
                        slot: state.slot,
                        htlc_id: live.htlc.id,
                    };
                    write_offs.push(write_off_forward(node, incoming_htlc_id, circuit));
                }
            }
            tokio::task::consume_budget().await;
        }
        join_all(write_offs).await;
    }
}

/// A step stays pending at a minority of the voters if its channel closes, because no later step
/// follows. A watchtower counts its circuits too.
async fn follow_pending_circuits(node: &Node) {
    let (mut last_height, mut read_slots) = (None, HashSet::new());
    loop {
        let previous_height = last_height.unwrap_or(0);
        let height = wait_for_pass(node, &mut last_height).await;
        let may_have_pending_circuit = |live: &LiveHtlc| {
            live.is_routable()
                && live.get_circuit().is_none()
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
                    .any(may_have_pending_circuit);
            async move {
                tokio::task::consume_budget().await;
                if is_candidate {
                    for pending in read_pending_states(node, state.slot).await {
                        cancel_stalled_offer_ids(node, &pending, true, height);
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
    let (mut changes, started_at) = (node.chain_tracker.subscribe_changes(), Instant::now());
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

/// Cancels the offer ids of the circuits in `state` whose forward no device will sign.
fn cancel_stalled_offer_ids(node: &Node, state: &SlotState, is_closing: bool, height: u32) {
    for (live, circuit) in state.list_circuits() {
        let margin_blocks = node.client.get_settings().limits.min_expiry_margin_blocks;
        if is_closing || circuit.cltv_expiry < height + margin_blocks {
            cancel_offer_id(node, state.slot, live, circuit);
        }
    }
}

/// Cancels the offer id of `circuit`, if it is unused. `live` is its incoming HTLC in `slot`.
pub(crate) fn cancel_offer_id(node: &Node, slot: Slot, live: &LiveHtlc, circuit: PaymentCircuit) {
    if let Some(outgoing) = node.registry.find_by_slot(circuit.slot)
        && let Some(channel) = &outgoing.get_state().channel
        && channel.offer_ids.is_unused(circuit.offer_id)
    {
        outgoing.send_input(Input::Offer(Box::new(Offer {
            circuit,
            backing: Backing::Forward(IncomingHtlcId {
                slot,
                htlc_id: live.htlc.id,
            }),
            payment_hash: live.htlc.payment_hash,
            onion: None,
        })));
    }
}

/// Charges the forward of `incoming_htlc_id` to the daily limit and fails it back, unless it has an outcome.
async fn write_off_forward(node: &Node, incoming_htlc_id: IncomingHtlcId, circuit: PaymentCircuit) {
    let state = node.client.get_state(circuit.slot);
    let Some(outgoing) = state.as_ref().and_then(|state| state.channel.as_ref()) else {
        return;
    };
    let is_live =
        (outgoing.find_offered_htlc(circuit.offer_id)).is_some_and(|live| !live.is_fulfilled());
    if !is_live && !outgoing.offer_ids.is_unused(circuit.offer_id) {
        return;
    }
    let (IncomingHtlcId { slot, htlc_id }, amount_msat) = (incoming_htlc_id, circuit.amount_msat);
    match (node
        .client
        .obtain_charge(ChargeSubject::WriteOff(incoming_htlc_id), amount_msat))
    .await
    {
        Ok(()) => {
            tracing::info!(slot, htlc_id, amount_msat, "writing off a small forward");
            let outcome = Outcome::Released(Evidence::WriteOff);
            node.report_outcome(
                circuit.slot,
                circuit.offer_id,
                Backing::Forward(incoming_htlc_id),
                outcome,
            );
        }
        Err(error) => {
            tracing::warn!(slot, htlc_id, amount_msat, %error, "cannot write off a small forward")
        }
    }
}
