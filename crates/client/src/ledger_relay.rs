//! Brings blocks to light voters, and the statements of other voters to the ledger views that need them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, join3};
use futures::stream::FuturesUnordered;
use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::chain_sync::{
    BlockDemand, BlockId, CertifiedEntry, EntryQuery, LedgerNeeds, LedgerRequest, LedgerResponse,
    MAX_ENTRY_COUNT, TARGET_PAYLOAD_BYTES,
};
use lnquorum_protocol::{Request, Response, VoterIndex};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Client;
use crate::links::link::MAX_TRANSFER_TIMEOUT_COUNT;

/// That of the status polls, which bring a voter's needs.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause between two deliveries, in which a replay reaches the next block that it lacks.
const DELIVERY_INTERVAL: Duration = Duration::from_millis(5);
/// A light voter's view is stale after 60 s without a tip.
const TIP_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
const OWN_QUERY_INTERVAL: Duration = Duration::from_secs(2);

impl Client {
    /// Serves the voters' ledger views from `chain_tracker` until the future is dropped. Light voters
    /// take blocks only from a watchtower or a recovery.
    pub async fn supply_ledger_views(&self, chain_tracker: &ChainTracker) -> Infallible {
        (self.shared.activation.is_block_source).store(true, Ordering::Relaxed);
        let supply_voter = |voter| {
            join3(
                self.relay_blocks(voter, chain_tracker),
                self.relay_heights(voter),
                self.relay_entries(voter),
            )
        };
        join_all(self.list_voters().iter().map(supply_voter)).await;
        std::future::pending().await
    }

    /// Gives `chain_tracker` the entries of K voters for the blocks that its bitcoind has pruned, until the
    /// future is dropped.
    pub async fn adopt_pruned_entries(&self, chain_tracker: &ChainTracker) -> Infallible {
        loop {
            sleep(OWN_QUERY_INTERVAL).await;
            for page in chain_tracker
                .build_entry_query()
                .iter()
                .flat_map(split_query)
            {
                let entries = self.collect_entries(None, page, MAX_RETRY_DELAY).await;
                if let Err(refusal) = chain_tracker.adopt_entries(self.cluster(), None, &entries) {
                    tracing::debug!(%refusal, "cannot adopt the voters' index entries");
                }
            }
        }
    }

    /// Returns what the ledger view of `voter` needed at its last status.
    pub fn get_ledger_needs(&self, voter: VoterIndex) -> LedgerNeeds {
        let link = self.lock_link(voter);
        let needs =
            (link.status.as_ref()).map_or_else(Default::default, |status| status.ledger_needs);
        match self.cluster().manifest().roster.checkpoint {
            Some(_) => needs,
            // No voter is light, and a lying one gets no blocks.
            None => LedgerNeeds {
                needs_entries: needs.needs_entries,
                ..LedgerNeeds::default()
            },
        }
    }

    async fn relay_blocks(&self, voter: VoterIndex, chain_tracker: &ChainTracker) {
        let mut changes = chain_tracker.subscribe_changes();
        let mut delivered: Option<(BlockId, Instant)> = None;
        let mut last_error = None;
        loop {
            let needs = self.get_ledger_needs(voter);
            let is_due = |tip: BlockId| {
                needs.needs_blocks
                    || delivered
                        .is_none_or(|(sent, at)| sent != tip || at.elapsed() >= TIP_INTERVAL)
            };
            if needs.is_light && get_tip(chain_tracker).is_some_and(is_due) {
                let result = self.deliver_blocks(voter, chain_tracker).await;
                delivered = result.as_ref().ok().map(|tip| (*tip, Instant::now()));
                if let (Err(error), None) = (&result, &last_error) {
                    tracing::warn!(
                        voter,
                        ?error,
                        "cannot deliver blocks to a light voter; retrying"
                    );
                }
                last_error = result.err();
            }
            drop(timeout(POLL_INTERVAL, changes.changed()).await);
        }
    }

    /// Delivers until `voter` demands nothing that this process has. Returns the last named tip.
    async fn deliver_blocks(
        &self,
        voter: VoterIndex,
        chain_tracker: &ChainTracker,
    ) -> Result<BlockId, String> {
        let (mut demand, mut idle_count) = (BlockDemand::default(), 0);
        loop {
            let tip = get_tip(chain_tracker).ok_or("this process's ledger view is stale")?;
            let delivery = chain_tracker.get_rpc().read_delivery(tip, &demand).await;
            let delivery = delivery.map_err(|error| error.to_string())?;
            // One more request finds the demand that the last delivery has caused.
            idle_count = match delivery.headers.is_empty() && delivery.blocks.is_empty() {
                true => idle_count + 1,
                false => 0,
            };
            if idle_count > 0 {
                sleep(DELIVERY_INTERVAL).await;
            }
            demand = match self
                .transfer(voter, LedgerRequest::DeliverBlocks(delivery.into()))
                .await
            {
                Some(Response::Ledger(LedgerResponse::Demand(demand))) => demand,
                Some(Response::Refused(refusal)) => return Err(refusal.to_string()),
                _ => return Err("the voter does not respond".into()),
            };
            if idle_count > usize::from(demand != BlockDemand::default()) {
                return Ok(tip);
            }
        }
    }

    async fn relay_heights(&self, voter: VoterIndex) {
        let mut delay = POLL_INTERVAL;
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(challenge) = self.get_ledger_needs(voter).challenge else {
                delay = POLL_INTERVAL;
                continue;
            };
            let request = LedgerRequest::AttestHeight(challenge);
            let responses = self.ask_other_voters(Some(voter), request, delay).await;
            let heights = responses
                .into_values()
                .filter_map(|response| match response {
                    LedgerResponse::Height(attested) => Some(attested),
                    _ => None,
                });
            self.transfer(voter, LedgerRequest::DeliverHeights(heights.collect()))
                .await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    async fn relay_entries(&self, voter: VoterIndex) {
        let mut delay = POLL_INTERVAL;
        loop {
            sleep(delay).await;
            if !self.get_ledger_needs(voter).needs_entries {
                delay = POLL_INTERVAL;
                continue;
            }
            let mut has_progress = false;
            if let Some(Response::Ledger(LedgerResponse::EntryQuery(Some(query)))) =
                self.transfer(voter, LedgerRequest::GetEntryQuery).await
            {
                for page in split_query(&query) {
                    let started_at = Instant::now();
                    let entries = self.collect_entries(Some(voter), page, delay).await;
                    // A lying voter's endless queries leave the others idle for half of the time.
                    sleep(started_at.elapsed()).await;
                    if !entries.is_empty() {
                        has_progress = true;
                        self.transfer(voter, LedgerRequest::DeliverEntries(entries.into()))
                            .await;
                    }
                }
            }
            delay = match has_progress {
                true => POLL_INTERVAL,
                false => MAX_RETRY_DELAY.min(2 * delay),
            };
        }
    }

    /// Returns the entries of `query` on which K voters other than `requester` agree.
    async fn collect_entries(
        &self,
        requester: Option<VoterIndex>,
        query: EntryQuery,
        duration: Duration,
    ) -> Vec<CertifiedEntry> {
        let request = LedgerRequest::AttestEntries(Arc::new(query));
        let mut candidates = BTreeMap::new();
        for (voter, response) in self.ask_other_voters(requester, request, duration).await {
            let LedgerResponse::Entries(statements) = response else {
                continue;
            };
            for attested in statements.into_iter().take(MAX_ENTRY_COUNT) {
                let digest = self.cluster().hash_statement(&attested.statement);
                let entry = candidates.entry(digest).or_insert(CertifiedEntry {
                    statement: attested.statement,
                    votes: Vec::new(),
                });
                if attested.vote.voter == voter
                    && entry.votes.len() < self.get_signer_count()
                    && entry.votes.last().is_none_or(|last| last.voter != voter)
                    && self.cluster().verify_vote(&digest, &attested.vote).is_ok()
                {
                    entry.votes.push(attested.vote);
                }
            }
        }
        let mut size_bytes = 0;
        (candidates.into_values())
            .filter(|entry| entry.votes.len() == self.get_signer_count())
            .take_while(|entry| {
                let has_room = size_bytes < TARGET_PAYLOAD_BYTES;
                size_bytes += entry.statement.content.len();
                has_room
            })
            .take(MAX_ENTRY_COUNT)
            .collect()
    }

    /// Returns the responses that arrive within `duration`, or else those of the first close quorum.
    async fn ask_other_voters(
        &self,
        requester: Option<VoterIndex>,
        request: LedgerRequest,
        duration: Duration,
    ) -> BTreeMap<VoterIndex, LedgerResponse> {
        let voters = (self.list_voters().iter()).filter(|voter| Some(*voter) != requester);
        let mut calls = FuturesUnordered::from_iter(voters.map(|voter| {
            let response = self.call(voter, Request::Ledger(request.clone()));
            async move { (voter, response.await) }
        }));
        let (deadline, mut responses) = (Instant::now() + duration, BTreeMap::new());
        loop {
            let outcome = match responses.len() + 1 < self.cluster().quorums().close {
                true => calls.next().await,
                false => timeout_at(deadline, calls.next()).await.unwrap_or_default(),
            };
            match outcome {
                Some((voter, Some(Response::Ledger(response)))) => {
                    responses.insert(voter, response);
                }
                Some(_) => {}
                None => return responses,
            }
        }
    }

    async fn transfer(&self, voter: VoterIndex, request: LedgerRequest) -> Option<Response> {
        let duration = self.shared.options.request_timeout * MAX_TRANSFER_TIMEOUT_COUNT;
        let transfer = self.start_transfer(voter, Request::Ledger(request));
        timeout(duration, transfer).await.unwrap_or_default()
    }
}

fn get_tip(chain_tracker: &ChainTracker) -> Option<BlockId> {
    (chain_tracker.get_tip()).map(|(height, hash)| BlockId::new(height, hash))
}

fn split_query(query: &EntryQuery) -> Vec<EntryQuery> {
    Vec::from_iter(query.keys.chunks(MAX_ENTRY_COUNT).map(|keys| EntryQuery {
        block: query.block,
        keys: keys.to_vec(),
    }))
}
