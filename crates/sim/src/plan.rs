//! The choices of a run that are made before it starts.

use lnquorum_protocol::{Limits, VoterIndex};
use lnquorum_testkit::ledger::MempoolPolicy;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::DirectedRun;
use crate::scenario::{Scenario, draw_scenarios};

/// The daily spending limit of an honest node.
pub(super) const DAILY_LIMIT_SAT: u64 = 700_000;
const FEE_MARKET_PROBABILITY: f64 = 0.2;
const GATEWAY_PROBABILITY: f64 = 0.35;

/// K, N and the witness count. The default deployment is drawn most often.
const SHAPES: [(u8, u8, u8); 10] = [
    (2, 3, 1),
    (2, 3, 1),
    (2, 3, 0),
    (2, 4, 0),
    (3, 5, 2),
    (3, 5, 2),
    (3, 5, 2),
    (3, 5, 0),
    (3, 5, 0),
    (3, 7, 0),
];

/// Who misbehaves in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The node is the real one. K-1 voters are slow, crashed or lying, and are never healed.
    Minority,
    /// The node is the real one. Every process crashes and every link fails, until the healing.
    Chaos,
    /// The node, the peers and up to K-1 voters collude, and control the network.
    Hostile,
}

#[derive(Debug)]
pub(super) struct Plan {
    pub seed: u64,
    pub mode: Mode,
    pub shape: (u8, u8, u8),
    /// Voters that lie or, with a hostile node, hand over their keys.
    pub byzantine_voters: Vec<VoterIndex>,
    /// Voters whose disks may be rolled back or wiped. With the byzantine voters they are at most K-1.
    pub unreliable_voters: Vec<VoterIndex>,
    pub mempool_policy: MempoolPolicy,
    /// Whether the operator of a real node attempts rotations.
    pub has_rotations: bool,
    pub scenarios: Vec<Scenario>,
    /// Replaces the random traffic, faults and closes.
    pub directed_run: Option<DirectedRun>,
    /// Replaces them with a generated workload, and adds a second watchtower.
    pub is_workload: bool,
    /// Whether a workload's node is a user of the gateway.
    pub has_gateway: bool,
    /// Whether a workload ends with a hostile node, K-1 lying voters and a fee market.
    pub has_fee_market: bool,
    pub sources: crate::LedgerSources,
    /// Replaces a hostile node's actions with an attack on the budgets, and adds a second watchtower.
    pub is_fee_attack: bool,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        use Scenario::*;
        let (mut plan, mut rng) = Self::draw_without_scenarios(seed);
        plan.scenarios = draw_scenarios(plan.mode, &mut rng);
        if plan.has_any_scenario(&[WrongTemplate, WrongTermSums, ForwardOnOldTip]) {
            plan.byzantine_voters = (0..plan.shape.0 - 1).collect();
            plan.unreliable_voters.clear();
        }
        if plan.has_scenario(ContestedMergedSteps) && !plan.has_spare_voters() {
            // Merged steps need 3K-2 voters.
            let (k, n, _) = plan.shape;
            plan.shape = (k, n, 3 * k - 2 - n);
        }
        plan
    }

    /// Returns the plan of a generated workload, which has no scenario and no hostile node.
    pub fn draw_workload(seed: u64) -> Self {
        let (mut plan, mut rng) = Self::draw_without_scenarios(seed);
        if plan.mode == Mode::Hostile {
            plan.mode = Mode::Chaos;
        }
        plan.is_workload = true;
        plan.has_gateway = rng.random_bool(GATEWAY_PROBABILITY);
        plan.has_fee_market = rng.random_bool(FEE_MARKET_PROBABILITY);
        if plan.has_fee_market && plan.has_spare_voters() {
            (plan.byzantine_voters).extend(std::mem::take(&mut plan.unreliable_voters));
        }
        plan
    }

    /// Returns a plan for the default deployment with a hostile node and two byzantine voters.
    pub fn draw_fee_attack(seed: u64) -> Self {
        let (plan, mut rng) = Self::draw_without_scenarios(seed);
        Self {
            mode: Mode::Hostile,
            shape: (3, 5, 2),
            byzantine_voters: Vec::from([0..3, 3..7].map(|voters| rng.random_range(voters))),
            unreliable_voters: Vec::new(),
            is_fee_attack: true,
            ..plan
        }
    }

    /// Returns a plan for the default deployment without a faulty voter, unless `run` replaces one.
    pub fn from_directed_run(run: DirectedRun, seed: u64) -> Self {
        let (shape, unreliable_voters) = match run {
            DirectedRun::RotationAfterHiddenTableStep
            | DirectedRun::RotationAfterHiddenPaymentFailure
            | DirectedRun::RotationAfterHiddenPaymentRecord => ((3, 5, 0), vec![4]),
            _ => ((3, 5, 2), Vec::new()),
        };
        Self {
            mode: Mode::Minority,
            shape,
            byzantine_voters: Vec::new(),
            unreliable_voters,
            directed_run: Some(run),
            sources: crate::LedgerSources {
                has_dormant_voter: matches!(run, DirectedRun::DormantVoter(_)),
                has_light_voters: matches!(
                    run,
                    DirectedRun::DormantVoter(crate::DormancyEvent::LostProposals)
                ),
                ..Default::default()
            },
            ..Self::draw_without_scenarios(seed).0
        }
    }

    /// Also returns the generator, for further draws.
    pub fn draw_without_scenarios(seed: u64) -> (Self, StdRng) {
        let mut rng = StdRng::seed_from_u64(seed);
        let shape = *SHAPES.choose(&mut rng).expect("SHAPES is not empty");
        let (k, n, witness_count) = shape;
        let mut voters: Vec<_> = (0..n + witness_count).collect();
        voters.shuffle(&mut rng);
        let (byzantine_voters, unreliable_voters) =
            (voters.iter().take(usize::from(k - 1))).partition(|_| rng.random_bool(0.65));
        let mode = match rng.random_range(0..10) {
            0 | 1 if has_spare_voters(shape) => Mode::Minority,
            0..5 => Mode::Chaos,
            _ => Mode::Hostile,
        };
        let plan = Self {
            seed,
            mode,
            shape,
            byzantine_voters,
            unreliable_voters,
            mempool_policy: match rng.random_bool(0.5) {
                true => MempoolPolicy::Core31,
                false => MempoolPolicy::Core29,
            },
            has_rotations: rng.random_bool(0.25),
            scenarios: Vec::new(),
            directed_run: None,
            is_workload: false,
            has_gateway: false,
            has_fee_market: false,
            sources: Default::default(),
            is_fee_attack: false,
        };
        (plan, rng)
    }

    /// Returns this plan with other `sources`. A dormant voter is one of the K-1 failures under which an
    /// honest node loses no channel. Beside a hostile node, K-1 other voters still lie.
    pub fn with_sources(mut self, sources: crate::LedgerSources) -> Self {
        self.sources = sources;
        let faulty_count = self.byzantine_voters.len() + self.unreliable_voters.len();
        if sources.has_dormant_voter
            && self.mode != Mode::Hostile
            && faulty_count + 1 == usize::from(self.shape.0)
            && self.unreliable_voters.pop().is_none()
        {
            self.byzantine_voters.pop();
        }
        self
    }

    pub fn get_dormant_voter(&self) -> Option<VoterIndex> {
        (self.list_voters().find(|&voter| !self.is_faulty(voter)))
            .filter(|_| self.sources.has_dormant_voter)
    }

    pub fn has_scenario(&self, scenario: Scenario) -> bool {
        self.scenarios.contains(&scenario)
    }

    pub fn has_any_scenario(&self, scenarios: &[Scenario]) -> bool {
        scenarios
            .iter()
            .any(|&scenario| self.has_scenario(scenario))
    }

    /// Returns a device that is honest if a scenario has selected the byzantine voters.
    pub fn get_last_device(&self) -> VoterIndex {
        self.shape.1 - 1
    }

    pub fn build_limits(&self) -> Limits {
        match self.mode {
            Mode::Hostile if self.is_fee_attack => Limits {
                allow_anchor_channels: true,
                // One forward without a budget.
                max_unbudgeted_sat: 6_000,
                // The change that reaches the pool pays for no claim.
                daily_fee_limit_sat: 3_000,
                ..Limits::default()
            },
            // The hostile node stalls the payment slot in many runs, which would end its forwards.
            Mode::Hostile => Limits {
                allowance_slot: 3,
                allow_anchor_channels: true,
                ..Limits::default()
            },
            Mode::Minority | Mode::Chaos => Limits {
                allowance_slot: match self.directed_run {
                    Some(
                        DirectedRun::RotationAfterHiddenPaymentRecord
                        | DirectedRun::RotationAfterHiddenPaymentFailure,
                    ) => 1,
                    _ => Limits::default().allowance_slot,
                },
                daily_spending_limit_sat: DAILY_LIMIT_SAT,
                allow_anchor_channels: true,
                ..Limits::default()
            },
        }
    }

    /// Tells whether each voter follows the ledger over RPC. The hostile node's actions take no
    /// time, so its voters read the ledger directly, up to a height that may lag.
    pub fn has_followers(&self) -> bool {
        self.mode != Mode::Hostile
    }

    pub fn list_voters(&self) -> std::ops::Range<VoterIndex> {
        0..self.shape.1 + self.shape.2
    }

    pub fn is_faulty(&self, voter: VoterIndex) -> bool {
        self.byzantine_voters.contains(&voter) || self.unreliable_voters.contains(&voter)
    }

    /// Tells whether updates survive K-1 faulty voters.
    pub fn has_spare_voters(&self) -> bool {
        has_spare_voters(self.shape)
    }
}

fn has_spare_voters((k, n, witness_count): (u8, u8, u8)) -> bool {
    n + witness_count >= 3 * k - 2
}
