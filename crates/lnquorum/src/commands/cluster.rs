//! `lnquorum cluster`: a whole test cluster on this machine.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use lnquorum_channel::wire::NodeKey;
use lnquorum_setup::{CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, read_toml};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, stop_cluster_owner};

const READY_LINE: &str = "The cluster is running.";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Generate keys and start a ledger, the voters, two watchtowers and a node in the background.
    Up(UpArgs),
    /// Like `up`, but in the foreground, until Ctrl-C or `down`.
    Run(UpArgs),
    /// Print the node's ID@HOST:PORT, for another node's `peer connect`.
    Address {
        /// The cluster's directory.
        #[arg(long)]
        dir: PathBuf,
    },
    /// Stop every process of the cluster.
    Down {
        /// The cluster's directory.
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct UpArgs {
    /// The cluster's directory. A stopped cluster in it is replaced: its ledger was in memory.
    #[arg(long)]
    dir: PathBuf,
    /// Devices needed to sign.
    #[arg(long, value_name = "K", default_value_t = 3)]
    threshold: u8,
    /// Voters that hold key shares.
    #[arg(long, value_name = "N", default_value_t = 5)]
    devices: u8,
    /// Voters without key shares [default: 3K-2-N, with which any K-1 voters may fail].
    #[arg(long, value_name = "W")]
    witnesses: Option<u8>,
    /// Has no effect: both watchtowers always start.
    #[arg(long, hide = true)]
    watchtower: bool,
    /// Start no node, to connect your own with the keys in DIR/node.
    #[arg(long)]
    no_node: bool,
    /// Seconds between the ledger's blocks. With 0 it mines only on request.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    block_interval_s: u32,
    /// Use the ledger of the running cluster in DIR, so that the two nodes can have channels.
    #[arg(long, value_name = "DIR", conflicts_with = "block_interval_s")]
    ledger_of: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Up(args) => start_in_background(&args),
        Action::Run(args) => super::block_on(run_in_foreground(args)),
        Action::Address { dir } => {
            let directory = CoordinatorDirectory::load(&dir.join("node"))?;
            let config =
                (directory.config.node.as_ref()).context("config.toml has no table [node]")?;
            let node_id = NodeKey::derive(&directory.identity).get_node_id();
            println!("{}@{}", node_id.0, config.peer_listen);
            Ok(())
        }
        Action::Down { dir } => {
            match stop_cluster_owner(&dir)? {
                true => println!("The cluster in {} has stopped.", dir.display()),
                false => println!("No cluster is running in {}.", dir.display()),
            }
            Ok(())
        }
    }
}

/// Starts `cluster run` and relays its output until it is ready. If this process dies first,
/// `cluster run` fails to write to the pipe and stops.
fn start_in_background(args: &UpArgs) -> anyhow::Result<()> {
    let (reader, writer) = std::io::pipe()?;
    let mut supervisor = Command::new(std::env::current_exe()?)
        .args(["cluster", "run", "--dir"])
        .arg(&args.dir)
        .args([
            format!("--threshold={}", args.threshold),
            format!("--devices={}", args.devices),
        ])
        .args(match &args.ledger_of {
            Some(directory) => ["--ledger-of".into(), directory.clone().into_os_string()],
            None => [
                "--block-interval-s".into(),
                args.block_interval_s.to_string().into(),
            ],
        })
        .args(args.witnesses.map(|count| format!("--witnesses={count}")))
        .args(args.watchtower.then_some("--watchtower"))
        .args(args.no_node.then_some("--no-node"))
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(writer.try_clone()?)
        .stderr(writer)
        .spawn()
        .context("cannot start `cluster run`")?;
    let mut output = String::new();
    for line in BufReader::new(reader).lines() {
        let line = line?;
        if line == READY_LINE {
            println!(
                "{output}{line} Stop it with `lnquorum cluster down --dir {}`.",
                args.dir.display()
            );
            return Ok(());
        }
        output = output + &line + "\n";
    }
    supervisor.wait()?;
    bail!("{}", output.trim_start_matches("error: ").trim_end())
}

async fn run_in_foreground(args: UpArgs) -> anyhow::Result<()> {
    let shutdown = super::listen_for_shutdown()?;
    let mut cluster = LocalCluster::launch(ClusterOptions {
        threshold: args.threshold,
        device_count: args.devices,
        witness_count: args.witnesses,
        starts_node: !args.no_node,
        shared_ledger_url: args.ledger_of.as_deref().map(read_ledger_url).transpose()?,
        block_interval: (args.block_interval_s > 0)
            .then(|| Duration::from_secs(args.block_interval_s.into())),
        ..ClusterOptions::for_deployment(std::env::current_exe()?, args.dir)
    })?;
    print_processes(&cluster);
    shutdown.await;
    Ok(cluster.stop_all()?)
}

fn read_ledger_url(directory: &Path) -> anyhow::Result<String> {
    let config: CoordinatorConfig = read_toml(&directory.join("node").join(CONFIG_FILE))
        .with_context(|| format!("{} has no local cluster", directory.display()))?;
    Ok(config.ledger.url)
}

fn print_processes(cluster: &LocalCluster) {
    println!("{:<11} {:>8}  ADDRESS", "PROCESS", "PID");
    for process in cluster.list_processes() {
        let address = match process {
            Process::Ledger => cluster.get_ledger_config().url,
            Process::Voter(index) => cluster.get_voter_address(index).to_string(),
            Process::Node => cluster.get_node_config().peer_listen.to_string(),
            Process::Watchtower | Process::SecondWatchtower | Process::Other(_) => "-".into(),
        };
        let pid = cluster.get_pid(process).unwrap_or_default();
        println!("{:<11} {pid:>8}  {address}", cluster.get_name(process));
    }
    println!(
        "Logs are in {}.",
        cluster.directory().join("logs").display()
    );
    println!("{READY_LINE}")
}
