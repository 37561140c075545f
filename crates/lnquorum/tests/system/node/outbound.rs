//! The node dials its peers.

use std::net::SocketAddr;

use lnquorum_node::control::{ControlClient, Direction, PeerSummary, Request};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, ReservedPort};
use lnquorum_testkit::peers::{Command, ConnectionAction};
use tokio::net::TcpListener;

use super::fixture::{Fixture, TIMEOUT, connect_control, wait_for_ledger_view, wait_until};
use crate::command::{EXECUTABLE, build_command};

/// Makes peer `peer_index` drop its connection and only listen, and returns its `ID@HOST:PORT`.
pub async fn start_listening(fixture: &Fixture, peer_index: u32) -> String {
    let port = ReservedPort::reserve().unwrap();
    let listen = ConnectionAction::Listen {
        address: port.address(),
        is_dialing: false,
        refuses_second_connection: false,
    };
    for action in [listen, ConnectionAction::Reconnect] {
        send_action(fixture, peer_index, action).await;
    }
    let connect = async || tokio::net::TcpStream::connect(port.address()).await.ok();
    wait_until("the peer's listener", connect).await;
    let peer_id = fixture.get_peer_id(peer_index);
    wait_for_peer(&fixture.control, peer_id, |peer| !peer.is_connected).await;
    format!("{}@{}", hex::encode(peer_id), port.address())
}

async fn send_action(fixture: &Fixture, peer_index: u32, action: ConnectionAction) {
    let peer_index = Some(peer_index);
    (fixture.send_command(Command::Connection { peer_index, action })).await;
}

async fn list_peers(control: &ControlClient) -> Option<Vec<PeerSummary>> {
    control.call(Request::ListPeers).await.ok()
}

async fn wait_for_peer(
    control: &ControlClient,
    peer_id: [u8; 33],
    is_expected: impl Fn(&PeerSummary) -> bool,
) -> PeerSummary {
    wait_until("the state of a peer", async || {
        let mut peers = list_peers(control).await?.into_iter();
        peers.find(|peer| peer.peer_id == peer_id && is_expected(peer))
    })
    .await
}

/// Repeats `lnquorum peer ARGUMENTS` while a stalled process makes it time out.
pub async fn run_peer_command(
    cluster: &LocalCluster,
    arguments: &str,
) -> Result<PeerSummary, String> {
    wait_until(arguments, async || {
        let command = build_command(cluster.directory(), &format!("peer {arguments} --dir ."));
        let output = tokio::process::Command::from(command)
            .output()
            .await
            .unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        if output.status.success() {
            return Some(Ok(serde_json::from_slice(&output.stdout).unwrap()));
        }
        let is_transient = ["timed out", "quorum", "no init"].map(|text| error.contains(text));
        (!is_transient.contains(&true)).then_some(Err(error))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_redials_stored_peers_until_they_are_disconnected() {
    let mut fixture = Fixture::start().await;
    let uris = [
        start_listening(&fixture, 0).await,
        start_listening(&fixture, 1).await,
    ];
    let peer_ids = [0, 1].map(|peer_index| fixture.get_peer_id(peer_index));
    let [(first_id, first_address), (second_id, second_address)] =
        uris.each_ref().map(|uri| uri.split_once('@').unwrap());
    let closed_port = ReservedPort::reserve().unwrap();
    let closed_address = closed_port.address();

    let own_id = fixture.proxy.node_id.0;
    for (arguments, expected) in [
        (
            format!("connect {first_id}@{closed_address}"),
            "Connection refused",
        ),
        (
            format!("connect {first_id}@{second_address}"),
            "has another id",
        ),
        (format!("connect {own_id}@{first_address}"), "own id"),
        (format!("connect {first_id}"), "expected ID@HOST"),
        (format!("connect {} {}", uris[0], uris[1]), "one node id"),
        (
            format!("connect {}", [&*uris[0]; 9].join(" ")),
            "1 to 8 addresses",
        ),
        (format!("disconnect {first_id} --force"), "is not connected"),
    ] {
        let error = run_peer_command(&fixture.cluster, &arguments)
            .await
            .unwrap_err();
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    let peer = wait_for_peer(&fixture.control, peer_ids[0], |_| true).await;
    assert_eq!((peer.addresses.len(), peer.channel_count), (0, 1));

    let port = second_address.parse::<SocketAddr>().unwrap().port();
    for (arguments, address) in [
        (format!("connect {}", uris[0]), first_address),
        (
            format!("connect {second_id}@{closed_address} {second_id}@LocalHost:{port}"),
            second_address,
        ),
    ] {
        let peer = run_peer_command(&fixture.cluster, &arguments)
            .await
            .unwrap();
        let peer = wait_for_peer(&fixture.control, peer.peer_id, |peer| peer.is_connected).await;
        assert_eq!(peer.direction, Some(Direction::Outbound));
        assert_eq!(peer.remote_address.unwrap().to_string(), address);
    }
    fixture.check_forwarding().await;

    send_action(&fixture, 1, ConnectionAction::GoOffline).await;
    let peer = wait_for_peer(&fixture.control, peer_ids[1], |peer| {
        peer.dial_error.is_some()
    })
    .await;
    assert_eq!(
        peer.addresses,
        [closed_address.to_string(), format!("localhost:{port}")]
    );
    send_action(&fixture, 1, ConnectionAction::Reconnect).await;
    fixture.check_forwarding().await;

    // The voters have the addresses.
    fixture.cluster.kill(Process::Node);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.check_forwarding().await;

    let arguments = format!("disconnect {}", uris[0]);
    let error = run_peer_command(&fixture.cluster, &arguments)
        .await
        .unwrap_err();
    assert!(error.contains("add --force"), "{error}");
    let peer = run_peer_command(&fixture.cluster, &format!("{arguments} --force"))
        .await
        .unwrap();
    assert!(!peer.is_connected && peer.addresses.is_empty(), "{peer:?}");
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    wait_for_peer(&fixture.control, peer_ids[1], |peer| peer.is_connected).await;
    let peers: Vec<PeerSummary> =
        serde_json::from_str(&fixture.run_command("peer list").await.unwrap()).unwrap();
    assert!(peers.len() == 2 && peers.contains(&peer), "{peers:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_node_dials_the_busiest_peer_first() {
    let mut fixture = Fixture::start().await;
    // The order of the ids must not give the expected one.
    let mut peer_indexes = [0, 1];
    peer_indexes.sort_by_key(|index| std::cmp::Reverse(fixture.get_peer_id(*index)));
    for _ in 0..3 {
        fixture.open_from_peer(peer_indexes[0]).await;
    }
    let ports = [(); 3].map(|()| ReservedPort::reserve().unwrap());
    for (peer_index, port) in peer_indexes.into_iter().chain([2]).zip(&ports) {
        let peer_id = hex::encode(fixture.get_peer_id(peer_index));
        let arguments = format!("connect {peer_id}@{} --no-wait", port.address());
        run_peer_command(&fixture.cluster, &arguments)
            .await
            .unwrap();
    }
    for peer_index in peer_indexes {
        send_action(&fixture, peer_index, ConnectionAction::GoOffline).await;
    }
    fixture.wait_for_peer_count(0).await;
    fixture.cluster.kill(Process::Node);

    let mut config = fixture.cluster.get_node_config();
    // It allows one dial at a time.
    config.limits.max_connection_count = 4;
    (fixture
        .cluster
        .edit_coordinator_config(Name::Node, |edited| edited.node = Some(config)))
    .unwrap();
    let mut listeners = Vec::new();
    for port in &ports {
        listeners.push(TcpListener::bind(port.address()).await.unwrap());
    }
    fixture.cluster.start(Process::Node).unwrap();
    let mut order = Vec::new();
    while order.len() < ports.len() {
        let accepts = listeners.iter().map(|listener| Box::pin(listener.accept()));
        let accept = tokio::time::timeout(TIMEOUT, futures::future::select_all(accepts));
        let (_, index, _) = accept.await.expect("the node must dial every peer");
        order.extend((!order.contains(&index)).then_some(index));
    }
    assert_eq!(order, [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_nodes_that_dial_each_other_keep_one_connection() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut clusters = directories.each_ref().map(|directory| {
        LocalCluster::launch(ClusterOptions::new(EXECUTABLE, directory.path())).unwrap()
    });
    let node_ids = (clusters.each_ref()).map(|cluster| {
        cluster
            .load_node_key()
            .unwrap()
            .get_node_id()
            .to_compressed()
    });
    let addresses = clusters
        .each_ref()
        .map(|cluster| cluster.get_node_config().peer_listen);
    let build_arguments = |index: usize| {
        format!(
            "connect {}@{}",
            hex::encode(node_ids[index]),
            addresses[index]
        )
    };
    let wait_for_agreement = async |clusters: &[LocalCluster; 2]| {
        let controls = [
            connect_control(&clusters[0]).await,
            connect_control(&clusters[1]).await,
        ];
        wait_until("one connection between the nodes", async || {
            let first = list_peers(&controls[0]).await?.pop()?;
            let second = list_peers(&controls[1]).await?.pop()?;
            assert_eq!([second.peer_id, first.peer_id], node_ids);
            (first.direction? != second.direction?).then_some(())
        })
        .await
    };
    for cluster in &clusters {
        wait_for_ledger_view(&connect_control(cluster).await).await;
    }
    let arguments = [1, 0].map(|index| build_arguments(index) + " --no-wait");
    let results = tokio::join!(
        run_peer_command(&clusters[0], &arguments[0]),
        run_peer_command(&clusters[1], &arguments[1])
    );
    assert!(results.0.is_ok() && results.1.is_ok(), "{results:?}");
    wait_for_agreement(&clusters).await;
    for restarted_indexes in [0..2, 0..1, 1..2] {
        for cluster in &mut clusters[restarted_indexes.clone()] {
            cluster.kill(Process::Node);
        }
        for cluster in &mut clusters[restarted_indexes] {
            cluster.start(Process::Node).unwrap();
        }
        wait_for_agreement(&clusters).await;
    }
}
