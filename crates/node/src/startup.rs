//! The node as a process: its directory, its ledger connection and its listeners.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use lnquorum_channel::wire::NodeKey;
use lnquorum_failover::{Host, ProcessState, StandbyParts};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::{CoordinatorDirectory, NodeLimits};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};

use crate::control;
use crate::node_handle::{NodeHandle, NodeParts};
use crate::node_records::NodeRecords;
use crate::payment_store::PaymentStore;
use crate::peer::MAX_HANDSHAKE_COUNT;
use crate::rotation::RotationHandle;
use crate::standby::NodeStandby;

const LISTEN_BACKLOG: u32 = 8192;
/// File descriptors for the log, the voters, the ledger and the control socket.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;
/// The file descriptor table that the node preallocates, at 8 bytes of kernel memory an entry.
const MAX_PREALLOCATED_DESCRIPTOR_COUNT: i32 = 1 << 16;

/// Why the node cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[error("{context}: {cause}")]
pub struct NodeError {
    context: String,
    /// Not named `source`: a report of the error chain would print it twice.
    cause: Box<dyn std::error::Error + Send + Sync>,
}

impl NodeError {
    pub(crate) fn new(
        context: impl ToString,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self {
            context: context.to_string(),
            cause: cause.into(),
        }
    }
}

/// Runs the node of `directory`, which was loaded from `path`, until `shutdown` completes or the
/// other host has taken over. The next run needs a new runtime.
pub async fn run_node(
    path: &Path,
    directory: CoordinatorDirectory,
    process: &ProcessState,
    rotation: &RotationHandle,
    shutdown: impl Future,
) -> Result<(), NodeError> {
    let config = directory
        .config
        .node
        .clone()
        .ok_or_else(|| NodeError::new("config.toml", "the table [node] is absent"))?;
    if !config.control_listen.ip().is_loopback() {
        return Err(NodeError::new(
            "node.control_listen",
            format!("expected a loopback address, got {}", config.control_listen),
        ));
    }
    tokio::task::spawn_blocking(preallocate_descriptor_table);
    let cluster = Cluster::new(directory.manifest.clone())
        .map_err(|error| NodeError::new("invalid manifest", error))?;
    let rpc = RpcClient::new(&directory.config.ledger)
        .map_err(|error| NodeError::new("invalid table [ledger]", error))?;
    let chain_tracker = ChainTracker::start(
        rpc,
        ChainTrackerConfig::for_accounts(&cluster, &Account::ALL)
            .with_data_directory(&directory.data_directory),
    );
    let mut shutdown = pin!(shutdown);
    let build_start_error = |error| NodeError::new("the node cannot start", error);
    let host = Host::start(path, &directory, &chain_tracker, process).await;
    let mut host = host.map_err(build_start_error)?;
    let build_read_error = |error| NodeError::new("cannot read the invoices and payments", error);
    let open_store = || PaymentStore::open(&directory.data_directory).map(Arc::new);
    let mut followed_store = None;
    let client = match host.get_standby_parts() {
        Some(StandbyParts {
            steps,
            link,
            client,
        }) => {
            let standby =
                NodeStandby::start(open_store().map_err(build_read_error)?, steps, link, client);
            let state = standby.subscribe_state();
            let finish = async {
                followed_store = Some(standby.finish().await?);
                Ok(())
            };
            (host.wait_until_active_with(&directory, &mut shutdown, state, finish)).await
        }
        None => host.wait_until_active(&directory, &mut shutdown).await,
    };
    let Some(client) = client.map_err(build_start_error)? else {
        return Ok(());
    };
    // The voters now report an active node, so `status` must be able to tell that it is starting.
    let token = control::create_token(path)
        .map_err(|error| NodeError::new("cannot write the control token", error))?;
    let control_listener = bind_listener(config.control_listen)?;
    let payment_store = (followed_store.map_or_else(open_store, Ok)).map_err(build_read_error)?;
    let records = match host.get_link() {
        Some(_) => NodeRecords::load_linked(payment_store.clone()),
        None => NodeRecords::load(payment_store.clone()),
    };
    let records = records.map_err(build_read_error)?;
    let peer_listener = bind_listener(config.peer_listen)?;

    let handle = NodeHandle::start(NodeParts {
        client: client.clone(),
        chain_tracker,
        limits: fit_descriptor_limit(config.limits),
        records,
        node_key: NodeKey::derive(&directory.identity),
    });
    (handle.node.onchain.get_wallet()).set_data_directory(&directory.data_directory);
    if let Some(link) = host.get_link() {
        handle.serve_standby(link);
    }
    let node = &handle.node;
    tokio::spawn(control::serve_clients(
        handle.clone(),
        control_listener,
        token,
    ));
    let serve = async {
        tokio::select! {
            () = handle.peer_server.accept_peers(peer_listener) => {}
            () = handle.peer_server.dial_stored_peers() => {}
            () = client.wait_until_fenced() => process.mark_fenced(path),
        }
        // The peer port is now closed. A lone host's process stays, or a supervisor would restart it
        // and the two nodes would take turns.
        client.shut_down().await;
        std::future::pending::<()>().await
    };
    let scan = handle.record_block_history();
    tokio::select! {
        () = serve => {}
        () = host.wait_until_replaced() => {}
        () = rotation.serve_requests(&handle, path, &directory, process) => {}
        Err(error) = scan => return Err(NodeError::new("cannot read the history", error)),
        error = client.wait_for_log_failure() => {
            return Err(NodeError::new("the node cannot continue", error));
        }
        error = payment_store.wait_for_failure() => {
            return Err(NodeError::new("cannot store an invoice or a payment", error));
        }
        _ = shutdown => {}
    }
    client.shut_down().await;
    if client.is_fenced() {
        process.mark_fenced(path);
    }
    (node.accounting.clone().commit_queue().await)
        .map_err(|error| NodeError::new("cannot store the history", error))?;
    Ok(())
}

/// Lowers `max_connection_count` until peers cannot use up the process's file descriptors.
fn fit_descriptor_limit(mut limits: NodeLimits) -> NodeLimits {
    let descriptor_count = (getrlimit(Resource::Nofile).current)
        .and_then(|count| usize::try_from(count).ok())
        .unwrap_or(usize::MAX);
    let free_count = descriptor_count
        .saturating_sub(RESERVED_DESCRIPTOR_COUNT)
        .max(2);
    // `PeerServer` allows no more handshakes than `max_connection_count`.
    let max_count = free_count - MAX_HANDSHAKE_COUNT.min(free_count.div_ceil(2));
    if limits.max_connection_count > max_count {
        tracing::warn!(
            descriptor_count,
            max_count,
            "RLIMIT_NOFILE lowers max_connection_count"
        );
        limits.max_connection_count = max_count;
    }
    limits
}

/// Grows the file descriptor table in one step. Linux otherwise doubles it on demand, and each time
/// blocks `accept` for an RCU grace period. See `journal/reconnect-storm.md`.
fn preallocate_descriptor_table() {
    let descriptor_count = (getrlimit(Resource::Nofile).current)
        .and_then(|count| i32::try_from(count).ok())
        .unwrap_or(i32::MAX)
        .min(MAX_PREALLOCATED_DESCRIPTOR_COUNT);
    if let Err(error) = fcntl_dupfd_cloexec(io::stderr(), descriptor_count - 1) {
        tracing::debug!(descriptor_count, %error, "cannot preallocate the descriptor table");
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn descriptor_table_is_preallocated_up_to_the_limit() {
        preallocate_descriptor_table();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:"));
        let table_size: u64 = table_size.unwrap().trim().parse().unwrap();
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let expected_size = limit.min(MAX_PREALLOCATED_DESCRIPTOR_COUNT as u64);
        assert!(table_size >= expected_size, "FDSize is {table_size}");
    }
}
