//! One process's key, the keys that it accepts, and dialing.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::sync::CancellationToken;

use crate::redial::race_attempts;
use crate::socket::MonitoredSocket;
use crate::tls::{TlsIdentity, parse_public_key};
use crate::{ConnectError, Connection, Listener, PeerKey};

/// Timeouts and bounds of an endpoint.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Time allowed for the TCP and TLS handshakes together.
    pub handshake_timeout: Duration,
    /// Unauthenticated connections per listener. One more evicts the oldest connection of the
    /// source address that has the most.
    pub max_pending_handshake_count: usize,
    /// A connection on which nothing arrives for this long is closed.
    pub idle_timeout: Duration,
    /// The time between two heartbeats, by which the other side tells a partition from a busy
    /// process. They also keep NAT mappings alive.
    pub heartbeat_interval: Duration,
    /// A send queue that holds this many bytes accepts no further frame.
    pub max_queued_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshake_timeout: Duration::from_secs(5),
            max_pending_handshake_count: 128,
            idle_timeout: Duration::from_secs(15),
            heartbeat_interval: Duration::from_millis(100),
            max_queued_bytes: 16 << 20,
        }
    }
}

/// A key pair with the set of keys that it talks to. Clones share that set.
#[derive(Clone)]
pub struct Endpoint {
    identity: Arc<TlsIdentity>,
    /// Each allowed key's token is the parent of the tokens of its connections.
    allowed_keys: Arc<Mutex<HashMap<PeerKey, CancellationToken>>>,
    pub(crate) limits: Limits,
}

impl Endpoint {
    /// Creates an endpoint with the Ed25519 private key `seed` and the default limits.
    pub fn new(seed: &[u8; 32], allowed_keys: impl IntoIterator<Item = PeerKey>) -> Self {
        let endpoint = Self {
            identity: Arc::new(TlsIdentity::new(seed)),
            allowed_keys: Arc::default(),
            limits: Limits::default(),
        };
        endpoint.set_allowed_keys(allowed_keys);
        endpoint
    }

    /// Replaces the limits of later connections and listeners.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// This endpoint's public key.
    pub fn public_key(&self) -> PeerKey {
        self.identity.public_key
    }

    /// Replaces the allowed keys, and closes every connection with a key that was removed.
    pub fn set_allowed_keys(&self, keys: impl IntoIterator<Item = PeerKey>) {
        let keys: HashSet<PeerKey> = keys.into_iter().collect();
        let mut allowed_keys = self.allowed_keys.lock();
        for (_, token) in allowed_keys.extract_if(|key, _| !keys.contains(key)) {
            token.cancel();
        }
        for key in keys {
            allowed_keys.entry(key).or_default();
        }
    }

    /// Dials `address`, whose listener must prove that it holds `expected_key`, an allowed key.
    /// If the listener refuses our key, the first `receive` returns `KeyRefused`.
    pub async fn connect(
        &self,
        address: impl ToSocketAddrs,
        expected_key: PeerKey,
    ) -> Result<Connection, ConnectError> {
        self.dial(address, move |key| *key == expected_key).await
    }

    /// Like [`Self::connect`], but the listener may hold any allowed key.
    pub async fn connect_to_any_key(
        &self,
        address: impl ToSocketAddrs,
    ) -> Result<Connection, ConnectError> {
        self.dial(address, self.build_key_filter()).await
    }

    async fn dial(
        &self,
        address: impl ToSocketAddrs,
        is_expected: impl Fn(&PeerKey) -> bool + Send + Sync + 'static,
    ) -> Result<Connection, ConnectError> {
        let connector = TlsConnector::from(self.identity.build_client_config(is_expected));
        let handshake = async {
            let addresses: Arc<[SocketAddr]> = lookup_host(address).await?.collect();
            let socket = race_attempts(|| {
                let addresses = addresses.clone();
                async move { TcpStream::connect(&addresses[..]).await }
            });
            let socket = socket.await?;
            socket.set_nodelay(true)?;
            let name = ServerName::from(socket.peer_addr()?.ip());
            connector.connect(name, MonitoredSocket::from(socket)).await
        };
        let stream = tokio::time::timeout(self.limits.handshake_timeout, handshake)
            .await
            .map_err(|_| ConnectError::Timeout)??;
        self.start_connection(stream.into())
    }

    /// Listens on `address` for dialers with an allowed key.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        let acceptor =
            TlsAcceptor::from(self.identity.build_server_config(self.build_key_filter()));
        Listener::bind(address, self.clone(), acceptor)
    }

    fn build_key_filter(&self) -> impl Fn(&PeerKey) -> bool + use<> {
        let allowed_keys = self.allowed_keys.clone();
        move |key| allowed_keys.lock().contains_key(key)
    }

    /// Checks the peer's key again, because it may have been removed during the handshake.
    pub(crate) fn start_connection(
        &self,
        stream: TlsStream<MonitoredSocket>,
    ) -> Result<Connection, ConnectError> {
        let peer_key = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(|chain| parse_public_key(chain.first()?))
            .ok_or(ConnectError::Authentication(
                rustls::Error::NoCertificatesPresented,
            ))?;
        let token = self
            .allowed_keys
            .lock()
            .get(&peer_key)
            .map(CancellationToken::child_token);
        let token = token.ok_or(ConnectError::KeyNotAllowed(peer_key))?;
        let has_socket_bytes = stream.get_ref().0.has_bytes.clone();
        Ok(Connection::start(
            stream,
            has_socket_bytes,
            peer_key,
            token,
            self.limits,
        ))
    }
}
