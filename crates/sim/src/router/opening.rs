//! Openings up to the first commitments, as funder and as fundee.

use std::rc::Rc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_channel::wire::{
    AcceptChannel, ChannelId, ErrorMessage, Features, FundingCreated, FundingSigned, Message,
    OpenChannel, PartialSignatureWithNonce, PublicNonceBytes,
};
use lnquorum_channel::{CommitmentFormat, PartyConfig};
use lnquorum_gateway::proto;
use lnquorum_node::control::{ControlError, OpenRequest, OpenedChannel};
use lnquorum_protocol::{AdminOperation, Approval};
use rand::RngExt;
use tokio::sync::mpsc;
use tonic::{Code, Status};

use super::calls::call;
use super::conversion::*;
use super::requests::{convert_status, format_approval_file};
use super::{Connection, Router};
use crate::Property;

const FUNDING_FEE_SAT: u64 = 1_000;

/// The peer's messages on one opening.
struct Negotiation {
    connection: Rc<Connection>,
    sender: mpsc::UnboundedSender<Message>,
    messages: mpsc::UnboundedReceiver<Message>,
}

impl Negotiation {
    fn start(connection: &Rc<Connection>, temporary_id: ChannelId) -> Self {
        let (sender, messages) = mpsc::unbounded_channel();
        (connection.negotiations.borrow_mut()).insert(temporary_id, sender.clone());
        Self {
            connection: connection.clone(),
            sender,
            messages,
        }
    }

    async fn receive_message(&mut self) -> Result<Message, Status> {
        let message = self
            .connection
            .closed
            .run_until_cancelled(self.messages.recv())
            .await;
        message
            .flatten()
            .ok_or_else(|| Status::cancelled("the peer has disconnected"))
    }
}

impl Router {
    pub(super) async fn accept_channel(
        self: Rc<Self>,
        connection: Rc<Connection>,
        request: OpenChannel,
    ) {
        let channel_id = request.temporary_channel_id;
        if let Err(status) = self.negotiate_as_fundee(&connection, request).await {
            let data = status.message().into();
            connection.send_message(ErrorMessage { channel_id, data });
        }
    }

    async fn negotiate_as_fundee(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        request: OpenChannel,
    ) -> Result<(), Status> {
        let mut negotiation = Negotiation::start(connection, request.temporary_channel_id);
        let (keys, config) = (
            self.reserve_slot().await?,
            build_config(request.funding_sat),
        );
        let first = keys.first.clone().unwrap_or_default();
        connection.send_message(AcceptChannel {
            temporary_channel_id: request.temporary_channel_id,
            minimum_depth: 3,
            config,
            keys: parse_keys(&keys.keys.clone().unwrap_or_default()),
            first_per_commitment_point: parse_point(&first.per_commitment_point),
            upfront_shutdown_script: ScriptBuf::new(),
            channel_type: request.channel_type.clone(),
            next_local_nonce: Some(parse_bytes(&first.nonce)),
        });
        let Message::FundingCreated(created) = negotiation.receive_message().await? else {
            return Err(Status::cancelled("expected funding_created"));
        };
        let outpoint = created.get_funding_outpoint();
        let setup = proto::SetupChannelRequest {
            slot: keys.slot,
            counterparty_node_id: connection.peer_id.into(),
            funding_outpoint: Some(format_outpoint(outpoint)),
            funding_sat: request.funding_sat,
            push_msat: request.push_msat,
            feerate_per_kw: request.feerate_per_kw,
            holder_config: Some(format_config(config)),
            counterparty_config: Some(format_config(request.config)),
            counterparty_keys: Some(format_keys(request.keys)),
            counterparty_first_point: format_point(request.first_per_commitment_point),
            ..Default::default()
        };
        call!(self, call_with_replay, setup_channel, setup).await?;
        self.validate_first_commitment(keys.slot, &created.signature)
            .await?;
        let signature = self
            .sign_first_commitment(keys.slot, request.next_local_nonce)
            .await?;
        let channel_id = ChannelId::from_funding_outpoint(&outpoint);
        connection.send_message(FundingSigned {
            channel_id,
            signature,
        });
        self.start_channel(connection, keys, outpoint, None);
        Ok(())
    }

    pub(super) async fn open_channel(
        self: &Rc<Self>,
        request: OpenRequest,
    ) -> Result<OpenedChannel, ControlError> {
        let connection = self.connections.borrow().get(&request.peer_id).cloned();
        let connection = connection.ok_or(ControlError::Unavailable(
            "the peer is not connected".into(),
        ))?;
        let (keys, outpoint, funding) = (self.negotiate_as_funder(&connection, request).await)
            .map_err(|status| ControlError::Refused(status.message().into()))?;
        self.start_channel(&connection, keys, outpoint, Some(funding.clone()));
        // The channel's task repeats the call, even after a refusal.
        let result = call!(self, call_once, broadcast_funding, funding).await;
        self.check_funding_answer(outpoint, &result);
        result.map_err(|status| ControlError::Pending(convert_status(status).to_string()))?;
        Ok(OpenedChannel {
            channel_id: ChannelId::from_funding_outpoint(&outpoint),
            funding_txid: outpoint.txid,
        })
    }

    /// `FAILED_PRECONDITION` says that nothing has changed, so the ledger must lack that funding.
    pub(super) fn check_funding_answer<T>(&self, outpoint: OutPoint, result: &Result<T, Status>) {
        let simulation = &self.simulation;
        if let Err(status) = result {
            simulation.record_result(Property::Answer.require(
                status.code() != Code::FailedPrecondition
                    || simulation.ledger.get_transaction(outpoint.txid).is_none()
                    || !simulation.bitcoind_faults.lock().is_empty(),
                format_args!(
                    "the ledger has the refused funding {}: {}",
                    outpoint.txid,
                    status.message()
                ),
            ));
        }
    }

    async fn negotiate_as_funder(
        &self,
        connection: &Rc<Connection>,
        request: OpenRequest,
    ) -> Result<(proto::ChannelKeys, OutPoint, proto::SignFundingRequest), Status> {
        let temporary_channel_id = ChannelId(self.simulation.get_rng().random());
        let mut negotiation = Negotiation::start(connection, temporary_channel_id);
        let admin_operation = borsh::from_slice::<Approval>(&request.push_approval)
            .map(|approval| approval.proposal.admin_operation);
        let (keys, push_msat) = match admin_operation {
            Ok(AdminOperation::Push { slot, amount_msat }) => (
                self.tables.borrow().reserved_slots[&slot].clone(),
                amount_msat,
            ),
            _ => (self.reserve_slot().await?, 0),
        };
        let features = self.tables.borrow().features[&connection.peer_id].clone();
        let (format, feerate_per_kw) =
            match features.supports_channel_type(CommitmentFormat::ZeroFee) {
                true => (CommitmentFormat::ZeroFee, 0),
                false => (CommitmentFormat::Anchors, 1_000),
            };
        let (slot, first, config) = (
            keys.slot,
            keys.first.clone().unwrap_or_default(),
            build_config(request.funding_sat),
        );
        connection.send_message(OpenChannel {
            chain_hash: ChainHash::REGTEST,
            temporary_channel_id,
            funding_sat: request.funding_sat,
            push_msat,
            feerate_per_kw,
            config,
            keys: parse_keys(&keys.keys.clone().unwrap_or_default()),
            first_per_commitment_point: parse_point(&first.per_commitment_point),
            channel_flags: 0,
            upfront_shutdown_script: ScriptBuf::new(),
            channel_type: Some(Features::build_channel_type(format)),
            next_local_nonce: Some(parse_bytes(&first.nonce)),
        });
        let Message::AcceptChannel(accepted) = negotiation.receive_message().await? else {
            return Err(Status::cancelled("expected accept_channel"));
        };
        let inputs = vec![self.select_input(request.funding_sat).await?];
        let build = proto::BuildFundingRequest {
            slot,
            counterparty_funding_key: format_point(accepted.keys.funding_key),
            funding_sat: request.funding_sat,
            inputs: inputs.clone(),
            fee_sat: FUNDING_FEE_SAT,
        };
        let funding_outpoint = call!(self, call_with_replay, build_funding, build)
            .await?
            .funding_outpoint;
        let outpoint = parse_outpoint(&funding_outpoint.clone().unwrap_or_default());
        let setup = proto::SetupChannelRequest {
            slot,
            counterparty_node_id: connection.peer_id.into(),
            is_funder: true,
            funding_outpoint,
            funding_sat: request.funding_sat,
            push_msat,
            push_approval: format_approval_file(&self.simulation, &request.push_approval),
            feerate_per_kw,
            holder_config: Some(format_config(config)),
            counterparty_config: Some(format_config(accepted.config)),
            counterparty_keys: Some(format_keys(accepted.keys)),
            counterparty_first_point: format_point(accepted.first_per_commitment_point),
        };
        call!(self, call_with_replay, setup_channel, setup).await?;
        let signature = self
            .sign_first_commitment(slot, accepted.next_local_nonce)
            .await?;
        let channel_id = ChannelId::from_funding_outpoint(&outpoint);
        (connection.negotiations.borrow_mut()).insert(channel_id, negotiation.sender.clone());
        connection.send_message(FundingCreated {
            temporary_channel_id,
            funding_txid: outpoint.txid,
            funding_output_index: outpoint.vout as u16,
            signature,
        });
        let Message::FundingSigned(signed) = negotiation.receive_message().await? else {
            return Err(Status::cancelled("expected funding_signed"));
        };
        self.validate_first_commitment(slot, &signed.signature)
            .await?;
        connection.negotiations.borrow_mut().remove(&channel_id);
        let funding = proto::SignFundingRequest {
            slot,
            inputs,
            fee_sat: FUNDING_FEE_SAT,
        };
        Ok((keys, outpoint, funding))
    }

    /// The gateway reserves an input only once its funding is broadcast, so no earlier one is reused.
    async fn select_input(&self, funding_sat: u64) -> Result<proto::WalletInput, Status> {
        let outputs = call!(
            self,
            call_until_final,
            list_outputs,
            proto::ListOutputsRequest {}
        )
        .await?;
        // A caller's list can be outdated.
        let is_outdated = self.disturbs_calls.get() && self.simulation.draw_bool(0.3);
        let mut outputs = outputs.wallet;
        outputs.retain(|output| is_outdated || output.spending_txid.is_empty());
        outputs.sort_by_key(|output| output.spending_txid.is_empty());
        let used_inputs = &mut self.tables.borrow_mut().funding_inputs;
        let mut inputs = outputs.into_iter().filter_map(|output| output.input);
        let input = inputs
            .find(|input| input.value_sat > funding_sat + 100_000 && !used_inputs.contains(input));
        used_inputs.extend(input.clone());
        input.ok_or_else(|| Status::failed_precondition("the wallet has no sufficient output"))
    }

    pub(super) async fn reserve_slot(&self) -> Result<proto::ChannelKeys, Status> {
        let request_id = self.simulation.get_rng().random::<[u8; 32]>().into();
        // A device that is down must not block the opening for good.
        let call = call!(
            self,
            call_with_replay,
            new_channel,
            proto::NewChannelRequest { request_id }
        );
        let result = tokio::time::timeout(Duration::from_secs(5), call).await;
        result.unwrap_or_else(|_| Err(Status::cancelled("no slot is available")))
    }

    async fn validate_first_commitment(
        &self,
        slot: u32,
        signature: &PartialSignatureWithNonce,
    ) -> Result<(), Status> {
        let request = proto::ValidateHolderCommitmentRequest {
            slot,
            signatures: Some(format_signatures(signature, &[])),
            ..Default::default()
        };
        (call!(self, call_with_replay, validate_holder_commitment, request).await).map(drop)
    }

    async fn sign_first_commitment(
        &self,
        slot: u32,
        nonce: Option<PublicNonceBytes>,
    ) -> Result<PartialSignatureWithNonce, Status> {
        let request = proto::SignCounterpartyCommitmentRequest {
            slot,
            counterparty_nonce: nonce.map(Vec::from).unwrap_or_default(),
            ..Default::default()
        };
        let signed = call!(
            self,
            call_with_replay,
            sign_counterparty_commitment,
            request
        )
        .await?;
        Ok(parse_signature(&signed.partial_signature, &signed.nonce))
    }
}

fn build_config(funding_sat: u64) -> PartyConfig {
    PartyConfig {
        dust_limit_sat: 354,
        to_self_delay: 144,
        channel_reserve_sat: funding_sat / 100,
        max_accepted_htlcs: 30,
        max_htlc_value_in_flight_msat: funding_sat * 1000,
        htlc_minimum_msat: 1,
    }
}
