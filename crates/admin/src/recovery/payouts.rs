//! What the ledger shows to have left the accounts during a sweep.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Script, ScriptBuf, Transaction};
use lnquorum_ledger::{ConfirmedSpend, RpcError};
use lnquorum_protocol::RecoveryPlan;
use lnquorum_protocol::spend::Account;

use super::Recovery;

impl Recovery {
    /// Lists the confirmed, unspent outputs of all accounts.
    pub(super) fn list_account_outpoints(&self) -> BTreeSet<OutPoint> {
        (Account::ALL.into_iter())
            .flat_map(|account| {
                (self.chain_tracker).list_wallet_outputs(self.cluster().get_script(account))
            })
            .map(|(outpoint, _)| outpoint)
            .collect()
    }

    /// Returns the height of the latest payout that is confirmed, but not at `confirmation_depth`.
    ///
    /// The inputs of an earlier run's payout are not in `account_outpoints`, so up to `start_height` it
    /// is recognized by its lock time or `destination`. Anyone can imitate those, hence the bound.
    pub(super) async fn find_shallow_payout(
        &self,
        account_outpoints: &BTreeSet<OutPoint>,
        destination: &Script,
        start_height: u32,
    ) -> Result<Option<u32>, RpcError> {
        let rpc = self.chain_tracker.get_rpc();
        let (tip, depth) = (
            rpc.get_tip().await?,
            self.limits.get_limits().confirmation_depth,
        );
        let mut hash = tip.hash;
        for height in (0..=tip.height)
            .rev()
            .take(depth.saturating_sub(1) as usize)
        {
            let is_payout = |transaction: &Transaction| {
                let has_payout_form = matches!(&transaction.output[..], [output]
                    if *output.script_pubkey == *destination
                        || transaction.lock_time.to_consensus_u32() == RecoveryPlan::PAYOUT_LOCK_TIME);
                (has_payout_form && height <= start_height)
                    || (transaction.input.iter())
                        .any(|input| account_outpoints.contains(&input.previous_output))
            };
            let block = rpc.get_block(hash).await?;
            if block.txdata.iter().any(is_payout) {
                return Ok(Some(height));
            }
            hash = block.header.prev_blockhash;
        }
        Ok(None)
    }

    /// Returns what each foreign script has received from the confirmed transactions that spend only
    /// `account_outpoints`, or their change: a payout can confirm in the block of its parent.
    pub(super) async fn sum_payouts_sat(
        &self,
        account_outpoints: &BTreeSet<OutPoint>,
    ) -> Result<BTreeMap<ScriptBuf, u64>, RpcError> {
        let scripts = Account::ALL.map(|account| self.cluster().get_script(account));
        let (mut account_outpoints, mut spends) = (account_outpoints.clone(), BTreeMap::new());
        let mut unsearched = Vec::from_iter(account_outpoints.iter().copied());
        while !unsearched.is_empty() {
            let rpc = self.chain_tracker.get_rpc();
            let found = (rpc.find_confirmed_spends(&std::mem::take(&mut unsearched))).await?;
            for ConfirmedSpend { transaction, .. } in found.values() {
                let txid = transaction.compute_txid();
                let change = ((0..).zip(&transaction.output))
                    .filter(|(_, output)| scripts.contains(&&output.script_pubkey))
                    .map(|(vout, _)| OutPoint::new(txid, vout));
                unsearched.extend(change.filter(|outpoint| account_outpoints.insert(*outpoint)));
            }
            spends.extend(found);
        }
        let mut payouts_sat = BTreeMap::new();
        for (outpoint, ConfirmedSpend { transaction, .. }) in spends {
            let mut inputs = transaction.input.iter().map(|input| &input.previous_output);
            if inputs.next() == Some(&outpoint)
                && inputs.all(|input| account_outpoints.contains(input))
            {
                for output in &transaction.output {
                    *payouts_sat.entry(output.script_pubkey.clone()).or_default() +=
                        output.value.to_sat();
                }
            }
        }
        for script in scripts {
            payouts_sat.remove(script);
        }
        Ok(payouts_sat)
    }
}
