//! Keeps the states of idle channels on disk only, so that memory does not grow with their size.
//!
//! An evicted state is an [archived](super::archive) one with a summary, and the next request on its slot
//! restores it. What runs without such a request reads the disk, or needs only states that
//! [`Records::is_evictable`] keeps in memory. See `journal/idle-states.md`.

use std::sync::Arc;

use borsh::BorshDeserialize;
use rayon::prelude::*;

use super::Voter;
use super::records::{RecordError, RecordKey, Records, encode_key};
use super::slot_record::{ArchivedState, IdleChannel, VoterSlot};
use crate::{CertifiedState, ChannelSummary, Refusal, Slot, StepHeader, needs_budget};

/// The slots that are examined under one lock of the records.
const EXAMINED_SLOT_COUNT: usize = 128;

impl Voter {
    /// Lets the voter evict idle states while it has more than `max_count` in memory. It needs a
    /// [`super::RecordReader`].
    pub fn limit_resident_states(&mut self, max_count: usize) {
        self.records.get_mut().max_resident_count = max_count;
    }

    /// Evicts idle states down to the limit, in at most one turn over the slots. No response changes.
    /// Returns whether any was evicted.
    pub fn evict_idle_states(&self) -> bool {
        let (mut has_evicted, mut remaining_count) = (false, self.records.lock().slots.len());
        while remaining_count > 0
            && let Some(slots) = { self.records.lock().examine_next_slots() }
        {
            remaining_count = remaining_count.saturating_sub(EXAMINED_SLOT_COUNT);
            for slot in slots {
                has_evicted |= self.evict_state(slot);
            }
        }
        has_evicted
    }

    /// [`Self::load_record`] for `values` of the key [`RecordKey::Certified`], on all cores. It evicts
    /// those above the limit, so [`Self::finish_loading`] must follow the last record.
    pub fn load_states(&self, values: Vec<(Slot, Vec<u8>)>) -> Result<(), RecordError> {
        values.into_par_iter().try_for_each(|(slot, value)| {
            self.load_record(&value)?;
            self.evict_state(slot);
            Ok(())
        })
    }

    /// Restores the evicted states that a later record may need in memory, and evicts the unneeded ones again.
    pub fn finish_loading(&self) -> Result<(), RecordError> {
        let slots = self.list_evicted_slots(Records::needs_state);
        slots.into_par_iter().try_for_each(|slot| {
            (self.restore_state(slot)).map_err(|_| RecordError::Unreadable(slot))?;
            self.evict_state(slot);
            Ok(())
        })
    }

    /// [`Self::restore_state`], unless the channel is resolved.
    pub(super) fn restore_idle_state(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<CertifiedState>>, Refusal> {
        if self.records.lock().is_resolved(slot) {
            return Ok(None);
        }
        self.restore_state(slot)
    }

    /// Restores and returns all evicted states.
    pub(super) fn restore_idle_states(&self) -> Result<Vec<Option<Arc<CertifiedState>>>, Refusal> {
        let slots = self.list_evicted_slots(|_, _, _| true);
        (slots.into_iter().map(|slot| self.restore_state(slot))).collect()
    }

    fn list_evicted_slots(
        &self,
        is_selected: impl Fn(&Records, Slot, &VoterSlot) -> bool,
    ) -> Vec<Slot> {
        let records = self.records.lock();
        let selected = (records.slots.iter()).filter(|(slot, record)| {
            record.get_idle_channel().is_some() && is_selected(&records, **slot, record)
        });
        selected.map(|(slot, _)| *slot).collect()
    }

    /// Evicts the state of `slot` if the voter is above its limit, and the disk has that state.
    fn evict_state(&self, slot: Slot) -> bool {
        let is_due =
            |records: &Records| records.is_above_resident_limit() && records.is_evictable(slot);
        if !is_due(&self.records.lock()) {
            return false;
        }
        let key = encode_key(&RecordKey::Certified(slot));
        let value =
            (self.record_reader.as_ref()).and_then(|reader| reader.read_retired_value(&key));
        // The version and the tag precede the certificate.
        let header = value.and_then(|value| StepHeader::deserialize(&mut value.get(2..)?).ok());
        let mut records = self.records.lock();
        if !is_due(&records) {
            return false;
        }
        let evicted = header.and_then(|header| records.take_state(slot, &header));
        drop(records);
        evicted.is_some()
    }
}

impl Records {
    fn is_above_resident_limit(&self) -> bool {
        self.slots.len() - self.archived_count > self.max_resident_count
    }

    /// Advances over the slots in a cycle, and returns the evictable ones, or `None` within the limit.
    fn examine_next_slots(&mut self) -> Option<Vec<Slot>> {
        if !self.is_above_resident_limit() {
            return None;
        }
        let mut slots = self.slots.range(self.next_examined_slot..);
        let examined = (slots.by_ref().take(EXAMINED_SLOT_COUNT))
            .filter(|(slot, record)| record.certified.is_some() && self.is_evictable(**slot));
        let evictable = examined.map(|(slot, _)| *slot).collect();
        self.next_examined_slot = slots.next().map_or(0, |(slot, _)| *slot);
        Some(evictable)
    }

    /// Tells whether `slot` has a channel that no running request holds, and whose summary suffices.
    fn is_evictable(&self, slot: Slot) -> bool {
        let Some(record) = self.find_slot(slot) else {
            return false;
        };
        !self.needs_state(slot, record)
            && record.certified.as_ref().is_some_and(|certified| {
                let state = &certified.state;
                Arc::strong_count(certified) == 1
                    && state.channel.is_some()
                    && state.budgets.is_empty()
                    && !(state.list_circuits())
                        .any(|(_, circuit)| needs_budget(circuit.amount_msat))
            })
    }

    /// Tells whether `record` has something that a report, a seal or a commit judges by the state.
    fn needs_state(&self, slot: Slot, record: &VoterSlot) -> bool {
        let votes = &record.votes;
        self.step_log.has_steps(slot)
            || !votes.pending.is_empty()
            || votes.sign_watermark.is_some()
            || votes.close_request.is_some()
            || votes.merged.is_some()
            || record.get_proposal().is_some()
            // A preimage stays stored after its HTLC has ended, which only the state shows.
            || self.preimages.contains_key(&slot)
                && (record.certified.is_none() || !self.list_live_preimages(slot).is_empty())
            || self.inbound_payments.contains_key(&slot)
            || self.restart.reported_slots.contains(&slot)
            || self.archivable_slots.contains(&slot)
            || self.dirty_keys.contains(&RecordKey::Certified(slot))
            // An evicted state would leave the memory budget, and return without its check.
            || self.memory_usage.is_counted(slot)
    }

    /// Replaces the state of `slot` with its summary if it has `stored_header`, and returns it.
    fn take_state(
        &mut self,
        slot: Slot,
        stored_header: &StepHeader,
    ) -> Option<Arc<CertifiedState>> {
        let record = self.slots.get_mut(&slot)?;
        let state = &record.certified.as_ref()?.state;
        let archived = ArchivedState {
            revoked_count: state.revoked_count,
            idle: Some(IdleChannel {
                summary: ChannelSummary::new(state)?,
                history_count: state.channel.as_ref()?.history.count,
            }),
        };
        let certified = (record.certified)
            .take_if(|certified| certified.certificate.header == *stored_header)?;
        record.archived = Some(Box::new(archived));
        self.archived_count += 1;
        Some(certified)
    }
}
