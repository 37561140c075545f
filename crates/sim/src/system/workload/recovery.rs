//! The operator of a recovery, who may be late, repeat commands, lose a device, and change the destination.

use bitcoin::ScriptBuf;
use lnquorum_admin::recovery::Progress;
use lnquorum_protocol::spend::Account;
use lnquorum_testkit::script::Counterparty;
use tokio::time::sleep;

use super::Workload;
use super::blocks::BLOCK_INTERVAL;
use crate::checker::Funds;
use crate::rpc::LedgerHost;
use crate::system::recovery::RecoveryRun;
use crate::{Property, Violation};

/// What is not worth its fee at the highest feerate of a run: small HTLCs, and a small balance.
const MAX_ABANDONED_SAT: u64 = 300_000;
/// At 1 sat/vB, the payout of a smaller output can be below the dust limit.
const MIN_SWEPT_SAT: u64 = 600;
/// The operator plans at the latest this many blocks before an incoming HTLC expires.
const PLAN_MARGIN_BLOCKS: u32 = 14;

pub(super) struct RecoveryOperator {
    run: RecoveryRun,
    /// Until this height `recover wait` runs, unless an HTLC is due.
    plan_height: u32,
    /// The probability that the sweep is interrupted before a block.
    interruption_probability: f64,
    /// What the destination had received when the running sweep started.
    earlier_payout_sat: u64,
    is_result_checked: bool,
}

impl Workload {
    /// Stops the watchtowers, freezes K devices, and runs `recover wait`.
    pub async fn start_recovery(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        self.system.nodes.stop_watchtower();
        let mut run = self.system.freeze_devices().await?;
        run.drains_early = simulation.draw_bool(0.3);
        if simulation.draw_bool(0.4) {
            run.destination = build_wrong_destination();
        } else if simulation.draw_bool(0.4) {
            // The replacement of a payout needs these methods.
            self.disable_methods(LedgerHost::Recovery);
        }
        self.system.restart_sweep(&mut run).await?;
        *self.recovery.lock().await = Some(RecoveryOperator {
            run,
            plan_height: simulation.ledger.get_height() + simulation.choose(&[0, 0, 4, 30]),
            interruption_probability: simulation.choose(&[0.0, 0.02, 0.15]),
            earlier_payout_sat: 0,
            is_result_checked: false,
        });
        Ok(())
    }

    /// Has the operator plan before the next block, if there is no plan yet.
    pub async fn plan_recovery(&self) -> Result<(), Violation> {
        (self.recovery.lock().await.iter_mut()).for_each(|operator| operator.plan_height = 0);
        self.operate_recovery().await.map(drop)
    }

    /// Does what the operator does before a block. Returns whether a sweep with a plan runs.
    pub async fn operate_recovery(&self) -> Result<bool, Violation> {
        let (simulation, mut guard) = (&self.simulation, self.recovery.lock().await);
        let Some(operator) = guard.as_mut() else {
            return Ok(false);
        };
        let height = simulation.ledger.get_height();
        if !operator.run.has_plan() {
            let is_due =
                (self.get_model()).has_due_htlc(&self.read_chain(), height, PLAN_MARGIN_BLOCKS);
            if height < operator.plan_height && !is_due {
                return Ok(false);
            }
            self.replace_plan(operator).await?;
        } else if let Some(result) = operator.take_unchecked_result() {
            self.check_sweep_result(&result, operator)?;
        } else if operator.run.is_finished() && self.has_sweepable_output() {
            simulation.count_event("workload/sweeps that are repeated for what was left");
            self.restart_sweep(operator).await?;
        } else if simulation.draw_bool(operator.interruption_probability) {
            self.interrupt_recovery(operator).await?;
        }
        if self.has_wrong_payout() && operator.run.destination == build_wrong_destination() {
            simulation.count_event("workload/changes of a payout's destination");
            operator.run.destination = Funds::build_recovery_destination();
            self.replace_plan(operator).await?;
        }
        Ok(true)
    }

    /// Returns what a recovery has still to do.
    pub async fn find_unfinished_recovery(&self) -> Option<String> {
        let guard = self.recovery.lock().await;
        let (operator, balance_sat) = (guard.as_ref()?, self.sum_account_balances_sat());
        (!operator.is_result_checked || self.has_sweepable_output())
            .then(|| format!("the recovery has not ended, and our accounts hold {balance_sat} sat"))
    }

    /// Crashes the sweep and repeats it, or begins again with any K honest devices.
    async fn interrupt_recovery(&self, operator: &mut RecoveryOperator) -> Result<(), Violation> {
        if self.simulation.draw_bool(0.7) {
            self.simulation
                .count_event("faults/crashes of the recovery's sweep");
            return self.restart_sweep(operator).await;
        }
        self.simulation
            .count_event("faults/recoveries that begin again");
        let (drains_early, destination) =
            (operator.run.drains_early, operator.run.destination.clone());
        operator.run.stop_sweep();
        operator.run = self.system.freeze_devices().await?;
        (operator.run.drains_early, operator.run.destination) = (drains_early, destination);
        self.replace_plan(operator).await
    }

    async fn replace_plan(&self, operator: &mut RecoveryOperator) -> Result<(), Violation> {
        operator.run.stop_sweep();
        // A replacement must expire later than every earlier plan.
        sleep(BLOCK_INTERVAL).await;
        self.system.plan_recovery(&mut operator.run).await?;
        self.restart_sweep(operator).await
    }

    async fn restart_sweep(&self, operator: &mut RecoveryOperator) -> Result<(), Violation> {
        operator.earlier_payout_sat = self
            .read_chain()
            .sum_received_sat(&Funds::build_recovery_destination());
        operator.is_result_checked = false;
        self.system.restart_sweep(&mut operator.run).await?;
        sleep(BLOCK_INTERVAL).await;
        Ok(())
    }

    /// A sweep may return only once its payouts are at depth, and must report all that it leaves.
    fn check_sweep_result(
        &self,
        result: &Progress,
        operator: &RecoveryOperator,
    ) -> Result<(), Violation> {
        let (chain, destination) = (self.read_chain(), Funds::build_recovery_destination());
        let final_height = self.simulation.ledger.get_height() - 2;
        let paid_sat = chain.compute_balance_sat(std::slice::from_ref(&destination), final_height);
        let reported_sat = result.payouts_sat.get(&destination).copied().unwrap_or(0);
        let error = if paid_sat != chain.sum_received_sat(&destination) {
            Some("a payout is not at depth".into())
        } else if !(paid_sat.saturating_sub(operator.earlier_payout_sat)..=paid_sat)
            .contains(&reported_sat)
        {
            Some(format!("the destination has {paid_sat} sat"))
        } else if result.wallet_sat != self.sum_account_balances_sat() {
            Some(format!(
                "our accounts hold {} sat",
                self.sum_account_balances_sat()
            ))
        } else if result.abandoned_sat > MAX_ABANDONED_SAT {
            Some("it abandons funds that are worth their fee".into())
        } else {
            let has_unresolved_channel = result.unconfirmed_count + result.count_uncertified() > 0;
            (self.find_shortfall(result.abandoned_sat)).filter(|_| !has_unresolved_channel)
        };
        error.map_or(Ok(()), |error| {
            Err(Property::Answer
                .build_violation(format_args!("a sweep returned {result:?}, but {error}")))
        })
    }

    pub fn has_wrong_payout(&self) -> bool {
        let ledger = &self.simulation.ledger;
        (ledger.list_mempool_txids().into_iter())
            .filter_map(|txid| ledger.get_transaction(txid))
            .any(|report| report.transaction.output[0].script_pubkey == build_wrong_destination())
    }

    fn has_sweepable_output(&self) -> bool {
        let (chain, cluster) = (self.read_chain(), &self.simulation.keys.cluster);
        let scripts = Account::ALL.map(|account| cluster.get_script(account));
        chain.list_outputs().any(|(outpoint, output, _)| {
            output.value.to_sat() >= MIN_SWEPT_SAT
                && scripts.contains(&&output.script_pubkey)
                && chain.find_spend(outpoint).is_none()
        })
    }

    fn sum_account_balances_sat(&self) -> u64 {
        let (ledger, cluster) = (&self.simulation.ledger, &self.simulation.keys.cluster);
        (Account::ALL.into_iter())
            .map(|account| ledger.get_balance(cluster.get_script(account)).to_sat())
            .sum()
    }
}

impl RecoveryOperator {
    fn take_unchecked_result(&mut self) -> Option<Progress> {
        let result = (self.run.result.borrow().clone()).filter(|_| !self.is_result_checked)?;
        self.is_result_checked = true;
        Some(result)
    }
}

/// Returns the destination of a first plan. The operator corrects it once the mempool has a payout.
fn build_wrong_destination() -> ScriptBuf {
    Counterparty::new(3).build_payout_script()
}
