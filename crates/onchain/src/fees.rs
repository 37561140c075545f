//! The choice of a claim's fee, from its deadline and from what the mempool already has.

use std::{collections::HashMap, time::Duration};

use bitcoin::FeeRate;
use lnquorum_chain::{MempoolEntry, RpcClient, RpcError};
use lnquorum_protocol::spend::ClaimTerms;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The confirmation target of a transaction without a deadline.
const MAX_TARGET_BLOCKS: u32 = 64;
/// Within this distance of its deadline, a transaction that misses a block is replaced.
const URGENT_BLOCKS: u32 = 12;
const ESCALATION_PERCENT: u64 = 150;
/// bitcoind's `incrementalrelayfee`, which a replacement pays on top of the fees that it evicts.
const INCREMENTAL_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(250);
const ESTIMATE_LIFETIME: Duration = Duration::from_millis(200);

/// Fee estimates, cached so that a bulk of claims makes few calls.
pub(super) struct FeeEstimator {
    rpc: RpcClient,
    estimates: Mutex<HashMap<u32, (Instant, u32, FeeRate)>>,
}

impl FeeEstimator {
    pub fn new(rpc: RpcClient) -> Self {
        Self {
            rpc,
            estimates: Mutex::default(),
        }
    }

    /// Returns the feerate for confirmation in at most half of the blocks until `deadline`.
    pub async fn estimate_feerate(
        &self,
        height: u32,
        deadline: Option<u32>,
    ) -> Result<FeeRate, RpcError> {
        let remaining_blocks =
            deadline.map_or(u32::MAX, |deadline| deadline.saturating_sub(height));
        let target_blocks = 1 << (remaining_blocks / 2).clamp(1, MAX_TARGET_BLOCKS).ilog2();
        let cached = self.estimates.lock().get(&target_blocks).copied();
        if let Some((estimated_at, estimate_height, feerate)) = cached
            && estimate_height == height
            && estimated_at.elapsed() < ESTIMATE_LIFETIME
        {
            return Ok(feerate);
        }
        let feerate = self.rpc.estimate_feerate(target_blocks).await?;
        self.estimates
            .lock()
            .insert(target_blocks, (Instant::now(), height, feerate));
        Ok(feerate)
    }
}

/// Returns the fee for `weight` at `feerate`, rounded up to whole virtual bytes.
pub(super) fn compute_fee_sat(feerate: FeeRate, weight: u64) -> u64 {
    feerate
        .to_sat_per_kwu()
        .saturating_mul(weight.div_ceil(4))
        .div_ceil(250)
}

/// Tells whether `deadline` is so near that a claim must not miss a block.
pub(super) fn is_urgent(height: u32, deadline: Option<u32>) -> bool {
    deadline.is_some_and(|deadline| deadline <= height + URGENT_BLOCKS)
}

/// What a new transaction must pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FeeTarget {
    feerate: FeeRate,
    /// The fees of the mempool transactions that it evicts.
    evicted_fee_sat: Option<u64>,
}

impl FeeTarget {
    /// Returns `None` if `incumbent`, the mempool's spend of the same outputs, pays enough.
    pub fn new(
        estimate: FeeRate,
        incumbent: Option<&MempoolEntry>,
        height: u32,
        deadline: Option<u32>,
    ) -> Option<Self> {
        let Some(incumbent) = incumbent else {
            return Some(Self {
                feerate: estimate,
                evicted_fee_sat: None,
            });
        };
        let paid_per_kwu = incumbent.compute_feerate().to_sat_per_kwu();
        let is_urgent = incumbent.height < height && is_urgent(height, deadline);
        let escalated = FeeRate::from_sat_per_kwu(if is_urgent {
            paid_per_kwu.saturating_mul(ESCALATION_PERCENT) / 100
        } else {
            0
        });
        let feerate = estimate.max(escalated);
        (feerate.to_sat_per_kwu() > paid_per_kwu).then_some(Self {
            feerate,
            evicted_fee_sat: Some(incumbent.fees.descendant.to_sat()),
        })
    }

    /// Returns the target for a child of the incumbent, instead of a replacement.
    pub fn without_eviction(self) -> Self {
        Self {
            evicted_fee_sat: None,
            ..self
        }
    }

    pub fn get_feerate(&self) -> FeeRate {
        self.feerate
    }

    /// Returns the fee of a claim with `wallet_weight` of wallet inputs, within the devices' cap.
    /// Returns `None` if no fee within the cap replaces the incumbent.
    pub fn compute_claim_fee_sat(&self, terms: &ClaimTerms, wallet_weight: u64) -> Option<u64> {
        let weight = terms.weight + wallet_weight;
        let package_fee_sat = compute_fee_sat(self.feerate, weight)
            + compute_fee_sat(self.feerate, terms.parent_weight)
                .saturating_sub(terms.parent_fee_sat);
        let replacement_fee_sat = self.evicted_fee_sat.map_or(0, |evicted_sat| {
            evicted_sat + compute_fee_sat(INCREMENTAL_FEERATE, weight + terms.parent_weight)
        });
        (replacement_fee_sat <= terms.max_fee_sat)
            .then(|| package_fee_sat.clamp(replacement_fee_sat, terms.max_fee_sat))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use lnquorum_chain::MempoolFees;

    use super::*;

    const TERMS: ClaimTerms = ClaimTerms {
        weight: 400,
        parent_weight: 0,
        parent_fee_sat: 0,
        max_fee_sat: 2_000,
    };

    /// Returns the fee that replaces a transaction of 10 sat/vB that entered at height 100.
    fn compute_replacement_fee_sat(
        estimate_sat_per_vb: u64,
        height: u32,
        deadline: Option<u32>,
    ) -> Option<u64> {
        let fee = Amount::from_sat(1_000);
        let incumbent = MempoolEntry {
            height: 100,
            vsize: 100,
            ancestor_vsize: 100,
            fees: MempoolFees {
                base: fee,
                ancestor: fee,
                descendant: fee,
            },
        };
        FeeTarget::new(
            FeeRate::from_sat_per_kwu(250 * estimate_sat_per_vb),
            Some(&incumbent),
            height,
            deadline,
        )?
        .compute_claim_fee_sat(&TERMS, 0)
    }

    #[test]
    fn a_transaction_is_replaced_only_below_the_estimate_or_after_a_missed_urgent_block() {
        assert_eq!(compute_replacement_fee_sat(10, 101, None), None);
        assert_eq!(compute_replacement_fee_sat(10, 100, Some(105)), None);
        assert_eq!(compute_replacement_fee_sat(10, 101, Some(105)), Some(1_500));
        assert_eq!(compute_replacement_fee_sat(12, 100, None), Some(1_200));
        assert_eq!(
            compute_replacement_fee_sat(500, 100, None),
            Some(TERMS.max_fee_sat)
        );
    }
}
