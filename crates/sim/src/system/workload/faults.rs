//! The faults of a round, and their repair.

use std::rc::Rc;
use std::time::Duration;

use lnquorum_testkit::ledger::{Behavior, TransactionIndex};
use lnquorum_testkit::peers::{ConnectionAction, DropPoint};

use super::Workload;
use crate::rpc::{BitcoindFault, LedgerHost};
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
/// The highest feerate that miners require.
const MAX_SAT_PER_VB: u64 = 25;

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
        let index = self.simulation.draw_range(0..WATCHTOWER_COUNT);
        self.system.nodes.restart_one_watchtower(index).await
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
        let (fault, event) = match simulation.draw_range(0..6) {
            0 | 1 => (BitcoindFault::Lagging(simulation.ledger.fork()), "lags"),
            2 => {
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
            self.record_next_block(&self.list_funded_channels().into_keys().collect());
            self.system.reorganize_ledger();
        }
        Ok(())
    }

    fn take_spare_block(&self) -> bool {
        let count = self.spare_block_count.get();
        self.spare_block_count.set(count.saturating_sub(1));
        count > 0
    }

    /// Evicts a transaction that spends no output of the faucet, whose chain would break.
    pub async fn evict_transaction(&self) -> Result<(), Violation> {
        let ledger = &self.simulation.ledger;
        let mut txids = ledger.list_mempool_txids();
        txids.retain(|&txid| {
            let report = ledger.get_transaction(txid);
            report.is_some_and(|report| report.transaction.input[0].witness.size() > 32)
        });
        if let Some(txid) = self.simulation.draw_item(&txids) {
            tracing::debug!(%txid, "evicting");
            self.simulation.count_event("faults/evictions");
            ledger.evict_transaction(txid);
        }
        Ok(())
    }

    pub async fn change_feerate(&self) -> Result<(), Violation> {
        self.system.spike_feerate(1..=MAX_SAT_PER_VB);
        Ok(())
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
