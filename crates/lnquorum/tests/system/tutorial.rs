//! The commands of the tutorial's three nodes, as `docs/tutorial.md` has them, and further payments between
//! those nodes.

use std::path::Path;
use std::process::Command;

use lnquorum_protocol::AdminOperation;
use lnquorum_setup::ProposalFile;
use lnquorum_testkit::cluster::{Child, limit_thread_pools};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::command::{EXECUTABLE, assert_failure, build_command, run_successfully, wait_until};
use crate::local_cluster::is_running;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const DEVICE_SECTION: &str = "Stop a device of each cluster";
const LAST_SECTION: &str = "Stop the clusters";

/// Runs the tutorial's last section even if the test fails.
struct Triangle {
    root: TempDir,
}

impl Drop for Triangle {
    fn drop(&mut self) {
        drop(self.build_script(|title| title == LAST_SECTION).output());
    }
}

impl Triangle {
    /// Runs the tutorial up to its last section, and checks what its text says.
    fn run_tutorial(stops_devices: bool) -> Self {
        let root = TempDir::new().unwrap();
        let triangle = Self { root };
        let is_selected =
            |title: &str| title != LAST_SECTION && (stops_devices || title != DEVICE_SECTION);
        let output = run_successfully(&mut triangle.build_script(is_selected));
        for expected in [
            "  description      \"One teapot\"\n  payee            0",
            "  amount           50000000 msat (50000.000 sat)\n  fee limit        500000 msat",
            "\"amount_msat\": 50000000,\n  \"fee_msat\": 6000,\n  \"part_count\": 1,",
            "\"amount_msat\": 400000000,\n  \"fee_msat\": 42000,\n  \"part_count\": 2,",
            "\"part_count\": 7\n",
        ] {
            assert!(
                output.contains(expected),
                "expected {expected:?} in {output}"
            );
        }
        assert_eq!(
            output.matches("\"status\": \"paid\"").count(),
            2,
            "{output}"
        );
        let health = if stops_devices {
            "3 of 4 voters"
        } else {
            "4 of 4 voters"
        };
        for name in ["alice", "bob", "carol"] {
            triangle.wait_for_status(name, health);
        }
        // Each of the seven parts rounds its fee down.
        let [first, second] = triangle.wait_for_balances_msat();
        assert!((489_939_000..489_939_007).contains(&first), "{first}");
        assert_eq!(second, 60_000_000);
        triangle
    }

    fn build_script(&self, is_selected: impl Fn(&str) -> bool) -> Command {
        let (_, chapter) = TUTORIAL.split_once("\n## Three nodes\n").unwrap();
        let sections = (chapter.split("\n## ").next().unwrap().split("\n### "))
            .filter(|section| is_selected(section.lines().next().unwrap()));
        let blocks = sections.flat_map(|section| section.split("```sh\n").skip(1));
        let script = String::from_iter(blocks.map(|block| block.split_once("```").unwrap().0));
        let directory = Path::new(EXECUTABLE).parent().unwrap().display();
        let mut command = Command::new("timeout");
        limit_thread_pools(&mut command)
            .args(["240", "bash", "-exc", &script])
            .env(
                "PATH",
                format!("{directory}:{}", std::env::var("PATH").unwrap()),
            )
            .current_dir(self.root.path());
        command
    }

    fn build_command(&self, arguments: &str) -> Command {
        build_command(self.root.path(), arguments)
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        run_successfully(&mut self.build_command(arguments))
            .trim()
            .into()
    }

    #[track_caller]
    fn read_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(arguments)).unwrap()
    }

    #[track_caller]
    fn assert_refused(&self, arguments: &str, expected_text: &str) {
        assert_failure(&mut self.build_command(arguments), expected_text);
    }

    /// Returns Alice's balances with Bob and with Carol, once she has no HTLC.
    fn wait_for_balances_msat(&self) -> [u64; 2] {
        let mut channels = Value::Null;
        wait_until("no pending HTLC", || {
            channels = self.read_json("channel list --dir alice --json");
            (0..2).all(|index| channels[index]["pending_htlc_count"] == 0)
        });
        let mut balances_msat =
            [0, 1].map(|index| channels[index]["local_balance_msat"].as_u64().unwrap());
        balances_msat.sort_by_key(|&balance_msat| std::cmp::Reverse(balance_msat));
        balances_msat
    }

    fn wait_for_status(&self, name: &str, expected_text: &str) {
        wait_until(expected_text, || {
            let output = self.build_command(&format!("status --dir {name}")).output();
            String::from_utf8_lossy(&output.unwrap().stdout).contains(expected_text)
        });
    }

    /// Kills a process that `cluster up` has listed, and waits until it has ended.
    fn kill_process(&self, cluster_name: &str, name: &str) {
        let table =
            std::fs::read_to_string(self.root.path().join(format!("{cluster_name}.txt"))).unwrap();
        let mut fields = table.split_whitespace().skip_while(|field| *field != name);
        let pid = fields.nth(1).unwrap().parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
        wait_until("the end of a process", || !is_running(&pid));
    }

    fn start_process(&self, arguments: &str) -> Child {
        let log_path = self.root.path().join("restarted.log");
        Child::spawn(self.build_command(arguments), &log_path).unwrap()
    }

    /// Returns Alice's command from her channel with Bob to that with Carol, up to the value of the fee limit.
    fn format_rebalance(&self) -> String {
        let bob_id = &self.run_command("cluster address --dir bob")[..66];
        let channels = self.read_json("channel list --dir alice --json");
        let index = usize::from(channels[1]["peer_id"] == bob_id);
        let [from, to] =
            [index, 1 - index].map(|index| channels[index]["channel_id"].as_str().unwrap());
        format!("rebalance --dir alice --from {from} --to {to} --max-fee-msat")
    }

    fn create_invoice(&self, options: &str) -> String {
        self.run_command(format!("invoice create --dir carol {options}").trim())
    }

    fn get_status(&self, invoice: &str) -> Value {
        self.read_json(&format!("invoice show --dir carol {invoice}"))["status"].take()
    }

    /// Returns the hop from Bob to Carol, without its terms.
    fn find_hop(&self) -> String {
        let bob_id = &self.run_command("cluster address --dir bob")[..66];
        let fields = self.read_json(&format!(
            "invoice decode --dir alice {}",
            self.create_invoice("")
        ));
        let mut hints = fields["route_hints"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(Value::as_str);
        let hint = hints.find(|hint| hint.starts_with(bob_id)).unwrap();
        Vec::from_iter(hint.split('/').take(2)).join("/")
    }
}

#[test]
fn three_nodes_pay_and_rebalance_and_refuse_what_exceeds_a_limit() {
    let triangle = Triangle::run_tutorial(false);
    let [bob_msat, carol_msat] = triangle.wait_for_balances_msat();
    let hop = triangle.find_hop();

    // The route has no terms, so the node learns Bob's fee from his failure.
    let invoice = triangle.create_invoice("--amount-msat 7000000");
    let pay = format!(
        "pay --dir alice LIGHTNING:{} --route {hop}",
        invoice.to_uppercase()
    );
    triangle.assert_refused(
        &format!("{pay} --max-fee-msat 1699"),
        "the route's fee is 1700 msat",
    );
    let wrong_route = format!("pay --dir alice {invoice} --route {}/1x2x3", &hop[..66]);
    triangle.assert_refused(&wrong_route, "has no channel 1x2x3 (unknown_next_peer)");
    assert_eq!(triangle.get_status(&invoice), "open");
    for attempt_count in [2, 0] {
        let receipt = triangle.read_json(&pay);
        assert_eq!(
            [&receipt["fee_msat"], &receipt["attempt_count"]],
            [&json!(1700), &json!(attempt_count)]
        );
    }
    assert_eq!(triangle.get_status(&invoice), "paid");
    let fields = triangle.read_json(&format!("invoice decode --dir alice {invoice}"));
    let (bob_id, hash) = (&hop[..66], fields["payment_hash"].as_str().unwrap());
    triangle.assert_refused(
        &format!("pay --dir alice --peer-id {bob_id} --payment-hash {hash} --amount-msat 7000000"),
        "the peer is known to have got 0 msat",
    );
    triangle.assert_refused(
        &format!("invoice cancel --dir carol {invoice}"),
        "has accepted a payment",
    );
    triangle.assert_refused(&format!("pay --dir carol {invoice}"), "this node's own");

    let cancelled = triangle.create_invoice("--amount-msat 1000000");
    assert_eq!(
        triangle.read_json(&format!("invoice cancel --dir carol {cancelled}"))["status"],
        "cancelled"
    );
    triangle.assert_refused(
        &format!("pay --dir alice {cancelled}"),
        "because the payee does not accept the payment",
    );
    let expired = triangle.create_invoice("--amount-msat 1000000 --expiry-s 1");
    wait_until("the invoice's expiry", || {
        triangle.get_status(&expired) == "expired"
    });
    // Each node takes the time from its own voters, so Carol can be the first to refuse it.
    wait_until("the invoice's expiry for Alice", || {
        let output = triangle
            .build_command(&format!("pay --dir alice {expired}"))
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8_lossy(&output.stderr).contains("the invoice expired")
    });
    let any_amount = triangle.create_invoice("");
    triangle.assert_refused(&format!("pay --dir alice {any_amount}"), "has no amount");
    triangle.assert_refused(
        &format!("pay --dir alice {any_amount} --approval teapot.proposal"),
        "another invoice",
    );
    triangle.assert_refused(
        &format!("pay --dir alice {any_amount} --amount-msat 10000001"),
        "rule daily_limit",
    );

    triangle.run_command(&format!(
        "approval propose --dir alice/operator --output any.proposal payment --invoice {any_amount} --amount-msat 1000"
    ));
    for device in ["device1", "device2"] {
        triangle.run_command(&format!(
            "approval approve --dir alice/{device} --yes any.proposal"
        ));
    }
    triangle.assert_refused(
        "pay --dir alice --approval any.proposal --amount-msat 1001",
        "the approval is for 1000 msat",
    );

    // A forwarding node knows the hash, but not the payment secret.
    let fields = triangle.read_json(&format!("invoice decode --dir alice {any_amount}"));
    let [payee_id, hash] = ["payee_id", "payment_hash"].map(|name| fields[name].as_str().unwrap());
    triangle.assert_refused(
        &format!("pay --dir alice --peer-id {payee_id} --payment-hash {hash} --amount-msat 1000"),
        "incorrect_or_unknown_payment_details",
    );

    let rebalance = triangle.format_rebalance();
    triangle.assert_refused(
        &format!("{rebalance} 9000 --amount-msat 1000"),
        "--route must name",
    );
    triangle.assert_refused(
        &format!("{rebalance} 3000 --amount-msat 9000000 --route {hop}"),
        "the fees would total",
    );
    triangle.assert_refused(
        &format!("{rebalance} 9000000 --amount-msat 9000000 --route {hop}/2000000/0/40"),
        "rule daily_limit",
    );
    assert_eq!(
        triangle.wait_for_balances_msat(),
        [bob_msat - 7_001_700, carol_msat]
    );

    // Bob's channel cannot carry the whole amount.
    let [available_msat, _] = triangle.wait_for_balances_msat();
    triangle.assert_refused(
        &format!("{rebalance} 9000000 --amount-msat 400000000 --route {hop}"),
        " of 400000000 msat, for ",
    );
    let [bob_msat, carol_msat] = triangle.wait_for_balances_msat();
    assert!(bob_msat < available_msat);
    wait_until("the fees in the history", || {
        let history = triangle.read_json("history --dir alice --json");
        let entries = history.as_array().unwrap().iter();
        let fee_msat: i64 = (entries.filter(|entry| entry["kind"] == "payment"))
            .map(|entry| entry["fee_msat"].as_i64().unwrap())
            .sum();
        bob_msat + carol_msat + fee_msat.unsigned_abs() == 1_000_000_000 - 457_000_000
    });

    // A description has no line break or terminal escape, and cannot end its quotes.
    let build_create_command = |description: &str| {
        let mut command =
            triangle.build_command("invoice create --dir carol --amount-msat 1000 --description");
        command.arg(description);
        command
    };
    for (description, expected_text) in [
        ("a\nb", "U+000A"),
        ("\x1b[2K", "U+001B"),
        ("\u{202e}", "U+202E"),
    ] {
        assert_failure(&mut build_create_command(description), expected_text);
    }
    let invoice = run_successfully(&mut build_create_command("tea\"\u{a0} amount 1"));
    let propose = "approval propose --dir alice/operator --output text.proposal payment --invoice";
    let output = run_successfully(triangle.build_command(propose).arg(invoice));
    assert!(output.contains(r#""tea\"\u{a0} amount 1""#), "{output}");

    // A hostile proposer shows that invoice, and names another hash or amount for the voters.
    let path = triangle.root.path().join("text.proposal");
    let original = ProposalFile::parse(&std::fs::read(&path).unwrap(), "text.proposal").unwrap();
    for (hash_mask, extra_msat, expected_text) in [
        (1, 0, "payment_hash is not that of the invoice"),
        (
            0,
            1,
            "amount_msat is 1001, but the invoice is for 1000 msat",
        ),
    ] {
        let mut file = original.clone();
        if let AdminOperation::PayInvoice { payment, .. } =
            &mut file.approval.proposal.admin_operation
        {
            payment.payment_hash[0] ^= hash_mask;
            payment.amount_msat += extra_msat;
        }
        file.save(&path).unwrap();
        triangle.assert_refused(
            "approval approve --dir alice/device1 --yes text.proposal",
            expected_text,
        );
    }
}

#[test]
fn three_nodes_pay_and_rebalance_while_a_device_of_each_cluster_is_down() {
    let triangle = Triangle::run_tutorial(true);
    let (rebalance, hop) = (triangle.format_rebalance(), triangle.find_hop());

    // Device 0 has missed every credit, and must now sign.
    let _device = triangle.start_process("voter --dir alice/device0");
    triangle.wait_for_status("alice", "4 of 4 voters");
    triangle.kill_process("alice", "device1");
    let receipt = triangle.read_json(&format!(
        "{rebalance} 9000 --amount-msat 15000000 --route {hop}"
    ));
    assert_eq!(receipt["part_count"], 2);

    // Carol's invoices survive the loss of her node's disk.
    let invoice = triangle.create_invoice("--description cup");
    let expected = triangle.read_json("invoice list --dir carol");
    triangle.kill_process("carol", "node");
    std::fs::remove_dir_all(triangle.root.path().join("carol/node/data")).unwrap();
    let _node = triangle.start_process("node --dir carol/node");
    triangle.wait_for_status("carol", " 3 usable");
    triangle.wait_for_status("carol", "The cluster can forward");
    triangle.wait_for_status("alice", " 2 usable");
    assert_eq!(triangle.read_json("invoice list --dir carol"), expected);
    triangle.run_command(&format!("pay --dir alice {invoice} --amount-msat 2000000"));
    assert_eq!(triangle.get_status(&invoice), "paid");
    // The difference is within the fee limit, but was no fee.
    triangle.assert_refused(
        &format!("pay --dir alice {invoice} --amount-msat 1999999"),
        "the payee is known to have got 2000000 msat",
    );
}
