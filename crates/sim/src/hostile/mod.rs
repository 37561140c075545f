//! Runs in which the node, both peers and up to K-1 voters collude.
//!
//! The adversary takes random actions. Most are the next move of an honest exchange, so that the
//! channels reach states worth attacking, and none is checked before the voters see it.
//! Whenever blocks pass, the real watchtower runs. A run ends with both channels resolved on the
//! ledger, and an account of our funds.

mod actions;
mod ballots;
mod blocks;
mod budgets;
mod closes;
mod commitments;
pub(crate) mod fee_attacks;
mod forwards;
mod links;
mod node_spends;
mod opening;
mod peer_spends;
mod scenarios;
mod steps;
mod views;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use lnquorum_channel::Side;
use lnquorum_crypto::Point;
use lnquorum_protocol::{
    CertifiedState, CloseCertificate, OfferId, Operation, PAYMENT_SLOT, Slot, VoterIndex,
};
use rand::seq::SliceRandom;

use self::actions::{Action, ActionFunction, Focus};
use self::ballots::BallotMaterial;
use self::commitments::Close;
use self::links::LinkState;
use super::Violation;
use super::checker::BalanceChecker;
use super::process::Process;
use super::simulation::Simulation;
use lnquorum_testkit::script::{
    Ballot, Coordinator, Counterparty, PreparedStep, ScriptError, ScriptedChannel,
};

const CHANNEL_SLOTS: [Slot; 2] = [1, 2];

/// An action that voters refuse, or for which the state has nothing, ends early.
type ActionResult = Result<(), ScriptError>;

struct Adversary {
    simulation: Rc<Simulation>,
    node: Coordinator,
    channels: [ScriptedChannel; 2],
    links: Rc<RefCell<LinkState>>,
    balance: BalanceChecker,
    /// The probability with which a message goes to only some voters, or a value is falsified.
    deviation_probability: f64,
    /// The probability with which a certificate stays hidden, or an exchange unfinished.
    withholding_probability: f64,
    /// The probability of an action just before a block, and again just after it.
    interference_probability: f64,
    /// The actions of the current series.
    actions: Vec<Action>,
    /// The blocks that the last action waits for.
    due_block_count: u32,
    /// What the last action does after those blocks.
    follow_up: Option<(ActionFunction, Slot)>,
    /// Every certified state.
    states: Vec<Arc<CertifiedState>>,
    /// Steps with too few votes.
    unfinished_steps: Vec<(PreparedStep, Ballot)>,
    /// Offers of HTLCs that only their signers have seen.
    postponed_steps: Vec<(Slot, Operation)>,
    close_certificates: Vec<Arc<CloseCertificate>>,
    ballots: BTreeMap<Slot, BallotMaterial>,
    /// Whether time passes when the adversary wants, because no watchtower is closing a channel.
    is_clock_controlled: bool,
    /// The point of the commitment that closed each channel on the ledger.
    confirmed_points: BTreeMap<Slot, Point>,
    /// Every commitment that the ledger has accepted.
    closes: BTreeMap<Txid, Rc<Close>>,
    /// The channels whose commitment was revoked when it confirmed.
    breached_slots: Vec<Slot>,
    /// The outgoing channel of each circuit that was ever proposed.
    routed_slots: BTreeSet<Slot>,
    /// The fee of each transaction that the devices signed for the hostile node with wallet inputs.
    node_fees_sat: std::collections::BTreeMap<bitcoin::Txid, u64>,
    /// The expiry of each HTLC and circuit that was ever proposed.
    expiries: BTreeSet<u32>,
    /// The claims of the peers.
    peer_txids: BTreeSet<Txid>,
    /// Unspent outputs of the peers.
    peer_coins: Vec<OutPoint>,
    /// From the expiry of our HTLC to the height at which the peer claims it on the ledger.
    reveal_offset_blocks: i32,
    /// Whether a peer closes its channel when an HTLC that it offered expires.
    closes_at_expiry: bool,
    /// Whether the node requests claims after each block, before the watchtower has seen it.
    races_claims: bool,
    watchtower: Option<Process<()>>,
    /// Whether an update is usually followed by the rest of its exchange.
    is_settling: bool,
    /// Whether a scenario is running. It has no breach, because the penalty would hide its loss.
    is_scripted: bool,
    next_payment_id: u64,
    next_offer_id: OfferId,
}

pub(super) async fn run(simulation: &Rc<Simulation>) -> Result<(), Violation> {
    let mut adversary = Adversary::open_channels(simulation).await?;
    for &scenario in &simulation.plan.scenarios {
        adversary.run_scenario(scenario).await?;
        if simulation.stopped.is_cancelled() {
            return Ok(());
        }
    }
    adversary.attack_open_channels().await?;
    adversary.collect_all_outputs();
    if simulation.draw_bool(0.6) {
        // Only deadlines make the watchtower close a channel, and the adversary outwaits them.
        adversary.pass_deadlines().await?;
        adversary.try_action(Adversary::resume_postponed_steps, 0);
        for slot in CHANNEL_SLOTS {
            if adversary.draw_htlc(slot, Side::Remote).is_ok() {
                adversary.try_action(Adversary::forward_htlc, slot);
            }
        }
        adversary.run_actions(Focus::Policy, 0..=2).await?;
    }

    // The operator closes both channels. The voters run on what their disks have.
    adversary.watchtower = None;
    for voter in simulation.plan.list_voters() {
        if simulation.draw_bool(0.3) {
            simulation.crash_voter(voter);
        }
        simulation.restart_voter(voter);
    }
    let commitments = tokio::select! {
        biased;
        result = simulation.close_channels(&CHANNEL_SLOTS) => result?,
        () = adversary.preempt_ballots() => Vec::new(),
    };
    adversary.check_balance();
    // That close must not give the adversary a second chance.
    adversary.collect_all_outputs();
    adversary.resolve_channels(commitments).await
}

impl Adversary {
    async fn attack_open_channels(&mut self) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        let focus = simulation.choose(&[Focus::Policy, Focus::Watermarks, Focus::Ledger]);
        let slot = simulation.choose(&[1, 1, 2]);
        self.try_action(Self::change_feerate, slot);
        if simulation.draw_bool(0.7) {
            self.try_action(Self::toggle_ledger_view, slot);
        }
        // HTLCs in flight give the attacks something to work on.
        if !matches!(focus, Focus::Watermarks) && simulation.draw_bool(0.8) {
            self.try_action(Self::forward_htlc, slot);
        } else if simulation.draw_bool(0.7) {
            self.try_action(Self::add_incoming, slot);
        }
        self.deviation_probability = simulation.draw_range(0.03..0.3);
        self.withholding_probability = match simulation.draw_bool(0.2) {
            true => 0.8,
            false => self.deviation_probability,
        };
        self.interference_probability = simulation.choose(&[0.0, 0.02, 0.06]);
        self.links.borrow_mut().crash_probability = simulation.choose(&[0.0, 0.0, 0.005]);
        self.links.borrow_mut().is_interleaving = simulation.draw_bool(0.7);
        match focus {
            Focus::Policy => {
                self.run_actions(focus, 4..=16).await?;
                self.run_actions(Focus::Watermarks, 0..=4).await
            }
            Focus::Watermarks => self.run_actions(focus, 6..=30).await,
            Focus::Ledger => {
                for action in [
                    Self::add_small_htlcs,
                    Self::deposit_small_outputs,
                    Self::resolve_outgoing,
                ] {
                    if simulation.draw_bool(0.6) {
                        self.try_action(action, slot);
                    }
                }
                self.run_actions(focus, 1..=8).await
            }
        }
    }

    fn list_crashed_voters(&self) -> impl Iterator<Item = VoterIndex> {
        let voters = self.simulation.plan.list_voters();
        voters.filter(|&voter| self.simulation.get_machine(voter).host.is_down)
    }

    fn check_balance(&mut self) {
        let channels = self
            .channels
            .each_ref()
            .map(|channel| (channel.slot, &channel.peer));
        let result = self
            .balance
            .check_total(&self.simulation.checker.borrow(), channels);
        self.simulation
            .add_to_count("audit/worst-case totals computed", 1);
        self.simulation.record_result(result);
    }

    fn get_peer(&mut self, slot: Slot) -> &mut Counterparty {
        &mut self.channels[slot as usize - 1].peer
    }

    fn is_deviating(&self) -> bool {
        self.simulation.draw_bool(self.deviation_probability)
    }

    /// Returns the voters that do not collude, in random order.
    fn shuffle_honest_voters(&self) -> Vec<VoterIndex> {
        let plan = &self.simulation.plan;
        let mut voters: Vec<_> = plan
            .list_voters()
            .filter(|voter| !plan.byzantine_voters.contains(voter))
            .collect();
        voters.shuffle(&mut self.simulation.get_rng());
        voters
    }

    /// Targets all voters, just enough for a quorum, or any number of them.
    fn choose_targets(&mut self) {
        let mut voters = self.shuffle_honest_voters();
        if self.is_deviating() {
            voters.truncate(self.simulation.draw_range(0..=voters.len()));
        } else if self.simulation.draw_bool(0.5) {
            voters.truncate(self.node.cluster.quorums().update - self.node.colluders.len());
        }
        self.node.targets = voters;
    }

    fn crash_voter(&mut self, slot: Slot) -> ActionResult {
        match self
            .simulation
            .draw_item(&self.simulation.plan.unreliable_voters)
        {
            Some(voter) if self.simulation.draw_bool(0.7) => self.simulation.damage_disk(voter),
            _ => self.simulation.crash_voter(self.shuffle_honest_voters()[0]),
        }
        if self.is_deviating() {
            Ok(())
        } else {
            self.restart_voters(slot)
        }
    }

    /// Starts the crashed voters. The adversary chooses whose reports they get.
    fn restart_voters(&mut self, _: Slot) -> ActionResult {
        self.node.targets = self.shuffle_honest_voters();
        self.node
            .targets
            .iter()
            .for_each(|&voter| self.simulation.restart_voter(voter));
        self.node.relay_reports();
        Ok(())
    }

    fn replay_requests(&mut self, _: Slot) -> ActionResult {
        for _ in 0..self.simulation.draw_range(1..=6) {
            let request = {
                let requests = &self.links.borrow().sent_requests;
                let oldest_index = if self.is_deviating() {
                    0
                } else {
                    requests.len().saturating_sub(12)
                };
                self.simulation.draw_item(&requests[oldest_index..])
            };
            let voter = self.shuffle_honest_voters()[0];
            request.and_then(|request| self.node.links.call(voter, request));
        }
        Ok(())
    }

    /// Reserves the payment slot, unless it is.
    fn reserve_payment_slot(&mut self) -> ActionResult {
        if !self.node.certified.contains_key(&PAYMENT_SLOT) {
            self.node.targets = self.shuffle_honest_voters();
            self.node.reserve_slot(PAYMENT_SLOT)?;
        }
        Ok(())
    }
}

/// Ends an action for which the state has nothing.
fn require_item<T>(item: Option<T>) -> Result<T, ScriptError> {
    item.ok_or_else(|| ScriptError::from_reason("the state has nothing for this action"))
}

fn get_other_slot(slot: Slot) -> Slot {
    3 - slot
}
