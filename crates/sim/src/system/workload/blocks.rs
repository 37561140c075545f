//! Lets blocks pass, with one watchtower that works, and with the peers' moves on the ledger.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, ConnectionAction};
use tokio::time::sleep;

use super::Workload;
use super::operations::{Operation, Timing, draw_operation};
use crate::Violation;
use crate::reference::Direction;
use crate::rpc::LedgerHost;
use crate::system::nodes::WATCHTOWER_COUNT;

/// Longer than a request's timeout, as a real block interval is.
pub(super) const BLOCK_INTERVAL: Duration = Duration::from_secs(3);
/// Fewer than the margin of any deadline.
const LAGGING_BLOCK_COUNT: u32 = 4;

/// What a peer does once its channel has closed.
#[derive(Clone, Copy)]
pub(super) struct PeerConduct {
    /// From this height on it claims every HTLC that it can.
    claim_height: u32,
}

/// What does not work while blocks pass.
#[derive(Default)]
pub(super) struct Outage {
    /// Whether the node is stopped, or its bitcoind is faulty.
    pub lacks_node: bool,
}

impl Workload {
    /// Mines up to 80 blocks, perhaps amid `operations`. The node, a peer and one watchtower may be
    /// unavailable meanwhile.
    pub async fn pass_blocks(self: &Rc<Self>, operations: &[&Operation]) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.system.nodes);
        let outage = Outage {
            lacks_node: simulation.draw_bool(0.4),
        };
        if !outage.lacks_node {
            if simulation.draw_bool(0.6) {
                self.reconnect_peers();
            }
        } else if simulation.draw_bool(0.7) {
            simulation.count_event("workload/outages of the node");
            nodes.crash_all_nodes();
        } else {
            self.inject_bitcoind_fault(LedgerHost::Node(nodes.get_host(0)));
        }
        let spare_watchtower = simulation.draw_range(0..WATCHTOWER_COUNT);
        match simulation.draw_range(0..4) {
            0 => nodes.stop_one_watchtower(spare_watchtower),
            1 => self.inject_bitcoind_fault(LedgerHost::Watchtower(spare_watchtower)),
            _ => {}
        }
        let mut calls = operations.to_vec();
        calls.retain(|operation| matches!(operation.timing, Timing::Traffic | Timing::Concurrent));
        let call_probability = simulation.choose(&[0.0, 0.1, 0.3]);
        if simulation.draw_bool(0.2) {
            self.understate_estimate();
        }
        for _ in 0..simulation.choose(&[0, 2, 8, 20, 40, 60, 80]) {
            if simulation.draw_bool(call_probability) {
                self.start_operation(draw_operation(simulation, &calls))
                    .await?;
            }
            self.mine_block(&outage).await?;
            self.disturb_ledger(&outage).await?;
            if !outage.lacks_node && simulation.draw_bool(0.02) {
                self.pass_blocks_with_lagging_views().await?;
            }
        }
        simulation.bitcoind_faults.lock().clear();
        nodes.restart_one_watchtower(spare_watchtower).await?;
        nodes.start_node(nodes.get_host(0)).await?;
        self.reconnect_peers();
        Ok(())
    }

    /// Mines a few blocks while the bitcoinds of some voters, or that of a new node, lag or fail.
    /// Forwards may be refused meanwhile, but no channel may stall.
    async fn pass_blocks_with_lagging_views(&self) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.system.nodes);
        let earlier_faults = simulation.bitcoind_faults.lock().clone();
        simulation.count_event("workload/blocks with lagging views");
        let has_failover = simulation.draw_bool(0.4);
        let hosts = match has_failover {
            true => vec![LedgerHost::Node(1 - nodes.get_host(0))],
            false => Vec::from_iter(
                simulation
                    .plan
                    .list_voters()
                    .filter(|_| simulation.draw_bool(0.6))
                    .map(LedgerHost::Voter),
            ),
        };
        hosts
            .into_iter()
            .for_each(|host| self.inject_bitcoind_fault(host));
        let outage = Outage { lacks_node: true };
        for index in 0..LAGGING_BLOCK_COUNT {
            if has_failover && index == LAGGING_BLOCK_COUNT / 2 {
                self.fail_over().await?;
            }
            self.send_forward().await?;
            self.mine_block(&outage).await?;
        }
        if !has_failover {
            self.wait_until_idle().await?;
        }
        *simulation.bitcoind_faults.lock() = earlier_faults;
        Ok(())
    }

    /// Has miners require more than the ledger estimates, until the next check.
    fn understate_estimate(&self) {
        let ledger = &self.simulation.ledger;
        self.system.spike_feerate(8..=16);
        ledger.set_behavior(Behavior {
            estimate_sat_per_vb: Some(4),
            ..Behavior::clone(&ledger.get_behavior())
        });
    }

    /// Sometimes injects a fault that the watchtowers must survive between two blocks.
    pub async fn disturb_ledger(&self, outage: &Outage) -> Result<(), Violation> {
        match self.simulation.draw_range(0..50) {
            0 if self.may_reorganize() => {
                self.record_next_block(&self.list_unreachable_channels(outage));
                self.system.reorganize_ledger();
                Ok(())
            }
            1 | 2 => self.evict_transaction().await,
            3 => self.change_feerate().await,
            4 if self.system.nodes.has_watchtower() => self.restart_watchtower().await,
            5 if !outage.lacks_node => self.restart_node().await,
            6 if !outage.lacks_node => self.fail_over().await,
            _ => Ok(()),
        }
    }

    /// The history does not undo a reorganization of the tip at which it began.
    pub fn may_reorganize(&self) -> bool {
        let (nodes, height) = (&self.system.nodes, self.simulation.ledger.get_height());
        (nodes.get_history_height()).is_some_and(|history_height| height >= history_height + 2)
    }

    pub fn reconnect_peers(&self) {
        for peer_index in self.offline_peers.take() {
            (self.system.peers).control_connection(peer_index, ConnectionAction::Reconnect);
        }
    }

    /// Lets the peers move, waits for a block interval, and mines a block.
    pub async fn mine_block(&self, outage: &Outage) -> Result<(), Violation> {
        for channel_id in self.list_confirmed_channels().into_keys() {
            self.move_peer_on_ledger(channel_id, outage).await;
        }
        self.system.nodes.restart_fenced_node().await?;
        sleep(BLOCK_INTERVAL).await;
        self.check_closes()?;
        if !outage.lacks_node {
            self.system.nodes.record_synchronization();
        }
        self.mine_block_now(&self.list_unreachable_channels(outage));
        Ok(())
    }

    pub fn mine_block_now(&self, unreachable: &BTreeSet<ChannelId>) {
        let ledger = &self.simulation.ledger;
        self.record_next_block(unreachable);
        // A peer can pay a miner for its commitment. Such a block has no other transaction.
        let closes = self.list_confirmed_channels().into_values();
        let closes = closes.filter_map(|channel| ledger.get_spend(&channel.funding_outpoint));
        let closes = Vec::from_iter(
            closes
                .filter(|close| close.height.is_none())
                .map(|close| close.transaction),
        );
        if closes.is_empty()
            || !self.simulation.draw_bool(0.15)
            || ledger.mine_transactions(&closes).is_err()
        {
            ledger.mine(1);
        }
        tracing::debug!(height = ledger.get_height(), "mined a block");
    }

    pub fn record_next_block(&self, unreachable: &BTreeSet<ChannelId>) {
        let keys = Vec::from_iter(unreachable.iter().map(|id| id.0));
        (self.get_model()).record_block(self.simulation.ledger.get_height() + 1, &keys);
    }

    fn list_unreachable_channels(&self, outage: &Outage) -> BTreeSet<ChannelId> {
        let (channels, offline_peers) = (self.list_funded_channels(), self.offline_peers.borrow());
        (channels.into_iter())
            .filter(|(_, channel)| outage.lacks_node || offline_peers.contains(&channel.peer_index))
            .map(|(id, _)| id)
            .collect()
    }

    /// A peer closes a channel once an HTLC of its own has expired, and claims what it can.
    async fn move_peer_on_ledger(&self, channel_id: ChannelId, outage: &Outage) {
        let (ledger, peers) = (&self.simulation.ledger, &self.system.peers);
        let height = ledger.get_height();
        let funding_outpoint = self.list_funded_channels()[&channel_id].funding_outpoint;
        let close = ledger.get_spend(&funding_outpoint);
        if close.is_none()
            && peers
                .observed
                .borrow()
                .abandoned_channels
                .contains(&channel_id)
        {
            peers.send_action(
                channel_id,
                ChannelAction::Broadcast(CommitmentChoice::Latest),
            );
        }
        if let Some(close) = close.filter(|close| close.height.is_some()) {
            let conduct =
                *(self.conducts.borrow_mut().entry(channel_id)).or_insert_with(|| PeerConduct {
                    claim_height: height + self.simulation.choose(&[0, 0, 3, 15, 30]),
                });
            let mut outputs = (0..).zip(&close.transaction.output);
            let has_htlc = outputs.any(|(vout, output)| {
                self.get_model()
                    .has_htlc_of(channel_id.0, output.value.to_sat())
                    && ledger.get_spend(&OutPoint::new(close.txid, vout)).is_none()
            });
            if has_htlc && height >= conduct.claim_height {
                peers.send_action(channel_id, ChannelAction::ClaimHtlcs);
            }
        } else if let Some(snapshot) = peers.take_snapshot(channel_id).await {
            if snapshot.is_idle && snapshot.is_usable && !outage.lacks_node {
                let pending = (snapshot.htlcs.iter()).map(|htlc| {
                    (
                        htlc.offerer
                            .select(Direction::Incoming, Direction::Outgoing),
                        htlc.id,
                    )
                });
                (self.get_model()).record_idle_channel(channel_id.0, &Vec::from_iter(pending));
            }
            if (snapshot.htlcs.iter())
                .any(|htlc| htlc.offerer == Side::Local && htlc.cltv_expiry <= height)
            {
                peers.send_action(
                    channel_id,
                    ChannelAction::Broadcast(CommitmentChoice::Latest),
                );
            }
        }
    }
}
