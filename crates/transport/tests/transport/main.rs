//! Links between endpoints on loopback.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use lnquorum_transport::{
    ConnectError, Connection, Endpoint, Limits, Listener, MAX_FRAME_BYTES, ReceiveError, SendError,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

struct Fixture {
    server: Endpoint,
    client: Endpoint,
    listener: Listener,
}

impl Fixture {
    fn new(limits: Limits) -> Self {
        let server = Endpoint::new(&[1; 32], []).with_limits(limits);
        let client = Endpoint::new(&[2; 32], [server.public_key()]).with_limits(limits);
        server.set_allowed_keys([client.public_key()]);
        let listener = server.listen(([127, 0, 0, 1], 0).into()).unwrap();
        Self {
            server,
            client,
            listener,
        }
    }

    async fn dial_from(&self, endpoint: &Endpoint) -> Connection {
        endpoint
            .connect(self.listener.local_address(), self.server.public_key())
            .await
            .unwrap()
    }

    async fn connect_pair(&mut self) -> (Connection, Connection) {
        (
            self.dial_from(&self.client).await,
            self.listener.accept().await.unwrap(),
        )
    }
}

async fn assert_delivery(source: &Connection, destination: &mut Connection, payload: &[u8]) {
    source.sender.send(payload).await.unwrap();
    assert!(destination.receiver.receive().await.unwrap() == payload);
}

async fn wait_until_closed(socket: &mut TcpStream) {
    // A reset is as good as an orderly close.
    let _ = socket.read_to_end(&mut Vec::new()).await;
}

#[test]
fn public_key_matches_rfc_8032() {
    let seed = hex::decode("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    let endpoint = Endpoint::new(&seed.unwrap().try_into().unwrap(), []);
    let expected = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    assert_eq!(hex::encode(endpoint.public_key()), expected);
}

#[tokio::test]
async fn frames_up_to_the_limit_travel_both_ways() {
    let mut fixture = Fixture::new(Limits::default());
    let (mut dialed, mut accepted) = fixture.connect_pair().await;
    assert_eq!(accepted.peer_key, fixture.client.public_key());
    assert_delivery(&accepted, &mut dialed, b"request from the listener").await;
    assert_delivery(&dialed, &mut accepted, &vec![7; MAX_FRAME_BYTES]).await;
    let oversized = dialed.sender.try_send(&vec![7; MAX_FRAME_BYTES + 1]);
    assert_eq!(
        oversized,
        Err(SendError::InvalidLength(MAX_FRAME_BYTES + 1))
    );
    drop(dialed);
    assert!(matches!(
        accepted.receiver.receive().await,
        Err(ReceiveError::Closed)
    ));
}

#[tokio::test]
async fn close_with_unread_bytes_is_reported_as_closed() {
    let mut fixture = Fixture::new(Limits::default());
    let (dialed, mut accepted) = fixture.connect_pair().await;
    accepted.sender.try_send(b"unread").unwrap();
    // The writer of `accepted` runs meanwhile.
    assert_delivery(&dialed, &mut accepted, b"read").await;
    drop(dialed);
    let result = accepted.receiver.receive().await;
    assert!(matches!(result, Err(ReceiveError::Closed)), "{result:?}");
}

#[tokio::test]
async fn full_queue_applies_backpressure_and_keeps_order() {
    let mut fixture = Fixture::new(Limits {
        max_queued_bytes: 100,
        ..Limits::default()
    });
    let (dialed, mut accepted) = fixture.connect_pair().await;
    dialed.sender.try_send(&[0; 100]).unwrap();
    assert_eq!(dialed.sender.try_send(&[1]), Err(SendError::Full));
    let sender = dialed.sender.clone();
    tokio::spawn(async move {
        for index in 1..=255 {
            sender.send(&[index; 100]).await.unwrap();
        }
    });
    for index in 0..=255 {
        assert_eq!(accepted.receiver.receive().await.unwrap()[..], [index; 100]);
    }
}

#[tokio::test]
async fn owned_frames_keep_their_order_and_count_against_the_queue_limit() {
    let mut fixture = Fixture::new(Limits {
        max_queued_bytes: 1000,
        ..Limits::default()
    });
    let (
        Connection {
            sender,
            receiver: _receiver,
            ..
        },
        mut accepted,
    ) = fixture.connect_pair().await;
    assert_eq!(
        sender.try_send_owned(vec![]),
        Err(SendError::InvalidLength(0))
    );
    // The writer alternates between two buffers, and runs only while this task waits.
    for _ in 0..3 {
        sender.try_send(&[0; 200]).unwrap();
        sender.try_send_owned(vec![1; 200]).unwrap();
        sender.try_send_owned(vec![2; 200]).unwrap();
        sender.try_send(&[3; 200]).unwrap();
        sender.try_send_owned(vec![4; 200]).unwrap();
        assert_eq!(sender.try_send(&[5]), Err(SendError::Full));
        assert_eq!(sender.try_send_owned(vec![5]), Err(SendError::Full));
        for index in 0..5 {
            assert_eq!(accepted.receiver.receive().await.unwrap()[..], [index; 200]);
        }
    }
}

#[tokio::test]
async fn unknown_keys_are_refused_on_both_sides() {
    let fixture = Fixture::new(Limits::default());
    let unknown = Endpoint::new(&[3; 32], [fixture.server.public_key()]);
    let mut connection = fixture.dial_from(&unknown).await;
    assert!(matches!(
        connection.receiver.receive().await,
        Err(ReceiveError::KeyRefused)
    ));

    fixture.client.set_allowed_keys([unknown.public_key()]);
    let result = fixture
        .client
        .connect(fixture.listener.local_address(), unknown.public_key());
    assert!(matches!(result.await, Err(ConnectError::Authentication(_))));
}

#[tokio::test]
async fn dialing_any_key_still_needs_an_allowed_one() {
    let fixture = Fixture::new(Limits::default());
    let address = fixture.listener.local_address();
    let connection = fixture.client.connect_to_any_key(address).await.unwrap();
    assert_eq!(connection.peer_key, fixture.server.public_key());
    fixture.client.set_allowed_keys([]);
    assert!(matches!(
        fixture.client.connect_to_any_key(address).await,
        Err(ConnectError::Authentication(_))
    ));
}

#[tokio::test]
async fn removing_a_key_closes_only_its_connections() {
    let mut fixture = Fixture::new(Limits::default());
    let other = Endpoint::new(&[3; 32], [fixture.server.public_key()]);
    fixture
        .server
        .set_allowed_keys([fixture.client.public_key(), other.public_key()]);
    let (dialed, mut accepted) = fixture.connect_pair().await;
    let other_dialed = fixture.dial_from(&other).await;
    let mut other_accepted = fixture.listener.accept().await.unwrap();

    dialed.sender.try_send(b"in flight").unwrap();
    fixture.server.set_allowed_keys([other.public_key()]);
    assert!(matches!(
        accepted.receiver.receive().await,
        Err(ReceiveError::Closed)
    ));
    assert_eq!(accepted.sender.try_send(b"late"), Err(SendError::Closed));
    assert_delivery(&other_dialed, &mut other_accepted, b"unaffected").await;
    let mut redialed = fixture.dial_from(&fixture.client).await;
    assert!(matches!(
        redialed.receiver.receive().await,
        Err(ReceiveError::KeyRefused)
    ));
}

#[tokio::test]
async fn connection_flood_is_evicted_and_does_not_lock_out_allowed_keys() {
    let mut fixture = Fixture::new(Limits {
        max_pending_handshake_count: 8,
        handshake_timeout: Duration::from_secs(3600),
        ..Limits::default()
    });
    let (dialed, mut accepted) = fixture.connect_pair().await;
    let mut idle_sockets = Vec::new();
    for _ in 0..100 {
        idle_sockets.push(
            TcpStream::connect(fixture.listener.local_address())
                .await
                .unwrap(),
        );
        assert_delivery(&dialed, &mut accepted, b"during the flood").await;
    }
    for socket in &mut idle_sockets[..92] {
        wait_until_closed(socket).await;
    }
    let (dialed, mut accepted) = fixture.connect_pair().await;
    assert_delivery(&dialed, &mut accepted, b"new connection").await;
    assert!(fixture.listener.refused_count() >= 92);
}

#[tokio::test]
async fn silent_and_malformed_handshakes_are_closed() {
    let handshake_timeout = Duration::from_millis(50);
    let fixture = Fixture::new(Limits {
        handshake_timeout,
        ..Limits::default()
    });
    for bytes in [&b""[..], b"GET / HTTP/1.1\r\n\r\n"] {
        let mut socket = TcpStream::connect(fixture.listener.local_address())
            .await
            .unwrap();
        socket.write_all(bytes).await.unwrap();
        wait_until_closed(&mut socket).await;
    }
    while fixture.listener.refused_count() < 2 {
        tokio::time::sleep(handshake_timeout).await;
    }
    assert_eq!(fixture.listener.refused_count(), 2);
}

#[tokio::test]
async fn peer_without_heartbeats_times_out() {
    let idle_timeout = Duration::from_millis(50);
    let mut fixture = Fixture::new(Limits {
        idle_timeout,
        ..Limits::default()
    });
    fixture.client = fixture.client.with_limits(Limits {
        heartbeat_interval: Duration::from_secs(3600),
        ..Limits::default()
    });
    let (_dialed, mut accepted) = fixture.connect_pair().await;
    assert!(matches!(
        accepted.receiver.receive().await,
        Err(ReceiveError::Timeout)
    ));
}

#[tokio::test]
async fn heartbeats_keep_an_idle_connection_open() {
    let idle_timeout = Duration::from_secs(1);
    let mut fixture = Fixture::new(Limits {
        idle_timeout,
        ..Limits::default()
    });
    let (dialed, mut accepted) = fixture.connect_pair().await;
    assert!(
        tokio::time::timeout(2 * idle_timeout, accepted.receiver.receive())
            .await
            .is_err()
    );
    assert_delivery(&dialed, &mut accepted, b"still open").await;
}

/// The relay shares the receiver's thread, so a stall of the process delays both.
#[tokio::test]
async fn link_of_80_kbit_per_s_is_not_silent_during_a_large_frame() {
    const CHUNK_BYTES: usize = 500;
    const CHUNK_INTERVAL: Duration = Duration::from_millis(50);
    let mut fixture = Fixture::new(Limits::default());
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (relay_address, address) = (
        relay.local_addr().unwrap(),
        fixture.listener.local_address(),
    );
    tokio::spawn(async move {
        let (mut input, mut reply_output) = relay.accept().await?.0.into_split();
        let (mut reply_input, mut output) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut reply_input, &mut reply_output).await });
        let mut chunk = [0; CHUNK_BYTES];
        while let length @ 1.. = input.read(&mut chunk).await? {
            output.write_all(&chunk[..length]).await?;
            tokio::time::sleep(CHUNK_INTERVAL).await;
        }
        std::io::Result::Ok(())
    });
    let connection = fixture
        .client
        .connect(relay_address, fixture.server.public_key());
    let dialed = connection.await.unwrap();
    let mut accepted = fixture.listener.accept().await.unwrap();
    let silence = accepted.receiver.subscribe_silence();
    assert_delivery(&dialed, &mut accepted, &vec![7; 32 << 10]).await;
    assert!(!silence.has_changed().unwrap(), "the link was silent");
}
