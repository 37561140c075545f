//! Routing fees, and the history of the balances.

use std::collections::BTreeMap;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{Amount, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction};
use lnquorum_channel::wire::{ChannelId, Failure, FailureCode, Message};
use lnquorum_node::control::{
    AccountKind, ChannelPhase, ControlError, EntryKind, HistoryEntry, Invoice,
};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_storage::{Batch, StorageError, Store, Table};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::{HtlcChange, Payment, Resolution};

use super::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, PUSH_SAT, wait_until};
use super::payments::{APPROVAL_ARGUMENTS, TestPayment};
use super::proxy::Sender;
use crate::admin::approve_admin_operation;
use crate::onchain::misfunding::open_misfunded_channel;

pub const SET_DEFAULT_FEE: &str = "fees set --base-msat 1001 --proportional-ppm 250";
/// That policy's fee for [`FORWARD_MSAT`].
pub const FEE_MSAT: u64 = 3_501;
const DESTINATION: &str = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s";

/// The balances that are not 0, by account and channel id.
type Balances = BTreeMap<(AccountKind, Option<String>), i64>;

pub async fn send_with_fee(fixture: &Fixture, fee_msat: u64, resolution: Resolution) -> u64 {
    let mut payment = fixture.build_forward(resolution).await;
    payment.amount_msat += fee_msat;
    fixture.send_payment(payment).await
}

async fn restart_node(fixture: &mut Fixture) {
    fixture.cluster.kill(Process::Node);
    fixture.start_node().await;
    fixture.wait_for_watchtower_state(true).await;
}

pub async fn assert_required_fee(fixture: &Fixture, fee_msat: u64) {
    for (fee_msat, expected) in [
        (fee_msat - 1, HtlcChange::Failed),
        (fee_msat, HtlcChange::Fulfilled),
    ] {
        fixture.wait_until_both_idle(0).await;
        let payment_id = send_with_fee(fixture, fee_msat, Resolution::Fulfill).await;
        assert_eq!(fixture.wait_for_outcome(payment_id).await, expected);
    }
    let failures =
        (fixture.proxy).list_messages(Sender::Node, fixture.incoming, "update_fail_htlc");
    let Some(Message::UpdateFailHtlc(failure)) = failures.last() else {
        panic!("expected update_fail_htlc, got {failures:?}");
    };
    let additions =
        (fixture.proxy).list_messages(Sender::Peer, fixture.incoming, "update_add_htlc");
    let onion_key = additions.iter().rev().find_map(|message| match message {
        Message::UpdateAddHtlc(add) if add.id == failure.id => Some(add.onion.get_ephemeral_key()),
        _ => None,
    });
    let key = (onion_key.unwrap()).derive_failure_key(&fixture.cluster.load_node_key().unwrap());
    // The stream cipher is its own inverse, and the message follows the HMAC and its length.
    let failure = Failure::decode(&key.unwrap().wrap_reason(&failure.reason)[34..]).unwrap();
    assert_eq!(failure.code, FailureCode::FEE_INSUFFICIENT);
    assert_eq!(failure.data, (FORWARD_MSAT + fee_msat - 1).to_be_bytes());
    let terms = failure.channel_update.unwrap().terms;
    let proportional_msat = FORWARD_MSAT * u64::from(terms.fee_proportional_millionths) / 1_000_000;
    assert_eq!(u64::from(terms.fee_base_msat) + proportional_msat, fee_msat);
}

#[tokio::test(flavor = "multi_thread")]
async fn forward_must_pay_the_fee_of_its_outgoing_channel() {
    let mut fixture = Fixture::start().await;
    let build_set = |channel_id| {
        format!("fees set --channel-id {channel_id} --base-msat 7 --proportional-ppm 0")
    };
    let error = fixture.run_command(&build_set(ChannelId([7; 32]))).await;
    assert!(error.unwrap_err().contains("unknown channel"));
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    fixture
        .run_command(&build_set(fixture.incoming))
        .await
        .unwrap();
    assert_required_fee(&fixture, FEE_MSAT).await;

    let schedule = fixture
        .run_command(&build_set(fixture.outgoing))
        .await
        .unwrap();
    restart_node(&mut fixture).await;
    assert_eq!(fixture.run_command("fees show").await.unwrap(), schedule);
    assert_required_fee(&fixture, 7).await;

    let unset = format!("fees unset --channel-id {}", fixture.outgoing);
    fixture.run_command(&unset).await.unwrap();
    restart_node(&mut fixture).await;
    assert_required_fee(&fixture, FEE_MSAT).await;
}

pub async fn read_history(fixture: &Fixture, range: &str) -> Vec<HistoryEntry> {
    let output = fixture.run_command(&format!("history --json{range}")).await;
    serde_json::from_str(&output.unwrap()).unwrap()
}

pub fn sum_entries(entries: &[HistoryEntry]) -> Balances {
    let mut balances = Balances::new();
    for entry in entries {
        let channel_id =
            (entry.channel_id.clone()).filter(|_| entry.account == AccountKind::Channel);
        *balances.entry((entry.account, channel_id)).or_default() += entry.amount_msat;
    }
    balances.retain(|_, balance_msat| *balance_msat != 0);
    balances
}

/// Returns our balances as the peers and the ledger have them.
async fn read_balances(fixture: &Fixture, open_channels: &[ChannelId]) -> Balances {
    let mut balances = Balances::new();
    for &channel_id in open_channels {
        fixture.wait_until_idle(channel_id, 0).await;
        let balance_msat = fixture.describe_peer(channel_id).await.remote_balance_msat;
        balances.insert(
            (AccountKind::Channel, Some(channel_id.to_string())),
            balance_msat as i64,
        );
    }
    let directory = fixture.cluster.load_coordinator(Name::Node).unwrap();
    let cluster = Cluster::new(directory.manifest).unwrap();
    for account in Account::ALL {
        let kind = match account {
            Account::Wallet => AccountKind::Wallet,
            _ => AccountKind::FeeReserve,
        };
        let balance = fixture
            .ledger
            .get_balance(cluster.get_script(account))
            .await;
        *balances.entry((kind, None)).or_default() += balance.unwrap().to_sat() as i64 * 1000;
    }
    balances
}

/// Kills the node at each message of a settlement, and returns the number of fulfilled forwards.
async fn forward_with_crashes(fixture: &mut Fixture) -> usize {
    let mut fulfilled_count = 0;
    for (channel_id, sender) in [
        (fixture.outgoing, Sender::Peer),
        (fixture.incoming, Sender::Node),
    ] {
        for next_message in [None, Some("commitment_signed"), Some("revoke_and_ack")] {
            fixture.wait_until_both_idle(0).await;
            let fulfillment =
                (fixture.proxy).intercept_message(sender, channel_id, "update_fulfill_htlc");
            let mut payment_ids = Vec::new();
            for resolution in [Resolution::Fulfill, Resolution::Fail, Resolution::Fulfill] {
                payment_ids.push(send_with_fee(fixture, FEE_MSAT, resolution).await);
            }
            let mut held = fulfillment.await;
            if let Some(name) = next_message {
                let next = fixture
                    .proxy
                    .intercept_message(Sender::Peer, channel_id, name);
                held.deliver();
                held = next.await;
            }
            held.deliver();
            restart_node(fixture).await;
            for payment_id in payment_ids {
                let outcome = fixture.wait_for_outcome(payment_id).await;
                fulfilled_count += usize::from(outcome == HtlcChange::Fulfilled);
            }
            // The HTLCs have left the states, and their entries wait for the history's commit.
            fixture.wait_until_both_idle(0).await;
            if next_message == Some("commitment_signed") {
                // A read commits them, so the next process queues entries that are already stored.
                read_history(fixture, "").await;
            }
            restart_node(fixture).await;
        }
    }
    fixture.wait_until_both_idle(0).await;
    fulfilled_count
}

async fn pay_and_receive(fixture: &mut Fixture) {
    let payment = TestPayment::new(fixture, 12_345);
    payment.approve(fixture);
    (payment
        .send(fixture, Resolution::Fulfill, APPROVAL_ARGUMENTS)
        .await)
        .unwrap();
    restart_node(fixture).await;
    fixture.wait_until_both_idle(0).await;
    let output = fixture.run_command("invoice --amount-msat 7654321").await;
    let invoice: Invoice = serde_json::from_str(&output.unwrap()).unwrap();
    let payment = Payment {
        payment_hash: Some(invoice.payment_hash),
        amount_msat: invoice.amount_msat,
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    };
    fixture
        .wait_for_outcome(fixture.send_payment(payment).await)
        .await;
    restart_node(fixture).await;
    fixture.wait_until_both_idle(0).await;
}

/// Funds a channel and closes it by agreement, withdraws, and force closes the outgoing channel.
async fn transact_on_chain(fixture: &mut Fixture) {
    fixture.deposit_to_wallet(2 * FUNDING_SAT).await;
    let opened = (fixture.control).open_channel(fixture.get_peer_id(1), FUNDING_SAT);
    let funded = opened.await.unwrap().channel_id;
    fixture.confirm_channel(funded).await;
    let admin_operation = format!("withdrawal --address {DESTINATION} --amount-sat 50000");
    approve_admin_operation(fixture.cluster.directory(), "withdrawal", &admin_operation);
    for command in [
        "wallet withdraw --approval withdrawal".to_owned(),
        format!("channel close {funded}"),
    ] {
        fixture.run_command(&command).await.unwrap();
    }
    // The close is pending until the watchtower has paid its fee.
    let result = fixture.control.close_channel(fixture.outgoing, true).await;
    assert!(
        matches!(result, Ok(_) | Err(ControlError::Pending(_))),
        "{result:?}"
    );
    fixture.wait_for_closing(fixture.outgoing).await;
    fixture.cluster.kill(Process::Node);
    fixture.ledger.mine(6).await.unwrap();
    fixture.start_node().await;
    wait_until("the sweep", async || {
        fixture.ledger.mine(3).await.unwrap();
        let summary = fixture.control.show_channel(fixture.outgoing).await.ok()?;
        (summary.phase == ChannelPhase::Closed).then_some(())
    })
    .await;
    restart_node(fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn history_reconciles_with_the_peers_and_the_ledger_after_crashes() {
    let mut fixture = Fixture::start_with(|options| options.starts_watchtower = true, |_| {}).await;
    fixture.run_command(SET_DEFAULT_FEE).await.unwrap();
    let forward_count = forward_with_crashes(&mut fixture).await;
    assert!(forward_count >= 6);
    pay_and_receive(&mut fixture).await;
    transact_on_chain(&mut fixture).await;

    // Blocks are scanned in order, so the history is complete once it has this deposit.
    fixture.deposit_to_wallet(777).await;
    let balances = read_balances(&fixture, &[fixture.incoming]).await;
    fixture.ledger.mine(2).await.unwrap();
    let entries = wait_until("the entry of the last deposit", async || {
        let entries = read_history(&fixture, "").await;
        (entries.iter().any(|entry| entry.amount_msat == 777_000)).then_some(entries)
    })
    .await;
    let table = fixture.run_command("history").await.unwrap();
    println!("{table}");
    assert_eq!(table.lines().count(), entries.len() + 1);
    assert_eq!(sum_entries(&entries), balances);
    for channel_id in [fixture.incoming, fixture.outgoing].map(|id| Some(id.to_string())) {
        let first = entries.iter().find(|entry| entry.channel_id == channel_id);
        assert_eq!(first.unwrap().amount_msat, PUSH_SAT as i64 * 1000);
    }

    let list_amounts = |kind| {
        let matching = entries.iter().filter(|entry| entry.kind == kind);
        Vec::from_iter(matching.map(|entry| (entry.amount_msat, entry.fee_msat)))
    };
    let (forward_msat, fee_msat) = (FORWARD_MSAT as i64, FEE_MSAT as i64);
    for (kind, expected) in [
        (
            EntryKind::ForwardIn,
            vec![(forward_msat + fee_msat, fee_msat); forward_count],
        ),
        (
            EntryKind::ForwardOut,
            vec![(-forward_msat, 0); forward_count],
        ),
        (EntryKind::Payment, vec![(-12_345_000, 0)]),
        (EntryKind::Invoice, vec![(7_654_321, 0)]),
    ] {
        assert_eq!(list_amounts(kind), expected, "{kind:?}");
    }
    for kind in [EntryKind::Withdrawal, EntryKind::Sweep] {
        assert_eq!(list_amounts(kind).len(), 1, "{kind:?}");
    }
    // We pay the whole fee of every transaction here, except for the deposits.
    let mut fees_msat = BTreeMap::new();
    for entry in entries
        .iter()
        .filter(|entry| entry.kind != EntryKind::Deposit)
    {
        if let Some(txid) = entry.txid {
            *fees_msat.entry(txid).or_insert(0) -= entry.fee_msat;
        }
    }
    for (txid, fee_msat) in fees_msat {
        let report = fixture.ledger.get_transaction(txid).await.unwrap().unwrap();
        assert_eq!(fee_msat, report.fee.to_sat() as i64 * 1000, "{txid}");
    }

    // The comparison detects a missing entry, a repeated one, and an error of 1 msat.
    for (index, entry) in entries
        .iter()
        .enumerate()
        .filter(|(_, entry)| entry.amount_msat != 0)
    {
        for amount_msat in [0, 2 * entry.amount_msat, entry.amount_msat + 1] {
            let mut altered = entries.clone();
            altered[index].amount_msat = amount_msat;
            assert_ne!(sum_entries(&altered), balances);
        }
    }
    check_csv_and_ranges(&fixture, &entries).await;
}

async fn check_csv_and_ranges(fixture: &Fixture, entries: &[HistoryEntry]) {
    let csv = fixture.run_command("history --csv").await.unwrap();
    let rows = Vec::from_iter(
        csv.lines()
            .skip(1)
            .map(|line| Vec::from_iter(line.split(','))),
    );
    assert_eq!(rows.len(), entries.len());
    for (row, entry) in rows.iter().zip(entries) {
        assert_eq!(
            row[3..5],
            [entry.amount_msat.to_string(), entry.fee_msat.to_string()]
        );
        let is_text = |cell: &&str| cell.is_empty() || (cell.starts_with("0x") && cell.len() == 66);
        assert!(row.len() == 9 && row[5..].iter().all(is_text), "{row:?}");
    }
    let middle = entries.len() / 2;
    let split_index = entries.partition_point(|entry| entry.time_s < entries[middle].time_s);
    let (earlier, later) = entries.split_at(split_index);
    let time = rows[middle][0];
    assert_eq!(
        read_history(fixture, &format!(" --until {time}")).await,
        earlier
    );
    assert_eq!(
        read_history(fixture, &format!(" --from {time}")).await,
        later
    );
    assert_eq!(read_history(fixture, " --until 2001-01-01").await, []);
    let error = fixture.run_command("history --from 2027-02-30").await;
    assert!(error.unwrap_err().contains("expected a UTC time"));
}

/// Without the owner, the peer's spend of its own output to our address would count as our sweep.
#[tokio::test(flavor = "multi_thread")]
async fn close_that_format_4_stored_gets_its_owner_from_the_ledger() {
    const OUTPUT_TABLE: Table = Table(3);
    // A record has a version, the owner's tag, a slot, from format 5 on a side, and an amount.
    const TAG_INDEX: usize = 1;
    const SIDE_INDEX: usize = 6;
    let [unidentified_tag, identified_tag] = [1, 3];
    let mut fixture = Fixture::start().await;
    fixture.deposit_to_wallet(100_000).await;
    fixture.force_close(fixture.outgoing).await;
    fixture.wait_for_closing(fixture.outgoing).await;
    let mine_until = async |fixture: &Fixture, kind, count| {
        wait_until("the entry", async || {
            fixture.ledger.mine(1).await.unwrap();
            let entries = read_history(fixture, "").await;
            (entries.iter().filter(|entry| entry.kind == kind).count() >= count).then_some(())
        })
        .await;
    };
    mine_until(&fixture, EntryKind::ChannelClose, 1).await;
    let path = (fixture.cluster.get_data_directory(Process::Node)).join("payments");
    let read_outputs = |tag| {
        let mut outputs = BTreeMap::new();
        let visit = |key: &[u8], value: &[u8]| {
            outputs.extend((value[TAG_INDEX] == tag).then(|| (key.to_vec(), value.to_vec())));
            Ok::<_, StorageError>(())
        };
        (Store::open(&path).unwrap().scan(OUTPUT_TABLE, visit)).unwrap();
        outputs
    };
    fixture.cluster.stop(Process::Node).unwrap();
    let (expected, mut batch) = (read_outputs(identified_tag), Batch::default());
    assert!(expected.len() >= 2);
    for (key, mut value) in expected.clone() {
        value[TAG_INDEX] = unidentified_tag;
        value.remove(SIDE_INDEX);
        batch.put(OUTPUT_TABLE, key, value);
    }
    Store::open(&path).unwrap().commit(batch).unwrap();

    fixture.start_node().await;
    let entries = read_history(&fixture, "").await;
    let deposits = (entries.iter()).filter(|entry| entry.kind == EntryKind::Deposit);
    fixture.deposit_to_wallet(100_000).await;
    mine_until(&fixture, EntryKind::Deposit, deposits.count() + 1).await;
    fixture.cluster.stop(Process::Node).unwrap();
    assert_eq!(read_outputs(unidentified_tag), BTreeMap::new());
    let identified = read_outputs(identified_tag);
    assert!(!identified.is_empty());
    assert!((identified.iter()).all(|(key, value)| expected[key] == *value));
}

#[tokio::test(flavor = "multi_thread")]
async fn misfunded_channel_has_no_entry() {
    let fixture = Fixture::start().await;
    let script = ScriptBuf::builder().push_opcode(OP_TRUE).into_script();
    let outputs = vec![TxOut {
        value: Amount::from_sat(1_000),
        script_pubkey: script.to_p2wsh(),
    }];
    let outpoint = fixture.ledger.fund(&outputs).await.unwrap()[0];
    fixture.ledger.mine(1).await.unwrap();
    open_misfunded_channel(&fixture.cluster, 2, outpoint).await;
    let spend = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn {
            previous_output: outpoint,
            witness: Witness::from_slice(&[script]),
            ..TxIn::default()
        }],
        output: outputs,
    };
    fixture.ledger.mine_transactions(&[spend]).await.unwrap();
    fixture.deposit_to_wallet(54_321).await;
    fixture.ledger.mine(6).await.unwrap();
    let mut entries = wait_until("the entry of the later deposit", async || {
        let entries = read_history(&fixture, "").await;
        (entries.iter().any(|entry| entry.amount_msat == 54_321_000)).then_some(entries)
    })
    .await;
    let channel_id = ChannelId::from_funding_outpoint(&outpoint).to_string();
    entries.retain(|entry| entry.channel_id.as_ref() == Some(&channel_id));
    assert!(entries.is_empty(), "{entries:?}");
}
