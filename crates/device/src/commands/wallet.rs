//! `wallet address` and `wallet balance`.

use std::path::PathBuf;

use lnquorum_console::{Operator, follow_wallet, format_address};
use lnquorum_protocol::spend::Account;

/// A question about one account.
#[derive(clap::Subcommand)]
pub enum Query {
    /// Print the deposit address, from the signed manifest that this participant's keys confirm.
    Address(AccountArgs),
    /// Print the confirmed balance in sat, from this participant's own ledger connection.
    Balance(AccountArgs),
}

#[derive(clap::Args)]
pub struct AccountArgs {
    /// Any participant's directory. Compare a device's answer with the node's.
    #[arg(long)]
    dir: PathBuf,
    /// Use the watchtower's fee reserve instead of the wallet.
    #[arg(long)]
    fee_reserve: bool,
}

impl Query {
    pub async fn print_answer(self) -> anyhow::Result<()> {
        let (Self::Address(args) | Self::Balance(args)) = &self;
        let operator = Operator::load(&args.dir)?;
        let cluster = operator.cluster();
        let script = cluster.get_script(match args.fee_reserve {
            true => Account::FeeReserve,
            false => Account::Wallet,
        });
        match self {
            Self::Address(_) => println!("{}", format_address(cluster, script)),
            Self::Balance(_) => {
                let follower = follow_wallet(cluster, operator.ledger()).await?;
                let outputs = follower.list_wallet_outputs(script);
                println!(
                    "{}",
                    outputs.iter().map(|(_, value)| value.to_sat()).sum::<u64>()
                );
            }
        }
        Ok(())
    }
}
