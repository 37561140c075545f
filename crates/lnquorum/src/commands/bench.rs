//! `lnquorum bench`: runs a workload file and checks its history.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use lnquorum_bench::run::{BenchOptions, ProgressSink, Report, TargetOptions, run_benchmark};
use lnquorum_bench::workload::Workload;

/// Arguments of `lnquorum bench`.
#[derive(clap::Args)]
pub struct Args {
    /// The workload file; see docs/benchmark.md.
    #[arg(long)]
    workload: PathBuf,
    /// Print the result as one JSON object.
    #[arg(long)]
    json: bool,
    /// Keep the cluster's files, arrivals.csv and latency.svg here, instead of in a temporary
    /// directory.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Number of witnesses [default: the largest valid count].
    #[arg(long, conflicts_with = "node_dir")]
    witnesses: Option<u8>,
    /// Run against the deployed test cluster whose node has this directory on this host.
    #[arg(long, requires = "operator_dir")]
    node_dir: Option<PathBuf>,
    /// With --node-dir: the directory of an operator key, to read the voters' records.
    #[arg(long, requires = "node_dir")]
    operator_dir: Option<PathBuf>,
    /// With --node-dir: the peer address of a standby node, which the peers also try.
    #[arg(long, requires = "node_dir")]
    standby_address: Vec<SocketAddr>,
    /// With --node-dir: the control address of a `sim-peers` process that runs a part of the peers.
    #[arg(long, requires = "node_dir")]
    peers_address: Vec<SocketAddr>,
}

/// Prints progress to stderr and the result to stdout. Fails if a promise was broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    let workload = Workload::read_file(&args.workload)
        .with_context(|| format!("invalid workload {}", args.workload.display()))?;
    let target = match args.node_dir.zip(args.operator_dir) {
        Some((node_directory, operator_directory)) => TargetOptions::Deployed {
            node_directory,
            operator_directory,
            standby_addresses: args.standby_address,
            shard_addresses: args.peers_address,
        },
        None => TargetOptions::Local {
            executable: std::env::current_exe()?,
            witness_count: args.witnesses,
        },
    };
    let report = run_workload(
        &workload,
        target,
        args.dir,
        0,
        Arc::new(|line| eprintln!("{line}")),
    )?;
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => println!("{report}"),
    }
    anyhow::ensure!(report.passed, "the run broke a promise");
    Ok(())
}

/// Runs `workload` until it ends or the process is interrupted.
pub(super) fn run_workload(
    workload: &Workload,
    target: TargetOptions,
    directory: Option<PathBuf>,
    min_node_balance_sat: u64,
    progress: ProgressSink,
) -> anyhow::Result<Report> {
    let mut temporary_directory = None;
    let output_directory = match directory {
        Some(directory) => directory,
        None => temporary_directory
            .insert(tempfile::tempdir()?)
            .path()
            .to_owned(),
    };
    let options = BenchOptions {
        target,
        output_directory,
        min_node_balance_sat,
        progress,
    };
    // Dropping the runtime waits for its blocking tasks, and so for the cluster's processes to be
    // killed, before the temporary directory is removed.
    tokio::runtime::Runtime::new()?.block_on(async {
        let shutdown = super::listen_for_shutdown()?;
        tokio::select! {
            result = run_benchmark(workload, &options) => Ok(result?),
            () = shutdown => anyhow::bail!("interrupted"),
        }
    })
}
