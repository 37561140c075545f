//! Keeps a withdrawal tracked until it confirms, whichever process has broadcast it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::Transaction;
use lnquorum_ledger::{LedgerView, RpcError};
use lnquorum_protocol::Withdrawal;
use lnquorum_protocol::spend::Account;

use crate::coins::Coins;
use crate::mempool::find_transaction;
use crate::tracker::{ConflictPolicy, Restoration, SpendOwner, TrackedSpend};
use crate::{Role, Wallet};

/// Has the tracker restore a withdrawal while its inputs are free. It leases none, because a claim
/// may need them.
struct WithdrawalOwner {
    coins: Arc<Coins>,
    transaction: Transaction,
}

impl SpendOwner for WithdrawalOwner {
    fn get_restoration(&self) -> Restoration {
        let unspent_inputs = self.coins.list_inputs_of(&self.transaction);
        if unspent_inputs.len() < self.transaction.input.len() {
            Restoration::Denied
        } else if self.coins.is_any_leased(&unspent_inputs) {
            Restoration::Deferred
        } else {
            Restoration::Allowed
        }
    }
}

impl Wallet {
    pub(super) fn build_withdrawal_spend(
        &self,
        account: Account,
        transaction: Transaction,
    ) -> TrackedSpend {
        let owner = WithdrawalOwner {
            coins: self.get_coins(account).clone(),
            transaction: transaction.clone(),
        };
        TrackedSpend::new(transaction, ConflictPolicy::Yield, Arc::new(owner))
    }

    /// Returns the evicted withdrawals to the mempool now. Call it before the selection of a funding's
    /// inputs, which would otherwise take theirs. One that the ledger rejects blocks no funding.
    pub async fn restore_withdrawals(&self) {
        self.tracker.check_spends(Withdrawal::LOCK_TIMES).await;
    }

    /// Looks for untracked withdrawals in the mempool at each block, until the future is dropped.
    /// They are from before a restart, or from a command that has exited.
    pub(super) async fn adopt_withdrawals(&self, role: Role) {
        let (mut changes, mut searched_height) = (self.follower.subscribe_changes(), None);
        changes.mark_changed();
        while role == Role::Node && changes.changed().await.is_ok() {
            let height = (self.follower.get_height()).filter(|_| self.follower.is_balance_known());
            if height.is_some() && height != searched_height {
                match self.search_withdrawals().await {
                    Ok(()) => searched_height = height,
                    Err(error) => {
                        tracing::debug!(%error, "cannot search the mempool for withdrawals")
                    }
                }
            }
        }
    }

    async fn search_withdrawals(&self) -> Result<(), RpcError> {
        let cluster = self.backend.get_cluster();
        let outputs = (self.follower.list_account_outputs(cluster, &Account::ALL)).await?;
        let tracked_txids = BTreeSet::from_iter(self.tracker.list_txids());
        let spenders =
            (outputs.iter()).filter_map(|output| Some((output.spending_txid?, output.account)));
        for (txid, account) in BTreeMap::from_iter(spenders) {
            if !tracked_txids.contains(&txid)
                && let Some(transaction) = find_transaction(self.follower.get_rpc(), txid).await
                && Withdrawal::LOCK_TIMES.contains(&transaction.lock_time.to_consensus_u32())
            {
                let spend = self.build_withdrawal_spend(account, transaction);
                self.tracker.adopt_spend(spend).await;
            }
        }
        Ok(())
    }
}
