//! Our funds on the ledger, and a bound on each fee that we pay. It uses no product code.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use super::UrgentHeights;
use crate::simulation::Simulation;
use crate::{Property, Violation};
use lnquorum_testkit::cluster::build_fee_outputs;
use lnquorum_testkit::ledger::{Behavior, Ledger, TransactionReport};
use lnquorum_testkit::script::Counterparty;
use lnquorum_testkit::shared_anchor::find_shared_anchor;

const ANCHOR_SAT: u64 = 330;
const WALLET_OUTPUT_SAT: u64 = 10_000_000;
/// What the reserve has beside its fee outputs. It pays for claims without a budget.
const POOL_SAT: u64 = 2_000_000;
const OUTPUT_COUNT: usize = 8;
/// Has every HTLC that a run forwards or pays, and no balance that a channel starts with.
const HTLC_VALUES_SAT: RangeInclusive<u64> = 100_000..=2_000_000;
/// The most that a device signs for the node, relative to the estimate.
const FEERATE_FACTOR: u64 = 2;
/// Each replacement adds at least 1 sat/vB, and two resolvers can replace each other's claims.
const REPLACEMENT_MARGIN_SAT_PER_VB: u64 = 5;
/// The largest child of a zero-fee commitment, whose fee our anchor spend must exceed.
const MAX_CHILD_VSIZE: usize = 1_000;

pub(crate) struct Funds {
    ledger: Ledger,
    /// The wallet, the fee reserve and the destination of a recovery.
    scripts: Vec<ScriptBuf>,
    first_height: u32,
    deposit_sat: Cell<u64>,
    /// Transactions that pay us, and whose fee another party pays.
    deposit_txids: RefCell<BTreeSet<Txid>>,
    /// The highest feerate that the ledger has required or estimated.
    peak_sat_per_vb: Cell<u64>,
    has_contest: Cell<bool>,
    has_ledger_fault: Cell<bool>,
    /// By confirmed commitment, the amounts of the circuits into its channel that have no output on it.
    uncommitted_circuits_sat: RefCell<BTreeMap<Txid, Vec<u64>>>,
    /// By revoked balance output, the height from which the fee of its penalty may rise.
    escalation_heights: RefCell<BTreeMap<OutPoint, u32>>,
}

impl Simulation {
    /// Funds the fee reserve, and with `has_wallet_funds` the wallet. Returns the first deposit.
    pub fn deposit_funds(&self, has_wallet_funds: bool) -> OutPoint {
        self.add_to_count("seeds/with an empty wallet", (!has_wallet_funds).into());
        self.funds
            .deposit_all(&build_fee_outputs(&self.keys.cluster));
        let value_sat = POOL_SAT.div_ceil(OUTPUT_COUNT as u64);
        let outpoint = (self.funds).deposit_outputs(Account::FeeReserve, value_sat, OUTPUT_COUNT);
        if has_wallet_funds {
            (self.funds).deposit_outputs(Account::Wallet, WALLET_OUTPUT_SAT, OUTPUT_COUNT);
        }
        self.ledger.mine(6);
        outpoint
    }

    /// Sets the feerate that miners require and the ledger estimates.
    pub fn set_feerate(&self, mining_sat_per_vb: u64) {
        self.funds.record_feerate(mining_sat_per_vb);
        self.ledger.set_behavior(Behavior {
            mining_sat_per_vb,
            ..Behavior::clone(&self.ledger.get_behavior())
        });
    }
}

impl Funds {
    pub fn new(ledger: &Ledger, cluster: &Cluster) -> Self {
        let accounts = Account::ALL.map(|account| cluster.get_script(account).clone());
        Self {
            ledger: ledger.clone(),
            scripts: [&accounts[..], &[Self::build_recovery_destination()]].concat(),
            first_height: ledger.get_height() + 1,
            deposit_sat: Cell::default(),
            deposit_txids: RefCell::default(),
            peak_sat_per_vb: Cell::new(1),
            has_contest: Cell::default(),
            has_ledger_fault: Cell::default(),
            escalation_heights: RefCell::default(),
            uncommitted_circuits_sat: RefCell::default(),
        }
    }

    /// Returns the script that a recovery pays.
    pub fn build_recovery_destination() -> ScriptBuf {
        Counterparty::new(1).build_payout_script()
    }

    /// Pays `count` outputs of `value_sat` from the faucet to `account`, and returns the first.
    pub fn deposit_outputs(&self, account: Account, value_sat: u64, count: usize) -> OutPoint {
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: self.scripts[account as usize].clone(),
        };
        self.deposit_all(&vec![output; count])[0]
    }

    fn deposit_all(&self, outputs: &[TxOut]) -> Vec<OutPoint> {
        let outpoints = self
            .ledger
            .fund(outputs)
            .expect("the faucet covers the deposits");
        let value_sat: u64 = outputs.iter().map(|output| output.value.to_sat()).sum();
        self.deposit_sat.update(|total_sat| total_sat + value_sat);
        (self.deposit_txids.borrow_mut()).extend(outpoints.iter().map(|outpoint| outpoint.txid));
        outpoints
    }

    /// Records a feerate that an honest process may pay.
    pub fn record_feerate(&self, sat_per_vb: u64) {
        self.peak_sat_per_vb.update(|peak| peak.max(sat_per_vb));
    }

    pub fn get_peak_sat_per_vb(&self) -> u64 {
        self.peak_sat_per_vb.get()
    }

    /// Records a pin, a conflict, a censoring block or a ledger fault. A claim of ours can then miss
    /// blocks although it pays the estimate, so near its deadline its fee may rise to half of the HTLCs at risk.
    pub fn record_contest(&self) {
        self.has_contest.set(true);
    }

    /// Records that a process may lack an estimate. A missed block then raises a fee at any height.
    pub fn record_ledger_fault(&self) {
        self.has_ledger_fault.set(true);
    }

    /// Records the circuits into the channel of `commitment_txid` that have no output on it. The peer
    /// may hold their HTLCs on its own commitment, so an anchor spend has them at risk too.
    pub fn record_uncommitted_circuits(&self, commitment_txid: Txid, amounts_sat: Vec<u64>) {
        (self.uncommitted_circuits_sat.borrow_mut()).insert(commitment_txid, amounts_sat);
    }

    /// Records the peer's balance on a revoked commitment. A penalty that confirms at or after
    /// `escalation_height` has it at risk.
    pub fn record_revoked_balance(&self, outpoint: OutPoint, escalation_height: u32) {
        (self.escalation_heights.borrow_mut()).insert(outpoint, escalation_height);
    }

    pub fn has_contest(&self) -> bool {
        self.has_contest.get()
    }

    pub fn is_paid_by(&self, transaction: &Transaction) -> bool {
        transaction.output.iter().any(|output| self.is_ours(output))
    }

    pub fn list_confirmed_transactions(&self) -> Vec<TransactionReport> {
        self.ledger.list_transactions_from(self.first_height)
    }

    /// Returns why our confirmed funds and the fees that we paid fall short of the deposits plus
    /// `income_sat`. `own_channels` has the funding outpoints of the channels that we funded.
    pub fn find_shortfall(&self, income_sat: i64, own_channels: &[OutPoint]) -> Option<String> {
        let compute_cost_sat = |report: TransactionReport| {
            let has_anchors = spends_any(&report.transaction, own_channels);
            let anchor_sat = find_shared_anchor(&report.transaction)
                .map_or(2 * ANCHOR_SAT, |(_, value_sat)| value_sat);
            report.fee.to_sat() + u64::from(has_anchors) * anchor_sat
        };
        let paid = self.list_paid_transactions(own_channels).into_iter();
        let cost_sat: u64 = paid.map(compute_cost_sat).sum();
        let balance_sat: u64 = (self.scripts.iter())
            .map(|script| self.ledger.get_balance(script).to_sat())
            .sum();
        let expected_sat = self.deposit_sat.get().saturating_add_signed(income_sat);
        (balance_sat + cost_sat < expected_sat).then(|| {
            format!("we hold {balance_sat} sat and paid {cost_sat} sat of fees and anchors, expected a total of {expected_sat}")
        })
    }

    pub fn log_confirmed_transactions(&self) {
        for report in self.list_confirmed_transactions() {
            let Transaction { input, output, .. } = &report.transaction;
            tracing::debug!(
                txid = %report.txid,
                height = report.height,
                fee_sat = report.fee.to_sat(),
                inputs = ?Vec::from_iter(input.iter().take(12).map(|input| input.previous_output.to_string())),
                outputs = ?Vec::from_iter(output.iter().take(12).map(|output| output.value.to_sat())),
                "confirmed"
            );
        }
    }

    /// Requires that there is no [shortfall](Self::find_shortfall), and that each fee is bounded.
    pub fn check_balance(
        &self,
        income_sat: i64,
        own_channels: &[OutPoint],
        urgent_heights: &UrgentHeights,
    ) -> Result<(), Violation> {
        self.log_confirmed_transactions();
        if let Some(shortfall) = self.find_shortfall(income_sat, own_channels) {
            return Err(Property::Balance.build_violation(shortfall));
        }
        for report in self.list_paid_transactions(own_channels) {
            let fee_sat = report.fee.to_sat();
            let max_fee_sat = self.compute_max_fee_sat(&report, urgent_heights);
            Property::Balance.require(
                fee_sat <= max_fee_sat,
                format_args!(
                    "an excessive fee: {fee_sat} sat for transaction {}, expected at most {max_fee_sat}",
                    report.txid
                ),
            )?;
        }
        Ok(())
    }

    /// Lists the confirmed transactions whose fee we paid.
    pub fn list_paid_transactions(&self, own_channels: &[OutPoint]) -> Vec<TransactionReport> {
        let mut reports = self.list_confirmed_transactions();
        reports.retain(|report| {
            let mut inputs = report.transaction.input.iter();
            !self.deposit_txids.borrow().contains(&report.txid)
                && (self.is_paid_by(&report.transaction)
                    || spends_any(&report.transaction, own_channels)
                    || inputs.any(|input| self.is_ours(&self.get_source(input).1)))
        });
        reports
    }

    /// An anchor spend also pays for its commitment, and has that commitment's HTLCs and
    /// [uncommitted circuits](Self::record_uncommitted_circuits) at risk.
    fn compute_max_fee_sat(
        &self,
        report: &TransactionReport,
        urgent_heights: &UrgentHeights,
    ) -> u64 {
        let transaction = &report.transaction;
        let (mut vsize, mut values_at_risk_sat) = (transaction.vsize(), Vec::new());
        for (parent, output) in transaction.input.iter().map(|input| self.get_source(input)) {
            if self.is_ours(&output) {
                // The child of a funding transaction pays for both.
                vsize += usize::from(transaction.input.len() == 1) * parent.vsize();
            } else if output.value.to_sat() <= ANCHOR_SAT {
                let replaces_pin = self.has_contest() && find_shared_anchor(&parent).is_some();
                vsize += parent.vsize() + usize::from(replaces_pin) * MAX_CHILD_VSIZE;
                values_at_risk_sat.extend(parent.output.iter().map(|output| output.value.to_sat()));
                let circuits_sat = self.uncommitted_circuits_sat.borrow();
                values_at_risk_sat.extend(
                    circuits_sat
                        .get(&parent.compute_txid())
                        .into_iter()
                        .flatten(),
                );
            } else {
                values_at_risk_sat.push(output.value.to_sat());
            }
        }
        let is_urgent = |value_sat: &u64| urgent_heights.is_urgent(*value_sat, report.height);
        // A claim from a budget reaches its cap before its deadline, even if it has missed no block.
        let budget_scripts = &self.scripts[Account::FeeOutput as usize..Account::ALL.len()];
        let has_budget = (transaction.input.iter())
            .any(|input| budget_scripts.contains(&self.get_source(input).1.script_pubkey));
        let may_escalate = (self.has_contest() && self.has_ledger_fault.get())
            || ((self.has_contest() || has_budget) && values_at_risk_sat.iter().any(is_urgent));
        let value_at_risk_sat: u64 = (values_at_risk_sat.into_iter())
            .filter(|value_sat| may_escalate && HTLC_VALUES_SAT.contains(value_sat))
            .sum();
        let sat_per_vb =
            FEERATE_FACTOR * self.peak_sat_per_vb.get() + REPLACEMENT_MARGIN_SAT_PER_VB;
        (vsize as u64 * sat_per_vb)
            .max((value_at_risk_sat + self.compute_penalty_value_at_risk_sat(report)) / 2)
    }

    /// Sums the [revoked balances](Self::record_revoked_balance) that `report` has at risk.
    fn compute_penalty_value_at_risk_sat(&self, report: &TransactionReport) -> u64 {
        let heights = self.escalation_heights.borrow();
        let is_at_risk = |input: &&TxIn| {
            let height = heights.get(&input.previous_output);
            self.has_contest() && height.is_some_and(|&height| report.height >= Some(height))
        };
        (report.transaction.input.iter().filter(is_at_risk))
            .map(|input| self.get_source(input).1.value.to_sat())
            .sum()
    }

    /// Returns the transaction and the output that the confirmed `input` spends.
    fn get_source(&self, input: &TxIn) -> (Transaction, TxOut) {
        let OutPoint { txid, vout } = input.previous_output;
        let report = self.ledger.get_transaction(txid);
        let parent = report.expect("a confirmed input has a parent").transaction;
        let output = parent.output[vout as usize].clone();
        (parent, output)
    }

    fn is_ours(&self, output: &TxOut) -> bool {
        self.scripts.contains(&output.script_pubkey)
    }
}

fn spends_any(transaction: &Transaction, outpoints: &[OutPoint]) -> bool {
    (transaction.input.iter()).any(|input| outpoints.contains(&input.previous_output))
}
