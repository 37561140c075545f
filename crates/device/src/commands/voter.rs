//! `voter`: runs one device or witness.

use std::path::{Path, PathBuf};

use anyhow::Context;
use lnquorum_setup::VoterDirectory;
use lnquorum_setup::rotation::refuse_unfinished_switch;
use lnquorum_voter::{Interceptor, PassThrough, run_voter};
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::runtime::Builder;

use crate::reload::run_with_reloads;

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
    serve(&args.dir, |_| Ok(PassThrough))
}

/// Runs the voter of `path` until SIGINT or SIGTERM.
pub fn serve<I: Interceptor>(
    path: &Path,
    create_interceptor: impl Fn(&VoterDirectory) -> anyhow::Result<I>,
) -> anyhow::Result<()> {
    refuse_unfinished_switch(path)?;
    run_with_reloads(path, Builder::new_current_thread(), async |keys, stop| {
        refuse_unfinished_switch(path)?;
        let directory = VoterDirectory::load_with_keys(path, keys)?;
        let interceptor = create_interceptor(&directory)?;
        Ok(run_voter(directory, interceptor, stop).await?)
    })
}
