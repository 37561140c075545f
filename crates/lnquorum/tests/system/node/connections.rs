//! Strangers, idle connections and peers that never read, on the node's ports.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use lnquorum_channel::wire::{ChannelId, ErrorMessage, Message, NodeKey, Ping};
use lnquorum_node::control::ControlClient;
use lnquorum_setup::{Name, NodeLimits};
use lnquorum_testkit::cluster::{LocalCluster, Process};
use lnquorum_testkit::peers::{ChannelEvent, Command, ConnectionAction, Resolution};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::fixture::{Fixture, TIMEOUT, enable_vote_deferral, wait_until};
use super::proxy::Sender;
use super::raw_peer::RawPeer;
use crate::admin::run_command;

async fn start_with_limits(edit: impl FnOnce(&mut NodeLimits)) -> Fixture {
    let prepare = |cluster: &mut LocalCluster| {
        let result = cluster.edit_coordinator_config(Name::Node, |config| {
            edit(&mut config.node.as_mut().unwrap().limits)
        });
        result.unwrap();
    };
    Fixture::start_with(|_| {}, prepare).await
}

pub async fn open_idle_connections(address: SocketAddr, count: usize) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    for _ in 0..count {
        streams.push(TcpStream::connect(address).await.unwrap());
    }
    streams
}

/// Shows that an answer did not wait for the timeout of the idle `stream`.
pub async fn assert_still_open(stream: &mut TcpStream) {
    assert!(
        timeout(Duration::from_millis(50), stream.read_u8())
            .await
            .is_err()
    );
}

fn build_ping(num_pong_bytes: u16) -> Message {
    Message::from(Ping {
        num_pong_bytes,
        ignored: Vec::new(),
    })
}

fn count_reconnections(fixture: &Fixture) -> usize {
    let list = |id| {
        fixture
            .proxy
            .list_messages(Sender::Peer, id, "channel_reestablish")
    };
    list(fixture.incoming).len() + list(fixture.outgoing).len()
}

fn read_peak_memory_kib(fixture: &Fixture) -> u64 {
    let pid = fixture.cluster.get_pid(Process::Node).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let (_, remainder) = status.split_once("VmHWM:").unwrap();
    remainder
        .split_whitespace()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

#[tokio::test]
async fn stranger_cannot_act_for_a_peer() {
    let fixture = Fixture::start().await;
    let address = fixture.cluster.get_node_config().peer_listen;
    let build_error = |channel_id| {
        Message::from(ErrorMessage {
            channel_id,
            data: b"misconfigured".into(),
        })
    };
    // The `init` of the plaintext transport, with the id of peer 0 in TLV 65537.
    let init = [
        &[0, 16, 0, 0, 0, 0, 0xfe, 0, 1, 0, 1, 33][..],
        &fixture.get_peer_id(0),
    ]
    .concat();
    let frames = [init, build_error(ChannelId::ALL).encode().unwrap()]
        .map(|bytes| [&(bytes.len() as u16).to_be_bytes()[..], &bytes].concat());
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&frames.concat()).await.unwrap();
    let result = timeout(TIMEOUT, stream.read(&mut [0])).await.unwrap();
    assert_eq!(result.unwrap_or(0), 0);

    let other_id = NodeKey::generate().get_node_id();
    let peer_key = fixture.peer_options.seed.derive_node_key(0);
    assert!(RawPeer::dial(address, &peer_key, other_id).await.is_none());

    let mut stranger = RawPeer::connect(&fixture, 9).await;
    for message in [
        build_error(fixture.incoming),
        build_error(ChannelId::ALL),
        build_ping(1),
    ] {
        stranger.send(message).await.unwrap();
    }
    assert_eq!(stranger.receive_reply().await, "pong");
    fixture.check_forwarding().await;
    assert_eq!(count_reconnections(&fixture), 0);
}

#[tokio::test]
async fn status_prints_the_node_id_that_a_restored_backup_has() {
    let fixture = Fixture::start().await;
    let root = fixture.cluster.directory();
    run_command(root, "setup backup --dir node --output node.backup");
    run_command(root, "setup restore --dir restored --backup node.backup");
    for directory in [".", "node", "restored"] {
        let output = run_command(root, &format!("status --json --dir {directory}"));
        let status: serde_json::Value = serde_json::from_str(&output).unwrap();
        assert_eq!(status["node_id"], fixture.proxy.node_id.0.to_string());
    }
}

#[tokio::test]
async fn pings_whose_pongs_are_never_read_take_bounded_memory() {
    let fixture = Fixture::start().await;
    let initial_kib = read_peak_memory_kib(&fixture);
    let send_pings = async |peer_index| {
        let mut peer = RawPeer::connect(&fixture, peer_index).await;
        while peer.send(build_ping(65_531)).await.is_ok() {
            tokio::task::yield_now().await;
        }
    };
    let floods = futures::future::join_all((10..58).map(send_pings));
    timeout(TIMEOUT, floods)
        .await
        .expect("the node must disconnect the peers");
    let growth_kib = read_peak_memory_kib(&fixture) - initial_kib;
    assert!(growth_kib < 64 << 10, "the node grew by {growth_kib} KiB");
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn idle_connections_lock_out_no_peer() {
    let fixture = start_with_limits(|limits| limits.max_connection_count = 32).await;
    fixture.check_forwarding().await;
    let address = fixture.cluster.get_node_config().peer_listen;
    let _unauthenticated = open_idle_connections(address, 100).await;
    let mut strangers = Vec::new();
    for peer_index in 10..110 {
        strangers.push(RawPeer::connect(&fixture, peer_index).await);
    }
    assert_eq!(strangers[0].receive_reply().await, "disconnected");
    fixture.wait_for_peer_count(32).await;
    fixture.check_forwarding().await;
    assert_eq!(count_reconnections(&fixture), 0);

    let command = Command::Connection {
        peer_index: None,
        action: ConnectionAction::Reconnect,
    };
    fixture.send_command(command).await;
    wait_until("both peers to reconnect", async || {
        (count_reconnections(&fixture) >= 2).then_some(())
    })
    .await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn silent_connections_time_out_and_answered_pings_keep_one() {
    let idle_timeout_ms = NonZeroU32::new(4_000).unwrap();
    let fixture = start_with_limits(|limits| limits.peer_idle_timeout_ms = idle_timeout_ms).await;
    let address = fixture.cluster.get_node_config().peer_listen;
    let mut unauthenticated = TcpStream::connect(address).await.unwrap();
    let mut stranger = RawPeer::connect(&fixture, 9).await;
    assert_eq!(stranger.receive_reply().await, "ping");
    assert_eq!(stranger.receive_reply().await, "disconnected");
    let result = timeout(TIMEOUT, unauthenticated.read(&mut [0])).await;
    assert_eq!(result.unwrap().unwrap(), 0);
    fixture.check_forwarding().await;
    assert_eq!(count_reconnections(&fixture), 0);
}

#[tokio::test]
async fn idle_connections_do_not_block_the_control_port() {
    let fixture = Fixture::start().await;
    let address = fixture.cluster.get_node_config().control_listen;
    let mut streams = open_idle_connections(address, 300).await;
    let directory = fixture.cluster.get_directory(Process::Node);
    let control = ControlClient::connect(address, &directory).await.unwrap();
    control.get_info().await.unwrap();
    fixture.control.get_info().await.unwrap();
    assert_still_open(streams.last_mut().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peer_with_a_reply_timeout_leaves_a_node_that_only_answers_pings() {
    let prepare = async |cluster: &mut LocalCluster| enable_vote_deferral(cluster, 0..4);
    let mut fixture = Fixture::resume(|_| {}, prepare, &[]).await;
    let (peer_index, action) = (None, ConnectionAction::GoOffline);
    (fixture.send_command(Command::Connection { peer_index, action })).await;
    fixture.wait_for_peer_count(0).await;
    fixture.peer_options.reply_timeout = Some(Duration::from_secs(1));
    fixture.start_peers(&[]).await;
    (fixture.incoming, fixture.outgoing) =
        tokio::join!(fixture.open_from_peer(0), fixture.open_from_peer(1));
    fixture.set_vote_deferral(true).await;
    // Only the first forward is signed, so the disconnection discards the later ones.
    wait_until("the peer to discard an unsigned HTLC", async || {
        fixture.send_forward(Resolution::Fail).await;
        let is_discarded = |(_, event): &(_, ChannelEvent)| {
            matches!(event, ChannelEvent::HtlcRefused { reason, .. } if reason.contains("connection dropped"))
        };
        fixture.take_events().iter().any(is_discarded).then_some(())
    })
    .await;
}
