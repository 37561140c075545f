//! The node's two hosts, the watchtower, and the peers' connections to them.

mod linked;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lnquorum_channel::wire::NodeKey;
use lnquorum_client::{Client, LogError, LogWrite, MemoryLog, StepLog};
use lnquorum_crypto::{IdentityKey, Point, VoterSet};
use lnquorum_ledger::ChainTracker;
use lnquorum_node::control::{ControlError, Request};
use lnquorum_node::{NodeHandle, NodeParts, NodeRecords, PaymentStore};
use lnquorum_protocol::{Epoch, Slot};
use lnquorum_setup::NodeLimits;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub(super) use self::linked::Standby;
use super::peers::PEER_COUNT;
use crate::Violation;
use crate::process::Process;
use crate::router::Router;
use crate::rpc::LedgerHost;
use crate::simulation::Simulation;

const HOST_COUNT: usize = 2;
/// That of a workload. Other runs have one.
pub(super) const WATCHTOWER_COUNT: usize = 2;
const SOCKET_BUFFER_BYTES: usize = 1 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Nodes {
    simulation: Rc<Simulation>,
    /// The user of the gateway, if the hosts run that instead of the node.
    router: Option<Rc<Router>>,
    hosts: [RefCell<Host>; HOST_COUNT],
    /// The host that each peer dials, and a token that resets its connections.
    circuits: RefCell<[(usize, CancellationToken); PEER_COUNT as usize]>,
    watchtowers: [RefCell<Option<Process<()>>>; WATCHTOWER_COUNT],
    /// The node's key at the voters, which an amendment can replace.
    identity: RefCell<IdentityKey>,
    /// A height at or above the tip at which each history began. `None` while one may be beginning.
    history_height: Cell<Option<u32>>,
    /// The last step of each slot that a node was seen to take as done.
    done_sequences: RefCell<BTreeMap<Slot, u64>>,
}

#[derive(Default)]
struct Host {
    log: Arc<MemoryLog>,
    /// An earlier content of the log.
    log_backup: MemoryLog,
    /// See [`Nodes::stall_log`].
    log_stall: CancellationToken,
    /// The invoices, their inbound payment records and the payments.
    payment_store: Arc<PaymentStore>,
    /// Whether a node has listed the history that this disk has.
    has_history: bool,
    /// It has no handle if it is a gateway.
    process: Option<Process<Option<NodeHandle>>>,
}

/// A log whose commit takes time, and takes effect at its start or at its end.
struct SlowLog {
    log: Arc<MemoryLog>,
    is_written_first: bool,
    sync_duration: Duration,
    /// Once it is cancelled, no further commit starts.
    stall: CancellationToken,
}

impl Nodes {
    pub async fn start(simulation: &Rc<Simulation>) -> Result<Rc<Self>, Violation> {
        let nodes = Rc::new(Self {
            simulation: simulation.clone(),
            router: (simulation.plan.has_gateway)
                .then(|| Router::start(simulation, NodeKey::derive(&simulation.keys.node))),
            hosts: Default::default(),
            circuits: RefCell::default(),
            watchtowers: Default::default(),
            identity: RefCell::new(simulation.keys.node.clone()),
            history_height: Cell::default(),
            done_sequences: RefCell::default(),
        });
        nodes.start_node(0).await?;
        Ok(nodes)
    }

    pub fn get_identity(&self) -> IdentityKey {
        self.identity.borrow().clone()
    }

    fn get_node_key(&self) -> NodeKey {
        NodeKey::derive(&self.simulation.keys.node)
    }

    pub fn get_node_id(&self) -> Point {
        self.get_node_key().get_node_id()
    }

    /// Returns the host that `peer_index` dials.
    pub fn get_host(&self, peer_index: u32) -> usize {
        self.circuits.borrow()[peer_index as usize].0
    }

    fn is_fenced(&self, host: usize) -> bool {
        let host = self.hosts[host].borrow();
        (host.process.as_ref()).is_some_and(|process| process.client.is_fenced())
    }

    /// Of two processes that start together, the first can fence the second. The operator then restarts that.
    pub async fn restart_fenced_node(&self) -> Result<(), Violation> {
        match self.is_fenced(self.get_host(0)) {
            true => self.start_node(self.get_host(0)).await,
            false => Ok(()),
        }
    }

    /// Returns the user of the gateway, if the run has one.
    pub fn get_router(&self) -> Option<Rc<Router>> {
        self.router.clone()
    }

    /// Starts the node on `host`, unless it runs. A fenced node is restarted, to take back.
    pub async fn start_node(&self, host: usize) -> Result<(), Violation> {
        if self.is_fenced(host) {
            self.crash_node(host, false);
        }
        if self.hosts[host].borrow().process.is_some() {
            return Ok(());
        }
        let (simulation, token) = (&self.simulation, self.simulation.stopped.child_token());
        let log = self.build_slow_log(host);
        let chain_tracker = simulation.start_chain_tracker(Some(LedgerHost::Node(host)), &token);
        let identity = self.get_identity();
        if !self.hosts[host].borrow().has_history && self.router.is_none() {
            self.history_height.set(None);
        }
        let ledger = Arc::new(chain_tracker.clone());
        let client = (simulation.start_client(&identity, Some(log), ledger, &token)).await?;
        let handle = match &self.router {
            Some(router) => {
                router.start_gateway(client.clone(), chain_tracker, &token);
                None
            }
            None => Some(self.start_node_tasks(host, client.clone(), chain_tracker, &token)),
        };
        self.hosts[host].borrow_mut().process = Some(Process {
            handle,
            client,
            token,
        });
        Ok(())
    }

    fn start_node_tasks(
        &self,
        host: usize,
        client: Client,
        chain_tracker: ChainTracker,
        token: &CancellationToken,
    ) -> NodeHandle {
        let store = self.hosts[host].borrow().payment_store.clone();
        let handle = NodeHandle::start(NodeParts {
            client,
            chain_tracker,
            limits: NodeLimits::default(),
            records: NodeRecords::load(store).expect("the node wrote this store"),
            node_key: self.get_node_key(),
        });
        if self.simulation.plan.is_workload {
            let handle = handle.clone();
            self.simulation.spawn(token, async move {
                (handle.record_block_history().await).expect("the node wrote this store");
            });
        }
        handle
    }

    fn build_slow_log(&self, host: usize) -> Arc<SlowLog> {
        let (plan, host) = (&self.simulation.plan, self.hosts[host].borrow());
        // A sync that outlasts a round lets most crashes lose a step that the voters have.
        let is_slow = plan.directed_run.is_none() && plan.seed % 4 == 3;
        Arc::new(SlowLog {
            log: host.log.clone(),
            is_written_first: self.simulation.draw_bool(0.5),
            sync_duration: Duration::from_millis(if is_slow { 20 } else { 2 }),
            stall: host.log_stall.clone(),
        })
    }

    /// Lets no commit of the log on `host` start until the next crash.
    pub fn stall_log(&self, host: usize) {
        self.hosts[host].borrow().log_stall.cancel();
    }

    /// Selects whether the gateway's user cancels and replays calls.
    pub fn set_call_faults(&self, is_enabled: bool) {
        (self.router.iter()).for_each(|router| router.disturbs_calls.set(is_enabled));
    }

    /// Crashes the node on `host`. Its log may then be replaced by an old or an empty one.
    pub fn crash_node(&self, host: usize, is_log_lost: bool) {
        let host = &mut *self.hosts[host].borrow_mut();
        host.process = None;
        let mut log = host.log.take_snapshot();
        if is_log_lost {
            self.simulation
                .count_event("faults/node logs rolled back or wiped");
            log = host.log_backup.take_snapshot();
        } else if self.simulation.draw_bool(0.5) {
            host.log_backup = log.take_snapshot();
        }
        (host.log, host.log_stall) = (Arc::new(log), CancellationToken::new());
        let store = host.payment_store.copy_from_memory();
        host.payment_store = Arc::new(store.expect("the store is in memory"));
    }

    /// Stops the node on `host`, and empties its disk.
    pub fn wipe_host(&self, host: usize) {
        self.hosts[host].take();
    }

    /// Starts a node with `identity` on a clean host, as the runbook says for a compromised node.
    pub async fn replace_identity(&self, identity: IdentityKey) -> Result<(), Violation> {
        self.identity.replace(identity);
        (0..HOST_COUNT).for_each(|host| self.wipe_host(host));
        self.start_node(self.get_host(0)).await
    }

    pub fn get_history_height(&self) -> Option<u32> {
        self.history_height.get()
    }

    /// Records that the node has had time to read a working bitcoind. Returns [`Self::get_history_height`].
    pub fn record_synchronization(&self) -> u32 {
        let height = (self.history_height.get()).unwrap_or(self.simulation.ledger.get_height());
        self.history_height.set(Some(height));
        height
    }

    /// Records that the node has listed its history, which is then durable.
    pub fn record_history_listing(&self) {
        self.hosts[self.get_host(0)].borrow_mut().has_history = true;
    }

    pub fn crash_all_nodes(&self) {
        (0..HOST_COUNT).for_each(|host| self.crash_node(host, false));
    }

    /// Stops both nodes, and drains the log on `host`. Returns the drain's epoch, if it succeeds.
    pub async fn drain_node(
        &self,
        host: usize,
        replaced: VoterSet,
    ) -> Result<Option<Epoch>, Violation> {
        self.crash_all_nodes();
        // The next roster can certify another step at the sequence number of a void one.
        self.done_sequences.take();
        let (simulation, token) = (&self.simulation, self.simulation.stopped.child_token());
        let (log, ledger) = (
            self.hosts[host].borrow().log.clone(),
            Arc::new(simulation.ledger.clone()),
        );
        let identity = self.get_identity();
        let client = (simulation.start_client(&identity, Some(log), ledger, &token)).await?;
        let _process_guard = token.drop_guard();
        let result = client.drain(replaced, DRAIN_TIMEOUT).await;
        Ok(result
            .inspect_err(|error| tracing::debug!("the drain failed: {error}"))
            .ok())
    }

    /// Starts each watchtower, or crashes it and starts it again.
    pub async fn restart_watchtower(&self) -> Result<(), Violation> {
        for index in 0..self.simulation.watchtower_keys.len() {
            self.restart_one_watchtower(index).await?;
        }
        Ok(())
    }

    pub async fn restart_one_watchtower(&self, index: usize) -> Result<(), Violation> {
        self.stop_one_watchtower(index);
        let process = self.simulation.start_watchtower(index).await?;
        self.watchtowers[index].replace(Some(process));
        Ok(())
    }

    pub fn stop_watchtower(&self) {
        (0..WATCHTOWER_COUNT).for_each(|index| self.stop_one_watchtower(index));
    }

    pub fn stop_one_watchtower(&self, index: usize) {
        self.watchtowers[index].take();
    }

    pub fn list_running_watchtowers(&self) -> Vec<usize> {
        Vec::from_iter(
            (0..WATCHTOWER_COUNT).filter(|&index| self.watchtowers[index].borrow().is_some()),
        )
    }

    pub fn has_watchtower(&self) -> bool {
        (self.watchtowers.iter()).any(|process| process.borrow().is_some())
    }

    /// Makes `peer_index` drop its connection and dial `host` from now on.
    pub fn move_peer(&self, peer_index: u32, host: usize) {
        let circuit = &mut self.circuits.borrow_mut()[peer_index as usize];
        let (_, connections) = std::mem::replace(circuit, (host, CancellationToken::new()));
        connections.cancel();
    }

    /// Returns the peer's end of a new connection, or `None` if its node is down.
    pub fn connect_peer(&self, peer_index: u32) -> Option<DuplexStream> {
        // A fenced or stopped node has closed its port, so the peer tries the other address.
        let host = self.get_host(peer_index);
        let has_failed_over = self.is_fenced(host) && !self.is_fenced(1 - host);
        // The operator restarts only the host of peer 0.
        let is_abandoned = self.hosts[host].borrow().process.is_none() && host != self.get_host(0);
        if (has_failed_over || is_abandoned) && self.router.is_none() {
            self.move_peer(peer_index, 1 - host);
        }
        let (host, connections) = self.circuits.borrow()[peer_index as usize].clone();
        let host = self.hosts[host].borrow();
        let process = host.process.as_ref()?;
        let [(peer_end, peer_side), (node_end, node_side)] =
            [(); 2].map(|()| tokio::io::duplex(SOCKET_BUFFER_BYTES));
        let (simulation, mut token) = (self.simulation.clone(), &process.token);
        if let Some(handle) = process.handle.clone() {
            simulation.spawn(token, async move { handle.serve_peer(node_end).await });
        } else if let Some(router) = self.router.clone() {
            // The router's connections outlast its gateway.
            token = &self.simulation.stopped;
            simulation.spawn(token, router.serve_peer(node_end));
        }
        self.simulation.spawn(token, async move {
            let [(from_peer, to_peer), (from_node, to_node)] =
                [peer_side, node_side].map(tokio::io::split);
            tokio::select! {
                () = connections.cancelled() => {}
                _ = relay_bytes(&simulation, from_peer, to_node) => {}
                _ = relay_bytes(&simulation, from_node, to_peer) => {}
            }
        });
        Some(peer_end)
    }

    /// Makes an operator's request to the node that `peer_index` dials.
    pub async fn call<T: DeserializeOwned>(
        &self,
        peer_index: u32,
        request: Request,
    ) -> Result<T, ControlError> {
        let answer = self.send_request(peer_index, request).await;
        let answer = answer.ok_or_else(|| ControlError::Unavailable("no answer".into()))??;
        Ok(serde_json::from_value(answer).expect("the answer has the documented type"))
    }

    /// Like [`Self::call`]. Returns `None` if the node is down, crashes or stays silent.
    pub async fn send_request(
        &self,
        peer_index: u32,
        request: Request,
    ) -> Option<Result<serde_json::Value, ControlError>> {
        if let Some(router) = self.router.clone() {
            let task = tokio::task::spawn_local(router.handle_request(request));
            return Some(
                (timeout(CONTROL_TIMEOUT, task).await.ok()?).expect("the router does not panic"),
            );
        }
        // A command first asks for the node's state, and reports a fenced node like a stopped one.
        if self.is_fenced(self.get_host(peer_index)) {
            return None;
        }
        let (handle, token) = (self.hosts[self.get_host(peer_index)]
            .borrow()
            .process
            .as_ref())
        .and_then(|process| Some((process.handle.clone()?, process.token.clone())))?;
        // As on the control socket, a request runs to its end even if the operator leaves.
        let task = tokio::spawn(
            token.run_until_cancelled_owned(async move { handle.handle_request(request).await }),
        );
        let joined = timeout(CONTROL_TIMEOUT, task).await.ok()?;
        joined.expect("a control request does not panic")
    }

    pub fn list_clients(&self) -> Vec<Client> {
        let hosts = self.hosts.iter();
        (hosts.filter_map(|host| Some(host.borrow().process.as_ref()?.client.clone()))).collect()
    }

    /// Checks that each step that a node takes as done has a quorum.
    pub fn check_done_steps(&self) -> Result<(), Violation> {
        for state in self.list_clients().iter().flat_map(Client::list_states) {
            let previous = (self.done_sequences.borrow_mut()).insert(state.slot, state.sequence);
            if previous != Some(state.sequence) {
                self.simulation.checker.borrow().check_done(&state)?;
            }
        }
        Ok(())
    }
}

/// Copies bytes with a delay, so that a reset or a crash loses those in flight.
async fn relay_bytes(
    simulation: &Simulation,
    mut reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
) -> std::io::Result<()> {
    let mut bytes = Vec::with_capacity(1 << 16);
    while reader.read_buf(&mut bytes).await? > 0 {
        simulation.sleep_between(1..=8).await;
        writer.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

impl StepLog for SlowLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        self.log.load()
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        let [before, after] = match self.is_written_first {
            true => [Duration::ZERO, self.sync_duration],
            false => [self.sync_duration, Duration::ZERO],
        };
        Box::pin(async move {
            if self.stall.is_cancelled() {
                std::future::pending::<()>().await;
            }
            tokio::time::sleep(before).await;
            self.log.commit(writes).await?;
            tokio::time::sleep(after).await;
            Ok(())
        })
    }
}
