//! `lnquorum sim-voter`: runs a voter with a slow disk, or one that lies.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lnquorum_testkit::faulty_voter::FaultyVoter;

/// Arguments of `lnquorum sim-voter`.
#[derive(clap::Args)]
pub struct Args {
    /// The voter's directory.
    #[arg(long)]
    dir: PathBuf,
    /// Milliseconds added to each durable write.
    #[arg(long, default_value_t = 0.0)]
    fsync_ms: f64,
    /// A file, reread continually, with a `lie` behavior as a JSON string, such as "wrong_point".
    #[arg(long)]
    behavior_file: Option<PathBuf>,
}

/// Runs the voter until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    let fsync_delay =
        Duration::try_from_secs_f64(args.fsync_ms / 1000.0).context("invalid --fsync-ms")?;
    super::voter::serve(&args.dir, |directory| {
        let behavior_file = args.behavior_file.clone();
        Ok(FaultyVoter::new(
            directory.clone(),
            fsync_delay,
            behavior_file,
        )?)
    })
}
