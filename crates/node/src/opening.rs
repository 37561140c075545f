//! Channel establishment up to the first commitments: as fundee, and what that shares with the funder.

mod batch;
mod funder;

use std::sync::Arc;
use std::time::Duration;

use bitcoin::ScriptBuf;
use lnquorum_channel::wire::{
    AcceptChannel, ChannelId, Features, FundingSigned, Message, OpenChannel,
    PartialSignatureWithNonce, PublicNonceBytes,
};
use lnquorum_channel::{CommitmentFormat, PartyConfig, PartyKeys, Side};
use lnquorum_client::{CertifiedStep, ClientError, StepRequest};
use lnquorum_crypto::{Point, PublicNonce};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Limits, Opening, OpeningParameters, Operation, SlotState, get_party_keys};
use lnquorum_setup::{NodeId, NodeLimits};
use tokio::time::timeout;

pub(crate) use self::batch::open_batch;
pub(crate) use self::funder::{open_channel, parse_feerate};
use crate::channel::{
    ChannelTask, StepMetadata, build_wire_signature, parse_nonce, parse_peer_signatures,
};
use crate::control::ControlError;
use crate::negotiation::Negotiation;
use crate::node::Node;
use crate::peer::{Connection, PeerId};
use crate::reservations::{SlotLease, lease_slot};

const DUST_LIMIT_SAT: u64 = 354;
/// How long a funder may take to build its transaction, as when a person signs a PSBT.
const FUNDING_CREATED_TIMEOUT: Duration = Duration::from_secs(3600);

/// Answers `open_channel` in a task of its own.
pub(crate) fn start_accepting(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    request: OpenChannel,
) {
    let (node, connection, temporary_id) = (
        node.clone(),
        connection.clone(),
        request.temporary_channel_id,
    );
    let negotiation = match Negotiation::new(&node, &connection, temporary_id) {
        Ok(negotiation) => negotiation,
        Err(error) => return connection.send_error(temporary_id, &error.to_string()),
    };
    tokio::spawn(async move {
        if let Err(error) = accept_channel(&node, &connection, request, negotiation).await {
            tracing::debug!(%temporary_id, %error, "refusing a channel");
            connection.send_error(temporary_id, &error.to_string());
        }
    });
}

async fn accept_channel(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    request: OpenChannel,
    mut negotiation: Negotiation,
) -> Result<(), ControlError> {
    let _permit = node
        .reservations
        .negotiation_permits
        .try_acquire()
        .map_err(|_| ControlError::Unavailable("too many channels are being opened".into()))?;
    if request.chain_hash != node.get_chain_hash() {
        return Err(ControlError::Refused(format!(
            "expected chain_hash {}, got {}",
            node.get_chain_hash(),
            request.chain_hash
        )));
    }
    check_admission(&node.limits, &connection.peer_id, request.funding_sat)?;
    let format = CommitmentFormat::from_initial_feerate(request.feerate_per_kw);
    let peer_nonce = check_channel_type(
        request.feerate_per_kw,
        &request.channel_type,
        &request.next_local_nonce,
    )?;
    let limits = &node.client.get_settings().limits;
    let local_config = build_local_config(
        node,
        limits,
        format,
        request.funding_sat,
        request.config.dust_limit_sat,
    );
    OpeningParameters {
        funder: Side::Remote,
        funding_sat: request.funding_sat,
        push_msat: request.push_msat,
        feerate_per_kw: request.feerate_per_kw,
        local_config,
        remote_config: request.config,
    }
    .check(limits)?;
    let open_height = get_open_height(node).await?;
    let mut slot = lease_slot(node, true).await?;
    let (keys, first_per_commitment_point, nonce) = describe_slot(node, &slot.state)?;
    connection.send_message(AcceptChannel {
        temporary_channel_id: request.temporary_channel_id,
        minimum_depth: limits.confirmation_depth,
        config: local_config,
        keys,
        first_per_commitment_point,
        upfront_shutdown_script: ScriptBuf::new(),
        channel_type: request.channel_type.clone(),
        next_local_nonce: Some(nonce),
    });

    let Message::FundingCreated(created) =
        negotiation.receive_reply(FUNDING_CREATED_TIMEOUT).await?
    else {
        return Err(ControlError::Refused("expected funding_created".into()));
    };
    let funding_outpoint = created.get_funding_outpoint();
    let channel_id = ChannelId::from_funding_outpoint(&funding_outpoint);
    let _guard = node
        .registry
        .begin_opening(channel_id)
        .ok_or_else(|| ControlError::Refused(format!("channel {channel_id} exists")))?;
    negotiation.add_channel_id(node, channel_id)?;
    (node
        .chain_tracker
        .get_rpc()
        .check_new_funding(funding_outpoint))
    .await
    .map_err(lnquorum_client::ClientError::Rejected)?;
    let opening = Opening {
        peer_id: connection.peer_id,
        open_height,
        funder: Side::Remote,
        funding_outpoint,
        funding_sat: request.funding_sat,
        push_msat: request.push_msat,
        push_approval: None,
        feerate_per_kw: request.feerate_per_kw,
        local_config,
        remote_config: request.config,
        remote_keys: request.keys,
        remote_point: request.first_per_commitment_point,
    };
    let operations = vec![
        Operation::Open(Box::new(opening)),
        build_first_hold(&created.signature)?,
        build_first_signing(),
    ];
    let step = submit_opening(node, &mut slot, operations, peer_nonce).await?;
    let (state, signature) = (step.state.clone(), get_first_signature(step).await?);
    if let Some(handle) = node.registry.insert_channel(state, node.client.get_time()) {
        connection.send_message(FundingSigned {
            channel_id,
            signature,
        });
        negotiation.finish(node, &handle);
        ChannelTask::spawn_opened(
            node.clone(),
            handle,
            connection.clone(),
            StepMetadata::default(),
            false,
        );
    }
    Ok(())
}

/// Applies the operator's conditions for a channel that `peer_id` funds.
fn check_admission(
    limits: &NodeLimits,
    peer_id: &PeerId,
    funding_sat: u64,
) -> Result<(), ControlError> {
    if (limits.allowed_peers.as_ref()).is_some_and(|peers| !peers.contains(&NodeId(*peer_id))) {
        return Err(ControlError::Refused(
            "this node accepts channels only from its allowed peers".into(),
        ));
    }
    if funding_sat < limits.min_channel_sat {
        return Err(ControlError::Refused(format!(
            "expected funding_satoshis at least {}, got {funding_sat}",
            limits.min_channel_sat
        )));
    }
    Ok(())
}

/// Returns the slot's keys, its point 0 and its nonce 0.
fn describe_slot(
    node: &Node,
    state: &SlotState,
) -> Result<(PartyKeys, Point, PublicNonceBytes), ControlError> {
    let point = state
        .get_point(0)
        .ok_or_else(|| ControlError::Refused(format!("slot {} has no point 0", state.slot)))?;
    Ok((
        get_party_keys(&state.keys),
        point.point,
        node.client
            .compute_verification_nonce(state.slot, 0)?
            .to_bytes(),
    ))
}

async fn submit_opening(
    node: &Node,
    slot: &mut SlotLease<'_>,
    operations: Vec<Operation>,
    peer_nonce: PublicNonce,
) -> Result<CertifiedStep, ControlError> {
    let pool = slot.pool.take();
    let request = StepRequest {
        slot: slot.state.slot,
        operations,
        step_metadata: StepMetadata::default().encode(),
        peer_nonce: Some(peer_nonce),
    };
    let result = node.client.submit(request).await;
    if matches!(result, Err(ClientError::Rejected(_))) {
        slot.pool = pool;
    }
    Ok(result?)
}

async fn get_first_signature(
    step: CertifiedStep,
) -> Result<PartialSignatureWithNonce, ControlError> {
    let signatures = step
        .signatures
        .ok_or_else(|| ControlError::Refused("the step has no signature".into()))?
        .await?;
    Ok(build_wire_signature(
        &signatures.partial_signature,
        &signatures.nonce,
    ))
}

fn build_first_signing() -> Operation {
    Operation::SignRemote {
        number: 0,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    }
}

fn build_first_hold(signature: &PartialSignatureWithNonce) -> Result<Operation, ControlError> {
    let signatures = parse_peer_signatures(signature, Vec::new())
        .map_err(|error| ControlError::Refused(error.to_string()))?;
    Ok(Operation::StoreLocalCommitment {
        number: 0,
        updates: Vec::new(),
        signatures,
    })
}

/// BOLT 2 requires the peer's reserve to be at least the peer's dust limit.
fn build_local_config(
    node: &Node,
    limits: &Limits,
    format: CommitmentFormat,
    funding_sat: u64,
    peer_dust_limit_sat: u64,
) -> PartyConfig {
    PartyConfig {
        dust_limit_sat: DUST_LIMIT_SAT,
        to_self_delay: limits.min_contest_delay_blocks,
        channel_reserve_sat: (funding_sat / 100)
            .max(DUST_LIMIT_SAT)
            .max(peer_dust_limit_sat.min(limits.max_dust_limit_sat)),
        max_accepted_htlcs: (node.limits.max_accepted_htlcs.get()).min(format.get_max_htlc_count()),
        max_htlc_value_in_flight_msat: funding_sat.saturating_mul(1000),
        htlc_minimum_msat: 1,
    }
}

/// Returns the preferred format among those with which the peer accepts a channel of `funding_sat`.
fn select_format(
    connection: &Connection,
    limits: &Limits,
    funding_sat: u64,
) -> Result<CommitmentFormat, ControlError> {
    let features = connection.features.get().cloned().unwrap_or_default();
    let format = (CommitmentFormat::ALL.into_iter())
        .find(|format| features.supports_channel_type(*format))
        .ok_or_else(|| {
            ControlError::Refused(format!(
                "the peer lacks {} or option_independent_secrets",
                CommitmentFormat::ZeroFee
            ))
        })?;
    limits.check_format(format)?;
    match features.get_max_funding_sat() {
        max_sat if funding_sat > max_sat => Err(ControlError::Refused(format!(
            "the peer lacks option_support_large_channel: expected amount_sat at most {max_sat}, got {funding_sat}"
        ))),
        _ => Ok(format),
    }
}

/// Returns the peer's nonce if `channel_type` is the one that the initial `feerate_per_kw` requires.
fn check_channel_type(
    feerate_per_kw: u32,
    channel_type: &Option<Features>,
    nonce: &Option<PublicNonceBytes>,
) -> Result<PublicNonce, ControlError> {
    let Some(format) = channel_type.as_ref().and_then(Features::parse_channel_type) else {
        return Err(ControlError::Refused(format!(
            "unsupported channel_type: expected {} with option_independent_secrets",
            CommitmentFormat::ZeroFee
        )));
    };
    if format != CommitmentFormat::from_initial_feerate(feerate_per_kw) {
        return Err(ControlError::Refused(format!(
            "channel_type {format} cannot have feerate_per_kw {feerate_per_kw}"
        )));
    }
    let nonce = nonce
        .as_ref()
        .ok_or_else(|| ControlError::Refused("next_local_nonce is absent".into()))?;
    parse_nonce(nonce).map_err(|error| ControlError::Refused(error.to_string()))
}

async fn get_open_height(node: &Node) -> Result<u32, ControlError> {
    if node.chain_tracker.get_height().is_none() {
        let _ = timeout(
            crate::monitor::QUORUM_GRACE_PERIOD,
            node.chain_tracker.wait_until_synced(),
        )
        .await;
    }
    node.chain_tracker
        .get_height()
        .map(|height| node.client.select_open_height(height))
        .ok_or_else(|| ControlError::Unavailable("the ledger view is stale".into()))
}
