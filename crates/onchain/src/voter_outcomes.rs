//! Reports the outcomes of forwards that only the voters' ledger views have.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use lnquorum_client::{Client, find_ledger_release};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, IncomingHtlcId, PaymentCircuit};

use crate::{OnChain, OnChainEvent};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CHECK_COUNT: usize = 16;

/// The circuits whose outcomes have been sent, by incoming HTLC and offer id.
#[derive(Default)]
struct ReportedOutcomes {
    fulfillments: HashSet<(IncomingHtlcId, u64)>,
    failures: HashSet<(IncomingHtlcId, u64)>,
}

impl OnChain {
    /// Sends [`OnChainEvent::HtlcFulfilled`] and [`OnChainEvent::HtlcFailed`] for forwards while this
    /// process's ledger view is behind that of K voters. Returns once `client` is fenced.
    pub async fn follow_voter_outcomes(&self, client: &Client) {
        let mut reported = ReportedOutcomes::default();
        while !client.is_fenced() {
            let voter_height = client.get_confirmed_height();
            tokio::time::sleep(POLL_INTERVAL).await;
            match voter_height.filter(|_| self.scheduler.chain_tracker.get_height() < voter_height)
            {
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
            for (live, circuit) in
                (state.list_circuits()).filter(|(live, _)| live.removal.is_none())
            {
                let (slot, htlc_id) = (state.slot, live.htlc.id);
                let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
                let key = (incoming_htlc_id, circuit.offer_id);
                if let Some(preimage) = listing.find_preimage(incoming_htlc_id, &live.htlc) {
                    if reported.fulfillments.insert(key) {
                        self.send_event(OnChainEvent::HtlcFulfilled {
                            slot: circuit.slot,
                            offer_id: circuit.offer_id,
                            backing: Backing::Forward(incoming_htlc_id),
                            preimage,
                            is_uncertain: false,
                        })
                        .await;
                    }
                } else if circuit.cltv_expiry <= voter_height
                    && !reported.failures.contains(&key)
                    && !self.has_preimage(incoming_htlc_id, live.htlc.payment_hash)
                {
                    expired.push((incoming_htlc_id, circuit));
                }
            }
            tokio::task::consume_budget().await;
        }
        let check_release = |(incoming_htlc_id, circuit): (IncomingHtlcId, PaymentCircuit)| async move {
            Some((
                incoming_htlc_id,
                circuit,
                find_ledger_release(client, incoming_htlc_id, circuit).await?,
            ))
        };
        let mut checks =
            (stream::iter(expired).map(check_release)).buffer_unordered(MAX_CONCURRENT_CHECK_COUNT);
        while let Some(result) = checks.next().await {
            if let Some((incoming_htlc_id, circuit, evidence)) = result {
                reported
                    .failures
                    .insert((incoming_htlc_id, circuit.offer_id));
                self.send_event(OnChainEvent::HtlcFailed {
                    slot: circuit.slot,
                    offer_id: circuit.offer_id,
                    backing: Backing::Forward(incoming_htlc_id),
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
