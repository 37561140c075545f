//! `lnquorum demo`: a narrated run of the main job, with faults.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use lnquorum_bench::run::{Report, TargetOptions};
use lnquorum_bench::workload::Workload;

const WORKLOAD: &str = include_str!("demo.toml");
const NODE_BALANCE_SAT: u64 = 40_000_000;
/// The cores that the ten processes need to sustain the workload's full rate with headroom.
const FULL_RATE_CORE_COUNT: usize = 16;

/// Arguments of `lnquorum demo`.
#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster's files, arrivals.csv and latency.svg here, instead of in a temporary
    /// directory.
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// Runs the built-in workload on a local cluster, and explains the result.
pub fn run(args: Args) -> anyhow::Result<()> {
    let mut workload = Workload::parse_toml(WORKLOAD)?;
    println!(
        "This demo runs a Lightning routing node whose keys are split among 5 devices, any 3 of\n\
         which can sign. Each device is a process on this machine. Its {} channel peers and the\n\
         Bitcoin ledger are simulated; the signatures, sockets and disk writes are real.\n",
        workload.channel_count
    );
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    if core_count < FULL_RATE_CORE_COUNT {
        let full_rate = workload.traffic.updates_per_s;
        workload.traffic.updates_per_s *= core_count as f64 / FULL_RATE_CORE_COUNT as f64;
        println!(
            "This machine has {core_count} cores, so the load is {:.0} HTLC changes/s instead of {full_rate:.0}.\n",
            workload.traffic.updates_per_s
        );
    }
    let target = TargetOptions::Local {
        executable: std::env::current_exe()?,
        witness_count: None,
    };
    let progress = Arc::new(|line: &str| println!("{line}"));
    let report =
        super::bench::run_workload(&workload, target, args.dir, NODE_BALANCE_SAT, progress)?;
    if !report.passed {
        println!("\n{report}");
        anyhow::bail!("the run broke a promise");
    }
    print_result(&report);
    Ok(())
}

fn print_result(report: &Report) {
    let format_time =
        |time_ms: Option<f64>| time_ms.map_or("-".into(), |time_ms| format!("{time_ms:.0} ms"));
    println!("\nResult, with one device slow and another dead:");
    println!(
        "  {} channel updates were signed, {:.0} per second.",
        report.update_count, report.updates_per_s
    );
    println!(
        "  Half of the HTLC changes were final within {}, and 99% within {}. Refused: {}.",
        format_time(report.latency_ms.p50),
        format_time(report.latency_ms.p99),
        report.refused_count
    );
    println!(
        "  Our force close reached the ledger in {}.",
        format_time(report.force_close_ms)
    );
    println!(
        "  A peer broadcast a revoked state. Our penalty followed its block by {}, and took its funds.",
        format_time(report.penalty_ms)
    );
    println!("  No channel failed and no update was lost.");
    if let Some(audit) = &report.audit {
        println!(
            "  The audit checked {} outputs of the devices: no state has both its signature and its\n  revocation secret, even with the keys of any two devices.",
            audit.release_count + audit.signature_share_count
        );
    }
}
