//! The voters' rules for budgets, against a hostile node with two lying devices.

mod admission;
mod ending;
mod mutations;
mod retirement;
mod unbudgeted;

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    AdminOperation, Backing, BudgetId, BudgetRequest, BudgetTarget, BudgetVotes, FeeOutput,
    IncomingHtlcId, Limits, LocalUpdate, Missing, Operation, PaymentCircuit, Refusal, Request,
    Rule, Settings, Slot, VoterIndex,
};
use lnquorum_testkit::build_test_limits;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{
    Ballot, BudgetBallot, ClusterKeys, Coordinator, InProcessCluster, ScriptError, ScriptedChannel,
    build_add,
};

use crate::lagging_ledger::HONEST_VOTERS;
use crate::life_cycle::open_channel;

const INCOMING_SLOT: Slot = 1;
const OUTGOING_SLOT: Slot = 2;
const OTHER_SLOT: Slot = 3;
const AMOUNT_MSAT: u64 = 30_000_000;
/// The least value that covers the share of [`AMOUNT_MSAT`].
const OUTPUT_SAT: u64 = 15_330;
const INCOMING_EXPIRY: u32 = 400;
const INCOMING_TARGET: BudgetTarget = BudgetTarget::Incoming { htlc_id: 0 };
const OUTGOING_TARGET: BudgetTarget = BudgetTarget::Outgoing { htlc_id: 0 };

/// A 3-of-5 cluster with three channels. The script makes every request itself.
struct Fixture {
    cluster: InProcessCluster,
    node: Coordinator,
    channels: [ScriptedChannel; 3],
}

impl Fixture {
    fn start() -> Self {
        Self::start_with_limits(build_test_limits())
    }

    fn start_with_limits(limits: Limits) -> Self {
        let cluster = InProcessCluster::start(ClusterKeys::generate((3, 5, 2), limits, 1).unwrap());
        let mut node = cluster.connect_node();
        node.reserve_slot(0).unwrap();
        let channels = [INCOMING_SLOT, OUTGOING_SLOT, OTHER_SLOT]
            .map(|slot| open_channel(&cluster, &mut node, slot));
        node.maintains_allowances = false;
        let mut fixture = Self {
            cluster,
            node,
            channels,
        };
        fixture.compromise_devices();
        fixture
    }

    fn compromise_devices(&mut self) {
        let create_colluder = |voter| Arc::new(self.cluster.keys.create_colluder(voter).unwrap());
        self.node.colluders = Vec::from([3, 4].map(create_colluder));
    }

    /// Pays `account` one output without mining it.
    fn fund_output(&self, account: Account, value_sat: u64) -> FeeOutput {
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: self.node.cluster.get_script(account).clone(),
        };
        FeeOutput {
            outpoint: self.cluster.ledger.fund(&[output]).unwrap()[0],
            value_sat,
        }
    }

    /// Returns a new fee output at depth.
    fn create_output(&self, value_sat: u64) -> FeeOutput {
        let output = self.fund_output(Account::FeeOutput, value_sat);
        self.cluster.ledger.mine(3);
        output
    }

    /// Commits the next HTLC of the peer of `slot`, whose payment id is its HTLC id.
    fn receive_htlc(&mut self, slot: Slot, amount_msat: u64, cltv_expiry: u32) -> IncomingHtlcId {
        let state = self.node.get_state(slot).unwrap();
        let htlc_id = state.get_channel().unwrap().next_remote_htlc_id;
        let add = build_add(htlc_id, amount_msat, cltv_expiry, ());
        (self.channels[slot as usize - 1].receive_updates(&mut self.node, vec![add])).unwrap();
        IncomingHtlcId { slot, htlc_id }
    }

    /// Commits HTLC 0 of `slot`, and requests `output` for it.
    fn request_output(&mut self, slot: Slot, output: FeeOutput) -> BudgetId {
        self.receive_htlc(slot, AMOUNT_MSAT, INCOMING_EXPIRY);
        (self
            .node
            .request_budget(slot, INCOMING_TARGET, vec![output]))
        .unwrap()
    }

    /// Routes HTLC 0 of [`INCOMING_SLOT`] on offer id 0, and admits its incoming and its outgoing budget.
    fn back_forward(&mut self) -> [(BudgetId, FeeOutput); 2] {
        self.route_htlc();
        [INCOMING_TARGET, OUTGOING_TARGET].map(|target| self.admit_output(target, OUTPUT_SAT))
    }

    fn route_htlc(&mut self) {
        self.receive_htlc(INCOMING_SLOT, AMOUNT_MSAT, INCOMING_EXPIRY);
        self.node
            .submit(INCOMING_SLOT, vec![build_circuit(0)])
            .unwrap();
    }

    fn admit_output(&mut self, target: BudgetTarget, value_sat: u64) -> (BudgetId, FeeOutput) {
        let output = self.create_output(value_sat);
        let id = (self
            .node
            .request_budget(INCOMING_SLOT, target, vec![output]))
        .unwrap();
        self.node.admit_budget(INCOMING_SLOT, id).unwrap();
        (id, output)
    }

    fn offer_forward(&mut self, offer_id: u64) -> Result<(), ScriptError> {
        self.channels[1].send_updates(&mut self.node, vec![build_forward(offer_id)])
    }

    /// Runs `action` with `voters` as the only targets.
    fn run_with_targets<T>(
        &mut self,
        voters: &[VoterIndex],
        action: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let targets = std::mem::replace(&mut self.node.targets, voters.to_vec());
        let result = action(self);
        self.node.targets = targets;
        result
    }

    /// Proposes a step to `voters`, and certifies nothing.
    fn propose_step(
        &mut self,
        voters: &[VoterIndex],
        slot: Slot,
        operations: Vec<Operation>,
    ) -> Ballot {
        let step = self.node.prepare_step(slot, operations);
        self.run_with_targets(voters, |fixture| fixture.node.collect_votes(&step))
    }

    fn reboot_voters(&mut self) {
        (self.cluster.hosts.iter()).for_each(|host| host.lock().reboot());
        self.node.relay_reports();
    }

    fn amend_settings(&mut self, modify: impl FnOnce(&mut Settings)) {
        self.node.settings.version += 1;
        modify(&mut self.node.settings);
        let admin_operation = AdminOperation::Amend(self.node.settings.clone());
        let approval = Arc::new(
            self.cluster
                .keys
                .approve_admin_operation(admin_operation, ClusterKeys::NOW_S + 60),
        );
        for voter in HONEST_VOTERS {
            self.node
                .call(voter, Request::SubmitApproval(approval.clone()));
        }
    }

    /// Makes every voter see `outpoint` as spent in the tip.
    fn spend_output(&self, outpoint: OutPoint) {
        self.replace_views(outpoint, false);
    }

    /// With `is_rebuilt`, each voter's view starts at the tip, which has spent `outpoint`.
    fn replace_views(&self, outpoint: OutPoint, is_rebuilt: bool) {
        self.replace_views_from_height(outpoint, is_rebuilt, self.cluster.ledger.get_height());
    }

    fn replace_views_from_height(&self, outpoint: OutPoint, is_rebuilt: bool, height: u32) {
        for host in self.cluster.hosts.iter() {
            host.lock().ledger = Arc::new(LedgerWithSpend {
                ledger: self.cluster.ledger.clone(),
                outpoint,
                height,
                is_rebuilt,
            });
        }
    }

    fn mine_to_height(&self, height: u32) {
        let ledger = &self.cluster.ledger;
        ledger.mine(height - ledger.get_height());
    }
}

/// A ledger on which `outpoint` is also spent at `height`.
struct LedgerWithSpend {
    ledger: Ledger,
    outpoint: OutPoint,
    height: u32,
    /// Whether the view has no spend of an account's output up to `height`.
    is_rebuilt: bool,
}

impl LedgerView for LedgerWithSpend {
    fn get_height(&self) -> Option<u32> {
        LedgerView::get_height(&self.ledger)
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        self.ledger.get_tip_time_s()
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        match *outpoint == self.outpoint {
            true => Lookup::Absent,
            false => self.ledger.get_unspent_output(outpoint),
        }
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        LedgerView::get_spend(&self.ledger, outpoint)
    }

    fn get_account_scan_depth(&self) -> Option<u32> {
        (self.is_rebuilt).then(|| self.ledger.get_height() + 1 - self.height)
    }

    fn get_account_spend_depth(&self, outpoint: &OutPoint) -> Lookup<u32> {
        if self.is_rebuilt && !self.get_unspent_output(outpoint).is_found() {
            return Lookup::Unknown;
        }
        Lookup::from_complete(
            (*outpoint == self.outpoint).then(|| self.ledger.get_height() + 1 - self.height),
        )
    }
}

fn build_circuit(offer_id: u64) -> Operation {
    let circuit = PaymentCircuit {
        slot: OUTGOING_SLOT,
        offer_id,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: 300,
    };
    Operation::RouteHtlc {
        htlc_id: 0,
        circuit,
    }
}

fn build_forward(offer_id: u64) -> LocalUpdate {
    let incoming_htlc_id = IncomingHtlcId {
        slot: INCOMING_SLOT,
        htlc_id: 0,
    };
    build_add(
        0,
        AMOUNT_MSAT,
        300,
        (offer_id, Backing::Forward(incoming_htlc_id)),
    )
}

fn build_request(target: BudgetTarget, output: FeeOutput) -> Operation {
    let outputs = vec![output];
    Operation::RequestBudget(BudgetRequest { target, outputs })
}

fn build_conflict(slot: Slot) -> Refusal {
    Missing::Evidence(Rule::FeeReserve, slot).into()
}

/// Counts the honest voters whose votes in `ballot` carry a statement on the step's first request.
fn count_statements(ballot: &Ballot) -> usize {
    let verdicts = (ballot.votes.values()).filter_map(|vote| vote.budget_statements.first());
    verdicts.filter(|verdict| verdict.is_ok()).count()
}

/// Asserts that no honest voter signs, each for a reason that contains `expected`.
#[track_caller]
fn assert_withheld(ballot: BudgetBallot, expected: impl ToString) {
    let BudgetVotes { votes, .. } = &ballot.statements;
    assert_eq!(
        votes.len(),
        2,
        "an honest voter signed a forbidden statement"
    );
    assert_eq!(ballot.refusals.len(), HONEST_VOTERS.len());
    for (_, refusal) in &ballot.refusals {
        assert!(
            refusal.to_string().contains(&expected.to_string()),
            "{refusal}"
        );
    }
}

#[track_caller]
fn assert_refused<T>(result: Result<T, ScriptError>, expected: impl ToString) {
    let error = result.err().expect("the voters served a forbidden request");
    assert!(error.to_string().contains(&expected.to_string()), "{error}");
}
