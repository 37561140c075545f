//! The subcommands, one file each. Each file exports `Args` and `run`.

mod completions;
#[cfg(feature = "sim")]
mod sim_ledger;

use std::future::Future;

use anyhow::Context;

/// Every subcommand of `lnquorum`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a completion script for a shell.
    Completions(completions::Args),
    /// Run the simulated regtest ledger.
    #[cfg(feature = "sim")]
    SimLedger(sim_ledger::Args),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(args) => completions::run(args),
            #[cfg(feature = "sim")]
            Self::SimLedger(args) => sim_ledger::run(args),
        }
    }
}

/// Runs `future` on a new multi-threaded Tokio runtime.
#[allow(dead_code)]
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the Tokio runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
