//! The wallet as the ledger shows it. Reading it needs no key and no voter.

use std::time::Duration;

use bitcoin::ScriptBuf;
use lnquorum_chain::{Follower, FollowerConfig, RpcClient, RpcConfig};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Cluster, Withdrawal};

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

/// Builds a withdrawal that is tied to the largest output of `account` without a spend in the
/// mempool. From the fee reserve, it can spend only that output.
pub async fn plan_withdrawal(
    cluster: &Cluster,
    account: Account,
    follower: &Follower,
    script_pubkey: ScriptBuf,
    amount_sat: u64,
    max_fee_sat: u64,
) -> Result<Withdrawal, AdminError> {
    let outputs = follower.list_wallet_outputs(cluster.get_script(account));
    let outpoints: Vec<_> = outputs.iter().map(|(outpoint, _)| *outpoint).collect();
    let spenders = follower.get_rpc().get_mempool_spenders(&outpoints).await?;
    let unspent = outputs
        .into_iter()
        .zip(spenders)
        .filter(|(_, spender)| spender.is_none());
    let unspent: Vec<_> = unspent
        .map(|((outpoint, value), _)| (value.to_sat(), outpoint))
        .collect();
    let values_sat = unspent.iter().map(|(value_sat, _)| *value_sat);
    let (source, balance_sat) = match account {
        Account::Wallet => ("wallet", values_sat.sum()),
        Account::FeeReserve => ("largest reserve output", values_sat.max().unwrap_or(0)),
    };
    match unspent.into_iter().max() {
        Some((_, required_input)) if amount_sat < balance_sat => Ok(Withdrawal {
            script_pubkey,
            amount_sat,
            max_fee_sat,
            required_input,
        }),
        _ => Err(AdminError::Refused(format!(
            "amount_sat {amount_sat} and a fee exceed the {source}'s {balance_sat} confirmed, unspent sat"
        ))),
    }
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
