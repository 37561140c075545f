//! The revocation in a pending merged step.
//!
//! It is derived from the step each time, and never stored in the revoke watermark, because it can
//! turn out void. A step with invalid signatures of the peer gets no vote of an honest device, and
//! a step whose sibling is certified gets no quorum. The terms that left with such a vote never
//! open, and the voter must still be able to close with the commitment that it holds.

use super::Voter;
use super::records::Records;
use crate::{CertifiedState, Operation, SignedStep, Slot, Step, StepHeader, compute_rank};

/// The pending merged steps of a slot that are known to bind the voter to nothing.
pub(super) struct PendingHolds {
    slot: Slot,
    invalid_headers: Vec<StepHeader>,
}

impl PendingHolds {
    /// Tells whether `signed` is a merged step that binds the voter to nothing.
    pub fn is_void(&self, signed: &SignedStep) -> bool {
        self.invalid_headers.contains(&signed.step.header)
    }

    /// Lists the hold and the revoked number of every other pending merged step. One that became
    /// pending after the validation counts as valid.
    pub fn list_binding<'a>(
        &'a self,
        records: &'a Records,
    ) -> impl Iterator<Item = (&'a [Operation], u64)> {
        let pending = records
            .slots
            .get(&self.slot)
            .map(|record| &record.votes.pending);
        (pending.into_iter().flatten())
            .filter(|signed| !self.is_void(signed))
            .filter_map(|signed| signed.step.find_merged_hold())
    }

    /// Returns the rank of the slot's certified state with its highest binding hold.
    pub fn compute_rank(&self, records: &Records) -> u64 {
        let holds = self.list_binding(records).map(|(hold, _)| hold);
        compute_rank(
            records.count_steps(self.slot),
            holds.max_by_key(|hold| hold.len()),
        )
    }
}

impl Voter {
    /// Checks the peer's signatures in the pending merged steps of `slot`, which a witness has not
    /// done before, and a device only after it locked on the step.
    pub(super) fn validate_pending_holds(&self, slot: Slot) -> PendingHolds {
        let (pending, certified) = match self.records.lock().slots.get(&slot) {
            Some(record) => (record.votes.pending.clone(), record.certified.clone()),
            None => Default::default(),
        };
        let invalid = (pending.iter().map(|signed| &signed.step)).filter(|step| {
            step.find_merged_hold().is_some()
                && self.has_invalid_peer_signature(step, certified.as_deref())
        });
        PendingHolds {
            slot,
            invalid_headers: invalid.map(|step| step.header).collect(),
        }
    }

    /// Tells whether `step` follows from `parent`, and can get no certificate because a signature of
    /// the peer is invalid.
    pub(super) fn has_invalid_peer_signature(
        &self,
        step: &Step,
        parent: Option<&CertifiedState>,
    ) -> bool {
        (self.compute_transition(step, parent))
            .is_ok_and(|transition| transition.check_peer_signatures().is_err())
    }
}
