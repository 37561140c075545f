//! What starts the passes on a channel: a request, a spend of its funding output, or a deadline.

use std::collections::BTreeSet;

use lnquorum_ledger::LedgerView;
use lnquorum_protocol::Slot;
use tokio::sync::oneshot;

use super::{CloseResult, Scheduler};
use crate::{ChannelRecord, CloseReason, OnChainError};

const MAX_CLOSE_WAITER_COUNT: usize = 16;

impl Scheduler {
    pub fn request_close(
        &self,
        slot: Slot,
    ) -> Result<oneshot::Receiver<CloseResult>, OnChainError> {
        let mut table = self.table.lock();
        if table
            .entries
            .get(&slot)
            .is_none_or(|entry| entry.record.state.get_next_local_number() == 0)
        {
            return Err(OnChainError::Refused(format!(
                "slot {slot} holds no commitment"
            )));
        }
        table.record_close_reason(slot, CloseReason::Requested);
        self.schedule_pass(&mut table, slot, CloseReason::Requested);
        let (sender, receiver) = oneshot::channel();
        match table.get_task(slot) {
            Some(task) if task.is_final => drop(
                task.status
                    .as_ref()
                    .map(|status| sender.send(Ok(status.closing_txid))),
            ),
            Some(task) if task.waiters.len() < MAX_CLOSE_WAITER_COUNT => task.waiters.push(sender),
            _ => {
                return Err(OnChainError::Unavailable(format!(
                    "{MAX_CLOSE_WAITER_COUNT} closes of slot {slot} are pending"
                )));
            }
        }
        Ok(receiver)
    }

    /// Lists the channels that are closing or have a spent funding output.
    pub fn list_closing_slots(&self) -> BTreeSet<Slot> {
        let spent_outpoints = self.chain_tracker.list_spent_outpoints();
        let table = self.table.lock();
        let spent_slots =
            (spent_outpoints.into_iter()).flat_map(|spent| table.index.list_funded_slots(spent));
        BTreeSet::from_iter(spent_slots.chain(table.closing_slots.iter().copied()))
    }

    /// Lists a superset of the channels that have reached a deadline at `height`, whichever
    /// preimages are known.
    pub fn list_expiring_slots(&self, height: u32) -> BTreeSet<Slot> {
        let horizon = height.saturating_add(self.backend.get_limits().min_expiry_gap_blocks);
        let table = self.table.lock();
        let expiring_slots = table.index.list_expiring_slots(horizon);
        BTreeSet::from_iter(expiring_slots.chain(table.circuits.list_expiring_slots(horizon)))
    }

    /// Schedules a pass on each of [`Self::list_closing_slots`].
    pub(super) fn check_spends(&self) {
        for slot in self.list_closing_slots() {
            self.schedule_pass(&mut self.table.lock(), slot, CloseReason::FundingSpent);
        }
    }

    /// Starts closing every open channel that has reached a deadline. The records must be current:
    /// an HTLC in an old one may have been settled since.
    pub fn check_deadlines(&self) {
        if let Some(height) = self.chain_tracker.get_height() {
            self.check_deadlines_at(height);
        }
    }

    /// Like [`Self::check_deadlines`], for records that were current at `height`.
    pub fn check_deadlines_at(&self, height: u32) {
        let limits = self.backend.get_limits();
        // The lock is taken for one channel at a time, so that updates are not delayed.
        for slot in self.list_expiring_slots(height) {
            // A step can be certified after its submitter has stopped waiting, or has restarted.
            if self.config.has_current_states
                && let Some(state) = self.backend.get_known_state(slot)
            {
                self.update_record(ChannelRecord::new(state));
            }
            let mut table = self.table.lock();
            if let Some(entry) = table.entries.get(&slot)
                && (entry.task.as_ref()).is_none_or(|task| task.reason == CloseReason::FundingSpent)
                && self.may_be_open(&entry.funding_outpoint)
                && self
                    .compute_deadline(&table, slot, &limits)
                    .is_some_and(|deadline| deadline.close_height <= height)
            {
                table.record_close_reason(slot, CloseReason::HtlcDeadline);
                self.schedule_pass(&mut table, slot, CloseReason::HtlcDeadline);
            }
        }
    }
}
