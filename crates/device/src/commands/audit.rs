//! `audit`: checks the devices' output logs.

use std::path::PathBuf;

use anyhow::ensure;
use lnquorum_console::audit::{Colluders, audit_directories};

/// Check from the devices' output logs that no state is both signed and revoked.
#[derive(clap::Args)]
pub struct Args {
    /// A local cluster's directory, or a voter's. Repeat it for several voters.
    #[arg(long, required = true)]
    dir: Vec<PathBuf>,
    /// Add what colluders can compute from their keys: `all` sets of K-1 devices, or one, as in `0,3`.
    #[arg(long, default_value = "none", value_name = "DEVICES")]
    colluders: Colluders,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

/// The audit can neither find nor exclude a violation.
#[derive(Debug, thiserror::Error)]
#[error("outcome unknown: treat the listed commitments as revoked, and their signers as faulty")]
pub(crate) struct UndecidedAudit;

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = crate::process::block_on(async {
        Ok(audit_directories(&args.dir, args.colluders).await?)
    })?;
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => println!("{report}"),
    }
    ensure!(
        report.finding_count == 0,
        "the audit found {} violations",
        report.finding_count
    );
    ensure!(report.is_clean(), UndecidedAudit);
    Ok(())
}
