//! The state that all tasks of the node share, and its start-up.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use bitcoin::constants::ChainHash;
use lnquorum_chain::{Follower, FollowerConfig, RpcClient};
use lnquorum_client::{Client, LogError};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Backing, Cluster, Slot, Ticket};
use lnquorum_protocol::{ForwardCheck, ForwardExposure};
use lnquorum_setup::{CoordinatorDirectory, NodeLimits, create_private_directory};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{broadcast, watch};

use crate::channel::{ChannelTask, Input, Outcome};
use crate::control::{self, Event};
use crate::invoices::Invoices;
use crate::load::StepLoad;
use crate::payments::{self, Payments};
use crate::registry::Registry;
use crate::reservations::Reservations;
use crate::{monitor, peer};
use lnquorum_onchain::{OnChain, OnChainConfig};

const LISTEN_BACKLOG: u32 = 8192;
const EVENT_QUEUE_CAPACITY: usize = 1 << 17;

/// Why the node cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[error("{context}: {source}")]
pub struct NodeError {
    context: String,
    source: Box<dyn std::error::Error + Send + Sync>,
}

impl NodeError {
    pub(crate) fn new(
        context: impl ToString,
        source: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self {
            context: context.to_string(),
            source: source.into(),
        }
    }
}

pub(crate) struct Node {
    pub client: Client,
    pub follower: Follower,
    pub onchain: OnChain,
    pub limits: NodeLimits,
    pub registry: Registry,
    pub reservations: Reservations,
    exposure: ForwardExposure,
    pub invoices: Invoices,
    pub payments: Payments,
    pub events: broadcast::Sender<Event>,
    /// Notifies the channels that wait for their funding output.
    pub ledger_changes: watch::Sender<()>,
    /// The commitment feerate for the channels that we fund; 0 before the first estimate.
    pub target_feerate_per_kw: AtomicU32,
    pub step_load: Arc<StepLoad>,
    /// Set when the log has failed, which stops the node.
    pub log_failure: watch::Sender<Option<LogError>>,
    /// Slots whose routes are not registered since the start. Until it is 0, no ticket is forgotten.
    pub unrebuilt_slot_count: AtomicUsize,
}

/// Runs the node of `directory`, which was loaded from `path`, until `shutdown` completes.
pub async fn run_node(
    path: &Path,
    directory: CoordinatorDirectory,
    shutdown: impl Future,
) -> Result<(), NodeError> {
    let config = directory
        .config
        .node
        .clone()
        .ok_or_else(|| NodeError::new("config.toml", "the table [node] is absent"))?;
    let cluster = Cluster::new(directory.manifest.clone())
        .map_err(|error| NodeError::new("invalid manifest", error))?;
    let rpc = RpcClient::new(&directory.config.ledger)
        .map_err(|error| NodeError::new("invalid table [ledger]", error))?;
    let follower = Follower::start(rpc, FollowerConfig::for_accounts(&cluster, &Account::ALL));
    create_private_directory(&directory.data_directory)
        .map_err(|error| NodeError::new("cannot create the data directory", error))?;
    let client = Client::open(&directory, Arc::new(follower.clone()))
        .await
        .map_err(|error| NodeError::new("cannot start the coordinator", error))?;
    let (onchain, onchain_events) = OnChain::start(
        Arc::new(client.clone()),
        follower.clone(),
        OnChainConfig::for_node(),
    );
    let node = Arc::new(Node {
        client: client.clone(),
        follower,
        onchain,
        registry: Registry::default(),
        reservations: Reservations::new(&config.limits),
        invoices: Invoices::open(&directory.data_directory)
            .map_err(|error| NodeError::new("cannot read the invoices", error))?,
        exposure: ForwardExposure::default(),
        payments: Payments::default(),
        step_load: Arc::new(StepLoad::new(&config.limits)),
        limits: config.limits,
        events: broadcast::Sender::new(EVENT_QUEUE_CAPACITY),
        ledger_changes: watch::Sender::new(()),
        target_feerate_per_kw: AtomicU32::new(0),
        log_failure: watch::Sender::new(None),
        unrebuilt_slot_count: AtomicUsize::new(1),
    });

    if !config.control_listen.ip().is_loopback() {
        return Err(NodeError::new(
            "node.control_listen",
            format!("expected a loopback address, got {}", config.control_listen),
        ));
    }
    let token = control::create_token(path)
        .map_err(|error| NodeError::new("cannot write the control token", error))?;
    // Peers that dial during the recovery wait in the backlog.
    let peer_listener = bind_listener(config.peer_listen)?;
    let (rebuilt_sender, rebuilt) = watch::channel(false);
    tokio::spawn(control::serve_clients(
        node.clone(),
        bind_listener(config.control_listen)?,
        token,
        rebuilt,
    ));
    let serve = async {
        client.wait_until_recovered().await;
        node.start_channels();
        rebuilt_sender.send_replace(true);
        tokio::spawn(payments::resume_payments(node.clone()));
        tokio::spawn(monitor::follow_ledger(node.clone()));
        tokio::spawn(monitor::follow_feerate(node.clone()));
        tokio::spawn(monitor::follow_availability(node.clone()));
        tokio::spawn(monitor::relay_onchain_events(node.clone(), onchain_events));
        peer::accept_peers(node.clone(), peer_listener).await;
    };
    let mut log_failure = node.log_failure.subscribe();
    tokio::select! {
        () = serve => {}
        _ = log_failure.changed() => {}
        _ = shutdown => {}
    }
    if let Some(error) = node.log_failure.send_replace(None) {
        return Err(NodeError::new("the node cannot continue", error));
    }
    client.shut_down().await;
    Ok(())
}

impl Node {
    pub fn get_chain_hash(&self) -> ChainHash {
        self.client.cluster().manifest().roster.chain_hash.into()
    }

    /// Checks, with a margin, that the fee reserve backs one more forward of `amount_msat`.
    pub fn charge_forward(&self, amount_msat: u64) -> Result<(), &'static str> {
        let result = self.exposure.charge_forward(
            amount_msat,
            ForwardCheck::BeforeRouting,
            self.client.cluster(),
            &self.client.get_settings().limits,
            &self.follower,
            || self.client.list_states(),
        );
        result.map_err(|_| "rule fee_reserve: the reserve is short, or backs no more forwards")
    }

    /// Tells whether new work must be refused for now.
    pub fn find_overload(&self) -> Option<&'static str> {
        if !self.client.is_available() {
            Some("fewer voters than an update quorum are reachable")
        } else if self.step_load.is_full() {
            Some("the steps in flight have reached max_in_flight_step_count")
        } else {
            None
        }
    }

    /// Tells whether new forwards and payments must be refused for now.
    pub fn find_htlc_overload(&self) -> Option<&'static str> {
        let is_congested = self.step_load.is_congested();
        self.find_overload()
            .or(is_congested.then_some("steps take longer than max_mean_step_ms"))
    }

    pub fn publish_event(&self, event: Event) {
        // Sending fails only if nobody is subscribed.
        let _ = self.events.send(event);
    }

    /// Tells what pays for an offered HTLC of `slot` how that HTLC ended. It can be repeated.
    pub fn report_outcome(&self, slot: Slot, ticket: Ticket, backing: Backing, outcome: Outcome) {
        match backing {
            Backing::Forward(source) => {
                if let Outcome::Fulfilled(preimage) = outcome {
                    self.onchain.add_preimage(source.slot, preimage);
                }
                if let Some(incoming) = self.registry.find_by_slot(source.slot) {
                    incoming.send_input(Input::Outcome {
                        htlc_id: source.htlc_id,
                        outcome,
                    });
                }
            }
            Backing::Payment | Backing::Allowance => {
                self.payments.report_outcome(slot, ticket, outcome)
            }
            Backing::Probe => {}
        }
    }

    /// Registers every channel before any starts, so that each finds the targets of its routes.
    fn start_channels(self: &Arc<Self>) {
        let states = self.client.list_states();
        let handles: Vec<_> = states
            .into_iter()
            .filter_map(|state| self.registry.insert_channel(state))
            .collect();
        tracing::info!(
            channel_count = handles.len(),
            "recovered the certified states"
        );
        self.unrebuilt_slot_count
            .fetch_add(handles.len(), Ordering::SeqCst);
        for handle in handles {
            ChannelTask::spawn_restored(self.clone(), handle);
        }
    }
}

fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    let bind = || -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| NodeError::new(format_args!("cannot listen on {address}"), error))
}
