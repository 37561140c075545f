//! The background relay of peer secret history: fills the voters' gaps from other voters, and
//! carries the statements that let a voter prune. The receiver verifies everything.

mod copy;
mod rate_limit;

use std::time::Duration;

use futures::future::join_all;
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse, MAX_PREFIX_COUNT};
use lnquorum_protocol::{Request, Response, Slot, VoterIndex};
use tokio::time::{Instant, sleep};

use self::copy::HistoryCopy;
use crate::Client;

const GAP_POLL_INTERVAL: Duration = Duration::from_secs(1);
const GAP_PAGE_INTERVAL: Duration = Duration::from_millis(10);
const PRUNE_INTERVAL: Duration = Duration::from_secs(10);

/// A voter that has been silent for this long is not used as a source.
const MAX_SOURCE_SILENCE: Duration = Duration::from_secs(1);

impl Client {
    /// Keeps the history of `voter` complete. It never returns.
    pub(crate) async fn run_history_relay(&self, voter: VoterIndex) {
        let mut prune_at = Instant::now();
        loop {
            sleep(GAP_POLL_INTERVAL).await;
            let copy = HistoryCopy::new(self, voter);
            let mut first_slot = 0;
            // A frozen device may never get the reports that end its start.
            while self.lock_link(voter).is_signing()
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
                if !self.needs_history_copy(voter) {
                    break;
                }
                copy.fill_gaps(gaps).await;
                match next_slot {
                    Some(next_slot) if next_slot > first_slot => first_slot = next_slot,
                    _ => break,
                }
                sleep(GAP_PAGE_INTERVAL).await;
            }
        }
    }

    /// Carries the other devices' signed prefixes to `pruner`. Returns `None` if fewer than N-K+1
    /// devices sign, or `pruner` does not accept them.
    async fn relay_prefixes(&self, pruner: VoterIndex) -> Option<()> {
        let challenge = self.lock_link(pruner).status.as_ref()?.challenge;
        let signer_count = self.cluster().count_required_prefix_signers();
        let mut first_slot: Slot = 0;
        loop {
            let sources = self
                .list_devices()
                .iter()
                .filter(|&source| source != pruner && self.is_responsive(source));
            let responses = join_all(sources.map(async |source| {
                (
                    source,
                    self.call_history(
                        source,
                        HistoryRequest::GetPrefixes {
                            first_slot,
                            challenge,
                        },
                    )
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
            if statements.len() < signer_count {
                return None;
            }
            self.call_history(pruner, HistoryRequest::Prune(statements))
                .await?;
            if continuing_count < signer_count {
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
