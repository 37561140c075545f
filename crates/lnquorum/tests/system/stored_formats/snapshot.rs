//! A snapshot of a 2-of-3 cluster that a test can resume: its directories, blocks and peers.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use bitcoin::Txid;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use lnquorum_node::control::HistoryEntry;
use lnquorum_setup::{CONFIG_FILE, CoordinatorConfig, KEY_FILE, Name, VoterConfig};
use lnquorum_setup::{read_toml, write_toml};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, copy_directory};
use lnquorum_testkit::ledger::LedgerClient;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::onchain::ledger_account::list_blocks;

pub const RUNNING_DIRECTORY: &str = "running";
pub const RECOVERY_DIRECTORY: &str = "recovery";
/// The running cluster after a rotation that replaced device 2, from format 4 on.
pub const ROTATED_DIRECTORY: &str = "rotated";
/// The backup of device 0 in [`ROTATED_DIRECTORY`].
pub const BACKUP_FILE: &str = "device0.backup";
/// An unfunded channel that the rotation has retired, from format 5 on. It is above the node's pool.
pub const RETIRED_SLOT: u32 = 100;
/// The directory of the recovery's coordinator, and the approved plan.
pub const RESCUE_DIRECTORY: &str = "rescue";
pub const PLAN_FILE: &str = "plan.proposal";
pub const PEERS_FILE: &str = "peers.bin";
const BLOCKS_FILE: &str = "blocks.json";
/// The fee reserve's deposits total the default `fee_reserve_sat`.
pub const FEE_RESERVE_SAT: u64 = 10_000_000;
/// What is in the wallet before it funds one channel.
pub const DEPOSITS_SAT: [u64; 3] = [1_500_000, 200_000, 200_000];

/// What the generator learned from the peers, the ledger and the control socket.
#[derive(Serialize, Deserialize)]
pub struct Expected {
    pub deposit_address: String,
    /// Peer 0 has independent secrets on it, and has offered each HTLC in flight.
    pub incoming: ExpectedChannel,
    /// Peer 1 has a shachain on it. It holds one HTLC, and lacks the commitment with a second.
    pub outgoing: ExpectedChannel,
    /// It has one offered HTLC and a close certificate. No mempool has its commitment.
    pub closing: ExpectedChannel,
    pub commitment_txid: Txid,
    /// The expiry of the closing channel's HTLC.
    pub closing_expiry: u32,
    /// The payments of peer 0 that are in flight: the closing channel's, and the other three.
    pub closing_payment_id: u64,
    pub held_payment_id: u64,
    pub unsent_payment_ids: [u64; 2],
    /// The payment under the daily limit.
    #[serde(with = "hex")]
    pub payment_hash: [u8; 32],
    #[serde(with = "hex")]
    pub invoice_hash: [u8; 32],
    /// The channel that we fund. Until the recovery, no block has its funding transaction.
    #[serde(with = "hex")]
    pub opening_channel_id: [u8; 32],
    pub funding_txid: Txid,
    /// The node's history, from format 4 on.
    #[serde(default)]
    pub history: Vec<HistoryEntry>,
    /// From format 5 on, an invoice's part on `outgoing`, which its balance lacks. It has an inbound payment record,
    /// and the other part is fulfilled on `incoming`.
    #[serde(default)]
    pub pending_part_msat: u64,
}

/// A peer's view of a channel.
#[derive(Serialize, Deserialize)]
pub struct ExpectedChannel {
    #[serde(with = "hex")]
    pub channel_id: [u8; 32],
    pub slot: u32,
    pub funding_outpoint: bitcoin::OutPoint,
    /// Our balance with the HTLCs that we offered.
    pub balance_msat: u64,
    /// The numbers of secrets that the peer has sent and received.
    pub secret_count: u64,
    pub revoked_count: u64,
    #[serde(with = "hex")]
    pub first_secret: [u8; 32],
    #[serde(with = "hex")]
    pub last_secret: [u8; 32],
}

/// The blocks after those of a new simulated ledger.
#[derive(Serialize, Deserialize)]
struct Blocks {
    start_height: u32,
    /// The transactions of each block, without the coinbase, in hexadecimal.
    transactions: Vec<Vec<String>>,
}

pub fn configure_cluster(options: &mut ClusterOptions) {
    (options.threshold, options.device_count) = (2, 3);
    (options.limits, options.funds_fee_reserve) = (Default::default(), false);
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> T {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

pub fn write_json(path: &Path, value: &impl Serialize) {
    fs::write(path, serde_json::to_string_pretty(value).unwrap() + "\n").unwrap();
}

/// Copies the directories `names` of the stopped `cluster`, and its blocks above `start_height`.
pub async fn save_snapshot(
    cluster: &LocalCluster,
    names: &[&str],
    start_height: u32,
    output_directory: &Path,
) {
    for name in names {
        let target = output_directory.join(name);
        copy_directory(&cluster.directory().join(name), &target).unwrap();
        remove_transient_files(&target);
    }
    let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
    let blocks = list_blocks(&ledger, start_height).await;
    let encode_block = |block: &Vec<_>| block.iter().map(serialize_hex).collect();
    let blocks = Blocks {
        start_height,
        transactions: blocks.iter().map(encode_block).collect(),
    };
    write_json(&output_directory.join(BLOCKS_FILE), &blocks);
}

/// Removes the control token and SQLite's shared memory, which each start creates anew.
fn remove_transient_files(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            remove_transient_files(&path);
        } else if (path.extension()).is_some_and(|suffix| suffix == "db-shm" || suffix == "token") {
            fs::remove_file(path).unwrap();
        }
    }
}

/// Replaces the participants of the new `cluster` with those in `snapshot_directory`, at the
/// addresses of `cluster`, and starts its ledger with the snapshot's blocks. The faucet is spent.
pub async fn restore_snapshot(cluster: &mut LocalCluster, snapshot_directory: &Path) {
    let node_path = cluster.get_directory(Process::Node).join(CONFIG_FILE);
    let addresses: CoordinatorConfig = read_toml(&node_path).unwrap();
    for entry in fs::read_dir(snapshot_directory).unwrap() {
        let source = entry.unwrap().path();
        let name = source.file_name().unwrap().to_str().unwrap();
        let target = cluster.directory().join(name);
        if !source.is_dir() {
            fs::copy(&source, target).unwrap();
            continue;
        }
        copy_directory(&source, &target).unwrap();
        // Git does not keep the private modes.
        fs::set_permissions(target.join(KEY_FILE), Permissions::from_mode(0o600)).unwrap();
        let is_named =
            |voter: &u8| name.parse::<Name>().ok() == Some(cluster.get_voter_name(*voter));
        if let Some(voter) = (0..cluster.voter_count()).find(is_named) {
            let set_addresses = |config: &mut VoterConfig| {
                config.listen = Some(cluster.get_voter_address(voter));
                config.ledger = addresses.ledger.clone();
            };
            cluster.edit_voter_config(voter, set_addresses).unwrap();
        } else {
            set_coordinator_addresses(&target.join(CONFIG_FILE), &addresses);
        }
    }

    cluster.start(Process::Ledger).unwrap();
    cluster.wait_until_listening(Process::Ledger).unwrap();
    let ledger = LedgerClient::new(&cluster.get_ledger_config()).unwrap();
    let blocks: Blocks = read_json(&snapshot_directory.join(BLOCKS_FILE));
    assert_eq!(ledger.mine(0).await.unwrap(), blocks.start_height);
    for block in blocks.transactions {
        let decode = |text: &String| deserialize_hex(text).unwrap();
        let transactions: Vec<_> = block.iter().map(decode).collect();
        ledger.mine_transactions(&transactions).await.unwrap();
    }
}

fn set_coordinator_addresses(path: &Path, addresses: &CoordinatorConfig) {
    let mut config: CoordinatorConfig = read_toml(path).unwrap();
    config.ledger = addresses.ledger.clone();
    for (name, address) in &mut config.voters {
        address.clone_from(&addresses.voters[name]);
    }
    if let (Some(node), Some(source)) = (&mut config.node, &addresses.node) {
        (node.peer_listen, node.control_listen) = (source.peer_listen, source.control_listen);
    }
    write_toml(path, &config).unwrap();
}

/// Starts `recover sweep` with the plan in the directory of `cluster`.
pub fn spawn_sweep(cluster: &mut LocalCluster) -> Process {
    let build_path = |name| cluster.directory().join(name).display().to_string();
    let (directory, plan) = (build_path(RESCUE_DIRECTORY), build_path(PLAN_FILE));
    let arguments = [
        "recover",
        "sweep",
        "--slot-count=0",
        "--dir",
        &directory,
        "--plan",
        &plan,
    ];
    cluster.spawn("sweep", arguments).unwrap()
}
