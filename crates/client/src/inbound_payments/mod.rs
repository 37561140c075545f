//! Received payments: one certified decision, after which all parts are held until they are settled.
//! See "Inbound payment records" in `docs/protocol.md`.

mod decision;
mod legacy;
mod restoration;
mod settlement;
mod table_steps;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, join4};
use futures::stream::FuturesUnordered;
use lnquorum_protocol::{
    InboundPayment, IncomingHtlcId, PartHolds, PartStatus, Publisher, Settlement,
};
use tokio::sync::watch;
use tokio::time::sleep;

pub use self::decision::PaymentVerdict;
pub use self::settlement::PaymentHost;
use crate::Client;
use crate::error::Result;

/// The time between two attempts to settle a held payment, and between two checks of the holds' expiries.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How long a part on a closed channel, or of an absent peer, counts as live after its expiry.
const RETENTION_BLOCKS: u32 = 144;

/// Settles the payments that one node process receives.
///
/// Keep [`Self::run`] running. Pass each complete payment to [`Self::settle_payment`], and fail an incoming
/// HTLC only after [`Self::fail_parts`] or [`Self::wait_to_fail_parts`] has allowed it.
pub struct PaymentReceiver {
    client: Client,
    state: watch::Sender<ReceiverState>,
}

#[derive(Default)]
struct ReceiverState {
    holds: PartHolds,
    /// The inbound payment records for the next step on slot 0.
    queued: Vec<Arc<InboundPayment>>,
    /// Whether a step on slot 0 is due even if it changes nothing.
    needs_step: bool,
    /// Whether all that earlier processes have decided is known.
    is_restored: bool,
}

impl PaymentReceiver {
    /// Creates the receiver of `client`, which must have a log.
    pub fn new(client: Client) -> Self {
        let state = watch::Sender::default();
        Self { client, state }
    }

    /// Certifies inbound payment records, and settles those of this and earlier processes, until the client is fenced.
    pub async fn run(&self, host: &impl PaymentHost) {
        self.client.wait_until_recovered().await;
        let inherited = self.inherit_parts();
        let tasks = join4(
            self.restore_payments(&inherited, host),
            self.run_table_steps(host),
            self.settle_inbound_payments(host),
            self.expire_holds(host),
        );
        tokio::select! {
            biased;
            () = self.client.wait_until_fenced() => {}
            _ = tasks => {}
        }
    }

    /// Tells whether all that earlier processes have decided is known.
    pub fn is_restored(&self) -> bool {
        self.state.borrow().is_restored
    }

    /// Waits until all that earlier processes have decided is known.
    pub async fn wait_until_restored(&self) {
        self.wait_until(|state| state.is_restored).await;
    }

    /// Allows the failure of all `parts`, which no inbound payment record of this process lists from now on. Otherwise it
    /// changes nothing, and returns the first that is held or paid.
    pub fn fail_parts(&self, parts: &[IncomingHtlcId]) -> Result<(), (IncomingHtlcId, PartStatus)> {
        let mut result = Ok(());
        // No task waits for a part that has no hold.
        self.state.send_if_modified(|state| {
            result = state.holds.fail_parts(parts);
            false
        });
        result
    }

    /// [`Self::fail_parts`], which waits while `is_awaited` holds for the status that prevents it.
    pub async fn wait_to_fail_parts(
        &self,
        parts: &[IncomingHtlcId],
        is_awaited: impl Fn(PartStatus) -> bool,
    ) -> Result<(), (IncomingHtlcId, PartStatus)> {
        let mut changes = self.state.subscribe();
        loop {
            match self.fail_parts(parts) {
                Err((_, status)) if is_awaited(status) => changes.changed().await.ok(),
                result => return result,
            };
        }
    }

    /// Stores `preimage`, which a voter or a peer already has, for all `parts`, and passes it to `host`.
    pub async fn use_preimage(
        &self,
        preimage: [u8; 32],
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) -> Result<()> {
        let voter_count = Publisher::Node.get_voter_count(self.client.cluster().quorums());
        let mut settlement = Settlement::from_record(voter_count, preimage);
        self.client.store_preimage(&mut settlement, parts).await?;
        (parts.iter()).for_each(|&part| host.claim_part(part, preimage));
        self.finish_payment(preimage, parts, host).await;
        Ok(())
    }

    /// Makes one attempt to settle `parts`, and returns whether they are paid.
    async fn settle_parts(
        &self,
        parts: &[IncomingHtlcId],
        inbound_payment: Option<&Arc<InboundPayment>>,
        host: &impl PaymentHost,
    ) -> Result<bool> {
        let attempt = (self.client).settle_parts(parts, inbound_payment, Publisher::Node, host);
        let Some(preimage) = attempt.await? else {
            return Ok(false);
        };
        self.finish_payment(preimage, parts, host).await;
        Ok(true)
    }

    async fn finish_payment(
        &self,
        preimage: [u8; 32],
        parts: &[IncomingHtlcId],
        host: &impl PaymentHost,
    ) {
        // An earlier node may have been hostile, and listed HTLCs with other hashes.
        let is_paid = |part: &IncomingHtlcId| self.client.has_matching_parts(&[*part], &preimage);
        let parts = Vec::from_iter(parts.iter().copied().filter(is_paid));
        host.fulfill_parts(&parts, preimage).await;
        self.state
            .send_modify(|state| state.holds.mark_paid(&parts));
    }

    /// Runs [`Self::settle_inbound_payment`] once for each certified inbound payment record.
    async fn settle_inbound_payments(&self, host: &impl PaymentHost) {
        let (mut started, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
        let mut changes = self.state.subscribe();
        loop {
            let inbound_payments = self.client.get_inbound_payments();
            let first_parts = inbound_payments
                .iter()
                .filter_map(|inbound_payment| inbound_payment.parts.first().copied());
            let previous = std::mem::replace(&mut started, first_parts.collect());
            for inbound_payment in inbound_payments.iter() {
                if inbound_payment
                    .parts
                    .first()
                    .is_some_and(|part| !previous.contains(part))
                {
                    tasks.push(self.settle_inbound_payment(inbound_payment.clone(), host));
                }
            }
            tokio::select! {
                biased;
                Some(()) = tasks.next() => {}
                _ = changes.changed() => {}
            }
        }
    }

    /// Repeats the settlement of `inbound_payment` until its parts are paid, or it is removed.
    async fn settle_inbound_payment(
        &self,
        inbound_payment: Arc<InboundPayment>,
        host: &impl PaymentHost,
    ) {
        while self
            .client
            .get_inbound_payments()
            .iter()
            .any(|other| *other == inbound_payment)
        {
            match self
                .settle_parts(&inbound_payment.parts, Some(&inbound_payment), host)
                .await
            {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "cannot settle a receipt; retrying"),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Ends the holds of expiring parts, and forgets the parts that have ended.
    async fn expire_holds(&self, host: &impl PaymentHost) {
        loop {
            sleep(POLL_INTERVAL).await;
            let height = self.client.get_highest_height().unwrap_or(0);
            let is_expiring = |part| {
                (self.client.find_part(part))
                    .is_some_and(|live| PartHolds::is_expiring(live.htlc.cltv_expiry, height))
            };
            let mut expiring = Vec::new();
            self.state.send_if_modified(|state| {
                let holds = &mut state.holds;
                holds
                    .retain_parts(|part, status| status.is_held() || !self.has_ended(part, height));
                let held = holds.iter().filter(|(_, status)| status.is_held());
                expiring.extend(held.map(|(part, _)| part).filter(|&part| is_expiring(part)));
                false
            });
            join_all(
                expiring
                    .into_iter()
                    .map(|part| self.expire_hold(part, host)),
            )
            .await;
        }
    }

    async fn expire_hold(&self, part: IncomingHtlcId, host: &impl PaymentHost) {
        let inbound_payments = self.client.get_inbound_payments();
        let parts = (inbound_payments.find_inbound_payment(part))
            .map_or(vec![part], |inbound_payment| inbound_payment.parts.clone());
        match self.settle_parts(&parts, None, host).await {
            Ok(_) => self
                .state
                .send_modify(|state| state.holds.expire_hold(part)),
            Err(error) => {
                tracing::debug!(%error, "cannot read the preimage of an expiring part; retrying")
            }
        }
    }

    /// Tells whether `part` has left its channel, or has been expired for [`RETENTION_BLOCKS`] at `height`.
    fn has_ended(&self, part: IncomingHtlcId, height: u32) -> bool {
        (self.client.find_part(part))
            .is_none_or(|live| height > live.htlc.cltv_expiry.saturating_add(RETENTION_BLOCKS))
    }

    async fn wait_until(&self, is_ready: impl FnMut(&ReceiverState) -> bool) {
        // `self` owns the sender, so the wait cannot fail.
        self.state.subscribe().wait_for(is_ready).await.ok();
    }
}
