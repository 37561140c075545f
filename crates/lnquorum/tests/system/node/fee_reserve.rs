//! The fee reserve and the daily fee limit as the operator and the peers see them.

use std::ops::RangeInclusive;

use bitcoin::{Address, Amount, OutPoint, ScriptBuf, TxOut};
use lnquorum_node::control::Invoice;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Cluster, Limits, PAYMENT_SLOT};
use lnquorum_setup::Name;
use lnquorum_testkit::cluster::{ClusterOptions, Process};
use lnquorum_testkit::ledger::{Behavior, TransactionReport};
use lnquorum_testkit::peers::{
    ChannelAction, Command, ConnectionAction, HtlcChange, Payment, Resolution,
};

use super::fixture::{
    FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_for_all_voters, wait_until,
};
use super::proxy::Sender;
use crate::admin::{amend_settings, approve_admin_operation, run_command};

/// Gives each peer a quota of one forward at a time.
const RESERVE_SAT: u64 = 80_000;
const PAYMENT_SAT: u64 = 300_000;

/// Starts a cluster whose fee outputs total [`RESERVE_SAT`].
async fn start_with_small_reserve(configure: impl FnOnce(&mut ClusterOptions)) -> Fixture {
    let configure = |options: &mut ClusterOptions| {
        options.limits.fee_reserve_sat = RESERVE_SAT;
        configure(options);
    };
    Fixture::start_with(configure, |_| {}).await
}

async fn run_forward(fixture: &Fixture) -> HtlcChange {
    let payment_id = fixture.send_forward(Resolution::Fulfill).await;
    fixture.wait_for_outcome(payment_id).await
}

/// Mines a block before each attempt, so that a watchtower's new fee outputs reach their depth.
async fn wait_until_forwarded(fixture: &Fixture) {
    wait_until("a fulfilled forward", async || {
        fixture.ledger.mine(1).await.unwrap();
        (run_forward(fixture).await == HtlcChange::Fulfilled).then_some(())
    })
    .await;
    fixture.wait_until_both_idle(0).await;
}

/// Has peer 0 pay a new invoice, with an expiry in 60 blocks. Returns the id and that expiry.
async fn pay_invoice(fixture: &Fixture) -> (u64, u32) {
    let arguments = format!("invoice --amount-msat {}", PAYMENT_SAT * 1000);
    let output = fixture.run_command(&arguments).await.unwrap();
    let invoice: Invoice = serde_json::from_str(&output).unwrap();
    let cltv_expiry = fixture.ledger.mine(0).await.unwrap() + 60;
    let payment = Payment {
        payment_id: fixture.allocate_id().into(),
        payment_hash: Some(invoice.payment_hash),
        amount_msat: invoice.amount_msat,
        cltv_expiry,
        forward: None,
    };
    (fixture.send_payment(payment).await, cltv_expiry)
}

async fn get_spend(fixture: &Fixture, outpoint: OutPoint) -> Option<TransactionReport> {
    fixture
        .ledger
        .get_spends(&[outpoint])
        .await
        .unwrap()
        .remove(0)
}

async fn sum_balances_sat(fixture: &Fixture, scripts: &[ScriptBuf]) -> u64 {
    let mut total_sat = 0;
    for script in scripts {
        total_sat += fixture.ledger.get_balance(script).await.unwrap().to_sat();
    }
    total_sat
}

/// Returns the fees of the transactions in `heights` that pay one of `scripts`: first of those that create
/// no output of `fee_script`, and then of all.
async fn sum_fees_sat(
    fixture: &Fixture,
    heights: RangeInclusive<u32>,
    scripts: &[ScriptBuf],
    fee_script: &ScriptBuf,
) -> [u64; 2] {
    let (rpc, mut fees_sat) = (fixture.ledger.get_rpc(), [0, 0]);
    for height in heights {
        let hash = rpc.get_block_hash(height).await.unwrap();
        for transaction in rpc.get_block(hash).await.unwrap().txdata {
            let pays = |script: &ScriptBuf| {
                (transaction.output.iter()).any(|output| output.script_pubkey == *script)
            };
            if scripts.iter().any(pays) {
                let report = fixture.ledger.get_transaction(transaction.compute_txid());
                let fee_sat = report.await.unwrap().unwrap().fee.to_sat();
                fees_sat[0] += if pays(fee_script) { 0 } else { fee_sat };
                fees_sat[1] += fee_sat;
            }
        }
    }
    fees_sat
}

/// The peer never acknowledges the preimage, and times the HTLC out if it can.
async fn claim_received_payment(wallet_sat: u64, mining_sat_per_vb: u64) {
    let fixture = Fixture::start_with(
        |options| (options.limits, options.starts_watchtower) = (Limits::default(), true),
        |_| {},
    )
    .await;
    if wallet_sat > 0 {
        fixture.deposit_to_wallet(wallet_sat).await;
    }
    let manifest = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .manifest;
    let cluster = Cluster::new(manifest).unwrap();
    let scripts = Account::ALL.map(|account| cluster.get_script(account).clone());
    let initial_sat = sum_balances_sat(&fixture, &scripts).await;
    let held =
        (fixture.proxy).intercept_message(Sender::Node, fixture.incoming, "update_fulfill_htlc");
    let (_, cltv_expiry) = pay_invoice(&fixture).await;
    let _held = held.await;
    let behavior = Behavior {
        mining_sat_per_vb,
        ..Behavior::default()
    };
    fixture.ledger.set_behavior(&behavior).await.unwrap();

    let height = fixture.ledger.mine(0).await.unwrap();
    fixture
        .ledger
        .mine(cltv_expiry - 16 - height)
        .await
        .unwrap();
    let commitment = fixture.wait_for_closing(fixture.incoming).await;
    let find_spend = async |value_sat| {
        let outputs = (0..).zip(&commitment.transaction.output);
        for (vout, _) in outputs.filter(|(_, output)| output.value.to_sat() == value_sat) {
            if let Some(spend) = get_spend(&fixture, OutPoint::new(commitment.txid, vout)).await {
                return Some(spend);
            }
        }
        None
    };
    wait_until("the anchor spend", async || find_spend(0).await).await;
    fixture.ledger.mine(1).await.unwrap();
    wait_until("the HTLC transaction", async || {
        find_spend(PAYMENT_SAT).await
    })
    .await;
    fixture.ledger.mine(1).await.unwrap();
    let claim = find_spend(PAYMENT_SAT).await.unwrap();
    assert!(claim.height.is_some_and(|height| height < cltv_expiry));

    fixture.ledger.mine(200).await.unwrap();
    let expected_sat = initial_sat + PUSH_SAT + PAYMENT_SAT;
    let fee_sat = wait_until("the sweeps of the balance and the payment", async || {
        let heights = height + 1..=fixture.ledger.mine(1).await.unwrap();
        let fee_script = cluster.get_script(Account::FeeOutput);
        let [claims_sat, total_sat] = sum_fees_sat(&fixture, heights, &scripts, fee_script).await;
        (sum_balances_sat(&fixture, &scripts).await + total_sat == expected_sat)
            .then_some(claims_sat)
    })
    .await;
    assert!(fee_sat <= 1_500 * mining_sat_per_vb, "{fee_sat}");
}

#[tokio::test(flavor = "multi_thread")]
async fn received_payment_is_claimed_with_default_limits() {
    // Not concurrent: a cluster's start blocks the task, and would time out another's handshake.
    for (wallet_sat, mining_sat_per_vb) in [(0, 1), (0, 45), (25_000, 45)] {
        claim_received_payment(wallet_sat, mining_sat_per_vb).await;
    }
}

#[tokio::test]
async fn payment_that_the_reserve_cannot_back_gets_no_preimage() {
    for (fee_reserve_sat, funds_fee_reserve) in [(PAYMENT_SAT, false), (PAYMENT_SAT / 2, true)] {
        let fixture = Fixture::start_with(
            |options| {
                options.limits.fee_reserve_sat = fee_reserve_sat;
                options.funds_fee_reserve = funds_fee_reserve;
            },
            |_| {},
        )
        .await;
        let (payment_id, _) = pay_invoice(&fixture).await;
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Failed
        );
        let summary = fixture.wait_until_idle(fixture.incoming, 0).await;
        assert_eq!(summary.local_balance_msat, PUSH_SAT * 1000);
    }
}

#[tokio::test]
async fn the_node_forwards_only_what_the_reserve_backs() {
    let mut fixture = start_with_small_reserve(|options| {
        (options.funds_fee_reserve, options.starts_watchtower) = (false, true)
    })
    .await;
    let directory = &fixture.cluster.directory().to_owned();
    let read_balance = || run_command(directory, "wallet balance --dir device0 --fee-reserve");
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);

    let address = run_command(directory, "wallet address --dir device0 --fee-reserve");
    let address = address.trim().parse::<Address<_>>().unwrap();
    let deposit = TxOut {
        value: Amount::from_sat(2 * RESERVE_SAT),
        script_pubkey: address.assume_checked().script_pubkey(),
    };
    fixture.ledger.fund(&[deposit]).await.unwrap();
    fixture.ledger.mine(1).await.unwrap();
    assert_eq!(read_balance().trim(), (2 * RESERVE_SAT).to_string());
    wait_for_all_voters(&fixture.control, &fixture.ledger).await;
    wait_until_forwarded(&fixture).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Fulfilled);
    fixture.wait_until_both_idle(0).await;

    fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_both_idle(1).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);

    let destination = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";
    let read_balances_sat = || {
        let wallet = run_command(directory, "wallet balance --dir device0");
        [wallet, read_balance()].map(|output| output.trim().parse::<u64>().unwrap())
    };
    // The wallet keeps what the payout leaves of its fee limit, which is 10,000 sat by default.
    for (name, options, max_kept_sat) in [
        ("default", "", 5_000),
        ("limited", " --max-fee-sat 1000", 500),
    ] {
        let [initial_wallet_sat, initial_reserve_sat] = read_balances_sat();
        let admin_operation =
            format!("withdrawal --fee-reserve --address {destination} --amount-sat 5000{options}");
        approve_admin_operation(directory, name, &admin_operation);
        let arguments = format!("wallet withdraw --dir node --approval {name}");
        let output = crate::command::build_command(directory, &arguments)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        fixture.ledger.mine(1).await.unwrap();
        run_command(directory, &arguments);
        fixture.ledger.mine(1).await.unwrap();
        let [wallet_sat, reserve_sat] = read_balances_sat();
        let kept_sat = wallet_sat - initial_wallet_sat;
        assert!(kept_sat <= max_kept_sat, "{name}: {kept_sat}");
        let spent_sat = initial_reserve_sat - reserve_sat - kept_sat;
        assert!((5_001..=6_000).contains(&spent_sat), "{name}: {spent_sat}");
    }
}

#[tokio::test]
async fn closed_channel_returns_its_quota_before_the_expiry() {
    let mut fixture = start_with_small_reserve(|options| options.starts_watchtower = true).await;
    fixture.deposit_to_wallet(FUNDING_SAT).await;
    let (closed, next) = (fixture.incoming, fixture.open_from_peer(0).await);
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    fixture.force_close(closed).await;
    let commitment = fixture.wait_for_closing(closed).await;
    fixture.ledger.mine(3).await.unwrap();
    fixture.incoming = next;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);

    let action = ChannelAction::ResolveHtlc {
        payment_id,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(fixture.outgoing, action).await;
    let mut outputs = commitment.transaction.output.iter();
    let vout = outputs.position(|output| output.value.to_sat() == FORWARD_MSAT / 1000);
    let outpoint = OutPoint::new(commitment.txid, vout.unwrap() as u32);
    wait_until("the claim", async || get_spend(&fixture, outpoint).await).await;
    fixture.ledger.mine(3).await.unwrap();
    wait_until_forwarded(&fixture).await;
}

/// Waits until the certified states have `expected_count` budgets.
async fn wait_for_budgets(fixture: &Fixture, expected_count: usize) {
    let client = fixture.connect_watchtower().await;
    wait_until(&format!("{expected_count} budgets"), async || {
        let records = client.list_records().await.ok()?.into_iter();
        let counts = records.filter_map(|record| Some(record.certified?.state.budgets.len()));
        (counts.sum::<usize>() == expected_count).then_some(())
    })
    .await;
}

#[tokio::test]
async fn htlc_whose_peer_withholds_its_revocation_frees_its_outputs() {
    for restarts_node in [false, true] {
        let mut fixture = start_with_small_reserve(|_| {}).await;
        let held =
            (fixture.proxy).intercept_message(Sender::Peer, fixture.incoming, "revoke_and_ack");
        let payment_id = fixture.send_forward(Resolution::Fulfill).await;
        let held = held.await;
        wait_for_budgets(&fixture, 2).await;
        set_sender_online(&fixture, false).await;
        drop(held);
        if restarts_node {
            fixture.cluster.kill(Process::Node);
            fixture.start_node().await;
        }
        wait_for_budgets(&fixture, 0).await;
        set_sender_online(&fixture, true).await;
        assert_eq!(
            fixture.wait_for_outcome(payment_id).await,
            HtlcChange::Failed
        );
        fixture.check_forwarding().await;
    }
}

#[tokio::test]
async fn failed_forward_whose_sender_is_offline_frees_its_outputs() {
    let fixture = start_with_small_reserve(|_| {}).await;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    set_sender_online(&fixture, false).await;
    fixture.wait_for_peer_count(1).await;
    let action = ChannelAction::ResolveHtlc {
        payment_id,
        resolution: Resolution::Fail,
    };
    fixture.send_action(fixture.outgoing, action).await;
    wait_for_budgets(&fixture, 0).await;
    set_sender_online(&fixture, true).await;
    assert_eq!(
        fixture.wait_for_outcome(payment_id).await,
        HtlcChange::Failed
    );
    fixture.check_forwarding().await;
}

async fn set_sender_online(fixture: &Fixture, is_online: bool) {
    let command = Command::Connection {
        peer_index: Some(0),
        action: match is_online {
            true => ConnectionAction::Reconnect,
            false => ConnectionAction::GoOffline,
        },
    };
    fixture.send_command(command).await;
}

#[tokio::test]
async fn consecutive_forwards_at_the_quota_need_no_step_of_the_table() {
    let fixture = start_with_small_reserve(|_| {}).await;
    let client = fixture.connect_watchtower().await;
    let read_sequence = async || {
        let record = client.read_record(PAYMENT_SLOT).await.unwrap();
        record.certified.unwrap().state.sequence
    };
    let initial_sequence = read_sequence().await;
    for _ in 0..32 {
        assert_eq!(run_forward(&fixture).await, HtlcChange::Fulfilled);
    }
    wait_for_budgets(&fixture, 0).await;
    // The pass for the last block may publish the first forward's peak use.
    assert!(read_sequence().await <= initial_sequence + 1);
}

#[tokio::test]
async fn channel_above_the_daily_fee_limit_is_refused_and_closes_continue() {
    let mut fixture = Fixture::start_with(
        |options| options.limits.daily_fee_limit_sat = 500_000,
        |_| {},
    )
    .await;
    fixture.deposit_to_wallet(3 * FUNDING_SAT).await;
    let peer_id = hex::encode(fixture.get_peer_id(0));
    let arguments = format!("channel open --peer-id {peer_id} --amount-sat {FUNDING_SAT}");
    let output = fixture.run_command(&arguments).await.unwrap();
    let channel_id = output.split(' ').nth(1).unwrap().parse().unwrap();
    fixture.confirm_channel(channel_id).await;
    fixture.cluster.wipe(Process::Node).unwrap();
    fixture.start_node().await;
    fixture.wait_until_idle(channel_id, 0).await;
    let message = fixture.run_command(&arguments).await.unwrap_err();
    assert!(message.contains("rule daily_fee_limit"), "{message}");
    fixture
        .control
        .close_channel(channel_id, true)
        .await
        .unwrap();
    fixture.wait_for_closing(channel_id).await;
}

#[tokio::test]
async fn budgets_in_flight_stay_bound_after_a_move_of_the_table() {
    let mut fixture = start_with_small_reserve(|_| {}).await;
    let payment_id = fixture.send_forward(Resolution::Hold).await;
    fixture.wait_until_both_idle(1).await;
    let slot = fixture.run_command("channel reserve").await.unwrap();
    let admin_operation = format!("limits allowance_slot={}", slot.trim());
    amend_settings(fixture.cluster.directory(), "move", &admin_operation);
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_until_both_idle(1).await;
    assert_eq!(run_forward(&fixture).await, HtlcChange::Failed);
    let action = ChannelAction::ResolveHtlc {
        payment_id,
        resolution: Resolution::Fulfill,
    };
    fixture.send_action(fixture.outgoing, action).await;
    fixture.check_forwarding().await;
}

/// The reserve starts with only outputs of 8,000 sat, of which a forward of 30,000 sat can use none.
#[tokio::test]
async fn refused_amount_gets_fee_outputs_within_the_total() {
    const TOTAL_SAT: u64 = 400_000;
    let configure = |options: &mut ClusterOptions| {
        (options.limits.fee_reserve_sat, options.funds_fee_reserve) = (0, false)
    };
    let mut fixture = Fixture::start_with(configure, |_| {}).await;
    fixture.cluster.kill(Process::Node);
    let manifest = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .manifest;
    let cluster = Cluster::new(manifest).unwrap();
    let build_output = |account, value_sat| TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: cluster.get_script(account).clone(),
    };
    let mut outputs = vec![build_output(Account::FeeOutput, 8_000); 50];
    outputs.push(build_output(Account::FeeReserve, 40_000));
    fixture.ledger.fund(&outputs).await.unwrap();
    fixture.ledger.mine(3).await.unwrap();
    let admin_operation = format!("limits fee_reserve_sat={TOTAL_SAT}");
    amend_settings(fixture.cluster.directory(), "limits", &admin_operation);
    fixture.cluster.start(Process::Watchtower).unwrap();
    fixture.start_node().await;
    fixture.wait_for_settings_version(1).await;
    fixture.wait_until_both_idle(0).await;
    fixture.check_forwarding().await;

    let run_large_forward = async || {
        let mut payment = fixture.build_forward(Resolution::Fulfill).await;
        payment.amount_msat = 3 * FORWARD_MSAT;
        payment.forward.as_mut().unwrap().amount_msat = payment.amount_msat;
        (fixture.wait_for_outcome(fixture.send_payment(payment).await)).await
    };
    assert_eq!(run_large_forward().await, HtlcChange::Failed);
    wait_until("a fulfilled forward", async || {
        fixture.ledger.mine(1).await.unwrap();
        (run_large_forward().await == HtlcChange::Fulfilled).then_some(())
    })
    .await;
    let script = cluster.get_script(Account::FeeOutput).clone();
    assert_eq!(sum_balances_sat(&fixture, &[script]).await, TOTAL_SAT);
}
