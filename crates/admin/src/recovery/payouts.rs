//! What the ledger shows to have left the accounts during a sweep.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, ScriptBuf};
use lnquorum_ledger::{ConfirmedSpend, RpcError};
use lnquorum_protocol::spend::Account;

use super::Recovery;

impl Recovery {
    /// Lists the confirmed, unspent outputs of both accounts.
    pub(super) fn list_account_outpoints(&self) -> BTreeSet<OutPoint> {
        (Account::ALL.into_iter())
            .flat_map(|account| {
                (self.follower).list_wallet_outputs(self.cluster().get_script(account))
            })
            .map(|(outpoint, _)| outpoint)
            .collect()
    }

    /// Returns what each foreign script has received from the confirmed transactions that spend only
    /// `account_outpoints`.
    pub(super) async fn sum_payouts_sat(
        &self,
        account_outpoints: &BTreeSet<OutPoint>,
    ) -> Result<BTreeMap<ScriptBuf, u64>, RpcError> {
        let outpoints = Vec::from_iter(account_outpoints.iter().copied());
        let spends = (self.follower.get_rpc().find_confirmed_spends(&outpoints)).await?;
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
        for account in Account::ALL {
            payouts_sat.remove(self.cluster().get_script(account));
        }
        Ok(payouts_sat)
    }
}
