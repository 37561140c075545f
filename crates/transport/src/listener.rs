//! Accepting connections. Handshakes run on a thread of their own, so a flood of
//! unauthenticated connections takes no time from the runtime that serves established ones.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::{ConnectError, Connection, Endpoint, Limits};

const AUTHENTICATED_QUEUE_LENGTH: usize = 16;
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(50);

/// A listening socket that yields authenticated connections. Dropping it closes the socket.
pub struct Listener {
    endpoint: Endpoint,
    local_address: SocketAddr,
    authenticated: mpsc::Receiver<TlsStream<TcpStream>>,
    refused_count: Arc<AtomicU64>,
}

impl Listener {
    pub(crate) fn bind(
        address: SocketAddr,
        endpoint: Endpoint,
        acceptor: TlsAcceptor,
    ) -> io::Result<Self> {
        let socket = std::net::TcpListener::bind(address)?;
        socket.set_nonblocking(true)?;
        let local_address = socket.local_addr()?;
        let (sender, authenticated) = mpsc::channel(AUTHENTICATED_QUEUE_LENGTH);
        let refused_count = Arc::new(AtomicU64::new(0));
        let handshaker = Arc::new(Handshaker {
            acceptor,
            limits: endpoint.limits,
            authenticated: sender,
            refused_count: refused_count.clone(),
        });
        std::thread::Builder::new()
            .name("handshake".into())
            .spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                if let Err(error) =
                    runtime.and_then(|runtime| runtime.block_on(handshaker.run(socket)))
                {
                    tracing::error!(%error, %local_address, "the listener failed");
                }
            })?;
        Ok(Self {
            endpoint,
            local_address,
            authenticated,
            refused_count,
        })
    }

    /// The bound address, with the port that the system chose for port 0.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// How many connections failed authentication, timed out or were evicted.
    pub fn refused_count(&self) -> u64 {
        self.refused_count.load(Ordering::Relaxed)
    }

    /// Waits for the next authenticated connection. Cancel safe. An error is permanent.
    pub async fn accept(&mut self) -> io::Result<Connection> {
        while let Some(stream) = self.authenticated.recv().await {
            match self.adopt_stream(stream) {
                Ok(connection) => return Ok(connection),
                Err(error) => tracing::debug!(%error, "dropped an authenticated connection"),
            }
        }
        Err(io::Error::other("the handshake thread has stopped"))
    }

    /// Moves `stream` from the handshake thread's reactor to the caller's.
    fn adopt_stream(&self, mut stream: TlsStream<TcpStream>) -> Result<Connection, ConnectError> {
        let (socket, _) = stream.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        self.endpoint.start_connection(stream.into())
    }
}

struct Handshaker {
    acceptor: TlsAcceptor,
    limits: Limits,
    authenticated: mpsc::Sender<TlsStream<TcpStream>>,
    refused_count: Arc<AtomicU64>,
}

impl Handshaker {
    async fn run(self: Arc<Self>, socket: std::net::TcpListener) -> io::Result<()> {
        let listener = TcpListener::from_std(socket)?;
        let mut pending: Vec<(IpAddr, JoinHandle<()>)> = Vec::new();
        loop {
            let accepted = tokio::select! {
                () = self.authenticated.closed() => return Ok(()),
                accepted = listener.accept() => accepted,
            };
            let (socket, address) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
                    continue;
                }
            };
            pending.retain(|(_, task)| !task.is_finished());
            pending.push((
                address.ip(),
                tokio::spawn(self.clone().authenticate(socket, address)),
            ));
            if pending.len() > self.limits.max_pending_handshake_count {
                let sources: Vec<IpAddr> = pending.iter().map(|(source, _)| *source).collect();
                pending.remove(select_evicted_index(&sources)).1.abort();
                self.refused_count.fetch_add(1, Ordering::Relaxed);
            }
            // Lets pending handshakes advance before more connections can evict them.
            tokio::task::yield_now().await;
        }
    }

    async fn authenticate(self: Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let handshake = async {
            socket.set_nodelay(true)?;
            self.acceptor.accept(socket).await
        };
        let result = tokio::time::timeout(self.limits.handshake_timeout, handshake).await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(stream) => drop(self.authenticated.send(stream).await),
            Err(error) => {
                self.refused_count.fetch_add(1, Ordering::Relaxed);
                tracing::debug!(%error, %address, "refused a connection");
            }
        }
    }
}

/// Returns the first index of the address that occurs most often in `sources`.
fn select_evicted_index(sources: &[IpAddr]) -> usize {
    let mut counts: HashMap<IpAddr, usize> = HashMap::new();
    for source in sources {
        *counts.entry(*source).or_default() += 1;
    }
    let max_count = counts.values().max();
    sources
        .iter()
        .position(|source| counts.get(source) == max_count)
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_spares_an_older_connection_from_another_address() {
        let (single, repeated) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([127, 0, 0, 2]));
        assert_eq!(select_evicted_index(&[single, repeated, repeated]), 1);
        assert_eq!(select_evicted_index(&[single, repeated]), 0);
    }
}
