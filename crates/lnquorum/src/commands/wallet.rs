//! `lnquorum wallet`: the cluster's on-chain wallet.

use std::path::PathBuf;

use bitcoin::Txid;
use lnquorum_admin::{Operator, follow_wallet, format_address};
use lnquorum_node::control::Request;
use lnquorum_protocol::spend::Account;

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
    /// Have the running node sign and broadcast an approved withdrawal, and print its txids.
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
                let approval = borsh::to_vec(&node.load_approval(&approval)?)?;
                let txids: Vec<Option<Txid>> = node
                    .connect()
                    .await?
                    .call(Request::Withdraw { approval })
                    .await?;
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
