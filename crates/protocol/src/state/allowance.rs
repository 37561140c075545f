//! The allowance table, which makes limits hold for the cluster as a whole.
//!
//! A device signs an HTLC or a funding transaction only if a certified state of the table has an
//! entry for it. Entries are added in one slot's sequence, so that state also has every earlier
//! entry that still counts, whichever devices signed those. The limits are sign checks on that
//! state. Votes only bound the table's size and require evidence for a release.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{ANCHOR_SAT, Htlc, Side};

use crate::{Channel, Charge, Phase, Rule, Slot, ValidationContext, Violation};

/// The most allowances in the table.
pub const MAX_ALLOWANCE_COUNT: usize = 98_304;

/// The most charges in the table.
pub const MAX_CHARGE_COUNT: usize = 8_192;

/// The part of the fee reserve that is set aside for consecutive incoming HTLCs of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// The incoming channel.
    pub slot: Slot,
    /// The peer's id for the first HTLC.
    pub first_htlc_id: u64,
    /// The number of ids. The peer need not have used them yet.
    pub htlc_count: u16,
    /// The largest total of those HTLCs that is live at one time.
    pub amount_msat: u64,
    /// Their latest expiry.
    pub cltv_expiry: u32,
}

/// What counts against the fee reserve and the daily limits.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AllowanceTable {
    /// The allowances that are neither released nor expired.
    pub allowances: BTreeSet<Allowance>,
    /// Their total.
    pub total_msat: u64,
    /// Allowances with an earlier `cltv_expiry` are dropped, so no device uses them below this height.
    pub min_height: u32,
    /// The charges, in the order in which they were first added.
    pub charges: Vec<Charge>,
    /// Charges that lapse by this Unix time are dropped, so no device uses them before it.
    pub min_time_s: u64,
}

/// A change to the [`AllowanceTable`]. Applying it again changes nothing.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AllowanceUpdate {
    /// Allowances to add.
    pub granted: BTreeSet<Allowance>,
    /// Allowances to remove, after the additions. Each must be finished or resolved.
    pub released: BTreeSet<Allowance>,
    /// Charges to add, or whose validity to extend.
    pub charged: Vec<Charge>,
    /// Raises [`AllowanceTable::min_height`].
    pub min_height: u32,
    /// Raises [`AllowanceTable::min_time_s`].
    pub min_time_s: u64,
}

impl Allowance {
    /// Returns the least allowance that covers the incoming `htlc` of `slot`.
    pub fn from_htlc(slot: Slot, htlc: &Htlc) -> Self {
        Self {
            slot,
            first_htlc_id: htlc.id,
            htlc_count: 1,
            amount_msat: htlc.amount_msat,
            cltv_expiry: htlc.cltv_expiry,
        }
    }

    /// Tells whether none of the HTLCs is or can become live in `channel`.
    pub fn is_finished(&self, channel: &Channel) -> bool {
        channel.phase == Phase::Shutdown
            || (self.is_used_up(channel) && self.list_live_htlcs(channel).next().is_none())
    }

    /// Tells whether `channel` is closed at depth, and each output that can be one of the HTLCs is
    /// spent at depth.
    pub fn is_resolved(&self, channel: &Channel, validation_context: &ValidationContext) -> bool {
        let get_final_spend = |outpoint: &OutPoint| {
            (validation_context.ledger.get_spend(outpoint)).filter(|spend| {
                spend.depth >= validation_context.settings.limits.confirmation_depth
            })
        };
        let Some(closing) = get_final_spend(&channel.parameters().funding_outpoint) else {
            return false;
        };
        let can_be_htlc = |value_sat: u64| {
            if self.is_used_up(channel) {
                (self.list_live_htlcs(channel)).any(|htlc| htlc.amount_msat / 1000 == value_sat)
            } else {
                (ANCHOR_SAT + 1..=self.amount_msat / 1000).contains(&value_sat)
            }
        };
        let txid = closing.transaction.compute_txid();
        (0..)
            .zip(&closing.transaction.output)
            .filter(|(_, output)| can_be_htlc(output.value.to_sat()))
            .all(|(vout, _)| get_final_spend(&OutPoint { txid, vout }).is_some())
    }

    /// A state with `htlc` has every live HTLC with a lower id. So the check of the highest covered
    /// id bounds the total of all covered HTLCs, however old each signer's state is.
    fn covers_htlc(&self, channel: &Channel, htlc: &Htlc) -> bool {
        let compute_total_msat = || {
            (self.list_live_htlcs(channel))
                .filter(|earlier| earlier.id < htlc.id)
                .fold(htlc.amount_msat, |total, earlier| {
                    total.saturating_add(earlier.amount_msat)
                })
        };
        self.has_id(htlc.id)
            && htlc.cltv_expiry <= self.cltv_expiry
            && compute_total_msat() <= self.amount_msat
    }

    fn has_id(&self, htlc_id: u64) -> bool {
        (htlc_id.checked_sub(self.first_htlc_id))
            .is_some_and(|index| index < self.htlc_count.into())
    }

    fn is_used_up(&self, channel: &Channel) -> bool {
        self.first_htlc_id.saturating_add(self.htlc_count.into()) <= channel.next_remote_htlc_id
    }

    fn list_live_htlcs<'a>(&self, channel: &'a Channel) -> impl Iterator<Item = &'a Htlc> {
        (channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .map(|live| &live.htlc)
            .filter(|htlc| htlc.offerer == Side::Remote && self.has_id(htlc.id))
    }
}

impl AllowanceTable {
    /// Lists the allowances of `slot`, from the highest first id down.
    pub fn list_allowances(&self, slot: Slot) -> impl Iterator<Item = &Allowance> {
        let last = Allowance {
            slot,
            first_htlc_id: u64::MAX,
            htlc_count: u16::MAX,
            amount_msat: u64::MAX,
            cltv_expiry: u32::MAX,
        };
        (self.allowances.range(..=last).rev()).take_while(move |allowance| allowance.slot == slot)
    }

    /// Tells whether an allowance covers the incoming `htlc` of `channel`, whose slot is `slot`.
    pub fn covers_htlc(&self, slot: Slot, channel: &Channel, htlc: &Htlc) -> bool {
        (self.list_allowances(slot)).any(|allowance| allowance.covers_htlc(channel, htlc))
    }

    /// Applies `update`, without checking the evidence for its releases.
    pub fn apply_update(&mut self, update: &AllowanceUpdate) {
        self.min_height = self.min_height.max(update.min_height);
        self.allowances.extend(&update.granted);
        self.allowances.retain(|allowance| {
            allowance.cltv_expiry >= self.min_height && !update.released.contains(allowance)
        });
        self.total_msat = (self.allowances.iter()).fold(0, |total, allowance| {
            total.saturating_add(allowance.amount_msat)
        });

        for charge in &update.charged {
            match (self.charges.iter_mut()).find(|known| known.is_same_spend(charge)) {
                Some(known) => known.valid_until_s = known.valid_until_s.max(charge.valid_until_s),
                None => self.charges.push(*charge),
            }
        }
        self.min_time_s = self.min_time_s.max(update.min_time_s);
        (self.charges).retain(|charge| charge.get_lapse_time_s() > self.min_time_s);
    }

    /// Bounds the size of the state that holds the table.
    pub fn check_size(&self) -> Result<(), Violation> {
        let allowance_count = self.allowances.len();
        Rule::FeeReserve.require_at_most("allowances", allowance_count, MAX_ALLOWANCE_COUNT)?;
        Rule::DailyLimit.require_at_most("charges", self.charges.len(), MAX_CHARGE_COUNT)
    }
}

impl ValidationContext<'_> {
    /// Returns the latest known certified table, which is empty before the first update.
    pub fn get_allowance_table(&self) -> Arc<AllowanceTable> {
        (self
            .states
            .get_certified(self.settings.limits.allowance_slot))
        .and_then(|certified| certified.state.payments.allowances.clone())
        .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChargeSubject, MAX_STATE_BYTES, PaymentTable};

    #[test]
    fn full_table_round_trips_and_leaves_room_in_a_state() {
        let build_allowance = |slot| Allowance {
            slot,
            first_htlc_id: 0,
            htlc_count: 1,
            amount_msat: 1_000_000,
            cltv_expiry: 500,
        };
        let build_charge = |slot| Charge {
            subject: ChargeSubject::Payment {
                slot,
                ticket: 0,
                payment_hash: [1; 32],
            },
            amount_msat: 1,
            valid_until_s: 2,
        };
        let table = AllowanceTable {
            allowances: (0..MAX_ALLOWANCE_COUNT as Slot)
                .map(build_allowance)
                .collect(),
            charges: (0..MAX_CHARGE_COUNT as Slot).map(build_charge).collect(),
            ..AllowanceTable::default()
        };
        table.check_size().unwrap();
        let payments = PaymentTable {
            allowances: Some(Arc::new(table)),
            ..PaymentTable::default()
        };
        let bytes = borsh::to_vec(&payments).unwrap();
        assert_eq!(borsh::from_slice::<PaymentTable>(&bytes).unwrap(), payments);
        assert!(bytes.len() <= MAX_STATE_BYTES / 4 * 3, "{}", bytes.len());
        assert_eq!(borsh::to_vec(&PaymentTable::default()).unwrap(), [0; 12]);
    }
}
