//! `UpdateAllowances`, and the evidence that a release needs.

use std::sync::Arc;

use super::links::require_evidence;
use super::{Draft, LinkCheck};
use crate::{
    Allowance, AllowanceTable, AllowanceUpdate, MAX_CHARGE_COUNT, Refusal, Rule, ValidationContext,
    Violation, legacy,
};

impl Draft<'_> {
    /// A watchtower divides the reserve by the table. So the node can neither dilute an allowance
    /// with others above the limit, nor drop one before its expiry.
    pub(super) fn update_allowances(&mut self, update: &AllowanceUpdate) -> Result<(), Violation> {
        let previous_msat = self.get_allowance_total_msat();
        self.replace_allowance_table(update, |table, update| {
            let mut table = table.cloned().unwrap_or_default();
            legacy::allowance_table::upgrade_table(&mut table);
            table.apply_update(update);
            Ok(table)
        })?;
        if update.min_height > 0 {
            (self.effects.link_checks).push(LinkCheck::Height(update.min_height));
        }
        match self.get_allowance_total_msat() {
            total_msat if total_msat > previous_msat => {
                self.limits.check_allowance_total(total_msat)
            }
            _ => Ok(()),
        }
    }

    fn get_allowance_total_msat(&self) -> u64 {
        (self.state.payments.allowances.as_ref())
            .map_or(0, |table| table.allowances.get_total_msat())
    }

    pub(super) fn update_legacy_allowances(
        &mut self,
        update: &AllowanceUpdate,
    ) -> Result<(), Violation> {
        self.replace_allowance_table(update, legacy::allowance_table::update_table)
    }

    fn replace_allowance_table(
        &mut self,
        update: &AllowanceUpdate,
        build_table: fn(
            Option<&AllowanceTable>,
            &AllowanceUpdate,
        ) -> Result<AllowanceTable, Violation>,
    ) -> Result<(), Violation> {
        let slot = self.limits.allowance_slot;
        Rule::FeeReserve.require_equal("allowance_slot", self.state.slot, slot)?;
        Rule::DailyLimit.require_at_most("new charges", update.charged.len(), MAX_CHARGE_COUNT)?;
        let table = build_table(self.state.payments.allowances.as_deref(), update)?;
        table.check_size()?;
        self.state.payments.allowances = Some(Arc::new(table));
        let releases = update.released.iter().copied().map(LinkCheck::Allowance);
        self.effects.link_checks.extend(releases);
        Ok(())
    }
}

/// Requires that no HTLC of `allowance` can need a fee any more. That stays true once it is true.
pub(super) fn check_allowance_release(
    validation_context: &ValidationContext,
    allowance: &Allowance,
) -> Result<(), Refusal> {
    let state = validation_context.get_state(allowance.slot)?;
    let channel = state.get_channel()?;
    let is_unneeded = allowance.is_finished(channel)
        || allowance.is_resolved(
            channel,
            validation_context.ledger,
            &validation_context.settings.limits,
        );
    require_evidence(Rule::FeeReserve, is_unneeded, allowance.slot)
}
