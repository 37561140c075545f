//! A watchtower's maintenance of the fee outputs. It creates the missing ones from the pool, and
//! returns retired ones and idle change to it, and splits it, with one unconfirmed transaction at a time.

mod fee_limit;
mod planner;
#[cfg(test)]
mod tests;
mod view;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::absolute::LockTime;
use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use lnquorum_ledger::{LedgerView, MempoolEntry};
use lnquorum_protocol::spend::{Account, Purpose, SpendRequest};

pub(super) use self::fee_limit::MaintenanceFees;
use self::planner::{FeeTerms, plan_maintenance};
pub(super) use self::view::ReserveRecords;
use self::view::ReserveView;
use crate::OnChainError;
use crate::scheduler::Scheduler;
use crate::tracker::{ConflictPolicy, TrackedSpend};

/// The factor by which a missed block raises the feerate, in percent.
const BUMP_PERCENT: u64 = 125;
/// The most that missed blocks raise the feerate, relative to the estimate.
const MAX_ESTIMATE_FACTOR: u64 = 2;

/// Sends and replaces maintenance transactions.
pub(super) struct Maintainer<'a> {
    scheduler: &'a Scheduler,
}

/// The spends of the reserve's outputs in the mempool.
#[derive(Default)]
struct MempoolSpends {
    /// The maintenance transaction of any watchtower, and its inputs.
    maintenance: Option<(Txid, BTreeSet<OutPoint>)>,
    /// The inputs of all other transactions.
    held_outpoints: BTreeSet<OutPoint>,
}

impl<'a> Maintainer<'a> {
    pub fn new(scheduler: &'a Scheduler) -> Self {
        Self { scheduler }
    }

    /// Broadcasts the transaction that `records` require, or replaces one that has missed a block.
    pub async fn maintain_outputs(&self, records: &ReserveRecords) -> Result<(), OnChainError> {
        let (backend, chain_tracker) = (&self.scheduler.backend, &self.scheduler.chain_tracker);
        let (rpc, limits) = (chain_tracker.get_rpc(), backend.get_limits());
        let Some(height) = chain_tracker.get_height() else {
            return Ok(());
        };
        let Some(mut view) =
            ReserveView::read(records, backend.get_cluster(), chain_tracker, &limits)
        else {
            return Ok(());
        };
        let is_unspent =
            |outpoint: &OutPoint| chain_tracker.get_unspent_output(outpoint).is_found();
        let total_sat = limits.fee_reserve_sat.max(view.sum_split_sat());
        let daily_fees = &self.scheduler.wallet.daily_fees;
        let mut terms = FeeTerms {
            feerate: FeeRate::BROADCAST_MIN,
            replaced_fee_sat: None,
            max_fee_sat: (daily_fees.maintenance.lock())
                .compute_available_sat(height, total_sat, is_unspent),
        };
        // Usually there is nothing to do at any feerate, which needs no call.
        if plan_maintenance(&view, &terms, &limits).is_none() {
            return Ok(());
        }
        let estimate = (self.scheduler.fee_estimator).estimate_feerate(height, Some(height + 1));
        terms.feerate = estimate.await.get_feerate();
        let spends = self.read_mempool_spends(&view).await?;
        if let Some((txid, _)) = spends.maintenance {
            let entry = rpc.get_mempool_entry(txid).await?;
            let Some(feerate) = compute_bump_feerate(&entry, terms.feerate, height) else {
                return Ok(());
            };
            (terms.feerate, terms.replaced_fee_sat) = (feerate, Some(entry.fees.base.to_sat()));
        }
        // A block that the view lacks may have taken a maintenance transaction out of the mempool.
        if rpc.get_tip().await?.height != height {
            return Ok(());
        }
        view.held_outpoints = spends.held_outpoints;
        let Some(request) = plan_maintenance(&view, &terms, &limits) else {
            return Ok(());
        };
        let (inputs, fee_sat) = (list_inputs(&request), request.fee_sat);
        if (spends.maintenance.as_ref()).is_some_and(|(_, replaced)| replaced.is_disjoint(&inputs))
        {
            return Ok(());
        }
        let pool_inputs = request.wallet_inputs.clone();
        let transaction = backend.sign_spend(request).await?;
        // The fee counts once the inputs are spent, whatever becomes of this process or its broadcast.
        (daily_fees.maintenance.lock()).record_fee(height, inputs.clone(), fee_sat, total_sat);
        daily_fees.store_fees().await?;
        let current = self.read_mempool_spends(&view).await?;
        // It leases nothing itself, so that no claim waits for a maintenance that the ledger rejects.
        if (self.scheduler.wallet.get_coins(Account::FeeReserve)).is_any_leased(&pool_inputs)
            || current.maintenance != spends.maintenance
            || !current.held_outpoints.is_disjoint(&inputs)
        {
            return Ok(());
        }
        let spend = TrackedSpend::for_announcement(transaction.clone(), ConflictPolicy::Yield);
        let replaced_txid = spends.maintenance.map(|(txid, _)| txid);
        (self
            .scheduler
            .wallet
            .tracker
            .submit_spend(spend, replaced_txid))
        .await?;
        tracing::info!(
            txid = %transaction.compute_txid(),
            created_count = transaction.output.len() - 1,
            collected_count = transaction.input.len() - pool_inputs.len(),
            fee_sat,
            "broadcast a maintenance of the fee outputs",
        );
        Ok(())
    }

    /// Unlike a claim, a maintenance can wait, so a failed read is an error.
    async fn read_mempool_spends(&self, view: &ReserveView) -> Result<MempoolSpends, OnChainError> {
        let rpc = self.scheduler.chain_tracker.get_rpc();
        let outpoints = Vec::from_iter(view.iter_spendable().map(|input| input.outpoint));
        let mut inputs_by_txid = BTreeMap::<Txid, BTreeSet<OutPoint>>::new();
        let spenders = rpc.get_mempool_spenders(&outpoints).await?;
        for (outpoint, spender) in outpoints.into_iter().zip(spenders) {
            if let Some(txid) = spender {
                inputs_by_txid.entry(txid).or_default().insert(outpoint);
            }
        }
        let mut spends = MempoolSpends::default();
        for (txid, inputs) in inputs_by_txid {
            if spends.maintenance.is_none()
                && let transaction = rpc.get_transaction(txid).await?
                && self.is_maintenance(&transaction, &inputs)
            {
                let spend = TrackedSpend::for_announcement(transaction, ConflictPolicy::Yield);
                self.scheduler.wallet.tracker.adopt_spend(spend).await;
                spends.maintenance = Some((txid, inputs));
            } else {
                spends.held_outpoints.extend(inputs);
            }
        }
        Ok(spends)
    }

    /// Tells whether `transaction` only moves `inputs` within the reserve. A withdrawal to the reserve's
    /// own address has a lock time.
    fn is_maintenance(&self, transaction: &Transaction, inputs: &BTreeSet<OutPoint>) -> bool {
        let cluster = self.scheduler.backend.get_cluster();
        let scripts = Account::RESERVE.map(|account| cluster.get_script(account));
        transaction.lock_time == LockTime::ZERO
            && transaction.input.len() == inputs.len()
            && (transaction.output.iter()).all(|output| scripts.contains(&&output.script_pubkey))
    }
}

fn list_inputs(request: &SpendRequest) -> BTreeSet<OutPoint> {
    let mut inputs = request.wallet_inputs.clone();
    if let Purpose::Maintenance(maintenance) = &request.purpose {
        inputs.extend(maintenance.iter_collected_inputs());
    }
    inputs.iter().map(|input| input.outpoint).collect()
}

/// Returns the feerate of a replacement for the maintenance `entry`, if it needs one at `height`.
fn compute_bump_feerate(entry: &MempoolEntry, estimate: FeeRate, height: u32) -> Option<FeeRate> {
    let (paid_per_kw, estimate_per_kw) = (
        entry.compute_feerate().to_sat_per_kwu(),
        estimate.to_sat_per_kwu(),
    );
    let feerate_per_kw = (paid_per_kw * BUMP_PERCENT / 100)
        .clamp(estimate_per_kw, estimate_per_kw * MAX_ESTIMATE_FACTOR);
    // A descendant is a claim, which the replacement would evict.
    (entry.height < height
        && entry.fees.descendant == entry.fees.base
        && feerate_per_kw > paid_per_kw)
        .then_some(FeeRate::from_sat_per_kwu(feerate_per_kw))
}
