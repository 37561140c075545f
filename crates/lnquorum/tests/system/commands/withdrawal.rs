//! Withdrawals from more outputs than one transaction takes.

use std::sync::Arc;

use bitcoin::{Address, Amount, FeeRate, ScriptBuf, Transaction, TxOut, Txid};
use lnquorum_client::Client;
use lnquorum_node::control::{AccountKind, EntryKind};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Cluster, Limits, Request, Response, SignedWithdrawal, Withdrawal};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;

use super::{Outcome, PENDING_STATUS, run_command};
use crate::admin::{amend_settings, approve_admin_operation};
use crate::node::accounting::read_history;
use crate::node::fixture::{Fixture, wait_until};

const DESTINATION: &str = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
const OUTPUT_SAT: u64 = 5_000;

struct Wallet {
    fixture: Fixture,
    cluster: Cluster,
}

impl Wallet {
    async fn start() -> Self {
        let fixture =
            Fixture::start_with(|options| options.funds_fee_reserve = false, |_| {}).await;
        let directory = CoordinatorDirectory::load(fixture.cluster.directory()).unwrap();
        let cluster = Cluster::new(directory.manifest).unwrap();
        Self { fixture, cluster }
    }

    async fn reject_broadcasts(&self, code: i64) {
        let behavior = Behavior::default()
            .with_error("submitpackage", code, "injected")
            .with_error("sendrawtransaction", code, "injected");
        self.fixture.ledger.set_behavior(&behavior).await.unwrap();
    }

    async fn deposit_outputs(&self, account: Account, output_count: usize, value_sat: u64) {
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: self.cluster.get_script(account).clone(),
        };
        let ledger = &self.fixture.ledger;
        ledger.fund(&vec![output; output_count]).await.unwrap();
        ledger.mine_mempool().await.unwrap();
    }

    fn approve_withdrawal(&self, file: &str, arguments: &str) {
        let admin_operation = format!("withdrawal --address {DESTINATION} {arguments}");
        approve_admin_operation(self.fixture.cluster.directory(), file, &admin_operation);
    }

    async fn run_withdrawal(&self, file: &str) -> Outcome {
        let arguments = format!("wallet withdraw --dir node --approval {file}");
        run_command(self.fixture.cluster.directory(), &arguments).await
    }

    /// Asserts that the withdrawal in `file` is pending, and prints `cause` and when it is final.
    async fn assert_refusal(&self, file: &str, cause: &str) {
        (self.run_withdrawal(file).await)
            .assert_status(PENDING_STATUS, cause)
            .assert_status(PENDING_STATUS, "can still confirm")
            .assert_status(PENDING_STATUS, "at `confirmation_depth` spend an input");
    }

    /// Confirms the transactions that `outcome` lists, and returns the total of their fees.
    async fn confirm_transactions(&self, outcome: Outcome) -> u64 {
        self.fixture.ledger.mine_mempool().await.unwrap();
        let mut fee_sat = 0;
        for line in outcome.assert_status(0, "").stdout.lines() {
            let txid: Txid = line.parse().unwrap();
            let report = self.fixture.ledger.get_transaction(txid).await.unwrap();
            fee_sat += report.unwrap().fee.to_sat();
        }
        fee_sat
    }

    /// Returns the balances of the destination, the wallet and the fee reserve.
    async fn read_balances_sat(&self) -> [u64; 3] {
        let address: Address<_> = DESTINATION.parse().unwrap();
        let read = async |script: &ScriptBuf| {
            let balance = self.fixture.ledger.get_balance(script).await;
            balance.unwrap().to_sat()
        };
        let mut reserve_sat = 0;
        for account in Account::RESERVE {
            reserve_sat += read(self.cluster.get_script(account)).await;
        }
        [
            read(&address.assume_checked().script_pubkey()).await,
            read(self.cluster.get_script(Account::Wallet)).await,
            reserve_sat,
        ]
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_approval_pays_an_amount_from_2106_outputs_once() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 2106, OUTPUT_SAT)).await;
    let (balance_sat, amount_sat) = (2106 * OUTPUT_SAT, 2000 * OUTPUT_SAT + 1);
    wallet.approve_withdrawal("amount", &format!("--amount-sat {amount_sat}"));
    let first = wallet.run_withdrawal("amount").await.assert_status(0, "");
    assert_eq!(wallet.run_withdrawal("amount").await.stdout, first.stdout);
    let txids = first.stdout.clone();
    let fee_sat = wallet.confirm_transactions(first).await;
    let expected = [amount_sat, balance_sat - amount_sat - fee_sat, 0];
    assert_eq!(wallet.read_balances_sat().await, expected);

    let repetition = wallet.run_withdrawal("amount").await.assert_status(0, "");
    assert_eq!(repetition.stdout, txids);
    wallet.fixture.ledger.mine_mempool().await.unwrap();
    assert_eq!(wallet.read_balances_sat().await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_approval_pays_everything_with_the_fee_reserve_and_its_fee_can_rise() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 600, OUTPUT_SAT)).await;
    (wallet.deposit_outputs(Account::FeeReserve, 300, OUTPUT_SAT)).await;
    wallet.approve_withdrawal("all", "--all --max-fee-sat 150000");
    let first = wallet.run_withdrawal("all").await.assert_status(0, "");
    // The estimate exceeds the limit, so the replacements pay the limit.
    let behavior = Behavior {
        mining_sat_per_vb: 10,
        ..Behavior::default()
    };
    let ledger = &wallet.fixture.ledger;
    ledger.set_behavior(&behavior).await.unwrap();
    let second = wallet.run_withdrawal("all").await;
    assert_ne!(second.stdout, first.stdout);
    ledger.set_behavior(&Behavior::default()).await.unwrap();
    let fee_sat = wallet.confirm_transactions(second).await;
    assert!((149_990..=150_000).contains(&fee_sat), "{fee_sat}");
    let expected = [900 * OUTPUT_SAT - fee_sat, 0, 0];
    assert_eq!(wallet.read_balances_sat().await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_that_cannot_be_paid_is_refused_before_any_console_sees_it() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 300, OUTPUT_SAT)).await;
    let feerate = FeeRate::from_sat_per_kwu(2_500);
    (wallet.fixture.ledger.set_min_feerate(feerate).await).unwrap();
    for (arguments, expected_text) in [
        ("--amount-sat 1000000 --max-fee-sat 10000", "max_fee_sat"),
        ("--amount-sat 1499000", "exceed"),
        ("--all --fee-reserve", "no confirmed output"),
    ] {
        let propose = "approval propose --dir . --output file withdrawal --address";
        let arguments = format!("{propose} {DESTINATION} {arguments}");
        let outcome = run_command(wallet.fixture.cluster.directory(), &arguments).await;
        outcome.assert_status(1, expected_text);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_pays_nothing_if_another_transaction_has_spent_one_of_its_inputs() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 300, OUTPUT_SAT)).await;
    wallet.approve_withdrawal("all", "--all");
    wallet.approve_withdrawal("small", "--amount-sat 1000");
    let small = wallet.run_withdrawal("small").await;
    (wallet.run_withdrawal("all").await).assert_status(PENDING_STATUS, "another transaction");
    let fee_sat = wallet.confirm_transactions(small).await;
    (wallet.run_withdrawal("all").await).assert_status(PENDING_STATUS, "another transaction");
    wallet.fixture.ledger.mine_mempool().await.unwrap();
    let expected = [1000, 300 * OUTPUT_SAT - 1000 - fee_sat, 0];
    assert_eq!(wallet.read_balances_sat().await, expected);

    wallet.approve_withdrawal("rest", "--all");
    wallet.run_withdrawal("rest").await.assert_status(0, "");
    wallet.fixture.ledger.mine(3).await.unwrap();
    (wallet.run_withdrawal("all").await).assert_status(1, "has paid 0 sat");
}

/// Approves the withdrawal `orphan` of a deposit, which a reorganization then removes from the ledger with
/// its parent. Returns that parent.
async fn approve_orphaned_withdrawal(wallet: &Wallet) -> Transaction {
    let (ledger, mut txids) = (&wallet.fixture.ledger, Vec::new());
    for account in [Account::FeeChange, Account::Wallet] {
        let output = TxOut {
            value: Amount::from_sat(100_000),
            script_pubkey: wallet.cluster.get_script(account).clone(),
        };
        txids.push(ledger.fund(&[output]).await.unwrap()[0].txid);
    }
    let parent = ledger.get_rpc().get_transaction(txids[0]).await.unwrap();
    let height = ledger.mine_mempool().await.unwrap();
    wallet.approve_withdrawal("orphan", "--amount-sat 50000");
    ledger.invalidate_blocks_from(height).await.unwrap();
    ledger.evict_transaction(txids[0]).await.unwrap();
    ledger.mine(2).await.unwrap();
    parent
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_restores_the_deposit_that_a_reorganization_has_removed() {
    let wallet = Wallet::start().await;
    approve_orphaned_withdrawal(&wallet).await;
    wait_until("a paid withdrawal", async || {
        assert_ne!(wallet.run_withdrawal("orphan").await.status, Some(1));
        wallet.fixture.ledger.mine(1).await.unwrap();
        (wallet.read_balances_sat().await[0] == 50_000).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_fails_once_the_replacement_of_its_deposit_is_final() {
    let wallet = Wallet::start().await;
    let mut replacement = approve_orphaned_withdrawal(&wallet).await;
    replacement.output[0].value -= Amount::ONE_SAT;
    let ledger = &wallet.fixture.ledger;
    ledger.mine_transactions(&[replacement]).await.unwrap();
    let cause = "replaces the one that created input";
    wait_until("a reported conflict", async || {
        let outcome = wallet.run_withdrawal("orphan").await;
        outcome
            .assert_status(PENDING_STATUS, "")
            .stderr
            .contains(cause)
            .then_some(())
    })
    .await;
    ledger.mine(2).await.unwrap();
    (wallet.run_withdrawal("orphan").await)
        .assert_status(1, cause)
        .assert_status(1, "has paid 0 sat");
}

async fn record_on_all_voters(wallet: &Wallet, transaction: Transaction) {
    let account = Account::Wallet;
    let request = Request::RecordWithdrawal {
        withdrawal: Arc::new(SignedWithdrawal {
            account,
            transaction,
        }),
        replaces_version: true,
    };
    let path = wallet.fixture.cluster.directory().join("node");
    let mut directory = CoordinatorDirectory::load(&path).unwrap();
    directory.config.listen = None;
    let client = Client::connect(&directory).await.unwrap();
    for voter in (0..).take(wallet.cluster.voters().len()) {
        let response = client.repeat_request(voter, request.clone()).await;
        assert_eq!(response, Ok(Response::Recorded));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_copy_with_a_wrong_signature_reserves_no_input() {
    let wallet = Wallet::start().await;
    let output = TxOut {
        value: Amount::from_sat(100_000),
        script_pubkey: wallet.cluster.get_script(Account::Wallet).clone(),
    };
    let ledger = &wallet.fixture.ledger;
    let outpoints = ledger.fund(std::slice::from_ref(&output)).await.unwrap();
    ledger.mine_mempool().await.unwrap();
    let transaction = Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::from_consensus(Withdrawal::LOCK_TIMES.start),
        input: vec![bitcoin::TxIn {
            previous_output: outpoints[0],
            witness: bitcoin::Witness::from_slice(&[[1; 64]]),
            ..Default::default()
        }],
        output: vec![output],
    };
    record_on_all_voters(&wallet, transaction).await;
    wallet.approve_withdrawal("all", "--all");
    wallet.run_withdrawal("all").await.assert_status(0, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_copy_that_is_invalid_outside_its_signed_fields_reserves_no_input() {
    let mut wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 1, 100_000)).await;
    wallet.fixture.cluster.kill(Process::Node);
    let add_script_sig: fn(&mut bitcoin::TxIn) = |input| input.script_sig = vec![0x51].into();
    let add_sighash_byte: fn(&mut bitcoin::TxIn) = |input| {
        input.witness = bitcoin::Witness::from_slice(&[[&input.witness[0], &[0][..]].concat()]);
    };
    wallet.approve_withdrawal("first", "--all");
    let mut outcome = wallet.run_withdrawal("first").await.assert_status(0, "");
    for (file, alter_input) in [("second", add_script_sig), ("third", add_sighash_byte)] {
        let (ledger, txid) = (
            &wallet.fixture.ledger,
            outcome.stdout.trim().parse().unwrap(),
        );
        let mut transaction = ledger.get_rpc().get_transaction(txid).await.unwrap();
        ledger.evict_transaction(txid).await.unwrap();
        wallet.fixture.cluster.wipe(Process::Node).unwrap();
        alter_input(&mut transaction.input[0]);
        record_on_all_voters(&wallet, transaction).await;
        wallet.approve_withdrawal(file, "--all");
        outcome = wallet.run_withdrawal(file).await.assert_status(0, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_does_not_report_the_transaction_of_an_equal_one() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 2, 50_000)).await;
    wallet.approve_withdrawal("first", "--amount-sat 1000");
    wallet.approve_withdrawal("second", "--amount-sat 1000");
    approve_admin_operation(
        wallet.fixture.cluster.directory(),
        "renewed",
        "renewal first",
    );
    let first = wallet.run_withdrawal("first").await.assert_status(0, "");
    for depth in 0..=3 {
        let second = wallet.run_withdrawal("second").await;
        match depth {
            3 => second.assert_status(1, "has paid 0 sat"),
            _ => second.assert_status(PENDING_STATUS, "can still confirm"),
        };
        let renewed = wallet.run_withdrawal("renewed").await.assert_status(0, "");
        assert_eq!(renewed.stdout, first.stdout);
        wallet.fixture.ledger.mine(1).await.unwrap();
    }
    assert_eq!(wallet.read_balances_sat().await[0], 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn broadcast_withdrawal_is_pending_while_the_ledger_does_not_report_it() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 1, 50_000)).await;
    wallet.approve_withdrawal("amount", "--amount-sat 1000");
    wallet.run_withdrawal("amount").await.assert_status(0, "");
    let behavior = Behavior::default().with_error("gettxspendingprevout", -32603, "injected");
    let behavior = behavior.with_error("getrawmempool", -32603, "injected");
    (wallet.fixture.ledger.set_behavior(&behavior).await).unwrap();
    (wallet.run_withdrawal("amount").await).assert_status(PENDING_STATUS, "injected");
}

#[tokio::test(flavor = "multi_thread")]
async fn rejected_withdrawal_is_pending_and_a_repetition_pays_it() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::FeeReserve, 2, 50_000)).await;
    wallet.approve_withdrawal("reserve", "--fee-reserve --amount-sat 70000");
    let ledger = &wallet.fixture.ledger;
    wallet.reject_broadcasts(-26).await;
    wallet.assert_refusal("reserve", "injected").await;
    wallet.reject_broadcasts(-32603).await;
    (wallet.run_withdrawal("reserve").await).assert_status(PENDING_STATUS, "injected");
    wallet.reject_broadcasts(-26).await;
    wallet.assert_refusal("reserve", "injected").await;
    ledger.mine_mempool().await.unwrap();
    assert_eq!(wallet.read_balances_sat().await, [0, 0, 100_000]);
    ledger.set_behavior(&Behavior::default()).await.unwrap();
    for _ in 0..2 {
        (wallet.run_withdrawal("reserve").await).assert_status(PENDING_STATUS, "once it confirms");
    }
    ledger.mine_mempool().await.unwrap();
    let [paid_sat, transferred_sat, reserve_sat] = wallet.read_balances_sat().await;
    assert_eq!(
        (paid_sat, transferred_sat + reserve_sat),
        (0, 100_000 - 216)
    );
    for _ in 0..2 {
        let outcome = wallet.run_withdrawal("reserve").await;
        let fee_sat = wallet.confirm_transactions(outcome).await;
        let expected = [70_000, transferred_sat - 70_000 - fee_sat, reserve_sat];
        assert_eq!(wallet.read_balances_sat().await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_needs_the_key_of_the_node_but_not_its_process() {
    let mut wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 3, OUTPUT_SAT)).await;
    wallet.fixture.cluster.kill(Process::Node);
    wallet.approve_withdrawal("all", "--all");
    let arguments = "wallet withdraw --dir operator --approval all";
    let outcome = run_command(wallet.fixture.cluster.directory(), arguments).await;
    outcome.assert_status(1, "only the node's key");
    let outcome = wallet.run_withdrawal("all").await;
    let fee_sat = wallet.confirm_transactions(outcome).await;
    let expected = [3 * OUTPUT_SAT - fee_sat, 0, 0];
    assert_eq!(wallet.read_balances_sat().await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawal_does_not_wait_for_a_paused_node() {
    let mut wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 1, 50_000)).await;
    wallet.approve_withdrawal("amount", "--amount-sat 1000");
    wallet.fixture.cluster.pause(Process::Node).unwrap();
    let outcome = wallet.run_withdrawal("amount").await;
    wallet.confirm_transactions(outcome).await;
    assert_eq!(wallet.read_balances_sat().await[0], 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_refuse_an_approved_withdrawal_to_an_address_outside_the_allowlist() {
    let wallet = Wallet::start().await;
    let directory = wallet.fixture.cluster.directory();
    (wallet.deposit_outputs(Account::Wallet, 1, 50_000)).await;
    wallet.approve_withdrawal("amount", "--amount-sat 1000");
    let allowed = Address::p2wsh(&ScriptBuf::new(), bitcoin::Network::Regtest);
    amend_settings(
        directory,
        "allowlist",
        &format!("withdrawal-addresses {allowed}"),
    );
    (run_command(directory, "approval show --dir device0 allowlist")
        .await
        .stdout
        .find(&allowed.to_string()))
    .expect("the description has the address");
    (wallet.assert_refusal("amount", "an address on the allowlist")).await;
    wallet.fixture.ledger.mine_mempool().await.unwrap();
    assert_eq!(wallet.read_balances_sat().await[0], 0);
    amend_settings(directory, "removal", "withdrawal-addresses --any");
    wallet.fixture.wait_for_settings_version(2).await;
    let outcome = wallet.run_withdrawal("amount").await;
    wallet.confirm_transactions(outcome).await;
    assert_eq!(wallet.read_balances_sat().await[0], 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn outputs_of_both_accounts_are_listed_with_their_spends_in_the_mempool() {
    let wallet = Wallet::start().await;
    let directory = wallet.fixture.cluster.directory();
    (wallet.deposit_outputs(Account::Wallet, 1, 50_000)).await;
    (wallet.deposit_outputs(Account::FeeReserve, 1, 60_000)).await;
    wallet.approve_withdrawal("amount", "--amount-sat 1000");
    let txid = wallet.run_withdrawal("amount").await.stdout;
    let json = run_command(directory, "wallet outputs --dir device0 --json").await;
    let rows: [serde_json::Value; 2] = serde_json::from_str(&json.stdout).unwrap();
    assert_eq!(rows[0]["spending_txid"], txid.trim());
    let table = run_command(directory, "wallet outputs --dir device0").await;
    let [first, second] = rows.each_ref().map(|row| row["outpoint"].as_str().unwrap());
    assert_eq!(
        Vec::from_iter(table.stdout.split_whitespace().skip(4)).join(" "),
        format!("wallet 50000 spending {first} fee_reserve 60000 unspent {second}")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_is_pending_until_a_conflict_is_final() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::Wallet, 1, 50_000)).await;
    wallet.approve_withdrawal("refused", "--amount-sat 1000");
    wallet.reject_broadcasts(-26).await;
    wallet.assert_refusal("refused", "injected").await;
    let ledger = &wallet.fixture.ledger;
    ledger.set_behavior(&Behavior::default()).await.unwrap();
    ledger.mine_mempool().await.unwrap();
    assert_eq!(wallet.read_balances_sat().await, [0, 50_000, 0]);

    wallet.approve_withdrawal("conflict", "--amount-sat 2000");
    wallet.run_withdrawal("conflict").await.assert_status(0, "");
    for _ in 0..3 {
        (wallet.run_withdrawal("refused").await).assert_status(PENDING_STATUS, "can still confirm");
        ledger.mine_mempool().await.unwrap();
    }
    (wallet.run_withdrawal("refused").await).assert_status(1, "has paid 0 sat");
    assert_eq!(wallet.read_balances_sat().await[0], 2000);
}

#[tokio::test(flavor = "multi_thread")]
async fn console_shows_the_transfer_of_a_withdrawal_from_the_reserve() {
    let wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::FeeReserve, 1, 100_000)).await;
    wallet.approve_withdrawal("reserve", "--fee-reserve --amount-sat 70000");
    let arguments = "approval show --dir device0 reserve";
    let outcome = run_command(wallet.fixture.cluster.directory(), arguments).await;
    let text = Vec::from_iter(outcome.stdout.split_whitespace()).join(" ");
    for expected in [
        "Withdraw from the fee reserve",
        "transactions 2",
        "transfer 75000 sat (0.00075000 BTC) go to the wallet first",
    ] {
        assert!(text.contains(expected), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_is_reported_by_withdraw_and_in_the_history() {
    let deposit_sat = Limits::default().fee_reserve_sat;
    let mut wallet = Wallet::start().await;
    (wallet.deposit_outputs(Account::FeeReserve, 1, deposit_sat)).await;
    wallet.approve_withdrawal("before", "--all --fee-reserve");
    (wallet.fixture.cluster.start(Process::Watchtower)).unwrap();
    let ledger = &wallet.fixture.ledger;
    wait_until("the maintenance", async || {
        (ledger.get_mempool_size().await.unwrap() == 1).then_some(())
    })
    .await;
    (wallet.run_withdrawal("before").await)
        .assert_status(PENDING_STATUS, "another transaction spends input");
    ledger.mine(6).await.unwrap();
    (wallet.run_withdrawal("before").await).assert_status(1, "which has paid 0 sat");

    let reserve_sat = wallet.read_balances_sat().await[2];
    let fee_msat = (deposit_sat - reserve_sat) as i64 * 1000;
    assert!((1..=25_000_000).contains(&fee_msat), "{fee_msat}");
    let entries = wait_until("the entry of the maintenance", async || {
        let mut entries = read_history(&wallet.fixture, "").await;
        entries.retain(|entry| entry.account == AccountKind::FeeReserve && entry.amount_msat != 0);
        (entries.len() == 2).then_some(entries)
    })
    .await;
    let total_msat: i64 = entries.iter().map(|entry| entry.amount_msat).sum();
    assert_eq!(total_msat, reserve_sat as i64 * 1000);
    let transfer = (entries.iter()).find(|entry| entry.kind == EntryKind::Transfer);
    assert_eq!(transfer.unwrap().fee_msat, -fee_msat);
    wait_until("a status without a problem", async || {
        let outcome = run_command(wallet.fixture.cluster.directory(), "status --dir node").await;
        (outcome.stdout)
            .starts_with("The cluster can forward, close and punish.")
            .then_some(())
    })
    .await;

    let admin_operation = format!("withdrawal --address {DESTINATION} --all --fee-reserve");
    let arguments = format!("approval propose --dir operator --output unused {admin_operation}");
    (run_command(wallet.fixture.cluster.directory(), &arguments).await)
        .assert_status(0, "9488000 sat of the fee reserve are in fee outputs");
    wallet.approve_withdrawal("after", "--all --fee-reserve");
    let outcome = wallet.run_withdrawal("after").await;
    let fee_sat = wallet.confirm_transactions(outcome).await;
    assert_eq!(
        wallet.read_balances_sat().await,
        [reserve_sat - 9_488_000 - fee_sat, 0, 9_488_000]
    );
}
