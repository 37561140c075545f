//! The one decision on a complete payment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use lnquorum_protocol::{
    InboundPayment, InboundPaymentUpdate, IncomingHtlcId, MAX_INBOUND_PAYMENT_PART_COUNT,
    PartStatus, Refusal, Rule, Slot, Violation,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout_at};

use super::settlement::fetch_height;
use super::{PaymentHost, PaymentReceiver};
use crate::error::{ClientError, Result};

/// The time between two checks whether this process owns a part's channel.
const OWNERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The outcome of a received payment.
#[derive(Clone, Debug, PartialEq)]
pub enum PaymentVerdict {
    /// An update quorum has the preimage for all parts. Fulfill them.
    Settled,
    /// Fail all parts, each once [`PaymentReceiver::fail_parts`] allows it.
    Refused(ClientError),
}

impl PaymentReceiver {
    /// Decides on the payment that consists of the incoming HTLCs `parts`, or continues its settlement.
    ///
    /// After a retryable error the outcome is unknown, so repeat the call. Any other error is about the
    /// arguments, and has changed nothing. The process must take the ownership of each part's channel.
    pub async fn settle_payment(
        &self,
        preimage: [u8; 32],
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) -> Result<PaymentVerdict> {
        let parts = Vec::from_iter(BTreeSet::from_iter(parts.iter().copied()));
        self.check_arguments(&preimage, &parts)
            .map_err(Refusal::from)?;
        // An inbound payment record that still waits for its step holds no part once the call has ended.
        let _guard = scopeguard::guard((), |()| self.withdraw_inbound_payment(&parts));
        let verdict = self.wait_for_verdict(preimage, &parts, host);
        (timeout_at(self.client.compute_deadline(), verdict).await).map_err(|_| {
            ClientError::from_unavailable("timed out waiting for the payment's settlement")
        })?
    }

    fn check_arguments(
        &self,
        preimage: &[u8; 32],
        parts: &[IncomingHtlcId],
    ) -> Result<(), Violation> {
        Rule::HtlcPreimage.require_within(
            "part count",
            parts.len(),
            1..=MAX_INBOUND_PAYMENT_PART_COUNT,
        )?;
        let is_match = self.client.has_matching_parts(parts, preimage);
        Rule::HtlcPreimage.require(is_match, "the preimage of every part", "another value")
    }

    async fn wait_for_verdict(
        &self,
        preimage: [u8; 32],
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) -> Result<PaymentVerdict> {
        let mut changes = self.state.subscribe();
        loop {
            let (statuses, is_restored) = {
                let state = changes.borrow_and_update();
                (
                    Vec::from_iter(parts.iter().map(|&part| state.holds.get_status(part))),
                    state.is_restored,
                )
            };
            if statuses
                .iter()
                .all(|status| *status == Some(PartStatus::Paid))
            {
                return Ok(PaymentVerdict::Settled);
            }
            if statuses.contains(&Some(PartStatus::Paid))
                || self.client.find_fulfillment(parts).is_some()
            {
                self.use_preimage(preimage, parts, host).await?;
                return Ok(PaymentVerdict::Settled);
            }
            let is_failing = statuses.contains(&Some(PartStatus::Failing));
            let error = if is_failing {
                let violation = Rule::FailBack
                    .build_violation("unfailed parts", "one that is failed or expiring");
                ClientError::Rejected(violation.into())
            } else if !is_restored || statuses.iter().any(Option::is_some) {
                changes.changed().await.ok();
                continue;
            } else {
                match self.propose_inbound_payment(&preimage, parts, host).await {
                    Ok(()) => continue,
                    Err(error) if error.is_retryable() => return Err(error),
                    Err(error) => error,
                }
            };
            if self.settle_parts(parts, None, host).await? {
                return Ok(PaymentVerdict::Settled);
            }
            // A concurrent call may have proposed an inbound payment record meanwhile.
            if is_failing || self.fail_parts(parts).is_ok() {
                return Ok(PaymentVerdict::Refused(error));
            }
        }
    }

    /// Queues the inbound payment record of `parts` if all can be claimed, unless one has got a status meanwhile.
    async fn propose_inbound_payment(
        &self,
        preimage: &[u8; 32],
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) -> Result<()> {
        self.wait_for_ownership(parts, host).await;
        // The first check requests what the parts need from the fee reserve.
        let wait_for_backing = async {
            if self
                .check_parts(parts, host)
                .is_err_and(|error| error.is_retryable())
            {
                self.client.wait_for_allowances(parts).await;
            }
        };
        let (height, ()) = join(fetch_height(host), wait_for_backing).await;
        if height.is_none() {
            return Err(ClientError::from_unavailable(
                "the ledger view is not current",
            ));
        }
        // A check reports the refusal of a budget only once, and the next one requests it again.
        match self.check_parts(parts, host) {
            Err(error) if error.is_retryable() => {
                self.client.wait_for_allowances(parts).await;
                self.check_parts(parts, host)?;
            }
            result => result?,
        }
        let (inbound_payment, mut result) = (self.encrypt_inbound_payment(preimage, parts), Ok(()));
        self.state.send_modify(|state| {
            let added = Vec::from_iter(state.queued.iter().chain([&inbound_payment]).cloned());
            let removed = Vec::new();
            let update = InboundPaymentUpdate { removed, added };
            result = (self.client.get_inbound_payments())
                .apply_update(&update, &inbound_payment.node_key);
            if result.is_ok() && state.holds.propose_parts(parts) {
                state.queued.push(inbound_payment);
            }
        });
        Ok(result?)
    }

    /// Waits until no step of an earlier process can fail or fulfill one of `parts` on an open channel.
    pub(super) async fn wait_for_ownership(
        &self,
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) {
        let is_unowned = |part: &IncomingHtlcId| {
            self.client.find_part(*part).is_some()
                && !self.is_closing(part.slot, host)
                && self.client.plan_ownership_step(part.slot).is_some()
        };
        while parts.iter().any(is_unowned) {
            sleep(OWNERSHIP_POLL_INTERVAL).await;
        }
    }

    /// Returns the error of a part that cannot be claimed, or else that of one which lacks evidence.
    fn check_parts(&self, parts: &[IncomingHtlcId], host: &impl PaymentHost) -> Result<()> {
        let check_part = |&part: &IncomingHtlcId| {
            let is_unrouted = (self.client.find_part(part))
                .is_some_and(|live| live.removal.is_none() && live.get_circuit().is_none());
            let IncomingHtlcId { slot, htlc_id } = part;
            let actual = format_args!("unknown, removed or routed id {htlc_id} of slot {slot}");
            (Rule::FeeReserve.require(is_unrouted, "an unrouted incoming HTLC", actual))
                .and(Rule::FeeReserve.require(
                    !self.is_closing(slot, host),
                    "an open channel",
                    "a force close",
                ))
                .map_err(Refusal::from)?;
            self.client.accept_payment_part(part)
        };
        let errors = parts.iter().filter_map(|part| check_part(part).err());
        (errors.min_by_key(ClientError::is_retryable)).map_or(Ok(()), Err)
    }

    fn is_closing(&self, slot: Slot, host: &impl PaymentHost) -> bool {
        self.client.has_close_request(slot) || host.is_closing(slot)
    }

    pub(super) fn encrypt_inbound_payment(
        &self,
        preimage: &[u8; 32],
        parts: &[IncomingHtlcId],
    ) -> Arc<InboundPayment> {
        let (client, parts) = (&self.client, parts.to_vec());
        let rng = &mut StdRng::from_seed(client.generate_randomness());
        let identity = &client.shared.options.identity;
        Arc::new(InboundPayment::encrypt(
            preimage,
            parts,
            identity,
            &client.get_settings(),
            rng,
        ))
    }

    fn withdraw_inbound_payment(&self, parts: &[IncomingHtlcId]) {
        self.state.send_if_modified(|state| {
            // The hold of a conversion has the status `Inherited`.
            let is_proposed = state.holds.get_status(parts[0]) == Some(PartStatus::Proposed);
            let is_match = |inbound_payment: &mut Arc<InboundPayment>| {
                is_proposed && inbound_payment.parts == parts
            };
            let is_withdrawn = state.queued.extract_if(.., is_match).count() > 0;
            if is_withdrawn {
                state.holds.release_parts(parts, PartStatus::Proposed);
            }
            is_withdrawn
        });
    }
}
