//! The background relay of peer secret history: fills the voters' gaps from other voters, and
//! carries the statements that let a voter prune. The receiver verifies everything.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use lnquorum_protocol::history::{
    HistoryGap, HistoryRange, HistoryRequest, HistoryResponse, MAX_PREFIX_COUNT,
};
use lnquorum_protocol::{Request, Response, Slot, VoterIndex};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Client;

const GAP_POLL_INTERVAL: Duration = Duration::from_secs(1);
const PRUNE_INTERVAL: Duration = Duration::from_secs(10);

/// Gaps of one voter that are filled at a time, which hides the round trips of short gaps.
const CONCURRENT_GAP_COUNT: u32 = 4;

/// The most that is copied to one voter. It copies 64 GB in about nine hours.
const COPY_BYTES_PER_S: u32 = 2 << 20;

/// What each attempt counts as at least, because even a short chunk costs the receiver an `fsync`.
const MIN_CHUNK_COST_BYTES: usize = 16 << 10;

/// A voter that has been silent for this long is not used as a source.
const MAX_SOURCE_SILENCE: Duration = Duration::from_secs(1);

impl Client {
    /// Keeps the history of `voter` complete. It never returns.
    pub(crate) async fn run_history_relay(&self, voter: VoterIndex) {
        let mut prune_at = Instant::now();
        loop {
            sleep(GAP_POLL_INTERVAL).await;
            let mut first_slot = 0;
            while self.lock_link(voter).is_started()
                && let Some(HistoryResponse::Gaps {
                    gaps,
                    next_slot,
                    has_prunable_entries,
                }) = self
                    .call_history(voter, HistoryRequest::ListGaps { first_slot })
                    .await
            {
                // Pruning comes first, because it can make a copy unnecessary.
                if has_prunable_entries
                    && Instant::now() >= prune_at
                    && self.relay_prefixes(voter).await.is_some()
                {
                    prune_at = Instant::now() + PRUNE_INTERVAL;
                    continue;
                }
                stream::iter(gaps)
                    .for_each_concurrent(CONCURRENT_GAP_COUNT as usize, |gap| {
                        self.fill_gap(voter, gap)
                    })
                    .await;
                match next_slot {
                    Some(next_slot) if next_slot > first_slot => first_slot = next_slot,
                    _ => break,
                }
                sleep(GAP_POLL_INTERVAL / 10).await;
            }
        }
    }

    /// Fills `gap` backward until it is closed or every source has failed in a row. Each chunk
    /// comes from the next source, so one that sends short chunks cannot stall the copy.
    async fn fill_gap(&self, receiver: VoterIndex, gap: HistoryGap) {
        let HistoryGap { slot, mut range } = gap;
        let voter_count = self.shared.links.len();
        let sources = (0..)
            .take(voter_count)
            .cycle()
            .skip(slot as usize % voter_count);
        let mut failure_count = 0;
        for source in sources {
            if range.count_entries() == 0 || failure_count == voter_count {
                return;
            }
            failure_count += 1;
            if source == receiver || !self.is_responsive(source) {
                continue;
            }
            let started_at = Instant::now();
            let mut cost_bytes = MIN_CHUNK_COST_BYTES;
            let request = HistoryRequest::ReadRange { slot, range };
            if let Some(HistoryResponse::Chunk(chunk)) = self.call_history(source, request).await
                && let HistoryRange { start, end } = chunk.get_range()
                && start < end
                && end == range.end
            {
                cost_bytes = cost_bytes.max(borsh::object_length(&chunk).unwrap_or_default());
                let request = HistoryRequest::DeliverChunk { slot, chunk };
                match self.call_history(receiver, request).await {
                    Some(HistoryResponse::Stored) => (range.end, failure_count) = (start, 0),
                    Some(_) => {
                        tracing::debug!(source, receiver, slot, "a history chunk was rejected")
                    }
                    None => return,
                }
            }
            let bytes_per_s = f64::from(COPY_BYTES_PER_S / CONCURRENT_GAP_COUNT);
            sleep_until(started_at + Duration::from_secs_f64(cost_bytes as f64 / bytes_per_s))
                .await;
        }
    }

    /// Carries the other voters' signed prefixes to `pruner`. Returns `None` if fewer than K
    /// voters sign, or `pruner` does not accept them.
    async fn relay_prefixes(&self, pruner: VoterIndex) -> Option<()> {
        let mut first_slot: Slot = 0;
        loop {
            let sources = self
                .list_voters()
                .iter()
                .filter(|&source| source != pruner && self.is_responsive(source));
            let responses = join_all(sources.map(async |source| {
                (
                    source,
                    self.call_history(source, HistoryRequest::GetPrefixes { first_slot })
                        .await,
                )
            }));
            let mut statements = Vec::new();
            let mut continuing_count = 0;
            for (source, response) in responses.await {
                // One invalid statement would make `pruner` refuse them all.
                if let Some(HistoryResponse::Prefixes { attested, has_more }) = response
                    && attested.vote.voter == source
                    && attested.statement.prefix_ends.len() <= MAX_PREFIX_COUNT
                    && self.cluster().verify_attested(&attested).is_ok()
                {
                    statements.push(attested);
                    continuing_count += usize::from(has_more);
                }
            }
            if statements.len() < self.get_signer_count() {
                return None;
            }
            self.call_history(pruner, HistoryRequest::Prune(statements))
                .await?;
            if continuing_count < self.get_signer_count() {
                return Some(());
            }
            first_slot = first_slot.checked_add(MAX_PREFIX_COUNT as Slot)?;
        }
    }

    fn is_responsive(&self, voter: VoterIndex) -> bool {
        let link = self.lock_link(voter);
        link.is_connected() && link.get_silence(Instant::now()) < MAX_SOURCE_SILENCE
    }

    async fn call_history(
        &self,
        voter: VoterIndex,
        request: HistoryRequest,
    ) -> Option<HistoryResponse> {
        match self.call(voter, Request::History(request)).await? {
            Response::History(response) => Some(response),
            _ => None,
        }
    }
}
