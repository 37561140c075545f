//! What an operator sees in `status`, the logs and the metrics when forwards fail.

use std::process::{Command, Stdio};

use lnquorum_protocol::{AdminOperation, Cluster};
use lnquorum_setup::{CoordinatorDirectory, Name, approve_locally};
use lnquorum_testkit::cluster::{LocalCluster, Process, ReservedPort, build_reserve_outputs};
use lnquorum_testkit::peers::{HtlcChange, Resolution};
use serde_json::{Value, json};

use super::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_until};
use crate::admin::amend_settings;
use crate::voter_process::scrape_metrics;

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../../../deploy/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../../../deploy/dashboard.json");
const REFUSED_SERIES: &str = r#"node_forwards_total{outcome="refused",reason="fee_reserve"}"#;

/// A cluster with an empty fee reserve, in which a voter, the node and a watchtower export metrics.
struct Monitored {
    fixture: Fixture,
    voter: ReservedPort,
    node: ReservedPort,
    watchtower: ReservedPort,
}

impl Monitored {
    async fn start() -> Self {
        let [voter, node, watchtower] = [(); 3].map(|()| ReservedPort::reserve().unwrap());
        let prepare = |cluster: &mut LocalCluster| {
            (cluster.edit_voter_config(0, |config| config.metrics_listen = Some(voter.address())))
                .unwrap();
            for (name, port) in [(Name::Node, &node), (Name::Watchtower(0), &watchtower)] {
                let address = Some(port.address());
                (cluster.edit_coordinator_config(name, |config| config.metrics_listen = address))
                    .unwrap();
            }
        };
        let fixture = Fixture::start_with(
            |options| (options.funds_fee_reserve, options.starts_watchtower) = (false, true),
            prepare,
        )
        .await;
        fixture.wait_for_watchtower_state(true).await;
        Self {
            fixture,
            voter,
            node,
            watchtower,
        }
    }

    async fn run_forward(&self, resolution: Resolution) -> HtlcChange {
        let payment_id = self.fixture.send_forward(resolution).await;
        self.fixture.wait_for_outcome(payment_id).await
    }

    /// Funds the reserve. Then one forward is fulfilled, one is failed, and one stays pending.
    async fn fund_reserve_and_forward(&self) {
        let fixture = &self.fixture;
        let manifest = fixture
            .cluster
            .load_coordinator(Name::Node)
            .unwrap()
            .manifest;
        let cluster = Cluster::new(manifest).unwrap();
        let outputs = build_reserve_outputs(&cluster);
        fixture.ledger.fund(&outputs).await.unwrap();
        let height = fixture
            .ledger
            .mine(cluster.manifest().settings.limits.confirmation_depth)
            .await
            .unwrap();
        let balance_sat: u64 = outputs.iter().map(|output| output.value.to_sat()).sum();
        wait_for_status(fixture, |status| {
            let mut voters = status["voters"].as_array().unwrap().iter();
            status["fee_reserve"]["balance_sat"] == balance_sat
                && voters.all(|voter| voter["ledger_height"] == height)
        })
        .await;
        for port in [&self.node, &self.watchtower] {
            wait_for_sample(port, "coordinator_fee_reserve_balance_sat", balance_sat).await;
        }
        assert_eq!(
            self.run_forward(Resolution::Fulfill).await,
            HtlcChange::Fulfilled
        );
        assert_eq!(self.run_forward(Resolution::Fail).await, HtlcChange::Failed);
        fixture.send_forward(Resolution::Hold).await;
        fixture.wait_until_both_idle(1).await;
    }
}

async fn wait_for_status(fixture: &Fixture, is_expected: impl Fn(&Value) -> bool) -> Value {
    wait_until("a status", async || {
        let output = fixture.run_command("status --json").await.unwrap();
        Some(serde_json::from_str(&output).unwrap()).filter(&is_expected)
    })
    .await
}

/// Waits until the first line of `status` starts with `expected`.
async fn wait_for_first_line(fixture: &Fixture, expected: &str) {
    wait_until(expected, async || {
        let output = fixture.run_command("status").await.unwrap();
        output.starts_with(expected).then_some(())
    })
    .await;
}

/// Waits until `port` exports `value` for `series`, which omits the prefix `lnquorum_`.
pub async fn wait_for_sample(port: &ReservedPort, series: &str, value: u64) {
    let expected = format!("\nlnquorum_{series} {value}\n");
    wait_until(&expected, async || {
        scrape_metrics(port).contains(&expected).then_some(())
    })
    .await;
}

#[tokio::test]
async fn empty_fee_reserve_shows_in_the_status_the_log_and_the_metrics() {
    let monitored = Monitored::start().await;
    let Monitored {
        fixture,
        voter,
        node,
        watchtower,
    } = &monitored;
    let expected = "The cluster can only PARTLY forward, can only PARTLY close and can punish: the fee reserve is empty, so HTLCs from 6000 sat up are refused; deposit";
    wait_for_first_line(fixture, expected).await;
    for _ in 0..3 {
        assert_eq!(
            monitored.run_forward(Resolution::Fulfill).await,
            HtlcChange::Failed
        );
    }
    wait_for_sample(node, REFUSED_SERIES, 3).await;
    let log = std::fs::read_to_string(fixture.cluster.get_log_path(Process::Node)).unwrap();
    assert!(log.contains("refused a forward: the fee reserve"), "{log}");

    monitored.fund_reserve_and_forward().await;
    for labels in [
        r#"outcome="fulfilled",reason="""#,
        r#"outcome="failed",reason="downstream""#,
    ] {
        wait_for_sample(node, &format!("node_forwards_total{{{labels}}}"), 1).await;
    }
    wait_for_sample(node, REFUSED_SERIES, 3).await;
    for (series, value) in [
        ("node_connected_peers", 2),
        ("node_usable_channels", 2),
        ("node_wallet_balance_sat", 0),
        ("coordinator_local_balance_sat", 2 * PUSH_SAT),
        (
            "coordinator_remote_balance_sat",
            2 * (FUNDING_SAT - PUSH_SAT),
        ),
    ] {
        wait_for_sample(node, series, value).await;
    }
    let output = fixture
        .run_command(&format!("channel show {}", fixture.incoming))
        .await;
    let htlc = &serde_json::from_str::<Value>(&output.unwrap()).unwrap()["htlcs"][0];
    assert_eq!(
        ["is_offered", "amount_msat", "status", "other_channel_id"].map(|key| htlc[key].clone()),
        [
            json!(false),
            json!(FORWARD_MSAT),
            json!("committed"),
            json!(fixture.outgoing.to_string())
        ]
    );
    let mut payment = fixture.build_forward(Resolution::Fulfill).await;
    payment.amount_msat += 1_234;
    fixture.send_payment(payment).await;
    wait_for_sample(node, "node_fee_income_msat_total", 1_234).await;
    fixture.ledger.mine(1).await.unwrap();
    for port in [node, watchtower] {
        wait_for_sample(port, "coordinator_htlc_deadline_blocks", 99).await;
        wait_for_sample(port, "coordinator_close_margin", 2).await;
    }
    let metrics = [voter, node, watchtower].map(scrape_metrics).concat();
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let words = [ALERTS, DASHBOARD]
        .into_iter()
        .flat_map(|text| text.split(is_separator));
    // The tests of the election check the metrics that a lone host lacks.
    let is_exported =
        |word: &&str| word.starts_with("lnquorum_") && !word.starts_with("lnquorum_failover_");
    for name in words.filter(is_exported) {
        let mut names = metrics
            .lines()
            .flat_map(|line| line.split(is_separator).next());
        assert!(
            names.any(|actual| actual == name),
            "{name} is not in {metrics}"
        );
    }
}

#[tokio::test]
async fn unreserved_allowance_slot_fails_forwards_and_is_reported() {
    let fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    let directory = fixture.cluster.directory();
    // `approval propose` refuses this amendment, but an earlier release may have written it.
    let mut settings = CoordinatorDirectory::load(directory)
        .unwrap()
        .manifest
        .settings;
    (settings.version, settings.limits.allowance_slot) = (1, 13);
    let file = approve_locally(directory, AdminOperation::Amend(settings), Vec::new()).unwrap();
    let operator = lnquorum_admin::Operator::load(directory).unwrap();
    let submission = operator.submit_proposal(&file).await.unwrap();
    submission.check_recorded().unwrap();
    let expected = "The cluster CANNOT forward, can close and can punish: allowance_slot";
    wait_for_first_line(&fixture, expected).await;
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Failed
    );

    let slot = fixture.run_command("channel reserve").await.unwrap();
    amend_settings(
        directory,
        "table",
        &format!("limits allowance_slot={}", slot.trim()),
    );
    fixture.wait_for_settings_version(2).await;
    fixture.check_forwarding().await;
}

#[tokio::test]
async fn status_follows_amendments_and_notices_a_stopped_node() {
    let mut fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    let directory = fixture.cluster.directory().to_owned();
    wait_for_first_line(&fixture, "The cluster can forward, close and punish.\n").await;

    let key = lnquorum_crypto::IdentityKey::generate(&mut rand::rng()).public_identity();
    let admin_operation = format!("watchtowers --add {key} --remove exchange/watchtower1.identity");
    amend_settings(&directory, "watchtowers", &admin_operation);
    amend_settings(&directory, "limits", "limits max_closing_fee_sat=12345");
    let status =
        wait_for_status(&fixture, |status| status["limits"]["settings_version"] == 2).await;
    assert_eq!(status["limits"]["max_closing_fee_sat"], 12345);
    let [first, second] = &status["watchtowers"].as_array().unwrap()[..] else {
        panic!("expected two watchtowers in {status}");
    };
    assert_eq!(
        (&first["name"], &first["is_current"]),
        (&json!("watchtower"), &json!(true))
    );
    assert_eq!(
        *second,
        json!({"name": null, "key": key.to_string(), "is_current": false, "last_pass": null, "pass_age_s": null})
    );
    assert!(status["voters"][0]["clock_offset_s"].is_i64(), "{status}");
    assert!(status["voters"][0]["ledger_tip_age_s"].is_u64(), "{status}");

    fixture.cluster.kill(Process::Node);
    let expected = "The cluster CANNOT forward, can close and can punish: no node or gateway";
    wait_for_first_line(&fixture, expected).await;
    // A gateway has no control socket, so only the voters know of it.
    let node_directory = format!("--dir={}", directory.join("node").display());
    (fixture.cluster.spawn(
        "gateway",
        ["gateway", "--listen=127.0.0.1:0", &node_directory],
    ))
    .unwrap();
    wait_for_first_line(&fixture, "The cluster can forward, close and punish.\n").await;

    amend_settings(&directory, "suspend", "suspend");
    let expected = "The cluster CANNOT forward, can close and can punish: new HTLCs are suspended";
    wait_for_first_line(&fixture, expected).await;
}

#[test]
fn every_alert_has_a_test_in_which_it_fires() {
    let names = Vec::from_iter(
        ALERTS
            .lines()
            .filter_map(|line| line.trim().strip_prefix("- alert: ")),
    );
    assert!(!names.is_empty());
    for name in names {
        assert!(
            ALERT_TESTS.contains(&format!("- alertname: {name}\n")),
            "{name} has no test"
        );
    }
}

#[tokio::test]
#[ignore = "needs prometheus and promtool"]
async fn every_dashboard_query_returns_data_in_prometheus() {
    let (monitored, port) = (Monitored::start().await, ReservedPort::reserve().unwrap());
    let directory = tempfile::TempDir::new().unwrap();
    let jobs = [
        ("lnquorum", &monitored.voter),
        ("lnquorum-node", &monitored.node),
        ("lnquorum-watchtower", &monitored.watchtower),
    ]
    .map(
        |(name, port)| json!({"job_name": name, "static_configs": [{"targets": [port.address()]}]}),
    );
    let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": jobs});
    std::fs::write(directory.path().join("prometheus.yml"), config.to_string()).unwrap();
    let _server = tokio::process::Command::new("prometheus")
        .current_dir(directory.path())
        .arg("--config.file=prometheus.yml")
        .arg("--storage.tsdb.path=data")
        .arg(format!("--web.listen-address={}", port.address()))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let wait_for_data = async |query: &str| {
        let url = format!("http://{}", port.address());
        let output = wait_until(query, async || {
            let output = Command::new("promtool")
                .args(["query", "instant", &url, query])
                .output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            (text.contains(" => ") && !text.contains("NaN")).then_some(text)
        });
        println!("{query}\n{}", output.await);
    };
    // A rate needs a sample from before the events.
    wait_for_data("sum(up) == 3").await;
    monitored.run_forward(Resolution::Fulfill).await;
    monitored.fund_reserve_and_forward().await;
    let dashboard: Value =
        serde_json::from_str(&DASHBOARD.replace("$__rate_interval", "5m")).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            wait_for_data(target["expr"].as_str().unwrap()).await;
        }
    }
}
