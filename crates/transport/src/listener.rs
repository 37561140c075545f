//! Accepting connections. Handshakes run on a thread of their own, so a flood of
//! unauthenticated connections takes no time from the runtime that serves established ones.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::socket::MonitoredSocket;
use crate::{
    Admission, ConnectError, Connection, ConnectionPool, Endpoint, Limits, serve_connections,
};

const AUTHENTICATED_QUEUE_LENGTH: usize = 16;

/// A listening socket that yields authenticated connections. Dropping it closes the socket.
pub struct Listener {
    endpoint: Endpoint,
    local_address: SocketAddr,
    authenticated: mpsc::Receiver<TlsStream<MonitoredSocket>>,
    refused_count: Arc<AtomicU64>,
    /// It owns the socket.
    handshake_thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for Listener {
    /// Waits until the address can be bound again.
    fn drop(&mut self) {
        self.authenticated.close();
        if let Some(thread) = self.handshake_thread.take() {
            thread.join().ok();
        }
    }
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
        let handshake_thread =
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
            handshake_thread: Some(handshake_thread),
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
    fn adopt_stream(
        &self,
        mut stream: TlsStream<MonitoredSocket>,
    ) -> Result<Connection, ConnectError> {
        let socket = &mut stream.get_mut().0.stream;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        self.endpoint.start_connection(stream.into())
    }
}

struct Handshaker {
    acceptor: TlsAcceptor,
    limits: Limits,
    authenticated: mpsc::Sender<TlsStream<MonitoredSocket>>,
    refused_count: Arc<AtomicU64>,
}

impl Handshaker {
    async fn run(self: Arc<Self>, socket: std::net::TcpListener) -> io::Result<()> {
        let listener = TcpListener::from_std(socket)?;
        let pool = ConnectionPool::new(self.limits.max_pending_handshake_count);
        let authenticate = |socket, admission| self.clone().authenticate(socket, admission);
        tokio::select! {
            () = self.authenticated.closed() => {}
            () = serve_connections(listener, pool, authenticate) => {}
        }
        Ok(())
    }

    fn authenticate(
        self: Arc<Self>,
        socket: TcpStream,
        admission: Admission,
    ) -> impl Future<Output = ()> {
        // An eviction drops the future, possibly before its first poll.
        let mut refusal = RefusalGuard(Some(self.refused_count.clone()));
        async move {
            let handshake = self.acceptor.accept(MonitoredSocket::from(socket));
            let result = tokio::time::timeout(self.limits.handshake_timeout, handshake).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(stream) => {
                    refusal.disarm();
                    drop(self.authenticated.send(stream).await);
                }
                Err(error) => {
                    let source = admission.get_source();
                    tracing::debug!(%error, %source, "refused a connection");
                }
            }
        }
    }
}

/// Counts a refused connection when it is dropped.
struct RefusalGuard(Option<Arc<AtomicU64>>);

impl RefusalGuard {
    fn disarm(&mut self) {
        self.0 = None;
    }
}

impl Drop for RefusalGuard {
    fn drop(&mut self) {
        if let Some(refused_count) = &self.0 {
            refused_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}
