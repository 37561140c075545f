//! Two hosts with the table `[failover]`, as real processes.
//!
//! Any process can stall here for seconds, so at most one host has a timeout that can expire. The
//! election's simulation tests the rules about time.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use lnquorum_gateway::proto::GetInfoRequest;
use lnquorum_gateway::proto::signer_client::SignerClient;
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, build_client_tls_config};
use lnquorum_node::control::ControlClient;
use lnquorum_setup::{CONFIG_FILE, CoordinatorConfig, Name, RosterFile, read_toml};
use lnquorum_testkit::cluster::{
    ClusterOptions, LocalCluster, LocalRotation, Process, ReservedPort, Standby, copy_directory,
};
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use lnquorum_testkit::peers::{ChannelAction, Command, ConnectionAction, HtlcChange, Resolution};
use serde_json::Value;

use crate::command::{EXECUTABLE, assert_failure, build_command, run_successfully};
use crate::node::fixture::{Fixture, wait_for_all_voters, wait_until};
use crate::node::outbound::{run_peer_command, start_listening};

pub const FIRST: Process = Process::Node;
pub const SECOND: Process = Standby::PROCESS;

/// Configures both hosts. Only `automatic_host` takes over unasked.
pub fn create_standby(
    cluster: &mut LocalCluster,
    automatic_host: Option<Process>,
    mut edit: impl FnMut(Process, &mut CoordinatorConfig),
) -> Standby {
    let mut standby = Standby::create(cluster).unwrap();
    let configure = |process, config: &mut CoordinatorConfig| {
        let failover = config.failover.as_mut().unwrap();
        failover.max_sync_ms = u32::MAX;
        if Some(process) != automatic_host {
            failover.timeout_ms = u32::MAX;
        }
        edit(process, config);
    };
    standby.enable_election(cluster, configure).unwrap();
    standby
}

pub fn read_config(cluster: &LocalCluster, host: Process) -> CoordinatorConfig {
    read_toml(&cluster.get_directory(host).join(CONFIG_FILE)).unwrap()
}

/// Returns the standard output of `lnquorum ARGUMENTS` on `host`, or its error message.
pub async fn run_on_host(
    cluster: &LocalCluster,
    host: Process,
    arguments: &str,
) -> Result<String, String> {
    let command = build_command(
        &cluster.get_directory(host),
        &format!("{arguments} --dir ."),
    );
    let output = tokio::process::Command::from(command)
        .output()
        .await
        .unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

pub async fn repeat_on_host(cluster: &LocalCluster, host: Process, arguments: &str) {
    wait_until(arguments, async || {
        run_on_host(cluster, host, arguments).await.ok()
    })
    .await;
}

fn fetch_page(address: SocketAddr, path: &str) -> Option<String> {
    let (mut socket, mut text) = (TcpStream::connect(address).ok()?, String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").ok()?;
    socket.read_to_string(&mut text).ok().map(|_| text)
}

/// Waits until `/active` and the metrics show `active` as the only active host, beside a ready standby.
pub async fn wait_for_roles(cluster: &LocalCluster, active: Process) {
    for host in [FIRST, SECOND] {
        let address = read_config(cluster, host).metrics_listen.unwrap();
        let (status, value) = if host == active { (200, 1) } else { (503, 0) };
        wait_until(&format!("status {status} from {host:?}"), async || {
            let metrics = fetch_page(address, "/metrics")?;
            (metrics.contains(&format!("\nlnquorum_failover_active {value}"))
                && metrics.contains("\nlnquorum_failover_standby_ready 1")
                && fetch_page(address, "/active")?.starts_with(&format!("HTTP/1.1 {status}")))
            .then_some(())
        })
        .await;
    }
}

/// Waits until `host` is active, and then moves the control connection to it.
pub async fn connect_to_host(fixture: &mut Fixture, host: Process) {
    let node = read_config(&fixture.cluster, host).node.unwrap();
    let directory = fixture.cluster.get_directory(host);
    fixture.control = wait_until(&format!("{host:?} to be active"), async || {
        let control = (ControlClient::connect(node.control_listen, &directory).await).ok()?;
        control.list_channels().await.ok().map(|_| control)
    })
    .await;
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
}

/// As [`connect_to_host`], and moves the peers too.
pub async fn move_to_host(fixture: &mut Fixture, host: Process) {
    connect_to_host(fixture, host).await;
    let node = read_config(&fixture.cluster, host).node.unwrap();
    fixture.proxy.set_node_address(node.peer_listen);
    let (peer_index, action) = (None, ConnectionAction::Reconnect);
    (fixture.send_command(Command::Connection { peer_index, action })).await;
}

async fn check_host_forwards(fixture: &mut Fixture, host: Process) {
    move_to_host(fixture, host).await;
    fixture.check_forwarding().await;
}

/// Restarts the fixture's lone node as the active one of two hosts. The second is not started.
pub async fn start_first_host(
    automatic_host: Option<Process>,
    edit: impl FnMut(Process, &mut CoordinatorConfig),
) -> (Fixture, Standby) {
    let mut fixture = Fixture::start().await;
    let standby = create_standby(&mut fixture.cluster, automatic_host, edit);
    fixture.cluster.stop(FIRST).unwrap();
    fixture.cluster.start(FIRST).unwrap();
    repeat_on_host(&fixture.cluster, FIRST, "takeover").await;
    check_host_forwards(&mut fixture, FIRST).await;
    (fixture, standby)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_replaces_a_paused_node_which_becomes_the_standby() {
    let (mut fixture, _standby) = start_first_host(Some(SECOND), |_, _| {}).await;
    fixture.cluster.start(SECOND).unwrap();
    wait_until("a ready standby", async || {
        let address = read_config(&fixture.cluster, SECOND)
            .metrics_listen
            .unwrap();
        let metrics = fetch_page(address, "/metrics")?;
        metrics
            .contains("\nlnquorum_failover_standby_ready 1")
            .then_some(())
    })
    .await;
    fixture.cluster.pause(FIRST).unwrap();
    check_host_forwards(&mut fixture, SECOND).await;
    let process_id = fixture.cluster.get_pid(FIRST);
    fixture.cluster.resume(FIRST).unwrap();
    wait_for_roles(&fixture.cluster, SECOND).await;

    let error = (run_on_host(&fixture.cluster, FIRST, "channel list").await).unwrap_err();
    assert!(error.contains("this host is the standby"), "{error}");
    wait_until("the status of both hosts", async || {
        let output = run_on_host(&fixture.cluster, FIRST, "status --json")
            .await
            .ok()?;
        let hosts = &serde_json::from_str::<Value>(&output).unwrap()["failover"];
        (hosts["this_host"]["role"] == "standby" && hosts["other_host"]["role"] == "active")
            .then_some(())
    })
    .await;

    // The same process works again, from its second run.
    fixture.cluster.kill(SECOND);
    repeat_on_host(&fixture.cluster, FIRST, "takeover").await;
    check_host_forwards(&mut fixture, FIRST).await;
    fixture.cluster.check_processes().unwrap();
    assert_eq!(fixture.cluster.get_pid(FIRST), process_id);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_of_a_paused_node_dials_peers_that_only_listen() {
    let (mut fixture, _standby) = start_first_host(None, |_, _| {}).await;
    for peer_index in 0..2 {
        let arguments = format!("connect {}", start_listening(&fixture, peer_index).await);
        run_peer_command(&fixture.cluster, &arguments)
            .await
            .unwrap();
    }
    fixture.check_forwarding().await;
    fixture.cluster.start(SECOND).unwrap();
    fixture.cluster.pause(FIRST).unwrap();
    repeat_on_host(&fixture.cluster, SECOND, "takeover").await;
    connect_to_host(&mut fixture, SECOND).await;
    fixture.check_forwarding().await;
    fixture.cluster.resume(FIRST).unwrap();
    wait_for_roles(&fixture.cluster, SECOND).await;
    fixture.check_forwarding().await;

    repeat_on_host(&fixture.cluster, SECOND, "handover").await;
    connect_to_host(&mut fixture, FIRST).await;
    fixture.check_forwarding().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_hands_over_on_command_and_without_its_bitcoind() {
    let mut ledger_link = None;
    let (mut fixture, _standby) = start_first_host(None, |host, config| {
        if host == SECOND {
            let address = config.ledger.url["http://".len()..].parse().unwrap();
            let link = ShapedLink::start(address, LinkConditions::default(), 0).unwrap();
            config.ledger.url = format!("http://{}", ledger_link.insert(link).get_address());
        }
    })
    .await;
    wait_until("a handover without a standby to fail", async || {
        let result = run_on_host(&fixture.cluster, FIRST, "handover --timeout 1s").await;
        (result
            .unwrap_err()
            .contains("the other host: not connected"))
        .then_some(())
    })
    .await;
    fixture.check_forwarding().await;

    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    fixture.cluster.start(SECOND).unwrap();
    repeat_on_host(&fixture.cluster, FIRST, "handover").await;
    wait_for_roles(&fixture.cluster, SECOND).await;
    move_to_host(&mut fixture, SECOND).await;
    fixture.wait_until_both_idle(1).await;
    let resolution = Resolution::Fulfill;
    let action = ChannelAction::ResolveHtlc {
        payment_id,
        resolution,
    };
    fixture.send_action(fixture.outgoing, action).await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Fulfilled
    );

    drop(ledger_link);
    check_host_forwards(&mut fixture, FIRST).await;
    let address = read_config(&fixture.cluster, SECOND)
        .metrics_listen
        .unwrap();
    wait_until("the degraded host's metric", async || {
        (fetch_page(address, "/metrics")?.contains("\nlnquorum_failover_degraded 1")).then_some(())
    })
    .await;
    wait_until("the reason in the status", async || {
        let output = run_on_host(&fixture.cluster, FIRST, "status").await.ok()?;
        (output.contains("standby, not ready: it has no current ledger view")).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_replaces_a_killed_gateway() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
    options.starts_node = false;
    let mut cluster = LocalCluster::launch(options).unwrap();
    let standby = create_standby(&mut cluster, Some(SECOND), |_, _| {});
    let ports = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let [first_listen, second_listen] = ports
        .each_ref()
        .map(|port| format!("--listen={}", port.address()));
    cluster.set_command(FIRST, ["gateway", &first_listen]);
    let second_directory = format!("--dir={}", standby.directory.display());
    cluster.set_command(SECOND, ["gateway", &second_listen, &second_directory]);
    let credentials = cluster.get_directory(FIRST).join(CREDENTIALS_DIRECTORY);
    let call_gateway = async |port: &ReservedPort| {
        let endpoint =
            tonic::transport::Endpoint::new(format!("https://{}", port.address())).unwrap();
        let endpoint = endpoint.tls_config(build_client_tls_config(&credentials).unwrap());
        let mut signer = SignerClient::new(endpoint.unwrap().connect().await.ok()?);
        let info = signer.get_info(GetInfoRequest {}).await.ok()?;
        info.into_inner().is_available.then_some(())
    };

    cluster.start(FIRST).unwrap();
    repeat_on_host(&cluster, FIRST, "takeover").await;
    wait_until("the first gateway", async || call_gateway(&ports[0]).await).await;
    copy_directory(&credentials, &standby.directory.join(CREDENTIALS_DIRECTORY)).unwrap();
    cluster.start(SECOND).unwrap();
    repeat_on_host(&cluster, SECOND, "handover").await;
    cluster.kill(FIRST);
    wait_until("the second gateway", async || call_gateway(&ports[1]).await).await;
    cluster.start(FIRST).unwrap();
    wait_for_roles(&cluster, SECOND).await;
    assert_eq!(call_gateway(&ports[0]).await, None);

    // A fenced gateway becomes the standby, and then takes over again.
    repeat_on_host(&cluster, FIRST, "takeover").await;
    cluster.kill(FIRST);
    cluster.start(FIRST).unwrap();
    wait_for_roles(&cluster, SECOND).await;
    wait_until("the second gateway", async || call_gateway(&ports[1]).await).await;
    cluster.check_processes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn standby_refuses_the_drain_and_takes_over_after_a_rotation() {
    let mut fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    let _standby = create_standby(&mut fixture.cluster, None, |_, _| {});
    fixture.cluster.stop(FIRST).unwrap();
    for host in [FIRST, SECOND] {
        fixture.cluster.start(host).unwrap();
    }
    repeat_on_host(&fixture.cluster, FIRST, "takeover").await;
    check_host_forwards(&mut fixture, FIRST).await;
    wait_for_roles(&fixture.cluster, FIRST).await;

    let rotation = LocalRotation::generate_keys(&mut fixture.cluster, &[]).unwrap();
    let name = fixture.cluster.get_name(SECOND);
    assert_failure(
        &mut rotation.build_command("rotation drain", &name),
        "use its directory",
    );
    let mut drain = rotation.build_waiting_drain_command();
    drain.arg("--timeout-s=240");
    rotation.switch_voters_and_watchtowers([drain]).unwrap();
    let fingerprint = RosterFile::load(&rotation.exchange_directory)
        .unwrap()
        .compute_fingerprint();
    let join = format!("rotation join --fingerprint={fingerprint}");
    run_successfully(&mut rotation.build_command(&join, &name));
    repeat_on_host(&fixture.cluster, FIRST, "handover").await;
    check_host_forwards(&mut fixture, SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_that_dials_out_reaches_each_active_host() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
    options.starts_node = false;
    let mut cluster = LocalCluster::launch(options).unwrap();
    let ports = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let _standby = create_standby(&mut cluster, None, |host, config| {
        config.listen = Some(ports[usize::from(host == SECOND)].address());
        config.voters.remove(&Name::Device(4));
    });
    let dial = Vec::from_iter(ports.iter().map(|port| port.address().to_string()));
    (cluster.edit_voter_config(4, |config| config.dial = dial)).unwrap();
    cluster.restart(Process::Voter(4)).unwrap();
    for host in [FIRST, SECOND] {
        cluster.start(host).unwrap();
    }
    for host in [FIRST, SECOND, FIRST] {
        repeat_on_host(&cluster, host, "takeover").await;
        wait_until("all voters", async || {
            let output = run_on_host(&cluster, host, "status").await.ok()?;
            output.contains("7 of 7 voters are healthy").then_some(())
        })
        .await;
    }
    cluster.check_processes().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takeover_on_a_host_that_has_missed_its_replacement_claims_again() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
    options.starts_node = false;
    let mut cluster = LocalCluster::launch(options).unwrap();
    let (mut voter_links, closed_port) = (Vec::new(), ReservedPort::reserve().unwrap());
    let _standby = create_standby(&mut cluster, None, |host, config| {
        config.failover.as_mut().unwrap().other_host = closed_port.address().to_string();
        for address in config.voters.values_mut().filter(|_| host == FIRST) {
            let link = ShapedLink::start(address.parse().unwrap(), LinkConditions::default(), 0);
            voter_links.push(link.unwrap());
            *address = voter_links.last().unwrap().get_address().to_string();
        }
    });
    for host in [FIRST, SECOND] {
        cluster.start(host).unwrap();
    }
    let set_partition = |is_partitioned| {
        let conditions = LinkConditions {
            is_partitioned,
            ..LinkConditions::default()
        };
        (voter_links.iter()).for_each(|link| link.set_conditions(conditions));
    };
    let is_active = async |host| {
        let address = read_config(&cluster, host).metrics_listen.unwrap();
        let page = fetch_page(address, "/active");
        page.is_some_and(|page| page.starts_with("HTTP/1.1 200"))
    };
    repeat_on_host(&cluster, FIRST, "takeover").await;
    set_partition(true);
    repeat_on_host(&cluster, SECOND, "takeover").await;
    let result = run_on_host(&cluster, FIRST, "takeover --timeout 1s").await;
    assert!(result.is_err(), "{result:?}");

    set_partition(false);
    repeat_on_host(&cluster, FIRST, "takeover").await;
    wait_until("the first host to be the only active one", async || {
        (is_active(FIRST).await && !is_active(SECOND).await).then_some(())
    })
    .await;
}
