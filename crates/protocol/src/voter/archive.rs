//! Keeps the states of resolved channels on disk only.
//!
//! A slot stays used forever, and its state is still the answer to a report, a late step or a
//! question about an old HTLC. All of these are rare, so they read the stored record.

use std::sync::Arc;

use super::Voter;
use super::records::{RecordKey, Records, StoredRecord, encode_key};
use super::slot_record::ArchivedState;
use crate::{CertifiedState, LocalCommitment, Missing, Refusal, Slot};

/// Reads back the values that a driver has stored from [`super::Writes::records`].
pub trait RecordReader: Send + Sync {
    /// Returns the durable value of `key`, or `None` if it is absent or cannot be read.
    fn read_value(&self, key: &[u8]) -> Option<Vec<u8>>;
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
            .filter(|slot| !records.is_archived(*slot) && !records.archivable_slots.contains(slot));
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

    /// Returns the number of slots whose state is on disk only.
    pub fn count_archived_states(&self) -> usize {
        self.records.lock().archived_count
    }

    /// Brings the state of `slot` back into memory until the next [`Self::archive_states`].
    pub(super) fn restore_state(&self, slot: Slot) -> Result<(), Refusal> {
        if !self.records.lock().is_archived(slot) {
            return Ok(());
        }
        let stored = self.read_stored_state(slot)?;
        let mut records = self.records.lock();
        if records.is_archived(slot) && stored.state.sequence + 1 == records.count_steps(slot) {
            records.replace_state(stored);
        }
        Ok(())
    }

    /// Reads an archived state for a page of records. A page without it would be false, so that is
    /// refused, except in a recovery: it needs this device, and nothing of a resolved channel.
    pub(super) fn read_state_for_page(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<CertifiedState>>, Refusal> {
        match self.read_stored_state(slot) {
            Err(_) if self.records.lock().administration.freeze.is_some() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reads the stored state of `slot`, which is its latest if the slot is archived. The caller
    /// must not hold the records, because the read can wait for a commit.
    pub(super) fn read_stored_state(&self, slot: Slot) -> Result<Arc<CertifiedState>, Refusal> {
        let key = encode_key(&RecordKey::Certified(slot));
        let value = (self.record_reader.as_ref()).and_then(|reader| reader.read_value(&key));
        let stored = value.and_then(|value| StoredRecord::decode(&value).ok());
        let certified = stored.and_then(|stored| stored.into_slot_parts().0);
        certified.ok_or(Missing::State(slot).into())
    }
}

impl Records {
    pub(super) fn is_archived(&self, slot: Slot) -> bool {
        self.archived_count > 0
            && (self.slots.get(&slot)).is_some_and(|record| record.archived.is_some())
    }

    /// Drops the state of `slot` unless it has a pending step. That state must be the stored one.
    pub(super) fn archive_state(&mut self, slot: Slot) {
        if let Some(record) = self.slots.get_mut(&slot)
            && record.votes.pending.is_empty()
            && let Some(certified) = record.certified.take()
        {
            record.archived = Some(Box::new(ArchivedState {
                revoked_count: certified.state.revoked_count,
            }));
            self.archivable_slots.remove(&slot);
            self.archived_count += 1;
            self.update_memory_usage(slot, None);
        }
    }
}
