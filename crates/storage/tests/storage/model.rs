//! Random operation sequences, compared with a set of the numbers that must be stored.

use std::collections::BTreeSet;
use std::ops::Range;

use lnquorum_storage::{Batch, Store};
use proptest::prelude::*;

use crate::fixtures::*;

/// Enough pages that a shachain's checkpoints are thinned.
const ENTRY_COUNT: u64 = 6_000;

#[derive(Clone, Debug)]
enum Operation {
    Append(Range<u64>),
    Advance(u64),
    FillLastGap(u64),
    Prune(u64),
    Unprune,
    Reopen,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let size = || prop_oneof![1..10u64, 1..300u64, 1..ENTRY_COUNT];
    let start = prop_oneof![Just(0), 0..300u64, 0..ENTRY_COUNT];
    prop_oneof![
        6 => (start, size()).prop_map(|(start, size)| {
            Operation::Append(start..ENTRY_COUNT.min(start + size))
        }),
        1 => (0..=ENTRY_COUNT).prop_map(Operation::Advance),
        4 => size().prop_map(Operation::FillLastGap),
        2 => (0..ENTRY_COUNT).prop_map(Operation::Prune),
        2 => Just(Operation::Unprune),
        1 => Just(Operation::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, failure_persistence: None, ..Default::default() })]

    #[test]
    fn store_matches_model(
        shachain_count in prop_oneof![Just(0), Just(ENTRY_COUNT), 0..ENTRY_COUNT],
        operations in prop::collection::vec(generate_operation(), 1..30),
    ) {
        let reference = Reference::generate(ENTRY_COUNT, shachain_count, 7);
        let (directory, mut store) = create_store();
        let mut stored = BTreeSet::new();
        let (mut entry_count, mut pruned_end) = (0, 0);
        for operation in operations {
            let mut batch = Batch::default();
            match operation {
                Operation::Append(range) => {
                    reference.append_range(&store, range.clone());
                    entry_count = range.end.max(entry_count);
                    stored.extend(range);
                }
                Operation::Advance(count) => {
                    batch.advance_history(SLOT, reference.heads[count as usize]);
                    entry_count = count.max(entry_count);
                }
                Operation::FillLastGap(size) => {
                    if let Some(gap) = list_gap_ranges(&store).pop() {
                        let range = gap.end.saturating_sub(size)..gap.end;
                        let chunk = reference.build_chunk(range.clone());
                        assert_eq!(store.fill_gaps(vec![(SLOT, chunk)]).unwrap(), [true]);
                        stored.extend(range);
                    }
                }
                Operation::Prune(end) => {
                    store.prune_history(SLOT, end).unwrap();
                    let pruned_count = store.get_history_progress().pruned_count;
                    assert!((pruned_end..=end.max(pruned_end)).contains(&pruned_count));
                    pruned_end = pruned_count;
                }
                Operation::Unprune => {
                    store.unprune_history().unwrap();
                    pruned_end = 0;
                }
                Operation::Reopen => {
                    drop(store);
                    store = Store::open(directory.path()).unwrap();
                }
            }
            store.commit(batch).unwrap();
            stored.retain(|&number| number >= pruned_end);
        }
        let missing: Vec<u64> = list_gap_ranges(&store).into_iter().flatten().collect();
        let expected: Vec<u64> =
            (pruned_end..entry_count).filter(|number| !stored.contains(number)).collect();
        assert_eq!(missing, expected);
        store.unprune_history().unwrap();
        reference.fill_gaps(&store, 777);
        reference.assert_stored(&store, 0..entry_count);
        assert_eq!(store.get_history_progress().corruption_count, 0);
    }
}
