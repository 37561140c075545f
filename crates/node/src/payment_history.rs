//! What became of each part of the node's own payments, so that no hash is paid twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::{
    Backing, OfferId, PaymentCircuit, PaymentFilter, PaymentRecord, Slot, SlotState,
};
use parking_lot::Mutex;

use crate::channel::{Offer, Outcome};
use crate::payment_store::{PaymentStore, Record};

/// The steps of slot 0 after which [`Coverage::sequence`] is stored again.
const COVERAGE_INTERVAL_STEPS: u64 = 1024;

/// The parts of the node's own payments.
pub(crate) struct PaymentHistory {
    store: Arc<PaymentStore>,
    parts: Mutex<BTreeMap<PartKey, Part>>,
    /// The routing fee in the amount of each part that has a forwarding node.
    fees_msat: Mutex<BTreeMap<PartKey, u64>>,
    /// The hashes that a call is paying.
    active_hashes: Mutex<BTreeSet<[u8; 32]>>,
    coverage: Mutex<Coverage>,
    /// The sequence of the [`Record::Coverage`] whose filter `coverage` has.
    filter_sequence: Mutex<u64>,
}

/// Which of the voters' records the history has.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    /// Each record from before this step of slot 0 is in the history or in `missed_hashes`.
    pub sequence: u64,
    /// The voters' filter at the last start before which they had evicted a record that this history
    /// never saw. Later payments do not fill this copy.
    missed_hashes: PaymentFilter,
}

pub(crate) type PartKey = ([u8; 32], Slot, OfferId);

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    payment_hash: [u8; 32],
    circuit: PaymentCircuit,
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
    /// Pending, and offered only once the voters have its record. A `Pending` part of format 4 has none.
    /// In memory, it marks a part whose record the voters lacked at the start.
    Proposed,
}

/// Why a hash must not be paid now.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum RepeatedPayment {
    #[error("the payment is paid or in flight: its preimage is {}", hex::encode(.0))]
    Paid([u8; 32]),
    #[error("the payment is paid or in flight: an earlier attempt has not ended")]
    InFlight,
    #[error(
        "the payment may be paid: the outcome of an earlier attempt is not on this node's \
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
    /// Returns an empty history that writes to `store`.
    pub fn new(store: Arc<PaymentStore>) -> Self {
        Self {
            store,
            parts: Mutex::default(),
            fees_msat: Mutex::default(),
            active_hashes: Mutex::default(),
            coverage: Mutex::default(),
            filter_sequence: Mutex::default(),
        }
    }

    /// Takes the status of `part` if it says more than the known one, and returns whether it does.
    pub fn apply_part(&self, part: &Part) -> bool {
        let mut parts = self.parts.lock();
        let is_new = (parts.get(&part.get_key())).is_none_or(|known| part.supersedes(known));
        parts.extend(is_new.then_some((part.get_key(), *part)));
        is_new
    }

    /// Adds what a record of the store or the data log says, unless the history knows more.
    pub fn apply_record(&self, record: &Record) {
        let mut coverage = self.coverage.lock();
        match record {
            Record::Part(part) => {
                self.apply_part(part);
            }
            &Record::PartFee { key, fee_msat } => drop(self.fees_msat.lock().insert(key, fee_msat)),
            Record::Coverage(stored) => {
                let mut filter_sequence = self.filter_sequence.lock();
                if stored.sequence > *filter_sequence {
                    (*filter_sequence, coverage.missed_hashes) =
                        (stored.sequence, stored.missed_hashes.clone());
                }
                coverage.sequence = coverage.sequence.max(stored.sequence);
            }
            Record::CoveredSequence(sequence) => {
                coverage.sequence = coverage.sequence.max(*sequence)
            }
            _ => {}
        }
    }

    /// Tells whether `payment_hash` may have a record that the voters evicted before this history saw it.
    pub(crate) fn may_have_missed(&self, payment_hash: &[u8; 32]) -> bool {
        self.coverage.lock().missed_hashes.may_contain(payment_hash)
    }

    /// Stores the records in `state` of slot 0, so that they outlast the voters' copies. Call it at the start.
    pub(crate) async fn import_state(&self, state: &SlotState) -> io::Result<()> {
        let (records, mut writes) = (&state.payments.records, Vec::new());
        for record in records.iter() {
            let part = Part {
                payment_hash: record.payment_hash,
                circuit: record.circuit,
                is_approved: record.is_approved,
                status: (record.preimage).map_or(PartStatus::Pending, |_| PartStatus::Fulfilled),
                preimage: record.preimage.unwrap_or_default(),
            };
            let mut parts = self.parts.lock();
            let known_status = parts.get(&part.get_key()).map(|known| known.status);
            if known_status.is_none_or(|status| record.preimage.is_some() && status != part.status)
            {
                parts.insert(part.get_key(), part);
                writes.push(Record::Part(part));
            }
        }
        let sequence = self.coverage.lock().sequence;
        if let Some(evicted) =
            (records.get_evicted()).filter(|evicted| evicted.max_sequence >= sequence)
        {
            let record = Record::Coverage(Coverage {
                sequence: state.sequence + 1,
                missed_hashes: evicted.filter.clone(),
            });
            self.apply_record(&record);
            writes.push(record);
        } else if !writes.is_empty() || records.get_evicted().is_some() {
            writes.push(self.raise_coverage(state));
        }
        self.store.write_records(writes).await
    }

    /// Notes `state`, the result of this process's step after [`Self::import_state`]. The history has
    /// each part before its record is certified.
    pub(crate) async fn record_own_step(&self, state: &SlotState) {
        let sequence = self.coverage.lock().sequence;
        let evicted = state.payments.records.get_evicted();
        if (state.sequence >= sequence + COVERAGE_INTERVAL_STEPS
            || evicted.is_some_and(|evicted| evicted.max_sequence >= sequence))
            && let Err(error) = self.store.write_record(self.raise_coverage(state)).await
        {
            tracing::error!("cannot store the coverage of the payments: {error}");
        }
    }

    fn raise_coverage(&self, state: &SlotState) -> Record {
        let record = Record::CoveredSequence(state.sequence + 1);
        self.apply_record(&record);
        record
    }

    /// Starts a payment unless an earlier part of `payment_hash` may have been paid. `certified_parts`
    /// are those that the cluster's records name. An approval overrides an unknown outcome.
    pub(crate) fn start_payment(
        &self,
        payment_hash: [u8; 32],
        certified_parts: &[(Slot, OfferId)],
        is_approved: bool,
    ) -> Result<PaymentGuard<'_>, RepeatedPayment> {
        if !self.active_hashes.lock().insert(payment_hash) {
            return Err(RepeatedPayment::InFlight);
        }
        let (guard, parts) = (PaymentGuard(self, payment_hash), self.parts.lock());
        let find_part = |status| {
            (parts.range((payment_hash, 0, 0)..=(payment_hash, Slot::MAX, OfferId::MAX)))
                .find(|(_, part)| part.status == status)
        };
        let is_unknown = find_part(PartStatus::Unknown).is_some()
            || (certified_parts.iter())
                .any(|&(slot, offer_id)| !parts.contains_key(&(payment_hash, slot, offer_id)));
        if let Some((_, part)) = find_part(PartStatus::Fulfilled) {
            Err(RepeatedPayment::Paid(part.preimage))
        } else if (find_part(PartStatus::Pending).or(find_part(PartStatus::Proposed))).is_some() {
            Err(RepeatedPayment::InFlight)
        } else if is_unknown && !is_approved {
            Err(RepeatedPayment::Unknown)
        } else {
            Ok(guard)
        }
    }

    /// Tells whether the part of `payment_hash` on `circuit` is known to have failed.
    pub(crate) fn is_part_failed(&self, payment_hash: [u8; 32], circuit: &PaymentCircuit) -> bool {
        self.find_status(payment_hash, circuit) == Some(PartStatus::Failed)
    }

    /// Notes which parts from before the start the voters may have recorded. Call it before slot 0 is resumed.
    pub(crate) fn mark_recorded_parts(
        &self,
        may_have_record: impl Fn([u8; 32], PaymentCircuit) -> bool,
    ) {
        for part in self.parts.lock().values_mut() {
            if part.status == PartStatus::Proposed
                && may_have_record(part.payment_hash, part.circuit)
            {
                part.status = PartStatus::Pending;
            }
        }
    }

    /// Tells whether the voters lacked that part's record at the start, so that no process has offered it.
    pub(crate) fn is_part_unrecorded(
        &self,
        payment_hash: [u8; 32],
        circuit: &PaymentCircuit,
    ) -> bool {
        self.find_status(payment_hash, circuit) == Some(PartStatus::Proposed)
    }

    fn find_status(&self, payment_hash: [u8; 32], circuit: &PaymentCircuit) -> Option<PartStatus> {
        let key = (payment_hash, circuit.slot, circuit.offer_id);
        Some(self.parts.lock().get(&key)?.status)
    }

    /// Returns the preimage of the part of `payment_hash` on `circuit`, if it is fulfilled.
    pub(crate) fn find_preimage(
        &self,
        payment_hash: [u8; 32],
        circuit: &PaymentCircuit,
    ) -> Option<[u8; 32]> {
        let key = (payment_hash, circuit.slot, circuit.offer_id);
        self.parts.lock().get(&key)?.to_record().preimage
    }

    /// Lists the parts of `payment_hash` that are not known to have failed.
    pub(crate) fn list_records(&self, payment_hash: [u8; 32]) -> Vec<PaymentRecord> {
        let parts = self.parts.lock();
        (parts.range((payment_hash, 0, 0)..=(payment_hash, Slot::MAX, OfferId::MAX)))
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

    /// Returns the routing fee in the amount of the part of `payment_hash` with `offer_id` on `slot`. It is
    /// `None` for a part to a peer, and for one that only the voters' records have.
    pub(crate) fn find_fee_msat(
        &self,
        payment_hash: [u8; 32],
        slot: Slot,
        offer_id: OfferId,
    ) -> Option<u64> {
        (self.fees_msat.lock().get(&(payment_hash, slot, offer_id))).copied()
    }

    /// Records `offer`, whose amount includes `fee_msat`, durably. No channel may get it before.
    pub(crate) async fn record_offer(
        &self,
        offer: &Offer,
        fee_msat: Option<u64>,
    ) -> io::Result<()> {
        let (part, status) = (Part::from_offer(offer), PartStatus::Proposed);
        let (key, mut records) = (part.get_key(), vec![Record::Part(Part { status, ..part })]);
        if let Some(fee_msat) = fee_msat {
            records.push(Record::PartFee { key, fee_msat });
            self.fees_msat.lock().insert(key, fee_msat);
        }
        self.store.write_records(records).await?;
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

    /// Lists the parts without an outcome. They have no onion, so no channel offers them anew.
    pub(crate) fn list_pending_offers(&self) -> Vec<Offer> {
        let parts = self.parts.lock();
        (parts.values())
            .filter(|part| part.is_pending())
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

/// Returns the offer of `record`. It has no onion, so no channel offers it anew.
pub(crate) fn build_resumed_offer(record: PaymentRecord) -> Offer {
    Offer {
        circuit: record.circuit,
        backing: match record.is_approved {
            true => Backing::Payment,
            false => Backing::DailyLimit,
        },
        payment_hash: record.payment_hash,
        onion: None,
    }
}

impl Part {
    pub fn is_pending(self) -> bool {
        matches!(self.status, PartStatus::Pending | PartStatus::Proposed)
    }

    /// Tells whether this status of a part says more than that of `known`.
    pub fn supersedes(self, known: &Self) -> bool {
        let rank_status = |status| match status {
            PartStatus::Pending | PartStatus::Proposed => 0,
            PartStatus::Unknown => 1,
            PartStatus::Failed => 2,
            PartStatus::Fulfilled => 3,
        };
        rank_status(self.status) > rank_status(known.status)
    }

    fn to_record(self) -> PaymentRecord {
        PaymentRecord {
            payment_hash: self.payment_hash,
            circuit: self.circuit,
            is_approved: self.is_approved,
            preimage: (self.status == PartStatus::Fulfilled).then_some(self.preimage),
        }
    }

    fn from_offer(offer: &Offer) -> Self {
        Self {
            payment_hash: offer.payment_hash,
            circuit: offer.circuit,
            is_approved: offer.backing == Backing::Payment,
            status: PartStatus::Pending,
            preimage: [0; 32],
        }
    }

    pub fn get_key(&self) -> PartKey {
        (self.payment_hash, self.circuit.slot, self.circuit.offer_id)
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::Evidence;

    use super::*;
    use crate::NodeRecords;
    use crate::payment_store::OUTBOX_TABLE;

    /// Otherwise each start would copy the voters' filter, and refuse the new hashes that match it.
    #[tokio::test]
    async fn coverage_survives_a_restart() -> io::Result<()> {
        let store = Arc::new(PaymentStore::default());
        let coverage = Coverage {
            sequence: 7,
            ..Coverage::default()
        };
        store.write_record(Record::Coverage(coverage)).await?;
        assert_eq!(
            NodeRecords::load(store)?
                .payment_history
                .coverage
                .lock()
                .sequence,
            7
        );
        Ok(())
    }

    #[tokio::test]
    async fn hash_is_paid_again_only_after_every_part_has_failed() -> io::Result<()> {
        let store = Arc::new(PaymentStore::default());
        let open = || NodeRecords::load(store.clone()).unwrap().payment_history;
        let find_refusal = |certified_parts: &[_], is_approved| {
            open()
                .start_payment([1; 32], certified_parts, is_approved)
                .err()
        };
        let build_offer = |offer_id| Offer {
            circuit: PaymentCircuit {
                slot: 1,
                offer_id,
                amount_msat: 5,
                cltv_expiry: 6,
            },
            backing: Backing::DailyLimit,
            payment_hash: [1; 32],
            onion: None,
        };
        open().record_offer(&build_offer(0), Some(1)).await?;
        // The fee is in the step that records the part, because the outbox can be lost with the disk.
        assert!(store.read_range(OUTBOX_TABLE, &[], 1)?.is_empty());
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
