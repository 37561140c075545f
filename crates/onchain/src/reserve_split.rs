//! A watchtower's split of large outputs of the fee reserve, before any claim needs them.
//!
//! An unconfirmed transaction holds its whole input, and its fee cannot be lowered. So a close that
//! does not confirm must find an input that is not much larger than its fee.

use bitcoin::{FeeRate, Script, Transaction, Txid};
use lnquorum_ledger::MempoolEntry;
use lnquorum_protocol::spend::{
    Account, Purpose, SpendRequest, WalletInput, compute_wallet_spend_weight,
};
use lnquorum_protocol::{LockedFee, PAYMENT_SLOT};

use crate::budget::{Expense, FeeSource};
use crate::escalation::MIN_URGENT_FACTOR;
use crate::fees::{INCREMENTAL_FEERATE, compute_fee_sat};
use crate::mempool::{find_entry, find_transaction};
use crate::scheduler::Scheduler;
use crate::wallet::Wallet;
use crate::{OnChainError, Role};

/// The least output that is split.
const MIN_INPUT_SAT: u64 = 2_000_000;
/// An output is split if it exceeds the balance divided by this, so at most two are.
const BALANCE_DIVISOR: u64 = 3;
/// The divisor of the input, and the number of outputs with that value. A quarter remains as change.
const DENOMINATIONS: [(u64, usize); 3] = [(8, 2), (16, 4), (64, 16)];
/// With this many outputs and its change, a split is lighter than an HTLC transaction. So every
/// claim with a higher feerate also pays enough to replace it.
const MIN_OUTPUT_COUNT: usize = 3;
/// The most that a split with more outputs pays, and any split while no HTLC has an allowance.
const TARGET_FEE_SAT: u64 = 25_000;
/// The most that missed blocks raise the feerate, relative to the estimate.
const MAX_ESTIMATE_FACTOR: u64 = 2;

/// Tells whether `transaction` only divides one input among outputs with `script`. A withdrawal to
/// `script` has at most two outputs.
fn is_reserve_split(transaction: &Transaction, script: &Script) -> bool {
    transaction.input.len() == 1
        && transaction.output.len() > MIN_OUTPUT_COUNT
        && (transaction.output.iter()).all(|output| output.script_pubkey == *script)
}

/// Returns the outputs besides the change, and the fee, of a split of `input_sat` that pays `feerate`
/// and can replace a fee of `replaced_sat`.
fn plan_split(input_sat: u64, feerate: FeeRate, replaced_sat: u64) -> (Vec<u64>, u64) {
    let mut values_sat = Vec::from_iter(
        (DENOMINATIONS.into_iter()).flat_map(|(divisor, count)| vec![input_sat / divisor; count]),
    );
    loop {
        let weight = compute_wallet_spend_weight(1, values_sat.len() + 1);
        let fee_sat = compute_fee_sat(feerate, weight)
            .max(replaced_sat + compute_fee_sat(INCREMENTAL_FEERATE, weight));
        if fee_sat <= TARGET_FEE_SAT || values_sat.len() == MIN_OUTPUT_COUNT {
            return (values_sat, fee_sat);
        }
        values_sat.pop();
    }
}

/// Returns the feerate of a replacement for the split `entry`, if it needs one at `height`.
fn compute_bump_feerate(entry: &MempoolEntry, estimate: FeeRate, height: u32) -> Option<FeeRate> {
    let (paid_per_kw, estimate_per_kw) = (
        entry.compute_feerate().to_sat_per_kwu(),
        estimate.to_sat_per_kwu(),
    );
    let feerate_per_kw = ((paid_per_kw as f64 * MIN_URGENT_FACTOR) as u64)
        .clamp(estimate_per_kw, estimate_per_kw * MAX_ESTIMATE_FACTOR);
    // A descendant is a claim, which the replacement would evict.
    (entry.height < height
        && entry.fees.descendant == entry.fees.base
        && feerate_per_kw > paid_per_kw)
        .then_some(FeeRate::from_sat_per_kwu(feerate_per_kw))
}

impl Scheduler {
    /// Splits the reserve's large outputs while a channel is open, and bumps any watchtower's split.
    pub async fn split_reserve(&self, height: u32) -> Result<(), OnChainError> {
        let coins = self.wallet.get_coins(Account::FeeReserve);
        let balance_sat = self.wallet.get_balance_sat(Account::FeeReserve);
        for (outpoint, value) in coins.list_outputs() {
            let value_sat = value.to_sat();
            if value_sat >= MIN_INPUT_SAT
                && value_sat > balance_sat / BALANCE_DIVISOR
                && !self.list_open_channels().is_empty()
            {
                let input = WalletInput {
                    outpoint,
                    value_sat,
                };
                self.split_output(input, height).await?;
            }
        }
        Ok(())
    }

    async fn split_output(&self, input: WalletInput, height: u32) -> Result<(), OnChainError> {
        let (rpc, account) = (self.follower.get_rpc(), Account::FeeReserve);
        let spenders = rpc.get_mempool_spenders(&[input.outpoint]).await?;
        let replaced = spenders.into_iter().flatten().next();
        let estimate = self
            .fee_estimator
            .estimate_feerate(height, Some(height + 1));
        let (mut feerate, mut replaced_sat) = (estimate.await.get_feerate(), 0);
        if let Some(txid) = replaced {
            let script = &self.wallet.get_coins(account).script;
            let is_split = (find_transaction(rpc, txid).await)
                .is_some_and(|transaction| is_reserve_split(&transaction, script));
            let entry = find_entry(rpc, replaced.filter(|_| is_split)).await;
            let Some(bump) = entry.and_then(|entry| {
                let feerate = compute_bump_feerate(&entry, feerate, height)?;
                Some((feerate, entry.fees.base.to_sat()))
            }) else {
                return Ok(());
            };
            (feerate, replaced_sat) = bump;
        }
        let (values_sat, fee_sat) = plan_split(input.value_sat, feerate, replaced_sat);
        let limits = self.backend.get_limits();
        let is_idle = self.wallet.fee_locker.shares.lock().allowance_total_sat == 0;
        if fee_sat > limits.compute_max_split_fee_sat(input.value_sat, values_sat.len())
            || fee_sat > TARGET_FEE_SAT && is_idle
        {
            return Ok(());
        }
        let expense = Expense {
            slot: PAYMENT_SLOT,
            contested: input.outpoint,
            source: FeeSource::FreeReserve,
            is_anchor_spend: false,
            fee_sat,
            share_sat: 0,
            height,
            // The lock protects the allowances. HTLCs without one must not prevent a split.
            backed_sat: 0,
        };
        let request = SpendRequest {
            purpose: Purpose::ReserveSplit(values_sat),
            wallet_inputs: vec![input],
            fee_sat,
            account,
        };
        let (budget, locker) = (&self.wallet.fee_budget, &self.wallet.fee_locker);
        let increase_sat = (budget.charge_expense(&expense, &limits, Role::Watchtower)).await?;
        let fee = LockedFee::from_split(input.outpoint, height, fee_sat);
        let (version, is_new) = locker.insert_fee(fee);
        let result = self
            .wallet
            .broadcast_split(request, version, replaced)
            .await;
        match &result {
            Ok(()) => locker.remove_replaced_versions(&fee),
            // A broadcast without an answer may have succeeded.
            Err(OnChainError::Ledger(error)) if error.get_code().is_none() => {}
            Err(_) => {
                budget.refund_expense(&expense, increase_sat).await;
                if is_new {
                    locker.remove_fee(&fee);
                }
            }
        }
        result
    }
}

impl Wallet {
    /// Tells whether the reserve is large enough for a split, and has no output that needs one.
    pub(super) fn has_split_reserve(&self) -> bool {
        let values_sat = self.get_coins(Account::FeeReserve).list_values_sat();
        let balance_sat: u64 = values_sat.iter().sum();
        balance_sat >= MIN_INPUT_SAT && values_sat.last() <= Some(&(balance_sat / BALANCE_DIVISOR))
    }

    /// Broadcasts `request` once the fee lock is stored from `lock_version` on. It replaces only `replaced`.
    async fn broadcast_split(
        &self,
        request: SpendRequest,
        lock_version: u64,
        replaced: Option<Txid>,
    ) -> Result<(), OnChainError> {
        (self.fee_locker.wait_until_stored(lock_version, true)).await?;
        let (inputs, fee_sat) = (request.wallet_inputs.clone(), request.fee_sat);
        let transaction = self.backend.sign_spend(request).await?;
        // The lease begins after the voters have answered, so that no claim waits for them.
        let mut lease = self.get_coins(Account::FeeReserve).lease_inputs(inputs);
        if lease.inputs.is_empty()
            || (self.find_mempool_conflict(&transaction, replaced).await?).is_some()
        {
            return Err(OnChainError::Unavailable(
                "another transaction spends the input of the split".into(),
            ));
        }
        (self.follower.get_rpc().send_transaction(&transaction)).await?;
        lease.record_spend();
        tracing::info!(txid = %transaction.compute_txid(), fee_sat, "broadcast a split of the fee reserve");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::spend::{HTLC_TRANSACTION_WEIGHT, MIN_EXTRA_CHANGE_SAT};

    use super::*;

    #[test]
    fn split_above_the_target_fee_is_lighter_than_an_htlc_transaction() {
        for (sat_per_vb, replaced_sat, expected_count) in
            [(1, 0, 22), (60, 0, 7), (500, 0, 3), (30, 25_000, 3)]
        {
            let feerate = FeeRate::from_sat_per_vb_u32(sat_per_vb);
            let (values_sat, fee_sat) = plan_split(MIN_INPUT_SAT, feerate, replaced_sat);
            assert_eq!(values_sat.len(), expected_count, "{sat_per_vb} sat/vB");
            let weight = compute_wallet_spend_weight(1, values_sat.len() + 1);
            assert!(fee_sat <= TARGET_FEE_SAT || weight < HTLC_TRANSACTION_WEIGHT);
            assert!(fee_sat > replaced_sat);
            assert!(values_sat.iter().all(|sat| *sat >= MIN_EXTRA_CHANGE_SAT));
        }
    }
}
