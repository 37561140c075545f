//! A TCP proxy that adds delay, jitter and silent partitions to one link.
//!
//! It uses threads and `thread::sleep`, because tokio's timers round up to whole milliseconds
//! and would turn a 2 ms round trip into 4 ms.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const MAX_SEGMENT_BYTES: usize = 64 * 1024;
/// Segments in flight in one direction. When it is reached, the sender sees back-pressure.
const MAX_QUEUED_SEGMENT_COUNT: usize = 16 * 1024;

/// The conditions of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkConditions {
    /// Added to each round trip, half in each direction.
    pub round_trip: Duration,
    /// Upper bound of a uniformly distributed extra delay on each round trip.
    pub jitter: Duration,
    /// While true nothing is delivered, not even a close. Afterwards the connections continue,
    /// as they do when TCP retransmits.
    pub is_partitioned: bool,
}

/// The directions in which a link delivers nothing, besides [`LinkConditions::is_partitioned`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Partition {
    /// From the dialer to the target.
    pub to_target: bool,
    /// From the target to the dialer.
    pub from_target: bool,
}

/// Tells whether a partition affects one direction.
type CutCheck = fn(Partition) -> bool;

/// A listener on loopback that relays each connection to one target. Dropping it closes them.
pub struct ShapedLink {
    address: SocketAddr,
    shared: Arc<Shared>,
}

impl ShapedLink {
    /// Starts relaying to `target`. `seed` determines the jitter.
    pub fn start(target: SocketAddr, conditions: LinkConditions, seed: u64) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let shared = Arc::new(Shared {
            state: Mutex::new(State {
                conditions,
                partition: Partition::default(),
                rng: SmallRng::seed_from_u64(seed),
                is_stopped: false,
                sockets: Vec::new(),
            }),
            changed: Condvar::new(),
        });
        let accept_shared = Arc::clone(&shared);
        spawn_thread(move || accept_connections(&listener, target, &accept_shared))?;
        Ok(Self { address, shared })
    }

    /// Returns the address to dial instead of the target.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Replaces the conditions. Segments in flight keep their delay.
    pub fn set_conditions(&self, conditions: LinkConditions) {
        self.shared.state.lock().conditions = conditions;
        self.shared.changed.notify_all();
    }

    /// Replaces the partition. A new connection needs both directions.
    pub fn set_partition(&self, partition: Partition) {
        self.shared.state.lock().partition = partition;
        self.shared.changed.notify_all();
    }
}

impl Drop for ShapedLink {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_stopped = true;
        for socket in state.sockets.iter().filter_map(std::sync::Weak::upgrade) {
            let _ = socket.shutdown(Shutdown::Both);
        }
        drop(state);
        self.shared.changed.notify_all();
        // Unblocks `accept`.
        let _ = TcpStream::connect(self.address);
    }
}

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    conditions: LinkConditions,
    partition: Partition,
    rng: SmallRng,
    is_stopped: bool,
    sockets: Vec<std::sync::Weak<TcpStream>>,
}

impl Shared {
    fn draw_one_way_delay(&self) -> Duration {
        let mut state = self.state.lock();
        let fraction: f64 = state.rng.random();
        (state.conditions.round_trip + state.conditions.jitter.mul_f64(fraction)) / 2
    }

    fn wait_until_connected(&self, is_cut: CutCheck) {
        self.changed.wait_while(&mut self.state.lock(), |state| {
            (state.conditions.is_partitioned || is_cut(state.partition)) && !state.is_stopped
        });
    }

    fn register_socket(&self, socket: TcpStream) -> io::Result<Arc<TcpStream>> {
        socket.set_nodelay(true)?;
        let mut state = self.state.lock();
        if state.is_stopped {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let socket = Arc::new(socket);
        state.sockets.retain(|socket| socket.strong_count() > 0);
        state.sockets.push(Arc::downgrade(&socket));
        Ok(socket)
    }
}

/// Bytes read at one time. Empty `bytes` mark the end of the stream.
struct Segment {
    deliver_at: Instant,
    bytes: Vec<u8>,
}

fn spawn_thread(body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("link".into()).spawn(body)?;
    Ok(())
}

fn accept_connections(listener: &TcpListener, target: SocketAddr, shared: &Arc<Shared>) {
    for client in listener.incoming() {
        if shared.state.lock().is_stopped {
            return;
        }
        let shared = Arc::clone(shared);
        let result = client.and_then(|client| {
            spawn_thread(move || {
                if let Err(error) = relay_connection(client, target, &shared) {
                    tracing::debug!(%target, %error, "cannot relay the connection");
                }
            })
        });
        if let Err(error) = result {
            tracing::warn!(%target, %error, "cannot accept a connection");
            thread::sleep(Duration::from_millis(10));
        }
    }
}

fn relay_connection(client: TcpStream, target: SocketAddr, shared: &Arc<Shared>) -> io::Result<()> {
    let client = shared.register_socket(client)?;
    // The TCP handshake takes one round trip.
    thread::sleep(shared.draw_one_way_delay() * 2);
    shared.wait_until_connected(|partition| partition.to_target || partition.from_target);
    let server = shared.register_socket(TcpStream::connect(target)?)?;
    let directions: [(_, _, CutCheck); 2] = [
        (&client, &server, |partition| partition.to_target),
        (&server, &client, |partition| partition.from_target),
    ];
    for (source, destination, is_cut) in directions {
        let (sender, receiver) = sync_channel(MAX_QUEUED_SEGMENT_COUNT);
        let (source, reader_shared) = (Arc::clone(source), Arc::clone(shared));
        spawn_thread(move || read_segments(&source, &sender, &reader_shared))?;
        let (destination, writer_shared) = (Arc::clone(destination), Arc::clone(shared));
        spawn_thread(move || deliver_segments(&receiver, &destination, &writer_shared, is_cut))?;
    }
    Ok(())
}

fn read_segments(mut source: &TcpStream, sender: &SyncSender<Segment>, shared: &Shared) {
    let mut buffer = vec![0; MAX_SEGMENT_BYTES];
    loop {
        let length = match source.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result.unwrap_or(0),
        };
        let segment = Segment {
            deliver_at: Instant::now() + shared.draw_one_way_delay(),
            bytes: buffer[..length].to_vec(),
        };
        if sender.send(segment).is_err() || length == 0 {
            return;
        }
    }
}

/// Delivers in order, so a segment with a short delay waits for its predecessor.
fn deliver_segments(
    receiver: &Receiver<Segment>,
    mut destination: &TcpStream,
    shared: &Shared,
    is_cut: CutCheck,
) {
    for segment in receiver {
        thread::sleep(segment.deliver_at.saturating_duration_since(Instant::now()));
        shared.wait_until_connected(is_cut);
        if segment.bytes.is_empty() || destination.write_all(&segment.bytes).is_err() {
            break;
        }
    }
    let _ = destination.shutdown(Shutdown::Both);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_echo_link(conditions: LinkConditions) -> (ShapedLink, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let link = ShapedLink::start(listener.local_addr().unwrap(), conditions, 1).unwrap();
        thread::spawn(move || {
            let (socket, _) = listener.accept().unwrap();
            socket.set_nodelay(true).unwrap();
            let _ = io::copy(&mut &socket, &mut &socket);
        });
        let client = TcpStream::connect(link.get_address()).unwrap();
        client.set_nodelay(true).unwrap();
        (link, client)
    }

    #[test]
    fn jitter_preserves_byte_order() {
        let (_link, mut client) = start_echo_link(LinkConditions {
            jitter: Duration::from_millis(10),
            ..LinkConditions::default()
        });
        let expected: Vec<u8> = (0..=255).collect();
        for byte in &expected {
            client.write_all(&[*byte]).unwrap();
            thread::sleep(Duration::from_micros(100));
        }
        let mut received = vec![0; expected.len()];
        client.read_exact(&mut received).unwrap();
        assert_eq!(received, expected);
    }

    #[test]
    fn partition_delivers_nothing_until_healed() {
        let (link, mut client) = start_echo_link(LinkConditions {
            is_partitioned: true,
            ..LinkConditions::default()
        });
        client.write_all(&[7]).unwrap();
        client
            .set_read_timeout(Some(Duration::from_millis(50)))
            .unwrap();
        let mut received = [0];
        assert_eq!(
            client.read(&mut received).unwrap_err().kind(),
            io::ErrorKind::WouldBlock
        );
        link.set_conditions(LinkConditions::default());
        client.set_read_timeout(None).unwrap();
        client.read_exact(&mut received).unwrap();
        assert_eq!(received, [7]);
    }

    #[test]
    fn dropping_the_link_closes_its_connections() {
        let (link, mut client) = start_echo_link(LinkConditions::default());
        client.write_all(&[7]).unwrap();
        client.read_exact(&mut [0]).unwrap();
        drop(link);
        assert_eq!(client.read(&mut [0]).unwrap_or(0), 0);
    }

    #[test]
    #[ignore = "prints a measurement"]
    fn measure_round_trip() {
        let (_link, mut client) = start_echo_link(LinkConditions {
            round_trip: Duration::from_millis(2),
            ..LinkConditions::default()
        });
        let mut round_trips: Vec<Duration> = (0..500)
            .map(|_| {
                let start = Instant::now();
                client.write_all(&[7]).unwrap();
                client.read_exact(&mut [0]).unwrap();
                start.elapsed()
            })
            .collect();
        round_trips.sort();
        println!("p50 {:?}, p99 {:?}", round_trips[250], round_trips[495]);
        assert!(round_trips[0] >= Duration::from_millis(2));
    }
}
