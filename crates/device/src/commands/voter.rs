//! `voter`: runs one device or witness.

use std::path::PathBuf;

use anyhow::Context;
use lnquorum_setup::VoterDirectory;
use lnquorum_voter::{Interceptor, PassThrough, run_voter};
use rustix::process::{Resource, Rlimit, setrlimit};

/// Run one device or witness.
#[derive(clap::Args)]
pub struct Args {
    /// The voter's directory, with config.toml, keys.bin and manifest.bin.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let no_core_file = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    setrlimit(Resource::Core, no_core_file).context("cannot disable core files")?;
    crate::process::start_low_priority_pool()?;
    serve(VoterDirectory::load(&args.dir)?, PassThrough)
}

/// Runs the voter until SIGINT or SIGTERM.
pub fn serve(directory: VoterDirectory, interceptor: impl Interceptor) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime
        .context("cannot start the Tokio runtime")?
        .block_on(async {
            Ok(run_voter(
                directory,
                interceptor,
                crate::process::listen_for_shutdown()?,
            )
            .await?)
        })
}
