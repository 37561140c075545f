//! `deploy/haproxy.cfg` in front of two hosts, with the real HAProxy.

use std::fs::File;
use std::process::Command;

use lnquorum_channel::wire::NodeKey;
use lnquorum_testkit::cluster::ReservedPort;
use lnquorum_testkit::peers::{self, ConnectionAction};

use crate::election::{
    FIRST, SECOND, connect_to_host, read_config, repeat_on_host, start_first_host, wait_for_roles,
};
use crate::node::fixture::wait_until;
use crate::node::raw_peer::RawPeer;

const CONFIG_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/haproxy.cfg");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs haproxy"]
async fn peers_follow_a_takeover_and_a_handover() {
    let (mut fixture, _standby) = start_first_host(None, |_, _| {}).await;
    let [public_port, verdict_port] = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let log_path = fixture.cluster.directory().join("haproxy.log");
    let mut command = Command::new("haproxy");
    // With several threads, a preempted one can make the others drop log lines or trigger the watchdog.
    let override_path = fixture.cluster.directory().join("haproxy-threads.cfg");
    std::fs::write(&override_path, "global\n    nbthread 1\n").unwrap();
    (command.args(["-db", "-f", CONFIG_PATH, "-f"])).arg(override_path);
    command.env("PUBLIC_ADDRESS", public_port.address().to_string());
    command.env("VERDICT_PORT", verdict_port.address().port().to_string());
    for (name, host) in [("FIRST", FIRST), ("SECOND", SECOND)] {
        let config = read_config(&fixture.cluster, host);
        let peer_address = config.node.unwrap().peer_listen.to_string();
        command.env(format!("{name}_PEER_ADDRESS"), peer_address);
        let metrics_address = config.metrics_listen.unwrap().to_string();
        command.env(format!("{name}_METRICS_ADDRESS"), metrics_address);
    }
    command.stdout(File::create(&log_path).unwrap());
    let _haproxy = (tokio::process::Command::from(command)
        .kill_on_drop(true)
        .spawn())
    .expect("haproxy must be on the PATH");
    let wait_for_log = async |offset: usize, text: &str| {
        wait_until(text, async || {
            Some(offset + std::fs::read_to_string(&log_path).ok()?[offset..].find(text)?)
        })
        .await
    };
    fixture.cluster.start(SECOND).unwrap();
    wait_for_roles(&fixture.cluster, FIRST).await;
    let steady_offset = wait_for_log(0, "second_host/node is DOWN").await;

    // From here on, the peers know only HAProxy's address.
    fixture.proxy.set_node_address(public_port.address());
    let (peer_index, action) = (None, ConnectionAction::Reconnect);
    (fixture.send_command(peers::Command::Connection { peer_index, action })).await;
    fixture.check_forwarding().await;
    // It has no timeout, so only HAProxy can end its connection to a paused node.
    let (key, node_id) = (NodeKey::generate(), fixture.proxy.node_id);
    let mut silent_peer = wait_until("a session through HAProxy", async || {
        let mut peer = RawPeer::dial(public_port.address(), &key, node_id).await?;
        (peer.receive_reply().await == "init").then_some(peer)
    })
    .await;

    let pause_offset = std::fs::read_to_string(&log_path).unwrap().len();
    fixture.cluster.pause(FIRST).unwrap();
    // A stall may have failed the check before the pause.
    wait_until("the failed check of the paused host", async || {
        let log = std::fs::read_to_string(&log_path).ok()?;
        (log.rfind("hosts/first is DOWN") > log.rfind("hosts/first is UP")).then_some(())
    })
    .await;
    repeat_on_host(&fixture.cluster, SECOND, "takeover").await;
    assert_eq!(silent_peer.receive_reply().await, "disconnected");
    let reset_offset = wait_for_log(pause_offset, "first_host/node is DOWN").await;
    assert!(wait_for_log(steady_offset, "hosts/second is UP").await < reset_offset);
    connect_to_host(&mut fixture, SECOND).await;
    fixture.check_forwarding().await;

    fixture.cluster.resume(FIRST).unwrap();
    wait_for_roles(&fixture.cluster, SECOND).await;
    repeat_on_host(&fixture.cluster, SECOND, "handover").await;
    connect_to_host(&mut fixture, FIRST).await;
    fixture.check_forwarding().await;
}
