//! `lnquorum node`: runs the reference routing node.

use std::path::PathBuf;

use anyhow::Context;
use lnquorum_device::reload::run_with_roster_switches;
use lnquorum_failover::ProcessState;
use lnquorum_setup::CoordinatorDirectory;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;

#[derive(clap::Args)]
pub struct Args {
    /// The node's directory, with config.toml, keys.bin and manifest.bin.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // Each peer takes a file descriptor, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .context("cannot raise the limit on open files")?;
    let process = ProcessState::default();
    let rotation = lnquorum_node::RotationHandle::default();
    let monitor_handle = rotation.clone();
    run_with_roster_switches(
        &args.dir,
        Builder::new_multi_thread(),
        move || monitor_handle.clone().switch_roster(),
        async |keys, stop| {
            let directory = CoordinatorDirectory::load_with_keys(&args.dir, keys)?;
            Ok(lnquorum_node::run_node(&args.dir, directory, &process, &rotation, stop).await?)
        },
    )
}
