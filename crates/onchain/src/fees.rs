//! The choice of a claim's fee, from its deadline and from what the mempool already has.

use std::{collections::HashMap, time::Duration};

use bitcoin::{Amount, FeeRate};
use lnquorum_ledger::{FeeEstimate, MempoolEntry, RpcClient};
use lnquorum_protocol::spend::ClaimCosts;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::escalation::{Escalation, FeeAttempts, is_urgent};
use crate::preemption::BumpRequests;
use crate::preemption::priority::ClaimPriorities;

/// The confirmation target of a transaction without a deadline.
const MAX_TARGET_BLOCKS: u32 = 64;
/// What a replacement pays on top of the fees that it evicts: `incrementalrelayfee` of Core 29.0.
/// Later releases require a tenth of it.
pub(super) const INCREMENTAL_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(250);
const ESTIMATE_LIFETIME: Duration = Duration::from_millis(200);
/// The devices poll their estimates every 2 s, so they follow a rise within this time.
const DEVICE_ESTIMATE_DELAY: Duration = Duration::from_secs(5);

/// Fee estimates, cached so that a bulk of claims makes few calls.
pub(super) struct FeeEstimator {
    rpc: RpcClient,
    estimates: Mutex<HashMap<u32, (Instant, u32, FeeEstimate)>>,
    /// The last feerate that the server has estimated for each target, with the height of the tip.
    last_feerates: Mutex<HashMap<u32, (u32, FeeRate)>>,
    /// Since when the devices' feerate has been below this process's at every claim.
    diverged_at: Mutex<Option<Instant>>,
    pub attempts: FeeAttempts,
    pub bump_requests: BumpRequests,
    pub claim_priorities: ClaimPriorities,
}

impl FeeEstimator {
    pub fn new(rpc: RpcClient) -> Self {
        Self {
            rpc,
            estimates: Mutex::default(),
            last_feerates: Mutex::default(),
            diverged_at: Mutex::default(),
            attempts: FeeAttempts::default(),
            bump_requests: BumpRequests::default(),
            claim_priorities: ClaimPriorities::default(),
        }
    }

    /// Returns the feerate from which the node derives the devices' cap. During
    /// [`DEVICE_ESTIMATE_DELAY`] a refused claim is better than one at an outdated `device_feerate`.
    pub fn select_cap_feerate(
        &self,
        own_feerate: FeeRate,
        device_feerate: Option<FeeRate>,
    ) -> FeeRate {
        let lower_feerate = device_feerate.filter(|feerate| *feerate < own_feerate);
        let mut diverged_at = self.diverged_at.lock();
        *diverged_at = lower_feerate.map(|_| diverged_at.unwrap_or_else(Instant::now));
        lower_feerate
            .filter(|_| diverged_at.is_some_and(|time| time.elapsed() >= DEVICE_ESTIMATE_DELAY))
            .unwrap_or(own_feerate)
    }

    /// Returns the estimate for confirmation in at most half of the blocks until `deadline`.
    pub async fn estimate_feerate(&self, height: u32, deadline: Option<u32>) -> FeeEstimate {
        let remaining_blocks =
            deadline.map_or(u32::MAX, |deadline| deadline.saturating_sub(height));
        let target_blocks = 1 << (remaining_blocks / 2).clamp(1, MAX_TARGET_BLOCKS).ilog2();
        let mut fees = self.read_estimate(height, target_blocks).await;
        let mut last_feerates = self.last_feerates.lock();
        if let Some(feerate) = fees.estimate {
            last_feerates.insert(target_blocks, (height, feerate));
        } else if let Some(&(last_height, feerate)) = last_feerates.get(&target_blocks)
            && height <= last_height + 1
            && !is_urgent(height, deadline)
        {
            // Otherwise one failed call would replace every pending claim at the fallback feerate.
            fees.estimate = Some(feerate);
        }
        fees
    }

    async fn read_estimate(&self, height: u32, target_blocks: u32) -> FeeEstimate {
        let cached = self.estimates.lock().get(&target_blocks).copied();
        if let Some((estimated_at, estimate_height, estimate)) = cached
            && estimate_height == height
            && estimated_at.elapsed() < ESTIMATE_LIFETIME
        {
            return estimate;
        }
        let estimate = (self.rpc.get_fee_estimate(target_blocks).await).unwrap_or_default();
        (self.estimates.lock()).insert(target_blocks, (Instant::now(), height, estimate));
        estimate
    }
}

/// Returns the fee for `weight` at `feerate`, rounded up to whole virtual bytes.
pub(super) fn compute_fee_sat(feerate: FeeRate, weight: u64) -> u64 {
    feerate
        .to_sat_per_kwu()
        .saturating_mul(weight.div_ceil(4))
        .div_ceil(250)
}

/// Returns the feerate that `fee_sat` buys for a claim with `terms`, together with its parent.
pub(super) fn compute_package_feerate(
    terms: &ClaimCosts,
    wallet_weight: u64,
    fee_sat: u64,
) -> FeeRate {
    let weight = terms.weight + wallet_weight + terms.parent_weight;
    let package_fee_sat = fee_sat.saturating_add(terms.parent_fee_sat);
    FeeRate::from_sat_per_kwu(package_fee_sat.saturating_mul(1000) / weight.max(1))
}

/// Returns the most that descendants may pay if a claim that pays `fee_sat` is to stay replaceable
/// within its cap.
pub(super) fn compute_descendant_budget_sat(
    terms: &ClaimCosts,
    wallet_weight: u64,
    fee_sat: u64,
) -> u64 {
    // The replacement may need one more wallet input.
    let increment_sat = compute_fee_sat(INCREMENTAL_FEERATE, terms.weight + 2 * wallet_weight);
    terms.max_fee_sat.saturating_sub(fee_sat + increment_sat)
}

/// Returns the lowest fee at which a claim of `weight` replaces `evicted`. It pays for all that it
/// evicts, `evicted_sat`, and exceeds the feerate of the chunk of `evicted`, and before Core 31 its own.
fn compute_eviction_fee_sat(
    evicted: &MempoolEntry,
    evicted_sat: u64,
    terms: &ClaimCosts,
    weight: u64,
) -> u64 {
    let scale_fee_sat = |(fee, size): (Amount, u64), new_size: u64| {
        fee.to_sat().saturating_mul(new_size).div_ceil(size.max(1))
    };
    // Before Core 31 only a package must exceed the feerate of a transaction with its child.
    let is_package_replacement = terms.parent_weight > 0 && evicted.ancestor_vsize == evicted.vsize;
    let pair = (
        evicted.fees.descendant,
        evicted.descendant_vsize.saturating_mul(4),
    );
    let chunk =
        (evicted.fees.chunk.zip(evicted.chunk_weight)).or(is_package_replacement.then_some(pair));
    let chunk_fee_sat = chunk.map_or(0, |chunk| {
        let [own_sat, parent_sat] = [weight, terms.parent_weight]
            .map(|weight| scale_fee_sat(chunk, weight.next_multiple_of(4)));
        own_sat.saturating_add(parent_sat.saturating_sub(terms.parent_fee_sat))
    });
    // From Core 31 only the chunk counts. An anchor spend alone can have many times its feerate.
    let same_feerate_sat = match evicted.fees.chunk.and(evicted.chunk_weight) {
        Some(_) => 0,
        None => scale_fee_sat((evicted.fees.base, evicted.vsize), weight.div_ceil(4)),
    };
    let increment_sat = compute_fee_sat(INCREMENTAL_FEERATE, weight + terms.parent_weight);
    (evicted_sat + increment_sat).max(same_feerate_sat.max(chunk_fee_sat).saturating_add(1))
}

/// Returns the lowest fee at which a claim of `weight` replaces all `conflicts`, or 0 without any.
pub(super) fn compute_replacement_fee_sat(
    conflicts: &[MempoolEntry],
    terms: &ClaimCosts,
    weight: u64,
) -> u64 {
    let evicted_sat = (conflicts.iter().map(|entry| entry.fees.descendant.to_sat())).sum();
    (conflicts.iter())
        .map(|entry| compute_eviction_fee_sat(entry, evicted_sat, terms, weight))
        .fold(0, u64::max)
}

/// What a new transaction must pay.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct FeeTarget {
    estimate: FeeRate,
    escalation: Option<Escalation>,
    /// The mempool transaction that it evicts.
    evicted: Option<MempoolEntry>,
    /// Another mempool transaction, whose fee inputs it takes.
    preempted: Option<MempoolEntry>,
    /// The mempool transaction whose change is its fee input, and whose missing fee it pays.
    fee_parent: Option<MempoolEntry>,
}

impl FeeTarget {
    /// Returns `None` if `original`, the mempool's spend of the same outputs, pays enough.
    pub fn new(
        estimate: FeeRate,
        original: Option<&MempoolEntry>,
        escalation: Option<Escalation>,
    ) -> Option<Self> {
        let is_too_low = |paid| {
            estimate > paid || escalation.is_some_and(|escalation| escalation.can_exceed(paid))
        };
        (original
            .map(MempoolEntry::compute_feerate)
            .is_none_or(is_too_low))
        .then_some(Self {
            estimate,
            escalation: escalation.map(|escalation| escalation.with_estimate(estimate)),
            evicted: original.copied(),
            preempted: None,
            fee_parent: None,
        })
    }

    /// Returns the target for a replacement of `original`, whatever that pays.
    pub fn with_eviction(self, original: MempoolEntry) -> Self {
        Self {
            evicted: Some(original),
            ..self
        }
    }

    /// Returns the size of the original that the transaction replaces, or 0.
    pub fn get_evicted_vsize(&self) -> u64 {
        self.evicted.map_or(0, |entry| entry.vsize)
    }

    /// Returns the target for a child of the original, instead of a replacement.
    pub fn without_eviction(self) -> Self {
        Self {
            evicted: None,
            ..self
        }
    }

    /// Returns the target for a transaction that also replaces `holder`.
    pub fn with_preemption(self, holder: MempoolEntry) -> Self {
        Self {
            preempted: Some(holder),
            ..self
        }
    }

    /// Returns the target for a child of `holder`, which raises both to its feerate.
    pub fn with_fee_parent(self, holder: MempoolEntry) -> Self {
        Self {
            fee_parent: Some(holder),
            ..self
        }
    }

    /// Returns the target with an estimate of at least `feerate`.
    pub fn with_min_feerate(self, feerate: FeeRate) -> Self {
        Self {
            estimate: self.estimate.max(feerate),
            ..self
        }
    }

    /// Returns the feerate of a claim with `wallet_weight` of wallet inputs, before the cap.
    pub fn compute_feerate(&self, terms: &ClaimCosts, wallet_weight: u64) -> FeeRate {
        let max_feerate = compute_package_feerate(terms, wallet_weight, terms.max_fee_sat);
        let escalated = (self.escalation).map(|escalation| escalation.compute_feerate(max_feerate));
        self.estimate.max(escalated.unwrap_or(FeeRate::ZERO))
    }

    /// Returns the fee of a claim with `wallet_weight` of wallet inputs, within the devices' cap.
    /// Returns `None` if no fee within the cap replaces the original.
    pub fn compute_claim_fee_sat(&self, terms: &ClaimCosts, wallet_weight: u64) -> Option<u64> {
        let (feerate, weight) = (
            self.compute_feerate(terms, wallet_weight),
            terms.weight + wallet_weight,
        );
        let missing_fee_sat = self.fee_parent.map_or(0, |entry| {
            compute_fee_sat(feerate, entry.ancestor_vsize.saturating_mul(4))
                .saturating_sub(entry.fees.ancestor.to_sat())
        });
        let package_fee_sat = compute_fee_sat(feerate, weight)
            + missing_fee_sat
            + compute_fee_sat(feerate, terms.parent_weight).saturating_sub(terms.parent_fee_sat);
        let conflicts = Vec::from_iter(self.evicted.into_iter().chain(self.preempted));
        let replacement_fee_sat = compute_replacement_fee_sat(&conflicts, terms, weight);
        (replacement_fee_sat <= terms.max_fee_sat)
            .then(|| package_fee_sat.clamp(replacement_fee_sat, terms.max_fee_sat))
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_ledger::MempoolFees;

    use super::*;
    use crate::escalation::FeeAttempt;

    const TERMS: ClaimCosts = ClaimCosts {
        weight: 400,
        parent_weight: 0,
        parent_fee_sat: 0,
        max_fee_sat: 64_000,
    };
    /// A transaction of 10 sat/vB that entered at height 100.
    const INCUMBENT: MempoolEntry = MempoolEntry {
        height: 100,
        vsize: 100,
        ancestor_vsize: 100,
        descendant_vsize: 100,
        chunk_weight: None,
        fees: MempoolFees {
            base: Amount::from_sat(1_000),
            ancestor: Amount::from_sat(1_000),
            descendant: Amount::from_sat(1_000),
            chunk: None,
        },
    };

    fn compute_replacement_fee_sat(
        estimate_sat_per_vb: Option<u32>,
        height: u32,
        deadline: Option<u32>,
    ) -> Option<u64> {
        let attempt = FeeAttempt {
            feerate: INCUMBENT.compute_feerate(),
            height: INCUMBENT.height,
        };
        let escalation = Escalation::new(attempt, height, deadline, estimate_sat_per_vb.is_some());
        let estimate = FeeRate::from_sat_per_vb_u32(estimate_sat_per_vb.unwrap_or(1));
        FeeTarget::new(estimate, Some(&INCUMBENT), escalation)?.compute_claim_fee_sat(&TERMS, 0)
    }

    #[test]
    fn a_transaction_is_replaced_only_below_the_estimate_or_after_a_missed_urgent_block() {
        assert_eq!(compute_replacement_fee_sat(Some(10), 101, None), None);
        assert_eq!(compute_replacement_fee_sat(Some(10), 101, Some(114)), None);
        assert_eq!(compute_replacement_fee_sat(Some(10), 100, Some(105)), None);
        assert_eq!(
            compute_replacement_fee_sat(Some(10), 101, Some(113)),
            Some(1_500)
        );
        assert_eq!(
            compute_replacement_fee_sat(Some(12), 100, None),
            Some(1_200)
        );
        assert_eq!(
            compute_replacement_fee_sat(Some(5_000), 100, None),
            Some(TERMS.max_fee_sat)
        );
    }

    #[test]
    fn steps_reach_the_cap_at_the_deadline_but_at_most_quadruple_the_feerate() {
        assert_eq!(
            compute_replacement_fee_sat(Some(10), 101, Some(107)),
            Some(2_000)
        );
        assert_eq!(
            compute_replacement_fee_sat(Some(10), 101, Some(90)),
            Some(4_000)
        );
        assert_eq!(
            compute_replacement_fee_sat(None, 101, Some(125)),
            Some(1_190)
        );
        assert_eq!(compute_replacement_fee_sat(None, 101, None), None);
    }

    #[test]
    fn replacement_of_an_attempt_below_the_estimate_pays_at_most_twice_that() {
        assert_eq!(
            compute_replacement_fee_sat(Some(11), 101, Some(102)),
            Some(2_200)
        );
    }

    /// A child of 100 vB raises the original's chunk to 50 sat/vB.
    #[test]
    fn a_replacement_exceeds_the_feerate_of_the_evicted_chunk_where_the_ledger_requires_it() {
        let compute_attempt_fee_sat = |has_clusters: bool, parent_weight| {
            let mut original = INCUMBENT;
            (original.fees.descendant, original.descendant_vsize) = (Amount::from_sat(10_000), 200);
            original.fees.chunk = has_clusters.then_some(original.fees.descendant);
            original.chunk_weight = has_clusters.then_some(800);
            let target = FeeTarget::new(FeeRate::from_sat_per_vb_u32(11), Some(&original), None);
            target?.compute_claim_fee_sat(
                &ClaimCosts {
                    parent_weight,
                    ..TERMS
                },
                800,
            )
        };
        assert_eq!(compute_attempt_fee_sat(false, 0), Some(10_300));
        assert_eq!(compute_attempt_fee_sat(true, 0), Some(15_001));
        assert_eq!(compute_attempt_fee_sat(false, 800), Some(25_001));
        assert_eq!(compute_attempt_fee_sat(true, 800), Some(25_001));
    }

    #[test]
    fn a_larger_replacement_exceeds_the_originals_feerate() {
        // The original's ancestors lower its feerate to 1 sat/vB.
        let original = MempoolEntry {
            ancestor_vsize: 1_000,
            ..INCUMBENT
        };
        let target = FeeTarget::new(FeeRate::from_sat_per_vb_u32(2), Some(&original), None);
        assert_eq!(
            target.unwrap().compute_claim_fee_sat(&TERMS, 400),
            Some(2_001)
        );
    }
}
