//! Gaps, corruption, shachains and space.
#![allow(clippy::single_range_in_vec_init)]

use lnquorum_protocol::history::{
    HistoryGap, HistoryRange, MAX_CHUNK_HTLC_COUNT, MAX_LISTED_GAP_COUNT,
};
use lnquorum_storage::{Batch, Store};

use crate::fixtures::*;

#[test]
fn repeated_and_skipped_appends_leave_exact_gaps() {
    let (_directory, store) = create_store();
    let reference = Reference::generate(700, 0, 3);
    for range in [0..10, 5..20, 30..40, 300..600, 300..301] {
        reference.append_range(&store, range);
    }
    let mut batch = Batch::default();
    batch.advance_history(SLOT, reference.heads[700]);
    batch.advance_history(SLOT, reference.heads[650]);
    store.commit(batch).unwrap();
    assert_eq!(list_gap_ranges(&store), [20..30, 40..300, 600..700]);
    assert_eq!(store.get_history_progress().missing_count, 370);
    assert_eq!(store.read_secret(SLOT, 20).unwrap(), None);

    reference.fill_gaps(&store, 77);
    reference.assert_stored(&store, 0..700);
}

#[test]
fn forged_chunks_are_rejected() {
    let (_directory, store) = create_store();
    let reference = Reference::generate(300, 0, 1);
    reference.append_range(&store, 200..300);
    let mut chunks = vec![reference.build_chunk(100..200); 4];
    chunks[0].entries[50].secret[0] ^= 1;
    chunks[1].entries[0].htlcs.pop();
    chunks[2].previous.hash[0] ^= 1;
    chunks[3].previous.count = u64::MAX - 3;
    // This one is authentic, but no trusted head proves it.
    chunks.push(reference.build_chunk(100..199));
    let mut batch = Vec::from_iter(chunks.into_iter().map(|chunk| (SLOT, chunk)));
    batch.push((SLOT + 1, reference.build_chunk(100..200)));
    assert_eq!(store.fill_gaps(batch.clone()).unwrap(), [false; 6]);
    assert_eq!(list_gap_ranges(&store), [0..200]);

    // A forged chunk does not keep the others of its batch from being stored.
    batch.truncate(1);
    batch.push((SLOT, reference.build_chunk(100..200)));
    assert_eq!(store.fill_gaps(batch).unwrap(), [false, true]);
    reference.assert_stored(&store, 100..300);
}

#[test]
fn batch_of_gaps_is_read_up_to_its_item_count() {
    let (_directory, store) = create_store();
    let reference = Reference::generate(700, 0, 1);
    reference.append_range(&store, 0..700);
    let build_gap = |slot, start, end| HistoryGap {
        slot,
        range: HistoryRange { start, end },
    };
    let gaps = [
        build_gap(SLOT, 690, 700),
        build_gap(SLOT + 1, 0, 5),
        build_gap(SLOT, u64::MAX - 1, u64::MAX),
        build_gap(SLOT, 0, 600),
        build_gap(SLOT, 600, 610),
    ];
    let build_chunk = |range| Some(reference.build_chunk(range));
    let expected = [
        build_chunk(690..700),
        None,
        None,
        build_chunk(0..600),
        build_chunk(600..610),
    ];
    assert_eq!(store.read_gaps(&gaps, 10_000).unwrap(), expected);

    let item_count = [690..700, 400..600].map(|range| reference.build_chunk(range).count_items());
    let chunks = store.read_gaps(&gaps, item_count.iter().sum()).unwrap();
    assert_eq!(chunks[..3], expected[..3]);
    assert_eq!(chunks[3..], [build_chunk(400..600)]);
}

#[test]
fn corruption_becomes_a_repairable_gap() {
    let independent = Reference::generate(400, 0, 3);
    let shachain = Reference::generate(400, 400, 3);
    let payment_hash = independent.entries[150].htlcs[0].payment_hash;
    let secret_file = format!("{SLOT}.secrets");
    let cases = [
        (
            &independent,
            &*secret_file,
            independent.entries[130].secret,
            125..250,
        ),
        (
            &independent,
            "index.db",
            independent.entries[380].secret,
            375..400,
        ),
        (&independent, "index.db", payment_hash, 125..250),
        (&shachain, "index.db", payment_hash, 125..250),
    ];
    for (reference, file_name, pattern, gap) in cases {
        let (directory, store) = create_store();
        reference.preload_store(&store);
        drop(store);
        corrupt_pattern(&directory.path().join("history").join(file_name), &pattern);

        let store = Store::open(directory.path()).unwrap();
        assert_eq!(store.read_htlcs(SLOT, gap.end).unwrap(), None);
        assert_eq!(store.get_history_progress().corruption_count, 1);
        assert_eq!(list_gap_ranges(&store), [gap]);
        reference.fill_gaps(&store, 50);
        reference.assert_stored(&store, 0..400);
    }
}

#[test]
fn misplaced_and_truncated_pages_are_not_returned() {
    let (directory, store) = create_store();
    let reference = Reference::generate(375, 0, 3);
    reference.preload_store(&store);
    let path = directory.path().join(format!("history/{SLOT}.secrets"));
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, bytes[..4096].repeat(2)).unwrap();
    assert_eq!(store.read_secret(SLOT, 130).unwrap(), None);
    assert_eq!(store.read_secret(SLOT, 260).unwrap(), None);
    assert_eq!(list_gap_ranges(&store), [125..375]);
}

#[test]
fn corrupt_channel_row_becomes_a_gap_once_the_head_is_known() {
    let (directory, store) = create_store();
    let reference = Reference::generate(250, 0, 3);
    reference.preload_store(&store);
    drop(store);
    let head = reference.heads[250];
    corrupt_pattern(&directory.path().join("history/index.db"), &head.hash);

    let store = Store::open(directory.path()).unwrap();
    let mut batch = Batch::default();
    batch.advance_history(SLOT, head);
    store.commit(batch).unwrap();
    assert_eq!(list_gap_ranges(&store), [0..250]);
    reference.fill_gaps(&store, 100);
    reference.assert_stored(&store, 0..250);
}

#[test]
fn shachain_takes_constant_space_in_either_direction() {
    let reference = Reference::generate(20_000, 20_000, u64::MAX);
    for first_appended in [0, 19_999] {
        let (directory, store) = create_store();
        reference.append_range(&store, first_appended..20_000);
        reference.fill_gaps(&store, 2_000);
        reference.assert_stored(&store, 0..20_000);
        drop(store);
        assert!(measure_history_bytes(directory.path()) <= 32 * 1024);
    }
}

#[test]
fn secrets_after_a_shachain_mismatch_are_stored() {
    let (directory, store) = create_store();
    let reference = Reference::generate(11_000, 10_001, u64::MAX);
    reference.append_range(&store, 0..11_000);
    drop(store);
    assert!(measure_history_bytes(directory.path()) <= 64 * 1024);
    reference.assert_stored(&Store::open(directory.path()).unwrap(), 0..11_000);
}

#[test]
fn channel_past_a_million_secrets_is_dense_and_is_freed() {
    let (directory, store) = create_store();
    let count = 1_100_000;
    let reference = Reference::generate(count, 0, u64::MAX);
    reference.preload_store(&store);
    reference.assert_stored(&store, 1_048_000..1_049_000);
    assert!(measure_history_bytes(directory.path()) <= 34 * count);

    store.prune_history(SLOT, 1_090_010).unwrap();
    assert_eq!(store.get_history_progress().pruned_count, 1_090_000);
    assert_eq!(list_gap_ranges(&store), []);
    reference.assert_stored(&store, 1_090_000..count);
    #[cfg(target_os = "linux")]
    assert!(measure_history_bytes(directory.path()) < count);

    let mut batch = Batch::default();
    batch.delete_history(SLOT);
    store.commit(batch).unwrap();
    assert_eq!(store.read_secret(SLOT, count - 1).unwrap(), None);
    drop(store);
    let store = Store::open(directory.path()).unwrap();
    reference.append_range(&store, 500..501);
    assert_eq!(list_gap_ranges(&store), []);
    assert_eq!(store.list_histories(), []);
    drop(store);
    assert!(measure_history_bytes(directory.path()) <= 32 * 1024);
}

#[test]
fn htlc_scan_returns_each_record_once_newest_first() {
    let (_directory, store) = create_store();
    let reference = Reference::generate(2_500, 0, 1);
    reference.preload_store(&store);
    let mut scanned = Vec::new();
    let mut end = 2_400;
    while let Some((start, htlcs)) = store.read_htlcs(SLOT, end).unwrap() {
        assert!(htlcs.len() <= MAX_CHUNK_HTLC_COUNT);
        scanned.extend(htlcs);
        end = start;
    }
    let entries = reference.entries[..2_400].iter().rev();
    let expected: Vec<_> = entries.flat_map(|entry| entry.htlcs.clone()).collect();
    assert_eq!(scanned, expected);
    for (start, end) in [(5, 5), (9, 3), (0, u64::MAX)] {
        let range = HistoryRange { start, end };
        assert_eq!(store.read_chunk(SLOT, range).unwrap(), None);
    }
}

#[test]
fn gap_list_is_paged() {
    let (_directory, store) = create_store();
    let reference = Reference::generate(1, 0, 1);
    let mut batch = Batch::default();
    for slot in 0..5_000 {
        batch.advance_history(slot, reference.heads[1]);
    }
    store.commit(batch).unwrap();
    store.flush_history().unwrap();
    let (first_page, next_slot) = store.list_gaps(0);
    assert_eq!(first_page.len(), MAX_LISTED_GAP_COUNT);
    let (second_page, next_slot) = store.list_gaps(next_slot.unwrap());
    assert_eq!(
        (first_page.len() + second_page.len(), next_slot),
        (5_000, None)
    );
}
