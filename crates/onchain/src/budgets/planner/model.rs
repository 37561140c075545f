//! Runs the planner against a fee market, pins, replays, reorganizations, a hostile node's wallet and two
//! watchtowers. An HTLC must be claimed by its deadline if none of its last [`WINDOW_BLOCKS`] requires
//! more than its guaranteed feerate. Sizes are in vB, and feerates in sat/vB.
//!
//! A channel's claims spend only its own budgets, so each scenario has one channel.

use std::collections::BTreeMap;

use bitcoin::Amount;
use bitcoin::OutPoint;
use lnquorum_ledger::MempoolFees;
use lnquorum_protocol::spend::Account;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::fees::FeeTarget;

const MAX_FEERATE: f64 = 500.0;
const WINDOW_BLOCKS: u32 = 13;
const MAX_HTLC_COUNT: u64 = 60;
const END_HEIGHT: u32 = 56;
const NEVER: u32 = 999;
const ANCHOR_WEIGHT: u64 = 395;
const HTLC_WEIGHT: u64 = HTLC_TRANSACTION_WEIGHT - WALLET_INPUT_WEIGHT;
/// Spent outputs are numbered: the anchor, then each HTLC, and from [`FIRST_OUTPUT_ID`] the fee outputs.
const ANCHOR_ID: u32 = 0;
const FIRST_OUTPUT_ID: u32 = 100;

#[derive(Clone, Copy, Debug)]
struct Htlc {
    amount_sat: u64,
    deadline: u32,
    output_count: u64,
    /// The budget's value, in percent of the share.
    value_percent: u64,
    /// Whether it is admitted but unsigned, and only the second watchtower reads its budget.
    is_hidden: bool,
}

#[derive(Clone, Debug)]
struct Scenario {
    htlcs: Vec<Htlc>,
    commitment_htlc_count: u64,
    /// When the node requests the close.
    close_height: u32,
    /// From when the peer spends the anchor, with a child of 1,000 vB.
    pin_height: u32,
    /// When the commitment confirms without a child.
    bypass_height: u32,
    balance_sat: u64,
    /// The minimum of each block, by height.
    feerates: Vec<f64>,
    estimate_factors: [f64; 2],
    outages: [std::ops::Range<u32>; 2],
    /// The tip's height, and the number of blocks that are then replaced by empty ones.
    reorganization: (u32, u32),
    /// Whether a wallet can pay, and the node then double-spends its input before each block.
    has_hostile_wallet: bool,
    /// If the pool pays before the wallet, the outputs that each of its claims splits off the change. Such
    /// a claim can exceed the cap of its budgets, and stays in the mempool.
    pool_split_count: Option<usize>,
    /// How often the adversary broadcasts all earlier anchor spends before a block.
    replay_percent: u32,
    /// Whether replacements follow Core 31 instead of Core 29.
    has_clusters: bool,
    /// Whether a missed block raises the feerate. The guarantee does not depend on that.
    has_escalation: bool,
}

#[derive(Clone, Default)]
struct Transaction {
    /// The anchor or the HTLC is first.
    inputs: Vec<u32>,
    vsize: u64,
    fee_sat: u64,
    changes: Vec<WalletInput>,
    has_wallet_input: bool,
    entry_height: u32,
    block_height: Option<u32>,
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    height: u32,
    budgets: Vec<BudgetOutputs>,
    next_output_id: u32,
    is_close_recorded: bool,
    commitment_height: Option<u32>,
    /// Those of the mempool and the blocks.
    transactions: Vec<Transaction>,
    signed_anchor_spends: Vec<Transaction>,
}

impl Htlc {
    fn compute_share_sat(&self) -> u64 {
        self.amount_sat.min((self.amount_sat / 4).max(3_572_000)) / 2
    }

    fn compute_guaranteed_feerate(&self) -> f64 {
        let weight = compute_commitment_weight(MAX_HTLC_COUNT)
            + MAX_CHILD_WEIGHT
            + HTLC_WEIGHT
            + WALLET_INPUT_WEIGHT * self.output_count;
        (self.compute_share_sat() as f64 / weight.div_ceil(4) as f64).min(MAX_FEERATE) - 1.0
    }
}

fn compute_commitment_weight(htlc_count: u64) -> u64 {
    lnquorum_channel::compute_commitment_weight(htlc_count as usize)
}

fn convert_feerate(sat_per_vb: f64) -> FeeRate {
    FeeRate::from_sat_per_kwu((sat_per_vb * 250.0) as u64)
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let mut simulation = Self {
            scenario,
            height: 0,
            budgets: Vec::new(),
            next_output_id: FIRST_OUTPUT_ID,
            is_close_recorded: false,
            commitment_height: None,
            transactions: Vec::new(),
            signed_anchor_spends: Vec::new(),
        };
        for htlc in &scenario.htlcs {
            let value_sat = (htlc.compute_share_sat() * htlc.value_percent / 100)
                .div_ceil(htlc.output_count)
                + BUDGET_CHANGE_SAT;
            let outputs = (0..htlc.output_count).map(|_| simulation.create_output(value_sat));
            let outputs = outputs.collect();
            simulation.budgets.push(outputs);
        }
        simulation
    }

    fn create_output(&mut self, value_sat: u64) -> WalletInput {
        self.next_output_id += 1;
        let outpoint = OutPoint {
            vout: self.next_output_id,
            ..OutPoint::null()
        };
        WalletInput {
            outpoint,
            value_sat,
        }
    }

    fn find_spender(&self, id: u32) -> Option<&Transaction> {
        (self.transactions.iter()).find(|transaction| transaction.inputs.contains(&id))
    }

    fn find_spend_height(&self, id: u32) -> Option<u32> {
        self.find_spender(id)?.block_height
    }

    fn get_parent_vsize(&self, transaction: &Transaction) -> u64 {
        let has_parent = transaction.inputs[0] == ANCHOR_ID && self.commitment_height.is_none();
        compute_commitment_weight(self.scenario.commitment_htlc_count) / 4 * u64::from(has_parent)
    }

    fn compute_feerate(&self, transaction: &Transaction) -> f64 {
        transaction.fee_sat as f64 / (transaction.vsize + self.get_parent_vsize(transaction)) as f64
    }

    fn build_entry(&self, transaction: &Transaction) -> MempoolEntry {
        let (fee, vsize) = (Amount::from_sat(transaction.fee_sat), transaction.vsize);
        let ancestor_vsize = vsize + self.get_parent_vsize(transaction);
        MempoolEntry {
            height: transaction.entry_height,
            vsize,
            ancestor_vsize,
            descendant_vsize: vsize,
            chunk_weight: self.scenario.has_clusters.then_some(4 * ancestor_vsize),
            fees: MempoolFees {
                base: fee,
                ancestor: fee,
                descendant: fee,
                chunk: self.scenario.has_clusters.then_some(fee),
            },
        }
    }

    fn list_conflicts(&self, inputs: &[u32]) -> Vec<&Transaction> {
        let is_conflict = |other: &&Transaction| other.inputs.iter().any(|id| inputs.contains(id));
        self.transactions.iter().filter(is_conflict).collect()
    }

    fn read_pending_claim(&self, inputs: &[u32]) -> PendingClaim {
        let build_attempt = |transaction| FeeAttempt {
            feerate: self.build_entry(transaction).compute_feerate(),
            height: transaction.entry_height,
        };
        PendingClaim {
            paid: self.find_spender(inputs[0]).map(build_attempt),
            conflicts: (self.list_conflicts(inputs).into_iter())
                .map(|transaction| self.build_entry(transaction))
                .collect(),
        }
    }

    fn submit_transaction(&mut self, mut transaction: Transaction) {
        let conflicts = self.list_conflicts(&transaction.inputs);
        let has_lower_feerate = |other: &&Transaction| match self.scenario.has_clusters {
            true => self.compute_feerate(other) < self.compute_feerate(&transaction),
            false => other.fee_sat * transaction.vsize < transaction.fee_sat * other.vsize,
        };
        let evicted_sat: u64 = conflicts.iter().map(|other| other.fee_sat).sum();
        if (transaction.inputs[0] != ANCHOR_ID || 4 * transaction.vsize <= MAX_CHILD_WEIGHT)
            && transaction.fee_sat >= evicted_sat + transaction.vsize
            && conflicts.iter().all(has_lower_feerate)
            && conflicts.iter().all(|other| other.block_height.is_none())
        {
            (self.transactions).retain(|other| {
                other
                    .inputs
                    .iter()
                    .all(|id| !transaction.inputs.contains(id))
            });
            transaction.entry_height = self.height;
            self.transactions.push(transaction);
        }
    }

    fn mine_block(&mut self) {
        self.height += 1;
        if self.is_close_recorded && self.scenario.bypass_height == self.height {
            self.commitment_height.get_or_insert(self.height);
        }
        for index in 0..self.transactions.len() {
            let transaction = &self.transactions[index];
            if self.compute_feerate(transaction) >= self.scenario.feerates[self.height as usize] {
                (self.transactions[index].block_height).get_or_insert(self.height);
                self.commitment_height.get_or_insert(self.height);
            }
        }
    }

    /// The mempool keeps no HTLC transaction whose parent is disconnected.
    fn replace_blocks(&mut self, block_count: u32) {
        let fork_height = self.height - block_count;
        let is_disconnected = |height: &mut u32| *height > fork_height;
        let mut has_lost_parent = self.commitment_height.take_if(is_disconnected).is_some();
        for transaction in &mut self.transactions {
            if transaction.block_height.take_if(is_disconnected).is_some() {
                transaction.entry_height = self.height;
                has_lost_parent |= transaction.inputs[0] == ANCHOR_ID;
            }
        }
        self.transactions.retain(|transaction| {
            !has_lost_parent
                || transaction.inputs[0] == ANCHOR_ID
                || transaction.block_height.is_some()
        });
    }

    /// The peer knows the next block's feerate, and pays just below it.
    fn apply_pin(&mut self) {
        if self.commitment_height.is_none() && self.scenario.pin_height <= self.height {
            let mut pin = Transaction {
                inputs: vec![ANCHOR_ID],
                vsize: MAX_CHILD_WEIGHT / 4,
                ..Transaction::default()
            };
            let vsize = pin.vsize + self.get_parent_vsize(&pin);
            let feerate = self.scenario.feerates[self.height as usize + 1];
            pin.fee_sat = (feerate * vsize as f64).ceil() as u64 - 1;
            self.submit_transaction(pin);
        }
    }

    /// A fee output that a confirmed anchor spend has spent is replaced by its change.
    fn list_current_outputs(&self, index: usize) -> BudgetOutputs {
        let find_current = |output: &WalletInput| match self.find_spender(output.outpoint.vout) {
            Some(spend) if spend.block_height.is_some() => (spend.inputs[1..].iter())
                .position(|id| *id == output.outpoint.vout)
                .and_then(|position| spend.changes.get(position).copied()),
            _ => Some(*output),
        };
        self.budgets[index]
            .iter()
            .filter_map(find_current)
            .collect()
    }

    fn build_schedule(
        &self,
        estimate: f64,
        cap_height: u32,
        pending: &PendingClaim,
    ) -> FeeSchedule {
        let paid = pending.paid.filter(|_| self.scenario.has_escalation);
        FeeSchedule {
            height: self.height,
            estimate: convert_feerate(estimate),
            max_feerate: convert_feerate(MAX_FEERATE),
            cap_height,
            step_count: 4,
            escalation: paid
                .and_then(|paid| Escalation::new(paid, self.height, Some(cap_height), true)),
        }
    }

    fn execute_plan(&mut self, plan: Plan, claimed_id: u32, terms: &ClaimCosts, estimate: f64) {
        let mut transaction = Transaction {
            inputs: vec![claimed_id],
            ..Transaction::default()
        };
        match plan {
            Plan::Broadcast(spend) => {
                let weight = terms.weight
                    + WALLET_INPUT_WEIGHT * spend.inputs.len() as u64
                    + TAPROOT_OUTPUT_WEIGHT * spend.change_sat.len().saturating_sub(1) as u64;
                (transaction.inputs).extend(spend.inputs.iter().map(|input| input.outpoint.vout));
                (transaction.vsize, transaction.fee_sat) = (weight.div_ceil(4), spend.fee_sat);
                assert!(spend.fee_sat <= terms.max_fee_sat, "{spend:?}");
                for value_sat in spend.change_sat {
                    assert!(value_sat >= BUDGET_CHANGE_SAT, "change of {value_sat} sat");
                    transaction.changes.push(self.create_output(value_sat));
                }
                if claimed_id == ANCHOR_ID {
                    let sum_sat = |outputs: &[WalletInput]| -> u64 {
                        outputs.iter().map(|output| output.value_sat).sum()
                    };
                    let paid_sat = sum_sat(&spend.inputs) - sum_sat(&transaction.changes);
                    assert_eq!(paid_sat, spend.fee_sat);
                    self.signed_anchor_spends.push(transaction.clone());
                }
            }
            Plan::Exhausted if let Some(count) = self.scenario.pool_split_count => {
                let terms = terms.with_extra_change(Account::FeeReserve, count);
                let conflict = self
                    .find_spender(claimed_id)
                    .map(|other| self.build_entry(other));
                let fee_sat = FeeTarget::new(convert_feerate(estimate), conflict.as_ref(), None)
                    .and_then(|target| target.compute_claim_fee_sat(&terms, WALLET_INPUT_WEIGHT));
                transaction.vsize = (terms.weight + WALLET_INPUT_WEIGHT).div_ceil(4);
                transaction.fee_sat = fee_sat.unwrap_or(0);
            }
            Plan::Exhausted if self.scenario.has_hostile_wallet => {
                transaction.vsize = (terms.weight + WALLET_INPUT_WEIGHT).div_ceil(4);
                (transaction.fee_sat, transaction.has_wallet_input) = (terms.max_fee_sat, true);
            }
            Plan::Keep | Plan::Exhausted => return,
        }
        self.submit_transaction(transaction);
    }

    fn run_watchtower_pass(&mut self, watchtower_index: usize) {
        let Scenario { htlcs, .. } = self.scenario;
        let estimate = (self.scenario.feerates[self.height as usize]
            * self.scenario.estimate_factors[watchtower_index])
            .max(1.0);
        let live = BTreeMap::from_iter(htlcs.iter().enumerate().filter(|(index, htlc)| {
            (watchtower_index == 1 || !htlc.is_hidden)
                && self.height < htlc.deadline
                && self.find_spend_height(*index as u32 + 1).is_none()
        }));
        let Some(deadline) = live.values().map(|htlc| htlc.deadline).min() else {
            return;
        };
        self.is_close_recorded |=
            self.height + WINDOW_BLOCKS >= deadline || self.height >= self.scenario.close_height;
        if self.is_close_recorded && self.commitment_height.is_none() {
            let htlc_sat: u64 = live.values().map(|htlc| htlc.amount_sat).sum();
            let terms = ClaimCosts {
                weight: ANCHOR_WEIGHT,
                parent_weight: compute_commitment_weight(self.scenario.commitment_htlc_count),
                parent_fee_sat: 0,
                max_fee_sat: (self.scenario.balance_sat + htlc_sat) / 2,
            };
            let pending = self.read_pending_claim(&[ANCHOR_ID]);
            let plan = plan_anchor_spend(
                &Vec::from_iter(live.keys().map(|index| self.budgets[*index].clone())),
                &terms,
                compute_commitment_weight(MAX_HTLC_COUNT),
                &self.build_schedule(estimate, deadline - 8, &pending),
                &pending,
            );
            return self.execute_plan(plan, ANCHOR_ID, &terms, estimate);
        }
        for (index, htlc) in live {
            if self.commitment_height.is_none()
                || htlc.is_hidden
                || self.height + WINDOW_BLOCKS < htlc.deadline
            {
                continue;
            }
            let (claimed_id, outputs) = (index as u32 + 1, self.list_current_outputs(index));
            let output_ids = outputs.iter().map(|output| output.outpoint.vout);
            let inputs = Vec::from_iter([claimed_id].into_iter().chain(output_ids));
            let terms = ClaimCosts {
                weight: HTLC_WEIGHT,
                parent_weight: 0,
                parent_fee_sat: 0,
                max_fee_sat: htlc.amount_sat / 2,
            };
            let pending = self.read_pending_claim(&inputs);
            let schedule = self.build_schedule(estimate, htlc.deadline - 4, &pending);
            let plan = plan_htlc_transaction(&[outputs], &terms, &schedule, &pending);
            self.execute_plan(plan, claimed_id, &terms, estimate);
        }
    }

    fn run_blocks(mut self, generator: &mut StdRng) -> Self {
        let scenario = self.scenario;
        while scenario
            .htlcs
            .iter()
            .any(|htlc| self.height < htlc.deadline)
        {
            let first_index = generator.random_range(0..2);
            for watchtower_index in [first_index, 1 - first_index] {
                self.apply_pin();
                if !scenario.outages[watchtower_index].contains(&self.height) {
                    self.run_watchtower_pass(watchtower_index);
                }
            }
            self.apply_pin();
            if generator.random_ratio(scenario.replay_percent, 100) {
                for transaction in self.signed_anchor_spends.clone() {
                    self.submit_transaction(transaction);
                }
            }
            (self.transactions).retain(|transaction| !transaction.has_wallet_input);
            self.mine_block();
            if scenario.reorganization.0 == self.height {
                self.replace_blocks(scenario.reorganization.1);
            }
        }
        self
    }

    fn is_claimed_in_time(&self, index: usize) -> bool {
        (self.find_spend_height(index as u32 + 1))
            .is_some_and(|height| height <= self.scenario.htlcs[index].deadline)
    }
}

fn choose<T: Clone>(generator: &mut StdRng, values: &[T]) -> T {
    values.choose(generator).unwrap().clone()
}

/// The first HTLC's last blocks often require exactly its guaranteed feerate.
fn generate_scenario(generator: &mut StdRng) -> Scenario {
    const AMOUNTS_SAT: [u64; 8] = [
        6_000, 17_000, 30_000, 100_000, 300_000, 1_000_000, 2_000_000, 5_000_000,
    ];
    let target = Htlc {
        amount_sat: choose(generator, &AMOUNTS_SAT[2..]),
        deadline: generator.random_range(26..=40),
        output_count: choose(generator, &[1, 1, 2, 4]),
        value_percent: choose(generator, &[100, 100, 160]),
        is_hidden: false,
    };
    let (mut htlcs, is_uniform) = (vec![target], generator.random_bool(0.5));
    for _ in 0..choose(generator, &[0, 0, 1, 3, 14]) {
        let other_deadline = target.deadline - 12 + generator.random_range(0..=27);
        htlcs.push(Htlc {
            amount_sat: match is_uniform {
                true => target.amount_sat,
                false => choose(generator, &AMOUNTS_SAT),
            },
            deadline: choose(
                generator,
                &[target.deadline, target.deadline, other_deadline],
            ),
            output_count: choose(generator, &[1, 1, 2, 4]),
            value_percent: choose(generator, &[100, 100, 200, 3_000]),
            is_hidden: generator.random_bool(0.15),
        });
    }
    let (limit, mut feerates) = (target.compute_guaranteed_feerate(), Vec::new());
    while feerates.len() <= END_HEIGHT as usize {
        let (below, low) = (
            generator.random_range(1.0..limit),
            generator.random_range(1.0..20.0),
        );
        let feerate = choose(generator, &[limit, below, low, 4.0 * limit, 700.0]);
        feerates.extend(vec![feerate; generator.random_range(1..=15)]);
    }
    let spike_blocks = generator.random_range(1..=24).min(12);
    for distance in 0..WINDOW_BLOCKS {
        let feerate = &mut feerates[(target.deadline - distance) as usize];
        *feerate = if distance <= spike_blocks {
            limit
        } else {
            feerate.min(limit)
        };
    }
    let outage = generator.random_range(0..35)..generator.random_range(10..50);
    let mut outages = [0..0, choose(generator, &[0..0, 0..NEVER, outage])];
    outages.rotate_left(generator.random_range(0..2));
    let [close_height, pin_height] =
        [30, 35].map(|max_height| generator.random_range(1..=max_height));
    let [bypass_height, fork_height] =
        [4, 0].map(|min_distance| target.deadline - generator.random_range(min_distance..=14));
    let htlc_count = generator.random_range(0..=MAX_HTLC_COUNT);
    Scenario {
        commitment_htlc_count: choose(generator, &[0, MAX_HTLC_COUNT, htlc_count])
            .max(htlcs.len() as u64),
        htlcs,
        close_height: choose(generator, &[NEVER, NEVER, close_height]),
        pin_height: choose(generator, &[NEVER, 1, pin_height]),
        bypass_height: choose(generator, &[NEVER, NEVER, bypass_height]),
        balance_sat: choose(generator, &[0, 2_000_000]),
        feerates,
        estimate_factors: [
            choose(generator, &[0.01, 0.8, 1.0, 3.0, 30.0]),
            choose(generator, &[0.01, 1.0, 30.0]),
        ],
        outages,
        reorganization: (
            choose(generator, &[0, fork_height]),
            generator.random_range(1..=2),
        ),
        has_hostile_wallet: generator.random_bool(0.5),
        replay_percent: choose(generator, &[0, 30, 100]),
        has_clusters: generator.random_bool(0.5),
        has_escalation: generator.random_bool(0.5),
        pool_split_count: choose(generator, &[None, None, None, Some(0), Some(3), Some(16)]),
    }
}

/// Returns a constant `feerate` with accurate estimates, and no attack.
fn build_quiet_scenario(htlcs: Vec<Htlc>, feerate: f64) -> Scenario {
    Scenario {
        commitment_htlc_count: htlcs.len() as u64,
        htlcs,
        close_height: NEVER,
        pin_height: NEVER,
        bypass_height: NEVER,
        balance_sat: 0,
        feerates: vec![feerate; END_HEIGHT as usize],
        estimate_factors: [1.0; 2],
        outages: [0..0, 0..0],
        reorganization: (0, 0),
        has_hostile_wallet: false,
        pool_split_count: None,
        replay_percent: 0,
        has_clusters: true,
        has_escalation: false,
    }
}

fn build_htlc(amount_sat: u64) -> Htlc {
    Htlc {
        amount_sat,
        deadline: 20,
        output_count: 1,
        value_percent: 100,
        is_hidden: false,
    }
}

fn are_all_claimed(scenario: &Scenario) -> bool {
    let simulation = Simulation::new(scenario).run_blocks(&mut StdRng::seed_from_u64(0));
    (0..scenario.htlcs.len()).all(|index| simulation.is_claimed_in_time(index))
}

#[test]
fn each_htlc_is_claimed_in_time_up_to_its_guaranteed_feerate() {
    let scenario_count =
        std::env::var("LNQUORUM_SCENARIO_COUNT").map_or(3_000, |count| count.parse().unwrap());
    let mut covered_count = 0;
    for seed in 0..scenario_count {
        let generator = &mut StdRng::seed_from_u64(seed);
        let scenario = generate_scenario(generator);
        let simulation = Simulation::new(&scenario).run_blocks(generator);
        for (index, htlc) in scenario.htlcs.iter().enumerate() {
            let window = htlc.deadline - WINDOW_BLOCKS + 1..=htlc.deadline;
            let limit = htlc.compute_guaranteed_feerate();
            if !htlc.is_hidden
                && window
                    .into_iter()
                    .all(|height| scenario.feerates[height as usize] <= limit)
            {
                covered_count += 1;
                assert!(
                    simulation.is_claimed_in_time(index),
                    "seed {seed} loses HTLC {index} of {scenario:?}"
                );
            }
        }
    }
    assert!(
        covered_count > scenario_count,
        "covered_count {covered_count}"
    );
}

/// These are the feerates in the table of docs/security.md.
#[test]
fn least_budget_pays_the_documented_feerates() {
    for (amount_sat, pinned_feerate, unpinned_feerate) in [
        (30_000, 2.6, 20.0),
        (100_000, 11.0, 69.0),
        (300_000, 35.0, 200.0),
        (1_000_000, 120.0, 500.0),
        (5_000_000, 434.0, 500.0),
    ] {
        let htlcs = vec![build_htlc(amount_sat)];
        assert!(htlcs[0].compute_guaranteed_feerate() >= pinned_feerate);
        for has_clusters in [false, true] {
            let pinned = Scenario {
                commitment_htlc_count: MAX_HTLC_COUNT,
                pin_height: 1,
                has_clusters,
                ..build_quiet_scenario(htlcs.clone(), pinned_feerate)
            };
            assert!(are_all_claimed(&pinned), "{pinned:?}");
        }
        for (factor, is_claimed) in [(1.0, true), (1.1, false)] {
            let scenario = build_quiet_scenario(htlcs.clone(), factor * unpinned_feerate);
            assert_eq!(are_all_claimed(&scenario), is_claimed, "{scenario:?}");
        }
    }
}

#[test]
fn nine_budgets_share_a_pinned_close() {
    for (feerate, is_claimed) in [(20.0, true), (22.0, false)] {
        let scenario = Scenario {
            commitment_htlc_count: MAX_HTLC_COUNT,
            pin_height: 1,
            ..build_quiet_scenario(vec![build_htlc(30_000); 30], feerate)
        };
        assert_eq!(are_all_claimed(&scenario), is_claimed, "feerate {feerate}");
    }
}

#[test]
fn watchtower_that_returns_two_blocks_before_the_deadline_is_in_time() {
    let scenario = Scenario {
        outages: [0..18, 0..18],
        estimate_factors: [0.01; 2],
        ..build_quiet_scenario(vec![build_htlc(1_000_000)], 400.0)
    };
    assert!(are_all_claimed(&scenario));
}

/// The anchor spend's fee exceeds what `max_bump_feerate_per_kw` allows an HTLC transaction.
#[test]
fn htlc_transaction_replaces_the_anchor_spend_of_a_commitment_that_confirmed_without_it() {
    let first = Htlc {
        deadline: 30,
        ..build_htlc(3_000_000)
    };
    let second = Htlc {
        deadline: 50,
        output_count: 4,
        ..first
    };
    for percent in 8..20 {
        let mut scenario = Scenario {
            commitment_htlc_count: MAX_HTLC_COUNT,
            bypass_height: 18,
            estimate_factors: [f64::from(percent) / 100.0; 2],
            ..build_quiet_scenario(vec![first, second], first.compute_guaranteed_feerate())
        };
        scenario.feerates[..17].fill(700.0);
        assert!(are_all_claimed(&scenario), "percent {percent}");
    }
}
