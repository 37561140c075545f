//! The tracker of unconfirmed transactions.
//!
//! bitcoind announces what `submitpackage` accepts only once, even without a peer, and never restores
//! what it has evicted. So at each block the tracker reads a [`ChainSnapshot`] of each transaction's
//! inputs, and does what [`decide_action`] returns, until a spend is at `confirmation_depth`.
//!
//! It signs nothing and stores nothing. A [`SpendOwner`] chooses the fees, and passes its transactions
//! again after a restart.

mod decision;
mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, Transaction, Txid};
use futures::{StreamExt, stream};
use lnquorum_ledger::{ChainTracker, LedgerView, RpcError};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::decision::{Action, decide_action};
pub use self::decision::{ConflictPolicy, Restoration};
pub(crate) use self::snapshot::ChainSnapshot;
pub use self::snapshot::SpendStatus;

/// The delay after a failed read or submission.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CHECK_COUNT: usize = 64;

/// The code that has signed a tracked transaction.
pub trait SpendOwner: Send + Sync {
    /// Tells whether the tracker may submit the transaction although the mempool lacks it.
    fn get_restoration(&self) -> Restoration;

    /// Receives the version that the ledger has, or the error of the last submission.
    fn record_outcome(&self, _outcome: Result<Txid, RpcError>) {}
}

/// The owner of a transaction whose restoration never changes.
impl SpendOwner for Restoration {
    fn get_restoration(&self) -> Restoration {
        *self
    }
}

/// One signed version of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SpendVersion {
    /// The transaction.
    pub transaction: Transaction,
    /// A spend of one of its outputs that pays for it.
    pub child: Option<Transaction>,
}

impl From<Transaction> for SpendVersion {
    fn from(transaction: Transaction) -> Self {
        let child = None;
        Self { transaction, child }
    }
}

/// A transaction with its versions, which all have the same inputs.
pub struct TrackedSpend {
    versions: Vec<SpendVersion>,
    txids: Vec<Txid>,
    inputs: Vec<OutPoint>,
    conflict_policy: ConflictPolicy,
    owner: Arc<dyn SpendOwner>,
}

impl TrackedSpend {
    /// Returns a spend with one version.
    pub fn new(
        version: impl Into<SpendVersion>,
        conflict_policy: ConflictPolicy,
        owner: Arc<dyn SpendOwner>,
    ) -> Self {
        let version = version.into();
        let inputs = version.transaction.input.iter();
        Self {
            inputs: inputs.map(|input| input.previous_output).collect(),
            txids: vec![version.transaction.compute_txid()],
            versions: vec![version],
            conflict_policy,
            owner,
        }
    }

    /// Returns a spend that is only announced. After an eviction, the caller chooses what replaces it.
    pub fn for_announcement(
        version: impl Into<SpendVersion>,
        conflict_policy: ConflictPolicy,
    ) -> Self {
        Self::new(version, conflict_policy, Arc::new(Restoration::Denied))
    }

    /// Adds a version that is submitted if the ledger rejects all earlier ones.
    pub fn with_fallback(mut self, transaction: Transaction) -> Self {
        self.txids.push(transaction.compute_txid());
        self.versions.push(transaction.into());
        self
    }

    pub(crate) fn get_restoration(&self) -> Restoration {
        self.owner.get_restoration()
    }

    /// Returns the key in [`Tracker::entries`]. Spends with equal keys conflict, so only one is tracked.
    fn get_key(&self) -> Option<OutPoint> {
        self.inputs.first().copied()
    }
}

/// Why [`Tracker::submit_spend`] failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SubmitError {
    /// Nothing was submitted.
    #[error("another transaction in the mempool spends input {0}")]
    Conflict(OutPoint),
    /// Nothing was submitted, because the read of the mempool failed.
    #[error(transparent)]
    UnreadMempool(RpcError),
    /// The submission failed. Only a rejection proves that the ledger has relayed nothing.
    #[error(transparent)]
    Ledger(RpcError),
}

impl From<SubmitError> for crate::OnChainError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Conflict(_) => Self::Unavailable(error.to_string()),
            SubmitError::UnreadMempool(error) | SubmitError::Ledger(error) => error.into(),
        }
    }
}

/// Announces and restores unconfirmed transactions.
pub struct Tracker {
    get_confirmation_depth: Box<dyn Fn() -> u32 + Send + Sync>,
    chain_tracker: ChainTracker,
    entries: Mutex<BTreeMap<Option<OutPoint>, Entry>>,
}

struct Entry {
    spend: Arc<TrackedSpend>,
    /// The height at the last check or submission.
    checked_height: Option<u32>,
    retry_at: Option<Instant>,
    /// Whether it is from a file, so that this process may not have announced it.
    is_loaded: bool,
}

impl Tracker {
    pub(crate) fn new(
        chain_tracker: ChainTracker,
        get_confirmation_depth: impl Fn() -> u32 + Send + Sync + 'static,
    ) -> Self {
        Self {
            get_confirmation_depth: Box::new(get_confirmation_depth),
            chain_tracker,
            entries: Mutex::default(),
        }
    }

    /// Reads the status of the transaction `txid`, whose inputs are `outpoints`.
    pub async fn read_status(&self, txid: Txid, outpoints: &[OutPoint]) -> SpendStatus {
        (ChainSnapshot::read_index(&self.chain_tracker, outpoints).await)
            .compute_status(outpoints, |spender| spender == txid)
    }

    /// Submits the newly signed `spend`, and tracks it if the ledger accepts it. Under
    /// [`ConflictPolicy::Yield`] it replaces only `replaced_txid`.
    pub async fn submit_spend(
        &self,
        spend: TrackedSpend,
        replaced_txid: Option<Txid>,
    ) -> Result<Txid, SubmitError> {
        // Signing takes time, so the caller's own read is outdated.
        if spend.conflict_policy == ConflictPolicy::Yield {
            let snapshot = ChainSnapshot::read_index(&self.chain_tracker, &spend.inputs).await;
            let is_replaceable = |txid| spend.txids.contains(&txid) || Some(txid) == replaced_txid;
            let conflict = snapshot.find_mempool_conflict(is_replaceable);
            if let Some(outpoint) = conflict.map_err(SubmitError::UnreadMempool)? {
                return Err(SubmitError::Conflict(outpoint));
            }
        }
        let txid = (self
            .submit_versions(&spend.versions, spend.conflict_policy)
            .await)
            .map_err(SubmitError::Ledger)?;
        self.insert_spend(spend);
        Ok(txid)
    }

    /// Submits a commitment, or a claim with the commitment `parent` for which it pays, and announces both
    /// from then on. The mempool's rules decide any conflict, and the resolver signs anew after an eviction.
    pub(crate) async fn submit_claim(
        &self,
        transaction: &Transaction,
        parent: Option<&Transaction>,
    ) -> Result<(), RpcError> {
        let version = SpendVersion {
            transaction: parent.unwrap_or(transaction).clone(),
            child: parent.map(|_| transaction.clone()),
        };
        (self.submit_versions(&[version], ConflictPolicy::Replace)).await?;
        // Another process can replace the child alone, so each has its own entry.
        for transaction in parent.into_iter().chain([transaction]) {
            self.adopt_claim(transaction.clone());
        }
        Ok(())
    }

    /// Announces a commitment or a claim that the mempool has, from the next block on.
    pub(crate) fn adopt_claim(&self, transaction: Transaction) {
        self.insert_spend(TrackedSpend::for_announcement(
            transaction,
            ConflictPolicy::Replace,
        ));
    }

    /// Tracks `spend`, which is from a file, from the next block on.
    pub(crate) fn load_spend(&self, spend: TrackedSpend) {
        self.insert_entry(spend, true);
    }

    /// Tells whether `txid` is a version of a tracked transaction.
    pub(crate) fn is_tracked(&self, txid: Txid) -> bool {
        (self.entries.lock().values()).any(|entry| entry.spend.txids.contains(&txid))
    }

    /// Tracks `spend`, whatever the ledger answers, and returns after its first check.
    pub async fn track_spend(&self, spend: TrackedSpend) {
        self.check_spend(self.insert_spend(spend)).await;
    }

    /// Like [`Self::track_spend`], for a transaction that the caller has found in the mempool. It does
    /// nothing if the same versions are tracked.
    pub async fn adopt_spend(&self, spend: TrackedSpend) {
        let is_tracked = (self.entries.lock().get(&spend.get_key()))
            .is_some_and(|entry| !entry.is_loaded && entry.spend.versions == spend.versions);
        if !is_tracked {
            self.track_spend(spend).await;
        }
    }

    /// Lists the preferred version of each tracked transaction whose restoration is not denied.
    pub(crate) fn list_restored_transactions(&self) -> Vec<Transaction> {
        let entries = self.entries.lock();
        (entries.values().map(|entry| &entry.spend))
            .filter(|spend| spend.owner.get_restoration() != Restoration::Denied)
            .map(|spend| spend.versions[0].transaction.clone())
            .collect()
    }

    /// Checks each transaction at each block, until the future is dropped.
    pub(crate) async fn run(&self) {
        let mut changes = self.chain_tracker.subscribe_changes();
        loop {
            let (height, now) = (self.chain_tracker.get_height(), Instant::now());
            let is_due = |entry: &&Entry| {
                height.is_some() && entry.checked_height != height
                    || entry.retry_at.is_some_and(|time| time <= now)
            };
            let checks = Vec::from_iter(
                (self.entries.lock().values().filter(is_due))
                    .map(|entry| self.check_spend(entry.spend.clone())),
            );
            let checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECK_COUNT);
            checks.collect::<()>().await;
            let retry_at = (self.entries.lock().values())
                .filter_map(|entry| entry.retry_at)
                .fold(Instant::now() + RETRY_INTERVAL, Instant::min);
            drop(tokio::time::timeout_at(retry_at, changes.changed()).await);
        }
    }

    /// A spend that is only announced displaces none that is restored. Otherwise the resolver, which
    /// knows one version of a reorganized mutual close, would end the restoration of a later one.
    fn insert_spend(&self, spend: TrackedSpend) -> Arc<TrackedSpend> {
        self.insert_entry(spend, false)
    }

    fn insert_entry(&self, spend: TrackedSpend, is_loaded: bool) -> Arc<TrackedSpend> {
        let spend = Arc::new(spend);
        let entry = Entry {
            spend: spend.clone(),
            checked_height: self.chain_tracker.get_height(),
            retry_at: None,
            is_loaded,
        };
        let mut entries = self.entries.lock();
        let is_restored =
            |tracked: &Entry| tracked.spend.owner.get_restoration() == Restoration::Allowed;
        if spend.owner.get_restoration() != Restoration::Denied
            || !entries.get(&spend.get_key()).is_some_and(is_restored)
        {
            entries.insert(spend.get_key(), entry);
        }
        spend
    }

    async fn check_spend(&self, spend: Arc<TrackedSpend>) {
        let height = self.chain_tracker.get_height();
        let status = (ChainSnapshot::read_index(&self.chain_tracker, &spend.inputs).await)
            .compute_status(&spend.inputs, |txid| spend.txids.contains(&txid));
        // A newer spend may have replaced this one during the read.
        let is_current = |entry: &Entry| Arc::ptr_eq(&entry.spend, &spend);
        if !(self.entries.lock().get(&spend.get_key())).is_some_and(is_current) {
            return;
        }
        let mut action = decide_action(
            &status,
            &spend.txids,
            spend.owner.get_restoration(),
            spend.conflict_policy,
            (self.get_confirmation_depth)(),
        );
        let mut outcome = match status {
            SpendStatus::Accepted { txid, .. } => Some(Ok(txid)),
            _ => None,
        };
        if let Action::Submit(indexes) = action.clone() {
            match self
                .submit_versions(&spend.versions[indexes], spend.conflict_policy)
                .await
            {
                Ok(txid) => outcome = Some(Ok(txid)),
                Err(error) => {
                    tracing::debug!(txid = %spend.txids[0], ?status, %error, "cannot submit a transaction again");
                    action = Action::Retry;
                    outcome.get_or_insert(Err(error));
                }
            }
        }
        if let Some(outcome) = outcome {
            spend.owner.record_outcome(outcome);
        }
        let mut entries = self.entries.lock();
        let Some(entry) = (entries.get_mut(&spend.get_key())).filter(|entry| is_current(entry))
        else {
            return;
        };
        entry.checked_height = height;
        entry.retry_at = (action == Action::Retry).then(|| Instant::now() + RETRY_INTERVAL);
        if action == Action::Remove {
            entries.remove(&spend.get_key());
        }
    }

    /// Returns the first of `versions` that the ledger accepts, or the error of the last.
    async fn submit_versions(
        &self,
        versions: &[SpendVersion],
        conflict_policy: ConflictPolicy,
    ) -> Result<Txid, RpcError> {
        let rpc = self.chain_tracker.get_rpc();
        let mut last_error = RpcError::Malformed("a tracked transaction has no version".into());
        for SpendVersion { transaction, child } in versions {
            let result = match conflict_policy {
                // Its owner releases the inputs after a rejection.
                ConflictPolicy::Yield => rpc.send_transaction_strictly(transaction).await,
                // Its owner raises the fee after a rejection, also while `submitpackage` hangs.
                ConflictPolicy::Replace => rpc.send_transaction(transaction).await,
            };
            // A package has no carve-out, so the peer's descendants could keep the child out of one.
            let result = match (result, child) {
                (result, None) => result,
                (Ok(()), Some(child)) => rpc.send_transaction(child).await,
                (Err(_), Some(child)) => rpc.submit_package(&[transaction, child]).await,
            };
            match result {
                Ok(()) => return Ok(transaction.compute_txid()),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }
}
