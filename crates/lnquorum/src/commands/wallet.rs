//! `lnquorum wallet`: the cluster's on-chain wallet.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use bitcoin::Txid;
use lnquorum_admin::{Operator, follow_wallet, format_address};
use lnquorum_client::Client;
use lnquorum_node::control::{ControlError, Request};
use lnquorum_onchain::{OnChain, OnChainConfig};
use lnquorum_protocol::Approval;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::{CoordinatorDirectory, Name};

use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the deposit address, from the signed manifest that this participant's keys confirm.
    Address {
        /// Any participant's directory. Compare a device's answer with the node's.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        account: AccountArgs,
    },
    /// Print the confirmed balance in sat, from this participant's own ledger connection.
    Balance {
        /// Any participant's directory.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        account: AccountArgs,
    },
    /// Sign and broadcast an approved withdrawal with the node's key, and print its txids.
    Withdraw {
        #[command(flatten)]
        node: NodeDirectory,
        /// The file from `approval propose withdrawal`, approved on K consoles.
        #[arg(long, value_name = "FILE")]
        approval: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct AccountArgs {
    /// Use the watchtower's fee reserve instead of the wallet.
    #[arg(long)]
    fee_reserve: bool,
}

impl AccountArgs {
    pub fn get_account(&self) -> Account {
        if self.fee_reserve {
            Account::FeeReserve
        } else {
            Account::Wallet
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        match args.action {
            Action::Address { dir, account } => {
                let operator = Operator::load(&dir)?;
                let cluster = operator.cluster();
                println!(
                    "{}",
                    format_address(cluster, cluster.get_script(account.get_account()))
                );
            }
            Action::Balance { dir, account } => {
                let operator = Operator::load(&dir)?;
                let outputs = follow_wallet(operator.cluster(), operator.ledger())
                    .await?
                    .list_wallet_outputs(operator.cluster().get_script(account.get_account()));
                println!(
                    "{}",
                    outputs.iter().map(|(_, value)| value.to_sat()).sum::<u64>()
                );
            }
            Action::Withdraw { node, approval } => {
                let approval = node.load_approval(&approval)?;
                let txids: Vec<Option<Txid>> = match node.connect().await {
                    Ok(client) => {
                        let approval = borsh::to_vec(&approval)?;
                        client.call(Request::Withdraw { approval }).await?
                    }
                    Err(error) => {
                        eprintln!("Withdrawing without the node: {error:#}");
                        withdraw_without_node(node.load_directory()?.clone(), approval).await?
                    }
                };
                for (number, txid) in (1..).zip(txids) {
                    match txid {
                        Some(txid) => println!("{txid}"),
                        None => eprintln!("transaction {number}: its inputs are already spent"),
                    }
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
) -> anyhow::Result<Vec<Option<Txid>>> {
    ensure!(
        directory.name == Name::Node,
        "only the node's key may withdraw, and this directory belongs to {}",
        directory.name
    );
    // A gateway may be listening there.
    directory.config.listen = None;
    let client = Client::connect(&directory).await?;
    let follower = follow_wallet(client.cluster(), &directory.config.ledger).await?;
    let (onchain, _) = OnChain::start(Arc::new(client), follower, OnChainConfig::for_node());
    let result = onchain.get_wallet().withdraw(approval).await;
    Ok(result.map_err(ControlError::from)?)
}
