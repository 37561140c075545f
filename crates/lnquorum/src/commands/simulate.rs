//! `lnquorum simulate`: runs seeds of the deterministic simulation.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::ensure;
use lnquorum_sim::{LedgerSources, Suite, run_seeds_with};

/// Runs the voter and client state machines under seeded faults and attacks, and checks the promises.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// The number of seeds that run at a time. The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Runs generated workloads over the public API, instead of attacks on the protocol.
    #[arg(long)]
    workloads: bool,
    /// Makes K devices of each workload light voters.
    #[arg(long, requires = "workloads")]
    light_voters: bool,
    /// Gives every process a pruned bitcoind without txindex.
    #[arg(long)]
    pruned: bool,
    /// Runs attacks on the budgets in a fee market, instead of attacks on the protocol.
    #[arg(long, conflicts_with = "workloads")]
    fee_attacks: bool,
    /// Makes one honest device dormant.
    #[arg(long)]
    dormant_voter: bool,
    /// Prints the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let thread_count = args
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)?;
    let started_at = Instant::now();
    let seeds = args.first_seed..args.first_seed.saturating_add(args.seed_count);
    let suite = match args.workloads {
        true => Suite::Workload,
        false if args.fee_attacks => Suite::FeeAttack,
        false => Suite::Protocol,
    };
    let sources = LedgerSources {
        has_light_voters: args.light_voters,
        is_pruned: args.pruned,
        has_dormant_voter: args.dormant_voter,
    };
    let report = run_seeds_with(suite, sources, seeds, thread_count.get());
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        for (event, count) in &report.event_counts {
            println!("{count:>12}  {event}");
        }
        for (seed, violation) in &report.violations {
            println!("seed {seed}: {violation}");
        }
        let (seed_count, elapsed_s) = (report.seed_count, started_at.elapsed().as_secs_f64());
        println!(
            "{seed_count} seeds in {elapsed_s:.1} s, {} with a violation",
            report.violation_count
        );
    }
    ensure!(
        report.violation_count == 0,
        "{} seeds violate a property; replay one with --first-seed SEED --seed-count 1 and LNQUORUM_LOG=debug",
        report.violation_count
    );
    Ok(())
}
