//! Runs a small cluster through every kind of write, and keeps its files.

use std::fs;
use std::path::{Path, PathBuf};

use lnquorum_channel::compute_payment_hash;
use lnquorum_node::control::{Invoice, TOKEN_FILE};
use lnquorum_setup::{DATA_DIRECTORY, Name};
use lnquorum_sim::cluster::{LocalCluster, Process, copy_directory};
use lnquorum_sim::peers::{Instruction, Resolution};
use lnquorum_storage::SECRETS_PER_PAGE;

use super::{DAILY_LIMIT_SAT, EXPECTED_FILE, Expected, PASSPHRASE_FILE, PAYMENT_MSAT};
use crate::node::fixture::{FORWARD_MSAT, FUNDING_SAT, Fixture, wait_until};
use crate::node::proxy::Sender;

const OUTPUT_VARIABLE: &str = "LNQUORUM_FIXTURE_DIRECTORY";

#[tokio::test]
#[ignore = "writes a new fixture; see docs/formats.md"]
async fn generate_format_fixture() {
    let output_directory = std::env::var_os(OUTPUT_VARIABLE).map(PathBuf::from);
    let output_directory = output_directory
        .filter(|path| path.is_absolute() && !path.exists())
        .unwrap_or_else(|| {
            panic!("{OUTPUT_VARIABLE} must be an absolute path that does not exist")
        });
    let mut fixture = Fixture::start_with(
        |options| (options.threshold, options.device_count) = (2, 3),
        shrink_slot_pool,
    )
    .await;
    for arguments in [
        &format!(
            "approval propose --dir . --output limits.proposal limits daily_spending_limit_sat={DAILY_LIMIT_SAT}"
        ),
        "approval approve --dir device0 --yes limits.proposal",
        "approval approve --dir device1 --yes limits.proposal",
        "approval submit --dir device0 limits.proposal",
    ] {
        run_in_cluster(&fixture.cluster, arguments);
    }
    let payment_hash = pay_under_daily_limit(&fixture).await;
    let invoice = format!("invoice --amount-msat {FORWARD_MSAT}");
    let invoice: Invoice =
        serde_json::from_str(&fixture.run_command(&invoice).await.unwrap()).unwrap();

    // Enough revocations for one sealed page and an incomplete one.
    while fixture.describe_peer(fixture.outgoing).await.local_number <= SECRETS_PER_PAGE {
        let payment_id = fixture.send_forward(Resolution::Fail).await;
        fixture.wait_for_outcome(payment_id).await;
    }
    fixture.wait_until_both_idle(0).await;
    let peer = fixture.describe_peer(fixture.outgoing).await;
    let summary = fixture.wait_until_idle(fixture.outgoing, 0).await;
    let last_secret = peer.secrets.derive_secret(peer.local_number - 1);

    // Each of the next three leaves one field of a note filled.
    fixture.deposit_to_wallet(2 * FUNDING_SAT).await;
    let opening = fixture
        .control
        .open_channel(fixture.get_peer_id(0), FUNDING_SAT);
    let funding_txid = opening.await.unwrap().funding_txid;
    let mut held_messages = Vec::new();
    for channel_id in [fixture.outgoing, fixture.incoming] {
        fixture
            .wait_for_summary(channel_id, |summary| summary.is_usable)
            .await;
        let interception =
            fixture
                .proxy
                .intercept_message(Sender::Node, channel_id, "commitment_signed");
        fixture.send_forward(Resolution::Hold).await;
        held_messages.push(interception.await);
    }

    let expected = Expected {
        deposit_address: fixture.control.get_info().await.unwrap().wallet_address,
        slot: summary.slot,
        balance_msat: peer.remote_balance_msat,
        secret_count: peer.local_number,
        first_secret: peer.secrets.derive_secret(0),
        last_secret,
        payment_hash,
        invoice_hash: invoice.payment_hash,
        funding_txid,
    };
    fixture.cluster.stop_all().unwrap();
    save_files(&fixture.cluster, &output_directory);
    let json = serde_json::to_string_pretty(&expected).unwrap();
    fs::write(output_directory.join(EXPECTED_FILE), json + "\n").unwrap();
}

fn shrink_slot_pool(cluster: &mut LocalCluster) {
    cluster
        .edit_coordinator_config(Name::Node, |config| {
            config.node.as_mut().unwrap().limits.slot_pool_size = 2;
        })
        .unwrap();
}

fn run_in_cluster(cluster: &LocalCluster, arguments: &str) {
    super::run_command(cluster.directory(), arguments);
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

/// Copies the files of the stopped `cluster`. Only device 0 keeps its store and its plaintext keys.
fn save_files(cluster: &LocalCluster, output_directory: &Path) {
    let directory = cluster.directory();
    fs::write(directory.join(PASSPHRASE_FILE), "fixture\n").unwrap();
    run_in_cluster(
        cluster,
        &format!("setup passphrase --dir device1 --new-passphrase-file {PASSPHRASE_FILE}"),
    );
    run_in_cluster(
        cluster,
        "setup backup --dir device1 --output device1.backup",
    );
    fs::remove_dir_all(directory.join("device1").join(DATA_DIRECTORY)).unwrap();
    fs::remove_file(cluster.get_directory(Process::Node).join(TOKEN_FILE)).unwrap();
    for name in ["device0", "device1", "node", "exchange"] {
        copy_directory(&directory.join(name), &output_directory.join(name)).unwrap();
    }
    for name in [PASSPHRASE_FILE, "device1.backup", "limits.proposal"] {
        fs::copy(directory.join(name), output_directory.join(name)).unwrap();
    }
}
