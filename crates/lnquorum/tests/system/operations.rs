//! The procedures of `docs/operations.md`, on a cluster with channels and pending HTLCs.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use lnquorum_setup::{Name, RosterFile};
use lnquorum_testkit::cluster::{Process, ReservedPort};
use lnquorum_testkit::peers::Resolution;
use serde_json::Value;

use crate::command::{build_command, run_successfully};
use crate::onchain::scenario::{
    FIRST_BALANCE_SAT, OFFERED_UNPAID, PENDING_FORWARDS, Scenario, TestForward, wait_until,
};

const FORWARD: TestForward = TestForward {
    payment_id: 100,
    is_incoming: true,
    outgoing_sat: 1000,
    expiry_offset: 300,
};

struct Operator {
    scenario: Scenario,
    forward_count: u64,
}

impl Operator {
    async fn start() -> Self {
        let operator = Self {
            scenario: Scenario::start(|_| {}).await,
            forward_count: 0,
        };
        operator.wait_until_healthy(7).await;
        operator
    }

    /// Runs `lnquorum ARGUMENTS` in the cluster's directory, while the peers keep running.
    async fn run(&self, arguments: &str) -> String {
        let mut command = build_command(self.scenario.cluster.directory(), arguments);
        tokio::task::spawn_blocking(move || run_successfully(&mut command))
            .await
            .unwrap()
    }

    async fn approve(&self, admin_operation: &str, devices: [u8; 3], file: &str) {
        self.run(&format!(
            "approval propose --dir operator --output {file} {admin_operation}"
        ))
        .await;
        for device in devices {
            self.run(&format!(
                "approval approve --dir device{device} {file} --yes"
            ))
            .await;
        }
    }

    async fn wait_for_status(
        &self,
        description: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Value {
        wait_until(description, async || {
            Some(serde_json::from_str(&self.run("status --dir . --json").await).unwrap())
                .filter(&is_expected)
        })
        .await
    }

    async fn wait_until_healthy(&self, voter_count: u8) -> Value {
        self.wait_for_status("healthy voters", |status| {
            status["healthy_voter_count"] == voter_count && status["node_error"].is_null()
        })
        .await
    }

    async fn send_forwards(&mut self, count: u64) {
        for _ in 0..count {
            let forward = TestForward {
                payment_id: FORWARD.payment_id + self.forward_count,
                ..FORWARD
            };
            self.scenario
                .send_forward(forward, Resolution::Fulfill)
                .await;
            self.forward_count += 1;
        }
    }

    /// The balance reaches this value only if no forward was refused.
    async fn wait_for_forwards(&self) {
        let expected_msat =
            (FIRST_BALANCE_SAT + self.forward_count * FORWARD.get_incoming_sat()) * 1000;
        let offered_sat: u64 = PENDING_FORWARDS
            .iter()
            .filter(|forward| !forward.is_incoming)
            .map(TestForward::get_first_sat)
            .sum();
        let is_settled = |balance_msat| balance_msat + offered_sat * 1000 == expected_msat;
        let first = self.scenario.first;
        self.scenario
            .wait_for_channel(first, |summary| {
                is_settled(summary.local_balance_msat) && summary.pending_htlc_count == 4
            })
            .await;
    }

    /// Waits for the peers too, which offer no HTLC before the node's `channel_reestablish`.
    async fn wait_until_usable(&mut self) {
        for channel in [self.scenario.first, self.scenario.second] {
            self.scenario
                .wait_for_htlc_count(channel, PENDING_FORWARDS.len())
                .await;
        }
    }
}

#[tokio::test]
async fn rolling_restart_refuses_no_forward_even_with_a_voter_that_dials_out() {
    let (mut operator, port) = (Operator::start().await, ReservedPort::reserve().unwrap());
    let cluster = &mut operator.scenario.cluster;
    cluster.stop(Process::Node).unwrap();
    cluster
        .edit_coordinator_config(Name::Node, |config| {
            config.listen = Some(port.address());
            config.voters.remove(&Name::Device(4));
        })
        .unwrap();
    cluster
        .edit_voter_config(4, |config| {
            (config.listen, config.dial) = (None, vec![port.address().to_string()])
        })
        .unwrap();
    cluster.stop(Process::Voter(4)).unwrap();
    cluster.start(Process::Voter(4)).unwrap();
    operator.scenario.start_node().await;
    operator.wait_until_healthy(7).await;
    operator.wait_until_usable().await;

    for voter in (0..7).map(Process::Voter) {
        operator.send_forwards(5).await;
        tokio::time::sleep(Duration::from_millis(5)).await;
        assert!(operator.scenario.cluster.stop(voter).unwrap().success());
        operator.send_forwards(5).await;
        operator.wait_until_healthy(6).await;
        operator.scenario.cluster.start(voter).unwrap();
        operator.send_forwards(5).await;
        operator.wait_until_healthy(7).await;
    }
    operator.wait_for_forwards().await;
}

#[tokio::test]
async fn connection_flood_on_every_voter_refuses_no_forward() {
    let mut operator = Operator::start().await;
    let mut idle_sockets = Vec::new();
    for round in 0..20 {
        operator.send_forwards(2).await;
        for voter in 0..7 {
            let address = operator.scenario.cluster.get_voter_address(voter);
            idle_sockets.extend((0..5).map(|_| TcpStream::connect(address).unwrap()));
            TcpStream::connect(address)
                .unwrap()
                .write_all(&[round; 100])
                .unwrap();
        }
        tokio::task::yield_now().await;
    }
    operator.wait_for_forwards().await;
    let status = operator.wait_until_healthy(7).await;
    assert!(
        status["voters"]
            .as_array()
            .unwrap()
            .iter()
            .all(|voter| voter["error"].is_null())
    );
}

#[tokio::test]
async fn status_shows_margins_and_the_deadline_without_the_node() {
    let mut operator = Operator::start().await;
    assert!(
        operator
            .run("status --dir .")
            .await
            .contains("survive 2 more failures")
    );
    for process in [Process::Node, Process::Voter(0), Process::Voter(5)] {
        operator.scenario.cluster.kill(process);
    }
    let status = operator.wait_for_status("a status", |_| true).await;
    assert_eq!(
        (&status["update_margin"], &status["open_channel_count"]),
        (&0.into(), &2.into())
    );
    assert_eq!(
        status["nearest_htlc_expiry"],
        operator.scenario.base_height + OFFERED_UNPAID.expiry_offset
    );
    assert_eq!(status["voters"][5]["state"], "down");
    operator.scenario.cluster.kill(Process::Voter(1));
    assert!(
        operator
            .run("status --dir operator")
            .await
            .contains("UNAVAILABLE: 1 short of the quorum of 5")
    );
}

#[tokio::test]
async fn status_names_a_lying_voter() {
    let mut operator = Operator::start().await;
    let cluster = &mut operator.scenario.cluster;
    let path = cluster.directory().join("behavior");
    fs::write(&path, r#""wrong_signature""#).unwrap();
    cluster.set_command(
        Process::Voter(2),
        ["sim-voter", "--behavior-file", path.to_str().unwrap()],
    );
    cluster.restart(Process::Voter(2)).unwrap();
    // With two devices down, every signature needs the shares of the byzantine device.
    (3..5).for_each(|voter| cluster.kill(Process::Voter(voter)));
    operator.send_forwards(1).await;
    let status = operator
        .wait_for_status("a fault", |status| status["voters"][2]["fault_count"] != 0)
        .await;
    assert_eq!(status["update_margin"], -1);
    assert!(
        operator
            .run("status --dir .")
            .await
            .contains("device2 is FAULTY")
    );
}

#[tokio::test]
async fn voter_that_was_suspended_starts_again() {
    let mut operator = Operator::start().await;
    let voter = Process::Voter(0);
    operator.scenario.cluster.pause(voter).unwrap();
    tokio::time::sleep(Duration::from_secs(11)).await;
    operator.scenario.cluster.resume(voter).unwrap();
    let log_path = operator.scenario.cluster.get_log_path(voter);
    wait_until("the warning", async || {
        fs::read_to_string(&log_path)
            .unwrap()
            .find("suspend or clock jump")
    })
    .await;
    // Every quorum now needs this device, whose old nonces are gone.
    (1..3).for_each(|voter| operator.scenario.cluster.kill(Process::Voter(voter)));
    operator.wait_until_healthy(5).await;
    operator.wait_until_usable().await;
    operator.send_forwards(1).await;
    operator.wait_for_forwards().await;
}

#[tokio::test]
async fn lost_disk_and_lost_device_are_rebuilt_from_the_others() {
    let mut operator = Operator::start().await;
    operator
        .run("setup backup --dir device1 --output device1.backup")
        .await;
    operator.scenario.cluster.wipe(Process::Voter(0)).unwrap();
    operator.scenario.cluster.kill(Process::Voter(1));
    fs::remove_dir_all(operator.scenario.cluster.get_directory(Process::Voter(1))).unwrap();
    operator.send_forwards(3).await;
    operator.wait_for_forwards().await;

    operator
        .run("setup restore --dir device1 --backup device1.backup")
        .await;
    operator.scenario.cluster.start_all().unwrap();
    operator
        .wait_for_status("the copied history", |status| {
            let get_history = |index: usize| &status["voters"][index]["history"];
            status["healthy_voter_count"] == 7
                && get_history(2)["stored_count"].as_u64() > Some(0)
                && (0..2).all(|index| get_history(index) == get_history(2))
        })
        .await;
    (2..4).for_each(|voter| operator.scenario.cluster.kill(Process::Voter(voter)));
    operator.send_forwards(1).await;
    operator.wait_for_forwards().await;
}

#[tokio::test]
async fn dead_node_is_restored_from_a_backup_of_its_keys() {
    let mut operator = Operator::start().await;
    operator
        .run("setup backup --dir node --output node.backup")
        .await;
    operator.scenario.cluster.kill(Process::Node);
    fs::remove_dir_all(operator.scenario.cluster.get_directory(Process::Node)).unwrap();
    operator
        .run("setup restore --dir node --backup node.backup")
        .await;
    operator.scenario.start_node().await;
    operator.wait_until_healthy(7).await;
    operator.wait_until_usable().await;
    operator.send_forwards(1).await;
    operator.wait_for_forwards().await;
}

#[tokio::test]
async fn compromised_node_is_replaced_by_one_with_a_new_key() {
    let mut operator = Operator::start().await;
    let cluster = &operator.scenario.cluster;
    let (root, ledger_url) = (
        cluster.directory().to_owned(),
        cluster.get_ledger_config().url,
    );
    let fingerprint = RosterFile::load(&root.join("exchange"))
        .unwrap()
        .compute_fingerprint();
    operator.run(&format!("setup init --dir new --exchange public --name node --ledger-url {ledger_url} --no-passphrase")).await;
    operator
        .run(&format!(
            "setup join --dir new --manifest device0/manifest.bin --fingerprint {fingerprint}"
        ))
        .await;
    operator
        .run("setup inherit-node-id --dir new --from node")
        .await;
    operator
        .approve(
            "node-key public/node.identity",
            [0, 1, 2],
            "replace.proposal",
        )
        .await;
    operator
        .run("approval submit --dir operator replace.proposal")
        .await;
    operator.wait_until_healthy(0).await;

    operator.scenario.cluster.kill(Process::Node);
    fs::copy(root.join("node/config.toml"), root.join("new/config.toml")).unwrap();
    fs::remove_dir_all(root.join("node")).unwrap();
    fs::rename(root.join("new"), root.join("node")).unwrap();
    operator.scenario.start_node().await;
    operator.wait_until_healthy(7).await;
    operator.wait_until_usable().await;
    operator.send_forwards(1).await;
    operator.wait_for_forwards().await;
}

#[tokio::test]
async fn funds_move_to_a_new_cluster_without_the_stolen_device() {
    let mut operator = Operator::start().await;
    operator.scenario.cluster.kill(Process::Voter(0));
    operator
        .approve("suspend", [1, 2, 3], "suspend.proposal")
        .await;
    operator
        .run("approval submit --dir operator suspend.proposal")
        .await;
    for forward in PENDING_FORWARDS {
        operator
            .scenario
            .resolve_forward(forward, Resolution::Fulfill)
            .await;
    }
    operator
        .wait_for_status("no HTLCs", |status| status["pending_htlc_count"] == 0)
        .await;
    operator.run("channel close --dir node --all").await;
    operator.scenario.mine(6).await;
    operator
        .wait_for_status("no channels", |status| status["open_channel_count"] == 0)
        .await;

    let balance_sat: u64 = operator
        .run("wallet balance --dir device1")
        .await
        .trim()
        .parse()
        .unwrap();
    let (address, amount_sat) = (
        "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s",
        balance_sat - 10_000,
    );
    operator
        .approve(
            &format!("withdrawal --address {address} --amount-sat {amount_sat}"),
            [1, 2, 3],
            "move.proposal",
        )
        .await;
    operator
        .run("wallet withdraw --dir node --approval move.proposal")
        .await;
    operator.scenario.mine(1).await;
    let script = address
        .parse::<bitcoin::Address<_>>()
        .unwrap()
        .assume_checked()
        .script_pubkey();
    assert_eq!(
        operator
            .scenario
            .ledger
            .get_balance(&script)
            .await
            .unwrap()
            .to_sat(),
        amount_sat
    );
    assert!(amount_sat > 1_800_000);
}
