//! Ends every channel on the ledger. From here on the peers take all that they can.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_channel::Side;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::Request;
use lnquorum_protocol::spend::Account;

use super::claims::{PIN_SPIKE_RANGE_SAT_PER_VB, PeerStrategies, PeerStrategy, Tactic};
use super::faults::{FALLBACK_SAT_PER_VB, LedgerFault, OPTIONAL_METHODS};
use super::peers::{FundedChannel, PEER_COUNT};
use super::recovery::RecoveryRun;
use super::{OpenChannel, System};
use crate::scenario::Scenario;
use crate::{Property, Violation};
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::peers::{ChannelAction, CommitmentChoice, ConnectionAction, Resolution};

/// Longer than a request's timeout, as a real block interval is.
const BLOCK_INTERVAL: Duration = Duration::from_secs(3);
/// Blocks at a time while only contest delays run.
const BLOCK_BATCH_SIZE: u32 = 24;
const MAX_BATCH_COUNT: u32 = 40;
const MAX_INVOICE_ATTEMPT_COUNT: u32 = 5;
/// Feerates that every HTLC of a run can pay.
const SPIKE_RANGE_SAT_PER_VB: std::ops::RangeInclusive<u64> = 5..=45;

/// Who defends our funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defender {
    NodeAndWatchtower,
    Watchtower,
    /// K frozen devices and the recovery tool.
    Recovery,
}

impl System {
    /// Closes and resolves every channel, and checks our funds.
    pub async fn close_all_channels(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        simulation.is_close_allowed.set(true);
        use Defender::*;
        let plan = &simulation.plan;
        let has_invoice_scenario = plan.has_any_scenario(&[
            Scenario::InvoiceWithoutEstimate,
            Scenario::InvoiceWithFailingLookup,
        ]);
        let defender = if has_invoice_scenario {
            Watchtower
        } else if plan.has_scenario(Scenario::ReplacedRecoveryPlan) {
            Recovery
        } else {
            simulation.choose(&[
                NodeAndWatchtower,
                NodeAndWatchtower,
                NodeAndWatchtower,
                Watchtower,
                Watchtower,
                Recovery,
                Recovery,
            ])
        };
        simulation.count_event(&format!("closes/defended by {defender:?}").to_lowercase());
        let abandoned = if has_invoice_scenario {
            self.abandon_invoice_with_retries().await
        } else {
            self.abandon_random_payments().await
        };
        if !has_invoice_scenario && simulation.draw_bool(0.5) {
            self.start_last_updates().await;
        }
        self.nodes.stop_watchtower();
        let has_node = defender == NodeAndWatchtower;
        if !has_node {
            self.nodes.crash_all_nodes();
        }
        if defender == Watchtower && simulation.draw_bool(0.5) {
            simulation.cut_power();
        }
        self.restore_link_delays();
        let mut recovery = match defender {
            Recovery => Some(self.freeze_devices().await?),
            _ => None,
        };
        if matches!(defender, NodeAndWatchtower | Watchtower) {
            self.nodes.restart_watchtower().await?;
        }
        // Late funding transactions confirm.
        simulation.ledger.mine(1);
        let mut strategies = self.draw_strategies();
        // A scenario leaves the other channels to their deadlines, because a penalty would hide its loss.
        for (&id, channel) in &self.list_confirmed_channels() {
            if let Some(tactic) = self.get_scenario_tactic() {
                if strategies[&id].tactic == tactic {
                    let action = ChannelAction::Broadcast(CommitmentChoice::Latest);
                    self.peers.send_action(id, action);
                }
            } else if strategies[&id].tactic == Tactic::PinCommitment {
                let choice = simulation.choose(&[
                    CommitmentChoice::Latest,
                    CommitmentChoice::Latest,
                    CommitmentChoice::NewestRevoked,
                ]);
                self.peers.send_action(id, ChannelAction::Broadcast(choice));
            } else if !has_invoice_scenario && abandoned.is_none_or(|abandoned| abandoned.id != id)
            {
                self.start_close(id, channel, has_node);
            }
            simulation.sleep_between(0..=100).await;
        }
        if let Some(run) = &mut recovery {
            self.plan_recovery(run).await?;
            self.restart_sweep(run).await?;
        }
        self.mine_past_deadlines(defender, &mut strategies, &mut recovery)
            .await?;
        self.repair_ledger();
        let is_recovered = || recovery.as_ref().is_none_or(RecoveryRun::is_finished);
        for batch_index in 0..MAX_BATCH_COUNT {
            let open_ids = self.list_open_channels();
            if batch_index > 0
                && open_ids.is_empty()
                && self.find_shortfall().is_none()
                && simulation.ledger.get_mempool_size() == 0
                && is_recovered()
            {
                break;
            }
            for id in open_ids {
                self.peers
                    .send_action(id, ChannelAction::Broadcast(CommitmentChoice::Latest));
            }
            self.mine_blocks(3, &strategies).await;
            strategies.clear();
            simulation.ledger.mine(BLOCK_BATCH_SIZE);
            tokio::time::sleep(BLOCK_INTERVAL).await;
        }
        self.check_funds()?;
        let balances = Account::ALL.map(|account| {
            simulation
                .ledger
                .get_balance(simulation.keys.cluster.get_script(account))
                .to_sat()
        });
        Property::Convergence.require(
            is_recovered() && (recovery.is_none() || balances == [0; 4]),
            format_args!("the recovery has not ended, and our accounts hold {balances:?} sat"),
        )
    }

    /// An attempt fails if it selects a closed channel, or if the node refuses the payment.
    async fn abandon_invoice_with_retries(&self) -> Option<OpenChannel> {
        for _ in 0..MAX_INVOICE_ATTEMPT_COUNT {
            if let Some(channel) = self.abandon_invoice().await {
                return Some(channel);
            }
        }
        None
    }

    /// Returns the channel of a payer that has gone offline for good, if the run has one.
    async fn abandon_random_payments(&self) -> Option<OpenChannel> {
        let has_small_forwards = self.simulation.plan.has_scenario(Scenario::SmallForwards);
        match self.simulation.draw_range(0..8) {
            index if index == 2 || has_small_forwards => Some(
                self.abandon_small_forwards(*SPIKE_RANGE_SAT_PER_VB.end())
                    .await,
            ),
            0 | 1 => self.abandon_invoice().await,
            _ => None,
        }
    }

    /// Returns the channels whose funding transaction is confirmed.
    pub fn list_confirmed_channels(&self) -> BTreeMap<ChannelId, FundedChannel> {
        let mut channels = self.peers.observed.borrow().funded_channels.clone();
        channels.retain(|_, channel| self.is_confirmed(channel.funding_outpoint.txid));
        channels
    }

    fn is_confirmed(&self, txid: Txid) -> bool {
        (self.simulation.ledger.get_transaction(txid)).is_some_and(|report| report.height.is_some())
    }

    fn list_open_channels(&self) -> Vec<ChannelId> {
        let channels = self.list_confirmed_channels().into_iter();
        let open = channels.filter(|(_, channel)| !self.is_closed(channel));
        open.map(|(id, _)| id).collect()
    }

    fn is_closed(&self, channel: &FundedChannel) -> bool {
        (self.simulation.ledger.get_spend(&channel.funding_outpoint))
            .is_some_and(|spend| spend.height.is_some())
    }

    fn start_close(
        self: &Rc<Self>,
        channel_id: ChannelId,
        channel: &FundedChannel,
        has_node: bool,
    ) {
        let (simulation, peers) = (&self.simulation, &self.peers);
        let request_close = |force| {
            let (system, peer_index) = (self.clone(), channel.peer_index);
            simulation.spawn(&simulation.stopped, async move {
                let request = Request::CloseChannel { channel_id, force };
                let result = system
                    .nodes
                    .call::<serde_json::Value>(peer_index, request)
                    .await;
                tracing::debug!(%channel_id, force, "{result:?}");
            });
        };
        let broadcast = |choice| peers.send_action(channel_id, ChannelAction::Broadcast(choice));
        let ending = match simulation.draw_range(if has_node { 0..10 } else { 4..10 }) {
            0 => {
                self.release_held_htlcs(channel_id);
                request_close(false);
                "mutual, by the node"
            }
            1 => {
                self.release_held_htlcs(channel_id);
                let fee_sat = Some(1000);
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
                broadcast(simulation.choose(&[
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
        simulation.count_event(&format!("closes/{ending}"));
    }

    fn release_held_htlcs(&self, channel_id: ChannelId) {
        for payment in self.payments.borrow().iter() {
            if payment
                .holding_channel
                .is_some_and(|channel| channel.id == channel_id)
            {
                let action = ChannelAction::ResolveHtlc {
                    payment_id: payment.id,
                    resolution: self
                        .simulation
                        .choose(&[Resolution::Fulfill, Resolution::Fail]),
                };
                self.peers.send_action(channel_id, action);
            }
        }
    }

    /// Returns the pin that the run's scenario requires.
    fn get_scenario_tactic(&self) -> Option<Tactic> {
        (self.simulation.plan.scenarios.iter()).find_map(|scenario| match scenario {
            Scenario::PinnedCommitment => Some(Tactic::PinCommitment),
            Scenario::PinnedPreimage => Some(Tactic::PinHtlc),
            _ => None,
        })
    }

    /// Draws what each peer does on the ledger. At most one channel is pinned.
    fn draw_strategies(&self) -> PeerStrategies {
        let simulation = &self.simulation;
        let held = Vec::from_iter(
            self.payments
                .borrow()
                .iter()
                .filter_map(|payment| payment.holding_channel),
        );
        let scenario_tactic = self.get_scenario_tactic();
        let pinned = simulation
            .draw_item(&held)
            .filter(|_| scenario_tactic.is_some() || simulation.draw_bool(0.3));
        let draw_strategy = |id| {
            let tactic = simulation.choose(&match pinned.is_some_and(|pinned| pinned.id == id) {
                true if let Some(tactic) = scenario_tactic => [tactic; 2],
                true => [Tactic::PinCommitment, Tactic::PinHtlc],
                false
                    if simulation
                        .plan
                        .has_scenario(Scenario::InvoiceWithoutEstimate) =>
                {
                    [Tactic::HighFee; 2]
                }
                false => [Tactic::LowFee, Tactic::HighFee],
            });
            simulation.count_event(&format!("closes/tactic {tactic:?}").to_lowercase());
            let strategy = PeerStrategy {
                tactic,
                // A peer claims at once, or holds its preimages back until the last moment.
                claim_height: simulation.ledger.get_height()
                    + simulation.choose(&[0, 10, 30, 33, 36]),
                timeout_height: None,
            };
            (id, strategy)
        };
        self.list_confirmed_channels()
            .into_keys()
            .map(draw_strategy)
            .collect()
    }

    /// Draws the fee spike and the failing ledger calls that last until every HTLC has expired.
    async fn disturb_ledger(&self) -> Result<(), Violation> {
        let (simulation, plan) = (&self.simulation, &self.simulation.plan);
        if plan.has_scenario(Scenario::InvoiceWithoutEstimate) {
            self.spike_feerate(FALLBACK_SAT_PER_VB + 1..=*SPIKE_RANGE_SAT_PER_VB.end());
            self.inject_ledger_fault(LedgerFault::NoEstimate);
            simulation.funds.record_contest();
            return Ok(());
        }
        if simulation.draw_bool(0.5) {
            self.spike_feerate(SPIKE_RANGE_SAT_PER_VB);
        }
        if plan.has_scenario(Scenario::InvoiceWithFailingLookup) {
            self.inject_ledger_fault(LedgerFault::FailingMethod("getrawtransaction"));
            simulation.funds.record_contest();
            self.nodes.restart_watchtower().await?;
        } else if simulation.draw_bool(0.5) {
            self.break_ledger(&OPTIONAL_METHODS);
            simulation.funds.record_contest();
        }
        Ok(())
    }

    /// Mines block by block, under faults, until every HTLC has expired.
    async fn mine_past_deadlines(
        self: &Rc<Self>,
        defender: Defender,
        strategies: &mut PeerStrategies,
        recovery: &mut Option<RecoveryRun>,
    ) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let has_pin = (strategies.values())
            .any(|strategy| matches!(strategy.tactic, Tactic::PinCommitment | Tactic::PinHtlc));
        // `docs/security.md` promises no answer to a pin while the mempool cannot be read.
        match has_pin {
            true => self.spike_feerate(PIN_SPIKE_RANGE_SAT_PER_VB),
            false => self.disturb_ledger().await?,
        }
        let mut last_expiry = ledger.get_height();
        for (&id, strategy) in strategies.iter_mut() {
            let htlcs = (self.peers.take_snapshot(id).await).map(|snapshot| snapshot.htlcs);
            for htlc in htlcs.into_iter().flatten() {
                last_expiry = last_expiry.max(htlc.cltv_expiry);
                if htlc.offerer == Side::Local {
                    strategy.timeout_height = strategy.timeout_height.max(Some(htlc.cltv_expiry));
                }
            }
        }
        let is_feerate_kept = has_pin
            || self.account.borrow().has_small_forwards
            || simulation
                .plan
                .has_scenario(Scenario::InvoiceWithoutEstimate);
        let mut reorganized_at = 0;
        while ledger.get_height() <= last_expiry + 3 {
            if !is_feerate_kept && ledger.get_height() + 1 >= last_expiry {
                // Miners now take the peers' cheap claims too.
                ledger.set_behavior(Behavior {
                    mining_sat_per_vb: 0,
                    ..Behavior::clone(&ledger.get_behavior())
                });
            }
            self.mine_blocks(1, strategies).await;
            match simulation.draw_range(0..60) {
                0 | 1 if ledger.get_height() > reorganized_at + 3 => {
                    self.reorganize_ledger();
                    simulation.funds.record_contest();
                    reorganized_at = ledger.get_height();
                }
                2 if matches!(defender, Defender::NodeAndWatchtower | Defender::Watchtower) => {
                    simulation.count_event("faults/watchtower crashes");
                    self.nodes.restart_watchtower().await?;
                }
                3 if defender == Defender::NodeAndWatchtower => {
                    let host = self.nodes.get_host(simulation.draw_range(0..PEER_COUNT));
                    simulation.count_event("faults/node crashes");
                    self.nodes.crash_node(host, false);
                    self.nodes.start_node(host).await?;
                }
                4 if let Some(run) = recovery => {
                    simulation.count_event("faults/crashes of the recovery's sweep");
                    self.restart_sweep(run).await?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn mine_blocks(&self, block_count: u32, strategies: &PeerStrategies) {
        for _ in 0..block_count {
            self.attack_channels(strategies);
            tokio::time::sleep(BLOCK_INTERVAL).await;
            self.mine_block(strategies);
        }
    }
}
