//! Generated workloads over the public API, checked against the [reference model](crate::reference).
//!
//! A run has a few rounds. Each starts random [operations](operations::OPERATIONS) and faults, repairs
//! the faults, and lets blocks pass, perhaps without the node or a peer. An ending then resolves every
//! channel. Each seed omits a random part of the operations, so that the others meet more often.

mod amendments;
mod blocks;
mod calls;
mod channels;
mod checks;
mod ending;
mod faults;
mod fee_market;
mod liveness;
mod miners;
mod observation;
mod operations;
mod outages;
mod payments;
mod recovery;
mod wallet;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{AdminOperation, Approval};
use tokio_util::sync::CancellationToken;

use self::amendments::Amendments;
use self::blocks::PeerConduct;
use self::miners::Miners;
use self::operations::{OPERATIONS, Operation, Timing};
use self::recovery::RecoveryOperator;
use super::System;
use super::peers::PEER_COUNT;
use crate::reference::Model;
use crate::simulation::Simulation;
use crate::{Mode, Violation};

const APPROVAL_LIFETIME_S: u64 = 86_400;
/// The probability that a run has a given operation.
const OPERATION_PROBABILITY: f64 = 0.6;

struct Workload {
    simulation: Rc<Simulation>,
    system: Rc<System>,
    /// Read it through [`Self::get_model`].
    model: RefCell<Model>,
    /// Cancelled when the faults of the current round are repaired.
    round: RefCell<CancellationToken>,
    /// Held while a node process stops and starts.
    process_lock: tokio::sync::Mutex<()>,
    /// How many more blocks the faults of this round may hide from the watchtowers.
    spare_block_count: Cell<u32>,
    next_payment_id: Cell<u64>,
    /// The model recognizes an output by its value, so each is drawn once.
    used_values_sat: RefCell<BTreeSet<u64>>,
    /// By hash, the id of each payment that its recipient holds.
    held_payments: RefCell<BTreeMap<[u8; 32], u64>>,
    forwarded_ids: RefCell<Vec<u64>>,
    /// The hashes and the amounts of the invoices.
    invoices: RefCell<Vec<([u8; 32], u64)>>,
    /// The requests that the operator can repeat in a later round.
    requests: RefCell<Vec<calls::Command>>,
    offline_peers: RefCell<BTreeSet<u32>>,
    conducts: RefCell<BTreeMap<ChannelId, PeerConduct>>,
    amendments: Amendments,
    miners: Miners,
    /// While no watchtower runs, the blocks before an incoming HTLC's expiry at which one starts.
    watchtower_margin_blocks: Cell<Option<u32>>,
    recovery: tokio::sync::Mutex<Option<RecoveryOperator>>,
    /// The number of broadcasts that the model has checked.
    checked_broadcast_count: Cell<usize>,
    /// The probability of a fault between two blocks.
    ledger_fault_probability: f64,
    /// The probability that a block starts a series during which some ledger views lag.
    lag_probability: f64,
}

pub(super) async fn run(system: Rc<System>) -> Result<(), Violation> {
    let simulation = system.simulation.clone();
    // The model decides which closes have a reason.
    simulation.is_close_allowed.set(true);
    let workload = Rc::new(Workload {
        amendments: Amendments::new(&simulation),
        round: RefCell::default(),
        simulation: simulation.clone(),
        system,
        model: RefCell::default(),
        process_lock: tokio::sync::Mutex::default(),
        spare_block_count: Cell::default(),
        next_payment_id: Cell::default(),
        used_values_sat: RefCell::default(),
        held_payments: RefCell::default(),
        forwarded_ids: RefCell::default(),
        invoices: RefCell::default(),
        requests: RefCell::default(),
        offline_peers: RefCell::default(),
        conducts: RefCell::default(),
        miners: Miners::default(),
        watchtower_margin_blocks: Cell::default(),
        recovery: tokio::sync::Mutex::default(),
        checked_broadcast_count: Cell::default(),
        ledger_fault_probability: simulation.choose(&[0.0, 0.1, 0.1, 0.2]),
        lag_probability: simulation.choose(&[0.0, 0.02, 0.12]),
    });
    workload.round.borrow().cancel();
    if !workload.system.account.borrow().has_wallet_funds && simulation.draw_bool(0.7) {
        simulation.count_event("seeds/with one output in the wallet");
        (simulation.funds).deposit_outputs(Account::Wallet, 12_000_000, 1);
        simulation.ledger.mine(3);
    }
    // The router pays fixed fees for its fundings.
    simulation.funds.record_feerate(4);
    workload.open_first_channels().await?;
    simulation.back_up_disks();
    if simulation.plan.mode == Mode::Minority {
        workload.system.start_minority_faults();
    }
    let is_drawn = |operation: &&Operation| {
        operation.timing == Timing::Traffic || simulation.draw_bool(OPERATION_PROBABILITY)
    };
    let operations = Vec::from_iter(OPERATIONS.iter().filter(is_drawn));
    let has_fee_market = simulation.plan.has_fee_market;
    let round_count = simulation.draw_range(if has_fee_market { 0..=1 } else { 1..=3 });
    for remaining_count in (0..round_count).rev() {
        workload.run_operations(&operations).await?;
        if remaining_count == 0 && !has_fee_market && simulation.draw_bool(0.3) {
            simulation.count_event("workload/endings with calls in flight");
            break;
        }
        workload.pass_blocks(&operations).await?;
        workload.check_quiescent_state().await?;
    }
    workload.end_run().await
}

impl Workload {
    /// Starts operations at random, and then repairs every fault.
    async fn run_operations(self: &Rc<Self>, operations: &[&Operation]) -> Result<(), Violation> {
        let simulation = &self.simulation;
        simulation.count_event("workload/rounds");
        self.round.replace(simulation.stopped.child_token());
        self.spare_block_count.set(3);
        simulation.set_lying(true);
        self.system.nodes.set_call_faults(true);
        let max_gap_ms = simulation.choose(&[30, 150, 600]);
        for _ in 0..simulation.draw_range(5..=25) {
            self.start_operation(operations::draw_operation(simulation, operations))
                .await?;
            simulation.sleep_between(0..=max_gap_ms).await;
            self.check_closes()?;
        }
        self.repair_faults().await
    }

    async fn start_operation(self: &Rc<Self>, operation: &Operation) -> Result<(), Violation> {
        (self.simulation).count_event(&format!("operations/{}", operation.name));
        let task = (operation.run)(self.clone());
        if operation.timing == Timing::Exclusive {
            let _guard = self.process_lock.lock().await;
            return task.await;
        }
        self.spawn_checked(&self.simulation.stopped, task);
        Ok(())
    }

    fn spawn_checked(
        &self,
        token: &CancellationToken,
        task: impl Future<Output = Result<(), Violation>> + 'static,
    ) {
        let simulation = self.simulation.clone();
        (self.simulation).spawn(token, async move { simulation.record_result(task.await) });
    }

    /// Returns a value in `range_sat` that no earlier call has returned.
    fn draw_unique_sat(&self, range_sat: RangeInclusive<u64>) -> u64 {
        let mut value_sat = self.simulation.draw_range(range_sat);
        while !self.used_values_sat.borrow_mut().insert(value_sat) {
            value_sat += 1;
        }
        value_sat
    }

    fn draw_peer(&self) -> u32 {
        self.simulation.draw_range(0..PEER_COUNT)
    }

    fn get_peer_id(&self, peer_index: u32) -> [u8; 33] {
        (self.system.peers.seed.derive_node_id(peer_index)).to_compressed()
    }

    /// Some approvals expire during their first call, or before a later round.
    fn draw_expiry_s(&self) -> u64 {
        let lifetimes_s = [
            1,
            20,
            APPROVAL_LIFETIME_S,
            APPROVAL_LIFETIME_S,
            APPROVAL_LIFETIME_S,
        ];
        self.simulation.get_time_s() + self.simulation.choose(&lifetimes_s)
    }

    /// Approves `admin_operation` on the consoles of the current roster.
    fn approve_admin_operation(
        &self,
        admin_operation: AdminOperation,
        expires_at_s: u64,
    ) -> Approval {
        (self.simulation.get_roster_keys()).approve_admin_operation(admin_operation, expires_at_s)
    }
}
