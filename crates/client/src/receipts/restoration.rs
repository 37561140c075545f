//! What a starting process learns before it fails an HTLC that an earlier process has received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use lnquorum_channel::Side;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{
    LegacyReceipt, LegacyReceiptStage, PAYMENT_SLOT, PartStatus, Receipt, Request, Response, Slot,
    Source, VoterIndex,
};
use tokio::time::{sleep, timeout_at};

use super::{POLL_INTERVAL, PaymentHost, PaymentReceiver};
use crate::error::{ClientError, Result};
use crate::links::exchange::QuorumRead;
use crate::preimages::MAX_CONCURRENT_READ_COUNT;

/// An authentic receipt of format 4 or 5.
struct LegacyPayment {
    stage: LegacyReceiptStage,
    payment_hash: [u8; 32],
    parts: Vec<Source>,
    /// `None` if the key that can decrypt it was replaced.
    preimage: Option<[u8; 32]>,
}

impl PaymentReceiver {
    /// Holds and returns the incoming HTLCs that have neither a route nor a removal.
    pub(super) fn inherit_parts(&self) -> Vec<Source> {
        let mut parts = Vec::new();
        for state in self.client.list_states() {
            let htlcs = (state.channel.iter().flat_map(|channel| &channel.htlcs)).filter(|live| {
                live.htlc.offerer == Side::Remote
                    && live.removal.is_none()
                    && live.get_route().is_none()
            });
            let slot = state.slot;
            parts.extend(htlcs.map(|live| Source {
                slot,
                htlc_id: live.htlc.id,
            }));
        }
        self.state.send_modify(|state| {
            state.holds.inherit_parts(parts.iter().copied());
            self.reconcile_holds(state);
        });
        parts
    }

    /// Ends the hold of each of `inherited` that has no receipt and no recorded preimage.
    pub(super) async fn restore_payments(&self, inherited: &[Source], host: &impl PaymentHost) {
        let slots = BTreeSet::from_iter(inherited.iter().map(|part| part.slot));
        let legacy_payments = loop {
            match self.read_earlier_decisions(inherited, &slots, host).await {
                Ok(payments) => break payments,
                Err(error) => tracing::debug!(%error, "cannot read the earlier receipts; retrying"),
            }
            sleep(POLL_INTERVAL).await;
        };
        let mut released = inherited.to_vec();
        released
            .retain(|part| (legacy_payments.iter()).all(|payment| !payment.parts.contains(part)));
        self.state.send_modify(|state| {
            state.holds.release_parts(&released, PartStatus::Inherited);
            state.is_restored = true;
        });
        join_all(Vec::from_iter(
            legacy_payments
                .iter()
                .map(|payment| self.convert_payment(payment, host)),
        ))
        .await;
    }

    /// Settles the `inherited` parts with a recorded preimage, and then certifies a step on slot 0, which
    /// finishes or voids an earlier process's receipts. Returns the payments that need a conversion.
    async fn read_earlier_decisions(
        &self,
        inherited: &[Source],
        slots: &BTreeSet<Slot>,
        host: &impl PaymentHost,
    ) -> Result<Vec<LegacyPayment>> {
        if inherited.is_empty() {
            return Ok(Vec::new());
        }
        let client = &self.client;
        let states = Vec::from_iter(slots.iter().filter_map(|&slot| client.get_state(slot)));
        let listing =
            (client.list_preimage_heights(states, client.cluster().quorums().close)).await?;
        listing.check_complete()?;
        let mut payments = BTreeMap::<_, Vec<_>>::new();
        for &part in inherited {
            if let Some(preimage) =
                (client.find_part(part)).and_then(|live| listing.find_preimage(part, &live.htlc))
            {
                payments.entry(preimage).or_default().push(part);
            }
        }
        let writes =
            (payments.iter()).map(|(&preimage, parts)| self.use_preimage(preimage, parts, host));
        try_join_all(Vec::from_iter(writes)).await?;

        client.check_availability()?;
        if client.shared.slots.is_used(PAYMENT_SLOT) {
            self.state.send_modify(|state| state.needs_step = true);
            self.wait_until(|state| !state.needs_step).await;
        }
        self.read_legacy_payments(slots).await
    }

    /// Returns the receipts of formats 4 and 5 for `slots`, of which no two have a common part.
    async fn read_legacy_payments(&self, slots: &BTreeSet<Slot>) -> Result<Vec<LegacyPayment>> {
        let reads = Vec::from_iter(slots.iter().map(|&slot| self.read_legacy_receipts(slot)));
        let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let mut reporters = BTreeMap::new();
        while let Some(reports) = reads.next().await.transpose()? {
            for (voter, receipt) in reports {
                reporters
                    .entry(receipt)
                    .or_insert(VoterSet::EMPTY)
                    .insert(voter);
            }
        }
        let (identity, settings) = (
            &self.client.shared.options.identity,
            self.client.get_settings(),
        );
        let (mut payments, mut covered_parts) = (Vec::new(), BTreeSet::new());
        for (receipt, voters) in reporters.into_iter().rev() {
            let (header, preimage) = (
                &receipt.header,
                receipt.decrypt_preimage(identity, &settings.node_key),
            );
            let is_authentic = preimage.is_some()
                || (header.stage > LegacyReceiptStage::Accepted
                    && voters.len() >= self.client.get_signer_count());
            let parts = BTreeSet::from_iter(header.sources.iter().copied());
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

    /// Returns what each voter of an update quorum reports for the live HTLCs of `slot`.
    async fn read_legacy_receipts(
        &self,
        slot: Slot,
    ) -> Result<Vec<(VoterIndex, Arc<LegacyReceipt>)>> {
        let (client, mut reports) = (&self.client, Vec::new());
        let state = client.require_state(slot)?;
        let mut read = QuorumRead::start(
            client,
            Request::GetReceipts(slot),
            client.cluster().quorums().update,
        );
        while let Some((voter, response)) =
            read.receive_response("the receipts of a quorum").await?
        {
            let Response::Receipts(receipts) = response else {
                read.exchange.schedule_retry(voter);
                continue;
            };
            read.add_reporter(voter);
            // An honest voter has one receipt for each HTLC, which bounds the decryptions.
            let mut htlc_ids = BTreeSet::new();
            for receipt in receipts.into_iter().rev() {
                let known_count = htlc_ids.len();
                htlc_ids.extend(receipt.list_live_htlc_ids(&state));
                if htlc_ids.len() > known_count {
                    reports.push((voter, receipt));
                }
            }
        }
        Ok(reports)
    }

    /// Settles `payment` if its preimage has left. Otherwise it gets a receipt, unless a part has failed.
    async fn convert_payment(&self, payment: &LegacyPayment, host: &impl PaymentHost) {
        while let Err(error) = self.try_convert_payment(payment, host).await {
            tracing::debug!(%error, "cannot convert a receipt of an earlier format; retrying");
            sleep(POLL_INTERVAL).await;
        }
        (self.state).send_modify(|state| {
            state
                .holds
                .release_parts(&payment.parts, PartStatus::Inherited)
        });
    }

    async fn try_convert_payment(
        &self,
        payment: &LegacyPayment,
        host: &impl PaymentHost,
    ) -> Result<()> {
        let parts = &payment.parts;
        if let (LegacyReceiptStage::Disclosed, Some(preimage)) = (payment.stage, payment.preimage) {
            return self.use_preimage(preimage, parts, host).await;
        }
        self.wait_for_ownership(parts, host).await;
        if self.settle_parts(parts, None, host).await? {
            return Ok(());
        }
        // A part with another status is listed by a converted receipt, or is failing.
        let is_inherited = |part: &Source| {
            self.state.borrow().holds.get_status(*part) == Some(PartStatus::Inherited)
        };
        if !parts.iter().all(is_inherited)
            || self
                .client
                .find_min_expiry(parts, &payment.payment_hash)
                .is_none()
        {
            return Ok(());
        }
        let receipt = match &payment.preimage {
            Some(preimage) => self.encrypt_receipt(preimage, parts),
            // It only holds the parts, in case a voter that has not responded has the preimage.
            None => Arc::new(Receipt {
                payment_hash: payment.payment_hash,
                parts: parts.clone(),
                node_key: self.client.get_settings().node_key,
                ciphertexts: Vec::new(),
            }),
        };
        self.state.send_modify(|state| {
            state.queued.retain(|queued| queued.parts != *parts);
            state.queued.push(receipt);
        });
        let is_listed = self
            .wait_until(|state| state.holds.get_status(parts[0]) != Some(PartStatus::Inherited));
        (timeout_at(self.client.compute_deadline(), is_listed).await)
            .map_err(|_| ClientError::from_unavailable("timed out waiting for a step on slot 0"))
    }
}
