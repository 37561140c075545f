//! `lnquorum rotation`: the steps of a voter's host, and the node's.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use lnquorum_client::{Client, ClientError};
use lnquorum_crypto::VoterSet;
use lnquorum_device::commands::rotation::{self, Directories, Rounds, RunArgs};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::{Cluster, Epoch};
use lnquorum_setup::rotation::{
    DrainRequest, FencedMarker, format_refusal_file_name, publish_address, publish_drain,
};
use lnquorum_setup::{
    CoordinatorDirectory, Fingerprint, MANIFEST_FILE, Name, RosterFile, SetupError,
};

const DEFAULT_TIMEOUT_S: u64 = 60;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// The steps of a rotation.
#[derive(clap::Subcommand)]
pub enum Step {
    #[command(flatten)]
    Voter(rotation::Step),
    /// Step 5, on the node's host: finish the node's steps, and bring the voters to one state.
    Drain(DrainArgs),
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    directories: Directories,
    /// The voters that are replaced, as for `rotation keygen`.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    replace: Vec<Name>,
    /// How long to wait for the other voters.
    #[arg(long, default_value_t = DEFAULT_TIMEOUT_S)]
    timeout_s: u64,
    /// Pause a running node until the voters have switched, and install the next manifest. Without it, stop the node first.
    #[arg(long, requires = "fingerprint")]
    wait: bool,
    /// The fingerprint of the next roster.
    #[arg(long, requires = "wait")]
    fingerprint: Option<Fingerprint>,
}

pub fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Voter(rotation::Step::Run(args)) if args.drain => {
            (args.directories.clone()).run_with_relay(|| run_node_steps(args))
        }
        Step::Voter(step) => rotation::run(step),
        Step::Drain(args) => {
            (args.directories.clone()).run_with_relay(|| super::block_on(drain_node(args)))
        }
    }
}

fn run_node_steps(args: RunArgs) -> anyhow::Result<()> {
    args.run_steps(|fingerprint| {
        super::block_on(drain_node(DrainArgs {
            directories: args.directories.clone(),
            replace: args.replace.clone(),
            timeout_s: DEFAULT_TIMEOUT_S,
            wait: true,
            fingerprint: Some(fingerprint),
        }))
    })
}

async fn drain_node(args: DrainArgs) -> anyhow::Result<()> {
    let directory = CoordinatorDirectory::load(&args.directories.dir)?;
    let (name, voter_names) = (directory.name, directory.voter_names());
    anyhow::ensure!(
        name == Name::Node,
        "expected the directory of node, got that of {name}"
    );
    let mut replaced = VoterSet::EMPTY;
    for name in args.replace {
        let index = voter_names.iter().position(|voter| *voter == name);
        replaced.insert(index.with_context(|| format!("the roster has no voter {name}"))? as u8);
    }
    let Directories { dir, exchange, .. } = &args.directories;
    let timeout = Duration::from_secs(args.timeout_s);
    if let Some(expected) = args.fingerprint {
        let actual = RosterFile::load(exchange)?.compute_fingerprint();
        anyhow::ensure!(
            actual == expected,
            SetupError::FingerprintMismatch { expected, actual }
        );
    }
    publish_address(dir, name, exchange)?;
    // The voters can switch with the `node.drain` of an earlier run, and then refuse the old manifest.
    let manifest_path = exchange.join(MANIFEST_FILE);
    let is_decided = || args.wait && manifest_path.exists();
    // A running node that fails to drain itself stops, and this command then drains its log.
    let submit_request = || DrainRequest::submit(dir, replaced, timeout / 2);
    let was_running = Client::is_log_open(&directory);
    let pause = (args.wait && !is_decided())
        .then(submit_request)
        .transpose()?;
    let mut epoch = match &pause {
        Some((request, _)) => {
            let answer = wait_for_node(request, dir, &directory, timeout);
            run_until_decided(answer, is_decided).await?.flatten()
        }
        None => None,
    };
    if epoch.is_none() && !is_decided() {
        anyhow::ensure!(
            !FencedMarker::is_active(dir),
            "the node of {} is fenced, and a drain there would fence the active one; use its directory",
            dir.display()
        );
        let lock_timeout = if args.wait { timeout } else { Duration::ZERO };
        let (client, ledger) = open_client(&directory, lock_timeout).await?;
        let drain = async {
            tokio::select! {
                result = client.drain(replaced, timeout) => Ok(result?),
                never = watch_fundings(&client, &ledger) => match never {},
            }
        };
        epoch = run_until_decided(drain, is_decided).await?;
        if epoch.is_none() {
            client.shut_down().await;
        }
    }
    if let Some(epoch) = epoch {
        let path = publish_drain(exchange, epoch)?;
        println!(
            "Wrote {}, which `rotation switch` needs on every voter.",
            path.display()
        );
    }
    let Some(fingerprint) = args.fingerprint else {
        return Ok(());
    };
    let rounds = Rounds {
        directories: args.directories,
        wait: true,
    };
    // A refused attempt ends this command, so that the node resumes.
    rounds.join_next_roster(fingerprint, was_running, || {
        for (&name, epoch) in voter_names.iter().flat_map(|name| Some(name).zip(epoch)) {
            let file_name = format_refusal_file_name(name, epoch);
            anyhow::ensure!(
                !rounds.directories.exchange.join(file_name).exists(),
                "`rotation switch` has failed on {name}, and its error names the next action"
            );
        }
        Ok(())
    })
}

/// Returns the result of `task`, or `None` if `is_decided` becomes true first.
async fn run_until_decided<T>(
    task: impl Future<Output = anyhow::Result<T>>,
    is_decided: impl Fn() -> bool,
) -> anyhow::Result<Option<T>> {
    let decision = async {
        while !is_decided() {
            tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
        }
    };
    tokio::select! {
        result = task => result.map(Some),
        () = decision => Ok(None),
    }
}

/// Makes `ledger` show whether each channel with an unfinished step is closed.
async fn watch_fundings(client: &Client, ledger: &ChainTracker) -> Infallible {
    loop {
        for slot in client.list_unfinished_slots() {
            if let Some(state) = client.get_state(slot)
                && let Some(channel) = &state.channel
            {
                ledger.watch_channel(channel);
            }
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

/// Returns the epoch of a node that has drained itself, or `None` once no process has the log open.
async fn wait_for_node(
    request: &DrainRequest,
    path: &Path,
    directory: &CoordinatorDirectory,
    timeout: Duration,
) -> anyhow::Result<Option<Epoch>> {
    let started_at = Instant::now();
    while Client::is_log_open(directory) {
        if let Some(epoch) = request.find_result(path) {
            return Ok(Some(epoch));
        }
        anyhow::ensure!(
            started_at.elapsed() < timeout,
            "expected the directory of a node or of a stopped gateway, but its log is still open after {timeout:?}"
        );
        tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
    }
    Ok(None)
}

/// Waits up to `timeout` for a running node to close its log.
async fn open_client(
    directory: &CoordinatorDirectory,
    timeout: Duration,
) -> anyhow::Result<(Client, Arc<ChainTracker>)> {
    let (cluster, started_at) = (Cluster::new(directory.manifest.clone())?, Instant::now());
    let rpc = RpcClient::new(&directory.config.ledger)?;
    let ledger = Arc::new(ChainTracker::start(
        rpc,
        ChainTrackerConfig::for_accounts(&cluster, &[]),
    ));
    loop {
        match Client::open(directory, ledger.clone()).await {
            Err(ClientError::Log(_)) if started_at.elapsed() < timeout => {
                tokio::time::sleep(LOCK_RETRY_INTERVAL).await
            }
            result => {
                let client =
                    result.context("expected the directory of a stopped node or gateway")?;
                return Ok((client, ledger));
            }
        }
    }
}
