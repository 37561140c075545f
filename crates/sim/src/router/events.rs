//! Acts on the gateway's stream of events on the ledger.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use lnquorum_gateway::proto::event::Kind;
use lnquorum_gateway::proto::{self, FollowEventsRequest};

use super::Router;
use super::calls::call;
use super::conversion::{parse_bytes, parse_outpoint};
use super::routing::OfferStage;

impl Router {
    /// Follows each gateway in turn, and never returns.
    pub(super) async fn follow_events(self: Rc<Self>) {
        let mut cursor = Vec::new();
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let Some((_, process)) = self.gateway.borrow().clone() else {
                continue;
            };
            let request = FollowEventsRequest {
                cursor: cursor.clone(),
            };
            if !process.is_cancelled()
                && let Ok(mut events) = call!(self, call_once, follow_events, request).await
            {
                while let Some(Some(Ok(event))) = process.run_until_cancelled(events.next()).await {
                    cursor = event.cursor.clone();
                    self.handle_event(event);
                }
            }
        }
    }

    fn handle_event(&self, proto::Event { slot, kind, .. }: proto::Event) {
        tracing::debug!(slot, "event: {kind:?}");
        for handle in self
            .list_channels()
            .iter()
            .filter(|handle| handle.slot == slot)
        {
            handle.is_closing.set(true);
        }
        match kind {
            Some(Kind::CloseConfirmed(evidence)) => {
                (self.tables.borrow_mut().close_evidence)
                    .insert(slot, evidence.confirmed_commitment_point);
            }
            Some(Kind::OutputSpent(spend)) => {
                let outpoint = parse_outpoint(&spend.outpoint.unwrap_or_default());
                (self.tables.borrow_mut().reported_spends).insert(outpoint, spend.spending_txid);
            }
            Some(Kind::HtlcFulfilled(event)) => {
                let stage = OfferStage::Fulfilled(parse_bytes(&event.preimage));
                self.set_stage(event.backing.unwrap_or_default().ticket, stage);
            }
            Some(Kind::HtlcFailed(event)) => {
                let stage = OfferStage::Released(
                    event
                        .evidence
                        .unwrap_or_default()
                        .confirmed_commitment_point,
                );
                self.set_stage(event.backing.unwrap_or_default().ticket, stage);
            }
            _ => {}
        }
        self.wake_channels();
    }
}
