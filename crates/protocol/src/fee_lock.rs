//! A watchtower's fee lock: its fees from the reserve that are not confirmed at depth.
//!
//! A watchtower stores its lock on a close quorum before it has a fee signed, and takes the tables from
//! the same voters. That quorum shares an honest voter with the checks of every confirmation. So either
//! the confirmation counts the fee, or the watchtower sees the entries that it confirms.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;
use lnquorum_crypto::PublicIdentity;

use crate::ledger::LedgerView;
use crate::{Cluster, CoordinatorSignature, Refusal, Rule, Settings, Slot, Statement};

/// The most fees in the locks of all watchtowers together, which then fit in [`crate::PAGE_BYTES`].
const MAX_LOCKED_FEE_COUNT: usize = 16_384;

/// A transaction with a fee from the reserve, which may be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LockedFee {
    /// The output that its commitment spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub funding_outpoint: OutPoint,
    /// An output of that commitment, which it spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub claimed_outpoint: OutPoint,
    /// Whether that is the anchor.
    pub is_anchor_spend: bool,
    /// An output of the reserve, which it spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub fee_outpoint: OutPoint,
    /// A height at which `fee_outpoint` was confirmed, if it was.
    pub input_height: Option<u32>,
    /// An upper bound on its fee.
    pub fee_sat: u64,
}

/// The fees of one watchtower. A later `version` replaces an earlier one.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FeeLock {
    /// Rises with each change.
    pub version: u64,
    /// From this height on, each of its other fees is confirmed or can never confirm.
    pub min_height: u32,
    /// The fees.
    pub fees: BTreeSet<LockedFee>,
}

impl Statement for FeeLock {
    const TAG: &'static str = "lnquorum/fee-lock/v1";
}

/// A lock with its watchtower's signature.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedFeeLock {
    /// The lock.
    pub lock: FeeLock,
    /// The signature on it.
    pub signature: CoordinatorSignature,
}

/// The latest lock of each watchtower key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FeeLocks(BTreeMap<PublicIdentity, Arc<SignedFeeLock>>);

/// A voter's records after it has stored a lock.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FeeLockReport {
    /// Its locks, except those of the request.
    pub locks: Vec<Arc<SignedFeeLock>>,
    /// The number of certified steps of each of [`crate::TableSlots::slots`].
    pub table_step_counts: Vec<(Slot, u64)>,
    /// [`crate::ActiveTables::compute_total_sat`], if the request asks for it.
    pub allowance_total_sat: Option<u64>,
    /// [`crate::ActiveTables::compute_committed_sat`], if the request asks for the total and the
    /// cluster has a minimum lock.
    pub committed_sat: Option<u64>,
}

impl LockedFee {
    /// Describes a split of the reserve's `outpoint`, which is confirmed at `input_height`. It has no
    /// channel, so that input stands for all three outpoints.
    pub fn from_split(outpoint: OutPoint, input_height: u32, fee_sat: u64) -> Self {
        Self {
            funding_outpoint: outpoint,
            claimed_outpoint: outpoint,
            is_anchor_spend: false,
            fee_outpoint: outpoint,
            input_height: Some(input_height),
            fee_sat,
        }
    }

    /// Returns the depth of the spend of the claimed output, or of another commitment.
    pub fn find_spend_depth(&self, ledger: &dyn LedgerView) -> Option<u32> {
        let other_closing = (ledger.get_spend(&self.funding_outpoint))
            .filter(|spend| spend.transaction.compute_txid() != self.claimed_outpoint.txid);
        Some(
            other_closing
                .or_else(|| ledger.get_spend(&self.claimed_outpoint))?
                .depth,
        )
    }

    /// Tells whether the fee is confirmed at `min_depth`, or can never confirm.
    fn has_ended(&self, ledger: &dyn LedgerView, min_depth: u32) -> bool {
        // A balance that lacks the input of a split has paid its fee. After a reorganization it counts again.
        let is_split = self.funding_outpoint == self.fee_outpoint;
        match self.find_spend_depth(ledger) {
            Some(depth) => depth >= min_depth,
            // A view drops a channel long after its close. It has then lost the fee input too.
            None => {
                ledger.is_balance_known()
                    && (is_split || ledger.is_history_known(&self.funding_outpoint))
                    && (self.input_height).is_some_and(|height| {
                        ledger.get_height() >= Some(height.saturating_add(min_depth))
                    })
                    && ledger.get_unspent_output(&self.funding_outpoint).is_none()
                    && (is_split || !ledger.is_known_spent(&self.funding_outpoint))
                    && ledger.get_unspent_output(&self.fee_outpoint).is_none()
                    && ledger.get_height().is_some()
            }
        }
    }

    /// Returns an output that all versions of the transaction, on any commitment, spend or descend from.
    pub fn get_contested_outpoint(&self) -> OutPoint {
        match self.is_anchor_spend {
            true => self.funding_outpoint,
            false => self.claimed_outpoint,
        }
    }
}

impl FeeLock {
    /// Returns an upper bound on the total of the fees that can confirm together.
    pub fn compute_total_sat(&self) -> u64 {
        let sum_conflicts = |get_outpoint: fn(&LockedFee) -> OutPoint| {
            let mut fees_sat = BTreeMap::<_, u64>::new();
            for fee in &self.fees {
                let fee_sat = fees_sat.entry(get_outpoint(fee)).or_default();
                *fee_sat = fee.fee_sat.max(*fee_sat);
            }
            fees_sat.into_values().fold(0, u64::saturating_add)
        };
        sum_conflicts(LockedFee::get_contested_outpoint).min(sum_conflicts(|fee| fee.fee_outpoint))
    }

    /// Like [`Self::compute_total_sat`], without the fees that have ended at `min_depth` on `ledger`, which
    /// a stopped watchtower cannot remove. The caller must read the balance of `ledger` afterward.
    pub fn compute_pending_sat(&self, ledger: &dyn LedgerView, min_depth: u32) -> u64 {
        let mut pending = self.clone();
        pending.fees.retain(|fee| !fee.has_ended(ledger, min_depth));
        pending.compute_total_sat()
    }

    /// Tells whether this lock restricts a confirmation at least as much as `other`.
    pub fn includes_lock(&self, other: &Self) -> bool {
        self.min_height >= other.min_height
            && (other.fees.difference(&self.fees)).all(|fee| {
                self.list_versions(fee)
                    .any(|version| version.fee_sat >= fee.fee_sat)
            })
    }

    /// If the lock has `fee`, removes its other versions that pay no more. Neither the total nor the
    /// height at which it falls changes.
    pub fn remove_replaced_versions(&mut self, fee: &LockedFee) {
        let is_replaced = |version: &LockedFee| version != fee && version.fee_sat <= fee.fee_sat;
        let replaced = Vec::from_iter(self.list_versions(fee).copied().filter(is_replaced));
        if self.fees.contains(fee) && !replaced.is_empty() {
            self.version += 1;
            for version in &replaced {
                self.fees.remove(version);
            }
        }
    }

    /// Lists the fees with the outpoints of `fee`.
    fn list_versions(&self, fee: &LockedFee) -> impl Iterator<Item = &LockedFee> {
        let build_version = |input_height, fee_sat| LockedFee {
            input_height,
            fee_sat,
            ..*fee
        };
        self.fees
            .range(build_version(None, 0)..=build_version(Some(u32::MAX), u64::MAX))
    }

    /// Bounds the number of fees.
    pub fn check_size(&self, settings: &Settings) -> Result<(), Refusal> {
        let max_count = MAX_LOCKED_FEE_COUNT / settings.watchtower_keys.len().max(1);
        Ok(Rule::FeeReserve.require_at_most("locked fees", self.fees.len(), max_count)?)
    }
}

impl SignedFeeLock {
    /// Checks the size, the signature, and that its key is a watchtower's in `settings`.
    pub fn verify(&self, cluster: &Cluster, settings: &Settings) -> Result<(), Refusal> {
        if !settings.watchtower_keys.contains(&self.signature.key) {
            return Err(Refusal::Unauthorized);
        }
        self.lock.check_size(settings)?;
        self.signature.verify(cluster, &self.lock)
    }
}

impl FeeLocks {
    /// Stores the verified lock `signed` if it is its key's latest, and returns whether it is.
    pub fn insert_lock(&mut self, signed: Arc<SignedFeeLock>) -> bool {
        let key = signed.signature.key;
        let is_later =
            (self.0.get(&key)).is_none_or(|stored| stored.lock.version < signed.lock.version);
        if is_later {
            self.0.insert(key, signed);
        }
        is_later
    }

    /// Returns the lock of `key`.
    pub fn find_lock(&self, key: &PublicIdentity) -> Option<&Arc<SignedFeeLock>> {
        self.0.get(key)
    }

    /// Lists the locks of the watchtowers in `settings`. A replaced key's lock does not count, or a
    /// stolen key could lock the reserve permanently.
    pub fn list_locks(&self, settings: &Settings) -> Vec<Arc<SignedFeeLock>> {
        (settings
            .watchtower_keys
            .iter()
            .filter_map(|key| self.0.get(key).cloned()))
        .collect()
    }
}
