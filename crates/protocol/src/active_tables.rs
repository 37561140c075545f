//! The allowance tables whose entries have shares, while the table moves or is upgraded.
//!
//! The last confirmed table stays the source of all shares. Its successor first copies the entries in
//! flight, then takes over, which ends the shares of all others, and then gets its own confirmation.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Allowance, AllowanceTable, Settings, ShareAssignment, Slot, ValidationContext};

/// The values of `allowance_slot` over all versions of the settings.
#[derive(Clone, Debug)]
pub struct TableSlots {
    /// Every slot that can have a table.
    pub slots: BTreeSet<Slot>,
    /// The version from which `allowance_slot` has its current value.
    pub move_version: u32,
}

impl TableSlots {
    /// Reads `versions`, which are all versions of the settings in order.
    pub fn from_settings(versions: &[Arc<Settings>]) -> Self {
        let get_slot = |settings: &Arc<Settings>| settings.limits.allowance_slot;
        let last_move = versions
            .windows(2)
            .rfind(|pair| get_slot(&pair[0]) != get_slot(&pair[1]));
        Self {
            slots: versions.iter().map(get_slot).collect(),
            move_version: last_move.map_or(0, |pair| pair[1].version),
        }
    }
}

/// The tables that determine the shares.
#[derive(Clone, Debug, Default)]
pub struct ActiveTables {
    /// The last confirmed table or, without one, those that predate assignments.
    sources: Vec<Arc<AllowanceTable>>,
    /// The tables that have taken over since.
    successors: Vec<Arc<AllowanceTable>>,
}

/// An entry that a table needs before it takes over.
#[derive(Clone, Copy, Debug)]
pub struct InheritedEntry {
    /// The allowance of a live HTLC.
    pub allowance: Allowance,
    /// The assignment of that HTLC's route, if a device may have signed its forward.
    pub assignment: Option<ShareAssignment>,
}

impl InheritedEntry {
    /// Tells whether `table` has the allowance and the assignment.
    pub fn is_in_table(&self, table: &AllowanceTable) -> bool {
        table.allowances.contains(&self.allowance)
            && self
                .assignment
                .is_none_or(|assignment| table.has_assignment(&assignment))
    }
}

impl FromIterator<Arc<AllowanceTable>> for ActiveTables {
    fn from_iter<I: IntoIterator<Item = Arc<AllowanceTable>>>(tables: I) -> Self {
        let mut successors = Vec::from_iter(tables);
        let version = (successors
            .iter()
            .filter_map(|table| table.get_confirmed_version()))
        .max();
        let is_source = |table: &mut Arc<AllowanceTable>| match version {
            Some(_) => table.get_confirmed_version() == version,
            None => table.predates_assignments(),
        };
        let sources = successors.extract_if(.., is_source).collect();
        successors.retain(|table| table.get_takeover_version() > version);
        Self {
            sources,
            successors,
        }
    }
}

impl ActiveTables {
    /// Tells whether `allowance` has shares.
    pub fn backs_allowance(&self, allowance: &Allowance) -> bool {
        self.sources
            .iter()
            .any(|table| table.backs_allowance(allowance))
            && self
                .successors
                .iter()
                .all(|table| table.allowances.contains(allowance))
    }

    /// Tells whether the outgoing shares of its source belong to `assignment`.
    pub fn backs_assignment(&self, assignment: &ShareAssignment) -> bool {
        self.sources
            .iter()
            .any(|table| table.backs_assignment(assignment))
            && self
                .successors
                .iter()
                .all(|table| table.has_assignment(assignment))
    }

    /// Returns the assignment that has the outgoing share of `allowance`.
    pub fn find_assignment(&self, allowance: &Allowance) -> Option<ShareAssignment> {
        (self
            .sources
            .iter()
            .filter_map(|table| table.find_assignment(allowance.get_source())))
        .find(|assignment| self.backs_assignment(assignment))
    }

    /// Tells whether no table has a confirmation yet.
    pub fn predates_assignments(&self) -> bool {
        self.sources
            .iter()
            .all(|table| table.predates_assignments())
    }

    /// Lists the allowances that have shares, or can get them from checks that the node already has.
    pub fn list_allowances(&self) -> impl Iterator<Item = &Allowance> {
        (self.list_tables().enumerate()).flat_map(move |(index, table)| {
            table.allowances.iter().filter(move |allowance| {
                !self
                    .list_tables()
                    .take(index)
                    .any(|earlier| earlier.allowances.contains(allowance))
            })
        })
    }

    /// Returns what a fee without a share must leave in the reserve. An allowance counts for
    /// `min_expiry_gap_blocks` after its expiry or resolution, because a watchtower's view can lag.
    pub fn compute_total_sat(&self, validation_context: &ValidationContext) -> u64 {
        let gap_blocks = validation_context.settings.limits.min_expiry_gap_blocks;
        let height = validation_context.ledger.get_height().unwrap_or(0);
        (self.list_allowances())
            .filter(|allowance| {
                !has_ended(
                    allowance,
                    height.saturating_sub(gap_blocks),
                    validation_context,
                )
            })
            .map(|allowance| allowance.amount_msat)
            .fold(0, u64::saturating_add)
            .div_ceil(1000)
    }

    /// Returns what a fee must leave in the reserve if its quorum may miss the locks of `other_count`
    /// watchtowers, beyond `min_lock_sat` for each. They can have locked what the last confirmation
    /// counted, and the shares of allowances that were released since.
    pub fn compute_committed_sat(&self, other_count: u64, min_lock_sat: u64) -> u64 {
        let confirmed =
            (self.sources.iter()).filter(|table| table.get_confirmed_version().is_some());
        let backings = confirmed.clone().filter_map(|table| table.backing.as_ref());
        let total_msat = (self.list_allowances())
            .filter(|allowance| {
                !confirmed
                    .clone()
                    .any(|table| table.backs_allowance(allowance))
            })
            .map(|allowance| allowance.amount_msat)
            .chain(backings.clone().map(|backing| backing.confirmed_total_msat))
            .fold(0, u64::saturating_add);
        backings
            .map(|backing| {
                (backing.max_locked_sat.saturating_sub(min_lock_sat)).saturating_mul(other_count)
            })
            .fold(total_msat.div_ceil(1000), u64::saturating_add)
    }

    /// Lists what a table with `min_height` needs before it takes over.
    pub fn list_inherited_entries(
        &self,
        min_height: u32,
        validation_context: &ValidationContext,
    ) -> Vec<InheritedEntry> {
        let mut entries = Vec::new();
        for table in self.list_tables() {
            for &allowance in table.allowances.iter() {
                let state = validation_context.get_state(allowance.slot).ok();
                let state =
                    state.filter(|_| !has_ended(&allowance, min_height, validation_context));
                let Some(channel) = state.as_ref().and_then(|state| state.channel.as_ref()) else {
                    continue;
                };
                let may_be_signed = |assignment: &ShareAssignment| {
                    !allowance.is_window()
                        && (table.has_assignment(assignment)
                            || table.predates_assignments()
                                && is_offered(assignment, validation_context))
                };
                let htlcs = allowance
                    .list_live_htlcs(channel)
                    .filter(|live| live.may_need_reserve());
                entries.extend(htlcs.map(|live| {
                    InheritedEntry {
                        allowance,
                        assignment: (live.get_route())
                            .map(|route| {
                                ShareAssignment::from_route(allowance.slot, live.htlc.id, route)
                            })
                            .filter(may_be_signed),
                    }
                }));
            }
        }
        entries
    }

    fn list_tables(&self) -> impl Iterator<Item = &Arc<AllowanceTable>> {
        self.sources.iter().chain(&self.successors)
    }
}

impl ValidationContext<'_> {
    /// Selects among the latest known certified tables of `table_slots`.
    pub fn get_active_tables(&self, table_slots: &TableSlots) -> ActiveTables {
        let states = table_slots
            .slots
            .iter()
            .filter_map(|slot| self.get_state(*slot).ok());
        states
            .filter_map(|state| state.payments.allowances.clone())
            .collect()
    }
}

/// Tells whether `allowance` is expired, or resolved on the ledger, at `height`.
fn has_ended(allowance: &Allowance, height: u32, validation_context: &ValidationContext) -> bool {
    let find_resolution_height = || {
        let state = validation_context.get_state(allowance.slot).ok()?;
        let limits = &validation_context.settings.limits;
        allowance.find_resolution_height(state.channel.as_ref()?, validation_context.ledger, limits)
    };
    allowance.cltv_expiry < height
        || find_resolution_height().is_some_and(|resolved| resolved <= height)
}

/// Tells whether a certified or a pending state has the forward of `assignment`. An update quorum voted
/// for each signed forward, so an honest voter of any other has it.
fn is_offered(assignment: &ShareAssignment, validation_context: &ValidationContext) -> bool {
    (validation_context.states.get_snapshot(assignment.slot)).is_some_and(|snapshot| {
        (snapshot.pending_states.iter().chain([&snapshot.state]))
            .filter_map(|state| state.channel.as_ref())
            .any(|channel| channel.find_offered_htlc(assignment.ticket).is_some())
    })
}
