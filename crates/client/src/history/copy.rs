//! Fills one voter's gaps from the other voters, in batches that cover many short gaps or a part
//! of a long one.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_protocol::VoterIndex;
use lnquorum_protocol::history::{
    HistoryGap, HistoryRequest, HistoryResponse, MAX_BATCH_GAP_COUNT, MAX_BATCH_ITEM_COUNT,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::rate_limit::RateLimit;
use crate::Client;

/// Batches in flight to one voter, which hides the round trips and overlaps reads with writes.
const CONCURRENT_BATCH_COUNT: usize = 4;

/// The shortest time from one batch to the next of its task. It caps the copy at 92 MB/s.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);

/// The same on a congested link, where it leaves about 2 MB/s.
const CONGESTED_BATCH_INTERVAL: Duration = Duration::from_millis(125);

/// What each gap of a batch counts as at least, because it costs rows of the index.
const MIN_GAP_ITEM_COUNT: usize = MAX_BATCH_ITEM_COUNT / MAX_BATCH_GAP_COUNT;

/// The state of the copy to one voter during one pass over its gaps.
pub(super) struct HistoryCopy<'a> {
    client: &'a Client,
    receiver: VoterIndex,
    /// By voter; `None` until its link is used.
    rate_limits: Mutex<Vec<Option<RateLimit>>>,
    queued_gaps: Mutex<VecDeque<HistoryGap>>,
}

/// What remains of a gap, and how many sources in a row have not shortened it.
struct OpenGap {
    gap: HistoryGap,
    failure_count: usize,
}

impl<'a> HistoryCopy<'a> {
    pub fn new(client: &'a Client, receiver: VoterIndex) -> Self {
        Self {
            client,
            receiver,
            rate_limits: Mutex::new(vec![None; client.list_voters().len()]),
            queued_gaps: Mutex::default(),
        }
    }

    /// Fills each of `gaps` backward until it is closed or every source has failed in a row.
    pub async fn fill_gaps(&self, gaps: Vec<HistoryGap>) {
        *self.queued_gaps.lock() = gaps.into();
        join_all((0..CONCURRENT_BATCH_COUNT).map(|index| self.copy_batches(index))).await;
    }

    /// Each batch comes from the next source, so one that sends short chunks cannot stall the
    /// copy. Returns `None` if the receiver does not answer.
    async fn copy_batches(&self, first_source_index: usize) -> Option<()> {
        let voters = self.client.list_voters().iter();
        let sources = Vec::from_iter(voters.filter(|voter| *voter != self.receiver));
        let mut open_gaps = Vec::new();
        for &source in sources.iter().cycle().skip(first_source_index) {
            if open_gaps.is_empty() && self.queued_gaps.lock().is_empty() {
                break;
            }
            let started_at = Instant::now();
            let rate_limits = self.get_rate_limits(source).await;
            let item_count =
                rate_limits.map_or(0, |[a, b]| a.get_item_count().min(b.get_item_count()));
            let gap_count = self.take_gaps(&mut open_gaps, item_count);
            let batch = &mut open_gaps[..gap_count];
            batch.iter_mut().for_each(|open| open.failure_count += 1);
            if let Some(rate_limits) = rate_limits.filter(|_| gap_count > 0) {
                self.copy_batch(source, batch, item_count).await?;
                let interval = if rate_limits.iter().any(RateLimit::is_congested) {
                    CONGESTED_BATCH_INTERVAL
                } else {
                    BATCH_INTERVAL
                };
                sleep_until(started_at + interval).await;
            }
            open_gaps.retain(|open| {
                open.gap.range.count_entries() > 0 && open.failure_count < sources.len()
            });
        }
        Some(())
    }

    /// Tops `open_gaps` up from the queue, and returns how many of them make a batch of
    /// `item_count` items. Only an empty queue makes that none.
    fn take_gaps(&self, open_gaps: &mut Vec<OpenGap>, item_count: usize) -> usize {
        let (mut gap_count, mut free_count) = (0, item_count.max(1) as u64);
        while free_count > 0 {
            if gap_count == open_gaps.len() {
                let Some(gap) = self.queued_gaps.lock().pop_front() else {
                    break;
                };
                open_gaps.push(OpenGap {
                    gap,
                    failure_count: 0,
                });
            }
            let entry_count = open_gaps[gap_count].gap.range.count_entries();
            free_count = free_count.saturating_sub(entry_count.max(MIN_GAP_ITEM_COUNT as u64));
            gap_count += 1;
        }
        gap_count
    }

    /// Carries one batch from `source` to the receiver, and shortens the gaps that it accepts.
    async fn copy_batch(
        &self,
        source: VoterIndex,
        batch: &mut [OpenGap],
        item_count: usize,
    ) -> Option<()> {
        let request = HistoryRequest::ReadGaps {
            gaps: batch.iter().map(|open| open.gap).collect(),
            max_item_count: item_count as u32,
        };
        let Some(HistoryResponse::Chunks(chunks)) = self.call_timed(source, request).await else {
            return Some(());
        };
        // HTLC records can fill the batch before its last gaps, which is no failure of the source.
        for open in batch.iter_mut().skip(chunks.len().max(1)) {
            open.failure_count -= 1;
        }
        let (chunks, shortened): (Vec<_>, Vec<_>) = (batch.iter_mut().zip(chunks))
            .filter_map(|(open, chunk)| {
                let range = chunk.as_ref()?.get_range();
                let is_suffix = range.start < range.end && range.end == open.gap.range.end;
                is_suffix.then_some(((open.gap.slot, chunk?), (open, range.start)))
            })
            .unzip();
        // An honest source exceeds `item_count` by less than the HTLC records of one entry.
        let sent_count: usize = chunks.iter().map(|(_, chunk)| chunk.count_items()).sum();
        if !(1..=item_count + MAX_BATCH_ITEM_COUNT).contains(&sent_count) {
            return Some(());
        }
        let request = HistoryRequest::DeliverChunks(chunks);
        let are_stored = match self.call_timed(self.receiver, request).await {
            Some(HistoryResponse::Delivered(are_stored)) => are_stored,
            _ if self.client.is_responsive(self.receiver) => Vec::new(),
            _ => return None,
        };
        for ((open, start), is_stored) in shortened.into_iter().zip(are_stored) {
            if is_stored {
                (open.gap.range.end, open.failure_count) = (start, 0);
            } else {
                let (receiver, slot) = (self.receiver, open.gap.slot);
                tracing::debug!(source, receiver, slot, "a history chunk was rejected");
            }
        }
        Some(())
    }

    /// Returns the rate limits of `source` and the receiver, or `None` if either does not respond.
    async fn get_rate_limits(&self, source: VoterIndex) -> Option<[RateLimit; 2]> {
        Some([
            self.get_rate_limit(source).await?,
            self.get_rate_limit(self.receiver).await?,
        ])
    }

    async fn get_rate_limit(&self, voter: VoterIndex) -> Option<RateLimit> {
        if !self.client.is_responsive(voter) {
            return None;
        }
        if self.rate_limits.lock()[usize::from(voter)].is_none() {
            // An empty batch measures the round trip.
            let request = HistoryRequest::DeliverChunks(Vec::new());
            self.call_timed(voter, request).await?;
        }
        self.rate_limits.lock()[usize::from(voter)]
    }

    async fn call_timed(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Option<HistoryResponse> {
        let sent_at = Instant::now();
        let response = self.client.call_history(voter, request).await?;
        let response_time = sent_at.elapsed();
        self.rate_limits.lock()[usize::from(voter)]
            .get_or_insert(RateLimit::new(response_time))
            .record_response_time(response_time);
        Some(response)
    }
}
