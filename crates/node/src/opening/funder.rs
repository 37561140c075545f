//! Opens channels that share one funding transaction, of which a single channel is the simplest case.
//!
//! Each stage ends for all channels before the next begins:
//!
//! 1. `open_channel` and `accept_channel`. A channel that fails here is left out of the transaction.
//! 2. `funding_created` and `funding_signed`. The txid is now fixed, so a failure ends all channels.
//! 3. The voters certify our first commitments. From here on the channels' tasks finish or abandon
//!    the funding, in any process.
//! 4. The devices sign the funding, which they do only if stage 3 is complete.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, TxOut};
use futures::future::join_all;
use lnquorum_channel::wire::{ChannelId, Features, FundingCreated, Message, OpenChannel};
use lnquorum_channel::{FundingKey, Side};
use lnquorum_client::{ClientError, StepRequest};
use lnquorum_crypto::PublicNonce;
use lnquorum_onchain::FundingPlan;
use lnquorum_protocol::{Opening, OpeningParameters, Operation, Slot};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    build_first_hold, build_first_signing, build_local_config, check_channel_type, describe_slot,
    get_first_signature, get_open_height, select_format, submit_opening,
};
use crate::channel::{
    ChannelMetadata, ChannelTask, REPLY_TIMEOUT, StepMetadata, compute_affordable_feerate,
};
use crate::control::{ControlError, OpenRequest, OpenedChannel, decode_approval};
use crate::funding::SharedFunding;
use crate::monitor::estimate_commitment_feerate;
use crate::negotiation::Negotiation;
use crate::node::Node;
use crate::peer::{Connection, PeerId};
use crate::reservations::{SlotLease, find_push_slot, lease_slot};
use crate::resumption::spawn_resumption;

/// The most unanswered messages to one peer, which stay within the buffer of a peer without a channel.
const MAX_PEER_REQUEST_COUNT: usize = 64;
/// The most steps in flight for one funding, so that forwards do not queue behind a large one.
const MAX_STEP_COUNT: usize = 64;

/// How the opening of one channel has ended.
pub(super) enum Outcome {
    Finished(Result<OpenedChannel, ControlError>),
    /// It failed in stage 2, which has ended the other channels.
    Unsigned(ControlError),
    /// Another channel is [`Self::Unsigned`].
    Aborted,
}

/// A channel that its peer has accepted.
struct AcceptedChannel<'a> {
    request_index: usize,
    connection: Arc<Connection>,
    slot: SlotLease<'a>,
    negotiation: Negotiation,
    /// Its funding outpoint is null until the transaction is planned.
    opening: Opening,
    output: TxOut,
    peer_nonce: PublicNonce,
}

impl AcceptedChannel<'_> {
    fn get_channel_id(&self) -> ChannelId {
        ChannelId::from_funding_outpoint(&self.opening.funding_outpoint)
    }

    fn send_error(&self, reason: &str) {
        (self.connection).send_error(self.negotiation.get_channel_id(), reason);
    }
}

struct Funder<'a> {
    node: &'a Arc<Node>,
    open_height: u32,
    /// `None` follows the estimate.
    feerate: Option<FeeRate>,
    step_permits: Semaphore,
    /// Closed once the peer has let a reply time out, so that it costs only one timeout.
    peer_permits: BTreeMap<PeerId, Semaphore>,
}

/// Opens and funds a channel with a connected peer.
pub(crate) async fn open_channel(
    node: &Arc<Node>,
    request: OpenRequest,
) -> Result<OpenedChannel, ControlError> {
    let feerate = parse_feerate(node, request.feerate_per_kw)?;
    (node.client).check_daily_fee_limit([request.funding_sat], 0)?;
    match fund_channels(node, &[request], feerate).await?.pop() {
        Some(Outcome::Finished(result)) => result,
        Some(Outcome::Unsigned(error)) => Err(error),
        Some(Outcome::Aborted) | None => unreachable!("only another channel aborts an opening"),
    }
}

/// Requires that a feerate that the operator has chosen can be relayed.
pub(crate) fn parse_feerate(
    node: &Node,
    feerate_per_kw: Option<u32>,
) -> Result<Option<FeeRate>, ControlError> {
    let min_feerate_per_kw = (node.client.get_settings().limits.min_feerate_per_kw)
        .min(FeeRate::BROADCAST_MIN.to_sat_per_kwu() as u32);
    match feerate_per_kw {
        Some(feerate_per_kw) if feerate_per_kw < min_feerate_per_kw => Err(ControlError::Refused(
            format!("expected feerate_per_kw at least {min_feerate_per_kw}, got {feerate_per_kw}"),
        )),
        _ => Ok(feerate_per_kw.map(|feerate| FeeRate::from_sat_per_kwu(feerate.into()))),
    }
}

/// Makes one attempt to fund `requests` in one transaction, and returns their outcomes in order.
/// After an error, no channel is opened.
pub(super) async fn fund_channels(
    node: &Arc<Node>,
    requests: &[OpenRequest],
    feerate: Option<FeeRate>,
) -> Result<Vec<Outcome>, ControlError> {
    let funder = Funder {
        node,
        open_height: get_open_height(node).await?,
        feerate,
        step_permits: Semaphore::new(MAX_STEP_COUNT),
        peer_permits: (requests.iter())
            .map(|request| (request.peer_id, Semaphore::new(MAX_PEER_REQUEST_COUNT)))
            .collect(),
    };
    let mut outcomes = Vec::from_iter(requests.iter().map(|_| Outcome::Aborted));
    let proposals = (requests.iter().enumerate())
        .map(|(index, request)| funder.propose_channel(index, request));
    let mut channels = Vec::new();
    for (outcome, result) in outcomes.iter_mut().zip(join_all(proposals).await) {
        // A peer can fail its channel, or disconnect, while the others answer.
        let result = result.and_then(|mut channel| {
            channel.negotiation.check_peer_error()?;
            channel.negotiation.check_connection()?;
            Ok(channel)
        });
        match result {
            Ok(channel) => channels.push(channel),
            Err(error) => *outcome = Outcome::Finished(Err(error)),
        }
    }
    if channels.is_empty() {
        return Ok(outcomes);
    }
    let send_errors = |channels: &[AcceptedChannel], error: &ControlError| {
        (channels.iter()).for_each(|channel| channel.send_error(&error.to_string()));
    };
    let funding = (funder.plan_funding(&mut channels).await)
        .inspect_err(|error| send_errors(&channels, error))?;
    // Taken before any peer learns the txid, with which it could claim another channel's id.
    let guards = (channels.iter())
        .map(|channel| {
            let channel_id = channel.get_channel_id();
            (node.registry.begin_opening(channel_id))
                .ok_or_else(|| ControlError::Refused(format!("channel {channel_id} exists")))
        })
        .collect::<Result<Vec<_>, _>>()
        .inspect_err(|error| send_errors(&channels, error))?;

    let exchanges = (channels.iter_mut()).map(|channel| funder.exchange_signatures(channel));
    let mut holds = join_all(exchanges).await;
    for (channel, hold) in channels.iter_mut().zip(&mut holds) {
        // A peer that has sent `funding_signed` keeps its channel across connections.
        if let (Ok(_), Err(error)) = (&hold, channel.negotiation.check_peer_error()) {
            *hold = Err(error);
        }
    }
    if holds.iter().any(Result::is_err) {
        for (channel, hold) in channels.iter().zip(holds) {
            match hold {
                Ok(_) => channel.send_error("another channel of the funding transaction failed"),
                Err(error) => {
                    channel.send_error(&error.to_string());
                    outcomes[channel.request_index] = Outcome::Unsigned(error);
                }
            }
        }
        return Ok(outcomes);
    }

    let opened = Vec::from_iter(channels.iter().map(|channel| {
        let opened = OpenedChannel {
            channel_id: channel.get_channel_id(),
            funding_txid: funding.plan.txid,
        };
        (channel.request_index, opened)
    }));
    let holds = holds.into_iter().flatten();
    let result = funder
        .start_channels(channels, holds, &funding, guards)
        .await;
    for (request_index, opened) in opened {
        let result = result.clone().map_err(|error| match error {
            ControlError::Pending(reason) => {
                ControlError::Pending(format!("channel {} {reason}", opened.channel_id))
            }
            error => error,
        });
        outcomes[request_index] = Outcome::Finished(result.map(|()| opened));
    }
    Ok(outcomes)
}

impl<'a> Funder<'a> {
    /// Stage 1.
    async fn propose_channel(
        &self,
        request_index: usize,
        request: &OpenRequest,
    ) -> Result<AcceptedChannel<'a>, ControlError> {
        let node = self.node;
        let _permit = self.acquire_peer_permit(&request.peer_id).await?;
        let connection = node.registry.find_connection(&request.peer_id);
        let connection = connection.ok_or_else(|| {
            ControlError::Unavailable(format!(
                "peer {} is not connected",
                hex::encode(request.peer_id)
            ))
        })?;
        let push_approval = decode_approval(&request.push_approval)?;
        let limits = &node.client.get_settings().limits;
        let format = select_format(&connection, limits, request.funding_sat)?;
        let step_permit = self.step_permits.acquire().await;
        let target_feerate_per_kw =
            match format.has_commitment_fee() {
                true => Some((estimate_commitment_feerate(node).await).ok_or_else(|| {
                    ControlError::Unavailable("the ledger gives no feerate".into())
                })?),
                false => None,
            };
        let (slot, push_msat) = match &push_approval {
            Some(approval) => find_push_slot(node, approval)?,
            None => (lease_slot(node, false).await?, 0),
        };
        drop(step_permit);
        let (keys, first_per_commitment_point, nonce) = describe_slot(node, &slot.state)?;
        let local_config = build_local_config(
            node,
            limits,
            format,
            request.funding_sat,
            limits.max_dust_limit_sat,
        );
        let temporary_channel_id = ChannelId(node.client.generate_randomness());
        // The peer has not named its terms yet, and most likely asks for the same reserve.
        let spare_sat = (request.funding_sat.saturating_sub(push_msat.div_ceil(1000)))
            .saturating_sub(local_config.channel_reserve_sat);
        let feerate_per_kw = target_feerate_per_kw.map_or(0, |target| {
            target
                .min(compute_affordable_feerate(spare_sat, 0))
                .max(limits.min_feerate_per_kw)
        });
        let terms = OpeningParameters {
            funder: Side::Local,
            funding_sat: request.funding_sat,
            push_msat,
            feerate_per_kw,
            local_config,
            remote_config: local_config,
        };
        terms.check(limits)?;
        let mut negotiation = Negotiation::new(node, &connection, temporary_channel_id)?;
        connection.send_message(OpenChannel {
            chain_hash: node.get_chain_hash(),
            temporary_channel_id,
            funding_sat: request.funding_sat,
            push_msat,
            feerate_per_kw,
            config: local_config,
            keys,
            first_per_commitment_point,
            channel_flags: 0,
            upfront_shutdown_script: ScriptBuf::new(),
            channel_type: Some(Features::build_channel_type(format)),
            next_local_nonce: Some(nonce),
        });

        let reply = self.receive_reply(&request.peer_id, &mut negotiation).await;
        let check_reply = |reply| {
            let Message::AcceptChannel(accepted) = reply else {
                return Err(ControlError::Refused("expected accept_channel".into()));
            };
            let peer_nonce = check_channel_type(
                feerate_per_kw,
                &accepted.channel_type,
                &accepted.next_local_nonce,
            )?;
            OpeningParameters {
                remote_config: accepted.config,
                ..terms
            }
            .check(limits)?;
            let funding_key = FundingKey::new(&keys.funding_key, &accepted.keys.funding_key)
                .map_err(|error| ControlError::Refused(error.to_string()))?;
            Ok((accepted, peer_nonce, funding_key))
        };
        let (accepted, peer_nonce, funding_key) = (reply.and_then(check_reply))
            .inspect_err(|error| connection.send_error(temporary_channel_id, &error.to_string()))?;
        Ok(AcceptedChannel {
            request_index,
            connection,
            slot,
            negotiation,
            opening: Opening {
                peer_id: request.peer_id,
                open_height: self.open_height,
                funder: Side::Local,
                funding_outpoint: OutPoint::null(),
                funding_sat: request.funding_sat,
                push_msat,
                push_approval,
                feerate_per_kw,
                local_config,
                remote_config: accepted.config,
                remote_keys: accepted.keys,
                remote_point: accepted.first_per_commitment_point,
            },
            output: TxOut {
                value: Amount::from_sat(request.funding_sat),
                script_pubkey: funding_key.build_script_pubkey(),
            },
            peer_nonce,
        })
    }

    /// Reserves the inputs, and gives each of `channels` its funding outpoint.
    async fn plan_funding(
        &self,
        channels: &mut [AcceptedChannel<'_>],
    ) -> Result<Arc<SharedFunding>, ControlError> {
        let node = self.node;
        let outputs = channels.iter().map(|channel| channel.output.clone());
        let wallet = node.onchain.get_wallet();
        let plan = (wallet.plan_funding(outputs.collect(), self.feerate)).await?;
        let funding = SharedFunding::acquire(node, &plan);
        let capacities_sat = channels.iter().map(|channel| channel.opening.funding_sat);
        (node.client).check_daily_fee_limit(capacities_sat, plan.fee_sat)?;
        for (vout, channel) in (0..).zip(channels) {
            channel.opening.funding_outpoint = OutPoint::new(plan.txid, vout);
        }
        Ok(funding)
    }

    /// Stage 2. Returns the verified operation that holds our first commitment.
    async fn exchange_signatures(
        &self,
        channel: &mut AcceptedChannel<'_>,
    ) -> Result<Operation, ControlError> {
        let (node, peer_id) = (self.node, channel.opening.peer_id);
        let _permit = self.acquire_peer_permit(&peer_id).await?;
        let step_permit = self.step_permits.acquire().await;
        let operations = vec![
            Operation::Open(Box::new(channel.opening.clone())),
            build_first_signing(),
        ];
        let step = submit_opening(node, &mut channel.slot, operations, channel.peer_nonce).await?;
        let signature = get_first_signature(step).await?;
        drop(step_permit);
        // The peer refuses `funding_created` under the temporary id, and accepts it under the final one.
        let temporary_channel_id = channel.negotiation.get_channel_id();
        let (channel_id, outpoint) = (channel.get_channel_id(), channel.opening.funding_outpoint);
        channel.negotiation.add_channel_id(node, channel_id)?;
        channel.connection.send_message(FundingCreated {
            temporary_channel_id,
            funding_txid: outpoint.txid,
            funding_output_index: (outpoint.vout.try_into())
                .expect("MAX_FUNDED_CHANNEL_COUNT is below 65,536"),
            signature,
        });
        let reply = self
            .receive_reply(&peer_id, &mut channel.negotiation)
            .await?;
        let Message::FundingSigned(signed) = reply else {
            return Err(ControlError::Refused("expected funding_signed".into()));
        };
        let (hold, slot) = (
            build_first_hold(&signed.signature)?,
            channel.slot.state.slot,
        );
        // Otherwise a false signature would leave the other channels certified and unfundable.
        (node.client.dry_run(slot, std::slice::from_ref(&hold))?)
            .check_peer_signatures()
            .map_err(ClientError::Rejected)?;
        if self.feerate.is_some() {
            let update = |channel_metadata: &mut ChannelMetadata| {
                channel_metadata.has_chosen_funding_feerate = true
            };
            ChannelMetadata::update(&node.client, slot, update).await?;
        }
        Ok(hold)
    }

    /// Stages 3 and 4. The text of [`ControlError::Pending`] follows a channel's id. `guards` keep
    /// the ids until the channels are registered.
    async fn start_channels(
        &self,
        channels: Vec<AcceptedChannel<'_>>,
        holds: impl Iterator<Item = Operation>,
        funding: &Arc<SharedFunding>,
        guards: impl Sized,
    ) -> Result<(), ControlError> {
        let node = self.node;
        let step_metadata = StepMetadata {
            funding_plan: Some(funding.plan.clone()),
            ..StepMetadata::default()
        };
        let slots = Vec::from_iter(channels.iter().map(|channel| channel.slot.state.slot));
        let steps = (slots.iter().zip(holds))
            .map(|(&slot, hold)| self.submit_hold(slot, hold, &funding.plan, &step_metadata));
        let results = join_all(steps).await;

        let (mut started, mut unfinished_slots, mut failure) = (Vec::new(), Vec::new(), None);
        for (mut channel, result) in channels.into_iter().zip(results) {
            match result {
                Ok(step) => {
                    let handle = (node.registry)
                        .insert_channel(step.state, node.client.get_time())
                        .expect("a state that holds a commitment has a channel");
                    channel.negotiation.finish(node, &handle);
                    started.push((handle, channel.connection));
                }
                // The step may be logged. Its result decides the funding, and a new connection then
                // reestablishes the channel.
                Err(error) if error.is_retryable() => {
                    (channel.connection)
                        .close_with_warning(channel.get_channel_id(), &error.to_string());
                    unfinished_slots.push(channel.slot.state.slot);
                    failure
                        .get_or_insert(ControlError::Pending(format!("may still open: {error}")));
                }
                Err(error) => {
                    channel.send_error(&error.to_string());
                    failure = Some(error.into());
                }
            }
        }
        drop(guards);
        for slot in unfinished_slots {
            spawn_resumption(node, slot);
        }
        let result = match failure {
            Some(error) => Err(error),
            None => (funding.broadcast_first(slots).await).map_err(|error| {
                ControlError::Pending(format!(
                    "is not funded; the node retries until `channel close --force`: {error}"
                ))
            }),
        };
        for (handle, connection) in started {
            // The peer may have reconnected before the channel was registered.
            if let Some(current) = node.registry.find_connection(&handle.setup.peer_id)
                && current.get_id() != connection.get_id()
            {
                handle.receive_connection(&current);
            }
            let (node, step_metadata) = (node.clone(), step_metadata.clone());
            ChannelTask::spawn_opened(node, handle, connection, step_metadata, result.is_ok());
        }
        result
    }

    async fn submit_hold(
        &self,
        slot: Slot,
        hold: Operation,
        plan: &FundingPlan,
        step_metadata: &StepMetadata,
    ) -> Result<lnquorum_client::CertifiedStep, ClientError> {
        let _permit = self.step_permits.acquire().await;
        let request = StepRequest {
            slot,
            operations: vec![plan.build_operation(), hold],
            step_metadata: step_metadata.encode(),
            peer_nonce: None,
        };
        self.node.client.submit(request).await
    }

    async fn acquire_peer_permit(
        &self,
        peer_id: &PeerId,
    ) -> Result<SemaphorePermit<'_>, ControlError> {
        (self.peer_permits[peer_id].acquire().await).map_err(|_| {
            ControlError::Unavailable("the peer did not answer for another channel".into())
        })
    }

    async fn receive_reply(
        &self,
        peer_id: &PeerId,
        negotiation: &mut Negotiation,
    ) -> Result<Message, ControlError> {
        let result = negotiation.receive_reply(REPLY_TIMEOUT).await;
        if matches!(result, Err(ControlError::Unavailable(_))) {
            self.peer_permits[peer_id].close();
        }
        result
    }
}
