//! `lnquorum sim-fee-outputs`: pays a cluster's fee outputs on the simulated ledger.

use std::path::PathBuf;

use lnquorum_admin::Operator;
use lnquorum_testkit::cluster::build_fee_outputs;
use lnquorum_testkit::ledger::LedgerClient;

/// Arguments of `lnquorum sim-fee-outputs`.
#[derive(clap::Args)]
pub struct Args {
    /// Any participant's directory.
    #[arg(long)]
    dir: PathBuf,
}

/// Pays the outputs from the faucet. It mines no block.
pub fn run(args: Args) -> anyhow::Result<()> {
    let operator = Operator::load(&args.dir)?;
    let outputs = build_fee_outputs(operator.cluster());
    super::block_on(async {
        if !outputs.is_empty() {
            LedgerClient::new(operator.ledger())?.fund(&outputs).await?;
        }
        Ok(())
    })
}
