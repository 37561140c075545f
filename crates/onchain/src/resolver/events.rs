//! The events that a pass sends, each once.

use lnquorum_channel::compute_payment_hash;
use lnquorum_protocol::{Backing, Channel, Evidence};

use super::{EventKey, Pass};
use crate::closing::Closing;
use crate::outputs::Outputs;
use crate::spend_events::{ScannedSpend, SpendType};
use crate::{ChannelRecord, ClosingType, OnChainEvent};

impl Pass<'_> {
    /// Reports `closing` as the spend of the funding output, and then `spends`.
    pub(super) async fn report_spends(
        &mut self,
        channel: &Channel,
        closing: &Closing,
        closing_type: ClosingType,
        spends: Vec<ScannedSpend>,
    ) {
        if !self.scheduler.config.reports_spends {
            return;
        }
        let close = ScannedSpend {
            outpoint: channel.parameters().funding_outpoint,
            value_sat: channel.parameters().funding_sat,
            transaction: closing.transaction.clone(),
            expected_type: SpendType::Close(closing_type),
        };
        let (slot, cluster) = (self.slot, self.scheduler.backend.get_cluster());
        for spend in [close].into_iter().chain(spends) {
            if let Some(spend) = self.cache.reported_spends.record_spend(cluster, spend) {
                let event = OnChainEvent::OutputSpent { slot, spend };
                // The receiver is dropped at shutdown.
                let _ = self.scheduler.events.send(event).await;
            }
        }
    }

    /// Passes on the preimages of offered HTLCs, and with `evidence` their failures.
    pub(super) async fn report_offered_htlcs(
        &mut self,
        record: &ChannelRecord,
        outputs: &Outputs,
        evidence: Option<Evidence>,
    ) {
        let slot = self.slot;
        // A peer can claim an HTLC on the ledger and then fail it, which removes it from the record.
        if !outputs.revealed_preimages.is_empty() {
            (self.scheduler).distribute_preimages(&outputs.revealed_preimages);
        }
        self.report_unoffered_circuits(record, outputs).await;
        for offered in Vec::from_iter(record.list_offered_htlcs()) {
            let (offer_id, backing, payment_hash) =
                (offered.offer_id, offered.backing, &offered.payment_hash);
            if let Some(preimage) = outputs
                .revealed_preimages
                .get(payment_hash)
                .copied()
                .or_else(|| record.find_preimage(payment_hash))
                // Any preimage settles a forward, but a payment's parts add up to what the peer got.
                && !(matches!(backing, Backing::Payment | Backing::DailyLimit)
                    && outputs.is_unclaimed(record, &offered))
            {
                if let Backing::Forward(incoming_htlc_id) = backing {
                    self.scheduler.add_preimage(
                        incoming_htlc_id.slot,
                        Some(incoming_htlc_id.htlc_id),
                        preimage,
                    );
                }
                self.send_event(
                    EventKey::HtlcFulfilled(offer_id),
                    OnChainEvent::HtlcFulfilled {
                        slot,
                        offer_id,
                        backing,
                        preimage,
                        is_uncertain: matches!(backing, Backing::Payment | Backing::DailyLimit)
                            && outputs.is_outcome_unknown(record, &offered),
                    },
                )
                .await;
            } else if let Some(evidence) = evidence.filter(|_| outputs.is_settled(&offered)) {
                self.send_event(
                    EventKey::HtlcFailed(offer_id),
                    OnChainEvent::HtlcFailed {
                        slot,
                        offer_id,
                        backing,
                        evidence,
                    },
                )
                .await;
            }
        }
    }

    /// Reports a circuit whose forward is not offered as fulfilled, if the close reveals the preimage for
    /// another HTLC. The voters match releases by payment hash, so the circuit can never be removed.
    async fn report_unoffered_circuits(&mut self, record: &ChannelRecord, outputs: &Outputs) {
        let mut preimages = outputs.revealed_preimages.clone();
        let decided = (record.ballot_versions.iter()).flat_map(|version| &version.preimages);
        preimages.extend(decided.map(|preimage| (compute_payment_hash(preimage), *preimage)));
        if preimages.is_empty() {
            return;
        }
        for (incoming_htlc_id, offer_id, payment_hash) in
            self.scheduler.list_incoming_htlcs_with_circuits(self.slot)
        {
            let (slot, backing) = (self.slot, Backing::Forward(incoming_htlc_id));
            let is_offered =
                (record.list_offered_htlcs()).any(|offered| offered.backing == backing);
            if let Some(&preimage) = preimages.get(&payment_hash).filter(|_| !is_offered) {
                let event = OnChainEvent::HtlcFulfilled {
                    slot,
                    offer_id,
                    backing,
                    preimage,
                    is_uncertain: false,
                };
                self.send_event(EventKey::CircuitFulfilled(incoming_htlc_id), event)
                    .await;
            }
        }
    }

    pub(super) async fn send_event(&mut self, key: EventKey, event: OnChainEvent) {
        if self.cache.sent_events.insert(key) {
            // A recovery drops the receiver.
            let _ = self.scheduler.events.send(event).await;
        }
    }
}
