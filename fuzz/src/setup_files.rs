//! Repeats a device's key ceremony or handover after one of its files is replaced by the fuzzer's
//! bytes, with a valid checksum.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bitcoin::Network;
use lnquorum_crypto::Threshold;
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{Seal, SlotSeal};
use lnquorum_setup::rotation::{
    Handover, NextKeyCeremony, create_next_identity, create_next_roster, find_decided_manifest,
    publish_drain,
};
use lnquorum_setup::{
    InitOptions, KEY_FILE, KeyCeremony, MANIFEST_FILE, Progress, RosterFile, RosterOptions,
    SetupError, initialize_participant,
};
use tempfile::TempDir;

use crate::file_tree::FileTree;
use crate::recording::EPOCH;

const VOTERS: [&str; 4] = ["device0", "device1", "device2", "witness0"];
const EXCHANGE_DIRECTORY: &str = "exchange";
pub const CHECKSUM_BYTES: usize = 8;
/// The keys are random, so the files are kept for later runs, which can then reproduce a failure.
const CACHE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/setup-files.json");

type Advance = fn(&Path, &Path) -> Result<Progress, SetupError>;

const ADVANCE_FUNCTIONS: [Advance; 3] = [advance_ceremony, advance_handover, load_decision];

/// The files before the last round of the key ceremony and of the handover, and after the handover.
static STAGES: LazyLock<[FileTree; 3]> = LazyLock::new(|| {
    if !Path::new(CACHE_PATH).exists() {
        let json = serde_json::to_vec(&record_stages().map(|tree| tree.0));
        fs::write(CACHE_PATH, json.unwrap()).unwrap();
    }
    let stages: [_; 3] = serde_json::from_slice(&fs::read(CACHE_PATH).unwrap()).unwrap();
    stages.map(FileTree)
});

fn advance_ceremony(directory: &Path, exchange_directory: &Path) -> Result<Progress, SetupError> {
    let roster = RosterFile::load(exchange_directory)?;
    roster.check_identity_files(exchange_directory)?;
    KeyCeremony::open(directory, exchange_directory, roster.compute_fingerprint())?.advance()
}

fn advance_handover(directory: &Path, exchange_directory: &Path) -> Result<Progress, SetupError> {
    let slot_seal = SlotSeal {
        state: Some(([1; 32], Vec::new())),
        ..SlotSeal::default()
    };
    Handover::open(directory, exchange_directory, None)?.advance(|_, _| {
        let seal = Seal {
            epoch: Some(EPOCH),
            slots: [(1, slot_seal)].into(),
            ..Seal::default()
        };
        Ok((seal, Default::default()))
    })
}

fn load_decision(directory: &Path, _: &Path) -> Result<Progress, SetupError> {
    let manifest = find_decided_manifest(directory)?.map(Box::new);
    Ok(manifest.map_or(Progress::Waiting(Vec::new()), Progress::Complete))
}

/// Returns the files of the first voter and of the exchange directory.
fn read_stage(root: &Path) -> FileTree {
    let mut tree = FileTree::read_directory(root);
    (tree.0).retain(|path, _| path.starts_with(VOTERS[0]) || path.starts_with(EXCHANGE_DIRECTORY));
    tree
}

/// Runs `advance` on all voters until they are complete. Returns the files from which the first
/// voter completed, without the manifest that another voter may have published.
fn run_rounds(root: &Path, advance: Advance) -> FileTree {
    let (mut pending_names, mut stage) = (Vec::from(VOTERS), read_stage(root));
    while let Some(&first_name) = pending_names.first() {
        if first_name == VOTERS[0] {
            stage = read_stage(root);
        }
        pending_names.retain(|name| {
            let progress = advance(&root.join(name), &root.join(EXCHANGE_DIRECTORY));
            matches!(progress.unwrap(), Progress::Waiting(_))
        });
    }
    (stage.0).remove(&Path::new(EXCHANGE_DIRECTORY).join(MANIFEST_FILE));
    stage
}

fn record_stages() -> [FileTree; 3] {
    let directory = TempDir::new().unwrap();
    let root = directory.path();
    let exchange_directory = &root.join(EXCHANGE_DIRECTORY);
    for name in VOTERS.into_iter().chain(["node"]) {
        // Nothing connects to these addresses.
        let options = InitOptions {
            is_dormant: false,
            name: name.parse().unwrap(),
            address: Some(format!("{name}.example:9736")),
            listen: None,
            ledger: Some(RpcConfig::new("http://127.0.0.1:18443")),
            passphrase: None,
        };
        initialize_participant(&root.join(name), exchange_directory, options).unwrap();
    }
    let options = RosterOptions {
        checkpoint: None,
        threshold: Threshold::new(2, 3).unwrap(),
        witness_count: 1,
        network: Network::Regtest,
        limits: Default::default(),
        is_local: true,
    };
    RosterFile::create(exchange_directory, options).unwrap();
    let ceremony = run_rounds(root, advance_ceremony);

    fs::remove_dir_all(exchange_directory).unwrap();
    let directories = VOTERS.map(|name| root.join(name));
    for directory in &directories {
        create_next_identity(directory, exchange_directory).unwrap();
    }
    let roster = create_next_roster(&directories[0], exchange_directory).unwrap();
    let fingerprint = roster.compute_fingerprint();
    let mut ceremonies = Vec::from(directories.map(|directory| {
        NextKeyCeremony::open(&directory, exchange_directory, fingerprint, &[]).unwrap()
    }));
    while !ceremonies.is_empty() {
        ceremonies.retain_mut(|ceremony| !ceremony.advance().unwrap().is_empty());
    }
    publish_drain(exchange_directory, EPOCH).unwrap();
    let handover = run_rounds(root, advance_handover);
    fs::remove_dir_all(exchange_directory).unwrap();
    [ceremony, handover, read_stage(root)]
}

/// Yields the stage's index, the path and the content of each file that has a checksum. It omits
/// key files, because a mutated one can prompt for a passphrase.
fn iter_files() -> impl Iterator<Item = (usize, &'static PathBuf, &'static Vec<u8>)> {
    (STAGES.iter().enumerate())
        .flat_map(|(index, tree)| tree.0.iter().map(move |(path, bytes)| (index, path, bytes)))
        .filter(|(_, path, bytes)| bytes.starts_with(b"lnquorum ") && !path.ends_with(KEY_FILE))
}

pub fn append_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &blake3::hash(bytes).as_bytes()[..CHECKSUM_BYTES]].concat()
}

pub fn advance_with_file(file_index: u8, bytes: &[u8]) -> Option<()> {
    let (stage_index, path, _) = iter_files().nth(file_index.into())?;
    let directory = STAGES[stage_index].write_copy();
    let root = directory.path();
    fs::write(root.join(path), append_checksum(bytes)).unwrap();
    match ADVANCE_FUNCTIONS[stage_index](&root.join(VOTERS[0]), &root.join(EXCHANGE_DIRECTORY)) {
        Ok(Progress::Complete(manifest)) => manifest.to_manifest().ok().map(drop),
        _ => None,
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    ((0..).zip(iter_files()))
        .map(|(index, (_, _, bytes))| [&[index], &bytes[..bytes.len() - CHECKSUM_BYTES]].concat())
        .collect()
}
