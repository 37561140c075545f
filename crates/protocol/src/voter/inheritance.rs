//! The records outside the certified states, which a replacement takes from every voter that continues.
//!
//! Only one honest voter that continues may have such a record, so the reports of a quorum do not suffice.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Voter;
use crate::{SignedFeeLock, SlotReport};

/// One voter's preimages, inbound payment records at its seal.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct InheritedRecords {
    /// Each has only preimages and inbound payment records.
    pub slots: Vec<SlotReport>,
    /// Only a file of format 5 has any, and they are ignored.
    pub fee_locks: Vec<Arc<SignedFeeLock>>,
}

impl Voter {
    /// Returns what a replacement inherits from this voter.
    pub fn export_records(&self) -> InheritedRecords {
        let records = self.records.lock();
        let slots = (records.slots.keys())
            .map(|&slot| SlotReport {
                slot,
                preimages: records.list_live_preimages(slot),
                inbound_payments: records.list_inbound_payments(slot),
                ..SlotReport::default()
            })
            .filter(|report| !report.preimages.is_empty() || !report.inbound_payments.is_empty());
        InheritedRecords {
            slots: slots.collect(),
            fee_locks: Vec::new(),
        }
    }

    /// Makes a voter that has lost its state adopt the valid items of `inherited` before its start completes.
    pub fn inherit_records(&self, inherited: Vec<InheritedRecords>) {
        let mut records = self.records.lock();
        if records.has_lost_state {
            records.restart.inherited = inherited.into();
        }
    }

    /// Call it after each reporter's last page, which completes the states and amendments that the items need.
    pub(super) fn adopt_inherited_records(&self) -> Result<(), crate::Refusal> {
        let inherited = self.records.lock().restart.inherited.clone();
        for records in inherited.iter() {
            for report in &records.slots {
                let _held_state = self.restore_idle_state(report.slot)?;
                self.records.lock().adopt_reported_preimages(report);
            }
        }
        Ok(())
    }
}
