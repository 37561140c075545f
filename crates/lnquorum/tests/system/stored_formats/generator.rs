//! Runs a small cluster through every kind of write, and keeps three snapshots of it.

use std::fs;
use std::path::{Path, PathBuf};

use bitcoin::hashes::Hash;
use bitcoin::{Address, Amount, OutPoint, TxOut, Txid};
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_client::Client;
use lnquorum_node::control::Invoice;
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::Name;
use lnquorum_storage::SECRETS_PER_PAGE;
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, LocalRotation, Process};
use lnquorum_testkit::ledger::{Ledger, LedgerClient};
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, Command, ConnectionAction, HtlcChange, Instruction, Payment,
    Resolution, SavedChannel,
};
use lnquorum_testkit::script::{ChannelOptions, Coordinator, ScriptedChannel, build_add};

use super::snapshot::*;
use super::{DAILY_LIMIT_SAT, EXPECTED_FILE, PAYMENT_MSAT};
use crate::admin::run_command;
use crate::command::{EXECUTABLE, run_successfully};
use crate::node::accounting::{SET_DEFAULT_FEE, read_history, send_with_fee};
use crate::node::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, wait_until};
use crate::node::proxy::Sender;
use crate::rotation::runbook::{COMPLETE_TEXT, RotationSteps};

const OUTPUT_VARIABLE: &str = "LNQUORUM_FIXTURE_DIRECTORY";
/// Every approval has expired when the generator ends, so the tests do not depend on the date.
const LIFETIME_S: u64 = 10;
/// The routing fee of each settled forward. It keeps the balances at whole satoshis.
const EARNED_FEE_MSAT: u64 = 4_000;
/// Each of the two parts of the invoice with the pending inbound payment record.
pub const PART_MSAT: u64 = 7_000_000;
/// No watchtower runs during the traffic, so the generator pays the fee outputs itself.
const FEE_OUTPUT_COUNT: u64 = 64;
const FEE_OUTPUT_SAT: u64 = 8_000;
pub const VOTER_NAMES: [&str; 4] = ["device0", "device1", "device2", "witness0"];

#[tokio::test]
#[ignore = "writes a new fixture; see docs/formats.md"]
async fn generate_format_fixture() {
    let output_directory = std::env::var_os(OUTPUT_VARIABLE).map(PathBuf::from);
    let output_directory = output_directory
        .filter(|path| path.is_absolute() && !path.exists())
        .unwrap_or_else(|| {
            panic!("{OUTPUT_VARIABLE} must be an absolute path that does not exist")
        });
    let start_height = Ledger::new().get_height();
    let mut fixture = Fixture::start_with(configure_cluster, shrink_slot_pool).await;
    let expected = run_traffic(&mut fixture).await;

    let directory = output_directory.join(RUNNING_DIRECTORY);
    let all_names = [&VOTER_NAMES[..], &["node", "watchtower", "operator"]].concat();
    save_snapshot(&fixture.cluster, &all_names, start_height, &directory).await;
    let channels = [
        (0, &expected.incoming.channel_id),
        (0, &expected.opening_channel_id),
        (1, &expected.outgoing.channel_id),
    ];
    let channels = channels.map(|(peer_index, id)| (peer_index, ChannelId(*id)));
    let saved_channels = save_channels(&fixture, &channels).await;
    let bytes = borsh::to_vec(&saved_channels).unwrap();
    fs::write(directory.join(PEERS_FILE), bytes).unwrap();
    write_json(&output_directory.join(EXPECTED_FILE), &expected);

    let directory = output_directory.join(RECOVERY_DIRECTORY);
    interrupt_recovery(&mut fixture, &expected).await;
    let names = ["device0", "device1", RESCUE_DIRECTORY];
    save_snapshot(&fixture.cluster, &names, start_height, &directory).await;
    let plan_path = fixture.cluster.directory().join(PLAN_FILE);
    fs::copy(plan_path, directory.join(PLAN_FILE)).unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(LIFETIME_S)).await;
    save_rotated_snapshot(&output_directory, &all_names, start_height).await;
}

/// Resumes the running snapshot without its node, replaces device 2 in a rotation that retires
/// [`RETIRED_SLOT`], and runs the watchtower until it has stored its daily fees.
async fn save_rotated_snapshot(output_directory: &Path, names: &[&str], start_height: u32) {
    let [source, target] =
        [RUNNING_DIRECTORY, ROTATED_DIRECTORY].map(|name| output_directory.join(name));
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
    configure_cluster(&mut options);
    let mut cluster = LocalCluster::create(options).unwrap();
    restore_snapshot(&mut cluster, &source).await;
    let voters = Vec::from_iter((0..cluster.voter_count()).map(Process::Voter));
    (voters.iter()).for_each(|&voter| cluster.start(voter).unwrap());
    leave_unfinished_step(&cluster).await;
    let rotation = LocalRotation::generate_keys(&mut cluster, &[2]).unwrap();
    run_successfully(&mut rotation.build_drain_command());
    // A voter stores its unfunded channels only at a clean stop.
    for voter in [0, 1, 3].map(Process::Voter) {
        cluster.stop(voter).unwrap();
    }
    rotation.run_on_all_voters("switch", COMPLETE_TEXT);
    rotation.join_coordinators().unwrap();
    (voters.iter()).for_each(|&voter| cluster.start(voter).unwrap());
    cluster.start(Process::Watchtower).unwrap();
    let path = (cluster.get_data_directory(Process::Watchtower)).join("fee-budget.watermark");
    wait_until("the fee budget", async || path.exists().then_some(())).await;
    let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
    (cluster.wait_for_watchtower(ledger.mine(0).await.unwrap())).unwrap();
    for process in [&[Process::Watchtower][..], &voters].concat() {
        cluster.stop(process).unwrap();
    }
    save_snapshot(&cluster, names, start_height, &target).await;
    fs::copy(source.join(PEERS_FILE), target.join(PEERS_FILE)).unwrap();
    let backup = format!("setup backup --dir device0 --output {BACKUP_FILE}");
    run_command(directory.path(), &backup);
    fs::copy(directory.path().join(BACKUP_FILE), target.join(BACKUP_FILE)).unwrap();
}

/// Returns a client with the watchtower's key that has read the voters' records.
async fn connect_watchtower(cluster: &LocalCluster) -> Client {
    let directory = cluster.load_coordinator(Name::Watchtower(0)).unwrap();
    let client = Client::connect(&directory).await.unwrap();
    wait_until("the records", async || client.list_records().await.ok()).await;
    client
}

/// Makes [`RETIRED_SLOT`] ready without a funding, collects the votes on its first update, and closes it.
async fn leave_unfinished_step(cluster: &LocalCluster) {
    let watchtower = connect_watchtower(cluster).await;
    let settings = watchtower.get_settings();
    let directory = cluster.load_coordinator(Name::Node).unwrap();
    let run_script = move || {
        let node = &mut Coordinator::connect(&directory).unwrap();
        node.settings = settings.as_ref().clone();
        let options = ChannelOptions::default().with_zero_fee();
        let outpoint = OutPoint::new(Txid::from_byte_array([1; 32]), 0);
        let mut channel = ScriptedChannel::open(node, RETIRED_SLOT, options, |_| outpoint).unwrap();
        let updates = vec![build_add(0, 1_000_000, 400, ())];
        let operations = channel.build_merged_step(node, false, updates).unwrap();
        let ballot = node.collect_votes(&node.prepare_step(RETIRED_SLOT, operations));
        assert_eq!(ballot.refusals, []);
    };
    tokio::task::spawn_blocking(run_script).await.unwrap();
    watchtower.force_close(RETIRED_SLOT).await.unwrap();
    watchtower.shut_down().await;
}

/// Leaves only the ledger running. Device 0 and the node are killed, and the others stopped.
async fn run_traffic(fixture: &mut Fixture) -> Expected {
    let directory = fixture.cluster.directory().to_owned();
    fund_accounts(fixture, &directory).await;
    let propose = format!(
        "approval propose --dir . --output limits.proposal --expires-in-s {LIFETIME_S} limits daily_spending_limit_sat={DAILY_LIMIT_SAT}"
    );
    approve_proposal(&directory, &propose, "limits.proposal");
    run_command(&directory, "approval submit --dir device0 limits.proposal");
    let payment_hash = pay_under_daily_limit(fixture).await;
    let invoice = format!("invoice --amount-msat {FORWARD_MSAT}");
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&invoice).await.unwrap()).unwrap();
    fixture.wait_until_both_idle(0).await;

    let closing_id = fixture.outgoing;
    let payment = fixture.build_forward(Resolution::Hold).await;
    let closing_expiry = payment.forward.as_ref().unwrap().cltv_expiry;
    let closing_payment_id = fixture.send_payment(payment).await;
    fixture.wait_until_both_idle(1).await;
    let closing = describe_channel(fixture, closing_id).await;

    // A channel keeps its kind of secrets, and those opened from now on have a shachain.
    let saved_channels = save_channels(fixture, &[(0, fixture.incoming), (1, closing_id)]).await;
    fixture.wait_for_peer_count(0).await;
    fixture.peer_options.uses_shachain = true;
    fixture.start_peers(&saved_channels).await;
    fixture.outgoing = fixture.open_from_peer(1).await;
    // Enough revocations for one sealed page and an incomplete one.
    while fixture.describe_peer(fixture.outgoing).await.local_number <= SECRETS_PER_PAGE {
        let payment_id = fixture.send_forward(Resolution::Fail).await;
        fixture.wait_for_outcome(payment_id).await;
    }
    // A clean stop empties the journals, which keeps the files small.
    for process in (0..4).map(Process::Voter) {
        fixture.cluster.restart(process).unwrap();
    }
    fixture.cluster.stop(Process::Node).unwrap();
    fixture.start_node().await;
    // The override lets the forwards in flight pass without a fee.
    let set_override = format!(
        "fees set --channel-id {} --base-msat 0 --proportional-ppm 0",
        fixture.outgoing
    );
    for arguments in [SET_DEFAULT_FEE, &set_override] {
        fixture.run_command(arguments).await.unwrap();
    }
    for _ in 0..3 {
        wait_until_idle(fixture, 1, 0).await;
        let payment_id = send_with_fee(fixture, EARNED_FEE_MSAT, Resolution::Fulfill).await;
        let outcome = fixture.wait_for_outcome(payment_id).await;
        assert_eq!(outcome, HtlcChange::Fulfilled);
    }
    wait_until_idle(fixture, 1, 0).await;

    let opening = (fixture.control).open_channel(fixture.get_peer_id(0), FUNDING_SAT);
    let opening = opening.await.unwrap();
    let closing_call = fixture.control.close_channel(closing_id, true);
    let commitment_txid = closing_call.await.unwrap();
    let held_payment_id = fixture.send_forward(Resolution::Hold).await;
    wait_until_idle(fixture, 2, 1).await;
    let invoice_arguments = format!("invoice --amount-msat {}", 2 * PART_MSAT);
    let output = fixture.run_command(&invoice_arguments).await.unwrap();
    let split_invoice: Invoice = serde_json::from_str(&output).unwrap();
    let part = build_part(fixture, &split_invoice).await;
    (fixture.send_action(fixture.outgoing, ChannelAction::AddHtlc(part))).await;
    wait_until_idle(fixture, 2, 2).await;
    // Each of the two leaves one field of step metadata filled.
    let (mut held_messages, mut unsent_payment_ids) = (Vec::new(), Vec::new());
    for channel_id in [fixture.outgoing, fixture.incoming] {
        let interception =
            (fixture.proxy).intercept_message(Sender::Node, channel_id, "commitment_signed");
        unsent_payment_ids.push(fixture.send_forward(Resolution::Fulfill).await);
        held_messages.push(interception.await);
        if channel_id == fixture.outgoing {
            // The first part cannot be fulfilled while `outgoing` awaits a revocation.
            let part = build_part(fixture, &split_invoice).await;
            let payment_id = fixture.send_payment(part).await;
            let outcome = fixture.wait_for_outcome(payment_id).await;
            assert_eq!(outcome, HtlcChange::Fulfilled);
            fixture.wait_until_idle(fixture.incoming, 3).await;
        }
    }
    wait_until("the last revoke_and_ack", async || {
        let summary = fixture.control.show_channel(fixture.incoming).await.ok()?;
        let peer = fixture.describe_peer(fixture.incoming).await;
        (peer.remote_number == summary.local_number).then_some(())
    })
    .await;

    let expected = Expected {
        deposit_address: fixture.control.get_info().await.unwrap().wallet_address,
        incoming: describe_channel(fixture, fixture.incoming).await,
        outgoing: describe_channel(fixture, fixture.outgoing).await,
        closing,
        commitment_txid,
        closing_expiry,
        closing_payment_id,
        held_payment_id,
        unsent_payment_ids: unsent_payment_ids.try_into().unwrap(),
        payment_hash,
        invoice_hash: invoice.payment_hash,
        opening_channel_id: opening.channel_id.0,
        funding_txid: opening.funding_txid,
        history: read_history(fixture, "").await,
        pending_part_msat: PART_MSAT,
    };
    fixture.cluster.kill(Process::Voter(0));
    fixture.cluster.kill(Process::Node);
    for process in (1..4).map(Process::Voter) {
        fixture.cluster.stop(process).unwrap();
    }
    expected
}

/// Freezes devices 0 and 1, and stops the sweep once it has broadcast the planned commitments.
async fn interrupt_recovery(fixture: &mut Fixture, expected: &Expected) {
    let directory = fixture.cluster.directory().to_owned();
    fixture.ledger.mine(3).await.unwrap();
    let devices = [0, 1].map(Process::Voter);
    for device in devices {
        fixture.cluster.start(device).unwrap();
        fixture.cluster.wait_until_listening(device).unwrap();
    }
    let url = fixture.cluster.get_ledger_config().url;
    let start = format!(
        "recover start --dir {RESCUE_DIRECTORY} --manifest device0/manifest.bin --devices 0,1 --ledger-url {url} --output freeze.proposal --expires-in-s {LIFETIME_S}"
    );
    approve_proposal(&directory, &start, "freeze.proposal");
    run_command(&directory, "approval submit --dir device0 freeze.proposal");
    let destination = super::resumption::DESTINATION;
    let plan = format!(
        "recover plan --dir {RESCUE_DIRECTORY} --destination {destination} --yes --output {PLAN_FILE} --expires-in-s {LIFETIME_S}"
    );
    approve_proposal(&directory, &plan, PLAN_FILE);
    let sweep = spawn_sweep(&mut fixture.cluster);
    let outpoints =
        [&expected.incoming, &expected.outgoing].map(|channel| channel.funding_outpoint);
    wait_until("the planned commitments", async || {
        let spends = fixture.ledger.get_spends(&outpoints).await.unwrap();
        spends.iter().all(Option::is_some).then_some(())
    })
    .await;
    fixture.cluster.kill(sweep);
    for device in devices {
        fixture.cluster.stop(device).unwrap();
    }
}

fn shrink_slot_pool(cluster: &mut LocalCluster) {
    cluster
        .edit_coordinator_config(Name::Node, |config| {
            config.node.as_mut().unwrap().limits.slot_pool_size = 2;
        })
        .unwrap();
}

/// Runs `arguments`, which write the proposal `file`, and approves it on devices 0 and 1.
fn approve_proposal(directory: &Path, arguments: &str, file: &str) {
    run_command(directory, arguments);
    for device in 0..2 {
        let approve = format!("approval approve --dir device{device} --yes {file}");
        run_command(directory, &approve);
    }
}

async fn fund_accounts(fixture: &Fixture, directory: &Path) {
    let address = run_command(directory, "wallet address --dir device0 --fee-reserve");
    let address = address.trim().parse::<Address<_>>().unwrap();
    let pool_output = TxOut {
        value: Amount::from_sat((FEE_RESERVE_SAT - FEE_OUTPUT_COUNT * FEE_OUTPUT_SAT) / 2),
        script_pubkey: address.assume_checked().script_pubkey(),
    };
    let manifest = fixture
        .cluster
        .load_coordinator(Name::Node)
        .unwrap()
        .manifest;
    let fee_output = TxOut {
        value: Amount::from_sat(FEE_OUTPUT_SAT),
        script_pubkey: (Cluster::new(manifest)
            .unwrap()
            .get_script(Account::FeeOutput))
        .clone(),
    };
    // The watchtower's attempt to close `RETIRED_SLOT` can occupy one output of the pool.
    let deposits = [
        vec![pool_output; 2],
        vec![fee_output; FEE_OUTPUT_COUNT as usize],
    ]
    .concat();
    fixture.ledger.fund(&deposits).await.unwrap();
    fixture.ledger.mine(3).await.unwrap();
    for amount_sat in DEPOSITS_SAT {
        fixture.deposit_to_wallet(amount_sat).await;
    }
}

/// Pays peer 1 once the node has learned the amended limit, and returns the payment hash.
async fn pay_under_daily_limit(fixture: &Fixture) -> [u8; 32] {
    let payment_id = fixture.allocate_id().into();
    let payment_hash = compute_payment_hash(&fixture.peer_options.seed.derive_preimage(payment_id));
    let instruction = Instruction {
        payment_id,
        resolution: Resolution::Fulfill,
    };
    let arguments = format!(
        "pay --peer-id {} --payment-hash {} --amount-msat {PAYMENT_MSAT} --payload {}",
        hex::encode(fixture.get_peer_id(1)),
        hex::encode(payment_hash),
        hex::encode(instruction.to_payload()),
    );
    wait_until("the payment", async || {
        fixture.run_command(&arguments).await.ok()
    })
    .await;
    payment_hash
}

pub async fn build_part(fixture: &Fixture, invoice: &Invoice) -> Payment {
    Payment {
        payment_hash: Some(invoice.payment_hash),
        amount_msat: PART_MSAT,
        forward: None,
        ..fixture.build_forward(Resolution::Hold).await
    }
}

async fn wait_until_idle(fixture: &Fixture, incoming_count: usize, outgoing_count: usize) {
    (fixture.wait_until_idle(fixture.incoming, incoming_count)).await;
    (fixture.wait_until_idle(fixture.outgoing, outgoing_count)).await;
}

async fn describe_channel(fixture: &Fixture, channel_id: ChannelId) -> ExpectedChannel {
    let summary = fixture.wait_for_summary(channel_id, |_| true).await;
    let peer = fixture.describe_peer(channel_id).await;
    let offered = peer
        .htlcs
        .iter()
        .filter(|htlc| htlc.offerer == Side::Remote);
    ExpectedChannel {
        channel_id: channel_id.0,
        slot: summary.slot,
        funding_outpoint: summary.funding_outpoint,
        balance_msat: peer.remote_balance_msat + offered.map(|htlc| htlc.amount_msat).sum::<u64>(),
        secret_count: peer.local_number,
        revoked_count: peer.remote_number,
        first_secret: peer.secrets.derive_secret(0),
        last_secret: peer.secrets.derive_secret(peer.local_number - 1),
    }
}

/// Takes the peers offline, and saves `channels`, which are by peer index.
pub async fn save_channels(
    fixture: &Fixture,
    channels: &[(u32, ChannelId)],
) -> Vec<(u32, SavedChannel)> {
    let command = Command::Connection {
        peer_index: None,
        action: ConnectionAction::GoOffline,
    };
    fixture.send_command(command).await;
    let mut saved_channels = Vec::new();
    for &(peer_index, expected_id) in channels {
        fixture.send_action(expected_id, ChannelAction::Save).await;
        let select = |channel_id, event: &ChannelEvent| match event {
            ChannelEvent::Saved(saved) if channel_id == expected_id => Some(saved.clone()),
            ChannelEvent::ActionFailed { reason } => panic!("{reason}"),
            _ => None,
        };
        let saved = fixture.wait_for_event("a saved channel", select).await;
        saved_channels.push((peer_index, saved));
    }
    saved_channels
}
