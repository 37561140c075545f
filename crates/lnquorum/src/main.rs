//! The `lnquorum` command.

// First, so that its macros replace those of the standard library in all other modules.
#[macro_use]
mod output;

mod commands;
mod logging;
mod thread_pool;

use std::process::ExitCode;

use clap::Parser;
use lnquorum_admin::AdminError;
use lnquorum_node::control::ControlError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A K-of-N signing cluster for a Lightning node.
#[derive(Parser)]
#[command(name = "lnquorum", version)]
struct Cli {
    /// Format of the log on standard error. LNQUORUM_LOG sets the level, as in `debug`.
    #[arg(long, global = true, value_enum, default_value_t)]
    log_format: logging::LogFormat,

    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    #[cfg(feature = "sim")]
    lnquorum_sim::cluster::bind_to_parent_process();
    let cli = Cli::parse();
    logging::init_logging(cli.log_format);
    raise_open_file_limit();
    let result = cli.command.run();
    let is_pending = result.as_ref().is_err_and(|error| {
        matches!(error.downcast_ref(), Some(ControlError::Pending(_)))
            || matches!(
                error.downcast_ref(),
                Some(AdminError::PartlyRecorded { .. })
            )
    });
    output::report_result(result, is_pending)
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
