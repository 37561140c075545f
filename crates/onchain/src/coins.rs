//! Selection of wallet outputs, so that concurrent transactions never limit one.
//!
//! A lease excludes an output within this process. The mempool excludes it across processes and
//! restarts: each candidate is checked against the ledger after it is leased.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, Txid};
use lnquorum_ledger::{ChainTracker, LedgerView};
use lnquorum_protocol::spend::WalletInput;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::OnChainError;
use crate::mempool::find_spenders;
use crate::preemption::HolderCache;

/// The most wallet inputs that selection gives one transaction.
pub(super) const MAX_SELECTED_COUNT: usize = 128;
/// Below bitcoind's limit of 25 unconfirmed ancestors.
const MAX_UNCONFIRMED_DEPTH: u32 = 20;
/// The least time between two comparisons of all outputs with the mempool.
const MIN_SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// Which unconfirmed change a transaction may spend when confirmed outputs do not suffice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Unconfirmed {
    /// None: the carve-out and packages allow only one unconfirmed parent, and a replacement no new one.
    Never,
    /// None, and the ledger must report each output as unspent. A funding's txid is fixed, and an
    /// evicted parent whose change it spends could get no child that pays for its return.
    NeverWithLedgerCheck,
    /// That of transactions which can still be replaced under a child that pays `fee_sat`. The child
    /// is rebuilt if it is evicted.
    WithBudget { fee_sat: u64 },
}

/// How much of an account's confirmed value unconfirmed transactions may spend, with a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SpendingLimit {
    All,
    Half,
    /// Half, or one output of any value.
    HalfOrOne,
}

/// The outputs of one account that are not leased.
pub(super) struct Coins {
    pub script: ScriptBuf,
    pub holder_cache: HolderCache,
    chain_tracker: ChainTracker,
    pool: Mutex<Pool>,
    /// If set, the only outputs that count as this account's. It is locked after `pool`.
    allowed_outpoints: Mutex<Option<BTreeSet<OutPoint>>>,
    /// Held while the pool is compared with the mempool.
    sync_lock: tokio::sync::Mutex<()>,
}

struct Pool {
    changes: watch::Receiver<()>,
    height: Option<u32>,
    /// Ordered by value, then by a hash that differs between processes.
    confirmed: BTreeSet<(u64, u64, OutPoint)>,
    /// The start time, which salts that hash.
    salt: Duration,
    /// The change of the transactions that this process broadcast at the current height.
    unconfirmed: BTreeMap<OutPoint, Change>,
    leased: BTreeSet<OutPoint>,
    /// The inputs of another process's fundings, which are selected only if no other output suffices.
    funding_inputs: BTreeSet<OutPoint>,
    /// The total of the confirmed outputs, whether in use or not.
    total_sat: u64,
    /// When `confirmed` last left out exactly the outputs that the mempool spends.
    synced_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Change {
    value_sat: u64,
    /// An input of the transaction, by which the mempool shows whether it still has it.
    parent_input: OutPoint,
    depth: u32,
    /// The most that further descendants may pay.
    budget_sat: u64,
}

/// Outputs that no other transaction of this process selects until the lease is dropped.
pub(super) struct Lease {
    coins: Arc<Coins>,
    pub inputs: Vec<WalletInput>,
    /// Limits [`Self::select_inputs`].
    pub limit: SpendingLimit,
    pub max_input_count: usize,
    /// [`Self::select_inputs`] treats these as spent.
    pub excluded_outpoints: BTreeSet<OutPoint>,
    unconfirmed: BTreeMap<OutPoint, Change>,
}

impl Coins {
    pub fn new(chain_tracker: ChainTracker, script: ScriptBuf) -> Arc<Self> {
        let mut changes = chain_tracker.subscribe_changes();
        changes.mark_changed();
        let pool = Pool {
            changes,
            height: None,
            confirmed: BTreeSet::new(),
            salt: chain_tracker.get_rpc().get_time(),
            unconfirmed: BTreeMap::new(),
            leased: BTreeSet::new(),
            funding_inputs: BTreeSet::new(),
            total_sat: 0,
            synced_at: None,
        };
        Arc::new(Self {
            script,
            holder_cache: HolderCache::default(),
            chain_tracker,
            pool: Mutex::new(pool),
            allowed_outpoints: Mutex::default(),
            sync_lock: tokio::sync::Mutex::default(),
        })
    }

    /// Lists the confirmed outputs that no confirmed transaction spends, leased ones too.
    pub fn list_outputs(&self) -> Vec<(OutPoint, Amount)> {
        let mut outputs = self.chain_tracker.list_wallet_outputs(&self.script);
        outputs.retain(|(outpoint, _)| self.is_allowed(outpoint));
        outputs
    }

    /// Hides all outputs but `outpoints` from the selection and from the lists.
    pub fn restrict_outputs(&self, outpoints: BTreeSet<OutPoint>) {
        *self.allowed_outpoints.lock() = Some(outpoints);
        self.pool.lock().changes.mark_changed();
    }

    pub fn is_allowed(&self, outpoint: &OutPoint) -> bool {
        (self.allowed_outpoints.lock().as_ref()).is_none_or(|allowed| allowed.contains(outpoint))
    }

    /// Lists the values of [`Self::list_outputs`] in ascending order.
    pub fn list_values_sat(&self) -> Vec<u64> {
        let mut values_sat =
            Vec::from_iter(self.list_outputs().iter().map(|(_, value)| value.to_sat()));
        values_sat.sort_unstable();
        values_sat
    }

    /// Has selection try `outpoints` last. A lease would deny them to a claim that has no other input.
    pub fn set_funding_inputs(&self, outpoints: BTreeSet<OutPoint>) {
        self.pool.lock().funding_inputs = outpoints;
    }

    /// Leases those of `inputs` that are not leased, without any check.
    pub fn lease_inputs(self: &Arc<Self>, inputs: impl IntoIterator<Item = WalletInput>) -> Lease {
        let mut inputs = Vec::from_iter(inputs);
        let mut pool = self.pool.lock();
        inputs.retain(|input| pool.leased.insert(input.outpoint));
        for input in &inputs {
            let key = pool.build_key(input);
            pool.confirmed.remove(&key);
        }
        Lease {
            coins: self.clone(),
            inputs,
            limit: SpendingLimit::All,
            max_input_count: MAX_SELECTED_COUNT,
            excluded_outpoints: BTreeSet::new(),
            unconfirmed: BTreeMap::new(),
        }
    }

    /// Tells whether a transaction of this process has leased one of `inputs`.
    pub fn is_any_leased(&self, inputs: &[WalletInput]) -> bool {
        let pool = self.pool.lock();
        (inputs.iter()).any(|input| pool.leased.contains(&input.outpoint))
    }

    /// Lists the confirmed outputs of this account that `transaction` spends.
    pub fn list_inputs_of(&self, transaction: &Transaction) -> Vec<WalletInput> {
        let inputs = transaction.input.iter().filter_map(|input| {
            let output = self
                .chain_tracker
                .get_unspent_output(&input.previous_output)
                .into_found()?
                .output;
            (output.script_pubkey == self.script && self.is_allowed(&input.previous_output)).then(
                || WalletInput {
                    outpoint: input.previous_output,
                    value_sat: output.value.to_sat(),
                },
            )
        });
        inputs.collect()
    }

    /// Lists the confirmed outputs of this account that the mempool's `txid` spends, without `getrawtransaction`.
    pub async fn list_outputs_spent_by(&self, txid: Txid) -> Vec<WalletInput> {
        let outputs = self.list_outputs();
        let outpoints = Vec::from_iter(outputs.iter().map(|(outpoint, _)| *outpoint));
        let spenders = find_spenders(self.chain_tracker.get_rpc(), &outpoints).await;
        (outputs.into_iter().zip(spenders))
            .filter(|(_, spender)| *spender == Some(txid))
            .map(|((outpoint, value), _)| WalletInput {
                outpoint,
                value_sat: value.to_sat(),
            })
            .collect()
    }

    /// Takes the outputs that the mempool spends out of the pool, and returns to it those whose
    /// spend has been evicted.
    async fn sync_with_mempool(&self) {
        let _guard = self.sync_lock.lock().await;
        {
            let mut pool = self.pool.lock();
            pool.refresh(self);
            if (pool.synced_at).is_some_and(|time| time.elapsed() < MIN_SYNC_INTERVAL) {
                return;
            }
        }
        let outputs = self.list_outputs();
        let outpoints = Vec::from_iter(outputs.iter().map(|(outpoint, _)| *outpoint));
        let spenders = self
            .chain_tracker
            .get_rpc()
            .get_mempool_spenders(&outpoints)
            .await;
        let mut pool = self.pool.lock();
        pool.synced_at = Some(Instant::now());
        if let Ok(spenders) = spenders {
            let unspent = outputs
                .into_iter()
                .zip(spenders)
                .filter(|(_, spender)| spender.is_none());
            pool.set_confirmed(unspent.map(|(output, _)| output));
        }
    }

    /// Leases the smallest output of at least `value_sat`, else the largest.
    fn take_candidate(
        &self,
        value_sat: u64,
        unconfirmed: Unconfirmed,
        limit: SpendingLimit,
    ) -> Option<(WalletInput, Option<Change>)> {
        let mut pool = self.pool.lock();
        pool.refresh(self);
        let mut candidates = pool.confirmed.range((value_sat, 0, OutPoint::null())..);
        let sufficient = (candidates.clone())
            .find(|(.., outpoint)| !pool.funding_inputs.contains(outpoint))
            .filter(|(value_sat, ..)| pool.is_within_share(*value_sat, limit))
            .or_else(|| candidates.next())
            .copied();
        let largest = pool.confirmed.last();
        let confirmed = (sufficient.or(largest.copied()))
            .filter(|(value_sat, ..)| pool.is_within_share(*value_sat, limit));
        let is_usable = |change: &Change| {
            change.depth < MAX_UNCONFIRMED_DEPTH
                && match unconfirmed {
                    Unconfirmed::Never | Unconfirmed::NeverWithLedgerCheck => false,
                    Unconfirmed::WithBudget { fee_sat } => fee_sat <= change.budget_sat,
                }
        };
        let change = sufficient
            .is_none()
            .then(|| {
                pool.unconfirmed
                    .iter()
                    .filter(|(_, change)| is_usable(change))
                    .max_by_key(|(_, change)| change.value_sat)
            })
            .flatten();
        let candidate = match change.map(|(outpoint, change)| (*outpoint, *change)) {
            Some((outpoint, change))
                if confirmed.is_none_or(|(largest_sat, ..)| change.value_sat > largest_sat) =>
            {
                pool.unconfirmed.remove(&outpoint);
                (
                    WalletInput {
                        outpoint,
                        value_sat: change.value_sat,
                    },
                    Some(change),
                )
            }
            _ => {
                let (value_sat, _, outpoint) = pool.confirmed.take(&confirmed?)?;
                (
                    WalletInput {
                        outpoint,
                        value_sat,
                    },
                    None,
                )
            }
        };
        pool.leased.insert(candidate.0.outpoint);
        Some(candidate)
    }

    /// Tells whether the ledger has `outpoint` unspent. The mempool is asked first, so a spend that
    /// confirms between the two calls is seen by one of them.
    async fn is_spendable(
        &self,
        outpoint: OutPoint,
        change: Option<Change>,
    ) -> Result<bool, OnChainError> {
        let rpc = self.chain_tracker.get_rpc();
        let outpoints = Vec::from_iter(
            [outpoint]
                .into_iter()
                .chain(change.map(|change| change.parent_input)),
        );
        Ok(match rpc.get_mempool_spenders(&outpoints).await?[..] {
            [None, parent] if parent == Some(outpoint.txid) => true,
            [None, ..] => rpc
                .get_unspent_outputs(&[outpoint])
                .await?
                .iter()
                .all(Option::is_some),
            _ => false,
        })
    }
}

impl Pool {
    fn build_key(&self, input: &WalletInput) -> (u64, u64, OutPoint) {
        (
            input.value_sat,
            BuildHasherDefault::<DefaultHasher>::default().hash_one((self.salt, input.outpoint)),
            input.outpoint,
        )
    }

    fn refresh(&mut self, coins: &Coins) {
        if !self.changes.has_changed().unwrap_or(false) {
            return;
        }
        self.changes.mark_unchanged();
        let height = coins.chain_tracker.get_height();
        if std::mem::replace(&mut self.height, height) != height {
            self.unconfirmed.clear();
        }
        let outputs = coins.list_outputs();
        self.total_sat = outputs.iter().map(|(_, value)| value.to_sat()).sum();
        self.synced_at = None;
        self.set_confirmed(outputs.into_iter());
    }

    fn set_confirmed(&mut self, outputs: impl Iterator<Item = (OutPoint, Amount)>) {
        let outputs = outputs.filter(|(outpoint, _)| {
            !self.leased.contains(outpoint) && !self.unconfirmed.contains_key(outpoint)
        });
        self.confirmed = outputs
            .map(|(outpoint, value)| {
                self.build_key(&WalletInput {
                    outpoint,
                    value_sat: value.to_sat(),
                })
            })
            .collect();
    }

    /// Tells whether `limit` allows the spend of one more confirmed output, of `value_sat`.
    fn is_within_share(&self, value_sat: u64, limit: SpendingLimit) -> bool {
        if limit == SpendingLimit::All {
            return true;
        }
        let free_sat: u64 = self.confirmed.iter().map(|(value_sat, ..)| value_sat).sum();
        2 * (free_sat - value_sat) >= self.total_sat
            || limit == SpendingLimit::HalfOrOne && free_sat == self.total_sat
    }
}

impl Lease {
    pub fn sum_values_sat(&self) -> u64 {
        self.inputs.iter().map(|input| input.value_sat).sum()
    }

    /// Adds outputs until there is at least one, and their total is at least
    /// `compute_required_sat(input_count)`.
    pub async fn select_inputs(
        &mut self,
        unconfirmed: Unconfirmed,
        compute_required_sat: impl Fn(usize) -> u64,
    ) -> Result<(), OnChainError> {
        let mut is_synced = self.limit != SpendingLimit::All;
        if is_synced {
            self.coins.sync_with_mempool().await;
        }
        while self.inputs.is_empty()
            || self.sum_values_sat() < compute_required_sat(self.inputs.len())
        {
            let required_sat = compute_required_sat(self.inputs.len() + 1);
            let missing_sat = required_sat.saturating_sub(self.sum_values_sat());
            let candidate = (self.inputs.len() < self.max_input_count).then(|| {
                self.coins
                    .take_candidate(missing_sat, unconfirmed, self.limit)
            });
            let Some((input, change)) = candidate.flatten() else {
                if std::mem::replace(&mut is_synced, true) {
                    return Err(OnChainError::InsufficientFunds { required_sat });
                }
                self.coins.sync_with_mempool().await;
                continue;
            };
            self.inputs.push(input);
            self.unconfirmed
                .extend(change.map(|change| (input.outpoint, change)));
            let is_spendable = match self.coins.is_spendable(input.outpoint, change).await {
                // A claim cannot wait for the ledger's answer, and at worst it is rejected.
                Err(_) if unconfirmed != Unconfirmed::NeverWithLedgerCheck => true,
                result => result?,
            };
            if !is_spendable || self.excluded_outpoints.contains(&input.outpoint) {
                self.inputs.pop();
                self.coins.pool.lock().leased.remove(&input.outpoint);
            }
        }
        Ok(())
    }

    /// Ends the lease of the inputs of the accepted `transaction`, and offers its last output, the
    /// change, to later transactions.
    pub fn record_broadcast(self, transaction: &Transaction) {
        self.offer_change(transaction, u64::MAX);
    }

    /// Like [`Self::record_broadcast`], for a claim that pays `fee_sat` and whose descendants may
    /// pay `budget_sat`.
    pub fn record_claim(self, transaction: &Transaction, fee_sat: u64, budget_sat: u64) {
        let budgets =
            (self.unconfirmed.values()).map(|parent| parent.budget_sat.saturating_sub(fee_sat));
        let budget_sat = budgets.fold(budget_sat, u64::min);
        self.offer_change(transaction, budget_sat);
    }

    /// Ends the lease of the inputs of an accepted transaction whose change nothing may spend yet.
    pub fn record_spend(&mut self) {
        let mut pool = self.coins.pool.lock();
        for input in self.inputs.drain(..) {
            pool.leased.remove(&input.outpoint);
        }
    }

    fn offer_change(mut self, transaction: &Transaction, budget_sat: u64) {
        self.record_spend();
        let mut pool = self.coins.pool.lock();
        if let (Some(input), Some(output)) = (transaction.input.first(), transaction.output.last())
        {
            let change = Change {
                value_sat: output.value.to_sat(),
                parent_input: input.previous_output,
                depth: 1 + self
                    .unconfirmed
                    .values()
                    .map(|parent| parent.depth)
                    .sum::<u32>(),
                budget_sat,
            };
            pool.unconfirmed.insert(
                OutPoint::new(
                    transaction.compute_txid(),
                    transaction.output.len() as u32 - 1,
                ),
                change,
            );
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut pool = self.coins.pool.lock();
        for input in &self.inputs {
            pool.leased.remove(&input.outpoint);
            if (self.coins.chain_tracker.get_unspent_output(&input.outpoint)).is_found() {
                let key = pool.build_key(input);
                pool.confirmed.insert(key);
            } else if let Some(change) = self.unconfirmed.get(&input.outpoint) {
                pool.unconfirmed.insert(input.outpoint, *change);
            }
        }
    }
}
