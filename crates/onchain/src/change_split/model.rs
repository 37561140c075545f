//! Runs the split of the pool for closes of many channels whose budgets are exhausted in the same block.
//! Sizes are in vB, and feerates in sat/vB.

use bitcoin::{Amount, FeeRate};
use lnquorum_ledger::{MempoolEntry, MempoolFees};
use lnquorum_protocol::spend::{ClaimCosts, WALLET_INPUT_WEIGHT};

use super::*;
use crate::fees::FeeTarget;

/// The close of a zero-fee channel with one forward of 100,000 sat. Its cap buys 156 sat/vB.
const TERMS: ClaimCosts = ClaimCosts {
    weight: 395,
    parent_weight: 656,
    parent_fee_sat: 0,
    max_fee_sat: 50_000,
};
/// What that forward's budget pays for its close.
const BUDGET_FEE_SAT: u64 = 29_000;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    close_count: u32,
    mining_feerate: u64,
    estimate: u32,
    /// Whether replacements follow Core 31 instead of Core 29.
    has_clusters: bool,
    /// Any other than the pool has a cap that no output raises.
    account: Account,
}

fn build_entry(fee_sat: u64, terms: &ClaimCosts, has_clusters: bool) -> MempoolEntry {
    let (fee, vsize) = (
        Amount::from_sat(fee_sat),
        (terms.weight + WALLET_INPUT_WEIGHT).div_ceil(4),
    );
    let ancestor_vsize = vsize + terms.parent_weight / 4;
    MempoolEntry {
        height: 0,
        vsize,
        ancestor_vsize,
        descendant_vsize: vsize,
        chunk_weight: has_clusters.then_some(4 * ancestor_vsize),
        fees: MempoolFees {
            base: fee,
            ancestor: fee,
            descendant: fee,
            chunk: has_clusters.then_some(fee),
        },
    }
}

fn build_attempt(account: Account, estimate: u32, replaced: &MempoolEntry) -> Attempt {
    let estimate = FeeRate::from_sat_per_vb_u32(estimate);
    Attempt {
        account,
        target: FeeTarget::new(estimate, Some(replaced), None).unwrap(),
        terms: TERMS,
        extra_change_count: 0,
        spending_limit: None,
    }
}

fn build_input(value_sat: u64) -> [WalletInput; 1] {
    let outpoint = OutPoint::null();
    [WalletInput {
        outpoint,
        value_sat,
    }]
}

/// Returns the blocks until all closes have confirmed, and their total fee. The account starts with one
/// output of 250,000 sat for each close. The closes of one block spend at most half of it, or one output.
fn run_closes(scenario: Scenario) -> (u32, u64) {
    let replaced = build_entry(BUDGET_FEE_SAT, &TERMS, scenario.has_clusters);
    let attempt = build_attempt(scenario.account, scenario.estimate, &replaced);
    let mut values_sat = vec![250_000 * u64::from(scenario.close_count)];
    let mut pending = Vec::from_iter(0..scenario.close_count);
    let (mut shortage, mut height, mut total_fee_sat) = (OutputShortage::default(), 0, 0);
    while !pending.is_empty() {
        height += 1;
        shortage.advance_height(height, |_| false);
        values_sat.sort_unstable();
        let (confirmed_sat, mut change_sat) = (values_sat.clone(), Vec::new());
        let (balance_sat, mut spent_sat) = (confirmed_sat.iter().sum::<u64>(), 0);
        pending.retain(|&vout| {
            let required_sat = attempt.compute_required_sat(1);
            let index = (values_sat
                .iter()
                .position(|value_sat| *value_sat >= required_sat))
            .filter(|index| spent_sat == 0 || 2 * (spent_sat + values_sat[*index]) <= balance_sat);
            if let Some(input_sat) = index.map(|index| values_sat.remove(index)) {
                let extra_sat = plan_extra_change(
                    &attempt,
                    &build_input(input_sat),
                    &shortage.list_missing_values_sat(|| confirmed_sat.clone()),
                    || compute_retained_sat(balance_sat, values_sat.is_empty()),
                );
                let split = attempt.with_extra_change(extra_sat.len());
                let (fee_sat, terms) = (split.compute_fee_sat(1).unwrap(), split.compute_terms());
                let vsize = terms.compute_package_weight(1).div_ceil(4);
                assert!(fee_sat >= scenario.mining_feerate * vsize, "{scenario:?}");
                shortage.record_split(extra_sat.len());
                change_sat.push(input_sat - fee_sat - extra_sat.iter().sum::<u64>());
                change_sat.extend(extra_sat);
                (spent_sat, total_fee_sat) = (spent_sat + input_sat, total_fee_sat + fee_sat);
            }
            let contested = OutPoint {
                vout,
                ..OutPoint::null()
            };
            shortage.record_attempt(contested, index.is_none().then_some(required_sat));
            index.is_none()
        });
        assert!(spent_sat > 0, "no output pays for a close in {scenario:?}");
        values_sat.extend(change_sat);
    }
    (height, total_fee_sat)
}

/// A watchtower has 11 blocks for this if the estimate shows the feerate, and otherwise 6.
#[test]
fn one_output_of_the_pool_pays_for_many_closes_in_a_few_blocks_at_any_feerate() {
    for (close_count, max_block_count) in [(2, 2), (28, 4), (200, 5), (2_000, 5)] {
        for (mining_feerate, estimate) in [(100, 100), (143, 143), (150, 177), (155, 500)] {
            for has_clusters in [false, true] {
                let scenario = Scenario {
                    close_count,
                    mining_feerate,
                    estimate,
                    has_clusters,
                    account: Account::FeeReserve,
                };
                let (block_count, fee_sat) = run_closes(scenario);
                assert!(
                    block_count <= max_block_count,
                    "{block_count} blocks for {scenario:?}"
                );
                // Each close costs at most its cap, and one output at the cap's feerate.
                let terms = TERMS.with_extra_change(Account::FeeReserve, 1);
                assert!(
                    fee_sat <= u64::from(close_count) * terms.max_fee_sat,
                    "{scenario:?}"
                );
            }
        }
    }
}

#[test]
fn outputs_that_raise_no_cap_leave_one_close_in_each_block() {
    let scenario = Scenario {
        close_count: 28,
        mining_feerate: 150,
        estimate: 177,
        has_clusters: true,
        account: Account::Wallet,
    };
    assert_eq!(run_closes(scenario).0, 28);
}

#[test]
fn split_above_the_cap_of_its_claim_is_raised_to_the_feerate_of_that_cap_and_no_further() {
    let terms = TERMS.with_extra_change(Account::FeeReserve, MAX_EXTRA_CHANGE_COUNT);
    for has_clusters in [false, true] {
        let build_replacement = |fee_sat| {
            build_attempt(
                Account::FeeReserve,
                177,
                &build_entry(fee_sat, &terms, has_clusters),
            )
            .with_replaced_split(MAX_EXTRA_CHANGE_COUNT)
        };
        assert_eq!(build_replacement(30_000).extra_change_count, 0);
        let attempt = build_replacement(100_000);
        assert_eq!(attempt.compute_fee_sat(1), Some(terms.max_fee_sat));
        let input = build_input(attempt.compute_required_sat(1));
        assert_eq!(
            plan_extra_change(&attempt, &input, &[], || 0),
            [1_000; MAX_EXTRA_CHANGE_COUNT]
        );
        assert_eq!(
            build_replacement(terms.max_fee_sat).compute_fee_sat(1),
            None
        );
    }
}
