//! The allowance table as it will be once the queued update is certified. The client is the only
//! proposer, so it can accept or refuse an HTLC from this plan, without waiting for a step.

use lnquorum_channel::Htlc;
use lnquorum_protocol::{
    Allowance, AllowanceTable, AllowanceUpdate, Channel, Charge, ChargeSubject,
    MAX_ALLOWANCE_COUNT, MAX_CHARGE_COUNT, Rule, Slot, ValidationContext, Violation,
};

/// The most ids of a window, which is an allowance that also covers HTLCs not yet offered.
const MAX_WINDOW_HTLC_COUNT: u64 = 1024;
/// The most windows. Each step of the table hashes all of them.
const MAX_WINDOW_COUNT: usize = 4096;
/// The amount of a channel's first window, relative to the HTLC that starts it.
const WINDOW_AMOUNT_FACTOR: u64 = 4;
/// Each window that a channel already has doubles the next one's amount, this many times at most.
const MAX_WINDOW_DOUBLING_COUNT: usize = 6;
/// How much later than the HTLC that starts it a window expires.
const WINDOW_EXPIRY_BLOCKS: u32 = 144;
/// The most entries of each kind in one step, which keeps it below `MAX_STEP_BYTES`.
const MAX_UPDATE_ENTRY_COUNT: usize = 4096;
/// The least growth of the table between two searches for allowances to release.
const MIN_RELEASE_INTERVAL: usize = 16;
/// How long after its expiry an allowance is dropped, so that a device on another block still signs.
const EXPIRY_MARGIN_BLOCKS: u32 = 6;
/// How long after it lapses a charge is dropped, so that a device with a slow clock still signs.
const LAPSE_MARGIN_S: u64 = 60;

#[derive(Default)]
pub(super) struct Plan {
    /// The slot of `table`; `None` before the first use.
    slot: Option<Slot>,
    table: AllowanceTable,
    /// What `table` has and the certified table may lack.
    update: AllowanceUpdate,
    window_count: usize,
    window_msat: u64,
    /// The size of `table` at which finished allowances are next released.
    release_length: usize,
}

impl Plan {
    /// Queues an allowance for the incoming `htlc` of `channel`, unless one covers it. Returns
    /// whether it did.
    pub fn grant_allowance(
        &mut self,
        slot: Slot,
        channel: &Channel,
        htlc: &Htlc,
        validation_context: &ValidationContext,
    ) -> Result<bool, Violation> {
        self.load_table(validation_context);
        if self.table.covers_htlc(slot, channel, htlc) {
            return Ok(false);
        }
        let limits = &validation_context.settings.limits;
        limits.check_allowance_total(htlc.amount_msat)?;
        // An allowance that the ledger cannot release stays until its expiry.
        if let Some(height) = validation_context.ledger.get_height() {
            Rule::FeeReserve.require_within(
                "blocks until the incoming expiry",
                i64::from(htlc.cltv_expiry) - i64::from(height),
                0..=2 * i64::from(limits.max_expiry_distance_blocks),
            )?;
        }
        let exact = Allowance::from_htlc(slot, htlc);
        // The ledger comes last: a voter that has just started needs time to find old spends.
        for accepts_ledger_evidence in [false, true] {
            if self.check_capacity(&exact, validation_context).is_err() {
                self.release_allowances(validation_context, accepts_ledger_evidence);
            }
        }
        self.check_capacity(&exact, validation_context)?;
        self.insert_allowance(
            self.build_window(&exact, validation_context)
                .unwrap_or(exact),
        );
        Ok(true)
    }

    /// Queues the allowance of an HTLC that is already in flight, whatever the limit.
    pub fn restore_allowance(
        &mut self,
        slot: Slot,
        channel: &Channel,
        htlc: &Htlc,
        validation_context: &ValidationContext,
    ) {
        self.load_table(validation_context);
        if !self.table.covers_htlc(slot, channel, htlc)
            && self.table.allowances.len() < MAX_ALLOWANCE_COUNT
        {
            self.insert_allowance(Allowance::from_htlc(slot, htlc));
        }
    }

    /// Queues `charge` if [`Self::check_charge`] accepts it.
    pub fn add_charge(
        &mut self,
        charge: Charge,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        self.check_charge(&charge, validation_context)?;
        self.update.charged.push(charge);
        self.table.apply_update(&self.update);
        Ok(())
    }

    /// Checks `charge` as far as the client can. Only the devices know the credits of payments.
    pub fn check_charge(
        &mut self,
        charge: &Charge,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        self.load_table(validation_context);
        let lapse_times_s = (self.table.charges.iter())
            .map(Charge::get_lapse_time_s)
            .filter(|&time_s| time_s <= validation_context.now_s.saturating_sub(LAPSE_MARGIN_S));
        if let Some(time_s) = lapse_times_s.max() {
            self.update.min_time_s = time_s;
            self.table.apply_update(&self.update);
        }
        let charges = &self.table.charges;
        let other_count = (charges.iter()).filter(|known| !known.is_same_spend(charge));
        (charge.get_rule()).require_at_most(
            "charges",
            other_count.count() + 1,
            MAX_CHARGE_COUNT,
        )?;
        let total_msat = match charge.subject {
            ChargeSubject::Payment { .. } => charge.amount_msat,
            ChargeSubject::Funding(_) | ChargeSubject::FundingBump(_) => {
                charge.sum_with_earlier_msat(charges, |_| 0)
            }
        };
        charge.check_total(total_msat, &validation_context.settings.limits)
    }

    /// Returns the next update to certify, if there is one.
    pub fn get_update(
        &mut self,
        validation_context: &ValidationContext,
    ) -> Option<AllowanceUpdate> {
        self.load_table(validation_context);
        if self.update == AllowanceUpdate::default() {
            return None;
        }
        if self.table.allowances.len() >= self.release_length {
            self.release_allowances(validation_context, false);
        }
        let (update, count) = (&self.update, MAX_UPDATE_ENTRY_COUNT);
        // A grant may need the room of any queued release.
        let grant_count = if update.released.len() > count {
            0
        } else {
            count
        };
        Some(AllowanceUpdate {
            granted: update.granted.iter().take(grant_count).copied().collect(),
            released: update.released.iter().take(count).copied().collect(),
            charged: update.charged.iter().take(count).copied().collect(),
            min_height: update.min_height,
            min_time_s: update.min_time_s,
        })
    }

    /// Takes `finished` out of the queue, and rebuilds the plan on the certified table.
    pub fn finish_update(
        &mut self,
        finished: &AllowanceUpdate,
        validation_context: &ValidationContext,
    ) {
        let update = &mut self.update;
        update
            .granted
            .retain(|entry| !finished.granted.contains(entry));
        update
            .released
            .retain(|entry| !finished.released.contains(entry));
        update
            .charged
            .retain(|entry| !finished.charged.contains(entry));
        if update.min_height == finished.min_height {
            update.min_height = 0;
        }
        if update.min_time_s == finished.min_time_s {
            update.min_time_s = 0;
        }
        self.slot = None;
        self.load_table(validation_context);
    }

    fn load_table(&mut self, validation_context: &ValidationContext) {
        let slot = Some(validation_context.settings.limits.allowance_slot);
        if self.slot != slot {
            self.slot = slot;
            self.table = AllowanceTable::clone(&validation_context.get_allowance_table());
            self.apply_queued_update();
        }
    }

    fn apply_queued_update(&mut self) {
        self.table.apply_update(&self.update);
        let windows = (self.table.allowances.iter()).filter(|allowance| allowance.htlc_count > 1);
        (self.window_count, self.window_msat) = windows
            .fold((0, 0u64), |(count, total), window| {
                (count + 1, total.saturating_add(window.amount_msat))
            });
    }

    fn insert_allowance(&mut self, allowance: Allowance) {
        self.update.released.remove(&allowance);
        self.update.granted.insert(allowance);
        self.table.allowances.insert(allowance);
        self.table.total_msat = self.table.total_msat.saturating_add(allowance.amount_msat);
        if allowance.htlc_count > 1 {
            self.window_count += 1;
            self.window_msat += allowance.amount_msat;
        }
    }

    fn check_capacity(
        &self,
        allowance: &Allowance,
        validation_context: &ValidationContext,
    ) -> Result<(), Violation> {
        let allowance_count = self.table.allowances.len() + 1;
        Rule::FeeReserve.require_at_most("allowances", allowance_count, MAX_ALLOWANCE_COUNT)?;
        let total_msat = self.table.total_msat.saturating_add(allowance.amount_msat);
        validation_context
            .settings
            .limits
            .check_allowance_total(total_msat)
    }

    /// Widens `exact` to as many further ids as its channel has used, so that a busy channel rarely
    /// needs a step. Windows take only the part of the limit above `fee_reserve_sat`.
    fn build_window(
        &self,
        exact: &Allowance,
        validation_context: &ValidationContext,
    ) -> Option<Allowance> {
        let window_count = (self.table.list_allowances(exact.slot))
            .filter(|allowance| allowance.htlc_count > 1)
            .take(MAX_WINDOW_DOUBLING_COUNT)
            .count();
        let window = Allowance {
            htlc_count: exact.first_htlc_id.min(MAX_WINDOW_HTLC_COUNT) as u16,
            amount_msat: (exact.amount_msat).checked_mul(WINDOW_AMOUNT_FACTOR << window_count)?,
            cltv_expiry: exact.cltv_expiry.checked_add(WINDOW_EXPIRY_BLOCKS)?,
            ..*exact
        };
        let limits = &validation_context.settings.limits;
        let max_sat = limits
            .get_max_allowance_sat()
            .saturating_sub(limits.fee_reserve_sat);
        let total_sat = self
            .window_msat
            .checked_add(window.amount_msat)?
            .div_ceil(1000);
        let is_available = window.htlc_count > 1
            && self.window_count < MAX_WINDOW_COUNT
            && total_sat <= max_sat
            && self.check_capacity(&window, validation_context).is_ok();
        is_available.then_some(window)
    }

    /// Queues the removal of every allowance that has expired or is no longer needed.
    fn release_allowances(
        &mut self,
        validation_context: &ValidationContext,
        accepts_ledger_evidence: bool,
    ) {
        let height = validation_context.ledger.get_height().unwrap_or(0);
        for allowance in &self.table.allowances {
            if allowance.cltv_expiry < height.saturating_sub(EXPIRY_MARGIN_BLOCKS) {
                self.update.min_height = self.update.min_height.max(allowance.cltv_expiry + 1);
            } else if let Ok(state) = validation_context.get_state(allowance.slot)
                && let Some(channel) = &state.channel
                && (allowance.is_finished(channel)
                    || (accepts_ledger_evidence
                        && allowance.is_resolved(channel, validation_context)))
            {
                self.update.released.insert(*allowance);
            }
        }
        self.apply_queued_update();
        let length = self.table.allowances.len();
        self.release_length = length + (length / 4).max(MIN_RELEASE_INTERVAL);
    }
}
