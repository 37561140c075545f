//! The `lnquorum` command.

// Its printing macros replace those of the standard library, which panic on a closed pipe.
#[macro_use]
extern crate lnquorum_device;

mod commands;

use std::process::ExitCode;

use clap::Parser;
use lnquorum_device::output::report_result;
use lnquorum_device::process::ProcessArgs;
use lnquorum_node::control::ControlError;

/// The node frees most buffers on another thread, which contends on glibc's arena locks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A K-of-N signing cluster for a Lightning node.
#[derive(Parser)]
#[command(name = "lnquorum", version)]
struct Cli {
    #[command(flatten)]
    process: ProcessArgs,

    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    #[cfg(feature = "sim")]
    lnquorum_testkit::cluster::bind_to_parent_process();
    let cli = Cli::parse();
    cli.process.initialize_process(cli.command.get_log_level());
    report_result(cli.command.run(), |error| {
        error.is::<commands::UnknownOutcome>()
            || matches!(error.downcast_ref(), Some(ControlError::Pending(_)))
    })
}
