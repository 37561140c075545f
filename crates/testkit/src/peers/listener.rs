//! The socket on which one peer accepts the node's connections.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use lnquorum_transport::{ConnectionPool, serve_connections};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::connection::{Socket, Target};

const MAX_HANDSHAKE_COUNT: usize = 8;

/// Dropping it closes the socket.
pub(super) struct Listener {
    pub address: SocketAddr,
    /// The connections whose handshake has authenticated the node.
    pub sockets: mpsc::Receiver<Box<Socket>>,
    _task: JoinSet<()>,
}

impl Listener {
    pub fn bind(address: SocketAddr, target: Arc<Target>) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let (sender, sockets) = mpsc::channel(1);
        let mut task = JoinSet::new();
        let pool = ConnectionPool::new(MAX_HANDSHAKE_COUNT);
        task.spawn(serve_connections(
            listener,
            pool,
            move |stream, admission| {
                let (target, sender) = (target.clone(), sender.clone());
                async move {
                    let _admission = admission;
                    match target.accept(stream).await {
                        Ok(socket) => drop(sender.send(socket).await),
                        Err(error) => {
                            tracing::trace!(%error, "cannot accept the node's connection")
                        }
                    }
                }
            },
        ));
        Ok(Self {
            address,
            sockets,
            _task: task,
        })
    }
}
