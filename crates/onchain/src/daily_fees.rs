//! What this process has paid from the pool and the wallet for anchor spends, HTLC transactions and
//! maintenance.

use std::collections::BTreeMap;
use std::path::Path;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Allowance, Slot};
use parking_lot::Mutex;

use crate::OnChainError;
use crate::daily_fees_file::DailyFeesFile;
use crate::maintenance::MaintenanceFees;

const DAY_BLOCKS: u32 = 144;

/// The fee of a transaction that is about to be broadcast.
#[derive(Clone, Copy, Debug)]
pub(super) struct Expense {
    pub slot: Slot,
    /// An output that all versions of the transaction spend, so that only one of them is paid.
    pub contested: OutPoint,
    pub account: Account,
    pub fee_sat: u64,
    pub height: u32,
}

/// The channel, the contested outpoint and the payer of a transaction.
type ExpenseKey = (Slot, OutPoint, FeeSource);

/// The fees that count against this process's limits.
#[derive(Default)]
pub(super) struct DailyFees {
    /// The height and the highest fee of each claim of the last [`DAY_BLOCKS`].
    claims: Mutex<BTreeMap<ExpenseKey, (u32, u64)>>,
    pub maintenance: Mutex<MaintenanceFees>,
    /// Only a watchtower with a data directory has one.
    file: tokio::sync::Mutex<Option<DailyFeesFile>>,
}

/// The stored form of [`DailyFees::claims`].
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct DailyFeesSnapshot {
    entries: Vec<StoredEntry>,
    /// The shares and their order of arrival, which only format 4 stored. Both are written empty.
    format_4_shares: (Vec<StoredShare>, Vec<(Allowance, u64)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum FeeSource {
    /// An HTLC's share, which formats 4 and 5 stored. It counts against no limit.
    Share,
    Pool,
    Wallet,
}

/// An allowance, the HTLC's id, its slot, its value and its share.
type StoredShare = (Allowance, u64, Slot, u64, u64);

/// A key and a value of [`DailyFees`].
type StoredEntry = (Slot, Consensus<OutPoint>, FeeSource, (u32, u64));

impl Expense {
    fn get_key(&self) -> (Slot, OutPoint, FeeSource) {
        let source = match self.account {
            Account::Wallet => FeeSource::Wallet,
            _ => FeeSource::Pool,
        };
        (self.slot, self.contested, source)
    }
}

impl DailyFees {
    /// Restores the fees from the file in `data_directory`, which keeps them from now on.
    pub async fn open_file(&self, data_directory: &Path) {
        let file = DailyFeesFile::open_file(data_directory);
        let (claims, maintenance) = file.get_stored_fees().clone();
        self.restore_snapshot(claims);
        *self.maintenance.lock() = maintenance;
        *self.file.lock().await = Some(file);
    }

    /// Makes all recorded fees durable. A transaction is broadcast only afterwards, because a restart
    /// would otherwise forget its fee. Concurrent callers share a write.
    pub async fn store_fees(&self) -> Result<(), OnChainError> {
        let Some(file) = &mut *self.file.lock().await else {
            return Ok(());
        };
        let fees = (self.build_snapshot(), self.maintenance.lock().clone());
        file.store_fees(fees).await
    }

    fn build_snapshot(&self) -> DailyFeesSnapshot {
        let entries = self.claims.lock();
        let entries = (entries.iter()).map(|(&(slot, contested, source), &value)| {
            (slot, Consensus(contested), source, value)
        });
        DailyFeesSnapshot {
            entries: entries.collect(),
            ..DailyFeesSnapshot::default()
        }
    }

    fn restore_snapshot(&self, snapshot: DailyFeesSnapshot) {
        *self.claims.lock() = (snapshot.entries.into_iter())
            .filter(|(_, _, source, _)| *source != FeeSource::Share)
            .map(|(slot, contested, source, value)| ((slot, contested.0, source), value))
            .collect();
    }

    /// Records `expense` if the total stays within `limit_sat`. Returns what it adds to its earlier versions.
    pub fn charge_expense(&self, expense: &Expense, limit_sat: u64) -> Result<u64, OnChainError> {
        let (mut entries, key) = (self.claims.lock(), expense.get_key());
        entries.retain(|_, (height, _)| *height + DAY_BLOCKS > expense.height);
        let previous_sat = entries.get(&key).map_or(0, |(_, fee_sat)| *fee_sat);
        let increase_sat = expense.fee_sat.saturating_sub(previous_sat);
        let total_sat: u64 = entries.values().map(|(_, fee_sat)| fee_sat).sum();
        if total_sat + increase_sat > limit_sat {
            return Err(OnChainError::DailyFeeLimit { limit_sat });
        }
        entries.insert(key, (expense.height, previous_sat + increase_sat));
        Ok(increase_sat)
    }

    /// Reverts the `increase_sat` of [`Self::charge_expense`] for a transaction that was not broadcast.
    pub fn refund_expense(&self, expense: &Expense, increase_sat: u64) {
        if let Some((_, fee_sat)) = self.claims.lock().get_mut(&expense.get_key()) {
            *fee_sat = fee_sat.saturating_sub(increase_sat);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_SAT: u64 = 10_000_000;
    const FEE_SAT: u64 = 100_000;

    fn build_expense(fee_sat: u64, height: u32) -> Expense {
        Expense {
            slot: 1,
            contested: OutPoint::null(),
            account: Account::Wallet,
            fee_sat,
            height,
        }
    }

    /// Returns the total of the accepted ones among 500 distinct transactions at `height`, from both accounts.
    fn exhaust_limit(fees: &DailyFees, height: u32) -> u64 {
        let accepted = (0..500).filter(|index| {
            let mut expense = build_expense(FEE_SAT, height);
            expense.account = Account::WITHDRAWABLE[*index as usize % 2];
            expense.contested.vout = 500 * height + index;
            fees.charge_expense(&expense, LIMIT_SAT).is_ok()
        });
        accepted.count() as u64 * FEE_SAT
    }

    #[test]
    fn replacement_is_charged_its_increase_and_a_charge_lasts_a_day() {
        let fees = DailyFees::default();
        for fee_sat in [FEE_SAT, 2 * FEE_SAT] {
            let increase_sat = fees.charge_expense(&build_expense(fee_sat, 1), LIMIT_SAT);
            assert_eq!(increase_sat.unwrap(), FEE_SAT);
        }
        for (height, expected_sat) in [(1, 9_800_000), (144, 0), (145, LIMIT_SAT)] {
            assert_eq!(exhaust_limit(&fees, height), expected_sat);
        }
    }
}
