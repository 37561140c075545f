//! `lnquorum wallet`: the cluster's on-chain wallet.

use std::path::PathBuf;

use bitcoin::Txid;
use lnquorum_admin::{follow_wallet, format_address};
use lnquorum_node::control::Request;
use lnquorum_protocol::spend::Account;

use super::approval::load_cluster;
use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the deposit address, derived from this participant's signed manifest.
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
    /// Have the running node sign and broadcast an approved withdrawal, and print its txid.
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
                let cluster = load_cluster(&dir)?;
                println!(
                    "{}",
                    format_address(&cluster, cluster.get_script(account.get_account()))
                );
            }
            Action::Balance { dir, account } => {
                let operator = lnquorum_admin::Operator::load(&dir)?;
                let outputs = follow_wallet(operator.cluster(), operator.ledger())
                    .await?
                    .list_wallet_outputs(operator.cluster().get_script(account.get_account()));
                println!(
                    "{}",
                    outputs.iter().map(|(_, value)| value.to_sat()).sum::<u64>()
                );
            }
            Action::Withdraw { node, approval } => {
                let approval = borsh::to_vec(&node.load_approval(&approval)?)?;
                let txid: Txid = node
                    .connect()
                    .await?
                    .call(Request::Withdraw { approval })
                    .await?;
                println!("{txid}");
            }
        }
        Ok(())
    })
}
