//! Runs in which the node, both peers and up to K-1 voters collude.
//!
//! The adversary takes random actions. Most are the next move of an honest exchange, so that the
//! channels reach states worth attacking, and none is checked before the voters see it.

mod ballots;
mod closes;
mod forwards;
mod links;
mod steps;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use lnquorum_crypto::Point;
use lnquorum_protocol::{CertifiedState, CloseCertificate, PAYMENT_SLOT, Slot, Ticket, VoterIndex};
use rand::seq::{IndexedRandom, SliceRandom};

use self::ballots::BallotMaterial;
use self::links::{HostileLinks, LinkState};
use super::Violation;
use super::checker::BalanceChecker;
use super::simulation::Simulation;
use lnquorum_testkit::cluster::build_reserve_outputs;
use lnquorum_testkit::script::{
    Ballot, ChannelOptions, Coordinator, Counterparty, PreparedStep, ScriptError, ScriptedChannel,
};

const CHANNEL_SLOTS: [Slot; 2] = [1, 2];

/// An action that voters refuse, or for which the state has nothing, ends early.
type ActionResult = Result<(), ScriptError>;

/// An action's name, its weights in runs aimed at the policy and at the watermarks, and what it
/// does on a slot.
type Action = (
    &'static str,
    [u32; 2],
    fn(&mut Adversary, Slot) -> ActionResult,
);

/// Split votes and closes end a channel's updates, so runs aimed at the policy keep them for last.
const ACTIONS: [Action; 22] = [
    (
        "next step of an exchange",
        [6, 8],
        Adversary::advance_exchange,
    ),
    ("whole exchange", [6, 2], Adversary::settle_exchange),
    ("incoming HTLC", [2, 2], Adversary::add_incoming),
    ("forward", [6, 1], Adversary::forward_htlc),
    (
        "peer settles or fails an HTLC",
        [8, 1],
        Adversary::resolve_outgoing,
    ),
    ("fail back", [8, 1], Adversary::fail_back),
    ("fulfil back", [3, 0], Adversary::fulfill_back),
    (
        "forget a preimage or a release",
        [3, 0],
        Adversary::forget_tickets,
    ),
    ("replaced commitment", [3, 1], Adversary::replace_commitment),
    ("payment", [2, 0], Adversary::send_payment),
    ("forged point", [1, 2], Adversary::forge_next_point),
    ("fee update", [1, 1], Adversary::update_fee),
    (
        "conflicting steps",
        [0, 4],
        Adversary::propose_conflicting_steps,
    ),
    (
        "step on an old certificate",
        [2, 2],
        Adversary::fork_from_old_state,
    ),
    ("replayed requests", [2, 4], Adversary::replay_requests),
    (
        "close that races a revocation",
        [0, 6],
        Adversary::race_close_with_revocation,
    ),
    (
        "close with any commitment ever held",
        [0, 3],
        Adversary::close_with_any_commitment,
    ),
    (
        "commitment on the ledger",
        [2, 1],
        Adversary::confirm_commitment,
    ),
    (
        "voter crash, rollback or wipe",
        [3, 5],
        Adversary::crash_voter,
    ),
    ("split merged step", [1, 6], Adversary::split_merged_step),
    ("ballot", [0, 3], Adversary::run_ballot),
    ("voter restart", [0, 2], Adversary::restart_voters),
];

struct Adversary {
    simulation: Rc<Simulation>,
    node: Coordinator,
    channels: [ScriptedChannel; 2],
    links: Rc<RefCell<LinkState>>,
    balance: BalanceChecker,
    /// The probability with which a message goes to only some voters, or a value is falsified.
    deviation_probability: f64,
    /// Every certified state.
    states: Vec<Arc<CertifiedState>>,
    /// Steps with too few votes.
    unfinished_steps: Vec<(PreparedStep, Ballot)>,
    close_certificates: Vec<Arc<CloseCertificate>>,
    ballots: BTreeMap<Slot, BallotMaterial>,
    /// Whether time passes when the adversary wants, because no watchtower is running yet.
    is_clock_controlled: bool,
    /// The point of the commitment that closed each channel on the ledger.
    confirmed_points: BTreeMap<Slot, Point>,
    /// Whether an update is usually followed by the rest of its exchange.
    is_settling: bool,
    next_payment_id: u64,
    next_ticket: Ticket,
}

pub(super) async fn run(simulation: &Rc<Simulation>) -> Result<(), Violation> {
    let mut adversary = Adversary::open_channels(simulation)?;
    adversary.check_balance();
    let action_counts = if simulation.draw_bool(0.6) {
        // A forward in flight gives the attacks something to work on.
        adversary.forward_htlc(simulation.draw_range(1..=2)).ok();
        [simulation.draw_range(4..=16), simulation.draw_range(0..=4)]
    } else {
        [0, simulation.draw_range(6..=30)]
    };
    adversary.deviation_probability = simulation.draw_range(0.03..0.3);
    adversary.links.borrow_mut().crash_probability = if simulation.draw_bool(0.3) {
        0.005
    } else {
        0.0
    };
    for (phase, action_count) in action_counts.into_iter().enumerate() {
        // Each run leaves out some actions, so that the others go deeper.
        let is_kept = |(_, weights, _): &Action| weights[phase] >= 6 || simulation.draw_bool(0.7);
        let actions: Vec<_> = ACTIONS.into_iter().filter(is_kept).collect();
        for _ in 0..action_count {
            adversary.run_action(&actions, phase);
            if simulation.stopped.is_cancelled() {
                return Ok(());
            }
        }
    }
    adversary.collect_all_outputs();

    // The healed phase: the colluders fall silent or lie, and the others run on what they have.
    let are_byzantine_voters_silent = simulation.draw_bool(0.7);
    simulation.set_lying(true);
    for voter in simulation.plan.list_voters() {
        if simulation.draw_bool(0.3) {
            simulation.crash_voter(voter);
        }
        simulation.repair_voter(voter);
        if are_byzantine_voters_silent && simulation.plan.byzantine_voters.contains(&voter) {
            simulation.get_machine(voter).link_faults.is_unreachable = true;
        }
    }
    tokio::select! {
        biased;
        result = simulation.close_channels(&CHANNEL_SLOTS) => drop(result?),
        () = adversary.preempt_ballots() => {}
    }
    adversary.check_balance();
    // The watchtower's close must not give the adversary a second chance.
    adversary.collect_all_outputs();
    Ok(())
}

impl Adversary {
    fn open_channels(simulation: &Rc<Simulation>) -> Result<Self, ScriptError> {
        let links = Rc::new(RefCell::new(LinkState::default()));
        let connection = HostileLinks {
            simulation: simulation.clone(),
            state: links.clone(),
        };
        let mut node = Coordinator::new(
            simulation.keys.cluster.clone(),
            simulation.keys.node.clone(),
            connection,
            simulation.plan.seed,
        );
        node.colluders = simulation.checker.borrow().list_byzantine_voters();
        node.relay_reports();
        node.reserve_slot(node.settings.limits.allowance_slot)?;
        (simulation
            .ledger
            .fund(&build_reserve_outputs(&node.cluster)))
        .map_err(ScriptError::from_reason)?;
        let [first, second] = CHANNEL_SLOTS.map(|slot| {
            ScriptedChannel::open(&mut node, slot, ChannelOptions::default(), |output| {
                simulation.fund_output(output)
            })
        });
        simulation.back_up_disks();
        Ok(Self {
            channels: [first?, second?],
            states: node.certified.values().cloned().collect(),
            deviation_probability: 0.0,
            simulation: simulation.clone(),
            node,
            links,
            balance: BalanceChecker::default(),
            unfinished_steps: Vec::new(),
            close_certificates: Vec::new(),
            ballots: BTreeMap::new(),
            is_clock_controlled: true,
            confirmed_points: BTreeMap::new(),
            is_settling: true,
            next_payment_id: 0,
            next_ticket: 0,
        })
    }

    fn run_action(&mut self, actions: &[Action], phase: usize) {
        let chosen = actions.choose_weighted(&mut self.simulation.get_rng(), |(_, weights, _)| {
            weights[phase]
        });
        let &(name, _, action) =
            chosen.expect("the actions with the largest weights are always kept");
        let slot = self.simulation.draw_range(1..=2);
        if self.list_crashed_voters().next().is_some() && self.simulation.draw_bool(0.7) {
            self.restart_voters(slot).ok();
        }
        self.simulation.count_event(&format!("attacks/{name}"));
        if let Err(error) = action(self, slot) {
            tracing::debug!("{error}");
        }
        self.check_balance();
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
