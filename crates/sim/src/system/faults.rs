//! The faults of the voters, the node and the ledger while channels are open.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use lnquorum_client::StepRequest;
use lnquorum_protocol::{Operation, PAYMENT_SLOT};
use tokio::time::timeout;

use super::System;
use super::peers::PEER_COUNT;
use crate::{Mode, Property, Violation};
use lnquorum_testkit::ledger::{Behavior, TransactionIndex};
use lnquorum_testkit::peers::{ConnectionAction, DropPoint};

/// `update_add_htlc`, `update_fulfill_htlc`, `update_fail_htlc`, `commitment_signed`,
/// `revoke_and_ack` and `channel_reestablish`.
const DROPPED_MESSAGE_TYPES: [u16; 6] = [128, 130, 131, 132, 133, 136];

/// The methods without which a process can still follow blocks and broadcast.
pub(super) const OPTIONAL_METHODS: [&str; 5] = [
    "scantxoutset",
    "estimatesmartfee",
    "getrawtransaction",
    "getmempoolentry",
    "getmempoolinfo",
];
const ESSENTIAL_METHODS: [&str; 5] = [
    "submitpackage",
    "getblockchaininfo",
    "getblock",
    "gettxout",
    "sendrawtransaction",
];

/// What a process pays if its ledger has no estimate.
pub(super) const FALLBACK_SAT_PER_VB: u64 = 20;

pub(super) enum LedgerFault<'a> {
    LostMessages,
    IncompleteIndex,
    NoEstimate,
    FailingMethod(&'a str),
}

impl System {
    /// Disturbs the K-1 faulty voters of a minority run for good.
    pub fn start_minority_faults(&self) {
        let simulation = &self.simulation;
        simulation.set_lying(true);
        for voter in simulation
            .plan
            .list_voters()
            .filter(|&voter| simulation.plan.is_faulty(voter))
        {
            if simulation.draw_bool(0.5) {
                simulation.spawn(
                    &simulation.stopped,
                    simulation.clone().inject_voter_faults(voter, 300),
                );
            } else if !simulation.plan.byzantine_voters.contains(&voter) {
                simulation.inject_fault(voter);
            }
        }
    }

    /// Injects faults into every process and link, and then heals them.
    pub async fn run_fault_phase(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let faults = simulation.stopped.child_token();
        let up_ms = simulation.draw_range(100..=3000);
        for voter in simulation.plan.list_voters() {
            if simulation.plan.mode == Mode::Chaos {
                simulation.spawn(
                    &faults,
                    simulation.clone().inject_voter_faults(voter, up_ms),
                );
            }
        }
        for _ in 0..simulation.draw_range(2..=10) {
            simulation.sleep_between(1..=300).await;
            self.inject_fault().await?;
            self.nodes.check_done_steps()?;
            if simulation.plan.has_rotations && simulation.draw_bool(0.4) {
                self.attempt_rotation().await?;
            }
        }
        faults.cancel();
        if simulation.plan.mode == Mode::Chaos {
            (simulation.plan.list_voters()).for_each(|voter| simulation.repair_voter(voter));
        }
        self.repair_ledger();
        // Peers that are split between two nodes come back to one.
        let host = self.nodes.get_host(0);
        for peer_index in (0..PEER_COUNT).filter(|&index| self.nodes.get_host(index) != host) {
            self.nodes.move_peer(peer_index, host);
        }
        Ok(())
    }

    pub fn repair_ledger(&self) {
        *self.simulation.rpc_loss_probability.lock() = 0.0;
        self.simulation.ledger.set_behavior(Behavior::default());
    }

    async fn inject_fault(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.nodes);
        let is_chaos = simulation.plan.mode == Mode::Chaos;
        let peer_index = simulation.draw_range(0..PEER_COUNT);
        let host = nodes.get_host(peer_index);
        match simulation.draw_range(0..17) {
            0..3 => {
                simulation.count_event("faults/node crashes");
                nodes.crash_node(host, simulation.draw_bool(0.2));
                simulation.sleep_between(1..=100).await;
                nodes.start_node(host).await?;
            }
            3 | 4 => {
                simulation.count_event("faults/failovers with both nodes alive");
                nodes.start_node(1 - host).await?;
                simulation.sleep_between(0..=200).await;
                (0..PEER_COUNT).for_each(|peer_index| nodes.move_peer(peer_index, 1 - host));
            }
            5 => {
                simulation.count_event("faults/peers split between two nodes");
                nodes.start_node(1 - host).await?;
                nodes.move_peer(peer_index, 1 - host);
            }
            6 if is_chaos => simulation.cut_power(),
            7 if is_chaos => self.check_refusal_without_quorum().await?,
            8 | 9 => {
                simulation.count_event("faults/peer connections dropped at a message");
                let points = [
                    DropPoint::BeforeSend,
                    DropPoint::AfterSend,
                    DropPoint::BeforeReceive,
                    DropPoint::AfterReceive,
                ];
                let action = ConnectionAction::DropAtMessage {
                    message_type: simulation.choose(&DROPPED_MESSAGE_TYPES),
                    point: simulation.choose(&points),
                };
                self.peers.control_connection(peer_index, action);
            }
            10 => self
                .peers
                .control_connection(peer_index, ConnectionAction::Reconnect),
            11 => {
                let methods = [&OPTIONAL_METHODS[..], &ESSENTIAL_METHODS].concat();
                self.break_ledger(&methods);
            }
            12 => self.spike_feerate(5..=150),
            13 => self.reorganize_ledger(),
            14 => drop(simulation.ledger.mine(1)),
            15 => {
                let system = self.clone();
                simulation.spawn(&simulation.stopped, async move {
                    system.send_random_bytes().await
                });
            }
            16 => {
                if let Some(client) = simulation.draw_item(&nodes.list_clients()) {
                    let system = self.clone();
                    simulation.spawn(&simulation.stopped, async move {
                        system.propose_oversized_step(client).await;
                    });
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Makes calls of the ledger fail: some at random, or all of one of `methods`.
    pub fn break_ledger(&self, methods: &[&str]) {
        self.inject_ledger_fault(match self.simulation.draw_range(0..6) {
            0 => LedgerFault::LostMessages,
            1 => LedgerFault::IncompleteIndex,
            2 => LedgerFault::NoEstimate,
            _ => LedgerFault::FailingMethod(self.simulation.choose(methods)),
        });
    }

    pub fn inject_ledger_fault(&self, fault: LedgerFault) {
        let simulation = &self.simulation;
        simulation.count_event("faults/failing ledger calls");
        simulation.funds.record_feerate(FALLBACK_SAT_PER_VB);
        simulation.funds.record_ledger_fault();
        let mut behavior = Behavior::clone(&simulation.ledger.get_behavior());
        match fault {
            LedgerFault::LostMessages => {
                *simulation.rpc_loss_probability.lock() = simulation.draw_range(0.01..0.1)
            }
            LedgerFault::IncompleteIndex => {
                behavior.transaction_index = TransactionIndex::Incomplete
            }
            LedgerFault::NoEstimate => behavior.lacks_estimate = true,
            LedgerFault::FailingMethod(method) => {
                behavior = behavior.with_error(method, -32603, "injected")
            }
        }
        simulation.ledger.set_behavior(behavior);
    }

    /// Raises the feerate that miners require to a value in `range_sat_per_vb`.
    pub fn spike_feerate(&self, range_sat_per_vb: RangeInclusive<u64>) {
        self.simulation.count_event("faults/fee spikes");
        (self.simulation).set_feerate(self.simulation.draw_range(range_sat_per_vb));
    }

    /// Replaces the last blocks, fewer than `confirmation_depth`, with a longer chain.
    pub fn reorganize_ledger(&self) {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        simulation.count_event("faults/reorganizations");
        let max_depth = simulation
            .keys
            .cluster
            .manifest()
            .settings
            .limits
            .confirmation_depth
            - 1;
        let depth = simulation.draw_range(1..=max_depth);
        ledger.invalidate_block(
            ledger
                .get_block_hash(ledger.get_height() + 1 - depth)
                .expect("the block is below the tip"),
        );
        // The transactions return to the mempool, and confirm later than before.
        for _ in 0..depth {
            (ledger.mine_transactions(&[])).expect("an empty block is valid");
        }
        ledger.mine(1);
    }

    /// Cuts off all but K-1 devices, and requires an immediate, retryable refusal.
    async fn check_refusal_without_quorum(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        simulation.count_event("faults/losses of the quorum");
        let (k, n, _) = simulation.plan.shape;
        (k - 1..n).for_each(|device| simulation.disconnect_voter(device));
        tokio::time::sleep(Duration::from_millis(1)).await;
        for client in self.nodes.list_clients() {
            let request = StepRequest {
                slot: PAYMENT_SLOT,
                operations: vec![Operation::RaiseOfferIdFloor(0)],
                step_metadata: Vec::new(),
                peer_nonce: None,
            };
            let result = timeout(Duration::ZERO, client.submit(request)).await;
            let result = result.map(|result| result.map(drop));
            Property::P4.require(
                matches!(&result, Ok(Err(error)) if error.is_retryable()),
                format_args!(
                    "with {} devices, a step is not refused at once: {result:?}",
                    k - 1
                ),
            )?;
        }
        simulation.sleep_between(1..=1500).await;
        (k - 1..n).for_each(|device| simulation.repair_voter(device));
        Ok(())
    }
}
