//! How much of the fee reserve is in use. No vote or signature depends on these figures.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{Htlc, Side};

use super::list_fee_outputs;
use crate::spend::Account;
use crate::{
    BUDGET_CHANGE_SAT, ChannelSummary, MAX_BUDGET_OUTPUT_COUNT, MIN_BUDGETED_SAT, Slot, SlotState,
    ValidationContext, compute_max_output_count, needs_budget,
};

/// One process's view of the fee reserve.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct FeeReserveUsage {
    /// The confirmed balance of the pool, the fee outputs and their change.
    pub balance_sat: u64,
    /// The pool's part of it, which a withdrawal can spend.
    pub pool_sat: u64,
    /// The total of the fee outputs at depth.
    pub fee_output_sat: u64,
    /// The total of those that a new budget can have.
    pub free_sat: u64,
    /// The largest forward that the free outputs back, or else the largest that needs no budget.
    pub max_forward_sat: u64,
    /// The total of the forwards in flight that count against `max_unbudgeted_sat`.
    pub unbudgeted_sat: u64,
    /// The forwards in flight that lack a budget although they need one, as after an upgrade.
    pub missing_budget_count: u64,
}

impl SlotState {
    /// Yields the incoming HTLCs whose forward is offered, and lacks a budget although it needs one.
    /// `get_state` returns the certified state of a slot.
    pub fn iter_forwards_missing_budgets(
        &self,
        get_state: impl Fn(Slot) -> Option<Arc<SlotState>>,
    ) -> impl Iterator<Item = &Htlc> {
        self.list_circuits().filter_map(move |(live, circuit)| {
            let is_offered = |state: Arc<SlotState>| {
                (state.channel.as_ref())
                    .is_some_and(|channel| channel.find_offered_htlc(circuit.offer_id).is_some())
            };
            (needs_budget(circuit.amount_msat)
                && self.check_admitted_budgets(live.htlc.id, circuit).is_err()
                && get_state(circuit.slot).is_some_and(is_offered))
            .then_some(&live.htlc)
        })
    }
}

impl ValidationContext<'_> {
    /// Summarizes `states`, which cover all slots. Returns `None` while the ledger view is stale or still
    /// searches for the reserve's outputs.
    pub fn compute_reserve_usage(&self, states: &[Arc<SlotState>]) -> Option<FeeReserveUsage> {
        self.sum_reserve_usage(states, &[])
    }

    /// [`Self::compute_reserve_usage`] with `idle_channels`, which have and need no budget.
    pub(crate) fn sum_reserve_usage(
        &self,
        states: &[Arc<SlotState>],
        idle_channels: &[ChannelSummary],
    ) -> Option<FeeReserveUsage> {
        (self.ledger.get_height()).filter(|_| self.ledger.is_balance_known())?;
        let limits = &self.settings.limits;
        let balances_sat = Account::RESERVE
            .map(|account| (self.ledger).get_balance_sat(self.cluster.get_script(account)));
        let mut usage = FeeReserveUsage {
            balance_sat: balances_sat.iter().sum(),
            pool_sat: balances_sat[0],
            ..FeeReserveUsage::default()
        };
        let (mut used_outpoints, mut open_channels) = (BTreeSet::new(), Vec::new());
        let is_open =
            |channel: &ChannelSummary| !self.ledger.is_known_spent(&channel.funding_outpoint);
        for state in states {
            // The client ends an obsolete budget as soon as it needs the outputs.
            let needed =
                (state.budgets.iter()).filter(|item| !self.is_budget_obsolete(state, item));
            used_outpoints.extend(
                needed
                    .flat_map(|item| &item.outputs)
                    .map(|item| item.outpoint),
            );
            let Some(channel) = ChannelSummary::new(state).filter(is_open) else {
                continue;
            };
            open_channels.push(channel);
            let missing = state.iter_forwards_missing_budgets(|slot| self.get_state(slot).ok());
            usage.missing_budget_count += missing.count() as u64;
        }
        let mut max_weight = None;
        for channel in open_channels
            .into_iter()
            .chain(idle_channels.iter().copied().filter(is_open))
        {
            usage.unbudgeted_sat += channel.unbudgeted_sat;
            max_weight = max_weight.max(Some(channel.max_commitment_weight));
        }
        let mut free_values_sat = Vec::new();
        for output in list_fee_outputs(self.ledger, self.cluster, limits.confirmation_depth) {
            usage.fee_output_sat += output.value_sat;
            if !used_outpoints.contains(&output.outpoint) {
                usage.free_sat += output.value_sat;
                free_values_sat.push(output.value_sat);
            }
        }
        let share_sat = compute_max_share_sat(free_values_sat);
        usage.max_forward_sat =
            (self.compute_max_amount_sat(share_sat, max_weight)).max(MIN_BUDGETED_SAT - 1);
        Some(usage)
    }

    /// Returns the largest amount whose share is at most `share_sat` on channels up to `max_weight`. A share is
    /// half of the amount up to a channel's cap, and an eighth beyond four times that.
    fn compute_max_amount_sat(&self, share_sat: u64, max_weight: Option<u64>) -> u64 {
        let large_htlc = Htlc {
            offerer: Side::Remote,
            id: 0,
            amount_msat: share_sat.saturating_mul(8_000),
            payment_hash: [0; 32],
            cltv_expiry: 0,
        };
        let limits = &self.settings.limits;
        let compute_share_sat = |weight| limits.compute_share_sat_by_weight(weight, &large_htlc);
        match max_weight.map(compute_share_sat) == Some(share_sat) {
            true => 8 * share_sat,
            false => 2 * share_sat,
        }
    }
}

/// Returns the largest share for which `values_sat` have two budgets, if the first takes the largest.
fn compute_max_share_sat(mut values_sat: Vec<u64>) -> u64 {
    values_sat.sort_unstable_by_key(|&value_sat| Reverse(value_sat));
    let shares_sat = (1..=MAX_BUDGET_OUTPUT_COUNT).filter_map(|count| {
        let second_budget = values_sat.get(count..2 * count)?.iter();
        let share_sat = second_budget
            .map(|value_sat| value_sat - BUDGET_CHANGE_SAT)
            .sum();
        (count <= compute_max_output_count(share_sat)).then_some(share_sat)
    });
    shares_sat.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_share_needs_two_budgets_within_the_output_count() {
        assert_eq!(compute_max_share_sat(vec![512_000]), 0);
        assert_eq!(compute_max_share_sat(vec![8_000, 512_000]), 7_670);
        assert_eq!(compute_max_share_sat(vec![64_000; 8]), 63_670);
        assert_eq!(compute_max_share_sat(vec![512_000; 5]), 2 * 511_670);
        assert_eq!(compute_max_share_sat(vec![512_000; 20]), 4 * 511_670);
    }
}
