//! How many fee outputs of each value the cluster should have. No safety rule reads a plan.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::spend::WalletInput;
use crate::{BUDGET_CHANGE_SAT, Rule, Violation, compute_max_output_count};

/// The smallest planned value. Each further value is twice the previous one.
const MIN_VALUE_SAT: u64 = 8_000;
/// The counts from [`MIN_VALUE_SAT`] up, for a total of 10,000,000 sat.
const DEFAULT_COUNTS: [u32; 7] = [50, 32, 28, 20, 10, 6, 8];
/// The number of planned values. The largest is 4,194,304,000 sat.
const VALUE_COUNT: usize = 20;
/// The most outputs of a plan. The rest of a larger total stays in the pool.
pub const MAX_PLANNED_OUTPUT_COUNT: u32 = 32_768;
/// Peak use is kept for the current period of this many blocks, and for the previous one.
const PERIOD_BLOCK_COUNT: u32 = 144;
/// The budgets of one forward. A refused amount leaves each default value this many outputs.
const FORWARD_BUDGET_COUNT: u32 = 2;

/// The planned outputs of one value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputClass {
    /// The value of each output.
    pub value_sat: u64,
    /// The number of outputs that should exist.
    pub count: u32,
    /// The most outputs that were in use at once, in the current period and in the previous one.
    pub peak_counts: [u32; 2],
}

/// The values and counts of the fee outputs. The default is the state before the first publication.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeOutputPlan {
    /// By ascending value.
    pub classes: Vec<OutputClass>,
    /// The height at the last change, divided by 144.
    pub period: u32,
}

/// What a client has observed since its last call of [`FeeOutputPlan::adapt`].
#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// For each value in sat, the most outputs that were in use at once.
    pub peak_counts: BTreeMap<u64, u32>,
    /// The share of each budget that was refused because no free outputs sufficed.
    pub refused_shares_sat: Vec<u64>,
}

/// A class for each planned value, by ascending value.
struct Classes([OutputClass; VALUE_COUNT]);

impl FeeOutputPlan {
    /// Bounds the size of a published plan. Readers ignore or correct any other defect.
    pub fn check_size(&self) -> Result<(), Violation> {
        Rule::FeeReserve.require_at_most("values of a plan", self.classes.len(), VALUE_COUNT)
    }

    /// Returns this plan with its counts scaled to `total_sat`. Without a published plan, it keeps
    /// `outputs`, the existing fee outputs, and fills the rest in the default proportions.
    pub fn scale_to_total(&self, total_sat: u64, outputs: &[WalletInput]) -> Self {
        Classes::new(self, total_sat, outputs).into_plan(self.period)
    }

    /// Returns the plan to publish at `height`, which records the peak use in `demand` and has more
    /// outputs for its refused shares. `outputs` are the fee outputs at depth that are not retired.
    pub fn adapt(
        &self,
        total_sat: u64,
        height: u32,
        outputs: &[WalletInput],
        demand: &Demand,
    ) -> Self {
        let mut classes = Classes::new(self, total_sat, outputs);
        let period = height / PERIOD_BLOCK_COUNT;
        for class in &mut classes.0 {
            let [current, previous] = match period.abs_diff(self.period) {
                0 => class.peak_counts,
                1 => [0, class.peak_counts[0]],
                _ => [0, 0],
            };
            let observed = demand.peak_counts.get(&class.value_sat).copied();
            class.peak_counts = [current.max(observed.unwrap_or(0)), previous];
        }
        let mut refused_counts = BTreeMap::<usize, (u32, u32)>::new();
        for (index, count) in (demand.refused_shares_sat.iter()).filter_map(select_class) {
            let (refused_count, forward_count) = refused_counts.entry(index).or_default();
            *refused_count = refused_count.saturating_add(count);
            *forward_count = (*forward_count).max(FORWARD_BUDGET_COUNT * count);
        }
        let existing_counts = count_by_class(outputs);
        for (index, (refused_count, forward_count)) in refused_counts {
            let count = classes.0[index].count;
            // Refusals continue until the outputs that were added for them are at depth.
            if existing_counts[index] >= count {
                let added_count = refused_count.min(count).max(forward_count);
                classes.add_outputs(index, added_count, forward_count, total_sat);
            }
        }
        classes.fill(total_sat);
        classes.into_plan(period)
    }

    /// Returns those of the unretired `outputs` to retire: the ones above their value's count for which
    /// `is_free` holds.
    pub fn select_surplus(
        &self,
        outputs: &[WalletInput],
        is_free: impl Fn(&WalletInput) -> bool,
    ) -> Vec<WalletInput> {
        let mut open_counts =
            BTreeMap::from_iter((self.classes.iter()).map(|class| (class.value_sat, class.count)));
        let (free, used): (Vec<_>, Vec<_>) = outputs.iter().partition(|output| is_free(output));
        let mut is_surplus = |output: &WalletInput| match open_counts.get_mut(&output.value_sat) {
            Some(count @ 1..) => {
                *count -= 1;
                false
            }
            _ => true,
        };
        for output in &used {
            is_surplus(output);
        }
        free.into_iter().filter(is_surplus).collect()
    }

    /// Returns the values of the outputs that the plan has and `outputs` lack. The values with the
    /// smallest existing fraction come first, so that each prefix keeps the plan's proportions.
    pub fn list_missing_values_sat(&self, outputs: &[WalletInput]) -> Vec<u64> {
        let existing_counts = count_by_class(outputs);
        let mut missing = Vec::new();
        for class in &self.classes {
            let existing_count = find_class(class.value_sat).map_or(0, |i| existing_counts[i]);
            missing.extend((existing_count..class.count).map(|number| (number, class)));
        }
        missing.sort_by(|(left_number, left), (right_number, right)| {
            compare_ratios(
                (left_number + 1, left.count),
                (right_number + 1, right.count),
            )
        });
        Vec::from_iter(missing.into_iter().map(|(_, class)| class.value_sat))
    }
}

impl OutputClass {
    /// Returns the most outputs that were in use at once, during at least the last 144 blocks.
    pub fn get_peak_count(&self) -> u32 {
        self.peak_counts[0].max(self.peak_counts[1])
    }
}

impl Classes {
    /// A hostile node may have published `plan`, so only its classes of planned values are read.
    fn new(plan: &FeeOutputPlan, total_sat: u64, outputs: &[WalletInput]) -> Self {
        let existing_counts = count_by_class(if plan.classes.is_empty() {
            outputs
        } else {
            &[]
        });
        let mut classes = Self(std::array::from_fn(|index| {
            let value_sat = MIN_VALUE_SAT << index;
            let published = (plan.classes.iter()).find(|class| class.value_sat == value_sat);
            let count = published.map_or(existing_counts[index], |class| class.count);
            OutputClass {
                value_sat,
                count: count.min(MAX_PLANNED_OUTPUT_COUNT),
                peak_counts: published.map_or([0; 2], |class| class.peak_counts),
            }
        }));
        while !classes.is_within(total_sat) {
            let removed = (classes.select_removal(|_, class| class.get_peak_count()))
                .or_else(|| classes.select_removal(|_, _| 0));
            let Some(index) = removed else { break };
            classes.0[index].count -= 1;
        }
        classes.fill(total_sat);
        classes
    }

    fn into_plan(self, period: u32) -> FeeOutputPlan {
        let classes = Vec::from_iter(self.0.into_iter().filter(|class| class.count > 0));
        // An idle cluster publishes nothing.
        let has_peaks = classes.iter().any(|class| class.get_peak_count() > 0);
        FeeOutputPlan {
            classes,
            period: if has_peaks { period } else { 0 },
        }
    }

    fn sum_values_sat(&self) -> u64 {
        (self.0.iter())
            .map(|class| class.value_sat * u64::from(class.count))
            .sum()
    }

    fn count_outputs(&self) -> u32 {
        self.0.iter().map(|class| class.count).sum()
    }

    fn is_within(&self, total_sat: u64) -> bool {
        self.sum_values_sat() <= total_sat && self.count_outputs() <= MAX_PLANNED_OUTPUT_COUNT
    }

    /// Returns the class that is furthest above its default proportion, of those above `get_min_count`.
    fn select_removal(&self, get_min_count: impl Fn(usize, &OutputClass) -> u32) -> Option<usize> {
        let get_ratio = |index: usize| (self.0[index].count, get_default_count(index));
        (0..VALUE_COUNT)
            .filter(|&index| self.0[index].count > get_min_count(index, &self.0[index]))
            .max_by(|&left, &right| compare_ratios(get_ratio(left), get_ratio(right)))
    }

    /// Adds outputs in the default proportions until none fits `total_sat`.
    fn fill(&mut self, total_sat: u64) {
        let mut free_sat = total_sat.saturating_sub(self.sum_values_sat());
        for _ in self.count_outputs()..MAX_PLANNED_OUTPUT_COUNT {
            let get_ratio = |index: usize| (self.0[index].count + 1, DEFAULT_COUNTS[index]);
            let added = (0..DEFAULT_COUNTS.len())
                .filter(|&index| self.0[index].value_sat <= free_sat)
                .min_by(|&left, &right| compare_ratios(get_ratio(left), get_ratio(right)));
            let Some(index) = added else { break };
            self.0[index].count += 1;
            free_sat -= self.0[index].value_sat;
        }
    }

    /// Adds up to `added_count` outputs to class `index` in place of idle ones, `group_count` at a time,
    /// because fewer back no further forward.
    fn add_outputs(&mut self, index: usize, added_count: u32, group_count: u32, total_sat: u64) {
        let get_min_count = |other: usize, class: &OutputClass| match other == index {
            true => u32::MAX,
            false => {
                (get_default_count(other).min(FORWARD_BUDGET_COUNT)).max(class.get_peak_count())
            }
        };
        for _ in 0..added_count.div_ceil(group_count) {
            let mut grown = Self(self.0);
            let class = &mut grown.0[index];
            class.count += group_count;
            // Otherwise the next refusal of another amount would remove them again.
            class.peak_counts[0] = class.peak_counts[0].max(class.count);
            while !grown.is_within(total_sat) {
                let Some(removed) = grown.select_removal(get_min_count) else {
                    return;
                };
                grown.0[removed].count -= 1;
            }
            *self = grown;
        }
    }
}

fn get_default_count(index: usize) -> u32 {
    DEFAULT_COUNTS.get(index).copied().unwrap_or(0)
}

fn find_class(value_sat: u64) -> Option<usize> {
    (0..VALUE_COUNT).find(|index| MIN_VALUE_SAT << index == value_sat)
}

fn count_by_class(outputs: &[WalletInput]) -> [u32; VALUE_COUNT] {
    let mut counts = [0; VALUE_COUNT];
    for index in (outputs.iter()).filter_map(|output| find_class(output.value_sat)) {
        counts[index] += 1;
    }
    counts
}

/// Returns the class and the number of its outputs for a budget of `share_sat`: one output if a
/// default value suffices, and otherwise the smallest value of which a budget may name enough.
fn select_class(share_sat: &u64) -> Option<(usize, u32)> {
    let max_count = compute_max_output_count(*share_sat) as u64;
    (0..VALUE_COUNT).find_map(|index| {
        let count = share_sat
            .div_ceil((MIN_VALUE_SAT << index) - BUDGET_CHANGE_SAT)
            .max(1);
        let is_combined = index + 1 >= DEFAULT_COUNTS.len();
        (count <= if is_combined { max_count } else { 1 }).then_some((index, count as u32))
    })
}

/// Compares two fractions. One with the denominator 0 is greater than any other.
fn compare_ratios(left: (u32, u32), right: (u32, u32)) -> Ordering {
    (u64::from(left.0) * u64::from(right.1)).cmp(&(u64::from(right.0) * u64::from(left.1)))
}

#[cfg(test)]
mod tests;
