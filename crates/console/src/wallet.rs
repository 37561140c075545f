//! The wallet as the ledger shows it. Reading it needs no key and no voter.

use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient, RpcConfig};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use crate::AdminError;

/// Returns a ledger view that has the confirmed outputs of both accounts. bitcoind scans its
/// whole UTXO set for them, which has no timeout.
pub async fn follow_wallet(
    cluster: &Cluster,
    ledger: &RpcConfig,
) -> Result<ChainTracker, AdminError> {
    if ledger.url.is_empty() {
        let reason =
            "a light voter has no bitcoind; run this command with the operator's directory";
        return Err(AdminError::Refused(reason.into()));
    }
    let rpc = RpcClient::new(ledger)?;
    rpc.get_tip().await?;
    let config = ChainTrackerConfig::for_accounts(cluster, &Account::ALL);
    let chain_tracker = ChainTracker::start(rpc, config);
    (chain_tracker.wait_for_progress(|progress| progress.is_wallet_known)).await?;
    Ok(chain_tracker)
}
