//! The link between the two hosts. Each side proves that it has the node's key.
//!
//! Each host listens and dials. A connection's first frame names its topic, so the election's
//! messages never queue behind the stream to the standby.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_setup::{CoordinatorDirectory, FailoverConfig};
use lnquorum_transport::{ConnectError, Connection, Endpoint, FrameSender};
use parking_lot::Mutex;
use tokio::sync::{broadcast, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::memory_link::{MemoryDialer, create_ends};

const REDIAL_DELAY: Duration = Duration::from_millis(100);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// The received messages that a subscriber may leave unread.
const MESSAGE_QUEUE_CAPACITY: usize = 256;

/// One end of the link. Clones share it, and dropping the last one closes it.
#[derive(Clone)]
pub struct HostLink {
    shared: Arc<Shared>,
    _owner: Arc<DropGuard>,
}

struct Shared {
    dialer: Dialer,
    /// Both hosts have one key, so only this tells a connection to oneself.
    instance_id: u64,
    message_sender: Mutex<Option<FrameSender>>,
    received_messages: broadcast::Sender<Vec<u8>>,
    accepted_streams: Mutex<BTreeMap<StreamKind, mpsc::Sender<Connection>>>,
    closed: CancellationToken,
}

enum Dialer {
    Tls { endpoint: Endpoint, address: String },
    Memory(MemoryDialer),
}

/// The dialer's first frame.
#[derive(BorshSerialize, BorshDeserialize)]
struct Greeting {
    topic: Topic,
    instance_id: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Topic {
    /// Only the dialer sends.
    Messages,
    Stream(StreamKind),
}

/// What a connection to a host is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StreamKind {
    /// The client's log and its points.
    Steps,
    /// The node's store of payments and its history.
    Records,
    /// An operator's command, from [`HostLink::dial_command`].
    Command,
}

impl HostLink {
    /// Listens and dials as the table `[failover]` says. Returns `None` if `directory` lacks it.
    pub fn open(directory: &CoordinatorDirectory) -> io::Result<Option<Self>> {
        (directory.config.failover.as_ref())
            .map(|config| Self::open_tls(directory.identity.ed25519_seed(), config))
            .transpose()
    }

    fn open_tls(seed: &[u8; 32], config: &FailoverConfig) -> io::Result<Self> {
        let endpoint = create_endpoint(seed);
        let mut listener = endpoint.listen(config.listen).map_err(|error| {
            let message = format!(
                "failover.listen: cannot listen on {}: {error}",
                config.listen
            );
            io::Error::new(error.kind(), message)
        })?;
        let address = config.other_host.clone();
        let link = Self::start(Dialer::Tls { endpoint, address }, rand::random());
        link.shared.spawn(async move |shared| {
            while let Ok(connection) = listener.accept().await {
                shared.spawn(|shared| shared.serve_connection(connection));
            }
        });
        Ok(link)
    }

    /// Returns both ends of a link within this process, for a simulation.
    pub fn create_pair() -> (Self, Self) {
        let mut instance_id = 0;
        let links = create_ends().map(|(dialer, mut connections)| {
            instance_id += 1;
            let link = Self::start(Dialer::Memory(dialer), instance_id);
            link.shared.spawn(async move |shared| {
                while let Some(connection) = connections.recv().await {
                    shared.spawn(|shared| shared.serve_connection(connection));
                }
            });
            link
        });
        links.into()
    }

    /// Sets whether the bytes of this end of a [pair](Self::create_pair) arrive at the other end.
    pub fn set_reachable(&self, is_reachable: bool) {
        if let Dialer::Memory(dialer) = &self.shared.dialer {
            dialer.is_reachable.send_replace(is_reachable);
        }
    }

    /// Sends a non-empty `message` without waiting. It is lost if the hosts are disconnected, and it
    /// can arrive up to 15 s late after a partition.
    pub fn send_message(&self, message: Vec<u8>) {
        if let Some(sender) = &*self.shared.message_sender.lock() {
            sender.try_send(&message).ok();
        }
    }

    /// Returns the messages that arrive from now on.
    pub fn subscribe_messages(&self) -> broadcast::Receiver<Vec<u8>> {
        self.shared.received_messages.subscribe()
    }

    /// Connects to the receiver of [`Self::accept_streams`] on the other host.
    pub async fn dial_stream(&self, kind: StreamKind) -> Result<Connection, ConnectError> {
        self.shared.dial(Topic::Stream(kind)).await
    }

    /// Connects a command to the process of its own host, which `directory` and `config` belong to.
    pub async fn dial_command(
        directory: &CoordinatorDirectory,
        config: &FailoverConfig,
    ) -> Result<Connection, ConnectError> {
        let endpoint = create_endpoint(directory.identity.ed25519_seed());
        let connection = endpoint.connect_to_any_key(config.listen).await?;
        send_greeting(
            connection,
            Topic::Stream(StreamKind::Command),
            rand::random(),
        )
    }

    /// Returns the connections from [`Self::dial_stream`]. They are closed while no receiver exists.
    pub fn accept_streams(&self, kind: StreamKind) -> mpsc::Receiver<Connection> {
        let (sender, receiver) = mpsc::channel(1);
        self.shared.accepted_streams.lock().insert(kind, sender);
        receiver
    }

    fn start(dialer: Dialer, instance_id: u64) -> Self {
        let shared = Arc::new(Shared {
            dialer,
            instance_id,
            message_sender: Mutex::default(),
            received_messages: broadcast::Sender::new(MESSAGE_QUEUE_CAPACITY),
            accepted_streams: Mutex::default(),
            closed: CancellationToken::new(),
        });
        shared.spawn(Shared::keep_connected);
        Self {
            _owner: Arc::new(shared.closed.clone().drop_guard()),
            shared,
        }
    }
}

impl Shared {
    fn spawn<F>(self: &Arc<Self>, build_task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let task = build_task(self.clone());
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(task));
    }

    async fn dial(&self, topic: Topic) -> Result<Connection, ConnectError> {
        let connection = match &self.dialer {
            Dialer::Tls { endpoint, address } => {
                endpoint.connect_to_any_key(address.as_str()).await
            }
            Dialer::Memory(dialer) => dialer.connect(),
        }?;
        send_greeting(connection, topic, self.instance_id)
    }

    async fn keep_connected(self: Arc<Self>) {
        let dial = || self.dial(Topic::Messages);
        let serve = async |mut connection: Connection| {
            *self.message_sender.lock() = Some(connection.sender);
            while connection.receiver.receive().await.is_ok() {}
        };
        loop {
            match dial().await {
                Ok(connection) => connection.serve_and_replace(serve, dial).await,
                Err(error) => tracing::debug!("cannot connect to the other host: {error}"),
            }
            sleep(REDIAL_DELAY).await;
        }
    }

    async fn serve_connection(self: Arc<Self>, mut connection: Connection) {
        let Ok(Ok(frame)) = timeout(GREETING_TIMEOUT, connection.receiver.receive()).await else {
            return;
        };
        let Ok(greeting) = borsh::from_slice::<Greeting>(&frame) else {
            return tracing::warn!("the other host's greeting does not decode");
        };
        if greeting.instance_id == self.instance_id {
            tracing::error!("failover.other_host is the address of this host");
            // An open connection keeps the dialer from repeating that error.
            while connection.receiver.receive().await.is_ok() {}
            return;
        }
        match greeting.topic {
            Topic::Messages => {
                while let Ok(frame) = connection.receiver.receive().await {
                    self.received_messages.send(frame.to_vec()).ok();
                }
            }
            Topic::Stream(kind) => {
                let sender = self.accepted_streams.lock().get(&kind).cloned();
                if let Some(sender) = sender {
                    sender.send(connection).await.ok();
                }
            }
        }
    }
}

/// Returns an endpoint that accepts only its own key.
fn create_endpoint(seed: &[u8; 32]) -> Endpoint {
    let endpoint = Endpoint::new(seed, []);
    endpoint.set_allowed_keys([endpoint.public_key()]);
    endpoint
}

fn send_greeting(
    connection: Connection,
    topic: Topic,
    instance_id: u64,
) -> Result<Connection, ConnectError> {
    let greeting = borsh::to_vec(&Greeting { topic, instance_id })?;
    // The first `receive` reports a closed connection.
    connection.sender.try_send(&greeting).ok();
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use lnquorum_transport::ReceiveError;

    use super::*;

    /// Repeats `message` until it arrives.
    async fn deliver_message(sender: &HostLink, receiver: &HostLink, message: &[u8]) {
        let mut messages = receiver.subscribe_messages();
        loop {
            sender.send_message(message.to_vec());
            if timeout(REDIAL_DELAY, messages.recv()).await == Ok(Ok(message.to_vec())) {
                return;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn partition_stops_one_direction_until_it_heals() {
        let (first, second) = HostLink::create_pair();
        deliver_message(&first, &second, b"a").await;
        deliver_message(&second, &first, b"b").await;
        first.set_reachable(false);
        deliver_message(&second, &first, b"c").await;
        let delivery = deliver_message(&first, &second, b"d");
        assert!(timeout(Duration::from_secs(60), delivery).await.is_err());
        first.set_reachable(true);
        deliver_message(&first, &second, b"e").await;
    }

    #[tokio::test]
    async fn stream_needs_the_key_of_the_node() {
        // The first host only listens, and its dialer reaches this socket.
        let unused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let open = |seed, listen: &str, other_host| {
            let listen = listen.parse().unwrap();
            HostLink::open_tls(&[seed; 32], &FailoverConfig::new(listen, other_host)).unwrap()
        };
        // No other test binds this address, so its port stays free.
        let address = std::net::TcpListener::bind("127.0.41.1:0")
            .unwrap()
            .local_addr();
        let address = address.unwrap().to_string();
        let first = open(1, &address, unused.local_addr().unwrap().to_string());
        let mut streams = first.accept_streams(StreamKind::Steps);

        let stranger = open(2, "127.0.0.1:0", address.clone());
        assert!(matches!(
            stranger.dial_stream(StreamKind::Steps).await,
            Err(ConnectError::Authentication(_))
        ));

        let second = open(1, "127.0.0.1:0", address);
        deliver_message(&second, &first, b"a").await;
        let mut dialed = second.dial_stream(StreamKind::Steps).await.unwrap();
        let accepted = streams.recv().await.unwrap();
        accepted.sender.try_send(b"b").unwrap();
        assert_eq!(dialed.receiver.receive().await.unwrap(), b"b"[..]);
        drop(accepted);
        let end = dialed.receiver.receive().await;
        assert!(!matches!(end, Ok(_) | Err(ReceiveError::Timeout)));
    }
}
