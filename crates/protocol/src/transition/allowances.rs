//! `UpdateAllowances`, and the evidence that a release needs.

use std::sync::Arc;

use super::links::require_evidence;
use super::{Draft, LinkCheck};
use crate::{Allowance, AllowanceUpdate, Facts, MAX_CHARGE_COUNT, Refusal, Rule, Violation};

impl Draft<'_> {
    pub(super) fn update_allowances(&mut self, update: &AllowanceUpdate) -> Result<(), Violation> {
        let slot = self.limits.allowance_slot;
        Rule::FeeReserve.require_equal("allowance_slot", self.state.slot, slot)?;
        Rule::DailyLimit.require_at_most("new charges", update.charged.len(), MAX_CHARGE_COUNT)?;
        let book = Arc::make_mut(self.state.payments.allowances.get_or_insert_default());
        book.apply_update(update);
        let releases = update.released.iter().copied().map(LinkCheck::Allowance);
        self.effects.link_checks.extend(releases);
        book.check_size()
    }
}

/// Requires that no HTLC of `allowance` can need a fee any more. That stays true once it is true.
pub(super) fn check_allowance_release(facts: &Facts, allowance: &Allowance) -> Result<(), Refusal> {
    let state = facts.get_state(allowance.slot)?;
    let channel = state.get_channel()?;
    let is_unneeded = allowance.is_finished(channel) || allowance.is_resolved(channel, facts);
    require_evidence(Rule::FeeReserve, is_unneeded, allowance.slot)
}
