//! Lets blocks pass, with faults between them, and with the peers' moves on the ledger.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, ConnectionAction};
use tokio::time::sleep;

use super::Workload;
use super::operations::{Operation, Timing, draw_operation};
use super::outages::Outage;
use crate::Violation;
use crate::reference::{Defence, Direction};
use crate::rpc::LedgerHost;
use crate::system::peers::PEER_COUNT;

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

impl Workload {
    /// Mines up to 80 blocks, perhaps amid `operations`, during an [outage](Self::start_outage).
    pub async fn pass_blocks(self: &Rc<Self>, operations: &[&Operation]) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let outage = self.start_outage(simulation.draw_bool(0.4));
        if !outage.lacks_node && simulation.draw_bool(0.6) {
            self.reconnect_peers();
        }
        let mut calls = operations.to_vec();
        calls.retain(|operation| matches!(operation.timing, Timing::Traffic | Timing::Concurrent));
        let call_probability = simulation.choose(&[0.0, 0.1, 0.3]);
        for _ in 0..simulation.choose(&[0, 2, 8, 20, 40, 60, 80]) {
            if simulation.draw_bool(call_probability) {
                self.start_operation(draw_operation(simulation, &calls))
                    .await?;
            }
            self.mine_block(&outage).await?;
            self.disturb_ledger(&outage).await?;
            let is_idle = simulation.ledger.get_mempool_size() == 0
                && self
                    .get_model()
                    .find_last_expiry(&self.read_chain())
                    .is_none();
            if is_idle && simulation.draw_bool(0.15) {
                break;
            }
        }
        self.end_outage().await
    }

    /// Mines a few blocks while the bitcoinds of some voters, or that of a node, lag or fail.
    /// Forwards may be refused meanwhile, but no channel may stall.
    async fn pass_blocks_with_lagging_views(&self) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.system.nodes);
        let earlier_faults = simulation.bitcoind_faults.lock().clone();
        simulation.count_event("workload/blocks with lagging views");
        let (has_node_lag, has_failover) =
            simulation.choose(&[(false, false), (false, false), (true, false), (true, true)]);
        let hosts = match has_node_lag {
            true => vec![LedgerHost::Node(
                nodes.get_host(0) ^ usize::from(has_failover),
            )],
            false => Vec::from_iter(
                (simulation.plan.list_voters())
                    .filter(|_| simulation.draw_bool(0.7))
                    .map(LedgerHost::Voter),
            ),
        };
        hosts
            .iter()
            .for_each(|host| self.inject_bitcoind_fault(*host));
        // Such faults often have one cause.
        if let (Some(host), true) = (hosts.first(), simulation.draw_bool(0.7)) {
            let faults = &mut simulation.bitcoind_faults.lock();
            let fault = faults[host].clone();
            faults.extend(hosts.iter().map(|host| (*host, fault.clone())));
        }
        let outage = Outage {
            lacks_node: true,
            has_lagging_views: true,
        };
        for index in 0..LAGGING_BLOCK_COUNT {
            if has_failover && index == LAGGING_BLOCK_COUNT / 2 {
                self.fail_over().await?;
            }
            match simulation.draw_bool(0.5) {
                true => self.send_forward().await?,
                false => self.release_held_payment().await?,
            }
            self.mine_block(&outage).await?;
        }
        if !has_node_lag {
            self.check_channels_respond().await?;
        }
        *simulation.bitcoind_faults.lock() = earlier_faults;
        self.miners
            .suspend_faults(simulation.ledger.get_height() + LAGGING_BLOCK_COUNT);
        Ok(())
    }

    /// Sometimes injects a fault that the resolvers must survive between two blocks.
    pub async fn disturb_ledger(&self, outage: &Outage) -> Result<(), Violation> {
        let simulation = &self.simulation;
        if self
            .miners
            .are_faults_suspended(simulation.ledger.get_height())
        {
            return Ok(());
        }
        if self.has_new_close()
            && self.may_reorganize()
            && simulation.draw_bool(2.0 * self.ledger_fault_probability)
        {
            return self.reorganize_close(outage).await;
        }
        if !outage.lacks_node
            && self.system.nodes.has_watchtower()
            && simulation.draw_bool(self.lag_probability)
        {
            return self.pass_blocks_with_lagging_views().await;
        }
        // Some strike while the resolvers react to the block, and most once they have broadcast.
        simulation
            .sleep_between(simulation.choose(&[0..=30, 200..=200, 200..=200]))
            .await;
        let factor = if simulation.ledger.get_mempool_size() > 0 {
            2.5
        } else {
            0.6
        };
        if !simulation.draw_bool(self.ledger_fault_probability * factor) {
            return Ok(());
        }
        self.miners.record_fault();
        match simulation.draw_range(0..12) {
            0 | 1 if self.may_reorganize() => {
                self.reorganize_ledger(&self.list_unreachable_channels(outage))
            }
            2 | 3 => self.evict_transaction().await?,
            4 => self.change_feerate().await?,
            5 => self.fill_mempool().await?,
            6 | 7 => self.lose_announcement(),
            8 => self.confirm_earlier_transaction(&self.list_unreachable_channels(outage)),
            9 => self.restart_watchtower().await?,
            10 if !outage.lacks_node => self.restart_node().await?,
            11 if !outage.lacks_node => self.fail_over().await?,
            _ => {}
        }
        Ok(())
    }

    /// Tells whether the last block spends a funding output.
    fn has_new_close(&self) -> bool {
        let ledger = &self.simulation.ledger;
        (self.list_funded_channels().values())
            .filter_map(|channel| ledger.get_spend(&channel.funding_outpoint))
            .any(|close| close.height == Some(ledger.get_height()))
    }

    /// Lets all processes act on the last block, perhaps with new connections, and then replaces it.
    async fn reorganize_close(&self, outage: &Outage) -> Result<(), Violation> {
        let simulation = &self.simulation;
        simulation.count_event("faults/reorganizations of a close");
        simulation.sleep_between(500..=500).await;
        let online = (0..PEER_COUNT).filter(|index| !self.offline_peers.borrow().contains(index));
        for peer_index in online.filter(|_| simulation.draw_bool(0.5)) {
            (self.system.peers).control_connection(peer_index, ConnectionAction::Reconnect);
        }
        simulation.sleep_between(0..=1_000).await;
        self.miners.record_fault();
        if self.may_reorganize() {
            self.reorganize_ledger(&self.list_unreachable_channels(outage));
        }
        match simulation.draw_bool(0.3) {
            true => self.fill_mempool().await,
            false => Ok(()),
        }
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
        self.start_needed_watchtower(outage).await?;
        sleep(BLOCK_INTERVAL).await;
        let has_sweep = self.operate_recovery().await?;
        self.check_closes()?;
        self.check_replacements()?;
        if !outage.lacks_node {
            self.system.nodes.record_synchronization();
        }
        let has_resolver =
            (has_sweep || self.system.nodes.has_watchtower()) && !outage.has_lagging_views;
        self.check_announcement(has_resolver, outage)?;
        let is_calm = self.mine_block_now(&self.list_unreachable_channels(outage));
        let height = self.simulation.ledger.get_height();
        if is_calm && (has_resolver || !outage.lacks_node) {
            self.get_model().record_defence(height, Defence::Calm);
        } else if has_resolver {
            self.get_model().record_defence(height, Defence::Contested);
        }
        Ok(())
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
