//! The event loop of a run, and the table of its channels.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::BenchError;
use super::chain::ChainRequest;
use super::node_link::NodeLink;
use crate::checker::Ending;
use crate::load::LoadGenerator;
use crate::workload::FaultKind;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, ChannelSnapshot, Command, Event, EventKind, Peers, TransactionKind,
};

/// [`Session::process_events`] returns after this time, so that its caller can poll conditions.
const TICK: Duration = Duration::from_millis(20);
/// A wait is abandoned when nothing has finished for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// What background tasks tell the session.
pub enum Input {
    Node(Timestamp, control::Event),
    /// A forward is due. The timestamp is its scheduled time.
    Arrival(Timestamp),
    /// A fault that acts on channels or peers is due.
    Fault(FaultKind),
}

/// What is known about one channel.
#[derive(Clone, Debug)]
pub struct ChannelState {
    pub funding: Option<(ChannelId, OutPoint)>,
    pub ending: Ending,
    pub failure: Option<String>,
    /// Each time that the peer, and the node, reported the channel usable.
    pub peer_usable_times: Vec<Timestamp>,
    pub node_usable_times: Vec<Timestamp>,
    pub snapshot: Option<Box<ChannelSnapshot>>,
}

/// The connections to the peers and the node, and everything that they have reported.
pub struct Session {
    pub peers: Peers,
    pub node: NodeLink,
    pub inputs: mpsc::Receiver<Input>,
    pub chain_requests: mpsc::UnboundedSender<ChainRequest>,
    /// A task that fails ends the run.
    pub tasks: JoinSet<Result<(), BenchError>>,
    pub channels: Vec<ChannelState>,
    pub generator: LoadGenerator,
    pub indexes: HashMap<ChannelId, u32>,
    /// The node's last event of each channel that the peers have not reported as funded.
    pub early_node_events: HashMap<ChannelId, (Timestamp, control::Event)>,
    pub connected_peers: HashSet<u32>,
    /// Where each peer listens, or why it cannot.
    pub peer_addresses: HashMap<u32, Result<SocketAddr, String>>,
    /// The channel that the node is opening, by peer.
    pub node_openings: HashMap<u32, u32>,
    pub failed_openings: Vec<(u32, String)>,
    pub due_faults: Vec<FaultKind>,
    pub committed_htlc_count: u64,
}

impl Default for ChannelState {
    fn default() -> Self {
        Self {
            funding: None,
            ending: Ending::StaysOpen,
            failure: None,
            peer_usable_times: Vec::new(),
            node_usable_times: Vec::new(),
            snapshot: None,
        }
    }
}

impl ChannelState {
    pub fn is_open(&self) -> bool {
        self.ending == Ending::StaysOpen && self.failure.is_none()
    }

    /// Returns when both parties first reported the channel usable after `since`.
    pub fn find_usable_time(&self, since: Timestamp) -> Option<Timestamp> {
        let find_time = |times: &[Timestamp]| times.iter().copied().find(|time| *time >= since);
        Some(find_time(&self.peer_usable_times)?.max(find_time(&self.node_usable_times)?))
    }
}

impl Session {
    /// Handles events for one tick, or until a fault is due.
    pub async fn process_events(&mut self) -> Result<(), BenchError> {
        let mut tick = std::pin::pin!(tokio::time::sleep(TICK));
        while self.due_faults.is_empty() {
            for command in self.generator.take_commands() {
                self.send_command(command).await?;
            }
            tokio::select! {
                           () = &mut tick => break,
                           Some(result) = self.tasks.join_next() => match result {
            Err(error) if error.is_cancelled() => {}
            result => result??,
            },
                           event = self.peers.events.recv() => self.handle_peer_event(event.ok_or(BenchError::PeersStopped)?),
                           Some(input) = self.inputs.recv() => match input {
                               Input::Node(time, event) => self.handle_node_event(time, event),
                               Input::Arrival(scheduled_at) => self.generator.start_forward(scheduled_at),
                               Input::Fault(kind) => self.due_faults.push(kind),
                           },
                       }
        }
        Ok(())
    }

    /// Handles events until `count_remaining` returns 0, or the same value for `idle_timeout`.
    /// Returns the last value.
    pub async fn wait_for_zero(
        &mut self,
        idle_timeout: Duration,
        count_remaining: impl Fn(&Self) -> usize,
    ) -> Result<usize, BenchError> {
        let mut watchdog = Watchdog::new(idle_timeout);
        loop {
            let remaining_count = count_remaining(self);
            if remaining_count == 0 || watchdog.has_expired(remaining_count) {
                return Ok(remaining_count);
            }
            self.process_events().await?;
        }
    }

    /// Like [`Self::wait_for_zero`], but a timeout is an error that names `subject`.
    pub async fn wait_for_all(
        &mut self,
        subject: &'static str,
        count_remaining: impl Fn(&Self) -> usize,
    ) -> Result<(), BenchError> {
        match self.wait_for_zero(IDLE_TIMEOUT, count_remaining).await? {
            0 => Ok(()),
            remaining_count => Err(BenchError::Timeout {
                subject,
                remaining_count,
            }),
        }
    }

    /// Replaces the snapshots of `channels` with current ones.
    pub async fn refresh_snapshots(&mut self, channels: &[u32]) -> Result<(), BenchError> {
        for chunk in channels.chunks(16_384) {
            for channel in chunk {
                self.channels[*channel as usize].snapshot = None;
                self.send_action(*channel, ChannelAction::Describe).await?;
            }
            let is_missing = |session: &Self, channel: u32| {
                session.channels[channel as usize].snapshot.is_none()
            };
            self.wait_for_all("snapshots", |session| {
                chunk
                    .iter()
                    .filter(|channel| is_missing(session, **channel))
                    .count()
            })
            .await?;
        }
        Ok(())
    }

    /// Lists the channels for which `predicate` holds.
    pub fn list_channels(&self, predicate: impl Fn(u32, &ChannelState) -> bool) -> Vec<u32> {
        (0..)
            .zip(&self.channels)
            .filter(|(index, state)| predicate(*index, state))
            .map(|(index, _)| index)
            .collect()
    }

    pub async fn send_action(
        &mut self,
        channel: u32,
        action: ChannelAction,
    ) -> Result<(), BenchError> {
        match self.channels[channel as usize].funding {
            Some((channel_id, _)) => {
                self.send_command(Command::Channel { channel_id, action })
                    .await
            }
            None => Ok(()),
        }
    }

    /// Keeps reading events while the queue is full, because the peers stall when theirs is.
    pub async fn send_command(&mut self, command: Command) -> Result<(), BenchError> {
        let commands = self.peers.commands.clone();
        loop {
            tokio::select! {
                biased;
                permit = commands.reserve() => {
                    permit.map_err(|_| BenchError::PeersStopped)?.send(command);
                    return Ok(());
                }
                Some(event) = self.peers.events.recv() => self.handle_peer_event(event),
            }
        }
    }

    fn handle_peer_event(
        &mut self,
        Event {
            time,
            peer_index,
            kind,
        }: Event,
    ) {
        match kind {
            EventKind::Connected => drop(self.connected_peers.insert(peer_index)),
            EventKind::Disconnected => drop(self.connected_peers.remove(&peer_index)),
            EventKind::ChannelCreated(..) => {}
            EventKind::Listening(result) => drop(self.peer_addresses.insert(peer_index, result)),
            EventKind::OpenFailed { request_id, reason } => {
                self.failed_openings.push((request_id, reason))
            }
            EventKind::Channel {
                channel_id,
                event:
                    ChannelEvent::Funded {
                        request_id,
                        funding_outpoint,
                    },
            } => {
                if let Some(channel) = request_id.or_else(|| self.node_openings.remove(&peer_index))
                {
                    self.channels[channel as usize].funding = Some((channel_id, funding_outpoint));
                    self.indexes.insert(channel_id, channel);
                    self.generator.set_channel_id(channel, channel_id);
                    if let Some((time, event)) = self.early_node_events.remove(&channel_id) {
                        self.handle_node_event(time, event);
                    }
                }
            }
            EventKind::Channel { channel_id, event } => match self.indexes.get(&channel_id) {
                Some(channel) => self.handle_channel_event(*channel, event, time),
                None => {
                    tracing::debug!(%channel_id, ?event, "event of a channel that is not funded")
                }
            },
        }
    }

    fn handle_channel_event(&mut self, channel: u32, event: ChannelEvent, time: Timestamp) {
        self.generator.handle_event(&event, time);
        let state = &mut self.channels[channel as usize];
        match event {
            ChannelEvent::Usable {
                stored_secret_count,
            } => {
                state.peer_usable_times.push(time);
                self.generator
                    .record_stored_secrets(channel, stored_secret_count, time);
            }
            ChannelEvent::HtlcCommitted { .. } => self.committed_htlc_count += 1,
            ChannelEvent::Snapshot(snapshot) => state.snapshot = Some(snapshot),
            ChannelEvent::ErrorReceived { reason } if state.ending == Ending::StaysOpen => {
                self.fail_channel(channel, format!("the node sent error: {reason}"));
            }
            ChannelEvent::ViolationDetected { reason } => {
                self.fail_channel(channel, format!("the peer rejected {reason}"))
            }
            ChannelEvent::TransactionAccepted {
                txid,
                kind:
                    TransactionKind::Commitment {
                        revocable_output_indexes,
                        ..
                    },
            } => {
                let outpoints = revocable_output_indexes
                    .into_iter()
                    .map(|vout| OutPoint::new(txid, vout))
                    .collect();
                if let Some((channel_id, _)) = state.funding {
                    let _ = self.chain_requests.send(ChainRequest::WatchBreach {
                        channel,
                        channel_id,
                        txid,
                        outpoints,
                    });
                }
            }
            ChannelEvent::HtlcRefused { reason, .. } | ChannelEvent::ActionFailed { reason } => {
                tracing::debug!(channel, reason, "the peer did not carry out an action");
            }
            _ => {}
        }
    }

    fn handle_node_event(&mut self, time: Timestamp, event: control::Event) {
        let (control::Event::RemoteRevocationStored { channel_id, .. }
        | control::Event::ChannelUsable { channel_id }
        | control::Event::ChannelClosing { channel_id, .. }) = event;
        let Some(&channel) = self.indexes.get(&channel_id) else {
            self.early_node_events.insert(channel_id, (time, event));
            return;
        };
        let state = &mut self.channels[channel as usize];
        match event {
            control::Event::RemoteRevocationStored {
                commitment_number, ..
            } => {
                self.generator
                    .record_stored_secrets(channel, commitment_number + 1, time);
            }
            control::Event::ChannelUsable { .. } => state.node_usable_times.push(time),
            control::Event::ChannelClosing { reason, .. } if state.ending == Ending::StaysOpen => {
                self.fail_channel(
                    channel,
                    format!("the node is closing the channel: {reason}"),
                );
            }
            control::Event::ChannelClosing { .. } => {}
        }
    }

    fn fail_channel(&mut self, channel: u32, reason: String) {
        let state = &mut self.channels[channel as usize];
        if state.failure.is_none() {
            tracing::warn!(channel, reason, "a channel has failed");
            state.failure = Some(reason);
            self.generator.close_channels(&[channel]);
        }
    }
}

/// Detects that a count has stopped changing.
pub struct Watchdog {
    timeout: Duration,
    count: usize,
    changed_at: Instant,
}

impl Watchdog {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            count: 0,
            changed_at: Instant::now(),
        }
    }

    /// Returns whether every call within the timeout has passed the same `count`.
    pub fn has_expired(&mut self, count: usize) -> bool {
        if count != self.count {
            (self.count, self.changed_at) = (count, Instant::now());
        }
        self.changed_at.elapsed() > self.timeout
    }
}
