//! The inputs, the change and the fee of a claim that budgets pay for. It has no I/O and no memory,
//! so every pass of every watchtower can start from the mempool alone.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;

use bitcoin::FeeRate;
use lnquorum_ledger::MempoolEntry;
use lnquorum_protocol::BUDGET_CHANGE_SAT;
use lnquorum_protocol::spend::{
    ClaimCosts, HTLC_TRANSACTION_WEIGHT, TAPROOT_OUTPUT_WEIGHT, WALLET_INPUT_WEIGHT, WalletInput,
};

use crate::escalation::{Escalation, FeeAttempt};
use crate::fees::{
    INCREMENTAL_FEERATE, compute_fee_sat, compute_package_feerate, compute_replacement_fee_sat,
};

/// The weight limit of a BIP 431 child, which bounds both our anchor spend and the peer's.
const MAX_CHILD_WEIGHT: u64 = 4_000;
/// With this many fee outputs and their change, an anchor spend fits [`MAX_CHILD_WEIGHT`].
const MAX_CLOSE_INPUT_COUNT: usize = 9;

/// The unspent outputs of one budget.
pub(crate) type BudgetOutputs = Vec<WalletInput>;

/// How the feerate of a claim rises toward its deadline.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FeeSchedule {
    /// The height of the tip.
    pub height: u32,
    pub estimate: FeeRate,
    /// `max_bump_feerate_per_kw`. Only a replacement pays more.
    pub max_feerate: FeeRate,
    /// The first block for which the claim pays its cap.
    pub cap_height: u32,
    /// The number of steps from the estimate to the cap.
    pub step_count: u32,
    /// The rise after an earlier version, as for any claim. It often finds the feerate sooner.
    pub escalation: Option<Escalation>,
}

/// What the mempool has of a claim.
#[derive(Clone, Debug, Default)]
pub(crate) struct PendingClaim {
    /// The version that would confirm, whoever has sent it.
    pub paid: Option<FeeAttempt>,
    /// The transactions that a new version evicts.
    pub conflicts: Vec<MempoolEntry>,
}

/// What to do about a claim.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Plan {
    /// The mempool's version pays enough for now.
    Keep,
    Broadcast(BudgetSpend),
    /// The budgets cannot get the claim into the next block, so other sources may try.
    Exhausted,
}

/// A version of a claim.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct BudgetSpend {
    pub inputs: Vec<WalletInput>,
    /// For an anchor spend, the change of each input; else empty.
    pub change_sat: Vec<u64>,
    pub fee_sat: u64,
    /// The feerate that it aims at with its commitment, or the lower one that it pays.
    pub feerate: FeeRate,
    /// The highest feerate that the claim aims at.
    pub cap: FeeRate,
}

/// Some budgets as the inputs of one transaction.
struct Candidate<'a> {
    budgets: Vec<&'a BudgetOutputs>,
    /// With the inputs' weight, and the most that they may pay.
    terms: ClaimCosts,
}

/// Plans the anchor spend with `terms`, whose cap is that of the value at risk. `max_commitment_weight` is the
/// weight of the channel's largest commitment.
pub(crate) fn plan_anchor_spend(
    budgets: &[BudgetOutputs],
    terms: &ClaimCosts,
    max_commitment_weight: u64,
    schedule: &FeeSchedule,
    pending: &PendingClaim,
) -> Plan {
    let preferred = (list_payer_sets(budgets, terms, 0).into_iter())
        .map(|(payers, feerate)| Candidate::for_close(payers, terms, feerate, schedule));
    let Some(preferred) = select_best(preferred, schedule) else {
        return Plan::Exhausted;
    };
    // To replace a pin, each budget keeps only what the guarantee needs for its HTLC transaction.
    let payer_sets = list_payer_sets(budgets, terms, max_commitment_weight + MAX_CHILD_WEIGHT);
    let guaranteed = (payer_sets.iter().map(|(_, feerate)| *feerate)).fold(FeeRate::ZERO, Ord::max);
    let fallbacks = (payer_sets.into_iter())
        .map(|(payers, _)| Candidate::for_close(payers, terms, guaranteed, schedule));
    plan_claim(preferred, fallbacks, schedule, pending, split_fee)
}

/// Plans the HTLC transaction with `terms`, whose cap is that of the HTLC. It spends the best of the
/// HTLC's `budgets`, of which an honest node requests one.
pub(crate) fn plan_htlc_transaction(
    budgets: &[BudgetOutputs],
    terms: &ClaimCosts,
    schedule: &FeeSchedule,
    pending: &PendingClaim,
) -> Plan {
    let list_candidates = || {
        (budgets.iter().filter(|budget| !budget.is_empty()))
            .map(|budget| Candidate::for_htlc(budget, terms))
    };
    match select_best(list_candidates(), schedule) {
        Some(best) => plan_claim(best, list_candidates(), schedule, pending, |_, _| {
            Vec::new()
        }),
        None => Plan::Exhausted,
    }
}

/// `preferred` determines the cap. `fallbacks` are for a conflict that it cannot replace.
fn plan_claim<'a>(
    preferred: Candidate<'a>,
    fallbacks: impl Iterator<Item = Candidate<'a>>,
    schedule: &FeeSchedule,
    pending: &PendingClaim,
    split_fee: fn(&[&BudgetOutputs], u64) -> Vec<u64>,
) -> Plan {
    let cap = preferred.compute_cap(schedule);
    let target = schedule.compute_feerate(cap);
    let paid_feerate = pending.paid.map_or(FeeRate::ZERO, |paid| paid.feerate);
    let is_near_target = pending
        .paid
        .is_some_and(|paid| is_near(paid.feerate, target));
    let is_valid = |candidate: &Candidate| {
        paid_feerate < target
            && candidate.compute_min_fee_sat(pending) <= candidate.terms.max_fee_sat
    };
    let selected = (Some(preferred).filter(is_valid)).or_else(|| {
        // Our own version near the target is no pin, and must not cost the HTLC transactions' part.
        select_best(
            fallbacks.filter(|candidate| !is_near_target && is_valid(candidate)),
            schedule,
        )
    });
    let Some(candidate) = selected else {
        let has_missed_at_cap =
            (pending.paid).is_some_and(|paid| has_missed_at_cap(paid, cap, schedule.height));
        return match is_near_target && !has_missed_at_cap {
            true => Plan::Keep,
            false => Plan::Exhausted,
        };
    };
    let terms = &candidate.terms;
    let fee_sat = (compute_fee_sat(target, terms.weight)
        + compute_fee_sat(target, terms.parent_weight).saturating_sub(terms.parent_fee_sat))
    .clamp(candidate.compute_min_fee_sat(pending), terms.max_fee_sat);
    Plan::Broadcast(BudgetSpend {
        inputs: candidate
            .budgets
            .iter()
            .copied()
            .flatten()
            .copied()
            .collect(),
        change_sat: split_fee(&candidate.budgets, fee_sat),
        fee_sat,
        feerate: compute_package_feerate(terms, 0, fee_sat).min(target),
        cap,
    })
}

/// Tells whether `paid` has `cap`, and has missed a block by `height`.
pub(crate) fn has_missed_at_cap(paid: FeeAttempt, cap: FeeRate, height: u32) -> bool {
    paid.height < height && is_near(paid.feerate, cap)
}

/// Tells whether a version with `feerate` is so near `target` that none with `target` replaces it.
pub(crate) fn is_near(feerate: FeeRate, target: FeeRate) -> bool {
    feerate.to_sat_per_kwu() + INCREMENTAL_FEERATE.to_sat_per_kwu() >= target.to_sat_per_kwu()
}

impl FeeSchedule {
    /// Returns the feerate for the next block, which rises in equal ratios from the estimate to `cap`.
    pub fn compute_feerate(&self, cap: FeeRate) -> FeeRate {
        let cap = cap.min(self.max_feerate);
        let remaining_count =
            (self.cap_height.saturating_sub(self.height + 1)).min(self.step_count);
        if self.estimate >= cap || remaining_count == 0 {
            return cap;
        }
        let estimate_per_kwu = self.estimate.to_sat_per_kwu().max(1) as f64;
        let ratio = cap.to_sat_per_kwu() as f64 / estimate_per_kwu;
        let progress = 1.0 - f64::from(remaining_count) / f64::from(self.step_count);
        let feerate = FeeRate::from_sat_per_kwu((estimate_per_kwu * ratio.powf(progress)) as u64);
        let escalated = (self.escalation).map(|escalation| escalation.compute_feerate(cap));
        escalated.map_or(feerate, |escalated| escalated.clamp(feerate.min(cap), cap))
    }
}

impl<'a> Candidate<'a> {
    /// Each of `budgets` keeps what its HTLC transaction costs at `kept_feerate`.
    fn for_close(
        budgets: Vec<&'a BudgetOutputs>,
        terms: &ClaimCosts,
        kept_feerate: FeeRate,
        schedule: &FeeSchedule,
    ) -> Self {
        let spare_sat = sum_spare_sat(&budgets, kept_feerate.min(schedule.max_feerate));
        let terms = ClaimCosts {
            weight: compute_close_weight(terms, count_outputs(&budgets)),
            max_fee_sat: terms.max_fee_sat.min(spare_sat),
            ..*terms
        };
        Self { budgets, terms }
    }

    fn for_htlc(budget: &'a BudgetOutputs, terms: &ClaimCosts) -> Self {
        let value_sat: u64 = budget.iter().map(|output| output.value_sat).sum();
        let terms = ClaimCosts {
            weight: terms.weight + WALLET_INPUT_WEIGHT * budget.len() as u64,
            max_fee_sat: (terms.max_fee_sat).min(value_sat.saturating_sub(BUDGET_CHANGE_SAT)),
            ..*terms
        };
        let budgets = vec![budget];
        Self { budgets, terms }
    }

    fn compute_cap(&self, schedule: &FeeSchedule) -> FeeRate {
        compute_package_feerate(&self.terms, 0, self.terms.max_fee_sat).min(schedule.max_feerate)
    }

    /// Returns the least fee with which the mempool accepts the transaction.
    fn compute_min_fee_sat(&self, pending: &PendingClaim) -> u64 {
        let relay_fee_sat = compute_fee_sat(FeeRate::BROADCAST_MIN, self.terms.weight);
        compute_replacement_fee_sat(&pending.conflicts, &self.terms, self.terms.weight)
            .max(relay_fee_sat)
    }
}

/// Returns the first of `candidates` with the highest cap.
fn select_best<'a>(
    candidates: impl Iterator<Item = Candidate<'a>>,
    schedule: &FeeSchedule,
) -> Option<Candidate<'a>> {
    candidates.min_by_key(|candidate| Reverse(candidate.compute_cap(schedule)))
}

/// Lists the sets of `budgets` that may pay for the close with `terms`, each with the feerate at which
/// it also pays for its own HTLC transactions. The close counts as at least `min_weight`.
fn list_payer_sets<'a>(
    budgets: &'a [BudgetOutputs],
    terms: &ClaimCosts,
    min_weight: u64,
) -> Vec<(Vec<&'a BudgetOutputs>, FeeRate)> {
    let compute_feerate = |payers: &[&BudgetOutputs]| {
        let close_weight = compute_close_weight(terms, count_outputs(payers)) + terms.parent_weight;
        let htlc_weight: u64 = payers.iter().copied().map(compute_htlc_weight).sum();
        let value_sat = sum_spare_sat(payers, FeeRate::ZERO).saturating_add(terms.parent_fee_sat);
        let weight = close_weight.max(min_weight) + htlc_weight;
        FeeRate::from_sat_per_kwu(value_sat.saturating_mul(1000) / weight)
    };
    let mut ordered = Vec::from_iter(budgets.iter().filter(|budget| !budget.is_empty()));
    ordered.sort_by_cached_key(|budget| Reverse(compute_feerate(&[budget])));
    (1..=ordered.len())
        .map(|budget_count| &ordered[..budget_count])
        .take_while(|payers| count_outputs(payers) <= MAX_CLOSE_INPUT_COUNT)
        .map(|payers| (payers.to_vec(), compute_feerate(payers)))
        .collect()
}

/// Returns the change of each output of `payers` after `fee_sat`. The largest budgets pay first, so that
/// the lowest feerate that any of them can then pay for its HTLC transaction is as high as possible.
fn split_fee(payers: &[&BudgetOutputs], fee_sat: u64) -> Vec<u64> {
    let (mut kept_per_kwu, mut excessive_per_kwu) = (0, u64::from(u32::MAX));
    while kept_per_kwu + 1 < excessive_per_kwu {
        let middle_per_kwu = kept_per_kwu.midpoint(excessive_per_kwu);
        match sum_spare_sat(payers, FeeRate::from_sat_per_kwu(middle_per_kwu)) >= fee_sat {
            true => kept_per_kwu = middle_per_kwu,
            false => excessive_per_kwu = middle_per_kwu,
        }
    }
    let (mut change_sat, mut unpaid_sat) = (Vec::new(), fee_sat);
    for &budget in payers {
        let mut spare_sat = sum_spare_sat(&[budget], FeeRate::from_sat_per_kwu(kept_per_kwu));
        for output in budget {
            let paid_sat = compute_usable_sat(output).min(spare_sat).min(unpaid_sat);
            (spare_sat, unpaid_sat) = (spare_sat - paid_sat, unpaid_sat - paid_sat);
            change_sat.push(output.value_sat - paid_sat);
        }
    }
    change_sat
}

/// Returns what `payers` have beyond their change and their HTLC transactions at `kept_feerate`.
fn sum_spare_sat(payers: &[&BudgetOutputs], kept_feerate: FeeRate) -> u64 {
    let compute_spare_sat = |budget: &BudgetOutputs| {
        let usable_sat: u64 = budget.iter().map(compute_usable_sat).sum();
        usable_sat.saturating_sub(compute_fee_sat(kept_feerate, compute_htlc_weight(budget)))
    };
    payers.iter().copied().map(compute_spare_sat).sum()
}

fn compute_usable_sat(output: &WalletInput) -> u64 {
    output.value_sat.saturating_sub(BUDGET_CHANGE_SAT)
}

fn count_outputs(payers: &[&BudgetOutputs]) -> usize {
    payers.iter().map(|budget| budget.len()).sum()
}

/// `terms` include one change output.
fn compute_close_weight(terms: &ClaimCosts, input_count: usize) -> u64 {
    terms.weight + (WALLET_INPUT_WEIGHT + TAPROOT_OUTPUT_WEIGHT) * input_count as u64
        - TAPROOT_OUTPUT_WEIGHT
}

fn compute_htlc_weight(budget: &BudgetOutputs) -> u64 {
    HTLC_TRANSACTION_WEIGHT + WALLET_INPUT_WEIGHT * (budget.len() as u64 - 1)
}
