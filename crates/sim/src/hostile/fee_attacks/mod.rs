//! Runs that check the invariant of the budgets against a hostile node and two lying voters.
//!
//! The wallet and the pool are empty, so only budgets pay. A seed selects one [attack](attacks::ATTACKS) on
//! a rule, and draws its parameters. Two real watchtowers then resolve the channels in a [fee market](market).
//! An attack that the voters refuse ends early. The [checker](invariant) reports one that succeeds.

mod attacks;
mod closing_attacks;
mod forwards;
mod invariant;
mod market;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_channel::CommitmentFormat;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{BUDGET_CHANGE_SAT, FeeOutput, MIN_BUDGETED_SAT, Slot, VoterIndex};
use lnquorum_testkit::script::{ChannelOptions, Coordinator, ScriptError, ScriptedChannel};
use lnquorum_testkit::shared_anchor::build_keyless_output;
use rand::seq::SliceRandom;

use self::attacks::{ATTACKS, Attack};
use self::invariant::InvariantChecker;
use self::market::{Conduct, PIN_COIN_SAT};
use super::links::HostileLinks;
use super::views::VoterView;
use crate::Violation;
use crate::process::Process;
use crate::simulation::Simulation;

/// The incoming and the outgoing channel of the attacked forward.
const VICTIM_SLOTS: [Slot; 2] = [1, 2];
/// Those of the HTLCs for which the node requests the victim's outputs.
const DECOY_SLOTS: [Slot; 2] = [3, 4];
const FUNDING_SAT: u64 = 40_000_000;
/// The HTLCs that each party accepts in a full channel.
const FULL_HTLC_COUNT: u16 = 14;
/// The number of free fee outputs of each value at the start.
const OUTPUT_COUNT: usize = 2 * FULL_HTLC_COUNT as usize + 8;
/// No decoy has a guaranteed feerate above 1 sat/vB.
const DECOY_SAT: u64 = MIN_BUDGETED_SAT + 100;
/// Longer than the other voters need for a close quorum's responses.
const SLOW_LINK_DELAY_MS: u64 = 200;

type AttackResult = Result<(), ScriptError>;

struct Attacker {
    simulation: Rc<Simulation>,
    node: Coordinator,
    channels: BTreeMap<Slot, ScriptedChannel>,
    /// In random order.
    honest_voters: Vec<VoterIndex>,
    checker: InvariantChecker,
    watchtowers: [Option<Process<()>>; 2],
    /// The upper bound on the amounts of the victims.
    victim_sat: u64,
    /// Whether the victim's outgoing peer fulfills it, so that the incoming budget must pay.
    is_victim_paid: bool,
    /// The estimate, or `None` if it is accurate.
    estimate_sat_per_vb: Option<u32>,
    /// Whether a pin starts at the least feerate and rises in each block, so that it never misses one.
    is_pin_rising: bool,
    /// Each is the least output that covers the share of its key, an amount in sat.
    free_outputs: BTreeMap<u64, Vec<FeeOutput>>,
    pin_coins: Vec<OutPoint>,
    conducts: BTreeMap<Slot, Conduct>,
    next_payment_id: u64,
}

/// Returns the name of the attack that `seed` runs.
pub fn get_fee_attack_name(seed: u64) -> &'static str {
    get_attack(seed).name
}

fn get_attack(seed: u64) -> &'static Attack {
    &ATTACKS[(seed % ATTACKS.len() as u64) as usize]
}

pub(crate) async fn run(simulation: &Rc<Simulation>) -> Result<(), Violation> {
    let attack = get_attack(simulation.plan.seed);
    simulation.count_event(&format!("fee attacks/{}", attack.name));
    let mut attacker = Attacker::open_channels(simulation, attack)?;
    if let Err(error) = (attack.run)(&mut attacker).await {
        tracing::debug!("the attack has ended: {error}");
    }
    attacker.wait_for_syncs().await;
    if !attacker.checker.has_deadline() {
        // The refusal may have blocked the victim's channels.
        attacker.set_feerate(1);
        attacker.send_victim(DECOY_SLOTS).ok();
    }
    attacker.run_market().await
}

impl Attacker {
    fn open_channels(simulation: &Rc<Simulation>, attack: &Attack) -> Result<Self, Violation> {
        let links = HostileLinks {
            simulation: simulation.clone(),
            state: Rc::<RefCell<_>>::default(),
        };
        let (keys, plan) = (&simulation.keys, &simulation.plan);
        let mut node = Coordinator::new(keys.cluster.clone(), keys.node.clone(), links, plan.seed);
        node.colluders = simulation.checker.borrow().list_byzantine_voters();
        node.maintains_budgets = false;
        node.relay_reports();
        node.reserve_slot(node.settings.limits.allowance_slot)?;
        let htlc_count = attack.max_htlc_count;
        let mut channels = BTreeMap::new();
        for slot in [VICTIM_SLOTS, DECOY_SLOTS].concat() {
            // Without a balance, only the HTLCs make a close worth its fee.
            let has_balance = slot % 2 == 0 || simulation.draw_bool(0.5);
            let mut options = ChannelOptions {
                funding_sat: FUNDING_SAT,
                push_msat: u64::from(has_balance) * FUNDING_SAT * 500,
                ..ChannelOptions::default()
            };
            if simulation.draw_bool(0.4) || simulation.draw_format() == CommitmentFormat::ZeroFee {
                options = options.with_zero_fee();
            }
            options.config.max_accepted_htlcs = htlc_count;
            let fund_output = |output| simulation.fund_output(output);
            let channel = ScriptedChannel::open(&mut node, slot, options, fund_output)?;
            channels.insert(slot, channel);
        }
        let mut honest_voters = node.list_honest_targets();
        honest_voters.shuffle(&mut simulation.get_rng());
        let pin_coins = (simulation.ledger).fund(&vec![build_keyless_output(PIN_COIN_SAT); 100]);
        let mut attacker = Self {
            checker: InvariantChecker::new(&simulation.ledger, 2 * u64::from(htlc_count)),
            victim_sat: simulation.choose(&[100_000, 300_000, 1_000_000]),
            is_victim_paid: simulation.draw_bool(0.5),
            estimate_sat_per_vb: simulation.choose(&[None, Some(1), Some(1), Some(2_000)]),
            is_pin_rising: simulation.draw_bool(0.3),
            pin_coins: pin_coins.map_err(ScriptError::from_reason)?,
            simulation: simulation.clone(),
            node,
            channels,
            honest_voters,
            watchtowers: [None, None],
            free_outputs: BTreeMap::new(),
            conducts: BTreeMap::new(),
            next_payment_id: 0,
        };
        for amount_sat in [attacker.victim_sat, DECOY_SAT] {
            let value_sat = amount_sat / 2 + BUDGET_CHANGE_SAT;
            let outputs = attacker.fund_outputs(Account::FeeOutput, value_sat, OUTPUT_COUNT)?;
            attacker.free_outputs.insert(amount_sat, outputs);
        }
        attacker.mine_to_depth();
        attacker.restrict_watchtowers();
        Ok(attacker)
    }

    /// Either the liars lie to the watchtowers, or they answer from the little that they have seen. Then two
    /// honest voters are unreachable, or the node shows its steps only to the three slowest.
    fn restrict_watchtowers(&mut self) {
        let simulation = &self.simulation;
        match simulation.draw_range(0..3) {
            0 => simulation.set_lying(true),
            1 => (self.honest_voters[..2].iter())
                .for_each(|&voter| simulation.get_machine(voter).link_faults.is_unreachable = true),
            _ => self.target_slow_voters(),
        }
    }

    fn target_slow_voters(&mut self) {
        self.node.targets = self.honest_voters[..3].to_vec();
        for &voter in &self.node.targets {
            self.simulation.get_machine(voter).link_faults.delay_ms = SLOW_LINK_DELAY_MS;
        }
    }

    /// Pays `count` outputs to `account`, and mines no block.
    fn fund_outputs(
        &self,
        account: Account,
        value_sat: u64,
        count: usize,
    ) -> Result<Vec<FeeOutput>, ScriptError> {
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: self.node.cluster.get_script(account).clone(),
        };
        let outpoints = self.simulation.ledger.fund(&vec![output; count]);
        let outpoints = outpoints.map_err(ScriptError::from_reason)?.into_iter();
        Ok(Vec::from_iter(outpoints.map(|outpoint| FeeOutput {
            outpoint,
            value_sat,
        })))
    }

    fn mine_to_depth(&self) {
        (self.simulation.ledger).mine(self.node.settings.limits.confirmation_depth);
    }

    /// Takes the least output for an HTLC of `max_amount_sat`, which is `victim_sat` or [`DECOY_SAT`].
    fn take_output(&mut self, max_amount_sat: u64) -> FeeOutput {
        let outputs = self.free_outputs.get_mut(&max_amount_sat);
        (outputs.and_then(Vec::pop)).expect("no attack needs more than OUTPUT_COUNT outputs")
    }

    fn get_channel(&mut self, slot: Slot) -> (&mut ScriptedChannel, &mut Coordinator) {
        let channel = self.channels.get_mut(&slot);
        (channel.expect("all four slots are open"), &mut self.node)
    }

    /// Runs `action` with `voters` as the node's only targets.
    fn run_with_targets<T>(
        &mut self,
        voters: Vec<VoterIndex>,
        action: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let targets = std::mem::replace(&mut self.node.targets, voters);
        let result = action(self);
        self.node.targets = targets;
        result
    }

    /// Sets the honest voters' views to `stalled_height`, as when their bitcoinds reindex, or to the tip.
    fn set_ledger_views(&self, stalled_height: Option<u32>) {
        for &voter in &self.honest_voters {
            let ledger = self.simulation.ledger.clone();
            self.simulation.get_machine(voter).host.ledger = match stalled_height {
                None => Arc::new(ledger),
                Some(_) => Arc::new(VoterView {
                    ledger,
                    stalled_height,
                    on_lookup: &|| {},
                }),
            };
        }
    }

    /// [`HostileLinks`] gets no response during a sync.
    async fn wait_for_syncs(&self) {
        let simulation = &self.simulation;
        let is_syncing = |voter| simulation.get_machine(voter).syncing_writes.is_some();
        while simulation.plan.list_voters().any(is_syncing) {
            simulation.sleep_between(1..=1).await;
        }
    }
}
