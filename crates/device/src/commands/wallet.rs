//! `wallet address`, `wallet balance` and `wallet outputs`.

use std::path::{Path, PathBuf};

use lnquorum_console::{Operator, follow_wallet, format_address};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::Account;

/// A query on the accounts.
#[derive(clap::Subcommand)]
pub enum Query {
    /// Print the deposit address, from the signed manifest that this participant's keys confirm.
    Address(AccountArgs),
    /// Print the confirmed balance in sat, from this participant's own ledger connection.
    Balance(AccountArgs),
    /// List the confirmed outputs of the wallet and the fee reserve.
    Outputs {
        /// Any participant's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Print JSON instead of a table.
        #[arg(long)]
        json: bool,
    },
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

impl AccountArgs {
    fn get_account(&self) -> Account {
        match self.fee_reserve {
            true => Account::FeeReserve,
            false => Account::Wallet,
        }
    }
}

impl Query {
    pub async fn print_answer(self) -> anyhow::Result<()> {
        match self {
            Self::Address(args) => {
                let operator = Operator::load(&args.dir)?;
                let script = operator.cluster().get_script(args.get_account());
                println!("{}", format_address(operator.cluster(), script));
            }
            Self::Balance(args) => {
                let operator = Operator::load(&args.dir)?;
                let chain_tracker = follow_wallet(operator.cluster(), operator.ledger()).await?;
                let accounts: &[Account] = match args.fee_reserve {
                    true => &Account::RESERVE,
                    false => &[Account::Wallet],
                };
                let balance_sat: u64 = (accounts.iter())
                    .map(|&account| {
                        chain_tracker.get_balance_sat(operator.cluster().get_script(account))
                    })
                    .sum();
                println!("{balance_sat}");
            }
            Self::Outputs { dir, json } => print_outputs(&dir, json).await?,
        }
        Ok(())
    }
}

async fn print_outputs(directory: &Path, is_json: bool) -> anyhow::Result<()> {
    let operator = Operator::load(directory)?;
    let chain_tracker = follow_wallet(operator.cluster(), operator.ledger()).await?;
    let outputs = chain_tracker
        .list_account_outputs(operator.cluster(), &Account::ALL)
        .await?;
    let get_name = |account| match account {
        Account::Wallet => "wallet",
        Account::FeeReserve => "fee_reserve",
        Account::FeeOutput => "fee_output",
        Account::FeeChange => "fee_change",
    };
    if is_json {
        let rows = outputs.iter().map(|output| {
            serde_json::json!({
                "account": get_name(output.account),
                "value_sat": output.input.value_sat,
                "outpoint": output.input.outpoint.to_string(),
                "spending_txid": output.spending_txid.map(|txid| txid.to_string()),
            })
        });
        println!("{:#}", serde_json::Value::from_iter(rows));
        return Ok(());
    }
    println!("{:11}  {:>16}  {:8}  OUTPOINT", "ACCOUNT", "SAT", "STATE");
    for output in outputs {
        let (name, input) = (get_name(output.account), output.input);
        let state = output.spending_txid.map_or("unspent", |_| "spending");
        println!(
            "{name:11}  {:>16}  {state:8}  {}",
            input.value_sat, input.outpoint
        );
    }
    Ok(())
}
