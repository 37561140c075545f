//! `lnquorum wallet`: the cluster's on-chain wallet.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::Txid;
use lnquorum_admin::follow_wallet;
use lnquorum_client::Client;
use lnquorum_device::commands::wallet::Query;
use lnquorum_node::control::{ControlError, Request};
use lnquorum_onchain::{OnChain, OnChainConfig};
use lnquorum_protocol::Approval;
use lnquorum_setup::{CoordinatorDirectory, Name};

use super::node_control::{NodeDirectory, UnknownOutcome};

/// How long a node that accepts the connection may take to answer, before it counts as stopped.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Query(Query),
    /// Sign and broadcast an approved withdrawal with the node's key, and print its txids.
    Withdraw {
        #[command(flatten)]
        node: NodeDirectory,
        /// The file from `approval propose withdrawal`, approved on K consoles.
        #[arg(long, value_name = "FILE")]
        approval: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        match args.action {
            Action::Query(query) => query.print_answer().await?,
            Action::Withdraw { node, approval } => {
                let approval = node.load_approval(&approval)?;
                let connection = tokio::time::timeout(NODE_TIMEOUT, node.connect()).await;
                let txids: Vec<Txid> =
                    match connection.context("the node does not answer").flatten() {
                        Ok(client) => {
                            let approval = borsh::to_vec(&approval)?;
                            client.call(Request::Withdraw { approval }).await?
                        }
                        Err(error) => {
                            eprintln!("Withdrawing without the node: {error:#}");
                            withdraw_without_node(node.load_directory()?.clone(), approval).await?
                        }
                    };
                for txid in txids {
                    println!("{txid}");
                }
            }
        }
        Ok(())
    })
}

/// Asks the devices directly, as a host must that runs the gateway or whose node is down.
async fn withdraw_without_node(
    mut directory: CoordinatorDirectory,
    approval: Approval,
) -> anyhow::Result<Vec<Txid>> {
    ensure!(
        directory.name == Name::Node,
        "only the node's key may withdraw, and this directory belongs to {}",
        directory.name
    );
    // A gateway or a paused node has the address to which voters dial.
    if Client::is_log_open(&directory) {
        directory.config.listen = None;
    }
    // An earlier run may have broadcast the withdrawal, so these failures are not final.
    let client =
        (Client::connect(&directory).await).map_err(|error| UnknownOutcome(error.to_string()))?;
    let chain_tracker = (follow_wallet(client.cluster(), &directory.config.ledger).await)
        .map_err(|error| UnknownOutcome(error.to_string()))?;
    // Any K voters include one of each update quorum.
    let voter_count = client.cluster().threshold().k().into();
    (client.list_records_from(voter_count).await)
        .map_err(|error| UnknownOutcome(error.to_string()))?;
    let now_s = client.get_time_s();
    let (onchain, _) = OnChain::start(
        Arc::new(client.clone()),
        chain_tracker,
        OnChainConfig::for_node(),
    );
    (onchain.get_wallet()).set_data_directory(&directory.data_directory);
    onchain.get_wallet().reserve_certified_fundings(&client);
    let result = onchain.get_wallet().withdraw(approval, now_s).await;
    Ok(result.map_err(ControlError::from)?.txids)
}
