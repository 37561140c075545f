//! `lnquorum bench`: runs a workload against a cluster, measures it and checks its history.

mod catch_up;
mod chain;
mod evidence;
mod faults;
mod final_snapshots;
mod host_pair;
mod jamming;
mod limits;
mod listening_peers;
mod load;
mod node_link;
mod outages;
mod plot;
mod preload;
mod probe;
mod recovery;
mod report;
mod resources;
mod resumptions;
mod session;
mod setup;
mod target;
mod testbed;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lnquorum_admin::audit::audit_directories;
use lnquorum_client::Client;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

pub use jamming::JamReport;
pub use outages::NodeFaultReport;
pub use recovery::BurstRecovery;
pub use report::{Latency, ProcessReport, Report};
pub use resources::ResourceUsage;
pub use resumptions::ResumptionReport;
pub use target::TargetOptions;

use crate::checker::{RecordError, RecordReader, check_history};
use crate::load::{Arrival, LoadGenerator, plan_channels};
use crate::workload::{Workload, WorkloadError};
use catch_up::CatchUpMonitor;
use chain::{ChainMonitor, ChainRequest};
use jamming::JammingPeers;
use lnquorum_testkit::clock::{Timestamp, to_milliseconds};
use lnquorum_testkit::cluster::ClusterError;
use load::{Load, settle_channels};
use node_link::NodeLink;
use session::{ChannelState, Session};
use setup::Setup;
use target::Target;

/// The file in the output directory with one row per arrival.
pub const ARRIVALS_FILE: &str = "arrivals.csv";
/// The file in the output directory with the plot of latency over time.
pub const PLOT_FILE: &str = "latency.svg";
const INPUT_QUEUE_CAPACITY: usize = 65_536;
/// The history check starts once no voter has made progress in its catch-up for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// The peers disconnect if a `commitment_signed` has no answer for this long, as lnd does.
const PEER_REPLY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// A long load mines no more blocks than this, so that held HTLCs stay far from their expiry.
const MAX_LOAD_BLOCK_COUNT: u32 = 100;

/// Receives one line of text per step of a run.
pub type ProgressSink = Arc<dyn Fn(&str) + Send + Sync>;

/// How to run a workload.
#[derive(Clone)]
pub struct BenchOptions {
    pub target: TargetOptions,
    /// Receives the result files and, for a local cluster, the cluster itself.
    pub output_directory: PathBuf,
    /// Channels are enlarged until the node's balances sum to at least this amount.
    pub min_node_balance_sat: u64,
    pub progress: ProgressSink,
}

/// Why a run could not be completed. A broken promise is not an error; it is in the [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(transparent)]
    Workload(#[from] WorkloadError),
    /// The workload cannot run on this target.
    #[error("{0}")]
    Unsupported(String),
    /// The node refused a step of the set-up.
    #[error("set-up failed: {0}")]
    Setup(String),
    #[error("timed out waiting for {subject} ({remaining_count} remaining)")]
    Timeout {
        subject: &'static str,
        remaining_count: usize,
    },
    #[error("the simulated peers have stopped")]
    PeersStopped,
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Directory(#[from] lnquorum_setup::SetupError),
    #[error("a request to the node failed")]
    Node(#[from] lnquorum_node::control::ControlError),
    #[error(transparent)]
    Ledger(#[from] lnquorum_ledger::RpcError),
    #[error(transparent)]
    Client(#[from] lnquorum_client::ClientError),
    #[error(transparent)]
    Records(#[from] RecordError),
    #[error("the audit failed")]
    Audit(#[from] lnquorum_admin::AdminError),
    #[error(transparent)]
    Preload(#[from] crate::preload::PreloadError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
}

/// Runs `workload` from set-up to the history check. A local cluster ends with the returned future.
pub async fn run_benchmark(
    workload: &Workload,
    options: &BenchOptions,
) -> Result<Report, BenchError> {
    let (progress, setup_start) = (&options.progress, Instant::now());
    let plans = plan_channels(workload, options.min_node_balance_sat);
    let (target, peers) = Target::start(
        workload,
        &plans,
        &options.target,
        options.output_directory.clone(),
    )
    .await?;
    let cluster = lnquorum_protocol::Cluster::new(target.operator.manifest.clone())
        .map_err(|error| BenchError::Unsupported(error.to_string()))?;
    let witness_count = cluster.voters().len() as u8 - workload.device_count;
    progress(&format!(
        "The cluster is running: {}-of-{} devices and {witness_count} witnesses.",
        workload.threshold, workload.device_count
    ));

    let (input_sender, inputs) = mpsc::channel(INPUT_QUEUE_CAPACITY);
    let (chain_requests, chain_receiver) = mpsc::unbounded_channel();
    let (node, node_task) = NodeLink::new(target.nodes.clone(), input_sender.clone());
    let _node_task = AbortOnDropHandle::new(tokio::spawn(node_task));
    let mut session = Session {
        peers,
        node,
        inputs,
        chain_requests,
        tasks: JoinSet::new(),
        channels: vec![ChannelState::default(); plans.len()],
        generator: LoadGenerator::new(
            workload,
            &plans,
            (target.limits.node.max_accepted_htlcs.get())
                .min(
                    target
                        .peers_config
                        .options
                        .get_format(0)
                        .get_max_htlc_count(),
                )
                .into(),
        ),
        indexes: Default::default(),
        early_node_events: Default::default(),
        connected_peers: Default::default(),
        peer_addresses: Default::default(),
        node_openings: Default::default(),
        failed_openings: Vec::new(),
        due_faults: Vec::new(),
        committed_htlc_count: 0,
    };
    session
        .tasks
        .spawn(target.testbed.clone().supervise_processes());

    let wallet_script = cluster.wallet_script();
    let mut setup = Setup {
        session: &mut session,
        workload,
        plans: &plans,
        ledger: &target.ledger,
        cluster: &cluster,
        window_size: setup::compute_window_size(&options.target),
    };
    let open_start = Instant::now();
    let initial_balances_sat = setup.open_channels().await?;
    let node_balance_sat = initial_balances_sat.iter().sum();
    let open_s = open_start.elapsed().as_secs_f64();
    progress(&format!(
        "Opened {} channels that hold {node_balance_sat} sat of ours ({:.1} s).",
        plans.len(),
        setup_start.elapsed().as_secs_f64()
    ));
    let secret_count = workload.traffic.preloaded_secrets;
    if secret_count > 0 {
        preload::wait_for_ready_certificates(setup.session, &target.operator).await?;
        preload::preload_channels(setup.session, &target.testbed, secret_count).await?;
        progress(&format!(
            "Preloaded {secret_count} peer secrets a channel ({:.1} s).",
            setup_start.elapsed().as_secs_f64()
        ));
    }
    let fee_reserve_sat = target.limits.policy.fee_reserve_sat;
    let jamming_peers =
        JammingPeers::open_channels(workload, target.peers_config.clone(), fee_reserve_sat).await?;
    setup.prepare_channels().await?;
    if jamming_peers.is_some() {
        setup.establish_peers().await?;
    }
    listening_peers::store_peer_addresses(setup.session, workload).await?;
    target.testbed.call(testbed::Testbed::prepare_load).await?;
    let setup_s = setup_start.elapsed().as_secs_f64();
    progress(&format!(
        "Every channel has a revoked state and its pending HTLCs ({setup_s:.1} s). The load starts."
    ));

    setup.start_fee_spike().await?;
    let work_before = evidence::count_work(&session);
    let (usage_before, usage_start) = (target.testbed.read_usage().await?, Instant::now());
    let monitor = ChainMonitor::new(
        target.ledger.clone(),
        wallet_script.clone(),
        session.peers.commands.clone(),
        workload.spike_sat_per_vb.is_some(),
    );
    let block_interval = MIN_BLOCK_INTERVAL.max(workload.get_duration() / MAX_LOAD_BLOCK_COUNT);
    let monitor = AbortOnDropHandle::new(tokio::spawn(monitor.run(chain_receiver, block_interval)));
    let catch_ups = CatchUpMonitor::new(&target.operator);
    let start = Timestamp::now();
    let jam_report = jamming_peers.map(|peers| {
        let (sender, receiver) = watch::channel(JamReport::default());
        session.tasks.spawn(peers.run(start, sender));
        receiver
    });
    let mut load = Load {
        last_report: (Instant::now(), session.committed_htlc_count),
        session: &mut session,
        workload,
        testbed: &target.testbed,
        catch_ups: &catch_ups,
        inputs: &input_sender,
        progress,
        start,
    };
    let reconnect_times = load.run().await?;
    let reestablished_channels =
        session.list_channels(|_, state| state.find_usable_time(start).is_some());
    let (usage_after, usage_duration) = (target.testbed.read_usage().await?, usage_start.elapsed());
    // Written again after the check, which can fail or be interrupted.
    let directory = &options.output_directory;
    let arrivals = session.generator.get_history().list_arrivals();
    write_latency_files(directory, workload, &arrivals, start)?;

    progress(
        "The load has ended. Checking the history against the peers, the voters and the ledger.",
    );
    target.testbed.call(testbed::Testbed::finish_load).await?;
    settle_channels(&mut session).await?;
    let work = evidence::count_work(&session);
    probe::probe_peers(&mut session, workload.get_peer_count()).await?;
    let _ = session.chain_requests.send(ChainRequest::Finish);
    session
        .wait_for_zero(Duration::MAX, |_| usize::from(!monitor.is_finished()))
        .await?;
    let chain_outcome = monitor.await??;
    if workload
        .faults
        .iter()
        .any(|fault| fault.kind.get_closed_channel_count() > 0)
    {
        // On-chain resolution may have settled HTLCs of open channels.
        settle_channels(&mut session).await?;
    }
    final_snapshots::disconnect_settled_peers(&mut session).await?;
    let rotation = target
        .testbed
        .call(|testbed| Ok(testbed.rotation.take()))
        .await?;
    let (rotated_operator, rotation_time) = rotation.unzip();
    let rotated_operator = match &options.target {
        // Its operator may have rotated the keys during the load.
        TargetOptions::Deployed {
            operator_directory, ..
        } => Some(lnquorum_setup::CoordinatorDirectory::load(
            operator_directory,
        )?),
        TargetOptions::Local { .. } => rotated_operator,
    };
    let client = Client::connect(rotated_operator.as_ref().unwrap_or(&target.operator)).await?;
    RecordReader::new(client.clone())
        .wait_for_catch_up(CATCH_UP_TIMEOUT)
        .await?;
    let catch_up_times = catch_ups.collect_times().await;
    let collector = evidence::Collector {
        workload,
        target: &target,
        initial_balances_sat,
        load_start: start,
    };
    let evidence = collector
        .collect_evidence(&session, client, &chain_outcome)
        .await?;

    let arrivals = evidence.history.list_arrivals();
    write_latency_files(directory, workload, &arrivals, start)?;

    let update_count = work.update_count - work_before.update_count;
    // Rates cover the drain too, or an overloaded cluster would seem to keep up.
    let last_completion = arrivals
        .iter()
        .filter_map(|arrival| Some(arrival.start + arrival.get_latency()?))
        .max();
    let elapsed_s = last_completion
        .map_or(0.0, |time| time.duration_since(start).as_secs_f64())
        .max(workload.duration_s);
    let mut report = Report {
        channel_count: workload.channel_count,
        witness_count,
        changed_limits: target
            .limits
            .list_changes()
            .map_err(std::io::Error::other)?,
        node_balance_sat,
        open_s,
        setup_s,
        update_count,
        updates_per_s: update_count as f64 / elapsed_s,
        htlc_signatures_per_s: (work.htlc_signature_count - work_before.htlc_signature_count)
            as f64
            / elapsed_s,
        jam: jam_report.map(|report| *report.borrow()),
        released_held_forward_count: session.generator.get_released_count(),
        reconnect_ms: evidence::measure_reconnection(&session, &reconnect_times)
            .map(to_milliseconds),
        outage_ms: outages::measure_outage_ms(
            &evidence.history,
            start..start + workload.get_duration(),
        ),
        reestablished_channel_count: reestablished_channels.len(),
        node_faults: outages::report_node_faults(&evidence.history, workload, start),
        resumptions: resumptions::report_resumptions(
            &session,
            &evidence.history,
            &reconnect_times,
            start..start + workload.get_duration(),
        ),
        rotation_ms: rotation_time.map(to_milliseconds),
        catch_up_ms: catch_up_times.voting.map(to_milliseconds),
        history_copy_ms: catch_up_times.history.map(to_milliseconds),
        force_close_ms: chain_outcome.force_close_time.map(to_milliseconds),
        penalty_ms: chain_outcome.penalty_time.map(to_milliseconds),
        ..Report::default()
    };
    report.add_arrivals(&arrivals);
    report.add_forwards(evidence.history.list_forward_latencies(), elapsed_s);
    report.burst = BurstRecovery::measure(&evidence.history, &workload.traffic.bursts, start);
    report.add_usage(
        &usage_before,
        &usage_after,
        usage_duration,
        workload.device_count,
    );
    report.add_findings(check_history(&evidence));
    if matches!(options.target, TargetOptions::Local { .. }) {
        progress("Auditing every device's outputs.");
        let audit_start = Instant::now();
        report.add_audit(
            audit_directories(
                std::slice::from_ref(directory),
                faults::select_colluders(workload),
            )
            .await?,
        );
        report.audit_ms = Some(to_milliseconds(audit_start.elapsed()));
    }
    Ok(report)
}

/// Writes [`ARRIVALS_FILE`] and [`PLOT_FILE`] for a load that began at `start`.
fn write_latency_files(
    directory: &Path,
    workload: &Workload,
    arrivals: &[Arrival],
    start: Timestamp,
) -> Result<(), BenchError> {
    std::fs::create_dir_all(directory)?;
    report::write_arrivals(
        arrivals,
        start,
        File::create(directory.join(ARRIVALS_FILE))?,
    )?;
    let plot = plot::draw_latency(workload, arrivals, start);
    Ok(std::fs::write(directory.join(PLOT_FILE), plot)?)
}
