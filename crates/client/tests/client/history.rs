//! The relay of peer secrets, against hooks that stand in for the voters' disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::history::{
    HistoryChunk, HistoryEntry, HistoryGap, HistoryHead, HistoryRange, HistoryRequest,
    HistoryResponse, MAX_BATCH_GAP_COUNT, MAX_BATCH_ITEM_COUNT, MAX_LISTED_GAP_COUNT,
};
use lnquorum_protocol::{Request, Response, Slot};
use parking_lot::Mutex;

use crate::channel::start_with_channel;
use crate::cluster::{TestCluster, measure, wait_until};

const RECEIVER: u8 = 0;
const TRUE_SECRET: [u8; 32] = [1; 32];

/// The end of each of the receiver's gaps, all of which start at 0.
type GapEnds = Arc<Mutex<BTreeMap<Slot, u64>>>;

fn set_history_hook(
    cluster: &TestCluster,
    voter: u8,
    serve: impl Fn(&HistoryRequest) -> HistoryResponse + Send + 'static,
) {
    cluster.set_hook(voter, move |request, response| match request {
        Request::History(request) => Some(Response::History(serve(request))),
        _ => Some(response),
    });
}

/// Makes `voter` answer with `secret`, and with at most `max_entry_count` entries a batch.
fn set_source(cluster: &TestCluster, voter: u8, secret: [u8; 32], max_entry_count: u64) {
    set_history_hook(cluster, voter, move |request| {
        let HistoryRequest::ReadGaps {
            gaps,
            max_item_count,
        } = request
        else {
            return HistoryResponse::Missing;
        };
        assert!(gaps.len() <= MAX_BATCH_GAP_COUNT);
        assert!(*max_item_count as usize <= MAX_BATCH_ITEM_COUNT);
        let mut free_count = max_entry_count.min((*max_item_count).into());
        let chunks = gaps.iter().map_while(|gap| {
            let entry_count = free_count.min(gap.range.count_entries());
            free_count -= entry_count;
            let previous = HistoryHead {
                count: gap.range.end - entry_count,
                ..HistoryHead::default()
            };
            let htlcs = Vec::new();
            let entries = vec![HistoryEntry { secret, htlcs }; entry_count as usize];
            (entry_count > 0).then_some(Some(HistoryChunk { previous, entries }))
        });
        HistoryResponse::Chunks(chunks.collect())
    });
}

fn set_receiver(cluster: &TestCluster, gap_ends: GapEnds) {
    set_history_hook(cluster, RECEIVER, move |request| {
        let mut gap_ends = gap_ends.lock();
        match request {
            HistoryRequest::ListGaps { first_slot } => {
                let mut gaps = gap_ends.range(first_slot..).map(|(&slot, &end)| {
                    let range = HistoryRange { start: 0, end };
                    HistoryGap { slot, range }
                });
                HistoryResponse::Gaps {
                    gaps: gaps.by_ref().take(MAX_LISTED_GAP_COUNT).collect(),
                    next_slot: gaps.next().map(|gap| gap.slot),
                    has_prunable_entries: false,
                }
            }
            HistoryRequest::DeliverChunks(chunks) => {
                let are_stored = Vec::from_iter(chunks.iter().map(|(slot, chunk)| {
                    let range = chunk.get_range();
                    assert_eq!(gap_ends[slot], range.end);
                    let is_authentic = chunk.entries[0].secret == TRUE_SECRET;
                    match (is_authentic, range.start) {
                        (false, _) => None,
                        (true, 0) => gap_ends.remove(slot),
                        (true, start) => gap_ends.insert(*slot, start),
                    };
                    is_authentic
                }));
                HistoryResponse::Delivered(are_stored)
            }
            _ => HistoryResponse::Missing,
        }
    });
}

/// Returns the simulated time in which 10,000 short gaps and a million secrets are copied.
async fn measure_copy(cluster: &TestCluster) -> Duration {
    let gap_ends = (0..10_000).map(|slot| (slot, if slot < 4 { 250_000 } else { 3 }));
    let gap_ends = GapEnds::new(Mutex::new(gap_ends.collect()));
    set_receiver(cluster, gap_ends.clone());
    measure(wait_until(|| gap_ends.lock().is_empty())).await.1
}

#[tokio::test(start_paused = true)]
async fn short_and_long_gaps_are_copied_in_batches() {
    let (cluster, _, _channel) = start_with_channel(2).await;
    (1..7).for_each(|voter| set_source(&cluster, voter, TRUE_SECRET, u64::MAX));
    let duration = measure_copy(&cluster).await;
    assert!(duration < Duration::from_secs(6), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn sources_that_lie_truncate_or_crash_only_slow_the_copy() {
    let (cluster, _, _channel) = start_with_channel(2).await;
    set_source(&cluster, 1, [2; 32], u64::MAX);
    set_source(&cluster, 2, TRUE_SECRET, 1);
    set_source(&cluster, 3, TRUE_SECRET, 0);
    cluster.crash_voter(4, true);
    (5..7).for_each(|voter| set_source(&cluster, voter, TRUE_SECRET, u64::MAX));
    let duration = measure_copy(&cluster).await;
    assert!(duration < Duration::from_secs(20), "{duration:?}");
}
