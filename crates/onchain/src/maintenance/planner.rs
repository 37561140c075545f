//! The choice of a maintenance transaction's inputs, outputs and fee, without I/O.

use std::cmp::Reverse;

use bitcoin::FeeRate;
use lnquorum_protocol::Limits;
use lnquorum_protocol::spend::{
    Account, MAINTENANCE_FEE_DIVISOR, MAX_CREATED_OUTPUT_COUNT, MAX_SPEND_INPUT_COUNT,
    MIN_MAINTENANCE_CHANGE_SAT, Maintenance, Purpose, SpendRequest, TAPROOT_OUTPUT_WEIGHT,
    WALLET_INPUT_WEIGHT, WalletInput,
};

use super::view::ReserveView;
use crate::fees::{INCREMENTAL_FEERATE, compute_fee_sat};

/// The other inputs of a transaction are collected ones.
const MAX_POOL_INPUT_COUNT: usize = 64;
/// The pool keeps the reserve's balance, up to `fee_reserve_sat`, divided by this. It pays for the
/// claims without a budget.
const POOL_DIVISOR: u64 = 20;
/// The least output of the pool that is split. The parts of a smaller one would pay no high fee.
const MIN_SPLIT_INPUT_SAT: u64 = 2_000_000;
/// An output is split if it exceeds the pool's balance divided by this.
const SPLIT_BALANCE_DIVISOR: u64 = 3;
/// The divisor of a split's input, and the number of outputs with that value. A quarter remains as change.
const SPLIT_DENOMINATIONS: [(u64, usize); 3] = [(8, 2), (16, 4), (64, 16)];
/// The fewest outputs of a split, besides the change.
const MIN_SPLIT_OUTPUT_COUNT: usize = 3;
/// The most that a split pays, so that a claim which needs its input can replace it.
const MAX_SPLIT_FEE_SAT: u64 = 25_000;

/// What a new version must pay.
#[derive(Clone, Copy, Debug)]
pub(super) struct FeeTerms {
    pub feerate: FeeRate,
    /// The fee of the version that it replaces.
    pub replaced_fee_sat: Option<u64>,
    /// What is left of the daily limit.
    pub max_fee_sat: u64,
}

/// A transaction under construction.
struct Candidate<'a> {
    terms: &'a FeeTerms,
    maintenance: Maintenance,
    /// The value of the collected inputs less that of the created outputs.
    surplus_sat: i128,
    /// The usable outputs of the pool, by descending value.
    pool_outputs: Vec<WalletInput>,
    /// The most by which the transaction may lower the pool's balance.
    max_outflow_sat: i128,
}

/// Returns the transaction that the reserve needs most within `terms`, if it needs any.
pub(super) fn plan_maintenance(
    view: &ReserveView,
    terms: &FeeTerms,
    limits: &Limits,
) -> Option<SpendRequest> {
    plan_fee_outputs(view, terms, limits).or_else(|| plan_pool_split(view, terms, limits))
}

/// Returns the split of an output that has much of the pool. A claim that does not confirm holds its whole
/// input, so it must find one that is not much larger than its fee.
fn plan_pool_split(view: &ReserveView, terms: &FeeTerms, limits: &Limits) -> Option<SpendRequest> {
    // Without a channel or a total, the operator is probably about to withdraw the pool.
    (view.has_open_channel && limits.fee_reserve_sat > 0).then_some(())?;
    let min_sat = sum_values_sat(&view.pool_outputs) / SPLIT_BALANCE_DIVISOR + 1;
    let input = (list_economic_inputs(&view.pool_outputs, view, terms).into_iter())
        .find(|input| input.value_sat >= min_sat.max(MIN_SPLIT_INPUT_SAT))?;
    let values_sat = Vec::from_iter(
        (SPLIT_DENOMINATIONS.into_iter())
            .flat_map(|(divisor, count)| vec![input.value_sat / divisor; count]),
    );
    (MIN_SPLIT_OUTPUT_COUNT..=values_sat.len())
        .rev()
        .find_map(|count| {
            let maintenance = Maintenance {
                pool_values_sat: values_sat[..count].to_vec(),
                ..Maintenance::default()
            };
            let fee_sat = terms.compute_fee_sat(maintenance.compute_weight(1));
            (fee_sat <= terms.max_fee_sat.min(MAX_SPLIT_FEE_SAT))
                .then(|| build_request(maintenance, vec![input], fee_sat, limits))?
        })
}

/// Returns `None` if the devices would refuse `fee_sat`.
fn build_request(
    maintenance: Maintenance,
    wallet_inputs: Vec<WalletInput>,
    fee_sat: u64,
    limits: &Limits,
) -> Option<SpendRequest> {
    (fee_sat <= maintenance.compute_max_fee_sat(wallet_inputs.len(), limits)).then(|| {
        SpendRequest {
            purpose: Purpose::Maintenance(Box::new(maintenance)),
            wallet_inputs,
            fee_sat,
            account: Account::FeeReserve,
        }
    })
}

/// Returns the transaction that moves the fee outputs closest to their plan within `terms`, if any does.
fn plan_fee_outputs(view: &ReserveView, terms: &FeeTerms, limits: &Limits) -> Option<SpendRequest> {
    let total_sat = limits.fee_reserve_sat;
    let (pool_sat, mut existing_sat) = (
        sum_values_sat(&view.pool_outputs),
        sum_values_sat(&view.active_outputs) + sum_values_sat(&view.retired_outputs),
    );
    let kept_sat = ((pool_sat + existing_sat).min(total_sat) / POOL_DIVISOR).max(view.backing_sat);
    let mut candidate = Candidate {
        terms,
        maintenance: Maintenance::default(),
        surplus_sat: 0,
        pool_outputs: select_pool_outputs(view, terms),
        max_outflow_sat: i128::from(pool_sat) - i128::from(kept_sat),
    };
    let retired = list_economic_inputs(&view.retired_outputs, view, terms);
    let change = list_economic_inputs(&view.idle_change, view, terms);
    let collected = (retired.into_iter().map(|input| (input, true)))
        .chain(change.into_iter().map(|input| (input, false)));
    for (input, is_retired) in collected.take(MAX_SPEND_INPUT_COUNT - MAX_POOL_INPUT_COUNT) {
        if candidate.add_collected_input(input, is_retired) && is_retired {
            existing_sat -= input.value_sat;
        }
    }
    let plan = view.plan.scale_to_total(total_sat, &view.active_outputs);
    for value_sat in plan.list_missing_values_sat(&view.active_outputs) {
        if existing_sat + value_sat <= total_sat
            && terms.is_economic(value_sat, TAPROOT_OUTPUT_WEIGHT)
            && candidate.add_output(value_sat)
        {
            existing_sat += value_sat;
        }
    }
    let (wallet_inputs, fee_sat) = candidate.select_pool_inputs()?;
    build_request(candidate.maintenance, wallet_inputs, fee_sat, limits)
}

impl FeeTerms {
    fn is_economic(&self, value_sat: u64, weight: u64) -> bool {
        compute_fee_sat(self.feerate, weight) <= value_sat / MAINTENANCE_FEE_DIVISOR
    }

    fn compute_fee_sat(&self, weight: u64) -> u64 {
        let increment_sat = compute_fee_sat(INCREMENTAL_FEERATE, weight);
        let replacement_sat = (self.replaced_fee_sat).map_or(0, |fee_sat| fee_sat + increment_sat);
        compute_fee_sat(self.feerate, weight).max(replacement_sat)
    }
}

impl Candidate<'_> {
    /// Adds `input` unless the fee would exceed its limit, and tells which.
    fn add_collected_input(&mut self, input: WalletInput, is_retired: bool) -> bool {
        let weight = self.maintenance.compute_weight(1);
        if self.terms.compute_fee_sat(weight) > self.terms.max_fee_sat {
            return false;
        }
        match is_retired {
            true => self.maintenance.retired_inputs.push(input),
            false => self.maintenance.change_inputs.push(input),
        }
        self.surplus_sat += i128::from(input.value_sat);
        true
    }

    /// Adds an output of `value_sat` if the pool can pay for it within the limits, and tells which.
    fn add_output(&mut self, value_sat: u64) -> bool {
        if self.maintenance.created_values_sat.len() == MAX_CREATED_OUTPUT_COUNT {
            return false;
        }
        self.maintenance.created_values_sat.push(value_sat);
        self.surplus_sat -= i128::from(value_sat);
        let is_payable = self.select_pool_inputs().is_some_and(|(_, fee_sat)| {
            i128::from(fee_sat) - self.surplus_sat <= self.max_outflow_sat
        });
        if !is_payable {
            self.maintenance.created_values_sat.pop();
            self.surplus_sat += i128::from(value_sat);
        }
        is_payable
    }

    /// Returns the fewest inputs from the pool, of which the last is the smallest that suffices, and the fee.
    fn select_pool_inputs(&self) -> Option<(Vec<WalletInput>, u64)> {
        let mut available_sat = self.surplus_sat - i128::from(MIN_MAINTENANCE_CHANGE_SAT);
        for count in 0..=self.pool_outputs.len() {
            let fee_sat = (self.terms).compute_fee_sat(self.maintenance.compute_weight(count));
            if fee_sat > self.terms.max_fee_sat {
                break;
            }
            let missing_sat = i128::from(fee_sat) - available_sat;
            let Some(last_index) = count.checked_sub(1) else {
                match missing_sat <= 0 {
                    true => return Some((Vec::new(), fee_sat)),
                    false => continue,
                }
            };
            let (largest, rest) = self.pool_outputs.split_at(last_index);
            if let Some(last) =
                (rest.iter()).rfind(|input| i128::from(input.value_sat) >= missing_sat)
            {
                return Some(([largest, &[*last]].concat(), fee_sat));
            }
            available_sat += i128::from(rest[0].value_sat);
        }
        None
    }
}

/// Returns those of `outputs` that are free and worth their fee, by descending value. All watchtowers
/// get the same order, so their transactions conflict.
fn list_economic_inputs(
    outputs: &[WalletInput],
    view: &ReserveView,
    terms: &FeeTerms,
) -> Vec<WalletInput> {
    let mut inputs = Vec::from_iter(outputs.iter().copied().filter(|input| {
        !view.held_outpoints.contains(&input.outpoint)
            && terms.is_economic(input.value_sat, WALLET_INPUT_WEIGHT)
    }));
    inputs.sort_by_key(|input| (Reverse(input.value_sat), input.outpoint));
    inputs
}

/// Returns the outputs of the pool that the transaction may spend. The others total at least
/// `backing_sat`, because a claim must replace the transaction to get one of its inputs. If that leaves
/// none, it returns the largest: without fee outputs, no HTLC gets a budget.
fn select_pool_outputs(view: &ReserveView, terms: &FeeTerms) -> Vec<WalletInput> {
    let outputs = list_economic_inputs(&view.pool_outputs, view, terms);
    let mut usable_sat = sum_values_sat(&outputs).saturating_sub(view.backing_sat);
    let usable = outputs.iter().copied().filter(|input| {
        let rest_sat = usable_sat.checked_sub(input.value_sat);
        rest_sat.inspect(|sat| usable_sat = *sat).is_some()
    });
    match Vec::from_iter(usable.take(MAX_POOL_INPUT_COUNT)) {
        usable if usable.is_empty() => outputs.into_iter().take(1).collect(),
        usable => usable,
    }
}

fn sum_values_sat(inputs: &[WalletInput]) -> u64 {
    inputs.iter().map(|input| input.value_sat).sum()
}
