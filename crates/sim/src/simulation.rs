//! The voters' hosts, the ledger, the randomness and the record of one run.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::panic::AssertUnwindSafe;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, TxOut};
use futures::FutureExt;
use lnquorum_crypto::IdentityKey;
use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::{Checkpoint, Cluster, Limits, Request, Response, Slot, VoterIndex, Writes};
use lnquorum_voter::ReplySchedule;
use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::broadcasts::Broadcasts;
use super::checker::{Checker, Funds};
use super::commit::QueuedReply;
use super::network::{Delivery, LinkFaults};
use super::plan::{Mode, Plan};
use super::rpc::BitcoindFaults;
use super::scenario::Scenario;
use super::{Property, SeedOutcome, Violation};
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{ClusterKeys, Colluder, Disk, ScriptError, VoterHost};

/// One voter's process, disk and links.
pub(super) struct Machine {
    pub host: VoterHost,
    /// An earlier content of the disk.
    pub backup: Disk,
    /// Replies that wait for the next sync.
    pub replies: ReplySchedule<QueuedReply>,
    /// Wakes the commit task.
    pub is_due_earlier: Rc<Notify>,
    /// The voter's own ledger view, unless it reads the ledger directly.
    pub chain_tracker: Option<ChainTracker>,
    /// The writes of the sync in progress.
    pub syncing_writes: Option<Writes>,
    /// Cancelled when the process crashes.
    pub process: CancellationToken,
    /// Cancelled when the voter's connections are reset.
    pub connections: CancellationToken,
    pub link_faults: LinkFaults,
    pub is_lying: bool,
}

impl Machine {
    /// Takes the voter's changes, and watches new funding outputs.
    pub fn take_writes(&mut self) -> Writes {
        let writes = self.host.core.take_writes();
        if let Some(chain_tracker) = &self.chain_tracker {
            (writes.funding_outpoints.iter()).for_each(|&(outpoint, min_height)| {
                chain_tracker.watch_funding(outpoint, min_height)
            });
        }
        writes
    }
}

pub(super) struct Simulation {
    pub plan: Plan,
    /// Those of the set-up. A rotation replaces the voters': see [`Self::get_roster_keys`].
    pub keys: ClusterKeys,
    /// The first is that of `keys`.
    pub watchtower_keys: Vec<IdentityKey>,
    pub ledger: Ledger,
    pub bitcoind_faults: BitcoindFaults,
    pub broadcasts: Broadcasts,
    /// Notified at each broadcast of ours, and at each message between the node and a peer.
    pub activity: Arc<Notify>,
    /// The probability that a message between the ledger and one of our processes is lost.
    pub rpc_loss_probability: Arc<Mutex<f64>>,
    pub checker: RefCell<Checker>,
    pub funds: Funds,
    /// Cancelled at the first violation.
    pub stopped: CancellationToken,
    /// Whether any coordinator has been told to close a channel.
    pub is_close_allowed: Cell<bool>,
    /// Set by each request with which a real client prepares or signs a close or a claim.
    pub is_resolver_busy: Cell<bool>,
    /// The outpoint that a peer has falsely named as its funding output. Its channel may be closed.
    pub false_funding_outpoint: Cell<Option<OutPoint>>,
    /// The funding output of the channel whose peer sends invalid signatures. That channel may be closed.
    pub misbehaving_outpoint: Cell<Option<OutPoint>>,
    /// The keys of all voters. A lying device reopens its own locked outputs with their masks.
    pub mask_sources: RefCell<Option<Vec<Colluder>>>,
    /// The messages in flight, by arrival time.
    pub arrivals: RefCell<BTreeMap<Instant, Vec<Delivery>>>,
    machines: Vec<RefCell<Machine>>,
    rng: RefCell<StdRng>,
    started_at: Instant,
    skipped_s: Cell<u64>,
    trace: RefCell<blake3::Hasher>,
    event_counts: RefCell<BTreeMap<String, u64>>,
    violation: RefCell<Option<Violation>>,
}

impl Simulation {
    pub fn start(plan: Plan) -> Result<Rc<Self>, Violation> {
        tracing::debug!("{plan:?}");
        let mut keys = ClusterKeys::generate(plan.shape, plan.build_limits(), plan.seed)?;
        let mut watchtower_keys = vec![keys.watchtower.clone()];
        if plan.is_workload || plan.is_fee_attack {
            let key = IdentityKey::generate(&mut StdRng::seed_from_u64(
                plan.seed.rotate_left(32) ^ 1 << 63,
            ));
            let mut manifest = keys.cluster.manifest().clone();
            (manifest.settings.watchtower_keys).push(key.public_identity());
            keys.cluster = Arc::new(Cluster::new(manifest).map_err(ScriptError::from_reason)?);
            watchtower_keys.push(key);
        }
        if plan.sources.has_light_voters {
            let mut manifest = keys.cluster.manifest().clone();
            manifest.roster.checkpoint =
                Some(Checkpoint::from_genesis_block(bitcoin::Network::Regtest));
            keys.cluster = Arc::new(Cluster::new(manifest).map_err(ScriptError::from_reason)?);
        }
        let ledger = Ledger::new_deterministic();
        ledger.set_policy(plan.mempool_policy);
        if plan.sources.is_pruned {
            ledger.enable_pruning(4096);
        }
        let create_machine = |voter| {
            let process = CancellationToken::new();
            RefCell::new(Machine {
                host: VoterHost::new(&keys, voter, Arc::new(ledger.clone()), plan.seed),
                backup: Disk::default(),
                replies: ReplySchedule::new(Instant::now().into_std()),
                is_due_earlier: Rc::default(),
                chain_tracker: None,
                syncing_writes: None,
                connections: process.child_token(),
                process,
                link_faults: LinkFaults::default(),
                is_lying: false,
            })
        };
        let simulation = Rc::new(Self {
            machines: plan.list_voters().map(create_machine).collect(),
            checker: RefCell::new(Checker::new(&plan, &keys)?),
            funds: Funds::new(&ledger, &keys.cluster),
            stopped: CancellationToken::new(),
            is_close_allowed: Cell::new(plan.mode == Mode::Hostile),
            rng: RefCell::new(StdRng::seed_from_u64(!plan.seed)),
            started_at: Instant::now(),
            skipped_s: Cell::new(0),
            is_resolver_busy: Cell::default(),
            false_funding_outpoint: Cell::default(),
            misbehaving_outpoint: Cell::default(),
            mask_sources: RefCell::default(),
            arrivals: RefCell::default(),
            rpc_loss_probability: Arc::default(),
            bitcoind_faults: Arc::default(),
            broadcasts: Arc::default(),
            activity: Arc::default(),
            watchtower_keys,
            trace: RefCell::default(),
            event_counts: RefCell::default(),
            violation: RefCell::default(),
            plan,
            keys,
            ledger,
        });
        (simulation.plan.list_voters()).for_each(|voter| simulation.start_voter_tasks(voter));
        let (k, n, witness_count) = simulation.plan.shape;
        simulation.count_event(&format!("seeds/{:?}", simulation.plan.mode).to_lowercase());
        simulation.count_event(&format!("seeds/{k}-of-{n} with {witness_count} witnesses"));
        for scenario in &simulation.plan.scenarios {
            simulation.count_event(&format!("scenarios/{scenario:?}"));
        }
        Ok(simulation)
    }

    /// Returns the keys of the current roster.
    pub fn get_roster_keys(&self) -> ClusterKeys {
        self.checker.borrow().keys.clone()
    }

    pub fn get_machine(&self, voter: VoterIndex) -> RefMut<'_, Machine> {
        self.machines[usize::from(voter)].borrow_mut()
    }

    /// Returns the time since the Unix epoch.
    pub fn get_time(&self) -> Duration {
        Duration::from_secs(ClusterKeys::NOW_S + self.skipped_s.get()) + self.started_at.elapsed()
    }

    /// Returns the Unix time.
    pub fn get_time_s(&self) -> u64 {
        self.get_time().as_secs()
    }

    /// Lets `duration_s` pass on every clock, with no timer firing.
    pub fn advance_clocks(&self, duration_s: u64) {
        self.skipped_s.update(|skipped_s| skipped_s + duration_s);
    }

    pub fn get_rng(&self) -> RefMut<'_, StdRng> {
        self.rng.borrow_mut()
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.get_rng().random_bool(probability)
    }

    /// Like [`Self::draw_bool`], but always true in a run with `scenario`.
    pub fn draw_bool_for(&self, scenario: Scenario, probability: f64) -> bool {
        self.plan.has_scenario(scenario) || self.draw_bool(probability)
    }

    pub fn draw_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.get_rng().random_range(range)
    }

    pub fn draw_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        items.choose(&mut self.get_rng()).cloned()
    }

    pub fn choose<T: Clone>(&self, items: &[T]) -> T {
        self.draw_item(items).expect("`items` is not empty")
    }

    pub async fn sleep_between(&self, range_ms: RangeInclusive<u64>) {
        tokio::time::sleep(Duration::from_millis(self.draw_range(range_ms))).await;
    }

    pub fn count_event(&self, event: &str) {
        tracing::debug!(time_ms = self.started_at.elapsed().as_millis(), "{event}");
        self.add_to_count(event, 1);
    }

    pub fn get_event_count(&self, event: &str) -> u64 {
        self.event_counts.borrow().get(event).copied().unwrap_or(0)
    }

    pub fn add_to_count(&self, event: &str, count: u64) {
        let mut counts = self.event_counts.borrow_mut();
        match counts.get_mut(event) {
            Some(total) => *total += count,
            None => drop(counts.insert(event.into(), count)),
        }
    }

    /// Ends the run if `result` is its first violation.
    pub fn record_result(&self, result: Result<(), Violation>) {
        if let Err(violation) = result {
            self.violation.borrow_mut().get_or_insert(violation);
            self.stopped.cancel();
        }
    }

    /// Runs a task until it ends or `token` is cancelled. A panic in it is a violation.
    pub fn spawn(
        self: &Rc<Self>,
        token: &CancellationToken,
        task: impl Future<Output = ()> + 'static,
    ) {
        let (simulation, token) = (self.clone(), token.clone());
        tokio::task::spawn_local(async move {
            let task = AssertUnwindSafe(task).catch_unwind();
            let is_panicked = tokio::select! {
                biased;
                () = token.cancelled() => false,
                result = task => result.is_err(),
            };
            simulation
                .record_result(Property::Execution.require(!is_panicked, format_args!("a panic")));
        });
    }

    /// Shows the checkers a response at the moment when it leaves `voter`.
    pub fn capture_response(&self, voter: VoterIndex, request: &Request, response: &Response) {
        let time_ms = self.started_at.elapsed().as_millis();
        borsh::to_writer(&mut *self.trace.borrow_mut(), &(time_ms, voter, response)).ok();
        self.add_to_count("wire/responses", 1);
        if !matches!(request, Request::GetStatus) {
            tracing::trace!(
                time_ms,
                voter,
                "{:.150} -> {:.150}",
                format!("{request:?}"),
                format!("{response:?}")
            );
        }
        let is_unexpected_close =
            matches!(request, Request::VoteClose(close) if !self.may_close(close.commitment.slot));
        self.record_result(Property::P4.require(
            !is_unexpected_close,
            format_args!("the node started a force close"),
        ));
        let disk = &self.get_machine(voter).host.disk;
        self.checker.borrow_mut().height = self.ledger.get_height();
        self.record_result(
            self.checker
                .borrow_mut()
                .check_response(voter, request, response, disk),
        );
    }

    fn may_close(&self, slot: Slot) -> bool {
        let get_funding_outpoint = || {
            let state = self.checker.borrow().get_state(slot).ok()?;
            Some(state.channel.as_ref()?.parameters().funding_outpoint)
        };
        self.is_close_allowed.get()
            || get_funding_outpoint().is_some_and(|outpoint| self.has_faulty_peer(outpoint))
    }

    /// Tells whether the peer has broken the protocol on the channel with this funding `outpoint`.
    pub fn has_faulty_peer(&self, outpoint: OutPoint) -> bool {
        [
            self.false_funding_outpoint.get(),
            self.misbehaving_outpoint.get(),
        ]
        .contains(&Some(outpoint))
    }

    /// Kills a voter. The writes of a sync in progress are durable or lost, and its replies are lost.
    pub fn crash_voter(&self, voter: VoterIndex) {
        let mut machine = self.get_machine(voter);
        if machine.host.is_down {
            return;
        }
        self.count_event("faults/voter crashes");
        if let Some(writes) = machine
            .syncing_writes
            .take()
            .filter(|writes| !writes.records.is_empty())
        {
            self.count_event("faults/voter crashes between a write and its sync");
            if self.draw_bool(0.5) {
                machine.host.disk.apply_writes(writes);
            }
        }
        machine.host.is_down = true;
        machine.process.cancel();
    }

    /// Starts a voter if it is down.
    pub fn restart_voter(self: &Rc<Self>, voter: VoterIndex) {
        let mut machine = self.get_machine(voter);
        if machine.host.is_down {
            machine.host.reboot();
            machine.process = CancellationToken::new();
            machine.connections = machine.process.child_token();
            drop(machine);
            self.start_voter_tasks(voter);
        }
    }

    /// Takes a backup of a voter's disk, or crashes the voter and restores or wipes its disk.
    pub fn damage_disk(&self, voter: VoterIndex) {
        if self.draw_bool(0.3) {
            let machine = &mut *self.get_machine(voter);
            machine.backup = machine.host.disk.clone();
            return;
        }
        self.crash_voter(voter);
        self.checker.borrow_mut().unreliable_voters.push(voter);
        let machine = &mut *self.get_machine(voter);
        if machine.backup.records.is_empty() || self.draw_bool(0.3) {
            self.count_event("faults/voter disks wiped");
            machine.host.disk = Disk::default();
        } else {
            self.count_event("faults/voter disks rolled back");
            machine.host.disk = machine.backup.clone();
        }
    }

    /// Creates `output` on the ledger, at the depth that policy requires.
    pub fn fund_output(&self, output: TxOut) -> OutPoint {
        let outpoints = self.ledger.fund(&[output]);
        self.ledger.mine(Limits::default().confirmation_depth);
        outpoints.expect("the faucet covers every simulated channel")[0]
    }

    pub fn back_up_disks(&self) {
        for &voter in &self.plan.unreliable_voters {
            let machine = &mut *self.get_machine(voter);
            machine.backup = machine.host.disk.clone();
        }
    }

    /// Runs the audit of all outputs. Its finding takes precedence, since it names the worst harm.
    pub fn finish_run(&self) -> SeedOutcome {
        let (counts, audit_result) = self.checker.borrow().audit_outputs();
        for (event, count) in counts {
            self.add_to_count(event, count);
        }
        SeedOutcome {
            violation: audit_result.err().or(self.violation.take()),
            trace_digest: self.trace.borrow().finalize().into(),
            event_counts: self.event_counts.take(),
        }
    }
}
