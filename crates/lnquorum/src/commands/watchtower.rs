//! `lnquorum watchtower`: closes, sweeps and punishes from the voters' records.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use lnquorum_client::Client;
use lnquorum_crypto::PublicIdentity;
use lnquorum_device::reload::run_with_reloads;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_onchain::watchtower::run_watchtower;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::{CoordinatorDirectory, KEY_FILE, Name};
use tokio::runtime::Builder;

const ROLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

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
    let nested = args.directory.join(Name::Watchtower(0).to_string());
    let is_local_cluster = !args.directory.join(KEY_FILE).exists() && nested.is_dir();
    let path = if is_local_cluster {
        &nested
    } else {
        &args.directory
    };
    run_with_reloads(path, Builder::new_multi_thread(), async |keys, shutdown| {
        let directory = CoordinatorDirectory::load_with_keys(path, keys)?;
        let key = directory.identity.public_identity();
        let rpc = RpcClient::new(&directory.config.ledger)?;
        let client = Client::connect(&directory).await?;
        let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
        let chain_tracker =
            ChainTracker::start(rpc, config.with_data_directory(&directory.data_directory));
        client
            .start_exporter(&directory, Arc::new(chain_tracker.clone()))
            .await?;
        tokio::select! {
            never = run_watchtower(client.clone(), chain_tracker, Duration::from_secs(args.poll_interval_s), Some(&directory.data_directory)) => match never {},
            () = wait_until_restricted(&client, &key) => {
                bail!("an operator's key cannot close or punish; run the watchtower with a watchtower's key")
            }
            () = shutdown => Ok(()),
        }
    })
}

/// Returns once the settings make `key` an operator's, with which a watchtower protects nothing.
async fn wait_until_restricted(client: &Client, key: &PublicIdentity) {
    loop {
        // The client first learns the amendments, which can change a key's role either way.
        tokio::time::sleep(ROLE_CHECK_INTERVAL).await;
        if client.get_settings().operator_keys.contains(key) {
            return;
        }
    }
}
