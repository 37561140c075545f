//! The fee outputs at depth, and which of them are free. No I/O and no clock.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use bitcoin::hashes::Hash;
use lnquorum_protocol::{BUDGET_CHANGE_SAT, FeeOutput, compute_max_output_count};

#[derive(Default)]
pub(super) struct Inventory {
    /// The unspent, unretired fee outputs at depth.
    outputs: BTreeMap<OutPoint, Entry>,
    /// Those that no request names, by value and then least recently used first.
    free: BTreeSet<FreeKey>,
    /// The number of requests that name each outpoint, which need not be in `outputs`.
    request_counts: BTreeMap<OutPoint, u32>,
    /// The outputs of each value that requests name.
    use_by_value: BTreeMap<u64, ValueUse>,
    /// The number of `outputs` of each value.
    counts_by_value: BTreeMap<u64, u32>,
    total_sat: u64,
    next_release_index: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    value_sat: u64,
    /// The position of the output's last release among all releases.
    release_index: u64,
}

/// An [`Entry`]'s fields, and its outpoint.
type FreeKey = (u64, u64, OutPoint);

#[derive(Default)]
struct ValueUse {
    count: u32,
    peak_count: u32,
}

impl Inventory {
    /// Replaces the set of outputs. A new one counts as just released, because voters may lack its block.
    pub fn replace_outputs(&mut self, outputs: impl IntoIterator<Item = FeeOutput>) {
        let previous = std::mem::take(&mut self.outputs);
        (self.free, self.counts_by_value, self.total_sat) = Default::default();
        (self.use_by_value.values_mut()).for_each(|value_use| value_use.count = 0);
        for output in outputs {
            let entry = previous.get(&output.outpoint).copied().unwrap_or(Entry {
                value_sat: output.value_sat,
                release_index: self.next_release_index,
            });
            self.outputs.insert(output.outpoint, entry);
            self.total_sat += entry.value_sat;
            *self.counts_by_value.entry(entry.value_sat).or_default() += 1;
            if self.request_counts.contains_key(&output.outpoint) {
                self.count_use(entry.value_sat);
            } else {
                self.free.insert(entry.build_key(output.outpoint));
            }
        }
        self.next_release_index += 1;
    }

    /// Returns the smallest free output that suffices for `share_sat`, least recently used first.
    /// Without one, it combines the largest. It skips `excluded`, and binds nothing.
    pub fn select_outputs(&self, share_sat: u64, excluded: &[FeeOutput]) -> Option<Vec<FeeOutput>> {
        let (mut selected, mut missing_sat) = (Vec::new(), share_sat);
        for _ in 0..compute_max_output_count(share_sat) {
            let is_available =
                |output: &FeeOutput| !excluded.contains(output) && !selected.contains(output);
            let find_first = |min_sat| self.iter_free(min_sat).find(is_available);
            missing_sat += BUDGET_CHANGE_SAT;
            if let Some(last) = find_first(missing_sat) {
                selected.push(last);
                return Some(selected);
            }
            let largest = find_first(self.iter_free(0).rfind(is_available)?.value_sat)?;
            missing_sat -= largest.value_sat;
            selected.push(largest);
        }
        None
    }

    /// Counts one more request that names `outpoint`.
    pub fn bind_output(&mut self, outpoint: OutPoint) {
        *self.request_counts.entry(outpoint).or_default() += 1;
        if let Some(&entry) = self.outputs.get(&outpoint)
            && self.free.remove(&entry.build_key(outpoint))
        {
            self.count_use(entry.value_sat);
        }
    }

    /// Undoes one [`Self::bind_output`].
    pub fn release_output(&mut self, outpoint: OutPoint) {
        match self.request_counts.get_mut(&outpoint) {
            Some(count @ 2..) => return *count -= 1,
            Some(_) => self.request_counts.remove(&outpoint),
            None => return,
        };
        if let Some(entry) = self.outputs.get_mut(&outpoint) {
            entry.release_index = self.next_release_index;
            self.next_release_index += 1;
            self.free.insert(entry.build_key(outpoint));
            self.use_by_value.entry(entry.value_sat).or_default().count -= 1;
        }
    }

    /// Yields the free outputs of at least `min_sat`, smallest first.
    pub fn iter_free(&self, min_sat: u64) -> impl DoubleEndedIterator<Item = FeeOutput> {
        let first_outpoint = OutPoint::new(bitcoin::Txid::all_zeros(), 0);
        (self.free.range((min_sat, 0, first_outpoint)..)).map(|&(value_sat, _, outpoint)| {
            FeeOutput {
                outpoint,
                value_sat,
            }
        })
    }

    /// Counts the outputs of [`Self::iter_free`].
    pub fn count_free(&self, min_sat: u64) -> usize {
        let count: u32 = self
            .counts_by_value
            .range(min_sat..)
            .map(|(_, count)| count)
            .sum();
        let uses = self.use_by_value.range(min_sat..);
        (count - uses.map(|(_, value_use)| value_use.count).sum::<u32>()) as usize
    }

    /// Yields all outputs, free or not.
    pub fn iter_outputs(&self) -> impl Iterator<Item = FeeOutput> {
        self.outputs.iter().map(|(&outpoint, entry)| FeeOutput {
            outpoint,
            value_sat: entry.value_sat,
        })
    }

    /// Returns the value of `outpoint`, if it is one of the outputs.
    pub fn get_value_sat(&self, outpoint: &OutPoint) -> Option<u64> {
        Some(self.outputs.get(outpoint)?.value_sat)
    }

    pub fn is_bound(&self, outpoint: &OutPoint) -> bool {
        self.request_counts.contains_key(outpoint)
    }

    pub fn get_total_sat(&self) -> u64 {
        self.total_sat
    }

    pub fn count_outputs(&self) -> usize {
        self.outputs.len()
    }

    /// Returns for each value the most outputs that were bound at once since the last call.
    pub fn take_peak_counts(&mut self) -> BTreeMap<u64, u32> {
        let peak_counts = (self.use_by_value.iter_mut()).map(|(&value_sat, value_use)| {
            let peak_count = std::mem::replace(&mut value_use.peak_count, value_use.count);
            (value_sat, peak_count)
        });
        let peak_counts = peak_counts.collect();
        self.use_by_value.retain(|_, value_use| value_use.count > 0);
        peak_counts
    }

    fn count_use(&mut self, value_sat: u64) {
        let value_use = self.use_by_value.entry(value_sat).or_default();
        value_use.count += 1;
        value_use.peak_count = value_use.peak_count.max(value_use.count);
    }
}

impl Entry {
    fn build_key(self, outpoint: OutPoint) -> FreeKey {
        (self.value_sat, self.release_index, outpoint)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use lnquorum_protocol::covers_share;

    use super::*;

    const DEFAULT_COUNTS: [usize; 7] = [48, 32, 28, 20, 10, 6, 8];

    /// Returns outputs of 8,000 sat, 16,000 sat and so on, which total 9,984,000 sat.
    pub fn build_default_outputs() -> Vec<FeeOutput> {
        let values = (0..).zip(DEFAULT_COUNTS);
        let values = values.flat_map(|(shift, count)| std::iter::repeat_n(8_000 << shift, count));
        Vec::from_iter((0..).zip(values).map(|(vout, value_sat)| FeeOutput {
            outpoint: OutPoint::new(bitcoin::Txid::all_zeros(), vout),
            value_sat,
        }))
    }

    fn build_inventory() -> Inventory {
        let mut inventory = Inventory::default();
        inventory.replace_outputs(build_default_outputs());
        inventory
    }

    fn bind_budget(inventory: &mut Inventory, share_sat: u64) -> Option<Vec<FeeOutput>> {
        let outputs = inventory.select_outputs(share_sat, &[])?;
        assert!(covers_share(&outputs, share_sat));
        (outputs.iter()).for_each(|output| inventory.bind_output(output.outpoint));
        Some(outputs)
    }

    #[test]
    fn budget_takes_the_smallest_sufficient_output_or_combines_the_largest() {
        let list_values = |share_sat| {
            let outputs = bind_budget(&mut build_inventory(), share_sat).unwrap_or_default();
            Vec::from_iter(outputs.iter().map(|output| output.value_sat / 1000))
        };
        assert_eq!(list_values(15_670), [16]);
        assert_eq!(list_values(15_671), [32]);
        assert_eq!(list_values(511_671), [512, 8]);
        assert_eq!(list_values(1_786_000), [512, 512, 512, 256]);
        assert!(list_values(2_046_681).is_empty());
    }

    #[test]
    fn default_outputs_back_the_documented_numbers_of_forwards() {
        for (share_sat, expected_count) in [(5_000, 76), (15_000, 52), (50_000, 22), (500_000, 5)] {
            let inventory = &mut build_inventory();
            let budgets = std::iter::from_fn(|| bind_budget(inventory, share_sat));
            assert_eq!(budgets.count() / 2, expected_count, "{share_sat}");
        }
    }

    #[test]
    fn released_output_is_used_last_also_after_a_block() {
        let inventory = &mut build_inventory();
        let first = bind_budget(inventory, 200_000).unwrap();
        inventory.release_output(first[0].outpoint);
        inventory.replace_outputs(build_default_outputs());
        let budgets = Vec::from_iter((0..6).map(|_| bind_budget(inventory, 200_000).unwrap()));
        assert_eq!(budgets.iter().position(|budget| *budget == first), Some(5));
        assert_eq!(
            inventory.count_free(200_000),
            inventory.iter_free(200_000).count()
        );
        assert_eq!(inventory.take_peak_counts(), [(256_000, 6)].into());
    }

    #[test]
    fn output_is_free_only_after_its_last_request_even_one_from_before_its_block() {
        let (mut inventory, output) = (Inventory::default(), build_default_outputs()[0]);
        (0..2).for_each(|_| inventory.bind_output(output.outpoint));
        inventory.replace_outputs([output]);
        for expected in [None, Some(vec![output])] {
            inventory.release_output(output.outpoint);
            assert_eq!(inventory.select_outputs(3_000, &[]), expected);
        }
        assert_eq!(inventory.select_outputs(3_000, &[output]), None);
    }
}
