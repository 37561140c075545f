//! Simulated peers: ordinary single-key Lightning nodes that dial the node under test, and can listen.
//!
//! They verify every signature and secret with stock libsecp256k1, and use no threshold code. Only
//! most HTLC signatures of a large commitment go through the product's batch verification instead.
//! [`Peers::start`] runs them in this process; [`Peers::connect`] controls a `lnquorum sim-peers`
//! process. Their state is in memory only, unless [`ChannelAction::Save`] exports it.

mod api;
mod channel;
mod connection;
mod control;
mod delay;
mod funding;
pub(crate) mod keys;
mod listener;
pub(crate) mod musig;
mod onions;
mod peer;
mod reply_timeout;
mod shards;

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::CommitmentFormat;
use lnquorum_crypto::Point;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use api::*;
pub use connection::{Dialer, Stream};
pub use control::serve_control_socket;
pub use keys::{CommitmentSecrets, PeerSeed};

use crate::clock::Timestamp;
use crate::ledger::LedgerClient;
use funding::FundingRequest;
use onions::ChannelDirectory;
use peer::{Input, Peer};
use shards::Shard;

/// The dust limit of simulated channels. Workload HTLCs must not be below it.
pub const DUST_LIMIT_SAT: u64 = 354;
/// The commitment feerate of the anchor channels that peers open.
pub const FEERATE_PER_KW: u32 = 500;
const QUEUE_CAPACITY: usize = 65_536;

/// Returns the reserve that a peer requires on a channel of `funding_sat`.
pub fn compute_reserve_sat(funding_sat: u64) -> u64 {
    (funding_sat / 100).max(2 * DUST_LIMIT_SAT)
}

/// Behavior that all peers of a set share.
#[derive(Clone, Copy)]
pub struct PeerOptions {
    /// Determines all keys and preimages.
    pub seed: PeerSeed,
    /// Derives per-commitment secrets as BOLT 3 does, instead of independently.
    pub uses_shachain: bool,
    /// Broadcasts the latest commitment when the node sends `error`, as BOLT 1 requires.
    pub closes_on_error: bool,
    /// Broadcasts a funding transaction only after `funding_signed`, as BOLT 2 requires. Otherwise
    /// the faucet pays the funding outputs at once, which opens thousands in one transaction.
    pub defers_funding: bool,
    /// The only commitment format that a peer supports, by the parity of its index.
    pub formats: [CommitmentFormat; 2],
    /// Reports each message of a channel as [`ChannelEvent::MessageExchanged`].
    pub reports_messages: bool,
    /// Reconnects if the node has not answered a `commitment_signed` for this long.
    pub reply_timeout: Option<Duration>,
}

impl PeerOptions {
    /// Returns the options of compliant peers with independent secrets.
    pub fn new(seed: u64) -> Self {
        Self {
            seed: PeerSeed::new(seed),
            uses_shachain: false,
            closes_on_error: true,
            defers_funding: false,
            formats: [CommitmentFormat::ZeroFee; 2],
            reports_messages: false,
            reply_timeout: None,
        }
    }

    /// Returns these options with `format` for all peers.
    pub fn with_format(self, format: CommitmentFormat) -> Self {
        Self {
            formats: [format; 2],
            ..self
        }
    }

    /// Returns the format of the channels of peer `peer_index`.
    pub fn get_format(&self, peer_index: u32) -> CommitmentFormat {
        self.formats[peer_index as usize % 2]
    }
}

/// Everything that a set of peers needs.
#[derive(Clone)]
pub struct PeersConfig {
    /// Opens the streams to the node.
    pub dialer: Dialer,
    /// The node id that the peers expect in the handshake.
    pub node_id: Point,
    /// The simulated ledger, whose faucet funds the peers.
    pub ledger: LedgerClient,
    /// Peers to run, with one connection each.
    pub peer_count: u32,
    pub options: PeerOptions,
}

/// A handle on a set of peers. Dropping it stops them. They stall while `events` is full.
pub struct Peers {
    pub commands: mpsc::Sender<Command>,
    pub events: mpsc::Receiver<Event>,
    _tasks: JoinSet<()>,
}

/// What the tasks of one set of peers share.
struct Shared {
    config: PeersConfig,
    inputs: Vec<mpsc::Sender<Input>>,
    events: mpsc::Sender<Event>,
    funding_requests: mpsc::Sender<FundingRequest>,
    directory: Arc<ChannelDirectory>,
    shard: Shard,
}

impl Peers {
    /// Starts the peers on the current runtime. They dial the node at once.
    pub fn start(config: PeersConfig) -> Self {
        Self::resume(config, &[])
    }

    /// As [`Self::start`], with `saved_channels`, each of which follows the index of its peer.
    ///
    /// # Panics
    /// If a saved channel is malformed.
    pub fn resume(config: PeersConfig, saved_channels: &[(u32, SavedChannel)]) -> Self {
        Self::start_shard(config, Shard::ALL, saved_channels)
    }

    /// Returns a handle on scripted peers: the caller serves `commands` and sends `events`.
    pub fn from_queues(commands: mpsc::Sender<Command>, events: mpsc::Receiver<Event>) -> Self {
        Self {
            commands,
            events,
            _tasks: JoinSet::new(),
        }
    }

    fn start_shard(
        config: PeersConfig,
        shard: Shard,
        saved_channels: &[(u32, SavedChannel)],
    ) -> Self {
        let (commands, command_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (event_sender, events) = mpsc::channel(QUEUE_CAPACITY);
        let (funding_requests, funding_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (inputs, input_receivers): (_, Vec<_>) = (0..config.peer_count)
            .map(|_| mpsc::channel(QUEUE_CAPACITY))
            .unzip();
        let shared = Arc::new(Shared {
            config,
            inputs,
            events: event_sender,
            funding_requests,
            directory: Arc::default(),
            shard,
        });
        let mut tasks = JoinSet::new();
        for (peer_index, inputs) in (0..)
            .zip(input_receivers)
            .filter(|(index, _)| shard.contains(*index))
        {
            let mut peer = Peer::new(peer_index, Arc::clone(&shared));
            for (_, saved) in (saved_channels.iter()).filter(|(index, _)| *index == peer_index) {
                peer.restore_channel(saved);
            }
            tasks.spawn(peer.run(inputs));
        }
        tasks.spawn(funding::serve_requests(
            funding_receiver,
            Arc::clone(&shared),
        ));
        tasks.spawn(route_commands(command_receiver, shared));
        Self {
            commands,
            events,
            _tasks: tasks,
        }
    }
}

impl Shared {
    /// A send fails only while the peers are being stopped.
    async fn send_input(&self, peer_index: u32, input: Input) {
        match self.inputs.get(peer_index as usize) {
            Some(sender) => drop(sender.send(input).await),
            None => tracing::warn!(peer_index, "ignoring a command for an unknown peer"),
        }
    }

    async fn send_event(&self, peer_index: u32, time: Timestamp, kind: EventKind) {
        let _ = self
            .events
            .send(Event {
                time,
                peer_index,
                kind,
            })
            .await;
    }
}

async fn route_commands(mut commands: mpsc::Receiver<Command>, shared: Arc<Shared>) {
    while let Some(command) = commands.recv().await {
        let peer_indexes = match &command {
            Command::OpenChannel { peer_index, .. }
            | Command::Connection {
                peer_index: Some(peer_index),
                ..
            } => *peer_index..=*peer_index,
            Command::Connection {
                peer_index: None, ..
            } => 0..=shared.config.peer_count.saturating_sub(1),
            Command::Channel { channel_id, .. } => {
                // Peer 0 reports the failure if no peer has the channel.
                let directory = shared.directory.read();
                let peer_index = directory
                    .get(channel_id)
                    .map_or(0, |owner| owner.peer_index);
                peer_index..=peer_index
            }
            Command::RegisterChannel(channel_id, owner) => {
                shared.directory.write().insert(*channel_id, *owner);
                continue;
            }
        };
        for peer_index in peer_indexes {
            shared
                .send_input(peer_index, Input::Command(command.clone()))
                .await;
        }
    }
}
