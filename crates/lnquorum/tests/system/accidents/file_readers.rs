//! For each kind of stored file, the product's code that reads it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use anyhow::{Result, ensure};
use lnquorum_gateway::proto::ChannelRequest;
use lnquorum_gateway::proto::signer_client::SignerClient;
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, Gateway, build_client_tls_config};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_node::control::ControlClient;
use lnquorum_protocol::history::{HistoryChunk, HistoryRange};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{AdminOperation, Proposal};
use lnquorum_setup::{
    ApprovalError, Console, CoordinatorDirectory, DATA_DIRECTORY, KeyCeremony, KeyFile, Name,
    ProposalFile, RosterFile, VoterDirectory, get_unix_time_s,
};
use lnquorum_storage::{Batch, StorageError, Store, Table};
use lnquorum_testkit::cluster::copy_directory;
use tokio::runtime::Handle;

/// Reads a copy of a participant's directory, and describes what it has read.
type ReadFunction = Box<dyn Fn(&Path) -> Result<String>>;

pub struct FileReader {
    /// The subdirectory that `read` needs.
    pub scope: PathBuf,
    pub read: ReadFunction,
}

/// Returns the reader of `file`, which is relative to the participant's `directory`.
pub fn select_reader(cluster_root: &Path, directory: &Path, file: &Path) -> FileReader {
    let is_store = |path: &&Path| directory.join(path).join("FORMAT").exists();
    if let Some(store) = file.ancestors().find(is_store).map(Path::to_owned) {
        let history = OnceLock::new();
        return FileReader {
            scope: store.clone(),
            read: Box::new(move |copy| read_store(&copy.join(&store), &history)),
        };
    }
    let root = cluster_root.to_owned();
    let read: ReadFunction = match file.to_str().unwrap() {
        "keys.bin" | "manifest.bin" | "config.toml" => Box::new(read_participant),
        "data/payments.watermark" => Box::new(read_payments),
        "approvals.bin" | "approvals.watermark" => {
            Box::new(move |copy| read_approval_log(copy, &root))
        }
        "control.token" => Box::new(read_control_token),
        name if name.ends_with(".contribution") => {
            Box::new(move |copy| repeat_key_generation(copy, &root))
        }
        name if name.starts_with("data/ledger-index.db") => Box::new(read_ledger_index),
        name if name.starts_with("data/fee-budget.") => {
            Box::new(|copy| read_snapshot_file(copy, "fee-budget.db"))
        }
        name if name.starts_with("data/claimable-htlcs.db") => {
            Box::new(|copy| read_snapshot_file(copy, "claimable-htlcs.db"))
        }
        name if name.starts_with(CREDENTIALS_DIRECTORY) => Box::new(call_gateway),
        name => panic!("no reader is listed for the stored file {name}"),
    };
    FileReader {
        scope: PathBuf::new(),
        read,
    }
}

fn read_participant(directory: &Path) -> Result<String> {
    Ok(if KeyFile::load(directory)?.name.is_voter() {
        let loaded = VoterDirectory::load(directory)?;
        let commitments = loaded.group_keys.map(|keys| keys.compute_commitments());
        let identity = loaded.identity.public_identity();
        format!(
            "{:?}",
            (identity, commitments, loaded.manifest, loaded.config)
        )
    } else {
        let loaded = CoordinatorDirectory::load(directory)?;
        format!(
            "{:?}",
            (
                loaded.identity.public_identity(),
                loaded.manifest,
                loaded.config
            )
        )
    })
}

/// Returns a hash of all records. The first call fills `history`. Later calls require that each of
/// its secrets is stored or is a gap, which a voter copies from the others.
fn read_store(path: &Path, history: &OnceLock<BTreeMap<u32, HistoryChunk>>) -> Result<String> {
    let (store, mut hasher) = (Store::open(path)?, blake3::Hasher::new());
    for table in 0..16 {
        store.scan(Table(table), |key, value| {
            hasher.update(&borsh::to_vec(&(table, key, value)).unwrap());
            Ok::<_, StorageError>(())
        })?;
    }
    store.flush_history()?;
    let history = history.get_or_init(|| {
        let chunks = store.list_histories().into_iter().filter_map(|summary| {
            let range = HistoryRange {
                start: 0,
                end: summary.entry_count,
            };
            Some((
                summary.slot,
                store.read_chunk(summary.slot, range).unwrap()?,
            ))
        });
        chunks.collect()
    });
    for (&slot, chunk) in history {
        // A voter records the head of each state that it loads.
        let mut batch = Batch::default();
        batch.advance_history(slot, chunk.compute_end_head());
        store.commit(batch)?;
        for (number, entry) in (chunk.previous.count..).zip(&chunk.entries) {
            let range = HistoryRange {
                start: number,
                end: number + 1,
            };
            let is_correct = match store.read_chunk(slot, range)? {
                Some(stored) => stored.entries.last() == Some(entry),
                None => (store.list_gaps(slot).0.iter()).any(|gap| {
                    gap.slot == slot && (gap.range.start..gap.range.end).contains(&number)
                }),
            };
            ensure!(
                is_correct,
                "entry {number} of slot {slot} is wrong, or lost without a gap"
            );
        }
    }
    Ok(hasher.finalize().to_string())
}

/// Returns the console's verdict on an amendment that conflicts with the last approved one.
fn read_approval_log(directory: &Path, cluster_root: &Path) -> Result<String> {
    let console = Console::open(directory)?;
    let approved = ProposalFile::load(&cluster_root.join("amendment3"), console.cluster())?;
    let mut proposal: Proposal = approved.approval.proposal;
    if let AdminOperation::Amend(settings) = &mut proposal.admin_operation {
        settings.suspended = true;
    }
    let file = ProposalFile::new(console.cluster(), proposal, approved.amendments)?;
    match console.check_proposal(&file, get_unix_time_s()) {
        Err(ApprovalError::ConflictingAmendment { .. }) => Ok("refused".into()),
        result => Ok(result.map(|()| "accepted".into())?),
    }
}

fn repeat_key_generation(directory: &Path, cluster_root: &Path) -> Result<String> {
    let exchange = directory.join("exchange");
    copy_directory(&cluster_root.join("exchange"), &exchange)?;
    let fingerprint = RosterFile::load(&exchange)?.compute_fingerprint();
    Ok(format!(
        "{:?}",
        KeyCeremony::open(directory, &exchange, fingerprint)?.advance()?
    ))
}

fn read_control_token(directory: &Path) -> Result<String> {
    let address = CoordinatorDirectory::load(directory)?
        .config
        .node
        .unwrap()
        .control_listen;
    Handle::current().block_on(async {
        let control = ControlClient::connect(address, directory).await?;
        Ok(control.list_channels().await?.len().to_string())
    })
}

fn read_payments(directory: &Path) -> Result<String> {
    let store = lnquorum_node::PaymentStore::open(&directory.join(DATA_DIRECTORY))?;
    Ok(format!("{:?}", store.take_snapshot()?))
}

fn read_snapshot_file(directory: &Path, file_name: &str) -> Result<String> {
    struct Encoding(Vec<u8>);
    impl borsh::BorshDeserialize for Encoding {
        fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
            let mut bytes = Vec::new();
            reader.read_to_end(&mut bytes).map(|_| Self(bytes))
        }
    }
    let path = directory.join(DATA_DIRECTORY).join(file_name);
    let encoding: Option<Encoding> = lnquorum_storage::read_snapshot(&path, 1)?;
    Ok(format!("{:?}", encoding.map(|encoding| encoding.0)))
}

fn read_ledger_index(directory: &Path) -> Result<String> {
    let operator = lnquorum_admin::Operator::load(directory)?;
    // An index of other accounts would be discarded unread.
    let accounts: &[Account] = match KeyFile::load(directory)?.name {
        Name::Device(_) | Name::Witness(_) => &Account::RESERVE,
        _ => &Account::ALL,
    };
    let config = ChainTrackerConfig::for_accounts(operator.cluster(), accounts)
        .with_data_directory(&directory.join(DATA_DIRECTORY));
    let chain_tracker = ChainTracker::start(RpcClient::new(operator.ledger())?, config);
    Handle::current().block_on(chain_tracker.wait_until_synced());
    let scripts = accounts
        .iter()
        .map(|&account| operator.cluster().get_script(account));
    let outputs =
        BTreeMap::from_iter(scripts.flat_map(|script| chain_tracker.list_wallet_outputs(script)));
    Ok(format!("{outputs:?}"))
}

/// Returns the gateway's answer to a caller with the stored credentials.
fn call_gateway(directory: &Path) -> Result<String> {
    // A second gateway would fence the first.
    static RUNNING_GATEWAY: Mutex<()> = Mutex::new(());
    let _guard = RUNNING_GATEWAY.lock();
    Handle::current().block_on(async {
        let gateway = Gateway::open(directory).await?;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let endpoint =
            tonic::transport::Endpoint::new(format!("https://{}", listener.local_addr()?))?;
        let call = async {
            let tls_config = build_client_tls_config(&directory.join(CREDENTIALS_DIRECTORY))?;
            let mut signer = SignerClient::new(endpoint.tls_config(tls_config)?.connect().await?);
            let status = signer
                .get_channel(ChannelRequest { slot: 999_999 })
                .await
                .unwrap_err();
            ensure!(std::error::Error::source(&status).is_none(), status);
            Ok("answered".into())
        };
        let mut result = None;
        gateway
            .serve(listener, async { result = Some(call.await) })
            .await?;
        result.unwrap()
    })
}
