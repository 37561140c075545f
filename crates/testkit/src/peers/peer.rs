//! The task that drives one peer: its connection, its channels and its ledger calls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::constants::ChainHash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::{OutPoint, Transaction, TxIn, Witness};
use futures::FutureExt;
use lnquorum_channel::wire::{ChannelId, ErrorMessage, Init, Message};
use lnquorum_channel::{CommitmentFormat, Side};
use lnquorum_ledger::RpcError;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::mpsc;

use super::channel::{Negotiation, Outbox, PeerChannel, Violation};
use super::connection::{Connection, ConnectionEvent};
use super::funding::{FundingRequest, Watcher};
use super::keys::ChannelKeys;
use super::onions::PeerOnions;
use super::reply_timeout::ReplyDeadlines;
use super::{
    ChannelAction, ChannelEvent, ChannelOwner, Command, ConnectionAction, DropPoint, EventKind,
    OutputSpend, SavedChannel, Shared, TransactionKind,
};
use crate::clock::Timestamp;
use crate::shared_anchor::{
    CHANGE_SAT, build_anchor_spend, build_keyless_output, find_shared_anchor,
};

/// Inputs handled before the channels sign, so that a busy connection cannot starve them.
const MAX_BATCH_SIZE: usize = 1024;
/// The fee of one HTLC claim, paid by the faucet.
const CLAIM_FEE_SAT: u64 = 2000;

pub(super) enum Input {
    Command(Command),
    Funded {
        temporary_id: ChannelId,
        outpoint: Result<OutPoint, RpcError>,
    },
    Confirmed(ChannelId),
}

pub(super) struct Peer {
    index: u32,
    shared: Arc<Shared>,
    connection: Connection,
    onions: Arc<PeerOnions>,
    is_initialized: bool,
    scripted_drop: Option<(u16, DropPoint)>,
    /// By temporary channel id.
    negotiations: BTreeMap<ChannelId, Negotiation>,
    channels: BTreeMap<ChannelId, Box<PeerChannel>>,
    created_channel_count: u32,
    /// Channels that have had an input in the current batch.
    touched_ids: BTreeSet<ChannelId>,
    reply_deadlines: ReplyDeadlines,
    outbox: Outbox,
    events: Vec<EventKind>,
    funding_requests: Vec<FundingRequest>,
    pending_claims: Vec<(ChannelId, Option<OutputSpend>)>,
}

impl Peer {
    pub fn new(index: u32, shared: Arc<Shared>) -> Self {
        let (config, directory) = (&shared.config, shared.directory.clone());
        Self {
            onions: Arc::new(PeerOnions::new(
                config.options.seed,
                index,
                config.node_id,
                directory,
            )),
            index,
            connection: Connection::new(&shared.config, index),
            shared,
            is_initialized: false,
            scripted_drop: None,
            negotiations: BTreeMap::new(),
            channels: BTreeMap::new(),
            created_channel_count: 0,
            touched_ids: BTreeSet::new(),
            reply_deadlines: ReplyDeadlines::default(),
            outbox: Outbox::default(),
            events: Vec::new(),
            funding_requests: Vec::new(),
            pending_claims: Vec::new(),
        }
    }

    pub fn restore_channel(&mut self, saved: &SavedChannel) {
        let channel = PeerChannel::restore_channel(saved, self.shared.config.options);
        self.created_channel_count += 1;
        let channel = channel.expect("a saved channel must be well-formed");
        let is_confirmed = channel.is_funding_confirmed();
        self.insert_channel(channel);
        // A second confirmation would send `channel_ready` again.
        self.funding_requests.pop_if(|_| is_confirmed);
    }

    pub async fn run(mut self, mut inputs: mpsc::Receiver<Input>) {
        loop {
            self.handle_next_input(&mut inputs).await;
            for _ in 1..MAX_BATCH_SIZE {
                if self.handle_next_input(&mut inputs).now_or_never().is_none() {
                    break;
                }
            }
            // Revocations leave before the time is spent on signing.
            self.flush_outputs().await;
            for channel_id in std::mem::take(&mut self.touched_ids) {
                if let Some(channel) = self.channels.get_mut(&channel_id) {
                    let is_slow = channel.is_commitment_due() && channel.has_large_commitments();
                    run_computation(is_slow, || channel.send_due_messages(&mut self.outbox));
                    if let Some(timeout) = self.shared.config.options.reply_timeout {
                        let number = channel.get_awaited_number();
                        (self.reply_deadlines).set_awaited_number(channel_id, number, timeout);
                    }
                }
            }
            self.flush_outputs().await;
            self.call_ledger().await;
        }
    }

    async fn handle_next_input(&mut self, inputs: &mut mpsc::Receiver<Input>) {
        tokio::select! {
                    Some(input) = inputs.recv() => self.handle_input(input),
                    event = self.connection.wait_for_event() => match event {
                        ConnectionEvent::Opened => {
        let mut init = Init::new(ChainHash::REGTEST);
        for format in CommitmentFormat::ALL {
        if format != self.get_format() { init.features = init.features.without_format(format); }
        }
        self.outbox.messages.push(init.into());
                        }
                        ConnectionEvent::Received(message) => self.receive_message(*message),
                        ConnectionEvent::Closed => self.drop_connection(false),
                    },
                    () = self.reply_deadlines.wait_for_timeout() => self.drop_connection(false),
                }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Command(Command::OpenChannel {
                request_id,
                funding_sat,
                push_msat,
                ..
            }) => {
                if !self.is_initialized {
                    let reason = "the peer is not connected".into();
                    return self
                        .events
                        .push(EventKind::OpenFailed { request_id, reason });
                }
                let (keys, options) = (self.derive_channel_keys(), self.shared.config.options);
                let (negotiation, open) = Negotiation::open_channel(
                    keys,
                    options,
                    self.get_format(),
                    request_id,
                    funding_sat,
                    push_msat,
                );
                self.negotiations
                    .insert(open.temporary_channel_id, negotiation);
                self.outbox.messages.push(open.into());
            }
            Input::Command(Command::Channel { channel_id, action }) => {
                let Some(channel) = self.channels.get_mut(&channel_id) else {
                    return self.report_failure(channel_id, "unknown channel_id");
                };
                match action {
                    ChannelAction::ClaimHtlcs => self.pending_claims.push((channel_id, None)),
                    ChannelAction::SpendOutput(spend) => {
                        self.pending_claims.push((channel_id, Some(spend)))
                    }
                    _ => {}
                }
                channel.handle_action(action, &mut self.outbox);
                self.touched_ids.insert(channel_id);
            }
            Input::Command(Command::RegisterChannel(..)) => {}
            Input::Command(Command::Connection { action, .. }) => match action {
                ConnectionAction::Reconnect => self.drop_connection(true),
                ConnectionAction::GoOffline => {
                    self.drop_connection(true);
                    self.connection.go_offline();
                }
                ConnectionAction::DropAtMessage {
                    message_type,
                    point,
                } => {
                    self.scripted_drop = Some((message_type, point));
                }
                ConnectionAction::Listen {
                    address,
                    is_dialing,
                    refuses_second_connection,
                } => {
                    let result =
                        (self.connection).listen(address, is_dialing, refuses_second_connection);
                    let result =
                        result.map_err(|error| format!("cannot listen on {address}: {error}"));
                    self.events.push(EventKind::Listening(result));
                }
            },
            Input::Funded {
                temporary_id,
                outpoint,
            } => {
                let Some(negotiation) = self.negotiations.remove(&temporary_id) else {
                    return;
                };
                let request_id = negotiation.get_request_id();
                let result = outpoint
                    .map_err(|error| Violation(error.to_string()))
                    .and_then(|outpoint| negotiation.fund_channel(outpoint, &mut self.outbox));
                match result {
                    Ok(channel) => self.insert_channel(channel),
                    Err(Violation(reason)) => self.abort_opening(temporary_id, request_id, reason),
                }
            }
            Input::Confirmed(channel_id) => {
                if let Some(channel) = self.channels.get_mut(&channel_id) {
                    channel.confirm_funding(&mut self.outbox);
                    self.touched_ids.insert(channel_id);
                }
            }
        }
    }

    fn receive_message(&mut self, message: Message) {
        let message_type = message.get_type();
        if self.take_scripted_drop(message_type, DropPoint::BeforeReceive) {
            return self.drop_connection(true);
        }
        self.report_message(Side::Remote, &message);
        self.handle_message(message);
        if self.take_scripted_drop(message_type, DropPoint::AfterReceive) {
            self.drop_connection(true);
        }
    }

    fn handle_message(&mut self, message: Message) {
        let channel_id = match (&message, message.get_channel_id()) {
            (Message::Init(_), _) if !self.is_initialized => {
                self.is_initialized = true;
                self.events.push(EventKind::Connected);
                for channel in self.channels.values_mut() {
                    channel.send_reestablish(&mut self.outbox);
                }
                return;
            }
            (Message::Ping(ping), _) => {
                return self
                    .outbox
                    .messages
                    .extend(ping.build_pong().map(Into::into));
            }
            (Message::Warning(warning), _) => {
                return tracing::debug!(text = %String::from_utf8_lossy(&warning.data), "warning from the node");
            }
            // The refusal of `funding_created` has the temporary id.
            (Message::Error(_), Some(id)) => (self.channels.values())
                .find(|channel| channel.is_opening_as(id))
                .map_or(id, |channel| channel.get_id()),
            (_, Some(channel_id)) => channel_id,
            (_, None) => return,
        };
        if channel_id == ChannelId::ALL {
            for channel in self.channels.values_mut() {
                channel.handle_message(message.clone(), &mut self.outbox);
            }
        } else if let Some(channel) = self.channels.get_mut(&channel_id) {
            if let (Message::Error(error), Some(request_id)) =
                (&message, channel.get_unfinished_request_id())
            {
                let reason = String::from_utf8_lossy(&error.data).into();
                self.channels.remove(&channel_id);
                return self.report_open_failure(Some(request_id), reason);
            }
            let is_slow =
                matches!(message, Message::CommitmentSigned(_)) && channel.has_large_commitments();
            run_computation(is_slow, || {
                channel.handle_message(message, &mut self.outbox)
            });
            self.touched_ids.insert(channel_id);
        } else {
            let request_id = self
                .negotiations
                .get(&channel_id)
                .and_then(Negotiation::get_request_id);
            if let Err(Violation(reason)) = self.handle_opening_message(channel_id, &message) {
                match message {
                    Message::Error(_) => self.report_open_failure(request_id, reason),
                    _ => self.abort_opening(channel_id, request_id, reason),
                }
            }
        }
    }

    fn handle_opening_message(
        &mut self,
        temporary_id: ChannelId,
        message: &Message,
    ) -> Result<(), Violation> {
        match (message, self.negotiations.remove(&temporary_id)) {
            (Message::OpenChannel(open), None) => {
                let (keys, options) = (self.derive_channel_keys(), self.shared.config.options);
                let (negotiation, accept) =
                    Negotiation::accept_channel(keys, options, self.get_format(), open)?;
                self.negotiations.insert(temporary_id, negotiation);
                self.outbox.messages.push(accept.into());
            }
            (Message::AcceptChannel(accept), Some(mut negotiation)) => {
                let output = negotiation.handle_accept(accept)?;
                self.negotiations.insert(temporary_id, negotiation);
                self.funding_requests.push(FundingRequest::Fund {
                    peer_index: self.index,
                    temporary_id,
                    output,
                });
            }
            (Message::FundingCreated(created), Some(negotiation)) => {
                let channel = negotiation.handle_funding_created(created, &mut self.outbox)?;
                self.insert_channel(channel);
            }
            (Message::Error(error), _) => {
                return Err(Violation(String::from_utf8_lossy(&error.data).into()));
            }
            _ => {
                return Err(Violation(format!(
                    "{} for an unknown channel",
                    message.get_name()
                )));
            }
        }
        Ok(())
    }

    fn get_format(&self) -> CommitmentFormat {
        self.shared.config.options.get_format(self.index)
    }

    fn derive_channel_keys(&mut self) -> ChannelKeys {
        let options = self.shared.config.options;
        self.created_channel_count += 1;
        let seed = options
            .seed
            .derive_channel_seed(self.index, self.created_channel_count);
        ChannelKeys::new(seed, options.uses_shachain)
    }

    fn insert_channel(&mut self, mut channel: PeerChannel) {
        let (peer_index, channel_id) = (self.index, channel.get_id());
        channel.set_onions(self.onions.clone());
        let owner = ChannelOwner {
            peer_index,
            alias: channel.derive_node_alias(),
        };
        self.shared.directory.write().insert(channel_id, owner);
        if self.shared.shard.has_others() {
            self.events
                .push(EventKind::ChannelCreated(channel_id, owner));
        }
        self.funding_requests.push(FundingRequest::Watch {
            txid: channel.get_funding_outpoint().txid,
            watcher: Watcher {
                peer_index,
                channel_id,
                depth: channel.get_minimum_depth(),
            },
        });
        self.channels.insert(channel_id, Box::new(channel));
    }

    fn abort_opening(&mut self, channel_id: ChannelId, request_id: Option<u32>, reason: String) {
        self.outbox.messages.push(
            ErrorMessage {
                channel_id,
                data: reason.clone().into(),
            }
            .into(),
        );
        self.report_open_failure(request_id, reason);
    }

    fn report_open_failure(&mut self, request_id: Option<u32>, reason: String) {
        tracing::info!(peer_index = self.index, reason, "no channel was opened");
        self.events
            .extend(request_id.map(|request_id| EventKind::OpenFailed { request_id, reason }));
    }

    fn report_failure(&mut self, channel_id: ChannelId, reason: impl ToString) {
        self.outbox.events.push((
            channel_id,
            ChannelEvent::ActionFailed {
                reason: reason.to_string(),
            },
        ));
    }

    fn report_message(&mut self, sender: Side, message: &Message) {
        if self.shared.config.options.reports_messages
            && let Some(channel_id) = message.get_channel_id()
        {
            let message = Box::new(message.clone());
            (self.outbox.events).push((
                channel_id,
                ChannelEvent::MessageExchanged { sender, message },
            ));
        }
    }

    fn take_scripted_drop(&mut self, message_type: u16, point: DropPoint) -> bool {
        self.scripted_drop
            .take_if(|script| *script == (message_type, point))
            .is_some()
    }

    fn drop_connection(&mut self, redials_at_once: bool) {
        self.connection.redial(redials_at_once);
        self.outbox.messages.clear();
        self.reply_deadlines = ReplyDeadlines::default();
        if !std::mem::take(&mut self.is_initialized) {
            return;
        }
        self.events.push(EventKind::Disconnected);
        let mut request_ids: Vec<_> = std::mem::take(&mut self.negotiations)
            .into_values()
            .filter_map(|negotiation| negotiation.get_request_id())
            .collect();
        self.channels.retain(|_, channel| {
            channel.handle_disconnect(&mut self.outbox);
            request_ids.extend(channel.get_unfinished_request_id());
            channel.get_unfinished_request_id().is_none()
        });
        for request_id in request_ids {
            self.report_open_failure(Some(request_id), "the connection dropped".into());
        }
    }

    /// Writes the queued messages, then reports the queued events.
    async fn flush_outputs(&mut self) {
        let mut is_dropped = false;
        for message in std::mem::take(&mut self.outbox.messages) {
            let message_type = message.get_type();
            is_dropped = self.take_scripted_drop(message_type, DropPoint::BeforeSend);
            if !is_dropped {
                self.report_message(Side::Local, &message);
                self.connection.queue_message(message);
                is_dropped = self.take_scripted_drop(message_type, DropPoint::AfterSend);
            }
            if is_dropped {
                break;
            }
        }
        self.connection.write_queued_bytes();
        if is_dropped {
            self.drop_connection(true);
        }
        let time = Timestamp::now();
        for (_, event) in &self.outbox.events {
            if let ChannelEvent::Funded {
                funding_outpoint, ..
            } = event
            {
                self.funding_requests
                    .push(FundingRequest::Broadcast(funding_outpoint.txid));
            }
        }
        let channel_events = std::mem::take(&mut self.outbox.events).into_iter();
        self.events.extend(
            channel_events.map(|(channel_id, event)| EventKind::Channel { channel_id, event }),
        );
        for kind in std::mem::take(&mut self.events) {
            self.shared.send_event(self.index, time, kind).await;
        }
    }

    async fn call_ledger(&mut self) {
        for request in std::mem::take(&mut self.funding_requests) {
            let _ = self.shared.funding_requests.send(request).await;
        }
        for (channel_id, transaction, kind) in std::mem::take(&mut self.outbox.transactions) {
            self.broadcast_transaction(channel_id, &transaction, kind)
                .await;
        }
        for (channel_id, spend) in std::mem::take(&mut self.pending_claims) {
            let accepted_count =
                self.claim_outputs(channel_id, spend)
                    .await
                    .unwrap_or_else(|error| {
                        self.report_failure(channel_id, error);
                        0
                    });
            self.outbox
                .events
                .push((channel_id, ChannelEvent::ClaimsFinished { accepted_count }));
        }
        self.flush_outputs().await;
    }

    /// Returns whether the ledger accepted `transaction`.
    async fn broadcast_transaction(
        &mut self,
        channel_id: ChannelId,
        transaction: &Transaction,
        kind: TransactionKind,
    ) -> bool {
        let result = self
            .shared
            .config
            .ledger
            .send_with_anchor_spend(transaction)
            .await;
        let event = match &result {
            Ok(()) => ChannelEvent::TransactionAccepted {
                txid: transaction.compute_txid(),
                kind,
            },
            Err(error) => ChannelEvent::ActionFailed {
                reason: format!("{kind:?} was rejected: {error}"),
            },
        };
        self.outbox.events.push((channel_id, event));
        result.is_ok()
    }

    /// Broadcasts `selected`, or else every HTLC claim, and returns how many the ledger accepted.
    async fn claim_outputs(
        &mut self,
        channel_id: ChannelId,
        selected: Option<OutputSpend>,
    ) -> Result<u32, Box<dyn std::error::Error + Send + Sync>> {
        let ledger = self.shared.config.ledger.clone();
        let channel = self.channels.get(&channel_id).ok_or("unknown channel_id")?;
        let spend = ledger
            .get_spends(&[channel.get_funding_outpoint()])
            .await?
            .pop()
            .flatten();
        let txid = spend.ok_or("the funding output is unspent")?.txid;
        let mut claims =
            channel.plan_htlc_claims(txid, ledger.get_rpc().get_tip().await?.height)?;
        let (mut fee_sat, mut padding_count) = (CLAIM_FEE_SAT, 0);
        if let Some(selected) = selected {
            claims.extend(channel.plan_anchor_claim(txid)?);
            claims.retain(|claim| claim.get_value_sat() == selected.value_sat);
            (fee_sat, padding_count) = (selected.fee_sat, selected.padding_count);
        }
        let fee_script = [OP_TRUE.to_u8()];
        let fee_output =
            build_keyless_output(fee_sat + OutputSpend::PADDING_SAT * u64::from(padding_count));
        let padding = vec![build_keyless_output(OutputSpend::PADDING_SAT); padding_count as usize];
        let fee_outpoints = ledger.fund(&vec![fee_output.clone(); claims.len()]).await?;
        let mut accepted_count = 0;
        let commitment = (ledger.get_transaction(txid).await?)
            .ok_or_else(|| RpcError::Malformed(format!("the ledger lacks commitment {txid}")))?
            .transaction;
        if let Some((anchor, value_sat)) = find_shared_anchor(&commitment)
            && selected.is_some_and(|selected| selected.value_sat == value_sat)
        {
            let source = build_keyless_output(fee_output.value.to_sat() + CHANGE_SAT);
            let child = build_anchor_spend(anchor, ledger.fund(&[source]).await?[0], &padding);
            let kind = TransactionKind::HtlcClaim;
            accepted_count += u32::from(self.broadcast_transaction(channel_id, &child, kind).await);
        }
        for (claim, previous_output) in claims.into_iter().zip(fee_outpoints) {
            let witness = Witness::from_slice(&[fee_script]);
            let fee_input = TxIn {
                previous_output,
                witness,
                ..TxIn::default()
            };
            let transaction =
                claim.build_transaction(fee_input, fee_output.clone(), padding.clone())?;
            let is_accepted = self
                .broadcast_transaction(channel_id, &transaction, TransactionKind::HtlcClaim)
                .await;
            accepted_count += u32::from(is_accepted);
        }
        Ok(accepted_count)
    }
}

/// Runs `work`. If it `is_slow`, another thread takes over this one's tasks and sockets meanwhile:
/// the peers stand for separate machines, so one must not delay another.
fn run_computation(is_slow: bool, work: impl FnOnce()) {
    if is_slow && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        tokio::task::block_in_place(work);
    } else {
        work();
    }
}
