//! The operator's requests to close a channel. Each is durable before it has any effect.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_client::{ClientError, LogError};
use lnquorum_onchain::{OnChainError, is_viable_mutual_close};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Phase, Slot};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::ControlError;
use crate::channel::{ChannelHandle, ChannelMetadata, Input};
use crate::close_requests::CloseRequest;
use crate::node::Node;
use crate::opening::parse_feerate;

const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
const FORCE_CLOSE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Broadcasts our commitment, unless a mutual close has confirmed or can confirm.
pub(super) async fn force_close(
    node: &Arc<Node>,
    handle: &Arc<ChannelHandle>,
) -> Result<Txid, ControlError> {
    if handle.get_state().get_next_local_number() == 0 {
        return Err(ControlError::Refused(
            "the channel has no commitment".into(),
        ));
    }
    request_close(node, handle.slot, true).await?;
    attempt_force_close(node, handle).await.map_err(|error| {
        tokio::spawn(continue_force_close(node.clone(), handle.clone()));
        build_pending_error(error)
    })
}

/// Repeats a stored request until the resolver has taken it over, or a mutual close makes it needless.
pub(crate) async fn continue_force_close(node: Arc<Node>, handle: Arc<ChannelHandle>) {
    while !handle.is_closing() && attempt_force_close(&node, &handle).await.is_err() {
        sleep(FORCE_CLOSE_RETRY_DELAY).await;
    }
}

/// Acts on a request of an earlier process that this one learns of after its start.
pub(crate) fn resume_close(node: &Arc<Node>, request: CloseRequest) {
    let handle = (node.registry.find_by_slot(request.slot)).filter(|_| request.is_active());
    match handle {
        Some(handle) if request.is_forced => {
            drop(tokio::spawn(continue_force_close(node.clone(), handle)))
        }
        Some(handle) => handle.send_input(Input::Shutdown(oneshot::channel().0)),
        None => {}
    }
}

/// Tells whether the operator has asked any host for that kind of close.
pub(crate) fn is_close_requested(node: &Node, slot: Slot, is_forced: bool) -> bool {
    node.close_requests
        .find_request(slot, is_forced)
        .unwrap_or_else(|| {
            let channel_metadata = ChannelMetadata::load(&node.client, slot);
            match is_forced {
                true => channel_metadata.is_force_close_requested,
                false => channel_metadata.is_shutdown_requested,
            }
        })
}

/// Stores the operator's request. Each error is [`ControlError::Pending`], because one of the two
/// stores can have the request although the other has failed.
async fn request_close(node: &Node, slot: Slot, is_forced: bool) -> Result<(), ControlError> {
    (store_close_request(node, slot, is_forced, true).await).map_err(|error| {
        ControlError::Pending(format!("the restarted node may close the channel: {error}"))
    })
}

/// Makes a request or its withdrawal durable in both stores of this host, without a step.
async fn store_close_request(
    node: &Node,
    slot: Slot,
    is_forced: bool,
    is_active: bool,
) -> Result<(), ClientError> {
    let update = |channel_metadata: &mut ChannelMetadata| match is_forced {
        true => channel_metadata.is_force_close_requested = is_active,
        false => channel_metadata.is_shutdown_requested = is_active,
    };
    let (annotated, stored) = tokio::join!(
        ChannelMetadata::update(&node.client, slot, update),
        node.close_requests
            .store_request(slot, is_forced, is_active)
    );
    annotated.and(stored.map_err(|error| LogError(error.to_string()).into()))
}

/// Returns only a transaction that the ledger has.
async fn attempt_force_close(node: &Node, handle: &ChannelHandle) -> Result<Txid, OnChainError> {
    if !handle.is_closing()
        && let Some(txid) = find_viable_close(node, handle).await?
    {
        store_close_request(node, handle.slot, true, false).await?;
        return Ok(txid);
    }
    let reason = "the operator requested a force close";
    let is_first_request = handle.mark_closing(node, reason);
    let result = node.onchain.force_close(handle.slot).await;
    // Sent after the broadcast, so that the peer's commitment does not compete with ours. The peer
    // pays for a close that is not worth its fee to us.
    let is_decided = matches!(result, Ok(_) | Err(OnChainError::NotWorthFee { .. }));
    if let Some(connection) = node
        .registry
        .find_connection(&handle.setup.peer_id)
        .filter(|_| is_first_request && is_decided)
    {
        connection.send_error(handle.id, reason);
    }
    result
}

/// Starts a mutual close, or raises its fee to `feerate_per_kw` or else to the estimate.
pub(super) async fn negotiate_close(
    node: &Node,
    handle: &ChannelHandle,
    feerate_per_kw: Option<u32>,
) -> Result<Txid, ControlError> {
    if handle.is_closing() {
        return Err(ControlError::Refused(
            "the channel is already closing on the ledger".into(),
        ));
    }
    parse_feerate(node, feerate_per_kw)?;
    if ChannelMetadata::load(&node.client, handle.slot).closing_feerate_per_kw != feerate_per_kw {
        let update = |channel_metadata: &mut ChannelMetadata| {
            channel_metadata.closing_feerate_per_kw = feerate_per_kw
        };
        ChannelMetadata::update(&node.client, handle.slot, update).await?;
    }
    request_close(node, handle.slot, false).await?;
    let (reply, receiver) = oneshot::channel();
    handle.send_input(Input::Shutdown(reply));
    let result = receiver.await;
    (result.map_err(|_| build_pending_error("too many requests wait for this close"))?)
        .map_err(build_pending_error)
}

/// Returns the transaction that closes a channel after `shutdown`, if it has confirmed, or is a
/// mutual close with enough fee. It asks the ledger, so it works after a restart too.
pub(crate) async fn find_viable_close(
    node: &Node,
    handle: &ChannelHandle,
) -> Result<Option<Txid>, OnChainError> {
    let state = handle.get_state();
    let channel = state.get_channel()?;
    if channel.phase != Phase::Shutdown {
        return Ok(None);
    }
    let (rpc, outpoint) = (
        node.chain_tracker.get_rpc(),
        channel.parameters().funding_outpoint,
    );
    if let Some(&Some(txid)) = rpc.get_mempool_spenders(&[outpoint]).await?.first() {
        return Ok((is_viable_mutual_close(rpc, channel, txid).await?).then_some(txid));
    }
    // It may have confirmed in a block that the chain tracker has not read.
    (timeout(
        SYNC_TIMEOUT,
        node.chain_tracker.wait_for_outpoints(&[outpoint]),
    )
    .await)
        .map_err(|_| OnChainError::Unavailable("the ledger view is stale".into()))?;
    let spend = node.chain_tracker.get_spend(&outpoint).into_found();
    Ok(spend.map(|spend| spend.transaction.compute_txid()))
}

/// A close that has begun cannot be withdrawn, whatever delays it.
fn build_pending_error(cause: impl Display) -> ControlError {
    ControlError::Pending(format!("the node keeps closing the channel: {cause}"))
}
