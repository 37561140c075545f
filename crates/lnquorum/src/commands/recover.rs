//! `lnquorum recover`: gets all funds out with K devices and nothing else.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use bitcoin::Address;
use bitcoin::address::NetworkUnchecked;
use lnquorum_admin::recovery::{
    ChannelOverview, CloseRequester, FundingStatus, Progress, Recovery, StartOptions, SweepOptions,
    start_recovery,
};
use lnquorum_admin::{AdminError, Operator, format_address, format_devices, parse_devices};
use lnquorum_crypto::DeviceSet;
use lnquorum_ledger::RpcConfig;
use lnquorum_node::control::ControlError;
use lnquorum_protocol::AdminOperation;
use lnquorum_setup::{ApprovalError, ProposalFile};

use super::approval::{ProposalArgs, parse_address, require_confirmation};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Step 1: create a fresh coordinator key, and propose to freeze the remaining devices for it.
    Start(StartArgs),
    /// Step 2, after the freeze is submitted: list the channels and the peers to ask for a close.
    Status {
        /// The recovery's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Print the channels as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Step 3, optional: sweep and punish the closes of peers into the wallet. It closes nothing.
    Wait(SweepArgs),
    /// Step 4: propose the commitments to close with, and the destination of all funds.
    Plan(PlanArgs),
    /// Step 5: carry out the approved plan. Run it again after an interruption.
    Sweep {
        #[command(flatten)]
        sweep: SweepArgs,
        /// The approved plan.
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        /// Pay out the wallet after the closes, although channels are unresolved. The fee reserve stays.
        #[arg(long)]
        drain_early: bool,
        /// Like --drain-early, and also pay out the fee reserve, except the budgets of unresolved HTLCs.
        #[arg(long)]
        drain_reserve: bool,
    },
}

#[derive(clap::Args)]
struct StartArgs {
    /// The directory to create for the recovery's key.
    #[arg(long)]
    dir: PathBuf,
    /// A copy of any device's manifest.bin.
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// Exactly K remaining devices, as in 0,2,4.
    #[arg(long, value_parser = parse_devices)]
    devices: DeviceSet,
    /// The JSON-RPC URL of this host's bitcoind.
    #[arg(long, value_name = "URL")]
    ledger_url: String,
    /// bitcoind's cookie file.
    #[arg(long, value_name = "FILE")]
    ledger_cookie_file: Option<PathBuf>,
    /// Where devices that dial out connect.
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    proposal: ProposalArgs,
}

#[derive(clap::Args)]
struct SweepArgs {
    /// The recovery's directory.
    #[arg(long)]
    dir: PathBuf,
    /// The stopped node's directory, or its restored backup. Each peer that connects to the node's
    /// address is then asked to force close.
    #[arg(long, value_name = "DIR")]
    node_dir: Option<PathBuf>,
    /// The key slots to search for channels without a record [default: max_slot_count if a disk may be
    /// lost or old, else 16384 beyond the last record]. 0 suffices if no disk is.
    #[arg(long, value_name = "COUNT")]
    slot_count: Option<u32>,
}

#[derive(clap::Args)]
struct PlanArgs {
    /// The recovery's directory.
    #[arg(long)]
    dir: PathBuf,
    /// The address that gets all funds.
    #[arg(long, value_name = "ADDRESS")]
    destination: Address<NetworkUnchecked>,
    /// A participant's directory, whose key is used to read any other surviving voters too.
    #[arg(long, value_name = "DIR")]
    source: Option<PathBuf>,
    /// Do not ask whether to wait for the peers instead.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    proposal: ProposalArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        match args.step {
            Step::Start(args) => propose_freeze(args),
            Step::Status { dir, json } => {
                let recovery = Recovery::open(&dir).await?;
                match json {
                    true => {
                        println!(
                            "{}",
                            serde_json::to_string_pretty(&recovery.list_channels())?
                        );
                        describe_lost_state(&recovery).inspect(|text| tracing::warn!("{text}"));
                    }
                    false => {
                        print_channels(&recovery, &recovery.list_channels());
                        describe_lost_state(&recovery).inspect(|text| println!("{text}"));
                    }
                }
                Ok(())
            }
            Step::Wait(args) => {
                let recovery = Recovery::open(&args.dir).await?;
                if let Some(text) = describe_lost_state(&recovery) {
                    match recovery.lost_devices().is_empty() {
                        true => println!("{text}"),
                        false => println!("{text} This command runs until you stop it."),
                    }
                }
                let progress = args
                    .run_sweep(&recovery, SweepOptions::default(), |progress| {
                        println!("{progress}")
                    })
                    .await?;
                println!(
                    "Every channel is resolved. Next, to pay out the wallet: lnquorum recover plan"
                );
                print_unfunded_count(&progress);
                Ok(())
            }
            Step::Plan(args) => propose_plan(args).await,
            Step::Sweep {
                sweep,
                plan,
                drain_early,
                drain_reserve,
            } => {
                let options = SweepOptions {
                    drains_early: drain_early || drain_reserve,
                    drains_reserve: drain_reserve,
                    ..SweepOptions::default()
                };
                sweep_funds(&sweep, &plan, options).await
            }
        }
    })
}

impl SweepArgs {
    /// Runs the sweep, and meanwhile answers the peers if there is a `node_dir`.
    async fn run_sweep(
        &self,
        recovery: &Recovery,
        options: SweepOptions,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, AdminError> {
        let options = SweepOptions {
            slot_count: self.slot_count,
            ..options
        };
        let sweep = recovery.sweep_funds(options, report);
        let Some(node_path) = &self.node_dir else {
            return sweep.await;
        };
        let requester = CloseRequester::bind(node_path).await?;
        tokio::select! {
            result = sweep => result,
            never = requester.serve_peers() => match never {},
        }
    }
}

fn describe_lost_state(recovery: &Recovery) -> Option<String> {
    if recovery.lost_devices().is_empty() && !recovery.has_records() {
        return Some("No device has the record of a key slot. If a node has ever run, they have lost their state: channels may still be open, and only the peers can close them.".into());
    }
    (!recovery.lost_devices().is_empty()).then(|| {
        format!(
            "These devices have lost their state: {}. Channels that they do not know may still be open, and only the peers can close a channel.",
            format_devices(recovery.lost_devices())
        )
    })
}

fn propose_freeze(args: StartArgs) -> anyhow::Result<()> {
    args.proposal.check_output()?;
    let cookie_file = args
        .ledger_cookie_file
        .map(std::path::absolute)
        .transpose()?;
    let options = StartOptions {
        manifest_path: args.manifest,
        devices: args.devices,
        ledger: RpcConfig {
            cookie_file,
            ..RpcConfig::new(args.ledger_url)
        },
        listen: args.listen,
    };
    let (cluster, freeze) = start_recovery(&args.dir, options)?;
    println!(
        "A freeze cannot be undone. If {} voters can still be reached, close the channels normally instead.\n",
        cluster.quorums().close
    );
    args.proposal.write_proposal(
        &args.dir,
        &cluster,
        AdminOperation::Freeze(freeze),
        Vec::new(),
    )
}

async fn propose_plan(args: PlanArgs) -> anyhow::Result<()> {
    args.proposal.check_output()?;
    let destination = parse_address(&super::approval::load_cluster(&args.dir)?, args.destination)?;
    let mut recovery = Recovery::open(&args.dir).await?;
    if let Some(source) = &args.source {
        for (name, result) in recovery.import_states(&Operator::load(source)?).await? {
            match result {
                Ok(state_count) => println!("{name} had {state_count} later states."),
                Err(error) => println!("{name} was not read: {error}"),
            }
        }
    }
    let mut channels = recovery.list_channels();
    channels.retain(|channel| {
        channel.commitment_number.is_some()
            && matches!(
                channel.funding_status,
                FundingStatus::Open | FundingStatus::Unknown
            )
    });
    if let Some(text) = describe_lost_state(&recovery) {
        println!("{text}");
    } else if !channels.is_empty() {
        print_channels(&recovery, &channels);
        println!(
            "\nThese channels are open. The safer way is to ask each peer to force close, and to run\n\
             `lnquorum recover wait` meanwhile. If one of the frozen devices lies or has an old disk,\n\
             this plan can name a revoked commitment, and the peer can then take the whole channel.\n\
             Do not wait for a peer beyond the nearest HTLC expiry."
        );
        if !args.yes {
            require_confirmation(&format!(
                "Plan a force close of {} channels now?",
                channels.len()
            ))?;
        }
    }
    let plan = recovery.build_plan(destination).await?;
    args.proposal.write_proposal(
        &args.dir,
        recovery.cluster(),
        AdminOperation::Recover(plan),
        Vec::new(),
    )
}

async fn sweep_funds(
    args: &SweepArgs,
    plan_path: &Path,
    mut options: SweepOptions,
) -> anyhow::Result<()> {
    let cluster = super::approval::load_cluster(&args.dir)?;
    let file = ProposalFile::load(plan_path, &cluster)?;
    let AdminOperation::Recover(plan) = file.admin_operation() else {
        anyhow::bail!("{} is not a recovery plan", plan_path.display());
    };
    let (approval_count, required_count) = (file.approval.votes.len(), plan.devices.len());
    anyhow::ensure!(
        approval_count == required_count,
        ApprovalError::Incomplete {
            approval_count,
            required_count
        }
    );
    let destination = plan.destination.clone();
    options.plan = Some(file.approval);
    if options.drains_early && !options.drains_reserve {
        println!(
            "The fee reserve stays until every channel is resolved. `--drain-reserve` pays it out too."
        );
    }
    let recovery = Recovery::open(&args.dir).await?;
    let mut has_started = false;
    let print_progress = |progress: &Progress| {
        has_started = true;
        println!("{progress}");
    };
    let mut progress = match args.run_sweep(&recovery, options, print_progress).await {
        Err(error) if has_started => anyhow::bail!(ControlError::Pending(format!(
            "the sweep has stopped, and its transactions can still confirm; run it again: {error}"
        ))),
        result => result?,
    };
    let remaining_sat = progress.abandoned_sat + progress.wallet_sat;
    let address = format_address(&cluster, &destination);
    let payout = match progress.payouts_sat.remove(&destination) {
        Some(paid_sat) => format!("{address} has received {paid_sat} sat during this run"),
        None => format!(
            "{address} has received nothing during this run, and any earlier payout went to the destination of its own plan"
        ),
    };
    for (script, paid_sat) in &progress.payouts_sat {
        println!(
            "Another plan, a withdrawal or a funding has paid {paid_sat} sat to {}.",
            format_address(&cluster, script)
        );
    }
    let outcome = format!(
        "{payout}. {remaining_sat} sat remain in outputs that are too small for the current feerate."
    );
    let summary = match progress.irreplaceable_txids.is_empty() {
        true => "The funds that were found are swept",
        false => "Recovery is incomplete",
    };
    match describe_lost_state(&recovery) {
        None if progress.count_uncertified() > 0 => println!(
            "{summary}: {outcome}\n{} channels are still open, and only their peers can close them; `recover status` lists them.\nKeep the devices, and run this again after a peer has closed.",
            progress.count_uncertified()
        ),
        None if !progress.irreplaceable_txids.is_empty() => {
            println!("{summary}: {outcome}");
        }
        None => println!("Recovery is complete: {outcome}"),
        Some(text) => println!(
            "{text} HTLCs and our own commitments cannot be found from the keys.\n{summary}: {outcome} Keep the devices, and run this again after a peer has closed."
        ),
    }
    for txid in &progress.irreplaceable_txids {
        println!(
            "Payout {txid} of some remaining outputs is unconfirmed, and pays less than the estimate. Keep the devices, and run this again when the feerate has fallen."
        );
    }
    print_unfunded_count(&progress);
    anyhow::ensure!(
        progress.irreplaceable_txids.is_empty(),
        ControlError::Pending("the recovery has an unconfirmed payout".into())
    );
    Ok(())
}

fn print_unfunded_count(progress: &Progress) {
    if progress.unconfirmed_count > 0 {
        println!(
            "{} channels were never funded. If a funding transaction confirms, run this again.",
            progress.unconfirmed_count
        );
    }
}

fn print_channels(recovery: &Recovery, channels: &[ChannelOverview]) {
    let format_number =
        |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
    println!(
        "Height: {}",
        format_number(recovery.get_height().map(u64::from))
    );
    println!(
        "{:>7} {:<11} {:>10} {:>14} {:>5} {:>8}  {:<66}  FUNDING OUTPUT",
        "SLOT", "FUNDING", "COMMITMENT", "BALANCE_SAT", "HTLCS", "EXPIRY", "PEER"
    );
    for channel in channels {
        println!(
            "{:>7} {:<11} {:>10} {:>14} {:>5} {:>8}  {}  {}",
            channel.slot,
            format!("{:?}", channel.funding_status).to_lowercase(),
            format_number(channel.commitment_number),
            channel.balance_sat,
            channel.htlc_count,
            format_number(channel.nearest_htlc_expiry.map(u64::from)),
            hex::encode(channel.peer_id),
            channel.funding_outpoint
        );
    }
}
