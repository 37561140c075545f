//! This watchtower's fee lock. It has every fee from the reserve, from before its signature until it is
//! confirmed at depth or can never confirm. Concurrent fees share one round trip to the voters.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_client::ReserveRecords;
use lnquorum_ledger::{Follower, LedgerView};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{FeeLock, LockedFee};
use parking_lot::Mutex;

use crate::shares::ReserveShares;
use crate::{Backend, OnChainError};

/// A round is repeated after it finds a lock of an earlier process.
const MAX_ROUND_COUNT: usize = 4;

pub(super) struct FeeLocker {
    backend: Arc<dyn Backend>,
    follower: Follower,
    pub shares: Mutex<ReserveShares>,
    state: Mutex<LockState>,
    /// For fees within and above their shares: the version of the last round, and its result.
    rounds: [tokio::sync::Mutex<Option<RoundResult>>; 2],
}

type RoundResult = (u64, Result<(), OnChainError>);

#[derive(Default)]
struct LockState {
    lock: FeeLock,
    /// `None` until the voters have been asked for the lock of an earlier process.
    records: Option<ReserveRecords>,
    /// [`FeeLocker::list_other_totals_sat`] when `records` arrived.
    other_totals_sat: Vec<u64>,
    /// The first version of `lock` that includes that lock.
    restored_version: u64,
    /// For each fee input that has left the reserve, the height at which that was noticed.
    spent_heights: BTreeMap<OutPoint, u32>,
}

impl FeeLocker {
    pub fn new(backend: Arc<dyn Backend>, follower: Follower) -> Self {
        Self {
            backend,
            follower,
            shares: Mutex::default(),
            state: Mutex::default(),
            rounds: Default::default(),
        }
    }

    /// Drops the fees that have ended, stores the lock again and reads those of the other watchtowers.
    pub async fn refresh_lock(&self) -> Result<(), OnChainError> {
        let depth = self.backend.get_limits().confirmation_depth;
        self.state.lock().remove_ended_fees(&self.follower, depth);
        self.store_lock(false).await.1
    }

    /// Returns the highest fee for `contested` that needs no share, by the last records.
    pub fn compute_unshared_sat(&self, contested: OutPoint) -> u64 {
        let free_sat = self
            .get_balance_sat()
            .saturating_sub(self.shares.lock().allowance_total_sat);
        let state = self.state.lock();
        let mut others = state.lock.clone();
        others
            .fees
            .retain(|fee| fee.get_contested_outpoint() != contested);
        let max_sat = compute_max_lock_sat(state.other_totals_sat.clone(), free_sat);
        max_sat.saturating_sub(others.compute_total_sat())
    }

    /// Adds `fee` to the lock. Returns the version for [`Self::wait_until_stored`], and whether it is new.
    pub fn insert_fee(&self, fee: LockedFee) -> (u64, bool) {
        let lock = &mut self.state.lock().lock;
        lock.version += 1;
        (lock.version, lock.fees.insert(fee))
    }

    /// Removes `fee`, whose signed transaction has reached no mempool.
    pub fn remove_fee(&self, fee: &LockedFee) {
        let lock = &mut self.state.lock().lock;
        lock.version += 1;
        lock.fees.remove(fee);
    }

    /// Removes the versions that the broadcast `fee` covers, so that replacements do not fill the lock.
    pub fn remove_replaced_versions(&self, fee: &LockedFee) {
        self.state.lock().lock.remove_replaced_versions(fee);
    }

    /// Waits until a quorum has the lock from `version` on, and [`Self::shares`] has its tables. With
    /// `exceeds_share`, the reserve must also cover all locks beside those voters' allowances.
    pub async fn wait_until_stored(
        &self,
        version: u64,
        exceeds_share: bool,
    ) -> Result<(), OnChainError> {
        let mut round = self.rounds[usize::from(exceeds_share)].lock().await;
        match &*round {
            Some((stored_version, result)) if *stored_version >= version => result.clone(),
            _ => round.insert(self.store_lock(exceeds_share).await).1.clone(),
        }
    }

    async fn store_lock(&self, exceeds_share: bool) -> RoundResult {
        let version = self.state.lock().lock.version;
        let result = async {
            let lock = self.store_current_lock().await?;
            match exceeds_share {
                true => self.check_unshared_fees(&lock).await,
                false => Ok(()),
            }
        };
        (version, result.await)
    }

    async fn store_current_lock(&self) -> Result<FeeLock, OnChainError> {
        for _ in 0..MAX_ROUND_COUNT {
            let lock = self.state.lock().lock.clone();
            if self.run_round(&lock, None).await?.is_some() {
                return Ok(lock);
            }
        }
        Err(OnChainError::Unavailable(
            "another process stores fee locks with this watchtower's key".into(),
        ))
    }

    /// Requires that the reserve covers the stored `lock`, all others and the allowances. That needs a second
    /// round: in the first, two fees and a confirmation can each miss one of the others.
    async fn check_unshared_fees(&self, lock: &FeeLock) -> Result<(), OnChainError> {
        let previous = self.state.lock().records.clone().unwrap_or_default();
        let max_total_sat = self.compute_max_total_sat(lock, &previous)?;
        match self.run_round(lock, Some(max_total_sat)).await? {
            Some(records)
                if records.allowance_total_sat <= self.compute_max_total_sat(lock, &records)? =>
            {
                Ok(())
            }
            _ => Err(build_shortage(lock)),
        }
    }

    /// Returns `None` if `lock` is not stored, because it must first include that of an earlier process.
    async fn run_round(
        &self,
        lock: &FeeLock,
        max_total_sat: Option<u64>,
    ) -> Result<Option<ReserveRecords>, OnChainError> {
        let (is_restored, other_locks) = {
            let state = self.state.lock();
            let other_locks = state
                .records
                .as_ref()
                .map(|records| records.other_locks.clone());
            (
                other_locks.is_some() && lock.version >= state.restored_version,
                other_locks.unwrap_or_default(),
            )
        };
        let sent = (is_restored && lock.version > 0).then(|| lock.clone());
        let records = self
            .backend
            .lock_fees(sent, other_locks, max_total_sat)
            .await?;
        self.shares.lock().update_tables(&records.table_states);
        let other_totals_sat = self.list_other_totals_sat(&records);
        self.state.lock().other_totals_sat = other_totals_sat;
        self.state.lock().merge_records(records.clone());
        let is_stored = is_restored
            && records
                .own_lock
                .as_ref()
                .is_none_or(|own| own.includes_lock(lock));
        Ok(is_stored.then_some(records))
    }

    /// Returns what the reserve has beside `lock` and the locks of `records`. Each other watchtower may
    /// be storing a lock as large as `lock`.
    fn compute_max_total_sat(
        &self,
        lock: &FeeLock,
        records: &ReserveRecords,
    ) -> Result<u64, OnChainError> {
        let height = self.follower.get_height();
        let own_sat = lock.compute_total_sat();
        let locked_sat = (self
            .list_other_totals_sat(records)
            .into_iter()
            .map(|other_sat| other_sat.max(own_sat)))
        .fold(own_sat, u64::saturating_add);
        let is_current = (records
            .other_locks
            .iter()
            .map(|signed| &signed.lock)
            .chain([lock]))
        .all(|lock| height >= Some(lock.min_height));
        (self
            .get_balance_sat()
            .checked_sub(locked_sat)
            .filter(|_| is_current))
        .ok_or_else(|| build_shortage(lock))
    }

    /// Lists the pending total of each other watchtower's lock, which is 0 without one.
    fn list_other_totals_sat(&self, records: &ReserveRecords) -> Vec<u64> {
        let depth = self.backend.get_limits().confirmation_depth;
        (records.other_locks.iter())
            .map(|signed| signed.lock.compute_pending_sat(&self.follower, depth))
            .chain(std::iter::repeat(0))
            .take(records.watchtower_count.saturating_sub(1))
            .collect()
    }

    fn get_balance_sat(&self) -> u64 {
        self.follower
            .get_balance_sat(self.backend.get_cluster().get_script(Account::FeeReserve))
    }
}

impl LockState {
    fn merge_records(&mut self, mut records: ReserveRecords) {
        if let Some(own) = records.own_lock.take() {
            // Any other version is this process's own, or one that reached no quorum.
            if self.records.is_none() || own.version > self.lock.version {
                self.lock.fees.extend(own.fees);
                self.restored_version = self.lock.version.max(own.version).saturating_add(1);
                self.lock.min_height = self.lock.min_height.max(own.min_height);
            }
            self.lock.version = self.lock.version.max(own.version).saturating_add(1);
        }
        records.table_states.clear();
        self.records = Some(records);
    }

    /// Drops each fee with an input that is spent at `min_depth`, by that transaction or by another.
    fn remove_ended_fees(&mut self, ledger: &dyn LedgerView, min_depth: u32) {
        let Some(height) = ledger.get_height().filter(|_| ledger.is_balance_known()) else {
            return;
        };
        let earlier_heights = std::mem::take(&mut self.spent_heights);
        let mut find_depth = |fee: &LockedFee| {
            if let Some(depth) = fee.find_spend_depth(ledger) {
                return Some(depth);
            }
            // A view has no spends of the reserve's outputs, so this depth is a lower bound.
            (fee.input_height? <= height && ledger.get_unspent_output(&fee.fee_outpoint).is_none())
                .then(|| {
                    let latest_height = ledger.get_height().unwrap_or(u32::MAX);
                    let spent_height = latest_height
                        .min(*earlier_heights.get(&fee.fee_outpoint).unwrap_or(&u32::MAX));
                    self.spent_heights.insert(fee.fee_outpoint, spent_height);
                    (height + 1).saturating_sub(spent_height)
                })
        };
        let ended = Vec::from_iter(self.lock.fees.iter().filter_map(|fee| {
            Some((
                find_depth(fee).filter(|depth| *depth >= min_depth.max(1))?,
                *fee,
            ))
        }));
        // The height is read again, in case a block has arrived since.
        if let Some(((depth, _), height)) = ended.iter().min().zip(ledger.get_height()) {
            self.lock.min_height = self
                .lock
                .min_height
                .max((height + 1).saturating_sub(*depth));
            self.lock.version += 1;
            for (_, fee) in &ended {
                self.lock.fees.remove(fee);
            }
        }
    }
}

/// Returns the largest total of this watchtower's lock with which all locks fit in `free_sat`.
fn compute_max_lock_sat(mut others_sat: Vec<u64>, mut free_sat: u64) -> u64 {
    others_sat.sort_unstable();
    loop {
        let equal_sat = free_sat / (others_sat.len() as u64 + 1);
        match others_sat.pop() {
            Some(other_sat) if other_sat > equal_sat => {
                free_sat = free_sat.saturating_sub(other_sat)
            }
            _ => return equal_sat,
        }
    }
}

fn build_shortage(lock: &FeeLock) -> OnChainError {
    OnChainError::InsufficientFunds {
        required_sat: lock.compute_total_sat(),
    }
}
