//! The payout of a recovery, which moves both accounts to the destination of the active plan.
//!
//! - Each version of a payout has the inputs that give the destination the most within the fee caps.
//! - A payout to a superseded destination is replaced if any fee within the caps does that.
//! - A payout that is too small to follow the estimate delays no other, and not the end of the sweep.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{FeeRate, OutPoint, Script, ScriptBuf, Transaction, Txid};
use lnquorum_ledger::{AccountOutput, MempoolEntry};
use lnquorum_protocol::spend::{
    Account, ClaimCosts, MAX_SPEND_INPUT_COUNT, Purpose, SpendRequest, WALLET_INPUT_WEIGHT,
    WalletInput, compute_wallet_spend_weight,
};
use lnquorum_protocol::{Limits, RecoveryPlan};

use crate::fees::{FeeTarget, compute_fee_sat};
use crate::mempool::find_spender;
use crate::tracker::{ConflictPolicy, TrackedSpend};
use crate::wallet::{DUST_LIMIT_SAT, TARGET_BLOCKS};
use crate::{OnChainError, Wallet};

/// How many inputs that cannot pay for a payout of their own are added to one of larger inputs.
/// A replacement can omit them, but must still pay their first fee.
const MAX_MERGED_INPUT_COUNT: usize = 3;

/// The result of [`Wallet::drain`].
#[derive(Debug, Default)]
pub struct Drain {
    /// The payouts that it has broadcast.
    pub payout_txids: Vec<Txid>,
    /// The confirmed outputs of the accounts.
    pub outpoints: Vec<OutPoint>,
    /// The payouts of small inputs to the destination that pay less than the estimate, and that no
    /// fee within the caps replaces.
    pub irreplaceable_txids: BTreeSet<Txid>,
    /// Why some outputs are not paid out. No error stops the other payouts.
    pub errors: Vec<OnChainError>,
}

/// One call of [`Wallet::drain`].
struct DrainPass<'a> {
    wallet: &'a Wallet,
    destination: &'a Script,
    funding_scripts: &'a BTreeSet<ScriptBuf>,
    limits: Limits,
    feerate: FeeRate,
    /// The accounts' outputs, including the change of the visited transactions.
    outputs: BTreeMap<OutPoint, (Account, WalletInput)>,
    /// The mempool's spends of `outputs` that are yet to be visited, parents first.
    spender_txids: VecDeque<Txid>,
    /// The entries of the visited ones whose change can pay for them.
    parents: BTreeMap<Txid, MempoolEntry>,
    drain: Drain,
}

impl Wallet {
    /// Pays every confirmed output of `accounts` that is worth its fee to `destination`, which must be
    /// that of the active recovery plan. Call it once no channel needs them for fees, or with
    /// `keeps_budgets`, which leaves the budgets of unresolved HTLCs.
    ///
    /// A payout in the mempool is replaced if it pays another script, or less than the estimate. So is
    /// an underpaying transaction that pays one of `funding_scripts`, whose channel would only have to
    /// be closed again, and an underpaying maintenance transaction. An underpaying withdrawal stays,
    /// and the payout of its change pays for it.
    pub async fn drain(
        &self,
        destination: &Script,
        accounts: &[Account],
        keeps_budgets: bool,
        funding_scripts: &BTreeSet<ScriptBuf>,
    ) -> Result<Drain, OnChainError> {
        let (mut pass, outputs) =
            (self.start_pass(destination, accounts, keeps_budgets, funding_scripts)).await?;
        for &account in accounts {
            let unspent = (outputs.iter())
                .filter(|output| output.account == account && output.spending_txid.is_none());
            let inputs = Vec::from_iter(unspent.map(|output| output.input));
            for batch in partition_inputs(inputs, pass.feerate, &pass.limits) {
                let result = pass.pay_unspent_inputs(account, batch).await;
                pass.drain.errors.extend(result.err());
            }
        }
        while let Some(txid) = pass.spender_txids.pop_front() {
            let result = pass.bump_spender(txid).await;
            pass.drain.errors.extend(result.err());
        }
        Ok(pass.drain)
    }

    /// Replaces each payout in the mempool that pays another script than `destination`, and spends no
    /// further output. So it may run while channels still need the accounts for fees.
    pub async fn redirect_payouts(&self, destination: &Script) -> Result<Drain, OnChainError> {
        let funding_scripts = BTreeSet::new();
        let (mut pass, _) =
            (self.start_pass(destination, &Account::ALL, false, &funding_scripts)).await?;
        for txid in std::mem::take(&mut pass.spender_txids) {
            let spender = self.chain_tracker.get_rpc().get_transaction(txid).await?;
            if is_payout(&spender) && spender.output[0].script_pubkey != *destination {
                let result = pass.bump_spender(txid).await;
                pass.drain.errors.extend(result.err());
            }
        }
        Ok(pass.drain)
    }

    /// Reads the estimate and the outputs of `accounts`, which it also returns.
    async fn start_pass<'a>(
        &'a self,
        destination: &'a Script,
        accounts: &[Account],
        keeps_budgets: bool,
        funding_scripts: &'a BTreeSet<ScriptBuf>,
    ) -> Result<(DrainPass<'a>, Vec<AccountOutput>), OnChainError> {
        let (rpc, cluster) = (self.chain_tracker.get_rpc(), self.backend.get_cluster());
        let limits = self.backend.get_limits();
        let max_feerate = FeeRate::from_sat_per_kwu(limits.max_bump_feerate_per_kw.into());
        let feerate = rpc.estimate_feerate(TARGET_BLOCKS).await?.min(max_feerate);
        let mut outputs = (self.chain_tracker.list_account_outputs(cluster, accounts)).await?;
        outputs.retain(|output| {
            !keeps_budgets || (self.get_coins(output.account)).is_allowed(&output.input.outpoint)
        });
        let spender_txids =
            BTreeSet::from_iter(outputs.iter().filter_map(|output| output.spending_txid));
        let mut pass = DrainPass {
            wallet: self,
            destination,
            funding_scripts,
            limits,
            feerate,
            outputs: (outputs.iter())
                .map(|output| (output.input.outpoint, (output.account, output.input)))
                .collect(),
            spender_txids: spender_txids.into_iter().collect(),
            parents: BTreeMap::new(),
            drain: Drain::default(),
        };
        pass.drain.outpoints.extend(pass.outputs.keys());
        Ok((pass, outputs))
    }
}

fn is_payout(transaction: &Transaction) -> bool {
    transaction.output.len() == 1
        && transaction.lock_time.to_consensus_u32() == RecoveryPlan::PAYOUT_LOCK_TIME
}

impl DrainPass<'_> {
    /// Pays out the `inputs` that are still unspent: a claim may have taken one during an earlier payout.
    async fn pay_unspent_inputs(
        &mut self,
        account: Account,
        inputs: Vec<WalletInput>,
    ) -> Result<bool, OnChainError> {
        let outpoints = Vec::from_iter(inputs.iter().map(|input| input.outpoint));
        let rpc = self.wallet.chain_tracker.get_rpc();
        let spenders = rpc.get_mempool_spenders(&outpoints).await?;
        let unspent = (inputs.into_iter().zip(spenders))
            .filter_map(|(input, spender)| spender.is_none().then_some(input));
        let target = FeeTarget::new(self.feerate, None, None);
        (self.send_payout(account, &Vec::from_iter(unspent), target, None)).await
    }

    /// Makes the inputs of the mempool's `txid` leave the accounts at the estimate.
    async fn bump_spender(&mut self, txid: Txid) -> Result<(), OnChainError> {
        let rpc = self.wallet.chain_tracker.get_rpc();
        let original = rpc.get_transaction(txid).await?;
        let spent =
            (original.input.iter()).map(|input| self.outputs.get(&input.previous_output).copied());
        // A claim has a channel's input, and the resolver raises its fee.
        let Some(spent) = Option::<Vec<_>>::from_iter(spent) else {
            return Ok(());
        };
        let Some(&(account, first_input)) = spent.first() else {
            return Ok(());
        };
        // A maintenance transaction spends several accounts, and the payout of one replaces it.
        let owned = spent.iter().filter(|(owner, _)| *owner == account);
        let inputs = Vec::from_iter(owned.map(|(_, input)| *input));
        let entry = rpc.get_mempool_entry(txid).await?;
        let is_payout = is_payout(&original);
        let parent = self.parents.get(&first_input.outpoint.txid).copied();
        let build_target = |feerate| {
            let target = FeeTarget::new(feerate, Some(&entry), None)?;
            Some(parent.map_or(target, |parent| target.with_fee_parent(parent)))
        };
        let target = build_target(self.feerate);
        // The sweep waits for each of these, but a payout to a superseded destination should not confirm.
        if !is_payout || original.output[0].script_pubkey == *self.destination {
            let spend = TrackedSpend::for_announcement(original.clone(), ConflictPolicy::Yield);
            self.wallet.tracker.adopt_spend(spend).await;
        }
        if is_payout {
            if self
                .send_payout(account, &inputs, target, Some(txid))
                .await?
            {
                return Ok(());
            }
            if original.output[0].script_pubkey != *self.destination {
                let min_per_kwu = entry.compute_feerate().to_sat_per_kwu() + 1;
                let min_target = build_target(FeeRate::from_sat_per_kwu(min_per_kwu));
                if self
                    .send_payout(account, &inputs, min_target, Some(txid))
                    .await?
                {
                    return Ok(());
                }
            } else if target.is_none() {
                return Ok(());
            } else if !(inputs.iter()).any(|input| is_large_input(input, &self.limits)) {
                self.drain.irreplaceable_txids.insert(txid);
                return Ok(());
            }
            return Err(OnChainError::AwaitingBlock(format!(
                "no fee within the caps replaces payout {txid}"
            )));
        }
        let is_funding = (original.output.iter())
            .any(|output| self.funding_scripts.contains(&output.script_pubkey));
        let is_maintenance = self.wallet.is_maintenance(&original);
        if (is_funding || is_maintenance)
            && self
                .send_payout(account, &inputs, target, Some(txid))
                .await?
        {
            tracing::info!(%txid, "a payout has replaced this underpaying funding or maintenance");
            return Ok(());
        }
        self.parents.insert(txid, entry);
        let is_underpaying = target.is_some();
        if !self.pay_change(&original, entry, is_underpaying).await? && is_underpaying {
            return Err(OnChainError::AwaitingBlock(format!(
                "transaction {txid} pays less than the estimate, and has no change that can pay for it"
            )));
        }
        Ok(())
    }

    /// Queues the spends of the change of `parent`. Without one, it pays change out if `is_underpaying`.
    /// Returns whether the mempool then has such a child.
    async fn pay_change(
        &mut self,
        parent: &Transaction,
        entry: MempoolEntry,
        is_underpaying: bool,
    ) -> Result<bool, OnChainError> {
        let wallet = self.wallet;
        let (rpc, cluster) = (wallet.chain_tracker.get_rpc(), wallet.backend.get_cluster());
        let (txid, mut has_child) = (parent.compute_txid(), false);
        let mut unspent = Vec::new();
        for (vout, output) in (0..).zip(&parent.output) {
            let is_paid = |account: &Account| *cluster.get_script(*account) == output.script_pubkey;
            let Some(account) = Account::ALL.into_iter().find(is_paid) else {
                continue;
            };
            let input = WalletInput {
                outpoint: OutPoint::new(txid, vout),
                value_sat: output.value.to_sat(),
            };
            self.outputs.insert(input.outpoint, (account, input));
            if let Some(child_txid) = find_spender(rpc, input.outpoint).await {
                if !self.spender_txids.contains(&child_txid) {
                    self.spender_txids.push_back(child_txid);
                }
                has_child = true;
            // The devices sign a spend of a wallet output at index 0 only with a delay of one block.
            } else if is_underpaying && (account, vout) != (Account::Wallet, 0) {
                unspent.push((account, input));
            }
        }
        // Each child would pay for the whole parent, and a maintenance has many outputs.
        let target = FeeTarget::new(self.feerate, None, None);
        let target = target.map(|target| target.with_fee_parent(entry));
        for account in Account::ALL {
            let owned = unspent.iter().filter(|(owner, _)| *owner == account);
            let inputs = Vec::from_iter(owned.map(|(_, input)| *input));
            if !has_child
                && let Some(batch) = partition_inputs(inputs, self.feerate, &self.limits).first()
            {
                has_child = self.send_payout(account, batch, target, None).await?;
            }
        }
        Ok(has_child)
    }

    /// Pays out the subset of `inputs` that [`select_inputs`] returns.
    /// Returns false without a `target`, if `inputs` are not worth their fee, or if no fee within the
    /// devices' caps replaces their spend.
    async fn send_payout(
        &mut self,
        account: Account,
        inputs: &[WalletInput],
        target: Option<FeeTarget>,
        replaced_txid: Option<Txid>,
    ) -> Result<bool, OnChainError> {
        let wallet = self.wallet;
        let Some(target) = target else {
            return Ok(false);
        };
        let mut lease = (wallet.get_coins(account)).lease_inputs(inputs.iter().copied());
        let Some((wallet_inputs, fee_sat)) =
            select_inputs(lease.inputs.clone(), target, &self.limits)
        else {
            return Ok(false);
        };
        let request = SpendRequest {
            purpose: Purpose::Drain(self.destination.into()),
            wallet_inputs,
            fee_sat,
            account,
        };
        let transaction = wallet.backend.sign_spend(request).await?;
        let spend = TrackedSpend::for_announcement(transaction, ConflictPolicy::Yield);
        let txid = wallet.tracker.submit_spend(spend, replaced_txid).await?;
        lease.record_spend();
        self.drain.payout_txids.push(txid);
        Ok(true)
    }
}

/// Returns the subset of `inputs` that pays the most to the destination within `limits`, and its fee.
/// Any subset conflicts with a spend of all `inputs`, and so replaces it.
fn select_inputs(
    mut inputs: Vec<WalletInput>,
    target: FeeTarget,
    limits: &Limits,
) -> Option<(Vec<WalletInput>, u64)> {
    inputs.sort_by_key(|input| Reverse(input.value_sat));
    let mut value_sat = 0;
    let candidates = (1..).zip(&inputs).filter_map(|(input_count, input)| {
        value_sat += input.value_sat;
        let weight = compute_wallet_spend_weight(input_count, 1);
        let terms = ClaimCosts {
            weight,
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: limits.compute_max_bump_fee_sat(weight),
        };
        let fee_sat = target.compute_claim_fee_sat(&terms, 0)?;
        is_fee_allowed(fee_sat, value_sat, limits)
            .then(|| (value_sat - fee_sat, input_count, fee_sat))
    });
    let (_, input_count, fee_sat) = candidates.max()?;
    inputs.truncate(input_count);
    Some((inputs, fee_sat))
}

/// Returns whether a payout of only `input` is within the caps at `max_bump_feerate_per_kw`.
fn is_large_input(input: &WalletInput, limits: &Limits) -> bool {
    let max_fee_sat = limits.compute_max_bump_fee_sat(compute_wallet_spend_weight(1, 1));
    is_fee_allowed(max_fee_sat, input.value_sat, limits)
}

/// Returns the inputs of each payout at `feerate`, in descending order of value.
///
/// A replacement must pay the original's whole fee, also for the inputs that it omits. So a batch has
/// either large inputs, or values within a factor of 2, which cease to be worth their fee together.
fn partition_inputs(
    mut inputs: Vec<WalletInput>,
    feerate: FeeRate,
    limits: &Limits,
) -> Vec<Vec<WalletInput>> {
    let input_fee_sat = compute_fee_sat(feerate, WALLET_INPUT_WEIGHT);
    inputs.retain(|input| input_fee_sat <= limits.compute_max_claim_fee_sat(input.value_sat));
    inputs.sort_by_key(|input| Reverse(input.value_sat));
    let mut batches: Vec<Vec<WalletInput>> = Vec::new();
    let mut remaining = &inputs[..];
    while let Some(largest) = remaining.first() {
        let input_count = remaining.partition_point(|input| {
            if is_large_input(largest, limits) {
                is_large_input(input, limits)
            } else {
                input.value_sat >= largest.value_sat.div_ceil(2)
            }
        });
        let batch;
        (batch, remaining) = remaining.split_at(input_count.min(MAX_SPEND_INPUT_COUNT));
        let weight = compute_wallet_spend_weight(batch.len(), 1);
        let fee_sat = compute_fee_sat(feerate, weight).min(limits.compute_max_bump_fee_sat(weight));
        let value_sat = batch.iter().map(|input| input.value_sat).sum();
        if is_fee_allowed(fee_sat, value_sat, limits) {
            batches.push(batch.to_vec());
            continue;
        }
        if let Some(previous) = batches.last_mut() {
            let merged_count = MAX_MERGED_INPUT_COUNT.min(MAX_SPEND_INPUT_COUNT - previous.len());
            previous.extend(batch.iter().chain(remaining).take(merged_count));
        } else if !remaining.is_empty() {
            // Without a larger payout, only all remaining inputs together can reach the dust limit.
            batches.push(Vec::from_iter(
                inputs.iter().copied().take(MAX_SPEND_INPUT_COUNT),
            ));
        }
        break;
    }
    batches
}

fn is_fee_allowed(fee_sat: u64, value_sat: u64, limits: &Limits) -> bool {
    value_sat >= fee_sat + DUST_LIMIT_SAT && fee_sat <= limits.compute_max_claim_fee_sat(value_sat)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn partition_values(values_sat: &[u64], sat_per_vb: u32) -> Vec<Vec<u64>> {
        let inputs = Vec::from_iter(values_sat.iter().map(|&value_sat| WalletInput {
            outpoint: OutPoint::null(),
            value_sat,
        }));
        let feerate = FeeRate::from_sat_per_vb_u32(sat_per_vb);
        (partition_inputs(inputs, feerate, &Limits::default()).iter())
            .map(|batch| Vec::from_iter(batch.iter().map(|input| input.value_sat)))
            .collect()
    }

    #[test]
    fn small_inputs_share_a_payout_only_within_a_factor_of_two() {
        assert_eq!(
            partition_values(&[50_000, 9_000_000, 49_999, 120_000, 100_000, 11_000], 100),
            [
                vec![9_000_000, 120_000],
                vec![100_000, 50_000],
                vec![49_999]
            ]
        );
    }

    #[test]
    fn at_most_three_inputs_that_cannot_pay_for_a_payout_join_a_larger_one() {
        assert_eq!(
            partition_values(&[9_000_000, 12_000, 12_000, 12_000, 12_000], 100),
            [[9_000_000, 12_000, 12_000, 12_000]]
        );
        assert!(partition_values(&[12_000], 100).is_empty());
    }

    #[test]
    fn batches_respect_the_input_limit() {
        let mut values_sat = vec![200_000; 2 * MAX_SPEND_INPUT_COUNT];
        values_sat.push(12_000);
        let input_counts = Vec::from_iter(partition_values(&values_sat, 100).iter().map(Vec::len));
        assert_eq!(input_counts, [MAX_SPEND_INPUT_COUNT; 2]);
    }
}
