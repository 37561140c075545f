//! Opens one connection to a peer, within bounds that all dials share.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_channel::wire::{HandshakeError, NodeKey, Session};
use lnquorum_crypto::Point;
use lnquorum_transport::ConnectionPool;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::PeerAddress;

/// The peers that the node dials at one time. With a round trip of 100 ms, 4,000 take about a second.
const MAX_DIAL_COUNT: usize = 1024;
/// A look-up holds a thread of the pool that also writes to the disk.
const MAX_LOOKUP_COUNT: usize = 64;
/// The IP addresses that are tried for one host name.
const MAX_RESOLVED_COUNT: usize = 4;
/// The time between the starts of two attempts, as in RFC 8305.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);
/// The limit on the look-up, the TCP connection and the handshake of one address.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Dialer {
    node_key: NodeKey,
    /// Shared with the inbound handshakes, so that one limit bounds their file descriptors.
    handshakes: ConnectionPool,
    dial_permits: Arc<Semaphore>,
    lookup_permits: Arc<Semaphore>,
}

/// A stream after the initiator's last act.
pub(super) struct DialedStream {
    pub stream: TcpStream,
    pub session: Session,
    pub address: SocketAddr,
}

impl Dialer {
    /// `handshakes` has `max_handshake_count` entries.
    pub fn new(node_key: NodeKey, handshakes: ConnectionPool, max_handshake_count: usize) -> Self {
        let max_dial_count = MAX_DIAL_COUNT.min(max_handshake_count.div_ceil(4));
        Self {
            node_key,
            handshakes,
            dial_permits: Arc::new(Semaphore::new(max_dial_count)),
            lookup_permits: Arc::new(Semaphore::new(MAX_LOOKUP_COUNT)),
        }
    }

    /// Waits until fewer than [`MAX_DIAL_COUNT`] permits exist. Callers get them in order.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        acquire_permit(&self.dial_permits).await
    }

    /// Returns the first of `addresses` at which `peer_id` completes a handshake, or each one's error.
    pub async fn dial_peer(
        &self,
        peer_id: Point,
        addresses: &[PeerAddress],
    ) -> Result<DialedStream, String> {
        race_attempts(addresses.iter().map(|address| async move {
            let result = timeout(DIAL_TIMEOUT, self.dial_address(peer_id, address)).await;
            (result.unwrap_or_else(|_| Err(format!("timed out after {DIAL_TIMEOUT:?}"))))
                .map_err(|error| format!("{address}: {error}"))
        }))
        .await
    }

    async fn dial_address(
        &self,
        peer_id: Point,
        address: &PeerAddress,
    ) -> Result<DialedStream, String> {
        let resolved = match address {
            PeerAddress::Ip(address) => vec![*address],
            PeerAddress::Name(name, port) => self.resolve_name(name.clone(), *port).await?,
        };
        race_attempts((resolved.into_iter()).map(|address| self.run_handshake(peer_id, address)))
            .await
    }

    async fn resolve_name(&self, name: String, port: u16) -> Result<Vec<SocketAddr>, String> {
        // The thread keeps the permit, because a timeout does not end its look-up.
        let permit = acquire_permit(&self.lookup_permits).await;
        let lookup = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            (name, port).to_socket_addrs()
        });
        let addresses = (lookup.await.map_err(|error| error.to_string())?)
            .map_err(|error| error.to_string())?;
        // The resolver lists one family first, and that one may be unreachable.
        let mut family_counts = [0; 2];
        let is_within_limit = |address: &SocketAddr| {
            let count = &mut family_counts[usize::from(address.is_ipv4())];
            *count += 1;
            *count <= MAX_RESOLVED_COUNT / 2
        };
        Ok(addresses.filter(is_within_limit).collect())
    }

    async fn run_handshake(
        &self,
        peer_id: Point,
        address: SocketAddr,
    ) -> Result<DialedStream, String> {
        let connect = async {
            let mut stream =
                (TcpStream::connect(address).await).map_err(|error| error.to_string())?;
            stream
                .set_nodelay(true)
                .map_err(|error| error.to_string())?;
            let result = Session::initiate(&mut stream, &self.node_key, peer_id).await;
            let session = result.map_err(|error| match error {
                HandshakeError::Io { act: 2, .. } => {
                    "closed during the handshake: the node there has another id, or is not ready"
                        .to_string()
                }
                error => format!("the BOLT 8 handshake failed in {error}"),
            })?;
            Ok(DialedStream {
                stream,
                session,
                address,
            })
        };
        let build_overload_error = || "too many handshakes are in progress".to_string();
        let admission = (self.handshakes.admit(address.ip())).ok_or_else(build_overload_error)?;
        let evicted = admission.get_eviction_token();
        (evicted.run_until_cancelled(connect).await).ok_or_else(build_overload_error)?
    }
}

async fn acquire_permit(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    let permit = permits.clone().acquire_owned().await;
    permit.expect("the semaphore is never closed")
}

/// Starts each of `attempts` one [`ATTEMPT_INTERVAL`] after the previous one, or when one fails, and returns
/// the first success. They run in one task, so the others end before their last act, and the peer sees one
/// connection.
async fn race_attempts<T>(
    attempts: impl Iterator<Item = impl Future<Output = Result<T, String>>>,
) -> Result<T, String> {
    let (mut waiting, mut running) = (
        Vec::from_iter(attempts).into_iter(),
        FuturesUnordered::new(),
    );
    let mut errors = Vec::new();
    loop {
        running.extend(waiting.next());
        tokio::select! {
            biased;
            result = running.next() => match result {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) => errors.push(error),
                None => break,
            },
            () = sleep(ATTEMPT_INTERVAL), if waiting.len() > 0 => {}
        }
    }
    errors.dedup();
    Err(errors.join("; "))
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silent_address_delays_the_next_by_one_interval_and_a_failed_one_not_at_all() {
        let attempt = async |(delay_ms, result): (u64, Result<u8, &str>)| {
            sleep(Duration::from_millis(delay_ms)).await;
            result.map_err(String::from)
        };
        let start = Instant::now();
        let attempts = [(9000, Ok(0)), (10, Err("refused")), (20, Ok(2)), (0, Ok(3))];
        assert_eq!(
            race_attempts(attempts.into_iter().map(attempt)).await,
            Ok(2)
        );
        assert_eq!(start.elapsed(), Duration::from_millis(280));
        let attempts = [(900, Err("timeout")), (0, Err("refused"))];
        let result = race_attempts(attempts.into_iter().map(attempt)).await;
        assert_eq!(result, Err("refused; timeout".into()));
    }
}
