//! `lnquorum watchtower`: closes, sweeps and punishes from the voters' records.

use std::path::PathBuf;
use std::time::Duration;

use lnquorum_chain::{Follower, FollowerConfig, RpcClient};
use lnquorum_client::Client;
use lnquorum_onchain::watchtower::run_watchtower;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::CoordinatorDirectory;

/// Arguments of `lnquorum watchtower`.
#[derive(clap::Args)]
pub struct Args {
    /// The watchtower's directory.
    #[arg(long = "dir")]
    directory: PathBuf,
    /// Seconds between two reads of the voters' records. Each block causes a read too.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    poll_interval_s: u64,
}

/// Runs the watchtower until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    let directory = CoordinatorDirectory::load(&args.directory)?;
    super::block_on(async {
        let shutdown = super::listen_for_shutdown()?;
        let rpc = RpcClient::new(&directory.config.ledger)?;
        let client = Client::connect(&directory).await?;
        let config = FollowerConfig::for_accounts(client.cluster(), &Account::ALL);
        let follower = Follower::start(rpc, config.with_data_directory(&directory.data_directory));
        tokio::select! {
            never = run_watchtower(client, follower, Duration::from_secs(args.poll_interval_s)) => match never {},
            () = shutdown => Ok(()),
        }
    })
}
