//! What became of each part of the node's own payments, so that no hash is paid twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::{Backing, PaymentRecord, Route, Slot, Ticket};
use parking_lot::Mutex;

use crate::channel::{Offer, Outcome};
use crate::payment_store::{PaymentStore, Record, TABLE};

/// The parts of the node's own payments.
pub struct PaymentHistory {
    store: Arc<PaymentStore>,
    parts: Mutex<BTreeMap<PartKey, Part>>,
    /// The hashes that a call is paying.
    active_hashes: Mutex<BTreeSet<[u8; 32]>>,
}

pub(crate) type PartKey = ([u8; 32], Slot, Ticket);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    payment_hash: [u8; 32],
    route: Route,
    is_approved: bool,
    status: PartStatus,
    /// Zeros unless the part is fulfilled.
    preimage: [u8; 32],
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum PartStatus {
    Pending,
    Failed,
    Fulfilled,
    /// The HTLC left its channel's state, and a crash lost its outcome.
    Unknown,
}

/// Why a hash must not be paid now.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum RepeatedPayment {
    #[error("the payment is paid or in flight: its preimage is {}", hex::encode(.0))]
    Paid([u8; 32]),
    #[error("the payment is paid or in flight: an earlier attempt has not ended")]
    InFlight,
    #[error(
        "the payment is paid or in flight: the outcome of an earlier attempt is not on this node's \
         disk; if the recipient confirms that it failed, pay with an approval"
    )]
    Unknown,
}

/// Excludes other calls for one hash until it is dropped.
pub(crate) struct PaymentGuard<'a>(&'a PaymentHistory, [u8; 32]);

impl Drop for PaymentGuard<'_> {
    fn drop(&mut self) {
        self.0.active_hashes.lock().remove(&self.1);
    }
}

impl PaymentHistory {
    /// Loads the history from `store`.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        let mut parts = BTreeMap::new();
        for record in store.read_records()? {
            if let Record::Part(part) = record {
                parts.insert(part.get_key(), part);
            }
        }
        Ok(Self {
            store,
            parts: Mutex::new(parts),
            active_hashes: Mutex::default(),
        })
    }

    /// Starts a payment unless an earlier part of `payment_hash` may have been paid. `certified_parts`
    /// are those that the cluster's records name. An approval overrides an unknown outcome.
    pub(crate) fn start_payment(
        &self,
        payment_hash: [u8; 32],
        certified_parts: &[(Slot, Ticket)],
        is_approved: bool,
    ) -> Result<PaymentGuard<'_>, RepeatedPayment> {
        if !self.active_hashes.lock().insert(payment_hash) {
            return Err(RepeatedPayment::InFlight);
        }
        let (guard, parts) = (PaymentGuard(self, payment_hash), self.parts.lock());
        let find_part = |status| {
            (parts.range((payment_hash, 0, 0)..=(payment_hash, Slot::MAX, Ticket::MAX)))
                .find(|(_, part)| part.status == status)
        };
        let is_unknown = find_part(PartStatus::Unknown).is_some()
            || (certified_parts.iter())
                .any(|&(slot, ticket)| !parts.contains_key(&(payment_hash, slot, ticket)));
        if let Some((_, part)) = find_part(PartStatus::Fulfilled) {
            Err(RepeatedPayment::Paid(part.preimage))
        } else if find_part(PartStatus::Pending).is_some() {
            Err(RepeatedPayment::InFlight)
        } else if is_unknown && !is_approved {
            Err(RepeatedPayment::Unknown)
        } else {
            Ok(guard)
        }
    }

    /// Tells whether the part of `payment_hash` on `route` is known to have failed.
    pub(crate) fn is_part_failed(&self, payment_hash: [u8; 32], route: &Route) -> bool {
        (self
            .parts
            .lock()
            .get(&(payment_hash, route.slot, route.ticket)))
        .is_some_and(|part| part.status == PartStatus::Failed)
    }

    /// Returns the preimage of the part of `payment_hash` on `route`, if it is fulfilled.
    pub(crate) fn find_preimage(&self, payment_hash: [u8; 32], route: &Route) -> Option<[u8; 32]> {
        let key = (payment_hash, route.slot, route.ticket);
        self.parts.lock().get(&key)?.to_record().preimage
    }

    /// Lists the parts of `payment_hash` that are not known to have failed.
    pub(crate) fn list_records(&self, payment_hash: [u8; 32]) -> Vec<PaymentRecord> {
        let parts = self.parts.lock();
        (parts.range((payment_hash, 0, 0)..=(payment_hash, Slot::MAX, Ticket::MAX)))
            .filter(|(_, part)| part.status != PartStatus::Failed)
            .map(|(_, part)| part.to_record())
            .collect()
    }

    /// Lists all fulfilled parts.
    pub(crate) fn list_paid_records(&self) -> Vec<PaymentRecord> {
        let parts = self.parts.lock();
        (parts.values().map(|part| part.to_record()))
            .filter(|record| record.preimage.is_some())
            .collect()
    }

    /// Stores those of `records` that are fulfilled, so that they outlast the voters' copies.
    pub(crate) async fn import_paid_records(&self, records: Vec<PaymentRecord>) -> io::Result<()> {
        let mut writes = Vec::new();
        for record in records {
            let Some(preimage) = record.preimage else {
                continue;
            };
            let part = Part {
                payment_hash: record.payment_hash,
                route: record.route,
                is_approved: record.is_approved,
                status: PartStatus::Fulfilled,
                preimage,
            };
            let previous = self.parts.lock().insert(part.get_key(), part);
            if previous.is_none_or(|previous| previous.status != PartStatus::Fulfilled) {
                let (key, value) = Record::Part(part).encode()?;
                writes.push((TABLE, key, Some(value)));
            }
        }
        match writes.is_empty() {
            true => Ok(()),
            false => self.store.commit_writes(writes).await,
        }
    }

    /// Records `offer` durably. No channel may get it before.
    pub(crate) async fn record_offer(&self, offer: &Offer) -> io::Result<()> {
        let part = Part::from_offer(offer);
        self.store.write_record(Record::Part(part)).await?;
        self.parts.lock().insert(part.get_key(), part);
        Ok(())
    }

    /// Records how `offer` ended. If the write fails, the next start asks the channel again.
    pub(crate) async fn record_outcome(&self, offer: &Offer, outcome: Outcome) {
        let mut part = Part::from_offer(offer);
        (part.status, part.preimage) = match outcome {
            Outcome::Fulfilled(preimage) => (PartStatus::Fulfilled, preimage),
            Outcome::Released(_) => (PartStatus::Failed, [0; 32]),
            Outcome::Forgotten => (PartStatus::Unknown, [0; 32]),
        };
        let known_status = self
            .parts
            .lock()
            .get(&part.get_key())
            .map(|known| known.status);
        if known_status.is_some_and(|status| [part.status, PartStatus::Fulfilled].contains(&status))
        {
            return;
        }
        if let Err(error) = self.store.write_record(Record::Part(part)).await {
            tracing::error!("cannot store the outcome of a payment: {error}");
        }
        self.parts.lock().insert(part.get_key(), part);
    }

    /// Marks `offer`, which the cluster's records have, as pending unless the history knows it.
    pub(crate) fn restore_offer(&self, offer: &Offer) {
        let part = Part::from_offer(offer);
        self.parts.lock().entry(part.get_key()).or_insert(part);
    }

    /// Lists the parts without an outcome. They have no payload, so no channel offers them anew.
    pub(crate) fn list_pending_offers(&self) -> Vec<Offer> {
        let parts = self.parts.lock();
        (parts.values())
            .filter(|part| part.status == PartStatus::Pending)
            .map(|part| build_resumed_offer(part.to_record()))
            .collect()
    }
}

/// Returns the voters' record of `offer`.
pub(crate) fn build_record(offer: &Offer, preimage: Option<[u8; 32]>) -> PaymentRecord {
    PaymentRecord {
        preimage,
        ..Part::from_offer(offer).to_record()
    }
}

/// Returns the offer of `record`. It has no payload, so no channel offers it anew.
pub(crate) fn build_resumed_offer(record: PaymentRecord) -> Offer {
    Offer {
        route: record.route,
        backing: match record.is_approved {
            true => Backing::Payment,
            false => Backing::DailyLimit,
        },
        payment_hash: record.payment_hash,
        payload: None,
    }
}

impl Part {
    fn to_record(self) -> PaymentRecord {
        PaymentRecord {
            payment_hash: self.payment_hash,
            route: self.route,
            is_approved: self.is_approved,
            preimage: (self.status == PartStatus::Fulfilled).then_some(self.preimage),
        }
    }

    fn from_offer(offer: &Offer) -> Self {
        Self {
            payment_hash: offer.payment_hash,
            route: offer.route,
            is_approved: offer.backing == Backing::Payment,
            status: PartStatus::Pending,
            preimage: [0; 32],
        }
    }

    pub fn get_key(&self) -> PartKey {
        (self.payment_hash, self.route.slot, self.route.ticket)
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::Evidence;

    use super::*;

    #[tokio::test]
    async fn hash_is_paid_again_only_after_every_part_has_failed() -> io::Result<()> {
        let store = Arc::new(PaymentStore::default());
        let open = || PaymentHistory::load(store.clone()).unwrap();
        let find_refusal = |certified_parts: &[_], is_approved| {
            open()
                .start_payment([1; 32], certified_parts, is_approved)
                .err()
        };
        let build_offer = |ticket| Offer {
            route: Route {
                slot: 1,
                ticket,
                amount_msat: 5,
                cltv_expiry: 6,
            },
            backing: Backing::DailyLimit,
            payment_hash: [1; 32],
            payload: None,
        };
        open().record_offer(&build_offer(0)).await?;
        assert_eq!(find_refusal(&[], true), Some(RepeatedPayment::InFlight));
        let failure = Outcome::Released(Evidence::Certified);
        open().record_outcome(&build_offer(0), failure).await;
        assert_eq!(find_refusal(&[(1, 0)], false), None);
        assert_eq!(
            find_refusal(&[(1, 1)], false),
            Some(RepeatedPayment::Unknown)
        );
        open()
            .record_outcome(&build_offer(1), Outcome::Forgotten)
            .await;
        assert_eq!(find_refusal(&[], false), Some(RepeatedPayment::Unknown));
        assert_eq!(find_refusal(&[], true), None);
        open()
            .record_outcome(&build_offer(2), Outcome::Fulfilled([2; 32]))
            .await;
        assert_eq!(
            find_refusal(&[], true),
            Some(RepeatedPayment::Paid([2; 32]))
        );
        Ok(())
    }
}
