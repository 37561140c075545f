//! Deterministic simulation of the real voter and client state machines.
//!
//! A seed fixes the cluster's shape, the [`Mode`], every fault and every delay, on a virtual clock
//! in one thread. A fault phase is followed by a healed phase that must converge. The checkers see
//! what leaves the voters, and their disks at that moment.

mod broadcasts;
mod byzantine;
mod checker;
mod commit;
mod faults;
mod formats;
mod hostile;
mod network;
mod plan;
mod process;
mod reference;
mod router;
mod rpc;
mod scenario;
mod simulation;
mod system;
mod watchtower;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parking_lot::Mutex;
use serde::Serialize;

pub use self::hostile::fee_attacks::get_fee_attack_name;
pub use self::plan::Mode;
use self::plan::Plan;
use self::simulation::Simulation;
pub use self::system::{DirectedRun, DormancyEvent};

/// The most violations that a report lists. Further ones are only counted.
const MAX_LISTED_VIOLATION_COUNT: usize = 100;

/// A property that the checkers test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Property {
    /// No state has both a signature and a secret, and each device keeps its order of outputs.
    P1,
    /// Colluders get no unrevoked secret, and a watchtower can close every channel.
    P2,
    /// A vote is durable before it leaves, and a done update has a quorum and survives.
    P3,
    /// Without a quorum, updates are refused with a retryable error, and no channel is failed.
    P4,
    /// The peer's secret is valid and durable before it is acknowledged.
    P5,
    /// Updates continue while K-1 voters are faulty.
    P8,
    /// Each base nonce signs one session.
    BaseNonce,
    /// At most one step is certified for a sequence number.
    Agreement,
    /// The operator's worst-case total falls only by approved payments and fees.
    Balance,
    /// Every update completes once the faults are healed.
    Convergence,
    /// Nothing panics, and every honest script step works.
    Execution,
    /// A failed call takes no effect, a done one lasts, and the node's reports match the ledger.
    Answer,
    /// The parts of a received payment end alike, and an invoice settles once.
    Atomicity,
    /// A channel closes only on request, by its peer, or for a deadline.
    NeedlessClose,
    /// A resolver that works claims an output in time, and pays no more than that needs.
    Deadline,
}

/// What a seed runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suite {
    /// Attacks and faults on the protocol and on the claims, in a [`Mode`].
    Protocol,
    /// A generated workload over the public API, against a reference model.
    Workload,
    /// An attack on one rule of the budgets, and then a fee market.
    FeeAttack,
}

/// Where the processes of a run get their blocks. The default is an unpruned bitcoind for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerSources {
    /// Whether the first K devices of a workload have no bitcoind.
    pub has_light_voters: bool,
    /// Whether every bitcoind keeps 4,096 blocks and has no `txindex`.
    pub is_pruned: bool,
    /// Whether the first honest device has `dormant = true`.
    pub has_dormant_voter: bool,
}

/// A property that a run broke.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("violation of {property:?}: {detail}")]
pub struct Violation {
    /// The property.
    pub property: Property,
    /// What happened.
    pub detail: String,
}

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedOutcome {
    /// The first violation.
    pub violation: Option<Violation>,
    /// A hash of every response and its virtual time.
    pub trace_digest: [u8; 32],
    /// How often each kind of event happened.
    pub event_counts: BTreeMap<String, u64>,
}

/// The results of many seeds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SimulationReport {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The number of seeds with a violation.
    pub violation_count: u64,
    /// The violations of the lowest failed seeds.
    pub violations: BTreeMap<u64, Violation>,
    /// How often each kind of event happened, over all seeds.
    pub event_counts: BTreeMap<String, u64>,
}

impl Property {
    fn build_violation(self, detail: impl ToString) -> Violation {
        Violation {
            property: self,
            detail: detail.to_string(),
        }
    }

    fn require(self, is_satisfied: bool, detail: std::fmt::Arguments) -> Result<(), Violation> {
        is_satisfied
            .then_some(())
            .ok_or_else(|| self.build_violation(detail))
    }
}

impl From<lnquorum_testkit::script::ScriptError> for Violation {
    fn from(error: lnquorum_testkit::script::ScriptError) -> Self {
        Property::Execution.build_violation(error)
    }
}

impl From<lnquorum_protocol::Refusal> for Violation {
    fn from(refusal: lnquorum_protocol::Refusal) -> Self {
        Property::Execution.build_violation(refusal)
    }
}

/// Returns the mode that `seed` runs in.
pub fn get_mode(seed: u64) -> Mode {
    Plan::draw(seed).mode
}

/// Runs one seed. The same seed and build give the same outcome.
pub fn run_seed(seed: u64) -> SeedOutcome {
    run_and_catch_panics(Plan::draw(seed))
}

/// Runs the generated workload of `seed`.
pub fn run_workload_seed(seed: u64) -> SeedOutcome {
    run_and_catch_panics(Plan::draw_workload(seed))
}

/// Runs the attack on the budgets that [`get_fee_attack_name`] names for `seed`.
pub fn run_fee_attack_seed(seed: u64) -> SeedOutcome {
    run_and_catch_panics(Plan::draw_fee_attack(seed))
}

/// Runs `seed` with independent draws only, so that a regression test outlasts changes of the scenarios.
pub fn run_seed_without_scenarios(seed: u64) -> SeedOutcome {
    run_and_catch_panics(Plan::draw_without_scenarios(seed).0)
}

/// Runs `run` with the keys, the channel formats and the delays of `seed`.
pub fn run_directed_seed(run: DirectedRun, seed: u64) -> SeedOutcome {
    run_and_catch_panics(Plan::from_directed_run(run, seed))
}

fn run_and_catch_panics(plan: Plan) -> SeedOutcome {
    let result = catch_unwind(AssertUnwindSafe(|| run_plan(plan)));
    let result = result.unwrap_or_else(|_| Err(Property::Execution.build_violation("a panic")));
    result.unwrap_or_else(|violation| SeedOutcome {
        violation: Some(violation),
        trace_digest: [0; 32],
        event_counts: BTreeMap::new(),
    })
}

/// Runs `suite` for each of `seeds`, on `thread_count` threads.
pub fn run_seeds(
    suite: Suite,
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
) -> SimulationReport {
    run_seeds_with(suite, LedgerSources::default(), seeds, thread_count)
}

/// Like [`run_seeds`], with other `sources`.
pub fn run_seeds_with(
    suite: Suite,
    sources: LedgerSources,
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
) -> SimulationReport {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(SimulationReport::default()));
    let take_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count.max(1) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let plan = match suite {
                        Suite::Protocol => Plan::draw(seed),
                        Suite::Workload => Plan::draw_workload(seed),
                        Suite::FeeAttack => Plan::draw_fee_attack(seed),
                    };
                    let outcome = run_and_catch_panics(plan.with_sources(sources));
                    report.lock().add_outcome(seed, outcome);
                }
            });
        }
    });
    report.into_inner()
}

impl SimulationReport {
    fn add_outcome(&mut self, seed: u64, outcome: SeedOutcome) {
        self.seed_count += 1;
        for (event, count) in outcome.event_counts {
            *self.event_counts.entry(event).or_default() += count;
        }
        if let Some(violation) = outcome.violation {
            eprintln!("seed {seed}: {violation}");
            self.violation_count += 1;
            self.violations.insert(seed, violation);
            if self.violations.len() > MAX_LISTED_VIOLATION_COUNT {
                self.violations.pop_last();
            }
        }
    }
}

fn run_plan(plan: Plan) -> Result<SeedOutcome, Violation> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // The order of `select!` branches and of a `watch` channel's wakeups. See `.cargo/config.toml`.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(
        &plan.seed.to_le_bytes(),
    ));
    let runtime = builder.enable_time().start_paused(true).build();
    let runtime = runtime.map_err(|error| Property::Execution.build_violation(error))?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let simulation = Simulation::start(plan)?;
        let run = async {
            let result = match simulation.plan.mode {
                Mode::Minority | Mode::Chaos => system::run(&simulation).await,
                Mode::Hostile if simulation.plan.is_fee_attack => {
                    hostile::fee_attacks::run(&simulation).await
                }
                Mode::Hostile => hostile::run(&simulation).await,
            };
            simulation.record_result(result);
        };
        simulation.stopped.run_until_cancelled(run).await;
        Ok(simulation.finish_run())
    })
}
