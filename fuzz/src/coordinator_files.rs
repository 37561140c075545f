//! Loads what a node or a watchtower stores, after the checksums.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, TryStreamExt};
use lnquorum_client::{Client, ClientOptions, MemoryLog, StepLog, StoreLog};
use lnquorum_crypto::IdentityKey;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, LedgerView};
use lnquorum_node::{NodeRecords, PaymentStore, reencode_data_log_entry, reencode_step_metadata};
use lnquorum_onchain::watchtower::run_watchtower;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Allowance, Cluster, Request};
use lnquorum_setup::ManifestFile;
use lnquorum_storage::{read_snapshot, write_snapshot};
use tempfile::TempDir;

use crate::file_tree::{FIXTURE_DIRECTORY, FileTree};
use crate::ledger_responses::build_client;
use crate::{RECORDING, run_future};

const SNAPSHOT_VERSION: i64 = 1;
const LEGACY_PAYMENT_FILES: [&str; 3] = ["invoices-v1", "receipts-v1", "payments-v1"];

/// Bytes without a length prefix.
struct RawBytes(Vec<u8>);

impl BorshSerialize for RawBytes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for RawBytes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        Ok(Self(bytes))
    }
}

fn copy_node_data() -> TempDir {
    FileTree::read_directory(format!("{FIXTURE_DIRECTORY}/format-3/running/node/data")).write_copy()
}

/// Starts a client that has no links.
async fn start_client(log: MemoryLog) -> Option<Client> {
    let cluster = RECORDING.cluster.keys.cluster.clone();
    let options = ClientOptions {
        log: Some(Arc::new(log)),
        ..ClientOptions::new(cluster, IdentityKey::from_seed(&[0; 32]))
    };
    Client::start(options).await.ok()
}

pub fn load_step_log(value: &[u8]) -> Option<()> {
    run_future(async {
        let (log, write) = (MemoryLog::default(), ([0; 5], Some(value.into())));
        log.commit(vec![write]).await.unwrap();
        let client = start_client(log).await?;
        let _ = (client.list_states(), client.get_health());
        Some(())
    })
}

pub fn build_step_log_seeds() -> Vec<Vec<u8>> {
    let directory = copy_node_data();
    let mut seeds = run_future(async {
        let log = StoreLog::open(directory.path().join("client")).await;
        log.unwrap().load().try_concat().await.unwrap()
    });
    // `CheckpointV3`, `StepV3` and `ChannelMetadataV1`.
    for certified in &RECORDING.certified_states {
        seeds.push(borsh::to_vec(&(6u8, certified, None::<()>)).unwrap());
    }
    for (request, _) in &RECORDING.exchanges {
        if let Request::Propose { step, .. } = request {
            seeds.push(borsh::to_vec(&(7u8, &step.step, "note", None::<()>)).unwrap());
        }
    }
    seeds.push(borsh::to_vec(&(8u8, 1u32, "annotation")).unwrap());
    seeds
}

pub fn decode_step_metadata(bytes: &[u8]) -> Option<()> {
    let encoded = reencode_step_metadata(bytes)?;
    assert_eq!(reencode_step_metadata(&encoded), Some(encoded));
    Some(())
}

pub fn build_step_metadata_seeds() -> Vec<Vec<u8>> {
    // Empty step metadata, and metadata with a history entry.
    vec![
        [&[1][..], &[0; 10]].concat(),
        [&[2][..], &[0; 10], &[1, 0, 0, 0], &[0; 30]].concat(),
    ]
}

pub fn decode_data_log_entry(bytes: &[u8]) -> Option<()> {
    assert_eq!(reencode_data_log_entry(bytes)?, bytes);
    Some(())
}

pub fn build_data_log_entry_seeds() -> Vec<Vec<u8>> {
    // An appended invoice, and a published close request.
    vec![
        [&[0, 1, 0, 0, 0, 0][..], &[7; 40]].concat(),
        [&[1, 1, 0, 0, 0, 8][..], &[1; 9]].concat(),
    ]
}

pub fn decode_host_message(bytes: &[u8]) -> Option<()> {
    let step_message = lnquorum_client::reencode_step_message(bytes);
    step_message
        .or(lnquorum_node::reencode_standby_message(bytes))
        .map(drop)
}

pub fn build_host_message_seeds() -> Vec<Vec<u8>> {
    // The write of a step's record, an empty update of the store, and a standby's greeting.
    vec![
        vec![0, 1, 0, 0, 0, 1, 1, 1, 0, 0, 0, 7],
        vec![0; 34],
        vec![0; 13],
    ]
}

fn load_payments(store: PaymentStore) -> Option<()> {
    NodeRecords::load(Arc::new(store)).ok().map(drop)
}

pub fn load_payment_records(bytes: &[u8]) -> Option<()> {
    load_payments(PaymentStore::from_records(borsh::from_slice(bytes).ok()?))
}

pub fn build_payment_record_seeds() -> Vec<Vec<u8>> {
    let directory = copy_node_data();
    let store = PaymentStore::open(directory.path()).unwrap();
    vec![borsh::to_vec(&store.take_snapshot().unwrap()).unwrap()]
}

pub fn migrate_payment_file(file_index: u8, bytes: &[u8]) -> Option<()> {
    let name = LEGACY_PAYMENT_FILES.get(usize::from(file_index))?;
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join(name), bytes).unwrap();
    load_payments(PaymentStore::open(directory.path()).ok()?)
}

pub fn build_payment_file_seeds() -> Vec<Vec<u8>> {
    let directory = copy_node_data();
    ((0..).zip(LEGACY_PAYMENT_FILES))
        .map(|(index, name)| [vec![index], fs::read(directory.path().join(name)).unwrap()].concat())
        .collect()
}

pub fn load_ledger_index(bytes: &[u8]) -> Option<()> {
    let path = format!("{FIXTURE_DIRECTORY}/format-3/running/node/manifest.bin");
    let manifest = ManifestFile::load(Path::new(&path)).unwrap();
    let cluster = Cluster::new(manifest.to_manifest().unwrap()).unwrap();
    let directory = TempDir::new().unwrap();
    let config = ChainTrackerConfig::for_accounts(&cluster, &Account::ALL)
        .with_data_directory(directory.path());
    let path = config.index_path.as_ref().unwrap();
    write_snapshot(path, SNAPSHOT_VERSION, &RawBytes(bytes.into())).unwrap();
    run_future(async {
        let chain_tracker = ChainTracker::start(build_client(&[]), config.clone());
        let mut outpoints = chain_tracker.list_spent_outpoints();
        for script in &config.wallet_scripts {
            let outputs = chain_tracker.list_wallet_outputs(script);
            outpoints.extend(outputs.into_iter().map(|(outpoint, _)| outpoint));
        }
        for outpoint in &outpoints {
            chain_tracker.get_unspent_output(outpoint).into_found();
            chain_tracker.get_spend(outpoint).into_found();
            chain_tracker.unwatch_outpoint(outpoint);
        }
        chain_tracker.get_progress();
        chain_tracker.store_index().await.unwrap();
        (!outpoints.is_empty()).then_some(())
    })
}

pub fn build_ledger_index_seeds() -> Vec<Vec<u8>> {
    let directory = copy_node_data();
    let path = directory.path().join("ledger-index.db");
    let RawBytes(bytes) = read_snapshot(&path, SNAPSHOT_VERSION).unwrap().unwrap();
    vec![bytes]
}

pub fn load_fee_budget(bytes: &[u8]) -> Option<()> {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("fee-budget.db");
    write_snapshot(&path, SNAPSHOT_VERSION, &RawBytes(bytes.into())).unwrap();
    run_future(async {
        let client = start_client(MemoryLog::default()).await.unwrap();
        let chain_tracker = ChainTracker::start(build_client(&[]), ChainTrackerConfig::default());
        let poll_interval = Duration::from_secs(1);
        // The first poll loads the file, and deletes it if it does not decode.
        run_watchtower(client, chain_tracker, poll_interval, Some(directory.path())).now_or_never();
    });
    path.exists().then_some(())
}

pub fn build_fee_budget_seeds() -> Vec<Vec<u8>> {
    let allowance = Allowance {
        slot: 1,
        first_htlc_id: 0,
        htlc_count: 1,
        amount_msat: 5_000_000,
        cltv_expiry: 400,
    };
    // The slot, the outpoint, the fee's source, the height and the fee.
    let entries = vec![(1u32, vec![0u8; 36], 0u8, 100u32, 500u64)];
    // The allowance, the HTLC's id, the slot, the HTLC's value and the share.
    let shares = vec![(allowance, 0u64, 2u32, 5000u64, 2500u64)];
    let arrival_indexes = vec![(allowance, 0u64)];
    vec![borsh::to_vec(&(entries, shares, arrival_indexes)).unwrap()]
}
