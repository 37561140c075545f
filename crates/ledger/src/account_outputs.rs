//! The outputs of the cluster's accounts, with their spends in the mempool.

use bitcoin::Txid;
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::{Account, MAX_SPEND_INPUT_COUNT, WalletInput};

use crate::{ChainTracker, RpcError};

/// A confirmed output of an account that no block spends.
#[derive(Clone, Copy, Debug)]
pub struct AccountOutput {
    /// The account that it pays.
    pub account: Account,
    /// Its outpoint and value.
    pub input: WalletInput,
    /// The transaction in the mempool that spends it.
    pub spending_txid: Option<Txid>,
}

impl ChainTracker {
    /// Lists the outputs of `accounts`, by account and then by outpoint.
    pub async fn list_account_outputs(
        &self,
        cluster: &Cluster,
        accounts: &[Account],
    ) -> Result<Vec<AccountOutput>, RpcError> {
        let mut listed = Vec::new();
        for &account in accounts {
            let mut outputs = self.list_wallet_outputs(cluster.get_script(account));
            outputs.sort_unstable();
            for chunk in outputs.chunks(MAX_SPEND_INPUT_COUNT) {
                let outpoints = Vec::from_iter(chunk.iter().map(|(outpoint, _)| *outpoint));
                let spenders = self.get_rpc().get_mempool_spenders(&outpoints).await?;
                for (&(outpoint, value), spending_txid) in chunk.iter().zip(spenders) {
                    let value_sat = value.to_sat();
                    listed.push(AccountOutput {
                        account,
                        input: WalletInput {
                            outpoint,
                            value_sat,
                        },
                        spending_txid,
                    });
                }
            }
        }
        Ok(listed)
    }
}
