//! The faults of a round, and their repair.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_testkit::ledger::{Behavior, TransactionIndex};
use lnquorum_testkit::peers::{ConnectionAction, DropPoint};
use rand::seq::SliceRandom;

use super::Workload;
use crate::rpc::{BitcoindFault, LedgerHost};
use crate::system::faults::FALLBACK_SAT_PER_VB;
use crate::system::nodes::WATCHTOWER_COUNT;
use crate::system::peers::PEER_COUNT;
use crate::{Mode, Violation};

/// The types of BOLT 2's messages from `open_channel` to `channel_reestablish`.
const MESSAGE_TYPES: [u16; 16] = [
    32, 33, 34, 35, 36, 38, 40, 41, 128, 130, 131, 132, 132, 133, 133, 136,
];
const LEDGER_METHODS: [&str; 15] = [
    "",
    "estimatesmartfee",
    "getblock",
    "getblockchaininfo",
    "getblockhash",
    "getblockheader",
    "getmempoolentry",
    "getmempoolinfo",
    "getrawtransaction",
    "gettxout",
    "gettxspendingprevout",
    "scantxoutset",
    "sendrawtransaction",
    "sendrawtransaction",
    "submitpackage",
];

impl Workload {
    /// Crashes the node, perhaps with the loss of its log, and starts it again.
    pub async fn restart_node(&self) -> Result<(), Violation> {
        let (nodes, host) = (&self.system.nodes, self.system.nodes.get_host(0));
        nodes.crash_node(host, self.simulation.draw_bool(0.15));
        self.simulation.sleep_between(1..=100).await;
        nodes.start_node(host).await
    }

    /// Starts the standby, perhaps with an empty disk. The first node crashes, or runs until it is fenced.
    pub async fn fail_over(&self) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.system.nodes);
        let host = nodes.get_host(0);
        if simulation.draw_bool(0.5) {
            nodes.crash_node(host, false);
        }
        match simulation.draw_bool(0.3) {
            true => nodes.wipe_host(1 - host),
            false => nodes.crash_node(1 - host, false),
        }
        nodes.start_node(1 - host).await?;
        simulation.sleep_between(0..=100).await;
        (0..PEER_COUNT).for_each(|peer_index| nodes.move_peer(peer_index, 1 - host));
        Ok(())
    }

    pub async fn restart_watchtower(&self) -> Result<(), Violation> {
        let nodes = &self.system.nodes;
        match self.simulation.draw_item(&nodes.list_running_watchtowers()) {
            Some(index) => nodes.restart_one_watchtower(index).await,
            None => Ok(()),
        }
    }

    /// Injects a fault within 6 ms of one of the next messages or broadcasts, when most state is in flight.
    pub async fn interrupt_at_event(self: &Rc<Self>) -> Result<(), Violation> {
        let (simulation, round) = (&self.simulation, self.round.borrow().clone());
        for _ in 0..simulation.draw_range(1..=12) {
            round
                .run_until_cancelled(simulation.activity.notified())
                .await;
        }
        simulation.sleep_between(0..=6).await;
        let _guard = self.process_lock.lock().await;
        if round.is_cancelled() {
            return Ok(());
        }
        simulation.count_event("faults/right after a message or a broadcast");
        match simulation.draw_range(0..9) {
            0 | 1 => self.restart_node().await,
            2 | 3 => self.fail_over().await,
            4 => self.disturb_voters().await,
            5 => self.evict_transaction().await,
            6 => self.mine_block_early().await,
            7 => self.close_as_peer().await,
            _ => {
                let workload = self.clone();
                self.spawn_checked(&simulation.stopped, async move {
                    workload.request_close().await
                });
                Ok(())
            }
        }
    }

    /// Cuts off all but K-1 voters for up to 3 s.
    pub async fn lose_quorum(&self) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        let mut voters = Vec::from_iter(simulation.plan.list_voters());
        voters.shuffle(&mut simulation.get_rng());
        voters.drain(..usize::from(simulation.plan.shape.0 - 1));
        if simulation.plan.mode == Mode::Chaos {
            self.simulation.spawn(&self.round.borrow(), async move {
                voters
                    .iter()
                    .for_each(|voter| simulation.disconnect_voter(*voter));
                simulation.sleep_between(1..=3_000).await;
                voters
                    .iter()
                    .for_each(|voter| simulation.repair_voter(*voter));
            });
        }
        Ok(())
    }

    /// Gives one voter, or several, a fault for up to 2 s.
    pub async fn disturb_voters(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        let probability = simulation.choose(&[0.2, 0.2, 0.5]);
        let voters = (simulation.plan.list_voters())
            .filter(|_| simulation.plan.mode == Mode::Chaos && simulation.draw_bool(probability));
        for voter in voters {
            let simulation = simulation.clone();
            self.simulation.spawn(&self.round.borrow(), async move {
                match simulation.plan.unreliable_voters.contains(&voter)
                    && simulation.draw_bool(0.5)
                {
                    true => simulation.damage_disk(voter),
                    false => simulation.inject_fault(voter),
                }
                let max_duration_ms = simulation.choose(&[100, 2_000]);
                simulation.sleep_between(1..=max_duration_ms).await;
                simulation.repair_voter(voter);
            });
        }
        Ok(())
    }

    pub async fn cut_voter_power(&self) -> Result<(), Violation> {
        if self.simulation.plan.mode == Mode::Chaos {
            self.simulation.cut_power();
        }
        Ok(())
    }

    pub async fn disturb_connection(&self) -> Result<(), Violation> {
        use DropPoint::*;
        let simulation = &self.simulation;
        let action = match simulation.draw_range(0..6) {
            0 => ConnectionAction::Reconnect,
            1 => ConnectionAction::GoOffline,
            _ => ConnectionAction::DropAtMessage {
                message_type: simulation.choose(&MESSAGE_TYPES),
                point: simulation.choose(&[BeforeSend, AfterSend, BeforeReceive, AfterReceive]),
            },
        };
        let peer_index = self.draw_peer();
        if matches!(action, ConnectionAction::GoOffline) {
            self.offline_peers.borrow_mut().insert(peer_index);
        }
        self.system.peers.control_connection(peer_index, action);
        Ok(())
    }

    /// Lets the bitcoind of one host lag, fail or hang until the round ends.
    pub async fn disturb_bitcoind(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let host = match simulation.draw_range(0..6) {
            0 => LedgerHost::Watchtower(simulation.draw_range(0..WATCHTOWER_COUNT)),
            1 => LedgerHost::Voter(simulation.draw_range(simulation.plan.list_voters())),
            2 => LedgerHost::Node(1 - self.system.nodes.get_host(0)),
            _ => LedgerHost::Node(self.system.nodes.get_host(0)),
        };
        self.inject_bitcoind_fault(host);
        Ok(())
    }

    pub fn inject_bitcoind_fault(&self, host: LedgerHost) {
        let simulation = &self.simulation;
        let method = simulation.choose(&LEDGER_METHODS);
        simulation.funds.record_feerate(FALLBACK_SAT_PER_VB);
        let (fault, event) = match simulation.draw_range(0..8) {
            0..3 => (BitcoindFault::Lagging(simulation.ledger.fork()), "lags"),
            7 => {
                let copy = simulation.ledger.fork();
                copy.set_behavior(Behavior {
                    is_initial_download: true,
                    ..Behavior::default()
                });
                (BitcoindFault::Lagging(copy), "is in its initial download")
            }
            3 => {
                let delay = Duration::from_millis(simulation.choose(&[50, 1_500, 40_000]));
                (BitcoindFault::Slow { method, delay }, "is slow")
            }
            _ => {
                let fault = BitcoindFault::Failing {
                    method,
                    probability: simulation.choose(&[0.3, 1.0]),
                    takes_effect: simulation.draw_bool(0.5),
                };
                (fault, "fails")
            }
        };
        tracing::debug!(?host, method, "a bitcoind {event}");
        simulation.count_event(&format!("faults/a bitcoind {event}"));
        simulation.bitcoind_faults.lock().insert(host, fault);
    }

    /// Gives every bitcoind a limit that an operator can configure, or that a restart causes.
    pub async fn reconfigure_bitcoinds(&self) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let mut behavior = Behavior::clone(&ledger.get_behavior());
        simulation.funds.record_feerate(FALLBACK_SAT_PER_VB);
        match simulation.draw_range(0..5) {
            0 | 1 => behavior.transaction_index = TransactionIndex::Incomplete,
            2 => behavior.spender_index = Some(TransactionIndex::Synced),
            3 => behavior.lacks_estimate = true,
            _ => behavior.is_initial_download = true,
        }
        ledger.set_behavior(behavior);
        Ok(())
    }

    /// Mines a block that the faults may hide. The deadlines leave room for a few.
    pub async fn mine_block_early(&self) -> Result<(), Violation> {
        if self.take_spare_block() {
            self.mine_block_now(&self.list_funded_channels().into_keys().collect());
        }
        Ok(())
    }

    pub async fn reorganize_blocks(&self) -> Result<(), Violation> {
        if self.may_reorganize() && self.take_spare_block() {
            self.reorganize_ledger(&self.list_funded_channels().into_keys().collect());
        }
        Ok(())
    }

    pub async fn mine_earlier_transaction(&self) -> Result<(), Violation> {
        if self.take_spare_block() {
            self.confirm_earlier_transaction(&self.list_funded_channels().into_keys().collect());
        }
        Ok(())
    }

    fn take_spare_block(&self) -> bool {
        let count = self.spare_block_count.get();
        self.spare_block_count.set(count.saturating_sub(1));
        count > 0
    }

    /// Ends the round. The faulty voters of a minority run stay faulty.
    pub async fn repair_faults(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        // The last operation starts before the repair.
        simulation.sleep_between(1..=1).await;
        self.round.borrow().cancel();
        self.system.nodes.set_call_faults(false);
        simulation.bitcoind_faults.lock().clear();
        simulation.ledger.set_behavior(Behavior {
            is_initial_download: false,
            ..Behavior::clone(&simulation.ledger.get_behavior())
        });
        if simulation.plan.mode == Mode::Chaos {
            simulation.set_lying(simulation.plan.has_spare_voters());
            (simulation.plan.list_voters()).for_each(|voter| simulation.repair_voter(voter));
        }
        drop(self.amendments.lock.lock().await);
        drop(self.process_lock.lock().await);
        Ok(())
    }
}
