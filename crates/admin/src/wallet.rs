//! The wallet as the ledger shows it. Reading it needs no key and no voter.

use std::time::Duration;

use lnquorum_chain::{Follower, FollowerConfig, RpcClient, RpcConfig};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use crate::AdminError;

/// bitcoind scans its whole UTXO set for the wallet's outputs.
const SYNC_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns a ledger view that has the confirmed outputs of both accounts.
pub async fn follow_wallet(cluster: &Cluster, ledger: &RpcConfig) -> Result<Follower, AdminError> {
    let rpc = RpcClient::new(ledger)?;
    rpc.get_tip().await?;
    let config = FollowerConfig::for_accounts(cluster, &Account::ALL);
    let follower = Follower::start(rpc, config);
    wait_until_synced(&follower).await?;
    Ok(follower)
}

pub(crate) async fn wait_until_synced(follower: &Follower) -> Result<(), AdminError> {
    tokio::time::timeout(SYNC_TIMEOUT, follower.wait_until_synced())
        .await
        .map_err(|_| {
            AdminError::Unavailable(format!(
                "the ledger view is not synchronized after {SYNC_TIMEOUT:?}"
            ))
        })
}
