//! The fee reserve: funds that only a watchtower can spend, and that back the HTLCs in flight.
//!
//! With R = `fee_reserve_sat`, a device signs a forward only while the reserve holds R, an allowance
//! covers the incoming HTLC, and all allowances total at most 1.25 R. A forward needs at most two
//! anchor spends and one HTLC transaction, and the reserve pays a fifth of its amount for each.

use lnquorum_channel::{Htlc, is_htlc_trimmed};

use crate::spend::Account;
use crate::transition::require_evidence;
use crate::{Channel, Limits, Missing, Refusal, Rule, Slot, ValidationContext, Violation};

/// What the reserve pays for one transaction, relative to the HTLCs that it protects.
const RESERVE_FEE_PERCENT: u64 = 20;
/// The total of all allowances, relative to the reserve.
const MAX_ALLOWANCE_PERCENT: u64 = 125;
/// The part of the reserve that anchor spends leave, which pays one HTLC transaction for every allowance.
const HTLC_RESERVE_PERCENT: u64 = MAX_ALLOWANCE_PERCENT * RESERVE_FEE_PERCENT / 100;
const _: () = assert!(4 * HTLC_RESERVE_PERCENT <= 100);

/// Returns the largest fee that the reserve pays for a transaction that protects `forward_sat`.
pub fn compute_reserve_fee_sat(forward_sat: u64) -> u64 {
    forward_sat / 100 * RESERVE_FEE_PERCENT
}

impl Limits {
    /// Returns the balance below which the fee reserve pays for no anchor spend.
    pub fn get_htlc_reserve_sat(&self) -> u64 {
        self.fee_reserve_sat / 100 * HTLC_RESERVE_PERCENT
    }

    /// Returns the largest total of all allowances.
    pub fn get_max_allowance_sat(&self) -> u64 {
        self.fee_reserve_sat.saturating_mul(MAX_ALLOWANCE_PERCENT) / 100
    }

    /// Requires that the fee reserve backs allowances of `total_msat`.
    pub fn check_allowance_total(&self, total_msat: u64) -> Result<(), Violation> {
        let (total_sat, max_sat) = (total_msat.div_ceil(1000), self.get_max_allowance_sat());
        Rule::FeeReserve.require_at_most("sat of allowances", total_sat, max_sat)
    }

    /// Tells whether the incoming `htlc` of `channel` needs an allowance. No fee can claim one
    /// that has no output on our commitment.
    pub fn needs_allowance(&self, channel: &Channel, htlc: &Htlc) -> bool {
        let dust_limit_sat = channel.parameters().local_config.dust_limit_sat;
        self.fee_reserve_sat > 0 && !is_htlc_trimmed(htlc.amount_msat, dust_limit_sat)
    }
}

/// Requires that the fee reserve holds `fee_reserve_sat`.
pub fn check_reserve_balance(validation_context: &ValidationContext) -> Result<(), Refusal> {
    validation_context
        .ledger
        .get_height()
        .ok_or(Missing::Ledger)?;
    let script = validation_context.cluster.get_script(Account::FeeReserve);
    let is_known = validation_context.ledger.is_balance_known();
    let result = Rule::FeeReserve.require_at_least(
        "sat in the fee reserve",
        validation_context.ledger.get_balance_sat(script),
        validation_context.settings.limits.fee_reserve_sat,
    );
    // An unknown balance is a lower bound.
    result.map_err(|violation| match is_known {
        true => violation.into(),
        false => Missing::Ledger.into(),
    })
}

/// The sign check of a forward of the incoming `htlc` of `channel`, whose slot is `slot`.
pub(crate) fn check_allowance(
    slot: Slot,
    channel: &Channel,
    htlc: &Htlc,
    validation_context: &ValidationContext,
) -> Result<(), Refusal> {
    let limits = &validation_context.settings.limits;
    if !limits.needs_allowance(channel, htlc) {
        return Ok(());
    }
    check_reserve_balance(validation_context)?;
    limits.check_allowance_total(htlc.amount_msat)?;
    let table = validation_context.get_allowance_table();
    let is_covered = table.covers_htlc(slot, channel, htlc);
    require_evidence(Rule::FeeReserve, is_covered, limits.allowance_slot)?;
    limits.check_allowance_total(table.total_msat)?;
    let height = validation_context
        .ledger
        .get_height()
        .ok_or(Missing::Ledger)?;
    Ok(Rule::FeeReserve.require_at_least("height for the allowances", height, table.min_height)?)
}
