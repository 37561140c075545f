//! Which entries of an allowance table the fee reserve is known to back.
//!
//! A new entry is unconfirmed: no device signs with it, and no watchtower pays for it. A later step
//! confirms it, with the checks of an update quorum that has it certified.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Allowance, AllowanceTable, IncomingHtlc, MerkleSet, ShareAssignment, Source};

/// What version 3 adds to an [`AllowanceTable`].
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct TableBacking {
    /// At most one for each source. That source has an allowance which is no window.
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
    pub fn modify_backing(&mut self) -> &mut TableBacking {
        self.backing.get_or_insert_with(|| TableBacking {
            is_upgraded: self.allowances.count_entries() > 0,
            ..TableBacking::default()
        })
    }

    /// Returns [`TableBacking::takeover_version`].
    pub fn get_takeover_version(&self) -> Option<u32> {
        self.backing.as_ref()?.takeover_version
    }

    /// Returns [`TableBacking::confirmed_version`].
    pub fn get_confirmed_version(&self) -> Option<u32> {
        self.backing.as_ref()?.confirmed_version
    }

    /// Tells whether devices may have signed forwards with this table that have no assignment.
    pub fn predates_assignments(&self) -> bool {
        (self.backing.as_ref()).map_or(self.allowances.count_entries() > 0, |backing| {
            backing.is_upgraded
        })
    }

    /// Tells whether the table accepts new allowances and assignments. Between a takeover and its
    /// confirmation, a new entry would regain a share of the former table without any check.
    pub fn accepts_entries(&self) -> bool {
        self.get_takeover_version() == self.get_confirmed_version()
    }

    /// Tells whether a confirmation would change the table's entries.
    pub fn has_unconfirmed_entries(&self) -> bool {
        match self
            .backing
            .as_ref()
            .filter(|backing| backing.confirmed_version.is_some())
        {
            Some(backing) => {
                !backing.unconfirmed_allowances.is_empty()
                    || !backing.unconfirmed_assignments.is_empty()
            }
            None => self.allowances.count_entries() > 0,
        }
    }

    /// Tells whether the table has `allowance`, and it is confirmed or from an earlier version.
    pub fn backs_allowance(&self, allowance: &Allowance) -> bool {
        self.allowances.contains(allowance)
            && self.backing.as_ref().is_none_or(|backing| {
                (backing.is_upgraded || backing.confirmed_version.is_some())
                    && !backing.unconfirmed_allowances.contains(allowance)
            })
    }

    /// Tells whether the table has `assignment`, and it is confirmed.
    pub fn backs_assignment(&self, assignment: &ShareAssignment) -> bool {
        self.has_assignment(assignment)
            && self.backing.as_ref().is_some_and(|backing| {
                backing.confirmed_version.is_some()
                    && !backing.unconfirmed_assignments.contains(assignment)
            })
    }

    /// Tells whether `assignment` and an allowance that covers `incoming` are confirmed.
    pub fn backs_forward(&self, incoming: &IncomingHtlc, assignment: &ShareAssignment) -> bool {
        self.backs_assignment(assignment)
            && (self.list_htlc_allowances(assignment.source))
                .any(|allowance| allowance.covers_htlc(incoming) && self.backs_allowance(allowance))
    }

    /// Tells whether the table has `assignment`, confirmed or not.
    pub fn has_assignment(&self, assignment: &ShareAssignment) -> bool {
        self.find_assignment(assignment.source) == Some(*assignment)
    }

    /// Returns the assignment of `source`.
    pub fn find_assignment(&self, source: Source) -> Option<ShareAssignment> {
        let leaf = self.backing.as_ref()?.assignments.get_leaf(source.slot);
        let index = leaf.binary_search_by_key(&source, |assignment| assignment.source);
        Some(leaf[index.ok()?])
    }

    /// Lists the allowances that are for `source` alone.
    pub fn list_htlc_allowances(&self, source: Source) -> impl Iterator<Item = &Allowance> {
        let allowances = self.get_allowances(source.slot);
        let start =
            allowances.partition_point(|allowance| allowance.first_htlc_id < source.htlc_id);
        (allowances[start..].iter())
            .take_while(move |allowance| allowance.first_htlc_id == source.htlc_id)
            .filter(|allowance| allowance.htlc_count == 1)
    }

    /// Adds `allowance` as unconfirmed, and returns whether it is new.
    pub fn insert_allowance(&mut self, allowance: Allowance) -> bool {
        let is_new = self.allowances.insert(allowance);
        if let Some(backing) = &mut self.backing
            && is_new
            && (backing.is_upgraded || backing.confirmed_version.is_some())
        {
            backing.unconfirmed_allowances.insert(allowance);
        }
        is_new
    }

    /// Removes `allowance`, and the assignment of a source that has no other.
    pub fn remove_allowance(&mut self, allowance: &Allowance) {
        self.allowances.remove(allowance);
        if let Some(backing) = &mut self.backing {
            backing.unconfirmed_allowances.remove(allowance);
        }
        if self
            .list_htlc_allowances(allowance.get_source())
            .next()
            .is_none()
        {
            self.remove_assignment(allowance.get_source());
        }
    }

    /// Removes and returns the allowances whose `cltv_expiry` is below `min_expiry`.
    pub fn remove_expired(&mut self, min_expiry: u32) -> Vec<Allowance> {
        let expired = self.allowances.remove_expired(min_expiry.into());
        expired
            .iter()
            .for_each(|allowance| self.remove_allowance(allowance));
        expired
    }

    /// Adds `assignment` as unconfirmed, unless the table has it or its source has no allowance.
    /// Returns the assignment that it replaces.
    pub fn insert_assignment(&mut self, assignment: ShareAssignment) -> Option<ShareAssignment> {
        self.list_htlc_allowances(assignment.source).next()?;
        if self.has_assignment(&assignment) {
            return None;
        }
        let replaced = self.remove_assignment(assignment.source);
        let backing = self.modify_backing();
        backing.assignments.insert(assignment);
        if backing.confirmed_version.is_some() {
            backing.unconfirmed_assignments.insert(assignment);
        }
        replaced
    }

    /// Applies [`crate::Operation::ConfirmAllowances`], without its checks.
    pub fn confirm_entries(&mut self, max_locked_sat: u64) {
        let total_msat = self.allowances.get_total_msat();
        let backing = self.modify_backing();
        (backing.confirmed_total_msat, backing.max_locked_sat) = (total_msat, max_locked_sat);
        backing.unconfirmed_allowances.clear();
        backing.unconfirmed_assignments.clear();
        (backing.is_upgraded, backing.confirmed_version) = (false, backing.takeover_version);
    }

    fn remove_assignment(&mut self, source: Source) -> Option<ShareAssignment> {
        let assignment = self.find_assignment(source)?;
        let backing = self.modify_backing();
        backing.assignments.remove(&assignment);
        backing.unconfirmed_assignments.remove(&assignment);
        Some(assignment)
    }
}
