//! `lnquorum handover` and `lnquorum takeover`: choose the active host.

use std::path::PathBuf;

use lnquorum_failover::{Command, run_command};
use lnquorum_setup::CoordinatorDirectory;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of this host's node or gateway.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait, for example for a standby that is not ready yet.
    #[arg(long, default_value = "30s")]
    timeout: humantime::Duration,
}

/// Prints the state of both hosts once `command` has had its effect.
pub fn run(args: Args, command: Command) -> anyhow::Result<()> {
    let directory = CoordinatorDirectory::load(&args.dir)?;
    super::block_on(async {
        println!("{}", run_command(&directory, command, *args.timeout).await?);
        Ok(())
    })
}
