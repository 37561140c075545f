//! The `lnquorum-device` command.

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use lnquorum_device::commands::{approval, audit, completions, rotation, setup, voter, wallet};
use lnquorum_device::output::report_result;
use lnquorum_device::process::{ProcessArgs, block_on};

/// A device or witness of a K-of-N signing cluster for a Lightning node, and its console.
#[derive(Parser)]
#[command(name = "lnquorum-device", version)]
struct Cli {
    #[command(flatten)]
    process: ProcessArgs,

    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Setup(setup::Args),
    /// Replace voters and refresh every key share, without closing a channel.
    #[command(subcommand)]
    Rotation(rotation::Step),
    Voter(voter::Args),
    Approval(approval::Args),
    Audit(audit::Args),
    /// Show the on-chain wallet's address or balance.
    #[command(subcommand)]
    Wallet(wallet::Query),
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.process
        .initialize_process(tracing::level_filters::LevelFilter::INFO);
    let result = match cli.command {
        Command::Setup(args) => setup::run(args),
        Command::Rotation(step) => rotation::run(step),
        Command::Voter(args) => voter::run(args),
        Command::Approval(args) => approval::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Wallet(query) => block_on(query.print_answer()),
        Command::Completions(args) => completions::run(args, Cli::command()),
    };
    report_result(result, |_| false)
}
