//! `lnquorum rotation`: the steps of a voter's host, and the node's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lnquorum_client::Client;
use lnquorum_crypto::VoterSet;
use lnquorum_device::commands::rotation::{self, Directories};
use lnquorum_ledger::{Follower, FollowerConfig, RpcClient};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::rotation::publish_drain;
use lnquorum_setup::{CoordinatorDirectory, Name};

/// The steps of a rotation.
#[derive(clap::Subcommand)]
pub enum Step {
    #[command(flatten)]
    Voter(rotation::Step),
    /// Step 4, on the host of the stopped node or gateway: finish its steps, and update the running voters.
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
    #[arg(long, default_value_t = 60)]
    timeout_s: u64,
}

pub fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Voter(step) => rotation::run(step),
        Step::Drain(args) => super::block_on(drain_node(args)),
    }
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
    let cluster = Cluster::new(directory.manifest.clone())?;
    let follower = Follower::start(
        RpcClient::new(&directory.config.ledger)?,
        FollowerConfig::for_accounts(&cluster, &[Account::FeeReserve])
            .with_data_directory(&directory.data_directory),
    );
    let client = Client::open(&directory, Arc::new(follower)).await;
    let client = client.context("expected the directory of a stopped node or gateway")?;
    let epoch = client
        .drain(replaced, Duration::from_secs(args.timeout_s))
        .await?;
    let path = publish_drain(&args.directories.exchange, epoch)?;
    println!(
        "Copy {} to every voter, stop the voters, and run `rotation switch`.",
        path.display()
    );
    Ok(())
}
