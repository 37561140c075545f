//! Keeps a withdrawal tracked until it confirms, whichever process has broadcast it.

mod voter_copies;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_ledger::{LedgerView, RpcError};
use lnquorum_protocol::spend::{Account, WalletInput};
use lnquorum_protocol::{SignedWithdrawal, Withdrawal};

use self::voter_copies::WithdrawalReports;
use crate::OnChainError;
use crate::coins::Coins;
use crate::mempool::find_transaction;
use crate::tracker::{ConflictPolicy, Restoration, SpendOwner, TrackedSpend};
use crate::withdrawal_files::WithdrawalFiles;
use crate::{Role, Wallet};

/// By first input.
type Withdrawals = BTreeMap<OutPoint, Arc<SignedWithdrawal>>;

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

    /// Returns once this host and the voters have `transaction`, in place of any with its first input.
    pub(super) async fn store_withdrawal(
        &self,
        account: Account,
        transaction: &Transaction,
    ) -> Result<(), OnChainError> {
        let withdrawal = Arc::new(SignedWithdrawal {
            account,
            transaction: transaction.clone(),
        });
        let write_result = self.write_withdrawal_file(&withdrawal).await;
        self.send_withdrawal_to_voters(withdrawal, true).await?;
        write_result.map_err(|error| {
            OnChainError::Unavailable(format!(
                "cannot store the withdrawal in the data directory: {error}"
            ))
        })
    }

    async fn write_withdrawal_file(&self, withdrawal: &SignedWithdrawal) -> io::Result<()> {
        match self.withdrawal_files.get() {
            Some(files) => files.store_transaction(withdrawal).await,
            None => Ok(()),
        }
    }

    /// Tracks the withdrawals that any process on any host has stored. Call it before
    /// [`Self::list_withdrawal_inputs`]. After an error, only this host's are tracked.
    pub async fn load_withdrawals(&self) -> Result<(), OnChainError> {
        self.merge_withdrawals().await.map(drop)
    }

    /// [`Self::load_withdrawals`], and gives each one to the voters that lack it, as after a rotation.
    async fn replicate_withdrawals(&self) -> Result<(), OnChainError> {
        let (withdrawals, reports) = self.merge_withdrawals().await?;
        for (outpoint, withdrawal) in withdrawals {
            let versions = reports.versions.get(&outpoint).into_iter().flatten();
            if versions.map(|(count, _)| count).sum::<usize>() < reports.reporter_count {
                self.send_withdrawal_to_voters(withdrawal, false).await?;
            }
        }
        Ok(())
    }

    /// Tracks and returns one version for each first input: that of K voters, else this host's, else
    /// that of the most voters.
    async fn merge_withdrawals(&self) -> Result<(Withdrawals, WithdrawalReports), OnChainError> {
        let mut reports = self.read_withdrawal_reports().await;
        let mut withdrawals = self.read_withdrawal_files().await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot load the stored withdrawals");
            Withdrawals::new()
        });
        let threshold = usize::from(self.backend.get_cluster().threshold().k());
        for (outpoint, versions) in reports.iter_mut().flat_map(|found| &mut found.versions) {
            versions.sort_by_key(|(report_count, _)| Reverse(*report_count));
            let own = withdrawals.get(outpoint);
            let reported = (versions.iter())
                .take_while(|(count, version)| {
                    own.is_none_or(|own| *count >= threshold && own != version)
                })
                .find(|(_, version)| self.is_signed_withdrawal(version));
            if let Some((_, version)) = reported {
                if let Err(error) = self.write_withdrawal_file(version).await {
                    tracing::warn!(%error, "cannot store a withdrawal of another host");
                }
                withdrawals.insert(*outpoint, version.clone());
            }
        }
        for withdrawal in withdrawals.values() {
            let transaction = &withdrawal.transaction;
            if !self.tracker.is_tracked(transaction.compute_txid()) {
                let spend = self.build_withdrawal_spend(withdrawal.account, transaction.clone());
                // It must not displace a tracked transaction that has leased its first input.
                if spend.get_restoration() == Restoration::Allowed {
                    self.tracker.load_spend(spend);
                }
            }
        }
        Ok((withdrawals, reports?))
    }

    /// Also deletes the files of those with a final outcome.
    async fn read_withdrawal_files(&self) -> io::Result<Withdrawals> {
        let mut withdrawals = Withdrawals::new();
        let Some(files) = self.withdrawal_files.get() else {
            return Ok(withdrawals);
        };
        let confirmation_depth = self.backend.get_limits().confirmation_depth;
        for withdrawal in files.list_transactions().await? {
            if withdrawal.is_final(&self.chain_tracker, confirmation_depth) {
                files.remove_transaction(&withdrawal).await?;
            } else {
                withdrawals.insert(withdrawal.get_first_input(), Arc::new(withdrawal));
            }
        }
        Ok(withdrawals)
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
        self.load_withdrawals().await?;
        let reserved = self.list_withdrawal_inputs(None);
        match (inputs.iter()).find_map(|input| reserved.get_key_value(&input.outpoint)) {
            Some((outpoint, txid)) => Err(OnChainError::Refused(format!(
                "withdrawal {txid} spends input {outpoint} of the funding"
            ))),
            None => Ok(()),
        }
    }

    /// Looks for untracked withdrawals in the files, on the voters and in the mempool at each block, until
    /// the future is dropped. They are from before a restart, from another host, or from a command that has exited.
    pub(super) async fn adopt_withdrawals(&self, role: Role) {
        let (mut changes, mut searched_height) = (self.chain_tracker.subscribe_changes(), None);
        changes.mark_changed();
        while role == Role::Node && changes.changed().await.is_ok() {
            let height =
                (self.chain_tracker.get_height()).filter(|_| self.chain_tracker.is_balance_known());
            if height.is_some() && height != searched_height {
                let replication = self.replicate_withdrawals().await;
                match replication.and(self.search_withdrawals().await.map_err(Into::into)) {
                    Ok(()) => searched_height = height,
                    Err(error) => tracing::debug!(%error, "cannot search for withdrawals"),
                }
            }
        }
    }

    async fn search_withdrawals(&self) -> Result<(), RpcError> {
        let cluster = self.backend.get_cluster();
        let outputs = (self
            .chain_tracker
            .list_account_outputs(cluster, &Account::ALL))
        .await?;
        let spenders =
            (outputs.iter()).filter_map(|output| Some((output.spending_txid?, output.account)));
        for (txid, account) in BTreeMap::from_iter(spenders) {
            if !self.tracker.is_tracked(txid)
                && let Some(transaction) =
                    find_transaction(self.chain_tracker.get_rpc(), txid).await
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
