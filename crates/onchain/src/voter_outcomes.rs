//! Reports the outcomes of forwards that only the voters' ledger views have.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use lnquorum_client::{Client, find_ledger_release};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, Route, Source};

use crate::{OnChain, OnChainEvent};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CHECK_COUNT: usize = 16;

/// The routes whose outcomes have been sent, by source and ticket.
#[derive(Default)]
struct ReportedOutcomes {
    fulfillments: HashSet<(Source, u64)>,
    failures: HashSet<(Source, u64)>,
}

impl OnChain {
    /// Sends [`OnChainEvent::HtlcFulfilled`] and [`OnChainEvent::HtlcFailed`] for forwards while this
    /// process's ledger view is behind that of K voters. Returns once `client` is fenced.
    pub async fn follow_voter_outcomes(&self, client: &Client) {
        let mut reported = ReportedOutcomes::default();
        while !client.is_fenced() {
            let voter_height = client.get_confirmed_height();
            tokio::time::sleep(POLL_INTERVAL).await;
            match voter_height.filter(|_| self.scheduler.follower.get_height() < voter_height) {
                Some(height) => self.report_outcomes(client, height, &mut reported).await,
                None => reported = ReportedOutcomes::default(),
            }
        }
    }

    /// Reports each forward whose preimage a watchtower has recorded, and each that has expired at
    /// `voter_height` and failed on the ledger.
    async fn report_outcomes(
        &self,
        client: &Client,
        voter_height: u32,
        reported: &mut ReportedOutcomes,
    ) {
        let listing = match self.load_preimages(client).await {
            Ok(listing) => listing,
            Err(error) => return tracing::debug!(%error, "cannot read the recorded preimages"),
        };
        let mut expired = Vec::new();
        for state in client.list_states() {
            for (live, route) in (state.list_routes()).filter(|(live, _)| live.removal.is_none()) {
                let (slot, htlc_id) = (state.slot, live.htlc.id);
                let source = Source { slot, htlc_id };
                let key = (source, route.ticket);
                if let Some(preimage) = listing.find_preimage(source, &live.htlc) {
                    if reported.fulfillments.insert(key) {
                        self.send_event(OnChainEvent::HtlcFulfilled {
                            slot: route.slot,
                            ticket: route.ticket,
                            backing: Backing::Forward(source),
                            preimage,
                            is_uncertain: false,
                        })
                        .await;
                    }
                } else if route.cltv_expiry <= voter_height
                    && !reported.failures.contains(&key)
                    && !self.has_preimage(source, live.htlc.payment_hash)
                {
                    expired.push((source, route));
                }
            }
            tokio::task::consume_budget().await;
        }
        let check_release = |(source, route): (Source, Route)| async move {
            Some((
                source,
                route,
                find_ledger_release(client, source, route).await?,
            ))
        };
        let mut checks =
            (stream::iter(expired).map(check_release)).buffer_unordered(MAX_CONCURRENT_CHECK_COUNT);
        while let Some(result) = checks.next().await {
            if let Some((source, route, evidence)) = result {
                reported.failures.insert((source, route.ticket));
                self.send_event(OnChainEvent::HtlcFailed {
                    slot: route.slot,
                    ticket: route.ticket,
                    backing: Backing::Forward(source),
                    evidence,
                })
                .await;
            }
        }
    }

    async fn send_event(&self, event: OnChainEvent) {
        // The receiver is dropped at shutdown.
        let _ = self.scheduler.events.send(event).await;
    }
}
