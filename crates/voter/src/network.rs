//! Accepting and dialing coordinators.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lnquorum_transport::{ConnectError, Connection, FrameSender, Listener, PeerKey};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;

use crate::service::{Origin, Service};
use crate::session::{BUDGET_BYTES, read_requests};

/// One more connection of a key closes its oldest.
const MAX_CONNECTION_COUNT_PER_KEY: usize = 16;
const MIN_DIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_DIAL_DELAY: Duration = Duration::from_secs(2);

/// The connections of one voter.
pub(crate) struct Network {
    service: Arc<Service>,
    /// One entry for each key that has been allowed and has connected.
    peers: Mutex<HashMap<PeerKey, Peer>>,
    /// Notified after a failed authentication, which may be that of a new coordinator's key.
    pub connection_refused: Notify,
}

struct Peer {
    budget: Arc<Semaphore>,
    connections: VecDeque<FrameSender>,
}

impl Network {
    pub(crate) fn new(service: Arc<Service>) -> Self {
        Self {
            service,
            peers: Mutex::default(),
            connection_refused: Notify::new(),
        }
    }

    /// Serves the connections of `listener` until it fails.
    pub(crate) async fn accept_connections(self: Arc<Self>, mut listener: Listener) -> io::Error {
        let mut sessions = JoinSet::new();
        let mut metrics_timer = tokio::time::interval(Duration::from_secs(1));
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok(connection) => drop(sessions.spawn(self.clone().serve_connection(connection))),
                    Err(error) => return error,
                },
                Some(_) = sessions.join_next() => {}
                _ = metrics_timer.tick() => {
                    let counter = &self.service.metrics.refused_connections;
                    let new_count = listener.refused_count() - counter.get();
                    counter.inc_by(new_count);
                    if new_count > 0 {
                        self.connection_refused.notify_one();
                    }
                }
            }
        }
    }

    /// Keeps one connection to the coordinator at `address`, with exponential backoff.
    pub(crate) async fn dial_repeatedly(self: Arc<Self>, address: String) {
        let mut delay = MIN_DIAL_DELAY;
        let dial = || self.service.endpoint.connect_to_any_key(address.as_str());
        loop {
            let result = dial().await;
            if let Err(ConnectError::Authentication(_) | ConnectError::KeyNotAllowed(_)) = result {
                self.connection_refused.notify_one();
            }
            match result {
                Ok(connection) => {
                    let start = Instant::now();
                    let serve = |connection| self.clone().serve_connection(connection);
                    connection.serve_and_replace(serve, dial).await;
                    if start.elapsed() > MAX_DIAL_DELAY {
                        delay = MIN_DIAL_DELAY;
                    }
                }
                Err(error) if delay == MIN_DIAL_DELAY => {
                    tracing::warn!(address, %error, "cannot connect; retrying")
                }
                // The attempt has waited longer than any delay, and the partition can heal at any time.
                Err(ConnectError::Timeout) => continue,
                Err(error) => tracing::debug!(address, %error, "cannot connect; retrying"),
            }
            tokio::time::sleep(delay).await;
            delay = (delay * 2).min(MAX_DIAL_DELAY);
        }
    }

    async fn serve_connection(self: Arc<Self>, connection: Connection) {
        let Connection {
            peer_key,
            sender,
            receiver,
        } = connection;
        let allowed_keys = self.service.voter.list_allowed_keys();
        let Some(identity) = allowed_keys
            .into_iter()
            .find(|key| key.signing_key == peer_key)
        else {
            return;
        };
        let budget = self.register_connection(peer_key, sender.clone());
        let key = &identity.to_string()[..16];
        tracing::info!(key, "connected");
        self.service.metrics.connections.inc();
        let origin = Arc::new(Origin {
            identity,
            sender,
            epoch: Default::default(),
        });
        let Err(reason) = read_requests(&self.service, origin, receiver, budget).await;
        self.service.metrics.connections.dec();
        tracing::info!(key, %reason, "disconnected");
    }

    /// Returns the request budget of `peer_key`, which all its connections share.
    fn register_connection(&self, peer_key: PeerKey, sender: FrameSender) -> Arc<Semaphore> {
        let mut peers = self.peers.lock();
        let peer = peers.entry(peer_key).or_insert_with(|| Peer {
            budget: Arc::new(Semaphore::new(BUDGET_BYTES)),
            connections: VecDeque::new(),
        });
        peer.connections
            .retain(|connection| !connection.is_closed());
        if peer.connections.len() == MAX_CONNECTION_COUNT_PER_KEY
            && let Some(oldest) = peer.connections.pop_front()
        {
            oldest.close();
        }
        peer.connections.push_back(sender);
        peer.budget.clone()
    }
}
