//! What a starting process learns before it fails an HTLC that an earlier process has received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lnquorum_protocol::{
    InboundPayment, IncomingHtlcId, LegacyInboundPaymentStage, PAYMENT_SLOT, PartStatus, Publisher,
    Slot,
};
use tokio::time::{sleep, timeout_at};

use super::legacy::LegacyPayment;
use super::{POLL_INTERVAL, PaymentHost, PaymentReceiver};
use crate::error::{ClientError, Result};

impl PaymentReceiver {
    /// Holds and returns the incoming HTLCs that have neither a circuit nor a removal.
    pub(super) fn inherit_parts(&self) -> Vec<IncomingHtlcId> {
        let parts = self.client.list_unrouted_parts();
        self.state.send_modify(|state| {
            state.holds.inherit_parts(parts.iter().copied());
            self.reconcile_holds(state);
        });
        parts
    }

    /// Ends the hold of each of `inherited` that has no inbound payment record and no recorded preimage.
    pub(super) async fn restore_payments(
        &self,
        inherited: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) {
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
    /// finishes or voids an earlier process's inbound payment records. Returns the payments that need a conversion.
    async fn read_earlier_decisions(
        &self,
        inherited: &[IncomingHtlcId],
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
        (client.read_legacy_payments(slots, Publisher::Node)).await
    }

    /// Settles `payment` if its preimage has left. Otherwise it gets an inbound payment record, unless a part has failed.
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
        if let (LegacyInboundPaymentStage::Disclosed, Some(preimage)) =
            (payment.stage, payment.preimage)
        {
            return self.use_preimage(preimage, parts, host).await;
        }
        self.wait_for_ownership(parts, host).await;
        if self.settle_parts(parts, None, host).await? {
            return Ok(());
        }
        // A part with another status is listed by a converted inbound payment record, or is failing.
        let is_inherited = |part: &IncomingHtlcId| {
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
        let inbound_payment = match &payment.preimage {
            Some(preimage) => self.encrypt_inbound_payment(preimage, parts),
            // It only holds the parts, in case a voter that has not responded has the preimage.
            None => Arc::new(InboundPayment {
                payment_hash: payment.payment_hash,
                parts: parts.clone(),
                node_key: self.client.get_settings().node_key,
                ciphertexts: Vec::new(),
            }),
        };
        self.state.send_modify(|state| {
            state.queued.retain(|queued| queued.parts != *parts);
            state.queued.push(inbound_payment);
        });
        let is_listed = self
            .wait_until(|state| state.holds.get_status(parts[0]) != Some(PartStatus::Inherited));
        (timeout_at(self.client.compute_deadline(), is_listed).await)
            .map_err(|_| ClientError::from_unavailable("timed out waiting for a step on slot 0"))
    }
}
