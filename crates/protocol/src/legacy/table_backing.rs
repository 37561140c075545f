//! Format 5's assignments and confirmations in an allowance table. Only the replay of a stored step changes them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Allowance, AllowanceTable, IncomingHtlcId, MerkleSet, ShareAssignment};

/// What version 3 adds to an [`AllowanceTable`].
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TableBacking {
    /// At most one for each incoming HTLC. That incoming HTLC has an allowance which is no window.
    pub assignments: MerkleSet<ShareAssignment>,
    /// The allowances since the last confirmation, or since the upgrade. Without either, it is empty.
    unconfirmed_allowances: BTreeSet<Allowance>,
    /// The assignments since the last confirmation. Without one, it is empty.
    unconfirmed_assignments: BTreeSet<ShareAssignment>,
    /// Whether the table had allowances in an earlier version, and has no confirmation since.
    is_upgraded: bool,
    /// The settings version of the last [`crate::Operation::TakeOverAllowances`].
    pub takeover_version: Option<u32>,
    /// `takeover_version` at the last [`crate::Operation::ConfirmAllowances`].
    pub confirmed_version: Option<u32>,
    /// The total of the allowances at that confirmation.
    pub confirmed_total_msat: u64,
    /// The `max_locked_sat` of that confirmation.
    pub max_locked_sat: u64,
}

impl AllowanceTable {
    /// Returns the part of version 3, after converting a table of version 2.
    pub(crate) fn modify_backing(&mut self) -> &mut TableBacking {
        self.backing.get_or_insert_with(|| TableBacking {
            is_upgraded: self.allowances.count_entries() > 0,
            ..TableBacking::default()
        })
    }

    /// Tells whether the table has `assignment`, confirmed or not.
    pub fn has_assignment(&self, assignment: &ShareAssignment) -> bool {
        self.find_assignment(assignment.incoming_htlc_id) == Some(*assignment)
    }

    /// Returns the assignment of `incoming_htlc_id`.
    fn find_assignment(&self, incoming_htlc_id: IncomingHtlcId) -> Option<ShareAssignment> {
        let leaf = self
            .backing
            .as_ref()?
            .assignments
            .get_leaf(incoming_htlc_id.slot);
        let index =
            leaf.binary_search_by_key(&incoming_htlc_id, |assignment| assignment.incoming_htlc_id);
        Some(leaf[index.ok()?])
    }

    /// Lists the allowances that are for `incoming_htlc_id` alone.
    pub fn list_htlc_allowances(
        &self,
        incoming_htlc_id: IncomingHtlcId,
    ) -> impl Iterator<Item = &Allowance> {
        let allowances = self.get_allowances(incoming_htlc_id.slot);
        let start = allowances
            .partition_point(|allowance| allowance.first_htlc_id < incoming_htlc_id.htlc_id);
        (allowances[start..].iter())
            .take_while(move |allowance| allowance.first_htlc_id == incoming_htlc_id.htlc_id)
            .filter(|allowance| allowance.htlc_count == 1)
    }

    /// Adds `allowance` as unconfirmed, and returns whether it is new.
    pub(crate) fn insert_allowance(&mut self, allowance: Allowance) -> bool {
        let is_new = self.allowances.insert(allowance);
        if let Some(backing) = &mut self.backing
            && is_new
            && (backing.is_upgraded || backing.confirmed_version.is_some())
        {
            backing.unconfirmed_allowances.insert(allowance);
        }
        is_new
    }

    /// Removes `allowance`, and the assignment of an incoming HTLC that has no other.
    pub(crate) fn remove_allowance(&mut self, allowance: &Allowance) {
        self.allowances.remove(allowance);
        if let Some(backing) = &mut self.backing {
            backing.unconfirmed_allowances.remove(allowance);
        }
        if self
            .list_htlc_allowances(allowance.get_incoming_htlc_id())
            .next()
            .is_none()
        {
            self.remove_assignment(allowance.get_incoming_htlc_id());
        }
    }

    /// Removes and returns the allowances whose `cltv_expiry` is below `min_expiry`.
    pub(crate) fn remove_expired(&mut self, min_expiry: u32) -> Vec<Allowance> {
        let expired = self.allowances.remove_expired(min_expiry.into());
        expired
            .iter()
            .for_each(|allowance| self.remove_allowance(allowance));
        expired
    }

    /// Adds `assignment` as unconfirmed, unless the table has it or its incoming HTLC has no allowance.
    pub(crate) fn insert_assignment(&mut self, assignment: ShareAssignment) {
        if self
            .list_htlc_allowances(assignment.incoming_htlc_id)
            .next()
            .is_none()
            || self.has_assignment(&assignment)
        {
            return;
        }
        self.remove_assignment(assignment.incoming_htlc_id);
        let backing = self.modify_backing();
        backing.assignments.insert(assignment);
        if backing.confirmed_version.is_some() {
            backing.unconfirmed_assignments.insert(assignment);
        }
    }

    /// Applies [`crate::Operation::ConfirmAllowances`], without its checks.
    pub(crate) fn confirm_entries(&mut self, max_locked_sat: u64) {
        let total_msat = self.allowances.get_total_msat();
        let backing = self.modify_backing();
        (backing.confirmed_total_msat, backing.max_locked_sat) = (total_msat, max_locked_sat);
        backing.unconfirmed_allowances.clear();
        backing.unconfirmed_assignments.clear();
        (backing.is_upgraded, backing.confirmed_version) = (false, backing.takeover_version);
    }

    fn remove_assignment(&mut self, incoming_htlc_id: IncomingHtlcId) -> Option<ShareAssignment> {
        let assignment = self.find_assignment(incoming_htlc_id)?;
        let backing = self.modify_backing();
        backing.assignments.remove(&assignment);
        backing.unconfirmed_assignments.remove(&assignment);
        Some(assignment)
    }
}
