//! Keeps the states of resolved channels on disk only.
//!
//! A slot stays used forever, and its state is still the answer to a report, a late step or a
//! question about an old HTLC. All of these are rare, so they read the stored record.

use std::sync::Arc;

use bitcoin::OutPoint;
use parking_lot::MutexGuard;

use super::Voter;
use super::records::{RecordKey, Records, StoredRecord, encode_key};
use super::slot_record::{ArchivedState, VoterSlot};
use crate::{CertifiedState, LocalCommitment, Missing, Refusal, Slot};

/// Reads back the values that a driver has stored from [`super::Writes::records`].
pub trait RecordReader: Send + Sync {
    /// Returns the durable value of `key`, or `None` if it is absent or cannot be read.
    fn read_value(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Like [`Self::read_value`], but it waits for no commit, and may return an earlier value or none.
    /// Only a state that it returns is evicted.
    fn read_retired_value(&self, _key: &[u8]) -> Option<Vec<u8>> {
        None
    }
}

impl Voter {
    /// Lets [`Self::archive_states`] drop states from memory.
    pub fn set_record_reader(&mut self, reader: Box<dyn RecordReader>) {
        self.record_reader = Some(reader);
    }

    /// Marks `resolved_slots` for archiving, and drops from memory the state of each marked slot
    /// that is durable and has no pending step. The others are retried in the next call. A slot
    /// that is marked before its records are loaded is archived as it loads. No response changes.
    pub fn archive_states(&self, resolved_slots: impl IntoIterator<Item = Slot>) {
        if self.record_reader.is_none() {
            return;
        }
        let slots = {
            let mut records = self.records.lock();
            records.archivable_slots.extend(resolved_slots);
            let slots = records.archivable_slots.iter().copied();
            Vec::from_iter(slots.filter(|slot| records.slots.contains_key(slot)))
        };
        for slot in slots {
            // An evicted state is then archived like any other.
            drop(self.restore_state(slot));
            let stored = self.read_stored_state(slot);
            let mut records = self.records.lock();
            if stored.is_ok_and(|stored| stored.state.sequence + 1 == records.count_steps(slot)) {
                records.archive_state(slot);
            } else if records.count_steps(slot) > 0 {
                // Stored steps follow the stored state, so the next commit replaces them.
                records.dirty_keys.insert(RecordKey::Certified(slot));
            }
        }
    }

    /// Examines `slot_count` slots from `first_slot` on. Returns those that are not marked as resolved,
    /// and the next slot, if there is one.
    pub fn list_unresolved_slots(
        &self,
        first_slot: Slot,
        slot_count: usize,
    ) -> (Vec<Slot>, Option<Slot>) {
        let records = self.records.lock();
        let mut slots = records.slots.range(first_slot..).map(|(slot, _)| *slot);
        let unresolved = (slots.by_ref().take(slot_count))
            .filter(|slot| !records.is_resolved(*slot) && !records.archivable_slots.contains(slot));
        (unresolved.collect(), slots.next())
    }

    /// Lists the commitments of `slot` in this voter's ballot locks and close certificates. The
    /// certified state may lack them.
    pub fn list_closing_commitments(&self, slot: Slot) -> Vec<LocalCommitment> {
        let records = self.records.lock();
        let Some(votes) = records.slots.get(&slot).map(|record| &record.votes) else {
            return Vec::new();
        };
        let locks = (votes.get_ballots().into_iter()).flat_map(|ballots| &ballots.locks);
        (locks.map(|lock| &lock.version.commitment))
            .chain((votes.close_certificates.iter()).map(|certificate| &certificate.commitment))
            .cloned()
            .collect()
    }

    /// Returns the number of slots whose state is on disk only because the channel is resolved.
    pub fn count_archived_states(&self) -> usize {
        let records = self.records.lock();
        records
            .slots
            .values()
            .filter(|record| record.is_resolved())
            .count()
    }

    /// Returns the funding outpoint of the channel in `slot`, unless that is archived as resolved.
    pub fn find_funding_outpoint(&self, slot: Slot) -> Option<OutPoint> {
        let records = self.records.lock();
        let record = records.find_slot(slot)?;
        Some(match &record.certified {
            Some(certified) => {
                certified
                    .state
                    .channel
                    .as_ref()?
                    .parameters()
                    .funding_outpoint
            }
            None => record.get_idle_channel()?.summary.funding_outpoint,
        })
    }

    /// Brings the state of `slot` back into memory, and returns it. It is not evicted while the caller holds
    /// that, but the next [`Self::archive_states`] can archive a resolved one again.
    pub(super) fn restore_state(&self, slot: Slot) -> Result<Option<Arc<CertifiedState>>, Refusal> {
        let (mut records, mut stored) = (self.records.lock(), None::<Arc<CertifiedState>>);
        loop {
            let Some(record) = records.find_slot(slot) else {
                return Ok(None);
            };
            if record.archived.is_none() {
                return Ok(record.certified.clone());
            }
            match stored.take() {
                Some(stored) if stored.state.sequence + 1 == record.count_steps() => {
                    records.replace_state(stored)
                }
                Some(_) => return Err(Missing::State(slot).into()),
                None => {
                    stored = Some(MutexGuard::unlocked(&mut records, || {
                        self.read_stored_state(slot)
                    })?)
                }
            }
        }
    }

    /// Reads an archived state for a page of records. A page without it would be false, so that is
    /// refused, except in a recovery: it needs this device, and nothing of a resolved channel.
    pub(super) fn read_state_for_page(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<CertifiedState>>, Refusal> {
        let is_dispensable = |records: &Records| {
            records.administration.freeze.is_some() && records.is_resolved(slot)
        };
        match self.read_stored_state(slot) {
            Err(_) if is_dispensable(&self.records.lock()) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reads the stored state of `slot`, which is its latest if the slot is archived. The caller
    /// must not hold the records, because the read can wait for a commit.
    pub(super) fn read_stored_state(&self, slot: Slot) -> Result<Arc<CertifiedState>, Refusal> {
        let key = encode_key(&RecordKey::Certified(slot));
        let reader = self.record_reader.as_ref().ok_or(Missing::State(slot))?;
        let decode = |value: Vec<u8>| StoredRecord::decode(&value).ok()?.into_slot_parts().0;
        (reader.read_retired_value(&key).and_then(decode))
            .filter(|retired| retired.state.sequence + 1 == self.records.lock().count_steps(slot))
            .or_else(|| reader.read_value(&key).and_then(decode))
            .ok_or(Missing::State(slot).into())
    }
}

impl Records {
    pub(super) fn is_archived(&self, slot: Slot) -> bool {
        self.archived_count > 0
            && (self.slots.get(&slot)).is_some_and(|record| record.archived.is_some())
    }

    pub(super) fn is_resolved(&self, slot: Slot) -> bool {
        self.find_slot(slot).is_some_and(VoterSlot::is_resolved)
    }

    /// Drops the state of `slot` unless it has a pending step. That state must be the stored one.
    pub(super) fn archive_state(&mut self, slot: Slot) {
        if let Some(record) = self.slots.get_mut(&slot)
            && record.votes.pending.is_empty()
            && let Some(certified) = record.certified.take()
        {
            record.archived = Some(Box::new(ArchivedState {
                revoked_count: certified.state.revoked_count,
                idle: None,
            }));
            self.archivable_slots.remove(&slot);
            self.archived_count += 1;
            self.update_memory_usage(slot, None);
        }
    }
}
