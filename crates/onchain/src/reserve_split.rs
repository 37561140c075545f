//! A watchtower's split of large outputs of the fee reserve, before any claim needs them, or at the
//! latest before a close that may not confirm takes one.
//!
//! An unconfirmed transaction holds its whole input, and its fee cannot be lowered. So a close that
//! does not confirm must find an input that is not much larger than its fee.

use std::sync::Arc;

use bitcoin::{FeeRate, OutPoint, Script, Transaction, Txid};
use lnquorum_ledger::{LedgerView, MempoolEntry};
use lnquorum_protocol::spend::{
    Account, MIN_EXTRA_CHANGE_SAT, Purpose, SpendRequest, WalletInput, compute_wallet_spend_weight,
};
use lnquorum_protocol::{LockedFee, PAYMENT_SLOT};

use crate::budget::{Expense, FeeSource};
use crate::escalation::MIN_URGENT_FACTOR;
use crate::fees::{FeeEstimator, INCREMENTAL_FEERATE, compute_fee_sat};
use crate::mempool::{find_entry, find_spender, find_transaction};
use crate::scheduler::Scheduler;
use crate::tracker::{ConflictPolicy, Restoration, TrackedSpend};
use crate::wallet::Wallet;
use crate::{OnChainError, Role};

/// The least output that is split in advance.
const MIN_ADVANCE_INPUT_SAT: u64 = 2_000_000;
/// The least output that is split for a close.
const MIN_INPUT_SAT: u64 = 8 * MIN_EXTRA_CHANGE_SAT;
/// The least ratio of a close's cap, or of its share, to the fee of a split for it.
const MIN_CAP_RATIO: u64 = 4;
/// An output is split if it exceeds the balance divided by this, so at most two are.
const BALANCE_DIVISOR: u64 = 3;
/// Above a third, because fees lower the balance while an unconfirmed claim holds the largest output.
const MAX_SPLIT_OUTPUT_PERCENT: u64 = 40;
/// The divisor of the input, and the number of outputs with that value. A quarter remains as change.
const DENOMINATIONS: [(u64, usize); 3] = [(8, 2), (16, 4), (64, 16)];
/// With this many outputs and its change, a split is lighter than an HTLC transaction. So every
/// claim with a higher feerate also pays enough to replace it.
const MIN_OUTPUT_COUNT: usize = 3;
/// The most that a split with more outputs pays, and any split while no HTLC has an allowance and no
/// claim waits for an input.
const TARGET_FEE_SAT: u64 = 25_000;
/// The most that missed blocks raise the feerate, relative to the estimate, while no claim waits for an input.
const MAX_ESTIMATE_FACTOR: u64 = 2;

/// A close that may stay unconfirmed, and has leased the input of a split.
pub(super) struct PendingClose<'a> {
    /// Its expense at its cap.
    pub expense: Expense,
    /// The feerate that its cap buys.
    pub max_feerate: FeeRate,
    /// Returns the fee that its shares guarantee by the latest tables.
    pub get_share_sat: &'a (dyn Fn() -> u64 + Sync),
}

/// Tells whether `transaction` only divides one input among outputs with `script`. A withdrawal to
/// `script` has at most two outputs.
fn is_reserve_split(transaction: &Transaction, script: &Script) -> bool {
    transaction.input.len() == 1
        && transaction.output.len() > MIN_OUTPUT_COUNT
        && (transaction.output.iter()).all(|output| output.script_pubkey == *script)
}

/// Returns the outputs besides the change, and the fee, of a split of `input_sat` that pays `feerate`
/// and can replace a fee of `replaced_sat`. It drops outputs while the fee exceeds `target_sat`.
fn plan_split(
    input_sat: u64,
    feerate: FeeRate,
    replaced_sat: u64,
    target_sat: u64,
) -> (Vec<u64>, u64) {
    let mut values_sat =
        Vec::from_iter(DENOMINATIONS.into_iter().flat_map(|(divisor, count)| {
            vec![(input_sat / divisor).max(MIN_EXTRA_CHANGE_SAT); count]
        }));
    // The outputs of a small input are rounded up, so it has fewer.
    while values_sat.iter().sum::<u64>() > input_sat - input_sat / 5 {
        values_sat.pop();
    }
    loop {
        let weight = compute_wallet_spend_weight(1, values_sat.len() + 1);
        let fee_sat = compute_fee_sat(feerate, weight)
            .max(replaced_sat + compute_fee_sat(INCREMENTAL_FEERATE, weight));
        if fee_sat <= target_sat || values_sat.len() == MIN_OUTPUT_COUNT {
            return (values_sat, fee_sat);
        }
        values_sat.pop();
    }
}

/// Returns the feerate of a replacement for the split `entry`, if it needs one at `height`.
fn compute_bump_feerate(
    entry: &MempoolEntry,
    estimate: FeeRate,
    height: u32,
    has_waiting_claim: bool,
) -> Option<FeeRate> {
    let (paid_per_kw, estimate_per_kw) = (
        entry.compute_feerate().to_sat_per_kwu(),
        estimate.to_sat_per_kwu(),
    );
    let max_per_kw = match has_waiting_claim {
        true => u64::MAX,
        false => estimate_per_kw * MAX_ESTIMATE_FACTOR,
    };
    let feerate_per_kw =
        ((paid_per_kw as f64 * MIN_URGENT_FACTOR) as u64).clamp(estimate_per_kw, max_per_kw);
    // A descendant is a claim, which the replacement would evict.
    (entry.height < height
        && entry.fees.descendant == entry.fees.base
        && feerate_per_kw > paid_per_kw)
        .then_some(FeeRate::from_sat_per_kwu(feerate_per_kw))
}

impl Scheduler {
    /// Splits the reserve's large outputs while a channel is open. It bumps any watchtower's split, also
    /// while only a claim waits for an input.
    pub async fn split_reserve(&self, height: u32) -> Result<(), OnChainError> {
        let rpc = self.follower.get_rpc();
        for (outpoint, value) in self.wallet.get_coins(Account::FeeReserve).list_outputs() {
            let input = WalletInput {
                outpoint,
                value_sat: value.to_sat(),
            };
            if !self.wallet.needs_split(&input) {
                continue;
            }
            let is_open = !self.list_open_channels().is_empty();
            if is_open && input.value_sat >= MIN_ADVANCE_INPUT_SAT
                || (is_open || self.wallet.has_waiting_claim(height))
                    && find_spender(rpc, outpoint).await.is_some()
            {
                (self.wallet)
                    .split_output(input, &self.fee_estimator, height, None)
                    .await?;
            }
        }
        Ok(())
    }
}

impl Wallet {
    /// Tells whether the reserve is large enough for a split, and has no output above
    /// [`MAX_SPLIT_OUTPUT_PERCENT`] of its balance.
    pub(super) fn has_split_reserve(&self) -> bool {
        let values_sat = self.get_coins(Account::FeeReserve).list_values_sat();
        let balance_sat: u64 = values_sat.iter().sum();
        balance_sat >= MIN_INPUT_SAT
            && values_sat.last() <= Some(&(balance_sat / 100 * MAX_SPLIT_OUTPUT_PERCENT))
    }

    /// Tells whether the reserve's `input` is confirmed, and too large for a close that may not confirm.
    pub(super) fn needs_split(&self, input: &WalletInput) -> bool {
        input.value_sat >= MIN_INPUT_SAT
            && input.value_sat > self.get_balance_sat(Account::FeeReserve) / BALANCE_DIVISOR
            && self.follower.get_unspent_output(&input.outpoint).is_some()
    }

    /// Splits `input` before `close` takes it. Returns whether `close` must wait for a split: one that
    /// has missed no block, or that pays at least the feerate of the cap of `close`.
    pub(super) async fn split_for_close(
        &self,
        input: WalletInput,
        fee_estimator: &FeeEstimator,
        close: &PendingClose<'_>,
    ) -> bool {
        let height = close.expense.height;
        if let Err(error) = (self.split_output(input, fee_estimator, height, Some(close))).await {
            tracing::debug!(%error, "cannot split the fee input of a close");
        }
        let spender = find_spender(self.follower.get_rpc(), input.outpoint).await;
        let Some(entry) = self.find_split_entry(spender).await else {
            return false;
        };
        // Each watchtower deducts the fee, whichever has broadcast the split.
        let fee_sat = entry.fees.base.to_sat();
        if fee_sat > self.fee_locker.compute_unshared_sat(input.outpoint)
            && fee_sat <= (close.get_share_sat)() / MIN_CAP_RATIO
        {
            (self.shared_split_fees_sat.lock())
                .insert(input.outpoint, (close.expense.contested, fee_sat));
        }
        entry.height >= height || entry.compute_feerate() >= close.max_feerate
    }

    /// Returns what splits have taken from the share of the close that spends `contested`.
    pub(super) fn sum_split_fees_sat(&self, contested: OutPoint) -> u64 {
        (self.shared_split_fees_sat.lock().values())
            .filter(|(outpoint, _)| *outpoint == contested)
            .map(|(_, fee_sat)| fee_sat)
            .sum()
    }

    fn has_waiting_claim(&self, height: u32) -> bool {
        let mut shortage = self.output_shortage.lock();
        shortage.advance_height(height, |contested| self.follower.is_known_spent(contested));
        shortage.has_waiting_claim()
    }

    /// Returns the mempool's entry of `txid` if that is a split.
    pub(super) async fn find_split_entry(&self, txid: Option<Txid>) -> Option<MempoolEntry> {
        let rpc = self.follower.get_rpc();
        let script = &self.get_coins(Account::FeeReserve).script;
        let is_split = is_reserve_split(&find_transaction(rpc, txid?).await?, script);
        find_entry(rpc, txid.filter(|_| is_split)).await
    }

    /// Broadcasts or bumps a split of `input`. With `close`, the source of that close pays.
    async fn split_output(
        &self,
        input: WalletInput,
        fee_estimator: &FeeEstimator,
        height: u32,
        close: Option<&PendingClose<'_>>,
    ) -> Result<(), OnChainError> {
        let (rpc, account) = (self.follower.get_rpc(), Account::FeeReserve);
        let spenders = rpc.get_mempool_spenders(&[input.outpoint]).await?;
        let replaced = spenders.into_iter().flatten().next();
        let blocks_claim = replaced.is_some() && self.has_waiting_claim(height);
        let estimate = fee_estimator.estimate_feerate(height, Some(height + 1));
        let (mut feerate, mut replaced_sat) = (estimate.await.get_feerate(), 0);
        if replaced.is_some() {
            let Some(bump) = self.find_split_entry(replaced).await.and_then(|entry| {
                let feerate = compute_bump_feerate(&entry, feerate, height, blocks_claim)?;
                Some((feerate, entry.fees.base.to_sat()))
            }) else {
                return Ok(());
            };
            (feerate, replaced_sat) = bump;
        }
        let limits = self.backend.get_limits();
        let is_idle = self.fee_locker.shares.lock().allowance_total_sat == 0;
        let limit_sat = match close {
            Some(close) => close.expense.fee_sat / MIN_CAP_RATIO,
            None if is_idle && !blocks_claim => TARGET_FEE_SAT,
            None => u64::MAX,
        };
        let compute_max_fee_sat =
            |count| (limits.compute_max_split_fee_sat(input.value_sat, count)).min(limit_sat);
        let max_count = DENOMINATIONS.iter().map(|(_, count)| count).sum();
        let target_sat = compute_max_fee_sat(max_count).min(TARGET_FEE_SAT);
        let (values_sat, fee_sat) = plan_split(input.value_sat, feerate, replaced_sat, target_sat);
        if fee_sat > compute_max_fee_sat(values_sat.len()) {
            return Ok(());
        }
        let expense = Expense {
            slot: PAYMENT_SLOT,
            contested: input.outpoint,
            source: close.map_or(FeeSource::FreeReserve, |close| close.expense.source),
            is_anchor_spend: close.is_some(),
            fee_sat,
            share_sat: close.map_or(0, |close| close.expense.share_sat),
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
        let (budget, locker) = (&self.fee_budget, &self.fee_locker);
        let increase_sat = (budget.charge_expense(&expense, &limits, Role::Watchtower)).await?;
        let fee = LockedFee::from_split(input.outpoint, height, fee_sat);
        let (version, is_new) = locker.insert_fee(fee);
        let result = async {
            self.wait_until_split_is_locked(version, fee_sat, close)
                .await?;
            (self.broadcast_split(request, replaced, close.is_some())).await
        };
        let result = result.await;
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

    /// Waits until the fee lock is stored from `lock_version` on. The unshared reserve must cover
    /// `fee_sat`, or else the share of `close`.
    async fn wait_until_split_is_locked(
        &self,
        lock_version: u64,
        fee_sat: u64,
        close: Option<&PendingClose<'_>>,
    ) -> Result<(), OnChainError> {
        let result = self.fee_locker.wait_until_stored(lock_version, true).await;
        if let (Err(_), Some(close)) = (&result, close) {
            (self.fee_locker.wait_until_stored(lock_version, false)).await?;
            if fee_sat <= (close.get_share_sat)() / MIN_CAP_RATIO {
                return Ok(());
            }
        }
        result
    }

    /// Broadcasts `request`, which replaces only `replaced`. With `is_leased`, the caller has leased its input.
    async fn broadcast_split(
        &self,
        request: SpendRequest,
        replaced: Option<Txid>,
        is_leased: bool,
    ) -> Result<(), OnChainError> {
        let (inputs, fee_sat) = (request.wallet_inputs.clone(), request.fee_sat);
        let transaction = self.backend.sign_spend(request).await?;
        // The lease begins after the voters have answered, so that no claim waits for them.
        let mut lease = self.get_coins(Account::FeeReserve).lease_inputs(inputs);
        if lease.inputs.is_empty() && !is_leased {
            return Err(OnChainError::Unavailable(
                "another transaction spends the input of the split".into(),
            ));
        }
        let owner = Arc::new(Restoration::Denied);
        let spend = TrackedSpend::new(transaction, ConflictPolicy::Yield, owner);
        let txid = self.tracker.submit_spend(spend, replaced).await?;
        lease.record_spend();
        tracing::info!(%txid, fee_sat, "broadcast a split of the fee reserve");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::spend::HTLC_TRANSACTION_WEIGHT;

    use super::*;

    #[test]
    fn split_above_the_target_fee_is_lighter_than_an_htlc_transaction() {
        for (sat_per_vb, replaced_sat, expected_count) in
            [(1, 0, 22), (60, 0, 7), (500, 0, 3), (30, 25_000, 3)]
        {
            let feerate = FeeRate::from_sat_per_vb_u32(sat_per_vb);
            let (values_sat, fee_sat) =
                plan_split(MIN_ADVANCE_INPUT_SAT, feerate, replaced_sat, TARGET_FEE_SAT);
            assert_eq!(values_sat.len(), expected_count, "{sat_per_vb} sat/vB");
            let weight = compute_wallet_spend_weight(1, values_sat.len() + 1);
            assert!(fee_sat <= TARGET_FEE_SAT || weight < HTLC_TRANSACTION_WEIGHT);
            assert!(fee_sat > replaced_sat);
            assert!(values_sat.iter().all(|sat| *sat >= MIN_EXTRA_CHANGE_SAT));
        }
    }

    #[test]
    fn split_of_a_small_input_has_valid_outputs_of_at_most_a_third() {
        let feerate = FeeRate::from_sat_per_vb_u32(1);
        for input_sat in (MIN_INPUT_SAT..MIN_ADVANCE_INPUT_SAT).step_by(997) {
            let (mut values_sat, fee_sat) = plan_split(input_sat, feerate, 0, TARGET_FEE_SAT);
            assert!(values_sat.len() >= MIN_OUTPUT_COUNT, "{input_sat}");
            let balance_sat = input_sat - fee_sat;
            values_sat.push(balance_sat - values_sat.iter().sum::<u64>());
            let range_sat = MIN_EXTRA_CHANGE_SAT..=balance_sat / BALANCE_DIVISOR;
            assert!(
                values_sat.iter().all(|sat| range_sat.contains(sat)),
                "{values_sat:?}"
            );
        }
    }
}
