//! Chooses the operations of the table's next step. No I/O and no clock.
//!
//! A step confirms the entries of the previous one, and adds those that were queued meanwhile. The voters
//! can refuse a takeover or a confirmation, so a step without either follows each failed one. Releases
//! and charges therefore never depend on the reserve's balance.

use std::mem;

use lnquorum_protocol::{
    AllowanceTable, AllowanceUpdate, Operation, Refusal, Rule, ShareAssignment, TableSlots,
    ValidationContext, Violation,
};

use super::is_worth_a_step;
use super::plan::{Plan, find_peer};
use crate::ClientError;

/// The most entries of each kind in one step, which keeps it below `MAX_STEP_BYTES`.
const MAX_UPDATE_ENTRY_COUNT: usize = 3072;

/// The outcome of the latest takeovers and confirmations.
#[derive(Default)]
pub(super) struct CheckHistory {
    /// The number of consecutive failures.
    failure_count: u32,
    /// Whether the last attempted step was neither.
    follows_plain_step: bool,
    /// Why new entries cannot be confirmed at present.
    pub violation: Option<Violation>,
}

impl Plan {
    /// Returns the operations of the next step, which is not due if there are none. Report its result
    /// to [`Self::finish_update`] before the next call.
    pub fn start_update(
        &mut self,
        table_slots: &TableSlots,
        validation_context: &ValidationContext,
    ) -> Vec<Operation> {
        let certified = validation_context.get_allowance_table();
        self.base.take_if(|(_, base)| *base != certified);
        self.load_table(|| table_slots.clone(), validation_context);
        let total_msat = certified.allowances.get_total_msat();
        let total_check =
            validation_context.check_total_with_locks(total_msat, self.max_locked_sat);
        let exceeds_reserve = matches!(total_check, Err(Refusal::Policy(_)));
        let needs_takeover = certified.get_takeover_version() < Some(table_slots.move_version);
        let needs_confirmation = !needs_takeover
            && (certified.has_unconfirmed_entries() || !certified.accepts_entries());
        let checked_operation = if needs_takeover && !certified.accepts_entries() {
            // The table was left unconfirmed, and needs that confirmation before it can inherit.
            (!exceeds_reserve).then(|| self.build_confirmation(total_msat, validation_context))
        } else if needs_takeover {
            (self.prepare_takeover(&certified, table_slots, validation_context))
                .filter(|_| !exceeds_reserve)
        } else if needs_confirmation && !exceeds_reserve {
            Some(self.build_confirmation(total_msat, validation_context))
        } else {
            self.checks = CheckHistory::default();
            None
        };

        let released_msat = total_msat.saturating_sub(self.table.allowances.get_total_msat());
        let is_due = self.has_queued_entries()
            || is_worth_a_step(released_msat, validation_context)
            || exceeds_reserve
            || self.checks.failure_count > 0;
        let is_plain_first =
            !self.checks.follows_plain_step && (needs_takeover || self.checks.failure_count > 0);
        if is_due && (is_plain_first || checked_operation.is_none()) {
            let operations =
                self.take_queued_update(!needs_confirmation && certified.accepts_entries());
            if !operations.is_empty() {
                self.checks.follows_plain_step = true;
                return operations;
            }
        }
        let mut operations = Vec::from_iter(checked_operation);
        if !operations.is_empty() {
            self.checks.follows_plain_step = false;
            if needs_confirmation {
                operations.extend(self.take_queued_update(true));
            }
        }
        operations
    }

    /// Notes that the started step is certified, or has failed with `error`.
    pub fn finish_update(
        &mut self,
        error: Option<&ClientError>,
        validation_context: &ValidationContext,
    ) {
        let checks = &mut self.checks;
        match error {
            _ if checks.follows_plain_step => {}
            None => *checks = CheckHistory::default(),
            Some(error) => {
                checks.failure_count = checks.failure_count.wrapping_add(1);
                if let ClientError::Refused(Refusal::Policy(violation)) = error
                    && checks.failure_count > 1
                {
                    checks.violation = Some(violation.clone());
                } else if let Some(height) = validation_context.ledger.get_height()
                    && self.quorum_height > 0
                {
                    // Voters below a fee lock's height answer "not yet", for which no channel should wait.
                    let min_height = height.saturating_sub(
                        validation_context
                            .settings
                            .limits
                            .confirmation_depth
                            .saturating_sub(1)
                            .max(1),
                    );
                    checks.violation = Rule::FeeReserve
                        .require_at_least(
                            "height of an update quorum",
                            self.quorum_height,
                            min_height,
                        )
                        .err();
                }
            }
        }
        match (error, &mut self.base) {
            (_, None) => {}
            (None, Some((_, base))) => {
                (*base, self.submitted) =
                    (validation_context.get_allowance_table(), Default::default())
            }
            // The evidence for a release was reorganized away.
            (Some(ClientError::Rejected(_)), _) => self.base = None,
            (Some(_), _) => self.requeue_submitted(),
        }
    }

    /// Queues the entries that the table needs before it takes over.
    pub fn inherit_entries(
        &mut self,
        table_slots: &TableSlots,
        validation_context: &ValidationContext,
    ) {
        let certified = validation_context.get_allowance_table();
        if certified.get_takeover_version() >= Some(table_slots.move_version) {
            return;
        }
        let min_height = certified.min_height.max(self.queued.min_height);
        let tables = validation_context.get_active_tables(table_slots);
        self.checks.violation = None;
        for entry in tables.list_inherited_entries(min_height, validation_context) {
            let peer_id = find_peer(&entry.allowance, validation_context);
            self.insert_allowance(
                entry.allowance,
                peer_id,
                &validation_context.settings.limits,
            );
            if let Some(assignment) = entry.assignment {
                self.assign_share(assignment, validation_context).ok();
            }
            if !entry.is_in_table(&self.table) {
                let actual = format_args!("none for {:?}", entry.allowance);
                self.checks.violation = Some(
                    Rule::FeeReserve
                        .build_violation("room for the allowances of the former table", actual),
                );
            }
        }
    }

    /// Returns the entries of a failed step to the queue. If that step is certified later, the plan is rebuilt.
    pub fn requeue_submitted(&mut self) {
        let ((update, assignments), queued) = (mem::take(&mut self.submitted), &mut self.queued);
        for allowance in update.granted {
            if !queued.released.remove(&allowance) {
                queued.granted.insert(allowance);
            }
        }
        for allowance in update.released {
            if !queued.granted.remove(&allowance) {
                queued.released.insert(allowance);
            }
        }
        queued.charged.splice(..0, update.charged);
        queued.min_height = queued.min_height.max(update.min_height);
        queued.min_time_s = queued.min_time_s.max(update.min_time_s);
        for assignment in assignments {
            self.queued_assignments
                .entry(assignment.source)
                .or_insert(assignment);
        }
    }

    /// Returns the takeover once `certified` has what it needs. A cluster without allowances needs none.
    fn prepare_takeover(
        &mut self,
        certified: &AllowanceTable,
        table_slots: &TableSlots,
        validation_context: &ValidationContext,
    ) -> Option<Operation> {
        self.inherit_entries(table_slots, validation_context);
        let tables = validation_context.get_active_tables(table_slots);
        tables
            .list_allowances()
            .chain(certified.allowances.iter())
            .next()?;
        let entries = tables.list_inherited_entries(certified.min_height, validation_context);
        entries
            .iter()
            .all(|entry| entry.is_in_table(certified))
            .then_some(Operation::TakeOverAllowances)
    }

    /// The voters can have later locks or a lower balance than the client. So the bound alternates
    /// between leaving half of the unallocated reserve for each, and leaving all for the balance.
    fn build_confirmation(
        &self,
        total_msat: u64,
        validation_context: &ValidationContext,
    ) -> Operation {
        let free_sat = (validation_context.get_reserve_balance_sat())
            .saturating_sub(total_msat.div_ceil(1000));
        let watchtower_count = validation_context.settings.watchtower_keys.len().max(1) as u64;
        let max_locked_sat = match self.checks.failure_count.is_multiple_of(2) {
            true => self
                .max_locked_sat
                .midpoint(free_sat / watchtower_count)
                .max(self.max_locked_sat),
            false => self.max_locked_sat,
        };
        Operation::ConfirmAllowances { max_locked_sat }
    }

    /// Moves one step's entries from the queue to `submitted`. Grants and assignments need `adds_entries`.
    fn take_queued_update(&mut self, adds_entries: bool) -> Vec<Operation> {
        let (queued, count) = (&mut self.queued, MAX_UPDATE_ENTRY_COUNT);
        let released = (queued.released.extract_if(.., |_| true).take(count)).collect();
        // A grant may need the room of any queued release, and an assignment any queued grant.
        let grant_count = if adds_entries && queued.released.is_empty() {
            count
        } else {
            0
        };
        let update = AllowanceUpdate {
            released,
            granted: (queued.granted.extract_if(.., |_| true).take(grant_count)).collect(),
            charged: (queued.charged.extract_if(.., |_| true).take(count)).collect(),
            min_height: mem::take(&mut queued.min_height),
            min_time_s: mem::take(&mut queued.min_time_s),
        };
        let assignment_count = if queued.granted.is_empty() {
            grant_count
        } else {
            0
        };
        let assignments: Vec<ShareAssignment> =
            (self.queued_assignments.extract_if(.., |_, _| true))
                .take(assignment_count)
                .map(|(_, assignment)| assignment)
                .collect();
        self.submitted = (update.clone(), assignments.clone());
        let operations = [
            (update != AllowanceUpdate::default())
                .then(|| Operation::UpdateAllowances(Box::new(update))),
            (!assignments.is_empty()).then_some(Operation::AssignShares(assignments)),
        ];
        operations.into_iter().flatten().collect()
    }
}
