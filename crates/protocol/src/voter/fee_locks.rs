//! The watchtowers' fee locks, and the checks of the table's steps that depend on them or on former tables.

use std::sync::Arc;

use super::records::RecordKey;
use super::{Context, Voter};
use crate::ledger::LedgerView;
use crate::transition::require_evidence;
use crate::{
    AllowanceUpdate, FeeLockReport, Missing, Operation, Refusal, Response, Rule, RuleSet,
    SignedFeeLock, Step, TableSlots, Transition, ValidationContext,
};

impl Voter {
    /// Stores `new_locks`, and only then reads the tables.
    pub(super) fn lock_fees(
        &self,
        new_locks: &[Arc<SignedFeeLock>],
        needs_total: bool,
        context: &Context,
    ) -> Result<Response, Refusal> {
        for signed in new_locks {
            match self.adopt_fee_lock(signed) {
                // The sender may lack the amendment that replaces another watchtower's key.
                Err(_) if signed.signature.key != context.sender => {}
                result => result?,
            }
        }
        let mut locks = self.list_fee_locks();
        locks.retain(|stored| !new_locks.contains(stored));
        let table_slots = self.get_table_slots();
        let allowance_total_sat = needs_total.then(|| {
            self.with_validation_context(context, |validation_context| {
                (validation_context.get_active_tables(&table_slots))
                    .compute_total_sat(validation_context)
            })
        });
        let settings = self.get_settings();
        let min_lock_sat = settings.compute_min_lock_sat(&self.cluster);
        let committed_sat = (needs_total && min_lock_sat > 0).then(|| {
            self.with_validation_context(context, |validation_context| {
                (validation_context.get_active_tables(&table_slots))
                    .compute_committed_sat(settings.watchtower_keys.len() as u64 - 1, min_lock_sat)
            })
        });
        let records = self.records.lock();
        let slots = table_slots.slots.into_iter();
        Ok(Response::FeeLocks(FeeLockReport {
            locks,
            table_step_counts: slots
                .map(|slot| (slot, records.count_steps(slot)))
                .collect(),
            allowance_total_sat,
            committed_sat,
        }))
    }

    /// Stores `signed` unless this voter has a later lock of its key.
    pub(super) fn adopt_fee_lock(&self, signed: &Arc<SignedFeeLock>) -> Result<(), Refusal> {
        signed.verify(&self.cluster, &self.get_settings())?;
        let mut records = self.records.lock();
        if records.fee_locks.insert_lock(signed.clone()) {
            records
                .dirty_keys
                .insert(RecordKey::FeeLock(signed.signature.key));
        }
        Ok(())
    }

    pub(super) fn list_fee_locks(&self) -> Vec<Arc<SignedFeeLock>> {
        let records = self.records.lock();
        records
            .fee_locks
            .list_locks(&records.administration.get_current_settings())
    }

    /// Returns the largest total of one watchtower's lock.
    pub(super) fn find_max_locked_sat(&self, ledger: &dyn LedgerView) -> u64 {
        let depth = self.get_settings().limits.confirmation_depth;
        (self
            .list_fee_locks()
            .iter()
            .map(|signed| signed.lock.compute_pending_sat(ledger, depth)))
        .fold(0, u64::max)
    }

    /// Checks the operations of `step` on the allowance table, under the current settings.
    pub(super) fn check_table_step(
        &self,
        step: &Step,
        transition: &Transition,
        context: &Context,
    ) -> Result<(), Refusal> {
        let Some(table) = &transition.state.payments.allowances else {
            return Ok(());
        };
        self.with_validation_context(context, |validation_context| {
            let table_slots = self.get_table_slots();
            if step.operations.iter().any(Operation::requires_checks) {
                let slot = validation_context.settings.limits.allowance_slot;
                Rule::FeeReserve.require_equal("allowance_slot", step.header.slot, slot)?;
                // A table that was left before its confirmation accepts no entry until it has one. That
                // counts for the earlier takeover, so it ends no share of a later table.
                let confirms_earlier_takeover =
                    matches!(
                        step.operations[..],
                        [Operation::ConfirmAllowances { .. }]
                            | [
                                Operation::ConfirmAllowances { .. },
                                Operation::AttachChecks(_)
                            ]
                    ) && !validation_context.get_allowance_table().accepts_entries();
                Rule::FeeReserve.require(
                    confirms_earlier_takeover
                        || table.get_takeover_version() >= Some(table_slots.move_version),
                    format_args!(
                        "a takeover from settings version {} on",
                        table_slots.move_version
                    ),
                    "none",
                )?;
            }
            for operation in &step.operations {
                match operation {
                    Operation::TakeOverAllowances => {
                        check_takeover(&table_slots, validation_context)?
                    }
                    &Operation::ConfirmAllowances { max_locked_sat } => {
                        self.check_confirmation(max_locked_sat, validation_context)?
                    }
                    Operation::UpdateAllowances(update) if transition.rules == RuleSet::Current => {
                        check_windows(update, &table_slots, validation_context)?
                    }
                    _ => {}
                }
            }
            Ok::<_, Refusal>(())
        })?;
        // The checks have read the latest table, which must still be the step's parent.
        self.records
            .lock()
            .check_sequence(step.header.slot, step.header.sequence)
    }

    /// Different voters may have different watchtowers' locks, so each compares its own with one bound.
    fn check_confirmation(
        &self,
        max_locked_sat: u64,
        validation_context: &ValidationContext,
    ) -> Result<(), Refusal> {
        for signed in self.list_fee_locks() {
            let depth = validation_context.settings.limits.confirmation_depth;
            let total_sat = signed
                .lock
                .compute_pending_sat(validation_context.ledger, depth);
            Rule::FeeReserve.require_at_most(
                "sat of a watchtower's locked fees",
                total_sat,
                max_locked_sat,
            )?;
            // The height is read before the balance, so that the balance is at least as recent.
            if validation_context.ledger.get_height() < Some(signed.lock.min_height) {
                return Err(Missing::Ledger.into());
            }
        }
        let total_msat = validation_context
            .get_allowance_table()
            .allowances
            .get_total_msat();
        validation_context.check_total_with_locks(total_msat, max_locked_sat)
    }

    fn get_table_slots(&self) -> TableSlots {
        self.records.lock().administration.get_table_slots()
    }
}

/// Requires that the table has the entries of all HTLCs in flight.
fn check_takeover(
    table_slots: &TableSlots,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let table = validation_context.get_allowance_table();
    (validation_context.get_active_tables(table_slots))
        .list_inherited_entries(table.min_height, validation_context)
        .iter()
        .try_for_each(|entry| {
            require_evidence(
                Rule::FeeReserve,
                entry.is_in_table(&table),
                entry.allowance.slot,
            )
        })
}

/// Requires that each window in `update` is copied from another table. One HTLC after another could
/// spend the shares of a new one.
fn check_windows(
    update: &AllowanceUpdate,
    table_slots: &TableSlots,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let states = table_slots
        .slots
        .iter()
        .filter_map(|slot| validation_context.get_state(*slot).ok());
    let tables = Vec::from_iter(states.filter_map(|state| state.payments.allowances.clone()));
    for window in update
        .granted
        .iter()
        .filter(|allowance| allowance.is_window())
    {
        Rule::FeeReserve.require(
            tables.iter().any(|table| table.allowances.contains(window)),
            "htlc_count 1 in a new allowance",
            window.htlc_count,
        )?;
    }
    Ok(())
}
