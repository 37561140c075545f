//! Voters that are down or cut off, within what the cluster tolerates.

use lnquorum_protocol::Request;
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, ReservedPort};
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use lnquorum_testkit::peers::Resolution;

use crate::admin::{approve_file, run_command};
use crate::command::{self, EXECUTABLE, assert_failure, build_command};
use crate::node::fixture::{Fixture, wait_until};
use crate::voter_process::scrape_metrics;

#[test]
fn amendment_is_proposed_without_the_witnesses_and_a_voter_that_dials_out() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let [port, metrics_port] = [(); 2].map(|()| ReservedPort::reserve().unwrap());
    let mut cluster = LocalCluster::create(ClusterOptions::new(EXECUTABLE, root)).unwrap();
    for name in [Name::Node, Name::Operator] {
        let result = cluster.edit_coordinator_config(name, |config| {
            config.listen = (name == Name::Node).then(|| port.address());
            config.voters.remove(&Name::Device(4));
        });
        result.unwrap();
    }
    let result = cluster.edit_voter_config(4, |config| {
        (config.listen, config.dial) = (None, vec![port.address().to_string()]);
        config.metrics_listen = Some(metrics_port.address());
    });
    result.unwrap();
    cluster.start(Process::Ledger).unwrap();
    for process in (0..5).map(Process::Voter).chain([Process::Node]) {
        cluster.start(process).unwrap();
    }
    command::wait_until("five voters are healthy", || {
        run_command(root, "status --dir node").contains("5 of 7 voters are healthy")
    });

    run_command(
        root,
        "approval propose --dir operator --output suspension suspend",
    );
    approve_file(root, "suspension", &[0, 2, 4]);
    let mut submission = build_command(root, "approval submit --dir operator suspension");
    assert_failure(&mut submission, "accepted, pending: 4 voters");
    command::wait_until("the node has relayed the amendment", || {
        scrape_metrics(&metrics_port).contains("\nlnquorum_settings_version 1\n")
    });
}

/// Requires that no series behind the alert for a compromised node has risen.
#[track_caller]
fn assert_no_policy_refusal(metrics: &str) {
    let is_counter = |line: &&str| line.starts_with("lnquorum_policy_refusals_total");
    let counters = Vec::from_iter(metrics.lines().filter(is_counter));
    assert!(!counters.is_empty());
    assert_eq!(counters.iter().find(|line| !line.ends_with(" 0")), None);
}

#[tokio::test]
async fn device_that_is_cut_off_from_its_ledger_does_not_accuse_the_node() {
    let (port, mut ledger_link) = (ReservedPort::reserve().unwrap(), None);
    let prepare = |cluster: &mut LocalCluster| {
        let result = cluster.edit_voter_config(0, |config| {
            let address = config
                .ledger
                .url
                .trim_start_matches("http://")
                .parse()
                .unwrap();
            let link = ShapedLink::start(address, LinkConditions::default(), 0).unwrap();
            config.ledger.url = format!("http://{}", link.get_address());
            config.metrics_listen = Some(port.address());
            ledger_link = Some(link);
        });
        result.unwrap();
    };
    let mut fixture = Fixture::start_with(|_| {}, prepare).await;
    // Every signature now needs device 0.
    (3..5).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    fixture.check_forwarding().await;
    ledger_link
        .as_ref()
        .unwrap()
        .set_conditions(LinkConditions {
            is_partitioned: true,
            ..LinkConditions::default()
        });
    fixture.outgoing = fixture.open_from_peer(1).await;
    fixture.send_forward(Resolution::Fulfill).await;
    let metrics = wait_until("the refusal of device 0", async || {
        Some(scrape_metrics(&port)).filter(|metrics| metrics.contains(r#"reason="sign_check""#))
    })
    .await;
    assert_no_policy_refusal(&metrics);
}

#[tokio::test]
async fn node_and_voters_continue_with_their_second_bitcoind() {
    let mut first_ledger = None;
    let prepare = |cluster: &mut LocalCluster| {
        let second = cluster.get_ledger_config();
        let address = second.url.trim_start_matches("http://").parse().unwrap();
        let link = ShapedLink::start(address, LinkConditions::default(), 0).unwrap();
        let mut ledger = second.clone();
        ledger.url = format!("http://{}", first_ledger.insert(link).get_address());
        ledger.fallbacks = vec![second];
        for voter in 0..cluster.voter_count() {
            (cluster.edit_voter_config(voter, |config| config.ledger = ledger.clone())).unwrap();
        }
        (cluster
            .edit_coordinator_config(lnquorum_setup::Name::Node, |config| config.ledger = ledger))
        .unwrap();
    };
    let fixture = Fixture::start_with(|_| {}, prepare).await;
    first_ledger
        .as_ref()
        .unwrap()
        .set_conditions(LinkConditions {
            is_partitioned: true,
            ..LinkConditions::default()
        });
    fixture.ledger.mine(1).await.unwrap();
    crate::node::fixture::wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn request_that_a_partition_has_delayed_does_not_accuse_the_node() {
    let port = ReservedPort::reserve().unwrap();
    let prepare = |cluster: &mut LocalCluster| {
        let result =
            cluster.edit_voter_config(0, |config| config.metrics_listen = Some(port.address()));
        result.unwrap();
    };
    let mut fixture = Fixture::start_with(|_| {}, prepare).await;
    (3..5).for_each(|voter| fixture.cluster.kill(Process::Voter(voter)));
    fixture.check_forwarding().await;
    fixture.check_forwarding().await;
    let slot = fixture.wait_until_idle(fixture.incoming, 0).await.slot;
    let node = lnquorum_admin::Operator::load(&fixture.cluster.get_directory(Process::Node));
    let mut link = node.unwrap().connect_voter(0).await.unwrap();
    let result = link
        .send_request(Request::GetTerms { slot, number: 0 })
        .await;
    assert_no_policy_refusal(&scrape_metrics(&port));
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("already certified")
    );
}
