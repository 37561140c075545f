//! The client handle, its shared state and its tasks.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use lnquorum_crypto::{DeviceSet, VoterSet};
use lnquorum_protocol::{Cluster, Settings, ValidationContext};
use parking_lot::{Mutex, RwLock};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::ClientOptions;
use crate::approvals::Approvals;
use crate::budgets::Budgets;
use crate::catch_up::table_transfer::RecentTableSteps;
use crate::charges::Charges;
use crate::claims::{CLAIM_QUEUE_CAPACITY, QueuedClaim};
use crate::clock::Clock;
use crate::error::{ClientError, Result};
use crate::hosts::step_stream::StepStream;
use crate::links::dormancy::Activation;
use crate::links::fencing::Fence;
use crate::links::io_runtime::IoRuntime;
use crate::links::link::Link;
use crate::links::tls::Dialers;
use crate::log::queue::LogQueue;
use crate::metrics::activity::Activity;
use crate::points::PointFetcher;
use crate::roster::Rosters;
use crate::slot_pool::SlotPool;
use crate::slots::SlotTable;
use crate::steps::Steps;
use crate::watchtowers::Watchtowers;

/// The most curve operations, of about 50 us each, that run on a runtime thread.
const MAX_INLINE_OPERATION_COUNT: usize = 16;

/// A coordinator. Clones share it, and dropping the last one stops its tasks.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    /// `None` in the clones that the client's own tasks hold.
    _owner: Option<Arc<DropGuard>>,
}

pub(crate) struct Shared {
    /// Without the log, which only the writer task holds. Its manifest is that of the start.
    pub options: ClientOptions,
    pub rosters: Rosters,
    pub dialers: Mutex<Option<Dialers>>,
    pub started_at: Instant,
    pub clock: Clock,
    pub links: Vec<Link>,
    pub activation: Activation,
    pub slots: SlotTable,
    pub slot_pool: SlotPool,
    pub point_fetcher: PointFetcher,
    pub charges: Charges,
    pub budgets: Budgets,
    pub recent_table_steps: Mutex<RecentTableSteps>,
    /// The earliest start of the next collection of reports, after one that saturated the links.
    pub next_collection_at: Mutex<Option<Instant>>,
    pub watchtowers: Watchtowers,
    pub approvals: RwLock<Approvals>,
    pub log: Option<LogQueue>,
    pub step_stream: StepStream,
    pub claims: mpsc::Sender<QueuedClaim>,
    pub steps: Steps,
    pub activity: Activity,
    pub signer_rotation: AtomicUsize,
    pub availability: watch::Sender<bool>,
    /// Cancelled once the log and the reports of a quorum are merged.
    pub recovered: CancellationToken,
    pub fence: Fence,
    shutdown: CancellationToken,
    tasks: TaskTracker,
    /// The parent of `shutdown`. The log writer stops last, so that it writes the other tasks' results.
    writer_shutdown: CancellationToken,
    writer_task: TaskTracker,
    /// The runtime that started the client.
    runtime: Handle,
    io_runtime: Option<IoRuntime>,
    rng: Mutex<StdRng>,
}

impl Client {
    /// Loads the log and starts a client without links; see [`Self::connect_voter`].
    pub async fn start(options: ClientOptions) -> Result<Self> {
        Self::start_with_io_runtime(options, None).await
    }

    /// Without `io_runtime`, all tasks run on the caller's runtime.
    pub(crate) async fn start_with_io_runtime(
        mut options: ClientOptions,
        io_runtime: Option<IoRuntime>,
    ) -> Result<Self> {
        let (log, warm_start) = (options.log.take(), options.warm_start.take());
        let shutdown = CancellationToken::new();
        let (claims, claim_receiver) = mpsc::channel(CLAIM_QUEUE_CAPACITY);
        let (log_queue, log_receiver) = LogQueue::new();
        let (fence, confirmation_requests) = Fence::new();
        let client = Self {
            _owner: Some(Arc::new(shutdown.clone().drop_guard())),
            shared: Arc::new(Shared {
                rosters: Rosters::new(options.cluster.clone()),
                dialers: Mutex::default(),
                started_at: Instant::now(),
                clock: Clock::default(),
                links: options
                    .cluster
                    .voters()
                    .iter()
                    .map(|_| Link::default())
                    .collect(),
                activation: Activation::default(),
                slots: SlotTable::default(),
                slot_pool: SlotPool::default(),
                point_fetcher: PointFetcher::default(),
                charges: Charges::default(),
                budgets: Budgets::default(),
                recent_table_steps: Mutex::default(),
                next_collection_at: Mutex::default(),
                watchtowers: Watchtowers::default(),
                approvals: RwLock::new(Approvals::new(&options.cluster)),
                log: log.is_some().then_some(log_queue),
                step_stream: StepStream::default(),
                claims,
                steps: Steps::default(),
                activity: Activity::new(),
                signer_rotation: AtomicUsize::new(0),
                availability: watch::Sender::new(false),
                recovered: CancellationToken::new(),
                fence,
                shutdown: shutdown.child_token(),
                tasks: TaskTracker::new(),
                writer_shutdown: shutdown,
                writer_task: TaskTracker::new(),
                runtime: Handle::current(),
                io_runtime,
                rng: Mutex::new(StdRng::from_seed(options.rng_seed)),
                options,
            }),
        };
        if let Some(log) = log {
            match warm_start {
                Some(warm_start) => client.load_warm_start(warm_start).await,
                None => client.load_log(&*log).await?,
            }
            let writer = client.clone_for_task().run_log_writer(log, log_receiver);
            let writer = (client.shared.writer_shutdown.clone()).run_until_cancelled_owned(writer);
            (client.shared.writer_task).spawn_on(writer, client.get_io_runtime());
            client.spawn(|client| client.run_fence(confirmation_requests));
            client.spawn(Self::run_takeover);
            client.spawn(Self::replicate_logged_statements);
            client.spawn(async |client| {
                client.wait_until_recovered().await;
                tokio::join!(
                    client.run_slot_pool(),
                    client.run_table_steps(),
                    client.run_budget_upkeep()
                );
            });
        } else {
            client.shared.recovered.cancel();
        }
        client.spawn(|client| client.run_claim_batcher(claim_receiver));
        client.spawn(Self::run_point_fetcher);
        client.spawn(Self::run_monitor);
        Ok(client)
    }

    /// Waits until a node has merged its log with the reports of a close quorum. Before that,
    /// [`Self::list_states`] may be old.
    pub async fn wait_until_recovered(&self) {
        self.shared.recovered.cancelled().await;
    }

    /// Stops all tasks, then writes the certified states to the log and closes all links.
    pub async fn shut_down(&self) {
        self.shared.shutdown.cancel();
        self.shared.tasks.close();
        self.shared.tasks.wait().await;
        let table_slot = self.get_settings().limits.allowance_slot;
        if self.get_state(table_slot).is_some() {
            self.schedule_checkpoint(table_slot);
        }
        if let Err(error) = self.flush_log().await {
            tracing::warn!("cannot write the certified states at shutdown: {error}");
        }
        self.shared.writer_shutdown.cancel();
        self.shared.writer_task.close();
        self.shared.writer_task.wait().await;
        self.shared
            .links
            .iter()
            .for_each(|link| link.lock().disconnect());
        self.shared.availability.send_replace(false);
    }

    /// Returns the current manifest.
    pub fn cluster(&self) -> &Arc<Cluster> {
        self.shared.rosters.get_current()
    }

    /// Returns the indexes of all voters.
    pub(crate) fn list_voters(&self) -> VoterSet {
        (0..).take(self.shared.links.len()).collect()
    }

    /// Returns the indexes of all devices.
    pub(crate) fn list_devices(&self) -> DeviceSet {
        self.cluster().threshold().devices()
    }

    /// Returns K.
    pub(crate) fn get_signer_count(&self) -> usize {
        self.cluster().threshold().k().into()
    }

    /// Returns the time at which a call that starts now times out.
    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.shared.options.request_timeout
    }

    /// Returns bytes from the generator that `ClientOptions::rng_seed` seeds.
    pub fn generate_randomness(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.shared.rng.lock().fill_bytes(&mut bytes);
        bytes
    }

    /// Calls `check` with what the client knows, under `settings`.
    pub(crate) fn with_validation_context<T>(
        &self,
        settings: &Settings,
        check: impl FnOnce(&ValidationContext) -> T,
    ) -> T {
        let Shared { options, slots, .. } = &*self.shared;
        let recovery_plan = self.shared.approvals.read().recovery_plan.clone();
        check(&ValidationContext {
            cluster: self.cluster(),
            settings,
            recovery_plan: recovery_plan.as_deref(),
            states: slots,
            ledger: &*options.ledger,
            now_s: self.get_time_s(),
        })
    }

    /// Returns a clone that does not keep the client running.
    pub(crate) fn clone_for_task(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            _owner: None,
        }
    }

    /// Runs a task until it ends or the client shuts down.
    pub(crate) fn spawn<F>(
        &self,
        build_task: impl FnOnce(Self) -> F,
    ) -> JoinHandle<Option<F::Output>>
    where
        F: Future + Send + 'static,
        F::Output: Send,
    {
        self.spawn_on(&self.shared.runtime, build_task)
    }

    /// [`Self::spawn`] on the [`IoRuntime`], for a task that computes little.
    pub(crate) fn spawn_io<F>(&self, build_task: impl FnOnce(Self) -> F) -> JoinHandle<Option<()>>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.spawn_on(self.get_io_runtime(), build_task)
    }

    fn get_io_runtime(&self) -> &Handle {
        let io_runtime = self.shared.io_runtime.as_ref().map(IoRuntime::handle);
        io_runtime.unwrap_or(&self.shared.runtime)
    }

    fn spawn_on<F>(
        &self,
        runtime: &Handle,
        build_task: impl FnOnce(Self) -> F,
    ) -> JoinHandle<Option<F::Output>>
    where
        F: Future + Send + 'static,
        F::Output: Send,
    {
        let task = Box::pin(build_task(self.clone_for_task()));
        let shutdown = self.shared.shutdown.clone();
        self.shared
            .tasks
            .spawn_on(shutdown.run_until_cancelled_owned(task), runtime)
    }

    /// Runs `work`, which has about `operation_count` curve operations, on a suitable thread.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        operation_count: usize,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        if operation_count <= MAX_INLINE_OPERATION_COUNT || !self.shared.options.offload_computation
        {
            return work(self);
        }
        let client = self.clone_for_task();
        match tokio::task::spawn_blocking(move || work(&client)).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops the caller too.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Returns the result of a task from [`Client::spawn`].
pub(crate) fn flatten_task_result<T>(
    joined: Result<Option<Result<T>>, tokio::task::JoinError>,
) -> Result<T> {
    match joined {
        Ok(Some(result)) => result,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        _ => Err(ClientError::from_shutdown()),
    }
}
