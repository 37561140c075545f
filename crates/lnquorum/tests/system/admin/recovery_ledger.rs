//! Recovery with old channels, misfunded channels and a ledger that is slow or incomplete.

use std::time::Duration;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::ledger::{Behavior, TransactionIndex};
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice};

use super::*;
use crate::node::fixture::{Fixture, PUSH_SAT, TIMEOUT, wait_until};
use crate::onchain::misfunding::{get_genesis_outpoint, open_misfunded_channel};

const SWEEP: Process = Process::Other("sweep");
const OLD_CLOSE_DEPTH: u32 = 12_000;

/// Two channels, each with `PUSH_SAT` of ours.
struct LedgerRecovery {
    fixture: Fixture,
    funding_outpoints: [OutPoint; 2],
    max_fee_sat: u64,
}

impl LedgerRecovery {
    async fn start() -> Self {
        // Only commitments with their own fee confirm while both accounts are empty.
        let remove_reserve = |options: &mut ClusterOptions| {
            options.funds_fee_reserve = false;
            options.set_format(lnquorum_channel::CommitmentFormat::Anchors);
        };
        let fixture = Fixture::start_with(remove_reserve, |_| {}).await;
        let funding_outpoints =
            (fixture.wait_until_both_idle(0).await).map(|summary| summary.funding_outpoint);
        Self {
            fixture,
            funding_outpoints,
            max_fee_sat: 2_000,
        }
    }

    /// The node stops. Then the peer closes `channel_id`, and `depth` blocks follow.
    async fn close_unobserved(&mut self, channel_id: ChannelId, depth: u32) {
        let fixture = &mut self.fixture;
        fixture.cluster.kill(Process::Node);
        let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
        fixture.send_action(channel_id, action).await;
        wait_until("the peer's commitment", async || {
            (fixture.ledger.get_mempool_size().await.unwrap() > 0).then_some(())
        })
        .await;
        for _ in 0..depth / 1000 {
            fixture.ledger.mine(1000).await.unwrap();
        }
    }

    /// Freezes three devices, and starts the sweep of a plan, all on a ledger with `behavior`.
    async fn start_recovery(&mut self, behavior: &Behavior) {
        let cluster = &mut self.fixture.cluster;
        let lost_voters = (3..cluster.voter_count()).map(Process::Voter);
        for process in lost_voters.chain([Process::Node]) {
            cluster.kill(process);
        }
        self.fixture.ledger.set_behavior(behavior).await.unwrap();
        let (directory, url) = (cluster.directory(), cluster.get_ledger_config().url);
        run_command(
            directory,
            &format!(
                "recover start --dir recovery --manifest device0/manifest.bin --devices 0,1,2 --ledger-url {url} --output freeze"
            ),
        );
        approve_file(directory, "freeze", &[0, 1, 2]);
        run_command(directory, "approval submit --dir device1 freeze");
        let address = build_external_address(Network::Regtest);
        let arguments =
            format!("recover plan --dir recovery --destination {address} --yes --output plan");
        let mut command = tokio::process::Command::from(build_command(directory, &arguments));
        let output = tokio::time::timeout(TIMEOUT, command.kill_on_drop(true).output()).await;
        let output = output.expect("timed out waiting for the plan").unwrap();
        assert!(output.status.success(), "{output:?}");
        approve_file(directory, "plan", &[0, 1, 2]);
        self.start_sweep();
    }

    fn start_sweep(&mut self) {
        let cluster = &mut self.fixture.cluster;
        let directory = cluster.directory().display();
        let arguments = format!(
            "recover sweep --slot-count=0 --dir={directory}/recovery --plan={directory}/plan"
        );
        cluster.kill(SWEEP);
        cluster.spawn("sweep", arguments.split(' ')).unwrap();
    }

    /// Starts the sweep again on a ledger with `behavior`, and requires that it completes.
    async fn repeat_sweep(&mut self, behavior: &Behavior) {
        self.fixture.ledger.set_behavior(behavior).await.unwrap();
        self.start_sweep();
        self.check_destination().await;
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.fixture.cluster.get_log_path(SWEEP)).unwrap_or_default()
    }

    /// Mines until `check` returns a value.
    async fn mine_until<T>(
        &mut self,
        description: &str,
        mut check: impl FnMut(&mut Self) -> Option<T>,
    ) -> T {
        wait_until(description, async || {
            self.fixture.ledger.mine(4).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
            check(self)
        })
        .await
    }

    /// Mines until the sweep has ended, and tells whether it succeeded.
    async fn wait_for_exit(&mut self) -> bool {
        let poll_exit = |test: &mut Self| {
            test.fixture
                .cluster
                .get_child(SWEEP)
                .unwrap()
                .poll_exit()
                .unwrap()
        };
        self.mine_until("the end of the sweep", poll_exit)
            .await
            .success()
    }

    /// Requires both of our balances at the destination, less the fees on their way there.
    async fn check_destination(&mut self) {
        assert!(self.wait_for_exit().await);
        let ledger = &self.fixture.ledger;
        let get_spend = async |outpoint| ledger.get_spends(&[outpoint]).await.unwrap().remove(0);
        let mut fees_sat = std::collections::BTreeMap::new();
        for funding_outpoint in self.funding_outpoints {
            let closing = get_spend(funding_outpoint).await.unwrap().transaction;
            let mut outpoint = crate::onchain::scenario::find_output(&closing, PUSH_SAT);
            while let Some(report) = get_spend(outpoint).await {
                fees_sat.insert(report.txid, report.fee.to_sat());
                outpoint = OutPoint::new(report.txid, 0);
            }
        }
        let fee_sat: u64 = fees_sat.values().sum();
        assert!(fee_sat < self.max_fee_sat, "fees of {fee_sat} sat");
        let destination = build_external_address(Network::Regtest).script_pubkey();
        let balance = ledger.get_balance(&destination).await.unwrap();
        assert_eq!(balance.to_sat(), 2 * PUSH_SAT - fee_sat);
    }
}

impl Drop for LedgerRecovery {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- recover ---\n{}", self.read_log());
        }
    }
}

/// The search for the old close would take 660 s.
#[tokio::test(flavor = "multi_thread")]
async fn recovery_completes_despite_a_long_rescan() {
    let mut test = LedgerRecovery::start().await;
    test.close_unobserved(test.fixture.outgoing, OLD_CLOSE_DEPTH)
        .await;
    test.start_recovery(&Behavior::default().with_delay("getblock", 55))
        .await;
    let open_outpoint = test.funding_outpoints[0];
    wait_until(
        "a close and a progress report during the search",
        async || {
            test.fixture
                .ledger
                .get_spends(&[open_outpoint])
                .await
                .unwrap()
                .remove(0)?;
            let log = test.read_log();
            (log.contains("1 being searched") && log.contains("ledger: 1 funding outputs to find"))
                .then_some(())
        },
    )
    .await;
    test.repeat_sweep(&Behavior::default()).await;

    // A later run needs neither an old block nor the UTXO set.
    let behavior = Behavior {
        prune_height: Some(test.fixture.ledger.mine(0).await.unwrap() - 1000),
        ..Behavior::default().with_error("scantxoutset", -8, "Scan already in progress")
    };
    test.repeat_sweep(&behavior).await;
}

/// Peers name the genesis coinbase, and an unspent and a spent output of others.
#[tokio::test(flavor = "multi_thread")]
async fn misfunded_channels_block_no_recovery() {
    let mut test = LedgerRecovery::start().await;
    let ledger = &test.fixture.ledger;
    let output = TxOut {
        value: Amount::from_sat(1_000_000),
        script_pubkey: ScriptBuf::new().to_p2wsh(),
    };
    let unspent_outpoint = ledger.fund(&[output]).await.unwrap()[0];
    ledger.mine(1).await.unwrap();
    let funding = ledger.get_transaction(unspent_outpoint.txid).await.unwrap();
    let spent_outpoint = funding.unwrap().transaction.input[0].previous_output;
    let outpoints = [get_genesis_outpoint(), unspent_outpoint, spent_outpoint];
    for (seed, outpoint) in (2..).zip(outpoints) {
        open_misfunded_channel(&test.fixture.cluster, seed, outpoint).await;
    }
    test.start_recovery(&Behavior::default()).await;
    test.check_destination().await;
    assert!(test.read_log().contains("3 channels were never funded"));
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_completes_without_a_transaction_index() {
    let mut test = LedgerRecovery::start().await;
    test.close_unobserved(test.fixture.outgoing, 1000).await;
    let behavior = Behavior {
        transaction_index: TransactionIndex::Disabled,
        ..Behavior::default()
    };
    test.start_recovery(&behavior).await;
    test.check_destination().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_refuses_a_pruned_ledger_after_it_has_resolved_the_other_channels() {
    let mut test = LedgerRecovery::start().await;
    test.close_unobserved(test.fixture.outgoing, 1000).await;
    let behavior = Behavior {
        prune_height: Some(test.fixture.ledger.mine(0).await.unwrap() - 300),
        transaction_index: TransactionIndex::Disabled,
        ..Behavior::default()
    };
    test.start_recovery(&behavior).await;
    assert!(!test.wait_for_exit().await);
    let log = test.read_log();
    assert!(
        log.contains("1 resolved, 0 unfunded, 1 being searched")
            && log.contains("use a bitcoind without pruning")
    );
    test.repeat_sweep(&Behavior::default()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_completes_with_a_disabled_fee_estimator() {
    let mut test = LedgerRecovery::start().await;
    // Without an estimate, transactions pay 20 sat/vB.
    test.max_fee_sat = 20_000;
    let behavior =
        Behavior::default().with_error("estimatesmartfee", -32603, "Fee estimation disabled");
    test.start_recovery(&behavior).await;
    test.check_destination().await;
}
