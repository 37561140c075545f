//! Keeps a withdrawal tracked until it confirms, whichever process has broadcast it.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_ledger::{LedgerView, RpcError};
use lnquorum_protocol::Withdrawal;
use lnquorum_protocol::spend::{Account, WalletInput};

use crate::OnChainError;
use crate::coins::Coins;
use crate::mempool::find_transaction;
use crate::tracker::{ConflictPolicy, Restoration, SpendOwner, TrackedSpend};
use crate::withdrawal_files::WithdrawalFiles;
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

    /// Stores the withdrawals in `data_directory` from now on, and tracks those that it has.
    pub fn set_data_directory(&self, data_directory: &Path) {
        (self.withdrawal_files).get_or_init(|| WithdrawalFiles::new(data_directory));
    }

    pub(super) async fn store_withdrawal(
        &self,
        account: Account,
        transaction: &Transaction,
    ) -> io::Result<()> {
        match self.withdrawal_files.get() {
            Some(files) => files.store_transaction(account, transaction).await,
            None => Ok(()),
        }
    }

    /// Tracks the withdrawals that any process has stored, and deletes those with a final outcome.
    /// Call it before [`Self::list_withdrawal_inputs`].
    pub async fn load_withdrawals(&self) {
        if let Some(files) = self.withdrawal_files.get()
            && let Err(error) = self.track_stored_withdrawals(files).await
        {
            tracing::warn!(%error, "cannot load the stored withdrawals");
        }
    }

    async fn track_stored_withdrawals(&self, files: &WithdrawalFiles) -> io::Result<()> {
        let final_depth = Some(self.backend.get_limits().confirmation_depth.max(1));
        for (account, transaction) in files.list_transactions().await? {
            let is_final = transaction.input.iter().any(|input| {
                let depth = (self.follower).get_account_spend_depth(&input.previous_output);
                depth.into_found() >= final_depth
            });
            if is_final {
                files.remove_transaction(&transaction).await?;
            } else if !self.tracker.is_tracked(transaction.compute_txid()) {
                let spend = self.build_withdrawal_spend(account, transaction);
                // It must not displace a tracked transaction that has leased its first input.
                if spend.get_restoration() == Restoration::Allowed {
                    self.tracker.load_spend(spend);
                }
            }
        }
        Ok(())
    }

    /// Returns the tracked withdrawal that spends each outpoint, except the one with `own_lock_time`.
    /// No funding and no other withdrawal may take these inputs, also while the mempool lacks their spend.
    pub fn list_withdrawal_inputs(&self, own_lock_time: Option<u32>) -> HashMap<OutPoint, Txid> {
        let mut inputs = HashMap::new();
        for transaction in self.tracker.list_restored_transactions() {
            let lock_time = transaction.lock_time.to_consensus_u32();
            if Withdrawal::LOCK_TIMES.contains(&lock_time) && Some(lock_time) != own_lock_time {
                let txid = transaction.compute_txid();
                inputs
                    .extend((transaction.input.iter()).map(|input| (input.previous_output, txid)));
            }
        }
        inputs
    }

    /// Refuses a funding whose `inputs` include one of a withdrawal, which the mempool may lack.
    pub async fn check_withdrawal_conflict(
        &self,
        inputs: &[WalletInput],
    ) -> Result<(), OnChainError> {
        self.load_withdrawals().await;
        let reserved = self.list_withdrawal_inputs(None);
        match (inputs.iter()).find_map(|input| reserved.get_key_value(&input.outpoint)) {
            Some((outpoint, txid)) => Err(OnChainError::Refused(format!(
                "withdrawal {txid} spends input {outpoint} of the funding"
            ))),
            None => Ok(()),
        }
    }

    /// Looks for untracked withdrawals in the files and in the mempool at each block, until the future is dropped.
    /// They are from before a restart, or from a command that has exited.
    pub(super) async fn adopt_withdrawals(&self, role: Role) {
        let (mut changes, mut searched_height) = (self.follower.subscribe_changes(), None);
        changes.mark_changed();
        while role == Role::Node && changes.changed().await.is_ok() {
            let height = (self.follower.get_height()).filter(|_| self.follower.is_balance_known());
            if height.is_some() && height != searched_height {
                self.load_withdrawals().await;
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
        let spenders =
            (outputs.iter()).filter_map(|output| Some((output.spending_txid?, output.account)));
        for (txid, account) in BTreeMap::from_iter(spenders) {
            if !self.tracker.is_tracked(txid)
                && let Some(transaction) = find_transaction(self.follower.get_rpc(), txid).await
                && Withdrawal::LOCK_TIMES.contains(&transaction.lock_time.to_consensus_u32())
            {
                if let Err(error) = self.store_withdrawal(account, &transaction).await {
                    tracing::warn!(%txid, %error, "cannot store a withdrawal");
                }
                let spend = self.build_withdrawal_spend(account, transaction);
                self.tracker.adopt_spend(spend).await;
            }
        }
        Ok(())
    }
}
