//! `lnquorum sim-node`: runs a node whose disk can be made slow.

use std::path::PathBuf;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Arguments of `lnquorum sim-node`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    node: super::node::Args,
    /// A file, reread continually, with the milliseconds that are added to each durable write.
    #[arg(long)]
    sync_delay_file: PathBuf,
}

/// Runs the node until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&args.sync_delay_file).unwrap_or_default();
            let delay_ms: f64 = text.trim().parse().unwrap_or_default();
            let delay = Duration::try_from_secs_f64(delay_ms / 1000.0).unwrap_or_default();
            lnquorum_storage::set_sync_delay(delay);
            std::thread::sleep(POLL_INTERVAL);
        }
    });
    super::node::run(args.node)
}
