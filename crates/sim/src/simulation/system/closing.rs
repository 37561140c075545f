//! Ends every channel on the ledger. From here on the peers take all that they can.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::Request;

use super::System;
use super::faults::OPTIONAL_METHODS;
use super::peers::{FundedChannel, PEER_COUNT};
use crate::ledger::Behavior;
use crate::peers::{ChannelAction, CommitmentChoice, ConnectionAction, Resolution};
use crate::simulation::Violation;

/// Longer than a request's timeout, as a real block interval is.
const BLOCK_INTERVAL: Duration = Duration::from_secs(3);
/// Blocks at a time while only contest delays run.
const BLOCK_BATCH_SIZE: u32 = 24;
const MAX_BATCH_COUNT: u32 = 40;
/// A fee that every HTLC of a run can pay.
const MAX_SPIKE_SAT_PER_VB: u64 = 45;

/// Who defends our funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defender {
    Node,
    NodeAndWatchtower,
    Watchtower,
}

impl System {
    pub async fn close_all_channels(self: &Rc<Self>) -> Result<(), Violation> {
        let world = &self.world;
        world.is_close_allowed.set(true);
        use Defender::*;
        let defender = world.choose(&[Node, Node, NodeAndWatchtower, Watchtower, Watchtower]);
        world.count_event(&format!("closes/defended by {defender:?}").to_lowercase());
        if defender == Watchtower {
            self.nodes.crash_all_nodes();
            if world.draw_bool(0.5) {
                world.cut_power();
            }
        }
        if matches!(defender, NodeAndWatchtower | Watchtower) {
            self.nodes.restart_watchtower().await?;
        }
        let has_node = matches!(defender, Node | NodeAndWatchtower);
        // Late funding transactions confirm.
        world.ledger.mine(1);
        for (&id, channel) in &self.list_confirmed_channels() {
            self.start_close(id, channel, has_node);
            world.sleep_between(0..=100).await;
        }
        self.mine_past_deadlines(defender).await?;
        self.repair_ledger();
        for batch_index in 0..MAX_BATCH_COUNT {
            let open_ids = self.list_open_channels();
            if batch_index > 0
                && open_ids.is_empty()
                && self.find_shortfall().is_none()
                && world.ledger.get_mempool_size() == 0
            {
                break;
            }
            for id in open_ids {
                self.peers
                    .send_action(id, ChannelAction::Broadcast(CommitmentChoice::Latest));
            }
            self.mine_blocks(3, &BTreeMap::new()).await;
            world.ledger.mine(BLOCK_BATCH_SIZE);
            tokio::time::sleep(BLOCK_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the channels whose funding transaction is confirmed.
    pub fn list_confirmed_channels(&self) -> BTreeMap<ChannelId, FundedChannel> {
        let mut channels = self.peers.observed.borrow().funded_channels.clone();
        channels.retain(|_, channel| self.is_confirmed(channel.funding_outpoint.txid));
        channels
    }

    fn is_confirmed(&self, txid: Txid) -> bool {
        (self.world.ledger.get_transaction(txid)).is_some_and(|report| report.height.is_some())
    }

    fn list_open_channels(&self) -> Vec<ChannelId> {
        let channels = self.list_confirmed_channels().into_iter();
        let open = channels.filter(|(_, channel)| !self.is_closed(channel));
        open.map(|(id, _)| id).collect()
    }

    fn is_closed(&self, channel: &FundedChannel) -> bool {
        (self.world.ledger.get_spend(&channel.funding_outpoint))
            .is_some_and(|spend| spend.height.is_some())
    }

    fn start_close(
        self: &Rc<Self>,
        channel_id: ChannelId,
        channel: &FundedChannel,
        has_node: bool,
    ) {
        let (world, peers) = (&self.world, &self.peers);
        let request_close = |force| {
            let (system, peer_index) = (self.clone(), channel.peer_index);
            world.spawn(&world.stopped, async move {
                let request = Request::CloseChannel { channel_id, force };
                let result = system
                    .nodes
                    .call::<serde_json::Value>(peer_index, request)
                    .await;
                tracing::debug!(%channel_id, force, "{result:?}");
            });
        };
        let broadcast = |choice| peers.send_action(channel_id, ChannelAction::Broadcast(choice));
        let ending = match world.draw_range(if has_node { 0..10 } else { 4..10 }) {
            0 => {
                self.release_held_htlcs(channel_id);
                request_close(false);
                "mutual, by the node"
            }
            1 => {
                self.release_held_htlcs(channel_id);
                // On a channel that the node funds, the peer may have no balance to pay a fee with.
                let is_funder = (self.list_channels().iter())
                    .any(|channel| channel.id == channel_id && channel.is_funded_by_peer);
                let fee_sat = is_funder.then_some(1000);
                peers.send_action(channel_id, ChannelAction::Shutdown { fee_sat });
                "mutual, by the peer"
            }
            2 | 3 => {
                request_close(true);
                "forced by the node"
            }
            4 => {
                broadcast(CommitmentChoice::Latest);
                "forced by the peer"
            }
            5 | 6 => {
                broadcast(world.choose(&[
                    CommitmentChoice::NewestRevoked,
                    CommitmentChoice::RandomRevoked,
                ]));
                "with a revoked commitment"
            }
            7 | 8 => {
                peers.control_connection(channel.peer_index, ConnectionAction::GoOffline);
                "with the peer offline"
            }
            _ => "left to the deadlines",
        };
        world.count_event(&format!("closes/{ending}"));
    }

    fn release_held_htlcs(&self, channel_id: ChannelId) {
        for payment in self.payments.borrow().iter() {
            if payment
                .holding_channel
                .is_some_and(|channel| channel.id == channel_id)
            {
                let action = ChannelAction::ResolveHtlc {
                    payment_id: payment.id,
                    resolution: self.world.choose(&[Resolution::Fulfill, Resolution::Fail]),
                };
                self.peers.send_action(channel_id, action);
            }
        }
    }

    /// Mines block by block, under faults, until every HTLC has expired.
    async fn mine_past_deadlines(self: &Rc<Self>, defender: Defender) -> Result<(), Violation> {
        let (world, ledger) = (&self.world, &self.world.ledger);
        if world.draw_bool(0.4) {
            self.spike_feerate(MAX_SPIKE_SAT_PER_VB);
        }
        if world.draw_bool(0.4) {
            self.break_ledger(&OPTIONAL_METHODS);
        }
        let mut last_expiry = ledger.get_height();
        for id in self.list_confirmed_channels().into_keys() {
            let htlcs = self
                .peers
                .take_snapshot(id)
                .await
                .map(|snapshot| snapshot.htlcs);
            last_expiry = (htlcs.into_iter().flatten())
                .fold(last_expiry, |last, htlc| last.max(htlc.cltv_expiry));
        }
        // A peer claims at once, or holds its preimages back until the last moment.
        let draw_claim_height = |id| (id, ledger.get_height() + world.choose(&[0, 10, 30, 33, 36]));
        let claim_heights = BTreeMap::from_iter(
            self.list_confirmed_channels()
                .into_keys()
                .map(draw_claim_height),
        );
        let mut reorganized_at = 0;
        while ledger.get_height() <= last_expiry + 3 {
            if ledger.get_height() + 1 >= last_expiry {
                // Miners now take the peers' cheap claims too.
                ledger.set_behavior(Behavior {
                    mining_sat_per_vb: 0,
                    ..Behavior::clone(&ledger.get_behavior())
                });
            }
            self.mine_blocks(1, &claim_heights).await;
            match world.draw_range(0..60) {
                0 | 1 if ledger.get_height() > reorganized_at + 3 => {
                    self.reorganize_ledger();
                    reorganized_at = ledger.get_height();
                }
                2 if matches!(defender, Defender::NodeAndWatchtower | Defender::Watchtower) => {
                    world.count_event("faults/watchtower crashes");
                    self.nodes.restart_watchtower().await?;
                }
                3 if matches!(defender, Defender::NodeAndWatchtower | Defender::Node) => {
                    let host = self.nodes.get_host(world.draw_range(0..PEER_COUNT));
                    world.count_event("faults/node crashes");
                    self.nodes.crash_node(host, false);
                    self.nodes.start_node(host).await?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Before each block, the peers claim what they can from their `claim_heights` on.
    async fn mine_blocks(&self, block_count: u32, claim_heights: &BTreeMap<ChannelId, u32>) {
        for _ in 0..block_count {
            for (id, channel) in self.list_confirmed_channels() {
                let is_due = (claim_heights.get(&id))
                    .is_some_and(|height| *height <= self.world.ledger.get_height());
                if is_due && self.has_unspent_htlc(&channel) {
                    self.peers.send_action(id, ChannelAction::ClaimHtlcs);
                }
            }
            tokio::time::sleep(BLOCK_INTERVAL).await;
            self.world.ledger.mine(1);
        }
    }

    fn has_unspent_htlc(&self, channel: &FundedChannel) -> bool {
        let ledger = &self.world.ledger;
        let Some(close) = ledger
            .get_spend(&channel.funding_outpoint)
            .filter(|spend| spend.height.is_some())
        else {
            return false;
        };
        (0..).zip(&close.transaction.output).any(|(index, output)| {
            super::traffic::HTLC_RANGE_SAT.contains(&output.value.to_sat())
                && (ledger.get_spend(&bitcoin::OutPoint::new(close.txid, index))).is_none()
        })
    }
}
