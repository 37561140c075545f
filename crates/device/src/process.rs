//! What every command's process sets up: the log, limits, runtimes and signals.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, geteuid, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
pub use tracing::level_filters::LevelFilter;

use crate::logging::{LogFormat, init_logging};
pub use crate::thread_pool::start_low_priority_pool;

/// The options of every subcommand.
#[derive(clap::Args)]
pub struct ProcessArgs {
    /// Format of the log on standard error. LNQUORUM_LOG sets the level, as in `debug`.
    #[arg(long, global = true, value_enum, default_value_t)]
    log_format: LogFormat,
}

impl ProcessArgs {
    /// Starts the log and raises the limit on open files.
    pub fn initialize_process(&self, default_level: LevelFilter) {
        init_logging(self.log_format, default_level);
        raise_open_file_limit();
    }
}

/// Refuses to let root write to another user's `directory`, whose service could not read the new files.
pub fn check_directory_owner(directory: &Path) -> anyhow::Result<()> {
    let owner_uid = directory.metadata().map_or(0, |metadata| metadata.uid());
    anyhow::ensure!(
        owner_uid == 0 || !geteuid().is_root(),
        "{} belongs to user id {owner_uid}, who could not read files that root writes there; \
         run this command as that user, as in `runuser --login --shell /bin/bash USER`",
        directory.display()
    );
    Ok(())
}

/// Runs `future` on a new multi-threaded Tokio runtime.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the Tokio runtime")?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Catches SIGINT and SIGTERM from now on. The returned future completes at the first of them.
pub fn listen_for_shutdown() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot catch SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot catch SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Raises the soft `RLIMIT_NOFILE` to the hard limit: a node holds one socket per peer.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::debug!(%error, "cannot raise RLIMIT_NOFILE");
    }
}
