//! The payout of a recovery, which moves both accounts to the destination of the active plan.

use std::collections::BTreeSet;

use bitcoin::{FeeRate, Script, Transaction};
use lnquorum_ledger::MempoolEntry;
use lnquorum_protocol::RecoveryPlan;
use lnquorum_protocol::spend::{
    Account, ClaimCosts, MAX_SPEND_INPUT_COUNT, Purpose, SpendRequest, WALLET_INPUT_WEIGHT,
    WalletInput, compute_wallet_spend_weight,
};

use crate::fees::{FeeTarget, compute_fee_sat};
use crate::wallet::{DUST_LIMIT_SAT, TARGET_BLOCKS};
use crate::{OnChainError, Wallet};

impl Wallet {
    /// Pays every confirmed output that is worth its fee to `destination`, which must be that of the
    /// active recovery plan. A payout in the mempool is replaced if it pays another script, or less
    /// than the estimate. Call it once no channel needs the wallet for fees.
    pub async fn drain(&self, destination: &Script) -> Result<Vec<Transaction>, OnChainError> {
        let (rpc, cluster) = (self.follower.get_rpc(), self.backend.get_cluster());
        let limits = self.backend.get_limits();
        let max_feerate = FeeRate::from_sat_per_kwu(limits.max_bump_feerate_per_kw.into());
        let feerate = rpc.estimate_feerate(TARGET_BLOCKS).await?.min(max_feerate);
        let input_fee_sat = compute_fee_sat(feerate, WALLET_INPUT_WEIGHT);
        let mut payouts = Vec::new();
        for account in Account::ALL {
            let outputs = (self.follower.list_account_outputs(cluster, &[account])).await?;
            let inputs: Vec<_> = (outputs.iter())
                .filter(|output| output.spending_txid.is_none())
                .map(|output| output.input)
                .filter(|input| input_fee_sat <= limits.compute_max_claim_fee_sat(input.value_sat))
                .collect();
            for chunk in inputs.chunks(MAX_SPEND_INPUT_COUNT) {
                payouts.extend(
                    self.send_payout(destination, account, chunk, feerate, None)
                        .await?,
                );
            }
            for txid in
                BTreeSet::from_iter(outputs.iter().filter_map(|output| output.spending_txid))
            {
                let original = rpc.get_transaction(txid).await?;
                let inputs = self.get_coins(account).list_inputs_of(&original);
                // A claim has a channel's input, and a withdrawal has another lock time.
                let ([output], true, RecoveryPlan::PAYOUT_LOCK_TIME) = (
                    &original.output[..],
                    inputs.len() == original.input.len(),
                    original.lock_time.to_consensus_u32(),
                ) else {
                    continue;
                };
                let entry = rpc.get_mempool_entry(txid).await?;
                let higher_feerate =
                    FeeRate::from_sat_per_kwu(entry.compute_feerate().to_sat_per_kwu() + 1);
                let feerate = match output.script_pubkey == *destination {
                    true => feerate,
                    false => feerate.max(higher_feerate),
                };
                payouts.extend(
                    self.send_payout(destination, account, &inputs, feerate, Some(&entry))
                        .await?,
                );
            }
        }
        Ok(payouts)
    }

    /// Returns `None` if `inputs` are not worth their fee, if `original` pays `feerate`, or if no fee
    /// within the devices' caps replaces it.
    async fn send_payout(
        &self,
        destination: &Script,
        account: Account,
        inputs: &[WalletInput],
        feerate: FeeRate,
        original: Option<&MempoolEntry>,
    ) -> Result<Option<Transaction>, OnChainError> {
        let limits = self.backend.get_limits();
        let mut lease = self.get_coins(account).lease_inputs(inputs.iter().copied());
        let weight = compute_wallet_spend_weight(lease.inputs.len(), 1);
        let terms = ClaimCosts {
            weight,
            parent_weight: 0,
            parent_fee_sat: 0,
            max_fee_sat: limits.compute_max_bump_fee_sat(weight),
        };
        let value_sat = lease.sum_values_sat();
        let fee_sat = FeeTarget::new(feerate, original, None)
            .and_then(|target| target.compute_claim_fee_sat(&terms, 0))
            .filter(|&fee_sat| {
                value_sat >= fee_sat + DUST_LIMIT_SAT
                    && fee_sat <= limits.compute_max_claim_fee_sat(value_sat)
            });
        let Some(fee_sat) = fee_sat else {
            return Ok(None);
        };
        let request = SpendRequest {
            purpose: Purpose::Drain(destination.into()),
            wallet_inputs: lease.inputs.clone(),
            fee_sat,
            account,
        };
        let transaction = self.backend.sign_spend(request).await?;
        (self.follower.get_rpc().send_transaction(&transaction)).await?;
        lease.record_spend();
        Ok(Some(transaction))
    }
}
