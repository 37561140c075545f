//! What each control request does.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Address, Network};
use futures::future::join_all;
use lnquorum_channel::wire::ChannelId;
use lnquorum_client::ClientError;
use lnquorum_protocol::Violation;
use lnquorum_protocol::history::{HistoryProgress, HistoryRequest, HistoryResponse};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::Account;
use serde::Serialize;
use serde_json::Value;

use super::channel_details::{ChannelDetails, list_htlcs};
use super::closing::{force_close, negotiate_close};
use super::{
    ChannelPhase, ChannelSummary, ControlError, FeePolicy, NodeInfo, Request, decode_approval,
};
use crate::channel::{ChannelHandle, Input};
use crate::data_log::append_record;
use crate::invoices::bolt11::create_bolt11_invoice;
use crate::invoices::commands::{cancel_invoice, create_invoice, find_invoice, list_invoices};
use crate::node::{Node, get_offer_height};
use crate::payment_store::Record;
use crate::{NodeHandle, opening, payments, reservations};
use lnquorum_onchain::{Backend, OnChainError, WithdrawalError};

/// Leaves `status` time for its other request.
const VOTER_HISTORY_TIMEOUT: Duration = Duration::from_secs(1);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn handle_request(
    handle: &NodeHandle,
    request: Request,
) -> Result<Value, ControlError> {
    let node = &handle.node;
    // A fenced node still serves its history and its fees, which its successor may lack.
    if matches!(request, Request::ListHistory(_) | Request::GetFees) {
        return execute_request(handle, request).await;
    }
    if node.client.is_fenced() {
        return Err(ClientError::Fenced.into());
    }
    let has_effect = request.has_effect_without_answer();
    // The channel tasks of a fenced node report no more outcomes.
    let result = tokio::select! {
        biased;
        result = execute_request(handle, request) => result,
        () = node.client.wait_until_fenced() => Err(ClientError::Fenced.into()),
    };
    match result {
        Err(ControlError::Unavailable(reason) | ControlError::Refused(reason))
            if has_effect && node.client.is_fenced() =>
        {
            Err(ControlError::Pending(format!(
                "this node's successor may carry out the request: {reason}"
            )))
        }
        result => result,
    }
}

async fn execute_request(handle: &NodeHandle, request: Request) -> Result<Value, ControlError> {
    let (node, peers) = (&handle.node, &handle.peer_server);
    match request {
        Request::GetInfo => encode_answer(build_info(node)?),
        Request::GetVoterHistories => encode_answer(read_voter_histories(node).await),
        Request::ListChannels => {
            wait_for_phases(node, &node.registry.list_channels()).await;
            encode_answer(list_summaries(node))
        }
        Request::ShowChannel { channel_id } => {
            let handle = find_channel(node, channel_id)?;
            wait_for_phases(node, std::slice::from_ref(&handle)).await;
            let resolution = node
                .onchain
                .get_resolution(handle.slot)
                .map(encode_answer)
                .transpose()?;
            encode_answer(handle.build_summary().map(|summary| ChannelDetails {
                summary: ChannelSummary {
                    resolution,
                    ..summary
                },
                htlcs: list_htlcs(node, &handle),
                outbound_route: (handle.alias, handle.get_forwarding_terms(node)).into(),
                inbound_route: handle.get_inbound_route(node).map(Into::into),
            }))
        }
        Request::ReserveSlot => encode_answer(reservations::reserve_slot(node).await?.slot),
        Request::OpenChannel(request) => encode_answer(opening::open_channel(node, request).await?),
        Request::OpenBatch(request) => encode_answer(opening::open_batch(node, request).await?),
        Request::CloseChannelAtFeerate {
            channel_id,
            feerate_per_kw,
        } => {
            let handle = find_channel(node, channel_id)?;
            encode_answer(negotiate_close(node, &handle, Some(feerate_per_kw)).await?)
        }
        Request::CloseChannel { channel_id, force } => {
            let handle = find_channel(node, channel_id)?;
            encode_answer(if force {
                force_close(node, &handle).await?
            } else {
                negotiate_close(node, &handle, None).await?
            })
        }
        Request::CreateInvoice { amount_msat } => {
            encode_answer(create_invoice(node, amount_msat).await?)
        }
        Request::CreateBolt11Invoice(request) => {
            encode_answer(create_bolt11_invoice(node, request).await?)
        }
        Request::ListInvoices => encode_answer(list_invoices(node, None)),
        Request::ShowInvoice { payment_hash } => encode_answer(find_invoice(node, payment_hash)?),
        Request::CancelInvoice { payment_hash } => {
            encode_answer(cancel_invoice(node, payment_hash).await?)
        }
        Request::Pay(request) => encode_answer(payments::pay_hash(node, request).await?),
        Request::PayInvoice(request) => encode_answer(payments::pay_invoice(node, request).await?),
        Request::Rebalance(request) => {
            encode_answer(payments::rebalance_channels(node, request).await?)
        }
        Request::Withdraw { approval } => {
            let approval = decode_approval(&approval)?
                .ok_or_else(|| ControlError::Refused("the approval is empty".into()))?;
            let (wallet, now_s) = (node.onchain.get_wallet(), node.client.get_time_s());
            encode_answer(wallet.withdraw(approval, now_s).await?.txids)
        }
        Request::GetFees => encode_answer(node.fee_policies.build_schedule()),
        Request::SetDefaultFee(policy) => set_fee_policy(node, None, Some(policy)).await,
        Request::SetChannelFee { channel_id, policy } => {
            find_channel(node, channel_id)?;
            set_fee_policy(node, Some(channel_id), policy).await
        }
        Request::ListHistory(request) => {
            let result = node.accounting.read_page(request).await;
            encode_answer(result.map_err(|error| {
                ControlError::Refused(format!("cannot read the history: {error}"))
            })?)
        }
        Request::ConnectPeer(request) => encode_answer(peers.add_peer(request).await?),
        Request::ListPeers => encode_answer(peers.list_peers()),
        Request::DisconnectPeer { peer_id, force } => {
            encode_answer(peers.remove_peer(peer_id, force).await?)
        }
        Request::Subscribe => Ok(Value::Null),
    }
}

/// Waits until a starting node has learned from the ledger which of `handles` are closed.
async fn wait_for_phases(node: &Node, handles: &[Arc<ChannelHandle>]) {
    for handle in handles {
        while handle.is_phase_provisional(node) {
            tokio::time::sleep(PHASE_POLL_INTERVAL).await;
        }
    }
}

async fn read_voter_histories(node: &Node) -> Vec<Option<HistoryProgress>> {
    let read_history = async |voter| {
        let request = Backend::request_history(&node.client, voter, HistoryRequest::GetProgress);
        match tokio::time::timeout(VOTER_HISTORY_TIMEOUT, request).await {
            Ok(Ok(HistoryResponse::Progress(progress))) => Some(progress),
            _ => None,
        }
    };
    join_all(
        (0..)
            .take(node.client.cluster().voters().len())
            .map(read_history),
    )
    .await
}

async fn set_fee_policy(
    node: &Node,
    channel_id: Option<ChannelId>,
    policy: Option<FeePolicy>,
) -> Result<Value, ControlError> {
    append_record(node, Record::FeePolicy { channel_id, policy }).await?;
    let handles = match channel_id {
        Some(channel_id) => Vec::from_iter(node.registry.find_by_id(&channel_id)),
        None => node.registry.list_channels(),
    };
    (handles.iter()).for_each(|handle| handle.send_input(Input::TermsChanged));
    encode_answer(node.fee_policies.build_schedule())
}

fn build_info(node: &Node) -> Result<NodeInfo, ControlError> {
    let cluster = node.client.cluster();
    let network = cluster
        .manifest()
        .roster
        .get_network()
        .unwrap_or(Network::Regtest);
    let address = Address::from_script(cluster.wallet_script(), network)
        .map_err(|error| ControlError::Refused(error.to_string()))?;
    let mut summaries = list_summaries(node);
    summaries.retain(|summary| summary.phase != ChannelPhase::Closed);
    let handles = node.registry.list_channels();
    let funding_errors = Vec::from_iter(
        handles
            .iter()
            .filter_map(|handle| handle.get_funding_error()),
    );
    let is_ready = |summary: &&ChannelSummary| summary.phase == ChannelPhase::Ready;
    Ok(NodeInfo {
        ready_channel_count: summaries.iter().filter(is_ready).count(),
        failing_funding_count: funding_errors.len(),
        funding_error: funding_errors.into_iter().next(),
        lacks_fee_policy: node.accounting.has_inherited_channels() && node.fee_policies.is_empty(),
        is_data_log_full: crate::data_log::check_capacity(node).is_err(),
        wallet_address: address.to_string(),
        wallet_balance_sat: node.onchain.get_wallet().get_balance_sat(Account::Wallet),
        height: node.chain_tracker.get_height(),
        peer_count: node.registry.list_connections().len(),
        channel_count: summaries.len(),
        usable_channel_count: summaries.iter().filter(|summary| summary.is_usable).count(),
        nearest_htlc_expiry: summaries
            .iter()
            .filter_map(|summary| summary.nearest_htlc_expiry)
            .min(),
        htlc_refusal: (node.find_htlc_overload())
            .or_else(|| get_offer_height(node, &node.client.get_settings()).err()),
        uncertified_part_count: crate::payment_records::count_uncertified_records(node),
        health: encode_answer(node.client.get_health())?,
    })
}

fn list_summaries(node: &Node) -> Vec<ChannelSummary> {
    let mut summaries: Vec<_> = node
        .registry
        .list_channels()
        .iter()
        .filter_map(|handle| handle.build_summary())
        .collect();
    summaries.sort_unstable_by_key(|summary| summary.slot);
    summaries
}

fn find_channel(node: &Node, channel_id: ChannelId) -> Result<Arc<ChannelHandle>, ControlError> {
    node.registry
        .find_by_id(&channel_id)
        .ok_or_else(|| ControlError::Refused(format!("unknown channel {channel_id}")))
}

fn encode_answer(answer: impl Serialize) -> Result<Value, ControlError> {
    serde_json::to_value(answer)
        .map_err(|error| ControlError::Refused(format!("cannot encode the answer: {error}")))
}

impl From<ClientError> for ControlError {
    fn from(error: ClientError) -> Self {
        if matches!(error, ClientError::Log(_)) {
            // A record whose sync has failed can still be on the disk.
            Self::Pending(format!(
                "the restarted node may carry out the request: {error}"
            ))
        } else if error.is_retryable() {
            Self::Unavailable(error.to_string())
        } else {
            Self::Refused(error.to_string())
        }
    }
}

impl From<OnChainError> for ControlError {
    fn from(error: OnChainError) -> Self {
        match error {
            OnChainError::Unavailable(reason) => Self::Unavailable(reason),
            other if other.is_unavailable() => Self::Unavailable(other.to_string()),
            other => Self::Refused(other.to_string()),
        }
    }
}

impl From<WithdrawalError> for ControlError {
    fn from(error: WithdrawalError) -> Self {
        match error {
            WithdrawalError::Failed(_)
            | WithdrawalError::Incomplete { .. }
            | WithdrawalError::PendingConflict(_)
            | WithdrawalError::PendingTransfer(_)
            | WithdrawalError::Expired
            | WithdrawalError::Unknown(_)
            | WithdrawalError::ReservedByFunding(_)
            | WithdrawalError::ReservedByWithdrawal(_)
            | WithdrawalError::Reserved => Self::Pending(error.to_string()),
            WithdrawalError::WrongAdminOperation | WithdrawalError::Conflict { .. } => {
                Self::Refused(error.to_string())
            }
        }
    }
}

impl From<Violation> for ControlError {
    fn from(violation: Violation) -> Self {
        Self::Refused(violation.to_string())
    }
}
