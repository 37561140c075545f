//! Starts a node's tasks, and passes it connections and requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use lnquorum_channel::wire::NodeKey;
use lnquorum_client::{Client, HostLink, PaymentReceiver, StreamKind};
use lnquorum_ledger::ChainTracker;
use lnquorum_onchain::{OnChain, OnChainConfig};
use lnquorum_protocol::{PAYMENT_SLOT, SlotState};
use lnquorum_setup::NodeLimits;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{broadcast, watch};

use crate::accounting::scan_blocks;
use crate::channel::ChannelTask;
use crate::control::{self, ControlError, Request};
use crate::data_log;
use crate::funding::Fundings;
use crate::invoices::receive_payments;
use crate::load::StepLoad;
use crate::monitor;
use crate::node::Node;
use crate::node_records::NodeRecords;
use crate::payments::{self, Payments};
use crate::peer::PeerServer;
use crate::peer_addresses::{AddressBook, store_peer_addresses};
use crate::recorded_preimages::restore_recorded_preimages;
use crate::registry::Registry;
use crate::replay_log::prune_replay_log;
use crate::reservations::Reservations;
use crate::resumption::spawn_resumption;
use crate::rotation::UpdateGate;
use crate::stalled_circuits::resolve_stalled_circuits;
use crate::warming::warm_channels;

const EVENT_QUEUE_CAPACITY: usize = 1 << 17;

/// Everything that a node takes from its environment, apart from connections and `tokio::time`.
pub struct NodeParts {
    /// A client with a log.
    pub client: Client,
    /// A chain tracker that tracks both accounts.
    pub chain_tracker: ChainTracker,
    /// The table `[node.limits]`.
    pub limits: NodeLimits,
    /// What the store of payments has.
    pub records: NodeRecords,
    /// The key of the node id.
    pub node_key: NodeKey,
}

/// A node without sockets. [`crate::run_node`] adds them, and a simulation adds its own.
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) node: Arc<Node>,
    pub(crate) peer_server: Arc<PeerServer>,
    /// Becomes true once the channels are rebuilt from the voters' reports.
    pub(crate) rebuilt: watch::Receiver<bool>,
}

impl NodeHandle {
    /// Starts the node's tasks on the current Tokio runtime.
    pub fn start(parts: NodeParts) -> Self {
        let (onchain, onchain_events) = OnChain::start(
            Arc::new(parts.client.clone()),
            parts.chain_tracker.clone(),
            OnChainConfig::for_node(),
        );
        let node = Arc::new(Node {
            receiver: PaymentReceiver::new(parts.client.clone()),
            client: parts.client,
            chain_tracker: parts.chain_tracker,
            onchain,
            node_key: parts.node_key.clone(),
            registry: Registry::default(),
            replay_log: parts.records.replay_log,
            reservations: Reservations::new(&parts.limits),
            fundings: Fundings::default(),
            invoices: parts.records.invoices,
            payments: Payments::default(),
            payment_history: parts.records.payment_history,
            fee_policies: parts.records.fee_policies,
            peer_addresses: parts.records.peer_addresses,
            close_requests: parts.records.close_requests,
            data_log: parts.records.data_log,
            accounting: Arc::new(parts.records.accounting),
            step_load: Arc::new(StepLoad::new(&parts.limits)),
            update_gate: UpdateGate::default(),
            limits: parts.limits,
            events: broadcast::Sender::new(EVENT_QUEUE_CAPACITY),
            ledger_changes: watch::Sender::new(()),
            target_feerate_per_kw: AtomicU32::new(0),
            unrebuilt_slot_count: AtomicUsize::new(1),
            unresumed_slot_count: AtomicUsize::new(0),
        });
        let weak_node = Arc::downgrade(&node);
        (node.client).set_node_gauges(move || {
            (weak_node.upgrade()).map_or_else(Vec::new, |node| node.read_gauges())
        });
        let (rebuilt_sender, rebuilt) = watch::channel(false);
        let handle = Self {
            node: node.clone(),
            peer_server: Arc::new(PeerServer::new(
                node.clone(),
                parts.node_key,
                rebuilt.clone(),
            )),
            rebuilt,
        };
        tokio::spawn(async move {
            node.client.wait_until_recovered().await;
            data_log::restore_memory(&node);
            node.start_channels();
            rebuilt_sender.send_replace(true);
            tokio::spawn(payments::resume_payments(node.clone()));
            tokio::spawn(data_log::run_writer(node.clone()));
            tokio::spawn(restore_recorded_preimages(node.clone()));
            tokio::spawn(receive_payments(node.clone()));
            tokio::spawn(resolve_stalled_circuits(node.clone()));
            tokio::spawn(prune_replay_log(node.clone()));
            tokio::spawn(warm_channels(node.clone()));
            tokio::spawn(monitor::follow_ledger(node.clone()));
            tokio::spawn(monitor::follow_close_requests(node.clone()));
            tokio::spawn(monitor::follow_feerate(node.clone()));
            tokio::spawn(monitor::follow_availability(node.clone()));
            tokio::spawn(node.accounting.clone().run_writer());
            tokio::spawn(monitor::relay_onchain_events(node, onchain_events));
        });
        handle
    }

    /// Waits until the channels are rebuilt from the voters' reports.
    pub async fn wait_until_rebuilt(&self) {
        // The sender is dropped only after it has sent true.
        let _ = self
            .rebuilt
            .clone()
            .wait_for(|is_rebuilt| *is_rebuilt)
            .await;
    }

    /// Adds the transactions of each block to the history. It fails if the stored one is unreadable.
    pub async fn record_block_history(&self) -> std::io::Result<()> {
        self.wait_until_rebuilt().await;
        tokio::select! {
            biased;
            // A fenced node lacks its successor's channels, and would take a funding for a withdrawal.
            () = self.node.client.wait_until_fenced() => std::future::pending().await,
            result = scan_blocks(self.node.clone()) => result,
        }
    }

    /// Serves a connection that a peer has opened until it ends, once the channels are rebuilt.
    pub async fn serve_peer(&self, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
        self.peer_server.serve_stream(stream).await;
    }

    /// Serves the store of payments to each standby on `link`. The records must be [linked](NodeRecords::load_linked).
    pub fn serve_standby(&self, link: &HostLink) {
        let (handle, connections) = (self.clone(), link.accept_streams(StreamKind::Records));
        tokio::spawn(async move {
            handle.wait_until_rebuilt().await;
            crate::standby::serve_standby(handle.node, connections).await;
        });
    }

    /// Returns the stored addresses of the peers, once the channels are rebuilt.
    pub async fn list_peer_addresses(&self) -> AddressBook {
        self.wait_until_rebuilt().await;
        self.node
            .peer_addresses
            .subscribe_changes()
            .borrow()
            .clone()
    }

    /// Replaces the stored addresses of `peer_id`, and returns once that survives this host.
    pub async fn store_peer_addresses(
        &self,
        peer_id: [u8; 33],
        addresses: Vec<String>,
    ) -> Result<(), ControlError> {
        store_peer_addresses(&self.node, peer_id, addresses).await
    }

    /// Serves one request of the operator, once the channels are rebuilt.
    pub async fn handle_request(&self, request: Request) -> Result<Value, ControlError> {
        self.wait_until_rebuilt().await;
        control::handle_request(self, request).await
    }
}

impl Node {
    /// Registers every channel before any starts, so that each finds the targets of its circuits.
    fn start_channels(self: &Arc<Self>) {
        let states = self.client.list_states();
        self.accounting.inherit_channels(&states);
        let is_reserved =
            |state: &&Arc<SlotState>| state.channel.is_none() && state.slot != PAYMENT_SLOT;
        for state in states.iter().filter(is_reserved) {
            spawn_resumption(self, state.slot);
        }
        let handles: Vec<_> = states
            .into_iter()
            .filter_map(|state| self.registry.insert_channel(state, self.client.get_time()))
            .collect();
        tracing::info!(
            channel_count = handles.len(),
            "recovered the certified states"
        );
        self.unrebuilt_slot_count
            .fetch_add(handles.len(), Ordering::SeqCst);
        ChannelTask::spawn_all_restored(self, handles);
    }
}
