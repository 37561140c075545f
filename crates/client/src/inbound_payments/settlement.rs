//! The driver of a [`Settlement`], for every kind of coordinator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all, try_join_all};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::{
    DataLogUpdate, HtlcPreimage, InboundPayment, InboundPaymentTable, IncomingHtlcId, LiveHtlc,
    MAX_INBOUND_PAYMENT_PART_COUNT, Outcome, PAYMENT_SLOT, Publisher, Request, Settlement,
    SettlementAction, SettlementReports, Slot,
};
use tokio::time::timeout;

use crate::Client;
use crate::error::Result;

/// How long a check of the height waits for the ledger view to reach the server's tip.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);

/// What the settlement of payments needs from the process that runs it.
pub trait PaymentHost: Sync {
    /// Waits until the process's ledger view has the server's current tip, and returns its height.
    fn refresh_ledger(&self) -> impl Future<Output = Option<u32>> + Send;

    /// Has `part` claimed on the ledger if that becomes necessary. A close quorum has its `preimage`.
    fn claim_part(&self, part: IncomingHtlcId, preimage: [u8; 32]);

    /// Fulfills `parts`, whose `preimage` an update quorum has. It can be repeated.
    fn fulfill_parts(
        &self,
        _parts: &[IncomingHtlcId],
        _preimage: [u8; 32],
    ) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Returns what the step that adds `inbound_payments` appends to the data log.
    fn build_log_update(&self, _inbound_payments: &[Arc<InboundPayment>]) -> Option<DataLogUpdate> {
        None
    }

    /// Tells whether the process is closing the channel of `slot`, before any voter knows.
    fn is_closing(&self, _slot: Slot) -> bool {
        false
    }
}

/// Returns the result of [`PaymentHost::refresh_ledger`], or `None` after [`LEDGER_TIMEOUT`].
pub(super) async fn fetch_height(host: &impl PaymentHost) -> Option<u32> {
    timeout(LEDGER_TIMEOUT, host.refresh_ledger()).await.ok()?
}

impl Client {
    /// Returns the cipher of the data log's entries.
    pub fn derive_data_cipher(&self) -> lnquorum_crypto::DataCipher {
        self.shared.options.identity.derive_data_cipher()
    }

    /// Returns the inbound payment records in the latest known state of [`PAYMENT_SLOT`].
    pub fn get_inbound_payments(&self) -> InboundPaymentTable {
        (self.get_state(PAYMENT_SLOT)).map_or_else(InboundPaymentTable::default, |state| {
            state.payments.inbound_payments.clone()
        })
    }

    /// Publishes each known inbound payment record that is before a watchtower's deadline, and passes the preimages of the
    /// settled ones to `host`. Call it after [`Self::list_records`]. One inbound payment record's error delays no other.
    pub async fn publish_inbound_payments(&self, host: &impl PaymentHost) -> Result<()> {
        let inbound_payments = self.get_inbound_payments();
        let attempts = (inbound_payments.iter()).map(|inbound_payment| {
            self.settle_parts(
                &inbound_payment.parts,
                Some(inbound_payment),
                Publisher::Watchtower,
                host,
            )
        });
        (join_all(Vec::from_iter(attempts)).await.into_iter())
            .try_for_each(|result| result.map(drop))
    }

    /// Makes one attempt to settle `parts`, which `inbound_payment` lists if it is certified. Returns the preimage
    /// once the quorum of `publisher` has it, and `None` if a close quorum reports no record.
    pub(super) async fn settle_parts(
        &self,
        parts: &[IncomingHtlcId],
        inbound_payment: Option<&Arc<InboundPayment>>,
        publisher: Publisher,
        host: &impl PaymentHost,
    ) -> Result<Option<[u8; 32]>> {
        let voter_count = publisher.get_voter_count(self.cluster().quorums());
        let mut settlement = match self.find_fulfillment(parts) {
            Some(preimage) => Settlement::from_record(voter_count, preimage),
            None => {
                // The store of the certificate would only time out.
                let has_quorum = publisher == Publisher::Watchtower || self.is_available();
                let deadline_height = (inbound_payment.filter(|_| has_quorum))
                    .and_then(|inbound_payment| {
                        self.find_min_expiry(&inbound_payment.parts, &inbound_payment.payment_hash)
                    })
                    .and_then(|expiry| {
                        publisher.compute_deadline(expiry, &self.get_settings().limits)
                    });
                Settlement::from_parts(voter_count, deadline_height, self.get_highest_height())
            }
        };
        let claim_parts =
            |preimage| (parts.iter()).for_each(|&part| host.claim_part(part, preimage));
        loop {
            match settlement.get_action() {
                SettlementAction::ReadRecords { stores_certificate } => {
                    let store = async {
                        stores_certificate
                            && (self.store_state_on_voters(PAYMENT_SLOT, voter_count).await).is_ok()
                    };
                    let refresh =
                        OptionFuture::from(stores_certificate.then(|| fetch_height(host)));
                    let (is_certificate_stored, read, own_height) =
                        tokio::join!(biased; store, self.read_part_records(parts), refresh);
                    let (preimage, reported_height) = read?;
                    // The read has stored it on a close quorum, and a claim needs no more.
                    preimage.inspect(|&preimage| claim_parts(preimage));
                    settlement.handle_reports(SettlementReports {
                        preimage,
                        is_certificate_stored,
                        own_height: own_height.flatten(),
                        voter_height: reported_height.max(self.get_confirmed_height()),
                    });
                }
                SettlementAction::Decrypt => {
                    let identity = &self.shared.options.identity;
                    settlement
                        .handle_decryption(inbound_payment.and_then(|inbound_payment| {
                            inbound_payment.decrypt_preimage(identity)
                        }));
                }
                SettlementAction::StorePreimage(_) => {
                    self.store_preimage(&mut settlement, parts).await?
                }
                SettlementAction::UsePreimage(preimage) => {
                    claim_parts(preimage);
                    return Ok(Some(preimage));
                }
                SettlementAction::Wait => return Ok(None),
            }
        }
    }

    /// Performs [`SettlementAction::StorePreimage`] for those of `parts` that the known states have.
    pub(crate) async fn store_preimage(
        &self,
        settlement: &mut Settlement,
        parts: &[IncomingHtlcId],
    ) -> Result<()> {
        let SettlementAction::StorePreimage(preimage) = settlement.get_action() else {
            return Ok(());
        };
        let is_live = |part: &IncomingHtlcId| {
            let htlc_id = Some(part.htlc_id);
            let state = self.get_state(part.slot);
            (state.iter().flat_map(|state| &state.channel)).any(|channel| {
                !(channel.select_incoming_preimages([HtlcPreimage { htlc_id, preimage }]))
                    .is_empty()
            })
        };
        let parts = Vec::from_iter(parts.iter().copied().filter(is_live));
        // Only a hostile node's inbound payment record needs a second request.
        let writes = parts.chunks(MAX_INBOUND_PAYMENT_PART_COUNT).map(|parts| {
            let parts = parts.to_vec();
            let request = Request::RecordPaymentPreimage { preimage, parts };
            self.record_on_voters(
                request,
                settlement.voter_count(),
                "a quorum to record the payment's preimage",
            )
        });
        try_join_all(Vec::from_iter(writes)).await?;
        settlement.handle_storage();
        Ok(())
    }

    /// Returns the preimage that a close quorum reports for any of `parts`, and the height of K reporters.
    async fn read_part_records(
        &self,
        parts: &[IncomingHtlcId],
    ) -> Result<(Option<[u8; 32]>, Option<u32>)> {
        let slots = BTreeSet::from_iter(parts.iter().map(|part| part.slot));
        let states = Vec::from_iter(slots.into_iter().filter_map(|slot| self.get_state(slot)));
        let voter_count = self.cluster().quorums().close;
        let listing = self.list_preimage_heights(states, voter_count).await?;
        listing.check_complete()?;
        let preimage = (parts.iter())
            .find_map(|&part| listing.find_preimage(part, &self.find_part(part)?.htlc));
        Ok((preimage, listing.voter_height))
    }

    /// Returns the incoming HTLC `part` in the latest known state.
    pub fn find_part(&self, part: IncomingHtlcId) -> Option<LiveHtlc> {
        let state = self.get_state(part.slot)?;
        (state
            .channel
            .as_ref()?
            .find_htlc(Side::Remote, part.htlc_id))
        .cloned()
    }

    /// Returns the preimage with which a certified state fulfills any of `parts`.
    pub(super) fn find_fulfillment(&self, parts: &[IncomingHtlcId]) -> Option<[u8; 32]> {
        parts
            .iter()
            .find_map(|&part| match self.find_part(part)?.removal? {
                (Outcome::Fulfilled(preimage), _) => Some(preimage),
                (Outcome::Failed, _) => None,
            })
    }

    /// Returns the earliest expiry of `parts`, if each is live with `payment_hash`, and has no removal.
    pub(super) fn find_min_expiry(
        &self,
        parts: &[IncomingHtlcId],
        payment_hash: &[u8; 32],
    ) -> Option<u32> {
        let expiries = parts.iter().map(|&part| {
            let live = self.find_part(part)?;
            (live.removal.is_none() && live.htlc.payment_hash == *payment_hash)
                .then_some(live.htlc.cltv_expiry)
        });
        // `None` sorts first.
        expiries.min()?
    }

    /// Tells whether each of `parts` that is live has the hash of `preimage`.
    pub(super) fn has_matching_parts(&self, parts: &[IncomingHtlcId], preimage: &[u8; 32]) -> bool {
        let payment_hash = compute_payment_hash(preimage);
        (parts.iter().filter_map(|&part| self.find_part(part)))
            .all(|live| live.htlc.payment_hash == payment_hash)
    }
}
