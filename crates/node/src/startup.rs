//! The node as a process: its directory, its ledger connection and its listeners.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use lnquorum_chain::{Follower, FollowerConfig, RpcClient};
use lnquorum_client::Client;
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::{CoordinatorDirectory, create_private_directory};
use tokio::net::{TcpListener, TcpSocket};

use crate::invoices::Invoices;
use crate::node::{NodeHandle, NodeParts};
use crate::{control, peer};

const LISTEN_BACKLOG: u32 = 8192;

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
    if !config.control_listen.ip().is_loopback() {
        return Err(NodeError::new(
            "node.control_listen",
            format!("expected a loopback address, got {}", config.control_listen),
        ));
    }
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
    let invoices = Invoices::open(&directory.data_directory)
        .map_err(|error| NodeError::new("cannot read the invoices", error))?;
    let token = control::create_token(path)
        .map_err(|error| NodeError::new("cannot write the control token", error))?;
    // Peers that dial during the recovery wait in the backlog.
    let peer_listener = bind_listener(config.peer_listen)?;
    let control_listener = bind_listener(config.control_listen)?;

    let handle = NodeHandle::start(NodeParts {
        client: client.clone(),
        follower,
        limits: config.limits,
        invoices,
    });
    let node = &handle.node;
    tokio::spawn(control::serve_clients(
        node.clone(),
        control_listener,
        token,
        handle.rebuilt.clone(),
    ));
    let serve = async {
        handle.wait_until_rebuilt().await;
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
