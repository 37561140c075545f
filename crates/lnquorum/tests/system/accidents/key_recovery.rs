//! Recovery after every disk was lost, with the key backups of three devices and of the node.

use bitcoin::{Amount, Network, OutPoint, TxOut};
use lnquorum_channel::CommitmentFormat;
use lnquorum_crypto::KeyKind;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    AdminOperation, CloseAuthority, CloseCertificate, Cluster, RecoveryPlan, Request, Response,
};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice};

use super::lost_state::restore_from_backup;
use crate::admin::{approve_file, build_external_address, run_command};
use crate::node::fixture::{Fixture, PUSH_SAT, wait_until};

const DEVICES: [u8; 3] = [1, 2, 4];
const TOOL: Process = Process::Other("recover");

/// More than four sweeps and two payouts cost, and far less than a channel's balance.
const MAX_FEE_SAT: u64 = 20_000;

struct KeyRecovery {
    fixture: Fixture,
    funding_outpoints: [OutPoint; 2],
    /// The wallet, the fee reserve and our balances in both channels.
    total_sat: u64,
}

impl KeyRecovery {
    /// With `has_old_node`, a node gives the restored devices the states from before a forward.
    async fn start(witness_count: u8, has_old_node: bool) -> Self {
        let configure = |options: &mut lnquorum_testkit::cluster::ClusterOptions| {
            // More than the search's first batch.
            options.limits.max_slot_count = 17_000;
            options.witness_count = Some(witness_count);
        };
        let mut fixture = Fixture::start_with(configure, |_| {}).await;
        let summaries = fixture.wait_until_both_idle(0).await;
        let watchtower = fixture.connect_watchtower().await;
        let old_records = wait_until("the reservation of slot 0", async || {
            let records = watchtower.list_records().await.unwrap();
            (records[0].slot == 0 && records[0].certified.is_some()).then_some(records)
        })
        .await;
        watchtower.shut_down().await;
        fixture.check_forwarding().await;
        let manifest = fixture
            .cluster
            .load_coordinator(Name::Node)
            .unwrap()
            .manifest;
        let (cluster, mut total_sat) = (Cluster::new(manifest).unwrap(), 2 * PUSH_SAT);
        for account in Account::ALL {
            let balance = fixture
                .ledger
                .get_balance(cluster.get_script(account))
                .await;
            total_sat += balance.unwrap().to_sat();
        }
        // An output of each format, as the commitment of a channel in slot 0 would have it.
        let point = old_records[0]
            .certified
            .as_ref()
            .unwrap()
            .state
            .keys
            .get_public_key(KeyKind::Payment);
        let outputs = CommitmentFormat::ALL.map(|format| TxOut {
            value: Amount::from_sat(PUSH_SAT),
            script_pubkey: format.resolve_to_remote(point).unwrap().script_pubkey,
        });
        total_sat += PUSH_SAT * outputs.len() as u64;
        fixture.ledger.fund(&outputs).await.unwrap();
        fixture.ledger.mine(1).await.unwrap();
        fixture.cluster.kill(Process::Watchtower);
        fixture.cluster.wipe(Process::Node).unwrap();
        for voter in 0..fixture.cluster.voter_count() {
            restore_from_backup(&mut fixture.cluster, voter);
        }
        for process in DEVICES.map(Process::Voter) {
            fixture.cluster.start(process).unwrap();
            fixture.cluster.wait_until_listening(process).unwrap();
        }
        if has_old_node {
            let node =
                lnquorum_admin::Operator::load(&fixture.cluster.get_directory(Process::Node))
                    .unwrap();
            for device in DEVICES {
                let mut link = node.connect_voter(device).await.unwrap();
                for certified in old_records
                    .iter()
                    .flat_map(|record| record.certified.clone())
                {
                    assert_eq!(
                        link.send_request(Request::Adopt(certified)).await.unwrap(),
                        Response::Recorded
                    );
                }
            }
        }
        let recovery = Self {
            fixture,
            funding_outpoints: summaries.map(|summary| summary.funding_outpoint),
            total_sat,
        };
        let url = recovery.fixture.cluster.get_ledger_config().url;
        recovery.run_command(&format!(
            "recover start --dir rescue --manifest device1/manifest.bin --devices 1,2,4 --ledger-url {url} --output freeze"
        ));
        approve_file(recovery.fixture.cluster.directory(), "freeze", &DEVICES);
        recovery.run_command("approval submit --dir device1 freeze");
        recovery
    }

    fn run_command(&self, arguments: &str) -> String {
        run_command(self.fixture.cluster.directory(), arguments)
    }

    /// Starts `recover STEP`. Each of `paths` is an option with a path in the cluster's directory.
    fn start_tool(&mut self, step: &str, paths: &[(&str, &str)]) {
        let cluster = &mut self.fixture.cluster;
        let mut arguments = vec!["recover".into(), step.to_owned()];
        for (option, path) in paths.iter().chain(&[("dir", "rescue")]) {
            arguments.push(format!(
                "--{option}={}",
                cluster.directory().join(path).display()
            ));
        }
        cluster.kill(TOOL);
        cluster.spawn("recover", arguments).unwrap();
    }

    fn approve_plan(&self) {
        let address = build_external_address(Network::Regtest);
        self.run_command(&format!(
            "recover plan --dir rescue --destination {address} --output plan"
        ));
        let review = approve_file(self.fixture.cluster.directory(), "plan", &DEVICES);
        assert!(review.contains("has lost its state"), "{review}");
    }

    async fn close_as_peer(&self, index: usize) {
        let channel_id = [self.fixture.incoming, self.fixture.outgoing][index];
        let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
        self.fixture.send_action(channel_id, action).await;
        self.confirm_close(index).await;
    }

    async fn confirm_close(&self, index: usize) {
        let ledger = &self.fixture.ledger;
        wait_until("the peer's commitment", async || {
            ledger
                .get_spends(&self.funding_outpoints)
                .await
                .unwrap()
                .remove(index)
        })
        .await;
        ledger.mine(20).await.unwrap();
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.fixture.cluster.get_log_path(TOOL)).unwrap()
    }

    /// Mines until the sweep has ended. Returns the amount that is not at the destination.
    async fn finish_sweep(&mut self) -> u64 {
        let status = wait_until("the end of the sweep", async || {
            self.fixture.ledger.mine(1).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            self.fixture
                .cluster
                .get_child(TOOL)
                .unwrap()
                .poll_exit()
                .unwrap()
        })
        .await;
        assert!(status.success(), "{}", self.read_log());
        let script = build_external_address(Network::Regtest).script_pubkey();
        self.total_sat
            - self
                .fixture
                .ledger
                .get_balance(&script)
                .await
                .unwrap()
                .to_sat()
    }
}

#[tokio::test]
async fn balances_on_the_commitments_of_peers_are_found_from_the_keys_alone() {
    let mut recovery = KeyRecovery::start(2, false).await;
    recovery.close_as_peer(0).await;
    assert!(
        recovery
            .run_command("recover status --dir rescue")
            .contains("lost their state")
    );
    recovery.approve_plan();
    recovery.start_tool("sweep", &[("plan", "plan")]);
    let open_sat = PUSH_SAT - crate::node::fixture::FORWARD_MSAT / 1000;
    let missing_sat = recovery.finish_sweep().await;
    assert!(
        (open_sat..open_sat + MAX_FEE_SAT).contains(&missing_sat),
        "{missing_sat}"
    );
    let log = recovery.read_log();
    assert!(
        !log.contains("Recovery is complete") && log.contains("may still be open"),
        "{log}"
    );

    recovery.close_as_peer(1).await;
    recovery.start_tool("sweep", &[("plan", "plan")]);
    assert!(recovery.finish_sweep().await < MAX_FEE_SAT);
}

/// Without witnesses, the reports of two devices would complete the start of the third.
#[tokio::test]
async fn peers_that_connect_are_asked_to_close() {
    let mut recovery = KeyRecovery::start(0, false).await;
    recovery.start_tool("wait", &[("node-dir", "node")]);
    wait_until("the end of the scan", async || {
        recovery.read_log().find("17000 of 17000")
    })
    .await;
    // So the commitments are found in new blocks.
    recovery.confirm_close(0).await;
    recovery.confirm_close(1).await;
    wait_until("all outputs", async || {
        recovery.read_log().find("4 outputs found")
    })
    .await;
    recovery.approve_plan();
    recovery.start_tool("sweep", &[("plan", "plan")]);
    assert!(recovery.finish_sweep().await < MAX_FEE_SAT);
}

#[tokio::test]
async fn revoked_states_from_an_old_node_are_never_broadcast() {
    let mut recovery = KeyRecovery::start(2, true).await;
    recovery.approve_plan();
    recovery.start_tool("sweep", &[("plan", "plan")]);
    wait_until("the end of the scan", async || {
        recovery.read_log().find("17000 of 17000")
    })
    .await;
    assert!(recovery.read_log().contains("2 open"));
    let spends = recovery
        .fixture
        .ledger
        .get_spends(&recovery.funding_outpoints)
        .await;
    assert!(spends.unwrap().iter().all(Option::is_none));

    recovery.start_tool("sweep", &[("plan", "plan"), ("node-dir", "node")]);
    assert!(recovery.finish_sweep().await < MAX_FEE_SAT);
}

#[tokio::test]
async fn lost_device_refuses_a_planned_commitment() {
    let recovery = KeyRecovery::start(2, true).await;
    let root = recovery.fixture.cluster.directory();
    let connect = async |name: &str| {
        let operator = lnquorum_admin::Operator::load(&root.join(name)).unwrap();
        operator.connect_voter(DEVICES[0]).await.unwrap()
    };
    let mut link = connect("rescue").await;
    let Ok(Response::Record(record)) = link.send_request(Request::GetRecord(1)).await else {
        panic!("the device must answer its recovery");
    };
    let commitment = record
        .certified
        .unwrap()
        .state
        .get_local_commitment(0)
        .unwrap();
    let plan = RecoveryPlan {
        devices: DEVICES.into_iter().collect(),
        destination: build_external_address(Network::Regtest).script_pubkey(),
        commitments: vec![commitment.compute_id()],
    };
    // This skips the consoles' review, which refuses the plan too.
    let file =
        lnquorum_setup::approve_locally(root, AdminOperation::Recover(plan), Vec::new()).unwrap();
    file.save(&root.join("plan")).unwrap();
    let mut approval =
        crate::command::build_command(root, "approval approve --dir device1 --yes plan");
    crate::command::assert_failure(&mut approval, "has revoked commitment 0 or does not hold");
    link.send_request(Request::SubmitApproval(file.approval.into()))
        .await
        .unwrap();
    let certificate = CloseCertificate {
        commitment,
        authority: CloseAuthority::Recovery,
    };
    let error = link
        .send_request(Request::SignClose(certificate.into()))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("needs reports"), "{error}");

    let mut link = connect("node").await;
    for request in [
        Request::GetRecord(1),
        Request::GetPaymentPoints {
            first_slot: 0,
            count: 1,
        },
    ] {
        link.send_request(request).await.unwrap_err();
    }
}
