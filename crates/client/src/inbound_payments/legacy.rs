//! The inbound payment records of formats 4 and 5, which voters keep until their parts end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    IncomingHtlcId, LegacyInboundPayment, LegacyInboundPaymentStage, Publisher, Request, Response,
    Slot, VoterIndex,
};

use super::PaymentHost;
use crate::Client;
use crate::error::Result;
use crate::links::exchange::QuorumRead;
use crate::preimages::{MAX_CONCURRENT_READ_COUNT, RecordedPreimages};

/// An authentic inbound payment record of format 4 or 5.
pub(super) struct LegacyPayment {
    pub stage: LegacyInboundPaymentStage,
    pub payment_hash: [u8; 32],
    pub parts: Vec<IncomingHtlcId>,
    /// `None` if the key that can decrypt it was replaced.
    pub preimage: Option<[u8; 32]>,
}

impl Client {
    /// Completes each payment of format 4 or 5 of which a voter has the preimage for some part, because those
    /// formats recorded one channel at a time. A watchtower calls it after [`Self::list_records`], until
    /// it returns that no such payment is left.
    pub async fn complete_legacy_payments(&self, host: &impl PaymentHost) -> Result<bool> {
        let slots = BTreeSet::from_iter(self.list_unrouted_parts().iter().map(|part| part.slot));
        let payments = (self.read_legacy_payments(&slots, Publisher::Watchtower)).await?;
        let attempts = (payments.iter())
            .map(|payment| self.settle_parts(&payment.parts, None, Publisher::Watchtower, host));
        let preimages = try_join_all(Vec::from_iter(attempts)).await?;
        Ok(preimages.iter().all(Option::is_some))
    }

    /// Returns each part of a payment of format 4 or 5 with its preimage, if `recorded` has that for one part.
    /// It writes nothing, and needs only `voter_count` voters, so it works in a recovery.
    ///
    /// One reporter of an inbound payment record suffices, because the claim of the recorded part reveals the preimage anyway.
    pub async fn list_legacy_part_preimages(
        &self,
        recorded: &RecordedPreimages,
        voter_count: usize,
    ) -> Result<BTreeMap<IncomingHtlcId, [u8; 32]>> {
        let mut preimages = BTreeMap::new();
        for (slot, items) in recorded.iter().filter(|(_, items)| !items.is_empty()) {
            for (_, inbound_payment) in self
                .read_legacy_inbound_payments(*slot, voter_count)
                .await?
            {
                let header = &inbound_payment.header;
                let item = items.iter().find(|item| {
                    compute_payment_hash(&item.preimage) == header.payment_hash
                        && (header.incoming_htlc_ids.iter())
                            .any(|part| part.slot == *slot && Some(part.htlc_id) == item.htlc_id)
                });
                if let Some(item) =
                    item.filter(|_| header.stage > LegacyInboundPaymentStage::Accepted)
                {
                    preimages.extend(
                        header
                            .incoming_htlc_ids
                            .iter()
                            .map(|&part| (part, item.preimage)),
                    );
                }
            }
        }
        Ok(preimages)
    }

    /// Lists the incoming HTLCs that have neither a circuit nor a removal.
    pub(super) fn list_unrouted_parts(&self) -> Vec<IncomingHtlcId> {
        let mut parts = Vec::new();
        for state in self.list_states() {
            let htlcs = (state.channel.iter().flat_map(|channel| &channel.htlcs)).filter(|live| {
                live.htlc.offerer == Side::Remote
                    && live.removal.is_none()
                    && live.get_circuit().is_none()
            });
            let slot = state.slot;
            parts.extend(htlcs.map(|live| IncomingHtlcId {
                slot,
                htlc_id: live.htlc.id,
            }));
        }
        parts
    }

    /// Returns the inbound payment records of formats 4 and 5 for `slots`, of which no two have a common part.
    pub(super) async fn read_legacy_payments(
        &self,
        slots: &BTreeSet<Slot>,
        publisher: Publisher,
    ) -> Result<Vec<LegacyPayment>> {
        let voter_count = publisher.get_voter_count(self.cluster().quorums());
        let reads = Vec::from_iter(
            slots
                .iter()
                .map(|&slot| self.read_legacy_inbound_payments(slot, voter_count)),
        );
        let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let mut reporters = BTreeMap::new();
        while let Some(reports) = reads.next().await.transpose()? {
            for (voter, inbound_payment) in reports {
                reporters
                    .entry(inbound_payment)
                    .or_insert(VoterSet::EMPTY)
                    .insert(voter);
            }
        }
        let (identity, settings) = (&self.shared.options.identity, self.get_settings());
        let (mut payments, mut covered_parts) = (Vec::new(), BTreeSet::new());
        for (inbound_payment, voters) in reporters.into_iter().rev() {
            let (header, preimage) = (
                &inbound_payment.header,
                inbound_payment.decrypt_preimage(identity, &settings.node_key),
            );
            let is_authentic = preimage.is_some()
                || (header.stage > LegacyInboundPaymentStage::Accepted
                    && voters.len() >= self.get_signer_count());
            let parts = BTreeSet::from_iter(header.incoming_htlc_ids.iter().copied());
            if is_authentic && parts.is_disjoint(&covered_parts) {
                covered_parts.extend(&parts);
                payments.push(LegacyPayment {
                    stage: header.stage,
                    payment_hash: header.payment_hash,
                    parts: Vec::from_iter(parts),
                    preimage,
                });
            }
        }
        Ok(payments)
    }

    /// Returns what each of `voter_count` voters reports for the live HTLCs of `slot`.
    async fn read_legacy_inbound_payments(
        &self,
        slot: Slot,
        voter_count: usize,
    ) -> Result<Vec<(VoterIndex, Arc<LegacyInboundPayment>)>> {
        let mut reports = Vec::new();
        let state = self.require_state(slot)?;
        let mut read = QuorumRead::start(self, Request::GetInboundPayments(slot), voter_count);
        while let Some((voter, response)) =
            read.receive_response("the receipts of a quorum").await?
        {
            let Response::InboundPayments(inbound_payments) = response else {
                read.exchange.schedule_retry(voter);
                continue;
            };
            read.add_reporter(voter);
            // An honest voter has one inbound payment record for each HTLC, which bounds the decryptions.
            let mut htlc_ids = BTreeSet::new();
            for inbound_payment in inbound_payments.into_iter().rev() {
                let known_count = htlc_ids.len();
                htlc_ids.extend(inbound_payment.list_live_htlc_ids(&state));
                if htlc_ids.len() > known_count {
                    reports.push((voter, inbound_payment));
                }
            }
        }
        Ok(reports)
    }
}
