//! Recovery with three devices. The account of the destination uses only the test's own amounts
//! and the ledger's record of fees.

mod light_devices;

use std::path::PathBuf;

use bitcoin::{Network, ScriptBuf, Transaction};
use lnquorum_protocol::{
    AdminOperation, Cluster, Context, Missing, Progress, Reply, Request, Response, Slot, Voter,
};
use lnquorum_setup::{CoordinatorDirectory, ProposalFile, VoterDirectory};
use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, CommitmentChoice, HtlcChange, Resolution,
};
use lnquorum_voter::{Interceptor, run_voter};
use tokio::sync::oneshot;

use super::*;
use crate::node::fixture::wait_for_all_voters;
use crate::onchain::scenario::*;

const SWEEP: Process = Process::Other("sweep");
const FORWARDS_PER_PHASE: u64 = 4;

/// A scenario with our balances, which include the offered HTLCs.
struct RecoveryTest {
    scenario: Scenario,
    directory: PathBuf,
    devices: [u8; 3],
    first_balance_sat: u64,
    second_balance_sat: u64,
    next_payment_id: u64,
}

impl RecoveryTest {
    /// Runs forwards while voters are paused in turn, and then while the last two of `devices` are
    /// down, so that only the first has the latest states.
    async fn start(devices: [u8; 3]) -> Self {
        Self::start_with(devices, |_| {}).await
    }

    async fn start_with(devices: [u8; 3], configure: fn(&mut ClusterOptions)) -> Self {
        let scenario = Scenario::start(configure).await;
        let mut test = Self {
            directory: scenario.cluster.directory().into(),
            scenario,
            devices,
            first_balance_sat: FIRST_BALANCE_SAT,
            second_balance_sat: SECOND_BALANCE_SAT,
            next_payment_id: 100,
        };
        test.scenario
            .cluster
            .pause(Process::Voter(devices[0]))
            .unwrap();
        test.send_forwards().await;
        test.scenario
            .cluster
            .resume(Process::Voter(devices[0]))
            .unwrap();
        // While the resumed voter counts as silent, the node has no quorum without the next two.
        wait_for_all_voters(&test.scenario.control, &test.scenario.ledger).await;
        for device in &devices[1..] {
            test.scenario.cluster.kill(Process::Voter(*device));
        }
        test.send_forwards().await;
        test
    }

    async fn send_forwards(&mut self) {
        for _ in 0..FORWARDS_PER_PHASE {
            self.next_payment_id += 1;
            let id = self.next_payment_id;
            let forward = TestForward {
                payment_id: id,
                is_incoming: id.is_multiple_of(2),
                outgoing_sat: 5_000 + id,
                expiry_offset: 300,
            };
            let (source_sat, target_sat) = match forward.is_incoming {
                true => (&mut self.first_balance_sat, &mut self.second_balance_sat),
                false => (&mut self.second_balance_sat, &mut self.first_balance_sat),
            };
            *source_sat += forward.get_incoming_sat();
            *target_sat -= forward.outgoing_sat;
            self.scenario
                .send_forward(forward, Resolution::Fulfill)
                .await;
        }
        let scenario = &mut self.scenario;
        let fulfilled_count = std::cell::Cell::new(0);
        scenario
            .wait_for_event("the forwards", |_, event| {
                let is_fulfilled = matches!(
                    event,
                    ChannelEvent::HtlcCommitted {
                        change: HtlcChange::Fulfilled,
                        payment_id: 101..,
                        ..
                    }
                );
                fulfilled_count.set(fulfilled_count.get() + u64::from(is_fulfilled));
                (fulfilled_count.get() == 2 * FORWARDS_PER_PHASE).then_some(())
            })
            .await;
        scenario.wait_for_htlc_count(scenario.first, 4).await;
        scenario.wait_for_htlc_count(scenario.second, 4).await;
    }

    /// Kills every process, deletes all but `devices` and the ledger, and starts `devices` again.
    fn destroy_others(&mut self) {
        let cluster = &mut self.scenario.cluster;
        let voters = (0..cluster.voter_count()).map(Process::Voter);
        for process in [Process::Node, Process::Watchtower]
            .into_iter()
            .chain(voters)
        {
            cluster.kill(process);
            if !matches!(process, Process::Voter(voter) if self.devices.contains(&voter)) {
                std::fs::remove_dir_all(cluster.get_directory(process)).unwrap();
            }
        }
        for name in ["operator", "exchange"] {
            std::fs::remove_dir_all(self.directory.join(name)).unwrap();
        }
        self.devices
            .into_iter()
            .for_each(|device| self.start_device(device));
    }

    fn start_device(&mut self, device: u8) {
        self.scenario.cluster.start(Process::Voter(device)).unwrap();
        self.scenario
            .cluster
            .wait_until_listening(Process::Voter(device))
            .unwrap();
    }

    fn freeze_devices(&self) {
        let ([first, second, third], url) =
            (self.devices, self.scenario.cluster.get_ledger_config().url);
        run_command(
            &self.directory,
            &format!(
                "recover start --dir recovery --manifest device{first}/manifest.bin --devices {first},{second},{third} --ledger-url {url} --output freeze"
            ),
        );
        approve_file(&self.directory, "freeze", &self.devices);
        run_command(
            &self.directory,
            &format!("approval submit --dir device{second} freeze"),
        );
    }

    /// Returns what the last console printed.
    fn approve_plan(&self) -> String {
        let address = build_external_address(Network::Regtest);
        run_command(
            &self.directory,
            &format!("recover plan --dir recovery --destination {address} --yes --output plan"),
        );
        approve_file(&self.directory, "plan", &self.devices)
    }

    /// Starts `recover wait`, or `recover sweep` if `has_plan`, after killing an earlier one.
    fn start_tool(&mut self, has_plan: bool) {
        let mut arguments = vec![
            "recover".into(),
            if has_plan { "sweep" } else { "wait" }.into(),
            "--slot-count=0".into(),
            format!("--dir={}", self.directory.join("recovery").display()),
        ];
        arguments
            .extend(has_plan.then(|| format!("--plan={}", self.directory.join("plan").display())));
        self.scenario.cluster.kill(SWEEP);
        self.scenario.cluster.spawn("sweep", arguments).unwrap();
    }

    /// Mines until the tool has ended, and requires its success.
    async fn wait_for_tool(&mut self) {
        let status = wait_until("the end of the recovery tool", async || {
            self.scenario.mine(1).await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            self.scenario
                .cluster
                .get_child(SWEEP)
                .unwrap()
                .poll_exit()
                .unwrap()
        })
        .await;
        assert!(status.success());
    }

    /// Closes both channels by the plan. One offered HTLC times out, and the peers claim the other
    /// three, whose preimages claim their incoming HTLCs. `interrupt` runs between the phases.
    async fn recover_funds(mut self, interrupt: fn(&mut Self)) {
        self.destroy_others();
        self.freeze_devices();
        assert!(
            self.approve_plan()
                .contains("holds all 2 commitments unrevoked")
        );
        self.start_tool(true);
        let (first, second) = (self.scenario.first, self.scenario.second);
        self.scenario.wait_for_spend(first.funding_outpoint).await;
        interrupt(&mut self);
        let first_closing = self.scenario.confirm_closing(first).await;
        let second_closing = self.scenario.confirm_closing(second).await;
        find_output(
            &first_closing,
            self.first_balance_sat - OFFERED_PAID.outgoing_sat - OFFERED_UNPAID.outgoing_sat,
        );

        self.scenario
            .mine_to_offset(OFFERED_UNPAID.expiry_offset)
            .await;
        self.scenario
            .wait_for_claim(&first_closing, OFFERED_UNPAID.outgoing_sat)
            .await;
        self.scenario.mine(1).await;
        assert_eq!(self.scenario.claim_as_peer(first).await, 1);
        assert_eq!(self.scenario.claim_as_peer(second).await, 2);
        self.scenario.mine(1).await;
        interrupt(&mut self);
        for (closing, forward) in [
            (&first_closing, INCOMING_PAID),
            (&first_closing, INCOMING_UNPAID),
            (&second_closing, OFFERED_PAID),
        ] {
            self.scenario
                .wait_for_claim(closing, forward.get_incoming_sat())
                .await;
        }
        self.scenario.mine(145).await;
        interrupt(&mut self);
        self.wait_for_tool().await;

        let paid = [INCOMING_PAID, INCOMING_UNPAID, OFFERED_PAID];
        let earned_sat: u64 = paid
            .iter()
            .map(|forward| forward.get_incoming_sat() - forward.outgoing_sat)
            .sum();
        self.check_destination(
            self.first_balance_sat + self.second_balance_sat + earned_sat,
            &second_closing,
        )
        .await;
        let report = run_audit(&self.directory);
        assert_eq!(
            (report.full_signature_count, report.read_voters.len()),
            (2, 3)
        );
    }

    /// Requires an empty wallet, and at the destination the deposits and `channel_balance_sat`, less
    /// the second channel's capacity, commitment fee and anchors, and the fees of our transactions.
    async fn check_destination(&self, channel_balance_sat: u64, second_closing: &Transaction) {
        let Scenario {
            ledger,
            wallet_script,
            base_height,
            ..
        } = &self.scenario;
        let destination = build_external_address(Network::Regtest).script_pubkey();
        let is_ours = |script: &ScriptBuf| {
            [wallet_script, &destination].contains(&script)
                || self.scenario.reserve_scripts.contains(script)
        };
        let (rpc, mut fee_sat, mut fee_output_payout_sat) = (ledger.get_rpc(), 0, 0);
        for height in base_height - 5..=self.scenario.mine(0).await {
            let block = rpc
                .get_block(rpc.get_block_hash(height).await.unwrap())
                .await
                .unwrap();
            for transaction in block.txdata.iter().filter(|transaction| {
                transaction
                    .output
                    .iter()
                    .any(|output| is_ours(&output.script_pubkey))
            }) {
                let read_report = async |txid| ledger.get_transaction(txid).await.unwrap().unwrap();
                let paid_sat = read_report(transaction.compute_txid()).await.fee.to_sat();
                let spent = transaction.input[0].previous_output;
                let parent = read_report(spent.txid).await.transaction;
                fee_sat += paid_sat;
                // A payout spends only one account, so this one has no HTLC's value.
                if transaction.output[0].script_pubkey == destination
                    && parent.output[spent.vout as usize].script_pubkey
                        == self.scenario.reserve_scripts[1]
                {
                    fee_output_payout_sat += paid_sat;
                }
            }
        }
        // Less than the smallest HTLC, so the fees cannot hide a lost one.
        assert!(
            fee_sat - fee_output_payout_sat < INCOMING_PAID.outgoing_sat,
            "fees of {fee_sat} sat"
        );
        let commitment_cost_sat = FUNDING_SAT - sum_claimable_sat(second_closing);
        let expected_sat = DEPOSITS_SAT.iter().sum::<u64>() + self.scenario.reserve_deposit_sat
            - FUNDING_SAT
            + channel_balance_sat
            - commitment_cost_sat
            - fee_sat;
        assert_eq!(
            ledger.get_balance(&destination).await.unwrap().to_sat(),
            expected_sat
        );
        assert_eq!(ledger.get_balance(wallet_script).await.unwrap().to_sat(), 0);
    }

    /// The first peer broadcasts a revoked commitment. Only one device has the newest one's secret.
    async fn punish_first_peer(&mut self, choice: CommitmentChoice) -> u64 {
        let scenario = &self.scenario;
        scenario
            .send_action(scenario.first, ChannelAction::Broadcast(choice))
            .await;
        let breach = scenario.confirm_closing(scenario.first).await;
        for value_sat in list_claimable_values_sat(&breach) {
            scenario.wait_for_claim(&breach, value_sat).await;
        }
        scenario.mine(3).await;
        sum_claimable_sat(&breach)
    }

    async fn close_as_second_peer(&self) -> Transaction {
        let scenario = &self.scenario;
        scenario
            .send_action(
                scenario.second,
                ChannelAction::Broadcast(CommitmentChoice::Latest),
            )
            .await;
        scenario.confirm_closing(scenario.second).await
    }

    /// Waits for the timeouts on the second channel's `closing`. Near the incoming expiries they would pay their caps.
    async fn time_out_forwards(&self, closing: &Transaction) {
        (self.scenario.mine_to_offset(INCOMING_UNPAID.expiry_offset)).await;
        for forward in [INCOMING_PAID, INCOMING_UNPAID] {
            (self.scenario.wait_for_claim(closing, forward.outgoing_sat)).await;
        }
    }
}

impl Drop for RecoveryTest {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.scenario.cluster.get_log_path(SWEEP));
            eprintln!("--- recover ---\n{}", log.unwrap_or_default());
        }
    }
}

macro_rules! define_recovery_tests {
    ($($name:ident: $devices:expr,)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            RecoveryTest::start($devices).await.recover_funds(|_| {}).await;
        }
    )*};
}

// The first device of each set is the one that did not lag.
define_recovery_tests! {
    devices_0_1_2_recover_all_funds: [0, 1, 2],
    devices_0_1_3_recover_all_funds: [1, 0, 3],
    devices_0_1_4_recover_all_funds: [4, 0, 1],
    devices_0_2_3_recover_all_funds: [2, 0, 3],
    devices_0_2_4_recover_all_funds: [0, 2, 4],
    devices_0_3_4_recover_all_funds: [3, 0, 4],
    devices_1_2_3_recover_all_funds: [3, 1, 2],
    devices_1_2_4_recover_all_funds: [2, 1, 4],
    devices_1_3_4_recover_all_funds: [1, 3, 4],
    devices_2_3_4_recover_all_funds: [4, 2, 3],
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_resumes_after_the_tool_and_the_devices_are_killed() {
    let interrupt = |test: &mut RecoveryTest| {
        test.scenario.cluster.kill(SWEEP);
        for device in test.devices {
            test.scenario.cluster.kill(Process::Voter(device));
            test.start_device(device);
        }
        test.start_tool(true);
    };
    RecoveryTest::start([1, 2, 4])
        .await
        .recover_funds(interrupt)
        .await;
}

/// A device that lags, and refuses every state of one slot.
struct StateRefusal(Slot);

impl Interceptor for StateRefusal {
    fn start_request(&self, voter: &Voter, request: Request, context: &mut Context) -> Progress {
        let refusal = match &request {
            Request::Adopt(certified) if certified.state.slot == self.0 => Missing::State(self.0),
            // A report would end the lag, and the recovery would then send no state.
            Request::DeliverReport(_) => Missing::Reports,
            _ => return voter.start_request(request, context),
        };
        Reply::from(Response::Refused(refusal.into())).into()
    }
}

/// Runs `recover plan`, and returns the slots of the plan and the command's standard error.
fn list_planned_slots(directory: &Path, file_name: &str) -> (Vec<Slot>, String) {
    let address = build_external_address(Network::Regtest);
    let arguments =
        format!("recover plan --dir recovery --destination {address} --yes --output {file_name}");
    let output = build_command(directory, &arguments).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{stderr}");
    let coordinator = CoordinatorDirectory::load(&directory.join("recovery")).unwrap();
    let cluster = Cluster::new(coordinator.manifest).unwrap();
    let file = ProposalFile::load(&directory.join(file_name), &cluster).unwrap();
    let AdminOperation::Recover(plan) = file.admin_operation() else {
        panic!("{file_name} is not a recovery plan");
    };
    let mut slots = Vec::from_iter(plan.commitments.iter().map(|commitment| commitment.slot));
    slots.sort_unstable();
    (slots, stderr)
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_omits_only_the_channel_whose_state_a_device_refuses() {
    let mut test = RecoveryTest::start([0, 1, 2]).await;
    let channels = test.scenario.control.list_channels().await.unwrap();
    let mut slots = Vec::from_iter(channels.iter().map(|channel| channel.slot));
    slots.sort_unstable();
    let [refused_slot, other_slot] = slots[..] else {
        panic!("expected two channels, got slots {slots:?}");
    };
    test.destroy_others();
    let (cluster, device) = (&mut test.scenario.cluster, Process::Voter(1));
    cluster.kill(device);
    let directory = VoterDirectory::load(&cluster.get_directory(device)).unwrap();
    let (shutdown, shutdown_receiver) = oneshot::channel::<()>();
    let voter_thread = std::thread::spawn(move || {
        let shutdown = async { drop(shutdown_receiver.await) };
        let voter = run_voter(directory, StateRefusal(refused_slot), shutdown);
        tokio::runtime::Runtime::new().unwrap().block_on(voter)
    });
    let address = cluster.get_voter_address(1);
    wait_until("the device's port", async || {
        tokio::net::TcpStream::connect(address).await.ok()
    })
    .await;
    test.freeze_devices();
    let (planned_slots, stderr) = list_planned_slots(&test.directory, "partial");
    assert_eq!(planned_slots, [other_slot], "{stderr}");
    assert!(stderr.contains("refuses its latest state"), "{stderr}");

    drop(shutdown);
    voter_thread.join().unwrap().unwrap();
    test.start_device(1);
    assert_eq!(list_planned_slots(&test.directory, "complete").0, slots);
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_close_and_a_breach_is_punished_without_a_force_close() {
    let mut test = RecoveryTest::start([3, 0, 1]).await;
    test.destroy_others();
    test.freeze_devices();
    let address = build_external_address(Network::Regtest);
    let arguments = format!("recover plan --dir recovery --destination {address} --output plan");
    let declined = run_with_input(&test.directory, &arguments, "no\n");
    let offer = String::from_utf8(declined.stdout).unwrap();
    assert!(
        offer.contains("ask each peer to force close")
            && offer.contains(&test.scenario.first.funding_outpoint.to_string())
    );
    assert!(!declined.status.success() && !test.directory.join("plan").exists());

    test.start_tool(false);
    let penalty_sat = test
        .punish_first_peer(CommitmentChoice::NewestRevoked)
        .await;
    let closing = test.close_as_second_peer().await;
    test.time_out_forwards(&closing).await;
    test.wait_for_tool().await;
    assert!(test.approve_plan().contains("holds all 0 commitments"));
    test.start_tool(true);
    test.wait_for_tool().await;
    test.check_destination(penalty_sat + test.second_balance_sat, &closing)
        .await;
    assert_eq!(run_audit(&test.directory).signature_share_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn closes_of_peers_after_the_plan_are_resolved_too() {
    let mut test = RecoveryTest::start([2, 3, 4]).await;
    test.destroy_others();
    test.freeze_devices();
    test.approve_plan();
    let closing = test.close_as_second_peer().await;
    test.scenario
        .send_action(
            test.scenario.first,
            ChannelAction::Broadcast(CommitmentChoice::RandomRevoked),
        )
        .await;
    let breach = test.scenario.confirm_closing(test.scenario.first).await;
    test.start_tool(true);
    test.time_out_forwards(&closing).await;
    test.wait_for_tool().await;
    test.check_destination(
        sum_claimable_sat(&breach) + test.second_balance_sat,
        &closing,
    )
    .await;
}

/// All three devices have old disks, and another voter has survived.
#[tokio::test(flavor = "multi_thread")]
async fn a_plan_takes_later_states_from_other_voters_and_consoles_refuse_the_stale_one() {
    let mut test = RecoveryTest::start([0, 1, 2]).await;
    test.scenario.cluster.snapshot(Process::Voter(0)).unwrap();
    test.send_forwards().await;
    test.scenario.cluster.kill(Process::Node);
    test.scenario.cluster.rollback(Process::Voter(0)).unwrap();
    test.devices
        .into_iter()
        .for_each(|device| test.start_device(device));
    test.freeze_devices();
    let propose = format!(
        "recover plan --dir recovery --destination {} --yes --output",
        build_external_address(Network::Regtest)
    );
    run_command(&test.directory, &format!("{propose} stale"));
    let output = run_command(&test.directory, &format!("{propose} plan --source device1"));
    // The third is the allowance table, if the forwards needed a new allowance.
    let has_count = |count| output.contains(&format!("device3 had {count} later states"));
    assert!(has_count(2) || has_count(3), "{output}");

    assert_command_fails(
        &test.directory,
        "approval approve --dir device1 --yes stale",
        "has revoked commitment",
    );
    assert_command_fails(
        &test.directory,
        "approval approve --dir device3 --yes plan",
        "does not name device3",
    );
    approve_file(&test.directory, "plan", &[0, 1]);
    assert_command_fails(
        &test.directory,
        "recover sweep --slot-count 0 --dir recovery --plan plan",
        "2 of 3 approvals",
    );
    approve_file(&test.directory, "plan", &[2]);
    test.start_tool(true);
    let closing = test.scenario.confirm_closing(test.scenario.first).await;
    find_output(
        &closing,
        test.first_balance_sat - OFFERED_PAID.outgoing_sat - OFFERED_UNPAID.outgoing_sat,
    );
    assert!(run_audit(&test.directory).full_signature_count > 0);
}
