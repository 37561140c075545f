//! A TCP proxy that adds delay, jitter and silent partitions to one link.
//!
//! It uses threads and `thread::sleep`, because tokio's timers round up to whole milliseconds
//! and would turn a 2 ms round trip into 4 ms.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const MAX_SEGMENT_BYTES: usize = 64 * 1024;
/// Those of IPv4 and TCP with timestamps, at an MTU of 1,500 bytes.
const PACKET_HEADER_BYTES: usize = 52;
const PACKET_PAYLOAD_BYTES: usize = 1448;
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

/// One host's access to the network, which its links share.
#[derive(Debug, Default)]
pub struct Uplink {
    /// The rate of each direction; `None` is unlimited.
    bits_per_s: Option<f64>,
    /// When each direction has sent all earlier segments.
    idle_times: Mutex<[Option<Instant>; 2]>,
    byte_count: AtomicU64,
}

impl Uplink {
    /// Creates an uplink with `bits_per_s` in each direction.
    pub fn new(bits_per_s: Option<f64>) -> Self {
        Self {
            bits_per_s,
            ..Self::default()
        }
    }

    /// Returns the bytes of both directions, with an estimate of the TCP and IP headers.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Counts a segment of `length` bytes, and waits until it is sent.
    fn transmit(&self, direction: usize, length: usize) {
        let header_bytes = length.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_HEADER_BYTES;
        // Each packet is acknowledged by one without a payload.
        (self.byte_count).fetch_add((length + 2 * header_bytes) as u64, Ordering::Relaxed);
        if let Some(bits_per_s) = self.bits_per_s {
            let duration =
                Duration::from_secs_f64(8.0 * (length + header_bytes) as f64 / bits_per_s);
            let (now, mut idle_times) = (Instant::now(), self.idle_times.lock());
            let sent_at = idle_times[direction].map_or(now, |time| time.max(now)) + duration;
            idle_times[direction] = Some(sent_at);
            drop(idle_times);
            thread::sleep(sent_at - now);
        }
    }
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
        Self::start_on_uplink(target, conditions, seed, Arc::default())
    }

    /// Like [`Self::start`], for a link whose bytes pass through `uplink`.
    pub fn start_on_uplink(
        target: SocketAddr,
        conditions: LinkConditions,
        seed: u64,
        uplink: Arc<Uplink>,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let shared = Arc::new(Shared {
            state: Mutex::new(State {
                conditions,
                partition: Partition::default(),
                rng: SmallRng::seed_from_u64(seed),
                is_stopped: false,
                sockets: Vec::new(),
                dialer_sockets: Vec::new(),
            }),
            uplink,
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

    /// Acts as if the dialer had got another address: its connections end, the target is not told, and
    /// the next connection comes from another port.
    pub fn change_dialer_address(&self) {
        for (socket, is_abandoned) in std::mem::take(&mut self.shared.state.lock().dialer_sockets) {
            is_abandoned.store(true, Ordering::SeqCst);
            if let Some(socket) = socket.upgrade() {
                let _ = socket.shutdown(Shutdown::Both);
            }
        }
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
    uplink: Arc<Uplink>,
}

struct State {
    conditions: LinkConditions,
    partition: Partition,
    rng: SmallRng,
    is_stopped: bool,
    sockets: Vec<std::sync::Weak<TcpStream>>,
    /// Each with the flag that makes its connection silent.
    dialer_sockets: Vec<(std::sync::Weak<TcpStream>, Arc<AtomicBool>)>,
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
    let is_abandoned = Arc::<AtomicBool>::default();
    {
        let sockets = &mut shared.state.lock().dialer_sockets;
        sockets.retain(|(socket, _)| socket.strong_count() > 0);
        sockets.push((Arc::downgrade(&client), is_abandoned.clone()));
    }
    for (direction, (source, destination, is_cut)) in directions.into_iter().enumerate() {
        let (sender, receiver) = sync_channel(MAX_QUEUED_SEGMENT_COUNT);
        let (source, reader_shared) = (Arc::clone(source), Arc::clone(shared));
        let is_abandoned = is_abandoned.clone();
        spawn_thread(move || {
            read_segments(&source, &sender, &reader_shared, direction, &is_abandoned)
        })?;
        let (destination, writer_shared) = (Arc::clone(destination), Arc::clone(shared));
        spawn_thread(move || deliver_segments(&receiver, &destination, &writer_shared, is_cut))?;
    }
    Ok(())
}

fn read_segments(
    mut source: &TcpStream,
    sender: &SyncSender<Segment>,
    shared: &Shared,
    direction: usize,
    is_abandoned: &AtomicBool,
) {
    let mut buffer = vec![0; MAX_SEGMENT_BYTES];
    loop {
        let length = match source.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result.unwrap_or(0),
        };
        if is_abandoned.load(Ordering::SeqCst) {
            // The target's socket stays open until the target gives up.
            let _ = io::copy(&mut source, &mut io::sink());
            return;
        }
        shared.uplink.transmit(direction, length);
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
            let _ = destination.shutdown(Shutdown::Both);
            return;
        }
    }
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
    fn address_change_ends_only_the_dialers_side_and_bytes_are_counted() {
        let (listener, uplink) = (
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap(),
            Arc::<Uplink>::default(),
        );
        let target = listener.local_addr().unwrap();
        let link =
            ShapedLink::start_on_uplink(target, LinkConditions::default(), 1, uplink.clone())
                .unwrap();
        let mut client = TcpStream::connect(link.get_address()).unwrap();
        client.write_all(&[7]).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        server.read_exact(&mut [0]).unwrap();
        link.change_dialer_address();
        assert_eq!(client.read(&mut [0]).unwrap_or(0), 0);
        server
            .set_read_timeout(Some(Duration::from_millis(50)))
            .unwrap();
        assert_eq!(
            server.read(&mut [0]).unwrap_err().kind(),
            io::ErrorKind::WouldBlock
        );
        assert_eq!(uplink.get_byte_count(), 105);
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
